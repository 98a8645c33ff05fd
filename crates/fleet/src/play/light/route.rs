//! Which node a light device turns to next, in the order that a real one would.

use std::time::Duration;

use instep_model::{NodeIndex, OWNERS};
use rand::seq::SliceRandom;
use tokio::time::Instant;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub struct Route {
    /// The space's owners, in this device's own order. Only its home goes ahead of that.
    owners: [NodeIndex; OWNERS],
    /// Whether the space has a home, which has not told the device to spread.
    prefers_home: bool,
    turn: usize,
    /// Nodes to try before the next owner. The last is tried first.
    detour: Vec<NodeIndex>,
    /// The node that last served the space, if that was no owner.
    relay: Option<NodeIndex>,
    /// The relays that have lost a race, the latest first.
    slow_relays: Vec<NodeIndex>,
    /// The attempts since things last worked, and when the first ended.
    failing: Option<(usize, Instant)>,
}

impl Route {
    /// If the space `has_home`, that is the first of its `owners`.
    pub fn new(mut owners: [NodeIndex; OWNERS], has_home: bool) -> Self {
        owners[usize::from(has_home)..].shuffle(&mut rand::rng());
        Self {
            owners,
            prefers_home: has_home,
            turn: 0,
            detour: Vec::new(),
            relay: None,
            slow_relays: Vec::new(),
            failing: None,
        }
    }

    /// Puts new owners in the places of those that have gone.
    pub fn remap(&mut self, owners: [NodeIndex; OWNERS]) {
        let mut new: Vec<_> = owners.into_iter().filter(|node| !self.owners.contains(node)).collect();
        for gone in self.owners.iter_mut().filter(|node| !owners.contains(node)) {
            *gone = new.pop().unwrap_or(*gone);
        }
        let place = |all: &[NodeIndex], node| all.iter().position(|owner| *owner == node).unwrap_or(0);
        if self.prefers_home {
            let (current, home) = (self.owners[self.turn % OWNERS], place(&self.owners, owners[0]));
            self.owners.swap(0, home);
            self.turn = place(&self.owners, current);
        }
    }

    /// Whether the device prefers `node` for being the space's home.
    pub fn is_at_home(&self, node: NodeIndex) -> bool {
        self.prefers_home && self.home() == node && self.relay.is_none()
    }

    /// Stops preferring the home.
    pub fn spread(&mut self) {
        *self = Self::new(self.owners, false);
    }

    /// Where to subscribe.
    pub fn node(&self) -> NodeIndex {
        self.detour.last().copied().unwrap_or(self.owners[self.turn % OWNERS])
    }

    /// The nodes to try after that, in order.
    pub fn alternatives(&self) -> impl Iterator<Item = NodeIndex> {
        let owners = (0..OWNERS).map(|ahead| self.owners[(self.turn + ahead) % OWNERS]);
        self.detour.iter().rev().copied().chain(owners).filter(|node| *node != self.node())
    }

    /// The device's first choice.
    pub fn home(&self) -> NodeIndex {
        self.owners[0]
    }

    pub fn is_owner(&self, node: NodeIndex) -> bool {
        self.owners.contains(&node)
    }

    /// Starts over with the last relay, or else the first choice.
    pub fn restart(&mut self) {
        self.turn = 0;
        self.detour = self.relay.into_iter().collect();
        self.failing = None;
    }

    pub fn served_by(&mut self, node: NodeIndex) {
        self.relay = Some(node).filter(|node| !self.is_owner(*node));
    }

    /// Asks not to be sent to `node` again, if it is a relay.
    pub fn avoid(&mut self, node: NodeIndex) {
        if !self.is_owner(node) {
            self.slow_relays.insert(0, node);
            self.slow_relays.truncate(instep_wire::limits::FAILED_RELAYS);
        }
    }

    pub fn slow_relays(&self) -> Vec<NodeIndex> {
        self.slow_relays.clone()
    }

    pub fn has_every_owner_failed(&self) -> bool {
        self.failing.is_some_and(|(attempts, _)| attempts >= OWNERS)
    }

    /// Forgets past failures.
    pub fn worked(&mut self) {
        self.failing = None;
    }

    pub fn turn_to(&mut self, node: NodeIndex) {
        match self.owners.iter().position(|owner| *owner == node) {
            Some(turn) => {
                self.turn = turn;
                self.detour = Vec::new();
            }
            None => self.detour.truncate(self.detour.iter().rposition(|it| *it == node).map_or(0, |at| at + 1)),
        }
    }

    /// Moves on from the present node, and says how long to pause first.
    pub fn failed(&mut self) -> Duration {
        self.turn += usize::from(self.detour.pop().is_none());
        self.count_attempt()
    }

    /// Goes to one of `nodes`, which are not the present one, and says how long to pause first.
    pub fn redirected(&mut self, mut nodes: Vec<NodeIndex>) -> Duration {
        nodes.shuffle(&mut rand::rng());
        match nodes.last() {
            None => return self.failed(),
            Some(&owner) if self.is_owner(owner) => self.turn_to(owner),
            Some(_) => self.detour = nodes,
        }
        self.count_attempt()
    }

    /// Each owner gets an attempt before there is a pause, of about a quarter of the outage.
    fn count_attempt(&mut self) -> Duration {
        let (attempts, since) = self.failing.get_or_insert((0, Instant::now()));
        *attempts += 1;
        let pause = LONGEST_PAUSE.min(SHORTEST_PAUSE + since.elapsed() / 4).mul_f64(rand::random_range(0.5..1.0));
        if attempts.is_multiple_of(OWNERS) { pause } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_tries_every_relay_named_and_then_the_owners_and_comes_back_to_its_relay() {
        let mut route = Route::new([1, 2, 3], false);
        route.redirected(vec![7, 8]);
        let first = route.node();
        route.served_by(first);
        let mut tried = Vec::from_iter((0..5).map(|_| (route.node(), route.failed()).0));
        assert_eq!((tried[1], tried[2]), (7 + 8 - first, route.home()));
        tried.sort_unstable();
        assert_eq!(tried, [1, 2, 3, 7, 8]);
        route.restart();
        assert_eq!((route.node(), route.alternatives().next()), (first, Some(route.home())));
    }
}
