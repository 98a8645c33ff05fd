//! Taking the bytes of erased trees out of a device's files, a short step at a time.
//!
//! | where they are | how they go |
//! |---|---|
//! | the held history | it is walked, and its records are zeroed |
//! | *strays*, which no history leads to, and the type's dictionary | all of the type is stored again: see `copying` |
//! | the commit log, the outbox's files, and their spares | a flush, and zeros before its checkpoint: see `round` |
//! | old values in the metadata, such as the outbox's records from before format 6 | a merge |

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
    task::{Kind, LAST_OF_EARLIER_OUTBOX, Task, Tasks},
};
use crate::{Error, Result, Tip, device::Store, index::TypeState};

/// About how many records one step reads, and of how many histories at most.
const STEP_RECORDS: usize = 128;
const STEP_WALKS: usize = 32;

fn tree_in(value: &[u8]) -> TreeId {
    TreeId(Reader::new(value).array().unwrap_or_default())
}

#[derive(Debug, Default)]
pub(crate) struct Wiping {
    /// Whether the metadata is known to have no task.
    is_idle: bool,
    tasks: Tasks,
    round: Option<Round>,
}

/// What a step may do.
#[derive(Debug, Clone, Copy)]
pub struct Leeway {
    /// A type's content is dropped once its copy takes this much, and is not yet whole.
    pub copy_bytes: u64,
    /// Whether a round may begin. All other tasks go on in the pause between two.
    pub may_begin_round: bool,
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
    /// It has begun to copy a type of this space, which no longer counts as [having strays](Store::has_strays).
    Copying(SpaceId),
    /// It has stored these trees' histories anew.
    Moved(SpaceId, Vec<TreeId>),
    /// It has dropped all of this type's content, since the disk has no room for a copy.
    Dropped(SpaceId, TypeName),
    /// It has ended a round. Each takes a flush, so a pause lets the next serve many trees.
    Round {
        /// Whether it has served as many as a round can, so that a pause would gain nothing.
        was_full: bool,
    },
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
        if self.index.may_have_earlier_outbox() {
            self.plan(Task::fresh(Kind::ClearAndMerge, 0, &self.index), &[]);
        } else if self.index.outbox.is_used() {
            self.plan(Task::fresh(Kind::Clear, 0, &self.index), &[]);
        }
    }

    /// Whether the metadata may have records that left the outbox under 0.9.0 or earlier. Those releases did not wipe it.
    pub fn may_have_earlier_outbox(&self) -> bool {
        self.index.may_have_earlier_outbox()
    }

    /// Has all wiped that is left of the types which have been removed, or lost to damage. No erasure reaches those.
    pub fn wipe_former_types(&mut self) -> Result<()> {
        self.index.drop_dictionaries_of_lost_types()?;
        self.plan(Task::fresh(Kind::ClearAndMerge, 0, &self.index), &[]);
        Ok(())
    }

    pub(crate) fn recall_wiping(&mut self) {
        self.side.wiping.is_idle = Tasks::are_none(&self.index);
    }

    fn plan(&mut self, task: Task, value: &[u8]) {
        self.side.wiping.tasks.add(&mut self.index, task, value);
        self.side.wiping.is_idle = false;
    }

    /// Whether [`Store::wipe`] may have something to do.
    pub fn is_wiping(&self) -> bool {
        !self.side.wiping.is_idle
    }

    /// Takes the next step, which needs a commit of its own. After an error, pause and call it again.
    pub fn wipe(&mut self, leeway: Leeway) -> Result<Wiped> {
        self.index.collect();
        let Wiping { tasks, round, is_idle } = &mut self.side.wiping;
        if let Some(mut begun) = round.take() {
            let wiped = begun.go_on(&mut self.index, tasks)?;
            *round = Some(begun).filter(|_| !matches!(wiped, Wiped::Round { .. }));
            return Ok(wiped);
        }
        let mut first = |kind| tasks.first(&self.index, kind);
        if first(Kind::Walk)?.is_some() {
            return self.walk_histories().map(|()| Wiped::Some);
        }
        if let Some((task, value)) = first(Kind::Copying)? {
            return self.go_on_copying(task, tree_in(&value), leeway.copy_bytes);
        }
        let copy = first(Kind::Copy)?;
        // A pause follows each round, so the one that ends a copy waits for the copies of the other types.
        let is_round_due = first(Kind::Clear)?.is_some() || copy.is_none() && first(Kind::ClearAndMerge)?.is_some();
        let merge = first(Kind::Merge)?;
        if is_round_due && leeway.may_begin_round {
            *round = Some(Round::begin(&mut self.index, tasks)?);
        } else if let Some((task, _)) = copy {
            return self.begin_copying(task);
        } else if let Some((task, value)) = merge {
            return Ok(self.await_merge(task, &value));
        } else {
            *is_idle = !is_round_due;
            return Ok(Wiped::Nothing);
        }
        Ok(Wiped::Some)
    }

    fn await_merge(&mut self, task: Task, value: &[u8]) -> Wiped {
        if !self.index.merge_metadata(task.offset) {
            return Wiped::Nothing;
        }
        task.remove(&mut self.index);
        if value == LAST_OF_EARLIER_OUTBOX {
            self.index.note_no_earlier_outbox();
        }
        Wiped::Some
    }

    /// Goes on with the first walks, until they have read a step's records.
    fn walk_histories(&mut self) -> Result<()> {
        let walks = self.side.wiping.tasks.all(&self.index, Kind::Walk).take(STEP_WALKS);
        let mut listed = 0;
        for (task, value) in walks.collect::<Result<Vec<_>>>()? {
            if listed < STEP_RECORDS {
                listed += self.list_records(task, tree_in(&value))?;
            }
        }
        Ok(())
    }

    /// Each record is checked before it is listed, so damage never leads the zeros to another tree. Returns their count.
    fn list_records(&mut self, task: Task, tree: TreeId) -> Result<usize> {
        task.remove(&mut self.index);
        let Some(state) = self.index.catalog.get(task.number) else { return Ok(0) };
        let (space, ty, content_start) = (state.space, state.ty.clone(), state.content.start);
        let (mut walk, mut records, mut is_damaged) =
            (self.walk(space, &ty, tree, Some(task.offset)), Vec::new(), false);
        let mut count = 0;
        for _ in 0..STEP_RECORDS {
            walk.next.take_if(|next| *next < content_start);
            match walk.next() {
                Some(Ok(visited)) => {
                    put_varint(&mut records, visited.offset);
                    put_varint(&mut records, visited.end);
                    count += 1;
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
        Ok(count)
    }
}
