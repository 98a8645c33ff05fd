//! The replica's time, which goes on while the machine sleeps.
//!
//! `Instant` stands still meanwhile. The clock that counts from the boot does not, and where the system has none, or a
//! virtual machine was paused, the wall clock shows the gap. Setting that clock forward costs a reconnection at most.

use std::time::Duration;

use instep_replica::Now;
use web_time::{Instant, SystemTime};

/// A shorter gap is taken for a correction of the wall clock.
const SHORTEST_SLEEP: Duration = Duration::from_millis(500);
/// No timer is longer, and the wall clock can jump by decades.
const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Clock {
    opened: Instant,
    slept: Duration,
    last: Reading,
}

struct Reading {
    /// Just before the others were read.
    awake: Instant,
    /// The time since the boot, and since 1970.
    elapsed: [Duration; 2],
}

impl Reading {
    fn take() -> Self {
        let awake = Instant::now();
        Self { awake, elapsed: [since_boot(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()] }
    }
}

impl Clock {
    pub(crate) fn start() -> Self {
        let last = Reading::take();
        Self { opened: last.awake, slept: Duration::ZERO, last }
    }

    /// The time since the start, and whether the machine has slept since the last call.
    pub(crate) fn read(&mut self) -> (Now, bool) {
        let before = std::mem::replace(&mut self.last, Reading::take());
        let passed = self.last.elapsed.iter().zip(before.elapsed).map(|(now, then)| now.saturating_sub(then)).max();
        // Measured around both readings, so that a thread that is held up within one does not seem to have slept.
        let asleep = passed.unwrap_or_default().saturating_sub(before.awake.elapsed());
        let has_slept = asleep >= SHORTEST_SLEEP;
        if has_slept {
            self.slept += asleep.min(LONGEST_SLEEP);
        }
        (self.last.awake - self.opened + self.slept, has_slept)
    }

    /// Leaves the clocks as a sleep would.
    #[cfg(test)]
    pub(crate) fn sleep(&mut self, time: Duration) {
        self.last.elapsed = self.last.elapsed.map(|elapsed| elapsed.saturating_sub(time));
    }
}

#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
fn since_boot() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    // Apple's monotonic clock counts sleep, and is not the one behind `Instant`.
    #[cfg(target_vendor = "apple")]
    let clock = ClockId::Monotonic;
    #[cfg(not(target_vendor = "apple"))]
    let clock = ClockId::Boottime;
    clock_gettime(clock).try_into().unwrap_or_default()
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
fn since_boot() -> Duration {
    Duration::ZERO
}

#[test]
fn a_device_that_has_slept_is_not_in_step_until_it_has_a_new_link() {
    use crate::{Device, Event, Role, Selection};

    const WAIT: Duration = Duration::from_secs(30);
    let (cluster, folder) = (instep_server::testing::TestCluster::start(3), tempfile::tempdir().unwrap());
    let north = cluster.create_space("north");
    cluster.grant(north, &[Device::init(&folder, cluster.folder().cluster_file()).unwrap()], Role::Reader);
    let device = Device::open(&folder).unwrap();
    let space = device.join(north, Selection::All).unwrap();
    let mut cursor = space.event_cursor();
    while !space.status().unwrap().in_step {
        cursor = space.events(cursor, WAIT).unwrap().last().expect("it gets in step").0;
    }

    let cursor = space.event_cursor();
    device
        .driver
        .inspect_core(|core, _| {
            core.clock.sleep(Duration::from_secs(20));
            Ok(())
        })
        .unwrap();
    space.status().unwrap();
    let told: Vec<_> = space.events(cursor, Duration::ZERO).unwrap().into_iter().map(|(_, event)| event).collect();
    assert!(told.contains(&Event::InStep { in_step: false }), "{told:?}");
    assert!(told.contains(&Event::Connected { connected: false }), "{told:?}");
    space.sync(WAIT).unwrap();
}
