//! Fetching what a peer has of one tree and the own log lacks, a part at a time.

use instep_model::Heads;
use instep_store::Result;
use instep_wire::{BootId, ConnId, Record};

use super::follower::{Absorbed, log_record};
use crate::{
    message::{Message, TreeName},
    shared::Shared,
};

/// What the log has for the sender of these changes. They come without their batches, so they are shipped on as remnants.
pub(super) const BACKFILLED: BootId = BootId(1);

pub(crate) struct Backfill {
    pub tree: TreeName,
    /// As much of the tree as the peer need not send again.
    held: Heads,
}

impl Backfill {
    pub fn new(shared: &Shared, tree: TreeName) -> Result<Self> {
        Ok(Self { held: shared.log.tip(tree.space, &tree.ty, tree.id)?.heads, tree })
    }

    /// Asks for the next part, or for what is left of one that could not all be logged.
    pub fn ask(&self, shared: &mut Shared, conn: ConnId, request: u64) {
        shared.ready.send(conn, &Message::WantHistory { request, tree: self.tree.clone(), held: self.held.clone() });
    }

    /// Logs a part. Returns false if the peer could not read it, or if not all of it is here now.
    pub fn take(&mut self, shared: &mut Shared, part: Option<Vec<Record>>, done: &mut Absorbed) -> bool {
        let start = shared.log.end();
        let log = |record: &Record| {
            let is_here = log_record(shared, self.tree.space, record, None, Some(BACKFILLED), done).unwrap_or(false);
            is_here.then(|| self.held.advance(&record.change)).is_some()
        };
        let is_all_here = part.is_some_and(|records| records.iter().all(log));
        done.remnants.extend((shared.log.end() > start).then_some(self.tree.space));
        is_all_here
    }
}
