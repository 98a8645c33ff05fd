//! What all connections' requests share: the jobs, a budget, and the queue for widenings.

use instep_disk::Job;
use instep_wire::{RequestId, ToDevice};

use super::{admission::Admission, comparing::Answering, reading::Reads};
use crate::{jobs::Jobs, stats::Totals};

#[derive(Debug, Default)]
pub(crate) struct Desk {
    pub admission: Admission,
    pub reads: Reads,
    pub answering: Jobs<Answering>,
    /// The size of the requests that wait in connections.
    pub request_bytes: usize,
    /// Those that are about requests.
    pub totals: Totals,
}

impl Desk {
    /// The size of all waiting requests.
    pub fn memory_bytes(&self) -> usize {
        self.request_bytes + self.reads.memory_bytes
    }

    /// Tells a device to ask again. The delays are spread over a second, so that a crowd does not come back at once.
    pub fn later(&mut self, request: RequestId) -> ToDevice {
        self.totals.deferred += 1;
        ToDevice::Later { request, after_ms: 250 + (self.totals.deferred * 397 % 1000) as u32 }
    }

    /// The next job for the driver.
    pub fn next_job(&mut self) -> Option<Job> {
        self.answering.unstarted.pop_front().or_else(|| self.reads.next_job())
    }
}
