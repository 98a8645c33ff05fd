//! Deletions overtake a stream: the shipper sends each as soon as its index lists it, and the follower takes it first.
//!
//! A stream omits dead records, so its follower must have their deletion before it reports a position beyond them.
//! And a follower whose disk is full can only make room with a deletion that lies behind records which do not fit.
//! A purge goes behind the latest edits of its space's members, or a follower could pass it on to a revoked device.

use std::collections::BTreeSet;

use instep_model::{Members, SpaceId, TypeName};
use instep_store::{Entry, Error, Offset, Result};
use instep_wire::ConnId;

use super::need::Need;
use crate::{
    ledger::Ledger,
    log::{Log, record_of},
    protocol::{Batch, Message},
    ready::Ready,
};

/// How many are read in one turn.
const TURN_DELETIONS: usize = 256;

/// The shipper's end. A link ends before the index is built again, so the list only grows under it.
#[derive(Default)]
pub(super) struct Overtaking {
    /// How many of the listed deletions have been dealt with.
    passed: usize,
    /// Where the stream began.
    pub start: Offset,
    /// The record that could not be read, if any.
    pub unread: Option<Offset>,
}

impl Overtaking {
    /// Sends those that the follower may lack, having `acked` this much. Returns whether none is left.
    pub fn send(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        need: &Need,
        conn: ConnId,
        acked: Offset,
    ) -> Result<bool> {
        let (all, mut batches, mut reads) = (log.store.deletion_count(), Vec::new(), 0);
        let mut left = log.store.deletions_from(self.passed);
        let mut with_members = BTreeSet::new();
        while reads < TURN_DELETIONS
            && let Some(listed) = left.next()
        {
            self.passed += 1;
            if listed.record.end <= self.start.max(acked) || need.floor(ledger, listed.space).is_none() {
                continue;
            }
            reads += 1;
            if listed.is_purge() && with_members.insert(listed.space) {
                for start in last_edits(log, ledger, listed.space, self.start.max(acked))? {
                    batches.extend(self.read(log, ledger, need, start)?);
                }
            }
            batches.extend(self.read(log, ledger, need, listed.record.start)?);
        }
        if !batches.is_empty() {
            ready.send(conn, &Message::Deletions(batches));
        }
        ready.busy |= self.passed < all;
        Ok(self.passed >= all)
    }

    /// The change at `start`, unless the follower has no need of it.
    fn read(&mut self, log: &Log, ledger: &Ledger, need: &Need, start: Offset) -> Result<Option<Batch>> {
        match log.store.read_log(start).next().transpose()?.map(|record| record.entry) {
            Some(Entry::Change(logged, body)) if need.includes(ledger, &logged) => {
                let mut record = Vec::new();
                record_of(&logged, body)?.encode(&mut record);
                Ok(Some(Batch::loose(logged.space, record.into())))
            }
            Some(Entry::Change(..) | Entry::Note(_) | Entry::Dead { .. }) => Ok(None),
            Some(Entry::Damaged) | None => {
                self.unread = Some(start);
                Err(Error::Damaged("a deletion fails its checksum"))
            }
        }
    }
}

/// Where the saved heads of a space's members start, as far as they lie `from` an offset on. The follower fetches their parents.
fn last_edits(log: &Log, ledger: &Ledger, space: SpaceId, from: Offset) -> Result<Vec<Offset>> {
    let (ty, tree) = (TypeName::members(), Members::new(space, ledger.layout.map.admin).tree());
    let (tip, mut starts) = (log.saved_tip(space, &ty, tree)?, Vec::new());
    for stored in log.store.history(space, &ty, tree, &tip) {
        let stored = stored?;
        starts.extend((stored.offset >= from && tip.heads.contains(&stored.change.id())).then_some(stored.offset));
        if stored.offset < from || starts.len() == tip.heads.len() {
            break;
        }
    }
    Ok(starts)
}
