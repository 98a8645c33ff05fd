//! Freeing room where no merge fits.
//!
//! A merge needs room for all that the table keeps, before it frees any. *Thinning* writes one run again, without the values
//! that newer runs have removed. So it needs room only for what is left of that run, and changes nothing that is read.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use super::{Cursor, Rewrite, Run, key::Key};
use crate::{Error, Result};

/// Less than this may free no block of the disk.
const LEAST_FREED_BYTES: usize = 64 << 10;

impl Rewrite {
    /// [`Rewrite::run`] for a merge without damage. Gives nothing if it does not fit, and then begins it only under a
    /// quota: until it fails, it takes the room of all other writes.
    pub fn run_if_it_fits(&self) -> Result<Option<Run>> {
        let free_bytes = self.shape.disk.room().free_bytes;
        if self.runs.iter().map(|(_, file)| file.bytes).sum::<u64>() > free_bytes && self.kept_bytes()? > free_bytes {
            return Ok(None);
        }
        match self.run() {
            Err(Error::Full) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Thins the run of this merge that frees the most, among those that are half dead and fit. It keeps its name.
    pub fn thin(&self) -> Result<Option<Run>> {
        let mut choices = self.half_dead_runs()?;
        choices.sort_by_key(|(dead_bytes, _)| Reverse(*dead_bytes));
        choices.iter().find_map(|(_, rewrite)| rewrite.run_if_it_fits().transpose()).transpose()
    }

    /// The length of the values that it writes.
    fn kept_bytes(&self) -> Result<u64> {
        let runs = Vec::from_iter(self.runs.iter().map(|(generations, file)| Run::new(*generations, file.clone())));
        let mut entries = Cursor::new(&[], true);
        runs.iter().for_each(|run| entries.add_run(run, &[]));
        entries.map(|key, value| (!self.removed.contains(key)).then_some(value.len() as u64)).sum()
    }

    /// The thinning of each such run, with the bytes that it drops.
    fn half_dead_runs(&self) -> Result<Vec<(usize, Self)>> {
        let (mut removed, mut choices) = (BTreeSet::<Key>::new(), Vec::new());
        for (generations, file) in &self.runs {
            let (run, mut entries) = (Run::new(*generations, file.clone()), Cursor::new(&[], true));
            let (mut dead, mut dead_bytes, mut live_bytes) = (BTreeSet::new(), 0, 0);
            entries.add_run(&run, &[]);
            while entries.advance_to_any()? {
                match entries.value() {
                    None => _ = removed.insert(Key::from_slice(entries.key())),
                    Some(value) if removed.contains(entries.key()) => {
                        dead.insert(Key::from_slice(entries.key()));
                        dead_bytes += value.len();
                    }
                    Some(value) => live_bytes += value.len(),
                }
            }
            if dead_bytes >= live_bytes.max(LEAST_FREED_BYTES) {
                let (runs, removed) = (vec![(*generations, file.clone())], Arc::new(dead));
                // A first spare would take all the room that this frees. It comes later, as it would have.
                let has_spare = !file.lacks_spare();
                choices
                    .push((dead_bytes, Self { runs, generations: *generations, removed, has_spare, ..self.clone() }));
            }
        }
        Ok(choices)
    }
}
