//! The last changes to be saved. A skipped object's heads may no longer show them by the time that the application asks.

use std::collections::VecDeque;

use instep_model::{ChangeId, SpaceId, TreeId};

#[derive(Debug, Default)]
pub(crate) struct LatelySaved {
    latest: VecDeque<(SpaceId, TreeId, ChangeId)>,
    count: u64,
}

impl LatelySaved {
    const MOST: usize = 4096;

    pub fn add(&mut self, space: SpaceId, object: TreeId, change: ChangeId) {
        if self.latest.len() == Self::MOST {
            self.latest.pop_front();
        }
        self.latest.push_back((space, object, change));
        self.count += 1;
    }

    /// How many there have been in all.
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn object_of(&self, space: SpaceId, change: ChangeId) -> Option<TreeId> {
        self.latest.iter().rev().find(|(of, _, saved)| *saved == change && *of == space).map(|(_, object, _)| *object)
    }
}
