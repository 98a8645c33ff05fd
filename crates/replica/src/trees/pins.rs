//! The trees that are kept whatever the selection, and how many of each type's are here.
//!
//! The application's pins are stored. A tree of an on-demand type also has one, in memory alone, while it has queued writes.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{SpaceId, TreeId, TypeName};
use instep_store::{Stub, device::Store};

use crate::{
    Commit, Result,
    meta::{self, Table, undamaged},
};

/// Why a tree is kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Holder {
    App,
    Writes,
}

#[derive(Debug)]
pub(crate) struct Pin {
    pub ty: TypeName,
    holder: Holder,
    /// `None` while the index lacks the tree.
    pub present: Option<bool>,
}

#[derive(Debug, Default)]
struct OfType {
    trees: BTreeSet<TreeId>,
    pending: BTreeSet<TreeId>,
    present: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Pins {
    pins: BTreeMap<TreeId, Pin>,
    types: BTreeMap<TypeName, OfType>,
    /// How many are the application's.
    of_app: usize,
    /// The latest pins, which may not be durable yet, with their commits.
    latest: Vec<(TreeId, Commit)>,
}

static NONE: BTreeSet<TreeId> = BTreeSet::new();

impl Pins {
    pub(super) fn load(&mut self, store: &Store, space: SpaceId) -> Result<()> {
        let mut pins = Self::default();
        for entry in Table::Pins.scan(store, space) {
            let (name, value) = entry?;
            let (Ok(tree), Ok(ty)) = (name.try_into().map(TreeId), meta::decode(&value)) else { continue };
            let stub = undamaged(store.stub(space, &ty, tree))?.flatten();
            pins.add(tree, ty, stub.as_ref(), Holder::App);
        }
        self.pins = pins.pins;
        self.types = pins.types;
        self.of_app = pins.of_app;
        Ok(())
    }

    /// Notes the `commit` that has pinned a tree. Those up to `durable` need no note any more.
    pub(super) fn note_commit(&mut self, tree: TreeId, commit: Commit, durable: Commit) {
        self.latest.retain(|(_, commit)| *commit > durable);
        self.latest.push((tree, commit));
    }

    /// Whether the tree has a pin that is later than the `durable` commit.
    pub fn is_unconfirmed(&self, tree: TreeId, durable: Commit) -> bool {
        self.is_of_app(tree) && self.latest.iter().any(|&(pinned, commit)| pinned == tree && commit > durable)
    }

    /// Takes the place of any pin that the tree has.
    pub(super) fn add(&mut self, tree: TreeId, ty: TypeName, stub: Option<&Stub>, holder: Holder) {
        self.remove(tree);
        self.of_app += usize::from(holder == Holder::App);
        self.types.entry(ty.clone()).or_default().trees.insert(tree);
        self.pins.insert(tree, Pin { ty, holder, present: None });
        self.note(tree, stub);
    }

    pub(super) fn remove(&mut self, tree: TreeId) {
        self.note(tree, None);
        self.of_app -= usize::from(self.is_of_app(tree));
        if let Some(of_type) = self.pins.remove(&tree).and_then(|pin| self.types.get_mut(&pin.ty)) {
            of_type.trees.remove(&tree);
        }
    }

    /// Forgets a type, and gives the trees that were pinned in it.
    pub(super) fn remove_type(&mut self, ty: &TypeName) -> BTreeSet<TreeId> {
        let trees = self.of_type(ty).clone();
        for tree in &trees {
            self.remove(*tree);
        }
        self.types.remove(ty);
        trees
    }

    /// The types that have or have had a pin.
    pub(super) fn types(&self) -> impl Iterator<Item = &TypeName> {
        self.types.keys()
    }

    /// Takes note of a tree's stub, if the tree is pinned.
    pub(super) fn note(&mut self, tree: TreeId, stub: Option<&Stub>) {
        let Some(pin) = self.pins.get_mut(&tree) else { return };
        let Some(of_type) = self.types.get_mut(&pin.ty) else { return };
        of_type.present -= u64::from(pin.present == Some(true));
        pin.present = stub.map(Stub::is_present);
        of_type.present += u64::from(pin.present == Some(true));
        match pin.present {
            Some(false) => of_type.pending.insert(tree),
            _ => of_type.pending.remove(&tree),
        };
    }

    pub fn len(&self) -> usize {
        self.pins.len()
    }

    pub fn get(&self, tree: TreeId) -> Option<&Pin> {
        self.pins.get(&tree)
    }

    pub fn has(&self, tree: TreeId) -> bool {
        self.pins.contains_key(&tree)
    }

    pub fn is_of_app(&self, tree: TreeId) -> bool {
        self.get(tree).is_some_and(|pin| pin.holder == Holder::App)
    }

    /// Whether only its queued writes keep the tree.
    pub fn is_for_writes(&self, tree: TreeId) -> bool {
        self.get(tree).is_some_and(|pin| pin.holder == Holder::Writes)
    }

    pub(super) fn count_of_app(&self) -> usize {
        self.of_app
    }

    pub fn of_app(&self) -> impl Iterator<Item = (&TreeId, &Pin)> {
        self.pins.iter().filter(|(_, pin)| pin.holder == Holder::App)
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.pins.keys().copied()
    }

    pub fn of_type(&self, ty: &TypeName) -> &BTreeSet<TreeId> {
        self.types.get(ty).map_or(&NONE, |of_type| &of_type.trees)
    }

    pub fn pending(&self, ty: &TypeName) -> &BTreeSet<TreeId> {
        self.types.get(ty).map_or(&NONE, |of_type| &of_type.pending)
    }

    pub fn present(&self, ty: &TypeName) -> u64 {
        self.types.get(ty).map_or(0, |of_type| of_type.present)
    }
}
