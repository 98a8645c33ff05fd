//! How often linked nodes speak when they have nothing to say, and how long each may be silent.
//!
//! Every node pings every other, so at a fixed pace a large cluster would spend its processors on that. Any further work
//! would make links fall silent, and making those again is further work. So past [`BRISK_NODES`] all these times grow
//! with the cluster, and a node sends as many heartbeats a second as before. Linked nodes have the same layout, so they agree.
//!
//! Where a table of groups places all spaces, a node has few co-owners, and keeps the brisk times with those. No save or barrier
//! waits for any other peer, so those links *rest* for a few seconds between heartbeats, until the map changes.

use std::time::Duration;

use instep_model::NodeIndex;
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
/// A link rests for so long for each node of the cluster, and for [`SLOWEST_NODES`] at least.
const REST_PER_NODE: Duration = Duration::from_millis(32);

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

/// The times for one size of cluster, or for one link.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Rhythm {
    nodes: u32,
    rest: Duration,
}

impl Rhythm {
    pub fn of(layout: &Layout) -> Self {
        Self { nodes: (layout.map.nodes.len() as u32).clamp(BRISK_NODES, SLOWEST_NODES), rest: Duration::ZERO }
    }

    /// That of the links between two nodes, in either order.
    pub fn between(layout: &Layout, one: NodeIndex, other: NodeIndex) -> Self {
        let map = &layout.map;
        // A node without a group tells that it is in touch by any peer's answers.
        let has_group = |node| map.groups.iter().any(|group| group.owners.contains(&node));
        if layout.extra_lane().is_some() || !map.is_all_in_groups() || !has_group(one) || !has_group(other) {
            Self::of(layout)
        } else if map.may_share_a_space(one, other) {
            Self { nodes: BRISK_NODES, rest: Duration::ZERO }
        } else {
            Self { rest: REST_PER_NODE * SLOWEST_NODES.max(map.nodes.len() as u32), ..Self::of(layout) }
        }
    }

    /// What a `time` of a small cluster comes to in this one.
    pub fn stretch(self, time: Duration) -> Duration {
        time * self.nodes / BRISK_NODES
    }

    /// It leaves out the [rest](Self::rest).
    pub fn heartbeat(self) -> Duration {
        self.stretch(HEARTBEAT)
    }

    /// How much longer the heartbeats may be apart while neither node waits for anything.
    pub fn rest(self) -> Duration {
        self.rest
    }

    pub fn lull(self) -> Duration {
        self.rest + self.stretch(LULL)
    }

    pub fn silence(self) -> Duration {
        self.rest + self.stretch(SILENCE)
    }
}
