//! The threads behind [`Background`](super::Background).

use std::{
    io,
    sync::{
        Arc, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use instep_calls::locked;
use tokio::runtime::Builder;

use super::tasks::{Inbox, Start, Tasks};
use crate::driver::{OwnRuntime, block_on};

/// Writes on these share their fsyncs. Further work waits its turn.
const WORKING_THREADS: usize = 32;

#[derive(Clone)]
pub(crate) struct Threads(Arc<Shared>);

struct Shared {
    /// Only for its pool, which makes threads on demand and ends idle ones.
    runtime: OwnRuntime,
    waits: Arc<Inbox>,
    /// Whether a thread polls the waits. It changes under the lock of their news.
    is_waiting: AtomicBool,
}

impl Threads {
    pub fn new() -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(WORKING_THREADS).thread_name("instep-call").build()?;
        let (waits, is_waiting) = Default::default();
        Ok(Self(Arc::new(Shared { runtime: OwnRuntime(Some(runtime)), waits, is_waiting })))
    }

    pub fn work(&self, start: Start) {
        // The pool drops what has not begun when it is dropped itself.
        let pool = self.clone();
        self.0.runtime.get().spawn_blocking(move || {
            block_on(start());
            drop(pool);
        });
    }

    pub fn wait(&self, start: Start) {
        let mut news = locked(&self.0.waits.news);
        news.started.push(start);
        self.0.waits.changed.notify_one();
        if !self.0.is_waiting.swap(true, Relaxed) {
            let shared = self.0.clone();
            if thread::Builder::new().name("instep-wait".into()).spawn(move || shared.poll_waits()).is_err() {
                self.0.is_waiting.store(false, Relaxed);
                let _failed = std::mem::take(&mut news.started);
                drop(news);
            }
        }
    }
}

impl Shared {
    fn poll_waits(&self) {
        /// Calls come in runs, so the thread stays for this long after the last.
        const IDLE: Duration = Duration::from_secs(10);
        let mut tasks = Tasks::new(self.waits.clone());
        loop {
            let pause = tasks.poll().map_or(IDLE, |alarm| alarm.saturating_duration_since(Instant::now()));
            let waited = self.waits.changed.wait_timeout_while(locked(&self.waits.news), pause, |it| it.is_empty());
            let (news, _) = waited.unwrap_or_else(PoisonError::into_inner);
            if news.is_empty() && tasks.is_empty() {
                return self.is_waiting.store(false, Relaxed);
            }
        }
    }
}

/// Runs the device's own work to its end, on a thread with this name.
pub(crate) fn run_apart<F: Future<Output = ()> + 'static>(
    name: &str,
    make: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(|| block_on(make())).map(drop)
}
