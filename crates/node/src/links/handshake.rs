//! How a link begins: dialling, agreeing on the stage, and asking for a stream or answering with one.

use std::time::Duration;

use instep_model::{DeviceId, NodeIndex};
use instep_store::Offset;
use instep_wire::{BootId, ConnId, Now, Position};
use xxhash_rust::xxh3::xxh3_64;

use super::{Follower, LINKS_UP, Links, need::Need, shipper::Shipper};
use crate::{
    driver::{Dial, PeerConn},
    ledger::Ledger,
    log::Log,
    map::{Lane, LaneOf},
    protocol::{Follow, Inventory, Message, View},
    ready::Ready,
};

/// The pause after a link has ended or a dial has failed.
pub(super) const REDIAL: Duration = Duration::from_millis(100);
/// The pause after a dial that gets no answer, and between dials to a node that stays away.
const DIAL_WAIT: Duration = Duration::from_secs(1);
/// How often a node that only guesses at the layout asks those that are not its peers.
pub(super) const ASK_AROUND: Duration = Duration::from_secs(3);
/// The pauses of such a node grow with each link that ends, up to so many times their first length.
pub(super) const GUESSING_BACKOFF: u32 = 10;

impl Links {
    pub(super) fn dial(&mut self, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let due = self.followers.iter_mut().filter(|(_, it)| it.link.is_none() && it.dial_at <= now);
        let due: Vec<_> =
            due.map(|(lane, follower)| (*lane, follower.dial_at = now + DIAL_WAIT.max(follower.redial)).0).collect();
        for lane in due {
            self.dial_for(ledger, ready, lane.0, Dial::Stream(lane));
        }
    }

    pub fn dial_for(&mut self, ledger: &Ledger, ready: &mut Ready, peer: NodeIndex, purpose: Dial) {
        let Some(node) = ledger.layout.nodes().find(|node| node.index == peer) else { return };
        // An operator may have corrected an address in the cluster file.
        let file = Some(&self.cluster_file).filter(|map| map.version >= ledger.layout.map.version);
        let usual = file.and_then(|map| map.node_with_id(&node.id)).unwrap_or(node);
        self.dials += 1;
        // It may be at its next address already, and have to be read before this node can vote for that. All peers' dials are
        // counted together, so taking turns by that count might never get there.
        let tries_next = matches!(purpose, Dial::Stream(_)) && xxh3_64(&self.dials.to_le_bytes()).is_multiple_of(2);
        let chosen = ledger.layout.extra_lane().map(|_| ledger.layout.target());
        let maps = ledger.agreement.proposals.values().chain(chosen).filter(|_| tries_next);
        let next = maps.filter_map(|map| map.node_with_id(&node.id)).find(|next| next.address != usual.address);
        ready.dial(purpose.id(self.dials), next.unwrap_or(usual).clone());
    }

    /// A node that comes back dials this one, which then dials it at once. So there is no hurry, except at the start.
    pub fn dial_failed(&mut self, lane: LaneOf, is_awaited: bool, now: Now) {
        let follower = self.followers.get_mut(&lane);
        if let Some(follower) = follower.filter(|follower| is_awaited && now < follower.away_since + LINKS_UP) {
            follower.dial_at = follower.dial_at.min(now + REDIAL);
        }
    }

    /// Asks for a stream on a connection that this node has opened.
    pub fn dialled(&mut self, ledger: &Ledger, ready: &mut Ready, conn: ConnId, id: DeviceId, lane: LaneOf, now: Now) {
        let lane = Some(lane).filter(|(peer, _)| ledger.layout.index_of(&id) == Some(*peer));
        let Some(follower) = lane.and_then(|lane| self.followers.get_mut(&lane)).filter(|it| it.link.is_none()) else {
            return ready.close(conn);
        };
        let (peer, lane) = (follower.peer, follower.lane);
        follower.connected(conn, now);
        self.conns.insert(conn, ((peer, lane), true));
        let has_cursor = ledger.cursors.get(&(peer, lane)).is_some_and(|cursor| !cursor.is_empty());
        self.follow(ledger, ready, (peer, lane), !has_cursor && !ledger.layout.is_sealed());
    }

    /// Asks for the stream whose inventory has come.
    pub fn follow_after(&mut self, ledger: &mut Ledger, ready: &mut Ready, lane: LaneOf, inventory: &Inventory) {
        self.note_inventory(ledger, lane, inventory);
        self.follow(ledger, ready, lane, false);
    }

    fn follow(&mut self, ledger: &Ledger, ready: &mut Ready, (peer, lane): LaneOf, wants_inventory: bool) {
        let Some(Follower { link: Some(link), withheld, earlier_maps, .. }) = self.followers.get_mut(&(peer, lane))
        else {
            return;
        };
        link.awaits_inventory = wants_inventory;
        let (conn, withheld) = (link.conn, withheld.clone());
        let view = View::of(ledger, &earlier_maps.unwrap_or(ledger.topology().outline.maps));
        let copies = ledger.copied.iter().filter(|_| lane == Lane::Moving);
        let follow = Follow {
            view,
            lane,
            boot: ledger.boot(),
            cursor: ledger.cursors.get(&(peer, lane)).cloned().unwrap_or_default(),
            wants_inventory,
            floors: ledger.floors.get(&(peer, lane)).cloned().unwrap_or_default(),
            withheld,
            absorbed: self.whole_positions(),
            copied: copies
                .filter_map(|(source, covers)| Some((*source, *covers.iter().find(|upto| upto.node == peer)?)))
                .collect(),
            witnessed: ledger.witnessed.get(&peer).copied(),
        };
        ready.send(conn, &Message::Follow(Box::new(follow)));
        self.asks_address((peer, lane));
    }

    /// The stream that a node asks for, if the two are at the same stage.
    pub fn agreed_lane(&self, ledger: &Ledger, id: DeviceId, follow: &Follow) -> Option<LaneOf> {
        let theirs = &follow.view;
        let agreed = ledger.confirmed && theirs.confirmed && ledger.topology().outline.is_same_stage(&theirs.outline);
        let lane = ledger.layout.index_of(&id).map(|peer| (peer, follow.lane));
        lane.filter(|lane| agreed && self.followers.contains_key(lane))
    }

    /// Ends the links that a `Follow` from this boot makes out of date, and has the peer dialled back.
    pub fn make_way(&mut self, ready: &mut Ready, lane: LaneOf, boot: BootId, now: Now) {
        if let Some(earlier) = self.shippers.get(&lane).map(|shipper| shipper.conn) {
            self.close(ready, earlier, now);
        }
        let link = self.followers.get(&lane).and_then(|follower| follower.link.as_ref());
        if let Some(stale) = link.filter(|link| link.boot.is_some_and(|known| known != boot)) {
            self.close(ready, stale.conn, now);
        }
        self.followers.entry(lane).and_modify(|follower| follower.dial_at = now);
    }

    /// Answers a `Follow` with a stream.
    pub fn begin_shipping(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        PeerConn { conn, peer }: PeerConn,
        follow: &Follow,
        now: Now,
    ) {
        let lane = (peer, follow.lane);
        let trust = self.trust(lane.0, follow.boot, now);
        let need = Need::new(log, ledger, lane.0, follow);
        let mut shipper = Shipper::new(conn, need, trust, self.rhythm, self.copy_bytes_per_s, now);
        shipper.welcome(log, ledger, ready, follow);
        let earlier = self.shippers.insert(lane, shipper);
        assert!(earlier.is_none(), "a lane has one shipper");
        self.conns.insert(conn, (lane, false));
        self.changes.is_any = true;
        self.tell_of_barred(ready, conn);
    }

    /// Remembers how much of its log a follower says is durable. It has been told what was remembered before.
    pub fn witness(&self, ledger: &mut Ledger, lane: LaneOf, synced: Offset) {
        let Some(shipper) = self.shippers.get(&lane).filter(|it| it.is_counted()) else { return };
        let durable = Position { node: lane.0, boot: shipper.need.boot, offset: synced };
        let known = ledger.witnessed.entry(lane.0).or_insert(durable);
        if known.boot != durable.boot || known.offset < durable.offset {
            *known = durable;
        }
    }
}
