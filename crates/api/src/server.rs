//! Listens, checks the token, and stops without cutting off a write. The server has its own threads.

use std::{
    io,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    extract::{Request, State},
    http::header::AUTHORIZATION,
    middleware::{self, Next},
    response::Response,
};
use instep_device::Device;
use subtle::ConstantTimeEq;
use tokio::{
    runtime::Runtime,
    sync::{RwLock, Semaphore},
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Code,
    error::Result,
    handover::{self, Writes},
    limits, routes, streams,
};

/// The header in which every answer gives the server's [`VERSION`].
pub const VERSION_HEADER: &str = "instep-version";
/// The header of a request that needs nothing from the cluster. See [`Server::start_offline`].
pub const OFFLINE_HEADER: &str = "instep-offline";
/// The header of an import's writes, and of a read that waits for those. They go on after their command has been stopped,
/// and whoever finishes the import must see what they make. The read is [`Code::TimedOut`] after 5 s of that.
pub const IMPORT_HEADER: &str = "instep-import";
/// Has a random number. Pages of contents with the same one leave out what the device has written since the first of them.
pub const MOMENT_HEADER: &str = "instep-moment";
/// This program's version.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The open files that connections leave to the store, the tables and the links.
const OTHER_FILES: u64 = 320;

/// How long requests in progress get to finish when the server stops.
const STOP_GRACE: Duration = Duration::from_secs(2);
/// How long a read waits for the writes of imports, which a hung disk holds up for good.
const IMPORT_WAIT: Duration = Duration::from_secs(5);
/// The threads for reads and writes, beside those that waits and event streams can take.
const WORKING_THREADS: usize = 256;

/// What all requests share.
#[derive(Clone)]
pub struct Api {
    pub device: Device,
    pub stopping: CancellationToken,
    pub waiters: Arc<Semaphore>,
    pub event_streams: Arc<Semaphore>,
}

/// Runs a call of the blocking library away from the threads that serve connections.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Code::Internal.because(error))?
}

/// A running HTTP server for one device. Dropping it stops it, and leaves the device open.
///
/// Start and drop it outside any async runtime.
pub struct Server {
    writes: Writes,
    stopping: CancellationToken,
    running: Option<(Runtime, JoinHandle<()>)>,
}

impl Server {
    /// Serves `device` on `listener`, to the requests that bear one of `tokens`. The first is the commands' pass, which
    /// the server [proves](crate::proof) to have to anybody, so it must be random.
    pub fn start(device: Device, listener: TcpListener, tokens: &[&str]) -> io::Result<Self> {
        Self::serve(device, listener, tokens, false)
    }

    /// The same for a device that was opened offline. It goes online at the first request without [`OFFLINE_HEADER`].
    pub fn start_offline(device: Device, listener: TcpListener, tokens: &[&str]) -> io::Result<Self> {
        Self::serve(device, listener, tokens, true)
    }

    fn serve(device: Device, listener: TcpListener, tokens: &[&str], is_offline: bool) -> io::Result<Self> {
        let tokens: Arc<[String]> = tokens.iter().map(|token| token.trim().into()).collect();
        if tokens.is_empty() || tokens.iter().any(String::is_empty) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the device's token is empty"));
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(WORKING_THREADS + limits::WAITERS + limits::EVENT_STREAMS)
            .thread_name("instep-api")
            .enable_all()
            .build()?;
        let stopping = CancellationToken::new();
        let offline = (device.clone(), Arc::new(AtomicBool::new(is_offline)));
        let (open_files, _) = rlimit::Resource::NOFILE.get()?;
        let most = open_files.saturating_sub(OTHER_FILES).max(open_files / 4).try_into().unwrap_or(usize::MAX);
        let api = Api {
            device,
            stopping: stopping.clone(),
            waiters: Arc::new(Semaphore::new(limits::WAITERS)),
            // A stream never gives way to another connection.
            event_streams: Arc::new(Semaphore::new(limits::EVENT_STREAMS.min(most / 2))),
        };
        let writes = Writes::default();
        let pass = Arc::from(tokens[0].as_str());
        let router = routes::router()
            .layer(middleware::from_fn_with_state(Arc::default(), order_imports))
            .layer(middleware::from_fn(streams::drain_unread_body))
            .layer(middleware::from_fn_with_state(writes.clone(), handover::admit))
            .layer(middleware::map_request_with_state(offline, go_online))
            .layer(middleware::from_fn_with_state(tokens, authorize))
            .layer(middleware::from_fn_with_state(pass, handover::prove))
            .layer(middleware::map_response(async |answer: Response| ([(VERSION_HEADER, VERSION)], answer)))
            .with_state(api);
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let serving = runtime.spawn(instep_net::serve_http(listener, router, most, stopping.clone().cancelled_owned()));
        Ok(Self { writes, stopping, running: Some((runtime, serving)) })
    }

    /// Turns away the further writes of commands, and says whether those under way have ended. Reads go on.
    pub fn end_writes(&self) -> bool {
        self.writes.end()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stopping.cancel();
        if let Some((runtime, serving)) = self.running.take() {
            if runtime.block_on(async { tokio::time::timeout(STOP_GRACE, serving).await }).is_err() {
                tracing::debug!("cut off the requests that were still in progress");
            }
            // Threads that wait on the device end with their time-outs, or when it closes.
            runtime.shutdown_background();
        }
    }
}

async fn go_online(State((device, is_offline)): State<(Device, Arc<AtomicBool>)>, request: Request) -> Result<Request> {
    let needs_cluster = !request.headers().contains_key(OFFLINE_HEADER);
    let may_write = !request.method().is_safe();
    if is_offline.load(Relaxed) && (needs_cluster || may_write) {
        let begin = move || {
            device.sync_folder()?;
            if needs_cluster {
                device.go_online();
                is_offline.store(false, Relaxed);
            }
            Ok::<_, instep_device::Error>(())
        };
        tokio::task::spawn_blocking(begin).await.map_err(|error| Code::Unavailable.because(error.to_string()))??;
    }
    Ok(request)
}

async fn order_imports(State(writing): State<Arc<RwLock<()>>>, request: Request, next: Next) -> Result<Response> {
    match (request.headers().contains_key(IMPORT_HEADER), request.method().is_safe()) {
        (false, _) => {}
        (true, true) => {
            let ended = tokio::time::timeout(IMPORT_WAIT, writing.write()).await;
            drop(ended.map_err(|_| Code::TimedOut.because("an import's write has not ended"))?);
        }
        (true, false) => {
            // This call is dropped if the client leaves, but a task of its own lasts as long as the write.
            let write = tokio::spawn(async move {
                let _writing = writing.read().await;
                next.run(request).await
            });
            return write.await.map_err(|error| Code::Internal.because(error));
        }
    }
    Ok(next.run(request).await)
}

async fn authorize(State(tokens): State<Arc<[String]>>, request: Request, next: Next) -> Result<Response> {
    let header = request.headers().get(AUTHORIZATION).and_then(|header| header.to_str().ok());
    let (scheme, given) = header.and_then(|header| header.split_once(' ')).unwrap_or_default();
    let is_given = |token: &String| given.trim().as_bytes().ct_eq(token.as_bytes()).into();
    if scheme.eq_ignore_ascii_case("bearer") && tokens.iter().any(is_given) {
        Ok(next.run(request).await)
    } else {
        Err(Code::Unauthorized.because("send `Authorization: Bearer` with the text of the device's `token` file"))
    }
}
