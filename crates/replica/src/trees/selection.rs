//! Which trees are kept: those of the selected types, the pinned ones, and those of on-demand types that have queued
//! writes. All other code asks here.
//!
//! Each change that the application makes is one commit of its own, and memory follows once that has succeeded.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Heads, Selection, TreeId, TypeName};
use instep_store::Stub;
use instep_wire::{PayloadKey, Record};

use super::{Pins, Reach, Remains, Trees, pins::Holder, remains::OfType};
use crate::{
    Commit, Error, Event, Result, State,
    core::{Core, DiskRoom, Purpose},
    meta::{Joined, Table, undamaged},
};

const PINS: usize = 65_536;

/// What the application selects, and how much of that the grant allows.
#[derive(Debug)]
pub(crate) struct Choice {
    pub selection: Selection,
    pub on_demand: BTreeSet<TypeName>,
    pub reach: Reach,
}

/// What a tree that is no longer kept leaves on the disk.
#[derive(Debug)]
pub(crate) struct Unpinned {
    pub payloads: Vec<PayloadKey>,
    /// Whether it may have others. Only a search finds those of changes that are damaged, or not yet stored.
    pub may_have_more: bool,
    /// Its stub if it has content, and its type's remains with that.
    content: Option<(Stub, OfType)>,
}

impl Trees {
    pub fn selection(&self) -> &Selection {
        &self.joined.selection
    }

    pub fn on_demand(&self) -> &BTreeSet<TypeName> {
        &self.joined.on_demand
    }

    /// Whether a type is selected object by object.
    pub fn is_on_demand(&self, ty: &TypeName) -> bool {
        self.joined.is_on_demand(ty) && !self.forbids(ty)
    }

    pub fn pins(&self) -> &Pins {
        &self.pins
    }

    /// Whether the content of all of a type's trees is kept.
    pub fn selects(&self, ty: &TypeName) -> bool {
        self.joined.selection.contains(ty) && !self.forbids(ty)
    }

    pub fn check_readable(&self, ty: &TypeName) -> Result<()> {
        if self.forbids(ty) { Err(Error::TypeNotReadable(ty.plain())) } else { Ok(()) }
    }

    /// Whether that of any may be.
    pub fn keeps_any(&self, ty: &TypeName) -> bool {
        self.selects(ty) || !self.pins.of_type(ty).is_empty()
    }

    /// Whether the tree's content is kept.
    pub fn wants(&self, ty: &TypeName, tree: TreeId) -> bool {
        self.selects(ty) || self.pins.has(tree)
    }

    pub fn state_of(&self, ty: &TypeName, tree: TreeId, heads: &Heads, held: &Heads) -> State {
        match self.wants(ty, tree) {
            false => State::Skipped,
            true if heads == held => State::Present,
            true => State::Pending,
        }
    }

    /// How many of a type's trees in the index are pending.
    pub fn pending(&self, core: &Core, ty: &TypeName) -> u64 {
        if !self.selects(ty) {
            return self.pins.pending(ty).len() as u64;
        }
        let summary = core.store.summary(self.space, ty);
        summary.trees.saturating_sub(summary.present)
    }

    /// Changes the selection, and gives the types for which that makes a difference. Call [`Trees::reconsider`] for each.
    /// The trees that are `queued` in the outbox may not be in the index, and each that has a local write there `is_written`.
    pub fn select(
        &mut self,
        core: &mut Core,
        Choice { selection, on_demand, reach }: Choice,
        queued: &BTreeMap<&TypeName, &BTreeSet<TreeId>>,
        is_written: impl Fn(TreeId) -> bool,
    ) -> Result<(Option<Commit>, BTreeSet<TypeName>)> {
        let is_as_chosen = selection == self.joined.selection && on_demand == self.joined.on_demand;
        let types = core.store.types(self.space).map(|(ty, _)| ty).chain(queued.keys().copied());
        let joined = Joined { selection, on_demand, ..self.joined };
        let selects = |ty: &TypeName| joined.selection.contains(ty) && !reach.forbids(ty);
        let is_on_demand = |ty: &TypeName| joined.is_on_demand(ty) && !reach.forbids(ty);
        let has_moved = |ty: &&TypeName| {
            self.selects(ty) != selects(ty)
                || self.is_on_demand(ty) != is_on_demand(ty) && queued.contains_key(ty)
                || reach.forbids(ty) && !self.forbids(ty) && self.has_anything_of(core, ty)
        };
        let moved = BTreeSet::from_iter(types.filter(has_moved).cloned());
        // An app may join at each start, which must work on a full disk.
        if is_as_chosen && moved.is_empty() {
            self.reach = reach;
            return Ok((None, moved));
        }
        let queued_of = |ty: &TypeName| queued.get(ty).into_iter().flat_map(|trees| trees.iter().copied());
        let is_kept_for_writes = |pins: &Pins, ty, tree| is_on_demand(ty) && is_written(tree) && !pins.is_of_app(tree);
        let dropped = Vec::from_iter(moved.iter().filter(|ty| !selects(ty)));
        let (mut pinned, mut unpinned) = (Vec::new(), Vec::new());
        for &ty in &dropped {
            let of_app = self.pins.of_type(ty).iter().copied().filter(|tree| self.pins.is_of_app(*tree));
            let written = queued_of(ty).filter(|tree| is_kept_for_writes(&self.pins, ty, *tree));
            if reach.forbids(ty) {
                unpinned.extend(of_app);
            } else {
                pinned.extend(of_app.chain(written).map(|tree| (ty, tree)));
            }
        }
        let store = |core: &mut Core, keeps_pinned: bool| {
            core.txn.write_at_once();
            for ty in &dropped {
                let kept = pinned.iter().filter(|(of, _)| keeps_pinned && of == ty).map(|(_, tree)| *tree);
                let may_await_purge = self.pending(core, ty) > 0;
                let is_withdrawn = reach.forbids(ty) && self.has_anything_of(core, ty);
                core.store.narrow(self.space, ty, &Vec::from_iter(kept))?;
                if may_await_purge || is_withdrawn {
                    self.wipe_strays(core, ty)?;
                }
            }
            for tree in &unpinned {
                Table::Pins.remove(&mut core.store, self.space, &tree.0)?;
            }
            for ty in moved.iter().filter(|ty| self.remains.has(ty)) {
                Remains::store(&mut core.store, self.space, ty, None)?;
            }
            for ty in &moved {
                self.changed_log.add_type(&mut core.store, ty)?;
                // Those that the index lacks may be refused before that note is read.
                self.changed_log.add_objects(&mut core.store, ty, queued_of(ty))?;
            }
            Table::Spaces.put(&mut core.store, self.space, &[], &joined)
        };
        // The last of the reserve is only for a step that frees more, and must not go on a try that cannot fit in it.
        let outcome = if !dropped.is_empty() && self.fit_in_reserve(core, &pinned) {
            core.transact_freeing(Purpose::Freeing, |core| store(core, true))
        } else {
            core.transact(|core| store(core, true)).map(|(commit, ())| commit)
        };
        let commit = match outcome {
            // Pinned content is written anew before anything is freed. Without room for that, it is fetched again.
            Err(Error::StorageFull) if !pinned.is_empty() => {
                let commit = core.transact_freeing(Purpose::Freeing, |core| store(core, false))?;
                for (ty, tree) in pinned {
                    self.pins.note(tree, core.store.stub(self.space, ty, tree).ok().flatten().as_ref());
                }
                commit
            }
            outcome => outcome?,
        };
        for tree in unpinned {
            self.pins.remove(tree);
        }
        for ty in &moved {
            self.remains.set(ty, None);
            for tree in queued_of(ty) {
                if is_kept_for_writes(&self.pins, ty, tree) {
                    let stub = core.store.stub(self.space, ty, tree).ok().flatten();
                    self.pins.add(tree, ty.clone(), stub.as_ref(), Holder::Writes);
                } else if self.pins.is_for_writes(tree) {
                    self.pins.remove(tree);
                }
            }
        }
        self.joined = joined;
        self.reach = reach;
        Ok((Some(commit), moved))
    }

    /// Takes in that the reach is as the members have it.
    pub fn note_reach_followed(&mut self) {
        self.has_new_members = false;
    }

    /// Follows a change in whether a type is selected.
    pub fn reconsider(&mut self, core: &mut Core, ty: &TypeName) {
        let (is_selected, pinned) = (self.selects(ty), self.pins.of_type(ty));
        self.downloads.reconsider(core, ty, |tree| is_selected || pinned.contains(&tree));
    }

    /// Whether the held content of `trees` can be written anew on a full disk. What cannot be read is not kept.
    fn fit_in_reserve(&self, core: &Core, trees: &[(&TypeName, TreeId)]) -> bool {
        let mut bytes = 0;
        trees.iter().all(|&(ty, tree)| {
            let Ok(Some(stub)) = core.store.stub(self.space, ty, tree) else { return true };
            core.store.history(self.space, ty, tree, &stub.held).map_while(|stored| stored.ok()).all(|stored| {
                bytes += stored.end.saturating_sub(stored.offset);
                bytes <= DiskRoom::COPIED_IN_RESERVE_BYTES
            })
        })
    }

    /// Pins a tree that is not pinned. It has no `stub` if it is only in the outbox.
    pub fn pin(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Commit> {
        assert!(!self.pins.is_of_app(tree), "a tree is pinned once");
        self.check_readable(ty)?;
        if self.pins.count_of_app() >= PINS {
            return Err(Error::TooLarge(format!("at most {PINS} objects of a space can be pinned")));
        }
        let (commit, ()) = core.transact(|core| {
            core.txn.tell_durably(Event::Changed { space: self.space, ty: ty.clone(), objects: vec![tree] });
            self.changed_log.add_objects(&mut core.store, ty, [tree])?;
            Table::Pins.put(&mut core.store, self.space, &tree.0, ty)
        })?;
        self.pins.add(tree, ty.clone(), stub, Holder::App);
        self.pins.note_commit(tree, commit, Commit(core.store.synced()));
        if stub.is_some_and(|stub| !stub.is_present()) {
            self.downloads.want(core, ty, tree);
        }
        Ok(commit)
    }

    /// Unpins a pinned tree. Its content goes, unless its type is selected, or is on demand and the tree `is_written`.
    pub fn unpin(
        &mut self,
        core: &mut Core,
        ty: &TypeName,
        tree: TreeId,
        is_written: bool,
    ) -> Result<(Commit, Option<Unpinned>)> {
        let stub = undamaged(core.store.stub(self.space, ty, tree))?.flatten();
        let is_kept_for_writes = is_written && self.is_on_demand(ty);
        let is_kept = is_kept_for_writes || self.selects(ty);
        let left = (!is_kept).then(|| self.what_is_left(core, ty, tree, stub.as_ref())).transpose()?;
        let commit = core.transact_freeing(Purpose::Releasing, |core| {
            if let Some(left) = &left {
                self.store_left(core, ty, left)?;
            }
            self.changed_log.add_objects(&mut core.store, ty, [tree])?;
            Table::Pins.remove(&mut core.store, self.space, &tree.0)
        })?;
        self.pins.remove(tree);
        if is_kept_for_writes {
            self.pins.add(tree, ty.clone(), stub.as_ref(), Holder::Writes);
        }
        if let Some(left) = &left {
            self.note_left(core, ty, tree, left);
        }
        Ok((commit, left))
    }

    /// Keeps a tree of an on-demand type, because it has queued writes. It has no `stub` if it is only in the outbox.
    pub fn keep_for_writes(&mut self, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) {
        assert!(!self.wants(ty, tree), "a tree is kept for one reason");
        self.pins.add(tree, ty.clone(), stub, Holder::Writes);
        if stub.is_some_and(|stub| !stub.is_present()) {
            self.downloads.note_pending(ty, tree);
        }
    }

    /// Makes such a tree a stub, in the open commit, which has taken its last write out of the outbox.
    pub fn release(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Unpinned> {
        assert!(self.pins.is_for_writes(tree), "only the application ends its own pins");
        let left = self.what_is_left(core, ty, tree, stub)?;
        self.store_left(core, ty, &left)?;
        self.changed_log.add_objects(&mut core.store, ty, [tree])?;
        self.pins.remove(tree);
        self.note_left(core, ty, tree, &left);
        self.note_changed(ty, tree);
        Ok(left)
    }

    fn what_is_left(&self, core: &Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Unpinned> {
        let may_have_more = stub.is_some_and(|stub| !stub.is_present()) || self.downloads.stash().has(tree);
        let mut left = Unpinned { payloads: Vec::new(), may_have_more, content: None };
        let Some(stub) = stub.filter(|stub| stub.held.last.is_some()) else { return Ok(left) };
        let mut remains = self.remains.of(ty);
        for stored in core.store.history(self.space, ty, tree, &stub.held) {
            let Some(stored) = undamaged(stored)? else {
                left.may_have_more = true;
                break;
            };
            remains.bytes += stored.end.saturating_sub(stored.offset);
            left.payloads
                .extend(Record { ty: ty.clone(), nonce: None, change: stored.change }.large_payload(self.space));
        }
        left.content = Some((stub.clone(), remains));
        Ok(left)
    }

    fn store_left(&self, core: &mut Core, ty: &TypeName, left: &Unpinned) -> Result<()> {
        let Some((stub, remains)) = &left.content else { return Ok(()) };
        self.drop_content(core, ty, stub)?;
        Remains::store(&mut core.store, self.space, ty, Some(*remains))
    }

    /// Has memory follow [`Trees::store_left`].
    fn note_left(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId, left: &Unpinned) {
        if let Some((_, remains)) = left.content {
            self.remains.set(ty, Some(remains));
        }
        self.downloads.note_gone(core, ty, tree);
    }

    /// Whether unpinned trees may have left content that is worth freeing.
    pub fn has_remains(&self) -> bool {
        !self.remains.is_idle()
    }

    /// Frees a slice of that, if it is due. Gives the pinned trees whose content has moved for it.
    pub fn free_remains(&mut self, core: &mut Core) -> Option<Vec<TreeId>> {
        let (ty, moved) = self.remains.free(core, self.space, (&self.joined.selection, &self.pins))?;
        for &tree in &moved {
            self.pins.note(tree, core.store.stub(self.space, &ty, tree).ok().flatten().as_ref());
        }
        Some(moved)
    }
}
