//! The options that a link's socket gets.

use std::io;
use std::net::SocketAddr;

use instep_wire::Approach;
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};

/// The kernel takes no more while this many bytes wait unsent in a socket. Whatever it has taken can no longer be
/// overtaken or replaced by something newer, so this is kept small.
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// With the headers of TCP and IPv6 this makes 1,280 bytes, which every IPv6 path has to carry.
#[cfg(unix)]
const SHORT_SEGMENT_BYTES: u32 = 1220;

/// Connects to `address`. The length of segments is agreed on in the handshake, so a short one holds for both ends.
#[cfg_attr(windows, expect(unused_variables, reason = "Windows lets no program set that length"))]
pub(super) async fn connect(address: SocketAddr, approach: Approach) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    #[cfg(unix)]
    if approach != Approach::Usual {
        let _ = SockRef::from(&socket).set_tcp_mss(SHORT_SEGMENT_BYTES);
    }
    let stream = socket.connect(address).await?;
    tune(&stream)?;
    Ok(stream)
}

/// Makes a socket send at once, push back early, and keep its rate when packets are lost.
pub fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Links work without these options, only worse. Some sandboxed kernels lack them.
    let _ = choose_bbr(&SockRef::from(stream));
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let _ = SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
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

/// Fails, with the cause, unless this process may give its sockets the congestion control BBR.
///
/// The usual ones take every lost packet for congestion. At 1% loss and 60 ms they send a tenth of 20 Mbit/s.
pub fn check_bbr() -> io::Result<()> {
    choose_bbr(&SockRef::from(&socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?))
}

#[cfg(target_os = "linux")]
fn choose_bbr(socket: &SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_congestion(b"bbr").map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => io::Error::other("the kernel's module tcp_bbr is not loaded"),
        io::ErrorKind::PermissionDenied => io::Error::other("net.ipv4.tcp_allowed_congestion_control lacks bbr"),
        _ => error,
    })
}

#[cfg(not(target_os = "linux"))]
fn choose_bbr(_: &SockRef<'_>) -> io::Result<()> {
    Err(io::Error::other("this system lets no program choose it"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_wary_dial_has_short_segments_both_ways() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for (approach, is_short) in [(Approach::Usual, false), (Approach::Wary, true), (Approach::Hurried, true)] {
            let near = connect(listener.local_addr().unwrap(), approach).await.unwrap();
            for end in [near, listener.accept().await.unwrap().0] {
                assert_eq!(SockRef::from(&end).tcp_mss().unwrap() <= SHORT_SEGMENT_BYTES, is_short, "{approach:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_socket_gets_bbr_whatever_it_had_unless_the_check_says_why_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        SockRef::from(&stream).set_tcp_congestion(b"reno").unwrap();
        tune(&stream).unwrap();
        assert_eq!(SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"bbr"), check_bbr().is_ok());
    }
}
