//! Reading the catalog of 0.9.0 and 0.10.0, which kept some of its facts in files beside it. Their packs stay as they are.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{DeviceId, NodeIndex, SpaceId, TypeName};
use instep_node::backup_protocol::Horizon;
use instep_wire::PayloadKey;
use serde::Deserialize;

use super::{
    catalog::{self, Fork, NOT_YET, Pack, Progress, Run, Undoable},
    sealed,
};
use crate::{Error, Result, Storage};

const FIRST_RUNS: &str = "first-runs";
const LOST_PAYLOADS: &str = "lost-payloads";
/// An empty file had the fork in its name.
const FORK_PREFIX: &str = "fork-";

#[derive(Deserialize)]
pub(super) struct Catalog {
    admin: DeviceId,
    run: Run,
    packs: Vec<Pack>,
    next_pack: u64,
    spaces: BTreeMap<SpaceId, Progress>,
    horizons: BTreeMap<NodeIndex, Horizon>,
    lacking: BTreeSet<PayloadKey>,
    undoable: Vec<Undoable>,
    deleted: BTreeSet<SpaceId>,
    _cutoffs: BTreeMap<SpaceId, BTreeMap<TypeName, u64>>,
    lost_packs: BTreeMap<u64, BTreeSet<SpaceId>>,
    pruned_ms: u64,
    undoable_from_ms: u64,
}

impl Catalog {
    pub fn upgrade(self, storage: &dyn Storage) -> Result<catalog::Catalog> {
        let first_runs = match sealed::load(storage, FIRST_RUNS) {
            // No space is known to be whole.
            Err(Error::Damaged(_)) => self.spaces.keys().map(|space| (*space, 0..NOT_YET)).collect(),
            stored => stored?.unwrap_or_default(),
        };
        // Without a sound file all count as lost, so that a restore leaves no change out.
        let lost_payloads = match sealed::load(storage, LOST_PAYLOADS) {
            Err(error @ Error::Bucket(_)) => return Err(error),
            stored => stored.ok().flatten().unwrap_or_else(|| self.lacking.clone()),
        };
        let names = storage.list("")?;
        let fork = names.iter().find_map(|name| name.strip_prefix(FORK_PREFIX)).map(|fork| Fork(fork.parse().ok()));
        Ok(catalog::Catalog {
            admin: self.admin,
            fork,
            run: self.run,
            packs: self.packs,
            last_pack: self.next_pack,
            last_segment: 0,
            spaces: self.spaces,
            horizons: self.horizons,
            first_runs,
            lacking: self.lacking,
            lost_payloads,
            undoable: self.undoable,
            deleted: self.deleted,
            lost_packs: self.lost_packs,
            pruned_ms: self.pruned_ms,
            undoable_from_ms: self.undoable_from_ms,
            forgotten: Default::default(),
            version: None,
        })
    }
}

/// Call it once both copies of the catalog have a later format.
pub(super) fn remove_files(storage: &dyn Storage) -> Result<()> {
    for name in storage.list("")? {
        if name == FIRST_RUNS || name == LOST_PAYLOADS || name.starts_with(FORK_PREFIX) {
            storage.remove(&name)?;
        }
    }
    Ok(())
}
