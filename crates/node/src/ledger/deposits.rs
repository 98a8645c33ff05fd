//! Deposits, as nodes store them and tell them to each other. `payloads::deposits` says what they are for.

use instep_model::NodeIndex;
use instep_wire::{BootId, Now, PayloadKey};
use serde::{Deserialize, Serialize};

use super::Ledger;

/// A large payload, and the boot of the owner that may log a change with it.
pub(crate) type DepositId = (PayloadKey, BootId);

/// A moment in the life of one owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub node: NodeIndex,
    pub boot: BootId,
    /// By the clock of that boot.
    pub at: Now,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deposit {
    /// When the owner first asked for it on behalf of its latest batch.
    pub asked: Moment,
    /// False while the payload is on its way here. Such an entry counts only after a restart that finds the payload.
    pub is_made: bool,
    /// Whether the space has since moved away from a node that stays in the map. That node may have the record, sleep until the
    /// space has moved back, and ship it then. So the present owners can never tell that it is in no log.
    pub is_lasting: bool,
}

impl Ledger {
    /// The deposits of one payload.
    pub fn deposits_of(&self, key: &PayloadKey) -> impl Iterator<Item = (&DepositId, &Deposit)> {
        self.deposits.range((key.clone(), BootId(0))..=(key.clone(), BootId(u64::MAX)))
    }

    /// Whether a deposit of this payload has been made, and is not just expected.
    pub fn has_deposit(&self, key: &PayloadKey) -> bool {
        self.deposits_of(key).any(|(_, deposit)| deposit.is_made)
    }

    /// Makes the deposits lasting whose spaces are past the fence of such a move.
    pub fn note_deposits_left_behind(&mut self) {
        for ((key, _), deposit) in &mut self.deposits {
            let place = self.places.of(&self.layout, key.space);
            let stays_in_the_map = |node| !place.is_owner(node) && self.layout.target().node(node).is_some();
            deposit.is_lasting |= place.has_moved() && place.old.into_iter().any(stays_in_the_map);
        }
    }
}
