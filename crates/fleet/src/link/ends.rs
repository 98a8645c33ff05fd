//! The ends of a connection over a link: sockets, or a device's receive buffer, which takes pieces without copying them.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The start of one direction of a connection.
pub(super) trait Inlet: AsyncRead + Unpin + Send + 'static {}

impl<R: AsyncRead + Unpin + Send + 'static> Inlet for R {}

/// The end of one direction of a connection.
pub(super) trait Outlet: Send + 'static {
    /// Hands over a piece, and waits while the receiver has no room for it.
    fn deliver(&mut self, piece: Bytes) -> impl Future<Output = io::Result<()>> + Send;

    /// Ends the stream.
    fn close(self) -> impl Future<Output = io::Result<()>> + Send;
}

impl<W: AsyncWrite + Unpin + Send + 'static> Outlet for W {
    async fn deliver(&mut self, piece: Bytes) -> io::Result<()> {
        self.write_all(&piece).await
    }

    async fn close(mut self) -> io::Result<()> {
        self.shutdown().await
    }
}

/// A piece, and the room that it takes until it has been read.
type Held = (Bytes, OwnedSemaphorePermit);

/// The link's side of a device's receive buffer.
pub(super) struct Handover {
    /// Bounded by `room`.
    pieces: mpsc::UnboundedSender<Held>,
    room: Arc<Semaphore>,
    bytes: usize,
}

/// The device's side of its receive buffer.
pub(super) struct Arrivals {
    pieces: mpsc::UnboundedReceiver<Held>,
    reading: Option<Held>,
    /// Called if the device reads the end of the stream.
    pub on_end: Option<OnEnd>,
}

/// Hears that the far end has closed or reset a connection that the device was still reading.
pub type OnEnd = Box<dyn FnOnce() + Send>;

/// A receive buffer that holds at most `bytes`.
pub(super) fn receive_buffer(bytes: usize) -> (Handover, Arrivals) {
    let (send, pieces) = mpsc::unbounded_channel();
    (
        Handover { pieces: send, room: Arc::new(Semaphore::new(bytes)), bytes },
        Arrivals { pieces, reading: None, on_end: None },
    )
}

impl Outlet for Handover {
    async fn deliver(&mut self, mut piece: Bytes) -> io::Result<()> {
        while !piece.is_empty() {
            let part = piece.split_to(piece.len().min(self.bytes));
            let room = self.room.clone().acquire_many_owned(part.len() as u32).await.map_err(io::Error::other)?;
            self.pieces.send((part, room)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    }

    async fn close(self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Arrivals {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.reading.is_none() {
            self.reading = ready!(self.pieces.poll_recv(context));
        }
        if let Some((piece, _)) = &mut self.reading {
            let taken = piece.len().min(out.remaining());
            out.put_slice(&piece[..taken]);
            piece.advance(taken);
        } else if let Some(tell) = self.on_end.take() {
            tell();
        }
        self.reading.take_if(|(piece, _)| piece.is_empty());
        Poll::Ready(Ok(()))
    }
}
