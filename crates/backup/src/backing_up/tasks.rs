//! When each space is asked for next, and of which owner.

use std::collections::BTreeSet;

use instep_model::{NodeIndex, OWNERS};
use instep_wire::{Cut, Now};

use crate::network::{Lane, Link, TICK};

/// A backup that follows waits so long for an owner that knows a space's cut, before it takes all of the space again.
const WAIT_FOR_THE_CUT: Now = Now::from_secs(10);

/// After so many failures it asks for a space apart from the others, where the node waits for its barrier however long that takes.
const PROMPT_TRIES: usize = 2;

/// A space that is not done. While a backup follows, none ever is.
#[derive(Default)]
pub(super) struct Task {
    /// The owner that is asked first. The one that has made a cut repeats nothing after it.
    pub first: Option<NodeIndex>,
    pub due: Now,
    /// All that the space had saved before this time has been added, but for large payloads.
    pub complete_to: Option<Now>,
    /// Whether so much of a log lies after its cut that other spaces must not wait for that.
    pub is_far_behind: bool,
    /// Where the cut is in the log of the owner that is being asked.
    pub asked_from: u64,
    /// The owners that have not known the cut.
    pub strangers: BTreeSet<NodeIndex>,
    pub failures: usize,
    pub failing_since: Option<Now>,
    pub last_failure: Option<String>,
}

impl Task {
    /// The owners in the order in which they are to be asked now.
    pub fn turn_of(&self, mut owners: [NodeIndex; OWNERS]) -> [NodeIndex; OWNERS] {
        let first = owners.iter().position(|owner| Some(*owner) == self.first).unwrap_or(0);
        owners.rotate_left((first + self.failures) % OWNERS);
        owners
    }

    /// The links that a backup which follows may ask on, best first.
    pub fn links_to_follow_on(&self, owners: [NodeIndex; OWNERS], cut: &Cut) -> Vec<Link> {
        let in_turn = self.turn_of(owners);
        let link = |node, lane| Link { node, lane };
        if self.is_far_behind {
            let knows_cut = |node: &NodeIndex| cut.0.is_empty() || cut.position(*node).is_some();
            let others = in_turn[1..].iter().copied().filter(knows_cut);
            std::iter::once(in_turn[0]).chain(others).map(|node| link(node, Lane::Backlog)).collect()
        } else if self.failures >= PROMPT_TRIES {
            vec![link(in_turn[0], Lane::Backlog), link(in_turn[0], Lane::Main)]
        } else {
            vec![link(in_turn[0], Lane::Main)]
        }
    }

    /// Whether a run that ends has to take all of the space again.
    pub fn has_tried_all_for_the_cut(&self) -> bool {
        !self.strangers.is_empty() && self.failures >= OWNERS
    }

    /// The same for a backup that follows, which sees every restart of a node.
    pub fn has_waited_for_the_cut(&self, owners: [NodeIndex; OWNERS], now: Now) -> bool {
        let has_waited = self.failing_since.is_some_and(|since| now >= since + WAIT_FOR_THE_CUT);
        self.has_tried_all_for_the_cut() && (has_waited || owners.iter().all(|owner| self.strangers.contains(owner)))
    }

    pub fn note_progress(&mut self) {
        self.failing_since = None;
        self.strangers.clear();
    }

    /// Turns to the next owner, after a pause that grows with each round of them.
    pub fn note_failure(&mut self, why: String, now: Now) {
        self.failures += 1;
        self.due = now + TICK * (self.failures / OWNERS).min(10) as u32;
        self.failing_since.get_or_insert(now);
        self.last_failure = Some(why);
    }

    /// Each owner gets two tries, the second perhaps afresh.
    pub fn has_failed_for(&self, patience: Now, now: Now) -> bool {
        self.failures >= 2 * OWNERS && self.failing_since.is_some_and(|since| now >= since + patience)
    }
}
