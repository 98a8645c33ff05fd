//! Runs a sync node on real sockets, disks and threads.
//!
//! One thread, the *core*, owns the [`Node`] state machine and does nothing else. Tokio runtimes around it do TLS,
//! parse frames and check their signatures: one for devices and HTTP, and others for peers and disk jobs, so that a crowd
//! of devices cannot slow the round trips that a save takes. They meet in the core's inbox.

mod accept;
mod core;
mod disk_use;
mod http;
mod inbox;
mod links;
mod metrics;
mod movable;
mod outlet;
mod shares;
mod state;
#[cfg(feature = "testing")]
pub mod testing;

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub use accept::listen;
pub use http::condition;
use instep_disk::Disk;
use instep_model::{ClusterMap, SecretKey};
use instep_net::{Dialer, Endpoint, TcpDialer};
pub use instep_node::Config;
use instep_node::Node;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::core::Core;
use crate::inbox::{Inbox, Input, Lane};
use crate::links::Links;
use crate::metrics::Timings;

/// TLS at this many threads already outruns what one core thread can feed.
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
}

impl Options {
    /// The usual settings, without HTTP.
    pub fn new(key: SecretKey, map: ClusterMap, disk: Arc<dyn Disk>, listener: TcpListener) -> Self {
        let threads = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN).min(DEFAULT_THREADS_MAX);
        let config = Config::new(key.id(), map);
        Self { key, config, disk, listener, http: None, dialer: Arc::new(TcpDialer), threads }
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
    inbox: Inbox,
    address: SocketAddr,
    http_address: Option<SocketAddr>,
    /// Its sender lives as long as the core runs.
    running: watch::Receiver<()>,
    core: Option<thread::JoinHandle<Result<(), Error>>>,
}

impl Server {
    /// Opens the node's data and starts to serve. It returns before the node has caught up.
    pub fn start(options: Options) -> Result<Self, Error> {
        let Options { key, config, disk, listener, http, dialer, threads } = options;
        let address = listener.local_addr()?;
        let http_address = http.as_ref().map(TcpListener::local_addr).transpose()?;
        let peers = config.map.nodes.iter().map(|node| node.id).collect();
        let window_bytes = config.feed.link_bytes;
        let node = Node::open(disk.clone(), config, rand::random(), Duration::ZERO)?;
        let span = tracing::info_span!("node", index = node.status().index);

        let for_devices = runtime("instep-devices", threads.get())?;
        let for_peers = (0..threads.get().div_ceil(2)).map(|_| runtime("instep-peers", 1));
        let for_peers = for_peers.collect::<io::Result<Vec<_>>>()?;
        let (inbox, inputs) = inbox::new();
        let endpoint = Endpoint::new(&key);
        let timings = Timings::new();
        let links = Arc::new(Links::new(
            endpoint.clone(),
            dialer,
            inbox.clone(),
            peers,
            for_peers.iter().map(|it| it.handle().clone()).collect(),
            threads,
            window_bytes,
        ));
        {
            let _in_runtime = for_devices.enter();
            for_devices.spawn(accept::accept_all(accept::in_runtime(listener)?, links.clone(), threads));
            if let Some(listener) = http {
                let view =
                    http::View { inbox: inbox.clone(), traffic: endpoint.traffic().clone(), timings: timings.clone() };
                for_devices.spawn(http::serve(accept::in_runtime(listener)?, view));
            }
        }
        let told = inbox.clone();
        let measuring = disk_use::watch(disk, move |bytes| told.post(Lane::Devices, Input::DiskUsed(bytes)))?;
        let (alive, running) = watch::channel(());
        let core = Core::new(node, inputs, inbox.clone(), links, for_peers[0].handle().clone(), timings);
        let core = thread::Builder::new().name("instep-core".into()).spawn(move || {
            let _in_span = span.enter();
            tracing::info!(%address, http = http_address.map(tracing::field::display), "listening");
            // The runtimes go before the node does: that waits for running jobs, which still use the node's folder.
            let (mut core, _runtimes, _alive) = (core, (for_devices, for_peers), (alive, measuring));
            core.run()
        })?;
        Ok(Self { inbox, address, http_address, running, core: Some(core) })
    }

    /// Where it listens for devices and peers.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where it serves HTTP.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// Looks at the node from its own thread, and blocks until then. `None` if it has stopped.
    pub fn inspect<T: Send + 'static>(&self, look: impl FnOnce(&Node) -> T + Send + 'static) -> Option<T> {
        let (answer, answered) = std::sync::mpsc::sync_channel(1);
        self.inbox.post(Lane::Devices, Input::Inspect(Box::new(move |node| drop(answer.send(look(node))))));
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
        self.inbox.post(Lane::Peers, Input::Stop);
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

fn runtime(name: &str, threads: usize) -> io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build()
}
