//! The first messages of a stream, which show whether either disk has gone back in time.

use instep_model::Digest;
use instep_rules::Witness;
use instep_store::Offset;
use instep_wire::{BootId, Now, Position};

use super::Replication;
use crate::{
    driver::{Error, PeerConn, Remote},
    ledger::Ledger,
    links::inventory,
    log::Log,
    map::{Gossip, LaneOf, Presences, Progress},
    protocol::{Follow, Message, View},
    ready::Ready,
};

/// A [`Message::Welcome`], and the lane that it has come on.
pub(crate) struct Welcome {
    pub lane: LaneOf,
    pub boot: BootId,
    pub start: Offset,
    pub witnessed: Option<Position>,
}

/// What to tell a peer about the next map. It has been `sent` some of the proposals before.
pub(crate) fn gossip(
    ledger: &mut Ledger,
    ready: &mut Ready,
    receiver: Witness,
    sent: &[Digest],
    presences: Presences,
) -> Message {
    let Ledger { agreement, ending, layout, index, .. } = ledger;
    let (on_map, on_ending) = (agreement.votes.tell(*index, receiver), ending.votes.tell(*index, receiver));
    if on_map.must_store_first || on_ending.must_store_first {
        ready.persist_ledger();
    }
    let unsent = agreement.proposals.iter().filter(|(hash, _)| !sent.contains(hash));
    Message::Agreement(Box::new(Gossip {
        newest: layout.target().version,
        proposals: unsent.map(|(_, map)| map.clone()).collect(),
        votes: on_map.tallies,
        progress: Progress {
            stage: layout.stage(),
            done: agreement.done.clone(),
            presences,
            withdrawal: ending.withdrawal.clone(),
            votes: on_ending.tallies,
        },
    }))
}

impl Replication {
    /// Returns false if the node has not asked for an inventory, or is not to have one.
    pub fn answer_with_inventory(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        ready: &mut Ready,
        Remote { conn, id }: Remote,
        follow: &Follow,
    ) -> bool {
        let lane = self.links.agreed_lane(ledger, id, follow).filter(|_| follow.wants_inventory);
        // A copy does not wait for the stream, and must bring no space that has yet to be closed.
        if lane.is_some() && ledger.losses.own.is_some_and(|own| own.is_certain) {
            ready.send(conn, &self.losses.message(log, ledger));
        }
        lane.map(|lane| ready.send(conn, &Message::Inventory(inventory(log, ledger, lane)))).is_some()
    }

    /// Starts shipping to a node that has asked, or tells it why not. Any newer layout of its has been adopted.
    pub fn followed(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        Remote { conn, id }: Remote,
        follow: &Follow,
        now: Now,
    ) {
        let Some(lane) = self.links.agreed_lane(ledger, id, follow) else {
            ready.send(conn, &Message::Differ(Box::new(View::of(ledger, &follow.view.outline.maps))));
            return ready.close(conn);
        };
        let is_barred = self.links.turns_away(ready, conn, lane.0, follow.boot, now);
        if !is_barred {
            self.links.make_way(ready, lane, follow.boot, now);
        }
        self.pass_on_link_changes();
        if is_barred {
            return;
        }
        self.check_witness(log, ledger, ready, follow.witnessed, now);
        // After a power cut the peer may remember an earlier boot than it does now, which must not start another recovery.
        for position in follow.cursor.iter().filter(|_| self.suspects_loss) {
            if ledger.resolve(position, log.end()) != Some(position.offset) {
                ledger.note_lost(position.boot);
            }
        }
        self.links.begin_shipping(log, ledger, ready, PeerConn { conn, peer: lane.0 }, follow, now);
        self.pass_on_link_changes();
        self.tell_doubts(log, ledger, ready, conn);
        if let Some(runs) = ledger.backups {
            ready.send(conn, &Message::Backups(runs));
        }
        if ledger.backup_keys != Default::default() {
            ready.send(conn, &Message::BackupKeys(ledger.backup_keys.clone()));
        }
        let gossip = gossip(ledger, ready, self.groups.witness(ledger, lane.0), &[], Presences::default());
        ready.send(conn, &gossip);
        ready.send(conn, &self.losses.message(log, ledger));
    }

    pub fn welcomed(&mut self, log: &Log, ledger: &mut Ledger, ready: &mut Ready, welcome: Welcome, now: Now) {
        let Welcome { lane, boot, start, witnessed } = welcome;
        let Some(conn) = self.links.followers.get(&lane).and_then(|it| it.link.as_ref()).map(|link| link.conn) else {
            return;
        };
        if self.links.turns_away(ready, conn, lane.0, boot, now) {
            return self.pass_on_link_changes();
        }
        self.check_witness(log, ledger, ready, witnessed, now);
        self.links.followers.entry(lane).and_modify(|follower| follower.welcomed(boot, start));
        self.links.found_at_address(ready, lane, boot, now);
        self.pass_on_link_changes();
    }

    /// Compares the log with what a peer was once told is durable. One recovery makes up for all of a lost boot, so a
    /// peer that goes on remembering it does not start another.
    fn check_witness(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        witnessed: Option<Position>,
        now: Now,
    ) {
        ledger.unmet_boots = 0;
        let Some(lost) = witnessed.filter(|durable| ledger.resolve(durable, log.end()) != Some(durable.offset)) else {
            return;
        };
        // This very process has said more than it has, so its memory is from a snapshot, and proves nothing about its log.
        if lost.node == ledger.me() && lost.boot == ledger.boot() {
            ready.fatal = Some(Error::WentBack);
            return;
        }
        // After an earlier loss, a boot that the node does not know may be from before that, and long made up for.
        let is_certain = ledger.lost_boots.is_empty() || ledger.resolve(&lost, log.end()).is_some();
        if ledger.note_lost(lost.boot) {
            self.doubted.is_of_an_earlier_disk |= ledger.resolve(&lost, log.end()).is_none();
            if ledger.losses.own.is_some() || is_certain && !self.groups.is_all_whole() {
                self.confirm_loss(log, ledger, ready, now);
            }
            self.suspect_loss(ledger, ready, now);
        }
    }

    /// Marks the node as recovering, durably, for as long as it awaits a peer.
    fn suspect_loss(&mut self, ledger: &mut Ledger, ready: &mut Ready, now: Now) {
        let unread = self.groups.standing().awaited.clone();
        if unread.iter().any(|peer| !ledger.owed.contains(peer)) {
            tracing::warn!(awaited = ?unread, "changes may be missing here; recovering them from the peers");
        }
        ledger.owed.extend(unread);
        // A backup taken file by file may lack payloads that its ledger counts on.
        self.doubts_payloads = true;
        ledger.doubt_earlier_boots();
        ledger.lossy = true;
        self.suspects_loss = true;
        ledger.review_loss();
        ready.persist_ledger();
        self.groups.update_standing(ledger, &self.links, now);
    }
}
