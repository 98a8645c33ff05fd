//! What the queued changes do to each tree's heads and each type's digest, and which of that is out of date.

use std::collections::{BTreeSet, VecDeque};

use instep_model::{ChangeId, Heads, SetHash, TreeId, TypeName};
use instep_store::{Offset, Stub};

use super::{Outbox, Queued, Seq};

/// A tree's heads in the index, and with the outbox laid over them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Overlay {
    /// Empty if the index lacks the tree.
    pub(super) indexed: Heads,
    pub(super) indexed_present: bool,
    /// Where the stored content ends.
    pub(super) stored_to: Option<Offset>,
    pub heads: Heads,
    pub held: Heads,
    /// Whether the outbox has a tombstone of it.
    pub deleted: bool,
    /// Whether `heads` leave out changes that follow a missing parent.
    pub(super) omits_orphans: bool,
}

impl Overlay {
    pub(super) fn of(stub: Option<&Stub>) -> Self {
        stub.map_or_else(Self::default, |stub| Self {
            indexed: stub.known.clone(),
            indexed_present: stub.is_present(),
            stored_to: stub.held.last,
            heads: stub.known.clone(),
            held: stub.held.heads.clone(),
            deleted: false,
            omits_orphans: false,
        })
    }

    pub(super) fn add(&mut self, queued: &Queued) {
        self.heads.replace(&queued.parents, queued.id);
        self.deleted |= queued.is_tombstone;
        if queued.overlaid {
            self.held.replace(&queued.parents, queued.id);
        }
    }
}

#[derive(Debug)]
pub(crate) struct Edited {
    pub ty: TypeName,
    /// In order.
    pub(super) seqs: VecDeque<Seq>,
    pub overlay: Overlay,
    /// How many of its changes are not overlaid.
    pub(super) detached: usize,
}

/// What has happened to a tree since its overlay was made.
#[derive(Debug, Default)]
pub(crate) struct News {
    /// Anything but the index's moving forward, so that all its changes have to be placed anew.
    pub(super) is_upset: bool,
    /// Whether the held content has gained a parent of one of its changes.
    pub(super) has_parent: bool,
    /// Its changes that the held content has gained.
    pub(super) stored: Vec<Seq>,
    /// Those that the index covered already, and that may now need no verdict.
    pub(super) proven: Vec<Seq>,
    /// Those that were saved before a barrier which the index has since passed.
    pub(super) due: Vec<Seq>,
    /// Those that the index has come to cover, or that have left for it, and their parents.
    pub(super) moved: Vec<ChangeId>,
}

/// What the outbox adds to one type's summary.
#[derive(Debug, Default)]
pub(crate) struct TypeOverlay {
    pub trees: BTreeSet<TreeId>,
    pub hash: SetHash,
    pub created: i64,
    pub present: i64,
}

impl TypeOverlay {
    pub(super) fn replace(&mut self, tree: &TreeId, old: &Overlay, new: &Overlay) {
        for (before, after) in [(&old.heads, &new.heads), (&new.indexed, &old.indexed)] {
            if before != after && !before.is_empty() {
                self.hash.remove(tree, before);
            }
            if before != after && !after.is_empty() {
                self.hash.insert(tree, after);
            }
        }
        for (overlay, sign) in [(old, -1), (new, 1)].into_iter().filter(|(overlay, _)| !overlay.heads.is_empty()) {
            self.created += sign * i64::from(overlay.indexed.is_empty());
            self.present += sign * (i64::from(overlay.heads == overlay.held) - i64::from(overlay.indexed_present));
        }
    }
}

impl Outbox {
    /// Replaces a tree's overlay, or forgets the tree if none of its changes is left.
    pub(super) fn set_overlay(&mut self, tree: TreeId, mut overlay: Overlay) {
        // A purge follows all that is there, although it names no parent.
        if overlay.held.has_purge_of(tree) {
            overlay.heads = Heads::one(tree.erased_head());
            overlay.held = overlay.heads.clone();
        }
        let Some(edited) = self.trees.get_mut(&tree) else { return };
        let Some(totals) = self.types.get_mut(&edited.ty) else { return };
        if !edited.seqs.is_empty() {
            totals.replace(&tree, &edited.overlay, &overlay);
            edited.overlay = overlay;
            return;
        }
        totals.trees.remove(&tree);
        if totals.trees.is_empty() {
            self.types.remove(&edited.ty);
        } else {
            totals.replace(&tree, &edited.overlay, &Overlay::default());
        }
        self.trees.remove(&tree);
        if self.trees.is_empty() {
            self.trees.shrink_to(1024);
            self.seqs.shrink_to(1024);
        }
    }

    /// Has all the changes of a tree placed anew.
    pub(super) fn upset(&mut self, tree: TreeId) {
        self.stale.entry(tree).or_default().is_upset = true;
    }

    /// The same for a type, whose content has been dropped or moved.
    pub fn disturb_type(&mut self, ty: &TypeName) {
        let trees = self.types.get(ty).into_iter().flat_map(|totals| &totals.trees);
        for tree in trees {
            self.stale.entry(*tree).or_default().is_upset = true;
        }
    }

    /// Notes that a tree's entry has changed.
    pub fn note_entry(&mut self, tree: TreeId) {
        if self.trees.contains_key(&tree) {
            self.stale.entry(tree).or_default();
        }
    }

    /// Notes that the held content has a change, and so all that it follows.
    pub fn note_stored(&mut self, tree: TreeId, id: &ChangeId) {
        let Some(edited) = self.trees.get(&tree) else { return };
        let has_parent = edited.detached > 0 && self.children_of(id).any(|(_, child)| !child.overlaid);
        let stored = self.find(id).filter(|(_, queued)| queued.tree == tree).map(|(seq, _)| seq);
        let news = self.stale.entry(tree).or_default();
        news.has_parent |= has_parent;
        news.stored.extend(stored);
    }
}
