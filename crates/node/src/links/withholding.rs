//! What streams do about spaces that are copied: they leave them out meanwhile, and then go on where the copy ended.
//!
//! A link that withholds a space proves nothing about it. So it moves no cursor, and no third owner hears of it.

use std::collections::BTreeSet;

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{Now, Position};

use super::{Follower, LaneOf, Links};
use crate::{
    ledger::Ledger,
    log::Log,
    map::{Lane, Placement},
    protocol::Inventory,
    ready::Ready,
};

/// The spaces that a follower would get on a lane.
pub(crate) fn inventory(log: &Log, ledger: &Ledger, (follower, lane): LaneOf) -> Inventory {
    let is_on_lane = |space: &SpaceId| ledger.place(*space).lane(follower, ledger.me()) == Some(lane);
    let sized = |space| (space, log.store.types(space).map(|(_, summary)| summary.trees).sum());
    let spaces = log.spaces().into_iter().filter(is_on_lane).map(sized).collect();
    Inventory { spaces, end: ledger.position(log.synced()) }
}

impl Links {
    /// The streams on which this node gets a space.
    pub fn shippers_of(&self, me: NodeIndex, place: Placement) -> impl Iterator<Item = &Follower> + Clone {
        let lanes = place.old.into_iter().filter(move |peer| *peer != me);
        lanes.filter_map(move |peer| self.followers.get(&(peer, place.lane(me, peer)?)))
    }

    /// Notes where the spaces of a lane begin, from its first inventory.
    pub(super) fn note_inventory(&self, ledger: &mut Ledger, lane: LaneOf, inventory: &Inventory) {
        let floors = ledger.floors.entry(lane).or_default();
        if floors.others.is_none() {
            floors.others = Some(inventory.end);
            for (space, _) in &inventory.spaces {
                floors.spaces.entry(*space).or_default();
            }
        }
    }

    pub fn is_withholding(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// The spaces that a lane has to leave out.
    pub(super) fn withheld_on(&self, ledger: &Ledger, (peer, lane): LaneOf) -> BTreeSet<SpaceId> {
        let is_on_lane = |space: &SpaceId| ledger.place(*space).lane(ledger.me(), peer) == Some(lane);
        self.withheld.iter().copied().filter(is_on_lane).collect()
    }

    /// Begins again each stream that leaves out other spaces than it should, and forgets what it has shown.
    pub fn relink(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        for lane in self.followers.keys().copied().collect::<Vec<_>>() {
            let withheld = self.withheld_on(ledger, lane);
            let Some(follower) = self.followers.get(&lane).filter(|it| it.withheld != withheld) else { continue };
            let asked = follower.link.as_ref().filter(|link| !link.awaits_inventory).map(|link| link.conn);
            if let Some(conn) = asked {
                self.close(ready, conn, now);
            }
            self.followers.entry(lane).and_modify(|follower| follower.start_again(log, ledger, withheld, now));
        }
        self.changes.is_any = true;
    }

    /// How far a copy of a space that ends at `cut` covers the log of this node, and those of the other owners.
    pub fn covered_by_copy(&self, ledger: &Ledger, space: SpaceId, cut: Offset) -> Vec<Position> {
        let place = ledger.place(space);
        let others = self.covers(cut).filter(|position| place.lane(ledger.me(), position.node) == Some(Lane::Kept));
        std::iter::once(ledger.position(cut)).chain(others).collect()
    }
}
