//! Disks that take time for what is written to them.

use std::time::Duration;

use instep_disk::Job;
use instep_wire::Now;

use crate::{Host, World};

/// How fast a disk is. Reads take no time.
#[derive(Debug, Clone, Copy)]
pub struct DiskSpeed {
    /// How fast it takes what is written.
    pub bytes_per_second: u64,
    /// What an fsync takes once all that was written before is on the disk.
    pub fsync: Duration,
}

pub(crate) struct SlowDisk {
    speed: DiskSpeed,
    /// How much of all that was ever written, or is about to be, it has at `busy_until`.
    counted_bytes: u64,
    busy_until: Now,
}

impl World {
    /// Has a machine's fsyncs wait for all that it has written.
    pub fn set_disk_speed(&mut self, host: impl Into<Host>, speed: Option<DiskSpeed>) {
        let host = host.into();
        self.trace(host, format_args!("DISK SPEED {speed:?}"));
        let (counted_bytes, busy_until) = (self.disk(host).written_bytes(), self.now);
        self.machines[host.0].slow_disk = speed.map(|speed| SlowDisk { speed, counted_bytes, busy_until });
    }

    /// When the disk lets a job end that starts now. Whether it makes an fsync follows from the earlier ones with its label.
    pub(crate) fn disk_is_done_at(&mut self, host: Host, job: &Job) -> Now {
        let machine = &mut self.machines[host.0];
        let Some(slow) = &mut machine.slow_disk else { return self.now };
        let bytes = machine.disk.written_bytes().saturating_sub(slow.counted_bytes) + job.written_bytes();
        slow.counted_bytes += bytes;
        let writing = Duration::from_secs_f64(bytes as f64 / slow.speed.bytes_per_second as f64);
        slow.busy_until = slow.busy_until.max(self.now) + writing;
        if self.syncing_jobs.contains(job.label()) { slow.busy_until + slow.speed.fsync } else { self.now }
    }
}
