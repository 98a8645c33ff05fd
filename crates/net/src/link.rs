//! A running link: a handle that queues frames without blocking, and a task that moves them and reports what happens.

use std::convert::Infallible;
use std::fmt;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use instep_model::DeviceId;
use instep_wire::Frame;
use tokio::io::{AsyncRead, AsyncWriteExt, WriteHalf};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio_rustls::TlsStream;

use crate::meter::Metered;
use crate::{Dialer, Endpoint, LinkError, Turnstile, frame};

/// A backstop. The state machines pace themselves by [`LinkEvent::Flushed`], and stay far below it.
const QUEUED_BYTES_MAX: usize = 256 << 20;
/// Frames are gathered into one write until it holds this much, so that progress is reported in small steps.
const WRITE_BYTES: usize = 64 << 10;
const WRITE_FRAMES_MAX: usize = 256;
/// How long a closing link may take to deliver its last frames.
const LINGER: Duration = Duration::from_secs(2);

/// What a link's task reports, in order.
#[derive(Debug)]
pub enum LinkEvent {
    /// The handshake is done, and the other end holds this key. It comes first, unless connecting fails.
    Connected(DeviceId),
    /// A frame arrived. The next one is not read until the report of this one has finished. While a long frame is
    /// slowly arriving, empty ones are reported as signs of life.
    Frame(Bytes),
    /// Frames of this total length (without their prefixes) have been handed to the socket.
    Flushed(usize),
    /// The link is over. It comes last, exactly once, also after a local close.
    Closed(LinkError),
}

type Writer = Mutex<WriteHalf<TlsStream<Metered>>>;

/// What a link's task is to write.
enum Queued {
    Frame(Frame),
    /// The rest of a write that [`Link::send_now`] began, and the length of its frames.
    Begun(Pin<Box<dyn Future<Output = Result<(), LinkError>> + Send>>, usize),
}

/// What a link's handle and its task share.
#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    /// How much is queued or being written. Empty frames count here, and not in `bytes`.
    items: AtomicUsize,
    /// Lent after the task's first write, by which the stream has found its runtime.
    writer: OnceLock<Weak<Writer>>,
}

/// The sending side of a link. Dropping it gives queued frames a moment to leave, and then closes the link.
pub struct Link {
    queue: mpsc::UnboundedSender<Queued>,
    backlog: Arc<Backlog>,
    stop: Option<oneshot::Sender<LinkError>>,
}

/// The far end of a [`Link`]'s queue, for [`Connection::run`].
pub struct Outgoing {
    queue: mpsc::UnboundedReceiver<Queued>,
    backlog: Arc<Backlog>,
    stop: oneshot::Receiver<LinkError>,
}

impl fmt::Debug for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Link").field("queued_bytes", &self.queued_bytes()).finish_non_exhaustive()
    }
}

impl Link {
    /// A link that is not connected yet.
    pub fn new() -> (Self, Outgoing) {
        let (queue, queued) = mpsc::unbounded_channel();
        let (stop, stopped) = oneshot::channel();
        let backlog = Arc::<Backlog>::default();
        let outgoing = Outgoing { queue: queued, backlog: backlog.clone(), stop: stopped };
        (Self { queue, backlog, stop: Some(stop) }, outgoing)
    }

    /// Queues a frame, from any thread, without blocking. On a closed link it is dropped.
    pub fn send(&mut self, frame: impl Into<Frame>) {
        let frame = frame.into();
        self.push(frame.len(), Queued::Frame(frame));
    }

    /// Writes a few short frames on this thread if nothing is ahead of them, which spares the task's thread a wake-up.
    /// Says whether the socket took them all. If not they go as with [`Link::send`], and only then are they reported.
    ///
    /// The stream must work outside its runtime, as TCP does.
    pub fn send_now(&mut self, frames: Vec<Frame>) -> bool {
        let is_idle = self.stop.is_some() && self.backlog.items.load(Relaxed) == 0;
        let writer = self.backlog.writer.get().filter(|_| is_idle).and_then(Weak::upgrade);
        let Some(mut writer) = writer.and_then(|writer| writer.try_lock_owned().ok()) else {
            frames.into_iter().for_each(|frame| self.send(frame));
            return false;
        };
        let bytes = frames.iter().map(Frame::len).sum();
        let mut write = Box::pin(async move { frame::write(&mut *writer, &frames).await });
        match write.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(())) => return true,
            Poll::Ready(failure) => self.push(bytes, Queued::Begun(Box::pin(std::future::ready(failure)), bytes)),
            Poll::Pending => self.push(bytes, Queued::Begun(write, bytes)),
        }
        false
    }

    fn push(&mut self, bytes: usize, item: Queued) {
        self.backlog.items.fetch_add(1, Relaxed);
        if self.backlog.bytes.fetch_add(bytes, Relaxed) > QUEUED_BYTES_MAX
            && let Some(stop) = self.stop.take()
        {
            let _ = stop.send(LinkError::Overflow);
        }
        if self.stop.is_some() {
            let _ = self.queue.send(item);
        }
    }

    /// Bytes queued and not yet handed to the socket.
    pub fn queued_bytes(&self) -> usize {
        self.backlog.bytes.load(Relaxed)
    }
}

/// An authenticated connection: use it directly, or [`run`](Self::run) it behind a [`Link`].
pub struct Connection {
    pub(crate) stream: TlsStream<Metered>,
    pub(crate) peer: DeviceId,
    pub(crate) frame_bytes_max: usize,
    pub(crate) turnstile: Option<Turnstile>,
}

impl Connection {
    /// The key that the other end proved it holds.
    pub fn peer(&self) -> DeviceId {
        self.peer
    }

    /// Lowers the length of the longest frame that this end accepts.
    pub fn limit_frames(&mut self, bytes: usize) {
        self.frame_bytes_max = self.frame_bytes_max.min(bytes);
    }

    /// Makes the long writes of [`Connection::run`] take turns with those of other links.
    pub fn take_turns(&mut self, turnstile: Turnstile) {
        self.turnstile = Some(turnstile);
    }

    /// Sends frames, and returns once the socket has taken them.
    pub async fn send(&mut self, frames: &[Bytes]) -> Result<(), LinkError> {
        frame::write(&mut self.stream, &frames.iter().cloned().map(Frame::from).collect::<Vec<_>>()).await
    }

    /// Waits for the next frame. If the wait is cancelled, the connection must be dropped.
    pub async fn receive(&mut self) -> Result<Bytes, LinkError> {
        frame::read(&mut self.stream, self.frame_bytes_max, || async {}).await
    }

    /// Moves frames both ways until the link ends, and reports each step, from `Connected` to `Closed`.
    ///
    /// Reading and writing wait for their own reports independently, so a slow consumer of frames pushes back on the
    /// other end without holding up what this end sends.
    pub async fn run<F: Future<Output = ()>>(self, outgoing: Outgoing, report: impl Fn(LinkEvent) -> F) {
        let Outgoing { queue, backlog, stop } = outgoing;
        report(LinkEvent::Connected(self.peer)).await;
        let (reader, writer) = tokio::io::split(self.stream);
        let cause = tokio::select! {
            Err(cause) = read_frames(reader, self.frame_bytes_max, &report) => cause,
            Err(cause) = write_frames(Arc::new(Mutex::new(writer)), queue, &backlog, self.turnstile, &report) => cause,
            cause = stopped(stop) => cause,
        };
        report(LinkEvent::Closed(cause)).await;
    }
}

impl Endpoint {
    /// Dials `address`, where `peer` must answer, and runs the link. Spawn the returned task; frames sent before it
    /// has connected wait in the queue. Dropping the link abandons the dial.
    pub fn open<R, F>(
        &self,
        dialer: Arc<dyn Dialer>,
        address: String,
        peer: DeviceId,
        report: R,
    ) -> (Link, impl Future<Output = ()> + Send + use<R, F>)
    where
        R: Fn(LinkEvent) -> F + Send + Sync,
        F: Future<Output = ()> + Send,
    {
        let (link, mut outgoing) = Link::new();
        let endpoint = self.clone();
        let task = async move {
            let connected = tokio::select! {
                connected = endpoint.connect(&*dialer, &address, peer) => connected,
                cause = &mut outgoing.stop => Err(cause.unwrap_or(LinkError::ClosedLocally)),
            };
            match connected {
                Ok(connection) => connection.run(outgoing, report).await,
                Err(cause) => report(LinkEvent::Closed(cause)).await,
            }
        };
        (link, task)
    }
}

async fn stopped(stop: oneshot::Receiver<LinkError>) -> LinkError {
    match stop.await {
        Ok(cause) => cause,
        Err(_dropped) => {
            tokio::time::sleep(LINGER).await;
            LinkError::ClosedLocally
        }
    }
}

async fn read_frames<F: Future<Output = ()>>(
    mut stream: impl AsyncRead + Unpin,
    limit: usize,
    report: &impl Fn(LinkEvent) -> F,
) -> Result<Infallible, LinkError> {
    loop {
        let frame = frame::read(&mut stream, limit, || report(LinkEvent::Frame(Bytes::new()))).await?;
        report(LinkEvent::Frame(frame)).await;
    }
}

async fn write_frames<F: Future<Output = ()>>(
    writer: Arc<Writer>,
    mut queue: mpsc::UnboundedReceiver<Queued>,
    backlog: &Backlog,
    turnstile: Option<Turnstile>,
    report: &impl Fn(LinkEvent) -> F,
) -> Result<Infallible, LinkError> {
    let mut frames = Vec::new();
    while let Some(first) = queue.recv().await {
        let (mut next, mut items, mut bytes) = (Some(first), 0, 0);
        while let Some(item) = next {
            items += 1;
            match item {
                Queued::Frame(frame) => {
                    bytes += frame.len();
                    frames.push(frame);
                }
                // It began with nothing queued, so no frame has been gathered ahead of it.
                Queued::Begun(write, length) => {
                    write.await?;
                    bytes += length;
                }
            }
            next = (bytes < WRITE_BYTES && items < WRITE_FRAMES_MAX).then(|| queue.try_recv().ok()).flatten();
        }
        if let Some(turnstile) = &turnstile {
            turnstile.pass(bytes).await;
        }
        frame::write(&mut *writer.lock().await, &frames).await?;
        frames.clear();
        backlog.writer.get_or_init(|| Arc::downgrade(&writer));
        backlog.bytes.fetch_sub(bytes, Relaxed);
        backlog.items.fetch_sub(items, Relaxed);
        report(LinkEvent::Flushed(bytes)).await;
    }
    writer.lock().await.shutdown().await?;
    // Keep reading until the other end closes too: closing with unread input resets the stream, and loses the tail.
    std::future::pending().await
}
