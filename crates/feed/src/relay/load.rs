//! What each space costs a node, and how many nodes that calls for.

use std::{collections::BTreeMap, time::Duration};

use instep_model::SpaceId;
use serde::{Deserialize, Serialize};

use crate::{Config, connection::Connection};

/// A relay's stream costs its owner as much as ten devices or so, and is only worth it for several times as many.
const DEVICES_WORTH_A_RELAY: u64 = 32;

/// What one node does for a space.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub devices: u64,
    /// What it takes to keep them all in step, or what it sends them if that is more.
    pub bytes_per_s: u64,
}

impl Load {
    /// How many relays it takes to keep every node within its limit, or to even the load out if that takes more.
    pub fn relays_needed(&self, config: &Config) -> usize {
        let nodes_at = |bytes_per_s: u64| self.bytes_per_s.div_ceil(bytes_per_s.max(1));
        let within_limit = nodes_at(config.serve_bytes_per_s).min(self.devices);
        let even = nodes_at(config.spread_bytes_per_s).min(self.devices / DEVICES_WORTH_A_RELAY);
        usize::try_from(within_limit.max(even).saturating_sub(1)).unwrap_or(usize::MAX)
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            devices: self.devices.saturating_add(other.devices),
            bytes_per_s: self.bytes_per_s.saturating_add(other.bytes_per_s),
        }
    }

    /// Two thirds more.
    pub fn with_margin(self) -> Self {
        self.plus(Self { devices: self.devices / 3 * 2, bytes_per_s: self.bytes_per_s / 3 * 2 })
    }
}

/// The load of each space that has devices or is `known`, over the time that has `elapsed` since the last call.
pub(super) fn measure<'a>(
    connections: impl Iterator<Item = &'a mut Connection>,
    known: impl Iterator<Item = SpaceId>,
    elapsed: Duration,
) -> BTreeMap<SpaceId, Load> {
    let mut meters: BTreeMap<_, _> = known.map(|space| (space, Meter::default())).collect();
    let devices = connections.filter(|connection| connection.device.is_some());
    for session in devices.flat_map(|connection| connection.sessions.values_mut()) {
        let [live, late] = [&mut session.live_bytes, &mut session.late_bytes].map(std::mem::take);
        meters.entry(session.space).or_default().add(session.behind, live, late);
    }
    meters.into_iter().map(|(space, meter)| (space, meter.load(elapsed))).collect()
}

/// What a space's sessions were sent since the last measurement.
#[derive(Debug, Default)]
struct Meter {
    devices: u64,
    bytes: usize,
    in_step: u64,
    in_step_bytes: usize,
}

impl Meter {
    fn add(&mut self, behind: bool, live_bytes: usize, late_bytes: usize) {
        self.devices += 1;
        self.bytes += live_bytes + late_bytes;
        if !behind {
            self.in_step += 1;
            self.in_step_bytes += live_bytes;
        }
    }

    /// An overloaded node sends less than is wanted, so each device that is behind counts as much as one in step.
    fn load(&self, elapsed: Duration) -> Load {
        let wanted = self.in_step_bytes as f64 * self.devices as f64 / self.in_step.max(1) as f64;
        Load { devices: self.devices, bytes_per_s: (wanted.max(self.bytes as f64) / elapsed.as_secs_f64()) as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn falling_behind_does_not_make_a_space_look_cool() {
        // Each device wants 100 bytes a second, and one that is behind gets 30.
        for (in_step, bytes_per_s) in [(10, 1000), (1, 1000), (0, 300)] {
            let mut meter = Meter::default();
            (0..10).for_each(|at| if at < in_step { meter.add(false, 200, 0) } else { meter.add(true, 0, 60) });
            assert_eq!(meter.load(Duration::from_secs(2)), Load { devices: 10, bytes_per_s });
        }
    }

    #[test]
    fn a_few_devices_get_relays_only_past_the_limit() {
        let needed = |devices, mb_per_s: u64| {
            Load { devices, bytes_per_s: mb_per_s * 1_000_000 }.relays_needed(&Config::default())
        };
        assert_eq!([needed(5000, 1), needed(5000, 5), needed(100, 200)], [0, 3, 2]);
        assert_eq!([needed(10, 200), needed(10, 600), needed(1, 600)], [0, 2, 0]);
    }
}
