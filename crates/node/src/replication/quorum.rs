//! What the links' answers prove, given whose answers the groups let count.

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::Now;

use super::Replication;
use crate::{
    ledger::Ledger,
    links::{Follower, Shipper},
    log::{Fullness, Log},
    map::Placement,
    protocol::Round,
};

impl Replication {
    /// The streams from the co-owners whose answers this node may count.
    pub(super) fn voters(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Follower> {
        self.links.sources(me, place).filter(|follower| self.groups.works_with(follower.peer, place))
    }

    /// The streams on which the co-owners get a space from this node, if their acknowledgements count.
    pub fn sinks(&self, me: NodeIndex, place: &Placement) -> impl Iterator<Item = &Shipper> {
        self.links.all_sinks(me, place).filter(|shipper| {
            self.groups.works_with(shipper.need.follower, place)
                && !shipper.barred.iter().any(|third| place.is_owner(*third))
        })
    }

    /// The last round in which the own log has been brought to hold all that two clear owners had logged.
    pub fn passed_round(&self, ledger: &Ledger, place: &Placement) -> Round {
        let answer = |follower: &Follower| {
            let pong = follower.pong.as_ref()?;
            pong.counts(follower.peer, place).then_some(pong.number)
        };
        let best = self.voters(ledger.me(), place).filter_map(answer).max();
        best.filter(|_| self.groups.is_clear(ledger, place)).unwrap_or(0)
    }

    /// Whether a round begun now can be expected to pass.
    pub fn has_quorum(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        self.groups.is_clear(ledger, place) && self.voters(ledger.me(), place).any(|it| it.can_answer(now, place))
    }

    /// Whether both co-owners are in reach, and neither has said that it cannot vote or write.
    pub fn has_two_sound_co_owners(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        let is_sound = |it: &&Follower| {
            it.is_lively(now) && it.pong.as_ref().is_none_or(|pong| pong.counts(it.peer, place) && !pong.cannot_write)
        };
        self.links.sources(ledger.me(), place).filter(is_sound).count() >= 2
    }

    /// Whether this node has to read much of a co-owner's log first: after a start, a loss of data or a long absence.
    pub fn awaits_co_owner(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        !self.groups.is_whole(ledger.me(), place)
            || self.links.sources(ledger.me(), place).any(Follower::is_catching_up)
                && !self.has_quorum(ledger, place, now)
    }

    /// Whether a co-owner is there to acknowledge changes of the space.
    pub fn has_sink(&self, ledger: &Ledger, place: &Placement, now: Now) -> bool {
        self.sinks(ledger.me(), place).any(|shipper| now < shipper.heard + shipper.rhythm.lull())
    }

    /// Whether some peer says that it is filling the queues of its links and disks.
    pub fn is_any_peer_queueing(&self, now: Now) -> bool {
        let heard = self.links.followers.values().filter(|follower| follower.is_lively(now));
        heard.filter_map(|follower| follower.pong.as_ref()).any(|pong| pong.workload.is_queueing)
    }

    /// Whether the node has too much unsaved to take more of a space. Spaces that cannot save may use up the budget
    /// for good, so those that can have half as much again to themselves.
    pub fn is_crowded(&self, log: &Log, ledger: &Ledger, space: SpaceId, now: Now) -> bool {
        let can_save = || self.sinks(ledger.me(), &ledger.place(space)).any(|it| it.is_acknowledging(now));
        log.has_too_much_unsaved() && (log.unsaved_bytes() > log.most_unsaved_bytes / 2 * 3 || !can_save())
    }

    /// Whether fewer than two of the owners in reach have room for ordinary changes. What could not be saved would hold up
    /// any deletion behind it.
    pub fn lacks_room(&self, log: &Log, ledger: &Ledger, space: SpaceId, now: Now) -> bool {
        let place = ledger.place(space);
        let heard = self.voters(ledger.me(), &place).filter(|voter| voter.is_lively(now));
        let cannot_write = heard.filter_map(|voter| {
            voter.pong.as_ref().map(|pong| pong.cannot_write || pong.stopped_spaces.contains(&space))
        });
        log.fullness >= Fullness::Full || log.shares.stopped.contains(&space) || cannot_write.min() == Some(true)
    }

    /// Whether two owners are known to have stopped the space, since it takes most of their disks.
    pub fn is_stopped(&self, log: &Log, ledger: &Ledger, place: &Placement) -> bool {
        let pongs = self.links.sources(ledger.me(), place).filter_map(|follower| follower.pong.as_ref());
        let lists = pongs.map(|pong| &pong.stopped_spaces).chain([&log.shares.stopped]);
        lists.filter(|stopped| stopped.contains(&place.space)).count() >= 2
    }

    /// How far the records of a space are saved: durable here, and acknowledged by a co-owner on its current link.
    pub fn frontier(&self, me: NodeIndex, synced: Offset, place: &Placement) -> Offset {
        let acked = |shipper: &Shipper| shipper.acked.min(synced);
        match place.is_owner(me) {
            // A refill could not keep all that it reads in memory. Its vote waits for an acknowledgement that counts.
            true if self.groups.is_reading(me, place) => self.links.all_sinks(me, place).map(acked).max().unwrap_or(0),
            true if place.has_moved() && !self.groups.is_old_quorum_sealed(me, place.old) => 0,
            true => self.sinks(me, place).map(acked).max().unwrap_or(0),
            false if place.is_gained_by(me) => synced,
            false => 0,
        }
    }
}
