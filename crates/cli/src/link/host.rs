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
        let device = open(folder, Options { observer: Some(observer), ..Options::default() })?;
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

/// A device that is open for reading only, and served to this process alone.
pub struct Reader {
    pub address: SocketAddr,
    _server: Server,
}

impl Reader {
    /// Opens the device without writing in its folder.
    pub fn start(folder: &Folder, listener: TcpListener) -> Result<Self> {
        let device = open(folder, Options { read_only: true, ..Options::default() })?;
        Ok(Self { address: listener.local_addr()?, _server: Server::start(device, listener, &folder.token)? })
    }
}

fn open(folder: &Folder, options: Options) -> Result<Device> {
    let dir = folder.path.display();
    match Device::open_with(&folder.path, options) {
        Err(Error::Locked(_)) => bail!("{dir} is held by an app, `instep verify` or another user; stop that first"),
        device => device.with_context(|| format!("cannot open the device in {dir}")),
    }
}

fn reachable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
