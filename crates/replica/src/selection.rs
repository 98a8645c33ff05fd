//! What a device keeps of a space: its selected types, its pins, and what the application is waiting for.

mod pins;
mod remains;
mod telling;

use std::collections::BTreeSet;

use instep_model::{Selection, TreeId, TypeName};
use instep_store::{Stub, Tip};
use instep_wire::Record;
pub(crate) use pins::Pins;
use remains::Remains;
pub(crate) use telling::Untold;

use crate::{
    Commit, Counts, Error, Event, Result,
    core::Core,
    meta::{Joined, Table, undamaged},
    space::Space,
};

const PINS: usize = 65_536;
const WANTED: usize = 1024;
/// It is written to the content file and to both copies of the commit, within half of the reserve.
const PINNED_IN_RESERVE_BYTES: u64 = 128 << 10;

impl Space {
    pub fn select(&mut self, core: &mut Core, selection: Selection) -> Result<Commit> {
        // An app may join at each start, which must work on a full disk.
        if selection == self.joined.selection {
            return Ok(core.hurry());
        }
        let types = core.store.types(self.id).map(|(ty, _)| ty).chain(self.outbox.types.keys());
        let moved = types.filter(|ty| self.joined.selection.contains(ty) != selection.contains(ty)).cloned();
        let moved: BTreeSet<_> = moved.collect();
        let joined = Joined { selection, ..self.joined };
        let dropped = Vec::from_iter(moved.iter().filter(|ty| !joined.selection.contains(ty)));
        let pinned =
            Vec::from_iter(dropped.iter().flat_map(|ty| self.pins.of_type(ty).iter().map(|tree| (*ty, *tree))));
        let store = |core: &mut Core, keeps_pinned: bool| {
            for ty in &dropped {
                let kept = self.pins.of_type(ty).iter().copied().filter(|_| keeps_pinned);
                core.store.narrow(self.id, ty, &Vec::from_iter(kept))?;
            }
            for ty in moved.iter().filter(|ty| self.pins.remains.has(ty)) {
                Remains::store(&mut core.store, self.id, ty, None)?;
            }
            for ty in &moved {
                self.changed_log.add_type(&mut core.store, ty)?;
                // Those that the index lacks may be refused before that note is read.
                let queued = self.outbox.types.get(ty).into_iter().flat_map(|overlay| &overlay.trees);
                self.changed_log.add_objects(&mut core.store, ty, queued.copied())?;
            }
            Table::Spaces.put(&mut core.store, self.id, &[], &joined)
        };
        // The last of the reserve is only for a step that frees more, and must not go on a try that cannot fit in it.
        let outcome = match !dropped.is_empty() && self.fit_in_reserve(core, &pinned) {
            true => core.transact_freeing(|core| store(core, true)),
            false => {
                core.transact(|core| store(core, true).and_then(|()| Ok(core.store.commit_written()?))).map(|it| it.0)
            }
        };
        let commit = match outcome {
            // Pinned content is written anew before anything is freed. Without room for that, it is fetched again.
            Err(Error::StorageFull) if !pinned.is_empty() => {
                let commit = core.transact_freeing(|core| store(core, false))?;
                for (ty, tree) in pinned {
                    self.pins.note(tree, core.store.stub(self.id, ty, tree).ok().flatten().as_ref());
                }
                commit
            }
            outcome => outcome?,
        };
        self.joined = joined;
        moved.iter().for_each(|ty| self.pins.remains.set(ty, None));
        moved.iter().filter(|ty| !self.joined.selection.contains(ty)).for_each(|ty| self.marks.note_deselected(ty));
        moved.iter().for_each(|ty| self.reconsider(core, ty));
        Ok(commit)
    }

    /// Whether the held content of `trees` can be written anew on a full disk. What cannot be read is not kept.
    fn fit_in_reserve(&self, core: &Core, trees: &[(&TypeName, TreeId)]) -> bool {
        let mut bytes = 0;
        trees.iter().all(|&(ty, tree)| {
            let Ok(Some(stub)) = core.store.stub(self.id, ty, tree) else { return true };
            core.store.history(self.id, ty, tree, &stub.held).map_while(|stored| stored.ok()).all(|stored| {
                bytes += stored.end.saturating_sub(stored.offset);
                bytes <= PINNED_IN_RESERVE_BYTES
            })
        })
    }

    pub fn pin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        if self.pins.has(tree) {
            return Ok(core.hurry());
        }
        let (ty, stub) = self.locate(core, tree)?;
        if self.pins.len() >= PINS {
            return Err(Error::TooLarge(format!("at most {PINS} objects of a space can be pinned")));
        }
        let (commit, ()) = core.transact(|core| {
            self.changed_log.add_objects(&mut core.store, &ty, [tree])?;
            Table::Pins.put(&mut core.store, self.id, &tree.0, &ty)
        })?;
        self.pins.add(tree, ty.clone(), stub.as_ref());
        self.latest_pins.retain(|(_, commit)| commit.0 > core.store.synced());
        self.latest_pins.push((tree, commit));
        self.reclaim.interrupt();
        self.owe_again(&ty);
        if stub.is_some_and(|stub| !stub.is_present()) {
            self.want(core, &ty, tree);
        }
        self.meter.moved = true;
        core.tell_durably(Event::Changed { space: self.id, ty, objects: vec![tree] });
        Ok(commit)
    }

    pub fn unpin(&mut self, core: &mut Core, tree: TreeId) -> Result<Commit> {
        let Some(ty) = self.pins.get(tree).map(|pin| pin.ty.clone()) else {
            return self.locate(core, tree).map(|_| core.hurry());
        };
        let is_skipped = !self.joined.selection.contains(&ty);
        let stub = undamaged(core.store.stub(self.id, &ty, tree))?.flatten();
        let held = stub.filter(|stub| is_skipped && stub.held.last.is_some());
        let (mut remains, mut payloads, mut is_listed) = (self.pins.remains.of(&ty), Vec::new(), true);
        for stored in held.iter().flat_map(|stub| core.store.history(self.id, &ty, tree, &stub.held)) {
            let Some(stored) = undamaged(stored)? else {
                is_listed = false;
                break;
            };
            remains.bytes += stored.end.saturating_sub(stored.offset);
            payloads.extend(Record { ty: ty.clone(), nonce: None, change: stored.change }.large_payload(self.id));
        }
        let commit = core.transact_freeing(|core| {
            if let Some(stub) = &held {
                core.store.update(self.id, &ty, &Stub { held: Tip::default(), ..stub.clone() })?;
                Remains::store(&mut core.store, self.id, &ty, Some(remains))?;
            }
            self.changed_log.add_objects(&mut core.store, &ty, [tree])?;
            Table::Pins.remove(&mut core.store, self.id, &tree.0)
        })?;
        self.pins.remove(tree);
        held.inspect(|_| self.pins.remains.set(&ty, Some(remains)));
        if is_skipped {
            payloads.iter().for_each(|key| self.reclaim.note_payload(Some(key)));
            // Only a search finds the payloads of changes that are damaged, or not yet stored.
            self.reclaim.note(&ty, !is_listed || self.stash.trees_of(&ty).any(|other| other == tree));
            self.needs_nothing(core, &ty, tree, true);
            self.wanted.remove(&tree);
            self.owe_again(&ty);
            self.outbox.note_entry(tree);
            self.meter.moved = true;
            self.guarded(core, |_, _| Ok(()));
        }
        core.tell_durably(Event::Changed { space: self.id, ty, objects: vec![tree] });
        Ok(commit)
    }

    /// The counts of a skipped type that has so many `trees`, with the outbox laid over its pinned ones.
    pub fn count_skipped(&self, ty: &TypeName, trees: u64) -> Counts {
        let (mut present, mut pending) = (self.pins.present(ty), self.pins.pending(ty).len() as u64);
        let edited = self.outbox.types.get(ty).into_iter().flat_map(|it| it.trees.intersection(self.pins.of_type(ty)));
        for (pin, edited) in edited.filter_map(|tree| self.pins.get(*tree).zip(self.outbox.trees.get(tree))) {
            let is_present = edited.overlay.heads == edited.overlay.held;
            present = present + u64::from(is_present) - u64::from(pin.present == Some(true));
            pending = pending + u64::from(!is_present) - u64::from(pin.present == Some(false));
        }
        Counts { present, pending, skipped: trees.saturating_sub(present + pending) }
    }

    /// Follows a change in whether a type is selected.
    fn reconsider(&mut self, core: &mut Core, ty: &TypeName) {
        let (selected, pinned) = (self.joined.selection.contains(ty), self.pins.of_type(ty).clone());
        let unwanted = |other: &TypeName, tree: TreeId| other == ty && !selected && !pinned.contains(&tree);
        self.drop_stashed(core, unwanted);
        self.wanted.retain(|tree, other| !unwanted(other, *tree));
        self.untold.add(ty);
        self.reclaim.interrupt();
        self.reclaim.note(ty, !selected);
        self.search_for_pending(ty);
        self.wanted.clone().iter().for_each(|(tree, ty)| self.hurry_tree(core, ty, *tree));
        self.owe_again(ty);
        self.outbox.disturb_type(ty);
        self.meter.moved = true;
        self.guarded(core, |_, _| Ok(()));
    }

    /// Moves a pending tree to the front of the queue.
    pub fn want(&mut self, core: &mut Core, ty: &TypeName, tree: TreeId) {
        if self.wanted.len() >= WANTED {
            self.wanted.pop_last();
        }
        self.wanted.insert(tree, ty.clone());
        self.hurry_tree(core, ty, tree);
    }
}
