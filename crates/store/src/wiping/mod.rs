//! Taking the bytes of erased trees out of a device's files, a short step at a time.
//!
//! | where they are | how they go |
//! |---|---|
//! | the held history | it is walked, and its records are zeroed |
//! | *strays*, which no history leads to, and the type's dictionary | all of the type is stored again: see `copying` |
//! | the commit log, the outbox's files, and their spares | a flush, and zeros before its checkpoint: see `round` |
//! | old values in the metadata | a merge |

mod copying;
mod round;
mod task;

use instep_disk::Job;
use instep_model::{
    SpaceId, TreeId, TypeName,
    codec::{Reader, put_varint},
};

use self::{
    round::Round,
    task::{Kind, Task},
};
use crate::{Error, Result, Tip, device::Store, index::TypeState};

/// How many records one step reads.
const STEP_RECORDS: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Wiping {
    /// Whether the metadata is known to have no task.
    is_idle: bool,
    round: Option<Round>,
}

/// What a step has done.
#[derive(Debug)]
pub enum Wiped {
    /// Nothing: it is done, or waits for a job.
    Nothing,
    /// Something, and the next step can follow at once.
    Some,
    /// This job writes the zeros. Run it even if the commit fails.
    Zeroing(Job),
    /// It has stored these trees' histories anew.
    Moved(SpaceId, Vec<TreeId>),
    /// It has dropped all of this type's content, since the disk has no room for a copy.
    Dropped(SpaceId, TypeName),
    /// It has ended a round. Each takes a flush, so a pause lets the next serve many trees.
    Round,
}

impl Store {
    /// Empties the `held` history of a tree whose purge is appended next, and has all its bytes wiped.
    pub fn erase(&mut self, space: SpaceId, ty: &TypeName, tree: TreeId, held: &mut Tip) -> Result<()> {
        let Some(number) = self.index.catalog.number(space, ty) else { return Ok(()) };
        self.cut_off_uncommitted(number)?;
        if let Some(offset) = std::mem::take(held).last {
            self.plan(Task { kind: Kind::Walk, number, offset }, &tree.0);
        }
        self.wipe_outbox();
        if self.index.unlearn(number, tree)? {
            self.index.set_strays(number, true);
        }
        self.wipe_strays(space, ty);
        Ok(())
    }

    /// Removes the records of a failed or lost commit, if the disk refused that at the time.
    fn cut_off_uncommitted(&self, number: u64) -> Result<()> {
        match self.index.catalog.get(number) {
            Some(TypeState { files: Some(files), content, .. }) => Ok(files.shorten(content.end)?),
            _ => Ok(()),
        }
    }

    /// Whether a file may have content of this type that no history leads to, as after unpinning or narrowing.
    #[inline]
    pub fn has_strays(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.index.catalog.find(space, ty).is_some_and(|(_, state)| state.has_strays)
    }

    /// Notes that it may, for a reason that the store cannot see.
    pub fn note_strays(&mut self, space: SpaceId, ty: &TypeName) {
        if let Some(number) = self.index.catalog.number(space, ty) {
            self.index.set_strays(number, true);
        }
    }

    /// Has any such content wiped. What is held stays, unless the disk is full.
    pub fn wipe_strays(&mut self, space: SpaceId, ty: &TypeName) {
        if let Some(number) = self.index.catalog.number(space, ty).filter(|_| self.has_strays(space, ty)) {
            self.plan(Task { kind: Kind::Copy, number, offset: 0 }, &[]);
        }
    }

    /// Has the records wiped that have left the outbox.
    pub fn wipe_outbox(&mut self) {
        if self.index.outbox.is_used() {
            self.plan(Task::fresh(Kind::Clear, 0, &self.index), &[]);
        }
    }

    /// Has all wiped that is left of the types which have been removed, or lost to damage. No erasure reaches those.
    pub fn wipe_former_types(&mut self) -> Result<()> {
        self.index.drop_dictionaries_of_lost_types()?;
        self.plan(Task::fresh(Kind::ClearAndMerge, 0, &self.index), &[]);
        Ok(())
    }

    pub(crate) fn recall_wiping(&mut self) {
        self.side.wiping.is_idle = Task::all(&self.index).next().is_none();
    }

    fn plan(&mut self, task: Task, value: &[u8]) {
        task.put(&mut self.index, value);
        self.side.wiping.is_idle = false;
    }

    /// Whether [`Store::wipe`] may have something to do.
    pub fn is_wiping(&self) -> bool {
        !self.side.wiping.is_idle
    }

    /// Takes the next step, which needs a commit of its own. After an error, pause and call it again.
    pub fn wipe(&mut self, has_room: bool) -> Result<Wiped> {
        self.index.collect();
        if let Some(mut round) = self.side.wiping.round.take() {
            let wiped = round.go_on(&mut self.index)?;
            self.side.wiping.round = Some(round).filter(|_| !matches!(wiped, Wiped::Round));
            return Ok(wiped);
        }
        let Some((task, value)) = Task::all(&self.index).next().transpose()? else {
            self.side.wiping.is_idle = true;
            return Ok(Wiped::Nothing);
        };
        let tree = TreeId(Reader::new(&value).array().unwrap_or_default());
        match task.kind {
            Kind::Walk => self.list_records(task, tree)?,
            Kind::Copying => return self.go_on_copying(task, tree, has_room),
            Kind::Clear | Kind::ClearAndMerge => match self.copy_to_make_before(task)? {
                Some(copy) => self.begin_copying(copy)?,
                None => self.side.wiping.round = Some(Round::begin(&mut self.index)?),
            },
            Kind::Copy => self.begin_copying(task)?,
            Kind::Merge if self.index.merge_metadata(task.offset) => task.remove(&mut self.index),
            Kind::Merge => return Ok(Wiped::Nothing),
        }
        Ok(Wiped::Some)
    }

    /// A pause follows each round, so the one that ends a copy waits for the copies of the other types.
    fn copy_to_make_before(&self, round: Task) -> Result<Option<Task>> {
        if round.kind != Kind::ClearAndMerge {
            return Ok(None);
        }
        let mut tasks = Task::all(&self.index).map(|entry| entry.map(|(task, _)| task));
        tasks.find(|task| !task.as_ref().is_ok_and(|it| it.kind != Kind::Copy)).transpose()
    }

    /// Each record is checked before it is listed, so damage never leads the zeros to another tree.
    fn list_records(&mut self, task: Task, tree: TreeId) -> Result<()> {
        task.remove(&mut self.index);
        let Some(state) = self.index.catalog.get(task.number) else { return Ok(()) };
        let (space, ty, content_start) = (state.space, state.ty.clone(), state.content.start);
        let (mut walk, mut records, mut is_damaged) =
            (self.walk(space, &ty, tree, Some(task.offset)), Vec::new(), false);
        for _ in 0..STEP_RECORDS {
            walk.next.take_if(|next| *next < content_start);
            match walk.next() {
                Some(Ok(visited)) => {
                    put_varint(&mut records, visited.offset);
                    put_varint(&mut records, visited.end);
                }
                Some(Err(Error::Damaged(_))) => is_damaged = true,
                Some(Err(error)) => return Err(error),
                None => break,
            }
        }
        match walk.next {
            _ if is_damaged => self.plan(Task { kind: Kind::Copy, offset: 0, ..task }, &[]),
            Some(offset) => self.plan(Task { offset, ..task }, &tree.0),
            None => {}
        }
        self.plan(Task::fresh(Kind::Clear, task.number, &self.index), &records);
        Ok(())
    }
}
