//! What the saving and the serving thread share.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use instep_disk::Job;
use instep_node::{LAZY_TICK, Saver};
use instep_wire::Now;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::inbox::{Inbox, Lane};
use crate::metrics::Timings;
use crate::{saving, serving};

/// How long a thread stays with one thing while others may be waiting. A save takes three turns on each of two nodes, so
/// this bounds what visits can add to it.
pub(crate) const SLICE: Duration = Duration::from_micros(500);

/// How long a thread stays with devices once the other has `held_up` their inputs. On a starved machine that takes tens of
/// milliseconds each time, and a plain [`SLICE`] would leave devices a hundredth of the thread.
pub(crate) fn slice_after(held_up: Duration) -> Duration {
    (held_up / 4).clamp(SLICE, 20 * SLICE)
}

/// The zero of a node's clock: the last [`LAZY_TICK`] by the time of day. Nodes whose clocks agree then tick together, which only
/// saves them work.
pub(crate) fn last_tick() -> Instant {
    let (now, since_epoch) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    now.checked_sub(Duration::from_nanos((since_epoch.as_nanos() % LAZY_TICK.as_nanos()) as u64)).unwrap_or(now)
}

#[derive(Clone)]
pub(crate) struct Threads {
    /// Held for a turn of the saver, or a visit of the feed. The lock is fair, so neither can keep the other out.
    pub(crate) saver: Arc<Mutex<Saver>>,
    pub(crate) saving: Inbox<saving::Input>,
    pub(crate) serving: Inbox<serving::Input>,
    pub(crate) started: Instant,
    /// Where jobs run.
    pub(crate) runtime: Handle,
    pub(crate) timings: Timings,
}

impl Threads {
    pub(crate) fn now(&self) -> Now {
        self.started.elapsed()
    }

    /// Runs `job` on another thread, and then `done`.
    pub(crate) fn start(&self, job: Job, done: fn(&Self)) {
        let threads = self.clone();
        self.runtime.spawn_blocking(move || {
            let (label, began) = (job.label(), Instant::now());
            threads.guard(|| job.run());
            threads.timings.job(label, began.elapsed());
            done(&threads);
        });
    }

    /// Stops the node if `work` panics.
    pub(crate) fn guard(&self, work: impl FnOnce()) {
        if catch_unwind(AssertUnwindSafe(work)).is_err() {
            self.saving.post(Lane::Peers, saving::Input::Panicked);
        }
    }
}
