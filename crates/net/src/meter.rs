//! The layer between TLS and the socket: it counts bytes, and reads ahead so that TLS's small reads do not each cost
//! a system call.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::Stream;

const READ_AHEAD_BYTES: usize = 128 << 10;

thread_local! {
    /// An empty read-ahead buffer. A link keeps one only while it holds unread bytes, so an idle link costs no memory,
    /// and a thread's links take turns with a buffer that is still in the processor's cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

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
    /// The bytes that TLS has been given, which it may not have been able to pass on.
    pub(crate) given: Arc<AtomicU64>,
    ahead: Vec<u8>,
    /// How much of `ahead` has been passed on.
    passed: usize,
    /// See [`Metered::without_sigpipe`].
    joins_slices: bool,
}

impl Metered {
    pub(crate) fn new(stream: Stream, traffic: Arc<Traffic>) -> Self {
        Self { stream, traffic, given: Arc::default(), ahead: Vec::new(), passed: 0, joins_slices: false }
    }

    /// For the end that may run inside an app. On a broken connection, `writev` raises SIGPIPE, which kills a host that
    /// does not ignore it. A plain write to a socket does not, so TLS's records are joined first.
    pub(crate) fn without_sigpipe(self) -> Self {
        Self { joins_slices: true, ..self }
    }

    /// The next byte, which stays unread. `None` at the end of the stream.
    pub(crate) async fn peek(&mut self) -> io::Result<Option<u8>> {
        // A read into no room fills what is read ahead, and passes nothing on.
        std::future::poll_fn(|context| Pin::new(&mut *self).poll_read(context, &mut ReadBuf::new(&mut []))).await?;
        Ok(self.ahead.get(self.passed).copied())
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
        let mut outcome = Poll::Ready(Ok(()));
        if this.ahead.is_empty() {
            this.ahead = SPARE.take();
            this.ahead.reserve_exact(READ_AHEAD_BYTES);
            outcome = pin!(this.stream.read_buf(&mut this.ahead)).poll(context).map_ok(|bytes| {
                this.traffic.received.fetch_add(bytes as u64, Relaxed);
            });
        }
        let unread = &this.ahead[this.passed..];
        let taken = unread.len().min(out.remaining());
        out.put_slice(&unread[..taken]);
        this.passed += taken;
        this.given.fetch_add(taken as u64, Relaxed);
        if this.passed == this.ahead.len() {
            this.passed = 0;
            this.ahead.clear();
            SPARE.set(std::mem::take(&mut this.ahead));
        }
        outcome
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
        if self.joins_slices {
            return match slices {
                [only] => self.poll_write(context, only),
                _ => self.poll_write(context, &Vec::from_iter(slices.iter().map(|slice| &**slice)).concat()),
            };
        }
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
