//! The two kinds of folder that a restore reads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_disk::Disk;
use instep_model::{ChangeId, DeviceId, NodeIndex, SpaceId};
use instep_node::{
    NodeFolder,
    backup_protocol::{Block, Tier},
};
use instep_wire::{PayloadKey, Position};

use crate::{Archive, Error, PayloadStore, Place, Result};

/// A backup, or the folder of a stopped node.
pub struct Source {
    pub(super) name: String,
    kind: Kind,
}

enum Kind {
    Backup { archive: Box<Archive>, until_ms: u64 },
    Node(Box<NodeFolder>),
}

impl Source {
    /// Opens a source of the cluster with this `admin` key. Give it a disk that keeps its writes in memory.
    pub fn open(name: String, disk: Arc<dyn Disk>, admin: DeviceId) -> Result<Self> {
        if Archive::is_in(&*disk)? {
            return Self::open_backup(name, disk.into(), admin);
        }
        if !NodeFolder::has_store(&*disk) {
            return Err(Error::NoSource);
        }
        let folder = Box::new(NodeFolder::open(disk)?);
        if folder.place.as_ref().is_some_and(|(_, map)| map.admin != admin) {
            return Err(Error::OtherCluster);
        }
        Ok(Self { name, kind: Kind::Node(folder) })
    }

    /// [`Self::open`] for a source that can only be a backup.
    pub fn open_backup(name: String, place: Place, admin: DeviceId) -> Result<Self> {
        let archive = Box::new(Archive::open_to_read(place)?);
        if archive.catalog.admin != admin {
            return Err(Error::OtherCluster);
        }
        Ok(Self { name, kind: Kind::Backup { archive, until_ms: u64::MAX } })
    }

    /// Leaves out the runs that began after a time, and says whether all that was live then is still here.
    /// `None` for a node's folder, which has no runs.
    pub fn end_at(&mut self, time_ms: u64) -> Option<bool> {
        let Kind::Backup { archive, until_ms } = &mut self.kind else { return None };
        *until_ms = time_ms;
        Some(time_ms >= archive.catalog.undoable_from_ms)
    }

    /// See [`Version::alive_ms`](super::Version::alive_ms). A node's folder tells only when its cluster was last opened.
    pub(super) fn alive_ms(&self, spaces: impl Iterator<Item = SpaceId>) -> Result<BTreeMap<SpaceId, u64>> {
        let mut times = BTreeMap::new();
        match &self.kind {
            Kind::Backup { archive, until_ms } => {
                times = archive.last_additions(*until_ms)?;
            }
            Kind::Node(folder) => {
                if let Some((node, map)) = &folder.place {
                    times.extend(spaces.filter(|it| map.owners(it).contains(node)).map(|it| (it, map.era() * 1000)));
                }
            }
        }
        Ok(times)
    }

    pub(super) fn is_folder_of_a_node(&self) -> bool {
        matches!(self.kind, Kind::Node(_))
    }

    pub(super) fn payloads(&self) -> &dyn PayloadStore {
        match &self.kind {
            Kind::Backup { archive, .. } => &*archive.payloads,
            Kind::Node(folder) => &folder.files,
        }
    }

    /// The payloads that a backup's runs had yet to fetch.
    pub(super) fn unfetched_payloads(&self) -> BTreeSet<PayloadKey> {
        match &self.kind {
            Kind::Backup { archive, .. } => archive.unfetched_payloads(),
            Kind::Node(_) => BTreeSet::new(),
        }
    }

    /// [`Archive::partial_spaces`].
    pub(super) fn partial_spaces(&self) -> Result<BTreeSet<SpaceId>> {
        match &self.kind {
            Kind::Backup { archive, until_ms } => Ok(archive.partial_spaces(*until_ms)),
            Kind::Node(_) => Ok(BTreeSet::new()),
        }
    }

    /// [`NodeFolder::log_end`].
    pub(super) fn log_end(&self) -> Option<Position> {
        let Kind::Node(folder) = &self.kind else { return None };
        folder.log_end
    }

    /// [`NodeFolder::reached`], if the node owns this space.
    pub(super) fn reached_in(&self, space: SpaceId) -> Vec<Position> {
        let Kind::Node(folder) = &self.kind else { return Vec::new() };
        let is_owner = folder.place.as_ref().is_some_and(|(node, map)| map.owners(&space).contains(node));
        if is_owner { folder.reached.clone() } else { Vec::new() }
    }

    /// The node whose folder it is.
    pub(super) fn node(&self) -> Option<NodeIndex> {
        let Kind::Node(folder) = &self.kind else { return None };
        folder.place.as_ref().map(|(node, _)| *node)
    }

    /// [`NodeFolder::unconfirmed_puts`]. A backup has only saved changes.
    pub(super) fn unconfirmed_puts(&self) -> Result<BTreeSet<ChangeId>> {
        match &self.kind {
            Kind::Backup { .. } => Ok(BTreeSet::new()),
            Kind::Node(folder) => Ok(folder.unconfirmed_puts()?),
        }
    }

    /// Gives `take` the wanted blocks, parents first. Returns what damage it has passed over, in words.
    pub(super) fn read(
        &self,
        is_wanted: impl FnMut(SpaceId, Tier) -> bool,
        take: impl FnMut(Block) -> Result<()>,
    ) -> Result<Vec<String>> {
        let damage = match &self.kind {
            Kind::Backup { archive, until_ms } => archive.read_as_of(*until_ms, is_wanted, take)?,
            Kind::Node(folder) => folder.read(is_wanted, take)?,
        };
        Ok(damage.iter().map(|damage| format!("{}: {damage}", self.name)).collect())
    }
}
