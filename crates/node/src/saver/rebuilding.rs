//! Building a damaged index again while the node runs. It keeps what it has proved about its log, which a restart would not.
//!
//! The index lacks saved changes meanwhile. So the node has no connections, hosts no visit, and takes no other turn.

use std::collections::BTreeSet;

use instep_feed::Notice;
use instep_wire::ConnId;

use super::Saver;
use crate::durability::reindexing::{Next, Reindexing};

pub(super) struct Rebuilding {
    reindexing: Reindexing,
    /// Peers' connections that get no answer. They are closed at the end, so that the peers dial again at once.
    pub unanswered: BTreeSet<ConnId>,
}

impl Saver {
    pub(super) fn is_rebuilding(&self) -> bool {
        self.rebuilding.is_some()
    }

    pub(super) fn begin_rebuild(&mut self) {
        self.turn_devices_away();
        self.fall_silent(None);
        self.ledger.saved = self.ledger.saved.max(self.log.all_visible_to());
        self.rebuilding = Some(Rebuilding { reindexing: Reindexing::anew(), unanswered: BTreeSet::new() });
        self.ready.busy = true;
    }

    /// Takes the place of a turn.
    pub(super) fn advance_rebuild(&mut self) {
        self.watch_disk();
        let Some(rebuilding) = &mut self.rebuilding else { return };
        match rebuilding.reindexing.step(&mut self.log, &mut self.ledger) {
            Ok(Next::Nothing) => self.ready.busy = true,
            Ok(Next::Run(job)) => self.ready.start(job),
            Ok(Next::Wait) => {}
            Ok(Next::PersistLedger) => self.ready.persist_ledger(),
            Ok(Next::Done) => self.end_rebuild(),
            Err(error) => self.ready.fatal = Some(error),
        }
    }

    fn end_rebuild(&mut self) {
        tracing::info!("the index has been built again");
        for conn in self.rebuilding.take().into_iter().flat_map(|it| it.unanswered) {
            self.ready.close(conn);
            self.tell(Notice::Closed(conn));
        }
        // The new index has no imprint of the ledger yet.
        self.ready.try_persist_ledger();
        self.replication.restart(&self.log, &self.ledger, self.now);
        self.tell(Notice::Visit);
    }
}
