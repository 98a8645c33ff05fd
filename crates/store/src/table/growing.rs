//! The *growing run*: sorted entries that go straight to the disk, past the overlay and the commit log.
//!
//! A job appends a *slab* of whole groups to the file, and makes it durable. That counts for nothing until a commit
//! names the slab, so the commits are the run's top index, and a slab appears together with all else in its commit.
//! The next flush writes the top index into the file, which makes it a run like any other.
//!
//! It is the newest run, and lies beneath the overlay. So no key of a slab may be in the overlay when it is added, and
//! no two slabs may overlap.

use std::{
    io,
    ops::RangeInclusive,
    sync::{Arc, Mutex},
};

use instep_disk::File;
use instep_model::codec::{Reader, put_varint};

use super::{
    Run, RunWriter, Shape, Table,
    block::{Block, BlockBuilder},
    key::rank,
    run::{RunFile, fence},
    writer::put_ending,
};
use crate::{Error, Result, locked};

/// Some groups in the file of a growing run.
#[derive(Debug, Clone)]
pub struct Slab {
    /// Its part of the top index, with its last key.
    top: Block,
    ranks: RangeInclusive<u128>,
    entries: u64,
    /// Where it ends in the file.
    end: u64,
    /// `None` if that is missing.
    file: Option<Arc<dyn File>>,
}

impl Slab {
    fn new(top: Vec<u8>, salt: u64, (entries, end): (u64, u64), file: Option<Arc<dyn File>>) -> Result<Self> {
        const ILL_FORMED: Error = Error::Damaged("a commit names an ill-formed part of a run");
        let top = Block::parse(top, salt).ok_or(ILL_FORMED)?;
        let first = top.ranks().next().ok_or(ILL_FORMED)?;
        Ok(Self { ranks: first..=rank(top.extra()), top, entries: entries.min(end), end, file })
    }

    /// From the rank of its first key to that of its last.
    pub fn ranks(&self) -> RangeInclusive<u128> {
        self.ranks.clone()
    }

    /// What a commit says of it.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.entries);
        put_varint(out, self.end);
        out.extend_from_slice(self.top.stored());
    }
}

/// Whether two ranges have a rank in common.
pub fn overlap(one: &RangeInclusive<u128>, other: &RangeInclusive<u128>) -> bool {
    one.start() <= other.end() && other.start() <= one.end()
}

/// The file of a growing run. Only jobs use it, since they hold its lock during an fsync.
#[derive(Debug)]
pub struct GrowingFile {
    shape: Arc<Shape>,
    generation: u64,
    state: Mutex<FileState>,
}

#[derive(Debug)]
struct FileState {
    /// `None` until the first slab.
    file: Option<Arc<dyn File>>,
    /// Set by a failure, and by the flush, after which its name may be another run's.
    is_closed: bool,
}

impl GrowingFile {
    /// Durably appends the entries that `fill` pushes, of which there must be some.
    pub fn append(&self, fill: impl FnOnce(&mut RunWriter) -> io::Result<()>) -> Result<Slab> {
        // The system reports a lost write to one fsync only, so nobody else may write meanwhile.
        let mut state = locked(&self.state);
        if std::mem::replace(&mut state.is_closed, true) {
            return Err(Error::Invalid("the run grows no further"));
        }
        let Shape { disk, dir, salt, .. } = &*self.shape;
        let file = match &state.file {
            Some(file) => file.clone(),
            None => {
                let file = disk.create(&self.shape.path((self.generation, self.generation)))?;
                disk.sync_dir(dir)?;
                state.file.insert(file).clone()
            }
        };
        let start = file.len()?;
        let mut writer = RunWriter::new(file.clone(), self.shape.clone(), true).at(start);
        let written = fill(&mut writer).and_then(|()| writer.finish_slab());
        // On a full disk, the room is better used for commits.
        let (top, counts) = written.inspect_err(|_| drop(file.truncate(start)))?;
        state.is_closed = false;
        Slab::new(top, *salt, counts, Some(file))
    }

    /// Ends the file's growth. If it is a `run`, makes it one that needs no commit. Trying again does no harm.
    pub(super) fn seal(&self, run: Option<&RunFile>) -> io::Result<()> {
        let mut state = locked(&self.state);
        state.is_closed = true;
        let Some((file, run)) = state.file.as_ref().zip(run) else { return Ok(()) };
        let mut ending = Vec::new();
        put_ending(&mut ending, run.top.stored(), [run.entries, 0], self.shape.salt);
        file.write_at(file.len()?.max(run.bytes), &ending)?;
        file.sync()
    }
}

/// A table's growing run, from the first job for it until the flush that seals it has succeeded.
#[derive(Debug)]
pub(super) struct Growing {
    pub file: Arc<GrowingFile>,
    /// In the order of adding. If there are any, they are the table's first run.
    slabs: Vec<Slab>,
    committed: usize,
}

impl Table {
    /// The file of the growing run, which is that of `generation`. Touches no file.
    pub fn growing_file(&mut self, generation: u64) -> Arc<GrowingFile> {
        self.grow(generation, None).file.clone()
    }

    fn grow(&mut self, generation: u64, file: Option<Arc<dyn File>>) -> &mut Growing {
        self.growing.get_or_insert_with(|| {
            let state = Mutex::new(FileState { file, is_closed: false });
            let file = Arc::new(GrowingFile { shape: self.shape.clone(), generation, state });
            Growing { file, slabs: Vec::new(), committed: 0 }
        })
    }

    /// Whether slabs of this file can still be added.
    pub fn is_growing_in(&self, file: &Arc<GrowingFile>) -> bool {
        self.frozen.is_none() && self.growing.as_ref().is_some_and(|growing| Arc::ptr_eq(&growing.file, file))
    }

    /// The growing run, if it has any slab.
    pub fn growing_run(&self) -> Option<&Run> {
        self.growing.as_ref().filter(|growing| !growing.slabs.is_empty()).map(|_| &*self.runs[0])
    }

    /// The ranks that the growing run's slabs span.
    pub fn grown_ranks(&self) -> impl Iterator<Item = RangeInclusive<u128>> {
        self.growing.iter().flat_map(|growing| &growing.slabs).map(Slab::ranks)
    }

    /// Makes a slab readable, until a rollback.
    pub fn add_slab(&mut self, slab: Slab) {
        self.edit_slabs(|slabs| slabs.push(slab));
    }

    /// At opening: adds a slab that a commit names. Call [`Table::end_replay`] after the last.
    pub fn replay_slab(&mut self, generation: u64, encoded: &[u8]) -> Result<()> {
        let file = match self.growing.as_ref().and_then(|growing| growing.slabs.first()) {
            Some(first) => first.file.clone(),
            None => match self.shape.disk.open(&self.shape.path((generation, generation))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                other => Some(other?),
            },
        };
        let input = &mut Reader::new(encoded);
        let counts = (input.varint()?, input.varint()?);
        let slab = Slab::new(input.rest().to_vec(), self.shape.salt, counts, file.clone())?;
        // A new slab must not lie where a lost one did.
        let is_short = file.as_ref().map_or(Ok(true), |file| file.len().map(|len| len < slab.end))?;
        locked(&self.grow(generation, file).file.state).is_closed |= is_short;
        self.add_slab(slab);
        Ok(())
    }

    /// Deletes the run of `generation`, which no flush has finished, unless a commit has named a slab of it.
    pub fn end_replay(&self, generation: u64) {
        match self.growing_run() {
            Some(run) if run.file.is_lost() => run.file.note_hole(0),
            Some(_) => {}
            // If this fails, the next run of that name replaces it.
            None => self.shape.remove_run(&self.shape.path((generation, generation))),
        }
    }

    pub(super) fn commit_slabs(&mut self) {
        if let Some(growing) = &mut self.growing {
            growing.committed = growing.slabs.len();
        }
    }

    pub(super) fn roll_back_slabs(&mut self) {
        if let Some(Growing { committed, .. }) = self.growing.as_ref().filter(|it| it.committed < it.slabs.len()) {
            let committed = *committed;
            self.edit_slabs(|slabs| slabs.truncate(committed));
        }
    }

    /// Replaces the growing run with one of the edited slabs.
    fn edit_slabs(&mut self, edit: impl FnOnce(&mut Vec<Slab>)) {
        let Some(Growing { file, slabs, .. }) = &mut self.growing else { return };
        let before = (!slabs.is_empty()).then(|| self.runs.remove(0));
        edit(slabs);
        let mut in_order = Vec::from_iter(slabs.iter());
        in_order.sort_unstable_by_key(|slab| *slab.ranks.start());
        let (Some(last), mut top, mut bytes) = (in_order.last(), BlockBuilder::default(), Vec::new()) else { return };
        for part in in_order.iter().map(|slab| &slab.top) {
            for at in 0..part.len() {
                top.push(&fence(part, at).unwrap_or_default(), part.entry(at).1);
            }
        }
        top.finish(last.top.extra(), &mut bytes, self.shape.salt);
        let top = Block::parse(bytes, self.shape.salt).unwrap_or_default();
        let entries = slabs.iter().fold(0, |sum, slab| slab.entries.saturating_add(sum));
        let end = slabs.iter().map(|slab| slab.end).max().unwrap_or(0);
        let run =
            RunFile::growing(&self.shape, last.file.clone(), top, (entries, end), before.as_ref().map(|it| &*it.file));
        self.runs.insert(0, Arc::new(Run::new((file.generation, file.generation), Arc::new(run))));
    }
}
