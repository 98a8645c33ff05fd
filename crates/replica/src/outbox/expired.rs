//! What else goes with a period that has expired: its large payloads, and the keys that have created its objects.

use instep_model::{TreeId, TypeName};

use super::{Local, keyed::created_under};
use crate::{
    Result,
    core::Core,
    meta::{Table, undamaged},
};

const SLICE_KEYS: usize = 256;

impl Local {
    /// Takes up what an earlier opening may have left undone.
    pub(super) fn load_expired(&mut self, core: &Core) -> Result<()> {
        if self.trees.members().retentions().is_empty() {
            return Ok(());
        }
        self.next_expired_key = undamaged(Table::Expired.get(&core.store, self.id, &[]))?.map(|_| Vec::new());
        for ty in core.files.types(self.id).unwrap_or_default() {
            self.reclaim.note(&ty, self.trees.has_expired(&ty));
        }
        Ok(())
    }

    /// [`Trees::drop_expired`](crate::trees::Trees::drop_expired), with all that goes with those periods.
    pub fn drop_expired(&mut self, core: &mut Core) -> Result<Option<Vec<TypeName>>> {
        let Some(periods) = self.trees.drop_expired(core)? else { return Ok(None) };
        self.purges.review_again();
        for period in &periods {
            self.reclaim.note(period, true);
            self.outbox.disturb_type(period);
            self.has_moved = true;
        }
        if !periods.is_empty() {
            self.remove_expired_proofs(core)?;
        }
        if !periods.is_empty() && Table::Keys.scan(&core.store, self.id).next().is_some() {
            Table::Expired.put(&mut core.store, self.id, &[], &())?;
            self.next_expired_key = Some(Vec::new());
        }
        Ok(Some(periods))
    }

    /// Does a slice of what follows the dropping of a period. If the disk fails, a later turn tries again.
    pub fn clear_up_expired(&mut self, core: &mut Core) {
        // The end of the store's job brings the next turn.
        if !self.must_reload && !core.is_backlogged() && !core.is_blocked() {
            self.trees.tell_of_expiries(core).and_then(|()| self.remove_expired_keys(core)).ok();
        }
    }

    /// Adds a slice of the objects that have expired to the log of changed objects.
    pub fn tell_of_expiries(&mut self, core: &mut Core) -> Result<()> {
        self.check_loaded()?;
        self.trees.tell_of_expiries(core)
    }

    /// A key whose object is gone is free in any case, so this only frees room.
    fn remove_expired_keys(&mut self, core: &mut Core) -> Result<()> {
        let Some(from) = self.next_expired_key.as_ref().filter(|_| self.is_index_complete(core)) else { return Ok(()) };
        let records = Table::Keys.scan_from(&core.store, self.id, from).take(SLICE_KEYS + 1);
        let mut records = records.collect::<Result<Vec<_>>>()?;
        let next = if records.len() > SLICE_KEYS { records.pop().map(|(name, _)| name) } else { None };
        core.commit(|core| {
            for (name, value) in &records {
                if let Some((ty, object)) = created_under(name, value)
                    && self.trees.has_expired(&ty)
                    && !self.has_object(core, &ty, object)?
                {
                    Table::Keys.remove(&mut core.store, self.id, name)?;
                }
            }
            if next.is_none() { Table::Expired.remove(&mut core.store, self.id, &[]) } else { Ok(()) }
        })?;
        self.next_expired_key = next;
        core.clock.again();
        Ok(())
    }

    fn has_object(&self, core: &Core, ty: &TypeName, object: TreeId) -> Result<bool> {
        Ok(self.refused.has_tree(object) || self.locate_in(core, ty, object)?.is_some())
    }
}
