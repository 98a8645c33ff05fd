//! Where a space's truth comes from. Sessions, rings and connections see only an [`Origin`], and never a store.
//!
//! There are two: the node's own store, and the owner that the node relays. Offsets are each origin's own.

mod owned;
mod relayed;

use std::sync::Arc;

use bytes::Bytes;
use instep_compare::{Question, Snapshot};
use instep_model::{ChangeId, DeviceId, Permit, Selection, SpaceId, TreeId, TypeName};
use instep_store::{Offset, StoredChange};
use instep_wire::{Cursor, Cut, End, Now, PayloadKey, PayloadPart, Signer, ToDevice};

use self::{owned::Owned, relayed::Relayed};
use crate::{
    failure::{Failure, Stop},
    permit::Guarded,
    relay::{Forwarded, Relays},
    requests::Read,
    seam::{Source, Standing},
    space::{Mark, Space},
};

/// What serving one space needs besides its histories.
pub(crate) trait Origin {
    /// Starts or joins a read barrier, and names it.
    fn barrier(&mut self) -> u64;

    /// Whether the space may be served, and if a `barrier` is named, whether that has passed.
    fn standing(&mut self, barrier: Option<u64>) -> Standing;

    /// As of when it is known to have all that was saved. `None` if it never lacks anything.
    fn current_at(&self) -> Option<Now>;

    /// That of a member.
    fn permit(&mut self, device: &DeviceId) -> Result<Option<Permit>, End>;

    /// Whether any grant has ever named the `device`, as far as can be told now.
    fn has_granted(&mut self, device: &DeviceId) -> bool;

    /// The types with which the space's histories begin, the members first, each with where its last change ends.
    fn last_changes(&self) -> Vec<(TypeName, Offset)>;

    /// [`Source::carry`].
    fn carry(&mut self, device: DeviceId, selection: &Selection) -> Option<u64>;

    /// Sees to it that the newest cut has all that devices may be shown.
    fn update_cuts(&self, space: &mut Space, now: Now) -> Result<(), End>;

    /// [`Source::signer`], if the cuts are its own.
    fn signer(&self) -> Option<(Signer<'_>, u64)> {
        None
    }

    /// Whether it is one of the [`Source::sites`], if there is a gate here.
    fn is_site(&mut self, _device: &DeviceId) -> bool {
        false
    }

    /// Where an `offset` lies in the owners' logs, as far as the origin knows by itself.
    fn positions(&self, offset: Offset) -> Cut;

    /// The offset that a device's cursor stands for, if that says anything of how far the device has got.
    fn locate(&self, cursor: &Cut) -> Option<Offset>;

    /// Sends a device to an owner, unless it can compare, and place devices by their samples, itself.
    fn refer_to_owner(&mut self, device: DeviceId) -> Result<(), End>;

    /// Whether a type's index is here, and has at least so many trees.
    fn has_trees(&self, ty: &TypeName, least: u64) -> bool;

    /// Whether a cutoff has deleted this period.
    fn has_expired(&self, ty: &TypeName) -> Result<bool, End>;

    /// A type's index as it is now, for the later steps of a comparison.
    fn snapshot(&self, ty: &TypeName) -> Result<Snapshot, End>;

    /// One step of a comparison with a type's index as it is now.
    fn question(&self, ty: &TypeName, ask: Bytes) -> Result<Question, Failure>;

    /// The answer to a member's question about `devices`.
    fn members(&mut self, asker: DeviceId, devices: &[DeviceId]) -> Result<ToDevice, End>;

    /// The answer to a member's question about the places of changes.
    fn places(
        &mut self,
        asker: DeviceId,
        ty: &TypeName,
        trees: &[(TreeId, Vec<ChangeId>)],
    ) -> Result<Vec<Option<Offset>>, End>;

    /// A change whose entry in the history has only where it `start`s.
    fn read_change(&self, ty: &TypeName, tree: TreeId, start: Offset) -> Option<StoredChange>;

    /// Says who answers a pull or a look-up, which a device has made in this `request`.
    fn read(&mut self, request: Forwarded, read: Read) -> Reader;

    /// Whether it has found that no owner has a large payload.
    fn has_lost(&self, key: &PayloadKey) -> bool;

    /// The answer to a `request` for a part of a large payload, unless that comes later.
    fn payload_part(&mut self, request: Forwarded, key: PayloadKey, part: PayloadPart) -> Option<Guarded>;
}

/// Who answers a pull or a look-up.
#[derive(Debug)]
pub(crate) enum Reader {
    /// A job on this node, which has yet to be given it.
    Job(Read),
    /// The owner, which has been asked.
    Owner,
    /// Nobody for now.
    Nobody,
}

/// What is the same for every origin.
impl dyn Origin + '_ {
    pub fn is_member(&mut self, device: &DeviceId) -> Result<bool, End> {
        Ok(self.permit(device)?.is_some())
    }

    /// Checks that a device is a member.
    pub fn admit(&mut self, device: &DeviceId) -> Result<Permit, End> {
        self.permit(device)?.ok_or(End::NotAMember)
    }

    /// Notes as of when the origin is known to have all that was saved in `space`.
    pub fn vouch(&self, space: &mut Space, now: Now) {
        space.vouch(self.current_at().unwrap_or(now));
    }

    /// A cut that has all the changes shown so far.
    pub fn take_cut(&self, space: &mut Space, now: Now) -> Result<Arc<Mark>, End> {
        self.update_cuts(space, now)?;
        space.cuts.newest().cloned().ok_or(End::Unavailable)
    }

    /// The cursor for any offset. The cut before it knows best how far the other owners' logs were covered.
    pub fn cut_between(&self, space: &Space, offset: Offset) -> Cut {
        let mut cut = space.cuts.at_or_before(offset).map(|mark| mark.cut.clone()).unwrap_or_default();
        cut.advance(&self.positions(offset));
        cut
    }

    /// The offset after which follows all that a device with this `cursor` lacks, unless its place is lost.
    pub fn locate_oldest(&self, cursor: &Cursor, wants_content: bool) -> Option<Offset> {
        let oldest = cursor.content.as_ref().filter(|_| wants_content).unwrap_or(&cursor.heads);
        let is_joining = oldest.0.is_empty() && *cursor != Cursor::default();
        if is_joining { Some(0) } else { self.locate(oldest) }
    }
}

/// The origins of all spaces.
pub(crate) struct Origins<'a> {
    node: &'a mut dyn Source,
    relays: &'a mut Relays,
}

impl<'a> Origins<'a> {
    pub fn new(node: &'a mut dyn Source, relays: &'a mut Relays) -> Self {
        Self { node, relays }
    }

    pub fn of(&mut self, space: SpaceId) -> Box<dyn Origin + '_> {
        origin_of(space, self.node, self.relays)
    }
}

/// The one place that chooses a space's origin.
pub(crate) fn origin_of<'a>(space: SpaceId, node: &'a mut dyn Source, relays: &'a mut Relays) -> Box<dyn Origin + 'a> {
    match relays.mirrors.get_mut(&space) {
        Some(mirror) => Box::new(Relayed { space, mirror, outbox: &mut relays.outbox }),
        None => Box::new(Owned { space, node }),
    }
}

/// The origins, during a visit.
pub(crate) struct Visit<'a>(pub Option<Origins<'a>>);

impl Visit<'_> {
    /// A step that fails here is taken again, so it must have changed nothing that a repeat would not.
    pub fn origin(&mut self, space: SpaceId) -> Result<Box<dyn Origin + '_>, Failure> {
        self.0.as_mut().map(|origins| origins.of(space)).ok_or(Failure::Stop(Stop::NeedsNode))
    }
}
