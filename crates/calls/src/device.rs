//! The steps that all calls are made of: commits, long reads and waits with a time-out.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::{Pin, pin},
    task::Poll,
    time::Duration,
};

use futures_channel::oneshot;
use instep_model::{SpaceId, TreeId};
use instep_replica::{Commit, Now, Replica};

use crate::{Access, Clock, Error, Host, Result, commits::Effect, waits::Wait};

/// How long a write waits before it looks again at a disk that is behind,
pub const DISK_PAUSE: Duration = Duration::from_millis(1);
/// and how long in all.
const DISK_PATIENCE: Duration = Duration::from_secs(10);

/// The calls on a whole device. Every [`Host`] has them.
#[expect(async_fn_in_trait, reason = "whether a future can be sent to another thread depends on its host")]
pub trait Device: Host {
    /// Runs a long read, which borrows the replica for each of its steps through the function that it is given.
    fn lend<T>(&self, read: impl FnOnce(&dyn Fn(&mut dyn FnMut(&Replica))) -> instep_replica::Result<T>) -> Result<T> {
        let loan = Cell::new(Ok(()));
        let result = read(&|step| {
            loan.set(self.read(|replica| {
                step(replica);
                Ok(())
            }))
        });
        loan.into_inner().and_then(|()| Ok(result?))
    }

    /// Waits until no power cut can take back unnoticed what has just been read of some `objects`.
    async fn make_lasting(&self, space: SpaceId, objects: &[TreeId]) -> Result<()> {
        match self.read(|replica| replica.unconfirmed_write(space, objects))? {
            None => Ok(()),
            Some(_) => self.make_durable().await,
        }
    }

    /// Changes what the device keeps of a space, or a setting of its own, and waits until that is durable.
    async fn set(
        &self,
        space: Option<SpaceId>,
        change: impl FnOnce(&mut Replica, Now) -> instep_replica::Result<Commit>,
    ) -> Result<()> {
        commit(self, Effect::Change, space, |access, now| Ok((change(access.replica, now)?, ()))).await
    }

    /// Waits until all commits so far are durable.
    async fn make_durable(&self) -> Result<()> {
        commit(self, Effect::Nothing, None, |access, now| Ok((access.replica.make_durable(now), ()))).await
    }
}

impl<H: Host + ?Sized> Device for H {}

/// Makes a commit, which reads of `space` can see, and waits until it is durable.
pub(crate) async fn commit<T>(
    host: &(impl Host + ?Sized),
    effect: Effect,
    space: Option<SpaceId>,
    change: impl FnOnce(&mut Access<'_>, Now) -> Result<(Commit, T)>,
) -> Result<T> {
    let (tell, told) = oneshot::channel();
    let value = host.update_for_fsync(space, |access, now| {
        let (commit, value) = change(access, now)?;
        access.waiters.when_durable(access.replica, commit, effect, Box::new(move |outcome| drop(tell.send(outcome))));
        Ok(value)
    })?;
    told.await.unwrap_or(Err(Error::Closed))?;
    Ok(value)
}

/// Holds up a write while the disk is far behind. If that lasts, the write goes ahead: its fsync then shows whether
/// the disk is slow or hung.
pub(crate) async fn wait_for_disk(host: &impl Host) -> Result<()> {
    let began = host.uptime();
    while host.is_overflowing() && host.since(began) < DISK_PATIENCE {
        host.sleep(DISK_PAUSE).await;
        host.ensure_writable()?;
    }
    Ok(())
}

/// The outcome of `wait`, or `None` if it is still open after this `time`.
pub(crate) async fn outcome_within(host: &impl Clock, wait: &mut Wait, time: Duration) -> Option<Result<()>> {
    let mut sleep = pin!(host.sleep(time));
    poll_fn(|context| match Pin::new(&mut *wait).poll(context) {
        Poll::Ready(outcome) => Poll::Ready(Some(outcome)),
        Poll::Pending => sleep.as_mut().poll(context).map(|()| None),
    })
    .await
}

/// Waits until the topic of `wait` comes up.
pub(crate) async fn finish(host: &impl Host, mut wait: Wait, timeout: Duration) -> Result<()> {
    let outcome = outcome_within(host, &mut wait, timeout).await;
    // A device that is closing says so instead.
    outcome.unwrap_or_else(|| host.inspect(|_, _| Err(Error::TimedOut)))
}
