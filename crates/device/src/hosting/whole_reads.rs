//! Reads that span objects, and must show each of the device's own batches whole.
//!
//! The store has no snapshots, and such a read takes the lock many times. So it makes passes until one has met no local
//! change. To be sure of ending, it then holds the app's changes to that space back for a last pass.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use instep_calls::Host;
use instep_model::SpaceId;
use web_time::Instant;

use super::FairLock;
use crate::{
    Error,
    driver::{Driver, locked},
};

/// One for each space that the app has used since the device was opened.
#[derive(Default)]
pub(crate) struct Gates(Mutex<HashMap<SpaceId, Arc<Gate>>>);

impl Gates {
    pub(crate) fn of(&self, space: SpaceId) -> Arc<Gate> {
        locked(&self.0).entry(space).or_insert_with(|| Arc::new(Gate::new())).clone()
    }
}

/// What each of the app's changes to a space goes through.
pub(crate) struct Gate {
    passage: FairLock<()>,
    /// The thread whose read is holding changes back.
    holder: Mutex<Option<ThreadId>>,
    changes: AtomicU64,
}

/// No other thread gets through the gate while this lasts.
pub(crate) struct Passage<'a> {
    gate: &'a Gate,
    _turn: MutexGuard<'a, ()>,
}

struct Hold<'a>(Passage<'a>);

impl Passage<'_> {
    /// Call this under the replica's lock, and make the change before giving that up.
    #[cfg_attr(target_family = "wasm", expect(dead_code, reason = "one thread changes nothing while it reads"))]
    pub(crate) fn count_change(self) {
        self.gate.changes.fetch_add(1, SeqCst);
    }
}

impl Gate {
    fn new() -> Self {
        Self { passage: FairLock::new(()), holder: Mutex::default(), changes: AtomicU64::default() }
    }

    /// Waits until no read is holding changes back.
    pub(crate) fn enter(&self) -> Passage<'_> {
        Passage { gate: self, _turn: self.passage.lock() }
    }

    /// `None` inside a read of the same thread that holds changes back already.
    fn hold(&self) -> Option<Hold<'_>> {
        let thread = Some(thread::current().id());
        if *locked(&self.holder) == thread {
            return None;
        }
        let hold = Hold(self.enter());
        *locked(&self.holder) = thread;
        Some(hold)
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        *locked(&self.0.gate.holder) = None;
    }
}

impl Driver {
    /// The result of a `pass` during which no write, refusal or change of the selection took effect. A pass must make none.
    pub(crate) fn read_whole<T, E: From<Error>>(
        &self,
        space: SpaceId,
        mut pass: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        let gate = self.gates.of(space);
        // Refusals do not go through the gate. They end by themselves once nothing more is written to the space.
        let local_changes = || self.read(|replica| Ok(gate.changes.load(SeqCst) + replica.taken_back(space)));
        let (mut hold, mut last_took) = (None, Duration::MAX);
        loop {
            let (began, before) = (Instant::now(), local_changes()?);
            let found = pass()?;
            if local_changes()? == before {
                return Ok(found);
            }
            // A pass that reads only what has changed gets shorter, and the writers' wait with it.
            let took = began.elapsed();
            if hold.is_none() && took >= last_took / 2 {
                hold = gate.hold();
            }
            last_took = took;
        }
    }
}
