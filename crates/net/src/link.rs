//! A running link: a handle that queues frames without blocking, and a task that moves them and reports what happens.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicU64, AtomicUsize,
    Ordering::{Acquire, Relaxed, Release},
};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use instep_model::DeviceId;
use instep_wire::limits::ARRIVING_EVERY;
use instep_wire::{Frame, Hello, Protocol};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::{Dialer, Endpoint, LinkError, SharedStream, Turnstile, frame, hello};

/// A backstop. The state machines pace themselves by [`LinkEvent::Flushed`], and stay far below it.
const QUEUED_BYTES_MAX: usize = 256 << 20;
/// Frames are gathered into one write until it holds this much, so that progress is reported in small steps.
const WRITE_BYTES: usize = 64 << 10;
const WRITE_FRAMES_MAX: usize = 256;
/// The most that [`Link::send_now`] writes itself. More is worth the wake-up, and takes work off the caller.
const DIRECT_BYTES: usize = 16 << 10;
/// How long a closing link may take to deliver its last frames.
const LINGER: Duration = Duration::from_secs(2);

/// What a link's task reports, in order.
#[derive(Debug)]
pub enum LinkEvent {
    /// The handshake is done, and the other end holds this key. It comes first, unless connecting fails.
    Connected(DeviceId),
    /// The other end has said what it can do. It comes once, before any frame.
    Hello(Hello),
    /// A frame arrived. The next one is not read until the report of this one has finished.
    Frame(Bytes),
    /// This many more bytes have come, TLS included, but no whole frame for a while.
    Arriving(usize),
    /// Frames of this total length (without their prefixes) have been handed to the socket.
    Flushed(usize),
    /// The link is over. It comes last, exactly once, also after a local close.
    Closed(LinkError),
}

/// The sending side of a link. Dropping it gives queued frames a moment to leave, and then closes the link.
#[derive(Debug)]
pub struct Link {
    frames: mpsc::UnboundedSender<Frame>,
    queued: Arc<Queued>,
    stop: Option<oneshot::Sender<LinkError>>,
    stream: Option<SharedStream>,
}

/// What has been queued, and not yet handed to the socket.
#[derive(Debug, Default)]
struct Queued {
    frames: AtomicUsize,
    bytes: AtomicUsize,
}

/// The far end of a [`Link`]'s queue, for [`Connection::run`].
#[derive(Debug)]
pub struct Outgoing {
    frames: mpsc::UnboundedReceiver<Frame>,
    queued: Arc<Queued>,
    stop: oneshot::Receiver<LinkError>,
}

impl Link {
    /// A link that is not connected yet.
    pub fn new() -> (Self, Outgoing) {
        let (frames, queue) = mpsc::unbounded_channel();
        let (stop, stopped) = oneshot::channel();
        let queued = Arc::<Queued>::default();
        let outgoing = Outgoing { frames: queue, queued: queued.clone(), stop: stopped };
        (Self { frames, queued, stop: Some(stop), stream: None }, outgoing)
    }

    /// Queues a frame, from any thread, without blocking. On a closed link it is dropped.
    pub fn send(&mut self, frame: impl Into<Frame>) {
        let frame = frame.into();
        self.queued.frames.fetch_add(1, Relaxed);
        if self.queued.bytes.fetch_add(frame.len(), Relaxed) > QUEUED_BYTES_MAX
            && let Some(stop) = self.stop.take()
        {
            let _ = stop.send(LinkError::Overflow);
        }
        if self.stop.is_some() {
            let _ = self.frames.send(frame);
        }
    }

    /// Lets [`Link::send_now`] write to the [shared](Connection::share) stream of the connection that runs this link.
    pub fn write_through(&mut self, stream: SharedStream) {
        self.stream = Some(stream);
    }

    /// [`Link::send`] for several frames. If they are short and none is queued, this thread writes them, without blocking,
    /// since waking the link's task would cost more than that. They are then not reported as flushed.
    pub fn send_now(&mut self, frames: Vec<Frame>) {
        let is_short = frames.iter().map(Frame::len).sum::<usize>() <= DIRECT_BYTES;
        // With nothing queued the task waits for no socket, so no waker of its own is displaced here.
        let is_idle = self.stop.is_some() && self.queued.frames.load(Acquire) == 0;
        let Some(stream) = self.stream.as_ref().filter(|_| is_short && is_idle) else {
            return frames.into_iter().for_each(|frame| self.send(frame));
        };
        let flush = |()| stream.poll_flush(&mut Context::from_waker(Waker::noop()));
        match stream.put(frames.iter().map(Frame::parts)).map(flush) {
            Ok(Poll::Ready(Ok(()))) => {}
            // A heartbeat has the task wait for the socket, or find out why that has failed.
            Ok(_) => self.send(Bytes::new()),
            Err(error) => drop(self.stop.take().map(|stop| stop.send(error.into()))),
        }
    }

    /// [`Link::send`], for a frame that should not wait for the next long one to cross the link as well.
    pub fn send_apart(&mut self, frame: Bytes) {
        let mut frame = Frame::from(frame);
        frame.is_apart = true;
        self.send(frame);
    }

    /// Bytes queued and not yet handed to the socket.
    pub fn queued_bytes(&self) -> usize {
        self.queued.bytes.load(Relaxed)
    }
}

/// An authenticated connection: use it directly, or [`run`](Self::run) it behind a [`Link`].
pub struct Connection {
    pub(crate) stream: SharedStream,
    pub(crate) peer: DeviceId,
    pub(crate) protocol: Protocol,
    /// The other end's, once it has been read.
    pub(crate) hello: Option<Hello>,
    pub(crate) frame_bytes_max: usize,
    pub(crate) turnstile: Option<Turnstile>,
}

impl Connection {
    /// The key that the other end proved it holds.
    pub fn peer(&self) -> DeviceId {
        self.peer
    }

    /// The protocol that the caller has chosen.
    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// What the other end can do. Unless a frame has come, it waits, and if that is cancelled the connection must be dropped.
    pub async fn hello(&mut self) -> Result<&Hello, LinkError> {
        let hello = match self.hello.take() {
            Some(hello) => hello,
            None => hello::read(&mut self.stream).await?,
        };
        Ok(self.hello.insert(hello))
    }

    /// Sets the length of the longest frame that this end accepts.
    pub fn limit_frames(&mut self, bytes: usize) {
        self.frame_bytes_max = bytes;
    }

    /// Makes the long writes of [`Connection::run`] take turns with those of other links.
    pub fn take_turns(&mut self, turnstile: Turnstile) {
        self.turnstile = Some(turnstile);
    }

    /// Lets others write frames too, between those of [`Connection::run`].
    pub fn share(&self) -> SharedStream {
        self.stream.share()
    }

    /// Sends frames, and returns once the socket has taken them.
    pub async fn send(&mut self, frames: &[Bytes]) -> Result<(), LinkError> {
        frame::write(&mut self.stream, &frames.iter().cloned().map(Frame::from).collect::<Vec<_>>()).await
    }

    /// Waits for the next frame. If the wait is cancelled, the connection must be dropped.
    pub async fn receive(&mut self) -> Result<Bytes, LinkError> {
        self.hello().await?;
        frame::read(&mut self.stream, self.frame_bytes_max).await
    }

    /// Moves frames both ways until the link ends, and reports each step, from `Connected` to `Closed`.
    ///
    /// Reading and writing wait for their own reports independently, so a slow consumer of frames pushes back on the
    /// other end without holding up what this end sends.
    pub async fn run<F: Future<Output = ()>>(self, outgoing: Outgoing, report: impl Fn(LinkEvent) -> F) {
        self.run_rationed(outgoing, report, |_| std::future::ready(())).await;
    }

    /// [`Connection::run`], which reads a frame only once it has `room` for its length, and keeps that until the frame has
    /// been reported.
    pub async fn run_rationed<F: Future<Output = ()>, R: Future>(
        self,
        outgoing: Outgoing,
        report: impl Fn(LinkEvent) -> F,
        room: impl Fn(usize) -> R,
    ) {
        let Outgoing { frames, queued, stop } = outgoing;
        report(LinkEvent::Connected(self.peer)).await;
        let given = self.stream.lock().get_ref().0.given.clone();
        let (mut reader, writer) = (self.stream.clone(), self.stream);
        let reading = async {
            let hello = match self.hello {
                Some(hello) => hello,
                None => hello::read(&mut reader).await?,
            };
            report(LinkEvent::Hello(hello)).await;
            read_frames(reader, &given, self.frame_bytes_max, &report, &room).await
        };
        let cause = tokio::select! {
            Err(cause) = reading => cause,
            Err(cause) = write_frames(writer, frames, &queued, self.turnstile, &report) => cause,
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

/// Progress is counted in the bytes `given` to TLS, since one record of that takes seconds on a thin link.
async fn read_frames<F: Future<Output = ()>, R: Future>(
    mut stream: impl AsyncRead + Unpin,
    given: &AtomicU64,
    limit: usize,
    report: &impl Fn(LinkEvent) -> F,
    room: &impl Fn(usize) -> R,
) -> Result<Infallible, LinkError> {
    loop {
        let (mut told, mut told_at) = (given.load(Relaxed), Instant::now());
        let mut reading = pin!(frame::read_rationed(&mut stream, limit, room));
        let (frame, _room) = loop {
            let step = poll_fn(|context| match reading.as_mut().poll(context) {
                Poll::Ready(frame) => Poll::Ready(Some(frame)),
                Poll::Pending if given.load(Relaxed) > told && told_at.elapsed() >= ARRIVING_EVERY => Poll::Ready(None),
                Poll::Pending => Poll::Pending,
            });
            if let Some(frame) = step.await {
                break frame?;
            }
            let before = std::mem::replace(&mut told, given.load(Relaxed));
            told_at = Instant::now();
            report(LinkEvent::Arriving((told - before) as usize)).await;
        };
        report(LinkEvent::Frame(frame)).await;
    }
}

async fn write_frames<F: Future<Output = ()>>(
    mut stream: impl AsyncWrite + Unpin,
    mut queue: mpsc::UnboundedReceiver<Frame>,
    queued: &Queued,
    turnstile: Option<Turnstile>,
    report: &impl Fn(LinkEvent) -> F,
) -> Result<Infallible, LinkError> {
    let (mut frames, mut held_back) = (Vec::new(), None);
    while let Some(first) = if held_back.is_some() { held_back.take() } else { queue.recv().await } {
        let (mut bytes, mut is_apart) = (first.len(), first.is_apart);
        frames.push(first);
        while bytes < WRITE_BYTES
            && frames.len() < WRITE_FRAMES_MAX
            && let Ok(next) = queue.try_recv()
        {
            if is_apart && next.is_apart {
                held_back = Some(next);
                break;
            }
            bytes += next.len();
            is_apart = is_apart || next.is_apart;
            frames.push(next);
        }
        if let Some(turnstile) = &turnstile {
            turnstile.pass(bytes).await;
        }
        frame::write(&mut stream, &frames).await?;
        queued.bytes.fetch_sub(bytes, Relaxed);
        queued.frames.fetch_sub(frames.len(), Release);
        frames.clear();
        report(LinkEvent::Flushed(bytes)).await;
    }
    stream.shutdown().await?;
    // Keep reading until the other end closes too: closing with unread input resets the stream, and loses the tail.
    std::future::pending().await
}
