//! When a space's reads can be trusted. They give the truth or an error.
//!
//! A commit that is lost in both its copies may have moved any object, and the entries from before it still look sound.
//! So the whole index counts as *outdated* until its digests have matched a node's again.
//!
//! Other damage only takes entries away. Until that match, a tree that such a type lacks may still have been shown before.

use std::collections::BTreeSet;

use instep_model::{SpaceId, TypeName};
use instep_store::{Damage, device::Store};
use instep_wire::TreeRef;

use super::Trees;
use crate::{
    Error, Result,
    core::Core,
    meta::{Table, undamaged},
};

#[derive(Debug, Default)]
pub(super) struct Trust {
    is_outdated: bool,
    /// The plain names of the types that have lost entries since the index last matched a node's.
    types_with_losses: BTreeSet<TypeName>,
    /// The damage that the store has told of. It tells only once, so that stays here until what follows is committed.
    unheeded: BTreeSet<Damage>,
}

impl Trust {
    pub fn load(&mut self, store: &Store, space: SpaceId) -> Result<()> {
        self.is_outdated = undamaged(Table::Outdated.get(store, space, &[]))?.is_some();
        self.types_with_losses.clear();
        for record in Table::Outdated.scan(store, space) {
            let name = undamaged(record)?.and_then(|(name, _)| String::from_utf8(name).ok());
            self.types_with_losses.extend(name.and_then(|name| TypeName::stored(&name).ok()));
        }
        Ok(())
    }

    fn note_loss(&mut self, store: &mut Store, space: SpaceId, ty: &TypeName) -> Result<()> {
        self.types_with_losses.insert(ty.plain());
        Table::Outdated.put(store, space, ty.plain_str().as_bytes(), &())
    }

    fn note_match(&mut self, store: &mut Store, space: SpaceId) -> Result<()> {
        for ty in std::mem::take(&mut self.types_with_losses) {
            Table::Outdated.remove(store, space, ty.as_str().as_bytes())?;
        }
        self.set_outdated(store, space, false)
    }

    fn set_outdated(&mut self, store: &mut Store, space: SpaceId, is_outdated: bool) -> Result<()> {
        match (std::mem::replace(&mut self.is_outdated, is_outdated), is_outdated) {
            (_, true) => Table::Outdated.put(store, space, &[], &()),
            (true, false) => Table::Outdated.remove(store, space, &[]),
            (false, false) => Ok(()),
        }
    }
}

impl Trees {
    /// Fails if the index may have older heads than the device has shown before.
    pub fn check_index(&self, core: &Core) -> Result<()> {
        let Trust { is_outdated, unheeded, .. } = &self.trust;
        let is_suspect = *is_outdated || core.store.has_lost_commit() || unheeded.contains(&Damage::Commit);
        match is_suspect && core.store.types(self.space).next().is_some() {
            true => Err(Error::NotHeld("damage may have set this device's objects back, so it has to sync first")),
            false => Ok(()),
        }
    }

    /// Whether damage may have taken the entry of a tree of this type, so that one which the index lacks need not be new.
    pub fn may_have_lost_entries(&self, core: &Core, ty: &TypeName) -> bool {
        let Trust { is_outdated, types_with_losses, unheeded } = &self.trust;
        *is_outdated
            || core.store.entries_in_doubt()
            || unheeded.iter().any(|damage| matches!(damage, Damage::Entries { .. }))
            || types_with_losses.iter().any(|damaged| damaged.as_str() == ty.plain_str())
    }

    /// Whether the index has had every tree at some time, and no damage has been met since.
    pub fn was_index_complete(&self) -> bool {
        self.joined.index_complete
    }

    /// Whether a tree that the index lacks does not exist.
    pub fn is_index_complete(&self, core: &Core) -> bool {
        self.joined.index_complete && !core.store.entries_in_doubt() && self.check_index(core).is_ok()
    }

    pub fn set_index_complete(&mut self, core: &mut Core, complete: bool) -> Result<()> {
        if complete {
            self.trust.note_match(&mut core.store, self.space)?;
        }
        if std::mem::replace(&mut self.joined.index_complete, complete) != complete {
            Table::Spaces.put(&mut core.store, self.space, &[], &self.joined)?;
        }
        Ok(())
    }

    /// Whether nothing has ever come from the cluster, or been lost. Damage can take any one sign of that.
    pub fn are_untouched(&self, core: &Core) -> bool {
        let has_synced =
            self.stored_name.is_some() || self.joined.index_complete || core.store.types(self.space).next().is_some();
        let has_lost = self.trust.is_outdated
            || !self.trust.unheeded.is_empty()
            || core.store.has_lost_commit()
            || core.store.has_lost_metadata();
        !has_synced && !has_lost
    }

    pub fn unheeded(&self) -> &BTreeSet<Damage> {
        &self.trust.unheeded
    }

    /// Keeps those of the `damages` that bear on this space, until [`Trees::note_heeded`].
    pub fn note_damage(&mut self, damages: &[Damage]) {
        let own = damages.iter().filter(|damage| damage.space().is_none_or(|space| space == self.space));
        self.trust.unheeded.extend(own.cloned());
    }

    pub fn note_heeded(&mut self) {
        self.trust.unheeded.clear();
    }

    /// Stores what follows for the trees from one piece of damage.
    pub fn heed(&mut self, core: &mut Core, damage: &Damage) -> Result<()> {
        let may_be_anywhere = matches!(damage, Damage::Commit | Damage::Metadata);
        if may_be_anywhere {
            core.store.wipe_former_types()?;
        }
        let has_lost_stubs = |ty: &&TypeName| match damage {
            Damage::Entries { ty: damaged, .. } => damaged == *ty,
            _ => may_be_anywhere,
        };
        for ty in Vec::from_iter(core.store.types(self.space).map(|(ty, _)| ty).filter(has_lost_stubs).cloned()) {
            core.store.note_strays(self.space, &ty);
        }
        match damage {
            Damage::Entries { ty, .. } => {
                self.trust.note_loss(&mut core.store, self.space, ty)?;
                self.set_index_complete(core, false)?;
                self.changed_log.discard(&mut core.store)
            }
            Damage::History { ty, tree, .. } => {
                self.note_changed(ty, *tree);
                Ok(())
            }
            Damage::Content { ty, .. } => self.changed_log.add_type(&mut core.store, ty),
            Damage::Commit => self.trust.set_outdated(&mut core.store, self.space, true),
            Damage::Metadata => self.store_again(&mut core.store),
            Damage::Index => Ok(()),
        }
    }

    /// Writes again what memory still knows, and forgets what cannot be trusted.
    fn store_again(&mut self, store: &mut Store) -> Result<()> {
        self.changed_log.discard(store)?;
        self.joined.index_complete = false;
        Table::Spaces.put(store, self.space, &[], &self.joined)?;
        for (tree, pin) in self.pins.of_app() {
            Table::Pins.put(store, self.space, &tree.0, &pin.ty)?;
        }
        for ty in self.trust.types_with_losses.clone() {
            self.trust.note_loss(store, self.space, &ty)?;
        }
        self.trust.set_outdated(store, self.space, self.trust.is_outdated)
    }

    /// Follows the store's dropping some of a type's entries or content by itself.
    pub fn note_content_lost(&mut self, core: &Core, ty: &TypeName) -> Result<()> {
        for tree in self.pins.of_type(ty).clone() {
            self.pins.note(tree, self.look_up(core, ty, TreeRef::Id(tree))?.as_ref());
        }
        self.downloads.note_unknown(ty);
        Ok(())
    }
}
