//! Checking the whole index against the digest of a beat.
//!
//! A type's own digest is checked only when the type gets a frame. That leaves out whatever the stream has not sent, or the device has
//! passed over or lost since. The beat's digest covers those too, and the device takes its own from the store alone.

use std::collections::BTreeMap;

use instep_model::{DigestSum, SpaceId, TypeName};
use instep_store::device::Store;
use instep_wire::BeatDigest;

use super::following::Followed;

/// How the index stood against the last beat.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Agreement {
    /// It had the digest. That is also the answer to a node of 0.10.0, which gives none.
    Whole,
    /// It had the digest, which left out a type.
    Partial,
    /// It differed, for a reason that the device knew and was seeing to.
    Awaited,
}

/// Whether the index comes to `digest`, or will once the comparisons have ended that are under way.
pub(super) fn comes_to(
    store: &mut Store,
    space: SpaceId,
    types: &BTreeMap<TypeName, Followed>,
    digest: &BeatDigest,
) -> bool {
    let mut sum = store.digest_sum(space);
    let term = |ty| DigestSum::of(ty, &store.digest(space, ty));
    for ty in &digest.left_out {
        // Only a type that has had frames can be between two states.
        if !types.contains_key(ty) {
            return false;
        }
        sum -= term(ty);
    }
    if sum == digest.sum {
        return true;
    }
    // Such a type is held to its full digest anyway.
    for (ty, followed) in types.iter().filter(|(ty, _)| !digest.left_out.contains(ty)) {
        if let Some(state) = followed.comparing.unmatched_state() {
            sum += DigestSum::of(ty, &state.digest) - term(ty);
        }
    }
    sum == digest.sum
}
