//! When a device may call a refusal final.
//!
//! A node speaks only for the offer that it answers: an absent owner may have logged another. But an unsaved change leaves
//! its device in offers alone. So no node has it if the device knows of every offer, and each was turned down unlogged.

/// The offers of one change that a node may have logged, or may yet.
///
/// It is never stored. A folder may be a copy whose original has gone on offering, so only the process that has made the
/// change knows that it has seen every offer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OpenOffers(Option<u32>);

impl OpenOffers {
    /// For a change that this process has just made.
    pub const NONE: Self = Self(Some(0));
    /// For one that was read from the disk, or has gone out in a way that can get it more verdicts than it has offers.
    pub const UNKNOWN: Self = Self(None);

    /// Counts an offer that gets at most one verdict.
    pub fn note_offer(&mut self) {
        self.0 = self.0.and_then(|open| open.checked_add(1));
    }

    /// Counts a verdict that a node gives only to an offer that it has not logged.
    pub fn note_turned_down(&mut self) {
        self.0 = self.0.and_then(|open| open.checked_sub(1));
    }

    /// Whether no node has logged the change, and none will unless it is offered again.
    pub fn is_refusal_final(self) -> bool {
        self == Self::NONE
    }
}
