//! Runs a [`Replica`](instep_replica::Replica) on the one thread of a browser's worker. It stands in for the native driver.
//!
//! JavaScript calls [`turn`] whenever something has happened or is due. A turn polls the app's calls, and does the replica's
//! jobs and a slice of its work. A call that blocks may wait only for the disk, since nothing else arrives meanwhile.

mod core;
mod device;
mod host;
mod links;
mod turns;

use std::sync::{Arc, Mutex};

pub(crate) use instep_calls::locked;
use instep_calls::{EventLog, Turns};
use instep_replica::{Now, Stager};
use web_time::Instant;

use self::core::Core;
pub(crate) use self::turns::{Runner, run_apart};
pub use self::{
    device::Device,
    links::{Heard, Sockets},
    turns::{block_on, poll_calls, turn},
};
use crate::{Error, Result, derived::Derivations, hosting::Gates, moments::Moments};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    Cleanly,
    Abruptly,
}

/// What an app's `Device` and `Space`s share, through [`Handle`](crate::hosting::Handle)s.
pub(crate) struct Driver {
    /// `None` once stopped.
    core: Mutex<Option<Core>>,
    pub(crate) gates: Gates,
    pub(crate) started: Instant,
    stager: Stager,
    put_turns: Turns,
    pub(crate) moments: Moments,
    pub(crate) events: Arc<EventLog>,
    pub(crate) derivations: Arc<Derivations>,
}

impl Driver {
    pub(crate) fn ensure_unforked(&self) -> Result<()> {
        Ok(())
    }

    /// Uses the core without giving the replica anything to do.
    pub(crate) fn inspect_core<T>(&self, look: impl FnOnce(&mut Core, Now) -> Result<T>) -> Result<T> {
        let mut core = locked(&self.core);
        let core = core.as_mut().ok_or(Error::Closed)?;
        let now = core.now();
        look(core, now)
    }

    /// Changes the core. The jobs that come of that wait for the next turn, so that calls share an fsync.
    pub(crate) fn update_core<T>(&self, change: impl FnOnce(&mut Core, Now) -> Result<T>) -> Result<T> {
        self.inspect_core(|core, now| {
            let result = change(core, now);
            core.drain(now);
            result
        })
    }

    pub(crate) fn stop(&self, how: Stop) -> Result<()> {
        self.derivations.close();
        let core = locked(&self.core).take();
        core.map_or(Ok(()), |core| core.stop(how))
    }
}
