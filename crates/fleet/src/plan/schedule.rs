//! Unrolls a workload's events into one list of moments. It depends on the seed alone, so every part has the same.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use instep_model::{OWNERS, limits::NODES};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::event::{CutFrom, Event, NodePick, Verb};
use super::sites::Place;
use super::workload::{Start, TypeSet};
use super::{DevicePlan, Plan, Stream, absences};

pub(super) const MAX_MOMENTS: usize = 20_000_000;

/// Something that happens at a time of play.
#[derive(Clone, Debug, PartialEq)]
pub struct Moment {
    /// Time since play began. Faults that outlast play end at its end.
    pub at: Duration,
    /// What happens.
    pub action: Action,
}

/// What a moment does.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Acts on the device with this index.
    Device(usize, DeviceAction),
    /// Sets the rate of the space with this index.
    Rate(usize, f64),
    /// Acts on the cluster.
    Node(NodeAction),
    /// Acts on the uplink of the site with this index.
    Uplink(usize, UplinkAction),
    /// Acts on the box of the site with this index, if the run has boxes.
    Box(usize, BoxAction),
    /// The device with this index creates one object of its backlog.
    Backlog(usize),
}

/// What happens to a site's box. Faults may overlap.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BoxAction {
    /// A fault begins.
    Strike(BoxFault),
    /// One of that kind ends.
    Lift(BoxFault),
}

/// A fault of a box.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BoxFault {
    /// Killed, keeping its disk.
    Kill,
    /// Frozen.
    Pause,
    /// Killed, losing all but its key and its settings.
    Wipe,
}

impl std::fmt::Display for BoxAction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Strike(BoxFault::Kill) => "killed",
            Self::Strike(BoxFault::Pause) => "paused",
            Self::Strike(BoxFault::Wipe) => "wiped",
            Self::Lift(_) => "back",
        })
    }
}

/// What happens to a site's uplink. Cuts may overlap.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum UplinkAction {
    /// It goes silent.
    Cut,
    /// One `Cut` ends.
    Mend,
}

impl std::fmt::Display for UplinkAction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Cut => "cut",
            Self::Mend => "back",
        })
    }
}

/// What happens to one device. Faults may overlap, and each beginning has its own end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DeviceAction {
    /// Its link goes silent.
    Offline,
    /// One `Offline` ends.
    Online,
    /// It dies.
    Crash,
    /// One `Crash` ends.
    Restart,
    /// It loses its cursors.
    Forget,
    /// It selects these types.
    Select(TypeSet),
    /// It goes to another place.
    Move(Place),
    /// The uplink of its site is cut, or it has moved to a site where that is so.
    CutOff,
    /// That is no longer so.
    Reconnected,
}

impl std::fmt::Display for DeviceAction {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Offline => "go offline",
            Self::Online => "come back",
            Self::Crash => "crash",
            Self::Restart => "restart",
            Self::Forget => "forget",
            Self::Select(_) => "select",
            Self::Move(_) => "move",
            Self::CutOff => "are cut off",
            Self::Reconnected => "are reconnected",
        })
    }
}

/// What happens to the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeAction {
    /// A fault begins.
    Strike {
        /// Names the fault for its `Lift`, and seeds a random pick.
        id: usize,
        /// Its victim.
        pick: NodePick,
        /// Its kind.
        fault: NodeFault,
    },
    /// The fault with this id ends.
    Lift(usize),
    /// A node joins.
    Add,
    /// A node leaves.
    Remove {
        /// Seeds a random pick.
        id: usize,
        /// Which.
        pick: NodePick,
    },
}

/// A fault of a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeFault {
    /// Killed, keeping its disk.
    Kill,
    /// Frozen.
    Pause,
    /// Killed, losing its disk.
    Wipe,
    /// Killed, and its disk put back to the start of play.
    Rewind,
    /// Silently cut off.
    Isolate(CutFrom),
    /// Held to this share of one core.
    Slow(f64),
}

/// Why devices have to get in step.
#[derive(Clone, Copy, Debug, serde::Deserialize, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// They come back from an `offline` event, or their uplink does.
    Return,
    /// They come back from a `crash`.
    Restart,
    /// They start empty.
    Join,
    /// A `select` event may have added types.
    Widening,
}

/// The devices that one occurrence of an event, or the start of play, sends to catch up.
#[derive(Clone, Debug, PartialEq)]
pub struct Crowd {
    /// The `[[site]]` table, if the event cut its uplinks.
    pub site: Option<String>,
    /// Why.
    pub cause: Cause,
    /// When they begin to come back.
    pub back: Duration,
    /// Each device, and when the event lets it go.
    pub members: Vec<(usize, Duration)>,
}

impl Crowd {
    /// The indexes of its devices' groups. Only the cut of an uplink can strike several.
    pub fn groups(&self, plan: &Plan) -> BTreeSet<usize> {
        self.members.iter().map(|(device, _)| plan.devices[*device].group).collect()
    }
}

/// Lists the crowds of `plan` in the order in which they come back.
pub fn crowds(plan: &Plan) -> Result<Vec<Crowd>> {
    let mut crowds = List::of(plan)?.crowds;
    for (index, _) in plan.workload.groups.iter().enumerate().filter(|(_, group)| group.start == Start::Empty) {
        let devices = plan.devices.iter().filter(|device| device.group == index);
        let members = devices.map(|device| (device.index, Duration::ZERO)).collect();
        crowds.push(Crowd { site: None, cause: Cause::Join, back: Duration::ZERO, members });
    }
    crowds.sort_by_key(|crowd| crowd.back);
    Ok(crowds)
}

/// Lists all moments of `plan` in order of time.
pub fn unroll(plan: &Plan) -> Result<Vec<Moment>> {
    let mut list = List::of(plan)?;
    list.moments.sort_by_key(|moment| moment.at);
    let mut nodes = plan.workload.nodes;
    for moment in &list.moments {
        match moment.action {
            Action::Node(NodeAction::Add) => nodes += 1,
            Action::Node(NodeAction::Remove { .. }) => nodes -= 1,
            _ => {}
        }
        ensure!(
            (OWNERS..=NODES).contains(&nodes),
            "at {:?} the cluster would have {nodes} nodes: it needs {OWNERS} to {NODES}",
            moment.at
        );
    }
    absences::add_backlogs(plan, absences::add_cut_offs(plan, list.moments))
}

struct List<'a> {
    plan: &'a Plan,
    moments: Vec<Moment>,
    crowds: Vec<Crowd>,
    /// The devices that all cuts of uplinks strike. Each will get moments of its own.
    cut_off: usize,
}

impl<'a> List<'a> {
    fn of(plan: &'a Plan) -> Result<Self> {
        let mut list = Self { plan, moments: Vec::new(), crowds: Vec::new(), cut_off: 0 };
        list.add_moves();
        for (index, event) in plan.workload.events.iter().enumerate().filter(|(_, event)| event.verb != Verb::Move) {
            let mut rng = plan.rng(Stream::Event, index as u64);
            for at_s in event.occurrences(plan.workload.duration_s) {
                list.add(event, at_s, &mut rng)?;
                let moments = list.moments.len() + 2 * list.cut_off;
                ensure!(moments <= MAX_MOMENTS, "the events add up to more than {MAX_MOMENTS} moments");
            }
        }
        Ok(list)
    }

    fn within_play(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64(at_s.min(self.plan.workload.duration_s))
    }

    fn push(&mut self, at_s: f64, action: Action) {
        self.moments.push(Moment { at: self.within_play(at_s), action });
    }

    /// Moves are in the plan already, since they decide which part plays a device.
    fn add_moves(&mut self) {
        for device in &self.plan.devices {
            for stay in &self.plan.stays(device.index)[1..] {
                let action = Action::Device(device.index, DeviceAction::Move(stay.place));
                self.moments.push(Moment { at: stay.since, action });
            }
        }
    }

    fn add_for_devices(&mut self, event: &Event, at_s: f64, rng: &mut impl Rng) -> Result<()> {
        let lasts_s = event.for_s.unwrap_or(f64::INFINITY);
        let (begin, end) = match (event.verb, &event.types) {
            (Verb::Offline, _) => (DeviceAction::Offline, Some(DeviceAction::Online)),
            (Verb::Crash, _) => (DeviceAction::Crash, Some(DeviceAction::Restart)),
            (_, Some(types)) => (DeviceAction::Select(self.plan.workload.selection(types)?), None),
            (_, None) => (DeviceAction::Forget, None),
        };
        let (cause, let_go_after_s) = match begin {
            DeviceAction::Offline => (Cause::Return, lasts_s),
            DeviceAction::Crash => (Cause::Restart, lasts_s),
            _ => (Cause::Widening, 0.0),
        };
        let mut members = Vec::new();
        for (first, at_s) in reached_devices(self.plan, event, at_s, rng)? {
            for device in self.plan.siblings(first) {
                self.push(at_s, Action::Device(device, begin));
                if let Some(end) = end {
                    self.push(at_s + lasts_s, Action::Device(device, end));
                }
                members.push((device, self.within_play(at_s + let_go_after_s)));
            }
        }
        if begin != DeviceAction::Forget && !members.is_empty() {
            self.crowds.push(Crowd { site: None, cause, back: self.within_play(at_s + let_go_after_s), members });
        }
        Ok(())
    }

    fn add_cuts(&mut self, event: &Event, table: &str, at_s: f64, rng: &mut impl Rng) -> Result<()> {
        let plan = self.plan;
        let sites = draw_share(&Vec::from_iter(plan.sites_of(table)?), event.share, rng);
        let end_s = at_s + event.for_s.unwrap_or(f64::INFINITY);
        for &site in &sites {
            self.push(at_s, Action::Uplink(site, UplinkAction::Cut));
            self.push(end_s, Action::Uplink(site, UplinkAction::Mend));
        }
        let back = self.within_play(end_s);
        let is_there = |device: &usize| plan.place_at(*device, back).site().is_some_and(|site| sites.contains(&site));
        let members: Vec<_> = (0..plan.devices.len()).filter(is_there).map(|device| (device, back)).collect();
        self.cut_off += members.len();
        if !members.is_empty() {
            self.crowds.push(Crowd { site: Some(table.to_owned()), cause: Cause::Return, back, members });
        }
        Ok(())
    }

    fn add(&mut self, event: &Event, at_s: f64, rng: &mut impl Rng) -> Result<()> {
        let workload = &self.plan.workload;
        let lasts_s = event.for_s.unwrap_or(f64::INFINITY);
        let id = self.moments.len();
        if let Some((table, fault)) = event.site.as_ref().zip(event.verb.box_fault()) {
            for site in draw_share(&Vec::from_iter(self.plan.sites_of(table)?), event.share, rng) {
                self.push(at_s, Action::Box(site, BoxAction::Strike(fault)));
                self.push(at_s + lasts_s, Action::Box(site, BoxAction::Lift(fault)));
            }
        } else if let Some(table) = &event.site {
            self.add_cuts(event, table, at_s, rng)?;
        } else if event.devices.is_some() {
            self.add_for_devices(event, at_s, rng)?;
        } else if let (Some(name), Some(changes_per_s)) = (&event.space, event.changes_per_s) {
            let table = workload.space_table(name)?;
            for (index, space) in self.plan.spaces.iter().enumerate().filter(|(_, space)| space.table == table) {
                self.push(at_s, Action::Rate(index, changes_per_s * space.scale));
            }
        } else if let (Verb::RemoveNode, Some(pick)) = (event.verb, event.node) {
            self.push(at_s, Action::Node(NodeAction::Remove { id, pick }));
        } else if event.verb != Verb::AddNode {
            let fault = match event.verb {
                Verb::KillNode => NodeFault::Kill,
                Verb::PauseNode => NodeFault::Pause,
                Verb::WipeNode => NodeFault::Wipe,
                Verb::RewindNode => NodeFault::Rewind,
                Verb::IsolateNode => NodeFault::Isolate(event.from.unwrap_or_default()),
                _ => NodeFault::Slow(event.cores.unwrap_or(1.0)),
            };
            let is_in_zone = |node: &usize| event.zone.is_some() && workload.zone_of(*node) == event.zone;
            let zone = (0..self.plan.all_nodes()).filter(is_in_zone).map(NodePick::Index);
            for pick in event.node.into_iter().chain(zone) {
                let id = self.moments.len();
                self.push(at_s, Action::Node(NodeAction::Strike { id, pick, fault }));
                self.push(at_s + lasts_s, Action::Node(NodeAction::Lift(id)));
            }
        } else {
            self.push(at_s, Action::Node(NodeAction::Add));
        }
        Ok(())
    }
}

/// The devices that one occurrence of an event reaches within play, each by its first entry and with its time.
pub(super) fn reached_devices(plan: &Plan, event: &Event, at_s: f64, rng: &mut impl Rng) -> Result<Vec<(usize, f64)>> {
    let group = plan.workload.group(event.devices.as_deref().unwrap_or_default())?;
    let mut picked = Vec::new();
    for light in [false, true] {
        let devices = plan.devices.iter().filter(|device| device.slot == 0);
        let pool: Vec<usize> = devices.filter(|d| d.group == group && d.light == light).map(|d| d.index).collect();
        picked.extend(draw_share(&pool, event.share, rng));
    }
    let scatter = |device| (device, at_s + rng.random::<f64>() * event.spread_s.unwrap_or(0.0));
    Ok(picked.into_iter().map(scatter).filter(|(_, at_s)| *at_s < plan.workload.duration_s).collect())
}

/// Draws a `share` of `pool`, rounded up, or else all of it.
fn draw_share(pool: &[usize], share: Option<f64>, rng: &mut impl Rng) -> Vec<usize> {
    // Keeps 0.07 × 100 = 7.000000000000001 from rounding up to 8.
    const ROUNDING_SLACK: f64 = 1e-9;
    let count = (pool.len() as f64 * share.unwrap_or(1.0) - ROUNDING_SLACK).ceil() as usize;
    pool.choose_multiple(rng, count).copied().collect()
}

/// Which faults are upon a device, and what it selects.
#[derive(Clone, Copy, Debug)]
pub struct Condition {
    offline: u32,
    crashed: u32,
    is_cut_off: bool,
    /// Where it is.
    pub place: Place,
    /// Its present selection.
    pub types: TypeSet,
}

impl Condition {
    /// Those of all devices when play begins.
    pub fn at_start(plan: &Plan) -> Vec<Self> {
        let healthy = |device: &DevicePlan| {
            let place = plan.stays(device.index)[0].place;
            Self { offline: 0, crashed: 0, is_cut_off: false, place, types: device.types }
        };
        plan.devices.iter().map(healthy).collect()
    }

    /// Takes `action` into account.
    pub fn apply(&mut self, action: DeviceAction) {
        match action {
            DeviceAction::Offline => self.offline += 1,
            DeviceAction::Online => self.offline -= 1,
            DeviceAction::Crash => self.crashed += 1,
            DeviceAction::Restart => self.crashed -= 1,
            DeviceAction::Select(types) => self.types = types,
            DeviceAction::Move(place) => self.place = place,
            DeviceAction::CutOff => self.is_cut_off = true,
            DeviceAction::Reconnected => self.is_cut_off = false,
            DeviceAction::Forget => {}
        }
    }

    /// Whether its process runs.
    pub fn is_alive(&self) -> bool {
        self.crashed == 0
    }

    /// Whether its own link carries anything.
    pub fn is_linked(&self) -> bool {
        self.offline == 0
    }

    /// Whether it has a way to the cluster: its own link, and the uplink if it is at a site.
    pub fn has_way(&self) -> bool {
        self.is_linked() && !self.is_cut_off
    }

    /// Whether it runs and has that way.
    pub fn is_online(&self) -> bool {
        self.is_alive() && self.has_way()
    }
}
