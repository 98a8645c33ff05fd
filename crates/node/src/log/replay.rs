//! Reading back the records that the index lacks, at a start or after damage.

use std::collections::BTreeMap;

use foldhash::HashSet;
use instep_model::{Change, ChangeId, SpaceId};
use instep_store::{Entry, Error, Logged, Offset, Record, Result, Ties, Tip};

use super::{INDEXED, Log, record_of};
use crate::holes::Holes;

/// How many records are read at a time.
const REPLAY_CHANGES: usize = 4096;

/// A replay under way. [`Log::read_part`] and [`Log::index_part`] take turns.
pub(crate) struct Replay {
    next: Offset,
    /// The records before this go straight into the index.
    saved: Offset,
    /// So do those before here of each space that has come as a copy.
    copied: BTreeMap<SpaceId, Offset>,
    pub has_met_hole: bool,
}

/// The offset before which a node's index has every record.
pub(crate) fn indexed(store: &instep_store::Store) -> Result<Offset> {
    Ok(store.meta(INDEXED)?.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes))
}

impl Log {
    /// Forgets all that is not in the index.
    pub fn begin_replay(&mut self, saved: Offset, holes: &Holes) -> Result<Replay> {
        let spaces: Vec<_> = self.unsaved.keys().copied().collect();
        spaces.into_iter().for_each(|space| self.discard(space));
        self.members.clear();
        self.lately.clear();
        (self.tail, self.tail_bytes) = Default::default();
        let next = indexed(&self.store)?;
        // A replay that was cut short may have taken the index past a hole, and not yet have come to its unsaved children.
        let has_met_hole = holes.ranges().any(|hole| hole.start < next && hole.end > saved);
        Ok(Replay { next, saved, copied: BTreeMap::new(), has_met_hole })
    }

    /// Takes in the next records that are `live`, and adds those that it cannot take to `holes`. Returns false at the end.
    pub fn read_part(
        &mut self,
        replay: &mut Replay,
        holes: &mut Holes,
        mut live: impl FnMut(SpaceId, Offset) -> bool,
    ) -> Result<bool> {
        let mut extent = self.store.extent_from(replay.next);
        while let Some(known) = extent.take_if(|it| it.start <= replay.next && self.store.has_installed(it)) {
            (replay.next, extent) = (known.end, self.store.extent_from(known.end));
        }
        // A part lies wholly inside a copy, or wholly outside.
        let is_copied = extent.as_ref().is_some_and(|extent| extent.start <= replay.next);
        let stop = extent.map_or(Offset::MAX, |extent| if is_copied { extent.end } else { extent.start });
        let mut records = Vec::new();
        for record in self.store.read_log(replay.next) {
            let record = holes.mask(record?);
            let is_last = record.end >= stop || records.len() + 1 >= REPLAY_CHANGES && !ties(&record).to_next;
            records.push(record);
            if is_last {
                break;
            }
        }
        let Some(last) = records.last() else { return Ok(false) };
        replay.next = last.end;
        let are_tied = |before: &Record, after: &Record| ties(before).to_next && ties(after).to_previous;
        let lengths: Vec<_> = records.chunk_by(are_tied).map(<[Record]>::len).collect();
        let mut records = records.into_iter();
        for length in lengths {
            let is_void = self.is_void(&records.as_slice()[..length], replay)?;
            replay.has_met_hole |= is_void;
            for Record { offset, end, entry } in records.by_ref().take(length) {
                let doubtful = replay.has_met_hole && end > replay.saved;
                match entry {
                    Entry::Damaged => {
                        holes.open(offset..end);
                        replay.has_met_hole = true;
                    }
                    Entry::Change(mut logged, body) if live(logged.space, end) && !self.is_indexed(&logged)? => {
                        replay.copied.extend(is_copied.then_some((logged.space, end)));
                        let change = record_of(&logged, body)?.change;
                        let follows = self.complete(&mut logged, &change)?;
                        // Perhaps no peer has what its history lost in the hole. It comes again if it was saved.
                        // The heads do not show the loss of a parent that forked from behind them.
                        match is_void || doubtful && !(follows && self.surely_has(&logged, &change.parents)?) {
                            true => holes.leave_out(offset..end),
                            false => self.track(logged, &change),
                        }
                    }
                    // A peer would take it that this node has the change, and never send it back.
                    Entry::Copy(logged, _) if doubtful && !self.surely_has(&logged, &[logged.id])? => {
                        holes.leave_out(offset..end)
                    }
                    _ => {}
                }
            }
        }
        Ok(true)
    }

    /// Whether these tied records, which may not be saved, have to be left out because some of their batch is.
    fn is_void(&self, tied: &[Record], replay: &Replay) -> Result<bool> {
        let (Some(first), Some(last)) = (tied.first(), tied.last().filter(|last| last.end > replay.saved)) else {
            return Ok(false);
        };
        if ties(first).to_previous || ties(last).to_next {
            return Ok(true);
        }
        let (mut trees, mut ids) = (HashSet::default(), HashSet::default());
        for record in tied.iter().filter(|_| replay.has_met_hole && tied.len() > 1) {
            let Entry::Change(logged, body) = &record.entry else { continue };
            let change = record_of(logged, body.clone())?.change;
            let older: Vec<_> = change.parents.iter().filter(|id| !ids.contains(*id)).copied().collect();
            let follows = !trees.insert(logged.tree) || self.complete(&mut logged.clone(), &change)?;
            if !follows || !self.surely_has(logged, &older)? {
                return Ok(true);
            }
            ids.insert(logged.id);
        }
        Ok(false)
    }

    /// Indexes the saved changes that have been read. On a full disk they just stay in memory, as unsaved ones do.
    pub fn index_part(&mut self, Replay { next, saved, copied, .. }: &Replay) {
        let frontier = |space| copied.get(&space).map_or(*saved, |end| *end.max(saved));
        while self.reveal(frontier, *next, REPLAY_CHANGES, |_, _| false).is_ok_and(|revealed| revealed.count > 0) {
            self.store.run_jobs();
        }
    }

    /// Whether the record's tree has these changes so far, and can be read that far back.
    fn surely_has(&self, Logged { space, ty, tree, .. }: &Logged, changes: &[ChangeId]) -> Result<bool> {
        match self.store.missing(*space, ty, *tree, &self.tip(*space, ty, *tree)?, changes) {
            Err(Error::Damaged(_)) => Ok(false),
            missing => Ok(missing?.is_empty()),
        }
    }

    fn is_indexed(&self, logged: &Logged) -> Result<bool> {
        Ok(self.store.stub(logged.space, &logged.ty, logged.tree)?.is_some_and(|stub| stub.changed >= logged.end))
    }

    /// Gives a record the tip that its tree has with it, and says whether the tree is as it was when that was logged.
    fn complete(&self, logged: &mut Logged, change: &Change) -> Result<bool> {
        let Tip { mut heads, last, length, .. } = self.tip(logged.space, &logged.ty, logged.tree)?;
        let (rooted, is_crowded) = (change.is_first() || !heads.is_empty(), logged.tip.heads.is_empty());
        heads.advance(change);
        let follows = if is_crowded { last == logged.previous } else { heads == logged.tip.heads };
        logged.tip.length = length + 1;
        if is_crowded {
            logged.tip.heads = heads;
        }
        Ok(rooted && follows)
    }
}

fn ties(record: &Record) -> Ties {
    if let Entry::Change(logged, _) = &record.entry { logged.ties } else { Ties::default() }
}
