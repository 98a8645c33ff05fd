//! The one way in which commands reach a device: its HTTP API.
//!
//! If no process serves the device, the command serves it for as long as it runs, to other commands too. When that
//! process ends, or gives way to `device run`, its clients carry on with the next host, which may be one of them.

mod client;
mod folder;
mod host;
mod proof;

use std::{
    collections::HashMap,
    net::{Ipv4Addr, TcpListener},
    path::Path,
    sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use instep_device::{Error, Event, SpaceId};
use instep_net::Stopwatch;

pub use self::{
    client::{Client, CutOff, Payload, Request},
    folder::Turn,
};
use self::{
    folder::{Address, Folder, Lock},
    host::{Host, Reader},
};
use crate::{
    output::note,
    signals::{self, Meaning},
};

/// How often a lock that another process holds is tried.
const POLL: Duration = Duration::from_millis(2);
/// How often a command that has the device open looks out for a process to give way to.
const GIVE_WAY_POLL: Duration = Duration::from_millis(50);
/// How often `device run` looks whether its device is still running.
const STOPPED_POLL: Duration = Duration::from_secs(1);
/// After this long without a host, the user is told what the command is waiting for.
const QUIET_WAIT: Duration = Duration::from_secs(5);

const RESTART: &str = "restart `instep device run` with this version";

enum Role {
    Client,
    Host(Host),
    Reader(Reader),
    Closed,
}

/// This process's tie to one device.
pub struct Link {
    folder: Folder,
    role: Mutex<Role>,
    refusals: Arc<Mutex<HashMap<SpaceId, u64>>>,
    /// The space whose sync is the last work of this process.
    last_synced: OnceLock<SpaceId>,
    /// Whether this process only shows what the device has. A device that it opens then receives nothing, and so stays on
    /// the whole batches of its last sync, unless this process fetches an object or another one needs the cluster.
    is_offline: bool,
}

impl Link {
    /// Ties the process to the device in `dir`, so that a signal closes it.
    pub fn new(dir: &Path, signal: Meaning, is_offline: bool) -> Result<Arc<Self>> {
        let link = Arc::new(Self { is_offline, ..Self::to(Folder::open(dir)?) });
        let closing = link.clone();
        signals::handle(signal, move || {
            if let Err(error) = closing.close() {
                note(format_args!("error: {error:#}"));
                std::process::exit(1);
            }
        })?;
        Ok(link)
    }

    fn to(folder: Folder) -> Self {
        let (refusals, last_synced) = Default::default();
        Self { folder, role: Role::Client.into(), refusals, last_synced, is_offline: false }
    }

    /// Serves the device on `listener` until a signal ends the process, and calls `ready` once it does. Fails if the
    /// device stops by itself, so that a service manager starts it again.
    pub fn run(&self, listener: TcpListener, ready: impl FnOnce()) -> Result<()> {
        self.folder.ensure_writable()?;
        let started = Stopwatch::start();
        let _run = wait_for(move || {
            // Commands take this lock for an instant, to see whether it is held.
            ensure!(
                started.elapsed() < Duration::from_secs(1),
                "`instep device run` is up already for {}",
                self.folder.path.display()
            );
            self.folder.try_run()
        })?;
        let hosting = wait_for(|| self.folder.try_host())?;
        let device = {
            let mut role = self.role();
            signals::check()?;
            let host = self.host(hosting, listener)?;
            let device = host.device.clone();
            *role = Role::Host(host);
            device
        };
        ready();
        while !matches!(device.spaces(), Err(Error::Closed)) {
            thread::sleep(STOPPED_POLL);
        }
        // After a signal, the thread that has closed it ends the process.
        while signals::exit_code().is_some() {
            thread::park();
        }
        self.close()?;
        bail!("the device has stopped")
    }

    /// The device's folder.
    pub fn dir(&self) -> &Path {
        &self.folder.path
    }

    /// Whether `device run` is up, so that syncing goes on after this command.
    pub fn is_run(&self) -> bool {
        self.folder.is_run().unwrap_or(false)
    }

    /// How many writes the cluster has refused while this process was the host. A device sends its queued writes as
    /// soon as it opens, so some can be refused before the command has made its first request.
    pub fn refusals(&self, space: SpaceId) -> u64 {
        self.refusals.lock().unwrap_or_else(PoisonError::into_inner).get(&space).copied().unwrap_or(0)
    }

    /// Says that a sync of `space` is this process's last work. If it is the host or becomes it, it then closes the device
    /// where that sync ends, and so not on a part of a later batch.
    pub fn end_on_sync(&self, space: SpaceId) {
        let mut role = self.role();
        self.last_synced.get_or_init(|| space);
        if let Role::Host(host) = &mut *role {
            host.end_on_sync(space);
        }
    }

    /// Closes the device, if this process has it open.
    pub fn close(&self) -> Result<()> {
        self.stop_hosting(Role::Closed)
    }

    fn stop_hosting(&self, next: Role) -> Result<()> {
        let mut role = self.role();
        if matches!(*role, Role::Closed) {
            return Ok(());
        }
        match std::mem::replace(&mut *role, next) {
            Role::Host(host) => host.stop(),
            Role::Reader(reader) => {
                reader.stop();
                Ok(())
            }
            Role::Client | Role::Closed => Ok(()),
        }
    }

    /// Waits until no other command has this turn, and keeps it until the lock is dropped.
    pub fn take_turn(&self, turn: Turn) -> Result<Lock> {
        wait_saying("waiting for another instep command that does the same", || self.folder.try_turn(turn))
    }

    /// The host's address. This process becomes the host if there is none.
    fn address(self: &Arc<Self>) -> Result<Address> {
        wait_for(|| {
            if self.folder.read_only.is_some() {
                return self.address_for_reader();
            } else if let Some(address) = self.folder.address()? {
                return Ok(Some(address));
            }
            self.try_to_host()?;
            self.folder.address()
        })
    }

    /// [`Link::address`] for a process that must not write in the folder.
    fn address_for_reader(self: &Arc<Self>) -> Result<Option<Address>> {
        let mut role = self.role();
        if matches!(*role, Role::Client)
            && let Some(reader) = Reader::start(&self.folder)?
        {
            *role = Role::Reader(reader);
            self.give_way_to(Folder::has_host);
        }
        match &*role {
            Role::Reader(reader) => Ok(Some(reader.address.clone())),
            Role::Closed => bail!("the device is closed"),
            Role::Client | Role::Host(_) => self.folder.address(),
        }
    }

    /// Fails if this process must not write in the folder, and no other serves it.
    pub fn ensure_writable(&self) -> Result<()> {
        if self.folder.read_only.is_some() && self.folder.has_host()? { Ok(()) } else { self.folder.ensure_writable() }
    }

    /// [`Link::address`], unless that is of a reader.
    fn address_for_write(self: &Arc<Self>) -> Result<Address> {
        let address = self.address()?;
        if matches!(*self.role(), Role::Reader(_)) {
            self.folder.ensure_writable()?;
        }
        Ok(address)
    }

    fn try_to_host(self: &Arc<Self>) -> Result<()> {
        let mut role = self.role();
        if matches!(*role, Role::Closed) {
            bail!("the device is closed");
        }
        if self.folder.is_run()? {
            return Ok(());
        }
        let Some(hosting) = self.folder.try_host()? else { return Ok(()) };
        *role = Role::Host(self.host(hosting, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?)?);
        self.give_way_to(Folder::is_run);
        Ok(())
    }

    /// Closes the device and becomes a client, once another process is there that has more right to it.
    fn give_way_to(self: &Arc<Self>, is_there: fn(&Folder) -> Result<bool>) {
        let link = self.clone();
        thread::spawn(move || {
            while !is_there(&link.folder).unwrap_or(false) {
                thread::sleep(GIVE_WAY_POLL);
            }
            if let Err(error) = link.stop_hosting(Role::Client) {
                note(format_args!("warning: {error:#}"));
            }
        });
    }

    fn host(&self, hosting: Lock, listener: TcpListener) -> Result<Host> {
        let refusals = self.refusals.clone();
        let count_refusals = move |space, event: &Event| {
            if matches!(event, Event::Refused { .. }) {
                *refusals.lock().unwrap_or_else(PoisonError::into_inner).entry(space).or_default() += 1;
            }
        };
        let mut host = Host::start(&self.folder, hosting, listener, Arc::new(count_refusals), self.is_offline)?;
        if let Some(space) = self.last_synced.get() {
            host.end_on_sync(*space);
        }
        Ok(host)
    }

    fn role(&self) -> MutexGuard<'_, Role> {
        self.role.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Tries `attempt` until it gives something, fails, or a signal comes.
fn wait_for<T>(attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    wait_saying("waiting for another instep command to open or close the device", attempt)
}

/// [`wait_for`], which gives this `reason` if it takes long.
pub fn wait_saying<T>(reason: &str, mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let mut quiet_until = Some(Instant::now() + QUIET_WAIT);
    loop {
        signals::check()?;
        if let Some(found) = attempt()? {
            return Ok(found);
        }
        if quiet_until.take_if(|until| Instant::now() > *until).is_some() {
            note(reason);
        }
        thread::sleep(POLL);
    }
}

#[test]
fn device_run_ends_once_its_device_has_stopped() {
    let (cluster, dir) = (instep_server::testing::TestCluster::start(3), tempfile::tempdir().unwrap());
    instep_device::Device::init(&dir, cluster.folder().cluster_file()).unwrap();
    let link = Link::to(Folder::open(dir.path()).unwrap());
    let stop = || {
        let Role::Host(host) = &*link.role() else { unreachable!("it is ready") };
        host.device.abort();
    };
    let error = link.run(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap(), stop).unwrap_err();
    assert_eq!(error.to_string(), "the device has stopped");
}
