//! Giving back the disk that large payloads take once nothing needs them. The store frees other content itself.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::Ticket;
use instep_model::TypeName;
use instep_store::device::Store;
use instep_wire::PayloadKey;

use crate::{
    Result,
    core::Core,
    meta::{self, Table},
    outbox::Local,
};

#[derive(Debug)]
struct Running {
    types: BTreeSet<TypeName>,
    interrupted: Arc<AtomicBool>,
    ticket: Ticket<io::Result<()>>,
}

/// Every skipped type is due again when the replica opens, and so are the payloads that are stored as dropped.
#[derive(Debug, Default)]
pub(crate) struct Reclaim {
    due: BTreeSet<TypeName>,
    /// The payloads of changes that were discarded.
    payloads: Vec<PayloadKey>,
    /// The commit that must be durable first, or a crash could bring back content without its payloads.
    after: Option<u64>,
    running: Option<Running>,
    /// Whether the content of unpinned trees is being freed.
    has_remains: bool,
}

impl Reclaim {
    /// Notes, if `so`, that a type may have payloads that nothing needs.
    pub fn note(&mut self, ty: &TypeName, so: bool) {
        if so {
            self.due.insert(ty.clone());
            self.after = None;
        }
    }

    /// Notes the payload, if it has a large one, of a change that is being dropped.
    pub fn note_payload(&mut self, key: Option<&PayloadKey>) {
        if let Some(key) = key {
            self.payloads.push(key.clone());
            self.after = None;
        }
    }

    /// Whether single payloads are about to be looked at.
    pub fn has_payloads(&self) -> bool {
        !self.payloads.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.due.is_empty() && self.payloads.is_empty() && self.running.is_none() && !self.has_remains
    }

    /// Stops a job that goes by an earlier idea of what is wanted.
    pub fn interrupt(&mut self) {
        if let Some(running) = &mut self.running {
            running.interrupted.store(true, Ordering::SeqCst);
            self.due.append(&mut running.types);
        }
    }
}

/// Has the next opening look at the large payload, if any, of a change that the open commit drops. A crash may come before
/// the file is removed.
pub(crate) fn store_dropped_payload(store: &mut Store, key: Option<&PayloadKey>) -> Result<()> {
    key.map_or(Ok(()), |key| Table::Dropped.put(store, key.space, &[key.tree.0, key.hash.0].concat(), key))
}

/// Removes a payload that nothing needs.
pub(crate) fn remove_payload(core: &Core, key: &PayloadKey) {
    core.files.remove(key).unwrap_or_else(|error| tracing::warn!(%error, "cannot remove a payload that nothing needs"));
}

impl Local {
    /// Takes up the removals that an earlier opening may have left undone.
    pub fn load_dropped_payloads(&mut self, core: &Core) -> Result<()> {
        for entry in Table::Dropped.scan(&core.store, self.id) {
            self.reclaim.note_payload(meta::decode(&entry?.1).ok().as_ref());
        }
        Ok(())
    }

    /// `has_matched` says whether all digests have matched on a connection that still stands.
    pub fn reclaim_payloads(&mut self, core: &mut Core, has_matched: bool) {
        self.release_kept(core, has_matched);
        if !self.must_reload {
            self.trees.remove_erased_payloads(core);
        }
        let reclaim = &mut self.reclaim;
        reclaim.has_remains = self.trees.has_remains();
        if let Some(running) = &reclaim.running {
            let Some(result) = running.ticket.take() else { return };
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot remove the payloads of a skipped type"));
            reclaim.running = None;
        }
        reclaim.due.retain(|ty| !self.trees.selects(ty) || self.trees.is_dropped(core, ty));
        if reclaim.due.is_empty() && reclaim.payloads.is_empty()
            || self.must_reload
            || self.marks.may_be_in_doubt(&core.store)
            || *reclaim.after.get_or_insert(core.store.committed()) > core.store.synced()
        {
            return;
        }
        let payloads = std::mem::take(&mut reclaim.payloads);
        for key in payloads.iter().filter(|key| !self.needs_payload(core, key).unwrap_or(true)) {
            remove_payload(core, key);
        }
        // If this fails, the next opening only looks again.
        if !payloads.is_empty() && Table::Dropped.scan(&core.store, self.id).next().is_some() {
            core.commit(|core| Table::Dropped.clear(&mut core.store, self.id)).ok();
        }
        if !self.reclaim.due.is_empty() {
            self.remove_skipped_payloads(core);
        }
    }

    /// Whether any change here has this payload. Two changes to a tree may have the same one.
    fn needs_payload(&self, core: &Core, key: &PayloadKey) -> Result<bool> {
        Ok(self.outbox.with_payload(key).next().is_some()
            || self.refused.payloads.contains_key(key)
            || self.backstop.has_payload(key)
            || self.trees.downloads().stash().is_downloading(key.tree)
            || self.trees.holder_of(core, key)?.is_some())
    }

    /// Whether a payload that a write has left at a crash has to stay. Where damage leaves any doubt, it does.
    pub fn may_need_payload(&self, core: &Core, key: &PayloadKey) -> bool {
        self.must_reload || self.marks.may_be_in_doubt(&core.store) || self.needs_payload(core, key).unwrap_or(true)
    }

    /// Has a payload that a failed write has left looked at.
    pub fn note_abandoned(&mut self, key: &PayloadKey) {
        self.reclaim.note_payload(Some(key));
    }

    /// Has a type's payloads looked at, if it is skipped.
    pub fn reclaim_type(&mut self, ty: &TypeName) {
        self.reclaim.note(ty, true);
    }

    /// Has the payloads of queued changes looked at whose types are skipped, since the disk has no other room left.
    pub fn reclaim_saved_payloads(&mut self) {
        for tree in self.outbox.trees_with_payloads() {
            self.reclaim.note(&self.outbox.trees[&tree].ty, true);
        }
    }

    /// Whether any disk space is waiting to be given back.
    pub fn is_reclaiming(&self) -> bool {
        !self.reclaim.is_idle() || self.trees.is_removing_erased_payloads()
    }

    fn remove_skipped_payloads(&mut self, core: &mut Core) {
        let pinned = BTreeSet::from_iter(self.trees.pins().trees());
        let edited = BTreeSet::from_iter(self.outbox.trees_with_payloads());
        // A saved change leaves only after the heads that were missed, and those may need the room of its payload.
        let frees_saved = core.room.is_overdrawn(self.outbox.claim)
            && self.outbox.unstored.seqs.is_empty()
            && core.store.synced() == core.store.committed();
        if frees_saved && !self.trees.on_demand().is_empty() {
            self.free_saved_on_demand(core, edited.iter().copied());
        }
        let reclaim = &mut self.reclaim;
        let queued = edited.iter().flat_map(|tree| self.outbox.of_tree(*tree));
        let queued = queued.filter(|(seq, _)| !frees_saved || self.outbox.unsaved.contains(seq));
        let queued = queued.filter_map(|(_, it)| it.large.as_deref());
        let local =
            BTreeSet::from_iter(queued.chain(self.refused.payloads.keys()).chain(self.backstop.payloads()).cloned());
        let (types, interrupted) = (std::mem::take(&mut reclaim.due), Arc::new(AtomicBool::new(false)));
        let (space, sweep, job_types, stop) = (self.id, core.files.sweep(), types.clone(), interrupted.clone());
        let is_dead = |ty: &&TypeName| self.trees.is_dropped(core, ty) && local.iter().all(|key| key.ty != **ty);
        let dead = BTreeSet::from_iter(types.iter().filter(is_dead).cloned());
        let ticket = core.spawn("remove payloads", move || {
            let keep =
                |key: &PayloadKey| stop.load(Ordering::SeqCst) || pinned.contains(&key.tree) || local.contains(key);
            job_types.iter().try_for_each(|ty| match dead.contains(ty) {
                true => sweep.remove_dead_type(space, ty),
                false => sweep.remove_type(space, ty, keep),
            })
        });
        reclaim.running = Some(Running { types, interrupted, ticket });
        reclaim.after = None;
    }
}
