//! Patching a damaged history in a node's log.

use std::{collections::BTreeSet, ops::Range};

use instep_model::{Change, ChangeId, Heads, Root, SpaceId, TreeId, TypeName};

use crate::{Error, Offset, Result, Store, Stub, Tip, record::COPY};

const UNSYNCED_COPY_BYTES: u64 = 32 << 20;

/// The newest record of a history that is unreadable or shunned.
struct Break {
    offset: Offset,
    /// The heads of what has to stand in for it and for all before it.
    needed: BTreeSet<ChangeId>,
}

impl Store {
    /// On a node: mends the history that ends at `tip` with a peer's copy, parents first. Tips stay valid.
    /// Changes nothing if the history is sound, or if the copy lacks any that is needed. Commit afterwards.
    pub fn repair_history(&mut self, root: &Root, tip: &Tip, changes: &[Change]) -> Result<()> {
        let broken = self.find_break(root.space, &root.ty, root.id(), tip)?;
        self.patch_history(root, broken, changes)
    }

    /// [`Store::repair_history`] with no peer, for a history that can be read after all, or is gone.
    pub fn repair_from_own_log(&mut self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip) -> Result<()> {
        let broken = self.find_break(space, ty, tree, tip)?;
        let rest = self.walk(space, ty, tree, broken.as_ref().map(|broken| broken.offset)).changes();
        let mut changes = rest.map(|stored| Ok(stored?.change)).collect::<Result<Vec<_>>>()?;
        changes.reverse();
        match self.root(space, ty, tree)? {
            Some(root) => self.patch_history(&root, broken, &changes),
            None if broken.is_none() => Ok(()),
            None => Err(Error::Invalid("the tree is not saved")),
        }
    }

    fn find_break(&self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip) -> Result<Option<Break>> {
        let mut needed: BTreeSet<_> = tip.heads.iter().copied().collect();
        let mut walk = self.walk(space, ty, tree, tip.last);
        let offset = loop {
            let Some(visited) = walk.next() else { break None };
            let offset = visited.as_ref().map_or(walk.next, |visited| Some(visited.offset));
            match visited.and_then(|visited| walk.load(&visited)) {
                Ok(stored) if self.is_shunned(stored.offset) => break offset,
                Ok(stored) => {
                    needed.remove(&stored.change.id());
                    needed.extend(stored.change.parents.iter());
                }
                Err(Error::Damaged(_)) => break offset,
                Err(error) => return Err(error),
            }
        };
        Ok(offset.map(|offset| Break { offset, needed }))
    }

    fn patch_history(&mut self, root: &Root, broken: Option<Break>, changes: &[Change]) -> Result<()> {
        let tree = root.id();
        if let Some(Break { offset: damaged, mut needed }) = broken {
            let is_needed = |change: &&Change| {
                let wanted = change.tree() == tree && needed.remove(&change.id());
                needed.extend(change.parents.iter().filter(|_| wanted));
                wanted
            };
            let copies: Vec<_> = changes.iter().rev().filter(is_needed).collect();
            if copies.is_empty() || needed.iter().any(|id| *id != tree.as_change()) {
                return Err(Error::Invalid("the copy lacks part of the history"));
            }
            let (log, mut copied) = (self.node_log()?, Tip::default());
            for (left, change) in copies.into_iter().enumerate().rev() {
                // The log takes only so much that is not durable.
                if log.log.end() - log.log.synced() >= UNSYNCED_COPY_BYTES {
                    log.log.sync()?;
                }
                // Only the last copy names the damaged record, so a repair that a crash cuts short has no effect.
                let tag = if left == 0 { damaged + 1 } else { 0 };
                copied = log
                    .append_change(
                        (COPY, tag, Default::default()),
                        (root.space, &root.ty),
                        Some(root),
                        &copied,
                        change,
                    )?
                    .tip;
            }
            log.patches.extend(copied.last.map(|copy| (damaged, copy)));
        }
        self.acquit_history(root.space, &root.ty, tree);
        match self.index.catalog.number(root.space, &root.ty) {
            Some(number) if self.index.stub(number, tree)?.is_some() => {
                self.edit_stub(number, tree, |store, stub| store.retrace(root, stub))?;
                self.backlog.patched(number, tree, self.log_end());
                self.put_root(number, tree, root, true)
            }
            _ => Ok(()),
        }
    }

    /// Gives up the index of a patched history, and works out its heads: records that leave them out cannot make up for
    /// one that was lost.
    fn retrace(&self, root: &Root, stub: &mut Stub) -> Result<()> {
        let (mut heads, mut parents) = (Heads::default(), BTreeSet::<ChangeId>::new());
        for visited in self.walk(root.space, &root.ty, stub.id, stub.held.last) {
            let link = visited?.link;
            if !parents.remove(&link.id) {
                heads.insert(link.id);
            }
            parents.extend(link.parents.iter());
        }
        (stub.known, stub.held.heads, stub.held.edition) = (heads.clone(), heads, None);
        Ok(())
    }

    /// On a node: names the parts of the log, in order, that no history should lead through. The scrub reports one that
    /// does as damaged, and a repair then copies it, although it may be readable.
    pub fn shun(&mut self, parts: impl Iterator<Item = Range<Offset>>) {
        self.shunned = parts.collect();
    }

    pub(crate) fn is_shunned(&self, offset: Offset) -> bool {
        let next = self.shunned.get(self.shunned.partition_point(|part| part.end <= offset));
        next.is_some_and(|part| part.contains(&offset))
    }
}
