//! A TLS stream that a link's task shares with other writers, so that a thread with frames for many links can write them
//! all without waking each one's task.

use std::io::{self, IoSlice, Write};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;

use crate::meter::Metered;

/// A way to write to a [`Connection`](crate::Connection) from outside its task. The socket is open while one lives.
#[derive(Clone)]
pub struct SharedStream(Arc<Mutex<TlsStream<Metered>>>);

impl SharedStream {
    pub(crate) fn new(stream: TlsStream<Metered>) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    /// Another writer. From now on TLS takes each write whole, so no frame comes between the parts of another.
    pub(crate) fn share(&self) -> Self {
        match &mut *self.lock() {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(None),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(None),
        }
        self.clone()
    }

    /// Encrypts `frames`, each given in parts, into as few records as can be. They leave with [`SharedStream::poll_flush`].
    pub fn put<'a, const PARTS: usize>(
        &self,
        frames: impl ExactSizeIterator<Item = [&'a [u8]; PARTS]> + Clone,
    ) -> io::Result<()> {
        let length = |parts: [&[u8]; PARTS]| (parts.iter().map(|part| part.len()).sum::<usize>() as u32).to_le_bytes();
        let lengths: Vec<_> = frames.clone().map(length).collect();
        let mut slices = Vec::with_capacity((PARTS + 1) * lengths.len());
        for (length, parts) in lengths.iter().zip(frames) {
            slices.push(IoSlice::new(length));
            slices.extend(parts.into_iter().filter(|part| !part.is_empty()).map(IoSlice::new));
        }
        let written = match &mut *self.lock() {
            TlsStream::Client(stream) => stream.get_mut().1.writer().write_vectored(&slices),
            TlsStream::Server(stream) => stream.get_mut().1.writer().write_vectored(&slices),
        };
        let is_whole = written? == slices.iter().map(|slice| slice.len()).sum::<usize>();
        if is_whole { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    /// Hands all that has been put to the socket. Only the last context that found it full is woken.
    pub fn poll_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_flush(context)
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, TlsStream<Metered>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl std::fmt::Debug for SharedStream {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("SharedStream")
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_read(context, out)
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        SharedStream::poll_flush(&self, context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock()).poll_shutdown(context)
    }
}
