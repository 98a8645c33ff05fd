//! What a subscription says of where each type was left: its cursor, or among very many types, the digest of its group.

use std::collections::BTreeMap;

use instep_model::{SpaceId, TypeName};
use instep_store::device::Store;
use instep_wire::{Cursor, Groups, TypeState, encode, limits::DEVICE_FRAME_BYTES};

/// The rest of a subscription's frame is left for its selection, and the names of further types.
const CURSORS_BYTES: usize = DEVICE_FRAME_BYTES / 2;

/// The types that a subscription has stated in groups, as they were then, but for those that the node has asked about.
/// Damage may change the index before the stream starts, so these are what it is checked against.
pub(super) type Claims = BTreeMap<TypeName, TypeState>;

/// As many cursors as a frame has room for. The others are sent as lost.
pub(super) fn fitting(cursors: impl IntoIterator<Item = (TypeName, Cursor)>) -> Vec<(TypeName, Cursor)> {
    let mut bytes = 0;
    let fit = |entry: (TypeName, Cursor)| {
        bytes += encode(&entry).len();
        if bytes <= CURSORS_BYTES { entry } else { (entry.0, Cursor::default()) }
    };
    cursors.into_iter().map(fit).collect()
}

/// The groups for a subscription, and what they stand for. Both are empty if the types are few.
pub(super) fn of(store: &Store, space: SpaceId) -> (Groups, Claims) {
    let types = store.types(space).filter(|(ty, summary)| !ty.is_members() && summary.trees > 0);
    let state = |ty, trees| TypeState { digest: store.digest(space, ty), trees };
    let claims: Claims = types.map(|(ty, summary)| (ty.clone(), state(ty, summary.trees))).collect();
    let groups = Groups::of(claims.iter().map(|(ty, state)| (ty.clone(), state.digest)).collect());
    if groups.is_empty() { Default::default() } else { (groups, claims) }
}
