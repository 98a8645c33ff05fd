//! Refilling an empty node of a three-node cluster from one peer, not from both.
//!
//! All three share every space, so once the node has the first peer's log it has the second's as far as the first had.
//! It takes over that cursor, and reads only the rest from the second. In a larger cluster a cursor covers spaces that
//! the first peer does not have, so every peer is read in full.

use instep_model::{NodeIndex, OWNERS};
use instep_wire::Position;

use super::{LULL, Peers};
use crate::{layout::Lane, shared::Shared};

/// The end of a peer's log that devices' cursors are likely to lie in: over a minute of a busy space.
const RECENT_BYTES: u64 = 128 << 20;

/// Whether one node's cursor is true of any other that has read that node's log.
pub(super) fn all_share_all(shared: &Shared) -> bool {
    shared.ledger.layout.extra_lane().is_none() && shared.ledger.layout.map.nodes.len() == OWNERS
}

impl Peers {
    /// Whether some peer's log is being read far from its end.
    pub fn is_far_behind(&self) -> bool {
        self.followers.values().any(|follower| follower.link.is_some() && follower.behind_bytes() > RECENT_BYTES)
    }

    /// The peer to read first and the one that can wait, while the latter has no cursor or link yet.
    fn refill_order(&self, shared: &Shared) -> Option<(NodeIndex, NodeIndex)> {
        let (first, second) = (self.followers.values().next()?, self.followers.values().next_back()?);
        let is_untouched = second.link.is_none() && !shared.ledger.cursors.contains_key(&(second.peer, Lane::Kept));
        // A log with holes may ship copies that its index lacks, and the first peer does not send those back.
        let is_sound = shared.ledger.holes.is_empty();
        (all_share_all(shared) && is_untouched && is_sound && shared.ledger.owed.contains(&first.peer))
            .then_some((first.peer, second.peer))
    }

    /// The peer that is not to be dialled yet.
    pub(super) fn put_off(&self, shared: &Shared) -> Option<NodeIndex> {
        let (first, second) = self.refill_order(shared)?;
        (shared.ledger.confirmed && self.absence(first, shared.now) < LULL).then_some(second)
    }

    /// Takes over the first peer's cursor, now that all of its log up to a `Pong` is durable here.
    pub(super) fn inherit_cursor(&mut self, shared: &mut Shared, peer: NodeIndex, covers: &[Position]) {
        let Some((_, second)) = self.refill_order(shared).filter(|(first, _)| *first == peer) else { return };
        if let Some(position) = covers.iter().find(|position| position.node == second) {
            shared.ledger.advance_cursor(Lane::Kept, *position);
        }
        self.followers.entry((second, Lane::Kept)).and_modify(|follower| follower.dial_at = shared.now);
    }
}
