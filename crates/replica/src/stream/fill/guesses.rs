//! Saying where a pull goes on, in few bytes however many heads are held.
//!
//! Many heads are not named. The device guesses from the number of changes that it holds, and guesses further back for as
//! long as answers bring only changes that it holds or cannot store. From the start of the history, all have their parents.

use std::collections::BTreeMap;

use instep_model::{Guess, Heads, Since, TreeId};
use instep_store::Stub;
use rand::{Rng, seq::IteratorRandom};

/// The most heads that are named. A history with more is long, so a node can find its changes by number.
pub(super) const NAMED_HEADS: usize = 128;
/// A guess names this many heads of each kind. It reaches the last of those, which leaves about a seventeenth of the others.
const SAMPLED_HEADS: usize = 16;
/// Each guess that fails goes back this many times as far.
const SETBACK_GROWTH: u64 = 8;

#[derive(Debug, Default)]
struct Attempt {
    /// How many changes were held, and how many of that number were asked for again.
    length: u64,
    setback: u64,
    has_failed: bool,
}

/// The last guess for each tree of a type that has needed one.
#[derive(Debug, Default)]
pub(super) struct Guesses(BTreeMap<TreeId, Attempt>);

impl Guesses {
    /// Has `tree` pulled by guesses, however few heads are held.
    pub fn begin(&mut self, tree: TreeId) {
        self.0.entry(tree).or_default();
    }

    pub fn note_unstored(&mut self, tree: TreeId) {
        self.0.entry(tree).and_modify(|attempt| attempt.has_failed = true);
    }

    /// What to ask with for a pending tree.
    pub fn since(&mut self, Stub { id, known, held, .. }: Stub, random: &mut impl Rng) -> Since {
        if held.heads.len() <= NAMED_HEADS && !self.0.contains_key(&id) {
            return Since::Heads(held.heads);
        }
        let attempt = self.0.entry(id).or_default();
        let setback = match attempt {
            _ if attempt.length != held.length => 0,
            Attempt { has_failed: true, setback, .. } => (*setback).max(1).saturating_mul(SETBACK_GROWTH),
            Attempt { setback, .. } => *setback,
        };
        *attempt = Attempt { length: held.length, setback, has_failed: false };
        // A fixed choice could miss for good the one head that shows what is wrong.
        let mut sample =
            |of: &Heads, other| Heads::from_iter(of.difference(other).choose_multiple(random, SAMPLED_HEADS));
        let (lacked, replaced) = (sample(&known, &held.heads), sample(&held.heads, &known));
        Since::Guess(Box::new(Guess { skipped: held.length.saturating_sub(setback), lacked, replaced }))
    }
}
