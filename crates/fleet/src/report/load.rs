//! What one crowd took from the nodes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::plan::schedule::{Cause, Crowd};

/// The bytes and the nodes' work that one return, restart, join or widening of a group took.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Load {
    /// The group.
    pub devices: String,
    /// Why they had to catch up.
    pub cause: Cause,
    /// When they began, in seconds since play began.
    pub at_s: f64,
    /// What its real devices took.
    pub real: Share,
    /// What its light ones did.
    pub light: Share,
    /// Whether the light ones took what real ones would have. If not, the run does not count.
    pub is_faithful: bool,
    /// The bytes of all its devices, both ways, over their floor.
    pub bytes_over_floor: f64,
    /// The CPU time of all nodes, over the whole seconds from the first device's start until the last was in step.
    pub node_cpu_s: f64,
    /// That time, for each MB that the devices received.
    pub node_cpu_ms_per_mb: f64,
    /// The same, less what the nodes would have used at their rate of just before.
    pub added_cpu_ms_per_mb: f64,
    /// All that came down the uplinks of their sites, from the first device's start until the last was in step.
    #[serde(default)]
    pub uplink_down_bytes: u64,
}

/// The sums over some devices, from leaving or starting until they were in step.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Share {
    /// How many they are.
    pub n: usize,
    /// Their bytes, both ways.
    pub bytes: u64,
    /// Those that they received.
    pub received_bytes: u64,
    /// The floor for what they had to get.
    pub floor_bytes: u64,
}

impl Load {
    pub(crate) fn new(
        group: &str,
        crowd: &Crowd,
        [real, light]: [Share; 2],
        is_faithful: bool,
        node_cpu_s: f64,
        calm_cpu_s: f64,
    ) -> Self {
        let all: Share = [real, light].into_iter().sum();
        let ms_per_mb = |cpu_s: f64| cpu_s * 1e9 / all.received_bytes.max(1) as f64;
        Self {
            devices: group.to_owned(),
            cause: crowd.cause,
            at_s: crowd.back.as_secs_f64(),
            real,
            light,
            is_faithful,
            bytes_over_floor: all.bytes as f64 / all.floor_bytes.max(1) as f64,
            node_cpu_s,
            node_cpu_ms_per_mb: ms_per_mb(node_cpu_s),
            added_cpu_ms_per_mb: ms_per_mb((node_cpu_s - calm_cpu_s).max(0.0)),
            uplink_down_bytes: 0,
        }
    }
}

impl Share {
    /// What the devices sent.
    pub fn sent_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.received_bytes)
    }
}

impl std::iter::Sum for Share {
    fn sum<I: Iterator<Item = Self>>(shares: I) -> Self {
        shares.fold(Self::default(), |sum, share| Self {
            n: sum.n + share.n,
            bytes: sum.bytes + share.bytes,
            received_bytes: sum.received_bytes + share.received_bytes,
            floor_bytes: sum.floor_bytes + share.floor_bytes,
        })
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.serialize(&mut *f)?;
        write!(f, " of {} at {:.0} s:", self.devices, self.at_s)?;
        for (kind, share) in [("real", self.real), ("light", self.light)].iter().filter(|(_, share)| share.n > 0) {
            let mb = |bytes: u64| bytes as f64 / 1e6 / share.n as f64;
            let [down, up, floor] = [share.received_bytes, share.sent_bytes(), share.floor_bytes].map(mb);
            write!(f, " {} {kind} {down:.2} MB down, {up:.2} up, floor {floor:.2};", share.n)?;
        }
        let Self { node_cpu_s, node_cpu_ms_per_mb, added_cpu_ms_per_mb, .. } = self;
        write!(f, " nodes {node_cpu_s:.0} core-s, {node_cpu_ms_per_mb:.1} ms/MB, {added_cpu_ms_per_mb:.1} added")?;
        if self.uplink_down_bytes > 0 {
            write!(
                f,
                "; uplink {:.0} kB each",
                self.uplink_down_bytes as f64 / 1e3 / (self.real.n + self.light.n) as f64
            )?;
        }
        if self.is_faithful { Ok(()) } else { write!(f, "; THE LIGHT DEVICES ARE UNLIKE REAL ONES") }
    }
}
