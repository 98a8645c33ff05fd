//! All of a box's spaces, as the feed sees them.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use bytes::Bytes;
use instep_feed::{Cuts, Recorder, Source, Standing};
use instep_model::{DeviceId, Members, NodeIndex, Permit, Selection, SpaceId, TypeName};
use instep_payload::Files;
use instep_store::{Offset, Store};
use instep_wire::{Challenge, Channel, ConnId, Cut, End, Now, PayloadKey, PayloadMessage, PayloadPart, RequestId};

use crate::{carriage::Mode, copy::Means, served::Served, space::Space};

/// A barrier waits this long for an owner, and not at all while the box is behind. The device then gets what the
/// box has. Only an owner's answer tells it that this is fresh.
const UPLINK_PATIENCE: Duration = Duration::from_millis(1500);
/// A device waits this long for the box to fetch a space or a type that it lacks, and is then sent to an owner.
const FILLING_PATIENCE: Duration = Duration::from_secs(4);
/// A barrier is named by when it was asked for, in microseconds. Those that wait for content have this bit too, and so come last.
const FOR_CONTENT: u64 = 1 << 63;
/// Anybody on the site's network can name a space. The box tries only so many at a time that have yet to let it in.
const MOST_UNTRIED: usize = 64;

#[derive(Debug)]
pub(crate) struct Spaces {
    pub all: BTreeMap<SpaceId, Space>,
    pub means: Means,
    pub payloads: Files,
    pub now: Now,
    /// By then every barrier is decided.
    pub barriers_end_at: Option<Now>,
}

impl Spaces {
    fn served(&self, space: SpaceId) -> Option<&Served> {
        self.all.get(&space)?.open_store()
    }

    fn name_barrier(&mut self, patience: Duration) -> u64 {
        self.barriers_end_at = self.barriers_end_at.max(Some(self.now + patience));
        self.now.as_micros() as u64
    }
}

impl Source for Spaces {
    fn store(&self, space: SpaceId) -> Result<&Store, End> {
        self.served(space).map(|served| &served.store).ok_or(End::Unavailable)
    }

    fn last_changes(&self, space: SpaceId) -> Vec<(TypeName, Offset)> {
        self.served(space).map(Served::last_changes).unwrap_or_default()
    }

    /// No node has this number.
    fn me(&self) -> NodeIndex {
        NodeIndex::MAX
    }

    fn recorder(&mut self) -> &mut Recorder {
        &mut self.means.recorder
    }

    fn is_closed_to(&mut self, _: SpaceId, _: &DeviceId) -> bool {
        false
    }

    fn barrier(&mut self, space: SpaceId) -> u64 {
        if let Some(space) = self.all.get_mut(&space) {
            space.inquiries.ask_barrier(self.now);
        }
        self.name_barrier(UPLINK_PATIENCE)
    }

    fn standing(&mut self, space: SpaceId, barrier: Option<u64>) -> Standing {
        let Some(space) = self.all.get(&space).filter(|space| !space.is_denied()) else {
            return Standing::Ended(End::Unavailable);
        };
        let is_waiting = barrier.is_some_and(|barrier| {
            let at = Duration::from_micros(barrier & !FOR_CONTENT);
            let awaits_content = barrier & FOR_CONTENT != 0 && !space.is_filled() && self.now < at + FILLING_PATIENCE;
            awaits_content
                || space.is_in_step(self.now) && !space.inquiries.has_passed(at) && self.now < at + UPLINK_PATIENCE
        });
        match space.open_store() {
            _ if is_waiting => Standing::Waiting,
            Some(_) => Standing::Ready,
            None => Standing::Ended(End::Unavailable),
        }
    }

    fn current_at(&self, space: SpaceId) -> Option<Now> {
        Some(self.all.get(&space).map_or(Now::ZERO, |space| space.inquiries.current_at()))
    }

    fn carry(&mut self, id: SpaceId, device: DeviceId, selection: &Selection) -> Option<u64> {
        if self.all.get(&id).is_some_and(|space| space.withholds(&device, selection)) {
            return Some(self.barrier(id));
        } else if self.all.get(&id).is_some_and(|space| space.carries(selection)) {
            return None;
        }
        let may_try = self.all.values().filter(|space| space.members().is_none()).count() < MOST_UNTRIED;
        match self.all.entry(id) {
            // Its barrier passes like any other, and the device is then sent to an owner.
            Entry::Occupied(space) if space.get().refuses(selection) => return Some(self.barrier(id)),
            Entry::Occupied(space) => space.into_mut().wish(device, selection),
            Entry::Vacant(place) if may_try => place.insert(Space::open(id, &mut self.means)).wish(device, selection),
            Entry::Vacant(_) => {}
        }
        self.barrier(id);
        Some(FOR_CONTENT | self.name_barrier(FILLING_PATIENCE))
    }

    fn has_content(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.served(space).is_some_and(|served| served.carriage().mode(ty) == Mode::Carried)
    }

    fn cuts(&self, space: SpaceId) -> Cuts<'_> {
        Cuts::Relayed(self.served(space).and_then(Served::cut))
    }

    fn pass_on_challenge(&mut self, space: SpaceId, asker: (ConnId, Channel, RequestId), challenge: Challenge) {
        if let Some(space) = self.all.get_mut(&space) {
            space.inquiries.add(asker, challenge);
        }
    }

    fn permit(&mut self, space: SpaceId, device: &DeviceId) -> Result<Option<Permit>, End> {
        Ok(self.all.get(&space).and_then(Space::members).ok_or(End::Unavailable)?.permit(device))
    }

    fn members(&mut self, space: SpaceId, devices: Option<&[DeviceId]>) -> Option<Members> {
        let members = self.all.get(&space)?.members()?;
        Some(devices.map_or_else(|| members.clone(), |devices| members.excerpt(devices)))
    }

    fn frontier(&self, space: SpaceId) -> Offset {
        self.served(space).map_or(0, Served::frontier)
    }

    /// An offset between two cuts stands for no place in the owners' logs.
    fn cut(&self, space: SpaceId, offset: Offset) -> Cut {
        let served = self.served(space).filter(|served| served.frontier() == offset);
        served.and_then(Served::cut).map(|cut| cut.seal().cut.clone()).unwrap_or_default()
    }

    fn locate(&self, space: SpaceId, cursor: &Cut) -> Option<Offset> {
        self.served(space).filter(|_| !cursor.0.is_empty()).map(|served| served.marks.locate(cursor))
    }

    fn age_at(&self, space: SpaceId, offset: Offset) -> Duration {
        let served = self.served(space).and_then(|served| Some((served, served.last_cut()?.seal().time_ms)));
        let age_ms = |(served, last_ms): (&Served, u64)| last_ms.saturating_sub(served.marks.time_ms_at(offset));
        Duration::from_millis(served.map_or(0, age_ms))
    }

    fn payload_part(&mut self, key: &PayloadKey, part: PayloadPart) -> Option<Bytes> {
        self.served(key.space)?;
        match self.payloads.serve(0, key, part) {
            PayloadMessage::Part { bytes, .. } => Some(bytes),
            _ => None,
        }
    }
}
