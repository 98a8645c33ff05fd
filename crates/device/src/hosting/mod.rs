//! What the native driver and the browser's have in common.

mod fair_lock;
mod handle;
mod whole_reads;

use std::time::Duration;

use instep_calls::Clock;
use instep_model::SpaceId;
use instep_replica::{Commit, Now, Replica};

pub use self::fair_lock::FairLock;
pub(crate) use self::{handle::Handle, whole_reads::Gates};
use crate::{
    Result,
    background::alarm,
    driver::{Driver, block_on},
};

impl Driver {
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
}

impl Clock for Driver {
    fn uptime(&self) -> Duration {
        self.started.elapsed()
    }

    fn wall_clock_ms(&self) -> u64 {
        crate::time_of_day_ms()
    }

    fn sleep(&self, time: Duration) -> impl Future<Output = ()> {
        alarm::sleep(time)
    }
}
