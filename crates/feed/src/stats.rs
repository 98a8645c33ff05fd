//! What a feed tells operators.

/// Figures for operators.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stats {
    /// Connected devices.
    pub connections: usize,
    /// Open subscriptions.
    pub subscriptions: usize,
    /// Subscriptions that have a seat in a ring.
    pub in_rings: usize,
    /// Subscriptions that are catching up.
    pub catching_up: usize,
    /// Spaces that this node relays for an owner.
    pub relayed_spaces: usize,
    /// The streams that it sends to relays.
    pub supplied_relays: usize,
    /// Connections that fetched a page in the last few seconds.
    pub widening: usize,
    /// The memory in history, cached runs, waiting requests and frames on their way.
    pub memory_bytes: usize,
    /// The disk space that cached runs count for.
    pub disk_cache_bytes: u64,
    /// Totals since the start.
    pub totals: Totals,
}

/// Counts that only grow.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Totals {
    /// Bytes in frames to devices.
    pub sent_bytes: u64,
    /// Steps of comparisons answered.
    pub comparison_steps: u64,
    /// Pages sent.
    pub pages: u64,
    /// Runs of the feed that were encoded in jobs.
    pub runs_encoded: u64,
    /// Trees in pages and pulls.
    pub trees_served: u64,
    /// Turns in which the serving thread has made frames for one connection.
    pub turns: u64,
    /// Those that needed a visit.
    pub visiting_turns: u64,
    /// Requests told to come back later.
    pub deferred: u64,
    /// Where the runs from before the histories have come from.
    pub stored: StoredRuns,
}

/// Counts of the runs from before the histories, and of pages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StoredRuns {
    /// Made from this node's store.
    pub made: u64,
    /// Those of them that are pages.
    pub pages_made: u64,
    /// Fetched from an owner.
    pub fetched: u64,
    /// Read from the cache on disk.
    pub read: u64,
    /// Not read from there, since the file was damaged, missing or too slow.
    pub unreadable: u64,
    /// Walks back through the log, to find a type's changes.
    pub walks: u64,
}
