//! Storing all of a type's held histories again, in new files and with a new dictionary. Whatever else the old ones have goes with them.

use instep_model::{SpaceId, TreeId, TypeName};

use super::{Kind, Task, Wiped};
use crate::{Result, Stub, device::Store};

/// One step looks at up to this many stubs, and stops copying at this size.
const STEP_STUBS: usize = 512;
const STEP_BYTES: u64 = 32 << 10;

impl Store {
    fn type_of(&self, task: Task) -> Option<(SpaceId, TypeName)> {
        self.index.catalog.get(task.number).map(|state| (state.space, state.ty.clone()))
    }

    pub(super) fn begin_copying(&mut self, task: Task) -> Result<Wiped> {
        task.remove(&mut self.index);
        let Some((space, ty)) = self.type_of(task) else { return Ok(Wiped::Some) };
        self.cut_off_uncommitted(task.number)?;
        if self.content_bytes(space, &ty) == 0 {
            return self.drop_type(task, space, &ty).map(|()| Wiped::Copying(space));
        }
        let offset = self.begin_content_file(space, &ty)?;
        self.index.retire_dictionary(task.number)?;
        self.index.set_strays(task.number, false);
        self.plan(Task { kind: Kind::Copying, offset, ..task }, &TreeId::default().0);
        Ok(Wiped::Copying(space))
    }

    pub(super) fn go_on_copying(&mut self, task: Task, first: TreeId, most_copy_bytes: u64) -> Result<Wiped> {
        task.remove(&mut self.index);
        let Some((space, ty)) = self.type_of(task) else { return Ok(Wiped::Some) };
        let end = self.index.catalog.get(task.number).map_or(0, |state| state.content.end);
        let copy_bytes = end.saturating_sub(task.offset).min(self.content_bytes(space, &ty));
        if copy_bytes >= most_copy_bytes {
            return self.drop_type(task, space, &ty).map(|()| Wiped::Dropped(space, ty));
        }
        let stubs = self.scan(space, &ty, first.prefix()).filter(|stub| !stub.as_ref().is_ok_and(|it| it.id < first));
        let mut stubs = stubs.take(STEP_STUBS + 1).collect::<Result<Vec<_>>>()?;
        let mut next = stubs.drain(STEP_STUBS.min(stubs.len())..).next().map(|stub| stub.id);
        let (mut moved, most_bytes) = (Vec::new(), self.content_bytes(space, &ty) + STEP_BYTES);
        for stub in stubs.into_iter().filter(|stub| stub.held.last.is_some()) {
            if self.content_bytes(space, &ty) >= most_bytes {
                next = Some(stub.id);
                break;
            }
            moved.push(stub.id);
            self.move_history(task, space, &ty, stub)?;
        }
        // A walk checks each record by those before it, so the old content has to outlast this step's walks.
        if next.is_none() && self.side.wiping.tasks.first(&self.index, Kind::Walk)?.is_some() {
            next = moved.last().copied();
        }
        if let Some(next) = next {
            self.plan(task, &next.0);
        } else {
            self.drop_content_before(space, &ty, task.offset)?;
            self.index.drop_former_dictionary(task.number);
            self.plan(Task::fresh(Kind::ClearAndMerge, task.number, &self.index), &[]);
        }
        Ok(Wiped::Moved(space, moved))
    }

    fn move_history(&mut self, task: Task, space: SpaceId, ty: &TypeName, stub: Stub) -> Result<()> {
        let history = self.history_to_keep(space, ty, &stub)?;
        if history.last().is_some_and(|first| first.offset >= task.offset) {
            return Ok(());
        }
        // What it has gained since the copy began would stay in the new files, as strays.
        if let Some(offset) = stub.held.last.filter(|last| *last >= task.offset && !history.is_empty()) {
            self.plan(Task { kind: Kind::Walk, offset, ..task }, &stub.id.0);
        }
        self.store_again(space, ty, stub, &history)
    }

    fn drop_type(&mut self, task: Task, space: SpaceId, ty: &TypeName) -> Result<()> {
        self.narrow(space, ty, &[])?;
        self.index.set_strays(task.number, false);
        self.plan(Task::fresh(Kind::ClearAndMerge, task.number, &self.index), &[]);
        Ok(())
    }
}
