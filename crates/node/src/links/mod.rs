//! The connections to the other nodes: dialling, telling a peer from its twin, shipping the log and following theirs.
//!
//! A node follows its [peers](crate::map::Topology::peers), and they follow it. One cursor and one heartbeat serve all the spaces that a pair shares. The links only
//! record who has said what. Whether that counts is for `groups` to say.

mod backfill;
mod follower;
mod handshake;
mod marks;
mod need;
mod overtaking;
mod parts;
mod read_back;
mod rhythm;
mod shipper;
mod stopwatch;
mod streaming;
mod twins;
mod withholding;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use backfill::Backfill;
pub(crate) use follower::{Follower, Read, STALL_REQUEST};
use instep_model::{ClusterMap, NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{ConnId, Cut, Now, Position};
pub(crate) use rhythm::{HEARTBEAT, LINKS_UP, LONG_TICK, LULL, Rhythm, SILENCE, floor};
pub use rhythm::{LAZY_TICK, TICK};
pub(crate) use shipper::{Haste, Shipper, Spared};
pub(crate) use streaming::Budget;
use twins::{Identity, Trust};
pub(crate) use withholding::inventory;

use crate::{
    driver::Config,
    ledger::Ledger,
    log::Log,
    map::{Lane, LaneOf, Placement},
    ready::Ready,
};

/// The end of a peer's log that devices' cursors are likely to lie in: over a minute of a busy space.
const RECENT_BYTES: u64 = 128 << 20;

pub(crate) struct Links {
    pub followers: BTreeMap<LaneOf, Follower>,
    pub shippers: BTreeMap<LaneOf, Shipper>,
    /// The connections of both, and whether this node is the follower.
    conns: BTreeMap<ConnId, (LaneOf, bool)>,
    identities: BTreeMap<NodeIndex, Identity>,
    /// The spaces that wait for a copy.
    pub withheld: BTreeSet<SpaceId>,
    pub changes: LinkChanges,
    /// Connections that have ended, for the other parts to forget.
    pub ended: Vec<(ConnId, LaneOf)>,
    pub rhythm: Rhythm,
    dials: u64,
    /// The map that the node was started with.
    pub cluster_file: ClusterMap,
    copy_bytes_per_s: u64,
    /// With more than this left to bring, a stream is far behind.
    pub far_behind_bytes: u64,
}

/// What has become of the links. The groups have to hear of it before any further frame.
#[derive(Default)]
pub(crate) struct LinkChanges {
    /// Whether any has begun or ended, or has come to count.
    pub is_any: bool,
    /// The streams from peers that have ended.
    pub lost: Vec<LaneOf>,
}

impl Links {
    pub fn new(config: &Config, ledger: &Ledger) -> Self {
        Self {
            followers: BTreeMap::new(),
            shippers: BTreeMap::new(),
            conns: BTreeMap::new(),
            identities: BTreeMap::new(),
            withheld: BTreeSet::new(),
            changes: LinkChanges::default(),
            ended: Vec::new(),
            rhythm: Rhythm::of(&ledger.layout),
            dials: 0,
            cluster_file: config.map.clone(),
            copy_bytes_per_s: config.copy_bytes_per_s,
            far_behind_bytes: config.far_behind_bytes,
        }
    }

    /// Sets up the lanes anew, but for those from the `undisturbed` peers. No other link may be open.
    pub fn restart(&mut self, log: &Log, ledger: &Ledger, undisturbed: &BTreeSet<NodeIndex>, now: Now) {
        assert!(self.conns.values().all(|((peer, _), _)| undisturbed.contains(peer)), "a link outlives its lane");
        // A guess at the layout is also one at the peers.
        let peers = if ledger.confirmed { Vec::from_iter(ledger.peers()) } else { ledger.other_nodes().collect() };
        let mut earlier = std::mem::take(&mut self.followers);
        for peer in peers {
            let away_since = earlier.get(&(peer, Lane::Kept)).map_or(now, |it| it.away_since);
            for lane in ledger.topology().lanes(peer) {
                let kept = earlier.remove(&(peer, lane)).filter(|_| undisturbed.contains(&peer));
                let new = || Follower { away_since, ..Follower::new(log, ledger, peer, lane, now) };
                self.followers.insert((peer, lane), kept.unwrap_or_else(new));
            }
        }
        self.rhythm = Rhythm::of(&ledger.layout);
    }

    /// The links on which each peer follows this node, whatever moves.
    pub fn kept_shippers(&self) -> impl Iterator<Item = (NodeIndex, ConnId)> {
        self.shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept).map(|((peer, _), it)| (*peer, it.conn))
    }

    /// The streams on which this node gets a space from its co-owners.
    pub fn sources(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Follower> {
        place.co_owners(me).filter_map(move |peer| self.followers.get(&(peer, place.lane(me, peer)?)))
    }

    pub fn all_sinks(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Shipper> {
        let all = place.co_owners(me).filter_map(move |peer| self.shippers.get(&(peer, place.lane(peer, me)?)));
        all.filter(|shipper| shipper.is_counted() && !shipper.need.withheld.contains(&place.space))
    }

    /// The links on which to ask for content of a space.
    pub fn holders(&self, place: &Placement) -> impl Iterator<Item = ConnId> {
        place.holders().filter_map(|peer| self.link_to(peer))
    }

    /// The link on which to ask one peer.
    pub fn link_to(&self, peer: NodeIndex) -> Option<ConnId> {
        self.followers.get(&(peer, Lane::Kept))?.conn()
    }

    pub fn is_linked(&self, peer: NodeIndex) -> bool {
        self.followers.get(&(peer, Lane::Kept)).is_some_and(|follower| follower.conn().is_some())
    }

    /// Whether no co-owner has been heard for a while. A link that is only being made again does not count as that.
    pub fn is_cut_off(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        let heard = |follower: &Follower| follower.link.as_ref().map_or(follower.away_since, |link| link.heard);
        self.sources(ledger.me(), place).all(|follower| now >= heard(follower) + follower.rhythm.lull())
    }

    /// Where each owner would go on from, for a device that has the space as far as `offset` in this log.
    pub fn cut(&self, ledger: &Ledger, space: SpaceId, offset: Offset) -> Cut {
        let place = ledger.place(space);
        let others = self.sources(ledger.me(), &place).filter_map(|follower| follower.marks.at(offset));
        Cut(std::iter::once(ledger.position(offset)).chain(others).collect())
    }

    /// Whether some peer's log is being read far from its end.
    pub fn is_far_behind(&self) -> bool {
        self.followers.values().any(|follower| follower.link.is_some() && follower.behind_bytes() > RECENT_BYTES)
    }

    /// How far the log before `offset` covers each peer's.
    pub fn covers(&self, offset: Offset) -> impl Iterator<Item = Position> {
        let kept = self.followers.values().filter(|it| it.lane == Lane::Kept && it.withheld.is_empty());
        kept.filter_map(move |follower| follower.marks.at(offset))
    }

    /// How far this node has each peer's log, with nothing missing.
    pub fn whole_positions(&self) -> Vec<Position> {
        let kept = self.followers.values().filter(|follower| follower.lane == Lane::Kept);
        kept.filter_map(|follower| follower.whole).collect()
    }

    /// Notes that a frame has come on a link, and tells its lane and whether this node is the follower.
    pub fn heard(&mut self, conn: ConnId, now: Now) -> Option<(LaneOf, bool)> {
        let (lane, following) = *self.conns.get(&conn)?;
        *match following {
            true => &mut self.followers.get_mut(&lane)?.link.as_mut()?.heard,
            false => &mut self.shippers.get_mut(&lane)?.heard,
        } = now;
        Some((lane, following))
    }

    /// For how long the peer has been out of reach.
    pub fn absence(&self, peer: NodeIndex, now: Now) -> Duration {
        let away = self.followers.get(&(peer, Lane::Kept)).filter(|follower| follower.conn().is_none());
        away.map_or(Duration::ZERO, |follower| now.saturating_sub(follower.away_since))
    }

    pub fn close(&mut self, ready: &mut Ready, conn: ConnId, now: Now) {
        ready.close(conn);
        self.closed(conn, now);
    }

    pub fn close_all_but(&mut self, ready: &mut Ready, undisturbed: &BTreeSet<NodeIndex>, now: Now) {
        let others = self.conns.iter().filter(|(_, ((peer, _), _))| !undisturbed.contains(peer));
        for conn in Vec::from_iter(others.map(|(conn, _)| *conn)) {
            self.close(ready, conn, now);
        }
    }

    /// Forgets a link. Its acknowledgements go with it, so none from a peer's earlier boot can count.
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        let Some((lane, following)) = self.conns.remove(&conn) else { return };
        self.ended.push((conn, lane));
        self.changes.is_any = true;
        if !following {
            self.shippers.remove(&lane);
        } else if let Some(follower) = self.followers.get_mut(&lane) {
            if follower.link.take().is_some_and(|link| link.boot.is_some()) {
                follower.away_since = now;
            }
            follower.dial_at = now + follower.redial;
            follower.redial = follower.longest_redial.min(follower.redial * 2);
            self.changes.lost.push(lane);
        }
    }

    /// Closes silent links, and dials.
    pub fn keep_time(&mut self, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let following = self.followers.values().filter_map(|follower| {
            follower.link.as_ref().map(|link| (link.conn, link.heard + follower.rhythm.silence()))
        });
        let shipping = self.shippers.values().map(|shipper| (shipper.conn, shipper.heard + shipper.rhythm.silence()));
        let silent: Vec<_> = following.chain(shipping).filter(|(_, until)| now >= *until).collect();
        for (conn, _) in silent {
            self.close(ready, conn, now);
        }
        self.end_doubts(ready, now);
        self.dial(ledger, ready, now);
    }

    /// When a dial, a retry or a shipment is next due, if the last turn was at `now`.
    pub fn next_wake(&self, now: Now) -> Option<Now> {
        let followers = self.followers.values().filter_map(|follower| follower.next_wake(now));
        followers.chain(self.shippers.values().filter_map(|shipper| shipper.next_wake(now))).min()
    }
}
