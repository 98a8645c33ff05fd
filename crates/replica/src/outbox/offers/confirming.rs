//! Marking the changes of saved batches, and all that they follow, as saved. That goes in slices, parents first.
//!
//! Nothing is offered meanwhile, so what is not yet marked is only like a verdict that is still on its way.

use std::{collections::VecDeque, ops::Range};

use super::Seq;
use crate::{Event, core::Core, outbox::Local, outbox::Queued};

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

impl Local {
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
            let parent = outbox.parents_of(seq).find(|it| *it < seq && outbox.unsaved.contains(it));
            if let Some(parent) = parent {
                let last = outbox.batches.last_of(parent);
                // After a restore the cluster can have a part of a batch, so a saved child proves nothing of the rest.
                let is_confirmed = last == outbox.batches.last_of(seq) || runs.iter().any(|run| run.contains(&parent));
                // A parent that has just been left to wait would be taken up again, without end.
                let is_waiting = self.offers.resting.last() == Some(&last);
                if (outbox.batches.get(last).is_some() || is_waiting) && !is_confirmed {
                    self.await_parents(core, outbox.batches.last_of(seq));
                    continue;
                }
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

    /// Has a saved batch offered again in a while, by when those that it follows should have verdicts of their own.
    fn await_parents(&mut self, core: &mut Core, last: Seq) {
        let (offers, batches) = (&mut self.offers, &self.outbox.batches);
        offers.confirmed.runs.retain(|run| batches.last_of(run.start) != last);
        offers.confirmed.latest = None;
        if offers.resting.is_empty() {
            offers.rest.pause(core);
        }
        offers.resting.push(last);
    }

    /// Marks one change as saved, and tells the application if that is news.
    pub(in crate::outbox) fn mark_saved(&mut self, core: &mut Core, seq: Seq) {
        if self.outbox.unsaved.remove(&seq) {
            let Queued { id, tree, .. } = self.outbox.changes[&seq];
            core.tell(Event::Saved { space: self.id, object: tree, change: id });
            core.lately_saved.add(self.id, tree, id);
            self.offers.unstored.seqs.push(seq);
            self.offers.note_saved(seq);
            // The feed may be ahead of the verdict, which then finds nothing queued. So this too shows that saving works.
            self.offers.probing.note_decided();
            self.offers.hedging.note_saved();
            self.offers.hedging.note_answer(core.clock.now);
            self.outbox.note_proof(seq);
            self.newly_saved.push(seq);
            self.has_moved = true;
        }
    }
}
