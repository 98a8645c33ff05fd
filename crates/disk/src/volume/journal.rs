//! A volume's names, lengths and lists of blocks, in two files that take turns.
//!
//! Each file has a record of everything, and then records of what has changed. When one file is full, the other starts afresh.
//! A record is its checksum (8 bytes), its length (4), and then its generation and entries. The checksum is seeded with the one
//! before, so nothing that is left of an earlier generation can follow on.

use std::{collections::BTreeMap, io, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::File;

const HEADER_BYTES: usize = 12;
const LEAST_BYTES: u64 = 64 << 10;
/// The most that an entry takes beside its name and its runs of blocks,
const ENTRY_BYTES: u64 = 32;
/// and the most that a block adds: a run of its own, and one for a gap before it.
const BLOCK_ENTRY_BYTES: u64 = 20;

/// Where a file is.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub len: u64,
    /// Each run's first block and length. A gap has no first block.
    pub runs: Vec<(Option<u32>, u32)>,
}

/// A name, and `None` if that has been removed.
pub(super) type Entry = (String, Option<Layout>);

pub(super) struct Journal {
    files: [Arc<dyn File>; 2],
    /// The length of the shorter file.
    capacity: u64,
    place: Place,
}

/// Where the next record goes.
#[derive(Clone, Copy, Default)]
struct Place {
    /// It starts at 1, and says which file is in use.
    generation: u64,
    offset: u64,
    checksum: u64,
}

/// The room that a name may take in the journal.
pub(super) fn bytes_for_name(name: &str) -> u64 {
    name.len() as u64 + ENTRY_BYTES
}

impl Journal {
    /// Gives the files of the last whole commit, or `None` if there is none.
    pub fn open(files: [Arc<dyn File>; 2]) -> io::Result<(Self, Option<BTreeMap<String, Layout>>)> {
        let [even, odd] = [replay(&*files[0])?, replay(&*files[1])?];
        let (place, layouts) = if even.0.generation > odd.0.generation { even } else { odd };
        let capacity = files[0].len()?.min(files[1].len()?);
        Ok((Self { files, capacity, place }, (place.generation > 0).then_some(layouts)))
    }

    pub fn taken_bytes(&self) -> u64 {
        2 * self.capacity
    }

    /// Sets room aside for so many names and blocks. So a commit needs none, and files can be removed from a full disk.
    pub fn reserve(&mut self, name_bytes: u64, blocks: u32) -> io::Result<()> {
        let needed = (2 * (name_bytes + u64::from(blocks) * BLOCK_ENTRY_BYTES)).max(LEAST_BYTES).next_power_of_two();
        if needed > self.capacity {
            for file in &self.files {
                file.truncate(needed.max(file.len()?))?;
            }
            self.capacity = needed;
        }
        Ok(())
    }

    /// Durably adds what has `changed`, or starts afresh with `all`.
    pub fn commit(&mut self, changed: &[Entry], all: impl FnOnce() -> Vec<Entry>) -> io::Result<()> {
        let (mut place, mut record) = (self.place, encode(self.place, changed)?);
        if place.generation == 0 || place.offset + record.0.len() as u64 > self.capacity {
            place = Place { generation: place.generation + 1, ..Place::default() };
            record = encode(place, &all())?;
        }
        let (file, (bytes, checksum)) = (&self.files[(place.generation % 2) as usize], record);
        file.write_at(place.offset, &bytes)?;
        file.sync()?;
        self.place = Place { offset: place.offset + bytes.len() as u64, checksum, ..place };
        Ok(())
    }
}

fn encode(place: Place, entries: &[Entry]) -> io::Result<(Vec<u8>, u64)> {
    let body = postcard::to_stdvec(&(place.generation, entries)).map_err(io::Error::other)?;
    let len = u32::try_from(body.len()).map_err(io::Error::other)?;
    let checksum = xxh3_64_with_seed(&body, place.checksum);
    Ok(([&checksum.to_le_bytes()[..], &len.to_le_bytes(), &body].concat(), checksum))
}

/// The place after the record at `place`, and its entries, if it is whole.
fn decode(bytes: &[u8], place: Place) -> Option<(Place, Vec<Entry>)> {
    let (checksum, rest) = bytes.get(place.offset as usize..)?.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let (checksum, body) = (u64::from_le_bytes(*checksum), rest.get(..u32::from_le_bytes(*len) as usize)?);
    if xxh3_64_with_seed(body, place.checksum) != checksum {
        return None;
    }
    let (generation, entries) = postcard::from_bytes(body).ok()?;
    Some((Place { generation, offset: place.offset + (HEADER_BYTES + body.len()) as u64, checksum }, entries))
}

fn replay(file: &dyn File) -> io::Result<(Place, BTreeMap<String, Layout>)> {
    // A kill may have left a record that is not durable yet. Blocks that it frees are about to be used again.
    file.sync()?;
    let mut bytes = vec![0; usize::try_from(file.len()?).map_err(io::Error::other)?];
    file.read_at(0, &mut bytes)?;
    let (mut place, mut layouts) = (Place::default(), BTreeMap::new());
    while let Some((next, entries)) = decode(&bytes, place) {
        for (name, layout) in entries {
            match layout {
                Some(layout) => layouts.insert(name, layout),
                None => layouts.remove(&name),
            };
        }
        place = next;
    }
    Ok((place, layouts))
}
