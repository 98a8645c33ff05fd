//! Opens a device and serves it to this process and to others.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
    thread,
};

use anyhow::{Context, Result, bail};
use instep_api::Server;
use instep_device::{Device, Error, Observer, Options, Space, SpaceId};

use super::{
    POLL,
    folder::{Address, Announcement, Folder, Lock},
    wait_for,
};

/// An open device, with its server.
pub struct Host {
    pub device: Device,
    server: Server,
    announced: Announcement,
    /// The space whose sync is the last work of this process.
    last_synced: Option<Space>,
    role: Lock,
}

impl Host {
    /// Opens the device and serves it on `listener`. `role` comes from [`Folder::try_host`]. If `offline`, it syncs its folder
    /// and connects only once some request does more than look.
    pub fn start(
        folder: &Folder,
        role: Lock,
        listener: TcpListener,
        observer: Observer,
        offline: bool,
    ) -> Result<Self> {
        let device = wait_for(|| {
            // A reader gives way once it sees that there is a host.
            let may_be_read = folder.has_reader()?;
            let options =
                Options { observer: Some(observer.clone()), offline, puts_off_sync: offline, ..Options::default() };
            match Device::open_with(&folder.path, options) {
                Err(Error::Locked(_)) if may_be_read => Ok(None),
                device => explain(folder, device).map(Some),
            }
        })?;
        let (socket, salt) = (reachable(listener.local_addr()?), new_salt());
        let start = if offline { Server::start_offline } else { Server::start };
        let server = start(device.clone(), listener, &[&folder.pass(&salt), &folder.token])?;
        Ok(Self { device, server, announced: folder.announce(socket, &salt)?, last_synced: None, role })
    }

    /// Has the device receive nothing in `space` past the end of a sync.
    pub fn end_on_sync(&mut self, space: SpaceId) {
        // If the device is closed or has left the space, the sync fails for the same reason.
        self.last_synced = self.device.space(space).ok().filter(|space| space.end_on_sync(true).is_ok());
    }

    /// Lets the writes in progress finish, serving reads meanwhile, and closes the device. Clients then find or become
    /// another host.
    pub fn stop(self) -> Result<()> {
        let Self { device, server, announced, mut last_synced, role } = self;
        while !server.end_writes() {
            // A write can take any time, and the other commands must not go without news for so long.
            drop(last_synced.take().map(|space| space.end_on_sync(false)));
            thread::sleep(POLL);
        }
        drop((announced, server));
        let closed = device.close();
        drop(role);
        closed.context("cannot close the device")
    }
}

/// A device that is open for reading only, and served to this process alone.
pub struct Reader {
    pub address: Address,
    device: Device,
    server: Server,
    reading: Lock,
}

impl Reader {
    /// Opens the device without writing in its folder, unless there is a host.
    pub fn start(folder: &Folder) -> Result<Option<Self>> {
        // In this order, either the reader sees the host, or the host the reader.
        let Some(reading) = folder.try_begin_reading()? else { return Ok(None) };
        if folder.has_host()? {
            return Ok(None);
        }
        let device = match Device::open_with(&folder.path, Options { read_only: true, ..Options::default() }) {
            Err(Error::Locked(_)) if folder.has_host()? => return Ok(None),
            device => explain(folder, device)?,
        };
        let (listener, pass) = (TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?, folder.pass(&new_salt()));
        let socket = listener.local_addr()?;
        let server = Server::start(device.clone(), listener, &[&pass])?;
        Ok(Some(Self { address: Address { socket, pass }, device, server, reading }))
    }

    /// Closes the device, so that a host can open it.
    pub fn stop(self) {
        drop(self.server);
        self.device.abort();
        drop(self.reading);
    }
}

fn new_salt() -> String {
    format!("{:032x}", instep_net::fresh_random::<u128>())
}

fn explain(folder: &Folder, opened: instep_device::Result<Device>) -> Result<Device> {
    let dir = folder.path.display();
    match opened {
        Err(Error::Locked(_)) => bail!("{dir} is held by an app or by `instep verify`; stop that first"),
        device => device.with_context(|| format!("cannot open the device in {dir}")),
    }
}

fn reachable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
