//! What the nodes tell each other to choose the next map and to pace the change. It only grows, so any order of
//! gossip gives the same state.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, Digest, NodeIndex};
use serde::{Deserialize, Serialize};

/// The most rival successors that a node takes from operators.
const PROPOSALS: usize = 8;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Agreement {
    /// Signed successors of the newest map, by hash.
    pub proposals: BTreeMap<Digest, ClusterMap>,
    /// The one proposal that each node has accepted. A vote is on its node's disk before anybody hears of it.
    pub votes: BTreeMap<NodeIndex, Digest>,
    /// The nodes that have finished the current step of a change.
    pub done: BTreeSet<NodeIndex>,
}

impl Agreement {
    /// Adds an operator's proposal for a successor of `newest`, or says why not.
    pub fn propose(&mut self, newest: &ClusterMap, map: ClusterMap) -> Result<(), String> {
        let renumbered = |node: &&instep_model::NodeInfo| {
            newest.nodes.iter().any(|old| (old.index == node.index) != (old.id == node.id))
        };
        if !map.succeeds(newest) {
            Err(format!("the map is not a signed successor of version {}, the cluster's newest", newest.version))
        } else if let Some(node) = map.nodes.iter().find(renumbered) {
            Err(format!("node {} changes its key or number; a new node needs a new number", node.index))
        } else if self.proposals.len() >= PROPOSALS && !self.proposals.contains_key(&map.hash()) {
            Err("too many other changes of the map have been proposed".into())
        } else {
            self.proposals.insert(map.hash(), map);
            Ok(())
        }
    }

    /// Takes in what a node at the same stage knows. Returns whether any of it was news.
    pub fn merge(&mut self, other: Self) -> bool {
        let size = |all: &Self| all.proposals.len() + all.votes.len() + all.done.len();
        let before = size(self);
        self.proposals.extend(other.proposals);
        for (node, vote) in other.votes {
            self.votes.entry(node).or_insert(vote);
        }
        self.done.extend(other.done);
        size(self) > before
    }

    /// Votes for the leading proposal, unless `me` has voted. Returns whether it did.
    pub fn vote(&mut self, me: NodeIndex) -> bool {
        let leader = self.leader().filter(|_| !self.votes.contains_key(&me));
        leader.map(|(hash, _)| self.votes.insert(me, hash)).is_some()
    }

    /// The successor that a majority of `voters` has accepted. If all have voted and none has one, the leader wins.
    pub fn chosen(&self, voters: &ClusterMap) -> Option<&ClusterMap> {
        let (hash, votes) = self.leader()?;
        let all_voted = voters.nodes.iter().all(|node| self.votes.contains_key(&node.index));
        self.proposals.get(&hash).filter(|map| (2 * votes > voters.nodes.len() || all_voted) && map.succeeds(voters))
    }

    fn leader(&self) -> Option<(Digest, usize)> {
        let tally = |hash: &Digest| (*hash, self.votes.values().filter(|vote| *vote == hash).count());
        self.proposals.keys().map(tally).max_by_key(|(hash, votes)| (*votes, *hash))
    }
}
