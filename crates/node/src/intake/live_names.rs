//! Whether a type still has a named object, which no cutoff may delete.
//!
//! The store only knows whether it has ever had one. Finding out that all are erased takes a look at each object, so that is
//! spread over the offers which ask.

use std::{cell::RefCell, collections::BTreeMap};

use instep_model::{Prefix, Root, SpaceId, TypeName};
use instep_store::{Result, Store};

/// How many objects one offer has looked at.
const OBJECTS_PER_LOOK: usize = 16_384;

/// How many objects a type had, and before which prefix none of them is named and live.
type Progress = (u64, Prefix);

#[derive(Default)]
pub(super) struct LiveNames(RefCell<BTreeMap<(SpaceId, TypeName), Progress>>);

impl LiveNames {
    /// `None` until it has been asked often enough.
    pub fn has_any(&self, store: &Store, space: SpaceId, ty: &TypeName) -> Result<Option<bool>> {
        if !store.has_names(space, ty) {
            return Ok(Some(false));
        }
        let trees = store.summary(space, ty).trees;
        let mut progress = self.0.borrow_mut();
        let (counted, from) = progress.entry((space, ty.clone())).or_insert((trees, Prefix(0)));
        if std::mem::replace(counted, trees) != trees {
            *from = Prefix(0);
        }
        for (count, stub) in store.scan(space, ty, *from).enumerate() {
            let stub = stub?;
            *from = stub.id.prefix();
            if count == OBJECTS_PER_LOOK {
                return Ok(None);
            }
            let is_erased = stub.known.has(&stub.id.erased_head());
            if !is_erased && store.root(space, ty, stub.id)?.is_none_or(|root| root.author == Root::NO_AUTHOR) {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }
}
