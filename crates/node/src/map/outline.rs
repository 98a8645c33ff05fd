//! A layout without its maps, which are 20 KB each at 300 nodes. The receiver mostly has them.

use instep_model::{ClusterMap, Digest};
use serde::{Deserialize, Serialize};

use super::{Layout, Phase, StageNumber};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub stage: StageNumber,
    /// The hashes of [`Layout::origin`] and [`Layout::target`].
    pub maps: [Digest; 2],
    step: Step,
}

/// A [`Phase`] without its map.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Steady { complete: bool },
    Copying,
    Sealed,
    Withdrawn { from: Digest },
}

impl Outline {
    pub fn of(layout: &Layout) -> Self {
        let step = match layout.phase {
            Phase::Steady { complete } => Step::Steady { complete },
            Phase::Copying { .. } => Step::Copying,
            Phase::Sealed { .. } => Step::Sealed,
            Phase::Withdrawn { from } => Step::Withdrawn { from },
        };
        Self { stage: layout.stage(), maps: [layout.origin(), layout.target()].map(ClusterMap::hash), step }
    }

    /// Whether `other` is this very stage. After a restore, a map that the backups lacked may have the same version.
    pub fn is_same_stage(&self, other: &Self) -> bool {
        self.stage == other.stage && self.maps == other.maps
    }

    pub fn map_in_force(&self) -> Digest {
        self.maps[usize::from(self.step != Step::Copying)]
    }

    /// The layout, if its maps can be found by their hashes.
    pub fn fill<'a>(&self, find: impl Fn(Digest) -> Option<&'a ClusterMap>) -> Option<Layout> {
        let (origin, target) = (find(self.maps[0])?.clone(), find(self.maps[1])?.clone());
        let layout = match self.step {
            Step::Steady { complete } => Layout::steady(target, complete),
            Step::Copying => Layout { map: origin, phase: Phase::Copying { next: target } },
            Step::Sealed => Layout { map: target, phase: Phase::Sealed { previous: origin } },
            Step::Withdrawn { from } => Layout { map: target, phase: Phase::Withdrawn { from } },
        };
        (layout.stage() == self.stage).then_some(layout)
    }
}
