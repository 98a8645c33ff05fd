//! A space that the node relays. It has a copy of the recent history and no index, so it leaves much to the owner that it follows.

use bytes::Bytes;
use instep_compare::{Question, Snapshot};
use instep_model::{ChangeId, DeviceId, Permit, Selection, SpaceId, TreeId, TypeName};
use instep_store::{Offset, StoredChange};
use instep_wire::{Cut, End, Now, PayloadKey, PayloadMessage, PayloadPart, ToDevice};

use super::{Origin, Reader};
use crate::{
    failure::Failure,
    permit::Guarded,
    relay::{Asked, Forwarded, Mirror, Note, Outbox},
    requests::{Read, Subject},
    seam::Standing,
    space::Space,
};

pub(super) struct Relayed<'a> {
    pub space: SpaceId,
    pub mirror: &'a mut Mirror,
    pub outbox: &'a mut Outbox,
}

impl Relayed<'_> {
    /// Tells the owner to keep a device, and gives what sends the device there.
    fn send_back(&mut self, device: DeviceId) -> End {
        self.outbox.extend(self.mirror.owner().map(|owner| (owner, self.space, Note::Keep(device))));
        self.mirror.to_owner()
    }
}

impl Origin for Relayed<'_> {
    fn barrier(&mut self) -> u64 {
        self.mirror.barrier(self.outbox)
    }

    fn standing(&mut self, barrier: Option<u64>) -> Standing {
        self.mirror.standing(barrier)
    }

    fn current_at(&self) -> Option<Now> {
        Some(self.mirror.current_at())
    }

    fn permit(&mut self, device: &DeviceId) -> Result<Option<Permit>, End> {
        Ok(self.mirror.copy.members.permit(device))
    }

    fn has_granted(&mut self, device: &DeviceId) -> bool {
        self.mirror.copy.members.has_granted(device)
    }

    /// The other types come with the owner's stream.
    fn last_changes(&self) -> Vec<(TypeName, Offset)> {
        vec![(TypeName::members(), 0)]
    }

    fn carry(&mut self, _: DeviceId, selection: &Selection) -> Option<u64> {
        self.mirror.carry(selection, self.outbox);
        None
    }

    /// Its cuts are those that the owner has told of.
    fn update_cuts(&self, _: &mut Space, _: Now) -> Result<(), End> {
        Ok(())
    }

    fn positions(&self, offset: Offset) -> Cut {
        Cut(self.mirror.copy.position(offset).into_iter().collect())
    }

    fn locate(&self, cursor: &Cut) -> Option<Offset> {
        self.mirror.copy.locate(cursor)
    }

    fn refer_to_owner(&mut self, device: DeviceId) -> Result<(), End> {
        Err(self.send_back(device))
    }

    fn has_trees(&self, _: &TypeName, _: u64) -> bool {
        false
    }

    fn has_expired(&self, ty: &TypeName) -> Result<bool, End> {
        Ok(self.mirror.copy.members.has_expired(ty))
    }

    fn snapshot(&self, _: &TypeName) -> Result<Snapshot, End> {
        Err(self.mirror.to_owner())
    }

    fn question(&self, _: &TypeName, _: Bytes) -> Result<Question, Failure> {
        Err(self.mirror.to_owner().into())
    }

    fn members(&mut self, _: DeviceId, _: &[DeviceId]) -> Result<ToDevice, End> {
        Err(self.mirror.to_owner())
    }

    fn places(
        &mut self,
        asker: DeviceId,
        _: &TypeName,
        _: &[(TreeId, Vec<ChangeId>)],
    ) -> Result<Vec<Option<Offset>>, End> {
        Err(self.send_back(asker))
    }

    /// Its entries have all the content that it has.
    fn read_change(&self, _: &TypeName, _: TreeId, _: Offset) -> Option<StoredChange> {
        None
    }

    fn read(&mut self, request: Forwarded, read: Read) -> Reader {
        let asked = match read.subject {
            Subject::Pull { ty, trees, is_urgent } => Asked::Pull { ty, trees, is_urgent },
            Subject::LookUp(what) => Asked::LookUp { what, max_bytes: read.max_bytes as u32 },
        };
        if self.mirror.forward(request, asked, self.outbox) { Reader::Owner } else { Reader::Nobody }
    }

    fn has_lost(&self, _: &PayloadKey) -> bool {
        false
    }

    fn payload_part(&mut self, asked: Forwarded, key: PayloadKey, part: PayloadPart) -> Option<Guarded> {
        let request = asked.request;
        let is_passed_on = self.mirror.forward(asked, Asked::Payload(key, part), self.outbox);
        (!is_passed_on).then(|| Guarded::new(self.space, None, ToDevice::Payload(PayloadMessage::Missing { request })))
    }
}
