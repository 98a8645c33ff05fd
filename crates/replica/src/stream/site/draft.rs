//! Working out where one type's frames lead, without applying them.
//!
//! The box's own bytes are never applied. The items that count are written out anew, with all that was only hinted at filled
//! in, so applying cannot read them in another way than proving has. Only [`Draft::prove`] lets those batches out.
//!
//! If the digest is the signed one, then every head at the end is saved, and:
//!
//! - in a step of heads, so is every head that it gives, since it names each tree once;
//! - in a step of changes, so is every change. Each becomes a head, and only a child, whose id covers it, takes it away again.
//!   A purge takes all heads away and covers none of them, so the changes before one are left out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashSet;
use instep_model::{Change, ChangeId, Digest, Heads, Prefix, Root, SetHash, SpaceId, TreeId, TypeName};
use instep_store::{Fit, Stub};
use instep_wire::{BatchWriter, Effort, HeadSum, Parents, Told, TreeRef};

use super::{
    Flaw,
    spool::{Spool, Spooled},
};
use crate::{
    Result,
    core::Core,
    meta::undamaged,
    outbox::Local,
    stream::{
        brief::Summed,
        resolve,
        slice::Slice,
        steps::{Step, Steps},
    },
};

/// The memory that one tree with changes takes here, in units of one change.
const TREE_WEIGHT: usize = 10;
/// The same for a frame, and for a draft.
const FRAME_WEIGHT: usize = 20;
const DRAFT_WEIGHT: usize = 250;

/// A step, as far as it has come.
#[derive(Debug, Default)]
pub(in crate::stream) struct Draft {
    /// What it adds to its type's hash, but for the heads of the `changed` trees.
    terms: SetHash,
    batches: Vec<Spooled>,
    /// The items of the frame that is being read, and the trees whose heads it names.
    writer: BatchWriter,
    named: Vec<TreeId>,
    /// The last and the first such tree of each earlier frame.
    ranges: BTreeMap<TreeId, TreeId>,
    changed: BTreeMap<TreeId, Changed>,
    /// The first bytes of the id of each of its changes.
    changes: HashSet<u64>,
    purged: BTreeSet<TreeId>,
    /// Whether it gives heads to a tree that has changes of this device, and does not say what they follow.
    pub(super) moves_own_trees: bool,
}

#[derive(Debug)]
struct Changed {
    heads: Heads,
    /// Whether the device holds all that the tree had before the step, and so can tell a fork from a repeat.
    was_whole: bool,
}

/// A batch of a step that leads to a signed digest. Its signatures have been checked.
#[derive(Debug)]
pub(in crate::stream) struct ProvenBatch {
    batch: Spooled,
    purged: Arc<BTreeSet<TreeId>>,
}

impl ProvenBatch {
    pub fn len(&self) -> usize {
        self.batch.len()
    }

    pub fn read(self, space: SpaceId, ty: TypeName) -> Steps {
        let Some(batch) = self.batch.read() else { return Steps::Bad("the spool cannot be read") };
        let mut steps = Steps::read(space, ty, &batch, None);
        if let Steps::Read(read) = &mut steps {
            read.is_signed = true;
            read.steps.retain(|step| step.change().is_none_or(|it| it.is_purge() || !self.purged.contains(&it.tree())));
        }
        steps
    }
}

fn short(id: ChangeId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl Draft {
    /// About how much memory it takes, in units of 10 bytes.
    pub(super) fn weight(&self) -> usize {
        DRAFT_WEIGHT + FRAME_WEIGHT * self.batches.len() + TREE_WEIGHT * self.changed.len() + self.changes.len()
    }

    /// A tree that it has changed, with the heads that it has given it.
    pub fn stub(&self, prefix: Prefix) -> Option<Stub> {
        let mut first = TreeId::default();
        first.0[..8].copy_from_slice(&prefix.0.to_be_bytes());
        let (id, changed) = self.changed.range(first..).next().filter(|(id, _)| id.prefix() == prefix)?;
        Some(Stub { id: *id, known: changed.heads.clone(), ..Stub::default() })
    }

    /// Takes in the heads that a job has found for a frame. They come before its other items.
    pub(super) fn take_summed(&mut self, Summed { writer, trees, terms }: Summed) {
        self.writer = writer;
        self.named = trees;
        self.terms.add(&terms);
    }

    /// Takes in one item. One that cannot be worked out is passed over, and the digest then shows whether it was needed.
    pub(super) fn take(&mut self, core: &Core, local: &Local, ty: &TypeName, step: Step) -> Result<()> {
        match step {
            Step::Ready { root, change: Some(change), told, .. } => {
                self.take_change(core, local, ty, (root.as_deref(), &change), &told)
            }
            Step::Ready { tree, root, change: None, told, .. } => {
                self.take_heads(local.trees().look_up(core, ty, tree)?, tree, root.as_deref(), told);
                Ok(())
            }
            Step::Unresolved(item) => {
                let mut stub = local.trees().look_up(core, ty, item.tree)?;
                if let Some(changed) = self.stub(item.tree.prefix()) {
                    stub = Some(Stub { held: stub.map(|stub| stub.held).unwrap_or_default(), ..changed });
                }
                resolve::late(core, local, ty, *item, stub)?.map_or(Ok(()), |step| self.take(core, local, ty, step))
            }
            Step::Remove(_) | Step::GoOn(_) => Ok(()),
        }
    }

    fn take_heads(&mut self, stub: Option<Stub>, tree: TreeRef, root: Option<&Root>, told: Told) {
        match (stub, root, told) {
            (None, Some(root), Told::Heads(heads)) => {
                let TreeRef::Id(id) = tree else { return };
                self.named.push(id);
                self.terms.insert(&id, &heads);
                self.writer.root(&root.author, &root.nonce, &heads);
            }
            (Some(stub), _, told) => {
                let heads = match told {
                    Told::Heads(heads) => Some(heads),
                    Told::Difference(difference) => difference.apply(&stub.known),
                    _ => None,
                };
                if let Some(heads) = heads.filter(|heads| *heads != stub.known && !heads.is_empty()) {
                    self.named.push(stub.id);
                    self.terms.replace(&stub.id, &stub.known, &heads);
                    self.writer.heads(tree, &heads);
                }
            }
            (None, ..) => {}
        }
    }

    fn take_change(
        &mut self,
        core: &Core,
        local: &Local,
        ty: &TypeName,
        (root, change): (Option<&Root>, &Change),
        told: &Told,
    ) -> Result<()> {
        let (tree, id) = (change.tree(), change.id());
        let look_up = || local.trees().look_up(core, ty, TreeRef::Id(tree));
        let stored = if self.changed.contains_key(&tree) { None } else { look_up()? };
        let (heads, was_whole) = match (self.changed.get(&tree), &stored) {
            (Some(changed), _) => (changed.heads.clone(), changed.was_whole),
            (None, Some(stub)) => (stub.known.clone(), stub.is_present()),
            (None, None) => (Heads::default(), true),
        };
        let is_new = if heads.has(&id) || heads.has_purge_of(tree) || self.changes.contains(&short(id)) {
            false
        } else if let Some(root) = change.purged_root() {
            (root.space, &root.ty) == (local.id(), ty)
        } else if heads.is_empty() {
            root.is_some()
        } else if change.parents.iter().all(|parent| heads.has(parent)) {
            true
        } else if was_whole {
            let held = look_up()?.map(|stub| stub.held).unwrap_or_default();
            held.last.is_none() || !matches!(undamaged(core.store.fit(local.id(), ty, &held, change))?, Some(Fit::Held))
        } else {
            told.advance(&heads, &change.parents, id).is_some()
        };
        if !is_new {
            return Ok(());
        }
        if let Some(stub) = stored {
            self.terms.remove(&tree, &stub.known);
        }
        let mut heads = heads;
        heads.advance(change);
        let told = if heads.len() == 1 { Told::Alone } else { Told::Among(HeadSum::of(&heads)) };
        self.writer.fed(change, root.map_or(Parents::Listed, |root| Parents::Root(&root.nonce)), true, &told);
        self.changes.insert(short(id));
        self.changed.insert(tree, Changed { heads, was_whole });
        if change.is_purge() {
            self.purged.insert(tree);
        }
        Ok(())
    }

    /// Takes in that a frame has no more items.
    pub(super) fn end_frame(
        &mut self,
        core: &Core,
        (local, ty): (&Local, &TypeName),
        spool: &mut Spool,
    ) -> Result<(), Flaw> {
        let mut named = std::mem::take(&mut self.named);
        named.sort_unstable();
        if local.outbox().types.contains_key(ty) || !local.refused().changes.is_empty() {
            let is_own = |tree: &TreeId| local.outbox().trees.contains_key(tree) || local.refused().has_tree(*tree);
            self.moves_own_trees |= named.iter().any(is_own);
        }
        if let Some((first, last)) = named.first().zip(named.last()) {
            let overlaps = self.ranges.range(first..).next().is_some_and(|(_, other_first)| other_first <= last);
            if overlaps || named.windows(2).any(|pair| pair[0] == pair[1]) {
                return Err(Flaw::Unproven("it has given a tree's heads twice in one step"));
            }
            self.ranges.insert(*last, *first);
        }
        if !self.ranges.is_empty() && !self.changes.is_empty() {
            return Err(Flaw::Unproven("it has mixed heads and changes in one step"));
        }
        if !self.writer.is_empty() {
            let batch = spool.put(core, std::mem::take(&mut self.writer).finish_with(Effort::None));
            self.batches.push(batch.map_err(|_| Flaw::Unproven("this device has no room to check what it sends"))?);
        }
        Ok(())
    }

    /// After its last frame, adds up the heads that its changes have led to. Says whether the slice sufficed.
    pub(super) fn add_up(&mut self, slice: &mut Slice) -> bool {
        while slice.lasts()
            && let Some((tree, changed)) = self.changed.pop_first()
        {
            self.terms.insert(&tree, &changed.heads);
            slice.spent += 1;
        }
        self.changed.is_empty()
    }

    /// Its batches, if they take a type with this `hash` to the `signed` digest.
    pub(super) fn prove(self, mut hash: SetHash, signed: Digest) -> Option<Vec<ProvenBatch>> {
        assert!(self.changed.is_empty() && self.writer.is_empty(), "a step is added up before it is proven");
        hash.add(&self.terms);
        let purged = Arc::new(self.purged);
        let proven = |batch| ProvenBatch { batch, purged: purged.clone() };
        (hash.digest() == signed).then(|| self.batches.into_iter().map(proven).collect())
    }
}
