//! Runs a call's future on the caller's thread, which needs no runtime and no thread for timers.

use std::{
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Instant,
};

use crate::background::alarm;

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Waits for a call.
#[inline]
pub fn block_on<T>(call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    // Most calls never wait, so they are spared the making of a waker.
    let mut waker = None;
    loop {
        let mut context = Context::from_waker(waker.as_ref().unwrap_or(Waker::noop()));
        if let Poll::Ready(outcome) = call.as_mut().poll(&mut context) {
            return outcome;
        }
        match (&waker, alarm::take()) {
            (None, _) => waker = Some(Waker::from(Arc::new(Unpark(thread::current())))),
            (Some(_), Some(alarm)) => thread::park_timeout(alarm.saturating_duration_since(Instant::now())),
            (Some(_), None) => thread::park(),
        }
    }
}
