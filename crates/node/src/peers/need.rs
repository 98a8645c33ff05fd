//! Which of this node's records one follower needs.

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::BootId;

use crate::{
    layout::{Lane, Placements},
    ledger::Ledger,
    message::Follow,
    shared::Shared,
};

#[derive(Debug, Clone)]
pub(crate) struct Need {
    pub follower: NodeIndex,
    /// The follower's boot. It has all that came from it.
    pub boot: BootId,
    pub lane: Lane,
    /// How far the spaces that it copied from each source cover this log.
    copied: Vec<(NodeIndex, Offset)>,
}

impl Need {
    pub fn new(shared: &Shared, follower: NodeIndex, follow: &Follow) -> Self {
        let copied = follow.copied.iter().filter_map(|(source, upto)| Some((*source, shared.resolve(upto)?)));
        Self { follower, boot: follow.boot, lane: follow.lane, copied: copied.collect() }
    }

    /// Where the follower's need of a space begins, if the space is on this lane.
    pub fn floor(&self, ledger: &Ledger, places: &mut Placements, space: SpaceId) -> Option<Offset> {
        let (place, me) = (places.of(&ledger.layout, space), ledger.index);
        if place.lane(self.follower, me) != Some(self.lane) {
            return None;
        }
        let mut floor = ledger.dropped.get(&space).copied().unwrap_or(0);
        if self.lane == Lane::Moving && place.is_gained_by(me) {
            floor = floor.max(ledger.sealed_at);
        }
        if self.lane == Lane::Moving && place.is_gained_by(self.follower) {
            let copied = self.copied.iter().find(|(source, _)| *source == place.source());
            floor = floor.max(copied.map_or(0, |(_, upto)| *upto));
        }
        Some(floor)
    }
}
