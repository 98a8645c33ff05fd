//! The world's own account of what is dead, and the checks that it goes and stays away.

use std::{collections::BTreeSet, time::Duration};

use instep_disk::Disk;
use instep_model::{ChangeId, SpaceId};
use instep_store::Logged;
use memchr::memmem;

use crate::{Host, World, secs};

/// The scrub finds the last dead records, with a rest of 30 s before it and as long after a job that has failed.
pub(crate) const FREED_WITHIN: Duration = secs(120);

impl World {
    /// The change with which the operator has deleted this one, saved or not.
    pub(crate) fn deletion_of(&self, change: ChangeId) -> Option<ChangeId> {
        self.deletions_of(change).next()
    }

    /// All such changes, oldest first.
    pub(crate) fn deletions_of(&self, change: ChangeId) -> impl Iterator<Item = ChangeId> {
        self.record.changes.get(&change).into_iter().flat_map(move |written| {
            let tree = &self.record.trees[&written.tree];
            let purge = self.record.erased.get(&written.tree).map(|tree| tree.erased_head()).filter(|it| *it != change);
            let of_space = self.record.deletions.get(&tree.space).copied().filter(|_| !tree.ty.is_members());
            purge.into_iter().chain(self.record.cutoff_of(written.tree)).chain(of_space)
        })
    }

    /// Whether a node durably has the deletion that stands in for a change.
    pub(crate) fn has_deletion_of(&self, change: ChangeId, node: Host) -> bool {
        self.deletions_of(change).any(|deletion| self.has_record(deletion, node))
    }

    /// Takes a node's word that a deletion covers a change, or another of its batch. Of several, it need have only one.
    pub(crate) fn note_gone(&mut self, change: ChangeId, node: Host) {
        let batch = self.record.changes[&change].batch.and_then(|first| self.record.batches.get(&first));
        let batch = batch.into_iter().flatten().chain([&change]);
        let deletions = BTreeSet::from_iter(batch.flat_map(|id| self.deletions_of(*id)));
        match Vec::from_iter(deletions)[..] {
            [] => panic!("{} calls the live {change:?} gone", self.name(node)),
            [deletion] => self.note_saved(deletion, node),
            ref several => {
                let is_sound =
                    |it: &ChangeId| self.is_saved(*it) || self.has_two_copies(*it) || self.is_on_two_owners(*it, node);
                assert!(
                    !self.options.check_each_step || several.iter().any(is_sound),
                    "{} calls {change:?} gone before any of {several:?} is saved",
                    self.name(node)
                );
            }
        }
    }

    /// Whether two owners have a record fsynced, under a map that has `node` among them. The newest map may only have been proposed.
    fn is_on_two_owners(&self, change: ChangeId, node: Host) -> bool {
        let space = self.record.changes[&change].author.space;
        let owners = self.maps.iter().map(|map| map.owners(&space).map(|owner| self.nodes[usize::from(owner)]));
        let has = |owner: &&Host| self.has_record(change, **owner);
        owners.filter(|owners| owners.contains(&node)).any(|owners| owners.iter().filter(has).count() >= 2)
    }

    /// Whether a pack may leave out a record: its node has the deletion, or has not owned the space at some time since.
    pub(crate) fn may_omit(&self, node: Host, logged: &Logged) -> bool {
        let is_owner_by = |map: &instep_model::ClusterMap| {
            map.owners(&logged.space).iter().any(|owner| self.nodes[usize::from(*owner)] == node)
        };
        let departure = self.try_node(node).and_then(|node| node.store().departure(logged.space));
        departure.is_some_and(|departure| logged.end <= departure.offset) && !self.maps.iter().all(is_owner_by)
            || self.has_deletion_of(logged.id, node)
    }

    /// A file of a node that has a record or a large payload of one of a space's objects. Where some have expired, only those count.
    pub fn file_with_content(&self, node: Host, space: SpaceId) -> Option<String> {
        let of_objects = self.record.changes.values().filter(|it| it.author.space == space && it.payload.is_some());
        let is_whole = self.record.cutoffs.iter().all(|cutoff| cutoff.space != space);
        let of_objects = of_objects.filter(|written| is_whole || self.has_expired(written.tree));
        let trees = Vec::from_iter(of_objects.clone().map(|written| written.tree.to_string()));
        let signatures = Vec::from_iter(of_objects.filter_map(|written| written.signature));
        let disk = self.disk(node).snapshot();
        disk.files().into_iter().map(|(path, _)| path).find(|path| {
            let bytes = disk.read(path).ok().flatten().unwrap_or_default();
            let copied = self.record.copied_into_caches.get(&(node, path.clone()));
            let is_copied = |signature: &[u8]| copied.is_some_and(|copied| memmem::find(copied, signature).is_some());
            path.starts_with(&format!("payloads/{space}/"))
                && (is_whole || trees.iter().any(|tree| path.contains(tree)))
                || signatures
                    .iter()
                    .any(|signature| memmem::find(&bytes, &signature.0).is_some() && !is_copied(&signature.0))
        })
    }

    /// Waits until no file of these nodes has [such content](World::file_with_content).
    #[track_caller]
    pub fn wait_until_freed(&mut self, nodes: &[Host], space: SpaceId) {
        let deadline = self.now + FREED_WITHIN;
        while let Some((node, path)) =
            nodes.iter().find_map(|node| Some((*node, self.file_with_content(*node, space)?)))
        {
            assert!(self.now < deadline, "{} keeps dead bytes in {path}\n{}", self.name(node), self.describe());
            self.run_for(secs(2));
        }
    }

    /// Checks, at rest, that a deleted space's tablets come to know of it and that its owners free it.
    pub(crate) fn check_deleted(&mut self, space: SpaceId, limit: Duration) {
        self.wait_until("the tablets of a deleted space have refused their writes", limit, |world| {
            world.members_of(space).into_iter().all(|tablet| {
                let status = world.try_replica(tablet.host).map(|replica| replica.status(space, world.clock(tablet)));
                matches!(status, Some(Ok(status)) if status.deleted && !status.in_step && status.unsaved == 0)
            })
        });
        self.wait_until_freed(&self.owners(space), space);
    }
}
