//! A stopped device's folder, as a source for a restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_disk::{Disk, ForgivingDisk};
use instep_model::{Change, ClusterMap, Kind, Prefix, SpaceId, TreeId, TypeName, parents_first, verify_changes};
use instep_payload::Files;
use instep_store::{Config, Layout, Stub, device::Store};
use instep_wire::{Record, SaveProof};

use crate::{
    Error, Result,
    meta::{self, Table, undamaged},
    outbox::{once_saved, read_proofs},
};

/// The folder of a stopped device, of any release. Nothing in it is trusted: it only says what the device took for saved.
pub struct DeviceFolder {
    store: Store,
    /// Its large payloads.
    pub files: Files,
    /// The newest map that a node has given it, if any has.
    pub map: Option<ClusterMap>,
}

impl DeviceFolder {
    /// Whether a folder has a device's store.
    pub fn is_in(disk: &dyn Disk) -> bool {
        instep_store::stored_layout(disk) == Some(Layout::Device)
    }

    /// Opening upgrades and tidies a store, so give it a disk that keeps its writes in memory.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        crate::rebuild::check_finished(&*disk)?;
        let disk = ForgivingDisk::shared(disk);
        let store = Store::open(disk.clone(), Config::device(0))?;
        if undamaged(store.meta(meta::FORMAT_KEY))?.flatten().is_some_and(|format| !meta::is_known_format(&format)) {
            return Err(Error::Invalid("a later release has written it".into()));
        }
        let map = undamaged(store.meta(meta::MAP_KEY))?.flatten().and_then(|map| meta::decode(&map).ok());
        Ok(Self { store, files: Files::open(disk)?, map })
    }

    /// The spaces that it has joined.
    pub fn spaces(&self) -> Result<Vec<SpaceId>> {
        Table::Spaces.spaces(&self.store)
    }

    /// The proofs that it keeps of a space's changes. Their signatures have not been checked.
    pub fn proofs(&self, space: SpaceId) -> Result<Vec<SaveProof>> {
        read_proofs(&self.store, space, 0).map(|stored| Ok(stored?.1)).collect()
    }

    /// Gives `take` the once saved changes of each object, parents first, with sound signatures. That is what the cluster has
    /// shown the device, also if it has since lost and refused it. Returns how many objects could not be read.
    pub fn read<E: From<Error>>(
        &self,
        space: SpaceId,
        mut take: impl FnMut(&[Record]) -> Result<(), E>,
    ) -> Result<u64, E> {
        let proven = BTreeSet::from_iter(self.proofs(space)?.into_iter().flat_map(|proof| proof.changes));
        let mut apart = BTreeMap::<TreeId, Vec<Record>>::new();
        for record in once_saved(&self.store, space, &proven)? {
            apart.entry(record.change.tree()).or_default().push(record);
        }
        let mut damaged = 0;
        let mut give = |records| match in_order(records) {
            Some(records) if records.is_empty() => Ok(0),
            Some(records) => take(&records).map(|()| 0),
            None => Ok(1),
        };
        for (ty, _) in self.store.types(space).filter(|(ty, _)| !ty.is_members()) {
            for stub in self.store.scan(space, ty, Prefix(0)) {
                let held =
                    undamaged(stub.map_err(Error::from).and_then(|stub| Ok((stub.id, self.held(space, ty, &stub)?))))?;
                let Some((tree, mut records)) = held else {
                    damaged += 1;
                    continue;
                };
                records.extend(apart.remove(&tree).unwrap_or_default());
                damaged += give(records)?;
            }
        }
        for records in apart.into_values() {
            damaged += give(records)?;
        }
        Ok(damaged)
    }

    /// Whether damage to its index may have hidden objects, uncounted, from the reads so far.
    pub fn may_hide_objects(&self) -> bool {
        self.store.entries_in_doubt()
    }

    fn held(&self, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<Vec<Record>> {
        if stub.held.heads.is_empty() {
            return Ok(Vec::new());
        }
        let root = self.store.root(space, ty, stub.id)?.ok_or(Error::Damaged)?;
        let history = self.store.history(space, ty, stub.id, &stub.held);
        let record = |change: Change| Record { ty: ty.clone(), nonce: change.is_first().then_some(root.nonce), change };
        history.map(|stored| Ok(record(stored?.change))).collect()
    }
}

/// One tree's changes, each once and parents first. Only an admin may edit the members or erase, so those are left out.
/// `None` if a signature is wrong.
fn in_order(mut records: Vec<Record>) -> Option<Vec<Record>> {
    let mut seen = BTreeSet::new();
    records.retain(|it| !it.ty.is_members() && it.change.kind != Kind::Extension && seen.insert(it.change.id()));
    let order = parents_first(records.iter().map(|it| (it.change.id(), &it.change.parents)));
    verify_changes(records.iter().map(|it| &it.change))
        .then(|| order.into_iter().map(|at| records[at].clone()).collect())
}
