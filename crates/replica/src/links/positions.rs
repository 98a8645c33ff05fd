//! Which owners a space's cursors are good for.
//!
//! A cursor has a position in each owner's log. That of an owner which is cut off from its peers stands still, so after
//! it has rejoined it would send again all that the device was given meanwhile.

use std::{collections::BTreeMap, time::Duration};

use instep_model::NodeIndex;
use instep_wire::{Cut, Now, Position};

/// Positions in a co-owner's log are less than this out of date while the two are in touch.
const STALE_AFTER: Duration = Duration::from_secs(2);

/// The furthest position that has been given for each owner, and when.
#[derive(Debug, Default, Clone)]
pub(crate) struct Positions(BTreeMap<NodeIndex, (Position, Now)>);

impl Positions {
    /// Takes in the `cut` of a frame.
    pub fn note(&mut self, cut: &Cut, owners: &[NodeIndex], now: Now) {
        for new in cut.0.iter().filter(|position| owners.contains(&position.node)) {
            if self.0.get(&new.node).is_none_or(|(old, _)| old.boot != new.boot || old.offset < new.offset) {
                self.0.insert(new.node, (*new, now));
            }
        }
    }

    /// Takes in a stored `cut`, unless more is known, and says whether it did. Only the position of the owner that made
    /// it is sure to be fresh.
    pub fn recall(&mut self, cut: &Cut) -> bool {
        let maker = cut.0.first().filter(|_| self.0.is_empty());
        self.0.extend(maker.map(|position| (position.node, (*position, Now::ZERO))));
        maker.is_some()
    }

    pub fn is_stale(&self, owner: NodeIndex) -> bool {
        let Some(latest) = self.0.values().map(|(_, at)| *at).max() else { return false };
        self.0.get(&owner).is_none_or(|(_, at)| *at + STALE_AFTER < latest)
    }
}
