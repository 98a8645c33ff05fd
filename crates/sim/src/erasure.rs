//! The checks that an erased object says so, and leaves every file.
//!
//! A payload may be compressed, but it never goes anywhere without its change's signature, which cannot be.

use std::collections::BTreeSet;

use bytes::Bytes;
use instep_disk::{Disk, SimDisk};
use instep_model::{ChangeId, TreeId};
use instep_replica::{Error, Replica, SaveState};
use memchr::memmem;

use crate::{Host, Tablet, World, deletions::FREED_WITHIN, record::Written, secs};

/// So many bytes of a payload are its own, since all are made of random numbers.
const MARKER_BYTES: usize = 24;

pub(crate) fn files_with_markers(disk: &SimDisk, markers: &[Bytes]) -> Vec<String> {
    let has_marker = |path: &String| {
        let bytes = disk.read(path).ok().flatten().unwrap_or_default();
        markers.iter().any(|marker| memmem::find(&bytes, marker).is_some())
    };
    disk.files().into_iter().map(|(path, _)| path).filter(has_marker).collect()
}

impl World {
    pub(crate) fn check_answers_erased(&self, tablet: Tablet, object: TreeId) {
        let (replica, machine) = (self.replica(tablet), &self.machines[tablet.host.0]);
        let changes = &self.record.trees[&object].changes;
        let payloads = changes.iter().step_by(changes.len() / 8 + 1).filter(|id| **id != object.erased_head());
        let reads = [replica.object(tablet.space, object).err(), replica.history(tablet.space, object, None, 1).err()];
        for error in payloads.map(|id| replica.payload(tablet.space, object, *id).err()).chain(reads) {
            let is_excused = error.is_some() && (machine.is_corrupted() || machine.disk.has_crashed());
            assert!(
                matches!(error, Some(Error::Erased(_))) || is_excused,
                "{} answers a read of the erased {object:?} with {error:?}",
                machine.name
            );
        }
    }

    /// What shows these objects on the disk of `host`, or on any.
    fn markers_of(&self, objects: &[TreeId], host: Option<Host>) -> Vec<Bytes> {
        let changes = objects.iter().flat_map(|object| &self.record.trees[object].changes);
        // A refused repeat of a keyed write is an object of its own, with the payload of its original.
        let may_be_here = |other: &Written| {
            !objects.contains(&other.tree) && (other.saved.is_some() || host.is_none_or(|it| it == other.author.host))
        };
        let is_also_of_another = |payload: &Bytes| {
            let has_it = |other: &Written| other.payload.as_ref() == Some(payload);
            self.record.second_objects.iter().any(|id| has_it(&self.record.changes[id]))
                && self.record.changes.values().any(|other| has_it(other) && may_be_here(other))
        };
        let may_stay = |change| host.is_some_and(|host| self.may_stay_refused(host, change));
        let mut markers = Vec::new();
        for written in changes.filter(|id| !may_stay(**id)).map(|id| &self.record.changes[id]) {
            let Some(payload) = &written.payload else { continue };
            markers.extend(written.signature.map(|signature| Bytes::copy_from_slice(&signature.0)));
            let is_its_own = payload.len() >= MARKER_BYTES && !is_also_of_another(payload);
            markers.extend(is_its_own.then(|| payload.slice(..MARKER_BYTES)));
        }
        markers
    }

    /// The files of a disk that have a record, or the beginning of a payload, of one of these objects.
    pub fn files_with(&self, disk: &SimDisk, objects: &[TreeId]) -> Vec<String> {
        files_with_markers(&disk.snapshot(), &self.markers_of(objects, None))
    }

    /// Whether a tablet has its own write to an expired object on its refused list, and an owner no longer knows of the erasure.
    /// The guarantees let such a write stay until it is discarded.
    fn may_stay_refused(&self, host: Host, change: ChangeId) -> bool {
        let Written { author, tree, .. } = self.record.changes[&change];
        let has_forgotten =
            |owner: &Host| self.try_node(*owner).is_some_and(|it| !it.store().has_purge(author.space, tree));
        let is_refused = |it: &Replica| matches!(it.save_state(author.space, change), Ok(SaveState::Refused(_)));
        author.host == host
            && self.has_expired(tree)
            && self.try_replica(host).is_some_and(is_refused)
            && self.owners(author.space).iter().any(has_forgotten)
    }

    /// A file of a machine with something of an erased object that it can know of.
    pub fn file_with_erased(&self, host: impl Into<Host>) -> Option<String> {
        let host = host.into();
        let can_know = |object: &TreeId| {
            let space = self.record.trees[object].space;
            // A former owner may have the last copy of what a restored cluster has lost, and then says so in its status.
            let is_excused = self.record.is_restored()
                && !self.owners(space).contains(&host)
                && self.try_node(host).is_some_and(|node| node.status().former_spaces > 0);
            self.record.is_erased(*object)
                && !is_excused
                && (self.nodes.contains(&host)
                    || self.readers(space).contains(&Tablet { host, space })
                    || self.boxes_of(space).contains(&host))
        };
        let objects = Vec::from_iter(self.record.erased.iter().copied().filter(can_know));
        let markers = self.markers_of(&objects, Some(host));
        let disk = self.disk(host).snapshot();
        files_with_markers(&disk, &markers).into_iter().find(|path| {
            let Some(copied) = self.record.copied_into_caches.get(&(host, path.clone())) else { return true };
            let bytes = disk.read(path).ok().flatten().unwrap_or_default();
            markers.iter().any(|it| memmem::find(&bytes, it).is_some() && memmem::find(copied, it).is_none())
        })
    }

    /// Waits until no running machine has such a file.
    #[track_caller]
    pub fn wait_until_erased(&mut self) {
        if self.record.erased.is_empty() {
            return;
        }
        let deadline = self.now + FREED_WITHIN;
        let hosts = BTreeSet::from_iter(
            self.apps.keys().map(|tablet| tablet.host).chain(self.nodes_in_map()).chain(self.boxes()),
        );
        while let Some((host, path)) =
            hosts.iter().filter(|host| self.is_up(**host)).find_map(|host| Some((*host, self.file_with_erased(*host)?)))
        {
            let has = |object: &&TreeId| self.files_with(self.disk(host), &[**object]).contains(&path);
            let objects = || Vec::from_iter(self.record.erased.iter().filter(has));
            assert!(
                self.now < deadline,
                "{} keeps in {path} the erased {:?}\n{}",
                self.name(host),
                objects(),
                self.describe()
            );
            self.run_for(secs(3));
            for node in self.nodes_in_map() {
                if self.is_up(node) {
                    self.tell_of_owners(node);
                }
            }
        }
    }
}
