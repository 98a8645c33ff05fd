//! Runs a [`Replica`] on the one thread of a browser's worker. It stands in for the native driver.
//!
//! JavaScript calls [`turn`] whenever something has happened or is due. A turn polls the app's calls, and does the replica's
//! jobs and a slice of its work. A call that blocks may wait only for the disk, since nothing else arrives meanwhile.

mod core;
mod device;
#[path = "../driver/fair_lock.rs"]
pub(crate) mod fair_lock;
#[path = "../driver/handle.rs"]
mod handle;
mod host;
mod links;
mod turns;
#[path = "../driver/whole_reads.rs"]
mod whole_reads;

use std::sync::{Arc, Mutex};

pub(crate) use instep_calls::locked;
use instep_calls::{EventLog, Turns};
use instep_model::SpaceId;
use instep_replica::{Commit, Now, Replica, Stager};
use web_time::Instant;

use self::core::Core;
pub use self::{
    device::Device,
    links::{Heard, Sockets},
    turns::{block_on, poll_calls, turn},
};
pub(crate) use self::{
    handle::Handle,
    turns::{Runner, run_apart},
};
use crate::{Error, Result, derived::Derivations, moments::Moments};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    Cleanly,
    Abruptly,
}

/// What an app's `Device` and `Space`s share, through [`Handle`]s.
pub(crate) struct Driver {
    /// `None` once stopped.
    core: Mutex<Option<Core>>,
    gates: whole_reads::Gates,
    started: Instant,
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

    /// Changes what the device keeps of a space, or a setting of its own, and waits until that is durable.
    pub(crate) fn set(
        &self,
        space: Option<SpaceId>,
        change: impl FnOnce(&mut Replica, Now) -> instep_replica::Result<Commit>,
    ) -> Result<()> {
        block_on(instep_calls::Device::set(self, space, change))
    }

    /// Waits until all commits so far are durable.
    pub(crate) fn make_durable(&self) -> Result<()> {
        block_on(instep_calls::Device::make_durable(self))
    }

    pub(crate) fn stop(&self, how: Stop) -> Result<()> {
        self.derivations.close();
        let core = locked(&self.core).take();
        core.map_or(Ok(()), |core| core.stop(how))
    }
}
