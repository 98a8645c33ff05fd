//! The payloads that every holder has denied, when there are too many to keep asking for all of them.
//!
//! Each is kept as the offset of its record alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use instep_store::Offset;
use instep_wire::Now;

/// The pause before the second try. A holder may have been fetching the payload itself.
const SECOND_TRY: Duration = Duration::from_secs(30);
/// The pause between asking for a few of the hopeless ones, in turn.
const PROBE: Duration = Duration::from_millis(250);

/// What is expected of asking for a payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Hope {
    FirstTry,
    SecondTry,
    /// It is still asked for, but nothing waits for it.
    None,
}

#[derive(Default)]
pub(super) struct Shelf {
    second_tries: BTreeMap<Offset, Now>,
    hopeless: BTreeSet<Offset>,
    /// Where the next probe goes on, and when.
    probe_from: Offset,
    probe_at: Now,
}

impl Shelf {
    pub fn put(&mut self, start: Offset, hope: Hope, now: Now) {
        match hope {
            Hope::None => _ = self.hopeless.insert(start),
            Hope::FirstTry | Hope::SecondTry => _ = self.second_tries.insert(start, now + SECOND_TRY),
        }
    }

    /// Takes out up to `most` that are to be asked for again.
    pub fn take_due(&mut self, most: usize, now: Now) -> Vec<(Offset, Hope)> {
        let tries = std::iter::from_fn(|| {
            self.second_tries.first_entry().filter(|it| *it.get() <= now).map(|it| it.remove_entry())
        });
        let mut due: Vec<_> = tries.take(most).map(|(start, _)| (start, Hope::SecondTry)).collect();
        if due.is_empty() && most > 0 && now >= self.probe_at {
            due.extend(self.hopeless.extract_if(self.probe_from.., |_| true).take(most).map(|it| (it, Hope::None)));
            (self.probe_from, self.probe_at) = (due.last().map_or(0, |(start, _)| start + 1), now + PROBE);
        }
        due
    }

    /// An offset of 0 stands for any that is not known, so it is never here.
    pub fn has(&self, start: Offset) -> bool {
        start > 0 && (self.second_tries.contains_key(&start) || self.hopeless.contains(&start))
    }

    pub fn first_with_hope(&self) -> Option<Offset> {
        self.second_tries.keys().next().copied()
    }

    pub fn first_hopeless(&self) -> Option<Offset> {
        self.hopeless.first().copied()
    }

    pub fn len(&self) -> usize {
        self.second_tries.len() + self.hopeless.len()
    }
}
