//! When a space's reads can be trusted. They give the truth or an error.
//!
//! A commit that is lost in both its copies may have moved any object, and the entries from before it still look sound.
//! So the whole index counts as *outdated* until its digests have matched a node's again.

use instep_store::{Damage, device::Store};

use crate::{
    Error, Result,
    core::Core,
    meta::{Table, undamaged},
    space::Space,
};

impl Space {
    /// Fails unless memory holds the outbox as it is stored.
    pub fn check_loaded(&self) -> Result<()> {
        match self.must_reload {
            true => Err(Error::NotHeld("the device's store cannot be read at the moment")),
            false => Ok(()),
        }
    }

    /// Fails if the index may have older heads than the device has shown before.
    pub fn check_index(&self, core: &Core) -> Result<()> {
        self.check_loaded()?;
        let is_suspect = self.is_outdated || core.store.has_lost_commit() || self.unheeded.contains(&Damage::Commit);
        match is_suspect && core.store.types(self.id).next().is_some() {
            true => Err(Error::NotHeld("damage may have set this device's objects back, so it has to sync first")),
            false => Ok(()),
        }
    }

    /// Whether the outbox is all that the device has ever had of the space. Damage can take any one sign of more.
    pub fn has_only_own_writes(&self, core: &Core) -> bool {
        let has_synced = self.stored_name.is_some()
            || self.joined.index_complete
            || !self.cursors.is_empty()
            || core.store.types(self.id).next().is_some();
        let has_lost = self.must_reload
            || self.is_outdated
            || !self.unheeded.is_empty()
            || core.store.has_lost_commit()
            || core.store.has_lost_metadata();
        !has_synced && !has_lost
    }

    pub fn load_outdated(&mut self, store: &Store) -> Result<()> {
        self.is_outdated = undamaged(Table::Outdated.get(store, self.id, &[]))?.is_some();
        Ok(())
    }

    pub fn set_outdated(&mut self, store: &mut Store, is_outdated: bool) -> Result<()> {
        match (std::mem::replace(&mut self.is_outdated, is_outdated), is_outdated) {
            (_, true) => Table::Outdated.put(store, self.id, &[], &()),
            (true, false) => Table::Outdated.remove(store, self.id, &[]),
            (false, false) => Ok(()),
        }
    }
}
