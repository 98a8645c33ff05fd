//! Keeping the proofs that come with verdicts, and showing them when a restored cluster refuses what was saved before.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, SpaceId};
use instep_store::device::Store;
use instep_wire::{ConnId, Now, SaveProof, ToNode, encode, encoded_len};
use serde::{Deserialize, Serialize};

use super::{Io, Uploader};
use crate::{
    Result,
    meta::{self, Table, undamaged},
    outbox::{Outbox, Seq},
};

/// The oldest proofs of a space go once they take more than this. It is enough for 65,000 single saves, or 250,000 changes in batches.
const KEPT_BYTES: u64 = 8 << 20;

/// Where a space's proofs begin and end. Each is stored under the length of all before it.
#[derive(Default, Serialize, Deserialize)]
struct Extent {
    start: u64,
    end: u64,
}

/// Adds proofs to the open commit.
pub(crate) fn store_proofs(store: &mut Store, space: SpaceId, proofs: &[SaveProof]) -> Result<()> {
    if proofs.is_empty() {
        return Ok(());
    }
    let stored = undamaged(Table::SaveProofs.get(store, space, &[]).and_then(|it| meta::decode(&it)))?;
    let mut extent = match stored {
        Some(extent) => extent,
        None => {
            let last = read_proofs(store, space, 0).last().transpose()?;
            Extent { start: 0, end: last.map_or(0, |(at, proof)| at + encoded_len(&proof) as u64) }
        }
    };
    for proof in proofs {
        Table::SaveProofs.put(store, space, &extent.end.to_be_bytes(), proof)?;
        extent.end += encoded_len(proof) as u64;
    }
    let start = extent.end.saturating_sub(KEPT_BYTES);
    while extent.start < start {
        let oldest = read_proofs(store, space, extent.start).next().transpose()?;
        let Some((at, proof)) = oldest else { break };
        Table::SaveProofs.remove(store, space, &at.to_be_bytes())?;
        extent.start = at + encoded_len(&proof) as u64;
    }
    Table::SaveProofs.put(store, space, &[], &extent)
}

/// A space's proofs with their places, from the place `from` on.
pub(crate) fn read_proofs(store: &Store, space: SpaceId, from: u64) -> impl Iterator<Item = Result<(u64, SaveProof)>> {
    let decode = |(name, value): (Vec<u8>, Vec<u8>)| {
        Some((u64::from_be_bytes(name.try_into().ok()?), meta::decode(&value).ok()?))
    };
    Table::SaveProofs.scan_from(store, space, &from.to_be_bytes()).filter_map(move |it| it.map(decode).transpose())
}

/// It is empty until a change that was saved is refused.
#[derive(Debug, Default)]
pub(super) struct Proving {
    /// The place of each change's latest proof, among those before `read_to`.
    places: foldhash::HashMap<ChangeId, u64>,
    read_to: u64,
    /// When each has been shown on a connection.
    shown: BTreeMap<(ConnId, u64), Now>,
}

impl Uploader {
    /// Shows the proofs of a batch that a node has refused, and says whether its offer went out without any of them.
    pub(super) fn show_proofs(&mut self, io: &mut impl Io, outbox: &Outbox, conn: ConnId, last: Seq) -> Result<bool> {
        let Some(sent) = self.offers.sent_on(last, conn).filter(|_| outbox.was_saved(last)) else { return Ok(false) };
        let Proving { places, read_to, shown } = &mut self.proving;
        for stored in io.proofs(*read_to) {
            let (at, proof) = stored?;
            places.extend(proof.changes.into_iter().map(|change| (change, at)));
            *read_to = at + 1;
        }
        let needed = outbox.members(last).filter_map(|seq| places.get(&outbox.changes.get(&seq)?.id));
        let mut was_unproven = false;
        for &at in BTreeSet::from_iter(needed) {
            if !shown.contains_key(&(conn, at)) {
                let Some((_, proof)) = io.proofs(at).next().transpose()? else { continue };
                io.send(conn, encode(&ToNode::Proof { space: io.space(), proof: proof.into() }));
            }
            was_unproven |= *shown.entry((conn, at)).or_insert(io.now()) >= sent.at;
        }
        Ok(was_unproven)
    }
}
