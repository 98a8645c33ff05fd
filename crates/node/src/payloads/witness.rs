//! The payloads that this node has found lost and has not had since, which it can testify to when a holder is away.
//!
//! None of this is stored: a node that starts may be on an old disk, and cannot know what it has had.

use std::collections::BTreeMap;

use instep_model::{PayloadHash, TreeId};
use instep_wire::PayloadKey;

use crate::layout::Layout;

#[derive(Default)]
pub(super) struct Witness {
    /// Each with the version of the map that was in force when it was last found lost.
    lost: BTreeMap<(TreeId, PayloadHash), u64>,
}

impl Witness {
    pub fn note_lost(&mut self, key: &PayloadKey, layout: &Layout) {
        self.lost.insert((key.tree, key.hash), layout.map.version);
    }

    /// Takes a payload that is here, or that some holder has.
    pub fn forget(&mut self, key: &PayloadKey) {
        self.lost.remove(&(key.tree, key.hash));
    }

    /// A finding from before the map that is being left says nothing of what the owners in between have saved.
    pub fn testifies(&self, key: &PayloadKey, layout: &Layout) -> bool {
        self.lost.get(&(key.tree, key.hash)).is_some_and(|version| *version >= layout.origin().version)
    }
}
