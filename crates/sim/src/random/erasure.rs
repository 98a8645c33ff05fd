//! The operator erases objects while tablets write to them and faults strike, also while nodes and tablets wipe their files.

use instep_disk::SimDisk;
use instep_model::TreeId;

use super::{Fault, Run};
use crate::{Crash, Tablet};

impl Run {
    /// Plays it all, from a world at rest to another.
    pub(super) fn erase_among_faults(&mut self, backup: Option<&SimDisk>) {
        self.faults.retain(|(fault, _)| *fault != Fault::RestoredCluster);
        self.rest();
        let tablet = self.pick(&self.tablets.clone());
        let absent = self.pick(&self.world.owners(tablet.space));
        let bring_back = self.chance(30).then(|| self.put_away(absent));
        self.erase_some();
        if let Some(bring_back) = bring_back {
            bring_back(&mut self.world);
        }
        if let Some(dest) = backup {
            self.try_backup(dest);
        }
        self.erase_some();
        self.rest();
        self.world.check_content_is_served();
        if self.chance(30) {
            self.world.verify_disks();
        }
    }

    /// Begins to erase an object of the tablet's space, unless it finds none.
    pub(super) fn erase_any(&mut self, tablet: Tablet) {
        let mut objects = (0..3).filter_map(|_| self.some_object(tablet)).collect::<Vec<_>>().into_iter();
        let record = &self.world.record;
        let is_fit = |it: &TreeId| record.roots.contains_key(it) && !record.erased.contains(it);
        if let Some(object) = objects.find(|it| is_fit(it) && record.cutoff_of(*it).is_none()) {
            self.count(format_args!("Erasure"));
            self.world.erase(object);
        }
    }

    fn erase_some(&mut self) {
        for _ in 0..self.pick(&[1, 2, 4]) {
            let (tablet, steps) = (self.pick(&self.tablets.clone()), self.pick(&[0, 3, 10]));
            self.work_among_faults(tablet, steps);
            self.erase_any(tablet);
            if self.chance(40) && !self.world.disk(tablet).has_crashed() {
                let writes = self.pick(&[0, 1, 2, 3, 5, 8, 13, 21, 34, 55]);
                let (how, downtime) = (self.pick(&[Crash::Kill, Crash::PowerLoss]), self.up_to(&[1, 200]));
                self.world.crash_after_writes(tablet, writes, how, downtime);
            }
            self.go_on_among_crashes(6);
        }
    }
}
