//! Restoring what stopped devices hold as once saved.
//!
//! A device's folder can be forged, so the nodes judge its changes as they judge any offer: by their authors' present rights,
//! or by a proof. Only what they have allowed so, and the changes of authors whom the operator trusts, is ever offered as a
//! restore.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use instep_disk::Disk;
use instep_model::{ChangeId, DeviceId, SpaceId};
use instep_replica::DeviceFolder;
use instep_wire::Record;

use super::{
    Restored, Take, send_all,
    upload::{Cause, Left, Manner, Upload},
};
use crate::{Error, Network, PayloadStore, Result};

/// The folder of a stopped device.
pub struct DeviceSource {
    /// What the operator calls it.
    pub name: String,
    /// The spaces that it has joined.
    pub spaces: BTreeSet<SpaceId>,
    folder: DeviceFolder,
}

impl DeviceSource {
    /// Whether a folder is a device's.
    pub fn is_in(disk: &dyn Disk) -> bool {
        DeviceFolder::is_in(disk)
    }

    /// Opens one of the cluster with this `admin` key. Give it a disk that keeps its writes in memory.
    pub fn open(name: String, disk: Arc<dyn Disk>, admin: DeviceId) -> Result<Self> {
        let folder = DeviceFolder::open(disk)?;
        if folder.map.as_ref().is_some_and(|map| map.admin != admin) {
            return Err(Error::OtherCluster);
        }
        Ok(Self { name, spaces: folder.spaces()?.into_iter().collect(), folder })
    }
}

/// What is to be restored from devices' folders.
pub struct DevicePlan {
    /// The folders.
    pub sources: Vec<DeviceSource>,
    /// The spaces. The cluster must have their members, with all that the journal says of those.
    pub spaces: BTreeSet<SpaceId>,
    /// The authors whose changes are taken even if their present rights forbid them.
    pub trusted: BTreeSet<DeviceId>,
}

impl DevicePlan {
    /// Has the changes saved, and adds the outcome to what has been `restored`. `watch` sees how many are saved.
    pub fn restore(
        &self,
        network: &mut dyn Network,
        restored: &mut Restored,
        watch: &mut dyn FnMut(u64),
    ) -> Result<()> {
        let mut upload = self.upload(network, Manner::Offer, watch);
        restored.damage.extend(self.read(|_| true, &mut |space, batch| upload.push(space, batch))?);
        let mut left = upload.finish()?;
        // A node remembers only so many proofs, so it sees only those that are needed.
        if self.add_proofs(&mut upload, &left)? {
            self.read(|it| left.contains_key(&it.change.id()), &mut |space, batch| upload.push(space, batch))?;
            left = upload.finish()?;
        }
        restored.changes += upload.saved_changes;
        upload.close();

        let mut withheld = BTreeMap::<ChangeId, (SpaceId, DeviceId)>::new();
        let mut upload = self.upload(network, Manner::Restore, watch);
        let mut incomplete = BTreeSet::new();
        if !left.is_empty() {
            incomplete = send_all(&mut upload, |take| {
                let is_taken = |Record { change, .. }: &Record| match left.get(&change.id()) {
                    // A node looks at the author's rights first.
                    Some(untaken) if untaken.cause == Cause::Orphan => true,
                    Some(untaken) if untaken.cause == Cause::Forbidden && self.trusted.contains(&change.author) => true,
                    Some(untaken) if untaken.cause == Cause::Forbidden => {
                        withheld.insert(change.id(), (untaken.space, change.author));
                        false
                    }
                    Some(_) | None => false,
                };
                self.read(is_taken, take).map(drop)
            })?;
        }
        restored.changes += upload.saved_changes;
        restored.lacking_payloads.append(&mut upload.lacking);
        upload.close();

        incomplete.extend(left.values().filter(|it| it.cause == Cause::Other).map(|it| (it.space, it.tree)));
        for (change, author) in withheld {
            incomplete.remove(&(left[&change].space, left[&change].tree));
            *restored.withheld.entry(author).or_default() += 1;
        }
        restored.incomplete.append(&mut incomplete);
        Ok(())
    }

    fn upload<'a>(&'a self, network: &'a mut dyn Network, manner: Manner, watch: &'a mut dyn FnMut(u64)) -> Upload<'a> {
        let files = self.sources.iter().map(|source| &source.folder.files as &dyn PayloadStore).collect();
        Upload::new(network, manner, files, self.spaces.iter().copied(), watch)
    }

    /// Gives `take` each wanted change by itself, since a device does not keep their batches. Returns the damage, in words.
    fn read(&self, mut is_wanted: impl FnMut(&Record) -> bool, take: Take<'_>) -> Result<Vec<String>> {
        let mut damage = Vec::new();
        for source in &self.sources {
            for &space in source.spaces.intersection(&self.spaces) {
                let damaged = source.folder.read(space, |records| {
                    records.chunks(1).filter(|one| is_wanted(&one[0])).try_for_each(|one| take(space, one))
                })?;
                if damaged > 0 {
                    damage.push(format!("{}: objects of space {space} that are damaged there: {damaged}", source.name));
                }
            }
            if source.folder.may_hide_objects() {
                damage.push(format!("{}: its index is damaged, so it may have held more objects", source.name));
            }
        }
        Ok(damage)
    }

    /// Says whether the folders have a proof for any change that was forbidden.
    fn add_proofs(&self, upload: &mut Upload<'_>, left: &Left) -> Result<bool> {
        let is_forbidden = |change: &ChangeId| left.get(change).is_some_and(|it| it.cause == Cause::Forbidden);
        for source in &self.sources {
            for &space in source.spaces.intersection(&self.spaces) {
                for proof in source.folder.proofs(space)?.into_iter().map(Arc::new) {
                    if proof.changes.iter().any(is_forbidden) && proof.is_signed(space) {
                        upload.proofs.extend(proof.changes.iter().map(|change| (*change, proof.clone())));
                    }
                }
            }
        }
        Ok(!upload.proofs.is_empty())
    }
}
