//! How spaces pass from one set of owners to another while the rest of the cluster goes on undisturbed.
//!
//! These rules ask only about the owners of the spaces that move. The journal's `local-changes-of-map.md` has the argument.
//!
//! A [`Change`] says when the cluster takes its next step, and which links that ends. A [`Party`] is one node's part in one
//! [`Move`], and says when that node may vote there.

mod scattered;

use std::collections::BTreeSet;

use instep_model::{ClusterMap, NodeIndex, OWNERS};
use scattered::Scattered;
use serde::{Deserialize, Serialize};

type Owners = [NodeIndex; OWNERS];

/// How far a change has come. A node takes up any later stage that it hears of, durably.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Stage {
    /// The change is not chosen, or the node has yet to hear of it.
    Before,
    /// The old owners vote, and the newcomers copy.
    Copying,
    /// The new owners vote, once they have the old owners' logs.
    Sealed,
    /// The old owners are no longer needed.
    Ended,
    /// The change has been given up in place of its seal, and the old owners go on.
    Withdrawn,
}

impl Stage {
    /// Whether the new owners are in force.
    pub fn is_past_seal(self) -> bool {
        matches!(self, Self::Sealed | Self::Ended)
    }
}

/// What may follow [`Stage::Copying`]. The two exclude each other, so the old map's nodes choose by an [`Agreement`](crate::Agreement).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Any node proposes it once the change [may be sealed](Change::may_seal).
    Seal,
    /// An operator proposes it.
    Withdrawal,
}

/// The owners of some spaces, before and after a change. Any number of them may differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Move {
    /// Those before.
    pub old: Owners,
    /// Those after.
    pub new: Owners,
}

impl Move {
    /// The owners that vote at a stage.
    pub fn owners(&self, stage: Stage) -> Owners {
        if stage.is_past_seal() { self.new } else { self.old }
    }

    /// Whether the node is an old or a new owner.
    pub fn has(&self, node: NodeIndex) -> bool {
        self.old.contains(&node) || self.new.contains(&node)
    }
}

fn all_but_one(holds: [bool; OWNERS]) -> bool {
    holds.iter().filter(|it| !**it).count() <= 1
}

/// All that one map moves.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Change {
    moves: Vec<Move>,
    /// Set if spaces move that no table places. The moves then only have each set of old owners, and each of new ones.
    scattered: Option<Scattered>,
}

impl Change {
    /// The change that makes just these moves.
    pub fn of(moves: impl IntoIterator<Item = Move>) -> Self {
        Self { moves: BTreeSet::from_iter(moves).into_iter().collect(), scattered: None }
    }

    /// The change from one map to the next. Each move has its owners in order.
    pub fn between(old: &ClusterMap, new: &ClusterMap) -> Self {
        if let Some(scattered) = Scattered::between(old, new) {
            return Self { moves: scattered.covering_moves(new), scattered: Some(scattered) };
        }
        Self::of(old.owners_beside(new).filter_map(|[old, new]| {
            let (mut old, mut new) = old.zip(new)?;
            old.sort_unstable();
            new.sort_unstable();
            (old != new).then_some(Move { old, new })
        }))
    }

    /// Whether spaces move that no table places. Any two nodes may then be parties to one move.
    pub fn is_scattered(&self) -> bool {
        self.scattered.is_some()
    }

    /// The moves that a node is a party to. In a scattered change, those that stand for the worst that it may meet.
    pub fn moves_of(&self, node: NodeIndex) -> Vec<Move> {
        match &self.scattered {
            Some(scattered) => scattered.worst_moves_of(node),
            None => self.moves.iter().copied().filter(|it| it.has(node)).collect(),
        }
    }

    /// The nodes that own any moving space at a stage.
    pub fn owners(&self, stage: Stage) -> BTreeSet<NodeIndex> {
        self.moves.iter().flat_map(|it| it.owners(stage)).collect()
    }

    /// Whether to propose the seal. It would be safe at any time, but a space stops until two old owners and two new ones
    /// are there. A node `is_fit` if it is up and has read its co-owners.
    pub fn may_seal(&self, is_fit: impl Fn(NodeIndex) -> bool) -> bool {
        self.moves.iter().all(|it| all_but_one(it.old.map(&is_fit)) && all_but_one(it.new.map(&is_fit)))
    }

    /// The stage that a node may go on to by itself. A node `is_done` once it has said that it
    /// [has the old logs](Party::has_old_logs) of all its moves, even if it has lost them since.
    pub fn next(&self, stage: Stage, chosen: Option<Outcome>, is_done: impl Fn(NodeIndex) -> bool) -> Option<Stage> {
        match (stage, chosen) {
            (Stage::Copying, Some(Outcome::Seal)) => Some(Stage::Sealed),
            (Stage::Copying, Some(Outcome::Withdrawal)) => Some(Stage::Withdrawn),
            (Stage::Sealed, _) if self.moves.iter().all(|it| all_but_one(it.new.map(&is_done))) => Some(Stage::Ended),
            _ => None,
        }
    }

    /// Whether the link of two nodes has to end before either enters another stage. A link begins only between nodes at the
    /// same stage, so the parties to a move hear each other at no other.
    pub fn ends_link(&self, one: NodeIndex, other: NodeIndex) -> bool {
        self.is_scattered() || self.moves.iter().any(|it| it.has(one) && it.has(other))
    }
}

/// What an old owner's log proves to a node that has read it to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Proof {
    /// The owner has not sealed.
    Unsealed,
    /// Nothing.
    Nothing,
    /// The log will gain nothing more, and may have lost something: its owner leaves, and has started since the seal.
    Unproven,
    /// The log has all that the owner has vouched for under the old owners, or ever will.
    Final,
}

/// Counts different old owners, up to two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Quorum {
    Empty,
    One(NodeIndex),
    Full,
}

impl Quorum {
    fn with(self, owner: NodeIndex) -> Self {
        if self == Self::Empty || self == Self::One(owner) { Self::One(owner) } else { Self::Full }
    }
}

/// One node's part in one move, since its last start. Whether it has all that it has vouched for is for its
/// [`Pact`](crate::Pact)s to say, of which it has one among the old owners, and one among the new.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Party {
    me: NodeIndex,
    of: Move,
    stage: Stage,
    /// Whether it has seen another old owner sealed. An old disk then cannot take its own seal back, since it would read that one.
    is_firm: bool,
    /// The old owners that it has read as [`Proof::Unsealed`], and as [`Proof::Final`].
    unsealed: Quorum,
    finals: Quorum,
    /// Whether it has read each old owner as at least [`Proof::Unproven`].
    has_read: [bool; OWNERS],
}

impl Party {
    /// At a start, with the `stage` that the disk has.
    pub fn start(me: NodeIndex, of: Move, stage: Stage) -> Self {
        Self {
            me,
            of,
            stage,
            is_firm: false,
            unsealed: Quorum::Empty,
            finals: Quorum::Empty,
            has_read: [false; OWNERS],
        }
    }

    /// Its stage.
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Goes on to a later stage. Returns whether the node has to read its new co-owners afresh, as at a start. That is spared
    /// to one whose disk `has_old_logs`.
    #[must_use]
    pub fn enter(&mut self, stage: Stage, has_old_logs: bool) -> bool {
        assert!(stage > self.stage, "a node never goes back to an earlier stage");
        let has_missed_old_logs = stage == Stage::Ended && self.of.new.contains(&self.me) && !has_old_logs;
        *self = Self::start(self.me, self.of, stage);
        has_missed_old_logs
    }

    /// What this node's log proves. One that leaves stops following at the seal, so after that it cannot become whole.
    pub fn proof(&self, is_whole_among_old: bool) -> Proof {
        match self.stage {
            Stage::Before | Stage::Copying => Proof::Unsealed,
            Stage::Sealed if self.is_firm && is_whole_among_old => Proof::Final,
            Stage::Sealed if self.is_firm && !self.of.new.contains(&self.me) => Proof::Unproven,
            Stage::Sealed | Stage::Ended | Stage::Withdrawn => Proof::Nothing,
        }
    }

    /// Notes that an old co-owner is at the same stage, and that the node's next start would have to ask it.
    pub fn note_co_owner_at_stage(&mut self) {
        self.is_firm |= self.of.old.contains(&self.me) && self.stage == Stage::Sealed;
    }

    /// Notes that the node has read a peer's log to its end.
    pub fn note_read(&mut self, peer: NodeIndex, proof: Proof) {
        let Some(at) = self.of.old.iter().position(|owner| *owner == peer) else { return };
        match proof {
            Proof::Unsealed if !self.of.old.contains(&self.me) => self.unsealed = self.unsealed.with(peer),
            _ if self.stage != Stage::Sealed || !self.of.new.contains(&self.me) => {}
            Proof::Unsealed | Proof::Nothing => {}
            Proof::Unproven => self.has_read[at] = true,
            Proof::Final => {
                self.finals = self.finals.with(peer);
                self.has_read[at] = true;
            }
        }
        // The third no longer matters, and the model has fewer states for it.
        if self.finals == Quorum::Full {
            self.has_read = [false; OWNERS];
        }
    }

    /// Whether the node cannot have vouched for anything among the new owners, and so need not read them. Nobody has before
    /// two old owners have sealed for good. A newcomer's own stage proves nothing: its disk may be old, and its other peers as far behind.
    pub fn has_never_vouched(&self, is_whole_among_old: bool) -> bool {
        let is_proven = if self.of.old.contains(&self.me) { is_whole_among_old } else { self.unsealed == Quorum::Full };
        is_proven && !self.stage.is_past_seal()
    }

    /// Whether it has two final logs, its own included. Each change that the old owners have saved is in one of any two.
    /// All three logs do as well if some are unproven, since at most one of them has lost anything.
    pub fn has_old_logs(&self, is_whole_among_old: bool) -> bool {
        let mut all = *self;
        all.note_read(self.me, self.proof(is_whole_among_old));
        all.finals == Quorum::Full || all.has_read == [true; OWNERS]
    }

    /// Whether the node may take writes, answer barriers and count acknowledgements.
    pub fn may_vote(&self, is_whole_among_old: bool, is_whole_among_new: bool) -> bool {
        self.of.owners(self.stage).contains(&self.me)
            && match self.stage {
                Stage::Before | Stage::Copying | Stage::Withdrawn => is_whole_among_old,
                Stage::Sealed => is_whole_among_new && self.has_old_logs(is_whole_among_old),
                Stage::Ended => is_whole_among_new,
            }
    }
}

#[cfg(test)]
mod tests {
    use instep_model::{DeviceId, NodeInfo, SecretKey};

    use super::*;

    fn admin() -> SecretKey {
        SecretKey::from_seed([9; 32])
    }

    fn node(index: NodeIndex) -> NodeInfo {
        NodeInfo {
            index,
            id: DeviceId([index as u8; 32]),
            address: format!("n:{index}"),
            zone: (index % 3).to_string(),
        }
    }

    /// The change from thirty nodes in three zones to these.
    fn change_to(nodes: impl Iterator<Item = NodeIndex>) -> Change {
        let map = ClusterMap::grouped(&admin(), (0..30).map(node).collect()).unwrap();
        Change::between(&map, &map.successor(&admin(), nodes.map(node).collect()).unwrap())
    }

    #[test]
    fn a_node_is_added_beside_a_dead_zone_and_few_links_end() {
        let (change, is_up) = (change_to(0..31), |node| node % 3 != 1);
        assert!(change.may_seal(is_up) && change.next(Stage::Sealed, None, is_up) == Some(Stage::Ended));
        assert!(change.owners(Stage::Sealed).contains(&30) && !change.owners(Stage::Copying).contains(&30));
        let pairs = (0..30).flat_map(|one| (0..one).map(move |other| (one, other)));
        let ended = pairs.filter(|(one, other)| change.ends_link(*one, *other)).count();
        // The new node takes over at most six halves of groups.
        assert!((3..=6 * OWNERS).contains(&ended), "{ended} of 435");
    }

    #[test]
    fn a_dead_zone_is_replaced_by_one_map_unless_a_further_node_is_down() {
        let change = change_to((0..30).map(|node| if node % 3 == 1 { node + 30 } else { node }));
        let is_up = |node| node % 3 != 1 || node >= 30;
        assert!(change.moves.len() == 30 && change.may_seal(is_up));
        assert!(!change.may_seal(|node| is_up(node) && node != 0));
    }

    #[test]
    fn a_new_address_moves_nothing_with_groups_or_without() {
        for first in [ClusterMap::grouped, ClusterMap::new] {
            let map = first(&admin(), (0..9).map(node).collect()).unwrap();
            let mut nodes = map.nodes.clone();
            nodes[4].address = "elsewhere:1".into();
            let next = ClusterMap { version: 2, previous: map.hash(), nodes, ..map.clone() };
            assert_eq!(Change::between(&map, &next), Change::default());
        }
    }
}
