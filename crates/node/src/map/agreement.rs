//! What the nodes tell each other to choose the next map and to pace the change. It only grows, so any order of
//! gossip gives the same state. The rule for votes is [`Agreement`].

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, Digest, NodeIndex};
use instep_rules::{Agreement, Outcome, Tally, Witness};
use serde::{Deserialize, Serialize};

use super::{Layout, Presences, StageNumber};

/// The most rival successors that a node takes from operators.
const PROPOSALS: usize = 8;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapAgreement {
    /// Signed successors of the newest map, by hash.
    pub proposals: BTreeMap<Digest, ClusterMap>,
    pub votes: Agreement<Digest>,
    /// The nodes that have finished the current step of a change.
    pub done: BTreeSet<NodeIndex>,
}

/// The choice between the seal of the change that is copying, and its withdrawal.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ending {
    /// The admin's signature of the map that would withdraw it.
    pub withdrawal: Option<String>,
    pub votes: Agreement<Outcome>,
}

impl Ending {
    /// Takes the signature of a withdrawal, and returns whether it is the admin's.
    pub fn note_withdrawal(&mut self, layout: &Layout, signature: String) -> bool {
        let is_signed = self.withdrawal.as_ref() == Some(&signature)
            || layout.withdrawn(&signature).is_some_and(|it| it.is_signed_by(&layout.map.admin));
        if is_signed {
            self.withdrawal.get_or_insert(signature);
        }
        is_signed
    }
}

/// All that, as one node tells it to another.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Gossip {
    /// The version of the newest map.
    pub newest: u64,
    /// The proposals that the link has not carried yet.
    pub proposals: Vec<ClusterMap>,
    pub votes: Vec<Tally<Digest>>,
    pub progress: Progress,
}

/// The part that holds for one stage alone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub stage: StageNumber,
    pub done: BTreeSet<NodeIndex>,
    pub presences: Presences,
    pub withdrawal: Option<String>,
    pub votes: Vec<Tally<Outcome>>,
}

impl MapAgreement {
    /// Adds an operator's proposal for a successor of `newest`, or says why not.
    pub fn propose(&mut self, newest: &ClusterMap, map: ClusterMap) -> Result<(), String> {
        let renumbered = |node: &&instep_model::NodeInfo| {
            newest.nodes.iter().any(|old| (old.index == node.index) != (old.id == node.id))
        };
        map.check_known().map_err(|error| error.to_string())?;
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

    /// Takes in what a node with the same newest map knows. Returns whether any of it was news.
    pub fn merge(&mut self, sender: Witness, proposals: Vec<ClusterMap>, votes: &[Tally<Digest>]) -> bool {
        let before = self.proposals.len();
        self.proposals.extend(proposals.into_iter().map(|map| (map.hash(), map)));
        // A map that takes a later release has been passed over, and so are the votes on it.
        let knows_all = votes.iter().filter_map(|it| it.proposal).all(|it| self.proposals.contains_key(&it));
        let has_new_votes = knows_all && self.votes.hear(sender, votes);
        has_new_votes || self.proposals.len() > before
    }

    /// Casts the next vote of `me`, if one is due. Returns whether it did.
    pub fn vote(&mut self, me: NodeIndex, voters: &ClusterMap) -> bool {
        let favourite = self.proposals.keys().next_back();
        favourite.is_some_and(|favourite| self.votes.vote(me, voters.nodes.len(), *favourite))
    }

    /// The successor that a majority of `voters` has committed to.
    pub fn chosen(&self, voters: &ClusterMap) -> Option<&ClusterMap> {
        self.proposals.get(&self.votes.chosen(voters.nodes.len())?).filter(|map| map.succeeds(voters))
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
            let own = |index: usize| MapAgreement {
                proposals: [&rivals[index % 3]].map(|it| (it.hash(), it.clone())).into(),
                ..MapAgreement::default()
            };
            let mut nodes = Vec::from_iter((0..usize::from(count)).map(own));
            let (dies_at, living) = (below(60), count / 2 + 1);
            for turn in 0..200 {
                let up = if turn < dies_at { count } else { living };
                let (me, peer) = (below(up), below(up));
                nodes[me].vote(me as NodeIndex, &map);
                if nodes[me].votes.chosen(count.into()).is_none() {
                    let proposals = nodes[peer].proposals.values().cloned().collect();
                    let votes = nodes[peer].votes.tell(peer as NodeIndex, Witness::Read).tallies;
                    nodes[me].merge(Witness::Read, proposals, &votes);
                }
            }
            let chosen = Vec::from_iter(nodes.iter().map(|node| node.votes.chosen(count.into())));
            let agrees = |(at, it): (usize, &Option<Digest>)| *it == chosen[0] || it.is_none() && at >= living.into();
            assert!(chosen[0].is_some() && chosen.iter().enumerate().all(agrees), "{count} nodes, seed {seed}");
        }
    }
}
