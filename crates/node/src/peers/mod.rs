//! The links to the other nodes, and what they prove: who has acknowledged what, and who has answered since when.
//!
//! Every node follows every other. One cursor and one heartbeat serve all the spaces that a pair shares.

mod backfill;
mod follower;
mod handshake;
mod marks;
mod need;
mod pace;
mod parts;
mod read_back;
mod refill;
mod shipper;
mod standby;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use backfill::Backfill;
pub(crate) use follower::{Absorbed, Follower, STALL_REQUEST};
use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{ConnId, Cut, Now, Position};
use pace::Pace;
use shipper::Shipper;
use standby::Standby;

use crate::{
    Output,
    layout::{Lane, Placement},
    message::{Batch, Message, Pong},
    share::{STARTING_TURN_CHANGES, TURN_CHANGES, fair_share},
    shared::Shared,
    standing::Standing,
};

/// How often a follower pings, if nothing else makes it.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(250);
/// A peer that is silent for this long is not counted on, and devices are told to try another node.
const LULL: Duration = Duration::from_secs(1);
/// A link that is silent for this long is closed. Nothing waits for that: the first answer from either peer serves.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);
/// How long a starting node with no sign of loss waits for a peer that it cannot reach.
const START_WAIT: Duration = Duration::from_secs(2);

/// Names one stream in either direction.
pub(crate) type LaneOf = (NodeIndex, Lane);

/// A ticket for a barrier or a membership check: the number of a `Ping` that is not yet sent.
pub(crate) type Round = u64;

pub(crate) struct Peers {
    pub followers: BTreeMap<LaneOf, Follower>,
    pub shippers: BTreeMap<LaneOf, Shipper>,
    /// The connections of both, and whether this node is the follower.
    conns: BTreeMap<ConnId, (LaneOf, bool)>,
    /// Connections that have ended, for the other parts to forget.
    pub ended: Vec<(ConnId, LaneOf)>,
    pub standing: Standing,
    /// What the followers have done in this turn.
    pub absorbed: Absorbed,
    /// The lanes read to the end in this boot and at this stage.
    pub read: BTreeSet<LaneOf>,
    /// The peers read on all lanes of some stage since the start, and so since any loss of the disk.
    read_since_start: BTreeSet<NodeIndex>,
    /// Whether a loss has been suspected since the start. Recovering from it makes up for every earlier boot.
    suspects_loss: bool,
    /// Whether a stream of this boot has gone on from where a peer stood in an earlier one.
    has_resumed_stream: bool,
    /// Peers neither read nor given up on since the start. One of them may know that this disk was rewound.
    starting: BTreeSet<NodeIndex>,
    started: Now,
    /// Peers that have the same guess at the layout, and nothing better.
    guessing: BTreeSet<NodeIndex>,
    /// The peers seen at a stage without this node.
    pub departure_known_to: BTreeSet<NodeIndex>,
    pinged: Round,
    pub pace: Pace,
    standby: Standby,
    heartbeat_at: Now,
    dials: u64,
}

impl Peers {
    pub fn new(shared: &Shared) -> Self {
        let mut peers = Self {
            followers: BTreeMap::new(),
            shippers: BTreeMap::new(),
            conns: BTreeMap::new(),
            ended: Vec::new(),
            standing: Standing::default(),
            absorbed: Absorbed::default(),
            read: BTreeSet::new(),
            read_since_start: BTreeSet::new(),
            suspects_loss: false,
            has_resumed_stream: false,
            departure_known_to: BTreeSet::new(),
            starting: shared.ledger.peers().collect(),
            started: shared.now,
            guessing: BTreeSet::new(),
            pinged: 0,
            pace: Pace::new(shared.config.stream_after),
            standby: Standby::default(),
            heartbeat_at: shared.now,
            dials: 0,
        };
        peers.restart(shared);
        peers
    }

    /// Sets up the lanes of a new stage. No link may be open.
    pub fn restart(&mut self, shared: &Shared) {
        let lanes = || [Some(Lane::Kept), shared.ledger.layout.extra_lane()].into_iter().flatten();
        let peers: BTreeSet<_> = shared.ledger.peers().filter(|_| !shared.ledger.is_removed()).collect();
        let all = peers.iter().flat_map(|peer| lanes().map(move |lane| (*peer, lane)));
        self.followers = all.map(|(peer, lane)| ((peer, lane), Follower::new(shared, peer, lane))).collect();
        self.starting.retain(|peer| peers.contains(peer));
        self.read.clear();
        self.departure_known_to.clear();
        self.absorbed.reads.clear();
        self.standing.sealed_reads.clear();
        self.standing.lossy_reads.clear();
        self.update_standing(shared);
    }

    pub fn update_standing(&mut self, shared: &Shared) {
        self.standing.awaited = self.starting.union(&shared.ledger.owed).copied().collect();
        self.standing.lossy = shared.ledger.lossy;
    }

    fn has_read(&self, peer: NodeIndex) -> bool {
        let mut lanes = self.followers.keys().filter(|(of, lane)| *of == peer && *lane != Lane::Copy);
        lanes.all(|lane| self.read.contains(lane))
    }

    /// Marks the node as recovering, durably, until it has read every peer since it started.
    pub fn suspect_loss(&mut self, shared: &mut Shared) {
        let unread: Vec<_> = shared.ledger.peers().filter(|peer| !self.read_since_start.contains(peer)).collect();
        if unread.iter().any(|peer| !shared.ledger.owed.contains(peer)) {
            tracing::warn!(awaited = ?unread, "changes may be missing here; recovering them from the peers");
        }
        shared.ledger.owed.extend(unread);
        // That peer may have passed a hole which this disk does not remember, so its cursor in this boot is no better.
        if std::mem::take(&mut self.has_resumed_stream) {
            self.close_all(shared);
            shared.ledger.boots.renew(shared.log.end());
        }
        shared.ledger.doubt_earlier_boots();
        (shared.ledger.lossy, self.suspects_loss) = (true, true);
        shared.ledger.review_loss();
        shared.save_ledger();
        self.update_standing(shared);
    }

    pub fn is_clear(&self, shared: &Shared, place: &Placement) -> bool {
        shared.ledger.confirmed && self.standing.is_clear(shared.me(), place)
    }

    /// The streams on which this node gets a space from its co-owners.
    pub fn sources(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Follower> {
        place.co_owners(me).filter_map(move |peer| self.followers.get(&(peer, place.lane(me, peer)?)))
    }

    /// The streams on which the co-owners get a space from this node.
    pub fn sinks(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Shipper> {
        place.co_owners(me).filter_map(move |peer| self.shippers.get(&(peer, place.lane(peer, me)?)))
    }

    /// The links on which to ask for content of a space.
    pub fn holders(&self, place: &Placement) -> impl Iterator<Item = ConnId> {
        place.holders().filter_map(|peer| self.followers.get(&(peer, Lane::Kept))?.conn())
    }

    pub fn reaches_all_holders(&self, place: &Placement) -> bool {
        self.holders(place).count() + 1 >= place.holders().count()
    }

    /// When the `Ping` that somebody is waiting for may go.
    pub fn ping_at(&self) -> Option<Now> {
        let is_wanted = !self.standby.wanted.is_empty() || self.followers.values().any(|follower| follower.wants_ping);
        is_wanted.then(|| self.pace.next_round())
    }

    /// Has the space's co-owners pinged, mostly at the end of this turn. All who ask until then share the `Ping`.
    pub fn begin_round(&mut self, me: NodeIndex, place: &Placement) -> Round {
        for lane in place.co_owners(me).filter_map(|peer| Some((peer, place.lane(me, peer)?))) {
            self.followers.entry(lane).and_modify(|follower| follower.wants_ping = true);
        }
        self.pinged + 1
    }

    /// [`Peers::begin_round`] for an offer, which may leave one co-owner standing by.
    pub fn begin_saving_round(&mut self, space: SpaceId) -> Round {
        self.standby.wanted.insert(space);
        self.pinged + 1
    }

    /// The last round in which the own log has been brought to hold all that two clear owners had logged.
    pub fn passed_round(&self, shared: &Shared, place: &Placement) -> Round {
        let answer = |follower: &Follower| {
            let pong = follower.pong.as_ref()?;
            pong.standing.is_clear(follower.peer, place).then_some(pong.number)
        };
        let best = self.sources(shared.me(), place).filter_map(answer).max();
        best.filter(|_| self.is_clear(shared, place)).unwrap_or(0)
    }

    /// Whether a round begun now can be expected to pass.
    pub fn has_quorum(&self, shared: &Shared, place: &Placement) -> bool {
        self.is_clear(shared, place) && self.sources(shared.me(), place).any(|it| it.can_answer(shared.now, place))
    }

    /// Whether this node has to read much of a co-owner's log first: after a start, a loss of data or a long absence.
    pub fn awaits_co_owner(&self, shared: &Shared, place: &Placement) -> bool {
        place.owners().iter().any(|owner| self.standing.awaited.contains(owner))
            || self.sources(shared.me(), place).any(Follower::is_catching_up) && !self.has_quorum(shared, place)
    }

    /// Whether no co-owner has been heard for a while. A link that is only being made again does not count as that.
    pub fn is_cut_off(&self, shared: &Shared, place: &Placement) -> bool {
        let heard = |follower: &Follower| follower.link.as_ref().map_or(follower.away_since, |link| link.heard);
        self.sources(shared.me(), place).all(|follower| shared.now >= heard(follower) + LULL)
    }

    /// Whether a co-owner is there to acknowledge changes of the space.
    pub fn has_sink(&self, shared: &Shared, place: &Placement) -> bool {
        self.sinks(shared.me(), place).any(|shipper| shared.now < shipper.heard + LULL)
    }

    /// How far the records of a space are saved: durable here, and acknowledged by a co-owner on its current link.
    pub fn frontier(&self, me: NodeIndex, synced: Offset, place: &Placement) -> Offset {
        match place.is_owner(me) {
            true if place.has_moved() && !self.is_old_quorum_sealed(me, place) => 0,
            true => self.sinks(me, place).map(|shipper| shipper.acked.min(synced)).max().unwrap_or(0),
            false if place.is_gained_by(me) => synced,
            false => 0,
        }
    }

    /// Whether two old owners are known to have sealed. Until then the others could still pass a barrier under the old
    /// map, which would miss a change saved under the new one.
    fn is_old_quorum_sealed(&self, me: NodeIndex, place: &Placement) -> bool {
        let has_sealed = |old: &&NodeIndex| {
            **old == me
                || self.shippers.contains_key(&(**old, Lane::Kept))
                || self.standing.sealed_reads.iter().any(|(peer, _)| peer == *old)
        };
        place.old.iter().filter(has_sealed).count() >= crate::standing::QUORUM
    }

    /// Where each owner would go on from, for a device that has the space as far as `offset` in this log.
    pub fn cut(&self, shared: &Shared, space: SpaceId, offset: Offset) -> Cut {
        let place = shared.peek_place(space);
        let others = self.sources(shared.me(), &place).filter_map(|follower| follower.marks.at(offset));
        Cut(std::iter::once(shared.position(offset)).chain(others).collect())
    }

    /// How far the log before `offset` covers each peer's.
    fn covers(&self, offset: Offset) -> impl Iterator<Item = Position> {
        let kept = self.followers.values().filter(|follower| follower.lane == Lane::Kept);
        kept.filter_map(move |follower| follower.marks.at(offset))
    }

    /// How far this node has each peer's log, with nothing missing.
    fn whole_positions(&self) -> Vec<Position> {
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

    /// Takes a `Ping` from the follower on `lane`.
    pub fn pinged(&mut self, shared: &Shared, lane: LaneOf, number: u64, absorbed: Vec<Position>) {
        self.pace.peer_began_round(shared.now);
        let Some(after) = self.shippers.get(&lane).map(|shipper| shipper.limit(shared)) else { return };
        let covers = match lane.1 {
            Lane::Copy => self.covers(after).chain([shared.position(after)]).collect(),
            _ if refill::all_share_all(shared) => self.covers(after).collect(),
            _ => Vec::new(),
        };
        let pong = Pong { number, standing: self.standing.clone(), covers };
        self.shippers.entry(lane).and_modify(|shipper| shipper.pinged(after, pong, absorbed));
    }

    /// Logs what the peers have shipped, and acknowledges what has become durable.
    pub fn take_in(&mut self, shared: &mut Shared) {
        let latest = self.whole_positions();
        let covered = |shared: &Shared, batch: &Batch| {
            batch.origin.is_some_and(|origin| {
                latest.iter().any(|has| has.boot == origin.boot && has.offset >= origin.offset)
                    && shared.peek_place(batch.space).lane(shared.me(), origin.node) == Some(Lane::Kept)
            })
        };
        let waiting = self.followers.values().map(Follower::waiting_changes);
        let least = if self.standing.awaited.is_empty() { 0 } else { STARTING_TURN_CHANGES };
        let share = fair_share(shared.allowance.max(least), waiting).max(TURN_CHANGES);
        for (lane, follower) in &mut self.followers {
            // Holding back only a peer that is not there to acknowledge bounds memory, and cannot deadlock.
            let crowded = shared.has_too_much_unsaved() && !self.shippers.contains_key(lane);
            if !crowded && !shared.log.store.is_backlogged() {
                follower.absorb(shared, share, &covered, &mut self.absorbed);
            }
            follower.look_ahead(shared, &covered);
            follower.acknowledge(shared, &mut self.absorbed);
        }
        for (third, source) in self.absorbed.news.drain(..) {
            let follower = self.followers.get_mut(&(third, Lane::Kept));
            follower.filter(|it| !it.news.contains(&source)).into_iter().for_each(|it| it.news.push(source));
        }
        let owed = shared.ledger.owed.len();
        for (peer, lane, pong) in std::mem::take(&mut self.absorbed.reads) {
            self.note_read(shared, (peer, lane), pong);
        }
        // A node that has reported itself recovered should not be found recovering again after a restart.
        if shared.ledger.owed.len() < owed
            && let Err(error) = shared.try_save_ledger()
        {
            tracing::warn!(%error, "cannot yet record the progress of the recovery");
        }
    }

    fn note_read(&mut self, shared: &mut Shared, lane: LaneOf, pong: Pong) {
        let (layout, peer) = (&shared.ledger.layout, lane.0);
        let is_old = |node: &NodeIndex| layout.origin().node(*node).is_some();
        if layout.is_sealed()
            && !pong.standing.awaited.iter().any(is_old)
            && !self.standing.sealed_reads.contains(&lane)
        {
            self.standing.sealed_reads.push(lane);
            self.standing.lossy_reads.extend((pong.standing.lossy && is_old(&peer)).then_some(peer));
        }
        if lane.1 == Lane::Copy {
            shared.ledger.copied.insert(peer, pong.covers);
        } else {
            self.inherit_cursor(shared, peer, &pong.covers);
        }
        if self.read.insert(lane) && self.has_read(peer) {
            self.read_since_start.insert(peer);
            self.starting.remove(&peer);
            shared.ledger.owed.remove(&peer);
            shared.ledger.review_loss();
            self.update_standing(shared);
        }
    }

    /// Ships what has been logged, and sends the turn's `Ping`. It is in a `hurry` if a reader waits for all of the log.
    pub fn send_out(&mut self, shared: &mut Shared, hurry: bool) {
        let (spared, mut failed) = (self.watch_rounds(shared), Vec::new());
        for shipper in self.shippers.values_mut() {
            if let Err(error) = shipper.pump(shared, &self.followers, &spared, hurry) {
                tracing::error!(peer = shipper.need.follower, %error, "cannot read the log to ship it");
                failed.push(shipper.conn);
            }
        }
        failed.into_iter().for_each(|conn| self.close(shared, conn));

        let heartbeat = shared.now >= self.heartbeat_at;
        if heartbeat || self.ping_at().is_some_and(|at| at <= shared.now) {
            self.pinged += 1;
            self.pace.round_began(shared.now);
            self.choose_co_owners(shared);
            self.ping(shared, heartbeat);
        }
        if heartbeat {
            self.heartbeat_at = shared.now + HEARTBEAT;
        }
    }

    /// Pings the peers that somebody waits for, or with the `heartbeat` all.
    fn ping(&mut self, shared: &mut Shared, heartbeat: bool) {
        let due = self
            .followers
            .iter_mut()
            .filter_map(|(lane, follower)| (std::mem::take(&mut follower.wants_ping) || heartbeat).then_some(*lane));
        let (due, all): (Vec<_>, _) = (due.collect(), heartbeat.then(|| self.whole_positions()));
        due.into_iter().for_each(|lane| self.ping_one(shared, lane, all.clone()));
    }

    /// The peer is told how far this node has `all` logs, or else those that it could pass on, so that its `Pong` need
    /// not come behind a second copy of those.
    fn ping_one(&mut self, shared: &mut Shared, lane: LaneOf, all: Option<Vec<Position>>) {
        let Some(follower) = self.followers.get_mut(&lane) else { return };
        let Some(conn) = follower.conn() else { return };
        follower.pongs.asked(self.pinged, shared.now);
        let news = std::mem::take(&mut follower.news);
        let latest = |source: &NodeIndex| self.followers.get(&(*source, Lane::Kept))?.whole;
        let absorbed = all.unwrap_or_else(|| news.iter().filter_map(latest).collect());
        shared.send(conn, &Message::Ping { number: self.pinged, synced: shared.log.synced(), absorbed });
    }

    /// Closes silent links, dials, and stops waiting for peers that are not coming.
    pub fn keep_time(&mut self, shared: &mut Shared) {
        let following = self.followers.values().filter_map(|follower| follower.link.as_ref());
        let links = following.map(|link| (link.conn, link.heard));
        let links = links.chain(self.shippers.values().map(|shipper| (shipper.conn, shipper.heard)));
        let silent: Vec<_> = links.filter(|(_, heard)| shared.now >= *heard + SILENCE).collect();
        silent.into_iter().for_each(|(conn, _)| self.close(shared, conn));
        self.dial(shared);
        if !self.starting.is_empty() && shared.now >= self.started + START_WAIT {
            let is_linked = |follower: &Follower| follower.conn().is_some();
            self.starting.retain(|peer| self.followers.get(&(*peer, Lane::Kept)).is_some_and(is_linked));
            self.update_standing(shared);
        }
    }

    /// When the next turn is due, if the last was at `now`.
    pub fn next_wake(&self, now: Now) -> Now {
        let followers = self.followers.values().filter_map(|follower| follower.next_wake(now));
        let shippers = self.shippers.values().filter_map(|shipper| shipper.next_wake(now));
        followers
            .chain(shippers)
            .chain(self.ping_at())
            .chain(self.standby.next_wake())
            .fold(self.heartbeat_at, Now::min)
    }

    /// For how long the peer has been out of reach.
    pub fn absence(&self, peer: NodeIndex, now: Now) -> Duration {
        let away = self.followers.get(&(peer, Lane::Kept)).filter(|follower| follower.conn().is_none());
        away.map_or(Duration::ZERO, |follower| now.saturating_sub(follower.away_since))
    }

    pub fn close(&mut self, shared: &mut Shared, conn: ConnId) {
        shared.outputs.push_back(Output::Close { conn });
        self.closed(shared, conn);
    }

    pub fn close_all(&mut self, shared: &mut Shared) {
        while let Some((&conn, _)) = self.conns.first_key_value() {
            self.close(shared, conn);
        }
    }

    /// Forgets a link. Its acknowledgements go with it, so none from a peer's earlier boot can count.
    pub fn closed(&mut self, shared: &Shared, conn: ConnId) {
        let Some((lane, following)) = self.conns.remove(&conn) else { return };
        self.ended.push((conn, lane));
        if !following {
            self.shippers.remove(&lane);
        } else if let Some(follower) = self.followers.get_mut(&lane) {
            if follower.link.take().is_some_and(|link| link.boot.is_some()) {
                follower.away_since = shared.now;
            }
            follower.dial_at = shared.now + handshake::REDIAL;
        }
    }
}
