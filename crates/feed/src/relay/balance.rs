//! An owner's plan for a hot space: which nodes relay it, and how many devices to hand to each.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, OWNERS};
use instep_wire::Now;
use serde::{Deserialize, Serialize};

/// A node that has not answered for this long is not counted on.
const ANSWER: Duration = Duration::from_secs(3);
/// A node that declined, or fell silent, is left alone for this long.
const REST: Duration = Duration::from_secs(5);
/// The load must fit on fewer nodes for this long before a relay is let go.
const COOLING: Duration = Duration::from_secs(10);

/// What one node does for a space.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub devices: u64,
    /// What it takes to keep them all in step, or what it sends them if that is more.
    pub bytes_per_s: u64,
}

/// What a space's sessions were sent since the last measurement.
#[derive(Debug, Default)]
pub(crate) struct Meter {
    devices: u64,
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

    /// An overloaded node sends less than is wanted, so each device that is behind counts as much as one in step.
    pub fn load(&self, elapsed: Duration) -> Load {
        let wanted = self.in_step_bytes as f64 * self.devices as f64 / self.in_step.max(1) as f64;
        Load { devices: self.devices, bytes_per_s: (wanted.max(self.bytes as f64) / elapsed.as_secs_f64()) as u64 }
    }
}

/// The nodes of a space's `ranking` that could relay it for the owner `me`, best first. Each owner starts with a third
/// of its own, since a node relays for one owner only, and every refusal costs a second.
pub(crate) fn candidates(ranking: &[NodeIndex], me: NodeIndex) -> Vec<NodeIndex> {
    let own_place = ranking.iter().position(|node| *node == me).unwrap_or(0);
    let mut places: Vec<_> = (OWNERS..ranking.len()).collect();
    places.sort_by_key(|place| place % OWNERS != own_place);
    places.into_iter().map(|place| ranking[place]).collect()
}

#[derive(Debug, Clone, Copy)]
enum Helper {
    Invited,
    Relaying(Load),
    Resting,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Invite(NodeIndex),
    /// Hand this many devices to the node.
    Hand(NodeIndex, usize),
    Release(NodeIndex),
}

#[derive(Debug, Default)]
pub(crate) struct Balance {
    helpers: BTreeMap<NodeIndex, (Helper, Now)>,
    cool_since: Option<Now>,
}

impl Balance {
    pub fn is_idle(&self) -> bool {
        self.helpers.is_empty()
    }

    pub fn has_help(&self) -> bool {
        self.helpers.values().any(|(helper, _)| !matches!(helper, Helper::Resting))
    }

    pub fn reported(&mut self, node: NodeIndex, load: Load, now: Now) {
        self.helpers.insert(node, (Helper::Relaying(load), now));
    }

    /// An invited node is counted on for as long as it is reading its backlog.
    pub fn reading(&mut self, node: NodeIndex, now: Now) {
        if let Some((Helper::Invited, at)) = self.helpers.get_mut(&node) {
            *at = now;
        }
    }

    pub fn rest(&mut self, node: NodeIndex, now: Now) {
        self.helpers.entry(node).and_modify(|helper| *helper = (Helper::Resting, now));
    }

    /// What to do now, given the owner's load, what one node should send, and the nodes that could help, best first.
    pub fn plan(&mut self, own: Load, limit: u64, candidates: &[NodeIndex], now: Now) -> Vec<Move> {
        self.helpers.retain(|_, (_, at)| now < *at + REST);
        for (helper, _) in self.helpers.values_mut().filter(|(_, at)| now >= *at + ANSWER) {
            *helper = Helper::Resting;
        }
        let relays: Vec<_> = (self.helpers.iter())
            .filter_map(
                |(node, (helper, _))| {
                    if let Helper::Relaying(load) = helper { Some((*node, *load)) } else { None }
                },
            )
            .collect();
        let total = |of: fn(&Load) -> u64| relays.iter().fold(of(&own), |sum, (_, load)| sum.saturating_add(of(load)));
        let (devices, bytes_per_s) = (total(|load| load.devices), total(|load| load.bytes_per_s));

        let enlisted = self.helpers.values().filter(|(helper, _)| !matches!(helper, Helper::Resting)).count();
        // An owner near its brake cannot tell how much is wanted. Spare relays are let go later.
        let unseen =
            if own.bytes_per_s > limit.saturating_add(limit / 2) { own.bytes_per_s.saturating_mul(3) } else { 0 };
        let bytes_per_s = bytes_per_s.saturating_add(unseen);
        let needed = (bytes_per_s.div_ceil(limit.max(1)).min(devices) as usize).saturating_sub(1);
        // The other owners have as many devices, and need their share of the candidates.
        let wanted = needed.min(candidates.len().div_ceil(OWNERS)).saturating_sub(enlisted);
        let invited: Vec<_> = candidates.iter().filter(|node| !self.helpers.contains_key(node)).take(wanted).collect();
        self.helpers.extend(invited.iter().map(|node| (**node, (Helper::Invited, now))));
        let mut moves: Vec<_> = invited.into_iter().map(|node| Move::Invite(*node)).collect();

        if own.bytes_per_s > limit {
            let share = devices.div_ceil(1 + relays.len() as u64);
            let mut spare = own.devices.saturating_sub(share);
            for (node, load) in &relays {
                // Half the gap, since the relay's report may not yet count those handed over last time.
                let count = share.saturating_sub(load.devices).div_ceil(2).min(spare);
                spare -= count;
                moves.extend((count > 0).then_some(Move::Hand(*node, count as usize)));
            }
        }

        if bytes_per_s >= limit.saturating_mul(relays.len() as u64) / 10 * 6 {
            self.cool_since = None;
        } else if now >= *self.cool_since.get_or_insert(now) + COOLING
            && let Some((node, _)) = relays.iter().min_by_key(|(_, load)| load.devices)
        {
            self.helpers.remove(node);
            moves.push(Move::Release(*node));
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(devices: u64, each: u64) -> Load {
        Load { devices, bytes_per_s: devices * each }
    }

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
    fn owners_turn_to_different_nodes_first() {
        let ranking = [7, 8, 9, 0, 1, 2, 3, 4];
        assert_eq!([7, 8, 9].map(|me| candidates(&ranking, me)), [[0, 3, 1, 2, 4], [1, 4, 0, 2, 3], [2, 0, 1, 3, 4]]);
    }

    #[test]
    fn a_hot_space_spreads_evenly_past_a_busy_node_and_comes_back_when_it_cools() {
        let mut balance = Balance::default();
        let (mut own, mut relays) = (1000, BTreeMap::new());
        for second in 0..60 {
            let (now, each) = (Duration::from_secs(second), if second < 30 { 4 } else { 0 });
            relays.iter().for_each(|(node, devices)| balance.reported(*node, load(*devices, each), now));
            for step in balance.plan(load(own, each), 1000, &[3, 4, 5, 6, 7, 8, 9, 10, 11], now) {
                match step {
                    Move::Invite(4) => balance.rest(4, now),
                    Move::Invite(node) => drop(relays.insert(node, 0)),
                    Move::Hand(node, count) => {
                        own -= count as u64;
                        *relays.get_mut(&node).unwrap() += count as u64;
                    }
                    Move::Release(node) => own += relays.remove(&node).unwrap(),
                }
            }
            if second == 29 {
                assert_eq!((own, &relays), (250, &BTreeMap::from([(3, 250), (5, 250), (6, 250)])));
            }
        }
        assert_eq!((own, relays.len()), (1000, 0));
    }
}
