//! Calls for a language that must not be blocked. Each is a future that any executor can poll, and that dropping cancels.
//!
//! A call's own future is made, polled and dropped elsewhere, so it need not be `Send`. In a browser that is the worker's one thread.

pub(crate) mod alarm;
mod cancelling;
pub(crate) mod tasks;
#[cfg(not(target_family = "wasm"))]
mod threads;

use std::{
    future::poll_fn,
    io, mem,
    pin::pin,
    sync::{Arc, PoisonError, RwLock, RwLockReadGuard},
    task::Poll,
};

use futures_channel::oneshot;

pub use self::cancelling::is_cancelled;
#[cfg(not(target_family = "wasm"))]
pub(crate) use self::threads::{Threads as Runner, run_apart};
use self::{cancelling::Interest, tasks::Start};
#[cfg(target_family = "wasm")]
pub(crate) use crate::driver::{Runner, run_apart};
use crate::{Error, Result};

/// Where such calls run. It has threads only while it has calls.
#[doc(hidden)]
#[derive(Clone)]
pub struct Background {
    runner: Runner,
    /// Read while a caller is being woken.
    is_silent: Arc<RwLock<bool>>,
}

impl Background {
    pub fn new() -> Result<Self> {
        Ok(Self { runner: Runner::new()?, is_silent: Arc::default() })
    }

    /// From its return on no caller is woken, so that its language can shut down. Open calls never end, and further ones fail.
    pub fn fall_silent(&self) {
        *self.is_silent.write().unwrap_or_else(PoisonError::into_inner) = true;
    }

    /// Starts a call that may compute or use the disk for long, and waits only briefly. Dozens run side by side.
    pub fn work<T, F, M>(&self, make: M) -> impl Future<Output = Result<T>> + Send + use<T, F, M>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + 'static,
        M: FnOnce() -> F + Send + 'static,
    {
        let (start, outcome) = prepare(make, self.is_silent.clone());
        self.runner.work(start);
        outcome
    }

    /// Starts a call that may wait for ever, in steps that are short. Any number share one thread.
    pub fn wait<T, F, M>(&self, make: M) -> impl Future<Output = Result<T>> + Send + use<T, F, M>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + 'static,
        M: FnOnce() -> F + Send + 'static,
    {
        let (start, outcome) = prepare(make, self.is_silent.clone());
        self.runner.wait(start);
        outcome
    }
}

fn prepare<T: Send + 'static, F: Future<Output = Result<T>> + 'static>(
    make: impl FnOnce() -> F + Send + 'static,
    is_silent: Arc<RwLock<bool>>,
) -> (Start, impl Future<Output = Result<T>> + Send) {
    let (mut tell, mut told) = oneshot::channel();
    let (interest, is_too_late) = (Interest::default(), *read(&is_silent));
    if is_too_late {
        told.close();
    }
    let wanted = interest.watch();
    let run = async move || {
        let mut call = pin!(async { make().await });
        let outcome = poll_fn(|context| match tell.poll_canceled(context) {
            Poll::Ready(()) => Poll::Ready(None),
            Poll::Pending => wanted.during(|| call.as_mut().poll(context)).map(Some),
        });
        if let Some(outcome) = outcome.await {
            let is_silent = read(&is_silent);
            // Dropping it would wake the caller too.
            if *is_silent { mem::forget(tell) } else { drop(tell.send(outcome)) }
        }
    };
    let lost = |_| Err(Error::Io(io::Error::other("the call ended with an internal error")));
    let outcome = async move {
        let _interest = interest;
        if is_too_late { Err(Error::Closed) } else { told.await.unwrap_or_else(lost) }
    };
    (Box::new(|| Box::pin(run())), outcome)
}

fn read(flag: &RwLock<bool>) -> RwLockReadGuard<'_, bool> {
    flag.read().unwrap_or_else(PoisonError::into_inner)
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
