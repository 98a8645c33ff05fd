//! A tablet loses its role while it writes, discards some of what is refused, gets the role back and retries the rest.
//!
//! Other seeds change roles too, but their apps leave the refused list alone.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{ChangeId, Role};
use instep_replica::SaveState;

use super::{Fault, Run};
use crate::{Crash, Tablet, World, secs};

impl World {
    /// The unsaved writes that a tablet lists as refused. None if damage keeps the list from being read, or has put a
    /// write on it that was never finished, and which the record therefore lacks.
    fn refused_of(&self, tablet: Tablet) -> Option<Vec<ChangeId>> {
        let listed = self.replica(tablet).refused(tablet.space, None, usize::MAX).ok();
        let ids = listed.map(|page| Vec::from_iter(page.items.iter().map(|refused| refused.id)));
        let known = ids.filter(|ids| ids.iter().all(|id| self.record.changes.contains_key(id)));
        assert!(
            known.is_some() || self.machines[tablet.host.0].is_corrupted(),
            "a sound disk has a wrong refused list"
        );
        Some(known?.into_iter().filter(|id| !self.is_saved(*id)).collect())
    }

    /// Has a tablet offer its refused writes again.
    pub fn retry_refused(&mut self, tablet: Tablet) {
        let Some(refused) = self.refused_of(tablet) else { return };
        self.release_syncs_from(tablet, &refused);
        let outcome = self.call(tablet, |replica, now| replica.retry_refused(tablet.space, now));
        self.trace(tablet.host, format_args!("RETRY: {outcome:?}"));
    }

    /// Whether a tablet has listed a change because its object has expired, which takes it out of its batch.
    fn is_listed_as_expired(&self, tablet: Tablet, id: ChangeId) -> bool {
        let state = self.replica(tablet).save_state(tablet.space, id);
        self.has_expired(self.record.changes[&id].tree)
            && matches!(state, Ok(SaveState::Refused(refusal)) if refusal.reason.starts_with("its object has expired"))
    }

    /// What a discard gives up: these changes, the rest of their batches, and all batches that follow any of that.
    /// The `expired` changes have left their batches.
    pub(super) fn given_up_with(&self, discarded: &[ChangeId], expired: &BTreeSet<ChangeId>) -> BTreeSet<ChangeId> {
        let (mut given_up, mut next) = (BTreeSet::new(), discarded.to_vec());
        while let Some(id) = next.pop() {
            let change = &self.record.changes[&id];
            if given_up.insert(id) {
                let tree = self.record.trees[&change.tree].changes.iter();
                next.extend(tree.filter(|other| self.record.changes[other].parents.has(&id)));
                let first = change.batch.filter(|_| !expired.contains(&id));
                let batch = first.and_then(|first| self.record.batches.get(&first));
                next.extend(batch.into_iter().flatten().filter(|mate| !expired.contains(mate)));
            }
        }
        given_up
    }
}

impl Run {
    /// Plays it all, from a world at rest to another.
    pub(super) fn refuse_and_retry(&mut self) {
        let tablet = self.pick(&self.tablets.clone());
        self.keep_roles_and_refusals();
        if self.world.record.is_restored() {
            return;
        }
        self.count(format_args!("RefusalAndRetry"));
        self.give_role(tablet, Some(Role::Writer));
        self.select(tablet);
        self.rest();

        if self.chance(60) {
            self.world.isolate(tablet);
        }
        let (role, steps_before) = (self.pick(&[None, Some(Role::Reader)]), self.pick(&[0, 5, 15]));
        self.work_among_faults(tablet, steps_before);
        self.world.grant(&[tablet], role);
        self.work_among_faults(tablet, 15);
        self.rest();

        let Some(refused) = self.world.refused_of(tablet) else { return };
        let percent = self.pick(&[0, 3, 20]);
        let discarded = Vec::from_iter(refused.iter().copied().filter(|_| self.chance(percent)));
        let expired = refused.iter().copied().filter(|id| self.world.is_listed_as_expired(tablet, *id)).collect();
        if !self.discard(tablet, &discarded) {
            return;
        }
        self.give_role(tablet, Some(Role::Writer));
        self.world.retry_refused(tablet);
        self.work_among_faults(tablet, 5);
        self.rest();
        // A crash may have undone the first retry, and an owner that was behind may have answered it.
        self.world.retry_refused(tablet);
        self.rest();

        let (given_up, is_excused) =
            (self.world.given_up_with(&discarded, &expired), self.world.machines[tablet.host.0].is_corrupted());
        for id in refused {
            match self.world.is_saved(id) {
                true => assert!(!given_up.contains(&id), "{id:?} is saved, although a discard had given it up"),
                false if self.world.has_expired(self.world.record.changes[&id].tree) => {}
                false => assert!(given_up.contains(&id) || is_excused, "{id:?} was retried, and is not saved"),
            }
        }
    }

    /// For a story that keeps the roles to itself, and has to know what is on the refused lists.
    pub(super) fn keep_roles_and_refusals(&mut self) {
        let is_unfit = |fault| matches!(fault, Fault::RoleChange | Fault::RestoredDevice | Fault::RestoredCluster);
        self.faults.retain(|(fault, _)| !is_unfit(*fault));
    }

    /// Returns how long the digests took to agree.
    pub(super) fn rest(&mut self) -> Duration {
        for (_, undo) in self.undos.drain(..) {
            undo(&mut self.world);
        }
        let took = self.world.settle();
        self.world.note_mends();
        took
    }

    pub(super) fn give_role(&mut self, tablet: Tablet, role: Option<Role>) {
        self.rest();
        let grant = self.world.grant(&[tablet], role);
        self.world.wait_until("the role is saved", secs(60), |world| world.is_saved(grant));
    }

    pub(super) fn work_among_faults(&mut self, tablet: Tablet, steps: usize) {
        for _ in 0..steps {
            if self.chance(15) {
                self.strike();
            }
            self.work_at(tablet);
            self.pass_time();
        }
    }

    /// Says whether all of these are durably off the list. A disk may still have a failure in store.
    fn discard(&mut self, tablet: Tablet, changes: &[ChangeId]) -> bool {
        for id in changes {
            self.world.record.changes.entry(*id).and_modify(|change| change.required = false);
            self.world.trace(tablet.host, format_args!("DISCARD {id:?}"));
        }
        let outcome = self.world.call(tablet, |replica, _| {
            changes.iter().try_for_each(|id| replica.discard_refused(tablet.space, *id).map(drop))?;
            replica.flush()
        });
        if self.chance(30) {
            self.world.crash(tablet, Crash::PowerLoss);
        }
        outcome.is_ok()
    }
}
