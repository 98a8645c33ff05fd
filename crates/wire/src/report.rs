//! What a device tells the operator of itself, through whichever node serves it.

use serde::{Deserialize, Serialize};

/// A device's counts for one space. Nothing is decided by them: they are only shown.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct DeviceReport {
    /// Its changes that wait to be saved. Those that are saved as soon as they are made are left out.
    pub unsaved: u64,
    /// The changes on its refused list.
    pub refused: u64,
    /// Those of them that were saved before a restore.
    pub refused_after_restore: u64,
    /// The objects that a restore has lost or has taken edits from, and that it knew only as stubs.
    pub lost_objects: u64,
}

crate::extensible!(DeviceReport);

impl DeviceReport {
    /// Whether it tells of anything that was once saved, and that the cluster lacks.
    pub fn has_losses(&self) -> bool {
        self.refused_after_restore > 0 || self.lost_objects > 0
    }
}
