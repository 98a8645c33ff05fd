//! Where the outbox meets the index. A change leaves only once it is saved and the index covers it, and content that the
//! cluster has lost comes back in.

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, TreeId, TypeName};
use instep_store::{Fit, Stub, Tip};
use instep_wire::Record;

use super::{Lane, Overlay, Queued, Seq, encode_record, put_record, read_record};
use crate::{Event, Result, core::Core, meta::undamaged, space::Space};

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

impl Space {
    /// Brings every stale overlay up to date, and if `retiring` retires the changes that the index covers.
    pub fn refresh_overlays(&mut self, core: &mut Core, retiring: bool) -> Result<()> {
        let mut not_retired = Vec::new();
        while let Some(tree) = self.outbox.stale.pop_first() {
            let Some(ty) = self.outbox.trees.get(&tree).map(|edited| edited.ty.clone()) else { continue };
            let stub = undamaged(core.store.stub(self.id, &ty, tree))?.flatten();
            let mut places = self.places(core, &ty, tree, stub.as_ref())?;
            let covered = self.covered(stub.as_ref(), &places);
            if let Some(stub) = stub.clone().filter(|_| !covered.is_empty()) {
                if retiring {
                    // This makes the tree stale again.
                    self.retire(core, &ty, stub, &covered)?;
                    continue;
                }
                not_retired.push(tree);
                places.retain(|place| covered.binary_search_by_key(&place.0, |(seq, _)| *seq).is_err());
            }
            let mut overlay = Overlay::of(stub.as_ref());
            for (seq, place) in places {
                let Some(queued) = self.outbox.changes.get_mut(&seq) else { continue };
                queued.overlaid = place == Place::Overlaid;
                if std::mem::take(&mut queued.covered) {
                    self.offers.offer_again(seq);
                }
                overlay.add(queued);
            }
            self.outbox.set_overlay(tree, overlay);
        }
        self.outbox.stale.extend(not_retired);
        Ok(())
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
            let place = if tip.heads.has(&queued.id) {
                Place::Stored
            } else if queued.parents.iter().any(|parent| unstored.get(parent) == Some(&Place::Detached)) {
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

    /// The queued changes that are known heads or their ancestors, in order.
    fn covered(&self, stub: Option<&Stub>, places: &[(Seq, Place)]) -> Vec<(Seq, Place)> {
        let Some(stub) = stub else { return Vec::new() };
        let mut ancestors = HashSet::<ChangeId>::default();
        let mut covered = Vec::new();
        for &(seq, place) in places.iter().rev() {
            let queued = &self.outbox.changes[&seq];
            // A tree that is present shows exactly what its heads cover, whatever a beat implied.
            let is_covered = match stub.is_present() {
                true => place == Place::Stored,
                false => queued.covered || stub.known.has(&queued.id) || ancestors.contains(&queued.id),
            };
            if is_covered {
                ancestors.extend(queued.parents.iter());
                covered.push((seq, place));
            }
        }
        covered.reverse();
        covered
    }

    /// Moves changes from the outbox to the held content, so that they need not be downloaded.
    fn retire(&mut self, core: &mut Core, ty: &TypeName, mut stub: Stub, covered: &[(Seq, Place)]) -> Result<()> {
        let (tree, held_before) = (stub.id, stub.held.last);
        for &(seq, place) in covered {
            self.note_saved(core, seq);
            self.offers.forget(seq);
            let large = self.outbox.changes[&seq].large.as_deref();
            if !self.wants(ty, tree) {
                self.reclaim.note(ty, large.is_some());
            } else if place == Place::Overlaid && large.is_none_or(|key| core.files.has(key)) {
                let Record { change, .. } = read_record(&core.store, self.id, seq)?;
                if undamaged(core.store.fit(self.id, ty, &stub.held, &change))? == Some(Fit::New) {
                    self.store_change(core, ty, &mut stub, &change)?;
                }
            }
        }
        let seqs: Vec<_> = covered.iter().map(|(seq, _)| *seq).collect();
        self.outbox.remove(&mut core.store, self.id, tree, &seqs)?;
        if stub.held.last != held_before {
            self.drain_stash(core, ty, &mut stub)?;
            self.update(core, ty, &stub)?;
        }
        self.meter.moved = true;
        Ok(())
    }

    /// Tells the application that a queued change is saved, unless it knows.
    pub(super) fn note_saved(&mut self, core: &mut Core, seq: Seq) {
        if self.outbox.mark_saved(seq) {
            let Queued { id, tree, .. } = self.outbox.changes[&seq];
            core.tell(Event::Saved { space: self.id, object: tree, change: id });
            self.offers.unblock(tree);
            self.meter.moved = true;
        }
    }

    /// Notes that the index covers these changes, which were saved before a barrier that it has since passed.
    pub fn cover(&mut self, seqs: impl IntoIterator<Item = Seq>) {
        for seq in seqs {
            if let Some(queued) = self.outbox.changes.get_mut(&seq) {
                queued.covered = true;
                self.outbox.stale.insert(queued.tree);
            }
        }
    }

    /// A tree's held history as records, parents first. Empty if it cannot be read.
    pub fn held_records(&self, core: &Core, ty: &TypeName, stub: &Stub) -> Result<Vec<Record>> {
        if stub.held.heads.is_empty() {
            return Ok(Vec::new());
        }
        let root = undamaged(core.store.root(self.id, ty, stub.id))?.flatten();
        let history = undamaged(core.store.history(self.id, ty, stub.id, &stub.held).collect::<Result<Vec<_>, _>>())?;
        let Some((root, history)) = root.zip(history) else { return Ok(Vec::new()) };
        let changes = history.into_iter().rev().map(|stored| stored.change);
        Ok(changes
            .map(|change| Record { ty: ty.clone(), nonce: change.is_first().then_some(root.nonce), change })
            .collect())
    }

    /// Moves a tree's held content to the outbox, because the cluster lacks some of it. Store the stub afterwards.
    ///
    /// All of it goes, since only the node knows which part is lost, and a repeated offer does no harm.
    pub fn rescue(&mut self, core: &mut Core, ty: &TypeName, stub: &mut Stub) -> Result<()> {
        let mut records = self.held_records(core, ty, stub)?;
        stub.held = Tip::default();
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
        renumbered.iter().for_each(|seq| self.offers.forget(*seq));
        self.outbox.remove(&mut core.store, self.id, stub.id, &renumbered)?;
        for record in &records {
            self.requeue(core, if ty.is_members() { Lane::LostMembers } else { Lane::Lost }, record)?;
        }
        self.offers.unblock(stub.id);
        Ok(())
    }

    /// Queues a change that has been durable here before, and so can be offered at once.
    pub(super) fn requeue(&mut self, core: &mut Core, lane: Lane, record: &Record) -> Result<()> {
        let seq = self.outbox.take_seq(lane);
        put_record(&mut core.store, self.id, seq, &encode_record(record))?;
        self.outbox.insert(seq, &record.ty, Queued::new(self.id, record, 0));
        self.outbox.stale.insert(record.change.tree());
        self.offers.offer_again(seq);
        Ok(())
    }
}
