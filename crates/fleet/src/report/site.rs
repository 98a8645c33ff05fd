//! What one site's uplink carried, and what its box used.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One site. Its uplink's totals are of play alone, and bytes include the packets' headers.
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
    /// The most cores that its box used in a second.
    #[serde(default)]
    pub box_peak_cores: f64,
    /// What its box sent to devices.
    #[serde(default)]
    pub box_sent_bytes: u64,
    /// The size of its box's folder at the end.
    #[serde(default)]
    pub box_disk_bytes: u64,
    /// Each time that its box was dead or frozen.
    #[serde(default)]
    pub box_outages: Vec<Outage>,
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

/// One time that a box was dead or frozen.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Outage {
    /// When it began, in seconds since play began.
    pub at_s: f64,
    /// How long it lasted.
    pub down_ms: f64,
    /// From its beginning until the box was back, and no real device in step there showed content over 2 s late for 5 s.
    pub current_ms: f64,
    /// What came down the uplink until 5 s after that, less its earlier rate for as long as the box ran.
    pub fetched_bytes: u64,
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, down_mbit_s, up_mbit_s, down_queued_ms, up_queued_ms, .. } = self;
        write!(f, "uplink of {name}: {down_mbit_s:.2} Mbit/s down and {up_mbit_s:.2} up")?;
        write!(
            f,
            ", queues of up to {down_queued_ms:.0} and {up_queued_ms:.0} ms, {:.1}% dropped",
            100.0 * self.dropped
        )?;
        if self.box_cpu_s > 0.0 {
            let Self { box_cpu_s, box_peak_cores, box_peak_rss_mb, .. } = self;
            let [sent_mb, disk_mb] = [self.box_sent_bytes, self.box_disk_bytes].map(|bytes| bytes as f64 / 1e6);
            write!(
                f,
                "\n  its box: {box_cpu_s:.0} core-s, at most {box_peak_cores:.1} cores and {box_peak_rss_mb:.0} MB"
            )?;
            write!(f, ", {sent_mb:.0} MB sent, {disk_mb:.0} MB of disk")?;
        }
        for Outage { at_s, down_ms, current_ms, fetched_bytes } in &self.box_outages {
            let mb = *fetched_bytes as f64 / 1e6;
            write!(
                f,
                "\n  down for {down_ms:.0} ms at {at_s:.0} s: all current after {current_ms:.0}, {mb:.2} MB fetched"
            )?;
        }
        Ok(())
    }
}
