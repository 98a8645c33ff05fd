//! The parts of the log that a stream or a replay has had to pass over.
//!
//! No stream or replay reads such a part again, even if the disk later could. What a follower or the index has been left
//! without then never depends on which reads happened to fail.

use std::{collections::BTreeMap, ops::Range};

use instep_store::{Entry, Offset, Record};
use serde::{Deserialize, Serialize};

/// The state of the log from each offset on.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holes(BTreeMap<Offset, State>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    /// A follower may lack a saved change although its cursor is past it.
    Open,
    /// Whatever the index needs of it has been logged again further on, or no peer has that either.
    Mended,
    Sound,
}

impl Holes {
    /// Reads the first ledger format, which has single offsets. Their records may never have been copied.
    pub fn of_offsets(stored: &Self) -> Self {
        let mut holes = Self::default();
        stored.0.keys().for_each(|offset| _ = holes.open(*offset..offset.saturating_add(1)));
        holes
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn any_open(&self) -> bool {
        self.0.values().any(|state| *state == State::Open)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<Offset>> {
        let steps = self.0.iter().zip(self.0.keys().skip(1));
        steps.filter(|((_, state), _)| **state != State::Sound).map(|((start, _), end)| *start..*end)
    }

    fn at(&self, offset: Offset) -> State {
        self.0.range(..=offset).next_back().map_or(State::Sound, |(_, state)| *state)
    }

    fn within(&self, range: Range<Offset>) -> impl Iterator<Item = State> {
        std::iter::once(self.at(range.start)).chain(self.0.range(range).map(|(_, state)| *state))
    }

    pub fn cover(&self, range: Range<Offset>) -> bool {
        self.within(range).all(|state| state != State::Sound)
    }

    /// The record as a stream or a replay has to take it.
    pub fn mask(&self, mut record: Record) -> Record {
        if !self.is_empty() && self.within(record.offset..record.end).any(|state| state != State::Sound) {
            record.entry = Entry::Damaged;
        }
        record
    }

    /// Notes a part whose content is unknown, and returns whether any of it is news.
    pub fn open(&mut self, range: Range<Offset>) -> bool {
        let is_news = !self.cover(range.clone());
        if is_news {
            self.set(range, State::Open);
        }
        is_news
    }

    /// Notes a record that no history is to lead to, so that there is nothing to mend.
    pub fn leave_out(&mut self, record: Range<Offset>) {
        self.set(record, State::Mended);
    }

    pub fn mark_mended(&mut self) {
        self.0.values_mut().filter(|state| **state == State::Open).for_each(|state| *state = State::Mended);
    }

    /// Forgets what lies beyond a log that has become shorter. The copies that mended the rest may have gone too.
    pub fn cut_off(&mut self, log_end: Offset, has_lost_data: bool) {
        self.set(log_end..Offset::MAX, State::Sound);
        let mended = self.0.values_mut().filter(|state| has_lost_data && **state == State::Mended);
        mended.for_each(|state| *state = State::Open);
    }

    fn set(&mut self, range: Range<Offset>, state: State) {
        let after = self.at(range.end);
        self.0.extract_if(range.start..=range.end, |_, _| true).for_each(drop);
        for (offset, state) in [(range.start, state), (range.end, after)] {
            if self.at(offset) != state {
                self.0.insert(offset, state);
            }
        }
    }
}

#[test]
fn holes_grow_join_and_are_mended() {
    let mut holes = Holes::default();
    assert!(holes.open(10..20) && holes.open(30..40) && !holes.open(12..20));
    holes.mark_mended();
    assert!(!holes.open(10..20) && !holes.any_open());
    assert!(holes.open(10..40) && holes.any_open());
    holes.leave_out(40..50);
    holes.leave_out(50..60);
    assert_eq!(holes.ranges().collect::<Vec<_>>(), [10..40, 40..60]);
    let is_masked = |offset, end| {
        holes.mask(Record { offset, end, entry: Entry::Note(Default::default()) }).entry == Entry::Damaged
    };
    assert_eq!([is_masked(0, 10), is_masked(0, 11), is_masked(59, 70), is_masked(60, 70)], [false, true, true, false]);
    holes.mark_mended();
    holes.cut_off(45, true);
    assert!(holes.any_open() && holes.ranges().last() == Some(40..45));
    holes.cut_off(10, false);
    assert!(holes.is_empty());
}
