//! Marking the changes of saved batches, and all that they follow, as saved. That goes in slices, parents first.
//!
//! Nothing is offered meanwhile, so what is not yet marked is only like a verdict that is still on its way.

use std::{collections::VecDeque, ops::Range};

use super::Seq;
use crate::{Event, core::Core, outbox::Queued, space::Space};

/// How many changes one slice looks at.
const LOOKS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Confirmed {
    /// The numbers that are left to mark.
    runs: VecDeque<Range<Seq>>,
    /// The batch that was added last.
    latest: Option<Seq>,
}

impl Confirmed {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }
}

impl Space {
    /// Takes in that a batch is saved.
    pub(in crate::outbox) fn confirm(&mut self, core: &mut Core, last: Seq) {
        self.offers.forget(last);
        let confirmed = &mut self.offers.confirmed;
        if self.outbox.unsaved.contains(&last) && confirmed.latest.replace(last) != Some(last) {
            confirmed.runs.extend(self.outbox.runs(last));
            core.clock.again();
        }
    }

    /// Marks a slice of what is confirmed.
    pub fn mark_confirmed(&mut self, core: &mut Core) {
        for _ in 0..LOOKS {
            let (runs, outbox) = (&mut self.offers.confirmed.runs, &self.outbox);
            let Some(run) = runs.pop_front() else { break };
            let Some(&seq) = outbox.unsaved.range(run.clone()).next() else { continue };
            if let Some(parent) = outbox.parents_of(seq).find(|it| *it < seq && outbox.unsaved.contains(it)) {
                let last = outbox.batches.last_of(parent);
                std::iter::once(run).chain(outbox.runs(last).rev()).for_each(|run| runs.push_front(run));
                self.offers.forget(last);
            } else {
                (seq + 1 < run.end).then(|| runs.push_front(seq + 1..run.end));
                self.mark_saved(core, seq);
            }
        }
        match self.offers.confirmed.is_empty() {
            true => self.offers.confirmed.latest = None,
            false => core.clock.again(),
        }
    }

    /// Marks one change as saved, and tells the application if that is news.
    pub(in crate::outbox) fn mark_saved(&mut self, core: &mut Core, seq: Seq) {
        if self.outbox.unsaved.remove(&seq) {
            let Queued { id, tree, .. } = self.outbox.changes[&seq];
            core.tell(Event::Saved { space: self.id, object: tree, change: id });
            self.offers.note_saved(seq);
            self.outbox.note_proof(tree);
            self.await_cover(seq, core.clock.now);
            self.meter.moved = true;
        }
    }
}
