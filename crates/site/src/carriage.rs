//! Which types the served store has the content of.
//!
//! A type that devices come to want is *filled* first: its histories are attached to its trees beside the cuts, while its heads
//! go on moving as before. So the devices that skip it are sent nothing again, and nobody waits for it.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{Selection, SpaceId, TypeName};
use instep_store::{Offset, Store};
use serde::{Deserialize, Serialize};

/// What the store keeps of a type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Heads,
    Filling,
    Carried,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Carriage {
    pub carried: Selection,
    /// Those, and the ones that are being filled.
    pub kept: Selection,
    /// The private types that the box may not read. They have only heads, whatever is selected.
    pub forbidden: BTreeSet<TypeName>,
    /// Where the attached histories end, of the types that have any. They follow every earlier cursor.
    pub filled_at: BTreeMap<TypeName, Offset>,
}

impl Carriage {
    /// For a store that has no trees yet.
    pub fn new(carried: Selection) -> Self {
        Self { kept: carried.clone(), carried, forbidden: BTreeSet::new(), filled_at: BTreeMap::new() }
    }

    pub fn mode(&self, ty: &TypeName) -> Mode {
        match () {
            () if self.forbidden.contains(ty.plain_str()) => Mode::Heads,
            () if self.carried.contains(ty) => Mode::Carried,
            () if self.kept.contains(ty) => Mode::Filling,
            () => Mode::Heads,
        }
    }

    pub fn is_filling(&self) -> bool {
        self.kept != self.carried
    }

    /// The first type that is being filled, and has a tree without all its history.
    pub fn unfilled<'a>(&self, store: &'a Store, space: SpaceId) -> Option<&'a TypeName> {
        let mut types = store.types(space);
        types.find(|(ty, it)| it.present < it.trees && self.mode(ty) == Mode::Filling).map(|(ty, _)| ty)
    }

    /// Begins to fill those of the `wanted` types of which the replica is not `lacking` content.
    pub fn widen(&mut self, wanted: &Selection, lacking: &[&TypeName]) {
        match wanted {
            Selection::All if lacking.iter().all(|ty| self.kept.contains(ty)) => self.kept = Selection::All,
            Selection::All => {}
            Selection::Only(types) => {
                let is_whole = |ty: &&TypeName| lacking.iter().all(|period| period.plain() != **ty);
                self.kept.widen(&types.iter().filter(is_whole).cloned().collect());
            }
        }
    }

    /// Carries the types that have been filled. Says whether any has trees.
    pub fn finish_filling(&mut self, store: &Store, space: SpaceId) -> bool {
        let filled = store.types(space).filter(|(ty, it)| it.trees > 0 && self.mode(ty) == Mode::Filling);
        let filled = Vec::from_iter(filled.map(|(ty, _)| (ty.clone(), store.log_end())));
        self.filled_at.retain(|ty, _| store.summary(space, ty).trees > 0);
        self.filled_at.extend(filled.iter().cloned());
        self.carried = self.kept.clone();
        !filled.is_empty()
    }
}
