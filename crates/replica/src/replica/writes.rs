//! The calls that write, and those that ask what has become of a write.

use instep_model::{ChangeId, Heads, Right, SpaceId, TreeId, TypeName};
use instep_wire::Now;

use super::Replica;
use crate::{
    Commit, Edit, Error, Keyed, LongWrite, Renewal, Result, Retry, SaveState, Staged, Stager, Stored, WriteKey,
    Written, value,
};

impl Replica {
    /// Makes all of these changes, or none, and has the cluster save them as one batch. They are readable at once, and offered once the commit is durable.
    /// `time_ms` is the wall clock, which is recorded, and under retention chooses the periods of new objects.
    pub fn write(
        &mut self,
        space: SpaceId,
        edits: Vec<Edit>,
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, core) = self.enter(space, now)?;
        space.local_mut().write(core, edits, time_ms)
    }

    /// [`Replica::write`], or [`Replica::finish_write`] of `long`, for a batch of puts, of which there may be none to write.
    ///
    /// It also notes that the rows of the `same` objects were put again, each as it is at the given heads. If the device later
    /// gets an older put that has changed such a row, it shows that as a conflict.
    pub fn write_puts(
        &mut self,
        space: SpaceId,
        same: Vec<(TreeId, Heads)>,
        (long, edits): (Option<LongWrite>, Vec<Edit>),
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, core) = self.enter(space, now)?;
        space.local_mut().write_puts(core, same, (long, edits), time_ms)
    }

    /// Begins a write that is too long for one call of [`Replica::write`]. Add to it, call [`Replica::store_slice`]
    /// until all is stored, and repeat that as needed; then call [`Replica::finish_write`].
    pub fn begin_write(&mut self, space: SpaceId, now: Now) -> Result<LongWrite> {
        let (space, core) = self.enter(space, now)?;
        space.local_mut().begin_write(core)
    }

    /// Stores a little of what has been added to `write`.
    pub fn store_slice(&mut self, write: &mut LongWrite, now: Now) -> Result<Stored> {
        let (space, core) = self.enter(write.space, now)?;
        space.local_mut().store_slice(core, write)
    }

    /// [`Replica::write`], of `edits` and all of `write` together. It returns the changes for `edits`.
    pub fn finish_write(
        &mut self,
        write: LongWrite,
        edits: Vec<Edit>,
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Vec<Written>)> {
        let (space, core) = self.enter(write.space, now)?;
        space.local_mut().finish_write(core, write, edits, time_ms)
    }

    /// Takes a refused change off the list, and frees its payload.
    pub fn discard_refused(&mut self, space: SpaceId, change: ChangeId) -> Result<Commit> {
        let (space, core) = self.enter(space, self.core.clock.now)?;
        space.local_mut().discard_refused(core, change)
    }

    /// Fails unless the selection and the device's grant allow a write to `ty` that needs this right.
    pub fn check_may_write(&self, space: SpaceId, ty: &TypeName, needed: Right) -> Result<()> {
        self.space(space)?.local().check_may_write(&self.core, ty, needed)
    }

    /// What prepares content for `write`.
    pub fn stager(&self) -> Stager {
        self.core.stager.clone()
    }

    /// Notes in `key` whether one of its `writes` has been made before, where the key's own record may have expired. Call it
    /// before [`Replica::write_keyed`], with the same `time_ms`. `lend` is as in [`Replica::object_on_loan`].
    pub fn look_for_twin(
        lend: impl Fn(&mut dyn FnMut(&Replica)),
        space: SpaceId,
        key: &mut WriteKey,
        writes: &[Staged],
        time_ms: u64,
    ) -> Result<()> {
        let mut stager = None;
        lend(&mut |replica| stager = Some(replica.stager()));
        // A replica that is closed takes no write either.
        let Some(stager) = stager else { return Ok(()) };
        for (object, operation) in stager.outlasting(space, writes, time_ms)? {
            key.twin_ms = match value::time_of(&|read| lend(&mut |replica| read(replica)), space, object, operation) {
                Err(Error::NotFound(_) | Error::NotHeld(_) | Error::Erased(_)) => None,
                found => found?,
            };
            if key.twin_ms.is_some() {
                break;
            }
        }
        Ok(())
    }

    /// [`Replica::write`], or [`Replica::finish_write`] of `long`, of the writes that `key` was made for.
    pub fn write_keyed(
        &mut self,
        space: SpaceId,
        key: &WriteKey,
        (long, edits): (Option<LongWrite>, Vec<Edit>),
        time_ms: u64,
        now: Now,
    ) -> Result<(Commit, Keyed)> {
        let (space, core) = self.enter(space, now)?;
        space.local_mut().write_keyed(core, key, long, edits, time_ms)
    }

    /// Looks in a further slice of the refused list for objects that need another period. Says whether there was a slice.
    pub fn find_misplaced(&self, renewal: &mut Renewal) -> Result<bool> {
        self.space(renewal.space)?.local().find_misplaced(&self.core, renewal)
    }

    /// Lists the objects that [`Renewal::sign`] has made in the places of those that were found. A retry then offers them.
    pub fn renew(&mut self, renewal: &mut Renewal, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(renewal.space, now)?;
        space.local_mut().renew(core, renewal)
    }

    /// Begins to offer all refused changes again, as they were written.
    pub fn begin_retry(&self, space: SpaceId) -> Result<Retry> {
        self.space(space)?.local().begin_retry()
    }

    /// Puts some of them back in the outbox.
    pub fn retry_slice(&mut self, retry: &mut Retry, now: Now) -> Result<Commit> {
        let (space, core) = self.enter(retry.space, now)?;
        space.retry_slice(core, retry)
    }

    /// A whole retry, for a caller that has no others to let in between its slices.
    pub fn retry_refused(&mut self, space: SpaceId, now: Now) -> Result<Commit> {
        let mut retry = self.begin_retry(space)?;
        loop {
            let commit = self.retry_slice(&mut retry, now)?;
            if retry.is_done() {
                return Ok(commit);
            }
        }
    }

    /// The commit to wait for before handing out what has been read of these objects, if any.
    ///
    /// A power cut takes back a write together with its note in the log of changed objects, and nothing brings it again. An
    /// application that keeps a table by that log would keep the value for good.
    pub fn unconfirmed_write(&self, space: SpaceId, objects: &[TreeId]) -> Result<Option<Commit>> {
        self.space(space)?.local().unconfirmed_write(&self.core, objects)
    }

    /// What became of a change that this device wrote, as far as its records tell.
    pub fn save_state(&self, space: SpaceId, change: ChangeId) -> Result<SaveState> {
        self.space(space)?.local().save_state(&self.core, change)
    }

    /// The object of a change that is queued, refused or lately saved.
    pub fn object_of(&self, space: SpaceId, change: ChangeId) -> Result<Option<TreeId>> {
        Ok(self.space(space)?.local().object_of(&self.core, change))
    }

    /// Has a node asked whether it has a change, which then counts as lately saved. [`crate::Event::Barrier`] tells when to
    /// look again. Says false if the node has not found it, or if none could be reached since `called_at`.
    pub fn ask_if_saved(
        &mut self,
        space: SpaceId,
        object: TreeId,
        change: ChangeId,
        called_at: Now,
        now: Now,
    ) -> Result<bool> {
        let (space, core) = self.enter(space, now)?;
        space.ask_if_saved(core, object, change, called_at)
    }

    /// Succeeds if the cluster has shown this change of an object, which is then saved.
    pub fn check_shown(&self, space: SpaceId, object: TreeId, change: ChangeId) -> Result<()> {
        self.space(space)?.local().check_shown(&self.core, object, change)
    }
}
