//! Saved changes that the index has not been seen to cover. The feed mostly brings them back, and else a barrier shows it.

use std::{collections::VecDeque, time::Duration};

use instep_wire::Now;

use crate::{
    clock::Clock,
    outbox::{Outbox, Seq},
    stream::Following,
};

/// The feed mostly brings a saved change back within this time, and then no barrier is needed.
const ECHO_PATIENCE: Duration = Duration::from_millis(300);
/// In one turn, a barrier retires at most this many changes, and looks at this many that the feed may have retired.
const COVER_CHANGES: usize = 32;
const COVER_LOOKS: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Echoes {
    /// Saved changes that are still queued, and when the first of them was saved.
    saved: VecDeque<Seq>,
    saved_at: Now,
    /// A barrier, and the changes that were saved before it.
    covering: Option<(u64, VecDeque<Seq>)>,
}

impl Echoes {
    /// Has saved changes leave the outbox after the next barrier, unless the feed shows them first.
    pub fn expect(&mut self, seqs: Vec<Seq>, now: Now) {
        if self.saved.is_empty() && !seqs.is_empty() {
            self.saved_at = now;
        }
        self.saved.extend(seqs);
    }

    /// Whether they call for a barrier. Only the oldest has had its time: asking for the others at every turn would make
    /// the beat race. They wait for so much `longer` than the feed needs.
    pub fn are_overdue(&mut self, outbox: &Outbox, longer: Duration, clock: &mut Clock) -> bool {
        let patience = ECHO_PATIENCE + longer;
        if self.covering.is_some() || self.saved.is_empty() || !clock.due(self.saved_at + patience) {
            return false;
        }
        let is_overdue = self.saved.front().is_some_and(|seq| outbox.changes.contains_key(seq));
        while self.saved.pop_front_if(|seq| !outbox.changes.contains_key(seq)).is_some() {}
        self.saved_at = clock.now;
        clock.wake(self.saved_at + patience);
        is_overdue
    }

    /// Has all of them wait for the barrier with this `token`.
    pub fn await_barrier(&mut self, token: u64) {
        self.covering = Some((token, std::mem::take(&mut self.saved)));
    }

    /// Takes out some of those whose barrier the index has passed, if it has.
    pub fn take_covered(&mut self, following: &Following, outbox: &Outbox, clock: &mut Clock) -> Option<Vec<Seq>> {
        let (barrier, mut seqs) = self.covering.take_if(|(barrier, _)| following.covers(*barrier))?;
        let looked_at = std::iter::from_fn(|| seqs.pop_front()).take(COVER_LOOKS);
        let queued = looked_at.filter(|seq| outbox.changes.contains_key(seq)).take(COVER_CHANGES).collect();
        if !seqs.is_empty() {
            self.covering = Some((barrier, seqs));
            clock.again();
        }
        Some(queued)
    }
}
