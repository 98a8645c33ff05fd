//! The device's last put of each named object, if that has written nothing.
//!
//! Readers work out the conflicts of a put from its change, and such a put has none. Writing one for each row of each repeated
//! import would fill every replica. So it leaves a note here instead. An object that then gets an older put is *unchecked*,
//! until a review has looked at it, and has perhaps written the note down as an [empty put](crate::Stager::empty_put).

use std::{collections::BTreeSet, ops::Bound};

use instep_model::{Heads, SpaceId, TreeId};
use instep_store::device::Store;
use serde::{Deserialize, Serialize};

use super::{Local, LongWrite, batches::Binder};
use crate::{
    Commit, Edit, Event, Output, Result, Written,
    core::Core,
    meta::{self, Table, undamaged},
};

/// The row that the puts up to these `heads` give was put at this time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PutNote {
    pub heads: Heads,
    pub time_ms: u64,
}

impl PutNote {
    /// Says whether the object is unchecked, since its `held` heads have moved on while the put was prepared.
    fn store(&self, store: &mut Store, space: SpaceId, object: TreeId, held: &Heads) -> Result<bool> {
        Table::LastPuts.put(store, space, &object.0, self)?;
        let is_unchecked = *held != self.heads;
        if is_unchecked {
            Table::UncheckedPuts.put(store, space, &object.0, &())?;
        }
        Ok(is_unchecked)
    }
}

impl Local {
    pub(super) fn load_unchecked_puts(&mut self, core: &Core) -> Result<()> {
        self.unchecked_puts = BTreeSet::new();
        for record in Table::UncheckedPuts.scan(&core.store, self.id) {
            self.unchecked_puts.extend(record?.0.try_into().map(TreeId));
        }
        Ok(())
    }

    /// See [`Replica::write_puts`](crate::Replica::write_puts).
    pub fn write_puts(
        &mut self,
        core: &mut Core,
        same: Vec<(TreeId, Heads)>,
        (long, edits): (Option<LongWrite>, Vec<Edit>),
        time_ms: u64,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, mut notes, mut unchecked) = (self.id, Vec::new(), Vec::new());
        for (object, heads) in same {
            let (ty, stub) = self.locate(core, object)?;
            notes.push((object, PutNote { heads, time_ms }, self.entry(ty, object, stub).held_heads));
        }
        let mut store_notes = |store: &mut Store| {
            for (object, note, held) in &notes {
                unchecked.extend(note.store(store, space, *object, held)?.then_some(*object));
            }
            Ok(())
        };
        let made = match long {
            Some(long) => self.finish_write_with(core, long, edits, time_ms, store_notes)?,
            None if !edits.is_empty() => self.write_with(core, edits, time_ms, Binder::default(), store_notes)?,
            None if notes.is_empty() => (core.hurry(), Vec::new()),
            None => {
                core.check_disk()?;
                core.transact(|core| store_notes(&mut core.store).map(|()| Vec::new()))?
            }
        };
        self.unchecked_puts.extend(unchecked);
        Ok(made)
    }

    /// Takes in that the open commit stores a later put with this time.
    pub(super) fn note_arrived_put(&mut self, core: &mut Core, object: TreeId, time_ms: u64) -> Result<()> {
        if self.last_put(core, object)?.is_some_and(|last| time_ms < last.time_ms) && self.unchecked_puts.insert(object)
        {
            Table::UncheckedPuts.put(&mut core.store, self.id, &object.0, &())?;
        }
        Ok(())
    }

    pub fn next_unchecked_put(&self, after: Bound<TreeId>) -> Option<TreeId> {
        self.unchecked_puts.range((after, Bound::Unbounded)).next().copied()
    }

    pub fn has_unchecked_puts(&self) -> bool {
        !self.unchecked_puts.is_empty()
    }

    /// An object's note, unless damage has taken it.
    pub fn last_put(&self, core: &Core, object: TreeId) -> Result<Option<PutNote>> {
        let stored = undamaged(core.store.meta(&Table::LastPuts.key(self.id, &object.0)))?.flatten();
        Ok(stored.and_then(|stored| meta::decode(&stored).ok()))
    }

    pub fn note_checked(&mut self, core: &mut Core, objects: &[TreeId]) -> Result<()> {
        core.commit(|core| {
            objects.iter().try_for_each(|it| Table::UncheckedPuts.remove(&mut core.store, self.id, &it.0))
        })?;
        for object in objects {
            self.unchecked_puts.remove(object);
        }
        Ok(())
    }

    /// Removes an object's note in the open commit, which has a newer put.
    pub(super) fn forget_last_put(&self, core: &mut Core, object: TreeId) -> Result<()> {
        if self.last_put(core, object)?.is_some() {
            Table::LastPuts.remove(&mut core.store, self.id, &object.0)?;
        }
        Ok(())
    }

    /// Replaces an object's `note` by an empty put.
    pub fn write_empty_put(&mut self, core: &mut Core, object: TreeId, note: PutNote) -> Result<()> {
        let space = self.id;
        let edit = core.stager.empty_put(object, note.heads, note.time_ms);
        let forget_note = |store: &mut Store| Table::LastPuts.remove(store, space, &object.0);
        let (commit, written) = self.write_with(core, vec![edit], note.time_ms, Binder::default(), forget_note)?;
        for Written { object, change, parents } in written {
            core.outputs.push_front(Output::Event(Event::EmptyPut { space, commit, object, change, parents }));
        }
        Ok(())
    }
}
