//! All that a node does for pools.

use std::collections::BTreeMap;

use instep_model::{NodeIndex, SpaceId};
use instep_wire::Now;

use super::{
    load::{Starvation, Strain},
    mirror::Mirror,
    note::Outbox,
    pool::Pool,
    supply::Supply,
};

/// All that a node does for pools, as an owner and as a relay.
#[derive(Debug, Default)]
pub(crate) struct Relays {
    pub pools: BTreeMap<SpaceId, Pool>,
    pub supplies: BTreeMap<(SpaceId, NodeIndex), Supply>,
    pub mirrors: BTreeMap<SpaceId, Mirror>,
    pub outbox: Outbox,
    /// How many devices each space had here at the last measurement.
    pub measured_devices: BTreeMap<SpaceId, u64>,
    /// How many devices have subscribed to each space since the last measurement.
    pub arrivals: BTreeMap<SpaceId, u32>,
    /// The subscriptions that stay until their digests match, and some that no longer do.
    pub far_devices: Vec<(instep_wire::ConnId, instep_wire::Channel)>,
    /// When the feed first looked at its timers.
    pub started_at: Option<Now>,
    /// When the loads are next reported.
    pub report_at: Now,
    pub strain: Strain,
    pub starvation: Starvation,
    /// What all spaces took at the last measurement.
    pub bytes_per_s: u64,
}

impl Relays {
    /// The hold on a space that this node relays.
    pub fn get(&self, space: SpaceId) -> Option<&Mirror> {
        self.mirrors.get(&space)
    }

    pub fn relayed_spaces(&self) -> usize {
        self.mirrors.len()
    }

    /// The space of each stream to a relay.
    pub fn supplied(&self) -> impl Iterator<Item = SpaceId> {
        self.supplies.keys().map(|(space, _)| *space)
    }

    /// Any one of the streams of `space`.
    pub fn any_supply(&self, space: SpaceId) -> Option<&Supply> {
        self.supplies.range((space, 0)..=(space, NodeIndex::MAX)).map(|(_, supply)| supply).next()
    }

    pub fn next_wake(&self) -> Option<Now> {
        let wake = self.starvation.probe_at().map_or(self.report_at, |at| at.min(self.report_at));
        (self.pools.len() + self.supplies.len() + self.mirrors.len() > 0).then_some(wake)
    }

    /// Takes in that the feed has been woken. Only a node of a pool finds out how promptly.
    pub fn probe(&mut self, now: Now) {
        if self.pools.is_empty() {
            self.starvation = Starvation::default();
        } else {
            self.starvation.probe(now);
        }
    }

    pub fn wants_visit(&self) -> bool {
        !self.outbox.is_empty() || self.supplies.values().any(Supply::has_work)
    }

    /// This node has been shown a change of `space`. Says whether it relays that, which it then stops doing.
    pub fn ends_for_holding(&mut self, space: SpaceId) -> bool {
        self.mirrors.get_mut(&space).map(|mirror| mirror.is_over = true).is_some()
    }
}
