//! Changes of pending trees that the feed has brought ahead of their heads.
//!
//! The feed gives a tree's heads with its last change only. A present tree's follow from its content, but nothing tells
//! whether a pending tree's known heads cover such a change. Stored at once, it could show beyond them.

use std::collections::BTreeMap;

use instep_model::{Change, TreeId};

use super::stash::{cost, detached};
use crate::Result;

/// Beyond this they are stored at once. So many come when heads have run ahead, and then those do cover them.
const ROOM_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub(crate) struct Unannounced {
    trees: BTreeMap<TreeId, Vec<Change>>,
    bytes: usize,
}

impl Unannounced {
    pub fn has(&self, tree: TreeId) -> bool {
        self.trees.contains_key(&tree)
    }

    pub fn has_room(&self) -> bool {
        self.bytes < ROOM_BYTES
    }

    pub fn keep(&mut self, change: Change) -> Result<()> {
        self.bytes += cost(&change);
        self.trees.entry(change.tree()).or_default().push(detached(change)?);
        Ok(())
    }

    /// A tree's changes, in order of arrival.
    pub fn take(&mut self, tree: TreeId) -> Vec<Change> {
        let changes = self.trees.remove(&tree).unwrap_or_default();
        self.bytes -= changes.iter().map(cost).sum::<usize>();
        changes
    }
}
