//! Telling operators how the node is, and taking their proposals for a new map.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use instep_feed::Feed;
use instep_model::{ClusterMap, DeviceId, NodeIndex, SpaceId};
use instep_rules::Finding;
use instep_store::Shown;

use crate::{
    AdminReply, AdminRequest, Counters, Lack, PeerStatus, Saver, SpaceStatus, Status, Wait, WaitCause,
    disk_watch::Health,
    layout::{Lane, Placement},
};

/// Both sides of a node at one moment.
#[derive(Clone, Copy)]
pub struct Report<'a> {
    /// The side that saves.
    pub saver: &'a Saver,
    /// The side that serves.
    pub feed: &'a Feed,
}

impl Report<'_> {
    /// How many trees a comparison with another owner has found to lack a saved change. Checks expect none.
    pub fn short_trees(&self) -> u64 {
        self.saver.audit.short_trees
    }

    /// How often the saving thread has waited for the disk itself: to install a copy, or to build the index again.
    pub fn blocking_steps(&self) -> u64 {
        self.saver.shared.log.blocking_steps
    }

    /// Whether the disk has not answered for so long that the node has closed its links.
    pub fn is_disk_hung(&self) -> bool {
        self.saver.disk_watch.health() == Health::Hung
    }

    /// Whether the node serves a space, and holds the note of a co-owner there. Checks expect it to have all that is saved.
    pub fn holds_note(&self, space: SpaceId) -> bool {
        let Saver { shared, peers, .. } = self.saver;
        let place = shared.peek_place(space);
        let is_here = |(pledger, third): &(_, _)| place.is_owner(*pledger) && place.is_owner(*third);
        peers.is_clear(shared, &place) && shared.ledger.pledges.notes.iter().any(is_here)
    }

    /// The node's state.
    pub fn status(&self) -> Status {
        let (shared, ledger, feed) = (&self.saver.shared, &self.saver.shared.ledger, self.feed.stats());
        let kept = || self.saver.peers.followers.values().filter(|follower| follower.lane == Lane::Kept);
        let peer = |follower: &crate::peers::Follower| {
            let shipper = self.saver.peers.shippers.get(&(follower.peer, Lane::Kept));
            PeerStatus {
                index: follower.peer,
                connected: follower.conn().is_some() && shipper.is_some_and(|shipper| shipper.is_counted()),
                behind_bytes: follower.behind_bytes(),
                unacknowledged_bytes: shipper.map_or(0, |shipper| shipper.unacknowledged_bytes(shared)),
                has_twin: self.saver.peers.has_twin(follower.peer, shared.now),
                storage_full: follower.pong.as_ref().is_some_and(|pong| pong.cannot_write),
            }
        };
        let places = shared.log.spaces().into_iter().map(|space| shared.peek_place(space));
        let places: Vec<_> = places.filter(|place| place.is_holder(ledger.index)).collect();
        let (peers, owned) = (&self.saver.peers, || places.iter().filter(|place| place.is_owner(ledger.index)));
        let serves_all = owned().all(|place| {
            peers.has_quorum(shared, place)
                && peers.keeps_up(shared, place)
                && peers.has_writing_co_owner(shared, place)
        });
        let lacks: Vec<_> =
            owned().filter_map(|place| self.lack(place)).filter(|lack| *lack != Lack::LostPayloads).collect();
        let spaces_behind = lacks.iter().filter(|lack| **lack < Lack::Payloads).count();
        let lacks_room = self.saver.payloads.fetcher.lacks_room();
        let for_room = |wait: Wait| match wait.cause {
            WaitCause::Payloads if lacks_room => Wait { cause: WaitCause::Room, ..wait },
            _ => wait,
        };
        let (mut waits, mut holders) = (peers.waits(shared), self.saver.payloads.awaited_holders(shared, peers));
        holders.retain(|peer| waits.iter().all(|wait| wait.peer != *peer));
        waits.splice(..0, holders.into_iter().map(|peer| Wait { peer, cause: WaitCause::Payloads }));
        let (mut can_restart_without, relied_on) =
            (peers.noted_absentees(shared), self.saver.payloads.relied_on(shared));
        can_restart_without.retain(|peer| !relied_on.contains(peer));
        let hears_voter = kept().any(|follower| {
            follower.is_lively(shared.now)
                && follower.has_answered(peers.first_recent_round(shared.now))
                && follower.pong.as_ref().is_some_and(|pong| pong.is_whole_for(ledger.index))
        });
        // A node that has reported itself recovered is not found recovering again after a restart.
        let durable = if shared.ready.is_held() { self.saver.persister.durable() } else { ledger };
        let is_lossy = ledger.lossy || durable.lossy;
        let handing_over = self.saver.handover.spaces_left(shared) as u64;
        let owes_only_votes = !ledger.layout.is_sealed()
            && ledger.owed.iter().all(|&peer| waits.contains(&Wait { peer, cause: WaitCause::Vote }));
        Status {
            index: ledger.index,
            ready: peers.is_whole_in_all_spaces(shared)
                && (!is_lossy || !ledger.owed.is_empty() && owes_only_votes)
                && (ledger.losses.own.is_some() || durable.losses.own.is_none())
                && handing_over == 0
                && serves_all
                && hears_voter
                && !self.saver.intake.paused,
            recovering: !ledger.owed.is_empty() || is_lossy || shared.doubts_its_log(),
            awaited: self.saver.peers.standing.awaited.clone(),
            waits: waits.into_iter().map(for_room).collect(),
            only_holders: self.saver.payloads.only_holders(shared, peers).into_iter().collect(),
            can_restart_without,
            storage_full: self.saver.timers.is_disk_failing(),
            storage_error: self.saver.timers.disk_error().map(Into::into),
            payload_error: self.saver.payloads.failures.first().map(Into::into),
            storage_stalled: self.saver.disk_watch.health() > Health::Sound,
            map: ledger.layout.map.clone(),
            confirmed: ledger.confirmed,
            // A node that has left hears of no later stage, so it would report this one for good.
            transition: self.saver.transition_status().filter(|_| !ledger.is_removed()),
            proposals: ledger.agreement.proposals.values().cloned().collect(),
            removed: ledger.is_removed(),
            offers_backup: shared.offered_loss().is_some(),
            spaces: places.len() as u64,
            closed_spaces: places.iter().filter(|place| shared.is_closed(place.space)).count() as u64,
            closure: ledger.losses.closure().clone(),
            has_loss: ledger.losses.own.or(durable.losses.own).is_some(),
            handing_over,
            former_nodes: self.saver.former.waiting(shared),
            spaces_behind: spaces_behind as u64,
            spaces_lacking_payloads: (lacks.len() - spaces_behind) as u64,
            lacks_room: self.saver.payloads.fetcher.turns_payloads_away(),
            devices: feed.connections as u64,
            subscriptions: feed.subscriptions as u64,
            catching_up: feed.catching_up as u64,
            fetching: feed.widening as u64,
            log_bytes: shared.log.end(),
            disk_bytes: shared.disk_bytes,
            unsaved: shared.log.unsaved_count(),
            missing_payloads: self.saver.payloads.missing_count(),
            lost_payloads: places.iter().map(|place| self.saver.payloads.lost_count(place.space)).sum(),
            damaged_trees: ledger.stranded.values().sum(),
            lacks_bbr: shared.config.lacks_bbr,
            set_apart_bytes: self.saver.salvage.log_bytes(),
            peers: kept().map(peer).collect(),
            counters: Counters {
                device_bytes: feed.totals.sent_bytes,
                comparison_steps: feed.totals.comparison_steps,
                trees_served: feed.totals.trees_served,
                fetches_deferred: feed.totals.deferred,
                mended_blocks: self.saver.shared.log.store.mended_blocks(),
                ..shared.counters
            },
        }
    }

    /// One space, if the node has it.
    pub fn space(&self, space: SpaceId) -> Option<SpaceStatus> {
        self.space_status(space, &self.feed.subscriptions())
    }

    /// Every space that the node has.
    pub fn spaces(&self) -> Vec<SpaceStatus> {
        let subscriptions = self.feed.subscriptions();
        let spaces: BTreeSet<_> =
            self.saver.shared.log.store.spaces().chain(self.saver.taking.shown_spaces()).collect();
        spaces.into_iter().filter_map(|space| self.space_status(space, &subscriptions)).collect()
    }

    fn space_status(&self, space: SpaceId, subscriptions: &BTreeMap<SpaceId, usize>) -> Option<SpaceStatus> {
        let (shared, place) = (&self.saver.shared, self.saver.shared.peek_place(space));
        let devices = subscriptions.get(&space).map_or(0, |count| *count as u64);
        let (lost_payloads, lost_mark) = (self.saver.payloads.lost_count(space), self.saver.payloads.lost_mark(space));
        if let Some(Shown { digest, objects, .. }) = self.saver.taking.shown(space) {
            let name = shared.log.has_saved(space).then(|| shared.log.name(space)).flatten();
            return Some(SpaceStatus {
                space,
                name,
                devices,
                digest,
                objects,
                serving: false,
                lack: Some(Lack::Content),
                lost_payloads,
                lost_mark,
                closed: shared.is_closed(space),
            });
        }
        let types = self.saver.shared.log.store.types(space).filter(|(ty, _)| !ty.is_members());
        (shared.log.has_saved(space) && place.is_holder(shared.me())).then(|| SpaceStatus {
            space,
            name: shared.log.name(space),
            devices,
            digest: self.saver.shared.log.store.space_digest(space),
            objects: types.map(|(_, summary)| summary.trees).sum(),
            closed: shared.is_closed(space),
            serving: self.saver.peers.is_clear(shared, &place),
            lack: self.lack(&place),
            lost_payloads,
            lost_mark,
        })
    }

    fn lack(&self, place: &Placement) -> Option<Lack> {
        let Saver { shared, peers, payloads, taking, .. } = self.saver;
        Some(match () {
            () if taking.shown(place.space).is_some() => Lack::Content,
            () if !peers.is_clear(shared, place) => Lack::Confirmation,
            () if !peers.is_current(shared, place) => Lack::Changes,
            () => match payloads.lacking().worst(place.space, peers.recent_from(shared))? {
                Finding::Lost => Lack::LostPayloads,
                Finding::Owed if payloads.failures.has_any_in(place.space) => Lack::Storage,
                Finding::Owed if !payloads.fetcher.lacks_room() => Lack::Payloads,
                Finding::Owed | Finding::Elsewhere(_) => Lack::Room,
            },
        })
    }
}

impl Saver {
    /// Takes the size of the node's folder, which the driver measures.
    pub fn set_disk_bytes(&mut self, bytes: u64) {
        self.shared.disk_bytes = bytes;
    }

    pub(crate) fn answer_operator(&mut self, feed: &Feed, id: DeviceId, request: &[u8]) -> Bytes {
        let status = |saver: &Self| AdminReply::Status(Report { saver, feed }.status().into());
        let outcome = match AdminRequest::read(request) {
            _ if id != self.shared.ledger.layout.map.admin => Err("this takes the cluster's admin key".into()),
            Err(why) => Err(why),
            Ok(AdminRequest::Status) => Ok(status(self)),
            Ok(AdminRequest::Spaces) => Ok(AdminReply::Spaces(Report { saver: self, feed }.spaces())),
            Ok(_) if self.is_stuck() => Err("this node's disk does not answer; ask another".into()),
            Ok(AdminRequest::Open(opened)) => {
                self.peers.change_losses(&mut self.shared, |losses| losses.open(opened.into_iter()));
                Ok(status(self))
            }
            Ok(AdminRequest::Propose(map)) => self.propose(map, false).map(|()| status(self)),
            Ok(AdminRequest::ProposeAcceptingLoss(map)) => self.propose(map, true).map(|()| status(self)),
            Ok(AdminRequest::Trust(id)) => {
                self.former.trust(&mut self.shared, &mut self.peers, id);
                Ok(status(self))
            }
            Ok(AdminRequest::GiveUp(node)) => {
                let ledger = &mut self.shared.ledger;
                if ledger.may_be_given_up(node) && ledger.pledges.given_up.insert(node) {
                    self.shared.ready.persist_ledger();
                }
                Ok(status(self))
            }
        };
        instep_wire::encode(&outcome.unwrap_or_else(AdminReply::Refused))
    }

    fn propose(&mut self, map: ClusterMap, accepts_loss: bool) -> Result<(), String> {
        let retired: Vec<_> = self.shared.ledger.peers().filter(|peer| map.node(*peer).is_none()).collect();
        let mut holders = self.payloads.awaited_holders(&self.shared, &self.peers);
        holders.extend(self.payloads.only_holders(&self.shared, &self.peers));
        holders.extend(self.peers.awaited_co_owners(&self.shared));
        let kept =
            || retired.iter().filter(|peer| !accepts_loss && !self.shared.ledger.pledges.given_up.contains(peer));
        let needed = kept().find(|peer| holders.contains(peer));
        let unheard = kept().find(|peer| self.peers.standing.awaited.contains(peer));
        let leavers = self.shared.ledger.layout.target().nodes.iter().filter(|node| map.node(node.index).is_none());
        let giver = leavers.map(|node| node.index).find(|node| self.peers.may_hand_over(&self.shared, *node));
        let ledger = &mut self.shared.ledger;
        if !ledger.confirmed || ledger.is_removed() {
            return Err("this node is not part of the running cluster; ask another".into());
        }
        let is_new = *ledger.layout.target() != map;
        if is_new {
            if let Some(peer) = needed {
                return Err(format!(
                    "node {peer} may be the only holder of a saved change; --accept-loss goes on without it"
                ));
            }
            if let Some(peer) = unheard {
                return Err(format!(
                    "this node has not heard from node {peer} since it started, and cannot vote on a map before that; \
                     --accept-loss goes on without it"
                ));
            }
            if let Some(node) = giver.filter(|_| !accepts_loss) {
                return Err(format!(
                    "node {node} may have the only copy of spaces that it has yet to hand over; keep it running until \
                     `instep cluster status` shows it ready, or give --accept-loss to go on without them"
                ));
            }
            ledger.agreement.propose(ledger.layout.target(), map)?;
        }
        // A new map also leaves out those of the change that is under way, whose loss nobody has accepted.
        let is_named = |peer: &&NodeIndex| !is_new || ledger.layout.target().node(**peer).is_some();
        ledger.pledges.given_up.extend(retired.iter().filter(|peer| accepts_loss && is_named(peer)));
        if is_new || accepts_loss {
            self.shared.ready.persist_ledger();
            self.gossip();
        }
        Ok(())
    }
}
