//! Where the outbox meets the index. A change leaves only once it is saved and the index covers it, and content that the
//! cluster has lost comes back in.
//!
//! The cluster can show a change whose large payload has fewer than two copies, and after a restore it can show a part of
//! a batch. So being shown proves only a lone, small change saved. Any other stays unsaved until a node's verdict.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Heads, TreeId, TypeName};
use instep_store::{Fit, Stub, Tip};
use instep_wire::Record;

use super::{
    Edited, Lane, News, Notice, Outbox, Overlay, Queued, Seq, batches::Binder, encode_record, orphans::MissingParents,
    put_record, read_record,
};
use crate::{
    Result,
    core::{Core, Level},
    meta::undamaged,
    outbox::Local,
    trees::Move,
};

/// A commit takes three times the room of the content in it, so on a tight disk no more than this leaves in one.
pub(super) const TIGHT_SLICE_BYTES: usize = 512 << 10;

/// How a queued change relates to its tree's held content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Place {
    /// It is part of it.
    Stored,
    /// It extends it.
    Overlaid,
    /// Some ancestor is not here, so showing it would show a partial tree.
    Detached,
}

impl Outbox {
    /// A tree's queued changes that are among `heads`. Unless it `is_upset`, only new heads can be.
    fn among_heads(&self, tree: TreeId, heads: &Heads, is_upset: bool) -> Vec<Seq> {
        if is_upset {
            return self.of_tree(tree).filter(|(_, it)| heads.has(&it.id)).map(|(seq, _)| seq).collect();
        }
        let new = heads.difference(&self.trees[&tree].overlay.indexed);
        new.filter_map(|id| self.find(&id)).filter(|(_, it)| it.tree == tree).map(|(seq, _)| seq).collect()
    }

    /// Notes that the index covers these queued changes, and so those that they follow. Returns those for which that is news.
    fn note_covered(&mut self, mut seqs: Vec<Seq>) -> Vec<Seq> {
        let mut news = Vec::new();
        while let Some(seq) = seqs.pop() {
            if self.changes.get_mut(&seq).is_some_and(|queued| !std::mem::replace(&mut queued.is_covered, true)) {
                news.push(seq);
                seqs.extend(self.parents_of(seq));
            }
        }
        news
    }

    fn offer_uncovered_again(&mut self, seqs: &[Seq]) {
        for &seq in seqs {
            if self.changes.get(&seq).is_some_and(|queued| !queued.is_covered) {
                self.notify(Notice::NeedsVerdict(seq));
            }
        }
    }

    /// Whether only a verdict can show a change to be saved.
    fn needs_verdict(&self, seq: Seq) -> bool {
        let last = self.batches.last_of(seq);
        // What damage has left of a batch is never offered, and so gets no verdict.
        let is_in_batch = self.batches.get(last).is_some() && !self.broken.contains(&last);
        self.unsaved.contains(&seq) && (is_in_batch || self.size(last).payload.is_some())
    }

    /// The covered changes that can leave, among `next` and those that have stayed only because they follow them.
    fn free_to_leave(&self, mut next: BTreeSet<Seq>) -> BTreeSet<Seq> {
        let mut free = BTreeSet::new();
        while let Some(seq) = next.pop_first() {
            if let Some(queued) = self.changes.get(&seq).filter(|queued| queued.is_covered)
                && !self.needs_verdict(seq)
                && self.parents_of(seq).all(|parent| free.contains(&parent))
                && free.insert(seq)
            {
                next.extend(self.children_of(&queued.id).filter(|(_, child)| child.is_covered).map(|(seq, _)| seq));
            }
        }
        free
    }

    /// Takes `leaving` changes out of what is left of a slice, and keeps those that do not fit for a later one.
    fn put_off_beyond(&mut self, tree: TreeId, leaving: &mut BTreeSet<Seq>, slice_bytes: &mut usize) {
        let mut is_beyond = |seq: &&Seq| {
            std::mem::replace(slice_bytes, slice_bytes.saturating_sub(self.changes[seq].bytes as usize)) == 0
        };
        if let Some(first) = leaving.iter().find(&mut is_beyond).copied() {
            self.put_off.push_back((tree, leaving.split_off(&first).into_iter().collect()));
        }
    }

    /// Whether a covered change has stopped being a head, with nothing to show that the index still covers it. A restore
    /// can set heads back.
    fn has_lost_cover(&self, tree: TreeId, stub: Option<&Stub>) -> bool {
        let (none, indexed) = (Heads::default(), &self.trees[&tree].overlay.indexed);
        let is_lost = |id: ChangeId| {
            self.find(&id).is_some_and(|(_, queued)| queued.is_covered)
                && !self.children_of(&id).any(|(_, child)| child.is_covered)
        };
        !stub.is_some_and(Stub::is_present) && indexed.difference(stub.map_or(&none, |stub| &stub.known)).any(is_lost)
    }

    /// Notes that new heads do not cover a queued change. After a restore, the old ones may have.
    pub fn note_uncovered(&mut self, id: &ChangeId) {
        let covered = self.find(id).filter(|(_, queued)| queued.is_covered);
        if let Some(tree) = covered.map(|(_, queued)| queued.tree) {
            self.upset(tree);
        }
    }

    /// A tree's changes that the index has covered, if its heads have not moved since. Without the content, nothing else shows it.
    fn still_covered(&self, tree: TreeId, stub: Option<&Stub>) -> Vec<Seq> {
        let is_unmoved = stub.is_some_and(|stub| stub.known == self.trees[&tree].overlay.indexed);
        self.of_tree(tree).filter(|(_, queued)| is_unmoved && queued.is_covered).map(|(seq, _)| seq).collect()
    }

    /// Notes that the held content has these changes of a tree, so that they no longer extend it.
    fn note_held(&mut self, tree: TreeId, seqs: &[Seq]) {
        for seq in seqs {
            if self.changes.get_mut(seq).is_some_and(|queued| std::mem::take(&mut queued.overlaid)) {
                self.trees.entry(tree).and_modify(|edited| edited.detached += 1);
            }
        }
    }

    /// Whether the outbox adds a tombstone to the tree's held history.
    pub fn shows_tombstone(&self, tree: TreeId) -> bool {
        let has_any = self.trees.get(&tree).is_some_and(|edited| edited.overlay.deleted);
        has_any && self.of_tree(tree).rev().any(|(_, queued)| queued.is_tombstone && queued.overlaid)
    }

    /// Notes that a change needs no verdict any more, which may have been all that kept it in the outbox.
    pub(super) fn note_proof(&mut self, seq: Seq) {
        if let Some(queued) = self.changes.get(&seq).filter(|queued| queued.is_covered) {
            self.stale.entry(queued.tree).or_default().proven.push(seq);
        }
    }

    /// A tree's overlay, from all of its changes but those that are `leaving`.
    ///
    /// A change that follows a `missing` parent may follow any of the known heads, so it is not laid over them, however it
    /// has come to be in the outbox.
    fn whole_overlay(
        &self,
        tree: TreeId,
        stub: Option<&Stub>,
        leaving: &BTreeSet<Seq>,
        missing: &MissingParents,
    ) -> Overlay {
        let (mut overlay, mut orphans) = (Overlay::of(stub), HashSet::default());
        for (_, queued) in self.of_tree(tree).filter(|(seq, _)| !leaving.contains(seq)) {
            let is_lost = |id| orphans.contains(id) || missing.has(id) && self.find(id).is_none();
            if !queued.is_covered && !queued.overlaid && stub.is_some() && queued.parents.iter().any(is_lost) {
                orphans.insert(queued.id);
                overlay.omits_orphans = true;
            } else if !queued.is_covered {
                overlay.add(queued);
            } else if queued.overlaid {
                overlay.deleted |= queued.is_tombstone;
                overlay.held.replace(&queued.parents, queued.id);
            }
        }
        overlay
    }

    /// A tree's overlay on an entry that has moved forward. See [`News::moved`].
    fn moved_overlay(&self, tree: TreeId, stub: Option<&Stub>, moved: Vec<ChangeId>) -> Overlay {
        let (Edited { seqs, overlay: old, detached, .. }, new) = (&self.trees[&tree], Overlay::of(stub));
        if seqs.is_empty() {
            return new;
        }
        let is_head = |id: &ChangeId, (indexed, old): (&Heads, &Heads), counts: fn(&Queued) -> bool| {
            indexed.has(id) && !self.children_of(id).any(|(_, child)| counts(child))
                || old.has(id) && self.find(id).is_some_and(|(_, it)| counts(it))
        };
        let mut heads = old.heads.clone();
        for id in new.heads.difference(&old.indexed).chain(old.indexed.difference(&new.heads)).chain(moved) {
            if is_head(&id, (&new.heads, &old.heads), |it| !it.is_covered) {
                heads.insert(id)
            } else {
                heads.remove(&id)
            }
        }
        let held = match *detached == 0 && new.held == new.heads && old.held == old.heads {
            true => heads.clone(),
            false => (new.held.iter().chain(old.held.iter()).copied())
                .filter(|id| is_head(id, (&new.held, &old.held), |queued| queued.overlaid))
                .collect(),
        };
        Overlay { heads, held, deleted: old.deleted, ..new }
    }
}

impl Local {
    /// Brings every stale overlay up to date, and if `retiring` retires the changes that the index covers.
    ///
    /// While a tree's entry only moves forward, that costs nothing for the changes that stay queued.
    pub fn refresh_overlays(&mut self, core: &mut Core, retiring: bool) -> Result<()> {
        if self.outbox.stale.is_empty() && self.outbox.put_off.is_empty() {
            return Ok(());
        }
        let mut not_retired = Vec::new();
        let mut slice_bytes = if retiring { self.slice_bytes(core) } else { usize::MAX };
        while let Some((tree, News { mut is_upset, has_parent, stored, proven, due, mut moved })) =
            self.outbox.stale.pop_first().or_else(|| (retiring && slice_bytes > 0).then(|| self.next_put_off())?)
        {
            let Some(edited) = self.outbox.trees.get(&tree) else { continue };
            let (ty, old_end) = (edited.ty.clone(), edited.overlay.stored_to);
            let stub = undamaged(core.store.stub(self.id, &ty, tree))?.flatten();
            let end = stub.as_ref().and_then(|stub| stub.held.last);
            is_upset |= end < old_end || has_parent && end > old_end;
            let still_covered = if is_upset { self.outbox.still_covered(tree, stub.as_ref()) } else { Vec::new() };
            let mut shown = if is_upset { self.place_anew(core, &ty, tree, stub.as_ref())? } else { stored };
            self.outbox.note_held(tree, &shown);
            shown.extend(still_covered);
            shown.extend(stub.iter().filter(|_| is_upset).flat_map(|stub| self.outbox.buried_under(stub)));
            shown.extend(stub.iter().flat_map(|stub| self.outbox.among_heads(tree, &stub.known, is_upset)));
            // A tree that is present shows exactly what its heads cover, whatever a beat implied.
            shown.extend(due.iter().filter(|_| stub.as_ref().is_some_and(|stub| !stub.is_present())));
            let covered = self.outbox.note_covered(if stub.is_some() { shown } else { Vec::new() });
            if !is_upset && self.outbox.has_lost_cover(tree, stub.as_ref()) {
                self.outbox.stale.insert(tree, News { is_upset: true, due, moved, ..News::default() });
                continue;
            }
            self.outbox.offer_uncovered_again(&due);
            let mut leaving = self.outbox.free_to_leave(covered.iter().copied().chain(proven).collect());
            self.outbox.put_off_beyond(tree, &mut leaving, &mut slice_bytes);
            if retiring {
                self.outbox.note_buried((&mut core.store, self.id), (tree, stub.as_ref()), &covered, &leaving)?;
                self.mark_not_lost(core, covered.iter().copied().filter(|seq| !leaving.contains(seq)));
            }
            for seq in covered.iter().filter(|seq| !leaving.contains(seq)).chain(&leaving) {
                // A parent that the index still has as a head becomes one again.
                let queued = &self.outbox.changes[seq];
                moved.extend(queued.parents.iter().chain([&queued.id]));
            }
            if let Some(stub) = stub.clone().filter(|_| !leaving.is_empty()) {
                if retiring {
                    is_upset |= self.retire(core, &ty, stub, &leaving)?;
                    let news = self.outbox.stale.entry(tree).or_default();
                    news.is_upset = news.is_upset || is_upset;
                    news.moved = moved;
                    continue;
                }
                not_retired.push(tree);
            }
            let is_settling = retiring && !moved.is_empty();
            // An overlay cannot be moved on from one that left orphans out, or that had no heads to set them beside.
            let Edited { overlay: old, detached, .. } = &self.outbox.trees[&tree];
            let may_have_orphans = old.omits_orphans || *detached > 0 && old.indexed.is_empty();
            let overlay = match is_upset || may_have_orphans {
                true => self.outbox.whole_overlay(tree, stub.as_ref(), &leaving, &self.refused.missing),
                false => self.outbox.moved_overlay(tree, stub.as_ref(), moved),
            };
            // Without the content, a change that the index covers stays a head until a barrier shows that it does.
            let old = self.outbox.trees.get(&tree).map(|edited| &edited.overlay);
            if is_settling && old.is_some_and(|old| (&old.heads, &old.held) != (&overlay.heads, &overlay.held)) {
                self.trees.note_changed(&ty, tree);
            }
            self.outbox.set_overlay(tree, overlay);
            if is_upset && self.outbox.is_written(tree) {
                self.keep_written(&ty, tree, stub.as_ref());
            } else if retiring {
                self.release_if_done(core, &ty, tree, stub.as_ref())?;
            }
        }
        for tree in not_retired {
            self.outbox.upset(tree);
        }
        // Otherwise the end of the store's job brings the next turn.
        if !self.outbox.put_off.is_empty() && self.slice_bytes(core) > 0 {
            core.clock.again();
        }
        Ok(())
    }

    /// Marks rescued changes as saved which the index has `covered`, although they stay behind a large payload.
    fn mark_not_lost(&mut self, core: &mut Core, covered: impl Iterator<Item = Seq>) {
        let shown = covered.filter(|seq| Lane::of(*seq) == Lane::Lost && !self.outbox.needs_verdict(*seq));
        for seq in BTreeSet::from_iter(shown) {
            self.mark_saved(core, seq);
        }
    }

    /// How much may leave the outbox in the next commit. On a tight disk a backlog must not outrun the flushes.
    fn slice_bytes(&self, core: &Core) -> usize {
        // A folder that has been moved takes no content, and its payloads can be read only while their changes stay.
        let payload = self.outbox.payloads.first().and_then(|(_, seq)| self.outbox.changes[seq].large.as_ref());
        if payload.is_some_and(|key| core.files.is_out_of_reach(key)) {
            return 0;
        }
        match core.room.is_tight() && core.room.backlog_bytes() > TIGHT_SLICE_BYTES as u64 {
            false => usize::MAX,
            true if core.store.is_flushing() => 0,
            true => TIGHT_SLICE_BYTES,
        }
    }

    /// The next tree with changes that could have left in an earlier commit.
    fn next_put_off(&mut self) -> Option<(TreeId, News)> {
        let (tree, seqs) = self.outbox.put_off.pop_front()?;
        // Placing a tree anew forgets what a barrier has shown, and only another verdict brings another barrier.
        self.outbox.offer_uncovered_again(&seqs);
        Some((tree, News { proven: seqs, ..News::default() }))
    }

    /// Works out which of a tree's changes are overlaid, forgets which are covered, and returns those that are stored.
    fn place_anew(&mut self, core: &Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Vec<Seq>> {
        let (mut shown, mut detached) = (Vec::new(), 0);
        for (seq, place) in self.places(core, ty, tree, stub)? {
            let Some(queued) = self.outbox.changes.get_mut(&seq) else { continue };
            queued.overlaid = place == Place::Overlaid;
            queued.is_covered = false;
            self.outbox.work.placings += 1;
            detached += usize::from(!queued.overlaid);
            shown.extend((place == Place::Stored).then_some(seq));
        }
        self.outbox.trees.entry(tree).and_modify(|edited| edited.detached = detached);
        Ok(shown)
    }

    fn places(&self, core: &Core, ty: &TypeName, tree: TreeId, stub: Option<&Stub>) -> Result<Vec<(Seq, Place)>> {
        let nothing = Tip::default();
        let tip = stub.map_or(&nothing, |stub| &stub.held);
        let mut unstored = HashMap::<ChangeId, Place>::default();
        let mut places = Vec::new();
        for (seq, queued) in self.outbox.of_tree(tree) {
            let follows_queued = queued.parents.iter().any(|parent| unstored.contains_key(parent));
            let is_older = |id: &&ChangeId| !unstored.contains_key(*id) && !tip.heads.has(id);
            let older: Vec<_> = queued.parents.iter().filter(is_older).copied().collect();
            let saved_payload = queued.large.as_ref().filter(|_| !self.outbox.unsaved.contains(&seq));
            let lacks_payload = saved_payload.is_some_and(|key| core.files.lacks(key));
            let place = if tip.heads.has(&queued.id) {
                Place::Stored
            } else if lacks_payload
                || queued.parents.iter().any(|parent| unstored.get(parent) == Some(&Place::Detached))
            {
                Place::Detached
            } else if older.is_empty() || (tip.heads.is_empty() && older == [tree.as_change()]) {
                Place::Overlaid
            } else if follows_queued {
                let missing = undamaged(core.store.missing(self.id, ty, tree, tip, &older))?;
                if missing.is_some_and(|missing| missing.is_empty()) { Place::Overlaid } else { Place::Detached }
            } else {
                let Record { change, .. } = read_record(&core.store, self.id, seq)?;
                match undamaged(core.store.fit(self.id, ty, tip, &change))? {
                    Some(Fit::Held) => Place::Stored,
                    Some(Fit::New) => Place::Overlaid,
                    Some(Fit::MissingParents(_)) | None => Place::Detached,
                }
            };
            if place != Place::Stored {
                unstored.insert(queued.id, place);
            }
            places.push((seq, place));
        }
        Ok(places)
    }

    /// Moves changes from the outbox to the held content, so that they need not be downloaded. Returns whether that
    /// has left any queued change without a parent.
    fn retire(&mut self, core: &mut Core, ty: &TypeName, mut stub: Stub, covered: &BTreeSet<Seq>) -> Result<bool> {
        let (tree, held_before, mut dropped) = (stub.id, stub.held.last, Vec::new());
        let is_released = self.trees.pins().is_for_writes(tree) && covered.len() == self.outbox.trees[&tree].seqs.len();
        for &seq in covered {
            self.keep_until_backed_up(core, ty, seq)?;
            self.retired.push((seq, self.outbox.changes[&seq].id, !self.outbox.unsaved.contains(&seq)));
            self.mark_saved(core, seq);
            let Queued { id, overlaid, large, bytes, .. } = &self.outbox.changes[&seq];
            let (id, mut is_dropped) = (*id, *overlaid);
            let is_bulk = core.room.note_drained((*bytes).into());
            // Records give their room back only in a flush, which needs some. Content can be fetched after that.
            let has_room = !is_bulk || large.is_some() || core.room.level() == Level::Content;
            // An object with more than one change could be held in part, now or on its way back, and its next edit would
            // then not follow this one.
            let is_kept = has_room || stub.held.last.is_some() || self.outbox.of_tree(tree).nth(1).is_some();
            if !self.trees.wants(ty, tree) {
                self.reclaim.note(ty, large.is_some());
                core.store.note_strays(self.id, ty);
            } else if is_released {
                self.reclaim.note_payload(large.as_deref());
                core.store.note_strays(self.id, ty);
            } else if stub.held.heads.has(&id) || stub.is_present() {
                is_dropped = false;
            } else if *overlaid && is_kept && large.as_ref().is_none_or(|key| core.files.has(key)) {
                let Record { change, .. } = read_record(&core.store, self.id, seq)?;
                let fit = undamaged(core.store.fit(self.id, ty, &stub.held, &change))?;
                is_dropped = !matches!(fit, Some(Fit::New | Fit::Held));
                if fit == Some(Fit::New) {
                    self.change_trees(core, |trees, core| trees.store_change(core, ty, &mut stub, &change))?;
                }
            }
            dropped.extend(is_dropped.then_some(id));
            self.unqueue(core, seq)?;
        }
        if stub.held.last != held_before {
            self.change_trees(core, |trees, core| trees.drain_stash(core, ty, &mut stub))?;
            self.move_heads(core, ty, Move::Update(&stub))?;
        }
        self.has_moved = true;
        Ok(dropped.iter().any(|id| self.outbox.children_of(id).next().is_some()))
    }

    /// Takes in that these changes were saved before a barrier that the index has since passed. So it covers them, unless
    /// a restore came in between.
    pub fn note_barrier_passed(&mut self, seqs: Vec<Seq>) {
        let may_be_lost = |seq: &Seq| self.outbox.changes.get(seq).is_some_and(|queued| queued.may_be_lost);
        let (doubted, covered): (Vec<_>, Vec<_>) = seqs.into_iter().partition(may_be_lost);
        self.outbox.offer_uncovered_again(&doubted);
        self.cover(covered);
    }

    /// Notes that the index covers these changes.
    pub(super) fn cover(&mut self, seqs: impl IntoIterator<Item = Seq>) {
        for seq in seqs {
            if let Some(queued) = self.outbox.changes.get(&seq) {
                self.outbox.stale.entry(queued.tree).or_default().due.push(seq);
            }
        }
    }

    /// Moves a tree's held content to the outbox, because the cluster lacks some of it. Store the stub afterwards.
    ///
    /// All of it goes, since only the node knows which part is lost, and a repeated offer does no harm.
    pub fn rescue(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub) -> Result<()> {
        let mut records = self.trees.held_records(core, ty, stub)?;
        stub.held = Tip::default();
        self.outbox.upset(stub.id);
        if records.is_empty() {
            return Ok(());
        }
        tracing::info!(tree = ?stub.id, changes = records.len(), "the cluster lacks content that is held here");
        // What is queued already of this history, or was rescued before, is numbered anew to keep parents first.
        let held: HashSet<_> = records.iter().map(|record| record.change.id()).collect();
        let mut renumbered = Vec::new();
        for (seq, queued) in self.outbox.of_tree(stub.id) {
            if !held.contains(&queued.id) && seq < Lane::Local.start() {
                records.push(read_record(&core.store, self.id, seq)?);
            }
            if held.contains(&queued.id) || seq < Lane::Local.start() {
                renumbered.push(seq);
            }
        }
        for seq in renumbered {
            // The cluster has lost a part of its batch, so the rest is offered by itself.
            let last = self.outbox.batches.last_of(seq);
            for member in Vec::from_iter(self.outbox.members(last)) {
                self.outbox.notify(Notice::NeedsVerdict(member));
            }
            self.take_back(core, seq)?;
        }
        self.queue_lost(core, ty, &records)
    }

    /// Queues changes of one tree that the cluster may have lost, parents first.
    pub(super) fn queue_lost(&mut self, core: &mut Core, ty: &TypeName, records: &[Record]) -> Result<()> {
        let lane = if ty.is_members() { Lane::LostMembers } else { Lane::Lost };
        let (mut binder, together) = (Binder::default(), self.first_batch_len(core, records));
        for (at, record) in records.iter().enumerate() {
            let seq = self.outbox.take_seq(lane);
            self.requeue(core, seq, record)?;
            if at < together {
                binder.add(seq, &self.outbox.changes[&seq]);
            }
        }
        binder.store(&mut core.store, self.id)?;
        self.outbox.batches.bind(&binder);
        Ok(())
    }

    /// Queues a change that has been durable here before, and so can be offered at once.
    pub(super) fn requeue(&mut self, core: &mut Core, seq: Seq, record: &Record) -> Result<()> {
        let encoded = encode_record(record);
        put_record(&mut core.store, self.id, seq, &encoded)?;
        self.outbox.insert(seq, &record.ty, Queued::new(self.id, record, encoded.len(), 0));
        self.outbox.upset(record.change.tree());
        self.outbox.notify(Notice::Inserted(seq));
        Ok(())
    }
}
