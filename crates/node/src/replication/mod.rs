//! Joins the links to the groups: it runs the rounds, and says what the peers' answers prove.
//!
//! It alone changes either, so the groups hear of every link that ends before they hear anything more. The parts above
//! read both, and ask for a `Clearance` before they answer from the store.

mod clearance;
mod greeting;
mod pace;
mod quorum;
mod recency;
mod round_starts;
mod rounds;
mod standby;

use std::time::Duration;

pub(crate) use clearance::{Clearance, Rebuff, Replies};
use instep_model::{DeviceId, NodeIndex, NodeInfo, SpaceId};
use instep_payload::Files;
use instep_wire::{BootId, ConnId, Now};
use rounds::Rounds;

use crate::{
    driver::{Config, Dial},
    groups::{Backlog, Groups},
    ledger::Losses,
    links::{Budget, Follower, Links, Shipper},
    losses::LossWatch,
    map::{LaneOf, Layout},
    protocol::{Inventory, Words},
    share::STARTING_TURN_CHANGES,
    shared::Shared,
};

pub(crate) struct Replication {
    links: Links,
    groups: Groups,
    rounds: Rounds,
    losses: LossWatch,
    /// Whether a loss has been suspected since the start. Recovering from it makes up for every earlier boot.
    suspects_loss: bool,
    /// Any of the log's payloads may be missing, whatever the ledger says.
    pub doubts_payloads: bool,
}

/// Stages and turns.
impl Replication {
    pub fn new(config: &Config, shared: &Shared) -> Self {
        let mut replication = Self {
            links: Links::new(config, shared),
            groups: Groups::new(config.pledge_after, shared.now),
            rounds: Rounds::new(config.stream_after, shared.now),
            losses: LossWatch::default(),
            suspects_loss: false,
            doubts_payloads: false,
        };
        replication.await_again(shared);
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
    pub fn await_again(&mut self, shared: &Shared) {
        self.groups.await_again(shared);
        self.restart(shared);
    }

    /// Goes on into the stage that follows `before`. No link may be open.
    pub fn enter_stage(&mut self, shared: &Shared, before: &Layout) {
        self.groups.enter_stage(shared, before);
        self.restart(shared);
    }

    /// Sets up the lanes anew. No link may be open.
    pub fn restart(&mut self, shared: &Shared) {
        self.links.restart(shared);
        self.groups.restart(shared, &self.links);
    }

    /// Notes that the node has never vouched for anything.
    pub fn begin_whole(&mut self, shared: &Shared) {
        self.groups.begin_whole(shared, &self.links);
    }

    /// Closes silent links, and dials. Returns the connections that have ended since the last call.
    pub fn keep_time(&mut self, shared: &mut Shared) -> Vec<(ConnId, LaneOf)> {
        self.links.keep_time(shared);
        self.pass_on_link_changes();
        std::mem::take(&mut self.links.ended)
    }

    /// Logs about `allowance` of the changes that the peers have shipped, and acknowledges what has become durable. The
    /// last turn `admitted` so many changes from devices.
    pub fn take_in(&mut self, shared: &mut Shared, allowance: usize, admitted: usize) {
        let least = if self.groups.standing().awaited.is_empty() { 0 } else { STARTING_TURN_CHANGES };
        let budget = Budget { changes: allowance.max(least), admitted, recent: self.first_recent_round(shared.now) };
        let taken = self.links.take_in(shared, budget, |peer| self.groups.acks_barred(peer));
        if let Some(log_end) = taken.caught_up_at {
            self.rounds.recency.note_caught_up(log_end);
        }
        for read in taken.reads {
            self.groups.note_read(shared, &self.links, read);
        }
    }

    /// Ships what has been logged, and sends the turn's `Ping`. It is in a `hurry` if a reader waits for all of the log.
    pub fn send_out(&mut self, shared: &mut Shared, hurry: bool) {
        self.hold_back_copies(shared);
        let spared = self.watch_rounds(shared);
        self.links.ship(shared, &spared, hurry);
        self.pass_on_link_changes();
        self.ping(shared);
    }

    /// Sends the parts of payloads that the followers have asked for.
    pub fn serve_payloads(&mut self, shared: &mut Shared, files: &Files) {
        for shipper in self.links.shippers.values_mut() {
            shipper.parts.serve(shared, shipper.conn, files);
        }
    }

    /// Has the groups take their steps, if that is due.
    pub fn review(&mut self, shared: &mut Shared, backlog: Backlog<'_>, beat: bool) {
        if !self.groups.is_review_due(shared, &self.links, backlog, beat) {
            return;
        }
        let given_up = self.groups.learn_given_up(shared, &self.links);
        for peer in given_up.gone.iter().filter(|peer| self.groups.standing().awaited.contains(peer)) {
            self.losses.note_given_up(shared, &self.links, *peer);
        }
        if self.groups.review(shared, &self.links, backlog, &given_up) {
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
        self.groups.prepare_to_stop(&self.links, self.rounds.pinged + 1, now)
    }

    pub fn may_stop(&self, shared: &Shared) -> bool {
        self.groups.may_stop(shared, &self.links)
    }

    /// Whether an operator has given the peer up, and it is indeed out of reach.
    pub fn is_gone(&self, shared: &Shared, peer: NodeIndex) -> bool {
        self.groups.is_gone(shared, &self.links, peer)
    }
}

/// What happens on the links. [`Links`] describes most of these.
impl Replication {
    pub fn dial_for(&mut self, shared: &mut Shared, peer: NodeIndex, purpose: Dial) {
        self.links.dial_for(shared, peer, purpose);
    }

    pub fn dial_node(&mut self, shared: &mut Shared, purpose: Dial, node: NodeInfo) {
        self.links.dial_node(shared, purpose, node);
    }

    pub fn dial_failed(&mut self, shared: &Shared, lane: LaneOf) {
        self.links.dial_failed(shared, lane, self.groups.standing().awaited.contains(&lane.0));
    }

    pub fn dialled(&mut self, shared: &mut Shared, conn: ConnId, id: DeviceId, lane: LaneOf) {
        self.links.dialled(shared, conn, id, lane);
    }

    /// Asks for the stream whose inventory has come, without the spaces that are now withheld.
    pub fn follow_after(&mut self, shared: &mut Shared, lane: LaneOf, inventory: &Inventory) {
        self.relink(shared);
        self.links.follow_after(shared, lane, inventory);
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

    pub fn hear_words(&mut self, shared: &Shared, peer: NodeIndex, words: Words) {
        // A note takes a `Pong` that is made after the word of its pledge.
        if self.groups.hear_words(shared, peer, words) {
            self.links.want_pings(|follower| follower.peer == peer);
        }
    }

    pub fn hear_of_barred(&mut self, shared: &mut Shared, boots: &[(NodeIndex, BootId)]) {
        self.links.hear_of_barred(shared, boots);
        self.pass_on_link_changes();
    }

    pub fn close(&mut self, shared: &mut Shared, conn: ConnId) {
        self.links.close(shared, conn);
        self.pass_on_link_changes();
    }

    pub fn close_all(&mut self, shared: &mut Shared) {
        self.links.close_all(shared);
        self.pass_on_link_changes();
    }

    pub fn closed(&mut self, shared: &Shared, conn: ConnId) {
        self.links.closed(shared, conn);
        self.pass_on_link_changes();
    }
}

/// Spaces that come as copies.
impl Replication {
    /// Has the streams leave out a space that the node has nothing of, from [`Replication::follow_after`] on.
    pub fn withhold(&mut self, shared: &Shared, space: SpaceId) {
        if self.links.withheld.insert(space) {
            self.groups.put_off(shared, space);
        }
    }

    pub fn stop_withholding(&mut self, shared: &mut Shared, spaces: &[SpaceId]) {
        for space in spaces {
            self.links.withheld.remove(space);
        }
        self.relink(shared);
    }

    fn relink(&mut self, shared: &mut Shared) {
        self.links.relink(shared);
        self.pass_on_link_changes();
        self.groups.update_standing(shared, &self.links);
    }
}

/// Losses of data. [`LossWatch`] describes these.
impl Replication {
    pub fn losses(&self) -> &LossWatch {
        &self.losses
    }

    pub fn change_losses(&mut self, shared: &mut Shared, change: impl FnOnce(&mut Losses)) {
        self.losses.change(shared, &self.links, change);
    }

    pub fn tell_losses(&mut self, shared: &mut Shared) {
        self.losses.tell(shared, &self.links);
    }

    pub fn hear_losses(&mut self, shared: &mut Shared, peer: NodeIndex, theirs: &Losses, has_log: bool) {
        self.losses.hear(shared, &self.links, peer, theirs, has_log);
    }

    pub fn confirm_loss(&mut self, shared: &mut Shared) {
        self.losses.confirm_own(shared, &self.links);
    }

    pub fn review_losses(&mut self, shared: &mut Shared, have_changed: bool) {
        self.losses.advance(shared, &self.links, self.groups.is_all_whole(), have_changed);
    }
}
