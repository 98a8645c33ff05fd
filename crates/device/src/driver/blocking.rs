//! Runs a call's future on the caller's thread, which needs no runtime and no thread for timers.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

thread_local! {
    /// The earliest end of the sleeps that this thread has just polled.
    static ALARM: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

#[inline]
pub(crate) fn block_on<T>(call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    // Most calls never wait, so they are spared the making of a waker.
    let mut waker = None;
    loop {
        let mut context = Context::from_waker(waker.as_ref().unwrap_or(Waker::noop()));
        if let Poll::Ready(outcome) = call.as_mut().poll(&mut context) {
            return outcome;
        }
        match (&waker, ALARM.take()) {
            (None, _) => waker = Some(Waker::from(Arc::new(Unpark(thread::current())))),
            (Some(_), Some(alarm)) => thread::park_timeout(alarm.saturating_duration_since(Instant::now())),
            (Some(_), None) => thread::park(),
        }
    }
}

/// Only [`block_on`] wakes this.
pub(super) fn sleep(time: Duration) -> impl Future<Output = ()> {
    let end = Instant::now().checked_add(time);
    poll_fn(move |_| {
        if end.is_some_and(|end| end <= Instant::now()) {
            return Poll::Ready(());
        }
        ALARM.set(ALARM.get().into_iter().chain(end).min());
        Poll::Pending
    })
}
