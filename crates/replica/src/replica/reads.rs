//! The calls that read. All take `&self`, but for those that write to the log of changed objects.

use std::ops::Bound;

use instep_model::{ChangeId, DeviceId, Digest, Heads, Members, Root, SpaceId, TreeId, TypeName};
use instep_wire::Now;

use super::Replica;
use crate::{
    ChangeInfo, Changed, ChangedCursor, Entry, Filter, Gist, Object, Page, Passed, PayloadReader, Refused, Result,
    Snapshot, Status, Unsaved,
    core::Core,
    meta::Table,
    outbox::Local,
    read::{Changes, NO_CONTENT, Reader},
    trees::Log,
    value::{self, Lender, Memos},
};

/// Runs its argument on the replica.
type Lend<'a> = &'a dyn Fn(&mut dyn FnMut(&Replica));

impl Lender for Replica {
    fn core(&self) -> &Core {
        &self.core
    }

    fn local(&self, space: SpaceId) -> Result<&Local> {
        Ok(self.space(space)?.local())
    }

    fn memos(&self) -> &Memos {
        &self.memos
    }
}

impl Replica {
    fn reader(&self, space: SpaceId) -> Result<Reader<'_>> {
        Ok(self.space(space)?.reader(&self.core, &self.long_histories))
    }

    /// The device's id.
    pub fn id(&self) -> DeviceId {
        self.core.config.key.id()
    }

    /// [`Config::preparing_threads`](crate::Config::preparing_threads).
    pub fn preparing_threads(&self) -> usize {
        self.core.config.preparing_threads
    }

    /// The joined spaces, in order.
    pub fn spaces(&self) -> Vec<SpaceId> {
        self.spaces.keys().copied().collect()
    }

    /// A space's state.
    pub fn status(&self, space: SpaceId, now: Now) -> Result<Status> {
        self.space(space)?.status(&self.core, now)
    }

    /// [`Status::digest`] alone.
    pub fn digest(&self, space: SpaceId) -> Result<Digest> {
        let local = self.local(space)?;
        local.check_loaded().and_then(|()| local.digest(&self.core))
    }

    /// [`Status::digest_mismatches`] alone.
    pub fn digest_mismatches(&self, space: SpaceId) -> Result<u64> {
        Ok(self.space(space)?.stream().mismatches())
    }

    /// A space's members, as far as the device knows them.
    pub fn members(&self, space: SpaceId) -> Result<&Members> {
        Ok(self.local(space)?.trees().members())
    }

    /// An object's heads and state. Reads no content.
    pub fn entry(&self, space: SpaceId, object: TreeId) -> Result<Entry> {
        self.reader(space)?.entry(object)
    }

    /// An object's root, unless the index lacks that.
    pub fn root(&self, space: SpaceId, object: TreeId) -> Result<Option<Root>> {
        let (ty, _) = self.local(space)?.locate(&self.core, object)?;
        Ok(self.core.store.root(space, &ty, object)?)
    }

    /// The entries of some objects of one type, as [`Replica::list`] has them: `None` for one that it lacks.
    pub fn entries(&self, space: SpaceId, ty: &TypeName, objects: &[TreeId]) -> Result<Vec<Option<Entry>>> {
        self.reader(space)?.entries(ty, objects)
    }

    /// An object with its value.
    pub fn object(&self, space: SpaceId, object: TreeId) -> Result<Object> {
        Self::object_on_loan(&|read| read(self), space, object)
    }

    /// [`Replica::object`], for a replica that others use meanwhile. `lend` runs its argument on it, which is always
    /// brief; the merging is done in between. If `lend` does not, this fails.
    pub fn object_on_loan(lend: Lend<'_>, space: SpaceId, object: TreeId) -> Result<Object> {
        value::read_object(&|read| lend(&mut |replica| read(replica)), space, object)
    }

    /// An object's last opaque change in replay order, if it has one and is not deleted. See [`Replica::object_on_loan`].
    pub fn last_opaque(lend: Lend<'_>, space: SpaceId, object: TreeId) -> Result<Option<ChangeId>> {
        let (entry, merged) = value::read(&|read| lend(&mut |replica| read(replica)), space, object)?;
        if entry.held_heads.is_empty() {
            Err(NO_CONTENT)
        } else {
            Ok(merged.opaque.filter(|_| !merged.deleted).map(|(change, _)| change))
        }
    }

    /// An object's content in short. See [`Replica::object_on_loan`].
    pub fn gist(lend: Lend<'_>, space: SpaceId, object: TreeId) -> Result<Gist> {
        value::read_gist(&|read| lend(&mut |replica| read(replica)), space, object)
    }

    /// Up to `limit` steps of an object's held history in replay order, root first. `after` is the `next` of the page
    /// before, and all pages are of the heads that the first had. It can also be a change, to go on from in today's order.
    pub fn history(
        &self,
        space: SpaceId,
        object: TreeId,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        self.changes_since(space, object, &Heads::default(), after, limit)
    }

    /// [`Replica::history`], without the changes `since` and their ancestors.
    pub fn changes_since(
        &self,
        space: SpaceId,
        object: TreeId,
        since: &Heads,
        after: Option<ChangeId>,
        limit: usize,
    ) -> Result<Page<ChangeInfo, ChangeId>> {
        self.reader(space)?.changes_since(object, since, after, limit)
    }

    /// Does a bounded part of the work that [`Replica::history`] would for a long one, and says how much is left.
    pub fn prepare_history(&self, space: SpaceId, object: TreeId) -> Result<u64> {
        self.reader(space)?.prepare_history(object)
    }

    /// The payload of a held, unsaved or refused change. The root's is empty.
    pub fn payload(&self, space: SpaceId, object: TreeId, change: ChangeId) -> Result<PayloadReader> {
        self.reader(space)?.payload(object, change)
    }

    /// Up to `limit` objects, from just after `after`. With `filter.ty` set, `after` need not exist.
    pub fn list(
        &self,
        space: SpaceId,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<Entry, TreeId>> {
        self.reader(space)?.list(filter, after, limit)
    }

    /// [`Replica::list`], with whether each object is deleted. Reads no content.
    pub fn list_with_deleted(
        &self,
        space: SpaceId,
        filter: &Filter,
        after: Option<TreeId>,
        limit: usize,
    ) -> Result<Page<(Entry, bool), TreeId>> {
        self.reader(space)?.list_with_deleted(filter, after, limit)
    }

    /// Up to `limit` unsaved changes in the order of writing, from just after the place `after`. Reads no disk.
    pub fn unsaved(&self, space: SpaceId, after: Option<u64>, limit: usize) -> Result<Page<Unsaved, u64>> {
        self.reader(space)?.unsaved(after, limit)
    }

    /// Up to `limit` objects that have refused changes, in order, from `lowest` on.
    pub fn refused_objects(&self, space: SpaceId, lowest: TreeId, limit: usize) -> Result<Vec<TreeId>> {
        self.reader(space)?.refused_objects(lowest, limit)
    }

    /// Up to `limit` refused changes in the order of writing, from just after `after`.
    pub fn refused(&self, space: SpaceId, after: Option<ChangeId>, limit: usize) -> Result<Page<Refused, ChangeId>> {
        self.reader(space)?.refused(after, limit)
    }

    /// A type's heads as they are now. It takes time for those in memory alone.
    pub fn snapshot(&self, space: SpaceId, ty: &TypeName) -> Result<Snapshot> {
        Ok(self.reader(space)?.snapshot(ty))
    }

    /// The cursor before all selected and pinned objects. The first call begins the log, which is kept from then on.
    pub fn first_changed_cursor(&mut self, space: SpaceId, now: Now) -> Result<ChangedCursor> {
        let (space, core) = self.enter(space, now)?;
        let (extent, stamp) = space.local_mut().change_trees(core, |trees, core| trees.ensure_changed_log(core))?;
        Ok(ChangedCursor::first(extent, stamp))
    }

    /// Whether objects have expired that [`Replica::changed`] does not have yet. They are added in the background.
    pub fn has_untold_expiries(&self, space: SpaceId) -> Result<bool> {
        Ok(self.local(space)?.trees().has_untold_expiries())
    }

    /// A space that has such objects. It looks only at those that have a record of an expiry.
    pub fn space_with_untold_expiries(&self) -> Result<Option<SpaceId>> {
        let spaces = Table::Expired.spaces(&self.core.store)?;
        Ok(spaces.into_iter().find(|space| self.has_untold_expiries(*space).unwrap_or(false)))
    }

    /// Adds some of those at once.
    pub fn tell_of_expiries(&mut self, space: SpaceId, now: Now) -> Result<()> {
        let (space, core) = self.enter(space, now)?;
        space.local_mut().tell_of_expiries(core)
    }

    /// Whether an object has a change that waits to be saved.
    pub fn has_unsaved(&self, space: SpaceId, object: TreeId) -> Result<bool> {
        let local = self.reader(space)?.local;
        local.check_loaded()?;
        Ok(local.outbox().of_tree(object).rev().any(|(_, queued)| local.outbox().is_unsaved(&queued.id)))
    }

    /// How many changes have been saved since the replica was opened.
    pub fn saves(&self) -> u64 {
        self.core.lately_saved.count()
    }

    /// How many of a space's local changes have ceased to count since the replica was opened, as when they were refused.
    pub fn taken_back(&self, space: SpaceId) -> u64 {
        self.core.taken_back.get(&space).copied().unwrap_or(0)
    }

    /// Moves the cursor a bounded step, past at most `limit` objects. It stays as it is once there are no more.
    /// A crash can take back what it has passed, so give it out only once [`Replica::make_durable`] is.
    pub fn changed(&self, space: SpaceId, cursor: &mut ChangedCursor, limit: usize) -> Result<Vec<Changed>> {
        self.reader(space)?.changed(cursor, limit)
    }

    /// [`Replica::first_changed_cursor`] for all spaces, those that are joined later included.
    pub fn first_cursor_of_all_spaces(&mut self, now: Now) -> Result<ChangedCursor> {
        self.stir(now);
        let mut log = Log::of_device(&self.core);
        let (extent, stamp) = log.ensure(&mut self.core)?;
        for space in self.spaces.values_mut() {
            space.local_mut().log_to(log);
        }
        Ok(ChangedCursor::first(extent, stamp))
    }

    /// [`Replica::changed`] for such a cursor, which passes over the objects of types other than `only`.
    pub fn changed_in_all_spaces(
        &self,
        cursor: &mut ChangedCursor,
        only: Option<&TypeName>,
        limit: usize,
    ) -> Result<Passed> {
        let reader_from = |from| {
            let (_, space) = self.spaces.range((from, Bound::Unbounded)).next()?;
            Some(space.reader(&self.core, &self.long_histories))
        };
        Changes { core: &self.core, log: Log::of_device(&self.core), reader_from: &reader_from, only }
            .step(cursor, limit)
    }
}
