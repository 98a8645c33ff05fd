//! Turning an overlay into a run, and many runs into one: when, and how.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
};

use instep_model::codec::Reader;

use instep_disk::{File, folder_of};

use super::{
    Cursor, GrowingFile, Shape, Table,
    borrowed::Borrower,
    key::Key,
    run::{Run, RunFile, fence},
    shards::Shards,
    writer::RunWriter,
};
use crate::{
    Error, Result,
    spare::{has_room, spare_path},
};

/// How much of a run is copied to its spare at a time.
const COPIED_BYTES: u64 = 256 << 10;
/// A missing spare is not written unless that leaves this much for the writes and flushes that come meanwhile.
const FREE_BESIDE_SPARE_BYTES: u64 = 8 << 20;

/// A table is rewritten whole once it has this many entries for every two that count.
const ENTRIES_PER_TWO_LIVE: u64 = 3;
/// A device's stubs wait for longer, since their merges are a third of what wears its flash.
const DEVICE_ENTRIES_PER_LIVE: u64 = 2;
/// The fewest runs worth merging for their number alone.
const FEWEST_MERGED: usize = 4;

/// The numbers of the types that exist, each with the start of its content. A tree's key starts with its type's number,
/// and is dropped if that is not among them.
pub type LiveTypes = Option<Arc<BTreeMap<u64, u64>>>;

/// What a new run has replaced.
#[derive(Debug)]
pub struct Remains {
    _runs: Vec<Arc<Run>>,
    _overlay: Option<Arc<Shards>>,
}

/// The writing of one run, which any thread can do.
#[derive(Debug, Clone)]
pub struct Rewrite {
    shape: Arc<Shape>,
    overlay: Option<Arc<Shards>>,
    /// The file that a flush has to seal first, and the run that it holds if it has any slab.
    growing: Option<(Arc<GrowingFile>, Option<Arc<RunFile>>)>,
    /// Newest first.
    runs: Vec<((u64, u64), Arc<RunFile>)>,
    generations: (u64, u64),
    live: LiveTypes,
    unwanted: Vec<Vec<u8>>,
    /// The damaged blocks among the inputs whose loss has been accounted for.
    known_holes: usize,
}

impl Rewrite {
    /// Writes the run under its final name. The folder is not synced.
    pub fn run(&self) -> Result<Run> {
        let (disk, path) = (&self.shape.disk, self.shape.path(self.generations));
        self.growing.iter().try_for_each(|(file, run)| file.seal(run.as_deref()))?;
        let draft = format!("{path}.new");
        let written = self.write(&draft).and_then(|()| Ok(disk.rename(&draft, &path)?));
        if written.is_err() {
            disk.remove(&draft).ok();
        }
        written?;
        if self.shape.spares.is_some() {
            // A full disk needs its flushes and merges most, so there the run goes without a spare until there is room.
            match write_spare(&self.shape, &path) {
                Err(Error::Full) => disk.remove(&spare_path(&path))?,
                outcome => outcome?,
            }
        }
        let mut run = Run::new(self.generations, Arc::new(RunFile::open(&**disk, &path, &self.shape)?));
        run.absorbed_holes = self.known_holes;
        Ok(run)
    }

    fn write(&self, path: &str) -> Result<()> {
        let oldest = self.generations.0 == self.shape.first_generation;
        // Most lookups that get as far as the oldest run end there, so only a node spends memory on filtering it.
        let filtered = !oldest || self.shape.strict || self.shape.points_into_content;
        let mut writer = RunWriter::new(self.shape.disk.create(path)?, self.shape.clone(), filtered);
        let runs: Vec<_> = self.runs.iter().map(|(generations, file)| Run::new(*generations, file.clone())).collect();
        let mut entries = Cursor::new(&[], self.shape.strict);
        for overlay in self.overlay.iter().flat_map(|shards| shards.within(&[])) {
            entries.add_overlay(overlay, &[]);
        }
        for run in &runs {
            entries.add_run(run, &[]);
        }
        let mut last_type = None;
        while entries.advance_to_any()? {
            let (key, value) = (entries.key(), entries.value());
            if let Some((live, number)) = self.live.as_ref().zip(key.first_chunk()) {
                let number = u64::from_be_bytes(*number);
                if last_type.is_none_or(|(last, _)| last != number) {
                    last_type = Some((number, live.get(&number)));
                }
                let Some((_, Some(&start))) = last_type else { continue };
                let offset = value.filter(|_| self.shape.points_into_content).map(|value| Reader::new(value).varint());
                if offset.is_some_and(|offset| offset.is_ok_and(|offset| offset < start)) {
                    continue;
                }
            }
            // An older run could have another value of it.
            if oldest && self.unwanted.iter().any(|start| key.starts_with(start)) {
                continue;
            }
            if let Some(borrower) = value.and_then(|value| Borrower::decode(value, &self.shape)) {
                match borrower.value(runs.iter().rev())? {
                    Some(whole) => writer.push(key, Some(&whole))?,
                    // Damage has taken its source.
                    None if oldest => {}
                    None => writer.push(key, value)?,
                }
            } else if value.is_some() || !oldest {
                writer.push(key, value)?;
            }
        }
        // The new run would hide the loss, and with it the need to count again.
        if runs.iter().map(|run| run.file.holes()).sum::<usize>() > self.known_holes {
            return Err(Error::Damaged("a merge met a damaged block"));
        }
        Ok(writer.finish()?)
    }

    /// Durably writes the run of a merge, and then deletes the files that it replaces.
    pub fn merge(&self) -> Result<Run> {
        let Shape { disk, dir, .. } = &*self.shape;
        let merged = self.run().and_then(|run| Ok(disk.sync_dir(dir).map(|()| run)?));
        let mut unwanted = Vec::from_iter(self.runs.iter().map(|(generations, _)| *generations));
        if unwanted == [self.generations] {
            // A run that is written anew by itself keeps its name.
            return merged;
        }
        if merged.is_err() {
            // The next try may take other runs, and no erasure would reach this one.
            unwanted = vec![self.generations];
        }
        for generations in unwanted {
            self.shape.remove_run(&self.shape.path(generations));
        }
        merged
    }
}

fn write_spare(shape: &Shape, path: &str) -> Result<()> {
    let (disk, spare) = (&shape.disk, spare_path(path));
    let draft = format!("{spare}.new");
    let copy = || {
        // Then a spare without its original always means damage.
        disk.sync_dir(folder_of(path))?;
        let from = disk.open(path)?;
        let len = from.len()?;
        if !has_room(&**disk, len) {
            return Err(std::io::ErrorKind::StorageFull.into());
        }
        let to = disk.create(&draft)?;
        for offset in (0..len).step_by(COPIED_BYTES as usize) {
            let mut bytes = vec![0; (len - offset).min(COPIED_BYTES) as usize];
            from.read_at(offset, &mut bytes)?;
            to.write_at(offset, &bytes)?;
        }
        to.sync()?;
        disk.rename(&draft, &spare)
    };
    Ok(copy().inspect_err(|_| drop(disk.remove(&draft)))?)
}

/// How many of a run's groups have only keys of types that are gone. The top index tells, which is in memory.
fn dead_groups(run: &RunFile, live: &LiveTypes) -> u64 {
    let number = |key: Key| key.first_chunk().copied().map(u64::from_be_bytes);
    let is_dead = |at| {
        let (first, last) = (number(fence(&run.top, at)?)?, number(run.group_end(at))?);
        Some(first <= last && live.as_ref()?.range(first..=last).next().is_none())
    };
    (0..run.top.len()).filter(|at| is_dead(*at) == Some(true)).count() as u64
}

impl Table {
    /// The work of giving a run the spare that a full disk has left out, once that fits with room to spare. It gives the
    /// run to install. The folder is not synced.
    pub fn plan_spare(&self) -> Option<impl FnOnce() -> Result<Run> + Send + use<>> {
        let fits = |run: &Run| self.shape.disk.room().free_bytes >= run.file.bytes + FREE_BESIDE_SPARE_BYTES;
        let run = self.runs.iter().find(|run| run.file.lacks_spare() && self.holes() == 0 && fits(run))?;
        let (shape, generations) = (self.shape.clone(), run.generations);
        Some(move || {
            let path = shape.path(generations);
            write_spare(&shape, &path)?;
            let file = Some(RunFile::open(&*shape.disk, &path, &shape)?);
            let file = file.filter(|file| !file.is_lost() && !file.lacks_spare());
            Ok(Run::new(generations, Arc::new(file.ok_or(Error::Damaged("a new spare cannot be read"))?)))
        })
    }

    /// Sets the overlay aside, to become the run of these generations, of which a growing run has the first.
    /// Nothing may be uncommitted or set aside already.
    pub fn freeze(&mut self, (first, last): (u64, u64), live: LiveTypes) -> Rewrite {
        self.frozen = Some(Arc::new(self.overlay.take()));
        let grown = self.growing_run().map(|run| run.file.clone());
        let generations = (first + u64::from(grown.is_some()), last);
        let growing = self.growing.as_ref().map(|growing| (growing.file.clone(), grown));
        self.runs.iter_mut().filter_map(Arc::get_mut).for_each(Run::evict);
        let (shape, overlay) = (self.shape.clone(), self.frozen.clone());
        Rewrite { shape, overlay, growing, runs: Vec::new(), generations, live, unwanted: Vec::new(), known_holes: 0 }
    }

    /// A writer of a run for [`Table::adopt`].
    pub fn writer(&self, file: Arc<dyn File>) -> RunWriter {
        RunWriter::new(file, self.shape.clone(), true)
    }

    /// The step, for any thread, that gives the run at `path` the name of a flush of this `generation`, and opens it.
    pub fn adopter(&self, path: String, generation: u64) -> impl FnOnce() -> Result<Run> + Send + use<> {
        let shape = self.shape.clone();
        move || {
            let (disk, named) = (&*shape.disk, shape.path((generation, generation)));
            disk.rename(&path, &named)?;
            let file = Some(RunFile::open(disk, &named, &shape)?).filter(|file| !file.is_lost());
            let file = file.ok_or(Error::Damaged("a new run cannot be read"))?;
            Ok(Run::new((generation, generation), Arc::new(file)))
        }
    }

    /// Takes that run as the newest.
    pub fn adopt(&mut self, run: Run) {
        self.runs.insert(0, Arc::new(run));
    }

    /// Puts a new run in place of what it was made from, and returns that: freeing it can be slow.
    pub fn install(&mut self, run: Run) -> Remains {
        let (first, last) = run.generations;
        let replaced: Vec<_> = self.runs.extract_if(.., |old| (first..=last).contains(&old.generations.0)).collect();
        // A block that went bad after the merge had read it comes back, so what was counted without it is wrong.
        if replaced.iter().map(|old| old.file.holes()).sum::<usize>() > run.absorbed_holes {
            self.shape.alarm.store(true, Ordering::Release);
        }
        let frozen = self.frozen.take_if(|_| replaced.is_empty());
        self.growing.take_if(|_| frozen.is_some());
        self.runs.insert(self.runs.partition_point(|other| other.generations.0 > last), Arc::new(run));
        Remains { _runs: replaced, _overlay: frozen }
    }

    /// Whether several runs have generations up to [`Table::merge_through`].
    pub fn owes_merge(&self) -> bool {
        self.runs.iter().rev().nth(1).is_some_and(|second| second.generations.0 <= self.merge_through)
    }

    /// The merge that is due, if any. `live_entries` is how many keys have values, where that is known.
    pub fn plan_merge(&self, live_entries: Option<u64>, live: LiveTypes) -> Option<Rewrite> {
        // No checkpoint counts the growing run, so none would count a run that was made from it.
        let runs = &self.runs[usize::from(self.growing_run().is_some())..];
        let total = |of: fn(&RunFile) -> u64| runs.iter().map(|run| of(&run.file)).sum::<u64>();
        let known_holes = runs.iter().map(|run| run.file.holes()).sum();
        let wasteful = match live_entries {
            Some(live) if self.shape.strict => 2 * total(|run| run.entries) > ENTRIES_PER_TWO_LIVE * live,
            Some(live) => total(|run| run.entries) > DEVICE_ENTRIES_PER_LIVE * live,
            None => {
                let outgrown = 2 * total(|run| run.bytes) > ENTRIES_PER_TWO_LIVE * runs.last()?.file.bytes;
                let dead_groups = runs.iter().map(|run| dead_groups(&run.file, &live)).sum::<u64>();
                (outgrown && runs.len() >= FEWEST_MERGED)
                    || 4 * total(|run| run.removals) > total(|run| run.entries)
                    || 4 * dead_groups > total(|run| run.top.len() as u64)
            }
        };
        let count = if known_holes > 0 || self.is_worn() || self.owes_merge() || (wasteful && runs.len() > 1) {
            runs.len()
        } else if runs.len() > self.shape.most_runs {
            // The newest runs, up to one that is much larger than they are.
            let mut bytes = 0;
            let joins = |(index, run): &(usize, &Arc<Run>)| {
                let joins = *index < FEWEST_MERGED || 2 * run.file.bytes <= bytes;
                bytes += run.file.bytes;
                joins
            };
            runs.iter().enumerate().take_while(joins).count()
        } else {
            return None;
        };
        let runs: Vec<_> = runs[..count].iter().map(|run| (run.generations, run.file.clone())).collect();
        let generations = (runs.last()?.0.0, runs.first()?.0.1);
        let shape = self.shape.clone();
        Some(Rewrite {
            shape,
            overlay: None,
            growing: None,
            runs,
            generations,
            live,
            unwanted: self.unwanted.clone(),
            known_holes,
        })
    }
}
