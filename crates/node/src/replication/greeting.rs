//! The first messages of a stream, which show whether either disk has gone back in time.

use instep_model::DeviceId;
use instep_store::Offset;
use instep_wire::{BootId, ConnId, Position};

use super::Replication;
use crate::{
    links::inventory,
    map::LaneOf,
    protocol::{Follow, Message, View},
    shared::Shared,
};

impl Replication {
    /// Returns false if the node has not asked for an inventory, or is not to have one.
    pub fn answer_with_inventory(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, follow: &Follow) -> bool {
        let lane = self.links.agreed_lane(shared, id, follow).filter(|_| follow.wants_inventory);
        // A copy does not wait for the stream, and must bring no space that has yet to be closed.
        if lane.is_some() && shared.ledger.losses.own.is_some_and(|own| own.is_certain) {
            shared.ready.send(conn, &self.losses.message(shared));
        }
        lane.map(|lane| shared.ready.send(conn, &Message::Inventory(inventory(shared, lane)))).is_some()
    }

    /// Starts shipping to a node that has asked, or tells it why not. Any newer layout of its has been adopted.
    pub fn followed(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, follow: &Follow) {
        let Some(lane) = self.links.agreed_lane(shared, id, follow) else {
            shared.ready.send(conn, &Message::Differ(Box::new(View::of(&shared.ledger))));
            return shared.ready.close(conn);
        };
        let is_barred = self.links.turns_away(shared, conn, lane.0, follow.boot);
        if !is_barred {
            self.links.make_way(shared, lane, follow.boot);
        }
        self.pass_on_link_changes();
        if is_barred {
            return;
        }
        self.check_witness(shared, follow.witnessed);
        // After a power cut the peer may remember an earlier boot than it does now, which must not start another recovery.
        for position in follow.cursor.iter().filter(|_| self.suspects_loss) {
            if shared.ledger.resolve(position, shared.log.end()) != Some(position.offset) {
                shared.ledger.note_lost(position.boot);
            }
        }
        self.links.begin_shipping(shared, conn, lane, follow);
        self.pass_on_link_changes();
        shared.ready.send(conn, &Message::Agreement(shared.ledger.agreement.clone()));
        shared.ready.send(conn, &self.losses.message(shared));
    }

    pub fn welcomed(&mut self, shared: &mut Shared, lane: LaneOf, boot: BootId, start: Offset, seen: Option<Position>) {
        let Some(conn) = self.links.followers.get(&lane).and_then(|it| it.link.as_ref()).map(|link| link.conn) else {
            return;
        };
        if self.links.turns_away(shared, conn, lane.0, boot) {
            return self.pass_on_link_changes();
        }
        self.check_witness(shared, seen);
        self.links.followers.entry(lane).and_modify(|follower| follower.welcomed(boot, start));
        self.links.found_at_address(shared, lane, boot);
        self.pass_on_link_changes();
    }

    /// Compares the log with what a peer was once told is durable. One recovery makes up for all of a lost boot, so a
    /// peer that goes on remembering it does not start another.
    fn check_witness(&mut self, shared: &mut Shared, witnessed: Option<Position>) {
        shared.ledger.unmet_boots = 0;
        let Some(lost) =
            witnessed.filter(|durable| shared.ledger.resolve(durable, shared.log.end()) != Some(durable.offset))
        else {
            return;
        };
        // After an earlier loss, a boot that the node does not know may be from before that, and long made up for.
        let is_certain =
            shared.ledger.lost_boots.is_empty() || shared.ledger.resolve(&lost, shared.log.end()).is_some();
        if shared.ledger.note_lost(lost.boot) {
            if shared.ledger.losses.own.is_some() || is_certain && !self.groups.is_all_whole() {
                self.confirm_loss(shared);
            }
            self.suspect_loss(shared);
        }
    }

    /// Marks the node as recovering, durably, for as long as it awaits a peer.
    fn suspect_loss(&mut self, shared: &mut Shared) {
        let unread = self.groups.standing().awaited.clone();
        if unread.iter().any(|peer| !shared.ledger.owed.contains(peer)) {
            tracing::warn!(awaited = ?unread, "changes may be missing here; recovering them from the peers");
        }
        shared.ledger.owed.extend(unread);
        // A backup taken file by file may lack payloads that its ledger counts on.
        self.doubts_payloads = true;
        shared.ledger.doubt_earlier_boots();
        shared.ledger.lossy = true;
        self.suspects_loss = true;
        shared.ledger.review_loss();
        shared.ready.persist_ledger();
        self.groups.update_standing(shared, &self.links);
    }
}
