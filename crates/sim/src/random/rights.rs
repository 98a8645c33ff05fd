//! A writer is limited to some types, mostly while it is offline, and goes on writing all of them.

use std::collections::BTreeSet;

use instep_model::{ChangeId, Role};

use super::Run;
use crate::{World, secs};

impl World {
    fn is_in_first_batch(&self, id: ChangeId) -> bool {
        let change = &self.record.changes[&id];
        let first = self.record.trees[&change.tree].changes[0];
        first == id || change.batch.is_some() && change.batch == self.record.changes[&first].batch
    }
}

impl Run {
    /// Plays it all, from a world at rest to another. Of what the tablet offers under its new grant, just that is saved which
    /// is allowed, and does not go with anything that is not.
    pub(super) fn limit_rights(&mut self) {
        self.keep_roles_and_refusals();
        if self.world.record.is_restored() {
            return;
        }
        self.count(format_args!("RightsByType"));
        let tablet = self.pick(&self.tablets.clone());
        self.give_role(tablet, Some(Role::Writer));
        self.select(tablet);
        self.rest();

        if self.chance(70) {
            self.world.isolate(tablet);
        }
        let mut rights = [Vec::new(), Vec::new(), Vec::new()];
        for ty in self.types() {
            rights[self.pick(&[0, 1, 1, 2])].push(ty);
        }
        let [types, create_only, _] = rights;
        let grant = self.world.grant_types(tablet, &types, &create_only);
        self.world.wait_until("the grant is saved", secs(60), |world| world.is_saved(grant));
        let before = BTreeSet::from_iter(self.world.record.changes.keys().copied());
        self.work_among_faults(tablet, 30);
        self.rest();

        let (world, record) = (&self.world, &self.world.record);
        let is_allowed = |id: &ChangeId| {
            let ty = record.trees[&record.changes[id].tree].ty.plain_str();
            types.contains(&ty) || create_only.contains(&ty) && world.is_in_first_batch(*id)
        };
        let own = || record.changes.iter().filter(|(_, change)| change.author == tablet);
        let is_doomed = |id: &ChangeId| if before.contains(id) { !world.is_saved(*id) } else { !is_allowed(id) };
        let doomed = Vec::from_iter(own().map(|(id, _)| *id).filter(is_doomed));
        let doomed = world.given_up_with(&doomed, &BTreeSet::new());
        for (id, change) in own().filter(|(id, _)| !before.contains(id)) {
            let is_excused =
                !change.required || world.machines[tablet.host.0].is_corrupted() || world.deletion_of(*id).is_some();
            match world.is_saved(*id) {
                true => assert!(is_allowed(id), "{id:?} is saved, although its author's grant does not allow it"),
                false => assert!(doomed.contains(id) || is_excused, "{id:?} is within its grant, and is not saved"),
            }
        }
        self.give_role(tablet, Some(Role::Writer));
    }
}
