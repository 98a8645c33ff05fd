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
    /// The memory for cached pages.
    pub page_cache_bytes: usize,
    /// The memory for encoded runs of the feed.
    pub run_cache_bytes: usize,
    /// The most disk space for cached runs. They never take more than a quarter of what is free.
    pub disk_cache_bytes: u64,
    /// The memory for knowing where the changes from before the history lie in the log.
    pub directory_bytes: usize,
    /// The most changes in a run that is made of those.
    pub block_changes: usize,
    /// The memory for recent history. A device whose cursor is older than fits has to compare.
    pub history_bytes: usize,
    /// The most trees whose changes are read from the log when a history is rebuilt, which devices wait for.
    pub reread_trees: usize,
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

impl Config {
    /// Sets the memory for history, and scales how much of it may be read again from the log.
    pub fn resize_history(&mut self, bytes: usize) {
        self.reread_trees = (self.reread_trees as f64 * bytes as f64 / self.history_bytes as f64).round() as usize;
        self.history_bytes = bytes;
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            frame_bytes: 112 << 10,
            page_bytes: 160 << 10,
            link_bytes: 128 << 10,
            all_links_bytes: 256 << 20,
            request_bytes: 64 << 20,
            page_cache_bytes: 256 << 20,
            run_cache_bytes: 256 << 20,
            disk_cache_bytes: 8 << 30,
            directory_bytes: 128 << 20,
            block_changes: 2048,
            history_bytes: 512 << 20,
            reread_trees: 100_000,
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
