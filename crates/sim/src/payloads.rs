//! The checks and faults that concern large payloads, which travel apart from their records.

use instep_disk::Disk;
use instep_model::{ChangeId, limits::INLINE_PAYLOAD_BYTES};
use instep_replica::{Entry, Pace, SaveState, State};

use crate::{
    Crash, Host, Tablet, World, ms,
    record::{Tree, Written},
};

impl Written {
    pub(crate) fn is_large(&self) -> bool {
        self.payload.as_ref().is_some_and(|payload| payload.len() > INLINE_PAYLOAD_BYTES)
    }

    /// Whether it has a large payload, and no node has yet told a device that it is saved.
    pub(crate) fn awaits_verdict(&self) -> bool {
        !self.has_verdict && self.is_large()
    }
}

impl World {
    /// A node tells a device that the batch which ends with `last` is saved. Two of the owners by its own map have to hold
    /// each payload. While that map is being entered, those by the last count too.
    pub(crate) fn note_verdict(&mut self, last: ChangeId, node: Host) {
        let batch = self.record.changes[&last].batch.and_then(|first| self.record.batches.get(&first));
        for change in batch.cloned().unwrap_or(vec![last]) {
            let Some(written) = self.record.changes.get_mut(&change).filter(|it| it.awaits_verdict()) else { continue };
            written.has_verdict = true;
            let space = written.author.space;
            let is_checked = self.options.check_each_step && !self.record.may_be_lost(change);
            let Some(status) = self.try_node(node).filter(|_| is_checked).map(|node| node.status()) else { continue };
            let oldest = status.map.version - u64::from(status.transition.is_some_and(|step| step.sealed));
            let maps =
                self.maps.iter().filter(|map| (oldest..status.map.version).contains(&map.version)).chain([&status.map]);
            let mut owners: Vec<_> =
                maps.flat_map(|map| map.owners(&space)).map(|it| self.nodes[usize::from(it)]).collect();
            owners.sort();
            owners.dedup();
            owners.retain(|it| {
                self.record.lossy_node == Some(*it)
                    || self.has_large_payload(change, *it)
                    || self.has_deletion_of(change, *it)
            });
            let names: Vec<_> = owners.iter().map(|owner| self.name(*owner)).collect();
            assert!(
                names.len() >= 2,
                "{} calls {change:?} saved, but of the owners only {names:?} hold its payload",
                self.name(node)
            );
        }
    }

    /// A node loses its disk, or the map begins to change. That can take a copy from the payloads that are on their way.
    pub(crate) fn catch_changes_in_flight(&mut self) {
        let in_flight = self.record.changes.values_mut().filter(|it| it.signature.is_some() && it.awaits_verdict());
        for written in in_flight {
            written.was_caught_in_flight = true;
        }
    }

    /// A change that is offered while the map changes can have its second copy on an owner that is about to leave.
    pub(crate) fn catch_if_map_changes(&mut self, offered: ChangeId) {
        let is_changing = |node: &Host| {
            let status = self.try_node(*node).map(|node| node.status()).filter(|status| !status.removed);
            status.is_some_and(|status| status.transition.is_some() || status.map.version < self.map().version)
        };
        if self.record.changes[&offered].awaits_verdict() && self.nodes.iter().any(is_changing) {
            self.record.changes.entry(offered).and_modify(|written| written.was_caught_in_flight = true);
        }
    }

    /// Whether a change may be shown although its payload is not on two nodes. That takes the loss of a disk or a change of
    /// owners between its offer and its verdict. Its author must still have the bytes, unless its own disk was harmed too.
    pub(crate) fn is_left_to_its_author(&self, change: ChangeId) -> bool {
        let written = &self.record.changes[&change];
        let author = written.author.host;
        written.awaits_verdict()
            && written.was_caught_in_flight
            && (!written.required || self.machines[author.0].is_corrupted() || self.has_large_payload(change, author))
    }

    /// Whether a change that is shown may depend on this device for its payload. If it lost its disk too, the object could
    /// stay pending for good, which the guarantees allow.
    pub(crate) fn is_last_source(&self, device: Host) -> bool {
        self.record.changes.iter().any(|(id, written)| {
            let holders =
                || self.owners(written.author.space).into_iter().filter(|it| self.has_large_payload(*id, *it));
            written.author.host == device
                && written.required
                && self.is_left_to_its_author(*id)
                && self.nodes.iter().any(|node| self.has_record(*id, *node))
                && holders().count() < 2
        })
    }

    /// Whether a tablet has all but payloads that are [left to their authors](Self::is_left_to_its_author), and that no owner
    /// in its reach has or can get.
    pub(crate) fn lacks_only_stranded_payloads(&self, tablet: Tablet) -> bool {
        let owners = self.owners(tablet.space).into_iter().filter(|owner| self.is_up(*owner));
        let near = Vec::from_iter(owners.clone().filter(|owner| self.are_linked(tablet.host, *owner)));
        let sources =
            Vec::from_iter(owners.filter(|it| near.iter().any(|near| near == it || self.are_linked(*near, *it))));
        let is_stranded = |change: &ChangeId| {
            let Written { author, saved, .. } = self.record.changes[change];
            let can_upload =
                self.can_save(author) && self.pace_of(author.host) == Pace::Live && !self.is_on_thin_link(author.host);
            saved.is_some()
                && self.is_left_to_its_author(*change)
                && !can_upload
                && !sources.iter().any(|owner| self.has_large_payload(*change, *owner))
        };
        let (Ok(status), Ok(entries)) =
            (self.replica(tablet).status(tablet.space, self.clock(tablet)), self.list(tablet))
        else {
            return false;
        };
        let has_heads = |entry: &Entry| entry.heads == self.record.saved_heads(entry.id);
        let is_saved = |tree: &&Tree| tree.changes.iter().any(|id| self.record.changes[id].saved.is_some());
        let saved = self.record.trees.values().filter(|it| it.space == tablet.space && !it.ty.is_members());
        status.counts.pending > 0
            && entries.iter().all(has_heads)
            && entries.len() == saved.filter(is_saved).count()
            && (entries.iter().filter(|entry| entry.state == State::Pending))
                .all(|entry| self.record.trees[&entry.id].changes.iter().any(is_stranded))
    }

    /// A tablet takes none of its large payloads for saved on the strength of the feed.
    pub(crate) fn check_waits_for_verdicts(&self, tablet: Tablet) {
        let waiting =
            self.record.changes.iter().filter(|(_, it)| it.author == tablet && it.required && it.awaits_verdict());
        for (id, _) in waiting {
            let state = self.replica(tablet).save_state(tablet.space, *id);
            assert!(
                !matches!(state, Ok(SaveState::Saved)),
                "{} calls {id:?} saved without a verdict",
                self.name(tablet)
            );
        }
    }

    /// Runs to the very millisecond in which a node has an unsaved change, and says whether that came within 10 s.
    pub fn run_until_logged(&mut self, node: Host) -> bool {
        (0..10_000).any(|_| {
            self.run_for(ms(1));
            self.try_node(node).is_some_and(|node| node.status().unsaved > 0)
        })
    }

    /// Leaves a node room for records, and none beside its headroom.
    pub fn leave_no_room_for_payloads(&mut self, node: Host) {
        let disk = self.disk(node);
        disk.set_capacity(Some(disk.used_bytes() + disk.used_bytes() / 3));
        self.trace(node, format_args!("NO ROOM FOR PAYLOADS"));
    }

    /// Stops a node, and removes its large payloads and nothing else.
    pub fn lose_payload_files(&mut self, node: Host) {
        self.crash(node, Crash::PowerLoss);
        let copy = self.disk(node).snapshot();
        copy.remove_dir("payloads").and_then(|()| copy.sync_dir("")).expect("a copy of a disk is sound");
        self.restore(node, &copy, false);
    }
}
