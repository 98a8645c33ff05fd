//! Fetching what a peer has of one tree and the own log lacks, a part at a time.

use instep_model::Heads;
use instep_store::Result;
use instep_wire::{BootId, ConnId, Record};

use crate::{
    log::Log,
    protocol::{Message, TreeName},
    ready::Ready,
};

/// What the log has for the sender of these changes. They come without their batches, so they are shipped on as remnants.
pub(super) const BACKFILLED: BootId = BootId(1);

pub(crate) struct Backfill {
    pub tree: TreeName,
    /// As much of the tree as the peer need not send again.
    held: Heads,
}

impl Backfill {
    pub fn new(log: &Log, tree: TreeName) -> Result<Self> {
        Ok(Self { held: log.tip(tree.space, &tree.ty, tree.id)?.heads, tree })
    }

    /// Asks for the next part, or for what is left of one that could not all be logged.
    pub fn ask(&self, ready: &mut Ready, conn: ConnId, request: u64) {
        ready.send(conn, &Message::WantHistory { request, tree: self.tree.clone(), held: self.held.clone() });
    }

    /// Logs a part. Returns false if the peer could not read it, or if not all of it is here now.
    pub fn take(&mut self, log: &mut Log, part: Option<Vec<Record>>) -> bool {
        let start = log.end();
        let take_in = |record: &Record| {
            let is_here = log.take_in(self.tree.space, record, None, Some(BACKFILLED)).is_ok_and(|it| !it.is_orphan());
            is_here.then(|| self.held.advance(&record.change)).is_some()
        };
        let is_all_here = part.is_some_and(|records| records.iter().all(take_in));
        if log.end() > start {
            log.arrivals.remnants.push(self.tree.space);
        }
        is_all_here
    }
}
