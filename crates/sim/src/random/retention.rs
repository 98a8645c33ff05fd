//! The operator sets, changes and lifts rules of retention, and runs `cluster expire`, at any step of a run.

use super::Run;
use crate::{machine::TRUE_CLOCK_MS, ms};

impl Run {
    /// A node whose clock is behind refuses rules and cutoffs, so from now on a node's wrong clock is ahead.
    pub(super) fn begin_retention(&mut self) {
        self.has_retention = true;
        for node in &self.world.nodes {
            let clock_ms = &mut self.world.machines[node.0].wall_clock_ms;
            *clock_ms = TRUE_CLOCK_MS.max(*clock_ms);
        }
    }

    pub(super) fn tend_retention(&mut self, step: u32) {
        let space = self.pick(&self.tablets.clone()).space;
        if step % 20 == 5 || step == 6 {
            let (ty, keep_ms) =
                (self.pick(&self.types()), self.pick(&[Some(200), Some(1000), Some(1000), Some(8000), None]));
            let even_if_edited = self.chance(60);
            self.world.retain(space, ty, keep_ms.map(|keep_ms| ms(keep_ms) * self.stretch), even_if_edited);
        }
        let cutoffs = self.world.record.cutoffs.len();
        if self.chance(30) {
            self.world.expire(space);
        }
        if self.world.record.cutoffs.len() > cutoffs {
            self.count(format_args!("Cutoff"));
            if self.chance(40) {
                self.strike();
            }
        }
    }
}
