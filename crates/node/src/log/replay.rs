//! Reading back the records that the index lacks, at a start or after damage.

use instep_model::{Body, ChangeId, SpaceId};
use instep_store::{Entry, Error, Logged, Offset, Result, Tip};

use super::{INDEXED, Log, record_of};
use crate::holes::Holes;

/// How many records are read at a time.
const REPLAY_CHANGES: usize = 4096;

/// A replay under way. [`Log::read_part`] and [`Log::index_part`] take turns.
pub(crate) struct Replay {
    next: Offset,
    /// The records before this go straight into the index.
    saved: Offset,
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
        Ok(Replay { next, saved, has_met_hole })
    }

    /// Takes in the next records that are `live`, and adds those that it cannot take to `holes`. Returns false at the end.
    pub fn read_part(
        &mut self,
        replay: &mut Replay,
        holes: &mut Holes,
        mut live: impl FnMut(SpaceId, Offset) -> bool,
    ) -> Result<bool> {
        let records: Vec<_> = self.store.read_log(replay.next).take(REPLAY_CHANGES).collect::<Result<_>>()?;
        let Some(last) = records.last() else { return Ok(false) };
        replay.next = last.end;
        for record in records {
            let range = record.offset..record.end;
            let doubtful = replay.has_met_hole && record.end > replay.saved;
            match holes.mask(record).entry {
                Entry::Damaged => {
                    holes.open(range);
                    replay.has_met_hole = true;
                }
                Entry::Change(logged, body) if live(logged.space, logged.end) => {
                    let is_kept = self.replay_change(logged, body, doubtful)?;
                    if !is_kept {
                        holes.leave_out(range);
                    }
                }
                // A peer would take it that this node has the change, and never send it back.
                Entry::Copy(logged, _) if doubtful && !self.surely_has(&logged, &[logged.id])? => {
                    holes.leave_out(range)
                }
                _ => {}
            }
        }
        Ok(true)
    }

    /// Indexes the saved changes that have been read. On a full disk they just stay in memory, as unsaved ones do.
    pub fn index_part(&mut self, &Replay { next, saved, .. }: &Replay) {
        while self.reveal(|_| saved, next, REPLAY_CHANGES, |_, _| false).is_ok_and(|revealed| revealed.count > 0) {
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

    /// Returns false if the change is left out.
    fn replay_change(&mut self, mut logged: Logged, body: Body, doubtful: bool) -> Result<bool> {
        let stub = self.store.stub(logged.space, &logged.ty, logged.tree)?;
        if stub.is_some_and(|stub| stub.changed >= logged.end) {
            return Ok(true);
        }
        let change = record_of(&logged, body)?.change;
        let Tip { mut heads, last, length, .. } = self.tip(logged.space, &logged.ty, logged.tree)?;
        let (rooted, is_crowded) = (change.is_first() || !heads.is_empty(), logged.tip.heads.is_empty());
        heads.advance(&change);
        let follows = if is_crowded { last == logged.previous } else { heads == logged.tip.heads };
        // Perhaps no peer has what its history lost in the hole. It is left out, and comes again if it was saved.
        // The heads do not show the loss of a parent that forked from behind them.
        if doubtful && !(rooted && follows && self.surely_has(&logged, &change.parents)?) {
            return Ok(false);
        }
        logged.tip.length = length + 1;
        if is_crowded {
            logged.tip.heads = heads;
        }
        self.track(logged, &change);
        Ok(true)
    }
}
