//! A space that comes from the node's own store. Offsets are those of its log.

use bytes::Bytes;
use instep_compare::{Question, Snapshot, StoredType};
use instep_model::{ChangeId, DeviceId, Permit, Selection, SpaceId, TreeId, TypeName};
use instep_store::{Offset, StoredChange};
use instep_wire::{Cut, End, Now, PayloadKey, PayloadMessage, PayloadPart, Signer, ToDevice};

use super::{Origin, Reader};
use crate::{
    failure::Failure,
    permit::Guarded,
    relay::Forwarded,
    requests::Read,
    seam::{Cuts, Source, Standing},
    space::Space,
};

pub(super) struct Owned<'a> {
    pub space: SpaceId,
    pub node: &'a mut dyn Source,
}

impl Owned<'_> {
    fn index<'a>(&'a self, ty: &'a TypeName) -> Result<StoredType<'a>, End> {
        Ok(StoredType { store: self.node.store(self.space)?, space: self.space, ty })
    }
}

impl Origin for Owned<'_> {
    fn barrier(&mut self) -> u64 {
        self.node.barrier(self.space)
    }

    fn standing(&mut self, barrier: Option<u64>) -> Standing {
        self.node.standing(self.space, barrier)
    }

    fn current_at(&self) -> Option<Now> {
        self.node.current_at(self.space)
    }

    fn permit(&mut self, device: &DeviceId) -> Result<Option<Permit>, End> {
        self.node.permit(self.space, device)
    }

    fn has_granted(&mut self, device: &DeviceId) -> bool {
        self.node.members(self.space, Some(&[*device])).is_some_and(|members| members.has_granted(device))
    }

    fn last_changes(&self) -> Vec<(TypeName, Offset)> {
        self.node.last_changes(self.space)
    }

    fn carry(&mut self, device: DeviceId, selection: &Selection) -> Option<u64> {
        self.node.carry(self.space, device, selection)
    }

    fn update_cuts(&self, space: &mut Space, now: Now) -> Result<(), End> {
        space.take_cut(self.node, now)
    }

    fn signer(&self) -> Option<(Signer<'_>, u64)> {
        self.node.signer()
    }

    fn is_site(&mut self, device: &DeviceId) -> bool {
        self.node.sites(self.space).contains(device)
    }

    fn positions(&self, offset: Offset) -> Cut {
        self.node.cut(self.space, offset)
    }

    fn locate(&self, cursor: &Cut) -> Option<Offset> {
        // Co-owners read this log while it waits for a copy, and put their places in it into cursors. The whole space
        // follows such a place, however much the device has.
        let copy = self.node.store(self.space).ok().and_then(|store| store.extent_of(self.space));
        self.node.locate(self.space, cursor).filter(|offset| copy.is_none_or(|copy| *offset > copy.start))
    }

    fn refer_to_owner(&mut self, _: DeviceId) -> Result<(), End> {
        match self.node.cuts(self.space) {
            Cuts::Own => Ok(()),
            Cuts::Relayed(_) => Err(End::Unavailable),
        }
    }

    fn has_trees(&self, ty: &TypeName, least: u64) -> bool {
        self.node.store(self.space).is_ok_and(|store| store.summary(self.space, ty).trees >= least)
    }

    fn has_expired(&self, ty: &TypeName) -> Result<bool, End> {
        Ok(self.node.store(self.space)?.is_type_dead(self.space, ty))
    }

    fn snapshot(&self, ty: &TypeName) -> Result<Snapshot, End> {
        Ok(Snapshot::of(self.index(ty)?))
    }

    fn question(&self, ty: &TypeName, ask: Bytes) -> Result<Question, Failure> {
        Question::new(self.index(ty)?, ask).map_err(|error| Failure::protocol(error.0))
    }

    fn members(&mut self, asker: DeviceId, devices: &[DeviceId]) -> Result<ToDevice, End> {
        let members = Box::new(self.node.members(self.space, Some(devices)).ok_or(End::Unavailable)?);
        if self.permit(&asker)?.is_none() {
            return Err(End::NotAMember);
        }
        let store = self.node.store(self.space)?;
        let stub = store.stub(self.space, &TypeName::members(), members.tree()).map_err(|_| End::Unavailable)?;
        Ok(ToDevice::Members { members, heads: stub.map(|stub| stub.known).unwrap_or_default() })
    }

    fn places(
        &mut self,
        asker: DeviceId,
        ty: &TypeName,
        trees: &[(TreeId, Vec<ChangeId>)],
    ) -> Result<Vec<Option<Offset>>, End> {
        self.refer_to_owner(asker)?;
        if self.permit(&asker)?.is_none() {
            // The stream says so, after its barrier.
            return Err(End::Unavailable);
        }
        if self.has_expired(ty)? {
            // The device would take its changes for lost. Its next stream begins with the cutoff.
            return Err(End::Unavailable);
        }
        let (space, store) = (self.space, self.node.store(self.space)?);
        let mut places = Vec::new();
        for (tree, changes) in trees {
            let tip = store.stub(space, ty, *tree).map_err(|_| End::Unavailable)?.unwrap_or_default().held;
            for id in changes {
                places.push(store.offset_of((space, ty, *tree), &tip, *id).map_err(|_| End::Unavailable)?);
            }
        }
        Ok(places)
    }

    /// A read here tells the store of any damage.
    fn read_change(&self, ty: &TypeName, tree: TreeId, start: Offset) -> Option<StoredChange> {
        self.node.store(self.space).ok()?.read_change(self.space, ty, tree, start).ok()
    }

    fn read(&mut self, _: Forwarded, read: Read) -> Reader {
        Reader::Job(read)
    }

    fn has_lost(&self, key: &PayloadKey) -> bool {
        self.node.has_lost(key)
    }

    fn payload_part(&mut self, asked: Forwarded, key: PayloadKey, part: PayloadPart) -> Option<Guarded> {
        let answer = match self.node.payload_part(&key, part) {
            Some(bytes) => PayloadMessage::Part { request: asked.request, bytes },
            None => PayloadMessage::Missing { request: asked.request },
        };
        Some(Guarded::new(key.space, Some(key.ty), ToDevice::Payload(answer)))
    }
}
