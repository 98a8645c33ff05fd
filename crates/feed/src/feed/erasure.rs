//! What a purge does to the feed, on an owner and on a relay alike.
//!
//! It comes as an entry, and its history then lets go of the tree's changes. No session ends for it. One whose goal lies before
//! the purge finds its digest wrong there, and the comparison takes it further.

use std::collections::BTreeSet;

use instep_model::SpaceId;

use super::state::Feed;

impl Feed {
    /// Drops what was made of the types in which a tree has just been erased, in memory and on the disk.
    pub(crate) fn drop_erased(&mut self, id: SpaceId) {
        let Some(space) = self.spaces.get(id) else { return };
        let erased = space.types.iter_mut().filter_map(|it| std::mem::take(&mut it.has_erased).then(|| it.ty.plain()));
        // A type's periods share a codebook, which any of their runs may carry.
        for ty in BTreeSet::from_iter(erased) {
            if let Some(supply) = self.relays.any_supply(id) {
                supply.drop_content();
            }
            for (place, _) in space.types.iter().enumerate().filter(|(_, history)| history.ty.plain() == ty) {
                self.runs.drop_content(id, place);
            }
            self.runs.codebooks.retire(id, ty);
        }
    }
}
