//! A thread's inbox: two lanes, so that what a save is waiting for never queues behind a crowd of devices.
//!
//! The lanes themselves have no bound. Frames are bounded by the [`Room`] that each one holds; everything else comes
//! once for each connection, job, write, turn or HTTP request, and those are bounded where they are made.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst, fence};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;

/// A frame's share of its connection's budget and of its lane's, given back when a thread has taken the frame.
pub(crate) type Room = [OwnedSemaphorePermit; 2];

/// All frames of one connection take the same lane, which keeps them in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    /// Other nodes, the other thread, and finished jobs.
    Peers,
    /// Devices and operators.
    Devices,
}

/// The sending end.
pub(crate) struct Inbox<T> {
    lanes: [mpsc::Sender<T>; 2],
    reader: Arc<Sleeper>,
}

impl<T> Clone for Inbox<T> {
    fn clone(&self) -> Self {
        Self { lanes: self.lanes.clone(), reader: self.reader.clone() }
    }
}

/// The thread's end.
pub(crate) struct Inputs<T> {
    lanes: [mpsc::Receiver<T>; 2],
    reader: Arc<Sleeper>,
}

/// A thread's work, as far as any other thread can do it.
pub(crate) trait Deputable: Send + Sync {
    /// Takes one turn on the calling thread, if that needs no waiting. Says whether the thread can sleep on.
    fn try_turn(&self) -> bool;
}

/// The sleeping and waking of the thread.
#[derive(Default)]
pub(crate) struct Sleeper {
    thread: OnceLock<Thread>,
    /// It will wake by itself in time for all that can wait.
    is_gathering: AtomicBool,
    work: OnceLock<Weak<dyn Deputable>>,
    /// A task is about to attend to what has been left.
    has_deputy: AtomicBool,
}

pub(crate) fn new<T>() -> (Inbox<T>, Inputs<T>) {
    let ((to_peers, peers), (to_devices, devices)) = (mpsc::channel(), mpsc::channel());
    let reader = Arc::<Sleeper>::default();
    (Inbox { lanes: [to_peers, to_devices], reader: reader.clone() }, Inputs { lanes: [peers, devices], reader })
}

impl<T> Inbox<T> {
    /// Once the thread has stopped, the input is dropped.
    pub(crate) fn post(&self, lane: Lane, input: T) {
        self.leave(lane, input);
        self.wake(false);
    }

    /// [`Inbox::post`], without waking the thread.
    pub(crate) fn leave(&self, lane: Lane, input: T) {
        let _ = self.lanes[lane as usize].send(input);
    }

    /// Wakes the thread, unless what has been left `can_wait` and it is gathering such things.
    pub(crate) fn wake(&self, can_wait: bool) {
        // With the fence in `wait`: if the thread is seen to be gathering, it will see the input when it wakes.
        fence(SeqCst);
        if let Some(thread) = self.reader.thread.get().filter(|_| !(can_wait && self.reader.is_gathering.load(SeqCst)))
        {
            thread.unpark();
        }
    }

    /// Has what was left taken now: by this thread if it can be, since a short turn costs less than a wake-up.
    pub(crate) fn attend(&self) {
        if !self.reader.work.get().and_then(Weak::upgrade).is_some_and(|work| work.try_turn()) {
            self.wake(false);
        }
    }

    /// [`Inbox::attend`], once the other tasks of this runtime have left what they have, so that it all shares a turn.
    pub(crate) fn attend_soon(&self)
    where
        T: Send + 'static,
    {
        if !self.reader.has_deputy.swap(true, SeqCst) {
            let inbox = self.clone();
            tokio::spawn(async move {
                tokio::task::yield_now().await;
                inbox.reader.has_deputy.swap(false, SeqCst);
                inbox.attend();
            });
        }
    }
}

impl<T> Inputs<T> {
    pub(crate) fn take(&self, lane: Lane) -> Option<T> {
        self.lanes[lane as usize].try_recv().ok()
    }

    pub(crate) fn sleeper(&self) -> &Arc<Sleeper> {
        &self.reader
    }

    /// [`Sleeper::wait`].
    pub(crate) fn wait(&self, timeout: Duration, is_gathering: bool) {
        self.reader.wait(timeout, is_gathering);
    }
}

impl Sleeper {
    /// Lets those who [attend](Inbox::attend) take turns at `work`.
    pub(crate) fn depute(&self, work: Weak<dyn Deputable>) {
        self.work.get_or_init(|| work);
    }

    /// Sleeps until it is woken, for `timeout` at most. It may return early.
    pub(crate) fn wait(&self, timeout: Duration, is_gathering: bool) {
        // What was posted before this thread was known woke nobody, so the first call only names the thread.
        if self.thread.get().is_some() {
            self.is_gathering.store(is_gathering, SeqCst);
            thread::park_timeout(timeout);
            self.is_gathering.store(false, SeqCst);
            fence(SeqCst);
        } else {
            self.thread.get_or_init(thread::current);
        }
    }
}
