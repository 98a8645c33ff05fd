//! What keeps the stub of a private object from confirming a guess at its content.
//!
//! A head is a hash of a change, and every member knows or can guess all that goes into it but the payload. So each change of a
//! private type also has something that only its readers learn. Both forms are ones that 0.10.0 reads.

use std::sync::PoisonError;

use bytes::Bytes;
use instep_model::{Mark, OperationId, TypeName, Unsigned, limits::PATCH_BYTES};
use rand::Rng;

use super::write_key::OF_AN_EDIT;
use crate::Stager;

const WHITESPACE: [u8; 4] = *b" \t\n\r";
/// Each has two bits.
const PADDING_BYTES: usize = 48;

/// An operation id whose 62 free bits come from a secret `hash`.
pub(super) fn secret_operation(hash: &blake3::Hash) -> Mark {
    Mark::Operation(OperationId(OF_AN_EDIT | u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) >> 2))
}

impl Stager {
    /// Gives a change without a mark an operation that has no twin. That works for any payload, and leaves it as it is.
    pub(super) fn salted(&self, ty: Option<&TypeName>, mut change: Unsigned) -> Unsigned {
        if change.mark.is_none() && ty.is_some_and(TypeName::is_private) {
            let Unsigned { tree, parents, time_ms, kind, payload, .. } = &change;
            let mut hasher = blake3::Hasher::new_derive_key("instep: the salt of a private change");
            hasher.update(self.key.seed()).update(&instep_wire::encode(&(
                tree,
                parents,
                time_ms,
                kind,
                payload.hash(),
            )));
            change.mark = Some(secret_operation(&hasher.finalize()));
        }
        change
    }

    /// A put's mark must be the same on every device, so its `patch` ends in random whitespace instead.
    pub(super) fn padded(&self, ty: &TypeName, patch: Bytes) -> Bytes {
        if !ty.is_private() {
            return patch;
        }
        let mut random = self.nonces.lock().unwrap_or_else(PoisonError::into_inner);
        let padding = (0..PADDING_BYTES).map(|_| WHITESPACE[random.random_range(0..WHITESPACE.len())]);
        let room = (PATCH_BYTES as usize).saturating_sub(patch.len());
        patch.iter().copied().chain(padding.take(room)).collect()
    }
}
