//! Rewriting the files of a log that are old or have dead records, one job at a time. That is how erased and expired content
//! leaves the disk.

use instep_disk::{Job, Ticket};
use instep_store::{Counted, Offset, Packed, Result, Store};

#[derive(Debug, Default)]
enum Step {
    #[default]
    Resting,
    Counting(Ticket<Result<Option<Counted>>>),
    /// With whether the census has more to look through.
    Packing(Ticket<Result<Packed>>, bool),
}

#[derive(Debug, Default)]
pub(crate) struct Packing {
    step: Step,
    /// The store's deletions and the end of its closed files, when it was last counted.
    counted: Option<(Option<u64>, Offset)>,
}

impl Packing {
    /// Takes in the last job, and gives the next.
    pub fn next_job(&mut self, store: &mut Store, unpacked_bytes: u64) -> Result<Option<Job>> {
        let occasion = Some((store.deletions_mark(), store.closed_log_end()));
        let pack = match &self.step {
            Step::Resting if self.counted == occasion => return Ok(None),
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
                Some(Packed::Damaged(_)) => {
                    return Err(instep_store::Error::Damaged("a file of the log is unreadable"));
                }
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
