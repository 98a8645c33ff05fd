//! What streams do about spaces that are copied: they leave them out meanwhile, and then go on where the copy ended.
//!
//! A link that withholds a space proves nothing about it. So it moves no cursor, and no third owner hears of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::{NodeIndex, SpaceId};
use instep_store::{Offset, Store};
use instep_wire::Position;
use serde::{Deserialize, Serialize};

use super::{Follower, LaneOf, Peers};
use crate::{
    layout::{Lane, Placement},
    message::Inventory,
    shared::Shared,
};

/// The most landmarks that are kept of one copy, so that its entry in the metadata stays below a mebibyte.
const LANDMARKS: usize = 32 << 10;

/// Where each space begins for a follower, on a lane whose cursor does not tell yet.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// How far the follower has each of these. `None` is the start of the log.
    pub spaces: BTreeMap<SpaceId, Option<Position>>,
    /// Up to here the shipper's log has no other space of the lane.
    pub others: Option<Position>,
}

/// A copy in the own log. It is also kept in the index's metadata, or a restart would ship all of it back.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Spliced {
    pub extent: Range<Offset>,
    pub spaces: Vec<SpaceId>,
    /// All of it lies before this in its giver's log.
    pub origin: Option<Position>,
    landmarks: Vec<(Offset, Offset)>,
}

impl Spliced {
    pub fn new(extent: Range<Offset>, landmarks: Vec<(Offset, Offset)>, covers: &[(SpaceId, Vec<Position>)]) -> Self {
        let origin = covers.iter().filter_map(|(_, covers)| covers.first().copied()).max_by_key(|own| own.offset);
        let every = landmarks.len().div_ceil(LANDMARKS).max(1);
        let landmarks = landmarks.into_iter().rev().step_by(every).rev().collect();
        Self { extent, spaces: covers.iter().map(|(space, _)| *space).collect(), origin, landmarks }
    }

    fn key(extent: &Range<Offset>) -> Vec<u8> {
        [&b"copied"[..], &extent.start.to_be_bytes()].concat()
    }

    /// The copies in a store's log, in order. One whose entry is lost only costs its followers repeats.
    pub fn load_all(store: &Store) -> Vec<Self> {
        let load = |extent: Range<Offset>| {
            let copy: Self = instep_wire::decode(&store.meta(&Self::key(&extent)).ok()??).ok()?;
            (copy.extent == extent).then_some(copy)
        };
        std::iter::successors(store.extent_from(0), |last| store.extent_from(last.end)).filter_map(load).collect()
    }

    fn save(&self, store: &mut Store) {
        let outcome =
            store.put_meta(&Self::key(&self.extent), &instep_wire::encode(self)).and_then(|()| store.commit());
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot note where a copy has come from");
            store.rollback();
        }
    }

    /// How much of it somebody has who has read the giver's log as far as `read`.
    pub fn covered_by(&self, read: &Position) -> Offset {
        match self.origin.filter(|origin| origin.boot == read.boot) {
            Some(origin) if read.offset >= origin.offset => self.extent.end,
            Some(_) => {
                let passed = &self.landmarks[..self.landmarks.partition_point(|(there, _)| *there <= read.offset)];
                passed.last().map_or(self.extent.start, |(_, here)| *here)
            }
            None => self.extent.start,
        }
    }
}

/// The spaces that a follower would get on a lane.
pub(super) fn inventory(shared: &Shared, (follower, lane): LaneOf) -> Inventory {
    let is_on_lane = |space: &SpaceId| shared.peek_place(*space).lane(follower, shared.me()) == Some(lane);
    let sized = |space| (space, shared.log.store.types(space).map(|(_, summary)| summary.trees).sum());
    let spaces = shared.log.spaces().into_iter().filter(is_on_lane).map(sized).collect();
    Inventory { spaces, end: shared.position(shared.log.synced()) }
}

impl Peers {
    /// The streams on which this node gets a space.
    pub fn shippers_of(&self, me: NodeIndex, place: Placement) -> impl Iterator<Item = &Follower> + Clone {
        let lanes = place.old.into_iter().filter(move |peer| *peer != me);
        lanes.filter_map(move |peer| self.followers.get(&(peer, place.lane(me, peer)?)))
    }

    /// Notes where the spaces of a lane begin, from its first inventory.
    pub(super) fn note_inventory(&self, shared: &mut Shared, lane: LaneOf, inventory: &Inventory) {
        let floors = shared.ledger.floors.entry(lane).or_default();
        if floors.others.is_none() {
            floors.others = Some(inventory.end);
            inventory.spaces.iter().for_each(|(space, _)| _ = floors.spaces.entry(*space).or_default());
        }
    }

    /// Has the streams leave out a space that the node has nothing of. Call [`Peers::relink`] before they bring more.
    pub fn withhold(&mut self, shared: &Shared, space: SpaceId) {
        if self.withheld.insert(space) {
            self.votes.put_off(shared.me(), &shared.peek_place(space));
        }
    }

    pub fn stop_withholding(&mut self, shared: &mut Shared, spaces: &[SpaceId]) {
        spaces.iter().for_each(|space| _ = self.withheld.remove(space));
        self.relink(shared);
    }

    pub fn is_withholding(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// The spaces that a lane has to leave out.
    pub(super) fn withheld_on(&self, shared: &Shared, (peer, lane): LaneOf) -> BTreeSet<SpaceId> {
        let is_on_lane = |space: &SpaceId| shared.peek_place(*space).lane(shared.me(), peer) == Some(lane);
        self.withheld.iter().copied().filter(is_on_lane).collect()
    }

    /// Begins again each stream that leaves out other spaces than it should, and forgets what it has shown.
    pub fn relink(&mut self, shared: &mut Shared) {
        for lane in self.followers.keys().copied().collect::<Vec<_>>() {
            let withheld = self.withheld_on(shared, lane);
            let Some(follower) = self.followers.get(&lane).filter(|it| it.withheld != withheld) else { continue };
            let asked = follower.link.as_ref().filter(|link| !link.awaits_inventory).map(|link| link.conn);
            asked.into_iter().for_each(|conn| self.close(shared, conn));
            self.followers.entry(lane).and_modify(|follower| follower.start_again(shared, withheld));
        }
        self.has_news = true;
        self.update_standing(shared);
    }

    /// How far a copy of a space that ends at `cut` covers the log of this node, and those of the other owners.
    pub fn covered_by_copy(&self, shared: &Shared, space: SpaceId, cut: Offset) -> Vec<Position> {
        let place = shared.peek_place(space);
        let others = self.covers(cut).filter(|position| place.lane(shared.me(), position.node) == Some(Lane::Kept));
        std::iter::once(shared.position(cut)).chain(others).collect()
    }

    /// Notes a copy that has been installed, and how far it `covers` each owner's log.
    pub fn copied(&mut self, shared: &mut Shared, copy: Spliced, covers: &[(SpaceId, Vec<Position>)]) {
        for (space, position) in covers.iter().flat_map(|(space, all)| all.iter().map(move |it| (*space, *it))) {
            if let Some(lane) =
                shared.place(space).lane(shared.me(), position.node).filter(|_| position.node != shared.me())
            {
                shared.ledger.floors.entry((position.node, lane)).or_default().spaces.insert(space, Some(position));
            }
        }
        copy.save(&mut shared.log.store);
        shared.log.spliced.push(copy);
    }
}
