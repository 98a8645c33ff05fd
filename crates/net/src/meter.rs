//! The layer between TLS and the socket: it counts bytes, and reads ahead so that TLS's small reads do not each cost
//! a system call.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Stream;

/// The read-ahead starts here, and grows only on links that fill it: most links into a node carry a trickle.
const READ_AHEAD_BYTES_MIN: usize = 2 << 10;
const READ_AHEAD_BYTES_MAX: usize = 128 << 10;

/// Bytes on the wire, TLS included, over all links of an [`Endpoint`](crate::Endpoint).
#[derive(Debug, Default)]
pub struct Traffic {
    received: AtomicU64,
    sent: AtomicU64,
}

impl Traffic {
    /// Bytes read from sockets so far.
    pub fn bytes_received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// Bytes written to sockets so far.
    pub fn bytes_sent(&self) -> u64 {
        self.sent.load(Relaxed)
    }
}

pub(crate) struct Metered {
    stream: Stream,
    traffic: Arc<Traffic>,
    ahead: Vec<u8>,
    unread: Range<usize>,
}

impl Metered {
    pub(crate) fn new(stream: Stream, traffic: Arc<Traffic>) -> Self {
        Self { stream, traffic, ahead: vec![0; READ_AHEAD_BYTES_MIN], unread: 0..0 }
    }

    fn count_sent(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = written {
            self.traffic.sent.fetch_add(bytes as u64, Relaxed);
        }
        written
    }
}

impl AsyncRead for Metered {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() {
            if this.unread.end == this.ahead.len() && this.ahead.len() < READ_AHEAD_BYTES_MAX {
                this.ahead = vec![0; this.ahead.len() * 4];
            }
            let mut ahead = ReadBuf::new(&mut this.ahead);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut ahead))?;
            this.unread = 0..ahead.filled().len();
            this.traffic.received.fetch_add(this.unread.len() as u64, Relaxed);
        }
        let taken = this.unread.len().min(out.remaining());
        out.put_slice(&this.ahead[this.unread.start..][..taken]);
        this.unread.start += taken;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.count_sent(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.count_sent(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
