//! How often linked nodes speak when they have nothing to say, and how long each may be silent.
//!
//! Where a table of groups places all spaces, a node has few peers, and these times are the same at any size.
//!
//! Without one, every node pings every other, so at a fixed pace a large cluster would spend its processors on that. Any further work
//! would make links fall silent, and making those again is further work. So past [`BRISK_NODES`] all these times grow
//! with the cluster, and a node sends as many heartbeats a second as before. A change of map that alters them ends every link.

use std::time::Duration;

use instep_wire::Now;

use crate::map::Layout;

/// How often a follower pings in a small cluster, if nothing else makes it.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(250);
/// A peer that is silent for this long is not counted on, and devices are told to try another node.
pub(crate) const LULL: Duration = Duration::from_secs(1);
/// A link that is silent for this long is closed. Nothing waits for that: the first answer from either peer serves.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);
const BRISK_NODES: u32 = 32;
/// A node tells from its last few heartbeats whether it is current, so they stay at most a second apart.
const SLOWEST_NODES: u32 = 4 * BRISK_NODES;

/// What can wait is done at multiples of this time. A driver saves its nodes work if those are the same instants on all of them.
pub const TICK: Duration = Duration::from_millis(8);
/// Under a light, steady load, the offers that nobody seems to wait for are saved at multiples of this time.
pub(crate) const LONG_TICK: Duration = TICK.saturating_mul(4);
/// What no save depends on then leaves at multiples of this one.
pub const LAZY_TICK: Duration = LONG_TICK.saturating_mul(2);

/// The last multiple of `period` that is no later than `time`.
pub(crate) fn floor(time: Now, period: Duration) -> Now {
    time - Duration::from_nanos((time.as_nanos() % period.as_nanos()) as u64)
}

/// How long it takes for a link to come up, if it can.
pub(crate) const LINKS_UP: Duration = Duration::from_secs(2);

/// The times for one size of cluster.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rhythm {
    nodes: u32,
}

impl Rhythm {
    pub fn of(layout: &Layout) -> Self {
        let has_few_peers = layout.origin().is_all_in_groups() && layout.target().is_all_in_groups();
        let nodes = if has_few_peers { BRISK_NODES } else { layout.map.nodes.len() as u32 };
        Self { nodes: nodes.clamp(BRISK_NODES, SLOWEST_NODES) }
    }

    /// What a `time` of a small cluster comes to in this one.
    pub fn stretch(self, time: Duration) -> Duration {
        time * self.nodes / BRISK_NODES
    }

    pub fn heartbeat(self) -> Duration {
        self.stretch(HEARTBEAT)
    }

    pub fn lull(self) -> Duration {
        self.stretch(LULL)
    }

    pub fn silence(self) -> Duration {
        self.stretch(SILENCE)
    }
}
