//! The threads that run the replica's jobs. They are made on demand, and end when idle.

use std::{io, sync::Arc};

use instep_disk::Job;
use instep_replica::PREPARE_JOB;
use tokio::runtime::Builder;

use super::{OwnRuntime, Signal};

/// Enough that an fsync never queues behind merges and payloads.
const DISK_THREADS: usize = 8;
/// Two keep the driver's thread fed. The allocator keeps some megabytes for each thread that has prepared a batch.
const PREPARING_THREADS: usize = 2;

pub(super) struct Jobs {
    disk: OwnRuntime,
    preparing: OwnRuntime,
    signal: Arc<Signal>,
}

impl Jobs {
    pub(super) fn new(signal: Arc<Signal>) -> io::Result<Self> {
        let pool = |threads| {
            let pool = Builder::new_current_thread().max_blocking_threads(threads).thread_name("instep-job").build();
            pool.map(|pool| OwnRuntime(Some(pool)))
        };
        Ok(Self { disk: pool(DISK_THREADS)?, preparing: pool(PREPARING_THREADS)?, signal })
    }

    pub(super) fn spawn(&self, job: Job) {
        let pool = if job.label() == PREPARE_JOB { &self.preparing } else { &self.disk };
        let signal = self.signal.clone();
        pool.get().spawn_blocking(move || signal.run(job));
    }

    /// Waits for the jobs that are running.
    pub(super) fn finish(self) {
        self.preparing.finish();
        self.disk.finish();
    }
}
