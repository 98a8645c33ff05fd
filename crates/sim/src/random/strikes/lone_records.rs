//! A record that one owner has logged, and that it takes down with it. It can be saved long after it was checked.

use super::Run;
use crate::{Crash, Link, Tablet, ms};

impl Run {
    /// Has a tablet or the operator act, and crashes the first owner to log anything. False if none does.
    pub(super) fn crash_with_a_lone_record(&mut self, tablet: Tablet) -> bool {
        let owners = self.world.owners(tablet.space);
        let links = owners.map(|owner| self.world.machines[owner.0].link);
        // What it ships is then still on its link.
        for (owner, link) in owners.into_iter().zip(links) {
            self.world.set_link(owner, Link { delay: link.delay.max(ms(20)), ..link });
        }
        let known = self.world.record.changes.len();
        match self.pick(&[0, 1, 2, 3]) {
            _ if !self.world.record.deletions.is_empty() => self.work_at(tablet),
            0 => self.erase_any(tablet),
            1 => _ = self.world.expire(tablet.space),
            2 => self.put_rivals(tablet.space),
            _ => self.work_at(tablet),
        }
        let has_logged = |world: &crate::World, owner| world.try_node(owner).is_some_and(|it| it.status().unsaved > 0);
        let mut logger = None;
        if self.world.record.changes.len() > known {
            self.world.run_until(ms(2000), |world| {
                logger = owners.into_iter().find(|owner| has_logged(world, *owner));
                logger.is_some()
            });
        }
        if let Some(node) = logger {
            self.world.drop_connections(node, None);
            let downtime = self.up_to(&[2000, 20_000, 90_000]);
            self.world.crash_for(node, Crash::Kill, downtime);
        }
        for (owner, link) in owners.into_iter().zip(links) {
            self.world.set_link(owner, link);
        }
        logger.is_some()
    }
}
