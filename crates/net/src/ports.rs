//! Loopback ports for nodes that are started on this machine.
//!
//! A port that is merely seen to be free can be taken by another program before its node listens, or while that node is
//! down. So a chosen port stays bound, in a way that lets only a listener have it that asks for it by number.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

/// Below the range from which Linux picks the ports of outgoing connections, so they stay free between runs.
const PORTS: Range<u16> = 20_000..32_000;

/// Loopback addresses that nobody else is given while this lives.
#[derive(Debug, Default)]
pub struct LocalPorts {
    /// Each as `127.0.0.1:PORT`.
    pub addresses: Vec<String>,
    held: Vec<Socket>,
}

impl LocalPorts {
    /// Reserves `count` ports, but none that is in one of the addresses `promised` to nodes that may not listen yet.
    pub fn reserve(count: usize, promised: &[String]) -> io::Result<Self> {
        let ports = PORTS.cycle().skip(rand::random_range(0..PORTS.len())).take(PORTS.len());
        Self::among(ports.filter(|port| !promised.iter().any(|it| it.ends_with(&format!(":{port}")))), count)
    }

    fn among(mut ports: impl Iterator<Item = u16>, count: usize) -> io::Result<Self> {
        let mut reserved = Self::default();
        while reserved.addresses.len() < count {
            let none_left = || io::Error::other(format!("cannot find {count} free ports on 127.0.0.1"));
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.next().ok_or_else(none_left)?));
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            if socket.bind(&address.into()).is_ok() {
                // Set after binding, so that the binding of a second reservation fails.
                socket.set_reuse_address(true)?;
                reserved.addresses.push(address.to_string());
                // Other systems let no listener share a port that is bound.
                reserved.held.extend(cfg!(target_os = "linux").then_some(socket));
            }
        }
        Ok(reserved)
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_reserved_port_goes_to_its_listener_and_to_no_second_reservation() {
    let reserved = LocalPorts::reserve(1, &[]).unwrap();
    let address: SocketAddr = reserved.addresses[0].parse().unwrap();
    let is_taken = || LocalPorts::among([address.port()].into_iter(), 1).is_err();
    assert!(is_taken());
    drop(std::net::TcpListener::bind(address).unwrap());
    assert!(is_taken());
}
