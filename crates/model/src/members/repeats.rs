//! Which nodes had saved a revocation before a restore lost it, and it was signed afresh.
//!
//! Those nodes called nothing saved that the device wrote after its revocation, so their proofs can be believed. Any other node
//! of a lost cluster may have run apart, without the revocation, and have vouched for a thief.

use std::ops::RangeInclusive;

use super::{Members, tag_of};
use crate::{ChangeId, DeviceId, NodeIndex};

impl Members {
    pub(super) fn note_repeat(&mut self, edit: ChangeId, saved_by: Vec<RangeInclusive<NodeIndex>>) {
        let tag = tag_of(edit);
        self.repeats.extend(saved_by.into_iter().map(|nodes| (tag, *nodes.start(), *nodes.end())));
    }

    /// Whether `device` is revoked by the repeat of a revocation that the cluster of this `node` had saved. Any later edit of
    /// its role ends that.
    pub fn was_revoked_on(&self, device: &DeviceId, node: NodeIndex) -> bool {
        let standing = self.members.get(device).into_iter().flat_map(|member| &member.standing);
        standing.filter(|(_, role)| role.is_none()).any(|&(tag, _)| {
            let mut from_no_later_node = self.repeats.range((tag, 0, 0)..=(tag, node, NodeIndex::MAX));
            from_no_later_node.any(|(.., last)| node <= *last)
        })
    }
}
