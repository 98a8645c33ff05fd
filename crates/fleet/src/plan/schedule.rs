//! Unrolls a workload's events into one list of moments. It depends on the seed alone, so every part has the same.

use std::time::Duration;

use anyhow::{Result, ensure};
use instep_model::{OWNERS, limits::NODES};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::event::{CutFrom, Event, NodePick, Verb};
use super::workload::{Start, TypeSet};
use super::{Plan, Stream};

const MAX_MOMENTS: usize = 20_000_000;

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
    /// They come back from an `offline` event.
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
    /// The name of their group.
    pub group: String,
    /// Why.
    pub cause: Cause,
    /// When they begin to come back.
    pub back: Duration,
    /// Each device, and when the event lets it go.
    pub members: Vec<(usize, Duration)>,
}

/// Lists the crowds of `plan` in the order in which they come back.
pub fn crowds(plan: &Plan) -> Result<Vec<Crowd>> {
    let mut crowds = List::of(plan)?.crowds;
    for (index, group) in plan.workload.groups.iter().enumerate().filter(|(_, group)| group.start == Start::Empty) {
        let devices = plan.devices.iter().filter(|device| device.group == index);
        let members = devices.map(|device| (device.index, Duration::ZERO)).collect();
        crowds.push(Crowd { group: group.name.clone(), cause: Cause::Join, back: Duration::ZERO, members });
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
    Ok(list.moments)
}

struct List<'a> {
    plan: &'a Plan,
    moments: Vec<Moment>,
    crowds: Vec<Crowd>,
}

impl<'a> List<'a> {
    fn of(plan: &'a Plan) -> Result<Self> {
        let mut list = Self { plan, moments: Vec::new(), crowds: Vec::new() };
        for (index, event) in plan.workload.events.iter().enumerate() {
            let mut rng = plan.rng(Stream::Event, index as u64);
            for at_s in event.occurrences(plan.workload.duration_s) {
                list.add(event, at_s, &mut rng)?;
                ensure!(list.moments.len() <= MAX_MOMENTS, "the events add up to more than {MAX_MOMENTS} moments");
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

    fn add(&mut self, event: &Event, at_s: f64, rng: &mut impl Rng) -> Result<()> {
        let workload = &self.plan.workload;
        let lasts_s = event.for_s.unwrap_or(f64::INFINITY);
        let id = self.moments.len();
        if let Some(group) = &event.devices {
            let (begin, end) = match (event.verb, &event.types) {
                (Verb::Offline, _) => (DeviceAction::Offline, Some(DeviceAction::Online)),
                (Verb::Crash, _) => (DeviceAction::Crash, Some(DeviceAction::Restart)),
                (_, Some(types)) => (DeviceAction::Select(workload.selection(types)?), None),
                (_, None) => (DeviceAction::Forget, None),
            };
            for first in self.pick(workload.group(group)?, event.share.unwrap_or(1.0), rng) {
                let at_s = at_s + rng.random::<f64>() * event.spread_s.unwrap_or(0.0);
                if at_s >= workload.duration_s {
                    continue;
                }
                for device in self.plan.siblings(first) {
                    self.push(at_s, Action::Device(device, begin));
                    if let Some(end) = end {
                        self.push(at_s + lasts_s, Action::Device(device, end));
                    }
                }
            }
            let (cause, back_s) = match begin {
                DeviceAction::Offline => (Cause::Return, at_s + lasts_s),
                DeviceAction::Crash => (Cause::Restart, at_s + lasts_s),
                _ => (Cause::Widening, at_s),
            };
            let members = self.moments[id..].iter().filter_map(|moment| match moment.action {
                Action::Device(device, DeviceAction::Online | DeviceAction::Restart | DeviceAction::Select(_)) => {
                    Some((device, moment.at))
                }
                _ => None,
            });
            let crowd =
                Crowd { group: group.clone(), cause, back: self.within_play(back_s), members: members.collect() };
            self.crowds.extend(Some(crowd).filter(|crowd| !crowd.members.is_empty()));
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

    /// Draws `share` of a group's real devices and of its light ones, each rounded up.
    fn pick(&self, group: usize, share: f64, rng: &mut impl Rng) -> Vec<usize> {
        // Keeps 0.07 × 100 = 7.000000000000001 from rounding up to 8.
        const ROUNDING_SLACK: f64 = 1e-9;
        let mut picked = Vec::new();
        for light in [false, true] {
            let devices = self.plan.devices.iter().filter(|device| device.slot == 0);
            let pool: Vec<usize> = devices.filter(|d| d.group == group && d.light == light).map(|d| d.index).collect();
            let count = (pool.len() as f64 * share - ROUNDING_SLACK).ceil() as usize;
            picked.extend(pool.choose_multiple(rng, count));
        }
        picked
    }
}

/// Which faults are upon a device, and what it selects.
#[derive(Clone, Copy, Debug)]
pub struct Condition {
    offline: u32,
    crashed: u32,
    /// Its present selection.
    pub types: TypeSet,
}

impl Condition {
    /// A healthy device that selects `types`.
    pub fn new(types: TypeSet) -> Self {
        Self { offline: 0, crashed: 0, types }
    }

    /// Takes `action` into account.
    pub fn apply(&mut self, action: DeviceAction) {
        match action {
            DeviceAction::Offline => self.offline += 1,
            DeviceAction::Online => self.offline -= 1,
            DeviceAction::Crash => self.crashed += 1,
            DeviceAction::Restart => self.crashed -= 1,
            DeviceAction::Select(types) => self.types = types,
            DeviceAction::Forget => {}
        }
    }

    /// Whether its process runs.
    pub fn is_alive(&self) -> bool {
        self.crashed == 0
    }

    /// Whether its link carries anything.
    pub fn is_linked(&self) -> bool {
        self.offline == 0
    }

    /// Whether it runs and has its link.
    pub fn is_online(&self) -> bool {
        self.is_alive() && self.is_linked()
    }
}
