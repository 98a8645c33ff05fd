//! The times at which devices were last seen, and the file that keeps them across restarts.
//!
//! Nothing but the operator's list rests on them. So news is appended with no fsync, and whatever cannot be read is forgotten.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    ops::Bound,
    sync::Arc,
};

use instep_disk::Disk;
use instep_model::{DeviceId, SpaceId, codec::Reader};
use xxhash_rust::xxh3::xxh3_64;

use crate::device_protocol::LastSeen;

const PATH: &str = "last-seen";
/// Beyond this many, the quarter that has been silent for longest is forgotten.
const ENTRIES: usize = 200_000;
/// The file is written anew once it has grown by this much, and to twice its length.
const GROWTH_BYTES: u64 = 1 << 20;
/// How many go in one answer, or one frame of the file.
const PAGE: usize = 2048;

pub(super) type Key = (SpaceId, DeviceId);

pub(super) struct Table {
    disk: Arc<dyn Disk>,
    entries: BTreeMap<Key, LastSeen>,
    /// The end of the file's sound frames.
    end: u64,
    rewrite_at: u64,
}

/// Each frame is its length, its checksum, and a list in postcard.
fn frames<'a>(entries: impl Iterator<Item = &'a LastSeen>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for some in Vec::from_iter(entries).chunks(PAGE) {
        let body = instep_wire::encode(&some);
        bytes.extend((body.len() as u32).to_le_bytes());
        bytes.extend(xxh3_64(&body).to_le_bytes());
        bytes.extend(body);
    }
    bytes
}

fn read_frame(input: &mut Reader<'_>) -> Option<(Vec<LastSeen>, usize)> {
    let len = u32::from_le_bytes(input.array().ok()?) as usize;
    let checksum = u64::from_le_bytes(input.array().ok()?);
    let body = input.slice(len).ok().filter(|body| xxh3_64(body) == checksum)?;
    Some((instep_wire::decode(body).ok()?, size_of::<u32>() + size_of::<u64>() + len))
}

impl Table {
    pub fn load(disk: Arc<dyn Disk>) -> Self {
        let bytes = disk.read(PATH).ok().flatten().unwrap_or_default();
        let (mut table, mut input) =
            (Self { disk, entries: BTreeMap::new(), end: 0, rewrite_at: 0 }, Reader::new(&bytes));
        while let Some((entries, len)) = read_frame(&mut input) {
            table.note(entries);
            table.end += len as u64;
        }
        // Frames behind a damaged one must not come to follow later news.
        if table.end == bytes.len() as u64 {
            table.rewrite_at = GROWTH_BYTES;
        }
        table
    }

    /// Later news counts even if the clock has been set back meanwhile.
    fn note(&mut self, news: Vec<LastSeen>) {
        for mut seen in news {
            match self.entries.entry(seen.key()) {
                Entry::Occupied(mut known) => {
                    let earlier = known.get().in_step_ms.filter(|ms| *ms <= seen.seen_ms);
                    seen.in_step_ms = seen.in_step_ms.max(earlier);
                    known.insert(seen);
                }
                Entry::Vacant(place) => _ = place.insert(seen),
            }
        }
        if self.entries.len() > ENTRIES {
            let mut ages = Vec::from_iter(self.entries.iter().map(|(key, seen)| (seen.seen_ms, *key)));
            for (_, key) in ages.select_nth_unstable(self.entries.len() - ENTRIES * 3 / 4).0 {
                self.entries.remove(key);
            }
        }
    }

    /// Takes in `news`, oldest first. What cannot be stored now goes with the next news.
    pub fn add(&mut self, news: Vec<LastSeen>) {
        if news.is_empty() {
            return;
        }
        let bytes = frames(news.iter());
        self.note(news);
        if let Err(error) = self.store(&bytes) {
            tracing::debug!(%error, "cannot store when devices were last seen");
            self.rewrite_at = 0;
            self.disk.remove(&format!("{PATH}.new")).ok();
        }
    }

    fn store(&mut self, news: &[u8]) -> io::Result<()> {
        // The last of a disk is for saving.
        if self.disk.room().spare_bytes() < self.end + news.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if self.end < self.rewrite_at {
            self.disk.open_or_create(PATH)?.write_at(self.end, news)?;
            self.end += news.len() as u64;
        } else {
            let all = frames(self.entries.values());
            self.disk.replace(PATH, &all)?;
            self.end = all.len() as u64;
            self.rewrite_at = 2 * self.end + GROWTH_BYTES;
        }
        Ok(())
    }

    /// The latest entry whose report tells of losses.
    pub fn latest_loss(&self) -> Option<&LastSeen> {
        self.entries.values().filter(|seen| seen.has_losses()).max_by_key(|seen| seen.seen_ms)
    }

    /// The next entries `after` a key. There are none at the end.
    pub fn page(&self, after: Option<Key>) -> Vec<LastSeen> {
        let later = self.entries.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.take(PAGE).map(|(_, seen)| seen.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use instep_disk::SimDisk;

    use super::*;

    fn seen(number: u32, seen_ms: u64) -> LastSeen {
        let device = DeviceId(std::array::from_fn(|at| number.to_be_bytes()[at % 4]));
        LastSeen {
            space: SpaceId::default(),
            device,
            seen_ms,
            in_step_ms: None,
            types: None,
            release: None,
            has_left: false,
            report: None,
        }
    }

    #[test]
    fn the_file_stays_short_and_damage_costs_only_what_follows_it() {
        let disk = SimDisk::new(0);
        let mut table = Table::load(disk.shared());
        for time_ms in 0..500 {
            table.add((0..100).map(|number| seen(number, time_ms)).collect());
        }
        assert!(disk.used_bytes() < 2 * GROWTH_BYTES);
        assert_eq!(Table::load(disk.shared()).entries, table.entries);
        disk.flip_byte(PATH, table.end - 1);
        Table::load(disk.shared()).add(vec![seen(1, 600)]);
        assert_eq!(Table::load(disk.shared()).page(None)[..2], [seen(0, 498), seen(1, 600)]);
    }

    #[test]
    fn a_time_in_step_from_a_clock_that_was_ahead_does_not_pass_for_the_present() {
        let mut table = Table::load(SimDisk::new(0).shared());
        table.note(vec![LastSeen { in_step_ms: Some(900), ..seen(1, 900) }, seen(1, 500)]);
        assert_eq!(table.page(None), [seen(1, 500)]);
    }

    #[test]
    fn those_that_have_been_silent_for_longest_give_way() {
        let mut table = Table::load(SimDisk::new(0).shared());
        table.note((0..=ENTRIES as u32).map(|number| seen(number, number.into())).collect());
        assert_eq!(table.page(None)[0].seen_ms, ENTRIES as u64 / 4 + 1);
    }
}
