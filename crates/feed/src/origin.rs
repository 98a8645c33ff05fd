//! Where a space's truth comes from: this node's own store, or the owner that it relays.

use std::sync::Arc;

use instep_model::{ChangeId, DeviceId, SpaceId, TreeId, TypeName};
use instep_store::Offset;
use instep_wire::{Cursor, Cut, End, Now, ToDevice};

use crate::{
    config::Config,
    failure::{Failure, Stop},
    relay::Relays,
    seam::{Source, Standing},
    space::{Mark, Space},
};

/// [`Source`], extended to relayed spaces. Offsets in those are the relay's own.
pub(crate) struct Origin<'a> {
    pub node: &'a mut dyn Source,
    pub relays: &'a mut Relays,
}

/// The origin, during a visit.
pub(crate) struct Visit<'a>(pub Option<Origin<'a>>);

impl<'a> Visit<'a> {
    /// A step that fails here is taken again, so it must have changed nothing that a repeat would not.
    pub fn origin(&mut self) -> Result<&mut Origin<'a>, Failure> {
        self.0.as_mut().ok_or(Failure::Stop(Stop::NeedsNode))
    }
}

impl Origin<'_> {
    pub fn barrier(&mut self, space: SpaceId) -> u64 {
        self.relays.barrier(space).unwrap_or_else(|| self.node.barrier(space))
    }

    pub fn standing(&mut self, space: SpaceId, barrier: Option<u64>) -> Standing {
        self.relays.get(space).map_or_else(|| self.node.standing(space, barrier), |mirror| mirror.standing(barrier))
    }

    /// Notes as of when the origin is known to have all that was saved in `space`.
    pub fn vouch(&self, space: &mut Space, now: Now) {
        let relayed = self.relays.get(space.id).map(|mirror| mirror.current_at());
        space.vouch(relayed.or_else(|| self.node.current_at(space.id)).unwrap_or(now));
    }

    pub fn is_member(&mut self, space: SpaceId, device: &DeviceId) -> Result<bool, End> {
        let role = self.relays.get(space).map(|mirror| Ok(mirror.copy.members.role(device)));
        Ok(role.unwrap_or_else(|| self.node.role(space, device))?.is_some())
    }

    /// Whether any grant has ever named the `device`, as far as can be told now.
    pub fn has_granted(&mut self, space: SpaceId, device: &DeviceId) -> bool {
        match self.relays.get(space) {
            Some(mirror) => mirror.copy.members.has_granted(device),
            None => self.node.members(space, Some(&[*device])).is_some_and(|members| members.has_granted(device)),
        }
    }

    pub fn is_worth_sampling(&self, space: SpaceId, ty: &TypeName, config: &Config) -> bool {
        self.node.store(space).is_ok_and(|store| store.summary(space, ty).trees >= config.sampled_trees)
    }

    /// The answer to a member's question about `devices`. Only an owner has the membership's heads at hand.
    pub fn members(&mut self, space: SpaceId, asker: DeviceId, devices: &[DeviceId]) -> Result<ToDevice, End> {
        if let Some(mirror) = self.relays.get(space) {
            return Err(mirror.to_owner());
        }
        let members = Box::new(self.node.members(space, Some(devices)).ok_or(End::Unavailable)?);
        if !self.is_member(space, &asker)? {
            return Err(End::NotAMember);
        }
        let stub =
            self.node.store(space)?.stub(space, &TypeName::members(), members.tree()).map_err(|_| End::Unavailable)?;
        Ok(ToDevice::Members { members, heads: stub.map(|stub| stub.known).unwrap_or_default() })
    }

    /// The answer to a member's question about the places of changes. Only an owner has the histories at hand.
    pub fn places(
        &mut self,
        (space, ty): (SpaceId, &TypeName),
        asker: DeviceId,
        trees: &[(TreeId, Vec<ChangeId>)],
    ) -> Result<Vec<Option<Offset>>, End> {
        if let Some(why) = self.relays.get(space).map(|mirror| mirror.to_owner()) {
            self.relays.send_back(space, asker);
            return Err(why);
        } else if !self.is_member(space, &asker)? {
            // The stream says so, after its barrier.
            return Err(End::Unavailable);
        }
        let (store, mut places) = (self.node.store(space)?, Vec::new());
        if store.is_type_dead(space, ty) {
            // The device would take its changes for lost. Its next stream begins with the cutoff.
            return Err(End::Unavailable);
        }
        for (tree, changes) in trees {
            let tip = store.stub(space, ty, *tree).map_err(|_| End::Unavailable)?.unwrap_or_default().held;
            for id in changes {
                places.push(store.offset_of((space, ty, *tree), &tip, *id).map_err(|_| End::Unavailable)?);
            }
        }
        Ok(places)
    }

    /// A cut that has all the changes shown so far. On a relay, that is the last that the owner has told of.
    pub fn take_cut(&self, space: &mut Space, now: Now) -> Result<Arc<Mark>, End> {
        if self.relays.get(space.id).is_none() {
            space.take_cut(self.node, now)?;
        }
        space.cuts.newest().cloned().ok_or(End::Unavailable)
    }

    /// The cursor for any offset. The cut before it knows best how far the other owners' logs were covered.
    pub fn cut_between(&self, space: &Space, offset: Offset) -> Cut {
        let mut cut = space.cuts.at_or_before(offset).map(|mark| mark.cut.clone()).unwrap_or_default();
        cut.advance(&match self.relays.get(space.id) {
            None => self.node.cut(space.id, offset),
            Some(mirror) => Cut(mirror.copy.position(offset).into_iter().collect()),
        });
        cut
    }

    /// The offset after which follows all that a device with this `cursor` lacks, unless its place is lost.
    pub fn locate_oldest(&self, space: &Space, cursor: &Cursor, wants_content: bool) -> Option<Offset> {
        let oldest = cursor.content.as_ref().filter(|_| wants_content).unwrap_or(&cursor.heads);
        let is_joining = oldest.0.is_empty() && *cursor != Cursor::default();
        if is_joining { Some(0) } else { self.locate(space, oldest) }
    }

    /// The offset that a device's cursor stands for, if that says anything of how far the device has got.
    pub fn locate(&self, space: &Space, cursor: &Cut) -> Option<Offset> {
        if let Some(mirror) = self.relays.get(space.id) {
            return mirror.copy.locate(cursor);
        }
        // Co-owners read this log while it waits for a copy, and put their places in it into cursors. The whole space
        // follows such a place, however much the device has.
        let copy = self.node.store(space.id).ok().and_then(|store| store.extent_of(space.id));
        self.node.locate(cursor).filter(|offset| copy.is_none_or(|copy| *offset > copy.start))
    }
}
