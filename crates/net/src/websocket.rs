//! A stream of bytes inside a WebSocket, for networks and browsers that allow only HTTP. It carries the same TLS records as a
//! plain socket does, so whoever passes it on sees only ciphertext.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use http::Uri;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::{Error, Message, protocol::WebSocketConfig};

use crate::Stream;

/// The first byte of the request for an upgrade, `GET`. That of a TLS handshake is 22.
pub(crate) const FIRST_BYTE: u8 = b'G';
/// The longest message, either way. Its bytes are set aside when its header comes, and anybody may send one.
const MESSAGE_BYTES: usize = 64 << 10;
/// What each connection keeps for reading, even while it is idle.
const READ_BUFFER_BYTES: usize = 8 << 10;

fn config() -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        // Bytes that wait here could no longer be overtaken.
        .write_buffer_size(0)
        // Each ping is answered, also for a caller that reads nothing. Once this is full, only the last one is.
        .max_write_buffer_size(2 * MESSAGE_BYTES)
        .max_frame_size(Some(MESSAGE_BYTES))
        .max_message_size(Some(MESSAGE_BYTES))
}

/// Answers a request for an upgrade, whatever its path and origin: only the key that the caller then proves counts.
pub(crate) async fn accept(stream: Stream) -> io::Result<Stream> {
    let socket = tokio_tungstenite::accept_async_with_config(stream, Some(config())).await.map_err(io_error)?;
    Ok(Box::new(Tunnel { socket, unread: Bytes::new() }))
}

/// Asks for an upgrade at `url`, which begins with `ws://` or `wss://`.
pub(crate) async fn request(stream: Stream, url: Uri) -> io::Result<Stream> {
    let (socket, _) =
        tokio_tungstenite::client_async_with_config(url, stream, Some(config())).await.map_err(io_error)?;
    Ok(Box::new(Tunnel { socket, unread: Bytes::new() }))
}

fn io_error(error: Error) -> io::Error {
    match error {
        Error::Io(error) => error,
        Error::Http(reply) => io::Error::other(format!("it answers {}", reply.status())),
        error => io::Error::other(error),
    }
}

struct Tunnel {
    socket: WebSocketStream<Stream>,
    /// The rest of the last message.
    unread: Bytes,
}

impl AsyncRead for Tunnel {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            match ready!(self.socket.poll_next_unpin(context)).transpose().map_err(io_error)? {
                Some(Message::Binary(bytes)) => self.unread = bytes,
                Some(Message::Ping(_) | Message::Pong(_) | Message::Frame(_)) => {}
                Some(Message::Text(_)) => return Poll::Ready(Err(io::Error::other("a WebSocket message is text"))),
                Some(Message::Close(_)) | None => return Poll::Ready(Ok(())),
            }
        }
        let taken = self.unread.len().min(out.remaining());
        out.put_slice(&self.unread.split_to(taken));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_ready_unpin(context)).map_err(io_error)?;
        let length = slices.iter().map(|slice| slice.len()).sum::<usize>().min(MESSAGE_BYTES);
        let mut message = Vec::with_capacity(length);
        for slice in slices {
            message.extend_from_slice(&slice[..slice.len().min(length - message.len())]);
        }
        self.socket.start_send_unpin(Message::binary(message)).map_err(io_error)?;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_flush_unpin(context).map_err(io_error)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_close_unpin(context).map_err(io_error)
    }
}
