//! The marks by which nodes remember that a restore has begun or ended, so that no copy of the cluster's folder opens it early.

use instep_model::SpaceId;

/// So many bytes of a mark's id are zero. No name hashes to that.
const ZEROS: usize = 23;

/// A mark is kept as a closed space that cannot exist. So it is stored, spread and ended with the closure, by any release.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RestoreMark {
    /// Tells one restore from another.
    pub restore: u64,
    /// Whether it marks the end, and not the beginning.
    pub is_end: bool,
}

impl RestoreMark {
    /// What to close in [`crate::AdminRequest::Restore`].
    pub fn as_space(self) -> SpaceId {
        let mut id = [0; 32];
        id[ZEROS] = self.is_end.into();
        id[ZEROS + 1..].copy_from_slice(&self.restore.to_be_bytes());
        SpaceId(id)
    }

    pub(crate) fn of(space: SpaceId) -> Option<Self> {
        let (is_end, restore) = space.0.strip_prefix(&[0; ZEROS])?.split_first()?;
        Some(Self { restore: u64::from_be_bytes(restore.try_into().ok()?), is_end: *is_end != 0 })
    }
}
