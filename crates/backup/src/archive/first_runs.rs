//! The spaces whose first run has not reached their end. Until one does, the backup has only a part of them, or nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::SpaceId;

use super::{Archive, sealed};
use crate::{Error, Result};

/// It exists only if a first run is under way, or one has failed.
const PATH: &str = "first-runs";
const NOT_YET: u64 = u64::MAX;

/// For each such space, the times from its first run until the one that has reached its end.
type Gaps = BTreeMap<SpaceId, Range<u64>>;

impl Archive {
    /// If the file is damaged, no space is known to be whole.
    fn gaps(&self) -> Result<Gaps> {
        match sealed::load(&*self.disk, PATH) {
            Err(Error::Damaged(_)) => Ok(self.catalog.spaces.keys().map(|space| (*space, 0..NOT_YET)).collect()),
            stored => Ok(stored?.unwrap_or_default()),
        }
    }

    fn change_gaps(&self, change: impl FnOnce(&mut Gaps)) -> Result<()> {
        let before = self.gaps()?;
        let mut gaps = before.clone();
        change(&mut gaps);
        if gaps == before {
            return Ok(());
        }
        if !gaps.is_empty() {
            return Ok(self.disk.replace(PATH, &sealed::seal(&gaps))?);
        }
        self.disk.remove(PATH)?;
        Ok(self.disk.sync_dir("")?)
    }

    /// Call it before the run commits anything of these `spaces`.
    pub(crate) fn begin_first_runs(&self, spaces: &[SpaceId]) -> Result<()> {
        self.change_gaps(|gaps| {
            for space in spaces.iter().filter(|space| !self.catalog.spaces.contains_key(space)) {
                gaps.entry(*space).or_insert(self.catalog.run.time_ms..NOT_YET);
            }
        })
    }

    /// Call it once the run has committed all of these `spaces`.
    pub(crate) fn end_first_runs(&self, spaces: &[SpaceId]) -> Result<()> {
        self.change_gaps(|gaps| {
            for space in spaces {
                gaps.entry(*space).and_modify(|gap| gap.end = gap.end.min(self.catalog.run.time_ms));
            }
            gaps.retain(|_, gap| !gap.is_empty());
        })
    }

    /// The spaces that a run had set out to take by this time, and that none had taken to their ends.
    pub fn partial_spaces(&self, until_ms: u64) -> Result<BTreeSet<SpaceId>> {
        let until_ms = until_ms.min(NOT_YET - 1);
        Ok(self.gaps()?.into_iter().filter(|(_, gap)| gap.contains(&until_ms)).map(|(space, _)| space).collect())
    }
}
