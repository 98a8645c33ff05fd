//! Time that passes while the process runs. The system's clock goes on under Ctrl-Z, in a frozen container and in a paused
//! machine, so a command that went by it would blame the cluster for its own sleep.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

const TICK: Duration = Duration::from_millis(200);
/// A process that has not ticked for this long was asleep.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// The one that a thread is ticking. That thread ends with the last stopwatch.
static TICKING: Mutex<Option<Arc<Mutex<Sleep>>>> = Mutex::new(None);

#[derive(Debug)]
struct Sleep {
    awake_at: Instant,
    total: Duration,
}

impl Sleep {
    fn note_awake(&mut self, now: Instant) -> Duration {
        let gap = now.saturating_duration_since(self.awake_at);
        if gap > LONGEST_GAP {
            self.total += gap;
        }
        self.awake_at = now;
        self.total
    }
}

/// Measures time, and leaves out that in which the process was suspended.
#[derive(Debug, Clone)]
pub struct Stopwatch {
    /// `None` if the system has refused a thread, so that all time counts.
    sleep: Option<Arc<Mutex<Sleep>>>,
    started: Instant,
    slept_before: Duration,
}

impl Stopwatch {
    /// One that shows zero now.
    pub fn start() -> Self {
        let mut stopwatch = Self { sleep: ticking(), started: Instant::now(), slept_before: Duration::ZERO };
        stopwatch.slept_before = stopwatch.slept();
        stopwatch
    }

    /// How long the process has run since the start.
    pub fn elapsed(&self) -> Duration {
        // In this order, a sleep between the two readings is not taken for time awake.
        let passed = self.started.elapsed();
        passed.saturating_sub(self.slept())
    }

    /// Whether the process has been suspended since the start.
    pub fn has_slept(&self) -> bool {
        !self.slept().is_zero()
    }

    fn slept(&self) -> Duration {
        let total = self.sleep.as_ref().map_or(Duration::ZERO, |sleep| locked(sleep).note_awake(Instant::now()));
        total - self.slept_before
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn ticking() -> Option<Arc<Mutex<Sleep>>> {
    let mut ticking = locked(&TICKING);
    if ticking.is_none() {
        thread::Builder::new().name("instep-awake".into()).spawn(tick).ok()?;
        *ticking = Some(Arc::new(Mutex::new(Sleep { awake_at: Instant::now(), total: Duration::ZERO })));
    }
    ticking.clone()
}

fn tick() {
    loop {
        thread::sleep(TICK);
        let mut ticking = locked(&TICKING);
        ticking.take_if(|sleep| Arc::strong_count(sleep) == 1);
        let Some(sleep) = &*ticking else { return };
        locked(sleep).note_awake(Instant::now());
    }
}

#[test]
fn only_a_gap_between_ticks_counts_as_sleep() {
    let start = Instant::now();
    let mut sleep = Sleep { awake_at: start, total: Duration::ZERO };
    let totals = [200, 1100, 34_100, 34_300].map(|ms| sleep.note_awake(start + Duration::from_millis(ms)).as_secs());
    assert_eq!(totals, [0, 0, 33, 33]);
}
