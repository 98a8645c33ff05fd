//! What one site's uplink carried.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One site. All figures but the two lists are of play alone, and bytes include the packets' headers.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Site {
    /// Its name.
    pub name: String,
    /// What got through its uplink, towards it.
    pub down_bytes: u64,
    /// The same towards the cluster.
    pub up_bytes: u64,
    /// The share of packets, both ways, that met a full queue or were lost. Those that met a cut are left out.
    pub dropped: f64,
    /// The CPU time of its box, or 0 without one.
    pub box_cpu_s: f64,
    /// The most memory that its box had, likewise.
    pub box_peak_rss_mb: f64,
    /// `down_bytes` as a mean rate.
    pub down_mbit_s: f64,
    /// `up_bytes` as a mean rate.
    pub up_mbit_s: f64,
    /// The longest that a packet towards it waited in the queue.
    pub down_queued_ms: f64,
    /// The same towards the cluster.
    pub up_queued_ms: f64,
    /// What got through towards it in each second of the timeline.
    pub down_bytes_by_second: Vec<u64>,
    /// The same towards the cluster.
    pub up_bytes_by_second: Vec<u64>,
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, down_mbit_s, up_mbit_s, down_queued_ms, up_queued_ms, .. } = self;
        write!(f, "uplink of {name}: {down_mbit_s:.2} Mbit/s down and {up_mbit_s:.2} up")?;
        write!(
            f,
            ", queues of up to {down_queued_ms:.0} and {up_queued_ms:.0} ms, {:.1}% dropped",
            100.0 * self.dropped
        )
    }
}
