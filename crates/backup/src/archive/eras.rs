//! Which cluster a backup is of, and what a restore of that cluster means for the earlier packs.

use std::collections::BTreeSet;

use instep_model::{ClusterMap, SpaceId};

use super::{
    Archive,
    catalog::{Fork, Run},
    pack::PackReader,
};
use crate::{Error, Result};

impl Archive {
    /// Refuses a cluster of another fork than the backup's. A backup that names none takes this one's.
    pub(crate) fn require_fork_of(&mut self, map: &ClusterMap) -> Result<()> {
        if let Some(named) = self.catalog.fork {
            return if named == Fork(map.fork) { Ok(()) } else { Err(Error::OtherFork) };
        }
        let packs = &self.catalog.packs;
        let fork_era = map.fork.map(|version| ClusterMap { version, ..map.clone() }.era());
        if fork_era.is_some_and(|began| packs.iter().any(|pack| pack.run.era < began)) {
            return Err(Error::OtherFork);
        }
        // The release that named no fork also went on after a restore that had undone an erasure. A full run shows that.
        if packs.iter().any(|pack| pack.run.era != map.era()) {
            self.catalog.forget_cuts();
        }
        self.catalog.fork = Some(Fork(map.fork));
        Ok(())
    }

    /// The first run after a restore is a full one, since only that shows what the cluster lacks.
    pub(crate) fn begin_run(&mut self, time_ms: u64, era: u64) {
        if era != self.catalog.run.era {
            self.catalog.forget_cuts();
        }
        self.catalog.run = Run { number: self.catalog.run.number + 1, time_ms, era };
        self.latest_deletion_ms = 0;
    }

    /// Counts a sound pack of another era as one of this, if the cluster has all changes of its spaces, as it has of the `whole`
    /// ones. From then on a full run makes up for its loss or damage.
    pub(super) fn adopt_packs_of_other_eras(&mut self, whole: &BTreeSet<SpaceId>) {
        let era = self.catalog.run.era;
        let is_covered =
            |reader: PackReader| reader.index.iter().all(|it| whole.contains(&it.space) && reader.read(it).is_ok());
        for pack in self.catalog.packs.iter_mut().filter(|pack| pack.run.era != era) {
            if PackReader::open(&*self.place, pack).is_ok_and(is_covered) {
                pack.run.era = era;
            }
        }
    }
}
