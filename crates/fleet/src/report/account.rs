//! Where one crowd's time went, and that as tables in Markdown. docs/internals/workloads.md explains each key.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Crowd, Distribution};
use crate::record::{Activity, Phase};

/// Where one crowd's time went.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Account {
    /// The least time that its links could need, if each byte crosses an uplink once.
    pub limit: Limit,
    /// The same with a copy for each device, if it came to a site with no box.
    pub limit_without_box: Option<Limit>,
    /// The least that a device's absence takes, as a mean.
    pub least_bytes: u64,
    /// The least that a device takes to stay in step, likewise.
    pub least_bytes_per_s: u64,
    /// All of its backlogs' payloads.
    pub backlog_bytes: u64,
    /// The least time from the first return until those are saved.
    pub backlog_limit_ms: f64,
    /// When its devices had finished each phase.
    pub phases: Vec<PhaseTimes>,
    /// The saves of real devices that were in step at its sites.
    pub site_save_ms: Distribution,
    /// The content lag of those.
    pub site_lag_ms: Distribution,
    /// The saves of the real devices of its spaces that were catching up.
    pub catching_up_save_ms: Distribution,
    /// What the nodes, the boxes and its real devices did until 90% were in step.
    pub machines: Vec<MachineUse>,
    /// How busy its radios were meanwhile, towards the devices: the mean, and the busiest.
    pub radios: Option<[f64; 2]>,
    /// What its real and its light devices waited for meanwhile, and what its first 90% and its last 10% did in all.
    pub waits: Vec<Waiting>,
}

/// The times of a fluid model. Each is `None` if it never comes.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Limit {
    /// A device's time to step, at the 99th percentile.
    pub p99_ms: Option<f64>,
    /// From the first return until all are in step.
    pub last_ms: Option<f64>,
}

/// When some devices had finished a phase. A time is `None` if too few ever did.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct PhaseTimes {
    /// The phase.
    pub phase: Phase,
    /// `real`, `light` or `all`.
    pub devices: String,
    /// How many those are.
    pub n: usize,
    /// How many of them finished.
    pub finished: usize,
    /// From the crowd's first return until half, 90% and all had finished.
    pub crowd_ms: [Option<f64>; 3],
    /// From a device's own return: the median, and the 99th percentile.
    pub own_ms: [Option<f64>; 2],
}

/// What some machines did, as a mean over them.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct MachineUse {
    /// `nodes`, `boxes` or `real devices`.
    pub machines: String,
    /// The shares of the time.
    #[serde(flatten)]
    pub activity: Activity,
    /// The cores that each used, if it has a process of its own.
    pub cores: Option<f64>,
    /// What each sent, if it is a node or a box.
    pub sent_mbit_s: Option<f64>,
}

/// What the time of a return goes to.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Spent {
    /// Nothing has arrived yet.
    Dialling,
    /// Its way carries its own bytes.
    Receiving,
    /// It is computing or on disk.
    Itself,
    /// Its radio is full.
    Radio,
    /// Its uplink is full towards it.
    UplinkDown,
    /// Its uplink is full towards the cluster.
    UplinkUp,
    /// Its way has room, and its box does not fill that.
    Box,
    /// Its way has room, and its node does not fill that.
    Node,
    /// It has all that it missed, and waits for its own writes or a last round.
    Finishing,
}

impl Spent {
    const HEADINGS: [(Self, &str); 9] = [
        (Self::Dialling, "dialling"),
        (Self::Receiving, "receiving"),
        (Self::Itself, "itself"),
        (Self::Radio, "full radio"),
        (Self::UplinkDown, "full uplink, down"),
        (Self::UplinkUp, "full uplink, up"),
        (Self::Box, "its box"),
        (Self::Node, "its node"),
        (Self::Finishing, "own writes, last round"),
    ];
}

/// What some of a crowd's devices waited for. All but `n` are means over them.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Waiting {
    /// Which devices, and in what time.
    pub devices: String,
    /// How many.
    pub n: usize,
    /// How long after the first they came back.
    pub back_ms: f64,
    /// What they received.
    pub received_bytes: f64,
    /// The connections that were ended under them.
    pub hang_ups: f64,
    /// Their time, by what it went to.
    pub ms: std::collections::BTreeMap<Spent, f64>,
}

/// Shows a crowd's [`Account`].
pub struct Tables<'a>(pub &'a Crowd);

fn seconds(ms: Option<f64>) -> String {
    ms.map_or("never".into(), |ms| format!("{:.*}", if ms < 10_000.0 { 2 } else { 1 }, ms / 1_000.0))
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn head(f: &mut fmt::Formatter<'_>, columns: &[&str]) -> fmt::Result {
    writeln!(f, "\n| {} |\n|{}", columns.join(" | "), "---|".repeat(columns.len()))
}

fn row(f: &mut fmt::Formatter<'_>, name: &str, cells: impl IntoIterator<Item = String>) -> fmt::Result {
    writeln!(f, "| {name} | {} |", Vec::from_iter(cells).join(" | "))
}

impl fmt::Display for Tables<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "**The crowd of {} at {:.0} s.**", self.0.devices, self.0.at_s)?;
        self.limits(f)?;
        self.phases(f)?;
        self.requests(f)?;
        self.machines(f)?;
        self.waits(f)
    }
}

impl Tables<'_> {
    fn limits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let account = &self.0.account;
        let of_all = |phase| account.phases.iter().find(|times| times.phase == phase && times.devices == "all");
        let backlogs = |ms| of_all(Phase::BacklogSaved).map_or(String::new(), |_| seconds(ms));
        head(f, &["seconds", "time to step, p99", "the last is in step", "all backlogs are saved"])?;
        if let Some(times) = of_all(Phase::InStep) {
            let saved_ms = of_all(Phase::BacklogSaved).and_then(|times| times.crowd_ms[2]);
            row(f, "measured", [seconds(times.own_ms[1]), seconds(times.crowd_ms[2]), backlogs(saved_ms)])?;
        }
        for (name, limit) in [("limit", Some(account.limit)), ("limit with no box", account.limit_without_box)] {
            if let Some(Limit { p99_ms, last_ms }) = limit {
                row(f, name, [seconds(p99_ms), seconds(last_ms), backlogs(Some(account.backlog_limit_ms))])?;
            }
        }
        let (mb, mbit_s) = (account.least_bytes as f64 / 1e6, account.least_bytes_per_s as f64 / 125_000.0);
        write!(
            f,
            "\nThe limit gives each device {mb:.1} MB for its absence, in order of arrival, and {mbit_s:.2} Mbit/s"
        )?;
        writeln!(f, " once it is in step. The backlogs have {:.1} MB.", account.backlog_bytes as f64 / 1e6)
    }

    fn phases(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let from_first = "from the first return: half";
        head(f, &["phase", "devices", "finished", from_first, "90%", "last", "from its own: median", "p99"])?;
        for times in &self.0.account.phases {
            let cells = [times.devices.clone(), format!("{} of {}", times.finished, times.n)];
            let ms = times.crowd_ms.into_iter().chain(times.own_ms);
            row(f, times.phase.name(), cells.into_iter().chain(ms.map(seconds)))?;
        }
        Ok(())
    }

    fn requests(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (crowd, account) = (self.0, &self.0.account);
        head(f, &["single requests meanwhile, in seconds", "n", "median", "p99", "longest"])?;
        let rows = [
            ("saves, in step", crowd.bystander_save_ms),
            ("saves, in step at the site", account.site_save_ms),
            ("saves, catching up", account.catching_up_save_ms),
            ("content lag, in step", crowd.bystander_lag_ms),
            ("content lag, in step at the site", account.site_lag_ms),
        ];
        for (name, Distribution { n, p50, p99, max }) in rows.into_iter().filter(|(_, waits)| waits.n > 0) {
            row(f, name, [n.to_string()].into_iter().chain([p50, p99, max].map(Some).map(seconds)))?;
        }
        Ok(())
    }

    fn machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (busy, account) = (self.0.busy.to_ninety, &self.0.account);
        head(f, &["until 90% were in step", "computing", "on disk", "waiting", "cores each", "sending"])?;
        for MachineUse { machines, activity, cores, sent_mbit_s } in &account.machines {
            let waiting = (1.0 - activity.computing - activity.on_disk).max(0.0);
            let shares = [activity.computing, activity.on_disk, waiting].map(percent);
            let amounts = [cores.map(|it| format!("{it:.2}")), sent_mbit_s.map(|it| format!("{it:.1} Mbit/s each"))];
            row(f, machines, shares.into_iter().chain(amounts.map(Option::unwrap_or_default)))?;
        }
        let uplinks = [("the uplink, down", busy.uplink_down), ("the uplink, up", busy.uplink_up)];
        let radios =
            account.radios.into_iter().flat_map(|[mean, most]| [("radios", mean), ("the busiest radio", most)]);
        for (name, share) in uplinks.into_iter().filter(|_| busy.uplink_down + busy.uplink_up > 0.0).chain(radios) {
            let share = share.min(1.0);
            row(f, name, [String::new(), String::new(), percent(1.0 - share), String::new(), percent(share)])?;
        }
        Ok(())
    }

    fn waits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let waits = &self.0.account.waits;
        let is_used = |(spent, _): &(Spent, &str)| waits.iter().any(|waiting| waiting.ms.contains_key(spent));
        let (used, headings): (Vec<_>, Vec<_>) = Spent::HEADINGS.into_iter().filter(is_used).unzip();
        let first = ["a return's mean, in seconds", "n", "back after", "MB", "hang-ups", "waited"];
        head(f, &[&first[..], &headings].concat())?;
        for Waiting { devices, n, back_ms, received_bytes, hang_ups, ms } in waits {
            let (mb, all_ms) = (format!("{:.1}", received_bytes / 1e6), ms.values().sum());
            let cells = [n.to_string(), seconds(Some(*back_ms)), mb, format!("{hang_ups:.1}"), seconds(Some(all_ms))];
            let parts = used.iter().map(|spent| seconds(Some(ms.get(spent).copied().unwrap_or_default())));
            row(f, devices, cells.into_iter().chain(parts))?;
        }
        Ok(())
    }
}
