//! Claims to names, as nodes store them and tell them to each other. They have hashes only, so an erasure need not reach them.

use std::collections::BTreeMap;

use instep_model::{NodeIndex, SpaceId, TypeName};
use instep_wire::{BootId, ShortName};
use serde::{Deserialize, Serialize};

/// Of two rivals, the lesser prevails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ClaimId {
    pub owner: NodeIndex,
    /// The boot with which the owner's process began.
    pub boot: BootId,
    pub number: u64,
}

/// Says that an owner may log these first puts of one batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub space: SpaceId,
    pub puts: BTreeMap<TypeName, Vec<ShortName>>,
}

impl Claim {
    pub fn names(&self) -> impl Iterator<Item = &ShortName> {
        self.puts.values().flatten()
    }
}
