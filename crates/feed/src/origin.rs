//! Where a space's truth comes from: this node's own store, or the owner that it relays.

use instep_model::{DeviceId, SpaceId, TypeName};
use instep_store::Offset;
use instep_wire::{Cut, TypeState};

use crate::{Source, Standing, relay::Mirrors};

/// [`Source`], extended to relayed spaces. Offsets in those are into the owner's log.
pub(crate) struct Origin<'a> {
    pub node: &'a mut dyn Source,
    pub mirrors: &'a mut Mirrors,
}

impl Origin<'_> {
    pub fn barrier(&mut self, space: SpaceId) -> u64 {
        self.mirrors.barrier(space).unwrap_or_else(|| self.node.barrier(space))
    }

    pub fn standing(&mut self, space: SpaceId, barrier: Option<u64>) -> Standing {
        self.mirrors.get(space).map_or_else(|| self.node.standing(space, barrier), |mirror| mirror.standing(barrier))
    }

    pub fn is_member(&mut self, space: SpaceId, device: &DeviceId) -> bool {
        self.mirrors
            .get(space)
            .map_or_else(|| self.node.role(space, device), |mirror| mirror.members.role(device))
            .is_some()
    }

    /// A type as it is now, and an offset up to which that describes it.
    pub fn state(&self, space: SpaceId, ty: &TypeName) -> (TypeState, Offset) {
        if let Some(mirror) = self.mirrors.get(space) {
            return mirror.state(ty);
        }
        let store = self.node.store();
        (
            TypeState { digest: store.digest(space, ty), trees: store.summary(space, ty).trees },
            self.node.frontier(space),
        )
    }

    pub fn cut(&self, space: SpaceId, offset: Offset) -> Cut {
        self.mirrors.get(space).map_or_else(|| self.node.cut(space, offset), |mirror| mirror.cut(offset))
    }

    pub fn locate(&self, space: SpaceId, cursor: &Cut) -> Option<Offset> {
        self.mirrors.get(space).map_or_else(|| self.node.locate(cursor), |mirror| mirror.locate(cursor))
    }
}
