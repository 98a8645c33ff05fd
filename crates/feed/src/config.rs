//! A feed's settings.

use std::time::Duration;

/// Sizes and budgets. The defaults suit a node with 2 GB of memory.
#[derive(Debug, Clone)]
pub struct Config {
    /// A feed frame ends at the first chance after this size.
    pub frame_bytes: usize,
    /// So does a page, or the answer to a pull.
    pub page_bytes: usize,
    /// How much may be on its way to one connection's socket.
    pub link_bytes: usize,
    /// How much may be on its way to all sockets before only live frames are made. Bulk stops at half of it.
    pub all_links_bytes: usize,
    /// The size of all waiting requests, past which devices are told to come back.
    pub request_bytes: usize,
    /// The memory for encoded runs of the feed, and pages.
    pub run_cache_bytes: usize,
    /// The most disk space for cached runs. They never take more than a quarter of what is free.
    pub disk_cache_bytes: u64,
    /// The memory for knowing where the changes from before the history lie in the log.
    pub directory_bytes: usize,
    /// The most changes in a run that is made of those.
    pub block_changes: usize,
    /// The memory for recent history. Older cursors are served from the store.
    pub history_bytes: usize,
    /// A run of heads is made from at most about this many entries. That bounds a job, and what one device keeps in the cache.
    pub slice_entries: u64,
    /// A type with fewer trees than this is compared, and not sampled, if a device has no cursor for it.
    pub sampled_trees: u64,
    /// A round with this many changes moves its goal to one that a crowd shares.
    pub long_round_changes: u64,
    /// A type gets a codebook once a device is this many changes behind in it, or it has as many in about four minutes.
    pub codebook_changes: u64,
    /// How long a round may take before the heads of selected types run ahead of their content.
    pub content_patience: Duration,
    /// What a node sends for one space before it shares the devices, if they are many, with nodes that send far less.
    pub spread_bytes_per_s: u64,
    /// What it sends for one space before it has other nodes relay the space, however few the devices.
    pub serve_bytes_per_s: u64,
    /// How many devices beyond its share an owner starts to serve at once, while no relay can take them.
    pub crowd_starts: u32,
    /// How many of a space's devices its home keeps before it has further ones spread over all three owners.
    pub home_devices: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            frame_bytes: 112 << 10,
            page_bytes: 160 << 10,
            link_bytes: 128 << 10,
            all_links_bytes: 256 << 20,
            request_bytes: 64 << 20,
            run_cache_bytes: 256 << 20,
            disk_cache_bytes: 8 << 30,
            directory_bytes: 128 << 20,
            block_changes: 2048,
            history_bytes: 512 << 20,
            slice_entries: 8192,
            sampled_trees: 64,
            long_round_changes: 16_384,
            codebook_changes: 2048,
            content_patience: Duration::from_secs(20),
            spread_bytes_per_s: 1_250_000,
            serve_bytes_per_s: 250_000_000,
            crowd_starts: 128,
            home_devices: 64,
        }
    }
}
