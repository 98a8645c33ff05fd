//! How much of a disk is free, and how much of that bulk data may take.

/// A device's commit log is freed in segments of 4 MiB, so its size swings by more than that.
const LEAST_HEADROOM_BYTES: u64 = 12 << 20;
/// The headroom of a large disk. It holds a store's commits between two flushes, and what a flush writes.
const MOST_HEADROOM_BYTES: u64 = 256 << 20;

/// The room on a disk at one moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Room {
    /// What this program may still write.
    pub free_bytes: u64,
    /// The size of the disk.
    pub total_bytes: u64,
}

impl Room {
    /// A disk whose size is not known. Only a failed write tells that it is full.
    pub const UNKNOWN: Self = Self { free_bytes: u64::MAX, total_bytes: u64::MAX };

    /// That of the disk which has this folder.
    #[cfg(not(target_family = "wasm"))]
    pub fn around(folder: &std::path::Path) -> Self {
        crate::RealDisk::open(folder).map_or(Self::UNKNOWN, |disk| crate::Disk::room(&disk))
    }

    /// What bulk data leaves free, so that heads and small writes go on: a tenth of the disk, from 12 to 256 MiB.
    /// On a tiny disk it is a quarter.
    pub fn headroom_bytes(self) -> u64 {
        (self.total_bytes / 10).clamp(LEAST_HEADROOM_BYTES, MOST_HEADROOM_BYTES).min(self.total_bytes / 4)
    }

    /// What bulk data may still take.
    pub fn spare_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.headroom_bytes())
    }
}
