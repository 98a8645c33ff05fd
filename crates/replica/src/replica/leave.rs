//! Leaving a space, and removing the payloads that no space claims.
//!
//! One commit removes its index, content and records. Large payloads are files of their own, which must outlast that
//! commit's fsync, so it leaves a record by which the next opening finishes the work after a crash.

use std::io;

use instep_disk::Ticket;
use instep_model::SpaceId;
use instep_payload::Sweep;
use instep_store::device::Store;
use instep_wire::{Now, PayloadKey};

use crate::{
    Commit, Error, Event, Replica, Result,
    core::{Core, Purpose},
    meta::{Table, undamaged},
    outbox::remove_payload,
    trees::Log,
};

/// Removing all their records can take more than a full disk's reserve. They then go with the merge that follows the
/// leaving, or else once there is room.
const LONG_TABLES: [Table; 7] =
    [Table::Keys, Table::Pins, Table::Discarded, Table::DiscardedApart, Table::Changed, Table::Erased, Table::LastPuts];

/// A space that has been left, and whose large payloads are still here.
#[derive(Debug)]
pub(super) struct Leaving {
    space: SpaceId,
    commit: Commit,
    /// It has begun with the commit, so it spares what the space has been given since by joining it again.
    sweep: Option<Sweep>,
    job: Option<Ticket<io::Result<()>>>,
}

impl Replica {
    /// Forgets a space, and frees its disk. Fails while it has unsaved or refused changes. [`Event::Left`] follows.
    pub fn leave(&mut self, id: SpaceId, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(id, now)?;
        space.local().check_leaving(core)?;
        let remove = |core: &mut Core, put_off: &[Table]| {
            core.transact_freeing(Purpose::Freeing, |core| {
                Log::of_device(core).add_leaving(&mut core.store, id)?;
                remove_stored(&mut core.store, id, put_off)
            })
        };
        let commit = match remove(core, &[]) {
            Err(Error::StorageFull) => remove(core, &LONG_TABLES)?,
            outcome => outcome?,
        };
        core.room.note_outbox(id, Default::default(), false);
        core.room.note_need_of_members(id, false);
        self.spaces.remove(&id).expect("it has been entered").close(&mut self.core);
        // Both go by places in the content, which are used again if the space is joined anew.
        self.long_histories = Default::default();
        self.memos.forget_checkpoints();
        self.agenda.forget(id);
        self.tend_pouches();
        self.uncleared.remove(&id);
        self.leavings.push(Leaving { space: id, commit, sweep: Some(self.core.files.sweep()), job: None });
        Ok(commit)
    }

    /// Has the large payloads of spaces removed once their leaving is durable.
    pub(super) fn go_on_leaving(&mut self) {
        if self.core.room.bulk_bytes() > 0
            && let Some(space) = self.uncleared.pop_first()
        {
            self.end_leaving(space, Ok(()));
        }
        let mut ended = Vec::new();
        self.leavings.retain_mut(|Leaving { space, commit, sweep, job }| {
            let space = *space;
            if let Some(sweep) = sweep.take_if(|_| commit.0 <= self.core.store.synced()) {
                set_unwanted(&mut self.core.store, space, !self.spaces.contains_key(&space));
                *job = Some(self.core.spawn("remove payloads", move || sweep.remove_space(space)));
            }
            job.as_ref().and_then(Ticket::take).map(|removal| ended.push((space, removal))).is_none()
        });
        for (space, removal) in ended {
            if self.leavings.iter().all(|later| later.space != space) {
                self.end_leaving(space, removal);
                self.core.tell(Event::Left { space });
            }
        }
    }

    /// Removes the large payloads of the spaces that an earlier opening has left.
    pub(super) fn finish_leaving(&mut self) {
        let prefix = [Table::Left as u8];
        let records = self.core.store.scan_meta(&prefix, &prefix).map_while(|record| undamaged(record).ok()).flatten();
        for id in Vec::from_iter(records.filter_map(|(key, _)| Table::space_of(&key))) {
            let is_durable = self.core.store.synced() == self.core.store.committed();
            set_unwanted(&mut self.core.store, id, is_durable && !self.spaces.contains_key(&id));
            let removal = if self.spaces.contains_key(&id) { Ok(()) } else { self.core.files.remove_space(id) };
            self.end_leaving(id, removal);
        }
    }

    /// A `removal` that has failed is tried again at the next opening.
    fn end_leaving(&mut self, id: SpaceId, removal: io::Result<()>) {
        let has_any = |table: &Table| table.scan(&self.core.store, id).next().is_some();
        let has_records = !self.spaces.contains_key(&id) && LONG_TABLES.iter().any(has_any);
        if has_records && removal.is_ok() {
            self.core.room.look(self.core.clock.now);
            // Their removals take room, and only a merge gives any back.
            if self.core.room.bulk_bytes() == 0 {
                self.uncleared.insert(id);
                return;
            }
        }
        set_unwanted(&mut self.core.store, id, false);
        let forget = |()| {
            self.core.commit(|core| {
                if has_records {
                    remove_long_tables(&mut core.store, id)?;
                    core.store.wipe_former_types()?;
                }
                Table::Left.remove(&mut core.store, id, &[])
            })
        };
        if let Err(error) = removal.map_err(Error::from).and_then(forget) {
            tracing::warn!(%error, "cannot remove the payloads of a space that was left");
        }
    }
}

/// Says whether merges may drop a space's long tables. They may only while its leaving is durable.
fn set_unwanted(store: &mut Store, space: SpaceId, is_unwanted: bool) {
    for table in LONG_TABLES {
        store.set_meta_unwanted(&table.key(space, &[]), is_unwanted);
    }
}

/// Removes what leaving may have put off of a `space` that is not joined.
pub(super) fn remove_long_tables(store: &mut Store, space: SpaceId) -> Result<()> {
    set_unwanted(store, space, false);
    if undamaged(store.meta(&Table::Left.key(space, &[])))?.flatten().is_some() {
        LONG_TABLES.into_iter().try_for_each(|table| table.clear(store, space))?;
    }
    Ok(())
}

fn remove_stored(store: &mut Store, space: SpaceId, put_off: &[Table]) -> Result<()> {
    for table in Table::OF_A_SPACE.into_iter().filter(|table| !put_off.contains(table)) {
        table.clear(store, space)?;
    }
    store.remove_space(space)?;
    // The device will hear of no erasure.
    store.wipe_former_types()?;
    Table::Left.put(store, space, &[], &())
}

/// # Payloads that nothing needs
impl Replica {
    /// Removes the payloads of writes that a crash has cut off. Where damage leaves any doubt, they stay.
    pub(super) fn remove_stranded_payloads(&self) {
        let core = &self.core;
        let is_sure = !core.store.needs_scrub() && core.store.synced() == core.store.committed();
        let keep = |key: &PayloadKey| {
            self.spaces.get(&key.space).is_some_and(|space| space.local().may_need_payload(core, key))
        };
        if is_sure && let Err(error) = core.files.remove_stranded(keep) {
            tracing::warn!(%error, "cannot remove the payloads of writes that were cut off");
        }
    }

    /// Has the payloads that failed writes have left looked at.
    pub(super) fn take_abandoned_payloads(&mut self) {
        // A space that is being left needs its payloads until that is durable.
        if !self.leavings.is_empty() {
            return;
        }
        for key in self.core.files.take_abandoned() {
            match self.spaces.get_mut(&key.space) {
                Some(space) => {
                    space.local_mut().note_abandoned(&key);
                    self.agenda.stir(key.space);
                }
                None => remove_payload(&self.core, &key),
            }
        }
    }
}
