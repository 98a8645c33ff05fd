//! When tables that have not fitted on the disk are tried again. Each try takes most of the free disk for a moment.

use std::{path::Path, time::Duration};

use instep_disk::Room;
use instep_wire::Backoff;
use web_time::Instant;

const PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// A pause ends early once the free space has doubled, and has grown by this much too.
const MORE_BYTES: u64 = 1 << 20;

/// The last failure to make the tables.
pub(crate) struct Shortage {
    at: Instant,
    pause: Duration,
    free_bytes: u64,
}

impl Shortage {
    pub fn following(last: Option<Self>, folder: &Path) -> Self {
        let pause = PAUSES.following(last.map_or(Duration::ZERO, |last| last.pause));
        Self { at: Instant::now(), pause, free_bytes: Room::around(folder).free_bytes }
    }

    pub fn lasts(&self, folder: &Path) -> bool {
        self.at.elapsed() < self.pause
            && Room::around(folder).free_bytes.saturating_sub(MORE_BYTES) / 2 <= self.free_bytes
    }
}
