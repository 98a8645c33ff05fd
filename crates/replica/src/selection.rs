//! What a device keeps of a space: its selected types, its pins, and what the application is waiting for.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Selection, SpaceId, TreeId, TypeName};
use instep_store::{Stub, device::Store};

use crate::{
    Commit, Error, Event, Result,
    core::Core,
    meta::{self, Joined, Table, undamaged},
    space::Space,
};

const PINS: usize = 65_536;
const WANTED: usize = 1024;

#[derive(Debug)]
pub(crate) struct Pin {
    pub ty: TypeName,
    /// `None` while the index lacks the tree.
    pub present: Option<bool>,
}

/// The trees that are kept whatever the selection.
#[derive(Debug, Default)]
pub(crate) struct Pins {
    pins: BTreeMap<TreeId, Pin>,
    pending: BTreeMap<TypeName, BTreeSet<TreeId>>,
}

impl Pins {
    pub fn load(store: &Store, space: SpaceId) -> Result<Self> {
        let mut pins = Self::default();
        for entry in Table::Pins.scan(store, space) {
            let (name, value) = entry?;
            let (Ok(tree), Ok(ty)) = (name.try_into().map(TreeId), meta::decode(&value)) else { continue };
            let stub = undamaged(store.stub(space, &ty, tree))?.flatten();
            pins.add(tree, ty, stub.as_ref());
        }
        Ok(pins)
    }

    fn add(&mut self, tree: TreeId, ty: TypeName, stub: Option<&Stub>) {
        self.pins.insert(tree, Pin { ty, present: None });
        self.note(tree, stub);
    }

    /// Takes note of a tree's stub, if the tree is pinned.
    pub fn note(&mut self, tree: TreeId, stub: Option<&Stub>) {
        let Some(pin) = self.pins.get_mut(&tree) else { return };
        pin.present = stub.map(Stub::is_present);
        let pending = self.pending.entry(pin.ty.clone()).or_default();
        match pin.present {
            Some(false) => pending.insert(tree),
            _ => pending.remove(&tree),
        };
    }

    pub fn has(&self, tree: TreeId) -> bool {
        self.pins.contains_key(&tree)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TreeId, &Pin)> {
        self.pins.iter()
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.pins.keys().copied()
    }

    /// A type's pinned trees, in order.
    pub fn of_type(&self, ty: &TypeName) -> Vec<TreeId> {
        self.pins.iter().filter(|(_, pin)| pin.ty == *ty).map(|(tree, _)| *tree).collect()
    }

    pub fn pending(&self, ty: &TypeName) -> &BTreeSet<TreeId> {
        static NONE: BTreeSet<TreeId> = BTreeSet::new();
        self.pending.get(ty).unwrap_or(&NONE)
    }
}

impl Space {
    pub fn select(&mut self, core: &mut Core, selection: Selection) -> Result<Commit> {
        let types = core.store.types(self.id).map(|(ty, _)| ty).chain(self.outbox.types.keys());
        let moved = types.filter(|ty| self.joined.selection.contains(ty) != selection.contains(ty)).cloned();
        let moved: BTreeSet<_> = moved.collect();
        let joined = Joined { selection, ..self.joined };
        let commit = core.transact_freeing(|core| {
            for ty in moved.iter().filter(|ty| !joined.selection.contains(ty)) {
                core.store.narrow(self.id, ty, &self.pins.of_type(ty))?;
            }
            Table::Spaces.put(&mut core.store, self.id, &[], &joined)
        })?;
        self.joined = joined;
        moved.iter().filter(|ty| !self.joined.selection.contains(ty)).for_each(|ty| self.marks.note_deselected(ty));
        moved.iter().for_each(|ty| self.reconsider(core, ty));
        Ok(commit)
    }

    pub fn pin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        if self.pins.has(tree) {
            return Ok(core.hurry());
        }
        let (ty, stub) = self.locate(core, tree)?;
        if self.pins.pins.len() >= PINS {
            return Err(Error::TooLarge(format!("at most {PINS} objects of a space can be pinned")));
        }
        let (commit, ()) = core.transact(|core| Table::Pins.put(&mut core.store, self.id, &tree.0, &ty))?;
        self.pins.add(tree, ty.clone(), stub.as_ref());
        self.reclaim.interrupt();
        self.owe_again(&ty);
        if stub.is_some_and(|stub| !stub.is_present()) {
            self.want(core, &ty, tree);
        }
        self.meter.moved = true;
        core.tell_durably(Event::Changed { space: self.id, ty, objects: vec![tree] });
        Ok(commit)
    }

    pub fn unpin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        let Some(ty) = self.pins.pins.get(&tree).map(|pin| pin.ty.clone()) else {
            return self.locate(core, tree).map(|_| core.hurry());
        };
        let is_skipped = !self.joined.selection.contains(&ty);
        let commit = core.transact_freeing(|core| {
            if is_skipped {
                let mut keep = self.pins.of_type(&ty);
                keep.retain(|other| *other != tree);
                core.store.narrow(self.id, &ty, &keep)?;
            }
            Table::Pins.remove(&mut core.store, self.id, &tree.0)
        })?;
        self.pins.note(tree, None);
        self.pins.pins.remove(&tree);
        if is_skipped {
            self.reconsider(core, &ty);
        }
        core.tell_durably(Event::Changed { space: self.id, ty, objects: vec![tree] });
        Ok(commit)
    }

    /// Follows a change in which of a type's trees are wanted.
    fn reconsider(&mut self, core: &mut Core, ty: &TypeName) {
        let (selected, pinned) = (self.joined.selection.contains(ty), self.pins.of_type(ty));
        let unwanted =
            |other: &TypeName, tree: TreeId| other == ty && !selected && pinned.binary_search(&tree).is_err();
        self.drop_stashed(core, unwanted);
        self.wanted.retain(|tree, other| !unwanted(other, *tree));
        self.reclaim.interrupt();
        self.reclaim.note(ty, !selected);
        self.search_for_pending(ty);
        self.wanted.clone().iter().for_each(|(tree, ty)| self.hurry_tree(core, ty, *tree));
        self.owe_again(ty);
        self.outbox.disturb_type(ty);
        self.meter.moved = true;
        self.guarded(core, |_, _| Ok(()));
    }

    /// Moves a pending tree to the front of the queue.
    pub fn want(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        if self.wanted.len() >= WANTED {
            self.wanted.pop_last();
        }
        self.wanted.insert(tree, ty.clone());
        self.hurry_tree(core, ty, tree);
    }
}
