//! The sum of the digests of a space's types at its newest cut, and which types differ from that at an earlier one.

use std::collections::BTreeSet;

use instep_model::DigestSum;
use instep_store::Offset;

/// Types go by their places.
#[derive(Debug, Default)]
pub(super) struct Sum {
    total: DigestSum,
    /// What each type adds, and where the last change before its state ends.
    terms: Vec<(Offset, DigestSum)>,
    /// The places, in the order of those offsets.
    by_change: BTreeSet<(Offset, usize)>,
}

impl Sum {
    pub fn total(&self) -> DigestSum {
        self.total
    }

    /// Replaces what a type adds.
    pub fn set(&mut self, place: usize, changed: Offset, term: DigestSum) {
        if self.terms.len() <= place {
            self.terms.resize(place + 1, Default::default());
        }
        let (old_changed, old_term) = std::mem::replace(&mut self.terms[place], (changed, term));
        self.by_change.remove(&(old_changed, place));
        self.by_change.insert((changed, place));
        self.total += term - old_term;
    }

    /// The types that have changed since a `cut`, with what they add now.
    pub fn changed_since(&self, cut: Offset) -> impl Iterator<Item = (usize, DigestSum)> {
        self.by_change.range((cut, usize::MAX)..).map(|(_, place)| (*place, self.terms[*place].1))
    }
}
