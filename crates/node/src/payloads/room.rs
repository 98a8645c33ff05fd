//! Whether the disk has room for large payloads.

use std::sync::Arc;

use instep_disk::Disk;

pub(crate) struct Room {
    disk: Arc<dyn Disk>,
}

impl Room {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk }
    }

    /// What large payloads may still take, as far as the disk tells.
    pub fn spare_bytes(&self) -> u64 {
        self.disk.room().spare_bytes()
    }
}
