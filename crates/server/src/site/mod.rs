//! Runs a site's box on real sockets, disks and threads.
//!
//! Upstream it is a [`Device`], with that library's threads. Downstream it has a node's listener and sockets. One further thread
//! runs the [`Site`] between them.

mod http;
mod metrics;
mod thread;

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use instep_device::Device;
use instep_disk::{Disk, RealDisk};
use instep_model::{Selection, SpaceId};
use instep_net::{Dialer, Endpoint, TcpDialer};
use instep_site::{Site, Status};
use tokio::sync::watch;

use self::thread::{Input, SiteThread};
use crate::inbox::{self, Inbox, Lane};
use crate::links::{Inboxes, Links};
use crate::sockets::Sockets;
use crate::{accept, disk_use, quiet};

/// Two fill a link of 10 Gbit/s.
const DEFAULT_THREADS_MAX: NonZeroUsize = NonZeroUsize::new(2).expect("it is not zero");

/// What a box runs with.
pub struct SiteOptions {
    /// A device's folder, as [`Device::init`] makes it.
    pub dir: PathBuf,
    /// Its settings.
    pub config: instep_site::Config,
    /// The spaces and types that it holds before any device has asked for them.
    pub keep: Vec<(SpaceId, Selection)>,
    /// Where devices connect, see [`listen`](crate::listen).
    pub listener: TcpListener,
    /// Where health, metrics and the status page are served, if anywhere.
    pub http: Option<TcpListener>,
    /// How it reaches the nodes. The default dials TCP.
    pub dialer: Option<Arc<dyn Dialer>>,
    /// Threads for the devices' sockets.
    pub threads: NonZeroUsize,
    /// The most sockets of callers that are open at a time.
    pub callers: usize,
}

impl SiteOptions {
    /// The usual settings, without HTTP.
    pub fn new(dir: impl Into<PathBuf>, listener: TcpListener) -> Self {
        let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN).min(DEFAULT_THREADS_MAX);
        let (config, keep, http, dialer) = Default::default();
        Self { dir: dir.into(), config, keep, listener, http, dialer, threads, callers: usize::MAX }
    }
}

/// Why a box could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum SiteError {
    /// Its folder cannot be used.
    #[error(transparent)]
    Device(#[from] instep_device::Error),
    /// It is a device's own.
    #[error("a device has joined spaces in it, and a box would change that; `instep site init` makes a box's folder")]
    NotABox,
    /// The system refused a thread or a socket.
    #[error("cannot start the box: {0}")]
    System(#[from] std::io::Error),
    /// It hit a bug.
    #[error("the box stopped on an internal error; starting it again is safe")]
    Panicked,
}

/// Marks a folder as a box's before that joins any space. A box changes selections and discards refused changes.
fn claim(device: &Device, disk: &dyn Disk) -> Result<(), SiteError> {
    const MARK: &str = "box";
    if disk.list("")?.iter().any(|name| name == MARK) {
        Ok(())
    } else if device.spaces()?.is_empty() {
        Ok(disk.replace(MARK, b"")?)
    } else {
        Err(SiteError::NotABox)
    }
}

/// A running box. Dropping it stops the box, and waits until its folder and ports are free.
pub struct SiteServer {
    inbox: Inbox<Input>,
    address: SocketAddr,
    http_address: Option<SocketAddr>,
    /// Its sender lives as long as the box runs.
    running: watch::Receiver<()>,
    thread: Option<std::thread::JoinHandle<Result<(), SiteError>>>,
}

impl SiteServer {
    /// Opens the box's folder, and serves what that has at once.
    pub fn start(options: SiteOptions) -> Result<Self, SiteError> {
        let SiteOptions { dir, config, keep, listener, http, dialer, threads, callers } = options;
        let (address, http_address) = (listener.local_addr()?, http.as_ref().map(TcpListener::local_addr).transpose()?);
        let ((inbox, inputs), started) = (inbox::new(), Instant::now());
        let told = inbox.clone();
        let news = Arc::new(move || told.post(Lane::Peers, Input::News));
        let options = instep_device::Options { dialer, offline: true, site_news: Some(news), ..Default::default() };
        let device = Device::open_with(&dir, options)?;
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(&dir)?);
        claim(&device, &*disk)?;
        let (mut site, key, map) = device.lend_replica(|replica, replica_now| {
            let time_of_day = Duration::from_millis(instep_net::clock_ms());
            let site = Site::open(
                disk.clone(),
                config,
                (replica, replica_now),
                (rand::random(), time_of_day),
                started.elapsed(),
            );
            (site, replica.key().clone(), replica.map().clone())
        })?;
        for (space, types) in keep {
            site.keep(space, types);
        }
        device.lend_replica(|replica, replica_now| site.follow((replica, replica_now), started.elapsed()))?;
        device.go_online();

        let (for_devices, for_quiet) = (crate::runtime("instep-devices", threads.get())?, quiet::runtime(started)?);
        let places = quiet::Places::new(&for_devices, &for_quiet);
        let ((saving, to_save), (serving, to_serve)) = (inbox::new(), inbox::new());
        let sockets = Arc::new(Sockets::new(
            places.clone(),
            site.feed().ports().clone(),
            serving.clone(),
            threads.get(),
            started,
        ));
        for _ in 0..threads.get() {
            drop(for_devices.spawn(sockets.clone().keep_sweeping()));
        }
        let (endpoint, runtime) = (Endpoint::new(&key), for_devices.handle().clone());
        let (traffic, inboxes) = (endpoint.traffic().clone(), Inboxes { saving, serving });
        let links = Links::new(
            endpoint,
            Arc::new(TcpDialer),
            inboxes,
            &map,
            vec![runtime.clone()],
            (threads, Default::default()),
            sockets.clone(),
        );
        {
            let _in_runtime = for_devices.enter();
            for_devices
                .spawn(accept::in_runtime(listener, move |it| accept::accept_all(it, links.into(), threads, callers))?);
            if let Some(listener) = http {
                let view = http::View { inbox: inbox.clone(), traffic, device: device.clone() };
                for_devices.spawn(accept::in_runtime(listener, |it| http::serve(it, view))?);
            }
        }
        let told = inbox.clone();
        let measuring =
            disk_use::watch(disk, move |bytes, room| told.post(Lane::Devices, Input::DiskUsed(bytes, room)))?;
        let (alive, running) = watch::channel(());
        let inputs = (inputs, to_serve, to_save);
        let mut site = SiteThread::new(site, device.clone(), inputs, inbox.clone(), sockets, runtime, started);
        let thread = std::thread::Builder::new().name("instep-site".into()).spawn(move || {
            tracing::info!(%address, http = http_address.map(tracing::field::display), "listening");
            let outcome = catch_unwind(AssertUnwindSafe(|| site.run())).unwrap_or(Err(SiteError::Panicked));
            // The runtimes wait for running jobs, which still use the folder. The quiet one has the other's alarms.
            drop((quiet::Open(places), for_devices, for_quiet, measuring, site));
            let closed = device.close();
            drop(alive);
            outcome.and(closed.map_err(SiteError::from))
        })?;
        Ok(Self { inbox, address, http_address, running, thread: Some(thread) })
    }

    /// Where it listens for devices.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where it serves HTTP.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// How it is doing. It blocks for one turn, and gives `None` if the box has stopped.
    pub fn status(&self) -> Option<Status> {
        let (answer, answered) = std::sync::mpsc::sync_channel(1);
        self.inbox.post(Lane::Devices, Input::Inspect(Box::new(move |status| drop(answer.send(status)))));
        answered.recv().ok()
    }

    /// Completes once the box has stopped by itself; [`SiteServer::stop`] then says why.
    pub async fn stopped(&self) {
        let _ = self.running.clone().changed().await;
    }

    /// Stops the box.
    pub fn stop(mut self) -> Result<(), SiteError> {
        self.join()
    }

    fn join(&mut self) -> Result<(), SiteError> {
        self.inbox.post(Lane::Peers, Input::Stop);
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(SiteError::Panicked)))
    }
}

impl Drop for SiteServer {
    fn drop(&mut self) {
        if let Err(error) = self.join() {
            tracing::error!(%error, "the box had failed");
        }
    }
}
