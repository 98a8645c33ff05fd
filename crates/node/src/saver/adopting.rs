//! Taking all parts into a later stage of the map.

use instep_disk::Job;
use instep_feed::Notice;
use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_wire::Now;

use super::Saver;
use crate::{
    map::Layout,
    protocol::View,
    replication::Clearance,
    transition::{self, Compared, Entered},
};

impl Saver {
    /// Adopts a peer's layout if it is later. Returns false if the sender is no node of this cluster.
    pub(super) fn compare_views(&mut self, sender: DeviceId, theirs: &View) -> bool {
        let Compared { is_node, has_lost_all, enter } = self.map_change.compare_views(&mut self.ledger, sender, theirs);
        if has_lost_all {
            self.replication.confirm_loss(&self.log, &mut self.ledger, &mut self.ready, self.now);
        }
        if let Some(layout) = enter {
            self.adopt(layout);
        }
        is_node
    }

    /// Leaves the cluster if `map` is of one that has been rebuilt in its place. The node's devices then get that map.
    /// Drivers pass on one that an unknown key has shown at a peer's address.
    pub fn learn_map(&mut self, map: ClusterMap, now: Now) {
        self.now = now;
        // Nothing may change the store under an installation. The map comes again.
        if self.installing.is_none() && map.supersedes(self.ledger.layout.target()) {
            tracing::warn!(
                map = map.version,
                "the cluster has been rebuilt without this node, which saves nothing more"
            );
            self.adopt(Layout::steady(map, false));
        }
    }

    /// Takes whatever step of a change has become possible.
    pub(super) fn advance_transition(&mut self) {
        let next = self.map_change.advance(
            &mut self.ledger,
            &mut self.ready,
            &mut self.replication,
            &self.payloads.lacking(),
            self.now,
        );
        if let Some(layout) = next {
            self.adopt(layout);
        }
        self.map_change.pass_on_hearsay(&mut self.ledger, &mut self.ready, &self.replication, self.now);
    }

    /// Moves to a later layout. No link outlives this, so nothing more is vouched for under the earlier one.
    fn adopt(&mut self, layout: Layout) {
        self.close_links();
        self.map_change.leave_stage();
        let me = self.ledger.me();
        let Entered { before, in_step, dropped } =
            transition::enter(&mut self.log, &mut self.ledger, &mut self.ready, layout);
        // What is known of a space that has come as a copy does not outlast the stage.
        let in_step = in_step && !self.replication.groups().has_late_spaces();
        match in_step {
            true => self.replication.enter_stage(&self.log, &self.ledger, &before, self.now),
            false => self.replication.await_again(&self.log, &self.ledger, self.now),
        }
        self.layout_changed();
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
        let is_gone = |node| self.ledger.is_removed() || self.ledger.peers().all(|peer| peer != node);
        self.relay_links.close_with(&mut self.ready, is_gone);
        self.take_relay_events();
        self.tell(Notice::Visit);
        self.payloads.enter_stage(&self.ledger, self.now);
    }

    /// Frees a space's index entries and large payloads. Its records go once [its departure](crate::log::Log::note_departures) is listed.
    fn drop_space(&mut self, space: SpaceId) {
        if self.ready.fatal.is_some() {
            return;
        }
        self.log.discard(space);
        let store = &mut self.log.store;
        if let Err(error) = store.remove_space(space).and_then(|()| store.commit()) {
            // The next start tries again, before it takes in anything of the space.
            self.ready.fatal = Some(error.into());
        } else if !self.ledger.leftovers.contains_key(&space) && !self.ledger.stranded.contains_key(&space) {
            // The sweep spares whatever is stored or relied on from now on, as when the space comes back.
            let sweep = self.payloads.files.sweep();
            let remove = move || {
                if let Err(error) = sweep.remove_space(space) {
                    tracing::warn!(%space, %error, "cannot remove the payloads of a space that has moved away");
                }
            };
            self.ready.start(Job::new("remove payloads", remove).0);
        }
    }
}
