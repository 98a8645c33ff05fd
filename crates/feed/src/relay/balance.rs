//! An owner's plan for a busy space: which nodes relay it, and which of them gets the next device.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{DeviceId, NodeIndex, OWNERS};
use instep_store::Offset;
use instep_wire::Now;

use super::load::Load;
use crate::Config;

/// A node that has not answered for this long is not counted on.
const ANSWER: Duration = Duration::from_secs(3);
/// A node that declined, or fell silent, is left alone for this long.
const REST: Duration = Duration::from_secs(5);
/// The load must fit on fewer nodes for this long before a relay is let go.
const COOLING: Duration = Duration::from_secs(10);
/// How often devices are handed on, and lost relays called.
const TENDING: Duration = Duration::from_millis(100);
/// A device that is back from its relay within this time stays until it is over: the relay may be of no use to it.
const STAY: Duration = Duration::from_secs(15);

/// The nodes of a space's `ranking` that could relay it for the owner `me`, best first. Each owner starts with a third
/// of its own, since a node relays for one owner only, and every refusal costs a second.
pub(crate) fn candidates(ranking: &[NodeIndex], me: NodeIndex) -> Vec<NodeIndex> {
    let own_place = ranking.iter().position(|node| *node == me).unwrap_or(0);
    let mut places: Vec<_> = (OWNERS..ranking.len()).collect();
    places.sort_by_key(|place| place % OWNERS != own_place);
    places.into_iter().map(|place| ranking[place]).collect()
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Invited,
    Relaying,
    /// Its link was lost. It keeps its devices for a moment, and may ask to go on.
    Interrupted,
    Resting,
}

#[derive(Debug)]
struct Helper {
    state: State,
    heard_at: Now,
    load: Load,
    /// The devices handed to it since its last report, and those of the second before that the report lacked.
    handed: [u64; 2],
    /// Where its copy of each type's history begins.
    beginnings: Vec<Offset>,
}

impl Helper {
    fn new(state: State, now: Now) -> Self {
        Self { state, heard_at: now, load: Load::default(), handed: [0; 2], beginnings: Vec::new() }
    }

    fn devices(&self) -> u64 {
        self.load.devices.saturating_add(self.handed[0] + self.handed[1])
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Move {
    Invite(NodeIndex),
    Release(NodeIndex),
}

#[derive(Debug, Default)]
pub(crate) struct Balance {
    helpers: BTreeMap<NodeIndex, Helper>,
    /// Where devices were sent, and when, for as long as [`STAY`].
    handed: BTreeMap<DeviceId, (NodeIndex, Now)>,
    cool_since: Option<Now>,
    tend_at: Now,
}

impl Balance {
    pub fn is_idle(&self) -> bool {
        self.helpers.is_empty()
    }

    /// The nodes that relay the space, or are about to.
    pub fn helpers(&self) -> impl Iterator<Item = NodeIndex> {
        self.nodes(|state| state != State::Resting)
    }

    pub fn interrupted(&self) -> impl Iterator<Item = NodeIndex> {
        self.nodes(|state| state == State::Interrupted)
    }

    fn nodes(&self, is_wanted: impl Fn(State) -> bool) -> impl Iterator<Item = NodeIndex> {
        self.helpers.iter().filter(move |(_, helper)| is_wanted(helper.state)).map(|(node, _)| *node)
    }

    /// Whether it is time to hand devices on again.
    pub fn is_due(&mut self, now: Now) -> bool {
        let is_due = now >= self.tend_at && self.helpers().next().is_some();
        if is_due {
            self.tend_at = now + TENDING;
        }
        is_due
    }

    /// A node has asked for a new copy.
    pub fn begin(&mut self, node: NodeIndex, now: Now) {
        self.helpers.insert(node, Helper::new(State::Invited, now));
    }

    pub fn reported(&mut self, node: NodeIndex, load: Load, beginnings: impl FnOnce() -> Vec<Offset>, now: Now) {
        let helper = self.helpers.entry(node).or_insert_with(|| Helper::new(State::Invited, now));
        if helper.beginnings.is_empty() {
            helper.beginnings = beginnings();
        }
        helper.handed = [0, helper.handed[0].min(helper.devices().saturating_sub(load.devices))];
        (helper.state, helper.heard_at, helper.load) = (State::Relaying, now, load);
    }

    /// An invited node is counted on for as long as it is reading its backlog.
    pub fn reading(&mut self, node: NodeIndex, now: Now) {
        if let Some(helper) = self.helpers.get_mut(&node).filter(|helper| helper.state == State::Invited) {
            helper.heard_at = now;
        }
    }

    pub fn rest(&mut self, node: NodeIndex, now: Now) {
        self.helpers.entry(node).and_modify(|helper| *helper = Helper::new(State::Resting, now));
    }

    /// The link to a node is lost. One that had not begun to relay can simply be invited again.
    pub fn interrupt(&mut self, node: NodeIndex, now: Now) {
        match self.helpers.get_mut(&node) {
            Some(helper) if helper.state == State::Relaying => {
                (helper.state, helper.heard_at) = (State::Interrupted, now);
            }
            Some(helper) if helper.state == State::Invited => drop(self.helpers.remove(&node)),
            _ => {}
        }
    }

    /// Whether a node may go on with its copy: only if that was made from the history that is still here.
    pub fn resume(&mut self, node: NodeIndex, now: Now) -> bool {
        let helper = self.helpers.get_mut(&node);
        let helper = helper.filter(|helper| matches!(helper.state, State::Relaying | State::Interrupted));
        helper.map(|helper| (helper.state, helper.heard_at) = (State::Relaying, now)).is_some()
    }

    /// How many devices each relay is to have, while the owner has `own`.
    pub fn share(&self, own: u64) -> u64 {
        let devices = self.helpers.values().map(Helper::devices).fold(own, u64::saturating_add);
        let relays = self.helpers().count() as u64;
        devices.saturating_mul(relays + 1).div_ceil(relays * (relays + 1) + 1)
    }

    /// How many the owner keeps. It also saves, is where crowds arrive, and has more to do for each relay that it feeds.
    pub fn kept(&self, share: u64) -> u64 {
        share.div_ceil(self.helpers().count() as u64 + 1)
    }

    /// The relay with the fewest devices, among those that are under their `share` and whose copy `suits` the device.
    pub fn hand(
        &mut self,
        device: DeviceId,
        share: u64,
        suits: impl Fn(&[Offset]) -> bool,
        now: Now,
    ) -> Option<NodeIndex> {
        let is_relaying = |helper: &Helper| helper.state == State::Relaying;
        if self.handed.get(&device).and_then(|(node, _)| self.helpers.get(node)).is_some_and(is_relaying) {
            return None;
        }
        let open = self.helpers.iter_mut().filter(|(_, it)| is_relaying(it) && it.devices() < share);
        let (node, helper) = open.filter(|(_, it)| suits(&it.beginnings)).min_by_key(|(_, it)| it.devices())?;
        helper.handed[0] += 1;
        self.handed.insert(device, (*node, now));
        Some(*node)
    }

    /// Whom to invite or let go, given the owner's load and the nodes that could help, best first.
    pub fn plan(&mut self, own: Load, config: &Config, candidates: &[NodeIndex], now: Now) -> Vec<Move> {
        self.handed.retain(|_, (_, at)| now < *at + STAY);
        self.helpers.retain(|_, helper| now < helper.heard_at + REST);
        for helper in self.helpers.values_mut().filter(|helper| now >= helper.heard_at + ANSWER) {
            *helper = Helper::new(State::Resting, helper.heard_at);
        }
        let mut total = self.helpers.values().map(|helper| helper.load).fold(own, Load::plus);
        // An owner near its brake cannot tell how much is wanted. Spare relays are let go later.
        let limit = config.serve_bytes_per_s;
        if own.bytes_per_s > limit.saturating_add(limit / 2) {
            total = total.plus(Load { devices: 0, bytes_per_s: own.bytes_per_s.saturating_mul(3) });
        }
        // The other owners have as many devices, and need their share of the candidates.
        let needed = total.relays_needed(config).min(candidates.len().div_ceil(OWNERS));
        let free = candidates.iter().copied().filter(|node| !self.helpers.contains_key(node));
        let invited: Vec<_> = free.take(needed.saturating_sub(self.helpers().count())).collect();
        invited.iter().for_each(|node| self.begin(*node, now));
        let mut moves: Vec<_> = invited.into_iter().map(Move::Invite).collect();

        let relays = self.helpers.iter().filter(|(_, helper)| helper.state == State::Relaying);
        if relays.clone().count() <= total.with_margin().relays_needed(config) {
            self.cool_since = None;
        } else if now >= *self.cool_since.get_or_insert(now) + COOLING
            && let Some((&node, _)) = relays.min_by_key(|(_, helper)| helper.devices())
        {
            self.helpers.remove(&node);
            moves.push(Move::Release(node));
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

    fn device(number: u64) -> DeviceId {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&number.to_le_bytes());
        DeviceId(id)
    }

    #[test]
    fn owners_turn_to_different_nodes_first() {
        let ranking = [7, 8, 9, 0, 1, 2, 3, 4];
        assert_eq!([7, 8, 9].map(|me| candidates(&ranking, me)), [[0, 3, 1, 2, 4], [1, 4, 0, 2, 3], [2, 0, 1, 3, 4]]);
    }

    #[test]
    fn a_hot_space_spreads_evenly_past_a_busy_node_and_comes_back_when_it_cools() {
        let (mut balance, config) = (Balance::default(), Config::default());
        let (mut own, mut relays) = (700, BTreeMap::new());
        for second in 0..60 {
            let (now, each) = (Duration::from_secs(second), if second < 30 { 100_000 } else { 0 });
            relays.iter().for_each(|(node, devices)| balance.reported(*node, load(*devices, each), || vec![0], now));
            for step in balance.plan(load(own, each), &config, &[3, 4, 5, 6, 7, 8, 9, 10, 11], now) {
                match step {
                    Move::Invite(4) => balance.rest(4, now),
                    Move::Invite(node) => drop(relays.insert(node, 0)),
                    Move::Release(node) => own += relays.remove(&node).unwrap(),
                }
            }
            let share = balance.share(own);
            while own > balance.kept(share)
                && let Some(node) = balance.hand(device(own), share, |_| true, now)
            {
                own -= 1;
                *relays.get_mut(&node).unwrap() += 1;
            }
            if second == 29 {
                assert_eq!((own, &relays), (54, &BTreeMap::from([(3, 216), (5, 216), (6, 214)])));
            }
        }
        assert_eq!((own, relays.len()), (700, 0));
    }

    #[test]
    fn a_device_that_comes_straight_back_stays_unless_its_relay_is_gone() {
        let (mut balance, now) = (Balance::default(), Duration::ZERO);
        [3, 4].into_iter().for_each(|node| balance.reported(node, Load::default(), || vec![0], now));
        assert_eq!([(); 2].map(|()| balance.hand(device(0), 9, |_| true, now)), [Some(3), None]);
        balance.interrupt(3, now);
        assert_eq!(balance.hand(device(0), 9, |_| true, now), Some(4));
    }
}
