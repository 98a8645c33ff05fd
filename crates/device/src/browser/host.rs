//! The browser's driver as the host of the calls in `instep-calls`.

use std::{
    future::poll_fn,
    sync::{Arc, Mutex},
    task::Poll,
};

use instep_calls::{Access, EventLog, Host, Listener, Turns};
use instep_model::{ChangeId, SpaceId, TreeId};
use instep_replica::{Now, Stager};

use super::Driver;
use crate::{Error, Event, Result, derived::Derivations};

impl Host for Driver {
    fn ensure_writable(&self) -> Result<()> {
        // It is locked only by the step that is asking, which has the core.
        let is_stopped = Mutex::try_lock(&self.core).is_ok_and(|core| core.is_none());
        if is_stopped { Err(Error::Closed) } else { Ok(()) }
    }

    fn inspect<T>(&self, look: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.inspect_core(|core, now| look(&mut core.access(), now))
    }

    /// No read is running meanwhile, so the change need not pass the gate of whole reads.
    fn update<T>(&self, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.update_core(|core, now| change(&mut core.access(), now))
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

    fn give_way(&self) -> impl Future<Output = ()> {
        let mut has_waited = false;
        poll_fn(move |context| {
            if std::mem::replace(&mut has_waited, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }
}

/// Those who follow the device's events: the event log and the derived files.
pub(super) struct Audience(pub Arc<EventLog>, pub Arc<Derivations>);

impl Listener for Audience {
    fn publish(&self, space: SpaceId, event: Event) {
        self.0.push(space, event);
    }

    fn note_left(&self, space: SpaceId) {
        self.0.break_off(space);
    }

    fn note_erasure(&self, space: SpaceId) {
        self.1.note_erasure(space);
    }

    fn call_back(&self, callback: &mut dyn FnMut()) {
        callback();
    }
}

impl Drop for Audience {
    fn drop(&mut self) {
        self.0.close();
    }
}
