//! Sleeping without a thread for timers. A sleep leaves its end with the thread that has polled it, which has to come back then.

use std::{cell::Cell, future::poll_fn, task::Poll, time::Duration};

use web_time::Instant;

thread_local! {
    /// The earliest end of the sleeps that this thread has just polled.
    static ALARM: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) fn sleep(time: Duration) -> impl Future<Output = ()> {
    let end = Instant::now().checked_add(time);
    poll_fn(move |_| {
        if end.is_some_and(|end| end <= Instant::now()) {
            return Poll::Ready(());
        }
        ALARM.set(ALARM.get().into_iter().chain(end).min());
        Poll::Pending
    })
}

/// When the future that has just been polled wants to be polled again.
pub(crate) fn take() -> Option<Instant> {
    ALARM.take()
}
