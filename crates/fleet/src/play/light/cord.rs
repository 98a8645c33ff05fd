//! Closing a connection at once, as a real device does. A client's session would linger, and go on receiving meanwhile.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::task::{Context, Poll};

use instep_net::{Dialer, Dialing, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

type Socket = Mutex<Option<Stream>>;

/// Owns the stream of one connection. Dropping it closes that.
#[derive(Default)]
pub struct Cord(Arc<Socket>);

impl Cord {
    /// A dialer for one connection, which it makes with `dialer`.
    pub fn dialer(&self, dialer: Arc<dyn Dialer>) -> Arc<dyn Dialer> {
        Arc::new(CordDialer { dialer, socket: Arc::downgrade(&self.0) })
    }
}

struct CordDialer {
    dialer: Arc<dyn Dialer>,
    socket: Weak<Socket>,
}

impl Dialer for CordDialer {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            let stream = self.dialer.dial(address).await?;
            let socket = self.socket.upgrade().ok_or(io::ErrorKind::ConnectionAborted)?;
            *socket.lock().unwrap_or_else(PoisonError::into_inner) = Some(stream);
            Ok(Box::new(Borrowed(self.socket.clone())) as Stream)
        })
    }
}

struct Borrowed(Weak<Socket>);

impl Borrowed {
    fn poll<T>(&self, poll: impl FnOnce(Pin<&mut Stream>) -> Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        let socket = self.0.upgrade().ok_or(io::ErrorKind::ConnectionAborted)?;
        let mut stream = socket.lock().unwrap_or_else(PoisonError::into_inner);
        poll(Pin::new(stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl AsyncRead for Borrowed {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.poll(|stream| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Borrowed {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(|stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(|stream| stream.poll_shutdown(context))
    }
}
