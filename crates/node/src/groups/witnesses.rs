//! Which peers a start of this node would read, and so may know of its votes on a map.

use instep_model::NodeIndex;
use instep_rules::Witness;

use super::Groups;
use crate::{ledger::Ledger, map::Pair};

impl Groups {
    pub fn witness(&self, ledger: &Ledger, peer: NodeIndex) -> Witness {
        // A start before the seal waits for no pair of the new map.
        let topology = ledger.topology();
        let pairs = || topology.pairs_with(peer).filter(|pair| topology.is_in_force(*pair));
        let needs_it = |pair: Pair| pair.side_of(peer).is_some_and(|side| self.table.pact(pair).needs_log_of(side));
        let leaves_it_out = |pair: Pair| ledger.pledges.kept(pair).pledge == pair.side_of(pair.other(peer));
        if !self.reads.has_read(peer) && pairs().any(needs_it) {
            Witness::Unread
        } else if pairs().all(leaves_it_out) {
            Witness::No
        } else {
            Witness::Read
        }
    }
}
