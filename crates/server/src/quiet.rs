//! The thread for quiet connections, which looks at their sockets once a tick.
//!
//! A device in step sends a heartbeat a second, and now and then a change. Waking a pool of threads for each costs several
//! times as much as reading it. So the task of such a connection moves to one thread, which naps between ticks and cannot be
//! woken. It moves back to the pool as soon as it has much to do, or that thread has. See journal/quiet-connections.md.

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{io, thread};

use instep_node::TICK;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::movable::Mover;

/// The thread wakes this long before a tick, so that the offers which it reads are in that tick's round.
const LEAD: Duration = Duration::from_millis(1);
/// Once it has been awake for this long, it gives each task that it runs back to the pool.
const LONGEST_AWAKE: Duration = Duration::from_millis(4);
/// With fewer connections than this, a nap would seldom spare a wake-up.
const FEWEST_CONNECTIONS: usize = 64;
/// A task is quiet while it runs less often than once in this time, but for bursts of a few runs.
const QUIET_GAP: Duration = Duration::from_millis(80);
const BURST: Duration = QUIET_GAP.saturating_mul(8);
/// One that is new, or has been lively, is quiet this long after its last run at the latest.
const COOLING: Duration = Duration::from_secs(2);

thread_local! {
    /// When the last nap ended. It is set on the quiet thread alone.
    static AWAKE_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Starts the thread, for a node whose clock `started` on a tick.
pub(crate) fn runtime(started: Instant) -> io::Result<Runtime> {
    let nap = move || {
        let phase = (started.elapsed() + LEAD).as_nanos() % TICK.as_nanos();
        thread::sleep(TICK - Duration::from_nanos(phase as u64));
    };
    let wake = || AWAKE_SINCE.set(Some(Instant::now()));
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("instep-quiet").on_thread_park(nap).on_thread_unpark(wake);
    builder.enable_all().build()
}

pub(crate) fn is_this_thread() -> bool {
    AWAKE_SINCE.get().is_some()
}

/// The two places where a device's task can run. Each task holds a reference, which is how they are counted.
pub(crate) struct Places {
    pool: Handle,
    pub(crate) quiet: Handle,
    is_closed: AtomicBool,
}

/// Once this is dropped, no task runs. One may hold a timer of the other place, which panics when its runtime has gone.
pub(crate) struct Open(pub(crate) Arc<Places>);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.is_closed.store(true, SeqCst);
        // The thread runs one task at a time, so none is in the middle of a run after this one.
        let _ = self.0.quiet.block_on(self.0.quiet.spawn(async {}));
    }
}

impl Places {
    pub(crate) fn new(pool: &Runtime, quiet: &Runtime) -> Arc<Self> {
        Arc::new(Self { pool: pool.handle().clone(), quiet: quiet.handle().clone(), is_closed: false.into() })
    }

    /// Runs a connection's `work` to its end. The `mover` is that of its socket.
    pub(crate) fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static, mover: Mover) {
        let activity = Activity::new(Instant::now());
        Task { work: Box::pin(work), mover, places: self.clone(), activity, is_quiet: false }.spawn();
    }
}

struct Task {
    work: Pin<Box<dyn Future<Output = ()> + Send>>,
    mover: Mover,
    places: Arc<Places>,
    activity: Activity,
    is_quiet: bool,
}

impl Task {
    fn place(&self) -> Handle {
        if self.is_quiet { self.places.quiet.clone() } else { self.places.pool.clone() }
    }

    /// The first run in a new place gives the new waker to all that the work waits for.
    fn spawn(mut self) {
        self.place().spawn(async move {
            if poll_fn(|context| self.run(context)).await.is_continue() {
                self.is_quiet = !self.is_quiet;
                self.mover.move_to(self.place());
                self.spawn();
            }
        });
    }

    /// It is ready when the work has ended, or is to continue in the other place.
    fn run(&mut self, context: &mut Context<'_>) -> Poll<ControlFlow<()>> {
        if self.places.is_closed.load(SeqCst) || self.work.as_mut().poll(context).is_ready() {
            return Poll::Ready(ControlFlow::Break(()));
        }
        let now = Instant::now();
        if AWAKE_SINCE.get().is_some_and(|since| now > since + LONGEST_AWAKE) {
            self.activity = Activity::new(now);
        }
        self.activity.note_run(now);
        let has_company = Arc::strong_count(&self.places) > FEWEST_CONNECTIONS;
        let is_in_place = self.is_quiet == (self.activity.is_quiet && has_company);
        if is_in_place { Poll::Pending } else { Poll::Ready(ControlFlow::Continue(())) }
    }
}

/// A leaky bucket of a task's runs.
struct Activity {
    empty_at: Instant,
    is_quiet: bool,
}

impl Activity {
    fn new(now: Instant) -> Self {
        Self { empty_at: now + COOLING, is_quiet: false }
    }

    fn note_run(&mut self, now: Instant) {
        let level = self.empty_at.saturating_duration_since(now);
        self.is_quiet = if self.is_quiet { level < BURST } else { level.is_zero() };
        self.empty_at = now + COOLING.min(level + QUIET_GAP);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::movable::Movable;

    /// Whether a new task is quiet after runs that are so many milliseconds apart.
    fn is_quiet_after(gaps_ms: &[u64]) -> bool {
        let mut now = Instant::now();
        let mut activity = Activity::new(now);
        for gap in gaps_ms {
            now += Duration::from_millis(*gap);
            activity.note_run(now);
        }
        activity.is_quiet
    }

    #[test]
    fn heartbeats_and_a_few_writes_are_quiet_and_a_writer_that_waits_for_each_save_is_not() {
        assert!(!is_quiet_after(&[1000]));
        assert!(is_quiet_after(&[1000, 1000, 1000, 8, 8, 8, 200, 8]));
        assert!(!is_quiet_after(&[[1000; 12], [8; 12]].concat()));
        assert!(is_quiet_after(&[&[8; 1000][..], &[1000; 3]].concat()));
    }

    #[test]
    fn a_socket_follows_its_task_to_the_quiet_thread_and_back() {
        let pool = crate::runtime("pool", 2).unwrap();
        let quiet = runtime(Instant::now()).unwrap();
        let places = Places::new(&pool, &quiet);
        let _company = vec![places.clone(); FEWEST_CONNECTIONS];
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut device = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        device.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let (mut stream, mover) = Movable::new(pool.block_on(async { socket.try_into() }).unwrap());
        let tell_place = async move {
            while stream.read_u8().await.is_ok() {
                stream.write_u8(is_this_thread().into()).await.unwrap();
            }
        };
        places.spawn(tell_place, mover);
        let mut is_read_quietly = || {
            let mut answer = [0];
            device.write_all(&answer).unwrap();
            device.read_exact(&mut answer).unwrap();
            answer == [1]
        };
        assert!(!is_read_quietly());
        let has_moved = (0..20).any(|_| {
            thread::sleep(COOLING);
            is_read_quietly()
        });
        assert!(has_moved);
        assert!((0..1000).any(|_| !is_read_quietly()));
        drop(quiet);
        assert!(!is_read_quietly(), "the socket has left the runtime that is gone");
    }
}
