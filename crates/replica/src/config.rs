//! What a replica is told when it opens.

use std::{
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use instep_model::{ClusterMap, SecretKey};

/// A replica's identity and settings.
#[derive(Debug, Clone)]
pub struct Config {
    /// The device's key.
    pub key: SecretKey,
    /// The cluster. A newer map that the replica has learnt and stored takes its place.
    pub map: ClusterMap,
    /// How often nodes send the heads of skipped types.
    pub beat: Duration,
    /// The pause between two steps of the background scrub. `None` turns it off.
    pub scrub_pause: Option<Duration>,
    /// How much of the index is kept in memory before it is written out. `None` leaves that to the store.
    pub overlay_bytes: Option<usize>,
    /// The memory, in each space, for received changes that cannot be stored yet. Those that wait for large payloads get
    /// twice this. What does not fit is fetched again.
    pub stash_bytes: usize,
    /// How many ids the log of changed objects keeps for each space that has one. Each takes 32 bytes of disk.
    pub changed_log_objects: u64,
    /// Over how many further connections a large payload goes up. Only a congestion control that takes loss for
    /// congestion needs any.
    pub upload_lanes: usize,
    /// How many threads the driver runs [`PREPARE_JOB`](crate::PREPARE_JOB)s on. Two frames are prepared ahead for each.
    pub preparing_threads: usize,
    /// How much of the disk is held back, so that small writes and narrowing work when it is full. With 0, none is
    /// held back for a long outbox either.
    pub reserve_bytes: u64,
    /// The driver's count of the threads that wait for the replica. With it, slices of work are long, and end early
    /// while it is not zero. Without it they are of one length, and the replica is deterministic.
    pub waiting: Option<Arc<AtomicUsize>>,
    /// Whether it belongs to a site's box. It then follows only nodes, asks them for a signed cut at every flush whatever its
    /// `beat`, and stands still at one when [told to](crate::Relayed::hold_cut).
    pub relays: bool,
    /// The time of day at which the driver's clock was zero, in milliseconds since 1970. Shared writes age by it.
    pub clock_began_ms: u64,
}

impl Config {
    /// The default settings for a device with this key in this cluster.
    pub fn new(key: SecretKey, map: ClusterMap) -> Self {
        Self {
            key,
            map,
            beat: Duration::from_secs(1),
            scrub_pause: Some(Duration::from_millis(100)),
            overlay_bytes: None,
            changed_log_objects: 1_000_000,
            stash_bytes: 4 << 20,
            reserve_bytes: 1 << 20,
            upload_lanes: 0,
            preparing_threads: 2,
            waiting: None,
            relays: false,
            clock_began_ms: 0,
        }
    }
}
