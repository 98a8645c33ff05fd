//! An owner's plan for a hot space: which nodes relay it, and how many devices to hand to each.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{NodeIndex, OWNERS};
use instep_store::Offset;
use instep_wire::Now;
use serde::{Deserialize, Serialize};

/// A node that has not answered for this long is not counted on.
const ANSWER: Duration = Duration::from_secs(3);
/// A node that declined, or fell silent, is left alone for this long.
const REST: Duration = Duration::from_secs(20);
/// The load must fit on fewer nodes for this long before a relay is let go.
const COOLING: Duration = Duration::from_secs(10);

/// What one node does for a space.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Load {
    pub devices: u64,
    /// What it sends to keep them in step. Catching up is not counted, since it passes.
    pub bytes_per_s: u64,
}

#[derive(Debug, Clone, Copy)]
enum Helper {
    Invited,
    /// It has all changes after this offset.
    Relaying(Load, Offset),
    Resting,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Invite(NodeIndex),
    /// Hand this many devices that have got past the offset to the node.
    Hand(NodeIndex, usize, Offset),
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

    pub fn reported(&mut self, node: NodeIndex, load: Load, frontier: Offset, now: Now) {
        let from = match self.helpers.get(&node) {
            Some((Helper::Relaying(_, from), _)) => *from,
            _ => frontier,
        };
        self.helpers.insert(node, (Helper::Relaying(load, from), now));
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
                    if let Helper::Relaying(load, from) = helper { Some((*node, *load, *from)) } else { None }
                },
            )
            .collect();
        let total =
            |of: fn(&Load) -> u64| relays.iter().fold(of(&own), |sum, (_, load, _)| sum.saturating_add(of(load)));
        let (devices, bytes_per_s) = (total(|load| load.devices), total(|load| load.bytes_per_s));

        let enlisted = self.helpers.values().filter(|(helper, _)| !matches!(helper, Helper::Resting)).count();
        let needed = (bytes_per_s.div_ceil(limit.max(1)).min(devices) as usize).saturating_sub(1);
        // The other owners have as many devices, and need their share of the candidates.
        let wanted = needed.min(candidates.len().div_ceil(OWNERS)).saturating_sub(enlisted);
        let invited: Vec<_> = candidates.iter().filter(|node| !self.helpers.contains_key(node)).take(wanted).collect();
        self.helpers.extend(invited.iter().map(|node| (**node, (Helper::Invited, now))));
        let mut moves: Vec<_> = invited.into_iter().map(|node| Move::Invite(*node)).collect();

        if own.bytes_per_s > limit {
            let share = devices.div_ceil(1 + relays.len() as u64);
            let mut spare = own.devices.saturating_sub(share);
            for (node, load, from) in &relays {
                // Half the gap, since the relay's report may not yet count those handed over last time.
                let count = share.saturating_sub(load.devices).div_ceil(2).min(spare);
                spare -= count;
                moves.extend((count > 0).then_some(Move::Hand(*node, count as usize, *from)));
            }
        }

        if bytes_per_s >= limit.saturating_mul(relays.len() as u64) / 10 * 6 {
            self.cool_since = None;
        } else if now >= *self.cool_since.get_or_insert(now) + COOLING
            && let Some((node, ..)) = relays.iter().min_by_key(|(_, load, _)| load.devices)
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
    fn a_hot_space_spreads_evenly_past_a_busy_node_and_comes_back_when_it_cools() {
        let mut balance = Balance::default();
        let (mut own, mut relays) = (1000, BTreeMap::new());
        for second in 0..60 {
            let (now, each) = (Duration::from_secs(second), if second < 30 { 4 } else { 0 });
            relays.iter().for_each(|(node, devices)| balance.reported(*node, load(*devices, each), 0, now));
            for step in balance.plan(load(own, each), 1000, &[3, 4, 5, 6, 7, 8, 9, 10, 11], now) {
                match step {
                    Move::Invite(4) => balance.rest(4, now),
                    Move::Invite(node) => drop(relays.insert(node, 0)),
                    Move::Hand(node, count, _) => {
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
