//! Comparing a node's log with itself across each job that packs it, and harming packs.

use std::collections::BTreeMap;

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
fn files_from(disk: &SimDisk, offset: u64) -> BTreeMap<String, Vec<u8>> {
    let later = disk.files().into_iter().filter(|(path, _)| number_in(path, 1) >= Some(offset));
    later.map(|(path, _)| (path.clone(), disk.read(&path).ok().flatten().unwrap_or_default())).collect()
}

/// Whether two sets of a disk's files differ only in flipped bytes that have been put back. Any read may mend those.
fn are_same_or_mended(disk: &SimDisk, before: &BTreeMap<String, Vec<u8>>, after: &BTreeMap<String, Vec<u8>>) -> bool {
    before.keys().eq(after.keys())
        && before.iter().zip(after.values()).all(|((path, old), new)| {
            let mut changed = (0..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new);
            old.len() == new.len() && changed.all(|(offset, (_, new))| disk.was_flipped_from(path, offset, *new))
        })
}

impl World {
    /// Runs a job that packs. A node that then opened the disk must read what it would have read before, but for dead records, also if the job is cut short.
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
        assert!(
            are_same_or_mended(&after, &later_before, &later_after),
            "packing has changed a later file of {}",
            self.name(node)
        );
        let [before, after] = [before, after].map(|disk| {
            Vec::from_iter(self.live_records(node, disk).into_iter().filter(|record| record.offset < packed_end))
        });
        let changed = before.iter().zip(&after).find(|(before, after)| before != after);
        assert!(
            changed.is_none() && before.len() == after.len(),
            "packing has changed the log of {}: {changed:?}",
            self.name(node)
        );
    }

    /// What no pack may omit. Where a batch loses its first or last record, its neighbour takes that place.
    fn live_records(&self, node: Host, disk: SimDisk) -> Vec<Record> {
        let (mut live, mut is_batch_begun) = (Vec::<Record>::new(), false);
        for mut record in read_log(disk) {
            match &mut record.entry {
                Entry::Change(dead, _) if self.may_omit(node, dead) => {
                    if !dead.ties.to_next
                        && std::mem::take(&mut is_batch_begun)
                        && let Some(Record { entry: Entry::Change(last, _), .. }) = live.last_mut()
                    {
                        last.ties.to_next = false;
                    }
                }
                Entry::Change(logged, _) => {
                    logged.ties.to_previous &= is_batch_begun;
                    is_batch_begun = logged.ties.to_next;
                    live.push(record);
                }
                Entry::Note(_) => live.push(record),
                Entry::Dead { .. } | Entry::Damaged => {}
            }
        }
        live
    }

    /// Makes a small pack's parity useless, for runs in which a little damage is to do what otherwise takes much.
    pub(crate) fn spoil_parity_of_pack(&self, node: Host, path: &str) {
        let len = self.disk(node).open(path).and_then(|file| file.len()).unwrap_or(0);
        self.disk(node).flip_byte(path, len.saturating_sub(PARITY_BYTES));
    }
}

#[test]
fn only_putting_a_flipped_byte_back_counts_as_mending() {
    let (disk, path) = (SimDisk::new(0), "store/log/segment-7");
    disk.replace(path, b"sound").unwrap();
    disk.flip_byte(path, 1);
    let before = files_from(&disk, 0);
    let passes = |bytes: &[u8]| are_same_or_mended(&disk, &before, &[(path.into(), bytes.to_vec())].into());
    let other = (0..).find(|byte| ![b'o', before[path][1]].contains(byte)).unwrap();
    assert!(passes(&before[path]) && passes(b"sound"));
    assert!(!passes(&[b's', other, b'u', b'n', b'd']) && !passes(b"sounD") && !passes(b"soun") && !passes(b"sounds"));
    assert!(!are_same_or_mended(&disk, &before, &BTreeMap::new()));
}
