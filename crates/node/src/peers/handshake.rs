//! How a link begins: dialling, agreeing on the stage, and checking that neither disk has gone back in time.

use std::time::Duration;

use instep_model::{DeviceId, NodeIndex, NodeInfo};
use instep_store::Offset;
use instep_wire::{BootId, ConnId, Position};

use super::{Follower, LINKS_UP, LaneOf, Peers, shipper::Shipper, withholding::inventory};
use crate::{
    DialId,
    layout::Lane,
    message::{Follow, Inventory, Message, View},
    shared::Shared,
};

/// The pause after a link has ended or a dial has failed.
pub(super) const REDIAL: Duration = Duration::from_millis(100);
/// The pause after a dial that gets no answer, and between dials to a node that stays away.
const DIAL_WAIT: Duration = Duration::from_secs(1);
const LANES: [Lane; 3] = [Lane::Kept, Lane::Copy, Lane::Moving];

/// What a dial is for. Its number says so, so a slow one still counts and nothing has to be remembered.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Dial {
    Stream(LaneOf),
    /// With the copy's number.
    Copy(u64),
    /// From a node that the map leaves out.
    Former(NodeIndex),
}

impl Dial {
    pub fn id(self, serial: u64) -> DialId {
        DialId(match self {
            Self::Stream((peer, lane)) => serial << 24 | u64::from(peer) << 8 | lane as u64,
            Self::Copy(number) => number << 8 | LANES.len() as u64,
            Self::Former(node) => serial << 24 | u64::from(node) << 8 | (LANES.len() + 1) as u64,
        })
    }

    pub fn of(DialId(id): DialId) -> Option<Self> {
        match usize::from(id as u8) {
            kind if kind == LANES.len() => Some(Self::Copy(id >> 8)),
            kind if kind == LANES.len() + 1 => Some(Self::Former((id >> 8) as NodeIndex)),
            kind => Some(Self::Stream(((id >> 8) as NodeIndex, *LANES.get(kind)?))),
        }
    }
}

impl Peers {
    pub(super) fn dial(&mut self, shared: &mut Shared) {
        let due = self.followers.iter_mut().filter(|(_, it)| it.link.is_none() && it.dial_at <= shared.now);
        let due: Vec<_> = due.map(|(lane, follower)| (*lane, follower.dial_at = shared.now + DIAL_WAIT).0).collect();
        due.into_iter().for_each(|lane| self.dial_for(shared, lane.0, Dial::Stream(lane)));
    }

    pub fn dial_for(&mut self, shared: &mut Shared, peer: NodeIndex, purpose: Dial) {
        let Some(node) = shared.ledger.layout.nodes().find(|node| node.index == peer) else { return };
        // An operator may have corrected an address in the cluster file.
        let file = Some(&shared.config.map).filter(|map| map.version >= shared.ledger.layout.map.version);
        let node = file.and_then(|map| map.node_with_id(&node.id)).unwrap_or(node).clone();
        self.dial_node(shared, purpose, node);
    }

    pub fn dial_node(&mut self, shared: &mut Shared, purpose: Dial, node: NodeInfo) {
        self.dials += 1;
        shared.ready.dial(purpose.id(self.dials), node);
    }

    /// A node that comes back dials this one, which then dials it at once. So there is no hurry, except at the start.
    pub fn dial_failed(&mut self, shared: &Shared, lane: LaneOf) {
        let follower = self.followers.get_mut(&lane);
        if let Some(follower) = follower.filter(|follower| {
            self.standing.awaited.contains(&follower.peer) && shared.now < follower.away_since + LINKS_UP
        }) {
            follower.dial_at = follower.dial_at.min(shared.now + REDIAL);
        }
    }

    /// Asks for a stream on a connection that this node has opened.
    pub fn dialled(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, lane: LaneOf) {
        let lane = Some(lane).filter(|(peer, _)| shared.ledger.layout.index_of(&id) == Some(*peer));
        let Some(follower) = lane.and_then(|lane| self.followers.get_mut(&lane)).filter(|it| it.link.is_none()) else {
            return shared.ready.close(conn);
        };
        let (peer, lane) = (follower.peer, follower.lane);
        follower.connected(conn, shared.now);
        self.conns.insert(conn, ((peer, lane), true));
        let has_cursor = shared.ledger.cursors.get(&(peer, lane)).is_some_and(|cursor| !cursor.is_empty());
        self.follow(shared, (peer, lane), !has_cursor && !shared.ledger.layout.is_sealed());
    }

    /// Asks for the stream whose inventory has come.
    pub fn follow_after(&mut self, shared: &mut Shared, lane: LaneOf, inventory: &Inventory) {
        self.note_inventory(shared, lane, inventory);
        self.follow(shared, lane, false);
    }

    fn follow(&mut self, shared: &mut Shared, (peer, lane): LaneOf, wants_inventory: bool) {
        let Some(Follower { link: Some(link), withheld, .. }) = self.followers.get_mut(&(peer, lane)) else { return };
        link.awaits_inventory = wants_inventory;
        let (conn, withheld) = (link.conn, withheld.clone());
        let copies = shared.ledger.copied.iter().filter(|_| lane == Lane::Moving);
        let follow = Follow {
            view: shared.view(),
            lane,
            boot: shared.boot(),
            cursor: shared.ledger.cursors.get(&(peer, lane)).cloned().unwrap_or_default(),
            wants_inventory,
            floors: shared.ledger.floors.get(&(peer, lane)).cloned().unwrap_or_default(),
            withheld,
            absorbed: self.whole_positions(),
            copied: copies
                .filter_map(|(source, covers)| Some((*source, *covers.iter().find(|upto| upto.node == peer)?)))
                .collect(),
            witnessed: shared.ledger.witnessed.get(&peer).copied(),
        };
        shared.ready.send(conn, &Message::Follow(Box::new(follow)));
        self.asks_address((peer, lane));
    }

    /// The stream that a node asks for, if the two are at the same stage.
    fn agreed_lane(&self, shared: &Shared, id: DeviceId, follow: &Follow) -> Option<LaneOf> {
        let (ledger, theirs) = (&shared.ledger, &follow.view);
        let agreed = ledger.confirmed && theirs.confirmed && ledger.layout.is_same_stage(&theirs.layout);
        let lane = ledger.layout.index_of(&id).map(|peer| (peer, follow.lane));
        lane.filter(|lane| agreed && self.followers.contains_key(lane))
    }

    /// Returns false if the node has not asked for an inventory, or is not to have one.
    pub fn answer_with_inventory(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, follow: &Follow) -> bool {
        let lane = self.agreed_lane(shared, id, follow).filter(|_| follow.wants_inventory);
        // A copy does not wait for the stream, and must bring no space that has yet to be closed.
        if lane.is_some() && shared.ledger.losses.own.is_some_and(|own| own.is_certain) {
            shared.ready.send(conn, &self.losses_to_tell(shared));
        }
        lane.map(|lane| shared.ready.send(conn, &Message::Inventory(inventory(shared, lane)))).is_some()
    }

    /// Starts shipping to a node that has asked, or tells it why not. Any newer layout of its has been adopted.
    pub fn followed(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, follow: &Follow) {
        let Some(lane) = self.agreed_lane(shared, id, follow) else {
            shared.ready.send(conn, &Message::Differ(Box::new(shared.view())));
            return shared.ready.close(conn);
        };
        if self.turns_away(shared, conn, lane.0, follow.boot) {
            return;
        }
        if let Some(earlier) = self.shippers.get(&lane).map(|shipper| shipper.conn) {
            self.close(shared, earlier);
        }
        let link = self.followers.get(&lane).and_then(|follower| follower.link.as_ref());
        if let Some(stale) = link.filter(|link| link.boot.is_some_and(|boot| boot != follow.boot)) {
            self.close(shared, stale.conn);
        }
        self.followers.entry(lane).and_modify(|follower| follower.dial_at = shared.now);
        self.check_witness(shared, follow.witnessed);
        // After a power cut the peer may remember an earlier boot than it does now, which must not start another recovery.
        for position in follow.cursor.iter().filter(|_| self.suspects_loss) {
            if shared.resolve(position) != Some(position.offset) {
                shared.ledger.note_lost(position.boot);
            }
        }
        let trust = self.trust(lane.0, follow.boot, shared.now);
        self.shippers.insert(lane, Shipper::start(shared, conn, lane.0, follow, trust));
        self.conns.insert(conn, (lane, false));
        self.has_news = true;
        self.tell_of_barred(shared, conn);
        shared.ready.send(conn, &Message::Agreement(shared.ledger.agreement.clone()));
        shared.ready.send(conn, &self.losses_to_tell(shared));
    }

    pub fn welcomed(&mut self, shared: &mut Shared, lane: LaneOf, boot: BootId, start: Offset, seen: Option<Position>) {
        let Some(conn) = self.followers.get(&lane).and_then(|it| it.link.as_ref()).map(|link| link.conn) else {
            return;
        };
        if self.turns_away(shared, conn, lane.0, boot) {
            return;
        }
        self.check_witness(shared, seen);
        self.followers.entry(lane).and_modify(|follower| follower.welcomed(boot, start));
        self.found_at_address(shared, lane, boot);
    }

    /// Compares the log with what a peer was once told is durable. One recovery makes up for all of a lost boot, so a
    /// peer that goes on remembering it does not start another.
    fn check_witness(&mut self, shared: &mut Shared, witnessed: Option<Position>) {
        shared.ledger.unmet_boots = 0;
        let Some(lost) = witnessed.filter(|durable| shared.resolve(durable) != Some(durable.offset)) else { return };
        // After an earlier loss, a boot that the node does not know may be from before that, and long made up for.
        let is_certain = shared.ledger.lost_boots.is_empty() || shared.resolve(&lost).is_some();
        if shared.ledger.note_lost(lost.boot) {
            if shared.ledger.losses.own.is_some() || is_certain && !self.is_all_whole() {
                self.confirm_loss(shared);
            }
            self.suspect_loss(shared);
        }
    }

    /// Remembers how much of its log a follower says is durable. It has been told what was remembered before.
    pub fn witness(&self, shared: &mut Shared, lane: LaneOf, synced: Offset) {
        let Some(shipper) = self.shippers.get(&lane).filter(|it| it.is_counted()) else { return };
        let durable = Position { node: lane.0, boot: shipper.need.boot, offset: synced };
        let known = shared.ledger.witnessed.entry(lane.0).or_insert(durable);
        if known.boot != durable.boot || known.offset < durable.offset {
            *known = durable;
        }
    }

    /// Notes a peer's guess at the layout. Returns whether every node has nothing but the same guess, as after the
    /// loss of all disks, which makes it true.
    pub fn all_guess_alike(&mut self, shared: &Shared, peer: NodeIndex, theirs: &View) -> bool {
        if !theirs.confirmed && theirs.layout.map.hash() == shared.ledger.layout.map.hash() {
            self.guessing.insert(peer);
        }
        shared.ledger.peers().all(|peer| self.guessing.contains(&peer))
    }
}
