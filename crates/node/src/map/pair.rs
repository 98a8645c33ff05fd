//! Naming a set of three owners from inside it.

use instep_model::{NodeIndex, OWNERS};
use instep_rules::Side;
use serde::{Deserialize, Serialize};

use super::Owners;

/// How many owners make a change saved.
pub(crate) const QUORUM: usize = OWNERS / 2 + 1;

/// Two other nodes. It stands for the spaces that they and this node own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pair(pub [NodeIndex; 2]);

impl Pair {
    pub fn new(a: NodeIndex, b: NodeIndex) -> Self {
        Self([a.min(b), a.max(b)])
    }

    /// The co-owners of `me`, if it is one of the `owners`.
    pub fn among(owners: Owners, me: NodeIndex) -> Option<Self> {
        let at = owners.iter().position(|owner| *owner == me)?;
        Some(Self::new(owners[(at + 1) % OWNERS], owners[(at + 2) % OWNERS]))
    }

    pub fn on(self, side: Side) -> NodeIndex {
        self.0[side as usize]
    }

    pub fn side_of(self, node: NodeIndex) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| self.on(*side) == node)
    }

    /// Each side, with its node and the other.
    pub fn sides(self) -> [(Side, NodeIndex, NodeIndex); 2] {
        Side::BOTH.map(|side| (side, self.on(side), self.on(side.other())))
    }

    pub fn other(self, one: NodeIndex) -> NodeIndex {
        if self.0[0] == one { self.0[1] } else { self.0[0] }
    }
}
