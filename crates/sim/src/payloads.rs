//! The checks and faults that concern large payloads, which travel apart from their records.

use instep_disk::Disk;
use instep_model::{ChangeId, limits::INLINE_PAYLOAD_BYTES};
use instep_replica::SaveState;

use crate::{Crash, Host, Tablet, World, ms, record::Written};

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
