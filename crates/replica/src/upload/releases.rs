//! Which batches the pace holds back, and which a `fetch` has released.

use std::collections::BTreeSet;

use instep_model::TreeId;

use super::{Facts, Uploader};
use crate::outbox::{Outbox, Seq};

/// The batches that go at any pace.
#[derive(Debug, Default)]
pub(super) struct Releases(BTreeSet<Seq>);

impl Releases {
    /// Whether a batch waits because of the pace. What the cluster has lost never does.
    pub fn is_held(&self, outbox: &Outbox, facts: Facts, last: Seq) -> bool {
        facts.holds_uploads && outbox.size(last).payload.is_some() && !outbox.was_saved(last) && !self.0.contains(&last)
    }

    pub fn note_gone(&mut self, seq: Seq) {
        self.0.remove(&seq);
    }
}

impl Uploader {
    /// Lets a tree's present writes go at any pace, with the batches that have to be saved before them.
    pub fn release(&mut self, outbox: &mut Outbox, tree: TreeId) {
        self.follow(outbox);
        let mut needed = Vec::from_iter(outbox.of_tree(tree).map(|(seq, _)| outbox.last_of(seq)));
        while let Some(last) = needed.pop() {
            if outbox.unsaved.contains(&last) && self.releases.0.insert(last) {
                needed.extend(outbox.batches_before(last));
                self.offers.wake_if_held(last);
            }
        }
    }
}
