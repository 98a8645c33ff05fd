//! Which node a space turns to next, and how long it waits when none will do.

use std::{collections::VecDeque, ops::Range, time::Duration};

use instep_model::{NodeIndex, OWNERS, SpaceId};
use instep_wire::{ConnId, Cut, Now, Positions, StallWatch, limits::FAILED_RELAYS};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use crate::{
    core::Core,
    outage::{LONGEST_PAUSE, Outage},
};

/// The most nodes kept from one redirect.
const DETOURS: usize = 8;
/// How many other nodes are tried after a round in which every owner failed.
const SCOUTS: usize = 3;
/// How long a device asks not to be sent to a relay that has failed it.
const GRUDGE: Duration = Duration::from_secs(300);
/// How long a device stays with another owner before it tries its own again, so that a restarted node gets its share.
const HOMING_SECONDS: Range<u64> = 30..120;

#[derive(Debug)]
pub(crate) struct Route {
    /// The space's owners, in this device's own order. Only its home goes ahead of that.
    owners: [NodeIndex; OWNERS],
    first_choice: FirstChoice,
    turn: usize,
    /// Nodes to try before the next owner. The last is tried first.
    detour: Vec<NodeIndex>,
    /// The node that last served the space, if that was no owner.
    relay: Option<NodeIndex>,
    /// The relay that a redirect has named, until it serves the space or sends the device on.
    sent_to: Option<NodeIndex>,
    /// Those that did neither, and when. Such a relay may be full or out of this device's reach, which no owner can know.
    failed_relays: VecDeque<(NodeIndex, Now)>,
    /// The owner that last served the space.
    host: Option<NodeIndex>,
    /// Attempts since the last that worked. Each owner gets one before there is any pause.
    attempts: usize,
    /// For each owner, whether the last of those that went to it neither was served nor led to a relay.
    failed_owners: [bool; OWNERS],
    /// Whether any of those got as far as a subscription. Dials that are only slow say nothing of the nodes.
    pub has_asked_in_vain: bool,
    /// Whether a node has answered one of those that the space is closed.
    pub is_told_closed: bool,
    pub outage: Outage,
    pub stall: StallWatch,
    positions: Positions,
    /// The dials to the next owners that run beside a first attempt.
    rivals: Vec<ConnId>,
    /// The same beside the dial of this relay.
    detour_rival: Option<(NodeIndex, ConnId)>,
    /// When to try the owner of choice again, and the dial that does.
    homing: Option<(Now, Option<ConnId>)>,
    /// Whether a node has been dialled again since things last worked.
    has_redialled: bool,
    /// Whether the next owner has been dialled ahead of need, during this stream.
    has_stood_by: bool,
    /// The last late dial that has been considered.
    late: Option<ConnId>,
}

/// Why a device tries one owner before the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum FirstChoice {
    /// It is the space's home. Devices that meet there cost the cluster the least.
    Home,
    /// By chance, since the space has no home.
    Homeless,
    /// By chance, since its home has too many devices.
    Spread,
}

/// Puts nodes in this device's own order.
fn shuffle(core: &Core, nodes: &mut [NodeIndex]) {
    nodes.sort_by_cached_key(|node| StdRng::seed_from_u64(core.salt ^ u64::from(*node)).random::<u64>());
}

impl Route {
    pub fn new(core: &Core, space: SpaceId) -> Self {
        let (mut owners, has_home) = (core.config.map.owners(&space), core.config.map.home(&space).is_some());
        shuffle(core, &mut owners[usize::from(has_home)..]);
        Self {
            owners,
            first_choice: if has_home { FirstChoice::Home } else { FirstChoice::Homeless },
            turn: 0,
            detour: Vec::new(),
            relay: None,
            sent_to: None,
            failed_relays: VecDeque::new(),
            host: None,
            attempts: 0,
            failed_owners: [false; OWNERS],
            has_asked_in_vain: false,
            is_told_closed: false,
            outage: Outage::default(),
            stall: StallWatch::default(),
            positions: Positions::default(),
            rivals: Vec::new(),
            detour_rival: None,
            homing: None,
            has_redialled: false,
            has_stood_by: false,
            late: core.links.late,
        }
    }

    /// Where to subscribe.
    pub fn node(&self) -> NodeIndex {
        self.detour.last().copied().unwrap_or(self.owner(0))
    }

    /// The owner whose turn it is, or the one `ahead` of it.
    pub fn owner(&self, ahead: usize) -> NodeIndex {
        self.owners[(self.turn + ahead) % OWNERS]
    }

    /// The nodes that could take over from `node`, in the order in which they would be tried.
    pub fn alternatives(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let relays = self.detour.iter().rev().copied().filter(|other| !self.owners.contains(other));
        let mut owners = Vec::from_iter((0..OWNERS).map(|ahead| self.owner(ahead)));
        owners.sort_by_key(|owner| self.positions.is_stale(*owner));
        relays.chain(owners).filter(|other| *other != node).collect()
    }

    /// Goes on at one of those, which has been heard.
    pub fn turn_to(&mut self, node: NodeIndex) {
        match self.owners.iter().position(|owner| *owner == node) {
            Some(turn) => {
                self.turn = turn;
                self.detour = Vec::new();
            }
            None => self.detour.truncate(self.detour.iter().rposition(|other| *other == node).map_or(0, |at| at + 1)),
        }
    }

    /// Takes the owners from a new map, staying with `current` if it is still one of them.
    pub fn remap(&mut self, core: &Core, space: SpaceId, current: Option<NodeIndex>) {
        let was_spread = self.first_choice == FirstChoice::Spread;
        *self = Self { host: self.host, ..Self::new(core, space) };
        if was_spread {
            self.spread(core);
        }
        self.turn = self.owners.iter().position(|node| Some(*node) == current).unwrap_or(0);
    }

    /// Whether the device prefers `node` for being the space's home. One that a relay has sent there needs that very owner.
    pub fn is_home(&self, node: NodeIndex) -> bool {
        self.first_choice == FirstChoice::Home && self.owners[0] == node && self.relay.is_none()
    }

    /// Stops preferring the home, and turns to the first owner for which the cursors are good.
    pub fn spread(&mut self, core: &Core) {
        self.first_choice = FirstChoice::Spread;
        shuffle(core, &mut self.owners);
        self.relay = None;
        self.restart();
    }

    /// Takes in the cursor of a frame of so many `bytes`.
    pub fn note_cut(&mut self, cut: &Cut, bytes: usize, now: Now) {
        self.positions.count(bytes as u64);
        self.positions.note(cut, &self.owners, now);
    }

    /// Begins with the owner that has made a stored cursor.
    pub fn resume_from(&mut self, cut: &Cut) {
        if self.positions.recall(cut) {
            self.restart();
        }
    }

    /// Starts over with the first owner for which the cursors are good, now that the network is back.
    pub fn restart(&mut self) {
        self.turn = self.owners.iter().position(|owner| !self.positions.is_stale(*owner)).unwrap_or(0);
        self.detour = self.relay.into_iter().collect();
        self.worked();
    }

    /// Notes the node whose stream has begun.
    pub fn served_by(&mut self, node: NodeIndex) {
        self.homing = None;
        self.has_stood_by = false;
        self.sent_to = None;
        self.relay = Some(node).filter(|node| !self.owners.contains(node));
        self.host = self.relay.map_or(Some(node), |_| self.host);
    }

    /// Whether the owner of choice can be reached again and the cursors are good for it, while another owner serves the space. If so, the next
    /// [`Route::restart`] leads there. A device on a relay stays, since the pool sees to its own balance.
    pub fn may_go_home(&mut self, core: &mut Core) -> bool {
        let home = self.owners[0];
        if self.relay.is_some() || self.host.is_none_or(|host| host == home) || !self.positions.are_good_for(home) {
            return false;
        }
        let now = core.clock.now;
        let (at, dial) =
            self.homing.get_or_insert_with(|| (now + Duration::from_secs(core.rng.random_range(HOMING_SECONDS)), None));
        if dial.is_none() && core.clock.due(*at) && !core.links.is_busy() {
            *dial = core.dial(home);
        }
        let is_up = dial.map(|conn| core.using(conn));
        self.homing.take_if(|_| is_up == Some(None));
        is_up == Some(Some(true))
    }

    /// Races the slow dial `conn` with one to each other owner in turn, and says whether one has won. Only a first attempt is
    /// raced, so a device without a network dials no more often for it.
    pub fn is_overtaken(&mut self, core: &mut Core, conn: ConnId) -> bool {
        let is_slow = core.links.open.get(&conn).is_some_and(|link| core.clock.due(link.doubtful_at()));
        if !is_slow {
            return false;
        } else if !self.detour.is_empty() {
            return self.attempts < OWNERS && self.is_detour_overtaken(core);
        }
        self.dial_rival(core);
        let open = &core.links.open;
        let rival = self.rivals.first().and_then(|rival| open.get(rival)).filter(|link| !link.up);
        if self.rivals.len() == 1 && self.attempts == 0 && rival.is_some_and(|link| core.clock.due(link.doubtful_at()))
        {
            self.rivals.extend(core.dial(self.owner(2)));
        }
        let mut rivals = self.rivals.iter().filter_map(|rival| core.links.open.get(rival));
        let ahead = 1..OWNERS.saturating_sub(self.attempts);
        rivals.any(|link| ahead.clone().any(|ahead| link.node == self.owner(ahead)) && !link.is_quiet(core.clock.now))
    }

    /// Races the slow dial of a relay with one to the next node. An owner would hand the device on once more.
    fn is_detour_overtaken(&mut self, core: &mut Core) -> bool {
        let (relay, now) = (self.node(), core.clock.now);
        let next = self.detour.iter().rev().nth(1).copied().unwrap_or(self.owner(0));
        let rival = self.detour_rival.filter(|(of, _)| *of == relay).map(|(_, conn)| conn).or_else(|| core.dial(next));
        self.detour_rival = rival.map(|conn| (relay, conn));
        let has_won = rival.and_then(|conn| core.links.open.get(&conn)).is_some_and(|link| !link.is_quiet(now));
        if has_won {
            core.links.doubts.suspect(relay, now);
        }
        has_won
    }

    /// Turns to the owner that a dial has just reached after it was passed over, unless the space `is_connected`.
    pub fn turns_to_late_dial(&mut self, core: &Core, is_connected: bool) -> bool {
        let is_new = std::mem::replace(&mut self.late, core.links.late) != self.late;
        let link = self.late.filter(|_| is_new && !is_connected).and_then(|conn| core.links.open.get(&conn));
        let Some(turn) = link.and_then(|link| self.owners.iter().position(|owner| *owner == link.node)) else {
            return false;
        };
        self.turn = turn;
        self.detour = Vec::new();
        self.outage.until = Now::ZERO;
        true
    }

    /// Dials the owner whose turn it is and the next, once and only beside a first attempt that is no redial.
    pub fn dial_two_owners(&mut self, core: &mut Core) {
        if !self.has_redialled {
            self.dial_rival(core);
        }
    }

    fn dial_rival(&mut self, core: &mut Core) {
        if self.rivals.is_empty() && self.attempts == 0 {
            core.dial(self.owner(0));
            self.rivals.extend(core.dial(self.owner(1)));
        }
    }

    /// During a catch-up on a good link, has a connection to the next owner ready, in case this one's node dies.
    pub fn stand_by(&mut self, core: &mut Core, serving: NodeIndex) {
        if core.links.is_receiving() && !core.links.is_thin() && !self.has_stood_by && serving == self.owner(0) {
            self.has_stood_by = true;
            core.dial(self.owner(1));
        }
    }

    /// The relays that the device has lately been sent to in vain, or has found slow.
    pub fn failed_relays(&self, now: Now) -> Vec<NodeIndex> {
        self.failed_relays.iter().filter(|(_, at)| now < *at + GRUDGE).map(|(relay, _)| *relay).collect()
    }

    /// Whether there have been as many attempts in vain as owners, be they redirects or trips to relays.
    pub fn has_tried_all(&self) -> bool {
        self.attempts >= OWNERS
    }

    /// Whether each owner has itself failed. One that sends the device to a relay has not.
    pub fn has_every_owner_failed(&self) -> bool {
        self.failed_owners == [true; OWNERS]
    }

    fn note_outcome(&mut self, node: NodeIndex, has_failed: bool) {
        if let Some(at) = self.owners.iter().position(|owner| *owner == node) {
            self.failed_owners[at] = has_failed;
        }
    }

    /// Forgets past failures.
    pub fn worked(&mut self) {
        self.attempts = 0;
        self.failed_owners = [false; OWNERS];
        self.outage = Outage::default();
        self.rivals = Vec::new();
        self.has_redialled = false;
        self.has_asked_in_vain = false;
        self.detour_rival = None;
        self.is_told_closed = false;
    }

    /// Moves on from `node`, unless the route has moved on already.
    pub fn failed(&mut self, core: &mut Core, node: NodeIndex) {
        self.note_vain_trip(node, core.clock.now);
        // On a thin link or a new network, the link is the likelier cause, and the same node can go on where it was.
        let is_shaky = core.links.is_thin() || core.links.doubts.is_moving(core.clock.now);
        let is_cut = is_shaky && core.links.to(node).is_none_or(|(_, link)| !link.up) && self.host == Some(node);
        if is_cut && self.attempts == 0 && self.rivals.is_empty() && !std::mem::replace(&mut self.has_redialled, true) {
            return;
        }
        self.note_outcome(node, true);
        if node == self.node() && self.detour.pop().is_none() {
            self.turn += 1;
            // All the owners may have been replaced while the device was away. Any other node then has the newer map.
            if self.attempts + 1 >= OWNERS && self.turn.is_multiple_of(OWNERS) {
                let others = core.config.map.nodes.iter().filter(|node| !self.owners.contains(&node.index));
                self.detour = scouts(others.map(|node| node.index), self.relay, &mut core.rng);
            }
        }
        self.count_attempt(core);
    }

    pub fn redirected(&mut self, core: &mut Core, from: NodeIndex, to: &[NodeIndex]) {
        let known = to.iter().filter(|node| **node != from && core.config.map.node(**node).is_some());
        let mut detour: Vec<_> = known.take(DETOURS).copied().collect();
        if detour.is_empty() {
            return self.failed(core, from);
        }
        self.note_outcome(from, detour.iter().all(|node| self.owners.contains(node)));
        let is_no_relay = self.owners.iter().all(|owner| detour.contains(owner));
        // A relay can stop while a device is on its way over a thin link, and begin again before the device is back.
        if is_no_relay && core.links.is_thin() {
            self.note_vain_trip(from, core.clock.now);
        }
        // A scout has no news. Drawing an owner each time could pass over the one that works, again and again.
        if self.has_tried_all() && is_no_relay {
            self.detour.clear();
            self.has_asked_in_vain = true;
            return self.count_attempt(core);
        }
        let first = core.rng.random_range(0..detour.len());
        detour.rotate_left(first);
        detour.sort_by_key(|node| !core.links.doubts.is_suspect(*node, core.clock.now));
        match self.owners.iter().position(|owner| detour.last() == Some(owner)) {
            Some(turn) => {
                self.turn = turn;
                self.detour = Vec::new();
            }
            None => self.detour = detour,
        }
        self.sent_to = self.detour.last().copied();
        self.count_attempt(core);
    }

    /// Holds it against `node` if it is the relay that the device was sent to.
    fn note_vain_trip(&mut self, node: NodeIndex, now: Now) {
        if self.sent_to.take_if(|relay| *relay == node).is_some() {
            self.avoid(node, now);
        }
    }

    /// Asks not to be sent to `node` for a while, if it is a relay.
    pub fn avoid(&mut self, node: NodeIndex, now: Now) {
        if !self.owners.contains(&node) {
            self.failed_relays.push_front((node, now));
            self.failed_relays.truncate(FAILED_RELAYS);
        }
    }

    fn count_attempt(&mut self, core: &mut Core) {
        self.attempts += 1;
        if self.attempts.is_multiple_of(OWNERS) {
            self.outage.pause(core);
            // Spaces try again together, so that many of them dial no more often than one.
            let (now, links) = (core.clock.now, &mut core.links);
            let pause = self.outage.until - now;
            if !(now + pause / 2..now + (2 * pause).min(LONGEST_PAUSE)).contains(&links.retry_at) {
                links.retry_at = self.outage.until;
            }
            self.outage.until = links.retry_at;
        }
    }
}

/// A few of the `others`, of which the last is tried first. That is the `relay` that last served the space, since it may be
/// the only node in reach that can, and the first scout's redirect ends the detour.
fn scouts(
    others: impl Iterator<Item = NodeIndex> + Clone,
    relay: Option<NodeIndex>,
    rng: &mut impl Rng,
) -> Vec<NodeIndex> {
    let relay = others.clone().find(|node| Some(*node) == relay);
    let mut scouts =
        others.filter(|node| Some(*node) != relay).choose_multiple(rng, SCOUTS - usize::from(relay.is_some()));
    scouts.extend(relay);
    scouts
}

#[test]
fn the_last_relay_is_the_first_scout_however_few_nodes_there_are() {
    let mut rng = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1);
    for (others, relay) in [(3, 0), (3, 1), (3, 2), (20, 7)] {
        let scouts = scouts(0..others, Some(relay), &mut rng);
        assert_eq!((scouts.len(), scouts.iter().position(|node| *node == relay)), (SCOUTS, Some(SCOUTS - 1)));
    }
    assert_eq!(scouts(0..2, Some(5), &mut rng).len(), 2);
}
