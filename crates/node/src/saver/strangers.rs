//! The connections that give way to a newcomer when the node is full. Any key may connect, so only a member's keeps its place.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use instep_feed::Ports;
use instep_model::DeviceId;
use instep_wire::{ConnId, Now};

/// A device has this long to be let into a space. Otherwise the members of a crowd would put each other out.
const GRACE: Duration = Duration::from_secs(5);

pub(super) struct Strangers {
    /// Their devices have been refused as no members.
    pub refused: BTreeSet<ConnId>,
    /// All that have not been looked at yet, with when they came.
    untried: BTreeMap<ConnId, (DeviceId, Now)>,
    ports: Arc<Ports>,
}

impl Strangers {
    pub fn new(ports: Arc<Ports>) -> Self {
        Self { refused: BTreeSet::new(), untried: BTreeMap::new(), ports }
    }

    pub fn note_newcomer(&mut self, conn: ConnId, device: DeviceId, now: Now) {
        self.untried.insert(conn, (device, now));
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.refused.remove(&conn);
        self.untried.remove(&conn);
    }

    /// The oldest that has been refused, or else the oldest whose key has not been let into any space.
    pub fn take_oldest(&mut self, now: Now) -> Option<ConnId> {
        self.refused.pop_first().or_else(|| {
            loop {
                let oldest = self.untried.first_entry().filter(|oldest| oldest.get().1 + GRACE <= now)?;
                let (conn, (device, _)) = oldest.remove_entry();
                if !self.ports.knows(&device) {
                    return Some(conn);
                }
            }
        })
    }
}
