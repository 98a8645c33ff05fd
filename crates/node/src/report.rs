//! Telling operators how the node is, and taking their proposals for a new map.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ClusterMap, DeviceId, NodeIndex, SpaceId};
use instep_store::Shown;
use instep_wire::{ConnId, ToDevice};

use crate::{
    AdminReply, AdminRequest, Counters, Node, PeerStatus, SpaceStatus, Status,
    layout::{Lane, Placement},
};

impl Node {
    /// The node's state.
    pub fn status(&self) -> Status {
        let (shared, ledger, feed) = (&self.shared, &self.shared.ledger, self.feed.stats());
        let kept = || self.peers.followers.values().filter(|follower| follower.lane == Lane::Kept);
        let peer = |follower: &crate::peers::Follower| {
            let shipper = self.peers.shippers.get(&(follower.peer, Lane::Kept));
            PeerStatus {
                index: follower.peer,
                connected: follower.conn().is_some() && shipper.is_some(),
                behind_bytes: follower.behind_bytes(),
                unacknowledged_bytes: shipper.map_or(0, |shipper| shipper.unacknowledged_bytes(shared)),
            }
        };
        let places = shared.log.spaces().into_iter().map(|space| shared.peek_place(space));
        let places: Vec<_> = places.filter(|place| place.is_holder(ledger.index)).collect();
        let serves_all = places.iter().all(|it| !it.is_owner(ledger.index) || self.peers.has_quorum(shared, it));
        let hears_voter = kept().any(|follower| {
            follower.is_lively(shared.now) && follower.pong.as_ref().is_some_and(|pong| pong.is_whole_for(ledger.index))
        });
        Status {
            index: ledger.index,
            ready: self.peers.is_all_whole() && !ledger.lossy && serves_all && hears_voter && !self.intake.paused,
            recovering: !ledger.owed.is_empty() || ledger.lossy,
            awaited: self.peers.standing.awaited.clone(),
            waits: self.peers.waits(shared),
            can_restart_without: self.peers.noted_absentees(shared),
            storage_full: self.intake.paused,
            map: ledger.layout.map.clone(),
            transition: self.transition_status(),
            removed: ledger.is_removed(),
            spaces: places.len() as u64,
            closed_spaces: places.iter().filter(|place| self.is_closed(place)).count() as u64,
            devices: feed.connections as u64,
            subscriptions: feed.subscriptions as u64,
            catching_up: feed.catching_up as u64,
            fetching: feed.widening as u64,
            log_bytes: shared.log.end(),
            disk_bytes: shared.disk_bytes,
            unsaved: shared.log.unsaved_count(),
            missing_payloads: self.payloads.missing_count(),
            damaged_trees: self.repairs.count(),
            peers: kept().map(peer).collect(),
            counters: Counters {
                device_bytes: feed.totals.sent_bytes,
                comparison_steps: feed.totals.comparison_steps,
                trees_served: feed.totals.trees_served,
                fetches_deferred: feed.totals.deferred,
                mended_blocks: self.store().mended_blocks(),
                ..shared.counters
            },
        }
    }

    /// Takes the size of the node's folder, which the driver measures.
    pub fn set_disk_bytes(&mut self, bytes: u64) {
        self.shared.disk_bytes = bytes;
    }

    /// One space, if the node has it.
    pub fn space(&self, space: SpaceId) -> Option<SpaceStatus> {
        self.space_status(space, &self.feed.subscriptions())
    }

    /// Every space that the node has.
    pub fn spaces(&self) -> Vec<SpaceStatus> {
        let subscriptions = self.feed.subscriptions();
        let spaces: BTreeSet<_> = self.store().spaces().chain(self.taking.shown().keys().copied()).collect();
        spaces.into_iter().filter_map(|space| self.space_status(space, &subscriptions)).collect()
    }

    fn space_status(&self, space: SpaceId, subscriptions: &BTreeMap<SpaceId, usize>) -> Option<SpaceStatus> {
        let (shared, place) = (&self.shared, self.shared.peek_place(space));
        if let Some(&Shown { digest, objects, .. }) = self.taking.shown().get(&space) {
            return Some(SpaceStatus { space, name: None, devices: 0, digest, objects, serving: false, closed: false });
        }
        let types = self.store().types(space).filter(|(ty, _)| !ty.is_members());
        (shared.log.has_saved(space) && place.is_holder(shared.me())).then(|| SpaceStatus {
            space,
            name: shared.log.name(space),
            devices: subscriptions.get(&space).map_or(0, |count| *count as u64),
            digest: self.store().space_digest(space),
            objects: types.map(|(_, summary)| summary.trees).sum(),
            closed: self.is_closed(&place),
            serving: self.peers.is_clear(shared, &place),
        })
    }

    /// Until it has heard from its co-owners, a restored node cannot tell.
    fn is_closed(&self, place: &Placement) -> bool {
        let me = self.shared.me();
        self.shared.ledger.restore.closes(me, place) && !self.peers.is_reading(me, place)
    }

    fn open_to_devices(&mut self) -> AdminReply {
        self.shared.ledger.restore = Default::default();
        self.shared.save_ledger();
        AdminReply::Status(self.status().into())
    }

    pub(crate) fn answer_operator(&mut self, conn: ConnId, id: DeviceId, request: &[u8]) {
        let outcome = match instep_wire::decode(request) {
            _ if id != self.shared.ledger.layout.map.admin => Err("this takes the cluster's admin key".into()),
            Err(error) => Err(error.to_string()),
            Ok(AdminRequest::Status) => Ok(AdminReply::Status(self.status().into())),
            Ok(AdminRequest::Spaces) => Ok(AdminReply::Spaces(self.spaces())),
            Ok(AdminRequest::Open) => Ok(self.open_to_devices()),
            Ok(AdminRequest::Propose(map)) => self.propose(map, false),
            Ok(AdminRequest::ProposeAcceptingLoss(map)) => self.propose(map, true),
        };
        let reply = outcome.unwrap_or_else(AdminReply::Refused);
        self.shared.to_devices.push((conn, ToDevice::Admin(instep_wire::encode(&reply))));
    }

    fn propose(&mut self, map: ClusterMap, accepts_loss: bool) -> Result<AdminReply, String> {
        let retired: Vec<_> = self.shared.ledger.peers().filter(|peer| map.node(*peer).is_none()).collect();
        let is_needed = |peer: &&NodeIndex| {
            self.peers.standing.awaited.contains(peer) && !self.shared.ledger.pledges.given_up.contains(peer)
        };
        let needed = retired.iter().find(is_needed).filter(|_| !accepts_loss);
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
            ledger.agreement.propose(ledger.layout.target(), map)?;
        }
        ledger.pledges.given_up.extend(retired.iter().filter(|_| accepts_loss));
        if is_new || accepts_loss {
            self.shared.save_ledger();
            self.gossip();
        }
        Ok(AdminReply::Status(self.status().into()))
    }
}
