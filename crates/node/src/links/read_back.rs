//! Reading the log back for a follower that is behind. Jobs read, check, filter and frame it, so that the node's thread
//! only passes finished frames on.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::SpaceId;
use instep_store::{Entry, Error, Logged, Offset, Record, Result, Ties};

use super::{backfill::BACKFILLED, need::Need};
use crate::{
    ledger::Ledger,
    log::{BATCH_BYTES, Log, record_of},
    map::Placements,
    protocol::{Batch, Message},
    ready::Ready,
    share::TURN_CHANGES,
};

/// How much of the log one job reads.
pub(super) const JOB_BYTES: u64 = 1 << 20;
/// So little is read on the spot. A short gap then never waits for a thread.
const QUICK_BYTES: u64 = 32 << 10;

/// One `Ship`, ready to send.
pub(super) struct Part {
    pub frame: Bytes,
    /// The part of the log that it stands for.
    pub covers: Range<Offset>,
    /// The size of its records.
    pub bytes: usize,
}

#[derive(Default)]
pub(super) struct ReadBack {
    ready: VecDeque<Part>,
    job: Option<Ticket<(Result<VecDeque<Part>>, Placements)>>,
    /// Goes from each job to the next. A link carries the same spaces for as long as it lasts.
    places: Placements,
}

impl ReadBack {
    /// Whether anything is being read, or has been and is not yet taken.
    pub fn is_under_way(&self) -> bool {
        self.job.is_some() || self.is_ready()
    }

    pub fn is_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Begins to read the start of `range`, which must lie between records.
    pub fn begin(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        need: &Need,
        range: Range<Offset>,
    ) -> Result<()> {
        let from = range.start;
        let (durable_end, log_end) = (range.end.min(log.synced()), log.end());
        if durable_end <= from + QUICK_BYTES {
            let (records, range) = (log.store.read_log(from), from..range.end.min(from + QUICK_BYTES));
            self.ready = frame(records, range, log_end, |logged| need.includes(ledger, logged))?;
            return Ok(());
        }
        let (durable, range) = (log.store.durable_log(), from..durable_end.min(from + JOB_BYTES));
        let need = need.clone();
        let ledger = Ledger { places: std::mem::take(&mut self.places), ..ledger.clone() };
        let (job, ticket) = Job::new("read the log back", move || {
            let is_needed = |logged: &Logged| need.includes(&ledger, logged);
            (frame(durable.read(from), range, log_end, is_needed), ledger.places)
        });
        self.job = Some(ticket);
        ready.start(job);
        Ok(())
    }

    /// The next part, once it has been read.
    pub fn take(&mut self) -> Result<Option<Part>> {
        if let Some((parts, places)) = self.job.as_ref().and_then(Ticket::take) {
            self.job = None;
            self.places = places;
            self.ready = parts?;
        }
        Ok(self.ready.pop_front())
    }
}

/// Frames what the follower needs of the records that start in `range`, and of the rest of a batch that does.
/// It fails if any of them cannot be read.
fn frame(
    mut records: impl Iterator<Item = Result<Record>>,
    range: Range<Offset>,
    log_end: Offset,
    mut is_needed: impl FnMut(&Logged) -> bool,
) -> Result<VecDeque<Part>> {
    let (mut parts, mut next) = (VecDeque::new(), range.start);
    while next < range.end {
        let (start, mut batches) = (next, Batches::default());
        let mut is_in_batch = false;
        while is_in_batch || next < range.end && batches.bytes < BATCH_BYTES {
            let Record { end, entry, .. } =
                records.next().ok_or(Error::Invalid("the log has no record where a peer left off"))??;
            next = end;
            is_in_batch = entry.is_in_batch();
            match entry {
                Entry::Change(logged, body) if is_needed(&logged) => {
                    batches.push(&logged, &record_of(&logged, body)?, logged.tag == BACKFILLED.0);
                }
                // The deletions go ahead of every part.
                Entry::Change(..) | Entry::Note(_) | Entry::Dead { .. } => {}
                Entry::Damaged => return Err(Error::Damaged("a record fails its checksum")),
            }
        }
        let bytes = batches.bytes;
        let frame = Message::Ship { batches: batches.finish(), upto: next, log_end, references: Vec::new() }.frame();
        parts.push_back(Part { frame, covers: start..next, bytes });
    }
    Ok(parts)
}

/// Records by space. A follower takes a batch in one go, so only a whole one is longer than a turn should be.
#[derive(Default)]
struct Batches {
    runs: Vec<Run>,
    bytes: usize,
}

struct Run {
    space: SpaceId,
    is_whole: bool,
    is_remnant: bool,
    changes: usize,
    records: Vec<u8>,
}

impl Batches {
    fn push(&mut self, &Logged { space, ties, .. }: &Logged, record: &instep_wire::Record, is_stray: bool) {
        let is_whole = ties != Ties::default();
        let has_room = |run: &Run| match is_whole {
            true => run.is_whole && ties.to_previous,
            false => !run.is_whole && run.is_remnant == is_stray && run.changes < TURN_CHANGES,
        };
        let last = self.runs.iter().rposition(|run| run.space == space);
        let at = last.filter(|at| has_room(&self.runs[*at])).unwrap_or_else(|| {
            let is_remnant = is_stray || ties.to_previous;
            self.runs.push(Run { space, is_whole, is_remnant, changes: 0, records: Vec::new() });
            self.runs.len() - 1
        });
        let Run { changes, records, .. } = &mut self.runs[at];
        let before = records.len();
        record.encode(records);
        *changes += 1;
        self.bytes += records.len() - before;
    }

    fn finish(self) -> Vec<Batch> {
        let batch = |Run { space, is_whole, is_remnant, records, .. }| Batch {
            is_whole,
            is_remnant,
            ..Batch::loose(space, records.into())
        };
        self.runs.into_iter().map(batch).collect()
    }
}

#[test]
fn a_backfilled_change_is_shipped_apart_as_a_remnant() {
    use instep_model::{Change, Heads, Kind, Payload, SecretKey, TreeId};
    let record = |(offset, tag): (Offset, u64)| {
        let (key, parents) = (SecretKey::from_seed([1; 32]), Heads::one(instep_model::ChangeId([1; 32])));
        let change =
            Change::sign(&key, TreeId::default(), parents, offset, Kind::Opaque, Payload::Inline(Bytes::new()));
        let (change, end) = (change.unwrap(), offset + 1);
        let logged = Logged { id: change.id(), tag, ..crate::log::blank_logged(end) };
        Ok(Record { offset, end, entry: Entry::Change(logged, change.into_body()) })
    };
    let parts = frame((0..).zip([0, BACKFILLED.0, 0]).map(record), 0..3, 3, |_| true).unwrap();
    let Ok(Message::Ship { batches, .. }) = instep_wire::decode(&parts[0].frame[1..]) else { panic!("no `Ship`") };
    assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.is_remnant)), [false, true, false]);
}
