//! Marking the changes of saved batches, and all that they follow, as saved. That goes in slices, parents first.
//!
//! Nothing is offered meanwhile, so what is not yet marked is only like a verdict that is still on its way.

use std::{collections::VecDeque, ops::Range};

use instep_wire::Now;

use super::{Local, Notice, Outbox, Queued, Seq};
use crate::{Event, Result, core::Core};

/// How many changes one slice looks at.
const LOOKS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Confirmed {
    /// The numbers that are left to mark.
    runs: VecDeque<Range<Seq>>,
    /// The batch that was added last.
    latest: Option<Seq>,
    /// The one that was last left to wait for its parents.
    waiting: Option<Seq>,
}

impl Outbox {
    /// Whether saved changes have yet to be marked.
    pub fn is_marking(&self) -> bool {
        !self.confirmed.runs.is_empty()
    }

    /// Forgets the verdicts that have not been acted on. A restore may have overtaken them.
    pub fn forget_unmarked(&mut self) {
        self.confirmed = Confirmed::default();
    }

    /// Takes in that a batch is saved.
    pub fn confirm(&mut self, last: Seq) {
        self.notify(Notice::NeedsNoVerdict(last));
        if self.unsaved.contains(&last) && self.confirmed.latest.replace(last) != Some(last) {
            let runs = Vec::from_iter(self.runs(last));
            self.confirmed.runs.extend(runs);
        }
    }

    /// Looks at the first of the confirmed runs, and gives its next change if that can be marked now.
    fn next_to_mark(&mut self) -> Option<Seq> {
        let run = self.confirmed.runs.pop_front()?;
        let seq = *self.unsaved.range(run.clone()).next()?;
        let Some(parent) = self.parents_of(seq).find(|it| *it < seq && self.unsaved.contains(it)) else {
            if seq + 1 < run.end {
                self.confirmed.runs.push_front(seq + 1..run.end);
            }
            return Some(seq);
        };
        let last = self.last_of(parent);
        // After a restore the cluster can have a part of a batch, so a saved child proves nothing of the rest.
        let is_confirmed = last == self.last_of(seq) || self.confirmed.runs.iter().any(|run| run.contains(&parent));
        // A parent that has just been left to wait would be taken up again, without end.
        let is_waiting = self.confirmed.waiting == Some(last);
        if (self.is_batch(last) || is_waiting) && !is_confirmed {
            self.await_parents(self.last_of(seq));
        } else {
            for run in Vec::from_iter(std::iter::once(run).chain(self.runs(last).rev())) {
                self.confirmed.runs.push_front(run);
            }
            self.notify(Notice::NeedsNoVerdict(last));
        }
        None
    }

    /// Has a saved batch offered again in a while, by when those that it follows should have verdicts of their own.
    fn await_parents(&mut self, last: Seq) {
        self.confirmed.runs.retain(|run| self.batches.last_of(run.start) != last);
        self.confirmed.latest = None;
        self.confirmed.waiting = Some(last);
        self.notify(Notice::AwaitsParents(last));
    }

    /// Marks one change as saved, and says whether that is news.
    pub fn note_saved(&mut self, seq: Seq, now: Now) -> bool {
        let is_news = self.take_from_unsaved(seq);
        if is_news {
            self.unstored.seqs.push(seq);
            self.notify(Notice::Saved { seq, at: now });
            self.note_proof(seq);
        }
        is_news
    }
}

impl Local {
    /// Goes on with marking what is saved and listing what is refused, and says whether nothing of that is left.
    pub fn act_on_verdicts(&mut self, core: &mut Core) -> Result<bool> {
        self.mark_confirmed(core);
        if self.outbox.is_marking() {
            return Ok(false);
        }
        self.refuse_unfit(core)?;
        Ok(!self.is_refusing())
    }

    /// Takes in that the cluster still has these saved changes.
    pub fn note_saved_again(&mut self, seqs: Vec<Seq>) {
        for seq in &seqs {
            self.outbox.changes.entry(*seq).and_modify(|queued| queued.may_be_lost = false);
        }
        self.newly_saved.extend(seqs);
    }

    /// Marks a slice of what is confirmed.
    pub fn mark_confirmed(&mut self, core: &mut Core) {
        for _ in 0..LOOKS {
            if !self.outbox.is_marking() {
                break;
            }
            if let Some(seq) = self.outbox.next_to_mark() {
                self.mark_saved(core, seq);
            }
        }
        if self.outbox.is_marking() {
            core.clock.again();
        } else {
            self.outbox.forget_unmarked();
        }
    }

    /// Marks one change as saved, and tells the application if that is news.
    pub(super) fn mark_saved(&mut self, core: &mut Core, seq: Seq) {
        if self.outbox.note_saved(seq, core.clock.now) {
            let Queued { id, tree, .. } = self.outbox.changes[&seq];
            core.tell(Event::Saved { space: self.id, object: tree, change: id });
            core.lately_saved.add(self.id, tree, id);
            self.newly_saved.push(seq);
            self.has_moved = true;
        }
    }
}
