//! The operator deletes a space while its tablets write and faults strike, also while the nodes free its room.

use super::{Fault, Run};
use crate::Crash;

impl Run {
    /// Plays it all, from a world at rest to another.
    pub(super) fn delete_among_faults(&mut self) {
        self.faults.retain(|(fault, _)| *fault != Fault::RestoredCluster);
        if self.world.record.is_restored() {
            return;
        }
        self.count(format_args!("DeletedSpace"));
        self.rest();
        let (tablet, steps_before) = (self.pick(&self.tablets.clone()), self.pick(&[0, 10, 30]));
        let owners = self.world.owners(tablet.space);
        // An owner that misses the deletion has to be streamed past what the others have removed.
        let absent = self.pick(&owners);
        let bring_back = self.chance(50).then(|| self.put_away(absent));
        self.work_among_faults(tablet, steps_before);
        self.world.delete_space(tablet.space);
        self.go_on_among_crashes(20);
        if let Some(bring_back) = bring_back {
            bring_back(&mut self.world);
        }
        self.go_on_among_crashes(20);
        self.rest();
        self.world.check_content_is_served();
        if self.chance(30) {
            self.world.verify_disks();
        }
    }

    pub(super) fn go_on_among_crashes(&mut self, steps: usize) {
        for _ in 0..steps {
            let tablet = self.pick(&self.tablets.clone());
            let node = self.pick(&self.world.owners(tablet.space));
            if self.chance(10) && !self.world.disk(node).has_crashed() && !self.world.machines[node.0].retired {
                let (writes, how) =
                    (self.pick(&[0, 1, 2, 3, 5, 8, 13, 21, 34]), self.pick(&[Crash::Kill, Crash::PowerLoss]));
                let downtime = self.up_to(&[1, 200]);
                self.world.crash_after_writes(node, writes, how, downtime);
            }
            self.work_among_faults(tablet, 1);
        }
    }
}
