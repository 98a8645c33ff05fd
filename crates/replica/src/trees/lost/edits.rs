//! Edits that a restore has lost, of objects that this device knew only by their heads.
//!
//! New heads do not say what they follow. So the heads that are replaced just after a restore are kept, and the node is asked
//! whether it has them. One that it lacks stays, and is asked about again when its tree has moved.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{ChangeId, TreeId, TypeName};
use instep_store::Stub;
use instep_wire::{Backoff, Now, TreeRef, limits::LOCATED_CHANGES};

use crate::{
    Result,
    core::Core,
    meta::Table,
    trees::{Source, Trees},
};

/// The feed mostly moves heads forward, and each question costs 64 bytes. So it adds none once so many trees wait for one.
const TREES_FROM_FEED: usize = 4096;
/// What a comparison moves after a restore has nearly always gone back.
const TREES: usize = 65_536;
/// Between passes over the trees that have moved, so that a busy object with a lost edit is not asked about at every beat.
const PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

#[derive(Debug, Default)]
pub(super) struct OldHeads {
    trees: BTreeMap<TreeId, Kept>,
    /// The trees that the next pass asks about, and those that this one still does, last first.
    unasked: Vec<TreeId>,
    pass: Vec<TreeId>,
    next_pass_at: Now,
    pause: Duration,
}

#[derive(Debug)]
struct Kept {
    ty: TypeName,
    /// Each with whether the node has said that it lacks it.
    heads: BTreeMap<ChangeId, bool>,
    is_queued: bool,
}

impl OldHeads {
    pub fn insert(&mut self, ty: TypeName, tree: TreeId, head: ChangeId, is_lost: bool) {
        let kept = self.trees.entry(tree).or_insert(Kept { ty, heads: BTreeMap::new(), is_queued: false });
        kept.heads.insert(head, is_lost);
        self.queue(tree);
    }

    pub fn set_back(&self) -> impl Iterator<Item = (&TypeName, TreeId)> {
        let lacking = self.trees.iter().filter(|(_, kept)| kept.heads.values().any(|is_lost| *is_lost));
        lacking.map(|(tree, kept)| (&kept.ty, *tree))
    }

    fn queue(&mut self, tree: TreeId) {
        if let Some(kept) = self.trees.get_mut(&tree).filter(|kept| !kept.is_queued) {
            kept.is_queued = true;
            self.unasked.push(tree);
        }
    }

    fn has(&self, tree: TreeId, head: ChangeId) -> bool {
        self.trees.get(&tree).is_some_and(|kept| kept.heads.contains_key(&head))
    }
}

impl Trees {
    /// Keeps the heads of a tree that a restored cluster is about to move, unless the device has their changes.
    pub fn keep_old_heads(&mut self, core: &mut Core, ty: &TypeName, tree: TreeRef, source: Source) -> Result<()> {
        let OldHeads { trees, unasked, .. } = &self.lost.old_heads;
        if trees.len() >= TREES || source == Source::Feed && unasked.len() >= TREES_FROM_FEED {
            return Ok(());
        }
        let Some(stub) = self.look_up(core, ty, tree)?.filter(|stub| !stub.known.has_purge_of(stub.id)) else {
            return Ok(());
        };
        for head in stub.known.difference(&stub.held.heads) {
            if !self.lost.old_heads.has(stub.id, head) {
                Table::OldHeads.put(&mut core.store, self.space, &name(stub.id, head), &(ty, false))?;
                self.lost.old_heads.insert(ty.clone(), stub.id, head, false);
                (self.lost.old_heads.next_pass_at, self.lost.old_heads.pause) = Default::default();
            }
        }
        Ok(())
    }

    /// Takes in that a tree has moved. What an erased one has lost no longer matters.
    pub(in crate::trees) fn doubt_old_heads(&mut self, core: &mut Core, stub: &Stub) -> Result<()> {
        let Some(kept) = self.lost.old_heads.trees.get(&stub.id) else { return Ok(()) };
        let is_erased = stub.known.has_purge_of(stub.id);
        for head in Vec::from_iter(kept.heads.keys().copied().filter(|head| is_erased || stub.known.has(head))) {
            self.note_old_head(core, stub.id, head, false)?;
        }
        self.lost.old_heads.queue(stub.id);
        Ok(())
    }

    /// The next changes to ask the node about, all of one type. Each must go to [`Self::note_old_head`] or [`Self::ask_again`].
    pub fn old_heads_to_ask(&mut self, core: &mut Core) -> Option<(TypeName, Vec<(TreeId, ChangeId)>)> {
        let old = &self.lost.old_heads;
        if old.pass.is_empty() && !old.unasked.is_empty() && core.clock.due(old.next_pass_at) {
            let mut pass = std::mem::take(&mut self.lost.old_heads.unasked);
            let type_of = |tree: &TreeId| self.lost.old_heads.trees.get(tree).map(|kept| &kept.ty);
            pass.retain(|tree| type_of(tree).is_some_and(|ty| !self.has_expired(ty)));
            pass.sort_by_key(type_of);
            let old = &mut self.lost.old_heads;
            old.pass = pass;
            old.pause = PAUSES.following(old.pause);
            old.next_pass_at = core.clock.now + old.pause;
        }
        let OldHeads { trees, pass, .. } = &mut self.lost.old_heads;
        let (mut ty, mut heads) = (None, Vec::new());
        while let Some(&tree) = pass.last() {
            if let Some(kept) = trees.get_mut(&tree) {
                let has_room = heads.is_empty() || heads.len() + kept.heads.len() <= LOCATED_CHANGES;
                if *ty.get_or_insert_with(|| kept.ty.clone()) != kept.ty || !has_room {
                    break;
                }
                heads.extend(kept.heads.keys().take(LOCATED_CHANGES).map(|head| (tree, *head)));
                kept.is_queued = false;
            }
            pass.pop();
        }
        Some((ty?, heads))
    }

    /// Takes in that a question about a tree's old heads has got no answer.
    pub fn ask_again(&mut self, tree: TreeId) {
        self.lost.old_heads.queue(tree);
    }

    /// Takes in whether the cluster lacks an old head.
    pub fn note_old_head(&mut self, core: &mut Core, tree: TreeId, head: ChangeId, is_lost: bool) -> Result<()> {
        let trees = &mut self.lost.old_heads.trees;
        let Some(kept) = trees.get_mut(&tree) else { return Ok(()) };
        match kept.heads.get_mut(&head) {
            Some(was_lost) if is_lost && !*was_lost => {
                *was_lost = true;
                Table::OldHeads.put(&mut core.store, self.space, &name(tree, head), &(&kept.ty, true))
            }
            Some(_) if !is_lost => {
                kept.heads.remove(&head);
                if kept.heads.is_empty() {
                    trees.remove(&tree);
                }
                Table::OldHeads.remove(&mut core.store, self.space, &name(tree, head))
            }
            _ => Ok(()),
        }
    }
}

fn name(tree: TreeId, head: ChangeId) -> Vec<u8> {
    [tree.0, head.0].concat()
}
