//! An ordered map from bytes to bytes: recent writes in an overlay, the rest in sorted runs.
//!
//! A table has no durability of its own. The commit log covers the overlay, and the checkpoint says which runs count.

mod block;
mod compaction;
mod cursor;
mod filter;
mod key;
mod overlay;
mod run;
mod writer;

use std::{
    cmp::Reverse,
    sync::{Arc, atomic::AtomicBool},
};

pub use block::{seal, unseal};
pub use compaction::{LiveTypes, Remains, Rewrite};
pub use cursor::Cursor;
use instep_disk::Disk;
use key::Key;
pub use key::shared_len;
use overlay::{Overlay, Span};
pub use run::Run;
use run::RunFile;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Result;

/// What never changes about a table.
#[derive(Debug, Clone)]
pub struct Shape {
    pub disk: Arc<dyn Disk>,
    pub dir: String,
    pub name: &'static str,
    pub salt: u64,
    /// How much of a key the filters cover. [`Table::lookup`] needs at least that much, or a whole key.
    pub filtered_bytes: usize,
    /// Whether reading a damaged block is an error. Otherwise its keys are absent.
    pub strict: bool,
    /// Raised when a damaged block is first met, on any thread.
    pub alarm: Arc<AtomicBool>,
}

impl Shape {
    fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(&key[..key.len().min(self.filtered_bytes)], self.salt)
    }

    fn path(&self, (first, last): (u64, u64)) -> String {
        format!("{}/{}-{first}-{last}", self.dir, self.name)
    }
}

#[derive(Debug)]
pub struct Table {
    shape: Shape,
    overlay: Overlay,
    /// The previous overlay, while a job writes it out.
    frozen: Option<Arc<Overlay>>,
    /// Newest first.
    runs: Vec<Run>,
    /// What the overlay had before each uncommitted write.
    undo: Vec<(Key, Option<Span>)>,
    committed_arena: usize,
}

impl Table {
    /// Opens the runs that hold flushes 1 to `generation`, and deletes what interrupted jobs left behind.
    pub fn open(shape: Shape, generation: u64) -> Result<Self> {
        let (disk, mut stored, mut stale) = (&*shape.disk, Vec::new(), Vec::new());
        for name in disk.list(&shape.dir)? {
            let Some(range) = name.strip_prefix(shape.name).and_then(|rest| rest.strip_prefix('-')) else { continue };
            match range.split_once('-').map(|(first, last)| (first.parse::<u64>(), last.parse::<u64>())) {
                Some((Ok(first), Ok(last))) if first <= last && last <= generation => {
                    stored.push((first, Reverse(last)))
                }
                _ => stale.push(format!("{}/{name}", shape.dir)),
            }
        }
        stored.sort_unstable();
        // A gap becomes a run whose file is missing.
        let (mut ranges, mut next) = (Vec::new(), 1);
        for (first, Reverse(last)) in stored {
            if first < next {
                stale.push(shape.path((first, last)));
                continue;
            }
            ranges.extend((first > next).then(|| (next, first - 1)));
            ranges.push((first, last));
            next = last + 1;
        }
        ranges.extend((next <= generation).then_some((next, generation)));
        let mut runs = Vec::new();
        for range in ranges.into_iter().rev() {
            let file = RunFile::open(disk, &shape.path(range), &shape)?;
            if file.is_lost() {
                file.note_hole(0);
            }
            runs.push(Run::new(range, Arc::new(file)));
        }
        if !stale.is_empty() {
            disk.sync_dir(&shape.dir)?;
            stale.iter().try_for_each(|path| disk.remove(path))?;
        }
        Ok(Self { shape, overlay: Overlay::default(), frozen: None, runs, undo: Vec::new(), committed_arena: 0 })
    }

    /// The memory that the overlay takes, without one that is set aside.
    pub fn overlay_bytes(&self) -> usize {
        self.overlay.bytes()
    }

    /// How many damaged blocks have been met in the present runs.
    pub fn holes(&self) -> usize {
        self.runs.iter().map(|run| run.file.holes()).sum()
    }

    fn overlays<'a>(&'a self, within: &[u8], from: &[u8], skip: usize) -> Cursor<'a> {
        let mut cursor = Cursor::new(within, self.shape.strict);
        let overlays = [Some(&self.overlay), self.frozen.as_deref()];
        overlays.into_iter().skip(skip).flatten().for_each(|overlay| cursor.add_overlay(overlay, from));
        cursor
    }

    /// The entries whose keys start with `within` and are not less than `from`.
    pub fn scan<'a>(&'a self, within: &[u8], from: &[u8]) -> Cursor<'a> {
        let from = from.max(within);
        let mut cursor = self.overlays(within, from, 0);
        self.runs.iter().for_each(|run| cursor.add_run(run, from));
        cursor
    }

    /// [`Table::scan`] of the keys that start with `start`, helped by the filters.
    pub fn lookup<'a>(&'a self, start: &[u8]) -> Result<Cursor<'a>> {
        let (mut cursor, hash) = (self.overlays(start, start, 0), self.shape.hash(start));
        for run in &self.runs {
            if run.may_have(start, hash)? {
                cursor.add_run(run, start);
            }
        }
        Ok(cursor)
    }

    /// Reads the value of `key` in the newest layer that has one, leaving out `skip` overlays.
    fn get_below<T>(&self, key: &[u8], skip: usize, read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let mut cursor = self.overlays(key, key, skip);
        let (mut runs, hash) = (self.runs.iter(), self.shape.hash(key));
        loop {
            if cursor.advance_to_any()? && cursor.key() == key {
                return Ok(cursor.value().map(read));
            }
            if cursor.has_lost(key) {
                return Ok(None);
            }
            cursor = Cursor::new(key, self.shape.strict);
            loop {
                let Some(run) = runs.next() else { return Ok(None) };
                if run.may_have(key, hash)? {
                    break cursor.add_run(run, key);
                }
            }
        }
    }

    /// Reads the value of `key`.
    pub fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        self.get_below(key, 0, read)
    }

    /// Sets a key, or removes it.
    pub fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        // A key that no older layer has leaves no removal behind, so scans of a queue do not wade through its past.
        let unknown_below = value.is_none() && matches!(self.get_below(key, 1, |_| ()), Ok(None));
        let key = Key::new(key);
        let before =
            if unknown_below { self.overlay.restore(key.clone(), None) } else { self.overlay.put(key.clone(), value) };
        self.undo.push((key, before));
    }

    /// Keeps the writes so far, whatever is rolled back later.
    pub fn commit(&mut self) {
        self.undo.clear();
        self.undo.shrink_to(4096);
        self.committed_arena = self.overlay.arena_len();
    }

    pub fn rollback(&mut self) {
        while let Some((key, before)) = self.undo.pop() {
            self.overlay.restore(key, before);
        }
        self.overlay.truncate(self.committed_arena);
    }
}
