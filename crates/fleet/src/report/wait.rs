//! Crowds, and each return and widening by itself, with what can explain its length.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Account, Distribution};

/// One time that the devices of an `offline` event came back, or the uplinks of a `cut_uplink` event did.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Crowd {
    /// Their group, or their groups with commas between.
    pub devices: String,
    /// The `[[site]]` table whose uplinks were cut.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// When they began to come back, in seconds since play began.
    pub at_s: f64,
    /// The times to step of those, real or light, that were not widening.
    pub step_ms: Distribution,
    /// Those of the devices that were widening at any time between leaving and being in step.
    pub widening_step_ms: Distribution,
    /// From the first return until half of the devices of `step_ms` were in step.
    #[serde(default)]
    pub half_ms: f64,
    /// The same for 90% of them.
    #[serde(default)]
    pub ninety_ms: f64,
    /// The same for all of them.
    #[serde(default)]
    pub last_ms: f64,
    /// What was busy in those three times.
    #[serde(default)]
    pub busy: Phases,
    /// The saves that fell due in the last of those, on real devices of its spaces that were in step.
    #[serde(default)]
    pub bystander_save_ms: Distribution,
    /// The content lag on the same devices, of the changes that were saved in that time.
    #[serde(default)]
    pub bystander_lag_ms: Distribution,
    /// Where the time of those that were not widening went.
    #[serde(default)]
    pub account: Account,
}

/// What was busy from a crowd's first return on.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Phases {
    /// Until half of it was in step.
    pub to_half: Busy,
    /// Until 90% of it was.
    pub to_ninety: Busy,
    /// Until all of it was.
    pub to_last: Busy,
}

/// The shares of some time in which things were busy. Where there are several of a kind, it is the busiest.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Busy {
    /// The uplink of a crowd's site, towards it.
    pub uplink_down: f64,
    /// The same towards the cluster.
    pub uplink_up: f64,
    /// The cores that one machine gives its nodes, with those nodes' work.
    pub node_cores: f64,
    /// How many cores all nodes used together. This alone is no share.
    pub node_cores_used: f64,
    /// A node's saving thread.
    pub saving_thread: f64,
    /// The disk of a node, with the requests of all who use it.
    pub disk: f64,
}

/// One return or widening of a real or a light device. All its times in milliseconds count from `at_s`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Wait {
    /// The device's index.
    pub device: usize,
    /// Its group.
    pub group: String,
    /// Whether it is a light one.
    pub light: bool,
    /// When the wait began, in seconds since play began.
    pub at_s: f64,
    /// Its length, less the time that the device was away.
    pub ms: f64,
    /// Whether the device was widening at any time from leaving until it was in step.
    pub widening: bool,
    /// What the device received meanwhile.
    pub received_bytes: u64,
    /// The part of `ms` that its link did not need for those bytes. `None` if the link has no rate.
    pub idle_ms: Option<f64>,
    /// The times of 100 ms or more in which nothing arrived.
    pub pauses_ms: Vec<[f64; 2]>,
    /// The part of the run that played the device.
    pub part: usize,
    /// The share of that machine's processors that was busy meanwhile.
    pub machine_busy: f64,
    /// How late that part's timers were, at worst.
    pub runner_late_ms: f64,
    /// Its connections.
    pub visits: Vec<Visit>,
}

/// What one connection did during a [`Wait`].
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Visit {
    /// The node at its far end, or `None` for a box.
    pub node: Option<usize>,
    /// When it was dialled, unless that was before the wait.
    pub dialled_ms: Option<f64>,
    /// When its first byte arrived, which in a new connection is part of the handshake.
    pub first_byte_ms: Option<f64>,
    /// When the last one did.
    pub last_byte_ms: Option<f64>,
    /// When its node sent the device elsewhere. Only light devices tell.
    pub redirected_ms: Option<f64>,
    /// When its node hung up.
    pub hung_up_ms: Option<f64>,
    /// The bytes that it brought in each second since the device last came back or widened.
    pub bytes_by_second: Vec<u64>,
}

impl fmt::Display for Crowd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "crowd of {} at {:.0} s: {}", self.devices, self.at_s, self.step_ms.brief())?;
        if self.widening_step_ms.n > 0 {
            write!(f, "; widening {}", self.widening_step_ms.brief())?;
        }
        let Self { half_ms, ninety_ms, last_ms, .. } = self;
        write!(f, "\n  half in step after {half_ms:.0} ms, 90% after {ninety_ms:.0}, all after {last_ms:.0}")?;
        write!(f, "\n  busy until 90%: {}", self.busy.to_ninety)?;
        write!(f, "\n  bystanders' saves: {}; lag: {}", self.bystander_save_ms.brief(), self.bystander_lag_ms.brief())
    }
}

impl fmt::Display for Busy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shares = [self.uplink_down, self.uplink_up, self.node_cores, self.saving_thread, self.disk];
        let [down, up, cores, saving, disk] = shares.map(|share| 100.0 * share);
        if down + up > 0.0 {
            write!(f, "uplink {down:.0}% down and {up:.0}% up, ")?;
        }
        write!(f, "nodes' cores {cores:.0}% ({:.1} cores)", self.node_cores_used)?;
        write!(f, ", a saving thread {saving:.0}%, a disk {disk:.0}%")
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { device, group, at_s, ms, runner_late_ms, .. } = self;
        let (kind, mb) = (if self.light { "light" } else { "real" }, self.received_bytes as f64 / 1e6);
        write!(f, "{ms:.0} ms, {kind} {device} of {group} at {at_s:.1} s, {mb:.1} MB")?;
        self.idle_ms.iter().try_for_each(|idle_ms| write!(f, ", idle {idle_ms:.0}"))?;
        if let Some([from, to]) = self.pauses_ms.iter().max_by(|a, b| (a[1] - a[0]).total_cmp(&(b[1] - b[0]))) {
            write!(f, ", longest pause {from:.0} to {to:.0}")?;
        }
        write!(f, ", machine {:.0}% busy and {runner_late_ms:.0} ms late", 100.0 * self.machine_busy)?;
        self.visits.iter().try_for_each(|visit| write!(f, "; {visit}"))
    }
}

impl fmt::Display for Visit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let server = self.node.map_or("box".into(), |node| format!("node {node}"));
        write!(f, "{server} {:.1} MB", self.bytes_by_second.iter().sum::<u64>() as f64 / 1e6)?;
        let times = [
            ("dial", self.dialled_ms),
            ("first", self.first_byte_ms),
            ("last", self.last_byte_ms),
            ("redirect", self.redirected_ms),
            ("end", self.hung_up_ms),
        ];
        times.iter().try_for_each(|(what, ms)| ms.iter().try_for_each(|ms| write!(f, " {what} {ms:.0}")))
    }
}
