//! Letting connections in, at a pace that a reconnect storm cannot raise.
//!
//! Handshakes share threads with the links that are already up. Unpaced, a whole fleet returning at once would starve
//! those links, which would time out and join the storm. Callers beyond the pace wait in the kernel's backlog, where
//! they cost nothing.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, Shutdown, TcpListener, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::links::Links;

/// The kernel caps this at `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// A handshake takes about 0.15 ms, so this leaves most of each thread to established links.
const HANDSHAKES_PER_THREAD_PER_S: u32 = 1000;
/// How far a burst may run ahead of the pace.
const BURST: Duration = Duration::from_millis(20);
/// Unfinished handshakes, each of which holds some memory until it times out.
const HANDSHAKES_MAX: usize = 8192;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(250);

/// Binds `address` with a long backlog, and so that a restarted node can bind it again at once. `[::]` takes IPv4 too,
/// whatever the system's default, and IPv4 alone on a system without IPv6.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    for mut address in address.to_socket_addrs()? {
        let is_any = address.ip() == Ipv6Addr::UNSPECIFIED;
        let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
            Ok(socket) if is_any => socket.set_only_v6(false).map(|()| socket),
            Err(_) if is_any => {
                address.set_ip(Ipv4Addr::UNSPECIFIED.into());
                Socket::new(Domain::IPV4, Type::STREAM, None)
            }
            socket => socket,
        };
        let bound = socket.and_then(|socket| {
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG).map(|()| socket)
        });
        match bound {
            Ok(socket) => return Ok(socket.into()),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

/// Says that the node's sockets cannot have BBR, and why.
pub(crate) fn warn_of_loss(cause: &io::Error) {
    tracing::warn!(
        %cause,
        "cannot use the congestion control BBR, so devices on links that lose packets catch up nine times slower; \
         on Linux, load tcp_bbr and allow it, as deploy/instep-node.service does"
    );
}

/// Stops a socket's listening when dropped. Closing is not enough: a child that another thread is just starting shares it.
struct Listening(Socket);

impl Drop for Listening {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

/// The task that `serve` makes of a listener. Its port is free as soon as the task is dropped.
pub(crate) fn in_runtime<T: Future>(
    listener: TcpListener,
    serve: impl FnOnce(tokio::net::TcpListener) -> T,
) -> io::Result<impl Future<Output = T::Output>> {
    listener.set_nonblocking(true)?;
    let listening = Listening(listener.try_clone()?.into());
    let task = serve(tokio::net::TcpListener::from_std(listener)?);
    Ok(async move {
        let _listening = listening;
        task.await
    })
}

/// Keeps at most `most` callers' sockets open, those of peers aside.
pub(crate) async fn accept_all(
    listener: tokio::net::TcpListener,
    links: Arc<Links>,
    threads: NonZeroUsize,
    most: usize,
) {
    let sockets = Arc::new(Semaphore::new(most.min(Semaphore::MAX_PERMITS)));
    let handshakes = Arc::new(Semaphore::new(HANDSHAKES_MAX));
    let mut pace = Pace::new(HANDSHAKES_PER_THREAD_PER_S.saturating_mul(threads.get() as u32));
    while let Ok(socket) = sockets.clone().acquire_owned().await
        && let Ok(handshake) = handshakes.clone().acquire_owned().await
    {
        match listener.accept().await {
            Ok((stream, from)) => {
                tokio::spawn(links.clone().answer(stream, from, handshake, socket));
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; check the limit on open files");
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
        pace.wait().await;
    }
}

/// How a process's limit on open files is shared out, so that devices cannot take what peers and the store need.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OpenFiles {
    /// What the store may keep open.
    pub store: usize,
    /// The sockets of callers.
    pub callers: usize,
    /// How many of those may be devices that stay. Through the rest, peers and operators get in, and devices are turned away.
    pub devices: usize,
}

impl OpenFiles {
    /// Threads, listeners, HTTP, and files that are open for a moment.
    const OTHERS: usize = 64;
    /// How many of those are connections to the status port.
    pub(crate) const HTTP: usize = 24;
    /// Each peer has a link either way, and copies have their own.
    const PER_PEER: usize = 4;
    const LEAST_CALLERS: usize = 32;

    /// The shares of `limit` on a node in a cluster of so many `nodes`, or else the least limit that will do.
    pub fn share(limit: usize, nodes: usize) -> Result<Self, usize> {
        let store = (limit / 4).clamp(64, 16_384);
        // The cluster may grow while the node runs.
        let others = Self::OTHERS + Self::PER_PEER * (nodes + (limit / 256).min(100));
        match limit.saturating_sub(store + others) {
            callers @ Self::LEAST_CALLERS.. => Ok(Self { store, callers, devices: callers - (callers / 8).max(16) }),
            _ => Err((2 * (others + Self::LEAST_CALLERS)).next_power_of_two()),
        }
    }
}

/// A leaky bucket.
struct Pace {
    step: Duration,
    due: Instant,
}

impl Pace {
    fn new(per_s: u32) -> Self {
        Self { step: Duration::from_secs(1) / per_s, due: Instant::now() }
    }

    async fn wait(&mut self) {
        let now = Instant::now();
        self.due = self.due.max(now) + self.step;
        if self.due > now + BURST {
            sleep_until(self.due - BURST).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_units_address_takes_callers_over_both_protocols() {
        let unit = include_str!("../../../deploy/instep-node.service");
        let host = unit.split_once("--listen ").unwrap().1.split_once(":7400").unwrap().0;
        let listener = listen(&format!("{host}:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "::1"].into_iter().filter(|host| TcpListener::bind((*host, 0)).is_ok()) {
            std::net::TcpStream::connect((host, port)).unwrap();
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_port_is_free_although_a_copy_of_its_socket_is_still_open() {
        let (_reservation, address) = crate::testing::reserve_port();
        let listener = listen(&address.to_string()).unwrap();
        let _inherited = listener.try_clone().unwrap();
        let task = in_runtime(listener, |listener| async move { listener.accept().await }).unwrap();
        assert!(listen(&address.to_string()).is_err());
        drop(task);
        listen(&address.to_string()).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_callers_pass_at_once_and_a_storm_at_the_pace() {
        let mut pace = Pace::new(2000);
        sleep(Duration::from_secs(60)).await;
        let began = Instant::now();
        for caller in 0..10_000 {
            pace.wait().await;
            assert!(caller >= 40 || began.elapsed().is_zero());
        }
        assert!((4900..=5000).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
    }
}
