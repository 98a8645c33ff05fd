//! Reading back the records that the index lacks, at a start or after damage.

use std::collections::BTreeSet;

use instep_model::{Body, SpaceId};
use instep_store::{Entry, Logged, Offset, Result};

use super::{INDEXED, Log, record_of};

/// How many records a start reads at a time.
const REPLAY_CHANGES: usize = 4096;

impl Log {
    /// Reads the records that the index lacks and that are `live`. Those before `saved` go straight into it.
    /// Returns whether any were unreadable, and ends at the first of those unless it `passes_holes`. A record that is
    /// left out gets its last offset into `doubted`, since `saved` will pass it.
    pub fn replay(
        &mut self,
        saved: Offset,
        passes_holes: bool,
        doubted: &mut BTreeSet<Offset>,
        mut live: impl FnMut(SpaceId, Offset) -> bool,
    ) -> Result<bool> {
        let spaces: Vec<_> = self.unsaved.keys().copied().collect();
        spaces.into_iter().for_each(|space| self.discard(space));
        self.members.clear();
        let indexed = self.store.meta(INDEXED)?.and_then(|bytes| bytes.try_into().ok());
        let (mut from, mut holes) = (indexed.map_or(0, u64::from_le_bytes), false);
        loop {
            let records: Vec<_> = self.store.read_log(from).take(REPLAY_CHANGES).collect::<Result<_>>()?;
            let Some(last) = records.last() else { return Ok(holes) };
            from = last.end;
            for record in records {
                match record.entry {
                    Entry::Damaged if passes_holes => holes = true,
                    Entry::Damaged => return Ok(true),
                    Entry::Change(logged, body) if live(logged.space, logged.end) => {
                        let last = logged.end - 1;
                        let doubtful = holes && logged.end > saved || doubted.contains(&last);
                        if !self.replay_change(logged, body, doubtful)? {
                            doubted.insert(last);
                        }
                    }
                    _ => {}
                }
            }
            // On a full disk the changes just stay in memory, as unsaved ones do.
            while self.reveal(|_| saved, from, REPLAY_CHANGES, |_, _| {}).is_ok_and(|revealed| revealed.count > 0) {
                self.store.run_jobs();
            }
        }
    }

    /// Returns false if the change is left out.
    fn replay_change(&mut self, logged: Logged, body: Body, doubtful: bool) -> Result<bool> {
        let stub = self.store.stub(logged.space, &logged.ty, logged.tree)?;
        if stub.is_some_and(|stub| stub.changed >= logged.end) {
            return Ok(true);
        }
        let change = record_of(&logged, body)?.change;
        if doubtful {
            // Perhaps no peer has what its history lost in the hole. It is left out, and comes again if it was saved.
            let mut heads = self.tip(logged.space, &logged.ty, logged.tree)?.heads;
            let rooted = change.is_first() || !heads.is_empty();
            heads.advance(&change);
            if !rooted || heads != logged.tip.heads {
                return Ok(false);
            }
        }
        self.track(logged, &change);
        Ok(true)
    }
}
