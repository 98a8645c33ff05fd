//! Rewriting the files of a log that are old or have dead records, one job at a time. That is how erased and expired content
//! leaves the disk. In between the log is read through, since the feed passes over a damaged record and tells nobody.

use std::time::Duration;

use instep_disk::{Job, Ticket};
use instep_store::{Counted, Offset, Packed, Result, Store, Swept};
use instep_wire::Now;

/// So much of the log is read at a time, with this pause after each step, and that one after the last.
const SWEEP_BYTES: u64 = 1 << 20;
const SWEEP_PAUSE: Duration = Duration::from_secs(1);
const SWEEP_REST: Duration = Duration::from_secs(600);
const DAMAGED: instep_store::Error = instep_store::Error::Damaged("a file of the log is unreadable");

#[derive(Debug, Default)]
enum Step {
    #[default]
    Resting,
    Counting(Ticket<Result<Option<Counted>>>),
    /// With whether the census has more to look through.
    Packing(Ticket<Result<Packed>>, bool),
    Sweeping(Ticket<Result<Swept>>),
}

#[derive(Debug, Default)]
pub(crate) struct Packing {
    step: Step,
    /// The store's deletions and the end of its closed files, when it was last counted. A file is packed only once it is durable.
    counted: Option<(Option<u64>, Offset)>,
    /// When the next step of reading is due, and where it starts.
    sweep: (Now, Offset),
}

impl Packing {
    /// Takes in the last job, and gives the next.
    pub fn next_job(&mut self, store: &mut Store, unpacked_bytes: u64, now: Now) -> Result<Option<Job>> {
        let occasion = Some((store.deletions_mark(), store.closed_log_end().min(store.log_synced())));
        let pack = match &self.step {
            Step::Resting if self.counted == occasion => {
                let (at, from) = self.sweep;
                let sweep = (now >= at).then(|| store.sweep_job(from..from + SWEEP_BYTES, false)).flatten();
                let Some((job, ticket)) = sweep else { return Ok(None) };
                self.step = Step::Sweeping(ticket);
                return Ok(Some(job));
            }
            Step::Sweeping(ticket) => {
                let Some(swept) = ticket.take().transpose()? else { return Ok(None) };
                if !swept.damaged.is_empty() {
                    return Err(DAMAGED);
                }
                self.sweep = if swept.is_at_end { (now + SWEEP_REST, 0) } else { (now + SWEEP_PAUSE, swept.next) };
                self.step = Step::Resting;
                return self.next_job(store, unpacked_bytes, now);
            }
            Step::Resting => None,
            Step::Counting(ticket) => {
                let Some(counted) = ticket.take().transpose()? else { return Ok(None) };
                if counted.as_ref().is_some_and(|counted| counted.is_last_segment_due) {
                    store.close_segment();
                }
                if counted.as_ref().is_some_and(|counted| !counted.is_searching && !counted.has_due_files) {
                    store.note_no_file_due()?;
                }
                counted.map(|counted| counted.is_searching)
            }
            Step::Packing(ticket, is_searching) => match ticket.take().transpose()? {
                None => return Ok(None),
                Some(Packed::Damaged(_)) => return Err(DAMAGED),
                Some(Packed::Nothing) if !is_searching && self.counted == occasion => {
                    self.step = Step::Resting;
                    return Ok(None);
                }
                Some(Packed::Nothing | Packed::Range(_)) => None,
            },
        };
        Ok(Some(if let Some(is_searching) = pack {
            let (job, ticket) = store.pack_job(unpacked_bytes);
            self.step = Step::Packing(ticket, is_searching);
            job
        } else {
            let (job, ticket) = store.census_job(unpacked_bytes, Default::default());
            self.step = Step::Counting(ticket);
            self.counted = occasion;
            job
        }))
    }
}
