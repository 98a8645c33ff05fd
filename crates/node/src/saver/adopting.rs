//! Taking all parts into a later stage of the map.

use std::collections::BTreeSet;

use instep_feed::Notice;
use instep_model::{ClusterMap, DeviceId, NodeInfo, SpaceId};
use instep_wire::Now;

use super::Saver;
use crate::{
    driver::PeerConn,
    map::{Lane, Layout},
    protocol::View,
    replication::Clearance,
    transition::{
        self, Compared, Entered,
        former::{self, OwnersWord},
    },
};

impl Saver {
    /// Adopts another node's layout if it is later. Returns false if that takes a map which has not come.
    pub(super) fn compare_views(&mut self, sender: DeviceId, theirs: &View) -> bool {
        match self.map_change.views.compare(&self.ledger, sender, theirs) {
            Compared::Nothing => {}
            Compared::Unknown => return false,
            Compared::Enter(layout) => self.adopt(*layout),
            Compared::AllLost => {
                self.replication.confirm_loss(&self.log, &mut self.ledger, &mut self.ready, self.now);
                self.adopt(self.ledger.layout.clone());
            }
        }
        true
    }

    /// The same for the shipper on a link. If a map is lacking, a new link brings it.
    pub(super) fn compare_with_shipper(&mut self, PeerConn { conn, peer }: PeerConn, theirs: &View) {
        let sender = self.ledger.layout.nodes().find(|node| node.index == peer).map(|node| node.id);
        if sender.is_some_and(|sender| !self.compare_views(sender, theirs)) {
            self.replication.close(&mut self.ready, conn, self.now);
        }
    }

    /// Leaves the cluster if `map` is of one that has been rebuilt in its place. The node's devices then get that map.
    /// Drivers pass on one that an unknown key has shown at a peer's address.
    pub fn learn_map(&mut self, map: ClusterMap, now: Now) {
        self.now = now;
        // Nothing may change the store under an installation or a rebuild. The map comes again.
        if self.installing.is_none() && !self.is_rebuilding() && map.supersedes(self.ledger.layout.target()) {
            tracing::warn!(
                map = map.version,
                "the cluster has been rebuilt without this node, which saves nothing more"
            );
            self.adopt(Layout::steady(map, false));
        }
    }

    /// The owners of the spaces whose old copies the node keeps only until it knows that they have them. Drivers ask each for
    /// its word now and then, for [`Saver::hear_owners`].
    pub fn owners_to_ask(&self) -> Vec<NodeInfo> {
        let spaces = former::awaiting_word(&self.log, &self.ledger);
        let owners = BTreeSet::from_iter(spaces.into_iter().flat_map(|space| self.ledger.place(space).owners()));
        owners.into_iter().filter_map(|owner| self.ledger.layout.map.node(owner).cloned()).collect()
    }

    /// Drops the old copies that the owners' answers show to be needless.
    pub fn hear_owners(&mut self, words: &[OwnersWord]) {
        // Until it has read its peers, it cannot tell whether its own folder is from a backup.
        let has_started = self.replication.groups().is_whole_in_all_spaces(&self.ledger);
        if !has_started || self.installing.is_some() || self.is_rebuilding() || self.is_stuck() {
            return;
        }
        let spaces = former::needless(&self.log, &self.ledger, words);
        if spaces.is_empty() {
            return;
        }
        tracing::info!(count = spaces.len(), "dropping the old copies of spaces that all their owners have");
        self.ledger.former.dropped.extend(spaces.iter().map(|space| (*space, self.log.end())));
        self.ledger.forget_dropped_leftovers();
        self.ready.persist_ledger();
        self.end_sessions(spaces.iter().copied());
        for space in spaces {
            self.drop_space(space);
        }
        self.ready.busy = true;
    }

    /// Takes whatever step of a change has become possible.
    pub(super) fn advance_transition(&mut self, beat: bool) {
        if beat {
            self.note_absentees();
        }
        let Self { log, ledger, ready, replication, payloads, .. } = self;
        let next =
            self.map_change.advance(ledger, ready, replication, (&payloads.lacking(), log.end()), beat, self.now);
        if let Some(layout) = next {
            self.adopt(layout);
        }
        self.map_change.pass_on_hearsay(&mut self.ledger, &mut self.ready, &self.replication, self.now);
    }

    fn note_absentees(&mut self) {
        let absentees = self.map_change.earlier_absentees(&self.ledger, self.replication.links(), self.now);
        self.replication.note_left_behind(absentees.into_iter());
    }

    /// Moves to a later layout. No link between two parties to a move outlives this, so they vouch for nothing more under the
    /// earlier one.
    fn adopt(&mut self, layout: Layout) {
        self.note_absentees();
        let (me, earlier_maps) = (self.ledger.me(), self.ledger.topology().outline.maps);
        let Entered { before, in_step, is_party, undisturbed, lasting, dropped } =
            transition::enter(&mut self.log, &mut self.ledger, &mut self.ready, layout);
        self.map_change.enter_stage(&self.ledger, &mut self.ready, &self.replication, &earlier_maps);
        if in_step {
            self.payloads.carry_findings_over(&mut self.ledger, &before);
        } else {
            self.replication.note_sleep(&self.log);
        }
        // What a party knows of a space that has come as a copy does not outlast the stage.
        let in_step = in_step && !(is_party && self.replication.groups().has_late_spaces());
        if in_step {
            self.replication.close_all_but(&mut self.ready, &undisturbed, self.now);
            self.giving.close_all_but(&mut self.ready, &undisturbed);
            if is_party {
                self.taking.close_all(&self.log, &mut self.ready, self.now);
                self.replication.forget_copies();
            }
            self.replication.enter_stage(&self.log, &self.ledger, &undisturbed, &lasting, self.now);
        } else {
            self.close_links();
            self.replication.await_again(&self.log, &self.ledger, self.now);
        }
        self.layout_changed();
        // The change has not gone on to its seal, so a copy may have been cut short.
        if is_party && before.extra_lane() == Some(Lane::Copy) && *before.target() != self.ledger.layout.map {
            self.payloads.note_dead_arrival();
        }
        if !in_step {
            self.turn_devices_away();
        }
        // With new co-owners it may have to read again, and meanwhile indexes what may not be saved.
        let is_unclear = |space: &SpaceId| {
            self.ledger.place(*space).is_owner(me) && Clearance::of(&self.replication, &self.ledger, *space).is_none()
        };
        let unclear: Vec<_> = self.log.spaces().into_iter().filter(is_unclear).collect();
        self.end_sessions(dropped.iter().copied().chain(unclear));
        for space in dropped {
            self.drop_space(space);
        }
        self.ready.busy = true;
    }

    /// Turns away the devices and offers of the spaces that the node has ceased to own.
    fn layout_changed(&mut self) {
        let has_left = |space| !self.ledger.place(space).is_owner(self.ledger.me());
        self.intake.withdraw(has_left);
        self.barriers.forget(|space| has_left(*space));
        let left = self.serving.recorder.spaces().filter(|space| has_left(*space)).map(|space| {
            let place = self.ledger.place(space);
            (space, place.owners().to_vec(), !place.is_holder(self.ledger.me()))
        });
        self.tell(Notice::Left(left.collect()));
        let is_gone = |node| self.ledger.is_removed() || !self.ledger.layout.has_node(node);
        self.relay_links.close_with(&mut self.ready, is_gone);
        self.take_relay_events();
        self.tell(Notice::Visit);
        self.payloads.enter_stage(&self.ledger, &self.replication, self.now);
    }

    /// Frees a space's index entries. Its records go once [its departure](crate::log::Log::note_departures) is listed, and then its
    /// large payloads.
    fn drop_space(&mut self, space: SpaceId) {
        if self.ready.fatal.is_some() {
            return;
        }
        self.log.discard(space);
        let store = &mut self.log.store;
        if let Err(error) = store.remove_space(space).and_then(|()| store.commit()) {
            // The next start tries again, before it takes in anything of the space.
            self.ready.fatal = Some(error.into());
        }
    }
}
