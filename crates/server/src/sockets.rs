//! The devices' sockets: writing what their ports give out, on the threads of the devices' runtime.
//!
//! Each connection's task does that for its own frames and timers. When a ring has published, a few sweepers go through its
//! connections and write to each on the spot, since waking thousands of tasks would cost a tenth as much again, and put
//! them all ahead of the next verdict.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use instep_feed::{Port, Ports};
use instep_net::{SharedStream, Turnstile};
use instep_wire::{ConnId, Now, ToNode};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Sleep, sleep};

use crate::inbox::{Inbox, Lane};
use crate::quiet::{self, Places};
use crate::serving;

/// A sweeper lets other tasks run after this many connections, which take about half a millisecond.
const SWEEP: usize = 32;
/// The serving thread writes this much to a quiet connection itself.
const SHORT_BYTES: usize = 4 << 10;

/// All connections that others have opened.
pub(crate) struct Sockets {
    pub(crate) places: Arc<Places>,
    ports: Arc<Ports>,
    open: RwLock<HashMap<ConnId, Arc<Socket>>>,
    published: Mutex<Published>,
    sweepers: Notify,
    turnstile: Turnstile,
    serving: Inbox<serving::Input>,
    started: Instant,
}

/// What waits for the sweepers.
#[derive(Default)]
struct Published {
    /// The connections of each ring that has published, and how many of the first one's have been taken.
    rings: VecDeque<Arc<[ConnId]>>,
    taken: usize,
    /// For how long something has waited, up to `counted_to`.
    waited: Duration,
    counted_to: Now,
}

impl Published {
    fn count(&mut self, now: Now) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.counted_to, now));
        self.waited += if self.rings.is_empty() { Duration::ZERO } else { elapsed };
    }
}

pub(crate) struct Socket {
    conn: ConnId,
    pub(crate) port: Arc<Port>,
    /// With the bytes that it has taken from the port and not passed on. The lock keeps them in order.
    stream: Mutex<(SharedStream, Option<usize>)>,
    task: Notify,
    /// Wakes the task for [`Port::next_wake`]. Each write puts it off, so it seldom rings for a device in step.
    alarm: Mutex<Pin<Box<Sleep>>>,
    /// Whether its last frame was read on the [quiet](crate::quiet) thread.
    is_quiet: AtomicBool,
    started: Instant,
}

/// Keeps a socket among the open ones.
pub(crate) struct Opened<'a> {
    sockets: &'a Sockets,
    pub(crate) socket: Arc<Socket>,
}

impl Sockets {
    pub(crate) fn new(
        places: Arc<Places>,
        ports: Arc<Ports>,
        serving: Inbox<serving::Input>,
        threads: usize,
        started: Instant,
    ) -> Self {
        let (open, published, sweepers) = Default::default();
        Self { places, ports, open, published, sweepers, turnstile: Turnstile::new(threads), serving, started }
    }

    fn now(&self) -> Now {
        self.started.elapsed()
    }

    pub(crate) fn open(&self, conn: ConnId, stream: SharedStream) -> Opened<'_> {
        let (port, stream) = (self.ports.open(self.now()), Mutex::new((stream, None)));
        let alarm = {
            let _on_quiet_thread = self.places.quiet.enter();
            Mutex::new(Box::pin(sleep(Duration::ZERO)))
        };
        let socket = Arc::new(Socket {
            conn,
            port,
            stream,
            alarm,
            task: Notify::new(),
            is_quiet: false.into(),
            started: self.started,
        });
        self.open.write().insert(conn, socket.clone());
        Opened { sockets: self, socket }
    }

    /// A connection's port has frames of its own. A verdict must not wait for the end of a nap, so the caller writes it.
    pub(crate) fn wake(&self, conn: ConnId) {
        let Some(socket) = self.socket(conn) else { return };
        if socket.is_quiet.load(Relaxed) && socket.port.queued_bytes() <= SHORT_BYTES {
            self.write_now(&socket, self.now());
        } else {
            socket.wake();
        }
    }

    /// A ring has published, and these connections have seats in it.
    pub(crate) fn sweep(&self, conns: Arc<[ConnId]>) {
        let mut published = self.published.lock();
        published.count(self.now());
        published.rings.push_back(conns);
        if published.rings.len() == 1 {
            self.sweepers.notify_one();
        }
    }

    /// [`Sockets::sweep`], on the calling thread.
    pub(crate) fn sweep_now(&self, conns: &[ConnId]) {
        let now = self.now();
        for socket in conns.iter().filter_map(|conn| self.socket(*conn)) {
            self.write_now(&socket, now);
        }
    }

    fn socket(&self, conn: ConnId) -> Option<Arc<Socket>> {
        self.open.read().get(&conn).cloned()
    }

    /// For how long the sweepers have had work since the last call.
    pub(crate) fn take_sweeping(&self) -> Duration {
        let mut published = self.published.lock();
        published.count(self.now());
        std::mem::take(&mut published.waited)
    }

    /// One sweeper's task. Run as many as the runtime has threads.
    pub(crate) async fn keep_sweeping(self: Arc<Self>) {
        let mut sockets = Vec::new();
        loop {
            let has_more = self.next_to_sweep(&mut sockets);
            if has_more {
                self.sweepers.notify_one();
            }
            let now = self.now();
            for socket in sockets.drain(..) {
                self.write_now(&socket, now);
            }
            if has_more { tokio::task::yield_now().await } else { self.sweepers.notified().await }
        }
    }

    /// Takes the next few connections that have something published, and says whether others are left.
    fn next_to_sweep(&self, sockets: &mut Vec<Arc<Socket>>) -> bool {
        let (mut published, open) = (self.published.lock(), self.open.read());
        published.count(self.now());
        let Published { rings, taken, .. } = &mut *published;
        while let Some(conns) = rings.front().filter(|_| sockets.len() < SWEEP) {
            let conns = &conns[*taken..];
            let count = conns.len().min(SWEEP - sockets.len());
            sockets.extend(conns[..count].iter().filter_map(|conn| open.get(conn).cloned()));
            *taken += count;
            if count == conns.len() {
                (_, *taken) = (rings.pop_front(), 0);
            }
        }
        !rings.is_empty()
    }

    /// Writes in the place of the socket's task. That is woken to wait for a socket that is full, or to find that it has failed.
    fn write_now(&self, socket: &Socket, now: Now) {
        if !matches!(self.write(socket, &mut Context::from_waker(Waker::noop()), now), Poll::Ready(Ok(()))) {
            socket.wake();
        } else {
            socket.set_alarm(now);
        }
    }

    /// Writes all that the port gives out, as far as the socket takes it, and passes on the port's call.
    fn write(&self, socket: &Socket, context: &mut Context<'_>, now: Now) -> Poll<io::Result<()>> {
        let written = socket.write(context, now);
        if socket.port.calls(now) {
            self.serving.post(Lane::Devices, serving::Input::Called(socket.conn));
        }
        written
    }
}

impl Socket {
    /// [`Port::heard`].
    pub(crate) fn heard(&self) -> bool {
        self.is_quiet.store(quiet::is_this_thread(), Relaxed);
        self.port.heard(self.started.elapsed())
    }

    /// [`Port::received`].
    pub(crate) fn received(&self, message: Box<ToNode>) -> Option<Box<ToNode>> {
        let left = self.port.received(message, self.started.elapsed());
        if left.is_none() {
            self.wake();
        }
        left
    }

    /// Returns whether the port is still open.
    fn set_alarm(&self, now: Now) -> bool {
        let Some(time) = self.port.next_wake(now) else { return false };
        self.alarm.lock().as_mut().reset((self.started + time).into());
        true
    }

    /// Has its task look at the port.
    fn wake(&self) {
        self.task.notify_one();
    }

    fn write(&self, context: &mut Context<'_>, now: Now) -> Poll<io::Result<()>> {
        let (stream, unflushed_bytes) = &mut *self.stream.lock();
        loop {
            if let Some(bytes) = *unflushed_bytes {
                ready!(stream.poll_flush(context))?;
                self.port.flushed(bytes);
                *unflushed_bytes = None;
            }
            let Some(load) = self.port.take(now) else { return Poll::Ready(Ok(())) };
            stream.put(load.frames())?;
            *unflushed_bytes = Some(load.bytes());
        }
    }
}

impl Opened<'_> {
    /// The connection's own part of the writing. It ends with the port, or with the socket, whose reader finds out why.
    pub(crate) async fn keep_writing(&self) {
        let Self { sockets, socket } = self;
        let mut is_full = false;
        loop {
            let write = |context: &mut Context<'_>| sockets.write(socket, context, sockets.now());
            tokio::select! {
                biased;
                () = socket.task.notified() => sockets.turnstile.pass(socket.port.queued_bytes()).await,
                () = poll_fn(|context| socket.alarm.lock().as_mut().poll(context)) => {
                    if !socket.set_alarm(sockets.now()) {
                        return;
                    }
                }
                _ = poll_fn(write), if is_full => {}
            }
            is_full = match poll_fn(|context| Poll::Ready(write(context))).await {
                Poll::Ready(Err(_)) => return,
                written => written.is_pending(),
            };
        }
    }
}

impl Drop for Opened<'_> {
    fn drop(&mut self) {
        self.sockets.open.write().remove(&self.socket.conn);
    }
}
