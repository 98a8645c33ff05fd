//! Changes that were saved before the present subscription, and are still queued. A restored cluster may have lost them, so
//! they are offered again if the feed does not show them.

use std::collections::BTreeSet;

use crate::outbox::{Outbox, Seq};

#[derive(Debug, Default)]
pub(super) struct Doubts {
    /// Changes that were saved since the last subscription.
    saved: BTreeSet<Seq>,
    /// Those saved before it. They have yet to be offered again from `next` on.
    doubted: BTreeSet<Seq>,
    next: Seq,
    /// Whether a node has lacked one of them, so that they go first.
    pub has_seen_loss: bool,
}

impl Doubts {
    pub fn restart(&mut self) {
        self.doubted.append(&mut self.saved);
        self.next = 0;
        self.has_seen_loss = false;
    }

    pub fn doubt(&mut self, seq: Seq) {
        self.doubted.insert(seq);
    }

    pub fn has(&self, seq: Seq) -> bool {
        self.doubted.contains(&seq)
    }

    pub fn note_saved(&mut self, seq: Seq) {
        self.doubted.remove(&seq);
        self.saved.insert(seq);
    }

    pub fn note_gone(&mut self, seq: Seq) {
        self.saved.remove(&seq);
        // The rest of its batch now stands alone.
        if self.doubted.remove(&seq) {
            self.next = 0;
        }
    }

    pub fn is_any_left(&self) -> bool {
        self.doubted.range(self.next..).next().is_some()
    }

    /// A change of the next batch to offer again.
    pub fn take_next(&mut self, outbox: &Outbox) -> Option<Seq> {
        outbox.pass(&self.doubted, &mut self.next)
    }
}
