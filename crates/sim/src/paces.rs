//! Setting a device's pace, and what it may then do on its link.

use instep_replica::{Pace, Problem, Result, SaveState};

use crate::{Host, Tablet, World};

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

    /// Whether a tablet is paused, or thrifty with a large payload in its outbox, behind which other writes may wait.
    pub(crate) fn is_held_by_its_pace(&self, tablet: Tablet) -> bool {
        // A verdict that was sent can be lost with its connection.
        let is_unsaved = |id| matches!(self.replica(tablet).save_state(tablet.space, id), Ok(SaveState::Unsaved));
        let mut large = self.record.changes.iter().filter(|(_, it)| it.author == tablet && it.is_large());
        match self.pace_of(tablet.host) {
            Pace::Live => false,
            Pace::Thrifty => large.any(|(id, it)| it.awaits_verdict() || is_unsaved(*id)),
            Pace::Paused => true,
        }
    }

    /// Whether a thrifty tablet says that a large payload waits, and its space does have one. It need not get in step then.
    pub(crate) fn holds_a_payload_back(&self, tablet: Tablet) -> bool {
        let problem = || self.replica(tablet).status(tablet.space, self.clock(tablet)).ok()?.problem;
        self.pace_of(tablet.host) == Pace::Thrifty
            && problem() == Some(Problem::Thrifty)
            && self.record.changes.values().any(|it| it.author.space == tablet.space && it.is_large())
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
