//! Whether a node may vote: whether it is known to hold all that it has ever vouched for.
//!
//! Any start may be on an old disk, so this is found out anew at each. It is kept for each pair of co-owners, not for
//! each space, so it also answers for spaces that the node has never heard of.

use std::collections::BTreeMap;

use instep_model::{NodeIndex, SpaceId};
use instep_rules::{Move, Party, Proof, Stage};
use serde::{Deserialize, Serialize};

use super::{Lane, LaneOf, Owners, Pair, Placement};

/// What a node's log proves. A peer gets this in each `Pong`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The third owners of the spaces in which the node does not vote with this peer.
    pub abstains: Vec<NodeIndex>,
    /// The further spaces in which it does not, since they have come as copies and are not yet whole.
    pub lacks: Vec<SpaceId>,
    /// The peers whose logs it has yet to read.
    pub awaited: Vec<NodeIndex>,
    /// Whether it is known to have lost data, and has yet to make up for that.
    pub is_lossy: bool,
    pub seal: Seal,
}

impl Standing {
    /// Whether `node`, whose standing this is, may vote on the space.
    pub fn is_clear(&self, node: NodeIndex, place: &Placement) -> bool {
        let abstains = place.owners().iter().any(|owner| self.abstains.contains(owner));
        let is_whole = !abstains && self.lacks.binary_search(&place.space).is_err();
        if !place.has_moved() {
            return is_whole && place.is_owner(node);
        }
        let (party, is_whole_among_old) = self.seal.party(node, Move { old: place.old, new: place.new });
        party.may_vote(is_whole_among_old, is_whole)
    }
}

/// What a node has found out since the seal, and since its start. Its [`Party`] to any move follows from this, so nothing is
/// kept or sent for each move.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seal {
    pub own: Finality,
    /// That of the peers, on the lanes that it has read to the end.
    pub reads: BTreeMap<LaneOf, Finality>,
    /// The peers that an operator has given up.
    pub gone: Vec<NodeIndex>,
}

impl Seal {
    /// The part in a move of `node`, whose findings these are, and whether it is whole among the old owners.
    fn party(&self, node: NodeIndex, of: Move) -> (Party, bool) {
        let (mut party, is_whole) = self.own.party(node, of);
        let lane = if of.old.contains(&node) { Lane::Kept } else { Lane::Moving };
        for peer in of.old {
            if let Some((theirs, is_whole)) = self.reads.get(&(peer, lane)).map(|it| it.party(peer, of)) {
                party.note_read(peer, theirs.proof(is_whole));
            }
        }
        // A second one could have had a revocation with the first, and nothing would close the space.
        if let Some(gone) = of.old.iter().find(|owner| self.gone.contains(owner)) {
            party.note_read(*gone, Proof::Unproven);
        }
        (party, is_whole)
    }

    /// Whether `node` has done its part in a move: a new owner has the old logs, and a leaver has its own ready.
    pub fn has_settled(&self, node: NodeIndex, of: Move) -> bool {
        if !of.new.contains(&node) {
            return self.own.firm.covers(node, of.old);
        }
        let (party, is_whole) = self.party(node, of);
        party.has_old_logs(is_whole)
    }
}

/// What the sealed log of an old owner proves.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finality {
    /// Where it has read its old co-owners, and no old disk can take its seal back.
    pub firm: Scope,
    /// Where it had also read them before the seal. After that they no longer ship it the spaces that it leaves.
    pub whole: Scope,
}

impl Finality {
    fn party(&self, node: NodeIndex, of: Move) -> (Party, bool) {
        let mut party = Party::start(node, of, Stage::Sealed);
        if self.firm.covers(node, of.old) {
            party.note_co_owner_at_stage();
        }
        (party, of.new.contains(&node) || self.whole.covers(node, of.old))
    }

    pub fn extend(&mut self, later: Self) {
        self.firm.extend(later.firm);
        self.whole.extend(later.whole);
    }
}

/// In which of the moving spaces of an old owner something holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Scope {
    #[default]
    Nowhere,
    /// In all but those that it shared with these pairs, such as a dead node and each that has restarted beside it.
    Except(Vec<Pair>),
}

impl Scope {
    /// The most pairs that are named. Without groups a node of a hundred has thousands, and each `Pong` has those of all its peers.
    pub const EXCEPTIONS: usize = 32;

    /// All but these pairs, or nowhere if they are more than `most`.
    pub fn except(pairs: impl Iterator<Item = Pair>, most: usize) -> Self {
        let pairs = Vec::from_iter(pairs.take(most + 1));
        if pairs.len() <= most { Self::Except(pairs) } else { Self::Nowhere }
    }

    /// Whether it has the spaces that `node`, whose scope this is, has had among these `old` owners.
    pub fn covers(&self, node: NodeIndex, old: Owners) -> bool {
        match self {
            Self::Nowhere => false,
            Self::Except(pairs) => Pair::among(old, node).is_some_and(|pair| !pairs.contains(&pair)),
        }
    }

    fn extend(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::Nowhere, other) => *self = other,
            (Self::Except(pairs), Self::Except(others)) => pairs.retain(|pair| others.contains(pair)),
            (Self::Except(_), Self::Nowhere) => {}
        }
    }
}
