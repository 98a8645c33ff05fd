//! Packs from before a restore. The restored cluster may lack some of their changes, so they cannot simply give way to its runs.

use std::collections::{BTreeSet, HashMap};

use instep_model::SpaceId;

use super::{Archive, catalog::Run, decode, pack::PackReader};
use crate::{Error, Result};

/// The heads of so many spaces are in memory at a time.
const SPACES_AT_ONCE: usize = 16;

impl Archive {
    /// After a full run: counts a pack of another era as one of this, if this era's runs have all its changes. From then on a
    /// full run can replace it, and make up for its loss.
    pub(crate) fn adopt_packs_of_other_eras(&mut self) -> Result<()> {
        let Run { era, time_ms, .. } = self.catalog.run;
        let mut starts = self.catalog.spaces.values().flat_map(|progress| &progress.fresh_starts);
        if !starts.any(|start| start.completed_ms == Some(time_ms)) {
            return Ok(());
        }
        let mut packs = Vec::new();
        for (at, pack) in self.catalog.packs.iter().enumerate().filter(|(_, pack)| pack.run.era != era) {
            match PackReader::open(&*self.disk, pack) {
                Ok(reader) if reader.index.iter().all(|listed| reader.read(listed).is_ok()) => {
                    packs.push((at, BTreeSet::from_iter(reader.index.iter().map(|listed| listed.space))));
                }
                Ok(_) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let spaces = BTreeSet::from_iter(packs.iter().flat_map(|(_, spaces)| spaces).copied());
        let mut poorer = BTreeSet::new();
        for spaces in Vec::from_iter(spaces).chunks(SPACES_AT_ONCE) {
            poorer.extend(self.poorer_in(era, spaces)?);
        }
        for (at, _) in packs.into_iter().filter(|(_, spaces)| spaces.is_disjoint(&poorer)) {
            self.catalog.packs[at].run.era = era;
        }
        Ok(())
    }

    /// Those of `spaces` that have a live change in another era and not in this one. An era that has a change has its ancestors too.
    fn poorer_in(&self, era: u64, spaces: &[SpaceId]) -> Result<BTreeSet<SpaceId>> {
        let dead = self.undoable();
        let mut heads = HashMap::new();
        self.read(
            |run, listed| run.era != era && spaces.contains(&listed.space),
            |block| {
                let live = dead.take_out_of(block)?;
                for record in decode(&live)?.records {
                    for parent in record.change.parents.iter() {
                        heads.remove(parent);
                    }
                    heads.insert(record.change.id(), live.space);
                }
                Ok(())
            },
        )?;
        self.read(
            |run, listed| run.era == era && spaces.contains(&listed.space),
            |block| {
                for record in decode(&block)?.records {
                    heads.remove(&record.change.id());
                }
                Ok(())
            },
        )?;
        Ok(heads.into_values().collect())
    }
}
