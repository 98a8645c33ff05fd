//! Deletions overtake a stream: the shipper sends each as soon as its index lists it, and the follower takes it first.
//!
//! A stream omits dead records, so its follower must have their deletion before it reports a position beyond them.
//! And a follower whose disk is full can only make room with a deletion that lies behind records which do not fit.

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
        let (all, mut batches, mut reads) = (log.store.deletions(), Vec::new(), 0);
        while let Some(listed) = all.get(self.passed).filter(|_| reads < TURN_DELETIONS) {
            self.passed += 1;
            if listed.record.end <= self.start.max(acked) || need.floor(ledger, listed.space).is_none() {
                continue;
            }
            reads += 1;
            match log.store.read_log(listed.record.start).next().transpose()?.map(|record| record.entry) {
                Some(Entry::Change(logged, body)) if need.includes(ledger, &logged) => {
                    let mut record = Vec::new();
                    record_of(&logged, body)?.encode(&mut record);
                    batches.push(Batch::loose(listed.space, record.into()));
                }
                Some(Entry::Change(..) | Entry::Note(_) | Entry::Dead { .. }) => {}
                Some(Entry::Damaged) | None => {
                    self.unread = Some(listed.record.start);
                    return Err(Error::Damaged("a deletion fails its checksum"));
                }
            }
        }
        if !batches.is_empty() {
            ready.send(conn, &Message::Deletions(batches));
        }
        ready.busy |= self.passed < all.len();
        Ok(self.passed >= all.len())
    }
}
