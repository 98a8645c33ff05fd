//! Slow work (an fsync, a merge) that a state machine hands to its driver to run on another thread.

use std::{
    fmt,
    sync::{Arc, Mutex, PoisonError},
};

/// Work for the driver: call [`Job::run`] on any thread, then wake the state machine that made it with a `tick`.
///
/// Jobs may run at the same time and finish in any order.
#[must_use = "a job does nothing until it is run"]
pub struct Job {
    label: &'static str,
    written_bytes: u64,
    work: Box<dyn FnOnce() + Send>,
}

/// Where a job's result appears. The state machine keeps it and looks at it when woken.
#[derive(Debug)]
pub struct Ticket<T>(Arc<Mutex<Option<T>>>);

impl Job {
    /// Wraps `work`. `label` says what it is, for logs and traces.
    pub fn new<T: Send + 'static>(label: &'static str, work: impl FnOnce() -> T + Send + 'static) -> (Job, Ticket<T>) {
        let slot = Arc::new(Mutex::new(None));
        let ticket = Ticket(slot.clone());
        let work = Box::new(move || {
            let result = work();
            *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(result);
        });
        (Job { label, written_bytes: 0, work }, ticket)
    }

    /// What the job is.
    pub fn label(&self) -> &'static str {
        self.label
    }

    /// Says that it writes so many `bytes` itself before its fsync. A simulated disk has to know that beforehand.
    pub fn writing(self, bytes: u64) -> Self {
        Self { written_bytes: bytes, ..self }
    }

    /// See [`Job::writing`].
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Does the work, blocking the calling thread.
    pub fn run(self) {
        (self.work)()
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Job({})", self.label)
    }
}

impl<T> Ticket<T> {
    /// The result, once: `None` until the job has run.
    pub fn take(&self) -> Option<T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}
