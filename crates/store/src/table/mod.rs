//! An ordered map from bytes to bytes: recent writes in an overlay, the rest in sorted runs.
//!
//! A table has no durability of its own. The commit log covers the overlay, and the checkpoint says which runs count.

mod block;
mod borrowed;
mod chain;
mod compaction;
mod cursor;
mod filter;
mod gather;
mod growing;
mod key;
mod leftovers;
mod open;
mod overlay;
mod run;
mod run_cursor;
mod salvage;
mod shards;
mod sieve;
mod snapshot;
mod writer;

use std::sync::{Arc, atomic::AtomicBool};

pub use block::{Block, seal, stored_len, unseal};
pub use compaction::{LiveTypes, Remains, Rewrite};
pub use cursor::Cursor;
pub use gather::Gathered;
use growing::Growing;
pub use growing::{GrowingFile, Slab, overlap};
use instep_disk::Disk;
use key::Key;
pub use key::shared_len;
pub use leftovers::Leftovers;
use overlay::Overlay;
use run::{Probe, RunFile};
pub use run::{Run, TRAILER_BYTES, read_trailer};
use shards::Shards;
pub use shards::{SHARDS, shard_of};
pub use snapshot::{Excerpt, Snapshot};
pub use writer::RunWriter;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Result,
    spare::{Mends, spare_path},
};

/// The longest key.
pub const KEY_BYTES: usize = 4 << 10;
/// How many keys are worth warming at a time.
pub const WARMED_KEYS: usize = 64;

/// What never changes about a table.
#[derive(Debug, Clone)]
pub struct Shape {
    pub disk: Arc<dyn Disk>,
    pub dir: String,
    pub name: &'static str,
    pub salt: u64,
    /// How much of a key the filters cover. [`Table::sole`] needs at least that much of one.
    pub filtered_bytes: usize,
    /// More runs than this slow lookups and scans too much.
    pub most_runs: usize,
    /// The first flush that wrote a run of it.
    pub first_generation: u64,
    /// Whether each value starts with an offset in its type's content, and is of no use once that is narrowed away.
    pub points_into_content: bool,
    /// Whether its overlay is in shards. Each key then starts with the number of a type.
    pub is_split: bool,
    /// Whether reading a damaged block is an error. Otherwise its keys are absent.
    pub strict: bool,
    /// Raised when a damaged block is first met, on any thread.
    pub alarm: Arc<AtomicBool>,
    /// Raised when a run that is no longer needed cannot be deleted.
    pub has_leftovers: Arc<AtomicBool>,
    /// Set if each run has a second copy.
    pub spares: Option<Mends>,
    /// A damaged block hides its range of keys in older runs too, lest outdated values come back. That suits only what
    /// can be fetched again, so keys that begin with this byte are never hidden.
    pub lasting_section: Option<u8>,
}

impl Shape {
    fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(&key[..key.len().min(self.filtered_bytes)], self.salt)
    }

    fn path(&self, (first, last): (u64, u64)) -> String {
        format!("{}/{}-{first}-{last}", self.dir, self.name)
    }

    /// The paths of a run's copies.
    fn copies(&self, path: &str) -> impl Iterator<Item = String> + use<> {
        self.spares.as_ref().map(|_| spare_path(path)).into_iter().chain([path.to_owned()])
    }
}

#[derive(Debug)]
pub struct Table {
    /// The runs up to this generation are to become one, whatever that gains.
    pub merge_through: u64,
    /// The next merge of all runs leaves out the keys that begin with one of these.
    pub unwanted: Vec<Vec<u8>>,
    shape: Arc<Shape>,
    overlay: Shards,
    /// The previous overlay, while a job writes it out.
    frozen: Option<Arc<Shards>>,
    /// Newest first.
    runs: Vec<Arc<Run>>,
    growing: Option<Growing>,
}

impl Table {
    /// The memory that the overlay takes, without one that is set aside.
    pub fn overlay_bytes(&self) -> usize {
        self.overlay.within(&[]).iter().map(Overlay::bytes).sum()
    }

    /// How many damaged blocks have been met in the present runs.
    pub fn holes(&self) -> usize {
        self.runs.iter().map(|run| run.file.holes()).sum()
    }

    /// Whether some run is sound only thanks to its spare, or lacks a sound one. A merge then writes both anew.
    pub fn is_worn(&self) -> bool {
        self.runs.iter().any(|run| run.file.is_worn())
    }

    /// Compares the two copies of each run in full.
    pub fn check_spares(&self) {
        for run in &self.runs {
            run.file.rewind_comparison();
        }
        while self.compare_more_spares() {}
    }

    /// Compares one more part of some run with its spare. False if none was left, and the next call then begins again.
    pub fn compare_more_spares(&self) -> bool {
        let has_compared = self.runs.iter().any(|run| run.file.compare_more());
        if !has_compared {
            for run in &self.runs {
                run.file.rewind_comparison();
            }
        }
        has_compared
    }

    /// Whether a damaged block that has been met may have had a later word on `key` than the one that is read.
    pub fn may_be_outdated(&self, key: &[u8]) -> Result<bool> {
        if self.holes() == 0 || self.is_in_overlay(key) {
            return Ok(false);
        }
        for run in &self.runs {
            match run.has_entry(key, self.shape.hash(key))? {
                Probe::Absent => {}
                Probe::Found(()) => break,
                Probe::Unsure => return Ok(true),
            }
        }
        Ok(false)
    }

    fn is_in_overlay(&self, key: &[u8]) -> bool {
        self.overlays().any(|overlay| overlay.of(key).first(key).is_some_and(|(found, _)| found == key))
    }

    fn overlays(&self) -> impl Iterator<Item = &Shards> {
        std::iter::once(&self.overlay).chain(self.frozen.as_deref())
    }

    /// The entries whose keys start with `within` and are not less than `from`.
    pub fn scan<'a>(&'a self, within: &[u8], from: &[u8]) -> Cursor<'a> {
        self.scan_below(0, within, from.max(within))
    }

    fn scan_below<'a>(&'a self, skip: usize, within: &[u8], from: &[u8]) -> Cursor<'a> {
        Cursor::over(
            self.overlays().skip(skip).flat_map(|shards| shards.within(within)),
            &self.runs,
            (within, from),
            self.shape.strict,
        )
    }

    /// Speeds up the coming lookups, or the `inserting`, of keys whose first 16 bytes are these numbers.
    pub fn warm(&self, ranks: &mut [u128], inserting: bool) {
        self.overlays().take(if inserting { 1 } else { 2 }).for_each(|overlay| overlay.warm(ranks, inserting));
    }

    /// The value of `key`, if it has been set since the overlay was last set aside.
    pub fn newest(&self, key: &[u8]) -> Option<&[u8]> {
        self.overlay.of(key).first(key).filter(|(found, _)| *found == key)?.1
    }

    /// Reads the value of `key`.
    pub fn get<T>(&self, key: &[u8], read: impl Fn(&[u8]) -> T) -> Result<Option<T>> {
        self.find(0, key, true, |_, value| read(value))
    }

    /// Reads the key and value of the one entry, if any, whose key starts with `start`.
    pub fn sole<T>(&self, start: &[u8], read: impl Fn(&[u8], &[u8]) -> T) -> Result<Option<T>> {
        self.find(0, start, false, read)
    }

    /// Asks the layers after the first `skip`, newest first, for a key that starts with `start` or, if `whole`, is that.
    #[inline]
    fn find<T>(&self, skip: usize, start: &[u8], whole: bool, read: impl Fn(&[u8], &[u8]) -> T) -> Result<Option<T>> {
        let fits = |len: usize| !whole || len == start.len();
        let mut newest = self.overlays().skip(skip).filter_map(|overlay| overlay.of(start).first(start));
        let mut found = match newest.find(|(key, _)| fits(key.len())) {
            Some((key, value)) => Probe::Found(value.map(|value| read(key, value))),
            None => Probe::Absent,
        };
        let (mut runs, hash) = (self.runs.iter(), self.shape.hash(start));
        while let Probe::Absent = found {
            let Some(run) = runs.next() else { return Ok(None) };
            let entry = |[shared, rest]: [&[u8]; 2], value: Option<&[u8]>| {
                let mut key = Key::from_slice(shared);
                key.extend_from_slice(rest);
                fits(key.len()).then(|| value.map(|value| read(&key, value)))
            };
            found = match run.probe(start, hash, entry)? {
                Probe::Found(entry) => entry.map_or(Probe::Absent, Probe::Found),
                Probe::Absent => Probe::Absent,
                Probe::Unsure => Probe::Unsure,
            };
        }
        match found {
            // The removal of one key with this start says nothing of the others.
            Probe::Found(value) if value.is_some() || whole => Ok(value),
            _ => {
                let mut entries = self.scan_below(skip, start, start);
                entries.advance()?;
                Ok(entries.value().filter(|_| fits(entries.key().len())).map(|value| read(entries.key(), value)))
            }
        }
    }

    /// Sets a key, or removes it.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        // A key that no older layer has leaves no removal behind, so scans of a queue do not wade through its past.
        if value.is_none() && matches!(self.find(1, key, true, |_, _| ()), Ok(None)) {
            self.overlay.of_mut(key).erase(key);
        } else {
            self.overlay.of_mut(key).put(key, value);
        }
    }

    /// Keeps the writes so far, whatever is rolled back later.
    pub fn commit(&mut self) {
        self.overlay.iter_mut().for_each(Overlay::commit);
        self.commit_slabs();
    }

    pub fn rollback(&mut self) {
        self.overlay.iter_mut().for_each(Overlay::rollback);
        self.roll_back_slabs();
    }
}
