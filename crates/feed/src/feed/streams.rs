//! Each space's sessions that have a stream, so that work for one space does not go through those of all others.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::SpaceId;
use instep_wire::{Channel, ConnId};

#[derive(Debug, Default)]
pub(crate) struct StreamsBySpace(BTreeMap<SpaceId, BTreeSet<(ConnId, Channel)>>);

impl StreamsBySpace {
    pub fn add(&mut self, space: SpaceId, conn: ConnId, channel: Channel) {
        self.0.entry(space).or_default().insert((conn, channel));
    }

    pub fn remove(&mut self, space: SpaceId, conn: ConnId, channel: Channel) {
        if self.0.get_mut(&space).is_some_and(|streams| streams.remove(&(conn, channel)) && streams.is_empty()) {
            self.0.remove(&space);
        }
    }

    /// Those of the newest connections come first.
    pub fn of(&self, space: SpaceId) -> impl Iterator<Item = (ConnId, Channel)> {
        self.0.get(&space).into_iter().flat_map(|streams| streams.iter().rev().copied())
    }

    pub fn count(&self, space: SpaceId) -> usize {
        self.0.get(&space).map_or(0, BTreeSet::len)
    }

    pub fn counts(&self) -> BTreeMap<SpaceId, usize> {
        self.0.iter().map(|(space, streams)| (*space, streams.len())).collect()
    }
}
