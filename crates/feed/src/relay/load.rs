//! What a space costs a node, and how many nodes that calls for.

use std::time::Duration;

use instep_wire::Now;
use serde::{Deserialize, Serialize};

use crate::config::Config;

/// Following a space costs a relay as much as some dozens of devices, so it is not worth it for fewer.
const DEVICES_WORTH_A_NODE: u64 = 32;
/// So many devices get a node even while their space is quiet. Its first busy second would otherwise move them all.
const DEVICES_NEEDING_A_NODE: u64 = 256;

/// A node's part in a pool.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Duty {
    Owner,
    /// It is wanted as a relay, and is not known to have begun.
    #[default]
    Invited,
    /// Until its copy `is_filled`, devices wait there.
    Relay {
        is_filled: bool,
    },
}

/// What one node does for a space.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Load {
    pub duty: Duty,
    pub devices: u64,
    /// What it takes to keep them all in step, or what it sends them if that is more.
    pub bytes_per_s: u64,
    /// How near the whole node is to its limit, by its threads, its processors, its timers or its devices that are behind.
    pub busy_percent: u8,
    /// See [`Starvation`].
    pub starved_percent: u8,
}

instep_wire::extensible!(Load);

impl Load {
    /// How short of time the node is, from 0 to 200.
    pub fn pressure(&self) -> f64 {
        f64::from(self.busy_percent) + f64::from(self.starved_percent)
    }
}

/// How many nodes it takes to keep each within its limit, or to even the load out if that takes more.
pub(crate) fn nodes_needed(devices: u64, bytes_per_s: u64, config: &Config) -> usize {
    let nodes_at = |each: u64| bytes_per_s.div_ceil(each.max(1));
    let within_limit = nodes_at(config.serve_bytes_per_s).min(devices);
    let even = nodes_at(config.spread_bytes_per_s).min(devices / DEVICES_WORTH_A_NODE);
    usize::try_from(within_limit.max(even).max(devices / DEVICES_NEEDING_A_NODE)).unwrap_or(usize::MAX)
}

/// What a space's sessions were sent since the last measurement.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub devices: u64,
    bytes: usize,
    in_step: u64,
    in_step_bytes: usize,
}

impl Meter {
    pub fn add(&mut self, behind: bool, live_bytes: usize, late_bytes: usize) {
        self.devices += 1;
        self.bytes += live_bytes + late_bytes;
        if !behind {
            self.in_step += 1;
            self.in_step_bytes += live_bytes;
        }
    }

    /// How overloaded the node looks by its devices: fully with a quarter of them behind, beyond a few. That shows a full
    /// link, which its processors and timers do not.
    pub fn late_percent(&self) -> u8 {
        let behind = (self.devices - self.in_step).saturating_sub(DEVICES_WORTH_A_NODE);
        (400 * behind / self.devices.max(1)).min(100) as u8
    }

    /// Adds what the space's rings have sent to their seats, whose sessions count nothing.
    pub fn add_ring(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.in_step_bytes += bytes;
    }

    /// An overloaded node sends less than is wanted, so each device that is behind counts as much as one in step.
    pub fn bytes_per_s(&self, elapsed: Duration) -> u64 {
        let wanted = self.in_step_bytes as f64 * self.devices as f64 / self.in_step.max(1) as f64;
        (wanted.max(self.bytes as f64) / elapsed.as_secs_f64()) as u64
    }
}

/// How near a node is to its limit.
#[derive(Debug, Default)]
pub(crate) struct Strain {
    /// See [`crate::Feed::set_busy_percent`].
    pub busy_percent: u8,
    /// How late the feed's timers have been of late.
    lateness: Duration,
}

impl Strain {
    /// Timers that are this late on average count as much as full processors.
    const FULL_LATENESS: Duration = Duration::from_millis(30);

    pub fn note_lateness(&mut self, lateness: Duration) {
        self.lateness = (self.lateness * 7 + lateness.min(2 * Self::FULL_LATENESS)) / 8;
    }

    pub fn percent(&self) -> u8 {
        self.busy_percent.max((100.0 * self.lateness.div_duration_f64(Self::FULL_LATENESS)).min(100.0) as u8)
    }
}

/// The share of the time in which a node gets no processor, whether its host, a quota or other programs have it.
///
/// Such a node may keep its devices in step and look idle, and yet have a fraction of the others' room for a crowd. The share
/// is that of its timers which are late. They are irregular, since a fixed period would fall in step with a quota's.
#[derive(Debug, Default)]
pub(crate) struct Starvation {
    probe_at: Option<Now>,
    probes: u64,
    share: f64,
}

impl Starvation {
    /// A thread that has a processor wakes well within this.
    const LATE: Duration = Duration::from_millis(1);
    const LEAST_GAP: Duration = Duration::from_millis(20);
    const GAP_SPREAD: Duration = Duration::from_millis(40);
    /// The share is a running mean over about so many probes.
    const PROBES: f64 = 32.0;
    /// Its multiples spread most evenly between 0 and 1.
    const GOLDEN_RATIO: f64 = 0.618_033_988_75;

    pub fn probe_at(&self) -> Option<Now> {
        self.probe_at
    }

    pub fn probe(&mut self, now: Now) {
        if let Some(planned) = self.probe_at {
            let Some(lateness) = now.checked_sub(planned) else { return };
            self.share += (f64::from(lateness > Self::LATE) - self.share) / Self::PROBES;
        }
        self.probes += 1;
        let gap = Self::LEAST_GAP + Self::GAP_SPREAD.mul_f64((self.probes as f64 * Self::GOLDEN_RATIO).fract());
        self.probe_at = Some(now + gap);
    }

    pub fn percent(&self) -> u8 {
        (100.0 * self.share) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_runs_for_three_tenths_of_each_period_shows_that_within_three_seconds() {
        for period_us in [10_000, 20_000, 50_000] {
            let (mut starvation, mut now) = (Starvation::default(), Now::ZERO);
            while now < Now::from_secs(3) {
                starvation.probe(now);
                let planned_us = starvation.probe_at().unwrap().as_micros() as u64 + 1;
                let is_running = planned_us % period_us < period_us * 3 / 10;
                now = Now::from_micros(if is_running { planned_us } else { planned_us.next_multiple_of(period_us) });
            }
            assert!((40..75).contains(&starvation.percent()), "{period_us}: {starvation:?}");
        }
    }

    #[test]
    fn falling_behind_does_not_make_a_space_look_cool() {
        // Each device wants 100 bytes a second, and one that is behind gets 30.
        for (in_step, bytes_per_s) in [(10, 1000), (1, 1000), (0, 300)] {
            let mut meter = Meter::default();
            for at in 0..10 {
                if at < in_step { meter.add(false, 200, 0) } else { meter.add(true, 0, 60) }
            }
            assert_eq!((meter.devices, meter.bytes_per_s(Duration::from_secs(2))), (10, bytes_per_s));
        }
    }

    #[test]
    fn a_few_devices_get_more_nodes_only_past_the_limit_and_very_many_always() {
        let needed = |devices, mb_per_s: u64| nodes_needed(devices, mb_per_s * 1_000_000, &Config::default());
        assert_eq!([needed(500, 1), needed(500, 5), needed(100, 200), needed(5000, 0)], [1, 4, 3, 19]);
        assert_eq!([needed(10, 200), needed(10, 600), needed(1, 600)], [1, 3, 1]);
    }

    #[test]
    fn one_late_timer_is_no_strain_and_many_are() {
        let mut strain = Strain { busy_percent: 20, ..Strain::default() };
        strain.note_lateness(Duration::from_secs(1));
        assert_eq!(strain.percent(), 25);
        for _ in 0..20 {
            strain.note_lateness(Duration::from_millis(40));
        }
        assert_eq!(strain.percent(), 100);
    }
}
