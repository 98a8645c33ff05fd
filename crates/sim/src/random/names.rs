//! Tablets that may only create sign-offs race for their names, among faults.

use instep_model::Selection;

use super::Run;
use crate::secs;

const NAMES: usize = 12;

impl Run {
    /// Plays it all, from a world at rest to another. Each name that was put has exactly one saved put then.
    pub(super) fn race_for_names(&mut self) {
        self.keep_roles_and_refusals();
        if self.world.record.cluster_restored {
            return;
        }
        self.count(format_args!("RaceForNames"));
        self.rest();
        let space = self.pick(&self.tablets.clone()).space;
        let tablets = Vec::from_iter(self.tablets.iter().copied().filter(|tablet| tablet.space == space));
        for &tablet in &tablets {
            let grant = self.world.grant_types(tablet, &[], &["signoff"]);
            self.world.wait_until("the grant is saved", secs(60), |world| world.is_saved(grant));
        }
        self.rest();
        for &tablet in &tablets {
            if self.world.is_up(tablet) {
                _ = self.world.try_select(tablet, Selection::All);
            }
        }
        self.rest();

        let names = Vec::from_iter((0..NAMES).map(|number| format!("WO-{number}")));
        for name in &names {
            let mut owners = self.world.owners(space);
            owners.rotate_left(self.pick(&[0, 0, 1, 2]));
            if self.chance(30) {
                for (&tablet, owner) in tablets.iter().zip(owners) {
                    self.world.reconnect(tablet);
                    self.world.reach_only(tablet, owner);
                }
                self.world.run_for(secs(3));
            }
            for &tablet in &tablets {
                if self.world.is_up(tablet) {
                    // It fails on a tablet that knows the name.
                    _ = self.world.put_named(tablet, "signoff", name, r#"{"ok":1}"#);
                }
                let pause = self.up_to(&[0, 0, 5, 50]);
                self.world.run_for(pause);
                if self.chance(10) {
                    self.strike();
                }
            }
            self.pass_time();
        }
        self.rest();

        let (world, record) = (&self.world, &self.world.record);
        for name in &names {
            let Some(tree) = record.trees.get(&world.named_id(tablets[0], "signoff", name)) else { continue };
            let saved = tree.changes.iter().filter(|id| world.is_saved(**id)).count();
            assert!(saved <= 1, "a saved sign-off has changed: {name} has {saved} first puts");
            let mut puts = tree.changes.iter().map(|id| &record.changes[id]);
            let is_owed = puts.any(|put| put.required && !world.machines[put.author.host.0].corrupted);
            assert!(saved == 1 || !is_owed, "no put of {name} is saved");
        }
    }
}
