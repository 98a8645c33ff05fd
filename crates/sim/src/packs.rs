//! Comparing a node's log with itself across each job that packs it, and harming packs.

use instep_disk::{Disk, Job, SimDisk};
use instep_store::{Entry, Record};

use crate::{Host, World, logs::read_log};

pub(crate) const PACK: &str = "store/log/pack-";
/// The stored parity of one stripe, which ends a small pack and begins with a head that it is useless without.
const PARITY_BYTES: u64 = 33_836;

/// One of the numbers in the name of a file of a log. The first is where it starts, and the second where a pack ends.
fn number_in(path: &str, place: usize) -> Option<u64> {
    path.strip_prefix("store/log/")?.split('-').nth(place)?.parse().ok()
}

/// The files of a log that start at `offset` or later, with their bytes.
fn files_from(disk: &SimDisk, offset: u64) -> Vec<(Option<Vec<u8>>, String)> {
    let later = disk.files().into_iter().filter(|(path, _)| number_in(path, 1) >= Some(offset));
    later.map(|(path, _)| (disk.read(&path).ok().flatten(), path)).collect()
}

impl World {
    /// Runs a job that packs. A node that then opened the disk must read what it would have read before, also if the job is cut short.
    pub(crate) fn check_packing(&mut self, node: Host, job: Job) {
        let packs =
            |world: &Self| Vec::from_iter(world.disk(node).files().into_iter().filter(|it| it.0.starts_with(PACK)));
        let (before, packs_before) = (self.disk(node).snapshot(), packs(self));
        job.run();
        if packs(self) == packs_before {
            return;
        }
        self.packs += 1;
        let after = self.disk(node).snapshot();
        // Whether damage in the last files counts as a torn write depends on the index too, so those are compared as bytes.
        let packed_end = packs(self).iter().filter_map(|(path, _)| number_in(path, 2)).max().unwrap_or(0);
        let [later_before, later_after] = [&before, &after].map(|disk| files_from(disk, packed_end));
        assert!(later_before == later_after, "packing has changed a later file of {}", self.name(node));
        let is_compared = |record: &Record| record.entry != Entry::Damaged && record.offset < packed_end;
        let [before, after] =
            [before, after].map(|disk| Vec::from_iter(read_log(disk).into_iter().filter(is_compared)));
        let changed = before.iter().zip(&after).find(|(before, after)| before != after);
        assert!(
            changed.is_none() && before.len() == after.len(),
            "packing has changed the log of {}: {changed:?}",
            self.name(node)
        );
    }

    /// Makes a small pack's parity useless, for runs in which a little damage is to do what otherwise takes much.
    pub(crate) fn spoil_parity_of_pack(&self, node: Host, path: &str) {
        let len = self.disk(node).open(path).and_then(|file| file.len()).unwrap_or(0);
        self.disk(node).flip_byte(path, len.saturating_sub(PARITY_BYTES));
    }
}
