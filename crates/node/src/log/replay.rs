//! Reading back the records that the index lacks, at a start or after damage to the index.

use std::collections::BTreeMap;

use instep_model::{Change, SpaceId};
use instep_store::{Entry, Listed, Logged, Offset, Record, Result, Tip};

use super::{INDEXED, Log, record_of, second_look::LOOKS_AT_START, start_of};
use crate::driver::Error;

/// How many records are read at a time.
const REPLAY_CHANGES: usize = 4096;

/// A replay under way. [`Log::read_part`] and [`Log::index_some`] take turns.
pub(crate) struct Replay {
    next: Offset,
    /// The records before this go straight into the index.
    saved: Offset,
    /// So do those before here of each space that has come as a copy.
    copied: BTreeMap<SpaceId, Offset>,
}

/// The offset before which a node's index has every record.
pub(crate) fn indexed(store: &instep_store::Store) -> Result<Offset> {
    Ok(store.meta(INDEXED)?.and_then(|bytes| bytes.first_chunk().copied()).map_or(0, u64::from_le_bytes))
}

/// The value of [`INDEXED`]: that offset, then where the `newest` change of the commit is, and the start of its id.
pub(super) fn indexed_value(indexed: Offset, newest: &Logged) -> Vec<u8> {
    [&indexed.to_le_bytes()[..], &start_of(newest).to_le_bytes(), &newest.id.0[..8]].concat()
}

/// Whether the log has the change that the index took in last. A log that is long enough may still be another one, as
/// when either has been put back from before a refill.
pub(crate) fn is_index_of_this_log(store: &instep_store::Store) -> bool {
    let stored = store.meta(INDEXED).ok().flatten().unwrap_or_default();
    let [_, start, id] = stored.as_chunks::<8>().0 else { return true };
    match read_patiently(store, u64::from_le_bytes(*start)).next() {
        Some(Ok(Record { entry: Entry::Change(logged, _), .. })) => logged.id.0.starts_with(id),
        Some(Ok(Record { entry: Entry::Dead { .. }, .. })) => true,
        _ => false,
    }
}

/// The log's records from `from` on. One is given as damaged only if it stays so, however often it is read.
fn read_patiently(store: &instep_store::Store, from: Offset) -> impl Iterator<Item = Result<Record>> {
    let mut records = store.read_log(from);
    std::iter::from_fn(move || {
        let mut record = records.next()?;
        for _ in 0..LOOKS_AT_START {
            let Ok(Record { offset, entry: Entry::Damaged, .. }) = record else { break };
            records = store.read_log(offset);
            record = records.next()?;
        }
        Some(record)
    })
}

impl Log {
    /// Forgets all that is not in the index.
    pub fn begin_replay(&mut self, saved: Offset) -> Result<Replay> {
        let spaces: Vec<_> = self.unsaved.keys().copied().collect();
        for space in spaces {
            self.discard(space);
        }
        self.members.clear();
        self.lately.clear();
        self.stage.clear();
        self.shipments.clear();
        Ok(Replay { next: indexed(&self.store)?, saved, copied: BTreeMap::new() })
    }

    /// Takes in the next records that are `live`. Returns false at the end, and [`Error::Damaged`] at an unreadable one.
    pub fn read_part(
        &mut self,
        replay: &mut Replay,
        mut live: impl FnMut(SpaceId, Offset) -> bool,
    ) -> Result<bool, Error> {
        let mut extent = self.store.extent_from(replay.next);
        while let Some(known) = extent.take_if(|it| it.start <= replay.next && self.store.has_installed(it)) {
            replay.next = known.end;
            extent = self.store.extent_from(known.end);
        }
        // A part lies wholly inside a copy, or wholly outside.
        let is_copied = extent.as_ref().is_some_and(|extent| extent.start <= replay.next);
        let stop = extent.map_or(Offset::MAX, |extent| if is_copied { extent.end } else { extent.start });
        let mut records = Vec::new();
        for record in read_patiently(&self.store, replay.next) {
            let record = record?;
            let is_in_batch = record.entry.is_in_batch();
            let is_last = record.end >= stop || records.len() + 1 >= REPLAY_CHANGES && !is_in_batch;
            records.push(record);
            if is_last {
                break;
            }
        }
        let Some(last) = records.last() else { return Ok(false) };
        replay.next = last.end;
        for Record { offset, end, entry } in records {
            match entry {
                Entry::Damaged => return Err(Error::Damaged),
                Entry::Change(mut logged, body) if live(logged.space, end) && !self.is_indexed(&logged)? => {
                    replay.copied.extend(is_copied.then_some((logged.space, end)));
                    let change = record_of(&logged, body).map_err(|_| Error::Damaged)?.change;
                    self.complete(&mut logged, &change)?;
                    self.track(logged, &change);
                }
                Entry::Note(note) => {
                    if let Some(listed) = Listed::of_note(&note, offset..end) {
                        self.replay_departure(listed)?;
                    }
                }
                _ => {}
            }
        }
        Ok(true)
    }

    /// Indexes some of the saved changes that have been read, and returns whether it could. On a full disk they just stay
    /// in memory, as unsaved ones do.
    pub fn index_some(&mut self, Replay { next, saved, copied }: &Replay) -> bool {
        let frontier = |space| copied.get(&space).map_or(*saved, |end| *end.max(saved));
        let nobody = &mut Default::default();
        self.reveal(frontier, (*next, REPLAY_CHANGES), |_, _| {}, nobody).is_ok_and(|revealed| revealed.count > 0)
    }

    fn is_indexed(&self, logged: &Logged) -> Result<bool> {
        Ok(self.store.stub(logged.space, &logged.ty, logged.tree)?.is_some_and(|stub| stub.changed >= logged.end))
    }

    /// Gives a record the parts of its tip that the log leaves out.
    fn complete(&self, logged: &mut Logged, change: &Change) -> Result<()> {
        let Tip { mut heads, length, .. } = self.tip(logged.space, &logged.ty, logged.tree)?;
        logged.tip.length = length + 1;
        if logged.tip.heads.is_empty() {
            heads.advance(change);
            logged.tip.heads = heads;
        }
        Ok(())
    }
}
