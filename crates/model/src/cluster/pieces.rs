//! A table taken apart into pieces that can change owners one by one, and put together again.

use std::collections::BTreeMap;

use super::{ClusterMap, Group, GroupIndex, NodeIndex, OWNERS, SpacePin, SpaceRange};
use crate::SpaceId;

/// The width of all ranges together.
pub const ALL: u64 = 1 << u32::BITS;

pub type Owners = [NodeIndex; OWNERS];

/// Spaces that have the same owners and home.
#[derive(Clone, Copy)]
pub struct Piece {
    pub spaces: Spaces,
    pub owners: Owners,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spaces {
    Range { from: u64, width: u64 },
    Pin(SpaceId),
}

impl Piece {
    pub fn width(&self) -> u64 {
        if let Spaces::Range { width, .. } = self.spaces { width } else { 0 }
    }

    /// Keeps the first `kept` of its width, and gives the rest, if that leaves something on both sides.
    pub fn split_off(&mut self, kept: u64) -> Option<Self> {
        let Spaces::Range { from, width } = self.spaces else { return None };
        let rest = width.checked_sub(kept).filter(|rest| *rest > 0 && kept > 0)?;
        self.spaces = Spaces::Range { from, width: kept };
        Some(Self { spaces: Spaces::Range { from: from + kept, width: rest }, owners: self.owners })
    }
}

pub fn with_seat_given(owners: Owners, from: NodeIndex, to: NodeIndex) -> Owners {
    owners.map(|owner| if owner == from { to } else { owner })
}

pub fn as_set(mut owners: Owners) -> Owners {
    owners.sort_unstable();
    owners
}

/// The `new` owners that are not among the `old`.
pub fn newcomers(old: Owners, new: Owners) -> impl Iterator<Item = NodeIndex> {
    new.into_iter().filter(move |owner| !old.contains(owner))
}

impl ClusterMap {
    pub(super) fn pieces(&self) -> impl Iterator<Item = Piece> {
        let piece = |spaces, group: GroupIndex| Piece { spaces, owners: self.groups[usize::from(group)].owners };
        let ends = self.ranges.iter().skip(1).map(|next| u64::from(next.from)).chain([ALL]);
        let ranges = self.ranges.iter().zip(ends).filter_map(move |(range, end)| {
            let from = u64::from(range.from);
            Some(piece(Spaces::Range { from, width: end - from }, range.group?))
        });
        ranges.chain(self.pins.iter().map(move |pin| piece(Spaces::Pin(pin.space), pin.group)))
    }

    /// Replaces all of the table but the ranges that have no group.
    pub(super) fn write_table(&mut self, mut pieces: Vec<Piece>) {
        let epochs = BTreeMap::from_iter(self.groups.drain(..).map(|group| (as_set(group.owners), group.epoch)));
        self.ranges.retain(|range| range.group.is_none());
        self.pins.clear();
        pieces.sort_by_key(|piece| piece.spaces);
        let mut numbers = BTreeMap::new();
        for Piece { spaces, owners } in pieces {
            let group = *numbers.entry(owners).or_insert_with(|| {
                self.groups.push(Group { owners, epoch: epochs.get(&as_set(owners)).copied().unwrap_or(self.version) });
                (self.groups.len() - 1) as GroupIndex
            });
            match spaces {
                Spaces::Range { from, .. } => self.ranges.push(SpaceRange { from: from as u32, group: Some(group) }),
                Spaces::Pin(space) => self.pins.push(SpacePin { space, group }),
            }
        }
        self.ranges.sort_by_key(|range| range.from);
        self.ranges.dedup_by_key(|range| range.group);
    }
}
