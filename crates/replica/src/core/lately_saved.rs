//! The last changes to be saved. A skipped object's heads may no longer show them by the time that the application asks.

use std::collections::VecDeque;

use instep_model::{ChangeId, SpaceId, TreeId};

#[derive(Debug, Default)]
pub(crate) struct LatelySaved(VecDeque<(SpaceId, TreeId, ChangeId)>);

impl LatelySaved {
    const MOST: usize = 4096;

    pub fn add(&mut self, space: SpaceId, object: TreeId, change: ChangeId) {
        if self.0.len() == Self::MOST {
            self.0.pop_front();
        }
        self.0.push_back((space, object, change));
    }

    pub fn object_of(&self, space: SpaceId, change: ChangeId) -> Option<TreeId> {
        self.0.iter().rev().find(|(of, _, saved)| *saved == change && *of == space).map(|(_, object, _)| *object)
    }
}
