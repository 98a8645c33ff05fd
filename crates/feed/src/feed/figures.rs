//! The feed's figures.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;

use super::state::Feed;
use crate::{
    connection::Connection,
    stats::{Stats, Totals},
};

/// A device counts as widening for this long after a page.
const WIDENING: Duration = Duration::from_secs(3);

impl Feed {
    /// How many subscriptions each space has, those of relays included.
    pub fn subscriptions(&self) -> BTreeMap<SpaceId, usize> {
        let mut counts = self.device_counts();
        self.relays.supplied().for_each(|space| *counts.entry(space).or_default() += 1);
        counts
    }

    pub(crate) fn device_counts(&self) -> BTreeMap<SpaceId, usize> {
        let mut counts = BTreeMap::new();
        for session in self.connections.values().flat_map(|connection| connection.sessions.values()) {
            *counts.entry(session.space).or_default() += 1;
        }
        counts
    }

    /// The current figures.
    pub fn stats(&self) -> Stats {
        let sessions = || self.connections.values().flat_map(|connection| connection.sessions.values());
        let is_widening = |connection: &&Connection| connection.paged_at.is_some_and(|time| self.now < time + WIDENING);
        let Self { spaces, runs, desk, .. } = self;
        let Totals { sent_bytes, turns, visiting_turns, histories_rebuilt, .. } = self.totals;
        Stats {
            connections: self.connections.len(),
            subscriptions: sessions().count(),
            in_rings: self.rings.seats(),
            catching_up: sessions().filter(|session| session.behind).count(),
            relayed_spaces: self.relays.relayed_spaces(),
            widening: self.connections.values().filter(is_widening).count(),
            memory_bytes: spaces.memory_bytes
                + desk.pages.memory_bytes
                + runs.memory_bytes
                + desk.request_bytes
                + self.ports.held_bytes(),
            totals: Totals {
                sent_bytes,
                turns,
                visiting_turns,
                histories_rebuilt,
                runs_encoded: runs.made_in_jobs,
                ..desk.totals
            },
        }
    }
}
