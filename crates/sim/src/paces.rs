//! Setting a device's pace, and what it may then do on its link.

use instep_replica::{Pace, Result};

use crate::{Host, World};

impl World {
    /// Changes a device's pace. A faulty disk may refuse.
    pub fn set_pace(&mut self, host: impl Into<Host> + Copy, pace: Pace) -> Result<()> {
        let result = self.call(host, |replica, now| replica.set_pace(pace, now));
        self.trace(host.into(), format_args!("PACE {pace}: {result:?}"));
        result.map(drop)
    }

    /// Any machine but a running device counts as live.
    pub(crate) fn pace_of(&self, host: Host) -> Pace {
        self.try_replica(host).map_or(Pace::Live, |replica| replica.pace())
    }

    /// Has every running device go live, since the promises of progress are for that pace.
    pub(crate) fn go_live(&mut self) {
        for host in (0..self.machines.len()).map(Host) {
            if self.pace_of(host) != Pace::Live {
                self.set_pace(host, Pace::Live).expect("a sound disk takes a pace");
            }
        }
    }

    pub(crate) fn check_not_paused(&self, host: Host) {
        assert!(self.pace_of(host) != Pace::Paused, "{} uses its link although it is paused", self.name(host));
    }
}
