//! The last digest that has come ahead of a space's records, kept until the index has passed it.
//!
//! Without this, a node whose giver goes away would go back to reporting the older digest of its index.

use std::collections::BTreeMap;

use instep_model::SpaceId;
use instep_store::{Offset, Shown};

use crate::{
    peers::{Follower, Peers, Round},
    shared::Shared,
};

/// With more spaces than this, they are gone over only on the beat.
const FEW: usize = 64;

#[derive(Default)]
pub(super) struct LastShown(BTreeMap<SpaceId, (Shown, Proof)>);

/// How far the node is in showing that its index has all of those heads.
#[derive(Clone, Copy)]
enum Proof {
    NotBegun,
    /// They were saved before this round, so its answer brings their records.
    Asked(Round),
    Logged(Offset),
}

impl LastShown {
    pub fn keep(&mut self, shown: Shown) {
        self.0.insert(shown.space, (shown, Proof::NotBegun));
    }

    pub fn forget(&mut self, space: &SpaceId) {
        self.0.remove(space);
    }

    pub fn get(&self, space: SpaceId) -> Option<Shown> {
        self.0.get(&space).map(|(shown, _)| *shown)
    }

    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        self.0.keys().copied()
    }

    /// Lets go of those that the index has passed. `coming` gives the heads that a giver is still bringing.
    pub fn advance(&mut self, shared: &Shared, peers: &mut Peers, beat: bool, coming: impl Fn(SpaceId) -> bool) {
        if !beat && self.0.len() > FEW {
            return;
        }
        self.0.retain(|&space, (_, proof)| {
            let (me, place) = (shared.me(), shared.peek_place(space));
            let has_brought = |source: &Follower, round| {
                let is_vote = source.pong.as_ref().is_some_and(|pong| pong.counts(source.peer, &place));
                is_vote && source.has_answered(round) && !source.withheld.contains(&space)
            };
            *proof = match *proof {
                _ if coming(space) => Proof::NotBegun,
                // Only an owner has rounds.
                _ if !place.is_owner(me) => return false,
                Proof::NotBegun => Proof::Asked(peers.begin_round(me, &place)),
                Proof::Asked(round) if peers.sources(me, &place).any(|it| has_brought(it, round)) => {
                    Proof::Logged(shared.log.end())
                }
                other => other,
            };
            !matches!(*proof, Proof::Logged(end) if shared.log.visible_to(space) >= end)
        });
    }
}
