//! The byte stream beneath TLS, and how to get one.

mod proxy;
mod race;

use std::collections::HashMap;
use std::io;
use std::pin::Pin;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

/// The kernel takes no more while this many bytes wait unsent in a socket. Whatever it has taken can no longer be
/// overtaken or replaced by something newer, so this is kept small.
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
const UNSENT_BYTES_MAX: u32 = 32 << 10;

/// Any ordered, reliable stream of bytes.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

/// A stream that carries TLS records.
pub type Stream = Box<dyn ByteStream>;

/// A dial in progress.
pub type Dialing<'a> = Pin<Box<dyn Future<Output = io::Result<Stream>> + Send + 'a>>;

/// Opens streams. It sees only ciphertext, so it is the place to shape, proxy or cut a link.
pub trait Dialer: Send + Sync + 'static {
    /// Connects to `address`, which is `HOST:PORT` as written in the cluster map.
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a>;
}

/// Dials TCP, to all of a name's addresses in a race, and through the proxy in `HTTPS_PROXY` unless `NO_PROXY` has the host.
#[derive(Debug, Clone, Copy, Default)]
pub struct TcpDialer;

impl Dialer for TcpDialer {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move { Ok(Box::new(proxy::Proxy::from_env().connect(address).await?) as Stream) })
    }
}

/// Dials TCP as a node does: never through `HTTPS_PROXY`, and to some addresses of the cluster map by way of others.
#[derive(Debug, Clone, Default)]
pub struct Rerouted(pub HashMap<String, String>);

impl Dialer for Rerouted {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        let address = self.0.get(address).map_or(address, String::as_str);
        Box::pin(async move { Ok(Box::new(race::connect(address).await?) as Stream) })
    }
}

/// Makes a socket send at once and push back early.
pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Some sandboxed kernels lack the option. Links work without it, with more queued in the kernel.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
    #[cfg(target_vendor = "apple")]
    #[expect(unsafe_code, reason = "no crate wraps this option on Apple's systems")]
    {
        /// From `<netinet/tcp.h>`.
        const TCP_NOTSENT_LOWAT: libc::c_int = 0x201;
        let (socket, bytes) = (std::os::fd::AsRawFd::as_raw_fd(stream), UNSENT_BYTES_MAX);
        // SAFETY: the socket is open while `stream` is borrowed, and the call only reads the four bytes of `bytes`.
        unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_NOTSENT_LOWAT, (&raw const bytes).cast(), 4) };
    }
    Ok(())
}
