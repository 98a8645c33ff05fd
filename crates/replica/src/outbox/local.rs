//! All that the device has of one space: the trees that the cluster has shown, and its own changes over them.
//!
//! The trees change only through [`Local::change_trees`] or a method here, so the outbox hears of all that happens to them.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, Members, Prefix, SpaceId, TreeId, TypeName};
use instep_store::{Damage, Stub};
use instep_wire::{OwnChange, PayloadKey, Record};

use super::{
    Marks, Outbox, Reason, RefusedList, Seq, Unconfirmed, backstop::Backstop, purges::AwaitedPurges, read_record,
    reclaim::Reclaim,
};
use crate::{
    Commit, Error, Event, Result,
    core::Core,
    meta::Joined,
    trees::{Choice, Downloads, Gain, Log, Move, Trees, Unpinned},
};

#[derive(Debug)]
pub(crate) struct Local {
    pub(super) id: SpaceId,
    pub(super) trees: Trees,
    pub(super) outbox: Outbox,
    pub(super) marks: Marks,
    pub(super) refused: RefusedList,
    /// The latest writes, which may not be durable yet.
    pub(super) unconfirmed: Vec<Unconfirmed>,
    /// The changes that leave the outbox as saved in the open commit, and whether each was known to be saved before.
    pub(super) retired: Vec<(Seq, ChangeId, bool)>,
    pub(super) reclaim: Reclaim,
    pub(super) backstop: Backstop,
    /// Where the search for the keys of expired objects goes on.
    pub(super) next_expired_key: Option<Vec<u8>>,
    /// The trees with queued or refused changes of which the open commit has heard that they are erased.
    pub(super) maybe_erased: BTreeSet<TreeId>,
    pub(super) purges: AwaitedPurges,
    /// Whether a node has said that a batch has a dead change, since that was last asked.
    pub(super) has_news_of_gone: bool,
    /// The objects that have got an older put than the device's last.
    pub(super) unchecked_puts: BTreeSet<TreeId>,
    /// Memory does not match the store, and reading it again has failed.
    pub(super) must_reload: bool,
    /// The cluster has said for good that the device is no member.
    pub(super) is_denied: bool,
    /// The changes that have been found to be saved, and that stay queued until the index covers them.
    pub(super) newly_saved: Vec<Seq>,
    /// Whether the counts or the digest may have changed since that was last asked.
    pub(super) has_moved: bool,
}

impl Local {
    /// It has nothing of the store before [`Local::load`].
    pub fn new(core: &Core, id: SpaceId, joined: Joined) -> Self {
        Self {
            id,
            trees: Trees::new(core, id, joined),
            outbox: Outbox::default(),
            marks: Marks::default(),
            refused: RefusedList::default(),
            unconfirmed: Vec::new(),
            retired: Vec::new(),
            reclaim: Reclaim::default(),
            backstop: Backstop::default(),
            next_expired_key: None,
            maybe_erased: BTreeSet::new(),
            purges: AwaitedPurges::default(),
            has_news_of_gone: false,
            unchecked_puts: BTreeSet::new(),
            must_reload: false,
            is_denied: false,
            newly_saved: Vec::new(),
            has_moved: false,
        }
    }

    /// Reads from the store all that memory mirrors. It writes nothing that has to last, so it works on a full disk.
    pub fn load(&mut self, core: &mut Core) -> Result<()> {
        self.trees.load(core)?;
        self.load_outbox(core)?;
        self.load_backstop(core)?;
        self.load_dropped_payloads(core)?;
        self.load_expired(core)?;
        self.load_unchecked_puts(core)?;
        core.room.note_outbox(self.id, self.outbox.claim, false);
        for (ty, _) in core.store.types(self.id) {
            self.reclaim.note(ty, !self.trees.selects(ty));
        }
        self.has_moved = true;
        self.refresh_overlays(core, false)?;
        self.recall_erased_heads();
        Ok(())
    }

    pub fn must_reload(&self) -> bool {
        self.must_reload
    }

    pub fn set_must_reload(&mut self, must_reload: bool) {
        self.must_reload = must_reload;
    }

    /// Retires what the index has come to cover, and commits.
    pub fn commit(&mut self, core: &mut Core) -> Result<()> {
        self.drop_expired_changes(core)?;
        // A purge that retires erases its tree too.
        loop {
            self.drop_erased(core)?;
            self.refresh_overlays(core, true)?;
            if self.maybe_erased.is_empty() {
                break;
            }
        }
        self.trees.finish_commit(core)?;
        core.seal()?;
        self.purges.commit();
        self.retired = Vec::new();
        Ok(())
    }

    /// Forgets what went with a commit that has failed. [`Local::load`] restores the rest.
    pub fn roll_back(&mut self, core: &mut Core) {
        self.trees.roll_back(core);
        self.purges.roll_back();
        self.has_news_of_gone = false;
    }

    /// Fails unless the space can be left without losing a write.
    pub fn check_leaving(&self, core: &Core) -> Result<()> {
        let (unsaved, refused) = (self.outbox.unsaved.len() as u64, self.refused.changes.len() as u64);
        if unsaved + refused > 0 {
            Err(Error::UnsavedWrites { unsaved, refused })
        } else if self.must_reload || self.marks.may_be_in_doubt(&core.store) {
            Err(Error::NotHeld("the outbox is being repaired, and may hold unsaved writes"))
        } else {
            Ok(())
        }
    }

    /// Stops the downloads and the removals of a space that has been left.
    pub fn close(&mut self, core: &mut Core) {
        self.trees.downloads_mut().drop_all(core);
        self.reclaim.interrupt();
    }
}

/// # For the parts above
impl Local {
    pub fn id(&self) -> SpaceId {
        self.id
    }

    pub fn trees(&self) -> &Trees {
        &self.trees
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    pub fn refused(&self) -> &RefusedList {
        &self.refused
    }

    /// What the uploader works with.
    pub fn for_upload(&mut self) -> (&mut Outbox, &Members) {
        (&mut self.outbox, self.trees.members())
    }

    pub fn take_unrelayed(&mut self) -> crate::Unrelayed {
        std::mem::take(&mut self.trees.unrelayed)
    }

    /// They hold no stub and no content, so the outbox need not hear of them.
    pub fn downloads_mut(&mut self) -> &mut Downloads {
        self.trees.downloads_mut()
    }

    /// [`Trees::log_to`].
    pub fn log_to(&mut self, log: Log) {
        self.trees.log_to(log);
    }

    pub fn set_denied(&mut self, is_denied: bool) {
        self.is_denied = is_denied;
    }

    pub fn take_newly_saved(&mut self) -> Vec<Seq> {
        std::mem::take(&mut self.newly_saved)
    }

    pub fn take_moved(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    /// A change that the feed has only named, if it is in the outbox.
    pub fn own_record(&self, core: &Core, ty: &TypeName, prefix: Prefix, name: OwnChange) -> Result<Option<Record>> {
        let seq = self.outbox.find_named(prefix, name);
        let record = seq.map(|seq| read_record(&core.store, self.id, seq)).transpose()?;
        Ok(record.filter(|record| record.ty == *ty))
    }
}

/// # Changing the trees
impl Local {
    /// Lets `change` work on the trees, and then brings the outbox and the refused list up to date with that.
    pub fn change_trees<T>(
        &mut self,
        core: &mut Core,
        change: impl FnOnce(&mut Trees, &mut Core) -> Result<T>,
    ) -> Result<T> {
        let outcome = change(&mut self.trees, core)?;
        while let Some(gain) = self.trees.next_gain() {
            self.heed(core, gain)?;
        }
        Ok(outcome)
    }

    /// [`Trees::move_heads`].
    pub fn move_heads(&mut self, core: &mut Core, ty: &TypeName, step: Move<'_>) -> Result<bool> {
        self.change_trees(core, |trees, core| trees.move_heads(core, ty, step))
    }

    fn heed(&mut self, core: &mut Core, gain: Gain) -> Result<()> {
        match gain {
            Gain::Tree { tree, own_root, head } => {
                if let Some(root) = own_root {
                    self.note_if_keyed(core, tree, &root)?;
                }
                // The cluster shows no tree but an erased one without its first change, whether or not that is still a head.
                if let Some(first) = self.refused.creation_of(tree).filter(|_| head != Some(tree.erased_head())) {
                    self.pardon(core, first)?;
                }
            }
            Gain::Entry { tree, known } => {
                self.review_kept(core, tree, &known)?;
                self.outbox.note_entry(tree);
                let has_refused = self.refused.has_tree(tree);
                if (has_refused || self.outbox.trees.contains_key(&tree)) && known.has_purge_of(tree) {
                    self.maybe_erased.insert(tree);
                }
                if has_refused {
                    known.iter().try_for_each(|head| self.pardon(core, *head))?;
                }
            }
            Gain::Stored { tree, change } => {
                self.outbox.note_stored(tree, &change);
                self.pardon(core, change)?;
            }
            Gain::Put { tree, time_ms } => self.note_arrived_put(core, tree, time_ms)?,
            Gain::Shown { tree, change, parents } => {
                if self.outbox.trees.contains_key(&tree) {
                    self.note_shown(parents.iter().copied().chain([change]));
                }
            }
        }
        Ok(())
    }

    /// Notes that the known heads cover these changes, which may be queued.
    pub fn note_shown(&mut self, changes: impl IntoIterator<Item = ChangeId>) {
        self.cover(Vec::from_iter(changes.into_iter().filter_map(|id| Some(self.outbox.find(&id)?.0))));
    }

    /// Notes that new heads do not cover these queued changes.
    pub fn note_uncovered(&mut self, changes: &[ChangeId]) {
        for id in changes {
            self.outbox.note_uncovered(id);
        }
    }

    /// Moves a tree's held content to the outbox, because the cluster lacks some of it, and stores the stub without it.
    pub fn bring_back(&mut self, core: &mut Core, ty: &TypeName, mut stub: Stub) -> Result<()> {
        self.rescue(core, ty, &mut stub)?;
        self.move_heads(core, ty, Move::Update(&stub)).map(drop)
    }

    /// Stores what waited for a large payload.
    pub fn take_payload(&mut self, core: &mut Core, key: &PayloadKey) -> Result<()> {
        if !self.change_trees(core, |trees, core| trees.take_payload(core, key))? {
            self.reclaim.note(&key.ty, !self.trees.selects(&key.ty) || self.trees.has_expired(&key.ty));
        }
        Ok(())
    }
}

/// # Choosing what to keep
impl Local {
    /// Changes the selection, and gives the types for which that makes a difference. Call [`Local::reconsider`] for each.
    pub fn select(&mut self, core: &mut Core, choice: Choice) -> Result<(Option<Commit>, BTreeSet<TypeName>)> {
        let queued = BTreeMap::from_iter(self.outbox.types.iter().map(|(ty, overlay)| (ty, &overlay.trees)));
        let (commit, moved) = self.trees.select(core, choice, &queued, |tree| self.outbox.is_written(tree))?;
        for ty in moved.iter().filter(|ty| !self.trees.selects(ty)) {
            self.marks.note_deselected(ty);
        }
        Ok((commit, moved))
    }

    /// The same for a change of the device's grant. Content goes only once the index `has_matched` a node's.
    pub fn follow_grant(&mut self, core: &mut Core, has_matched: bool) -> Result<BTreeSet<TypeName>> {
        // The cluster may have lost a wider grant, and content that only this device has.
        let has_matched = has_matched && !self.outbox.has_lost_member_edits();
        let due = self.trees.due_reach(core, has_matched).filter(|reach| reach != self.trees.reach());
        let mut moved = BTreeSet::new();
        if let Some(reach) = due {
            let (selection, on_demand) = (self.trees.selection().clone(), self.trees.on_demand().clone());
            (_, moved) = self.select(core, Choice { selection, on_demand, reach })?;
            self.has_moved = true;
        }
        self.trees.note_reach_followed();
        Ok(moved)
    }

    /// Follows a change in whether a type is selected.
    pub fn reconsider(&mut self, core: &mut Core, ty: &TypeName) {
        self.trees.reconsider(core, ty);
        self.reclaim.interrupt();
        self.reclaim.note(ty, !self.trees.selects(ty));
        self.outbox.disturb_type(ty);
        self.has_moved = true;
    }

    /// Pins a tree. Gives its type, unless it was pinned already.
    pub fn pin(&mut self, core: &mut Core, tree: TreeId) -> Result<(Commit, Option<TypeName>)> {
        // A full disk may have taken the payloads of its saved changes.
        if self.outbox.of_tree(tree).any(|(_, queued)| queued.large.as_ref().is_some_and(|key| core.files.lacks(key))) {
            self.outbox.upset(tree);
            self.refresh_overlays(core, false)?;
        }
        if self.trees.pins().is_of_app(tree) {
            return Ok((core.hurry(), None));
        }
        let (ty, stub) = self.locate(core, tree)?;
        let commit = self.trees.pin(core, &ty, tree, stub.as_ref())?;
        self.reclaim.interrupt();
        self.has_moved = true;
        Ok((commit, Some(ty)))
    }

    /// Unpins a tree. Gives its type if it is no longer kept.
    pub fn unpin(&mut self, core: &mut Core, tree: TreeId) -> Result<(Commit, Option<TypeName>)> {
        let pin = self.trees.pins().get(tree).filter(|_| self.trees.pins().is_of_app(tree));
        let Some(ty) = pin.map(|pin| pin.ty.clone()) else {
            return self.locate(core, tree).map(|_| (core.hurry(), None));
        };
        let (commit, left) = self.trees.unpin(core, &ty, tree, self.outbox.is_written(tree))?;
        core.tell_durably(Event::Changed { space: self.id, ty: ty.clone(), objects: vec![tree] });
        let Some(left) = left else { return Ok((commit, None)) };
        self.note_unpinned(&ty, tree, &left);
        Ok((commit, Some(ty)))
    }

    /// Follows a tree's becoming a stub.
    pub(super) fn note_unpinned(&mut self, ty: &TypeName, tree: TreeId, left: &Unpinned) {
        for key in &left.payloads {
            self.reclaim.note_payload(Some(key));
        }
        self.reclaim.note(ty, left.may_have_more);
        self.outbox.note_entry(tree);
        self.has_moved = true;
    }

    /// Moves a pending tree to the front of the queue.
    pub fn want(&mut self, core: &mut Core, tree: TreeId) -> Result<()> {
        let (ty, stub) = self.locate(core, tree)?;
        self.trees.check_readable(&ty)?;
        if !self.trees.wants(&ty, tree) {
            return Err(Error::NotHeld("the object's type is not selected: select the type, or pin the object"));
        }
        if stub.is_some_and(|stub| !stub.is_present()) {
            self.trees.downloads_mut().fetch(core, &ty, tree);
        }
        Ok(())
    }

    /// Frees a slice of what unpinned trees have left, and says whether it did.
    pub fn free_remains(&mut self, core: &mut Core) -> bool {
        let moved = if self.must_reload { None } else { self.trees.free_remains(core) };
        moved.inspect(|trees| self.note_stored_anew(trees)).is_some()
    }

    /// Follows the store's copying these trees' content to another place.
    pub fn note_stored_anew(&mut self, trees: &[TreeId]) {
        for tree in trees {
            self.outbox.note_entry(*tree);
        }
    }
}

/// # Damage
impl Local {
    /// [`Trees::note_damage`].
    pub fn note_damage(&mut self, damages: &[Damage]) {
        self.trees.note_damage(damages);
    }

    /// [`Trees::note_heeded`].
    pub fn note_heeded(&mut self) {
        self.trees.note_heeded();
    }

    /// Stores what follows from one piece of damage. After that of the metadata, call [`Local::load_after_damage`].
    pub fn heed_damage(&mut self, core: &mut Core, damage: &Damage) -> Result<()> {
        if *damage == Damage::Metadata {
            self.marks.distrust(&mut core.store, self.id)?;
        }
        self.trees.heed(core, damage)
    }

    pub fn load_after_damage(&mut self, core: &mut Core) -> Result<()> {
        self.load(core)?;
        self.outbox.clear_discarded(&mut core.store, self.id)
    }

    /// Follows the store's dropping some of a type's entries or content by itself.
    pub fn note_content_lost(&mut self, core: &Core, ty: &TypeName) -> Result<()> {
        self.trees.note_content_lost(core, ty)?;
        self.outbox.disturb_type(ty);
        self.has_moved = true;
        Ok(())
    }

    /// Deals with a large payload of which the disk has failed a read. A saved one is fetched again, and then it says true.
    ///
    /// An unsaved one has no other copy, so its file stays. If the failure `is_lasting` its write is refused, which
    /// frees what waits for it, and a retry saves it should the disk recover.
    pub fn payload_unreadable(&mut self, core: &mut Core, key: &PayloadKey, is_lasting: bool) -> Result<bool> {
        let seqs = Vec::from_iter(self.outbox.with_payload(key));
        if seqs.is_empty() && !self.refused.payloads.contains_key(key) && self.trees.holder_of(core, key)?.is_some() {
            core.files.remove(key)?;
            return self.payload_lost(core, key, false);
        }
        let unsaved = Vec::from_iter(seqs.into_iter().filter(|seq| is_lasting && self.outbox.unsaved.contains(seq)));
        self.refuse(core, unsaved, Reason::PayloadLost).map(|()| false)
    }

    /// Deals with a large payload that is damaged or missing. Its tree turns pending until it has come again.
    /// It says whether that has happened.
    ///
    /// If a node has `asked` for it, the cluster lacks its change, even one that was once saved.
    pub fn payload_lost(&mut self, core: &mut Core, key: &PayloadKey, asked: bool) -> Result<bool> {
        if !core.files.lacks(key) {
            return Ok(false);
        }
        let seqs: Vec<_> = self.outbox.with_payload(key).collect();
        // Several changes can share a payload, and the node may be asking for the sake of an unsaved one alone.
        let unsaved = seqs.iter().find(|seq| self.outbox.unsaved.contains(seq));
        if let Some(&seq) = unsaved.or(seqs.first().filter(|_| asked)) {
            self.refuse(core, [seq], Reason::PayloadLost)?;
        }
        let Some(stub) = self.trees.holder_of(core, key)? else { return Ok(false) };
        tracing::warn!(tree = ?key.tree, "a payload is damaged or missing, and will be fetched again");
        self.change_trees(core, |trees, core| trees.fetch_again(core, &key.ty, stub))?;
        core.clock.again();
        Ok(true)
    }
}
