//! Which peers a start of this node would read, and so may know of its votes on a map.

use instep_model::NodeIndex;
use instep_rules::Witness;

use super::Groups;
use crate::{ledger::Ledger, map::Pair};

impl Groups {
    pub fn witness(&self, ledger: &Ledger, peer: NodeIndex) -> Witness {
        let layout = &ledger.layout;
        let is_voter = layout.target().node(peer).is_some();
        if is_voter && self.standing.awaited.binary_search(&peer).is_ok() {
            return Witness::Unread;
        }
        let mut others = layout.map.nodes.iter().map(|node| node.index).filter(|it| ![peer, ledger.me()].contains(it));
        let is_left_out = others.all(|other| {
            let pair = Pair::new(other, peer);
            ledger.pledges.kept(pair).pledge == pair.side_of(other)
        });
        // A start before the seal does not wait for a node that is being added.
        if is_voter && layout.map.node(peer).is_some() && !is_left_out { Witness::Read } else { Witness::No }
    }
}
