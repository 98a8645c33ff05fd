//! Which owners a space's cursors, or a relay's cuts, are good for.
//!
//! A cursor has a position in each owner's log. That of an owner which is cut off from its peers stands still, so after
//! it has rejoined it would send again all that was given meanwhile.

use std::{collections::BTreeMap, time::Duration};

use instep_model::NodeIndex;

use crate::{Cut, Now, Position};

/// Positions in a co-owner's log are less than this out of date while the two are in touch.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// How much may come a second time for the sake of going back to an owner of choice.
const REPEATED_BYTES: u64 = 64 << 10;

/// The furthest position in one owner's log.
#[derive(Debug, Clone, Copy)]
struct Noted {
    position: Position,
    at: Now,
    /// How much had come by then.
    received: u64,
}

/// The furthest position that has been given for each owner.
#[derive(Debug, Default, Clone)]
pub struct Positions {
    noted: BTreeMap<NodeIndex, Noted>,
    received: u64,
}

impl Positions {
    /// Takes in so many `bytes` of changes, ahead of the cut that follows them.
    pub fn count(&mut self, bytes: u64) {
        self.received += bytes;
    }

    /// Takes in the `cut` of a frame.
    pub fn note(&mut self, cut: &Cut, owners: &[NodeIndex], now: Now) {
        for &new in cut.0.iter().filter(|position| owners.contains(&position.node)) {
            let old = self.noted.get(&new.node).map(|old| old.position);
            if old.is_none_or(|old| old.boot != new.boot || old.offset < new.offset) {
                self.noted.insert(new.node, Noted { position: new, at: now, received: self.received });
            }
        }
    }

    /// Takes in a stored `cut`, unless more is known, and says whether it did. Only the position of the owner that made
    /// it is sure to be fresh.
    pub fn recall(&mut self, cut: &Cut) -> bool {
        let maker = cut.0.first().filter(|_| self.noted.is_empty());
        self.noted.extend(maker.map(|&position| (position.node, Noted { position, at: Now::ZERO, received: 0 })));
        maker.is_some()
    }

    /// Whether an `owner` seems to have been out of touch with the one that has given the latest cuts.
    pub fn is_stale(&self, owner: NodeIndex) -> bool {
        let Some(latest) = self.noted.values().map(|it| it.at).max() else { return false };
        self.noted.get(&owner).is_none_or(|it| it.at + STALE_AFTER < latest)
    }

    /// Whether an `owner` would send little again. A burst can be long before any position is stale.
    pub fn are_good_for(&self, owner: NodeIndex) -> bool {
        let latest = self.noted.values().map(|it| it.received).max().unwrap_or_default();
        !self.is_stale(owner) && self.noted.get(&owner).is_none_or(|it| latest <= it.received + REPEATED_BYTES)
    }
}
