//! Saying where a pull goes on, in few bytes however many heads are held.
//!
//! Many heads are not named. The device says how far it has got in the nodes' order, which is nearly the same on all. If it
//! does not know, it guesses from the number of changes that it holds. Live changes make that too high, so it goes further
//! back for as long as answers lack parents. From the start of the history, all have theirs.

use std::collections::BTreeMap;

use instep_model::{Guess, Heads, Since, TreeId};
use instep_store::Stub;
use rand::{Rng, seq::IteratorRandom};

use crate::trees::Demand;

/// The most heads that are named. A history with more is long, so a node can find its changes by number.
pub(super) const NAMED_HEADS: usize = 128;
/// A guess names this many heads of each kind. It reaches the last of those, which leaves about a seventeenth of the others.
const SAMPLED_HEADS: usize = 16;
/// Each guess that fails goes back this many times as far.
const SETBACK_GROWTH: u64 = 8;

#[derive(Debug, Default)]
struct Attempt {
    /// Whether to guess however few heads are held.
    is_forced: bool,
    /// How many of the first changes are taken to be held.
    reached: Option<u64>,
    /// Whether what followed those has lacked parents, and the furthest place at which that has happened.
    has_failed: bool,
    failed_at: u64,
    /// How far back the last failure has led.
    setback: u64,
}

/// How far the pulls of pending trees with long histories have got. It outlasts sessions, or on a link that is often cut each
/// would spend its time on finding the place.
#[derive(Debug, Default)]
pub(crate) struct Guesses(BTreeMap<TreeId, Attempt>);

impl Guesses {
    /// Has `tree` pulled by guesses, however few heads are held.
    pub fn force(&mut self, tree: TreeId) {
        self.0.entry(tree).or_default().is_forced = true;
    }

    pub fn heed(&mut self, demand: &Demand) {
        match demand {
            Demand::Settled { tree, .. } => _ = self.0.remove(tree),
            Demand::Unstored { tree, lacks_parent: true, .. } => {
                self.0.entry(*tree).and_modify(|attempt| attempt.has_failed = true);
            }
            _ => {}
        }
    }

    /// Notes that an answer has all been stored, and that the change with the ordinal `next` follows it.
    pub fn note_stored(&mut self, tree: TreeId, next: u64) {
        let (attempt, reached) = (self.0.entry(tree).or_default(), next.saturating_sub(1));
        attempt.reached = Some(reached);
        // Short of that place, the same missing parent may still be ahead.
        if reached > attempt.failed_at {
            attempt.setback = 0;
        }
    }

    /// What to ask with for a pending tree.
    pub fn since(&mut self, Stub { id, known, held, .. }: Stub, random: &mut impl Rng) -> Since {
        if held.heads.len() <= NAMED_HEADS && !self.0.get(&id).is_some_and(|attempt| attempt.is_forced) {
            return Since::Heads(held.heads);
        }
        let attempt = self.0.entry(id).or_default();
        let mut skipped = attempt.reached.map_or(held.length, |reached| reached.min(held.length));
        if std::mem::take(&mut attempt.has_failed) {
            attempt.failed_at = attempt.failed_at.max(skipped);
            attempt.setback = attempt.setback.max(1).saturating_mul(SETBACK_GROWTH);
            skipped = skipped.saturating_sub(attempt.setback);
        }
        attempt.reached = Some(skipped);
        // A fixed choice could miss for good the one head that shows what is wrong.
        let mut sample =
            |of: &Heads, other| Heads::from_iter(of.difference(other).choose_multiple(random, SAMPLED_HEADS));
        let (lacked, replaced) = (sample(&known, &held.heads), sample(&held.heads, &known));
        Since::Guess(Box::new(Guess { skipped, lacked, replaced }))
    }
}
