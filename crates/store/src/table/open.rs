//! Finding a table's runs, and deleting those that interrupted jobs have left behind.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    Run, RunFile, Shape, Shards, Table,
    chain::{self, Generations},
};
use crate::{Result, spare};

impl RunFile {
    pub(super) fn is_sound(&self) -> bool {
        !self.is_lost() && self.holes() == 0
    }
}

/// Opens the best chain, oldest run first. A gap becomes a run whose file is missing.
///
/// Each `stored` run counts as sound until it is tried. A crash can leave half of one that is not needed, which is no damage.
fn open_chain(
    shape: &Shape,
    generation: u64,
    stored: &mut BTreeMap<Generations, bool>,
) -> Result<Vec<(Generations, RunFile)>> {
    loop {
        let mut files = Vec::new();
        let mut is_best = true;
        for range in chain::best(stored, (shape.first_generation, generation)) {
            let file = RunFile::open(&*shape.disk, &shape.path(range), shape);
            if !file.as_ref().is_ok_and(RunFile::is_sound) && stored.get(&range) == Some(&true) {
                stored.insert(range, false);
                is_best = false;
            }
            files.push(file.map(|file| (range, file)));
        }
        if is_best {
            return Ok(files.into_iter().collect::<std::io::Result<_>>()?);
        }
    }
}

impl Table {
    /// Opens the runs that hold the flushes up to `generation`. Any other is deleted only if sound ones have all its flushes.
    pub fn open(shape: Shape, generation: u64) -> Result<Self> {
        let disk = &*shape.disk;
        let mut stored = BTreeMap::new();
        let mut stale = Vec::new();
        let names = disk.list(&shape.dir)?;
        // A run is there if either of its copies is.
        for name in BTreeSet::from_iter(names.iter().map(|name| name.strip_prefix(spare::PREFIX).unwrap_or(name))) {
            let Some(range) = name.strip_prefix(shape.name).and_then(|rest| rest.strip_prefix('-')) else { continue };
            match range.split_once('-').map(|(first, last)| (first.parse::<u64>(), last.parse::<u64>())) {
                Some((Ok(first), Ok(last))) if first <= last && last <= generation => {
                    stored.insert((first, last), true);
                }
                // The commits tell whether it is a growing run.
                Some((Ok(first), Ok(last))) if first == last && last == generation + 1 => {}
                _ => stale.push(format!("{}/{name}", shape.dir)),
            }
        }
        let mut runs = Vec::new();
        for (range, file) in open_chain(&shape, generation, &mut stored)?.into_iter().rev() {
            stored.remove(&range);
            if file.is_lost() {
                file.note_hole(0);
            }
            file.expect_spare();
            runs.push(Arc::new(Run::new(range, Arc::new(file))));
        }
        for (first, last) in stored.into_keys() {
            let mut in_its_place = runs.iter().filter(|run| run.generations.0 <= last && first <= run.generations.1);
            if in_its_place.all(|run| run.file.is_sound()) {
                stale.push(shape.path((first, last)));
            }
        }
        if !stale.is_empty() {
            disk.sync_dir(&shape.dir)?;
            for path in &stale {
                shape.remove_run(path);
            }
        }
        Ok(Self {
            overlay: Shards::new(shape.is_split),
            shape: Arc::new(shape),
            frozen: None,
            runs,
            growing: None,
            merge_through: 0,
            unwanted: Vec::new(),
        })
    }
}
