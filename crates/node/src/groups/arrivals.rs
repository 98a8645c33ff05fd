//! The groups that a change of map gives the node: when it need not read them, and when it may pledge there.
//!
//! The two exclude each other. So a node that is spared the reading cannot have forgotten a pledge, whatever its disk.

use instep_model::NodeIndex;
use instep_rules::{Move, Party, Proof, Stage};

use super::{
    Groups,
    group::{Event, Vote},
};
use crate::{ledger::Ledger, map::Pair};

impl Groups {
    /// Ends the start beside the new pairs with which the node cannot have vouched for anything, so that it need not wait for a
    /// dead co-owner, or one that is still to come. It must have read no peer since the seal.
    pub(super) fn spare_new_groups(&mut self, ledger: &Ledger) {
        for arrival in &ledger.topology().arrivals {
            let is_starting = arrival.pairs.iter().any(|pair| self.table.pact(*pair).vote() != Vote::Whole);
            if is_starting && arrival.moves.iter().all(|of| self.has_never_vouched(ledger.me(), *of)) {
                for pair in &arrival.pairs {
                    self.table.group_mut(*pair).handle(Event::NeverVouched);
                }
            }
        }
    }

    fn has_never_vouched(&self, me: NodeIndex, of: Move) -> bool {
        let mut party = Party::start(me, of, Stage::Copying);
        // A link begins only at the same stage. A peer that was given up counts as read, but has said nothing.
        for peer in of.old.into_iter().filter(|it| self.reads.has_read(*it) && self.exchange.last(*it).is_some()) {
            party.note_read(peer, Proof::Unsealed);
        }
        party.has_never_vouched(Pair::among(of.old, me).is_some_and(|it| self.table.pact(it).vote() == Vote::Whole))
    }

    /// Notes the new pairs for which two old owners have sealed for good.
    pub(super) fn note_joined(&mut self, ledger: &Ledger) {
        for arrival in &ledger.topology().arrivals {
            let is_known = arrival.pairs.iter().all(|pair| self.joined.contains(pair));
            if !is_known && arrival.moves.iter().any(|of| self.is_old_quorum_sealed(ledger.me(), of.old)) {
                self.joined.extend(&arrival.pairs);
            }
        }
    }
}
