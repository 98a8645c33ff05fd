//! Changing the map: choose, copy, seal, settle.
//!
//! Only the choice needs a majority. Each later step is safe whenever any one node takes it, and spreads from there,
//! since two nodes exchange logs only at the same stage. The waits here are for availability, not for safety.

use std::{collections::BTreeSet, time::Duration};

use instep_disk::Job;
use instep_model::{DeviceId, NodeIndex, NodeInfo, SpaceId};
use instep_wire::Now;

use crate::{
    Saver, Transition,
    agreement::Agreement,
    clearance::Clearance,
    layout::{Lane, Layout, Phase},
    message::{Message, View},
    peers::{Follower, LINKS_UP, Rhythm},
    restore::LossId,
    standing::{Past, QUORUM},
};

/// How long a step waits for one node that cannot be reached. That node later recovers as if it had lost its disk.
const PATIENCE: Duration = Duration::from_secs(30);

/// What a node has heard of its peers' votes and steps since it last told them what it knows.
#[derive(Default)]
pub(crate) struct Hearsay {
    is_untold: bool,
    tell_at: Now,
}

impl Saver {
    /// Adopts a peer's layout if it is later. Returns false if the sender is no node of this cluster.
    pub(crate) fn compare_views(&mut self, sender: DeviceId, theirs: &View) -> bool {
        let ledger = &self.shared.ledger;
        let is_later = match ledger.confirmed {
            true => theirs.layout.stage() > ledger.layout.stage(),
            // The file may have a map that is only proposed, or that a restore has undone.
            false => {
                theirs.layout.index_of(&ledger.id).is_some()
                    || theirs.layout.target().version >= ledger.layout.map.version
            }
        };
        let known = ledger.layout.index_of(&sender);
        let is_genuine = || {
            theirs.layout.is_signed_by(&ledger.layout.map.admin)
                && (known.is_some() || theirs.layout.index_of(&sender).is_some())
        };
        if theirs.confirmed && is_later && is_genuine() {
            // One that has slept through several maps may know only one node that is left.
            let witnesses = ledger.peers().filter(|peer| theirs.layout.target().node(*peer).is_some()).count();
            if theirs.layout.index_of(&ledger.id).is_some() || witnesses < QUORUM || self.may_depart(known) {
                // A map from before a loss of all disks knows nothing of what this node has saved since.
                let ledger = &mut self.shared.ledger;
                let loss = ledger.losses.loss_between(ledger.index, theirs.lineage.as_ref());
                if theirs.layout.index_of(&ledger.id).is_none() && !ledger.is_removed() {
                    ledger.losses.missed = loss.or(ledger.losses.missed);
                }
                ledger.lineage.clone_from(&theirs.lineage);
                self.adopt(theirs.layout.clone());
            }
            return true;
        }
        let is_node = known.is_some() || is_genuine();
        if let Some(peer) = known.filter(|_| !ledger.confirmed)
            && self.peers.all_guess_alike(&self.shared, peer, theirs)
        {
            // Only a map after the first is guessed at, so the cluster has run, and every node has lost all that it had.
            self.peers.confirm_loss(&mut self.shared);
            self.adopt(self.shared.ledger.layout.clone());
        }
        is_node
    }

    /// Notes a `peer` at a stage without this node. A node that has departed tells nobody and may be switched off, so it
    /// waits for two: if the only one lost its disk, the rest would go on waiting for this node.
    fn may_depart(&mut self, peer: Option<NodeIndex>) -> bool {
        self.peers.departure_known_to.extend(peer);
        self.peers.departure_known_to.len() >= QUORUM
    }

    /// Takes whatever step has become possible.
    pub(crate) fn advance_transition(&mut self) {
        let has_joined = self.peers.has_joined(&self.shared);
        let ledger = &mut self.shared.ledger;
        if !ledger.confirmed || ledger.layout.extra_lane().is_none() && ledger.agreement.proposals.is_empty() {
            return;
        }
        // A node that has lost its disk may have voted before. Its peers know, so it first hears from all of them.
        let (me, voters) = (ledger.index, ledger.layout.target());
        let may_vote = has_joined
            && voters.node(me).is_some()
            && self.peers.standing.awaited.iter().all(|peer| voters.node(*peer).is_none());
        let mut news = may_vote && ledger.agreement.vote(me, voters);
        // The vote may have ended a step, so that the next is due.
        self.shared.busy |= news;
        if !self.shared.ledger.settled && self.has_finished_step() {
            news |= self.note_if_new();
            let ledger = &mut self.shared.ledger;
            ledger.settled = ledger.layout.is_sealed();
            news |= ledger.agreement.done.insert(me) || ledger.settled;
        }
        if news {
            self.shared.ready.persist_ledger();
            self.gossip();
        }
        if let Some(layout) = self.next_layout() {
            self.adopt(layout);
        }
    }

    /// An empty node has to assume that it has lost its disk, and would wait for ever for a peer that was dead before it
    /// joined. But it has no part in any save, vote or pledge until two old nodes have sealed for good. So once it has found
    /// all but one of them still copying, it has lost nothing, whatever disks it has had. Returns whether that is news.
    fn note_if_new(&mut self) -> bool {
        let ledger = &mut self.shared.ledger;
        let is_joining = !ledger.layout.is_sealed() && ledger.layout.origin().node(ledger.index).is_none();
        let news = is_joining && !ledger.owed.is_empty();
        if news {
            ledger.owed.clear();
            ledger.review_loss();
        }
        if is_joining && ledger.owed.is_empty() {
            self.peers.begin_whole(&self.shared);
        }
        news
    }

    pub(crate) fn hear(&mut self, agreement: Agreement) {
        if let Some(error) = agreement.proposals.values().find_map(|map| map.check_known().err()) {
            return tracing::warn!(%error, "taking no part in a change of map");
        }
        if self.shared.ledger.agreement.merge(agreement) {
            self.timers.hearsay.is_untold = true;
            self.pass_on_hearsay();
        }
    }

    /// Each node tells all others of its own steps, so passing those on only makes up for missing links. Passing on each
    /// by itself would take messages in the cube of the cluster's size.
    pub(crate) fn pass_on_hearsay(&mut self) {
        let hearsay = &mut self.timers.hearsay;
        if hearsay.is_untold && self.shared.now >= hearsay.tell_at {
            hearsay.tell_at = self.shared.now + Rhythm::of(&self.shared.ledger.layout).heartbeat();
            self.gossip();
        }
    }

    pub(crate) fn gossip(&mut self) {
        self.timers.hearsay.is_untold = false;
        let frame = Message::Agreement(self.shared.ledger.agreement.clone()).frame();
        for (_, shipper) in self.peers.shippers.iter().filter(|((_, lane), _)| *lane == Lane::Kept) {
            self.shared.ready.send_frame(shipper.conn, frame.clone());
        }
    }

    /// Whether this node has read every old node but at most one that is out of reach, and has their payloads.
    fn has_finished_step(&self) -> bool {
        let (ledger, standing) = (&self.shared.ledger, &self.peers.standing);
        let is_old = |node: &NodeIndex| ledger.layout.origin().node(*node).is_some();
        let has_read = |node: NodeIndex| match ledger.layout.phase {
            Phase::Steady { .. } => false,
            Phase::Copying { .. } => node == ledger.index || self.peers.read.contains(&(node, Lane::Copy)),
            Phase::Sealed { .. } if node == ledger.index => {
                standing.seal.is_firm() && !standing.awaited.iter().any(is_old)
            }
            Phase::Sealed { .. } => {
                [Lane::Kept, Lane::Moving].iter().all(|lane| standing.seal.reads.contains(&(node, *lane)))
            }
        };
        let old = ledger.layout.origin().nodes.iter().map(|node| node.index);
        let read_enough = match old.filter(|node| !has_read(*node)).collect::<Vec<_>>()[..] {
            [] => true,
            // Beside a node that has lost data, the absent one may have the only copy of a change. If it is itself
            // all that leaves a space, the other two owners stay, and have read it or hold each other's notes.
            [absent] => {
                let own = is_old(&ledger.index).then_some(standing.seal.past).filter(|_| ledger.layout.is_sealed());
                let worst = standing.seal.doubted.iter().map(|(_, past)| *past).chain(own).max().unwrap_or_default();
                let is_leaving = ledger.layout.target().node(absent).is_none();
                let is_spare = match worst {
                    Past::Whole => ledger.layout.is_sealed() || !(ledger.lossy && is_old(&ledger.index)),
                    Past::Unproven => is_leaving && ledger.layout.moves_one_owner_at_most(),
                    Past::Lost => false,
                };
                let is_away = self.is_absent(absent, LINKS_UP)
                    || is_leaving && self.peers.is_cut_off_at_seal(&self.shared, absent);
                is_away && is_spare || self.peers.is_gone(&self.shared, absent)
            }
            _ => false,
        };
        read_enough && !self.peers.is_withholding() && self.payloads.lacking().has_all_under_next_map(&self.shared)
    }

    fn is_absent(&self, node: NodeIndex, wait: Duration) -> bool {
        self.peers.absence(node, self.shared.now) >= wait
    }

    /// The nodes of the new map that have not finished the current step.
    fn waiting_for(&self) -> Vec<NodeIndex> {
        let ledger = &self.shared.ledger;
        let nodes = ledger.layout.target().nodes.iter().map(|node| node.index);
        nodes.filter(|node| !ledger.agreement.done.contains(node)).collect()
    }

    fn next_layout(&self) -> Option<Layout> {
        let (layout, agreement) = (&self.shared.ledger.layout, &self.shared.ledger.agreement);
        let waiting = self.waiting_for();
        // A new node may simply not have been started yet. Only a further proposal says that it is not coming.
        let can_spare = |node: NodeIndex| match agreement.proposals.is_empty() {
            true => layout.origin().node(node).is_some() && self.is_absent(node, PATIENCE),
            false => self.is_absent(node, LINKS_UP),
        };
        let may_go_on = waiting.len() <= 1 && waiting.iter().all(|node| can_spare(*node));
        let map = layout.map.clone();
        match &layout.phase {
            Phase::Steady { .. } => {
                agreement.chosen(&map).cloned().map(|next| Layout { map, phase: Phase::Copying { next } })
            }
            Phase::Copying { next } => {
                // A node that starts around the seal does not count for the spaces that it leaves. With a second one
                // away, those would stop, where before the seal they can go on.
                // A new node that misses the seal would need that second one too, if that stays.
                let is_unfit = |node: &&NodeInfo| !self.peers.is_fit_to_seal(&self.shared, node.index);
                let may_seal = may_go_on && [&map, next].iter().all(|it| it.nodes.iter().filter(is_unfit).count() <= 1);
                may_seal.then(|| Layout { map: next.clone(), phase: Phase::Sealed { previous: map } })
            }
            Phase::Sealed { .. } if map.node(self.shared.me()).is_none() => None,
            Phase::Sealed { .. } => may_go_on.then(|| Layout::steady(map, waiting.is_empty())),
        }
    }

    /// Moves to a later layout, durably. No link outlives this, so nothing more is vouched for under the earlier one.
    fn adopt(&mut self, layout: Layout) {
        self.close_links();
        let (me, log_end) = (self.shared.me(), self.shared.log.end());
        let shared = &mut self.shared;
        let ledger = &mut shared.ledger;
        let departs = layout.index_of(&ledger.id).is_none() && !ledger.is_removed();
        if departs {
            ledger.left_map = ledger.last_own_map().cloned();
        }
        if ledger.lineage.as_ref().is_none_or(BTreeSet::is_empty) {
            ledger.lineage = ledger.losses.ancestry(me).cloned();
        }
        let before = std::mem::replace(&mut ledger.layout, layout);
        let layout = &ledger.layout;
        tracing::info!(map = layout.map.version, lane = ?layout.extra_lane(), "entering a new stage of the map");

        let finishes = before.is_sealed() && ledger.settled && *layout.origin() == before.map;
        let continues =
            layout.origin() == before.origin() && (before.extra_lane().is_none() || layout.target() == before.target());
        let may_drop = layout.phase == Phase::Steady { complete: true } && finishes && !ledger.is_removed();
        // The nodes that were given a space may have lost it again, and be back on older disks than this one.
        let keeps_all = ledger.losses.may_hold_last_copies();
        let (may_drop, mut dropped, mut kept) = (may_drop && !keeps_all, BTreeSet::new(), Vec::new());
        for space in &shared.log.spaces() | &ledger.leftovers.keys().copied().collect() {
            let (place, held) = (layout.place(&space), before.place(&space).is_holder(me));
            // A node that has missed some stages may have lost the space in one of them.
            let (holds, held) = (place.is_holder(me), held && (continues || !place.is_gained_by(me)));
            if !holds {
                shared.log.discard(space);
            }
            if keeps_all && !(holds && held) {
                kept.push(space);
            }
            // What is left over from an earlier time as an owner cannot be part of a fresh copy.
            if if holds { !held } else { may_drop } {
                dropped.insert(space);
            }
        }
        kept.into_iter().for_each(|space| ledger.keep_leftovers(space, log_end));
        let layout = &ledger.layout;
        if departs {
            let loss = LossId(ledger.boots.current().0).beside(b"left");
            // That it had finished may be a backup's word, and the nodes that it gave its spaces to be lost.
            let is_restored = ledger.losses.own.is_some_and(|own| own.is_certain) || ledger.losses.missed.is_some();
            ledger.losses.leave((keeps_all && !finishes || is_restored).then_some(loss));
        }
        if departs && !finishes && !shared.log.spaces().is_empty() {
            tracing::warn!(
                spaces = ?shared.log.spaces(),
                "the cluster's map leaves this node out, and no handover of these spaces is known here; if the cluster \
                 has been restored, this folder may have changes that it lacks"
            );
        }
        if layout.target() != before.target() {
            ledger.agreement = Agreement::default();
        }
        ledger.agreement.done.clear();
        if finishes {
            ledger.merge_lanes();
        }
        let in_step = ledger.confirmed && (finishes || continues);
        if !in_step {
            ledger.start_over();
        }
        if !continues {
            ledger.copied.clear();
            ledger.floors.clear();
        }
        ledger.cursors.retain(|(_, lane), _| *lane == Lane::Kept);
        ledger.floors.retain(|(_, lane), _| *lane == Lane::Kept);
        ledger.sealed_at = if in_step { shared.log.synced() } else { 0 };
        (ledger.confirmed, ledger.settled) = (true, false);
        let peers: BTreeSet<_> = ledger.peers().collect();
        ledger.owed.retain(|peer| peers.contains(peer));
        ledger.review_loss();
        ledger.cursors.retain(|(peer, _), _| peers.contains(peer));
        ledger.witnessed.retain(|peer, _| peers.contains(peer));
        ledger.dropped.extend(dropped.iter().map(|space| (*space, log_end)));
        ledger.forget_dropped_leftovers();
        if !in_step || !dropped.is_empty() {
            ledger.boots.renew(log_end);
        }
        shared.places = Default::default();
        shared.ready.persist_ledger();

        // What is known of a space that has come as a copy does not outlast the stage.
        let in_step = in_step && !self.peers.has_late_spaces();
        match in_step {
            true => self.peers.enter_stage(&self.shared, &before),
            false => self.peers.await_again(&self.shared),
        }
        self.layout_changed();
        if !in_step {
            self.turn_devices_away();
        }
        // With new co-owners it may have to read again, and meanwhile indexes what may not be saved.
        let is_unclear = |space: &SpaceId| {
            self.shared.peek_place(*space).is_owner(me) && Clearance::of(&self.peers, &self.shared, *space).is_none()
        };
        let unclear: Vec<_> = self.shared.log.spaces().into_iter().filter(is_unclear).collect();
        self.end_sessions(dropped.iter().copied().chain(unclear));
        dropped.into_iter().for_each(|space| self.drop_space(space));
        self.shared.busy = true;
    }

    /// Frees a space's index entries and large payloads. Its records stay in the log, dead.
    pub(crate) fn drop_space(&mut self, space: SpaceId) {
        if self.shared.fatal.is_some() {
            return;
        }
        self.shared.log.discard(space);
        let store = &mut self.shared.log.store;
        if let Err(error) = store.remove_space(space).and_then(|()| store.commit()) {
            // The next start tries again, before it takes in anything of the space.
            self.shared.fatal = Some(error.into());
        } else if !self.shared.ledger.leftovers.contains_key(&space)
            && !self.shared.ledger.stranded.contains_key(&space)
        {
            // The sweep spares whatever is stored or relied on from now on, as when the space comes back.
            let sweep = self.payloads.files.sweep();
            let remove = move || {
                if let Err(error) = sweep.remove_space(space) {
                    tracing::warn!(%space, %error, "cannot remove the payloads of a space that has moved away");
                }
            };
            self.shared.ready.start(Job::new("remove payloads", remove).0);
        }
    }

    pub(crate) fn transition_status(&self) -> Option<Transition> {
        let layout = &self.shared.ledger.layout;
        let lane = layout.extra_lane()?;
        let followers = || self.peers.followers.values().filter(|follower| follower.lane == lane);
        let done = |follower: &Follower| match follower.withheld.is_empty() {
            true => follower.peer_end - follower.behind_bytes(),
            false => follower.peer_end.min(self.taking.written_bytes(follower.peer)),
        };
        Some(Transition {
            target: layout.target().clone(),
            sealed: layout.is_sealed(),
            waiting_for: self.waiting_for(),
            done_bytes: followers().map(done).sum(),
            total_bytes: followers().map(|follower| follower.peer_end).sum(),
        })
    }
}
