//! Joins the links to the groups: it runs the rounds, and says what the peers' answers prove.
//!
//! It alone changes either, so the groups hear of every link that ends before they hear anything more. The parts above
//! read both, and ask for a `Clearance` before they answer from the store.

mod claims;
mod clearance;
mod deposits;
mod greeting;
mod lapsed;
mod pace;
mod quorum;
mod recency;
mod round_starts;
mod rounds;
mod standby;

use std::{collections::BTreeSet, time::Duration};

use claims::Claims;
pub(crate) use clearance::{Clearance, Rebuff, Replies};
pub(crate) use greeting::{Welcome, gossip};
use instep_model::{DeviceId, NodeIndex, SpaceId};
use instep_payload::Files;
use instep_wire::{BootId, ConnId, Now};
use lapsed::Doubted;
use rounds::Rounds;

use crate::{
    driver::{Config, Dial},
    groups::{Backlog, Groups},
    ledger::{Ledger, Losses},
    links::{Budget, Follower, Haste, Links, Shipper},
    log::Log,
    losses::{LossWatch, keeping, returning},
    map::{LaneOf, Pair},
    protocol::{Inventory, Words, Workload},
    ready::Ready,
    share::STARTING_TURN_CHANGES,
};

pub(crate) struct Replication {
    links: Links,
    groups: Groups,
    rounds: Rounds,
    claims: Claims,
    doubted: Doubted,
    losses: LossWatch,
    /// Whether a loss has been suspected since the start. Recovering from it makes up for every earlier boot.
    suspects_loss: bool,
    /// Any of the log's payloads may be missing, whatever the ledger says.
    pub doubts_payloads: bool,
    /// What this node's `Pong`s say of its intake.
    pub workload: Workload,
}

/// Stages and turns.
impl Replication {
    pub fn new(config: &Config, log: &Log, ledger: &Ledger, now: Now) -> Self {
        let mut replication = Self {
            links: Links::new(config, ledger),
            groups: Groups::new(config.pledge_after, now),
            rounds: Rounds::new(config.stream_after, now),
            claims: Claims::new(ledger),
            doubted: Doubted { end: log.end(), ..Doubted::default() },
            losses: LossWatch::default(),
            suspects_loss: false,
            doubts_payloads: false,
            workload: Workload::default(),
        };
        replication.await_again(log, ledger, now);
        replication
    }

    pub fn links(&self) -> &Links {
        &self.links
    }

    pub fn groups(&self) -> &Groups {
        &self.groups
    }

    fn pass_on_link_changes(&mut self) {
        self.groups.hear_of_links(std::mem::take(&mut self.links.changes));
    }

    /// Forgets all that the node has proved about its log, as a start does. No link may be open, and no session.
    pub fn await_again(&mut self, log: &Log, ledger: &Ledger, now: Now) {
        self.groups.await_again(ledger);
        self.restart(log, ledger, now);
    }

    /// Goes on into a later stage, with the links of the `undisturbed` peers and what is known beside the `lasting` pairs.
    /// No other link may be open.
    pub fn enter_stage(
        &mut self,
        log: &Log,
        ledger: &Ledger,
        undisturbed: &BTreeSet<NodeIndex>,
        lasting: &BTreeSet<Pair>,
        now: Now,
    ) {
        self.groups.enter_stage(ledger, lasting);
        self.links.restart(log, ledger, undisturbed, now);
        self.groups.restart(ledger, &self.links, undisturbed, now);
    }

    /// Sets up the lanes anew. No link may be open.
    pub fn restart(&mut self, log: &Log, ledger: &Ledger, now: Now) {
        self.forget_copies();
        self.links.restart(log, ledger, &BTreeSet::new(), now);
        self.groups.restart(ledger, &self.links, &BTreeSet::new(), now);
    }

    /// Closes silent links, and dials. Returns the connections that have ended since the last call.
    pub fn keep_time(&mut self, ledger: &Ledger, ready: &mut Ready, now: Now) -> Vec<(ConnId, LaneOf)> {
        self.links.keep_time(ledger, ready, now);
        self.pass_on_link_changes();
        std::mem::take(&mut self.links.ended)
    }

    /// Logs about `allowance` of the changes that the peers have shipped, and acknowledges what has become durable. The
    /// last turn `admitted` so many changes from devices.
    pub fn take_in(
        &mut self,
        log: &mut Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        allowance: usize,
        admitted: usize,
        now: Now,
    ) {
        let least = if self.groups.standing().awaited.is_empty() { 0 } else { STARTING_TURN_CHANGES };
        let budget = Budget { changes: allowance.max(least), admitted, recent: self.first_recent_round(now) };
        let taken = self.links.take_in(log, ledger, ready, budget, |peer| self.groups.acks_barred(peer), now);
        if let Some(log_end) = taken.caught_up_at {
            self.rounds.recency.note_caught_up(log_end);
        }
        for read in taken.reads {
            self.groups.note_read(log, ledger, &self.links, read);
        }
    }

    /// Ships what has been logged, and sends the turn's `Ping`. It is in a `hurry` if a reader waits for all of the log.
    pub fn send_out(&mut self, log: &mut Log, ledger: &Ledger, ready: &mut Ready, hurry: bool, now: Now) {
        self.tell_claims(ledger, ready);
        self.hold_back_copies(log, ledger);
        let spared = self.watch_rounds(log, ledger, ready, now);
        let is_steady = self.rounds.pace.is_streaming(now);
        self.links.ship(log, ledger, ready, &Haste { spared, hurry, is_steady }, now);
        self.pass_on_link_changes();
        self.ping(log, ledger, ready, now);
    }

    /// Sends the parts of payloads that the followers have asked for.
    pub fn serve_payloads(&mut self, ready: &mut Ready, files: &Files) {
        for shipper in self.links.shippers.values_mut() {
            shipper.parts.serve(ready, shipper.conn, files);
        }
    }

    /// See [`Groups::note_left_behind`].
    pub fn note_left_behind(&mut self, nodes: impl Iterator<Item = NodeIndex>) {
        self.groups.note_left_behind(nodes);
    }

    /// Has the groups take their steps, if that is due.
    pub fn review(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        backlog: Backlog<'_>,
        beat: bool,
        now: Now,
    ) {
        if !self.groups.is_review_due(log, ledger, &self.links, backlog, beat, now) {
            return;
        }
        for peer in self.groups.begin_review(ledger, ready, &self.links, now) {
            self.losses.note_given_up(log, ledger, ready, &self.links, peer, now);
        }
        if self.groups.review(log, ledger, ready, &self.links, backlog, now) {
            self.links.want_pings(|_| true);
        }
    }

    /// When the next turn is due, if the last was at `now`.
    pub fn next_wake(&self, now: Now) -> Now {
        let all =
            [self.links.next_wake(now), self.ping_at(), self.groups.next_wake(now), self.rounds.standby.next_wake()];
        all.into_iter().flatten().fold(self.rounds.heartbeat_at, Now::min)
    }

    /// Has the node find out which peers are there, and pledge wherever one is missing. Gives the longest that this takes.
    pub fn prepare_to_stop(&mut self, now: Now) -> Duration {
        self.links.want_pings(|_| true);
        self.claims.close_for_good();
        self.groups.prepare_to_stop(&self.links, self.rounds.pinged + 1, now)
    }

    pub fn may_stop(&self, ledger: &Ledger, now: Now) -> bool {
        self.groups.may_stop(ledger, &self.links, now) && !self.claims.delays_stop(now)
    }

    /// Whether an operator has given the peer up, and it is indeed out of reach.
    pub fn is_gone(&self, ledger: &Ledger, peer: NodeIndex, now: Now) -> bool {
        self.groups.is_gone(ledger, &self.links, peer, now)
    }
}

/// What happens on the links. [`Links`] describes most of these.
impl Replication {
    pub fn dial_for(&mut self, ledger: &Ledger, ready: &mut Ready, peer: NodeIndex, purpose: Dial) {
        self.links.dial_for(ledger, ready, peer, purpose);
    }

    pub fn dial_failed(&mut self, lane: LaneOf, now: Now) {
        self.links.dial_failed(lane, self.groups.standing().awaited.contains(&lane.0), now);
    }

    pub fn dialled(&mut self, ledger: &Ledger, ready: &mut Ready, conn: ConnId, id: DeviceId, lane: LaneOf, now: Now) {
        self.links.dialled(ledger, ready, conn, id, lane, now);
    }

    /// Asks for the stream whose inventory has come, without the spaces that are now withheld.
    pub fn follow_after(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        lane: LaneOf,
        inventory: &Inventory,
        now: Now,
    ) {
        self.relink(log, ledger, ready, now);
        self.links.follow_after(ledger, ready, lane, inventory);
    }

    pub fn heard(&mut self, conn: ConnId, now: Now) -> Option<(LaneOf, bool)> {
        self.links.heard(conn, now)
    }

    /// One end of a link, to take the frames that concern nothing else.
    pub fn follower_mut(&mut self, lane: LaneOf) -> Option<&mut Follower> {
        self.links.followers.get_mut(&lane)
    }

    pub fn shipper_mut(&mut self, lane: LaneOf) -> Option<&mut Shipper> {
        self.links.shippers.get_mut(&lane)
    }

    pub fn hear_words(&mut self, ledger: &Ledger, peer: NodeIndex, words: Words) {
        // A note takes a `Pong` that is made after the word of its pledge.
        if self.groups.hear_words(ledger, peer, words) {
            self.links.want_pings(|follower| follower.peer == peer);
        }
    }

    pub fn hear_of_barred(&mut self, ready: &mut Ready, boots: &[(NodeIndex, BootId)], now: Now) {
        self.links.hear_of_barred(ready, boots, now);
        self.pass_on_link_changes();
    }

    pub fn close(&mut self, ready: &mut Ready, conn: ConnId, now: Now) {
        self.links.close(ready, conn, now);
        self.pass_on_link_changes();
    }

    pub fn close_all_but(&mut self, ready: &mut Ready, undisturbed: &BTreeSet<NodeIndex>, now: Now) {
        self.links.close_all_but(ready, undisturbed, now);
        self.pass_on_link_changes();
    }

    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.links.closed(conn, now);
        self.pass_on_link_changes();
    }
}

/// Spaces that come as copies.
impl Replication {
    /// Has the streams leave out a space that the node has nothing of, from [`Replication::follow_after`] on.
    pub fn withhold(&mut self, ledger: &Ledger, space: SpaceId) {
        if self.links.withheld.insert(space) {
            self.groups.put_off(ledger, space);
        }
    }

    /// Call it when all copies are given up, before the lanes that have left them out are set up anew.
    pub fn forget_copies(&mut self) {
        self.links.withheld.clear();
    }

    pub fn stop_withholding(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, spaces: &[SpaceId], now: Now) {
        for space in spaces {
            self.links.withheld.remove(space);
        }
        self.relink(log, ledger, ready, now);
    }

    fn relink(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready, now: Now) {
        self.links.relink(log, ledger, ready, now);
        self.pass_on_link_changes();
        self.groups.update_standing(ledger, &self.links, now);
    }
}

/// Losses of data. [`LossWatch`] describes these.
impl Replication {
    pub fn change_losses(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        change: impl FnOnce(&mut Losses),
        now: Now,
    ) {
        self.losses.change(log, ledger, ready, &self.links, change, now);
    }

    pub fn tell_losses(&mut self, log: &Log, ledger: &Ledger, ready: &mut Ready) {
        self.losses.tell(log, ledger, ready, &self.links);
    }

    /// Takes what a peer tells. [Compare the pasts](Losses::compare_pasts) first, since this evens them out.
    pub fn hear_losses(
        &mut self,
        log: &Log,
        ledger: &mut Ledger,
        ready: &mut Ready,
        peer: NodeIndex,
        theirs: &Losses,
        now: Now,
    ) {
        returning::close_spaces_of_a_late_backup(log, ledger, ready, theirs, now);
        keeping::keep_after_unseen_loss(log, ledger, theirs);
        self.losses.note_theirs(ledger, peer, theirs);
        self.change_losses(log, ledger, ready, |losses| losses.merge(theirs), now);
    }

    /// Takes a turn's steps. The peers are told of the losses anyway if those `have_changed`.
    pub fn review_losses(&mut self, log: &Log, ledger: &mut Ledger, ready: &mut Ready, now: Now) {
        if self.losses.take_due_births(now) {
            self.tell_losses(log, ledger, ready);
        }
        let has_recovered = self.groups.has_recovered(ledger, &self.links);
        self.losses.review_own(log, ledger, ready, &self.links, has_recovered, now);
    }

    pub fn confirm_loss(&mut self, log: &Log, ledger: &mut Ledger, ready: &mut Ready, now: Now) {
        self.losses.confirm_own(log, ledger, ready, &self.links, now);
    }
}
