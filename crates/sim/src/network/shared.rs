//! Links that connections share: a site's uplink and radios, and capped links between machines.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::Now;
use rand::Rng;

use crate::{Host, World, ms};

/// One direction of a link that connections share, with a drop-tail queue.
#[derive(Debug, Clone, Copy)]
pub struct SharedLink {
    /// The rate, headers included.
    pub bits_per_second: u64,
    /// The delay of an idle link.
    pub delay: Duration,
    /// A packet that would wait for longer is dropped.
    pub queue: Duration,
    /// The share of packets that are lost besides.
    pub loss: f64,
}

impl SharedLink {
    /// A link that loses only what its queue has no room for.
    pub fn new(megabits: f64, delay: Duration, queue: Duration) -> Self {
        Self { bits_per_second: (megabits * 1e6) as u64, delay, queue, loss: 0.0 }
    }

    pub(crate) fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(8.0 * bytes as f64 / self.bits_per_second as f64)
    }
}

/// A site's way to everything else.
#[derive(Debug, Clone, Copy)]
pub struct Uplink {
    /// Towards the site.
    pub down: SharedLink,
    /// Away from it.
    pub up: SharedLink,
}

impl Uplink {
    /// One with these rates, a round trip of 40 ms, and this queue each way.
    pub fn new(megabits_down: f64, megabits_up: f64, queue: Duration) -> Self {
        Self { down: SharedLink::new(megabits_down, ms(20), queue), up: SharedLink::new(megabits_up, ms(20), queue) }
    }
}

/// What one direction of a shared link has done so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Carried {
    /// The bytes that got through, with the headers of their packets.
    pub bytes: usize,
    /// The packets that got through.
    pub packets: usize,
    /// The packets that did not.
    pub dropped: usize,
}

/// A place whose machines share an uplink. Nobody outside can call them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site(usize);

impl Site {
    /// The one that nodes see for all its machines.
    pub(super) fn address(self) -> std::net::IpAddr {
        std::net::Ipv4Addr::from_bits(self.0 as u32).into()
    }
}

/// A radio that some of a site's devices share.
#[derive(Debug, Clone, Copy)]
pub struct Radio(BothWays);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct HopId(usize);

#[derive(Debug, Clone, Copy)]
struct BothWays {
    down: HopId,
    up: HopId,
}

struct Hop {
    link: SharedLink,
    busy_until: Now,
    carried: Carried,
}

struct Place {
    uplink: BothWays,
    is_cut: bool,
}

#[derive(Default)]
pub(super) struct SharedLinks {
    hops: Vec<Hop>,
    places: Vec<Place>,
    sites: BTreeMap<Host, Site>,
    radios: BTreeMap<Host, Radio>,
    caps: BTreeMap<(Host, Host), HopId>,
}

/// The shared links from one machine to another, in order, with a place for each that there can be.
pub(super) type Route = [Option<HopId>; 5];

impl SharedLinks {
    fn add(&mut self, link: SharedLink) -> HopId {
        self.hops.push(Hop { link, busy_until: Now::ZERO, carried: Carried::default() });
        HopId(self.hops.len() - 1)
    }

    /// The places that a packet leaves and enters.
    fn crossed(&self, from: Host, to: Host) -> [Option<&Place>; 2] {
        let sites = [from, to].map(|host| self.sites.get(&host));
        sites.map(|site| site.filter(|_| sites[0] != sites[1]).map(|site| &self.places[site.0]))
    }

    pub(super) fn route(&self, from: Host, to: Host) -> Route {
        let [left, entered] = self.crossed(from, to);
        [
            self.radios.get(&from).map(|radio| radio.0.up),
            left.map(|place| place.uplink.up),
            self.caps.get(&(from, to)).copied(),
            entered.map(|place| place.uplink.down),
            self.radios.get(&to).map(|radio| radio.0.down),
        ]
    }

    pub(super) fn is_cut(&self, from: Host, to: Host) -> bool {
        self.crossed(from, to).into_iter().flatten().any(|place| place.is_cut)
    }

    pub(super) fn may_call(&self, from: Host, to: Host) -> bool {
        self.crossed(from, to)[1].is_none()
    }

    /// What the shared links add to the way of a packet that is sent now, and takes no time to send.
    pub(super) fn delay(&self, from: Host, to: Host, now: Now) -> Duration {
        let hops = self.route(from, to).into_iter().flatten().map(|hop| &self.hops[hop.0]);
        hops.map(|hop| hop.link.delay + hop.busy_until.saturating_sub(now)).sum()
    }

    /// When a packet comes out at the other end, unless it is lost.
    pub(super) fn carry(&mut self, hop: HopId, bytes: usize, now: Now, random: &mut impl Rng) -> Option<Now> {
        let Hop { link, busy_until, carried } = &mut self.hops[hop.0];
        if *busy_until > now + link.queue || link.loss > 0.0 && random.random_bool(link.loss) {
            carried.dropped += 1;
            return None;
        }
        *busy_until = now.max(*busy_until) + link.time_for(bytes);
        carried.bytes += bytes;
        carried.packets += 1;
        Some(*busy_until + link.delay)
    }
}

impl World {
    /// Makes a site, with no machines yet.
    pub fn add_site(&mut self, uplink: Uplink) -> Site {
        let shared = &mut self.network.shared;
        let uplink = BothWays { down: shared.add(uplink.down), up: shared.add(uplink.up) };
        shared.places.push(Place { uplink, is_cut: false });
        Site(shared.places.len() - 1)
    }

    /// Changes a site's uplink.
    pub fn set_uplink(&mut self, site: Site, uplink: Uplink) {
        let shared = &mut self.network.shared;
        let BothWays { down, up } = shared.places[site.0].uplink;
        shared.hops[down.0].link = uplink.down;
        shared.hops[up.0].link = uplink.up;
    }

    /// Silences a site's uplink, or brings it back. The site's own network goes on.
    pub fn set_uplink_cut(&mut self, site: Site, is_cut: bool) {
        self.trace(self.operator(), format_args!("UPLINK of {site:?} CUT {is_cut}"));
        if std::mem::replace(&mut self.network.shared.places[site.0].is_cut, is_cut) && !is_cut {
            self.retransmit();
        }
    }

    /// Every site.
    pub fn sites(&self) -> Vec<Site> {
        (0..self.network.shared.places.len()).map(Site).collect()
    }

    /// Where a machine is.
    pub fn site_of(&self, host: impl Into<Host>) -> Option<Site> {
        self.network.shared.sites.get(&host.into()).copied()
    }

    /// Takes a machine to a site, or away from all. Its connections fall silent, and nobody tells it. At a site its own
    /// [`Link`](crate::Link) is its way to the site's network.
    pub fn move_to(&mut self, host: impl Into<Host>, site: Option<Site>) {
        let host = host.into();
        self.trace(host, format_args!("MOVES to {site:?}"));
        self.change_address(host);
        let shared = &mut self.network.shared;
        shared.radios.remove(&host);
        shared.sites.remove(&host);
        shared.sites.extend(site.map(|site| (host, site)));
    }

    /// Makes a radio with this rate each way.
    pub fn add_radio(&mut self, megabits: f64) -> Radio {
        let (shared, link) = (&mut self.network.shared, SharedLink::new(megabits, ms(1), ms(30)));
        Radio(BothWays { down: shared.add(link), up: shared.add(link) })
    }

    /// Has a machine share a radio, until it moves.
    pub fn use_radio(&mut self, host: impl Into<Host>, radio: Radio) {
        self.network.shared.radios.insert(host.into(), radio);
    }

    /// Has all connections from one machine to another share a link, or changes that link.
    pub fn cap_link(&mut self, from: impl Into<Host>, to: impl Into<Host>, link: SharedLink) {
        let (shared, ends) = (&mut self.network.shared, (from.into(), to.into()));
        match shared.caps.get(&ends) {
            Some(hop) => shared.hops[hop.0].link = link,
            None => {
                let hop = shared.add(link);
                shared.caps.insert(ends, hop);
            }
        }
    }

    /// Gives each direction between each two nodes such a link.
    pub fn cap_links_between_nodes(&mut self, link: SharedLink) {
        for from in self.nodes.clone() {
            for to in self.nodes.clone().into_iter().filter(|to| *to != from) {
                self.cap_link(from, to, link);
            }
        }
    }

    /// What a site's uplink has carried towards it.
    pub fn carried_down(&self, site: Site) -> Carried {
        let shared = &self.network.shared;
        shared.hops[shared.places[site.0].uplink.down.0].carried
    }

    /// What it has carried away.
    pub fn carried_up(&self, site: Site) -> Carried {
        let shared = &self.network.shared;
        shared.hops[shared.places[site.0].uplink.up.0].carried
    }

    /// What the link of [`World::cap_link`] has carried.
    pub fn carried_between(&self, from: Host, to: Host) -> Carried {
        let shared = &self.network.shared;
        shared.caps.get(&(from, to)).map(|hop| shared.hops[hop.0].carried).unwrap_or_default()
    }
}
