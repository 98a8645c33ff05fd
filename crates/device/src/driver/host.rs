//! The driver as the host of the calls in `instep-calls`.

use std::{
    panic,
    sync::{Arc, LazyLock, Mutex, PoisonError, atomic::Ordering::Relaxed},
    thread,
};

use instep_calls::{Access, EventLog, Host, Listener, Turns};
use instep_model::{ChangeId, SpaceId, TreeId};
use instep_replica::{Now, Replica, Stager};

use super::{Driver, Signal, locked};
use crate::{Error, Event, Observer, Result, is_cancelled};

impl Host for Driver {
    fn ensure_writable(&self) -> Result<()> {
        self.ensure_unforked()?;
        if self.read_only {
            return Err(Error::ReadOnly);
        }
        if self.shared.is_running() { Ok(()) } else { Err(Error::Closed) }
    }

    fn inspect<T>(&self, look: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.inspect_core(|core, now| look(&mut core.access(), now))
    }

    fn update<T>(&self, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.update_core(|core, now| change(&mut core.access(), now))
    }

    fn update_for_app<T>(&self, space: SpaceId, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.ensure_writable()?;
        let gate = self.gates.of(space);
        let passage = gate.enter();
        self.update(|access, now| {
            passage.count_change();
            change(access, now)
        })
    }

    fn update_for_fsync<T>(
        &self,
        space: Option<SpaceId>,
        change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>,
    ) -> Result<T> {
        self.ensure_writable()?;
        let shared = &*self.shared;
        shared.calls.fetch_add(1, Relaxed);
        let gate = space.map(|space| self.gates.of(space));
        let passage = gate.as_ref().map(|gate| gate.enter());
        let made = shared.update(|core, now| {
            // The app has moved on, and this must not land on top of what it writes next. Under the lock, nothing can come between.
            if space.is_some() && is_cancelled() {
                return Err(Error::Closed);
            }
            if let Some(passage) = passage {
                passage.count_change();
            }
            let value = change(&mut core.access(), now)?;
            let running = || shared.app_jobs.read().unwrap_or_else(PoisonError::into_inner);
            Ok((value, core.drain_but_fsync(now).map(|job| (job, running()))))
        });
        let (value, fsync) = made.inspect_err(|_| shared.signal.work.notify_one())?;
        // This thread would only sleep meanwhile, and waking others takes about as long as the fsync.
        if let Some((job, running)) = fsync {
            shared.fsync(job, running);
        }
        shared.signal.work.notify_one();
        Ok(value)
    }

    fn read_if_free(&self, read: impl FnOnce(&Replica) -> instep_replica::Result<()>) -> Result<()> {
        self.ensure_unforked()?;
        let core = self.shared.core.try_lock();
        Ok(core.as_deref().and_then(Option::as_ref).map_or(Ok(()), |core| read(&core.replica))?)
    }

    fn is_overflowing(&self) -> bool {
        self.shared.is_overflowing.load(Relaxed)
    }

    fn stager(&self) -> &Stager {
        &self.stager
    }

    fn put_turns(&self) -> &Turns {
        &self.put_turns
    }

    fn note_written(&self, _: SpaceId, changes: impl Iterator<Item = (TreeId, ChangeId)>) {
        self.moments.note_written(changes);
    }

    /// The lock is fair, so other threads get their turns anyway.
    async fn give_way(&self) {}

    fn cores(&self) -> usize {
        static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
        *CORES
    }

    /// Does each share on a thread of its own, as far as the system gives any, and the rest on this one.
    fn run_shares<S: Send, T: Send>(&self, shares: Vec<S>, work: impl Fn(S) -> T + Sync) -> Vec<T> {
        let (count, shares) = (shares.len(), Mutex::new(shares));
        let work = || Vec::from_iter(std::iter::from_fn(|| locked(&shares).pop()).map(&work));
        thread::scope(|scope| {
            let others = (1..count).map_while(|_| thread::Builder::new().spawn_scoped(scope, work).ok());
            let others = Vec::from_iter(others);
            let own = work();
            let others =
                others.into_iter().flat_map(|other| other.join().unwrap_or_else(|cause| panic::resume_unwind(cause)));
            others.chain(own).collect()
        })
    }
}

/// Those who follow the device's events: the observer, the event log and the derived files.
pub(super) struct Audience {
    pub(super) observer: Option<Observer>,
    pub(super) log: Arc<EventLog>,
    pub(super) signal: Arc<Signal>,
}

impl Listener for Audience {
    fn publish(&self, space: SpaceId, event: Event) {
        if let Some(observer) = &self.observer {
            self.signal.call_back(|| observer(space, &event));
        }
        self.log.push(space, event);
    }

    fn note_left(&self, space: SpaceId) {
        self.log.break_off(space);
    }

    fn note_erasure(&self, space: SpaceId) {
        self.signal.derivations.note_erasure(space);
    }

    fn call_back(&self, callback: &mut dyn FnMut()) {
        self.signal.call_back(callback);
    }
}

impl Drop for Audience {
    fn drop(&mut self) {
        self.log.close();
    }
}
