//! The chain of a node's starts, which gives positions in its log their meaning.

use instep_store::Offset;
use instep_wire::{BootId, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A position from a boot older than this many is no longer understood, which costs its holder a fresh start.
pub(super) const BOOTS: usize = 256;

/// The starts of this disk's node, oldest first, each with the length that the log had then.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Boots(pub(super) Vec<(BootId, Offset)>);

impl Boots {
    /// The id is never 0, which in the log marks a change that came from a device.
    pub fn begin(&mut self, random: u64, log_end: Offset) {
        self.0.drain(..self.0.len().saturating_sub(BOOTS - 1));
        self.0.push((BootId(random.max(1)), log_end));
    }

    /// Begins a boot without a restart. Peers do not send a node what they had from its current boot, so it takes a new
    /// one whenever it needs any of that again.
    pub fn renew(&mut self, log_end: Offset) {
        self.begin(xxh3_64(&self.current().0.to_le_bytes()), log_end);
    }

    /// Forgets the earlier boots if none of their log is left. Their cursors would have devices sent all from its start,
    /// and a device with no cursor compares instead.
    pub fn forget_emptied(&mut self) {
        if self.0.last().is_some_and(|(_, log_end)| *log_end == 0) {
            self.0.drain(..self.0.len() - 1);
        }
    }

    pub fn current(&self) -> BootId {
        self.0.last().map(|(boot, _)| *boot).unwrap_or_default()
    }

    /// The length that the log had when the current boot began.
    pub fn began_at(&self) -> Offset {
        self.0.last().map_or(0, |(_, start)| *start)
    }

    /// Each boot, with how much of its log is still the start of this one.
    pub fn extents(&self) -> impl Iterator<Item = (BootId, Offset)> {
        let extent = |at: usize| self.0[at + 1..].iter().map(|(_, start)| *start).min().unwrap_or(Offset::MAX);
        self.0.iter().enumerate().map(move |(at, (boot, _))| (*boot, extent(at)))
    }

    /// How much of the log that `position` stands for is still the start of this log, if its boot is in the chain.
    pub fn resolve(&self, position: &Position, log_end: Offset) -> Option<Offset> {
        let later = &self.0[self.0.iter().rposition(|(boot, _)| *boot == position.boot)? + 1..];
        Some(later.iter().fold(position.offset.min(log_end), |offset, (_, start)| offset.min(*start)))
    }
}
