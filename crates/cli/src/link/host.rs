//! Opens a device and serves it to this process and to others.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use instep_api::Server;
use instep_device::{Device, Error, Observer, Options};

use super::{
    POLL,
    folder::{Folder, Lock},
};
use crate::signals;

/// How long other processes' writes get to finish once a signal has come.
const HURRIED_STOP: Duration = Duration::from_secs(2);

/// An open device, with its server.
pub struct Host {
    device: Device,
    server: Server,
    announced: Lock,
    role: Lock,
}

impl Host {
    /// Opens the device and serves it on `listener`. `role` comes from [`Folder::try_host`].
    pub fn start(folder: &Folder, role: Lock, listener: TcpListener, observer: Observer) -> Result<Self> {
        let dir = folder.path.display();
        let device = match Device::open_with(&folder.path, Options { observer: Some(observer), ..Options::default() }) {
            Err(Error::Locked(_)) => bail!("{dir} is held by an app or by `instep verify`; stop that first"),
            device => device.with_context(|| format!("cannot open the device in {dir}"))?,
        };
        let address = reachable(listener.local_addr()?);
        let server = Server::start(device.clone(), listener, &folder.token)?;
        Ok(Self { device, server, announced: folder.announce(address)?, role })
    }

    /// Lets the writes in progress finish, and closes the device. Clients then find or become another host.
    pub fn stop(self, folder: &Folder) -> Result<()> {
        let Self { device, server, announced, role } = self;
        drop(announced);
        let started = Instant::now();
        while folder.is_written_to()? && (signals::exit_code().is_none() || started.elapsed() < HURRIED_STOP) {
            thread::sleep(POLL);
        }
        drop(server);
        let closed = device.close();
        drop(role);
        closed.context("cannot close the device")
    }
}

fn reachable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
