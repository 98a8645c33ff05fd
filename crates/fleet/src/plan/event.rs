//! The `[[event]]` tables of a workload, and which keys each kind of event takes.

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::schedule::BoxFault;
use super::workload::{Types, Workload, rate, seconds, within};

/// An `[[event]]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// When it first happens.
    pub at_s: f64,
    /// What happens.
    #[serde(rename = "do")]
    pub verb: Verb,
    /// The group that it reaches.
    pub devices: Option<String>,
    /// The `[[site]]` table that it strikes, or that devices move to.
    pub site: Option<String>,
    /// The share of that group, or else of that table's sites.
    pub share: Option<f64>,
    /// The devices act at random moments within this time.
    pub spread_s: Option<f64>,
    /// How long the fault lasts; until settle if absent.
    pub for_s: Option<f64>,
    /// Repeat with this period.
    pub every_s: Option<f64>,
    /// The new selection.
    pub types: Option<Types>,
    /// The space whose rate changes.
    pub space: Option<String>,
    /// The new rate.
    pub changes_per_s: Option<f64>,
    /// The node that it strikes.
    pub node: Option<NodePick>,
    /// The zone whose nodes it strikes, in place of one node.
    pub zone: Option<usize>,
    /// The share of one core that a slow node gets.
    pub cores: Option<f64>,
    /// Whom an isolated node is cut from.
    pub from: Option<CutFrom>,
}

/// The `do` of an event.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/internals/workloads.md has the table")]
pub enum Verb {
    Offline,
    Crash,
    Forget,
    Select,
    Rate,
    KillNode,
    PauseNode,
    WipeNode,
    RewindNode,
    IsolateNode,
    SlowNode,
    AddNode,
    RemoveNode,
    CutUplink,
    KillBox,
    PauseBox,
    WipeBox,
    Move,
}

/// Which node an event strikes.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Serialize)]
#[serde(untagged, expecting = "`node` must be an index, \"any\" or \"busiest\"")]
pub enum NodePick {
    /// This one.
    Index(usize),
    /// One chosen when the event happens.
    Rule(NodeRule),
}

/// How a node is chosen.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRule {
    /// At random, from the seed.
    Any,
    /// The one with the most device connections.
    Busiest,
}

/// Whom an isolated node cannot reach.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CutFrom {
    /// The other nodes.
    Nodes,
    /// All devices.
    Devices,
    /// Both.
    #[default]
    All,
}

impl fmt::Display for Verb {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Verb {
    /// The keys that this event needs, and those that it may have besides `at_s` and `every_s`.
    fn keys(self) -> (&'static [&'static str], &'static [&'static str]) {
        match self {
            Self::Offline | Self::Crash => (&["devices"], &["share", "spread_s", "for_s"]),
            Self::Forget => (&["devices"], &["share", "spread_s"]),
            Self::Select => (&["devices", "types"], &["share", "spread_s"]),
            Self::Rate => (&["space", "changes_per_s"], &[]),
            Self::KillNode | Self::PauseNode | Self::WipeNode | Self::RewindNode => (&["node"], &["zone", "for_s"]),
            Self::IsolateNode => (&["node"], &["zone", "for_s", "from"]),
            Self::SlowNode => (&["node", "cores"], &["zone", "for_s"]),
            Self::AddNode => (&[], &[]),
            Self::RemoveNode => (&["node"], &[]),
            Self::CutUplink | Self::KillBox | Self::PauseBox | Self::WipeBox => (&["site"], &["share", "for_s"]),
            Self::Move => (&["devices", "site"], &["share", "spread_s"]),
        }
    }

    /// What it does to a site's box, if it strikes one.
    pub fn box_fault(self) -> Option<BoxFault> {
        match self {
            Self::KillBox => Some(BoxFault::Kill),
            Self::PauseBox => Some(BoxFault::Pause),
            Self::WipeBox => Some(BoxFault::Wipe),
            _ => None,
        }
    }
}

impl Event {
    /// The moments at which this event begins, in seconds of play.
    pub fn occurrences(&self, duration_s: f64) -> impl Iterator<Item = f64> {
        let (at_s, every_s) = (self.at_s, self.every_s);
        let repeats = if every_s.is_some() { usize::MAX } else { 1 };
        (0..repeats).map(move |n| at_s + n as f64 * every_s.unwrap_or(0.0)).take_while(move |&at| at < duration_s)
    }

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        let given = [
            ("devices", self.devices.is_some()),
            ("site", self.site.is_some()),
            ("share", self.share.is_some()),
            ("spread_s", self.spread_s.is_some()),
            ("for_s", self.for_s.is_some()),
            ("types", self.types.is_some()),
            ("space", self.space.is_some()),
            ("changes_per_s", self.changes_per_s.is_some()),
            ("zone", self.zone.is_some()),
            ("node", self.node.is_some() || self.zone.is_some()),
            ("cores", self.cores.is_some()),
            ("from", self.from.is_some()),
        ];
        let (needed, allowed) = self.verb.keys();
        for (key, is_given) in given {
            ensure!(is_given || !needed.contains(&key), "it needs the key `{key}`");
            ensure!(!is_given || needed.contains(&key) || allowed.contains(&key), "it does not take the key `{key}`");
        }
        seconds("at_s", self.at_s)?;
        seconds("spread_s", self.spread_s.unwrap_or(0.0))?;
        seconds("for_s", self.for_s.unwrap_or(0.0))?;
        within("share", self.share.unwrap_or(1.0), 0.0, 1.0)?;
        rate("changes_per_s", self.changes_per_s.unwrap_or(0.0))?;
        within("cores", self.cores.unwrap_or(1.0), 0.05, 1.0)?;
        if let Some(zone) = self.zone {
            ensure!(self.node.is_none(), "it takes `node` or `zone`, not both");
            let zones = workload.zones.context("`zone` needs the workload's key `zones`")?;
            ensure!(zone < zones, "there is no zone {zone}: the zones are 0 to {}", zones - 1);
        }
        if let Some(every_s) = self.every_s {
            within("every_s", every_s, 0.01, 1e9)?;
        }
        self.devices.as_deref().map(|name| workload.group(name)).transpose()?;
        self.space.as_deref().map(|name| workload.space_table(name)).transpose()?;
        self.types.as_ref().map(|types| workload.selection(types)).transpose()?;
        let leaves_sites = |name: &&str| name.is_empty() && self.verb == Verb::Move;
        if let Some(name) = self.site.as_deref().filter(|name| !leaves_sites(name)) {
            let table = &workload.sites[workload.site_table(name)?];
            ensure!(table.has_box || self.verb.box_fault().is_none(), "the site {name:?} has no box");
        }
        if let Some(NodePick::Index(index)) = self.node {
            let nodes = workload.nodes + workload.nodes_added_by(self.at_s);
            ensure!(index < nodes, "there is no node {index}: by then the nodes are 0 to {}", nodes - 1);
        }
        Ok(())
    }
}

impl Workload {
    /// How many `add_node` events begin no later than `at_s`.
    pub fn nodes_added_by(&self, at_s: f64) -> usize {
        const MOST_COUNTED: usize = 2 * instep_model::limits::NODES;
        let adds = self.events.iter().filter(|event| event.verb == Verb::AddNode);
        adds.flat_map(|event| event.occurrences(self.duration_s).take(MOST_COUNTED)).filter(|&at| at <= at_s).count()
    }
}
