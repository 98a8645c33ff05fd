//! Calls for a language that must not be blocked. Each is a future that any executor can poll, and that dropping cancels.
//!
//! A call's own future is made, polled and dropped elsewhere, so it need not be `Send`. In a browser that is the worker's one thread.

pub(crate) mod alarm;
pub(crate) mod tasks;
#[cfg(not(target_family = "wasm"))]
mod threads;

use std::{future::poll_fn, io, pin::pin, task::Poll};

use futures_channel::oneshot;

use self::tasks::Start;
#[cfg(not(target_family = "wasm"))]
pub(crate) use self::threads::{Threads as Runner, run_apart};
#[cfg(target_family = "wasm")]
pub(crate) use crate::driver::{Runner, run_apart};
use crate::{Error, Result};

/// Where such calls run. It has threads only while it has calls.
#[doc(hidden)]
#[derive(Clone)]
pub struct Background(Runner);

impl Background {
    pub fn new() -> Result<Self> {
        Ok(Self(Runner::new()?))
    }

    /// Starts a call that may compute or use the disk for long, and waits only briefly. Dozens run side by side.
    pub fn work<T, F, M>(&self, make: M) -> impl Future<Output = Result<T>> + Send + use<T, F, M>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + 'static,
        M: FnOnce() -> F + Send + 'static,
    {
        let (start, outcome) = prepare(make);
        self.0.work(start);
        outcome
    }

    /// Starts a call that may wait for ever, in steps that are short. Any number share one thread.
    pub fn wait<T, F, M>(&self, make: M) -> impl Future<Output = Result<T>> + Send + use<T, F, M>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + 'static,
        M: FnOnce() -> F + Send + 'static,
    {
        let (start, outcome) = prepare(make);
        self.0.wait(start);
        outcome
    }
}

fn prepare<T: Send + 'static, F: Future<Output = Result<T>> + 'static>(
    make: impl FnOnce() -> F + Send + 'static,
) -> (Start, impl Future<Output = Result<T>> + Send) {
    let (mut tell, told) = oneshot::channel();
    let run = async move || {
        let mut call = pin!(async { make().await });
        let outcome = poll_fn(|context| match tell.poll_canceled(context) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => call.as_mut().poll(context).map(Some),
        });
        if let Some(outcome) = outcome.await {
            let _ = tell.send(outcome);
        }
    };
    let lost = |_| Err(Error::Io(io::Error::other("the call ended with an internal error")));
    (Box::new(|| Box::pin(run())), async move { told.await.unwrap_or_else(lost) })
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;
    use crate::block_on;

    #[test]
    fn endless_waits_hold_up_no_other_call_and_end_when_they_are_dropped() {
        let (background, (held, released)) = (Background::new().unwrap(), mpsc::channel::<()>());
        let for_ever = |held| {
            async move || {
                let _held = held;
                alarm::sleep(Duration::MAX).await;
                Ok(())
            }
        };
        let waits = Vec::from_iter((0..1000).map(|_| background.wait(for_ever(held.clone()))));
        let work = background.work(for_ever(held));
        let briefly = async || {
            alarm::sleep(Duration::from_millis(2)).await;
            Ok(7)
        };
        assert_eq!(block_on(background.wait(briefly)).unwrap(), 7);
        assert_eq!(block_on(background.work(briefly)).unwrap(), 7);
        assert!(block_on(background.wait(async || -> Result<()> { panic!("planted") })).is_err());
        assert_eq!(released.try_recv(), Err(mpsc::TryRecvError::Empty));
        drop((waits, work));
        assert!(released.recv().is_err());
    }
}
