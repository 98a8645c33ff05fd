//! Writing to a space, and what becomes of the writes.

use std::time::{Duration, Instant};

use instep_model::{ChangeId, TreeId};
use instep_replica::{Renewal, Replica, SaveState, Target};

use super::{LIST_STEP, Space, WANTED_POLL};
use crate::{
    Content, Error, Object, Page, RefusedChange, Result, State, Status, UnsavedChange, Write, Written,
    batch::{Batch, Closed, wall_clock_ms},
    driver::{Effect, Topic},
};

/// # Writing
impl Space {
    /// Starts an object. Like every write, it is fsynced on return, and saved in the background.
    pub fn create(&self, ty: &str, content: Content<'_>) -> Result<Written> {
        self.write(Write::create(ty.parse()?, content))
    }

    /// [`Space::create`], safe to repeat: if `key` has already created an object of this type on this device, it gives
    /// that first change again, and writes nothing. Fails with [`Error::KeyReused`] if the payloads differ, and
    /// with [`Error::Refused`] while that change is on the refused list. Patches are compared as values.
    ///
    /// A folder that is restored from a copy may not know the key. It then writes a *repeat*: another change of the same
    /// object, which alters nothing.
    pub fn create_keyed(&self, ty: &str, key: &str, content: Content<'_>) -> Result<Written> {
        let batch = self.stage(Some(key), [Write::create(ty.parse()?, content)])?;
        self.driver.write(self.id, |replica, now| batch.commit_one(replica, now))
    }

    /// Changes an object as it was `shown`. A change that has arrived since it was read stays concurrent, so if both write
    /// one field, that is a conflict.
    pub fn edit(&self, shown: &Object, content: Content<'_>) -> Result<Written> {
        self.write(Write::change_from(shown.entry.id, shown.entry.held_heads.clone(), content))
    }

    /// Changes an object, on top of the heads that the device holds now. That overwrites, with no conflict, whatever has
    /// arrived since the app read it. Use [`Space::edit`] for a change that rests on what was read.
    pub fn change(&self, object: TreeId, content: Content<'_>) -> Result<Written> {
        self.write(Write::change(object, content))
    }

    /// Deletes an object, by writing a tombstone. Any later write to it fails with [`Error::Deleted`].
    pub fn delete(&self, object: TreeId) -> Result<Written> {
        self.change(object, Content::tombstone())
    }

    /// Makes any write. Writes from several threads share an fsync.
    pub fn write(&self, write: Write<'_>) -> Result<Written> {
        Ok(self.batch([write])?.remove(0))
    }

    /// Makes all of the writes or none, and waits for one fsync. The cluster, too, saves or refuses them together, up to
    /// 32,768 changes and 64 MiB besides large payloads. A longer write is saved as several such batches.
    ///
    /// Any number of new objects is stored a slice at a time, unseen. Other calls wait while changes to existing objects
    /// are stored, so keep those to some dozens where reads must stay quick.
    pub fn batch<'a>(&self, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Vec<Written>> {
        let batch = self.stage(None, writes)?;
        self.driver.write(self.id, |replica, now| batch.commit(replica, now))
    }

    /// [`Space::batch`], safe to repeat. The last write starts an object, and has the `key` as in
    /// [`Space::create_keyed`]. A known repeat writes and lists nothing. If any write differs, it is [`Error::KeyReused`].
    #[doc(hidden)]
    pub fn batch_keyed(&self, key: &str, writes: Vec<Write<'_>>) -> Result<Vec<Written>> {
        let batch = self.stage(Some(key), writes)?;
        self.driver.write(self.id, |replica, now| batch.commit(replica, now))
    }

    /// Makes a write without waiting for its fsync. Unless this fails, `on_durable` is told how that went, under the
    /// rules of an [`Observer`](crate::Observer), before the change can be reported as saved.
    pub fn submit(
        &self,
        write: Write<'_>,
        on_durable: impl FnOnce(Result<&Written>) + Send + 'static,
    ) -> Result<Written> {
        let batch = self.stage(None, [write])?;
        self.driver.update_for_app(self.id, |core, now| {
            let (commit, mut written) = batch.commit(&mut core.replica, now)?;
            let told = written[0].clone();
            core.when_durable(commit, Effect::Change, Box::new(move |outcome| on_durable(outcome.map(|()| &told))));
            Ok(written.remove(0))
        })
    }

    /// Does all for a batch but its commit.
    pub(crate) fn stage<'a>(&self, key: Option<&str>, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Closed> {
        // Staging writes to the folder, which may be another opening's once this device has closed.
        self.driver.ensure_writable()?;
        // That opening clears away this one's drafts, which is no fault of the disk.
        let closed = self.stage_each(key, writes).and_then(Batch::close);
        closed.map_err(|error| self.driver.ensure_writable().err().unwrap_or(error))
    }

    fn stage_each<'a>(&self, key: Option<&str>, writes: impl IntoIterator<Item = Write<'a>>) -> Result<Batch<'_>> {
        let (mut batch, mut status, mut keyed) = (Batch::new(&self.driver, self.id), None, Vec::new());
        for write in writes {
            // Better to refuse now than after gigabytes have been copied.
            let streamed = match write.streams_to() {
                Some(Target::Create(ty)) => Some((ty.clone(), false)),
                Some(Target::Append { object, .. }) => {
                    Some(self.entry_now(*object).map(|entry| (entry.ty, entry.state == State::Skipped))?)
                }
                Some(Target::After(_)) | None => None,
            };
            if let Some((ty, is_skipped)) = streamed {
                let known = status.take().map_or_else(|| self.status(), Ok)?;
                let Status { types, on_demand, .. } = status.insert(known);
                if is_skipped || !types.contains(&ty) && !on_demand.contains(&ty) {
                    return Err(Error::TypeNotSelected(ty));
                }
            }
            if write.may_be_large() {
                batch.expect_large_payload()?;
            }
            let staged = write.stage(&self.driver.stager)?;
            if staged.contents.iter().any(instep_replica::Content::is_draft) {
                self.driver.ensure_writable()?;
            }
            if key.is_some() {
                keyed.push(staged);
            } else {
                batch.push(staged)?;
            }
        }
        if let Some(key) = key {
            batch.push_keyed(key, keyed)?;
        }
        Ok(batch)
    }

    /// Waits until a change is on two nodes. Fails with [`Error::Refused`] or [`Error::TimedOut`]; after a time-out
    /// the change stays queued. If it is neither queued here nor shown by its object, that is [`Error::NotFound`].
    /// Where the object's history is not here, a node is asked. Unless that has the change, it is [`Error::NotHeld`].
    pub fn wait_saved(&self, written: &Written, timeout: Duration) -> Result<()> {
        let (started, mut called_at) = (Instant::now(), None);
        loop {
            let left = timeout.saturating_sub(started.elapsed());
            let unknown = match self.wait_for_verdict(written, left) {
                Err(unknown @ Error::NotHeld(_)) => unknown,
                outcome => return outcome,
            };
            let asked = self.driver.update(|core, now| {
                let called_at = *called_at.get_or_insert(now);
                let is_asked = !core.is_offline()
                    && core.replica.ask_if_saved(self.id, written.id, written.change, called_at, now)?;
                Ok(is_asked.then(|| core.waiters.begin(Topic::Changed(written.id))))
            });
            let wait = match asked {
                Err(Error::ReadOnly) => None,
                asked => asked?,
            };
            match self.driver.finish(wait.filter(|_| !timeout.is_zero()).ok_or(unknown)?, left.min(WANTED_POLL)) {
                Ok(()) | Err(Error::TimedOut) if !left.is_zero() => {}
                outcome => return outcome.and(Err(Error::TimedOut)),
            }
        }
    }

    /// [`Space::wait_saved`], by what the device itself has.
    fn wait_for_verdict(&self, written: &Written, timeout: Duration) -> Result<()> {
        let wait = self.driver.inspect(|core, _| {
            let recorded_object = core.replica.object_of(self.id, written.change)?;
            if recorded_object.is_some_and(|object| object != written.id) {
                return Err(Error::NotFound("that change is another object's".into()));
            }
            let check_shown = || core.replica.check_shown(self.id, written.id, written.change);
            match core.replica.save_state(self.id, written.change)? {
                SaveState::Saved => Ok(None),
                SaveState::Unknown => Ok(check_shown().map(|()| None)?),
                SaveState::Refused(refusal) if recorded_object.is_some() => Err(Error::Refused(refusal)),
                // Nothing watches a discarded change, which may have been in doubt.
                SaveState::Refused(reason) => check_shown().map(|()| None).map_err(|error| match error {
                    instep_replica::Error::Erased(_) => error.into(),
                    _ => Error::Refused(reason),
                }),
                SaveState::Unsaved => {
                    self.driver.ensure_writable().map(|()| Some(core.waiters.begin(Topic::Saved(written.change))))
                }
            }
        })?;
        wait.map_or(Ok(()), |wait| self.driver.finish(wait, timeout))
    }

    /// The changes that wait to be saved, in the order of writing. `after` is the `next` of the page before.
    pub fn unsaved(&self, after: Option<u64>, limit: usize) -> Result<Page<UnsavedChange, u64>> {
        let step = |replica: &Replica, after, limit: usize| replica.unsaved(self.id, after, limit.min(LIST_STEP));
        self.read_whole(|| self.fill(after, limit, step))
    }

    /// Local changes that the cluster refused, in the order of writing. [`Space::payload`] still reads them.
    /// One that is [in doubt](RefusedChange::in_doubt) leaves the list by itself if it turns up saved.
    pub fn refused(&self, after: Option<ChangeId>, limit: usize) -> Result<Page<RefusedChange, ChangeId>> {
        self.read_whole(|| self.fill(after, limit, |replica, after, limit| replica.refused(self.id, after, limit)))
    }

    /// Offers all refused changes again, with their ids and batches as they were written. Durable on return; works
    /// offline. A batch stays refused if it is no longer whole or a payload of it is lost, and so does what follows it.
    ///
    /// Under retention, a new object that cannot be saved in the period that it was made in gets another, and so a new id.
    ///
    /// A long list moves a few megabytes at a time, and what has moved may be saved at once. So a failure after the first
    /// of those is [`Error::Unconfirmed`]. The rest stay listed, for a repeat.
    pub fn retry_refused(&self) -> Result<()> {
        self.retry(Renewal::new(self.id, wall_clock_ms()))
    }

    /// [`Space::retry_refused`], which also makes a new object of each one that this device has created and that is refused
    /// as expired. That happens if its clock was far behind, or if it was offline for longer than the type is kept.
    ///
    /// If this folder is an old copy, such an object may have been saved and have expired or been erased, and then comes
    /// back. So discard what is not wanted first.
    pub fn retry_refused_as_new(&self) -> Result<()> {
        self.retry(Renewal::of_all_expired(self.id, wall_clock_ms()))
    }

    fn retry(&self, renewal: Renewal) -> Result<()> {
        let mut has_begun = false;
        self.retry_in_slices(renewal, &mut has_begun).map_err(|error| match has_begun {
            true => Error::Unconfirmed(format!(
                "only some of the refused changes are queued again, so repeat this: {error}"
            )),
            false => error,
        })
    }

    fn retry_in_slices(&self, mut renewal: Renewal, has_begun: &mut bool) -> Result<()> {
        self.driver.ensure_writable()?;
        while self.driver.read(|replica| replica.find_misplaced(&mut renewal))? {
            if renewal.sign(&self.driver.stager)? {
                self.driver.set(Some(self.id), |replica, now| replica.renew(&mut renewal, now))?;
                *has_begun = true;
            }
        }
        let mut retry = self.driver.read(|replica| replica.begin_retry(self.id))?;
        loop {
            self.driver.wait_for_disk()?;
            self.driver.set(Some(self.id), |replica, now| replica.retry_slice(&mut retry, now))?;
            *has_begun = true;
            if retry.is_done() {
                return Ok(());
            }
        }
    }

    /// Takes a change off the refused list, and frees its payload.
    pub fn discard_refused(&self, change: ChangeId) -> Result<()> {
        self.driver.set(Some(self.id), |replica, _| replica.discard_refused(self.id, change))
    }
}
