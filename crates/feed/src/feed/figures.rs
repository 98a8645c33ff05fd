//! The feed's figures.

use std::collections::BTreeMap;

use instep_model::{Selection, SpaceId};
use instep_wire::{Channel, ConnId};

use super::state::Feed;
use crate::stats::{Stats, Totals};

impl Feed {
    /// How many subscriptions each space has, those of relays included.
    pub fn subscriptions(&self) -> BTreeMap<SpaceId, usize> {
        let mut counts = self.streams.counts();
        for space in self.relays.supplied() {
            *counts.entry(space).or_default() += 1;
        }
        counts
    }

    /// What each of the devices that are served in a space selects.
    pub fn selections(&self, space: SpaceId) -> Vec<&Selection> {
        let sessions = self.connections.values().flat_map(|connection| connection.sessions.values());
        sessions.filter(|it| it.space() == space && it.following().is_some()).map(|it| it.selection()).collect()
    }

    /// The bytes of feeds, pages and large payloads that the devices of each space have been sent.
    pub fn sent_by_space(&self) -> &BTreeMap<SpaceId, u64> {
        &self.sent_by_space
    }

    /// Whether a subscription is open.
    pub fn has_subscription(&self, conn: ConnId, channel: Channel) -> bool {
        self.connections.get(&conn).is_some_and(|connection| connection.sessions.contains_key(&channel))
    }

    /// The current figures.
    pub fn stats(&self) -> Stats {
        let (mut subscriptions, mut catching_up, mut widening) = (0, 0, 0);
        for connection in self.connections.values() {
            subscriptions += connection.sessions.len();
            catching_up += connection.sessions.values().filter(|session| session.is_behind()).count();
            widening += usize::from(connection.is_widening(self.now));
        }
        let Self { spaces, runs, desk, .. } = self;
        let Totals { sent_bytes, turns, visiting_turns, .. } = self.totals;
        Stats {
            connections: self.connections.len(),
            subscriptions,
            in_rings: self.rings.seats(),
            catching_up,
            relayed_spaces: self.relays.relayed_spaces(),
            supplied_relays: self.relays.supplied().count(),
            widening,
            memory_bytes: spaces.memory_bytes
                + runs.memory_bytes()
                + runs.stored.memory_bytes()
                + desk.memory_bytes()
                + self.ports.held_bytes(),
            disk_cache_bytes: runs.stored.disk_bytes(),
            totals: Totals {
                stored: runs.stored.totals(),
                sent_bytes,
                turns,
                visiting_turns,
                runs_encoded: runs.made_in_jobs,
                ..desk.totals
            },
        }
    }
}
