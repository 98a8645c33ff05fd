//! A socket that can move to another runtime in the middle of its life, beneath the TLS session that owns it.
//!
//! Whether a caller is a peer or a device is known only after the handshake, and peers have threads of their own. So have
//! [quiet](crate::quiet) devices.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

pub(crate) struct Movable {
    /// `None` only after a move has failed.
    stream: Option<TcpStream>,
    destination: Arc<Mutex<Option<Handle>>>,
}

/// The right to move one [`Movable`].
pub(crate) struct Mover(Arc<Mutex<Option<Handle>>>);

impl Mover {
    /// The socket joins the `runtime` at its next use. Whoever waits for it has to try again, or is never woken.
    pub(crate) fn move_to(&self, runtime: Handle) {
        *self.0.lock() = Some(runtime);
    }
}

impl Movable {
    pub(crate) fn new(stream: TcpStream) -> (Self, Mover) {
        let mover = Mover(Arc::default());
        (Self { stream: Some(stream), destination: mover.0.clone() }, mover)
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(runtime) = self.destination.lock().take() {
            let _in_runtime = runtime.enter();
            self.stream = self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Movable {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_read(context, out)
    }
}

impl AsyncWrite for Movable {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_shutdown(context)
    }
}
