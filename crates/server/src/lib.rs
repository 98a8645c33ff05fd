//! Runs a sync node on real sockets, disks and threads.
//!
//! One thread runs the [`Saver`], and another the feed that serves its devices. Tokio runtimes around them do TLS, parse
//! frames and check their signatures: one for devices and HTTP, and others for peers and disk jobs, so that a crowd of devices
//! cannot slow the round trips that a save takes. They meet in the two threads' inboxes. Devices that have little to say
//! share one further thread.

mod accept;
mod dials;
mod disk_use;
mod former_spaces;
mod http;
mod inbox;
mod links;
mod metrics;
mod movable;
mod quiet;
mod saving;
mod serving;
mod site;
mod slices;
mod sockets;
mod state;
mod strangers;
#[cfg(feature = "testing")]
pub mod testing;
mod threads;

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub use accept::{OpenFiles, listen};
use instep_disk::Disk;
use instep_model::{ClusterMap, SecretKey};
use instep_net::{Client, Dialer, Endpoint, TcpDialer};
pub use instep_node::Config;
use instep_node::{Report, Saver};
pub use instep_site::{Config as SiteConfig, Status as SiteStatus};
pub use instep_survey::condition;
pub use site::{SiteError, SiteOptions, SiteServer};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::inbox::Lane;
use crate::links::{Inboxes, Links};
use crate::metrics::Timings;
use crate::saving::Saving;
use crate::serving::Serving;
use crate::sockets::Sockets;
use crate::threads::Threads;

/// This many threads fill a link of 50 Gbit/s.
const DEFAULT_THREADS_MAX: NonZeroUsize = NonZeroUsize::new(8).expect("it is not zero");

/// What a node runs with.
pub struct Options {
    /// Its key.
    pub key: SecretKey,
    /// Its settings.
    pub config: Config,
    /// Its data.
    pub disk: Arc<dyn Disk>,
    /// Where devices and peers connect, see [`listen`].
    pub listener: TcpListener,
    /// Where health, metrics and the status page are served, if anywhere.
    pub http: Option<TcpListener>,
    /// How it reaches its peers.
    pub dialer: Arc<dyn Dialer>,
    /// Threads for devices, with half as many again for peers.
    pub threads: NonZeroUsize,
    /// The most sockets of callers that are open at a time, see [`OpenFiles`].
    pub callers: usize,
}

impl Options {
    /// The usual settings, without HTTP.
    pub fn new(key: SecretKey, map: ClusterMap, disk: Arc<dyn Disk>, listener: TcpListener) -> Self {
        let threads = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN).min(DEFAULT_THREADS_MAX);
        let config = Config {
            key: Some(key.clone()),
            wall_clock: instep_node::WallClock::Read(instep_net::clock_ms),
            ..Config::new(key.id(), map)
        };
        Self { key, config, disk, listener, http: None, dialer: Arc::new(TcpDialer), threads, callers: usize::MAX }
    }
}

/// Why a node could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its data cannot be used.
    #[error(transparent)]
    Node(#[from] instep_node::Error),
    /// The system refused a thread or a socket.
    #[error("cannot start the node: {0}")]
    System(io::Error),
    /// It hit a bug.
    #[error("the node stopped on an internal error; starting it again is safe")]
    Panicked,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::System(error)
    }
}

/// A running node. Dropping it stops the node, and waits until its folder and ports are free.
pub struct Server {
    inboxes: Inboxes,
    address: SocketAddr,
    http_address: Option<SocketAddr>,
    /// Its sender lives as long as the node runs.
    running: watch::Receiver<()>,
    core: Option<thread::JoinHandle<Result<(), Error>>>,
}

impl Server {
    /// Opens the node's data and starts to serve. It returns before the node has caught up.
    pub fn start(options: Options) -> Result<Self, Error> {
        let Options { key, mut config, disk, listener, http, dialer, threads, callers } = options;
        config.lacks_bbr = instep_net::check_bbr().inspect_err(accept::warn_of_loss).is_err();
        let address = listener.local_addr()?;
        let http_address = http.as_ref().map(TcpListener::local_addr).transpose()?;
        let (map, memory) = (config.map.clone(), config.memory);
        let (saver, feed) = Saver::open(disk.clone(), config, rand::random(), Duration::ZERO)?;
        let span = tracing::info_span!("node", index = Report { saver: &saver, feed: &feed }.status().index);

        let for_devices = runtime("instep-devices", threads.get())?;
        let for_peers = (0..threads.get().div_ceil(2)).map(|_| runtime("instep-peers", 1));
        let for_peers = for_peers.collect::<io::Result<Vec<_>>>()?;
        let ((saving, to_save), (serving, to_serve)) = (inbox::new(), inbox::new());
        let inboxes = Inboxes { saving: saving.clone(), serving: serving.clone() };
        let endpoint = Endpoint::dialling_in(instep_wire::Protocol::Node, &key);
        let timings = Timings::new();
        let started = threads::last_tick();
        let for_quiet = quiet::runtime(started)?;
        let places = quiet::Places::new(&for_devices, &for_quiet);
        let sockets =
            Arc::new(Sockets::new(places.clone(), feed.ports().clone(), serving.clone(), threads.get(), started));
        for _ in 0..threads.get() {
            drop(for_devices.spawn(sockets.clone().keep_sweeping()));
        }
        let links = Arc::new(Links::new(
            endpoint.clone(),
            dialer.clone(),
            inboxes.clone(),
            &map,
            for_peers.iter().map(|it| it.handle().clone()).collect(),
            (threads, memory),
            sockets.clone(),
        ));
        {
            let _in_runtime = for_devices.enter();
            let accepted = links.clone();
            for_devices
                .spawn(accept::in_runtime(listener, move |it| accept::accept_all(it, accepted, threads, callers))?);
            let mut client = Client::new(key, map);
            client.dialer = dialer;
            for_devices.spawn(former_spaces::keep_asking(client.clone(), inboxes.clone()));
            if let Some(listener) = http {
                let view = http::View {
                    inbox: serving.clone(),
                    traffic: endpoint.traffic().clone(),
                    timings: timings.clone(),
                    cluster: Arc::new(http::ClusterView::new(client)),
                };
                for_devices.spawn(accept::in_runtime(listener, |it| http::serve(it, view))?);
            }
        }
        let told = saving.clone();
        let measuring =
            disk_use::watch(disk, move |bytes, room| told.post(Lane::Devices, saving::Input::DiskUsed(bytes, room)))?;
        let (alive, running) = watch::channel(());
        let (saver, runtime) = (Arc::new(saver.into()), for_peers[0].handle().clone());
        let crew_size = threads.get().div_ceil(2);
        let threads = Threads { saver, saving, serving, started, runtime, timings };
        let core = thread::Builder::new().name("instep-saving".into()).spawn(move || {
            let _in_span = span.enter();
            tracing::info!(%address, http = http_address.map(tracing::field::display), "listening");
            // The runtimes go before the node does: that waits for running jobs, which still use the node's folder.
            // The quiet one goes last, since it has the others' alarms.
            let (_alive, threads, _runtimes) = (alive, threads, (for_devices, for_peers, for_quiet, measuring));
            let _open = quiet::Open(places);
            let _crew = crew(crew_size)?;
            thread::scope(|scope| {
                let serve =
                    || span.in_scope(|| threads.guard(|| Serving::new(threads.clone(), feed, to_serve, sockets).run()));
                thread::Builder::new().name("instep-serving".into()).spawn_scoped(scope, serve)?;
                let saved = catch_unwind(AssertUnwindSafe(|| Saving::new(threads.clone(), to_save, links).run()));
                threads.serving.post(Lane::Peers, serving::Input::Stop);
                saved.unwrap_or(Err(Error::Panicked))
            })
        })?;
        Ok(Self { inboxes, address, http_address, running, core: Some(core) })
    }

    /// Where it listens for devices and peers.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where it serves HTTP.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// Looks at the node while it stands still, and blocks until then. `None` if it has stopped.
    pub fn inspect<T: Send + 'static>(&self, look: impl FnOnce(Report<'_>) -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = std::sync::mpsc::sync_channel(1);
        self.inboxes
            .serving
            .post(Lane::Devices, serving::Input::Inspect(Box::new(move |node| drop(answer.send(look(node))))));
        answered.recv().ok()
    }

    /// Completes once the node has stopped by itself; [`Server::stop`] then says why.
    pub async fn stopped(&self) {
        let _ = self.running.clone().changed().await;
    }

    /// Stops the node. If a peer is missing it first pledges to the others, so that it can start again without that one.
    pub fn stop(mut self) -> Result<(), Error> {
        self.join()
    }

    fn join(&mut self) -> Result<(), Error> {
        self.inboxes.saving.post(Lane::Peers, saving::Input::Stop);
        self.core.take().map_or(Ok(()), |core| core.join().unwrap_or(Err(Error::Panicked)))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Err(error) = self.join() {
            tracing::error!(%error, "the node had failed");
        }
    }
}

/// A pool of this thread and further ones, among which the saver shares large commits. They sleep otherwise.
fn crew(size: usize) -> io::Result<rayon_core::ThreadPool> {
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(size).use_current_thread();
    pool.thread_name(|_| "instep-indexing".into()).build().map_err(io::Error::other)
}

fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}
