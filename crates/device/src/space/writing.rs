//! Writing to a space, and what becomes of the writes.

use std::time::Duration;

use instep_model::{ChangeId, TreeId};
use instep_replica::{Renewal, Replica};

use super::{LIST_STEP, Space};
use crate::{Content, Object, Page, RefusedChange, Result, UnsavedChange, Write, Written, driver::block_on};

/// # Writing
impl Space {
    /// Starts an object. Like every write, it is fsynced on return, and saved in the background.
    pub fn create(&self, ty: &str, content: Content<'_>) -> Result<Written> {
        self.write(Write::create(ty.parse()?, content))
    }

    /// [`Space::create`], safe to repeat: if `key` has already created an object of this type on this device, it gives
    /// that first change again, and writes nothing. Fails with [`Error::KeyReused`](crate::Error::KeyReused) if the payloads differ, and
    /// with [`Error::Refused`](crate::Error::Refused) while that change is on the refused list. Patches are compared as values.
    ///
    /// A folder that is restored from a copy may not know the key. It then writes a *repeat*: another change of the same
    /// object, which alters nothing.
    pub fn create_keyed(&self, ty: &str, key: &str, content: Content<'_>) -> Result<Written> {
        block_on(self.calls().create_keyed(ty.parse()?, key, content))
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

    /// Deletes an object, by writing a tombstone. Any later write to it fails with [`Error::Deleted`](crate::Error::Deleted).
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
        block_on(self.calls().batch(None, writes))
    }

    /// [`Space::batch`], safe to repeat. The last write starts an object, and has the `key` as in
    /// [`Space::create_keyed`]. A known repeat writes and lists nothing. If any write differs, it is [`Error::KeyReused`](crate::Error::KeyReused).
    #[doc(hidden)]
    pub fn batch_keyed(&self, key: &str, writes: Vec<Write<'_>>) -> Result<Vec<Written>> {
        block_on(self.calls().batch(Some(key), writes))
    }

    /// Makes a write without waiting for its fsync. Unless this fails, `on_durable` is told how that went, under the
    /// rules of an [`Observer`](crate::Observer), before the change can be reported as saved.
    pub fn submit(
        &self,
        write: Write<'_>,
        on_durable: impl FnOnce(Result<&Written>) + Send + 'static,
    ) -> Result<Written> {
        block_on(self.calls().submit(write, on_durable))
    }

    /// Waits until a change is on two nodes. Fails with [`Error::Refused`](crate::Error::Refused) or [`Error::TimedOut`](crate::Error::TimedOut); after a time-out
    /// the change stays queued. If it is neither queued here nor shown by its object, that is [`Error::NotFound`](crate::Error::NotFound).
    /// Where the object's history is not here, a node is asked. Unless that has the change, it is [`Error::NotHeld`](crate::Error::NotHeld).
    pub fn wait_saved(&self, written: &Written, timeout: Duration) -> Result<()> {
        block_on(self.calls().wait_saved(written, timeout))
    }

    /// The changes that wait to be saved, in the order of writing. `after` is the `next` of the page before.
    pub fn unsaved(&self, after: Option<u64>, limit: usize) -> Result<Page<UnsavedChange, u64>> {
        let step = |replica: &Replica, after, limit: usize| replica.unsaved(self.id, after, limit.min(LIST_STEP));
        self.read_whole(|| self.calls().fill(after, limit, step))
    }

    /// Local changes that the cluster refused, in the order of writing. [`Space::payload`] still reads them.
    /// One that is [in doubt](RefusedChange::in_doubt) leaves the list by itself if it turns up saved.
    pub fn refused(&self, after: Option<ChangeId>, limit: usize) -> Result<Page<RefusedChange, ChangeId>> {
        self.read_whole(|| {
            self.calls().fill(after, limit, |replica, after, limit| replica.refused(self.id, after, limit))
        })
    }

    /// Offers all refused changes again, with their ids and batches as they were written. Durable on return; works
    /// offline. A batch stays refused if it is no longer whole or a payload of it is lost, and so does what follows it.
    ///
    /// Under retention, a new object that cannot be saved in the period that it was made in gets another, and so a new id.
    ///
    /// A long list moves a few megabytes at a time, and what has moved may be saved at once. So a failure after the first
    /// of those is [`Error::Unconfirmed`](crate::Error::Unconfirmed). The rest stay listed, for a repeat.
    pub fn retry_refused(&self) -> Result<()> {
        block_on(self.calls().retry_refused(Renewal::new))
    }

    /// [`Space::retry_refused`], which also makes a new object of each one that this device has created and that is refused
    /// as expired. That happens if its clock was far behind, or if it was offline for longer than the type is kept.
    ///
    /// If this folder is an old copy, such an object may have been saved and have expired or been erased, and then comes
    /// back. So discard what is not wanted first.
    pub fn retry_refused_as_new(&self) -> Result<()> {
        block_on(self.calls().retry_refused(Renewal::of_all_expired))
    }

    /// Takes a change off the refused list, and frees its payload.
    pub fn discard_refused(&self, change: ChangeId) -> Result<()> {
        self.driver.set(Some(self.id), |replica, _| replica.discard_refused(self.id, change))
    }
}
