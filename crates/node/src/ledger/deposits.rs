//! Deposits, as nodes store them and tell them to each other. `payloads::deposits` says what they are for.

use instep_model::{NodeIndex, PayloadHash, SpaceId, TreeId, TypeName};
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

    /// The same for any payload of a tree.
    pub fn has_deposit_in(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> bool {
        let first = PayloadKey { space, ty: ty.clone(), tree, hash: PayloadHash([0; 32]), len: 0 };
        let later = self.deposits.range((first, BootId(0))..);
        later.take_while(|((key, _), _)| (key.space, &key.ty, key.tree) == (space, ty, tree)).any(|(_, it)| it.is_made)
    }
}
