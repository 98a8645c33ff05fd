//! Faults that need two owners to be pledged first. Independent faults seldom line up like this.

use rand::seq::SliceRandom;

use super::Run;
use crate::{Crash, Tablet, ms, secs};

impl Run {
    /// Two owners pledge. One then logs what the other does not, and restarts beside the third, which acknowledges that.
    /// It may then lose its disk, and be whole again by its partner's note. Returns false if the two did not pledge.
    pub(super) fn restart_beside_the_third(&mut self, tablet: Tablet) -> bool {
        let mut owners = self.world.owners(tablet.space);
        owners.shuffle(&mut self.world.random);
        let [starter, partner, third] = owners;
        if self.world.options.pledge_after.is_none() || owners.iter().any(|node| !self.world.is_up(*node)) {
            return false;
        }
        let bring_back = self.put_away(third);
        let has_note =
            |world: &mut crate::World| world.try_node(partner).is_some_and(|it| it.report().holds_note(tablet.space));
        if self.world.run_until(secs(6), has_note).is_none() {
            bring_back(&mut self.world);
            return false;
        }
        self.world.reach_only(tablet, starter);
        self.world.run_for(secs(1));
        // It still answers rounds, but nothing more that it is sent becomes durable.
        self.world.set_disk_stalled(partner, true);
        // A device recalls its offers only if that is shorter than sending them again.
        for _ in 0..self.pick(&[1, 12, 40]) {
            if self.world.is_up(tablet) && self.world.apps.get(&tablet).is_some_and(|app| app.selection().is_some()) {
                let ty = self.pick(&self.types());
                drop(self.world.try_create(tablet, ty, Some(15_000)));
            }
        }
        self.world.run_until(secs(1), |world| world.try_node(starter).is_none_or(|it| it.status().unsaved > 0));
        self.world.separate(partner, &[starter, third]);
        let (pause, downtime) = (self.up_to(&[10, 300, 300]), self.up_to(&[1, 200]));
        self.world.run_for(pause);
        self.world.crash_for(starter, Crash::Kill, downtime);
        bring_back(&mut self.world);
        self.world.separate(partner, &[third]);
        self.world.run_for(secs(2));
        self.world.drop_connections(tablet, None);
        let pause = self.up_to(&[1000, 3000]);
        self.world.run_for(pause + ms(500));
        if self.chance(50) && self.world.may_lose_data(starter) {
            self.world.wipe(starter);
            self.cut_for_a_while(vec![(third, starter), (starter, third)]);
            self.world.start(starter);
        }
        self.world.reconnect(tablet);
        self.world.set_cut(partner, starter, false);
        self.world.set_cut(starter, partner, false);
        self.world.set_disk_stalled(partner, false);
        self.later(move |world| world.reconnect(partner));
        true
    }
}
