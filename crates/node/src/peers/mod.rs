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
mod pledges;
mod read_back;
mod recency;
mod review;
mod rhythm;
mod round_starts;
mod shipper;
mod standby;
mod twins;
mod votes;
mod withholding;
mod words;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use backfill::Backfill;
pub(crate) use follower::{Absorbed, Follower, STALL_REQUEST, log_record};
pub(crate) use handshake::Dial;
use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{ConnId, Cut, Now, Position};
use pace::Pace;
pub use pace::TICK;
pub(crate) use parts::Parts;
use pledges::Stopping;
pub(crate) use pledges::{LINKS_UP, Pledges};
use recency::Recency;
use rhythm::LULL;
pub(crate) use rhythm::{HEARTBEAT, Rhythm, SILENCE};
use shipper::Shipper;
use standby::Standby;
use twins::{Identity, Trust};
use votes::Votes;
pub(crate) use withholding::{Floors, Spliced};
use words::Exchange;
pub(crate) use words::{Stamp, Words};

use crate::{
    damage::is_damage,
    layout::{Lane, Placement},
    message::{Batch, Message, Pong},
    restore::Heard,
    salvage::Salvaged,
    second_look::Urgency,
    share::{STARTING_TURN_CHANGES, fair_share, keeping_up},
    shared::Shared,
    standing::{Firmness, Past, QUORUM, Standing},
};

/// The end of a peer's log that devices' cursors are likely to lie in: over a minute of a busy space.
const RECENT_BYTES: u64 = 128 << 20;
/// A `Pong` names each space that its sender lacks. So a stream that leaves out more than these lets it vote on none.
const NAMED_SPACES: usize = 256;

/// Names one stream in either direction.
pub(crate) type LaneOf = (NodeIndex, Lane);

/// A ticket for a barrier or a membership check: the number of a `Ping` that is not yet sent.
pub(crate) type Round = u64;

pub(crate) struct Peers {
    pub followers: BTreeMap<LaneOf, Follower>,
    pub shippers: BTreeMap<LaneOf, Shipper>,
    /// The connections of both, and whether this node is the follower.
    conns: BTreeMap<ConnId, (LaneOf, bool)>,
    identities: BTreeMap<NodeIndex, Identity>,
    /// Connections that have ended, for the other parts to forget.
    pub ended: Vec<(ConnId, LaneOf)>,
    /// Derived from the next three.
    pub standing: Standing,
    votes: Votes,
    exchange: Exchange,
    /// Whether the node had read its old co-owners by the seal.
    past: Past,
    /// Whether it was whole in every space when the stage began.
    pub has_entered_whole: bool,
    /// Something has happened that may let a pact take a step.
    has_news: bool,
    /// Until then, news is gathered for the next review.
    review_at: Now,
    stopping: Option<Stopping>,
    /// The spaces that wait for a copy.
    withheld: BTreeSet<SpaceId>,
    /// What the followers have done in this turn.
    pub absorbed: Absorbed,
    /// The lanes read to the end in this boot and at this stage.
    pub read: BTreeSet<LaneOf>,
    /// Whether a loss has been suspected since the start. Recovering from it makes up for every earlier boot.
    suspects_loss: bool,
    /// Whether a peer has said, since this node started, that it has lost data.
    has_heard_of_loss: bool,
    pub heard_losses: Heard,
    /// Peers that have the same guess at the layout, and nothing better.
    guessing: BTreeSet<NodeIndex>,
    /// The peers seen at a stage without this node.
    pub departure_known_to: BTreeSet<NodeIndex>,
    stage_began: Now,
    pinged: Round,
    recency: Recency,
    pub round_starts: round_starts::RoundStarts,
    pub pace: Pace,
    standby: Standby,
    rhythm: Rhythm,
    heartbeat_at: Now,
    dials: u64,
}

impl Peers {
    pub fn new(shared: &Shared) -> Self {
        let mut peers = Self {
            followers: BTreeMap::new(),
            shippers: BTreeMap::new(),
            conns: BTreeMap::new(),
            identities: BTreeMap::new(),
            ended: Vec::new(),
            standing: Standing::default(),
            absorbed: Absorbed::default(),
            read: BTreeSet::new(),
            votes: Votes::default(),
            exchange: Exchange::default(),
            past: Past::Unproven,
            has_entered_whole: false,
            has_news: true,
            review_at: shared.now,
            stopping: None,
            withheld: BTreeSet::new(),
            suspects_loss: false,
            has_heard_of_loss: false,
            heard_losses: Heard::default(),
            departure_known_to: BTreeSet::new(),
            guessing: BTreeSet::new(),
            stage_began: shared.now,
            pinged: 0,
            recency: Recency::default(),
            round_starts: Default::default(),
            pace: Pace::new(shared.config.stream_after),
            standby: Standby::default(),
            rhythm: Rhythm::of(&shared.ledger.layout),
            heartbeat_at: shared.now,
            dials: 0,
        };
        peers.await_again(shared);
        peers
    }

    /// Sets up the lanes of a new stage. No link may be open.
    pub fn restart(&mut self, shared: &Shared) {
        let lanes = || [Some(Lane::Kept), shared.ledger.layout.extra_lane()].into_iter().flatten();
        let peers: BTreeSet<_> = shared.ledger.peers().filter(|_| !shared.ledger.is_removed()).collect();
        let all = peers.iter().flat_map(|peer| lanes().map(move |lane| (*peer, lane)));
        let follower = |(peer, lane)| {
            let away_since = self.followers.get(&(peer, Lane::Kept)).map_or(shared.now, |it| it.away_since);
            ((peer, lane), Follower { away_since, ..Follower::new(shared, peer, lane) })
        };
        self.followers = all.map(follower).collect();
        self.rhythm = Rhythm::of(&shared.ledger.layout);
        self.exchange.leave_stage();
        (self.has_news, self.review_at) = (true, shared.now);
        self.withheld.clear();
        self.stage_began = shared.now;
        self.read.clear();
        self.departure_known_to.clear();
        self.absorbed.reads.clear();
        self.standing.seal = Default::default();
        self.update_standing(shared);
    }

    /// Marks the node as recovering, durably, for as long as it awaits a peer.
    pub fn suspect_loss(&mut self, shared: &mut Shared) {
        let unread = self.standing.awaited.clone();
        if unread.iter().any(|peer| !shared.ledger.owed.contains(peer)) {
            tracing::warn!(awaited = ?unread, "changes may be missing here; recovering them from the peers");
        }
        shared.ledger.owed.extend(unread);
        // A backup taken file by file may lack payloads that its ledger counts on.
        shared.doubts_payloads = true;
        shared.ledger.doubt_earlier_boots();
        (shared.ledger.lossy, self.suspects_loss) = (true, true);
        shared.ledger.review_loss();
        shared.ready.persist_ledger();
        self.update_standing(shared);
    }

    pub fn is_clear(&self, shared: &Shared, place: &Placement) -> bool {
        shared.ledger.confirmed && self.is_whole(shared.me(), place) && self.standing.is_clear(shared.me(), place)
    }

    /// The streams on which this node gets a space from its co-owners.
    pub fn sources(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Follower> {
        place.co_owners(me).filter_map(move |peer| self.followers.get(&(peer, place.lane(me, peer)?)))
    }

    /// Those of them whose answers this node may count.
    fn voters(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Follower> {
        self.sources(me, place).filter(|follower| self.works_with(follower.peer, place))
    }

    /// The streams on which the co-owners get a space from this node, if their acknowledgements count.
    pub fn sinks(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Shipper> {
        self.all_sinks(me, place).filter(|shipper| {
            self.works_with(shipper.need.follower, place) && !shipper.barred.iter().any(|third| place.is_owner(*third))
        })
    }

    fn all_sinks(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Shipper> {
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

    /// Whether the node confirms nothing beside some pair, since it is pledged and lacks a large payload.
    pub fn is_short_of_payloads(&self) -> bool {
        self.votes.has_short_pacts()
    }

    /// Whether a peer has lost data, or is in reach and has yet to say that it has not.
    pub fn may_have_lost_data(&self) -> bool {
        let is_in_doubt = |follower: &Follower| follower.conn().is_some() && !follower.has_kept_its_data();
        self.has_heard_of_loss || self.followers.values().any(is_in_doubt)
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
            pong.counts(follower.peer, place).then_some(pong.number)
        };
        let best = self.voters(shared.me(), place).filter_map(answer).max();
        best.filter(|_| self.is_clear(shared, place)).unwrap_or(0)
    }

    /// Whether a round begun now can be expected to pass.
    pub fn has_quorum(&self, shared: &Shared, place: &Placement) -> bool {
        self.is_clear(shared, place) && self.voters(shared.me(), place).any(|it| it.can_answer(shared.now, place))
    }

    /// Whether this node has to read much of a co-owner's log first: after a start, a loss of data or a long absence.
    pub fn awaits_co_owner(&self, shared: &Shared, place: &Placement) -> bool {
        !self.is_whole(shared.me(), place)
            || self.sources(shared.me(), place).any(Follower::is_catching_up) && !self.has_quorum(shared, place)
    }

    /// Whether no co-owner has been heard for a while. A link that is only being made again does not count as that.
    pub fn is_cut_off(&self, shared: &Shared, place: &Placement) -> bool {
        let heard = |follower: &Follower| follower.link.as_ref().map_or(follower.away_since, |link| link.heard);
        self.sources(shared.me(), place).all(|follower| shared.now >= heard(follower) + self.rhythm.lull())
    }

    /// Whether a co-owner is there to acknowledge changes of the space.
    pub fn has_sink(&self, shared: &Shared, place: &Placement) -> bool {
        self.sinks(shared.me(), place).any(|shipper| shared.now < shipper.heard + self.rhythm.lull())
    }

    /// Whether the node has too much unsaved to take more of a space. Spaces that cannot save may use up the budget
    /// for good, so those that can have half as much again to themselves.
    pub fn is_crowded(&self, shared: &Shared, space: SpaceId) -> bool {
        let can_save = || self.sinks(shared.me(), &shared.peek_place(space)).any(|it| it.is_acknowledging(shared.now));
        shared.has_too_much_unsaved()
            && (shared.log.unsaved_bytes() > shared.config.unsaved_bytes / 2 * 3 || !can_save())
    }

    /// How far the records of a space are saved: durable here, and acknowledged by a co-owner on its current link.
    pub fn frontier(&self, me: NodeIndex, synced: Offset, place: &Placement) -> Offset {
        let acked = |shipper: &Shipper| shipper.acked.min(synced);
        match place.is_owner(me) {
            // A refill could not keep all that it reads in memory. Its vote waits for an acknowledgement that counts.
            true if self.is_reading(me, place) => self.all_sinks(me, place).map(acked).max().unwrap_or(0),
            true if place.has_moved() && !self.is_old_quorum_sealed(me, place) => 0,
            true => self.sinks(me, place).map(acked).max().unwrap_or(0),
            false if place.is_gained_by(me) => synced,
            false => 0,
        }
    }

    /// Whether two old owners are known to have sealed. Until then the others could still pass a barrier under the old
    /// map, which would miss a change saved under the new one.
    fn is_old_quorum_sealed(&self, me: NodeIndex, place: &Placement) -> bool {
        let has_sealed = |old: &&NodeIndex| match **old == me {
            true => self.standing.seal.firmness.covers(me, place),
            false => self.exchange.firmness(**old).covers(**old, place),
        };
        place.old.iter().filter(has_sealed).count() >= QUORUM
    }

    /// Where each owner would go on from, for a device that has the space as far as `offset` in this log.
    pub fn cut(&self, shared: &Shared, space: SpaceId, offset: Offset) -> Cut {
        let place = shared.peek_place(space);
        let others = self.sources(shared.me(), &place).filter_map(|follower| follower.marks.at(offset));
        Cut(std::iter::once(shared.position(offset)).chain(others).collect())
    }

    /// Whether some peer's log is being read far from its end.
    pub fn is_far_behind(&self) -> bool {
        self.followers.values().any(|follower| follower.link.is_some() && follower.behind_bytes() > RECENT_BYTES)
    }

    /// How far the log before `offset` covers each peer's.
    fn covers(&self, offset: Offset) -> impl Iterator<Item = Position> {
        let kept = self.followers.values().filter(|it| it.lane == Lane::Kept && it.withheld.is_empty());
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
    pub fn pinged(&mut self, shared: &mut Shared, lane: LaneOf, number: Round, absorbed: Vec<Position>) {
        // What such a peer has lost may be in a log that was set apart, and nowhere else.
        if shared.salvaged == Salvaged::NotYet && !self.followers.get(&lane).is_some_and(Follower::has_kept_its_data) {
            return;
        }
        self.hold_back_copies(shared);
        let shipper = self.shippers.get(&lane).filter(|shipper| lane.1 != Lane::Copy || !shipper.is_held_back);
        let Some(after) = shipper.map(|shipper| shipper.limit(shared)) else { return };
        let covers = match lane.1 {
            Lane::Copy => self.covers(after).chain([shared.position(after)]).collect(),

            Lane::Kept | Lane::Moving => Box::default(),
        };
        let (abstains, lacks) = (self.votes.pongs_barred(lane.0).to_vec(), self.votes.lacked_beside(lane.0).to_vec());
        let standing = Standing { abstains, lacks, ..self.standing.clone() };
        let cannot_write = self.disk_failing_since().is_some();
        let pong = Pong { number, standing, after: self.exchange.stamp(lane.0), covers, cannot_write };
        self.shippers.entry(lane).and_modify(|shipper| shipper.pinged(after, pong, absorbed));
    }

    /// Logs what the peers have shipped, and acknowledges what has become durable. The last turn `admitted` so many
    /// changes from devices.
    pub fn take_in(&mut self, shared: &mut Shared, admitted: usize) {
        let latest = self.whole_positions();
        let covered = |shared: &Shared, batch: &Batch| {
            batch.origin.is_some_and(|origin| {
                latest.iter().any(|has| has.boot == origin.boot && has.offset >= origin.offset)
                    && shared.peek_place(batch.space).lane(shared.me(), origin.node) == Some(Lane::Kept)
            })
        };
        let waiting = self.followers.values().map(Follower::waiting_changes);
        let least = if self.standing.awaited.is_empty() { 0 } else { STARTING_TURN_CHANGES };
        let share = fair_share(shared.allowance.max(least), waiting).max(keeping_up(admitted));
        let recent = self.first_recent_round(shared.now);
        for (lane, follower) in &mut self.followers {
            // Holding back only a peer that is not there to acknowledge bounds memory, and cannot deadlock.
            let crowded = shared.has_too_much_unsaved() && !self.shippers.contains_key(lane);
            if !crowded && !shared.log.store.is_backlogged() {
                let was_behind = !follower.has_answered(recent);
                follower.absorb(shared, share, &covered, &mut self.absorbed);
                if was_behind && follower.has_answered(recent) {
                    self.recency.note_caught_up(shared);
                }
            }
            follower.look_ahead(shared, share, &covered);
            follower.acknowledge(shared, self.votes.acks_barred(lane.0), &mut self.absorbed);
        }
        for (third, source) in self.absorbed.news.drain(..) {
            let follower = self.followers.get_mut(&(third, Lane::Kept));
            follower.filter(|it| !it.news.contains(&source)).into_iter().for_each(|it| it.news.push(source));
        }
        for (peer, lane, pong) in std::mem::take(&mut self.absorbed.reads) {
            self.note_read(shared, (peer, lane), pong);
        }
    }

    fn note_read(&mut self, shared: &mut Shared, lane: LaneOf, pong: Pong) {
        self.has_heard_of_loss |= pong.standing.seal.past == Past::Lost;
        if let Some(withheld) = self.followers.get(&lane).map(|it| &it.withheld).filter(|it| !it.is_empty()) {
            if lane.1 == Lane::Kept && withheld.len() <= NAMED_SPACES {
                self.has_news |= self.votes.note_read(lane.0, withheld);
            }
            return;
        }
        self.tell_pacts_of_read(shared, lane, &pong);
        let theirs = pong.standing;
        let (layout, peer, seal) = (&shared.ledger.layout, lane.0, &mut self.standing.seal);
        let is_old = |node: &NodeIndex| layout.origin().node(*node).is_some();
        let is_news = !theirs.awaited.iter().any(is_old) && !seal.reads.contains(&lane);
        if is_news && theirs.seal.is_firm() {
            seal.reads.push(lane);
            seal.doubted.extend((theirs.seal.past != Past::Whole && is_old(&peer)).then_some((peer, theirs.seal.past)));
        } else if is_news
            && let Firmness::ExceptBeside(_) = theirs.seal.firmness
            && theirs.seal.past == Past::Whole
            && !seal.partial_reads.contains(&(lane, theirs.seal.firmness.clone()))
        {
            seal.partial_reads.push((lane, theirs.seal.firmness));
        }
        if lane.1 == Lane::Copy {
            shared.ledger.copied.insert(peer, pong.covers.into());
        }
        shared.ledger.floors.remove(&lane);
        if self.read.insert(lane) && shared.ledger.layout.voting_lanes().all(|lane| self.read.contains(&(peer, lane))) {
            self.votes.note_read(peer, &BTreeSet::new());
            self.has_news = true;
        }
    }

    /// Ships what has been logged, and sends the turn's `Ping`. It is in a `hurry` if a reader waits for all of the log.
    pub fn send_out(&mut self, shared: &mut Shared, hurry: bool) {
        self.hold_back_copies(shared);
        let (spared, mut failed) = (self.watch_rounds(shared), Vec::new());
        for shipper in self.shippers.values_mut() {
            let outcome = shipper.pump(shared, &self.followers, &spared, hurry);
            if is_damage(&outcome) {
                shared.suspect(shipper.next_to_read(), Urgency::AtOnce);
            }
            if let Err(error) = outcome {
                tracing::error!(peer = shipper.need.follower, %error, "cannot read the log to ship it");
                failed.push(shipper.conn);
            }
        }
        failed.into_iter().for_each(|conn| self.close(shared, conn));

        let heartbeat = shared.now >= self.heartbeat_at;
        if heartbeat || self.ping_at().is_some_and(|at| at <= shared.now) {
            self.pinged += 1;
            self.round_starts.note(self.pinged, shared.now);
            self.pace.round_began(shared.now);
            self.choose_co_owners(shared);
            self.ping(shared, heartbeat);
        }
        if heartbeat {
            self.recency.note_beat(shared, self.pinged);
            self.heartbeat_at = pace::floor(shared.now + self.rhythm.heartbeat(), TICK);
        }
    }

    /// A new owner takes all that it is sent as saved, so it gets nothing while some space of its lane is not whole here.
    fn hold_back_copies(&mut self, shared: &Shared) {
        if shared.ledger.layout.extra_lane() != Some(Lane::Copy) {
            return;
        }
        let spaces = if self.is_all_whole() { BTreeSet::new() } else { shared.log.spaces() };
        let places = spaces.into_iter().map(|space| shared.peek_place(space));
        let doubted: Vec<_> = places.filter(|place| !self.is_whole(shared.me(), place)).collect();
        for ((peer, _), shipper) in &mut self.shippers {
            shipper.is_held_back = doubted.iter().any(|place| place.lane(*peer, shared.me()) == Some(Lane::Copy));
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
        shared.ready.send(conn, &Message::Ping { number: self.pinged, synced: shared.log.synced(), absorbed });
    }

    /// Closes silent links, and dials.
    pub fn keep_time(&mut self, shared: &mut Shared) {
        let following = self.followers.values().filter_map(|follower| follower.link.as_ref());
        let links = following.map(|link| (link.conn, link.heard));
        let links = links.chain(self.shippers.values().map(|shipper| (shipper.conn, shipper.heard)));
        let silent: Vec<_> = links.filter(|(_, heard)| shared.now >= *heard + self.rhythm.silence()).collect();
        silent.into_iter().for_each(|(conn, _)| self.close(shared, conn));
        self.end_doubts(shared);
        self.dial(shared);
    }

    /// When the next turn is due, if the last was at `now`.
    pub fn next_wake(&self, now: Now) -> Now {
        let followers = self.followers.values().filter_map(|follower| follower.next_wake(now));
        let shippers = self.shippers.values().filter_map(|shipper| shipper.next_wake(now));
        followers
            .chain(shippers)
            .chain(self.ping_at())
            .chain((self.has_news && self.review_at > now).then_some(self.review_at))
            .chain(self.standby.next_wake())
            .fold(self.heartbeat_at, Now::min)
    }

    /// For how long the peer has been out of reach.
    pub fn absence(&self, peer: NodeIndex, now: Now) -> Duration {
        let away = self.followers.get(&(peer, Lane::Kept)).filter(|follower| follower.conn().is_none());
        away.map_or(Duration::ZERO, |follower| now.saturating_sub(follower.away_since))
    }

    /// Whether a node is there, and has read all of the old map's nodes that it has to. One that is refilling would have to
    /// read them again after the seal.
    pub fn is_fit_to_seal(&self, shared: &Shared, node: NodeIndex) -> bool {
        let theirs = self.followers.get(&(node, Lane::Kept)).filter(|follower| follower.is_lively(shared.now));
        let standing = if node == shared.me() {
            Some(&self.standing)
        } else {
            theirs.and_then(|it| Some(&it.pong.as_ref()?.standing))
        };
        let is_old = |peer: &NodeIndex| shared.ledger.layout.origin().node(*peer).is_some();
        standing.is_some_and(|it| !it.seal.is_refilling && !it.awaited.iter().any(is_old))
    }

    /// Whether the peer has had time to see the other old owners sealed, and has not.
    pub fn is_cut_off_at_seal(&self, shared: &Shared, peer: NodeIndex) -> bool {
        let has_had_time = shared.ledger.layout.is_sealed() && shared.now >= self.stage_began + LINKS_UP;
        has_had_time && *self.exchange.firmness(peer) != Firmness::Everywhere
    }

    pub fn close(&mut self, shared: &mut Shared, conn: ConnId) {
        shared.ready.close(conn);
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
        self.has_news = true;
        if !following {
            self.shippers.remove(&lane);
        } else if let Some(follower) = self.followers.get_mut(&lane) {
            if follower.link.take().is_some_and(|link| link.boot.is_some()) {
                follower.away_since = shared.now;
            }
            follower.dial_at = shared.now + handshake::REDIAL;
            self.exchange.lose_link(lane);
            if lane.1 == Lane::Kept {
                self.votes.lose_link(lane.0);
            }
        }
    }
}
