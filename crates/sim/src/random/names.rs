//! Tablets that may only create sign-offs race for their names, among faults.

use instep_model::{ChangeId, Selection, SpaceId};

use super::Run;
use crate::secs;

const NAMES: usize = 12;
const ROW: &str = r#"{"ok":1}"#;
pub(super) const SIGN_OFF: &str = "signoff";

impl Run {
    /// Plays it all, from a world at rest to another. Each name that was put has exactly one saved put then.
    pub(super) fn race_for_names(&mut self) {
        self.keep_roles_and_refusals();
        if self.world.record.is_restored() {
            return;
        }
        self.count(format_args!("RaceForNames"));
        self.rest();
        let space = self.pick(&self.tablets.clone()).space;
        let tablets = Vec::from_iter(self.tablets.iter().copied().filter(|tablet| tablet.space == space));
        for &tablet in &tablets {
            let grant = self.world.grant_types(tablet, &[], &[SIGN_OFF]);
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
                    _ = self.world.put_named(tablet, SIGN_OFF, name, ROW);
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

        self.check_names_are_taken_once();
        let (world, record) = (&self.world, &self.world.record);
        for name in &names {
            let Some(tree) = record.trees.get(&world.named_id(tablets[0], SIGN_OFF, name)) else { continue };
            let is_saved = tree.changes.iter().any(|id| world.is_saved(*id));
            let mut puts = tree.changes.iter().map(|id| &record.changes[id]);
            let is_owed = puts.any(|put| put.required && !world.machines[put.author.host.0].is_corrupted());
            assert!(is_saved || !is_owed, "no put of {name} is saved");
        }
    }

    /// Has some of a space's tablets put one name.
    pub(super) fn put_rivals(&mut self, space: SpaceId) {
        let name = format!("WO-{}", self.pick(&Vec::from_iter(0..NAMES)));
        for tablet in self.tablets.clone().into_iter().filter(|tablet| tablet.space == space) {
            if self.chance(70) && self.world.is_up(tablet) && self.world.put_named(tablet, SIGN_OFF, &name, ROW).is_ok()
            {
                self.count(format_args!("Put"));
            }
        }
    }

    /// Only a restore can give a sign-off two first puts.
    pub(super) fn check_names_are_taken_once(&self) {
        let record = &self.world.record;
        for (id, tree) in record.trees.iter().filter(|(_, tree)| tree.ty.as_str() == SIGN_OFF) {
            let is_put = |id: &&ChangeId| record.changes[*id].payload.is_some() && !record.may_be_lost(**id);
            let saved = tree.changes.iter().filter(is_put).filter(|id| self.world.is_saved(**id)).count();
            assert!(saved <= 1, "a saved sign-off has changed: {id:?} has {saved} first puts");
        }
    }
}
