//! One node's view of all the nodes that serve a busy space: which are wanted, and which gets the next device.
//!
//! Nobody leads. Each node reports to all three owners, which therefore want the same relays and see the same loads. A
//! relay has the view from the owners' rosters.

use std::{collections::BTreeMap, time::Duration};

use instep_model::{DeviceId, NodeIndex, OWNERS, Selection};
use instep_wire::{Now, limits::FAILED_RELAYS};

use super::{
    line::Line,
    load::{Duty, Load, nodes_needed},
};
use crate::config::Config;

/// A node that has not reported for this long gets no devices, and after the second time it is not counted on.
const DOUBT: Duration = Duration::from_millis(600);
const ANSWER: Duration = Duration::from_secs(3);
/// An invitation may first need a link. This allows for a dial that has lost a packet, or waits behind a crowd's.
const DIAL: Duration = Duration::from_millis(1500);
/// The nodes of a cluster that restarts come up seconds apart. So for this long after its own start, an owner goes on
/// waiting for the relays that it has invited, and does not start a whole crowd by itself.
const STARTING: Duration = Duration::from_secs(10);
/// A node that declined, or fell silent, is left alone for this long.
const REST: Duration = Duration::from_secs(5);
/// The load must fit on fewer nodes for this long before relays are let go.
const COOLING: Duration = Duration::from_secs(10);
/// An owner keeps a device for this long that a relay could not serve.
const STAY: Duration = Duration::from_secs(15);
/// A node is hot if it is this busy, and this far above the relays' median. It then takes no devices, and if that lasts it sheds some.
const HOT_FOR: Duration = Duration::from_secs(1);
const HOT_PERCENT: u64 = 60;
const HOT_ABOVE_MEDIAN: u64 = 15;
/// A node is starved if it lacks a processor for this share of the time, and this far above the pool's median. It takes no
/// devices either, but keeps those that it has.
const STARVED_PERCENT: u64 = 35;
const STARVED_ABOVE_MEDIAN: u64 = 25;
/// A weak machine is hot or starved only now and then, and looks well in between. So a node also counts as starved if its
/// [pressure](Load::pressure) has been this high of late, and this far above the relays' median.
const WEAK_PRESSURE: f64 = 60.0;
const WEAK_ABOVE_MEDIAN: f64 = 25.0;
const OF_LATE: Duration = Duration::from_secs(8);
/// What a device is taken to add to the pressure of the relay that it is sent to, until that relay's own figures show it. A
/// return adds about one point, and other nodes choose alike.
const GUEST_PRESSURE: f64 = 3.0;
const SHOWS_AFTER: Duration = Duration::from_secs(2);
/// A whole share of devices counts for this much pressure, so their number decides only between relays that are alike.
const SHARE_PRESSURE: f64 = 10.0;

/// Whether a node with these figures has time for a further catch-up.
pub(crate) fn has_time(busy_percent: u8, starved_percent: u8) -> bool {
    u64::from(busy_percent) < HOT_PERCENT && u64::from(starved_percent) < STARVED_PERCENT
}

/// A device that may be handed on.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct Guest<'a> {
    pub device: DeviceId,
    /// See [`instep_wire::Opening::failed_relays`].
    pub failed_relays: &'a [NodeIndex],
    /// Whether it has to stay, since it [is far](instep_wire::Opening::is_far) and lacks heads.
    pub is_far: bool,
}

#[derive(Debug, Default)]
struct Member {
    load: Load,
    /// When it last reported, or when it should have had its invitation.
    heard_at: Now,
    /// About how many devices have been sent to it and not yet arrived.
    coming: u64,
    /// The running mean of its pressure, and what this node has lately added to that.
    usual_pressure: f64,
    added_pressure: f64,
    hot_since: Option<Now>,
    is_starved: bool,
    /// How many in a thousand of its devices it hands on at each report.
    shedding: u64,
}

impl Member {
    fn takes_devices(&self) -> bool {
        self.hot_since.is_none() && !self.is_starved
    }

    /// How badly it would serve one more device, in a pool where each relay is to have a `share` of them.
    fn burden(&self, share: u64) -> u64 {
        let shares = self.load.devices.saturating_add(self.coming) as f64 / share.max(1) as f64;
        let pressure = self.usual_pressure.max(self.load.pressure()) + self.added_pressure + SHARE_PRESSURE * shares;
        (1000.0 * pressure) as u64
    }

    fn may_be_starting(&self, awaited_until: Now, now: Now) -> bool {
        now < awaited_until && self.load == Load::default()
    }
}

#[derive(Debug)]
pub(crate) struct Pool {
    me: NodeIndex,
    members: BTreeMap<NodeIndex, Member>,
    /// The types that the pool's devices select.
    pub selected: Selection,
    /// This node's last measurement of the space's sessions.
    pub own_bytes_per_s: u64,
    pub own_late_percent: u8,
    /// The relays that are wanted, and how many there should be.
    wanted: Vec<NodeIndex>,
    size: usize,
    cool_since: Option<Now>,
    /// Until when an invited relay is counted on although it has never answered.
    awaited_until: Now,
    resting: BTreeMap<NodeIndex, Now>,
    kept: BTreeMap<DeviceId, Now>,
    /// How many devices each relay is to have.
    share: u64,
    pub line: Line,
}

impl Pool {
    pub fn new(me: NodeIndex) -> Self {
        let (members, own_bytes_per_s, own_late_percent, wanted, size, cool_since, resting, kept, share) =
            Default::default();
        Self {
            me,
            members,
            selected: Selection::from_iter([]),
            own_bytes_per_s,
            own_late_percent,
            wanted,
            size,
            cool_since,
            awaited_until: Now::ZERO,
            resting,
            kept,
            share,
            line: Line::default(),
        }
    }

    /// Whether no relay is wanted, and none is left.
    pub fn is_idle(&self) -> bool {
        self.size == 0
            && self.line.waiters.is_empty()
            && self.members.values().all(|member| member.load.duty == Duty::Owner)
    }

    pub fn own(&self) -> Load {
        self.members.get(&self.me).map(|member| member.load).unwrap_or_default()
    }

    /// Whether this node goes without one for much of the time.
    pub fn lacks_a_processor(&self) -> bool {
        u64::from(self.own().starved_percent) >= STARVED_PERCENT
    }

    pub fn wanted(&self) -> &[NodeIndex] {
        &self.wanted
    }

    /// The owners, and the relays that are wanted.
    fn serving(&self) -> impl Iterator<Item = (NodeIndex, &Member)> {
        let members = self.members.iter().map(|(node, member)| (*node, member));
        members.filter(|(node, member)| member.load.duty == Duty::Owner || self.wanted.contains(node))
    }

    /// A node that has gone quiet is listed as if it had yet to begin, so that relays send it no devices either.
    pub fn roster(&self, now: Now) -> Vec<(NodeIndex, Load)> {
        let is_doubted = |it: &Member| it.load.duty != Duty::Owner && now >= it.heard_at + DOUBT;
        let load = |it: &Member| if is_doubted(it) { Load { duty: Duty::Invited, ..it.load } } else { it.load };
        self.serving().map(|(node, member)| (node, load(member))).collect()
    }

    /// Takes a node's report, this node's own too.
    pub fn hear(&mut self, node: NodeIndex, load: Load, now: Now) {
        let member = self.members.entry(node).or_default();
        let arrived = load.devices.saturating_sub(member.load.devices);
        member.coming = member.coming.saturating_sub(arrived.max(member.coming.div_ceil(8)));
        let elapsed = now.saturating_sub(member.heard_at);
        member.usual_pressure += (load.pressure() - member.usual_pressure) * elapsed.div_duration_f64(OF_LATE).min(1.0);
        member.added_pressure *= 1.0 - elapsed.div_duration_f64(SHOWS_AFTER).min(1.0);
        member.load = load;
        member.heard_at = now;
        self.resting.remove(&node);
    }

    /// On a relay, takes an owner's view of the others.
    pub fn hear_roster(&mut self, roster: &[(NodeIndex, Load)], now: Now) {
        let me = self.me;
        self.members.retain(|node, _| *node == me || roster.iter().any(|(listed, _)| listed == node));
        for (node, load) in roster.iter().filter(|(node, _)| *node != me) {
            self.hear(*node, *load, now);
        }
        self.wanted = roster.iter().filter(|(_, load)| load.duty != Duty::Owner).map(|(node, _)| *node).collect();
        self.divide(now);
    }

    /// A node has declined.
    pub fn rest(&mut self, node: NodeIndex, now: Now) {
        self.members.remove(&node);
        self.resting.insert(node, now + REST);
    }

    /// The link to a node is lost. It gets no devices until it reports again.
    pub fn doubt(&mut self, node: NodeIndex, now: Now) {
        self.members.entry(node).and_modify(|it| it.heard_at = it.heard_at.min(now.saturating_sub(DOUBT)));
        self.divide(now);
    }

    pub fn keep(&mut self, device: DeviceId, now: Now) {
        self.kept.insert(device, now + STAY);
    }

    /// Begins the stay anew for those of the `devices` that are being kept.
    pub fn keep_longer(&mut self, devices: impl Iterator<Item = DeviceId>, now: Now) {
        if !self.kept.is_empty() {
            for device in devices {
                self.kept.entry(device).and_modify(|until| *until = now + STAY);
            }
        }
    }

    /// On an owner, decides which of the `candidates` are wanted. Those come best first, in the same order on each owner.
    pub fn plan(&mut self, config: &Config, candidates: &[NodeIndex], started_at: Now, now: Now) {
        self.kept.retain(|_, until| now < *until);
        self.resting.retain(|_, until| now < *until);
        self.awaited_until = started_at + STARTING;
        let is_silent = |it: &Member| now >= it.heard_at + ANSWER && !it.may_be_starting(self.awaited_until, now);
        let silent = self.members.extract_if(.., |_, it| is_silent(it));
        self.resting.extend(silent.map(|(node, _)| (node, now + REST)));

        let loads = || self.members.values().map(|member| member.load);
        let devices = loads().map(|load| load.devices).fold(0, u64::saturating_add);
        let bytes_per_s = loads().map(|load| load.bytes_per_s).fold(0, u64::saturating_add);
        let owners = loads().filter(|load| load.duty == Duty::Owner && load.devices > 0).count().max(1);
        let relays_for = |thirds: u64| {
            let [devices, bytes_per_s] = [devices, bytes_per_s].map(|figure| figure.saturating_mul(thirds) / 3);
            nodes_needed(devices, bytes_per_s, config).saturating_sub(owners).min(candidates.len())
        };
        let (needed, with_margin) = (relays_for(3), relays_for(5));
        self.size = self.size.max(needed);
        if self.size <= with_margin {
            self.cool_since = None;
        } else if now >= *self.cool_since.get_or_insert(now) + COOLING {
            self.size = with_margin;
        }

        // Those that have begun stay, so that a node which comes back pushes none out.
        self.wanted = candidates.iter().copied().filter(|node| !self.resting.contains_key(node)).collect();
        self.wanted.sort_by_key(|node| self.members.get(node).is_none_or(|it| it.load.duty == Duty::Invited));
        self.wanted.truncate(self.size);
        for node in &self.wanted {
            self.members.entry(*node).or_insert_with(|| Member { heard_at: now + DIAL, ..Member::default() });
        }
        self.divide(now);
    }

    /// An owner's share, in parts of a relay's. It also saves, feeds the relays and answers for them, so the more of
    /// them there are, the less it keeps.
    fn owners_part(&self) -> (u64, u64) {
        (OWNERS as u64, (OWNERS + self.wanted.len()) as u64)
    }

    /// The median of a figure over the nodes that have reported and have one.
    fn median(&self, figure: impl Fn(&Member) -> Option<u8>) -> Option<u64> {
        let heard = self.members.values().filter(|member| member.load != Load::default());
        let mut figures = Vec::from_iter(heard.filter_map(figure));
        figures.sort_unstable();
        figures.get(figures.len().saturating_sub(1) / 2).copied().map(u64::from)
    }

    fn relays_busy_percent(&self) -> Option<u64> {
        self.median(|it| (it.load.duty != Duty::Owner).then_some(it.load.busy_percent))
    }

    /// Whether most of its relays have time for a further catch-up. `None` if it has no relays.
    pub fn have_relays_time(&self) -> Option<bool> {
        Some(self.relays_busy_percent()? < HOT_PERCENT)
    }

    /// Divides the devices among the nodes that are neither hot, starved nor in doubt.
    fn divide(&mut self, now: Now) {
        let hot_from = HOT_PERCENT.max(self.relays_busy_percent().unwrap_or(0) + HOT_ABOVE_MEDIAN);
        let usually_starved = self.median(|it| Some(it.load.starved_percent)).unwrap_or(0);
        let starved_from = STARVED_PERCENT.max(usually_starved + STARVED_ABOVE_MEDIAN);
        let usual = self.median(|it| (it.load.duty != Duty::Owner).then_some(it.usual_pressure as u8)).unwrap_or(0);
        let weak_from = WEAK_PRESSURE.max(usual as f64 + WEAK_ABOVE_MEDIAN);
        for member in self.members.values_mut() {
            let is_weak = member.load.duty != Duty::Owner && member.usual_pressure >= weak_from;
            member.is_starved = is_weak || u64::from(member.load.starved_percent) >= starved_from;
            member.hot_since =
                (u64::from(member.load.busy_percent) >= hot_from).then(|| member.hot_since.unwrap_or(now));
            let has_lasted = member.hot_since.is_some_and(|since| now >= since + HOT_FOR);
            member.shedding = if has_lasted { 5 + 2 * (u64::from(member.load.busy_percent) - hot_from) } else { 0 };
        }
        let (owner, relay) = self.owners_part();
        let is_counted_on = |it: &Member| now < it.heard_at + DOUBT || it.may_be_starting(self.awaited_until, now);
        let cool = self.serving().filter(|(_, it)| it.takes_devices() && is_counted_on(it));
        let parts: u64 = cool.map(|(_, it)| if it.load.duty == Duty::Owner { owner } else { relay }).sum();
        let devices = self.members.values().filter(|it| it.takes_devices()).map(|it| it.load.devices);
        self.share = devices.fold(0, u64::saturating_add).saturating_mul(relay).div_ceil(parts.max(1));
    }

    /// How many devices a node has beyond what it should. A move delays a device's changes, so a relay bears with a few.
    fn excess(&self, member: &Member) -> u64 {
        let (owner, relay) = self.owners_part();
        member.load.devices.saturating_sub(match member.load.duty {
            _ if member.shedding > 0 => member.load.devices.saturating_mul(1000 - member.shedding) / 1000,
            Duty::Owner => self.share.saturating_mul(owner).div_ceil(relay),
            // The share leaves a hot relay's devices out, so it can drop for that alone.
            _ if member.hot_since.is_some() => member.load.devices,
            _ => self.share.saturating_add(self.share / 4 + 1),
        })
    }

    /// How many devices this node should hand on.
    pub fn spare(&self) -> u64 {
        self.members.get(&self.me).map_or(0, |own| self.excess(own))
    }

    /// A device has arrived here. Says whether it should go on to a relay. A hot or starved node passes on all who come, since
    /// a crowd would be over before it began to shed.
    pub fn arrive(&mut self) -> bool {
        self.members.entry(self.me).and_modify(|own| own.load.devices += 1);
        self.spare() > 0 || self.members.get(&self.me).is_some_and(|own| !own.takes_devices())
    }

    /// Takes a device off this node, and names the relay for it. That is the one with the most time to spare. The one with the
    /// fewest devices is often a weak machine that has just shed them.
    ///
    /// A node that `is_swamped` also uses relays that are still filling. Its link then has room for their copies.
    pub fn hand(&mut self, guest: Guest<'_>, is_swamped: bool, now: Now) -> Option<NodeIndex> {
        if guest.is_far || self.kept.contains_key(&guest.device) || guest.failed_relays.len() >= FAILED_RELAYS {
            return None;
        }
        // The share leaves out the devices of a node that is starved or sheds, so it may have no room for them.
        let is_unfit = self.members.get(&self.me).is_some_and(|own| own.is_starved || own.shedding > 0);
        let most = if is_unfit { u64::MAX } else { self.share.saturating_add(self.share / 8) };
        let open = self.serving().filter(|(node, _)| !guest.failed_relays.contains(node)).filter_map(|(node, it)| {
            let Duty::Relay { is_filled, .. } = it.load.duty else { return None };
            let devices = it.load.devices.saturating_add(it.coming);
            let has_room = node != self.me && it.takes_devices() && devices < most && now < it.heard_at + DOUBT;
            (has_room && (is_filled || is_swamped)).then_some((!is_filled, it.burden(self.share), node))
        });
        let (.., node) = open.min()?;
        // The others that have too many choose alike.
        let handing = self.members.values().filter(|member| self.excess(member) > 0).count() as u64;
        self.members.entry(node).and_modify(|member| {
            member.coming += handing.clamp(1, OWNERS as u64);
            member.added_pressure += GUEST_PRESSURE;
        });
        self.members.entry(self.me).and_modify(|own| own.load.devices = own.load.devices.saturating_sub(1));
        Some(node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAY: Duty = Duty::Relay { is_filled: true };

    /// Three owners and six other nodes, each with its view, its devices and how busy it is.
    struct Cluster {
        pools: Vec<Pool>,
        devices: [u64; 9],
        busy_percent: [u8; 9],
        now: Now,
    }

    impl Cluster {
        fn new(devices: [u64; 9]) -> Self {
            Self { pools: (0..9).map(Pool::new).collect(), devices, busy_percent: [0; 9], now: Now::ZERO }
        }

        /// Lets some seconds pass, in which each device takes `each` bytes a second and node 4 declines. Counts the moves.
        fn run(&mut self, seconds: u32, each: u64) -> u64 {
            let mut moves = 0;
            for _ in 0..5 * seconds {
                self.now += Duration::from_millis(200);
                let wanted = self.pools[0].wanted.clone();
                for node in (0..9).filter(|node| *node < 3 || *node != 4 && wanted.contains(node)) {
                    let (devices, busy_percent) = (self.devices[node as usize], self.busy_percent[node as usize]);
                    let duty = if node < 3 { Duty::Owner } else { RELAY };
                    let load = Load { duty, devices, bytes_per_s: devices * each, busy_percent, starved_percent: 0 };
                    for to in &[0, 1, 2, node as usize] {
                        self.pools[*to].hear(node, load, self.now);
                    }
                }
                for pool in &mut self.pools[..3] {
                    pool.plan(&Config::default(), &[3, 4, 5, 6, 7, 8], Now::ZERO, self.now);
                    pool.wanted.contains(&4).then(|| pool.rest(4, self.now));
                }
                let roster = self.pools[0].roster(self.now);
                for pool in &mut self.pools[3..] {
                    pool.hear_roster(&roster, self.now);
                }
                for (node, pool) in self.pools.iter_mut().enumerate() {
                    for _ in 0..pool.spare() {
                        let Some(to) = pool.hand(Guest::default(), false, self.now) else { break };
                        self.devices[node] -= 1;
                        moves += 1;
                        self.devices[to as usize] += 1;
                    }
                }
            }
            moves
        }
    }

    #[test]
    fn three_owners_fill_the_same_relays_evenly_move_each_device_once_and_let_them_go_when_the_space_cools() {
        let mut cluster = Cluster::new([150, 100, 50, 0, 0, 0, 0, 0, 0]);
        let moves = cluster.run(30, 100_000);
        let (owners, relays) = cluster.devices.split_at(3);
        assert!(owners.iter().all(|devices| *devices <= 19), "{owners:?}");
        assert!([0, 2, 3, 4, 5].iter().all(|at| (44..=56).contains(&relays[*at])), "{relays:?}");
        assert_eq!(moves, relays.iter().sum::<u64>());
        cluster.run(9, 0);
        assert_eq!(cluster.pools[0].size, 6);
        cluster.run(5, 0);
        assert!(cluster.pools[..3].iter().all(Pool::is_idle));
    }

    #[test]
    fn a_hot_relay_sheds_devices_but_a_hot_pool_moves_none() {
        let mut cluster = Cluster::new([1000, 1000, 1000, 0, 0, 0, 0, 0, 0]);
        cluster.run(30, 100_000);
        cluster.busy_percent = [95; 9];
        assert_eq!(cluster.run(5, 100_000), 0);
        let before = cluster.devices[5];
        cluster.busy_percent = [50, 50, 50, 50, 50, 95, 50, 50, 50];
        assert_eq!(cluster.run(1, 100_000), 0);
        cluster.run(1, 100_000);
        assert!(cluster.devices[5] < before * 7 / 8, "{:?}", cluster.devices);
    }

    #[test]
    fn a_hot_relay_sheds_to_relays_that_have_their_share_already() {
        let mut pool = Pool::new(3);
        let load = |busy_percent| Load { duty: RELAY, devices: 3, busy_percent, ..Load::default() };
        for (now, relay) in [(Now::ZERO, None), (HOT_FOR, Some(4))] {
            pool.hear(3, load(100), now);
            pool.hear_roster(&[(3, load(100)), (4, load(0)), (5, load(0))], now);
            assert_eq!(pool.hand(Guest::default(), true, now), relay);
        }
    }

    /// Relay 3's view after 30 s of reports. Each gives the devices and the busy percent of relays 3 to 9.
    fn view_after(report: impl Fn(u32) -> [(u64, u8); 7]) -> (Pool, Now) {
        let (mut pool, mut now) = (Pool::new(3), Now::ZERO);
        for number in 0..150 {
            now += Duration::from_millis(200);
            let load = |(devices, busy_percent)| Load { duty: RELAY, devices, busy_percent, ..Load::default() };
            let roster = Vec::from_iter((3..).zip(report(number).map(load)));
            pool.hear(3, roster[0].1, now);
            pool.hear_roster(&roster, now);
        }
        (pool, now)
    }

    /// A machine that is full for two reports in three, but not for the last one.
    fn fitful(number: u32) -> u8 {
        if number % 3 == 2 { 30 } else { 90 }
    }

    #[test]
    fn what_a_hot_relay_sheds_is_spread_over_the_idlest_relays_and_not_the_emptiest() {
        let (mut pool, now) =
            view_after(|at| [(350, 100), (5, fitful(at)), (100, 55), (150, 25), (350, 25), (350, 25), (380, 25)]);
        let mut handed = [0; 10];
        for _ in 0..24 {
            handed[usize::from(pool.hand(Guest::default(), true, now).unwrap())] += 1;
        }
        assert!(handed[..6] == [0; 6] && handed[6..].iter().all(|count| (5..=8).contains(count)), "{handed:?}");
    }

    #[test]
    fn a_weak_relay_passes_arrivals_on_in_its_good_moments_too_unless_all_are_like_it() {
        let (mut pool, _) =
            view_after(|at| std::array::from_fn(|relay| (300, if relay == 0 { fitful(at) } else { 30 })));
        assert!(pool.arrive() && pool.spare() == 0);
        let (mut pool, _) = view_after(|at| [(300, fitful(at)); 7]);
        assert!(!pool.arrive());
    }

    #[test]
    fn a_device_goes_only_where_it_can_be_served() {
        let (mut pool, now, device) = (Pool::new(0), Duration::from_secs(1), Guest::default());
        let load = |duty, devices| Load { duty, devices, ..Load::default() };
        pool.hear(0, load(Duty::Owner, 1000), now);
        pool.hear(3, load(RELAY, 0), now);
        pool.hear(4, load(Duty::Relay { is_filled: false }, 0), now);
        pool.plan(&Config::default(), &[3, 4], Now::ZERO, now);
        assert_eq!([false, true].map(|is_swamped| pool.hand(device, is_swamped, now)), [Some(3), Some(3)]);
        assert_eq!(pool.hand(Guest { failed_relays: &[3], ..device }, false, now), None);
        assert_eq!(pool.hand(Guest { failed_relays: &[3], ..device }, true, now), Some(4));
        assert_eq!(pool.hand(Guest { failed_relays: &[9; FAILED_RELAYS], ..device }, true, now), None);
        pool.doubt(3, now);
        assert_eq!(pool.hand(device, false, now), None);
        pool.keep(device.device, now);
        assert_eq!(pool.hand(device, true, now), None);
    }
}
