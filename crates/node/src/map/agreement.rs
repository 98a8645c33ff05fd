//! What the nodes tell each other to choose the next map and to pace the change. It only grows, so any order of
//! gossip gives the same state.
//!
//! A single vote can split, and an absent node's could then have decided it either way. So the nodes vote in steps, and
//! each goes on once it has seen a majority's votes. In an even step it says which map it prefers. In the odd one after
//! that it commits to the map that a majority has preferred, if it has seen one, so all who commit agree. A map is chosen
//! once a majority has committed to it in one step. Any majority of that step shows it, so from then on all prefer it.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, Digest, NodeIndex};
use serde::{Deserialize, Serialize};

/// The most rival successors that a node takes from operators.
const PROPOSALS: usize = 8;

type Step = u32;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Agreement {
    /// Signed successors of the newest map, by hash.
    pub proposals: BTreeMap<Digest, ClusterMap>,
    /// Each node's vote in each step. It is on its node's disk before anybody hears of it.
    pub votes: BTreeMap<(Step, NodeIndex), Option<Digest>>,
    /// The nodes that have finished the current step of a change.
    pub done: BTreeSet<NodeIndex>,
}

impl Agreement {
    /// Adds an operator's proposal for a successor of `newest`, or says why not.
    pub fn propose(&mut self, newest: &ClusterMap, map: ClusterMap) -> Result<(), String> {
        let renumbered = |node: &&instep_model::NodeInfo| {
            newest.nodes.iter().any(|old| (old.index == node.index) != (old.id == node.id))
        };
        let only_in = |one: &ClusterMap, other: &ClusterMap| {
            one.nodes.iter().filter(|node| other.node(node.index) != Some(node)).count()
        };
        let changed_nodes = only_in(newest, &map) + only_in(&map, newest);
        map.check_known().map_err(|error| error.to_string())?;
        if !map.succeeds(newest) {
            Err(format!("the map is not a signed successor of version {}, the cluster's newest", newest.version))
        } else if let Some(node) = map.nodes.iter().find(renumbered) {
            Err(format!("node {} changes its key or number; a new node needs a new number", node.index))
        } else if newest.most_new_owners(&map) > changed_nodes.max(1) {
            Err("the groups give a space several new owners at once; change one owner at a time".into())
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
        for (voter, vote) in other.votes {
            self.votes.entry(voter).or_insert(vote);
        }
        self.done.extend(other.done);
        size(self) > before
    }

    /// Votes in the first step that lacks a majority of `voters`, unless `me` has. Returns whether it did.
    pub fn vote(&mut self, me: NodeIndex, voters: &ClusterMap) -> bool {
        let is_over = |step: &Step| 2 * self.votes_in(*step).count() > voters.nodes.len();
        let step = self.steps().find(is_over).map_or(0, |last| last.saturating_add(1));
        let is_decided = self.committed(voters).is_some();
        if self.proposals.is_empty() || self.votes.contains_key(&(step, me)) || is_decided {
            return false;
        }
        let vote = if step % 2 == 1 {
            self.majority_in(step - 1, voters)
        } else {
            let committed = self.steps().filter(|it| it % 2 == 1).find_map(|it| self.votes_in(it).flatten().next());
            committed.or_else(|| self.proposals.keys().next_back().copied())
        };
        self.votes.insert((step, me), vote);
        true
    }

    /// The successor that a majority of `voters` has committed to.
    pub fn chosen(&self, voters: &ClusterMap) -> Option<&ClusterMap> {
        self.proposals.get(&self.committed(voters)?).filter(|map| map.succeeds(voters))
    }

    fn committed(&self, voters: &ClusterMap) -> Option<Digest> {
        self.steps().filter(|step| step % 2 == 1).find_map(|step| self.majority_in(step, voters))
    }

    /// Those in which any node has voted, latest first.
    fn steps(&self) -> impl Iterator<Item = Step> + use<> {
        BTreeSet::from_iter(self.votes.keys().map(|(step, _)| *step)).into_iter().rev()
    }

    fn votes_in(&self, step: Step) -> impl Iterator<Item = Option<Digest>> {
        self.votes.range((step, 0)..=(step, NodeIndex::MAX)).map(|(_, vote)| *vote)
    }

    fn majority_in(&self, step: Step, voters: &ClusterMap) -> Option<Digest> {
        let tally = |hash: &Digest| self.votes_in(step).filter(|vote| *vote == Some(*hash)).count();
        self.proposals.keys().copied().find(|hash| 2 * tally(hash) > voters.nodes.len())
    }
}

#[test]
fn a_majority_chooses_one_of_rival_maps_in_any_order_of_gossip_whatever_the_others_did_before_they_died() {
    use instep_model::{DeviceId, NodeInfo, SecretKey};
    let admin = SecretKey::from_seed([9; 32]);
    let node =
        |index| NodeInfo { index, id: DeviceId([index as u8; 32]), address: format!("n:{index}"), zone: String::new() };
    for count in 3..6 {
        let map = ClusterMap::new(&admin, (0..count).map(node).collect()).unwrap();
        let rivals = [7, 8, 9].map(|new| map.successor(&admin, (0..count).chain([new]).map(node).collect()).unwrap());
        for seed in 0..100 {
            let mut draws = (0u64..).map(|draw| xxhash_rust::xxh3::xxh3_64_with_seed(&draw.to_le_bytes(), seed));
            let mut below = |end: NodeIndex| (draws.next().unwrap() % u64::from(end)) as usize;
            let own = |index: usize| Agreement {
                proposals: [&rivals[index % 3]].map(|it| (it.hash(), it.clone())).into(),
                ..Agreement::default()
            };
            let mut nodes = Vec::from_iter((0..usize::from(count)).map(own));
            let (dies_at, living) = (below(60), count / 2 + 1);
            for turn in 0..200 {
                let up = if turn < dies_at { count } else { living };
                let (me, peer) = (below(up), below(up));
                nodes[me].vote(me as NodeIndex, &map);
                if nodes[me].committed(&map).is_none() {
                    let heard = nodes[peer].clone();
                    nodes[me].merge(heard);
                }
            }
            let chosen = Vec::from_iter(nodes.iter().map(|node| node.committed(&map)));
            let agrees = |(at, it): (usize, &Option<Digest>)| *it == chosen[0] || it.is_none() && at >= living.into();
            assert!(chosen[0].is_some() && chosen.iter().enumerate().all(agrees), "{count} nodes, seed {seed}");
        }
    }
}
