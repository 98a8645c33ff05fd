//! Leaving a space.
//!
//! One commit removes its index, content and records. Large payloads are files of their own, which must outlast that
//! commit's fsync, so it leaves a record by which the next opening finishes the work after a crash.

use instep_model::SpaceId;
use instep_store::device::Store;
use instep_wire::Now;

use crate::{
    Commit, Error, Replica, Result,
    meta::{Table, undamaged},
};

impl Replica {
    /// Forgets a space, and frees its disk. Fails while it has unsaved or refused changes. It waits for the fsync.
    pub fn leave(&mut self, id: SpaceId, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(id, now)?;
        let (unsaved, refused) = (space.outbox.unsaved.len() as u64, space.refused.changes.len() as u64);
        if unsaved + refused > 0 {
            return Err(Error::UnsavedWrites { unsaved, refused });
        } else if space.must_reload || space.marks.may_be_in_doubt(&core.store) {
            return Err(Error::NotHeld("the outbox is being repaired, and may hold unsaved writes"));
        }
        let commit = core.transact_freeing(|core| remove_stored(&mut core.store, id))?;
        space.end_session(core);
        space.drop_stashed(core, |_, _| true);
        space.reclaim.interrupt();
        // Both go by places in the content, which are used again if the space is joined anew.
        (core.long_histories, core.checkpoints) = Default::default();
        self.spaces.remove(&id);
        self.agenda.forget(id);
        self.finish_leaving();
        Ok(commit)
    }

    /// Removes the large payloads of the spaces that have been left. What fails is tried again at the next opening.
    pub(crate) fn finish_leaving(&mut self) {
        let prefix = [Table::Left as u8];
        let records = self.core.store.scan_meta(&prefix, &prefix).map_while(|record| undamaged(record).ok()).flatten();
        for id in Vec::from_iter(records.filter_map(|(key, _)| Table::space_of(&key))) {
            let finished = self.core.commit(|core| {
                if !self.spaces.contains_key(&id) {
                    core.files.remove_space(id)?;
                }
                Table::Left.remove(&mut core.store, id, &[])
            });
            finished
                .unwrap_or_else(|error| tracing::warn!(%error, "cannot remove the payloads of a space that was left"));
        }
    }
}

fn remove_stored(store: &mut Store, space: SpaceId) -> Result<()> {
    Table::OF_A_SPACE.into_iter().try_for_each(|table| table.clear(store, space))?;
    store.remove_space(space)?;
    Table::Left.put(store, space, &[], &())
}
