//! Local writes: checked, signed and put in the outbox, all or none.

use std::{
    collections::{BTreeMap, btree_map},
    ops::Range,
};

use instep_model::{Change, ChangeId, Heads, Mark, Right, TreeId, TypeName, limits::PARENTS};
use instep_payload::Lease;
use instep_store::device::Store;
use instep_wire::Record;

use super::{Lane, Overlay, Queued, Seq, Unconfirmed, batches::Binder, encode_record, put_record};
use crate::{
    Commit, Content, Edit, Error, Event, Result, Target, Written, core::Core, meta::undamaged, outbox::Local,
    stage::Signed, view::is_erased,
};

/// A write in the making. The outbox learns nothing of it until it is committed.
#[derive(Default)]
struct Batch {
    written: Vec<Written>,
    queued: Vec<(Seq, Queued)>,
    /// Each tree written, as it is with the edits so far.
    trees: BTreeMap<TreeId, (TypeName, Overlay)>,
    /// The tree of each change so far.
    ids: foldhash::HashMap<ChangeId, TreeId>,
    leases: Vec<Lease>,
    binder: Binder,
}

impl Local {
    pub fn write(&mut self, core: &mut Core, edits: Vec<Edit>, time_ms: u64) -> Result<(Commit, Vec<Written>)> {
        self.write_with(core, edits, time_ms, Binder::default(), |_| Ok(()))
    }

    /// Makes `edits`, in one batch with what the `binder` has, and in one commit with whatever `also` writes.
    pub(super) fn write_with(
        &mut self,
        core: &mut Core,
        edits: Vec<Edit>,
        time_ms: u64,
        binder: Binder,
        also: impl FnOnce(&mut Store) -> Result<()>,
    ) -> Result<(Commit, Vec<Written>)> {
        self.check_outbox(core, edits.len())?;
        let (count, first) = (edits.len(), self.outbox.next_seq(Lane::Local));
        let mut batch =
            Batch { written: Vec::with_capacity(count), queued: Vec::with_capacity(count), binder, ..Batch::default() };
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        let (commit, ()) = core.transact(|core| {
            edits.into_iter().try_for_each(|edit| self.add_edit(core, &mut batch, edit, time_ms))?;
            batch.binder.store(&mut core.store, self.id)?;
            for (tree, (ty, _)) in &batch.trees {
                changed.entry(ty.clone()).or_default().push(*tree);
            }
            for (ty, objects) in &changed {
                self.trees.changed_log().add_objects(&mut core.store, ty, objects.iter().copied())?;
            }
            also(&mut core.store)?;
            // It can be read before its fsync ends, and a kill must not take back what has been read.
            core.txn.write_at_once();
            Ok(())
        })?;
        core.expect_writes();
        self.forget_confirmed(core);
        self.unconfirmed.push(Unconfirmed::new(commit, first..self.outbox.next_seq(Lane::Local), batch.leases));
        self.outbox.batches.bind(&batch.binder);
        self.outbox.trees.reserve(batch.trees.len());
        for (seq, mut queued) in batch.queued {
            queued.commit = commit.0;
            self.outbox.insert(seq, &batch.trees[&queued.tree].0, queued);
        }
        for (tree, (_, overlay)) in batch.trees {
            self.outbox.set_overlay(tree, overlay);
        }
        self.overlay_second_starts(core, first..self.outbox.next_seq(Lane::Local));
        self.tell_written(core, changed);
        Ok((commit, batch.written))
    }

    /// A write lays its new objects over nothing. But a keyed or named one can be in the index or the outbox already, and
    /// then has to be placed anew. `seqs` are the write's changes.
    pub(super) fn overlay_second_starts(&mut self, core: &mut Core, seqs: Range<Seq>) {
        let marked = self
            .outbox
            .changes
            .range(seqs.clone())
            .map(|(_, it)| it)
            .filter(|it| it.has_name || it.operation.is_some());
        let started = marked.filter(|it| it.parents.has(&it.tree.as_change())).map(|it| it.tree);
        let was_here = |tree: &TreeId| {
            self.outbox.of_tree(*tree).any(|(seq, _)| !seqs.contains(&seq))
                || !matches!(core.store.stub(self.id, &self.outbox.trees[tree].ty, *tree), Ok(None))
        };
        let trees = Vec::from_iter(started.filter(was_here));
        if trees.is_empty() {
            return;
        }
        for tree in trees {
            self.outbox.upset(tree);
        }
        // The write is made, so it must not fail now. The next turn loads the outbox from the disk.
        self.must_reload |= self.refresh_overlays(core, false).is_err();
    }

    /// Fails unless so many `more` changes can be queued.
    pub fn check_outbox(&self, core: &Core, more: usize) -> Result<()> {
        core.check_disk()?;
        if self.must_reload {
            return Err(Error::Storage(std::io::Error::other("the outbox cannot be read")));
        }
        if core.room.is_overdrawn(self.claim()) {
            return Err(Error::StorageFull);
        }
        self.outbox.check_room(more)
    }

    /// Keeps the objects of a write that has been made, and tells of them. Any that the index has are kept already.
    pub(super) fn tell_written(&mut self, core: &mut Core, changed: BTreeMap<TypeName, Vec<TreeId>>) {
        for (ty, objects) in changed {
            for &tree in &objects {
                self.keep_written(&ty, tree, None);
            }
            core.tell_durably(Event::Changed { space: self.id, ty, objects });
        }
        self.has_moved = true;
    }

    fn add_edit(&mut self, core: &mut Core, batch: &mut Batch, edit: Edit, time_ms: u64) -> Result<()> {
        let Edit { target, mut content } = edit;
        let Signed { record, .. } = match (content.signed.take(), target) {
            (Some(signed), target) => {
                self.check_writable(core, &signed.record.ty)?;
                signed.check_place(&core.stager, self.id, &target, &batch.written)?;
                signed
            }
            (None, Target::Create(ty)) => {
                self.check_writable(core, &ty)?;
                core.stager.sign_first(self.id, ty, &mut content, time_ms)?
            }
            (None, Target::Append { object, parents }) => {
                let are_chosen = parents.is_some();
                let likely = content.guess.as_ref().and_then(|guess| guess.ty.as_ref());
                let is_empty_put = content.derived.as_ref().is_some_and(|derived| derived.mark.is_of_empty_put());
                let parents = self.parents_for(core, batch, (object, likely), parents, is_empty_put)?;
                let parents = self.join(core, batch, object, parents, time_ms)?;
                let tree = (&batch.trees[&object].0, object);
                let signed = self.sign_on(core, tree, parents, &mut content, time_ms)?;
                // A change that follows the heads cannot be here yet.
                if are_chosen { self.make_unique(core, signed, &content)? } else { signed }
            }
            (None, Target::After(index)) => {
                let &Written { object, change, .. } = Written::earlier(&batch.written, index)?;
                let tree = (&batch.trees[&object].0, object);
                self.sign_on(core, tree, Heads::one(change), &mut content, time_ms)?
            }
        };
        // A key or a name can start an object that has existed before.
        if record.change.is_first() && record.change.mark.is_some() {
            self.check_not_erased(core, &record.ty, record.change.tree())?;
            self.check_second_start(core, &record.ty, record.change.tree())?;
        }
        if record.change.has_name() {
            self.check_put(core, &record.ty, record.change.tree())?;
        }
        batch.written.push(Written::of(&record.change));
        self.add_record(core, batch, &record)?;
        content.file_under(self.id, &record.ty, record.change.tree())?;
        if content.lease.as_ref().map(Lease::key) != record.large_payload(self.id).as_ref() {
            return Err(Error::Invalid("the edit's payload was filed under another object".into()));
        }
        batch.leases.extend(content.lease);
        Ok(())
    }

    /// The change that has been signed ahead if it has these `parents`, or else a new one.
    fn sign_on(
        &mut self,
        core: &Core,
        (ty, tree): (&TypeName, TreeId),
        parents: Heads,
        content: &mut Content,
        time_ms: u64,
    ) -> Result<Signed> {
        let is_right = |it: &Change| (it.tree(), &it.parents, it.author) == (tree, &parents, core.config.key.id());
        // It may have been signed without knowing the type.
        let is_salted = |it: &Change| it.mark.is_some() || !ty.is_private();
        if let Some(change) = content.guess.take().map(|guess| guess.change).filter(is_right).filter(is_salted) {
            return Ok(Signed { space: self.id, record: Record { ty: ty.clone(), nonce: None, change } });
        }
        self.outbox.work.signings += 1;
        core.stager.sign_next(self.id, (ty, tree), parents, content, time_ms)
    }

    /// Signs a change again, a millisecond later each time, for as long as an earlier write has made the same one.
    ///
    /// A change can be in only one batch. The other would be saved without it, or share the first one's waits and refusal.
    fn make_unique(&self, core: &Core, mut signed: Signed, content: &Content) -> Result<Signed> {
        loop {
            let Record { ty, change, .. } = &signed.record;
            if !self.lacking(core, ty, change.tree(), &[change.id()])?.is_empty() {
                return Ok(signed);
            }
            let (parents, later) = (change.parents.clone(), change.time_ms.wrapping_add(1));
            signed = core.stager.sign_next(self.id, (ty, change.tree()), parents, content, later)?;
        }
    }

    /// Stores a change, unless this write has made it already.
    fn add_record(&mut self, core: &mut Core, batch: &mut Batch, record: &Record) -> Result<()> {
        self.check_period(&record.ty)?;
        let (id, tree) = (record.change.id(), record.change.tree());
        let (_, overlay) = batch.trees.entry(tree).or_insert_with(|| (record.ty.clone(), Overlay::default()));
        if overlay.deleted {
            return Err(Error::Deleted(tree));
        }
        if batch.ids.insert(id, tree).is_some() {
            return Ok(());
        }
        let (seq, encoded) = (self.outbox.take_seq(Lane::Local), encode_record(record));
        put_record(&mut core.store, self.id, seq, &encoded)?;
        let queued = Queued::written(self.id, record, encoded.len());
        overlay.add(&queued);
        if matches!(record.change.mark, Some(Mark::Put(_))) {
            self.forget_last_put(core, tree)?;
        }
        batch.binder.add(seq, &queued);
        batch.queued.push((seq, queued));
        Ok(())
    }

    /// Gives parents that one change can name, and that follow all of `heads`. Where those are too many, it adds joins:
    /// changes that name some of them each, and leave the value as it is.
    fn join(
        &mut self,
        core: &mut Core,
        batch: &mut Batch,
        tree: TreeId,
        mut heads: Heads,
        time_ms: u64,
    ) -> Result<Heads> {
        while heads.len() > PARENTS {
            let mut joins = Vec::new();
            for parents in heads.chunks(PARENTS).map(|some| some.iter().copied().collect()) {
                let ty = &batch.trees[&tree].0;
                let signed = core.stager.sign_next(self.id, (ty, tree), parents, &Content::join(), time_ms)?;
                let Signed { record, .. } = self.make_unique(core, signed, &Content::join())?;
                self.add_record(core, batch, &record)?;
                joins.push(record.change.id());
            }
            heads = joins.into_iter().collect();
        }
        Ok(heads)
    }

    /// Adds an existing tree to the batch, and gives the parents of a change to it.
    fn parents_for(
        &self,
        core: &mut Core,
        batch: &mut Batch,
        (tree, likely): (TreeId, Option<&TypeName>),
        chosen: Option<Heads>,
        is_empty_put: bool,
    ) -> Result<Heads> {
        let (ty, overlay) = match batch.trees.entry(tree) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                let stub = likely.map(|ty| core.store.stub(self.id, ty, tree)).transpose()?.flatten();
                let (ty, stub) = match likely.zip(stub) {
                    Some((ty, stub)) => (ty.clone(), Some(stub)),
                    None => self.locate(core, tree)?,
                };
                match self.check_writable(core, &ty) {
                    // It stands for a put that was made before the type was dropped, and a pin has kept the object.
                    Err(Error::TypeNotSelected(_)) if is_empty_put => {}
                    checked => checked?,
                }
                self.check_right(core, &ty, Right::Write)?;
                self.check_kept(&ty, tree)?;
                if let Some(stub) = &stub
                    && undamaged(core.store.is_deleted(self.id, &ty, stub.id, &stub.held))? == Some(true)
                {
                    return Err(Error::Deleted(tree));
                }
                let queued = self.outbox.trees.get(&tree).map(|edited| edited.overlay.clone());
                entry.insert((ty, queued.unwrap_or_else(|| Overlay::of(stub.as_ref()))))
            }
        };
        if is_erased(tree, &overlay.heads, &overlay.held) {
            return Err(Error::Erased(tree));
        } else if overlay.held.is_empty() {
            return Err(Error::NotHeld("the object's content has not arrived yet"));
        }
        let Some(parents) = chosen else {
            return Ok(overlay.held.clone());
        };
        if parents.has(&tree.as_change()) {
            return Err(Error::Invalid("only an object's first change has the root as its parent".into()));
        }
        let older: Vec<_> =
            parents.iter().filter(|id| !overlay.held.has(id) && batch.ids.get(*id) != Some(&tree)).copied().collect();
        match self.lacking(core, ty, tree, &older)?.first() {
            None => Ok(parents),
            Some(_) if !self.holds_all(ty, tree, core.store.stub(self.id, ty, tree)?) => {
                Err(Error::NotHeld("a parent has not arrived yet"))
            }
            Some(id) => Err(Error::Invalid(format!("the parent {id} is not a change of this object"))),
        }
    }

    /// Those of `ids` that are not in a tree's readable history.
    fn lacking(&self, core: &Core, ty: &TypeName, tree: TreeId, ids: &[ChangeId]) -> Result<Vec<ChangeId>> {
        let queued = |id: &ChangeId| self.outbox.find(id).is_some_and(|(_, q)| q.tree == tree && q.overlaid);
        let ids: Vec<_> = ids.iter().filter(|id| !queued(id)).copied().collect();
        match core.store.stub(self.id, ty, tree)? {
            Some(stub) if !ids.is_empty() => Ok(core.store.missing(self.id, ty, tree, &stub.held, &ids)?),
            _ => Ok(ids),
        }
    }

    /// Fails if a new object's period has expired already.
    pub(super) fn check_period(&self, period: &TypeName) -> Result<()> {
        if self.trees.has_expired(period) {
            let ty = period.plain();
            return Err(Error::Invalid(format!(
                "the write, or the time in its key, is older than the type {ty:?} is kept"
            )));
        }
        Ok(())
    }

    pub(super) fn check_writable(&self, core: &Core, ty: &TypeName) -> Result<()> {
        if ty.is_members() {
            Err(Error::Invalid("membership is changed by granting and revoking".into()))
        } else if self.trees.members().is_deleted() {
            Err(Error::SpaceDeleted)
        } else if self.trees.forbids(ty) {
            Err(Error::TypeNotPermitted(ty.plain()))
        } else if !self.trees.selects(ty) && !self.trees.is_on_demand(ty) {
            Err(Error::TypeNotSelected(ty.plain()))
        } else {
            self.check_right(core, ty, Right::Create)?;
            self.check_private_is_allowed(core, ty)
        }
    }
}
