//! The one way to commit. Nothing else commits the store or rolls it back.
//!
//! The store has one open commit for all spaces, and [`Txn`] has what is to be told if that succeeds. There are two kinds
//! of user:
//!
//! - A call of the application gives [`Core::commit`] a closure that writes to the store, and changes memory once that has
//!   succeeded. So a call that fails has changed nothing.
//! - Syncing works on what it has just written, a slice at a time, so its memory moves with the open commit. It ends the
//!   slice with [`Core::seal`]. If anything fails, the space reads its memory again from the last commit.
//!
//! Either way the application hears of nothing before its commit.

use std::mem::take;

use instep_store::device::Store;

use super::{Core, Purpose};
use crate::{Commit, Error, Event, Result};

/// What goes with the store's open commit.
#[derive(Debug, Default)]
pub(crate) struct Txn {
    told: Vec<Event>,
    told_durably: Vec<Event>,
    is_written_at_once: bool,
    purpose: Purpose,
}

impl Txn {
    /// Has `event` told with the commit.
    pub fn tell(&mut self, event: Event) {
        self.told.push(event);
    }

    /// Has `event` told once the commit is durable.
    pub fn tell_durably(&mut self, event: Event) {
        self.told_durably.push(event);
    }

    /// Has the commit handed to the system before anybody can read it. The death of the process then cannot take it back,
    /// and one that does not fit on the disk fails at once.
    pub fn write_at_once(&mut self) {
        self.is_written_at_once = true;
    }

    /// Lets the commit draw on the reserve for this purpose too.
    pub fn set_purpose(&mut self, purpose: Purpose) {
        self.purpose = self.purpose.max(purpose);
    }
}

impl Core {
    /// Runs `writes` as one commit. If anything fails, the store is as before.
    pub fn commit<T>(&mut self, writes: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        debug_assert!(self.txn.told_durably.is_empty(), "a call has begun in the middle of a slice of syncing");
        self.room.look(self.clock.now);
        self.txn.set_purpose(Purpose::Call);
        if self.room.is_tight() {
            self.txn.write_at_once();
        }
        let result = writes(self).and_then(|value| self.seal().map(|()| value));
        if let Err(error) = &result {
            self.roll_back();
            self.note_failure(error);
        }
        result
    }

    /// [`Core::commit`], with an fsync that does not wait.
    pub fn transact<T>(&mut self, writes: impl FnOnce(&mut Self) -> Result<T>) -> Result<(Commit, T)> {
        // No node can give back what a call has set. But only a write is worth copying a busy stream for.
        self.store.make_durable_twice_soon();
        let value = self.commit(writes)?;
        Ok((self.hurry(), value))
    }

    /// [`Core::transact`] for a step that may free room, which draws as its `purpose` allows. It is written at
    /// once, so a step that does not fit never shows.
    pub fn transact_freeing(
        &mut self,
        purpose: Purpose,
        writes: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Commit> {
        // A full disk is what the step is for.
        self.check_disk().or_else(|error| if matches!(error, Error::StorageFull) { Ok(()) } else { Err(error) })?;
        self.txn.write_at_once();
        self.txn.set_purpose(purpose);
        self.transact(writes).map(|(commit, ())| commit)
    }

    /// Runs `writes` as one commit, and blocks until that is durable. Only an opening may.
    pub fn commit_blocking(&mut self, writes: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let result = writes(self).and_then(|()| Ok(self.store.commit_durably()?));
        if result.is_err() {
            self.roll_back();
        }
        result
    }

    /// Commits all that has been written, and tells what waited for that. After a failure, call [`Core::roll_back`].
    pub fn seal(&mut self) -> Result<()> {
        let commit = if take(&mut self.txn.is_written_at_once) { Store::commit_written } else { Store::commit };
        let purpose = take(&mut self.txn.purpose);
        self.room.spend(purpose, || commit(&mut self.store))?;
        self.room.note_committed(purpose, self.store.committed());
        for event in take(&mut self.txn.told) {
            self.tell(event);
        }
        for event in take(&mut self.txn.told_durably) {
            self.tell_durably(event);
        }
        Ok(())
    }

    /// Undoes the writes since the last commit. Gives the events that would have been told once it was durable.
    pub fn roll_back(&mut self) -> Vec<Event> {
        self.store.rollback();
        take(&mut self.txn).told_durably
    }

    /// Takes in why a commit has failed. A quota shows in no other way.
    pub fn note_failure(&mut self, error: &Error) {
        if matches!(error, Error::StorageFull) {
            self.room.note_refusal(self.clock.now);
        }
    }
}
