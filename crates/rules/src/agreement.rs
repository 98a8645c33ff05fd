//! How the nodes choose one of rival proposals, such as the next map: consensus by majorities, with no leader and no clock.
//!
//! A single vote can split, and an absent node's could then have decided it either way. So the nodes vote in steps, and
//! each goes on once it has seen a majority's votes. In an even step it says which proposal it prefers. In the odd one after
//! that it commits to the one that a majority has preferred, if it has seen that, so all who commit agree. A proposal is chosen
//! once a majority has committed to it in one step. Any majority of that step shows it, so from then on all prefer it.
//!
//! That holds only if no node votes twice in a step, and any start may be on an old disk. So a starting node gets its votes
//! back from its [witnesses](Witness) before it votes again.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::NodeIndex;
use serde::{Deserialize, Serialize};

/// Counts the rounds of voting.
pub type Step = u32;

/// What another node is to this one's votes. A *witness* is a node that this one would have to read at its next start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Witness {
    /// It is none, since the two are not peers, or pledges leave it out.
    No,
    /// It has yet to be read since the last start.
    Unread,
    /// It has been read.
    Read,
}

impl Witness {
    /// Whether a node has got back all that it may have voted.
    pub fn allow_voting(others: impl IntoIterator<Item = Self>) -> bool {
        others.into_iter().all(|other| other != Self::Unread)
    }
}

/// The nodes that have voted alike in one step.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally<P> {
    /// The step.
    pub step: Step,
    /// What they prefer, or commit to.
    pub proposal: Option<P>,
    /// The nodes.
    pub voters: Vec<NodeIndex>,
}

/// Votes on their way to another node.
#[derive(Debug)]
pub struct Told<P> {
    /// The votes.
    pub tallies: Vec<Tally<P>>,
    /// Whether its [`Agreement`] has to be made durable first. That goes for other nodes' votes too, or else a voter could
    /// ask a third node before the vote gets there, and this one after it has forgotten it.
    pub must_store_first: bool,
}

/// The votes that one node knows of. They only grow, so any order of gossip gives the same state.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Agreement<P> {
    votes: BTreeMap<(Step, NodeIndex), Option<P>>,
    #[serde(skip)]
    is_unstored: bool,
}

impl<P> Default for Agreement<P> {
    fn default() -> Self {
        Self { votes: BTreeMap::new(), is_unstored: false }
    }
}

impl<P: Copy + Ord> Agreement<P> {
    /// Takes in what another node has told. Returns whether any of it was news.
    pub fn hear(&mut self, sender: Witness, tallies: &[Tally<P>]) -> bool {
        // With those and its own, this node could see a proposal chosen, and after a start find no trace of that.
        if sender == Witness::No {
            return false;
        }
        let before = self.votes.len();
        for tally in tallies {
            for voter in &tally.voters {
                self.votes.entry((tally.step, *voter)).or_insert(tally.proposal);
            }
        }
        self.is_unstored |= self.votes.len() > before;
        self.votes.len() > before
    }

    /// What the node `me` tells another. Only a witness gets its own votes from it.
    pub fn tell(&mut self, me: NodeIndex, receiver: Witness) -> Told<P> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for ((step, voter), proposal) in &self.votes {
            if *voter != me || receiver != Witness::No {
                alike.entry((*step, *proposal)).or_default().push(*voter);
            }
        }
        let tallies = alike.into_iter().map(|((step, proposal), voters)| Tally { step, proposal, voters });
        Told { tallies: tallies.collect(), must_store_first: std::mem::take(&mut self.is_unstored) }
    }

    /// Whether it has a node's vote in a step.
    pub fn has_vote(&self, step: Step, voter: NodeIndex) -> bool {
        self.votes.contains_key(&(step, voter))
    }

    /// Votes in the first step that lacks a majority of so many `voters`, unless `me` has. Returns whether it did.
    /// The `favourite` should be the greatest proposal that the node knows of, so that all come to have the same.
    pub fn vote(&mut self, me: NodeIndex, voters: usize, favourite: P) -> bool {
        let is_over = |step: &Step| is_majority(self.votes_in(*step).count(), voters);
        let step = self.steps().find(is_over).map_or(0, |last| last.saturating_add(1));
        if self.has_vote(step, me) || self.chosen(voters).is_some() {
            return false;
        }
        let vote = if step % 2 == 1 {
            self.majority_in(step - 1, voters)
        } else {
            let committed = self.steps().filter(|it| it % 2 == 1).find_map(|it| self.votes_in(it).flatten().next());
            Some(committed.unwrap_or(favourite))
        };
        self.votes.insert((step, me), vote);
        self.is_unstored = true;
        true
    }

    /// The proposal that a majority of so many `voters` has committed to.
    pub fn chosen(&self, voters: usize) -> Option<P> {
        self.steps().filter(|step| step % 2 == 1).find_map(|step| self.majority_in(step, voters))
    }

    /// Those in which any node has voted, latest first.
    fn steps(&self) -> impl Iterator<Item = Step> + use<P> {
        BTreeSet::from_iter(self.votes.keys().map(|(step, _)| *step)).into_iter().rev()
    }

    fn votes_in(&self, step: Step) -> impl Iterator<Item = Option<P>> {
        self.votes.range((step, 0)..=(step, NodeIndex::MAX)).map(|(_, vote)| *vote)
    }

    fn majority_in(&self, step: Step, voters: usize) -> Option<P> {
        let count = |proposal: &P| self.votes_in(step).filter(|vote| *vote == Some(*proposal)).count();
        BTreeSet::from_iter(self.votes_in(step).flatten()).into_iter().find(|it| is_majority(count(it), voters))
    }
}

fn is_majority(count: usize, voters: usize) -> bool {
    2 * count > voters
}
