//! Moving known heads. Every entry of the index that syncing adds, changes or removes goes through [`Trees::move_heads`].

use instep_model::{Change, Heads, Root, TreeId, TypeName};
use instep_store::{Foreseen, HeadsRun, Stub, Tip};
use instep_wire::{Told, TreeRef};

use super::{Gain, Source, Trees};
use crate::{Result, core::Core};

/// One write to a type's index.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Move<'a> {
    /// A tree that the index lacks. Its id must be the hash of the root.
    Insert {
        stub: &'a Stub,
        root: &'a Root,
    },
    /// Other known heads for a tree, or other held content.
    Update(&'a Stub),
    /// Other known heads for a tree that a job has found. It is not made if the tree has changed since.
    Known {
        found: &'a Foreseen,
        heads: &'a Heads,
    },
    /// Heads or new trees that a job has written as a run. It is not made if any of their trees has changed since.
    Run(&'a HeadsRun),
    Remove(TreeId),
}

/// What a node says of one tree. The signature of its change has been checked.
#[derive(Debug)]
pub(crate) struct Item<'a> {
    pub tree: TreeRef,
    pub root: Option<&'a Root>,
    pub change: Option<Change>,
    pub told: Told,
    pub source: Source,
}

impl Trees {
    /// Writes to the index, and brings all that depends on it up to date. Says whether the move was made.
    pub fn move_heads(&mut self, core: &mut Core, ty: &TypeName, step: Move<'_>) -> Result<bool> {
        match step {
            Move::Insert { stub, root } => {
                core.store.insert_hashed(stub.id, root, stub.known.clone())?;
                self.note_new(core, ty, stub, root)?;
                self.note_entry(core, ty, stub)?;
            }
            Move::Update(stub) => {
                core.store.update(self.space, ty, stub)?;
                self.note_entry(core, ty, stub)?;
            }
            Move::Known { found, heads } => {
                let Some(stub) = core.store.set_known(found, heads)? else { return Ok(false) };
                self.note_entry(core, ty, &stub)?;
            }
            Move::Run(run) => {
                if !core.store.install_heads(run)? {
                    return Ok(false);
                }
                let is_selected = self.selects(ty);
                for (at, &(id, head)) in run.trees().iter().enumerate() {
                    let stub = Stub { id, known: Heads::one(head), ..Stub::default() };
                    if let Some(root) = run.roots().get(at) {
                        self.note_new(core, ty, &stub, root)?;
                    }
                    self.note_entry(core, ty, &stub)?;
                    if is_selected || self.pins.has(id) {
                        self.downloads.note_pending(ty, id);
                    }
                }
            }
            Move::Remove(tree) => {
                core.store.remove(self.space, ty, tree)?;
                self.note_changed(ty, tree);
                // A note of its whole type may still be unread, and would no longer find it.
                self.changed_log.add_objects(&mut core.store, ty, [tree])?;
                self.pins.note(tree, None);
                self.downloads.note_gone(core, ty, tree);
                self.gains.push_back(Gain::Entry { tree, known: Heads::default() });
            }
        }
        Ok(true)
    }

    /// Writes a stub without its content, for a caller that changes memory itself once that is committed. No head moves.
    pub(super) fn drop_content(&self, core: &mut Core, ty: &TypeName, stub: &Stub) -> Result<()> {
        core.store.update(self.space, ty, &Stub { held: Tip::default(), ..stub.clone() })?;
        self.heed_erased_head(core, ty, stub)
    }

    fn note_new(&mut self, core: &mut Core, ty: &TypeName, stub: &Stub, root: &Root) -> Result<()> {
        let own_root = (root.author == core.config.key.id()).then(|| Box::new(root.clone()));
        self.gains.push_back(Gain::Tree { tree: stub.id, own_root, head: stub.known.first().copied() });
        self.note_found(core, ty, stub.id)
    }

    fn note_entry(&mut self, core: &mut Core, ty: &TypeName, stub: &Stub) -> Result<()> {
        self.note_changed(ty, stub.id);
        self.pins.note(stub.id, Some(stub));
        self.doubt_old_heads(core, stub)?;
        if stub.is_present() {
            self.downloads.note_present(core, ty, stub.id);
        }
        self.gains.push_back(Gain::Entry { tree: stub.id, known: stub.known.clone() });
        self.drop_unkept_if_erased(core, ty, stub)?;
        self.heed_erased_head(core, ty, stub)
    }

    /// Applies an item. A pending tree takes a change that does not move its heads only if those `cover` it.
    pub fn take_item(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        Item { tree, root, change, told, source }: Item<'_>,
        cover: impl FnOnce(&Stub, &Change) -> bool,
    ) -> Result<()> {
        let told = Some(told).filter(|_| source != Source::Content);
        // Once a tree is erased, its root comes only in its purge.
        let purged = change.as_ref().and_then(|change| change.purged_root());
        let root = root.or(purged.as_ref().filter(|root| (root.space, &root.ty) == (self.space, ty)));
        let first_heads = || match told.as_ref()? {
            Told::Heads(heads) => Some(heads.clone()),
            _ => change.as_ref().map(|first| Heads::one(first.id())),
        };
        let (mut stub, is_new) =
            match (self.look_up(core, ty, tree)?, tree, root.and_then(|root| Some((root, first_heads()?)))) {
                (Some(stub), ..) => (stub, false),
                // A space has one membership tree, whose root is fixed.
                (None, TreeRef::Id(id), Some((root, known))) if !ty.is_members() || id == self.members.tree() => {
                    let stub = Stub { id, known, ..Stub::default() };
                    self.move_heads(core, ty, Move::Insert { stub: &stub, root })?;
                    (stub, true)
                }
                _ => return Ok(()),
            };
        let (known_before, held_before) = (stub.known.clone(), stub.held.last);
        let is_wanted = self.wants(ty, stub.id);
        let heads = match (told, &change) {
            (Some(Told::Heads(heads)), _) => Some(heads),
            (Some(Told::Difference(difference)), _) => difference.apply(&stub.known),
            (Some(_), Some(change)) if purged.is_some() => Some(Heads::one(change.id())),
            (Some(told), Some(change)) => told.advance(&stub.known, &change.parents, change.id()),
            _ => None,
        };
        let is_covered = is_new || heads.is_some();
        if let Some(heads) = heads {
            stub.known = heads;
        }
        let shown = change.as_ref().filter(|_| is_covered).map(|change| (change.id(), change.parents.clone()));
        if let Some(change) = change.filter(|_| is_wanted)
            && (is_covered || stub.is_present() || purged.is_some() || cover(&stub, &change))
        {
            self.take_change(core, ty, &mut stub, change, source)?;
        }
        // A queued change can be a head for less than a commit, and without the content nothing else shows that it was.
        if let Some((change, parents)) = shown.filter(|_| !stub.is_present()) {
            self.gains.push_back(Gain::Shown { tree: stub.id, change, parents });
        }
        if stub.known != known_before || stub.held.last != held_before {
            self.move_heads(core, ty, Move::Update(&stub))?;
        }
        if source == Source::Feed && is_wanted && !stub.is_present() {
            self.downloads.note_pending(ty, stub.id);
        }
        Ok(())
    }
}
