//! An owner that stays far behind for a while. A run's spaces are so small that its streams would catch up at once.

use super::Run;
use crate::{ms, secs};

impl Run {
    /// An owner misses many writes. It comes back, and work and faults go on while nobody can ship it those.
    pub(super) fn return_far_behind(&mut self) {
        let tablet = self.pick(&self.tablets.clone());
        let late = self.pick(&self.world.owners(tablet.space));
        let bring_back = self.put_away(late);
        self.world.drop_connections(late, None);
        for _ in 0..6 {
            if self.world.is_up(tablet) && self.world.apps.get(&tablet).is_some_and(|app| app.selection().is_some()) {
                let ty = self.pick(&self.types());
                drop(self.world.try_create(tablet, ty, Some(15_000)));
            }
        }
        self.world.run_for(secs(4));
        let others: Vec<_> = self.world.nodes.iter().copied().filter(|node| *node != late).collect();
        for node in &others {
            self.world.hold_jobs(*node, Some("read the log back"));
        }
        bring_back(&mut self.world);
        for _ in 0..10 {
            if self.chance(10) {
                self.strike()
            } else {
                self.work()
            }
            self.world.run_for(ms(200));
            self.pass_time();
        }
        for node in &others {
            self.world.hold_jobs(*node, None);
        }
        self.count(format_args!("FarBehind"));
    }
}
