//! When the latest erasures and deletions of spaces were saved. A purge bears no time, and the cluster's journal needs one.

use std::collections::VecDeque;

use instep_model::{Deletion, SpaceId, TreeId};
use instep_wire::Now;

const REMEMBERED: usize = 16_384;

/// Oldest first. A restart forgets them.
#[derive(Default)]
pub(super) struct DeletionTimes(VecDeque<(SpaceId, Option<TreeId>, Now)>);

impl DeletionTimes {
    pub fn note(&mut self, space: SpaceId, deletion: &Deletion, now: Now) {
        let object = match deletion {
            Deletion::Purge(tree) => Some(*tree),
            Deletion::Space => None,
            Deletion::Cutoff { .. } => return,
        };
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((space, object, now));
    }

    /// Those of a space, each with its age in milliseconds.
    pub fn ages(&self, space: SpaceId, now: Now) -> Vec<(Option<TreeId>, u64)> {
        let those = self.0.iter().filter(|(its, ..)| *its == space);
        those.map(|(_, object, at)| (*object, (now - *at).as_millis() as u64)).collect()
    }
}
