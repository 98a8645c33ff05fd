//! The payloads that this node has found lost and has not had since, which it can testify to when a holder is away.
//!
//! A node that starts is no witness: it may be on an old disk, and cannot know what it has had. See `recollection`.

use std::collections::BTreeMap;

use instep_model::{PayloadHash, SpaceId, TreeId};
use instep_wire::PayloadKey;

use crate::map::Layout;

#[derive(Default)]
pub(super) struct Witness {
    /// Each with the version of the map that was in force when it was last found lost.
    lost: BTreeMap<(SpaceId, TreeId, PayloadHash), u64>,
    /// For each space, a short name for the set of those.
    marks: BTreeMap<SpaceId, u64>,
}

impl Witness {
    pub fn note_lost(&mut self, key: &PayloadKey, layout: &Layout) {
        if self.lost.insert((key.space, key.tree, key.hash), layout.map.version).is_none() {
            self.toggle_mark(key);
        }
    }

    /// Takes a payload that is here, or that some holder has.
    pub fn forget(&mut self, key: &PayloadKey) {
        if self.lost.remove(&(key.space, key.tree, key.hash)).is_some() {
            self.toggle_mark(key);
        }
    }

    /// Has the findings that held under the layout `before` hold under this `version`, in the spaces that have not moved.
    pub fn carry_over(&mut self, before: &Layout, version: u64, is_unmoved: impl Fn(&SpaceId) -> bool) {
        for ((space, ..), found) in &mut self.lost {
            if *found >= before.origin().version && is_unmoved(space) {
                *found = version;
            }
        }
    }

    fn toggle_mark(&mut self, key: &PayloadKey) {
        *self.marks.entry(key.space).or_default() ^= xxhash_rust::xxh3::xxh3_64(&instep_wire::encode(key));
    }

    /// It is the same on all nodes that have found the same payloads lost, and 0 for none.
    pub fn mark(&self, space: SpaceId) -> u64 {
        self.marks.get(&space).copied().unwrap_or(0)
    }

    /// A finding from before the map that is being left says nothing of what the owners in between have saved.
    pub fn testifies(&self, key: &PayloadKey, layout: &Layout) -> bool {
        self.lost.get(&(key.space, key.tree, key.hash)).is_some_and(|version| *version >= layout.origin().version)
    }
}
