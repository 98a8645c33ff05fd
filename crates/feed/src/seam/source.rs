//! What the feed needs from the rest of the node.

use std::sync::Arc;

use bytes::Bytes;
use instep_model::{DeviceId, Members, NodeIndex, Permit, Selection, SpaceId, TypeName};
use instep_store::{Offset, Store};
use instep_wire::{
    BootId, Challenge, Channel, ConnId, Cut, End, Now, PayloadKey, PayloadPart, RequestId, SignedCut, Signer,
};

use super::notice::Recorder;

/// Whether the node may serve a space.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Standing {
    /// The barrier has not passed yet.
    Waiting,
    /// It may.
    Ready,
    /// It may not: it is no owner, is recovering, or has passed no barrier for too long.
    Ended(End),
}

/// Whose cuts a source has.
#[derive(Debug, Clone, Copy)]
pub enum Cuts<'a> {
    /// It is an owner, and a cut can be taken at its frontier.
    Own,
    /// It is a site's box, which can show only what an owner has signed. Its index is at this cut, or else between two.
    Relayed(Option<&'a Arc<SignedCut>>),
}

/// The types of a space, the members first, each with where its last change ends.
pub fn last_changes(store: &Store, space: SpaceId) -> Vec<(TypeName, Offset)> {
    let members = TypeName::members();
    let types = std::iter::once(&members).chain(store.types(space).map(|(ty, _)| ty));
    types.map(|ty| (ty.clone(), store.summary(space, ty).changed)).collect()
}

/// The node, as the feed sees it in a visit. Offsets are into the node's own log.
pub trait Source {
    /// The store, for reading `space`, if the node may answer there. The index then holds exactly its visible changes.
    /// Damage that the feed runs into shows in the store.
    fn store(&self, space: SpaceId) -> Result<&Store, End>;

    /// [`last_changes`]. A node tells this at any time, so that histories can begin while it is still starting.
    fn last_changes(&self, space: SpaceId) -> Vec<(TypeName, Offset)>;

    /// This node.
    fn me(&self) -> NodeIndex;

    /// What notes the changes that become visible.
    fn recorder(&mut self) -> &mut Recorder;

    /// Whether `space` has been restored, and does not let this device in yet.
    fn is_closed_to(&mut self, space: SpaceId, device: &DeviceId) -> bool;

    /// Starts or joins a read barrier for `space`, and names it.
    fn barrier(&mut self, space: SpaceId) -> u64;

    /// Whether `space` may be served, and if a `barrier` is named, whether that has passed. Asked often.
    fn standing(&mut self, space: SpaceId, barrier: Option<u64>) -> Standing;

    /// When the last barrier of `space` that has passed began. The node may lack what was saved since. `None` from a source
    /// that never lacks anything.
    fn current_at(&self, _space: SpaceId) -> Option<Now> {
        None
    }

    /// On a box, about how long before its newest cut the log had this length.
    fn age_at(&self, _space: SpaceId, _offset: Offset) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    /// Takes in that a `device` wants the content of these types. If some is not here, it names a barrier that passes once it is.
    fn carry(&mut self, _space: SpaceId, _device: DeviceId, _selection: &Selection) -> Option<u64> {
        None
    }

    /// Whether the store has a type's content, and not only its heads.
    fn has_content(&self, _space: SpaceId, _ty: &TypeName) -> bool {
        true
    }

    /// Where the cuts of `space` come from.
    fn cuts(&self, _space: SpaceId) -> Cuts<'_> {
        Cuts::Own
    }

    /// Whether the node has found that no owner has a large payload.
    fn has_lost(&self, _key: &PayloadKey) -> bool {
        false
    }

    /// A member's permit, by the visible changes, if the node may answer in `space`.
    fn permit(&mut self, space: SpaceId, device: &DeviceId) -> Result<Option<Permit>, End>;

    /// Says whether the device at `conn` has been refused as no member, with no space that serves it there since.
    fn set_stranger(&mut self, _conn: ConnId, _is_stranger: bool) {}

    /// A space's membership, or the state of some devices in it, by the visible changes, if this node can tell.
    fn members(&mut self, _space: SpaceId, _devices: Option<&[DeviceId]>) -> Option<Members> {
        None
    }

    /// An offset up to which every change of `space` is in the index, and after which none is.
    fn frontier(&self, space: SpaceId) -> Offset;

    /// The cut for an `offset` at or before the frontier: this node's position, and each co-owner's latest position
    /// up to which all its changes of `space` are in this log by `offset`.
    fn cut(&self, space: SpaceId, offset: Offset) -> Cut;

    /// On a node: what signs its cuts and answers, and the time by its clock in milliseconds since 1970.
    fn signer(&self) -> Option<(Signer<'_>, u64)> {
        None
    }

    /// On a box: takes a device's challenge, which it answers itself with [`crate::Notice::Send`].
    fn pass_on_challenge(&mut self, _space: SpaceId, _asker: (ConnId, Channel, RequestId), _challenge: Challenge) {}

    /// The boxes among the members of `space`.
    fn sites(&mut self, _space: SpaceId) -> Vec<DeviceId> {
        Vec::new()
    }

    /// The offset that `cursor` gives for this node, if its boot is in this node's chain and got that far.
    fn locate(&self, space: SpaceId, cursor: &Cut) -> Option<Offset>;

    /// The boots that [`Source::locate`] knows, the present one last, each with how far its log is still this one.
    fn boots(&self) -> Vec<(BootId, Offset)> {
        Vec::new()
    }

    /// A checked part of a large payload, if it is here.
    fn payload_part(&mut self, key: &PayloadKey, part: PayloadPart) -> Option<Bytes>;
}
