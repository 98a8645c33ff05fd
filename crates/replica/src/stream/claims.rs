//! What a subscription says of where each type was left: its cursor, or among very many types, the digest of its group.

use std::collections::BTreeMap;

use instep_model::TypeName;
use instep_wire::{Cursor, Differing, Groups, ToNode, TypeState, encode, limits::DEVICE_FRAME_BYTES};

use crate::{core::Core, space::Space};

/// The rest of a subscription's frame is left for its selection.
const CURSORS_BYTES: usize = DEVICE_FRAME_BYTES * 3 / 4;

/// The types that a subscription has stated in groups, as they were then, but for those that the node has asked about.
/// Damage may change the index before the stream starts, so these are what it is checked against.
pub(super) type Claims = BTreeMap<TypeName, TypeState>;

/// As many cursors as a frame has room for. A type whose cursor is left out is compared.
pub(super) fn fitting(cursors: impl IntoIterator<Item = (TypeName, Cursor)>) -> Vec<(TypeName, Cursor)> {
    let mut bytes = 0;
    let fits = |entry: &(TypeName, Cursor)| {
        bytes += encode(entry).len();
        bytes <= CURSORS_BYTES
    };
    cursors.into_iter().take_while(fits).collect()
}

impl Space {
    /// Each type's cursor. One that has been listed and has none gets an empty one, for the node to place.
    pub(super) fn all_cursors(&self, core: &Core) -> BTreeMap<TypeName, Cursor> {
        let mut cursors = self.cursors.clone();
        for (ty, _) in core.store.types(self.id).filter(|_| self.joined.index_complete) {
            cursors.entry(ty.clone()).or_default();
        }
        cursors
    }

    /// The groups for a subscription, and what they stand for. Both are empty if the types are few.
    pub(super) fn claims(&self, core: &Core) -> (Groups, Claims) {
        let types = core.store.types(self.id).filter(|(ty, summary)| !ty.is_members() && summary.trees > 0);
        let state = |ty, trees| TypeState { digest: core.store.digest(self.id, ty), trees };
        let claims: Claims = types.map(|(ty, summary)| (ty.clone(), state(ty, summary.trees))).collect();
        let groups = Groups::of(claims.iter().map(|(ty, state)| (ty.clone(), state.digest)).collect());
        if groups.is_empty() { Default::default() } else { (groups, claims) }
    }

    /// Answers a node that has found these `groups` to differ.
    pub(super) fn send_cursors(&mut self, core: &mut Core, groups: &Differing) {
        let cursors = fitting(self.all_cursors(core).into_iter().filter(|(ty, _)| !ty.is_members() && groups.has(ty)));
        let Some(session) = &mut self.session else { return };
        session.claims.retain(|ty, _| !groups.has(ty));
        let frame = ToNode::Cursors { channel: session.channel, cursors }.pack();
        self.meter.sent += frame.len() as u64;
        core.send_frame(session.conn, frame);
        session.await_start(core);
    }
}
