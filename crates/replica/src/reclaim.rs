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
use instep_store::{Stub, device::Store};
use instep_wire::{PayloadKey, TreeRef};

use crate::{
    Replica, Result,
    core::Core,
    meta::{self, Table},
    space::Space,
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

impl Replica {
    /// Removes the payloads of writes that a crash has cut off. Where damage leaves any doubt, they stay.
    pub(crate) fn remove_stranded_payloads(&self) {
        let core = &self.core;
        let is_sure = !core.store.needs_scrub() && core.store.synced() == core.store.committed();
        let keep = |key: &PayloadKey| {
            self.spaces.get(&key.space).is_some_and(|space| {
                space.must_reload
                    || space.marks.may_be_in_doubt(&core.store)
                    || space.needs_payload(core, key).unwrap_or(true)
            })
        };
        if is_sure && let Err(error) = core.files.remove_stranded(keep) {
            tracing::warn!(%error, "cannot remove the payloads of writes that were cut off");
        }
    }

    /// Has the payloads that failed writes have left looked at.
    pub(crate) fn take_abandoned_payloads(&mut self) {
        // A space that is being left needs its payloads until that is durable.
        if !self.leavings.is_empty() {
            return;
        }
        for key in self.core.files.take_abandoned() {
            match self.spaces.get_mut(&key.space) {
                Some(space) => {
                    space.reclaim.note_payload(Some(&key));
                    self.agenda.stir(key.space);
                }
                None => remove(&self.core, &key),
            }
        }
    }
}

fn remove(core: &Core, key: &PayloadKey) {
    core.files.remove(key).unwrap_or_else(|error| tracing::warn!(%error, "cannot remove a payload that nothing needs"));
}

impl Space {
    /// Takes up the removals that an earlier opening may have left undone.
    pub fn load_dropped_payloads(&mut self, core: &Core) -> Result<()> {
        for entry in Table::Dropped.scan(&core.store, self.id) {
            self.reclaim.note_payload(meta::decode(&entry?.1).ok().as_ref());
        }
        Ok(())
    }

    pub fn reclaim_payloads(&mut self, core: &mut Core) {
        self.free_remains(core);
        let reclaim = &mut self.reclaim;
        reclaim.has_remains = !self.pins.remains.is_idle();
        if let Some(running) = &reclaim.running {
            let Some(result) = running.ticket.take() else { return };
            result.unwrap_or_else(|error| tracing::warn!(%error, "cannot remove the payloads of a skipped type"));
            reclaim.running = None;
        }
        reclaim.due.retain(|ty| !self.joined.selection.contains(ty));
        if reclaim.due.is_empty() && reclaim.payloads.is_empty()
            || self.must_reload
            || self.marks.may_be_in_doubt(&core.store)
            || *reclaim.after.get_or_insert(core.store.committed()) > core.store.synced()
        {
            return;
        }
        let payloads = std::mem::take(&mut reclaim.payloads);
        payloads.iter().filter(|key| !self.needs_payload(core, key).unwrap_or(true)).for_each(|key| remove(core, key));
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
            || self.stash.is_downloading(key.tree)
            || self.holder_of(core, key)?.is_some())
    }

    /// The stub of the payload's tree, if the held content has a change with that payload.
    pub fn holder_of(&self, core: &Core, key: &PayloadKey) -> Result<Option<Stub>> {
        let Some(stub) = self.look_up(core, &key.ty, TreeRef::Id(key.tree))? else { return Ok(None) };
        let records = self.held_records(core, &key.ty, &stub)?;
        Ok(records.iter().any(|record| record.large_payload(self.id).as_ref() == Some(key)).then_some(stub))
    }

    fn remove_skipped_payloads(&mut self, core: &mut Core) {
        let reclaim = &mut self.reclaim;
        let pinned = BTreeSet::from_iter(self.pins.trees());
        let edited = BTreeSet::from_iter(self.outbox.trees_with_payloads());
        let queued =
            edited.iter().flat_map(|tree| self.outbox.of_tree(*tree)).filter_map(|(_, it)| it.large.as_deref());
        let local = BTreeSet::from_iter(queued.chain(self.refused.payloads.keys()).cloned());
        let (types, interrupted) = (std::mem::take(&mut reclaim.due), Arc::new(AtomicBool::new(false)));
        let (space, sweep, job_types, stop) = (self.id, core.files.sweep(), types.clone(), interrupted.clone());
        let ticket = core.spawn("remove payloads", move || {
            let keep =
                |key: &PayloadKey| stop.load(Ordering::SeqCst) || pinned.contains(&key.tree) || local.contains(key);
            job_types.iter().try_for_each(|ty| sweep.remove_type(space, ty, keep))
        });
        (reclaim.running, reclaim.after) = (Some(Running { types, interrupted, ticket }), None);
    }
}
