//! Noticing a disk that has stopped answering, a folder that is gone, or a disk that has failed while the node is idle.
//! None of those makes any call fail by itself.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use instep_disk::{Disk, GONE, Job, Ticket};
use instep_wire::Now;

/// An fsync of the log that takes this long has stalled.
const LOG_PATIENCE: Duration = Duration::from_secs(3);
/// One job syncs many payloads, or many megabytes of one.
pub(crate) const PAYLOAD_PATIENCE: Duration = Duration::from_secs(15);
/// A stall that lasts this long is a hang.
const HUNG_AFTER: Duration = Duration::from_secs(7);
/// A disk that has had no fsync of the log for this long is given one of another file.
const PROBE_AFTER: Duration = Duration::from_secs(2);

/// How many fsyncs of the log and probes tell the disk's usual time.
const TIMED: usize = 15;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Sound,
    /// The node takes no writes. It keeps its links, since a disk that is only busy soon recovers.
    Stalled,
    /// The node is as good as dead, and has to look so to peers and devices.
    Hung,
}

pub(crate) struct DiskWatch {
    disk: Arc<dyn Disk>,
    payload_disk: Option<Arc<dyn Disk>>,
    /// The fsyncs that are out, each with when it began and how long it may take.
    out: Vec<(Now, Duration, Ticket<()>)>,
    /// What the last short ones took.
    times: VecDeque<Duration>,
    /// Since when the ledger has waited for room. The node can do no more then than if the write hung.
    pub full_since: Option<Now>,
    probe: Option<Ticket<io::Result<()>>>,
    probe_at: Now,
    /// Why the last probe has failed.
    failure: Option<instep_store::Error>,
    health: Health,
}

impl DiskWatch {
    pub fn new(disk: Arc<dyn Disk>, payload_disk: Option<Arc<dyn Disk>>, now: Now) -> Self {
        Self {
            disk,
            payload_disk,
            out: Vec::new(),
            times: [Duration::ZERO; TIMED].into(),
            full_since: None,
            probe: None,
            probe_at: now + PROBE_AFTER,
            failure: None,
            health: Health::Sound,
        }
    }

    /// As of the last [`DiskWatch::look`].
    pub fn health(&self) -> Health {
        self.health
    }

    pub fn usual_fsync(&self) -> Duration {
        *Vec::from(self.times.clone()).select_nth_unstable(TIMED / 2).1
    }

    /// The error with which the disk has answered the last probe.
    pub fn failure(&self) -> Option<&instep_store::Error> {
        self.failure.as_ref()
    }

    /// The same job, which is overdue after `patience`.
    pub fn time(&mut self, job: Job, patience: Duration, now: Now) -> Job {
        let (job, ticket) = Job::new(job.label(), move || job.run());
        self.out.push((now, patience, ticket));
        job
    }

    pub fn time_log(&mut self, job: Job, now: Now) -> Job {
        // An fsync of the log says nothing of a second disk.
        if self.failure.is_none() && self.payload_disk.is_none() {
            self.probe_at = now + PROBE_AFTER;
        }
        self.time(job, LOG_PATIENCE, now)
    }

    /// Judges the disk anew. It fails if the folder is gone.
    pub fn look(&mut self, now: Now) -> io::Result<Health> {
        for (began, patience, _) in self.out.extract_if(.., |(.., ticket)| ticket.take().is_some()) {
            if patience == LOG_PATIENCE {
                self.times.pop_front();
                self.times.push_back(now.saturating_sub(began));
            }
        }
        let dues = self
            .out
            .iter()
            .map(|(began, patience, _)| *began + *patience)
            .chain(self.full_since.map(|since| since + LOG_PATIENCE));
        self.health = match dues.filter_map(|due| now.checked_sub(due)).max() {
            None => Health::Sound,
            Some(overdue) if overdue < HUNG_AFTER => Health::Stalled,
            Some(_) => Health::Hung,
        };
        match self.probe.as_ref().and_then(Ticket::take).inspect(|_| self.probe = None) {
            Some(Err(error)) if matches!(error.kind(), GONE | io::ErrorKind::NotFound) => return Err(error),
            Some(Err(error)) if !is_shortage(&error) => {
                if self.failure.is_none() {
                    tracing::error!(%error, "the disk has failed an fsync; trying again");
                }
                self.failure = Some(error.into());
            }
            Some(_) => self.failure = None,
            None => {}
        }
        Ok(self.health)
    }

    /// A job that tries the disk, if it has been idle, or has failed the last probe.
    pub fn probe(&mut self, now: Now) -> Option<Job> {
        if self.probe.is_some() || now < self.probe_at {
            return None;
        }
        let (disk, payload_disk) = (self.disk.clone(), self.payload_disk.clone());
        let (job, ticket) = Job::new("probe", move || {
            // The fsync of a clean file returns even on a frozen file system.
            disk.open(instep_store::FORMAT_PATH)?.sync()?;
            disk.wait_until_writable()?;
            payload_disk.map_or(Ok(()), |disk| {
                disk.open(super::payload_disk::MARK)?.sync()?;
                disk.wait_until_writable()
            })
        });
        self.probe = Some(ticket);
        self.probe_at = now + PROBE_AFTER;
        Some(self.time(job, if self.payload_disk.is_some() { PAYLOAD_PATIENCE } else { LOG_PATIENCE }, now))
    }
}

/// Whether the error is for lack of room, memory or file descriptors. The log may still take writes then.
fn is_shortage(error: &io::Error) -> bool {
    use io::ErrorKind::{OutOfMemory, QuotaExceeded, StorageFull};
    // `ENFILE` and `EMFILE`, which have no kind.
    matches!(error.kind(), StorageFull | QuotaExceeded | OutOfMemory) || matches!(error.raw_os_error(), Some(23 | 24))
}
