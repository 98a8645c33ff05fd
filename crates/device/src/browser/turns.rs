//! How the worker's one thread is shared between the app's calls and the replica.

use std::{
    cell::RefCell,
    io,
    pin::pin,
    sync::{Arc, LazyLock, OnceLock, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use web_time::Instant;

use super::{Driver, locked};
use crate::background::tasks::{Inbox, Start, Tasks};

/// After this long a turn ends, so that messages get in.
const TURN: Duration = Duration::from_millis(8);

/// A worker opens one device.
pub(super) static DRIVER: OnceLock<Weak<Driver>> = OnceLock::new();
static INBOX: LazyLock<Arc<Inbox>> = LazyLock::new(Arc::default);

thread_local! {
    static TASKS: RefCell<Tasks> = RefCell::new(Tasks::new(INBOX.clone()));
}

/// Lets each call go on that can, and says how soon one is due again.
pub fn poll_calls() -> Duration {
    let alarm = TASKS.with_borrow_mut(Tasks::poll);
    let pause = alarm.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
    if locked(&INBOX.news).is_empty() { pause } else { Duration::ZERO }
}

/// Works for a few milliseconds at most, unless one step takes longer. Says how soon to come back.
pub fn turn() -> Duration {
    let began = Instant::now();
    loop {
        let (before, step) = (poll_calls(), step());
        let has_news = !locked(&INBOX.news).is_empty();
        let pause = if has_news { Duration::ZERO } else { before.min(step) };
        if !pause.is_zero() || began.elapsed() >= TURN {
            return pause;
        }
    }
}

fn step() -> Duration {
    let driver = DRIVER.get().and_then(Weak::upgrade);
    driver.and_then(|driver| Some(locked(&driver.core).as_mut()?.step())).unwrap_or(Duration::MAX)
}

/// Runs a call that waits for nothing but the disk.
pub fn block_on<T>(call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    loop {
        if let Poll::Ready(outcome) = call.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return outcome;
        }
        step();
    }
}

#[derive(Clone)]
pub(crate) struct Runner;

impl Runner {
    pub fn new() -> io::Result<Self> {
        Ok(Self)
    }

    pub fn work(&self, start: Start) {
        self.wait(start);
    }

    pub fn wait(&self, start: Start) {
        locked(&INBOX.news).started.push(start);
    }
}

/// Runs the device's own work to its end, beside the calls.
pub(crate) fn run_apart<F: Future<Output = ()> + 'static>(
    _name: &str,
    make: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    Runner.wait(Box::new(|| Box::pin(make())));
    Ok(())
}
