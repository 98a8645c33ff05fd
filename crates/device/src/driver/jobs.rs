//! The threads that run the replica's jobs. They are made on demand, and end when idle.
//!
//! The system may refuse a thread for a while. The job then waits for one that is running, or for the next try.

use std::{
    collections::VecDeque,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Condvar, Mutex, PoisonError},
    thread,
    time::Duration,
};

use instep_disk::Job;
use instep_replica::PREPARE_JOB;

use super::{Signal, locked};

/// Enough that an fsync never queues behind merges and payloads.
const DISK_THREADS: usize = 8;
const LONGEST_IDLE: Duration = Duration::from_secs(10);

/// One core is left to the driver. A fourth thread gains little, and each costs about 5 MB. See journal/tablets-on-wi-fi.md.
pub(crate) fn preparing_threads() -> usize {
    thread::available_parallelism().map_or(0, |cores| cores.get() - 1).clamp(2, 3)
}

pub(super) struct Jobs {
    disk: Arc<Pool>,
    preparing: Arc<Pool>,
}

impl Jobs {
    pub(super) fn new(signal: Arc<Signal>, preparing_threads: usize) -> Self {
        let pool = |most_threads| Arc::new(Pool::new(most_threads, signal.clone()));
        Self { disk: pool(DISK_THREADS), preparing: pool(preparing_threads) }
    }

    pub(super) fn spawn(&self, job: Job) {
        let pool = if job.label() == PREPARE_JOB { &self.preparing } else { &self.disk };
        locked(&pool.state).queue.push_back(job);
        pool.changed.notify_one();
        if !pool.staff() {
            pool.signal.work.notify_one();
        }
    }

    /// Asks again for the threads that have been refused, and says whether none is lacking.
    pub(super) fn staff(&self) -> bool {
        self.disk.staff() & self.preparing.staff()
    }

    /// Waits for the jobs that are running, and drops the others.
    pub(super) fn finish(self) {
        for pool in [self.preparing, self.disk] {
            let mut state = locked(&pool.state);
            state.is_finished = true;
            state.queue.clear();
            pool.changed.notify_all();
            drop(pool.changed.wait_while(state, |state| state.threads > 0));
        }
    }
}

struct Pool {
    most_threads: usize,
    state: Mutex<State>,
    changed: Condvar,
    signal: Arc<Signal>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Job>,
    threads: usize,
    /// How many of those are in a job.
    busy: usize,
    is_finished: bool,
    /// Tests have the system refuse threads.
    #[cfg(test)]
    is_at_limit: bool,
}

impl Pool {
    fn new(most_threads: usize, signal: Arc<Signal>) -> Self {
        Self { most_threads, state: Mutex::default(), changed: Condvar::new(), signal }
    }

    /// Makes a thread for each job that has none. False if one was refused.
    fn staff(self: &Arc<Self>) -> bool {
        let mut state = locked(&self.state);
        while state.threads < self.most_threads.min(state.busy + state.queue.len()) {
            #[cfg(test)]
            if state.is_at_limit {
                return false;
            }
            let pool = self.clone();
            if thread::Builder::new().name("instep-job".into()).spawn(move || pool.work()).is_err() {
                return false;
            }
            state.threads += 1;
        }
        true
    }

    fn work(&self) {
        let mut state = locked(&self.state);
        loop {
            let is_idle = |state: &mut State| state.queue.is_empty() && !state.is_finished;
            (state, _) =
                self.changed.wait_timeout_while(state, LONGEST_IDLE, is_idle).unwrap_or_else(PoisonError::into_inner);
            let Some(job) = state.queue.pop_front() else { break };
            state.busy += 1;
            drop(state);
            // A panic has stopped the device.
            let _ = panic::catch_unwind(AssertUnwindSafe(|| self.signal.run(job)));
            state = locked(&self.state);
            state.busy -= 1;
        }
        state.threads -= 1;
        self.changed.notify_all();
    }
}

#[test]
fn a_job_for_which_no_thread_can_be_had_runs_once_one_can() {
    let (jobs, (tell, told)) = (Jobs::new(Arc::default(), 1), std::sync::mpsc::channel());
    locked(&jobs.disk.state).is_at_limit = true;
    jobs.spawn(Job::new("merge", move || tell.send(())).0);
    assert!(!jobs.staff() && told.try_recv().is_err());
    locked(&jobs.disk.state).is_at_limit = false;
    assert!(jobs.staff() && told.recv().is_ok());
    jobs.finish();
}
