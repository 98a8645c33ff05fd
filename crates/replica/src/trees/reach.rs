//! Which private types the device keeps only stubs of, since its grant does not let it read them.
//!
//! That follows from the held members and content, so nothing is stored for it. The held members can be too few or too old, as
//! in a join or after a restore. So a type that has content or pins here is *spared* until the index has matched a node's.

use std::collections::BTreeSet;

use instep_model::{DeviceId, Permit, Site, TypeName};

use super::Trees;
use crate::core::Core;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Reach {
    /// The private types that it may read. `None` stands for all, also until the members name the device.
    readable: Option<BTreeSet<TypeName>>,
    /// By their plain names.
    spared: BTreeSet<TypeName>,
}

impl Reach {
    #[inline]
    pub(super) fn forbids(&self, ty: &TypeName) -> bool {
        let lacks = |types: &BTreeSet<TypeName>| !types.contains(ty.plain_str());
        ty.is_private() && self.readable.as_ref().is_some_and(lacks) && lacks(&self.spared)
    }
}

impl Trees {
    /// Whether a type is skipped, whatever the application selects or pins.
    pub fn forbids(&self, ty: &TypeName) -> bool {
        self.reach.forbids(ty)
    }

    pub fn reach(&self) -> &Reach {
        &self.reach
    }

    /// The types that are selected or have objects, and that the device may not read. They go by their plain names.
    pub fn forbidden(&self, core: &Core) -> BTreeSet<TypeName> {
        let named = self.selection().named().chain(self.on_demand());
        let types = core.store.types(self.space).filter(|(_, it)| it.trees > 0).map(|(ty, _)| ty).chain(named);
        types.filter(|ty| self.forbids(ty)).map(TypeName::plain).collect()
    }

    /// Whether the device selects a type that it may read, and that a site's box may not.
    pub fn outreaches(&self, core: &Core, site: &DeviceId) -> bool {
        let private = core.store.types(self.space).map(|(ty, _)| ty).chain(self.selection().named());
        let mut selected = private.filter(|ty| ty.is_private() && self.selects(ty)).peekable();
        selected.peek().is_some() && self.members.permit(site).is_none_or(|it| selected.any(|ty| !it.reads(ty)))
    }

    /// The boxes that may read all that the device selects.
    pub fn usable_sites(&self, core: &Core) -> Vec<&Site> {
        self.members.sites().filter(|site| !self.outreaches(core, &site.device)).collect()
    }

    /// What the reach is to be now, if it may have moved. Content is spared unless the index `has_matched`.
    pub fn due_reach(&self, core: &Core, has_matched: bool) -> Option<Reach> {
        if !self.has_new_members && self.reach.spared.is_empty() {
            return None;
        }
        let me = core.config.key.id();
        let (readable, is_settled) = match self.members.permit(&me).as_ref().map(Permit::private_types) {
            Some(only) => (only.map(|types| types.iter().cloned().collect()), self.has_members(core) && has_matched),
            // A revoked device keeps what it has.
            None => (self.members.has_named(&me).then(|| self.reach.readable.clone().unwrap_or_default()), false),
        };
        let mut reach = Reach { readable, spared: BTreeSet::new() };
        if !is_settled {
            let types = core.store.types(self.space).map(|(ty, _)| ty).chain(self.pins.types());
            let is_lost = |ty: &&TypeName| reach.forbids(ty) && !self.forbids(ty) && self.has_anything_of(core, ty);
            reach.spared = types.filter(is_lost).map(TypeName::plain).collect();
        }
        Some(reach)
    }

    pub(super) fn has_anything_of(&self, core: &Core, ty: &TypeName) -> bool {
        core.store.content_bytes(self.space, ty) > 0 || !self.pins.of_type(ty).is_empty()
    }
}
