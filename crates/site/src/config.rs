//! A box's settings.

use std::time::Duration;

/// Sizes and budgets. The defaults suit a machine with 1 GB of memory.
#[derive(Debug, Clone)]
pub struct Config {
    /// Those of the feed.
    pub feed: instep_feed::Config,
    /// What its folder may grow to. It never takes more than four fifths of the room that the disk has for it.
    pub disk_budget_bytes: Option<u64>,
    /// It stops serving a space once it has not heard from the cluster for this long.
    pub offline_limit: Duration,
    /// For how many changes of skipped types the earlier heads are kept, in all spaces. A catch-up that outlasts them starts again.
    pub kept_moves: usize,
    /// How many trees or changes are copied at a time. The feed stands still meanwhile.
    pub slice_items: usize,
    /// How much of each space's index is kept in memory before it is written out.
    pub overlay_bytes: usize,
    /// How much of the end of each space's log stays uncompressed.
    pub unpacked_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            feed: instep_feed::Config {
                history_bytes: 96 << 20,
                run_cache_bytes: 128 << 20,
                directory_bytes: 32 << 20,
                all_links_bytes: 96 << 20,
                request_bytes: 16 << 20,
                disk_cache_bytes: 1 << 30,
                ..Default::default()
            },
            disk_budget_bytes: None,
            offline_limit: Duration::from_secs(24 * 3600),
            kept_moves: 1 << 20,
            slice_items: 2048,
            overlay_bytes: 16 << 20,
            unpacked_bytes: 512 << 20,
        }
    }
}
