//! Keeping the nodes' signed word that changes were saved, in case a restore loses them.

use std::collections::BTreeSet;

use instep_model::{ChangeId, DeviceId, SpaceId, TypeName};
use instep_store::device::Store;
use instep_wire::{SaveProof, SaveSignatures, encoded_len};
use serde::{Deserialize, Serialize};

use super::Local;
use crate::{
    Result,
    core::Core,
    meta::{self, Table, undamaged},
};

/// A proof goes once a space's later ones have taken this much. That is 55,000 single saves, or 250,000 changes in batches.
const KEPT_BYTES: u64 = 8 << 20;

/// Where a space's proofs begin and end. Each is stored under the length of all before it.
#[derive(Default, Serialize, Deserialize)]
struct Extent {
    start: u64,
    end: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    proof: SaveProof,
    /// Those of its changes, unless one had left the outbox before its verdict.
    types: Option<BTreeSet<TypeName>>,
}

fn read(store: &Store, space: SpaceId, from: u64) -> impl Iterator<Item = Result<(u64, Stored)>> {
    let decode = |(name, value): (Vec<u8>, Vec<u8>)| {
        Some((u64::from_be_bytes(name.try_into().ok()?), meta::decode(&value).ok()?))
    };
    Table::SaveProofs.scan_from(store, space, &from.to_be_bytes()).filter_map(move |it| it.map(decode).transpose())
}

/// A space's proofs with their places, from the place `from` on.
pub(crate) fn read_proofs(store: &Store, space: SpaceId, from: u64) -> impl Iterator<Item = Result<(u64, SaveProof)>> {
    read(store, space, from).map(|it| it.map(|(at, stored)| (at, stored.proof)))
}

impl Local {
    /// Stores a `node`'s proofs of the `saved` batches, unless saving needs the disk's room more.
    pub fn keep_proofs(
        &self,
        core: &mut Core,
        node: DeviceId,
        saved: impl Iterator<Item = ChangeId>,
        signatures: &SaveSignatures,
    ) -> Result<()> {
        let outbox = &self.outbox;
        let changes_of = |last| {
            let (seq, _) = outbox.find(&last)?;
            outbox.members(outbox.last_of(seq)).map(|seq| Some(outbox.changes.get(&seq)?.id)).collect()
        };
        let proofs = signatures.proofs(node, saved, changes_of);
        if proofs.is_empty() || core.room.is_tight() || core.is_blocked() {
            return Ok(());
        }
        let store = &mut core.store;
        let mut extent = self.extent_of_proofs(store)?;
        for proof in proofs {
            let types = proof.changes.iter().map(|id| Some(outbox.type_of(outbox.find(id)?.0).clone())).collect();
            let stored = Stored { proof, types };
            Table::SaveProofs.put(store, self.id, &extent.end.to_be_bytes(), &stored)?;
            extent.end += encoded_len(&stored) as u64;
        }
        while extent.start + KEPT_BYTES < extent.end {
            let oldest = read(store, self.id, extent.start).next().transpose()?;
            extent.start = oldest.map_or(extent.end, |(at, _)| at);
            if extent.start + KEPT_BYTES < extent.end {
                Table::SaveProofs.remove(store, self.id, &extent.start.to_be_bytes())?;
            }
        }
        Table::SaveProofs.put(store, self.id, &[], &extent)
    }

    fn extent_of_proofs(&self, store: &Store) -> Result<Extent> {
        if let Some(extent) = undamaged(Table::SaveProofs.get(store, self.id, &[]).and_then(|it| meta::decode(&it)))? {
            return Ok(extent);
        }
        let last = read(store, self.id, 0).last().transpose()?;
        Ok(Extent { start: 0, end: last.map_or(0, |(at, stored)| at + encoded_len(&stored) as u64) })
    }

    /// Removes those whose changes have all expired.
    pub(super) fn remove_expired_proofs(&self, core: &mut Core) -> Result<()> {
        // Removals take room before they give any back, and the expiry itself has to fit.
        if core.room.is_tight() {
            return Ok(());
        }
        let mut expired = Vec::new();
        for stored in read(&core.store, self.id, 0) {
            let (at, Stored { types, .. }) = stored?;
            expired.extend(types.filter(|types| types.iter().all(|ty| self.trees.has_expired(ty))).map(|_| at));
        }
        expired.iter().try_for_each(|at| Table::SaveProofs.remove(&mut core.store, self.id, &at.to_be_bytes()))
    }
}
