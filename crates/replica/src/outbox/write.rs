//! Local writes: checked, signed and put in the outbox, all or none.

use std::collections::BTreeMap;

use instep_model::{Change, ChangeId, Heads, Root, TreeId, TypeName, limits::PARENTS};
use instep_payload::Draft;
use instep_wire::Record;
use rand::{Rng, seq::IndexedRandom};

use super::{Lane, Outbox, Overlay, Queued, Seq, put_record};
use crate::{Commit, Content, Error, Event, Result, State, core::Core, space::Space};

/// The object that an [`Edit`] goes to.
#[derive(Debug, Clone)]
pub enum Target {
    /// A new object of this type.
    Create(TypeName),
    /// An object that is held here.
    Append {
        /// The object.
        object: TreeId,
        /// The changes to follow. By default, the held heads.
        parents: Option<Heads>,
    },
    /// The object of an earlier edit in the same write, given by its index, right after that edit's change.
    After(usize),
}

/// One change to make.
#[derive(Debug)]
pub struct Edit {
    /// Where it goes.
    pub target: Target,
    /// What it carries.
    pub content: Content,
}

/// One change that was made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Written {
    /// Its object.
    pub object: TreeId,
    /// Its id.
    pub change: ChangeId,
    /// The changes that it follows.
    pub parents: Heads,
}

/// A write in the making. The outbox learns nothing of it until it is committed.
#[derive(Default)]
struct Batch {
    written: Vec<Written>,
    queued: Vec<(Seq, Queued)>,
    /// Each tree written, as it is with the edits so far.
    trees: BTreeMap<TreeId, (TypeName, Overlay)>,
    ids: foldhash::HashSet<ChangeId>,
    drafts: Vec<(Draft, TypeName, TreeId)>,
}

impl Space {
    pub fn write(&mut self, core: &mut Core, edits: Vec<Edit>, time_ms: u64) -> Result<(Commit, Vec<Written>)> {
        core.check_disk()?;
        if self.must_reload {
            return Err(Error::Storage(std::io::Error::other("the outbox cannot be read")));
        }
        if self.outbox.changes.len() + edits.len() > Outbox::CAPACITY {
            return Err(Error::TooLarge(format!("at most {} changes can wait to be saved", Outbox::CAPACITY)));
        }
        let mut batch = Batch::default();
        let (commit, ()) = core.transact(|core| {
            edits.into_iter().try_for_each(|edit| self.add_edit(core, &mut batch, edit, time_ms))?;
            batch.drafts.drain(..).try_for_each(|(draft, ty, tree)| Ok(draft.keep(self.id, &ty, tree).map(drop)?))
        })?;
        for (seq, mut queued) in batch.queued {
            queued.commit = commit.0;
            self.outbox.insert(seq, &batch.trees[&queued.tree].0, queued);
        }
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for (tree, (ty, overlay)) in batch.trees {
            self.outbox.set_overlay(tree, overlay);
            changed.entry(ty).or_default().push(tree);
        }
        for (ty, objects) in changed {
            core.tell_durably(Event::Changed { space: self.id, ty, objects });
        }
        self.meter.moved = true;
        Ok((commit, batch.written))
    }

    fn add_edit(&mut self, core: &mut Core, batch: &mut Batch, edit: Edit, time_ms: u64) -> Result<()> {
        let Edit { target, content: Content { kind, payload, draft } } = edit;
        let chosen_parents = matches!(target, Target::Append { parents: Some(_), .. });
        let (tree, parents, nonce) = match target {
            Target::Create(ty) => {
                self.check_writable(core, &ty)?;
                let root = Root { space: self.id, ty, author: core.config.key.id(), nonce: core.rng.random() };
                let tree = root.id();
                batch.trees.insert(tree, (root.ty, Overlay::default()));
                (tree, Heads::one(tree.as_change()), Some(root.nonce))
            }
            Target::Append { object, parents } => (object, self.parents_for(core, batch, object, parents)?, None),
            Target::After(index) => {
                let earlier = batch.written.get(index);
                let earlier = earlier.ok_or_else(|| Error::Invalid(format!("edit {index} is not an earlier edit")))?;
                (earlier.object, Heads::one(earlier.change), None)
            }
        };
        let change = Change::sign(&core.config.key, tree, parents, time_ms, kind, payload)?;
        let id = change.id();
        batch.written.push(Written { object: tree, change: id, parents: change.parents.clone() });
        let (ty, overlay) = batch.trees.get_mut(&tree).expect("every target adds its tree to the batch");
        // The same edit on the same parents within a millisecond is the same change.
        if !batch.ids.insert(id) || (chosen_parents && self.lacking(core, ty, tree, &[id])?.is_empty()) {
            return Ok(());
        }
        let record = Record { ty: ty.clone(), nonce, change };
        let seq = self.outbox.take_seq(Lane::Local);
        put_record(&mut core.store, self.id, seq, &record)?;
        let queued = Queued { overlaid: true, ..Queued::new(self.id, &record, 0) };
        overlay.add(&queued);
        batch.queued.push((seq, queued));
        batch.drafts.extend(draft.map(|draft| (draft, record.ty, tree)));
        Ok(())
    }

    /// Adds an existing tree to the batch, and gives the parents of a change to it.
    fn parents_for(&self, core: &mut Core, batch: &mut Batch, tree: TreeId, chosen: Option<Heads>) -> Result<Heads> {
        let (ty, overlay) = match batch.trees.entry(tree) {
            std::collections::btree_map::Entry::Occupied(entry) => entry.into_mut(),
            std::collections::btree_map::Entry::Vacant(entry) => {
                let (ty, stub) = self.locate(core, tree)?;
                self.check_writable(core, &ty)?;
                let queued = self.outbox.trees.get(&tree).map(|edited| edited.overlay.clone());
                entry.insert((ty, queued.unwrap_or_else(|| Overlay::of(stub.as_ref()))))
            }
        };
        if overlay.held.is_empty() {
            return Err(Error::NotHeld("the object's content has not arrived yet"));
        }
        let Some(parents) = chosen else {
            return Ok(overlay.held.choose_multiple(&mut core.rng, PARENTS).copied().collect());
        };
        if parents.has(&tree.as_change()) {
            return Err(Error::Invalid("only an object's first change has the root as its parent".into()));
        }
        let older: Vec<_> =
            parents.iter().filter(|id| !overlay.held.has(id) && !batch.ids.contains(*id)).copied().collect();
        let foreign = parents.iter().find(|id| batch.queued.iter().any(|(_, q)| q.id == **id && q.tree != tree));
        match foreign.copied().or(self.lacking(core, ty, tree, &older)?.first().copied()) {
            None => Ok(parents),
            Some(_) if self.state_of(ty, tree, &overlay.heads, &overlay.held) == State::Pending => {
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

    fn check_writable(&self, core: &Core, ty: &TypeName) -> Result<()> {
        if ty.is_members() {
            Err(Error::Invalid("membership is changed by granting and revoking".into()))
        } else if !self.joined.selection.contains(ty) {
            Err(Error::TypeNotSelected(ty.clone()))
        } else if self.members.name().is_some()
            && (self.is_denied() || !self.members.may_write(&core.config.key.id(), ty) && self.has_members(core))
        {
            Err(Error::NotPermitted)
        } else {
            Ok(())
        }
    }
}
