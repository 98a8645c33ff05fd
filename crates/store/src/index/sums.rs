//! The sum of each space's digests, kept for the spaces that it has been asked of. Working it out again costs only what has changed.

use std::collections::BTreeSet;

use foldhash::HashMap;
use instep_model::{DigestSum, SpaceId};

#[derive(Debug, Default)]
pub struct Sums(HashMap<SpaceId, SpaceSum>);

/// Types go by their numbers.
#[derive(Debug, Default)]
struct SpaceSum {
    total: DigestSum,
    /// What each type has added to the total.
    terms: HashMap<u64, DigestSum>,
    /// The types that may add something else by now.
    outdated: BTreeSet<u64>,
}

impl Sums {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes that a type has come or gone, or that its digest may have changed.
    pub fn note(&mut self, space: SpaceId, number: u64) {
        if let Some(sum) = self.0.get_mut(&space) {
            sum.outdated.insert(number);
        }
    }

    pub fn forget(&mut self, space: SpaceId) {
        self.0.remove(&space);
    }

    /// The sum over a space's `numbers`, which are looked at only the first time. A type that is gone has no `term`.
    pub fn of(
        &mut self,
        space: SpaceId,
        numbers: impl Iterator<Item = u64>,
        term: impl Fn(u64) -> Option<DigestSum>,
    ) -> DigestSum {
        let sum =
            self.0.entry(space).or_insert_with(|| SpaceSum { outdated: numbers.collect(), ..SpaceSum::default() });
        for number in std::mem::take(&mut sum.outdated) {
            sum.total -= sum.terms.remove(&number).unwrap_or_default();
            if let Some(term) = term(number) {
                sum.total += term;
                sum.terms.insert(number, term);
            }
        }
        sum.total
    }
}
