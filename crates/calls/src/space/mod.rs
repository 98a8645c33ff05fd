//! The calls on one space, and what the device keeps of it.

mod reading;
mod sharing;
mod syncing;
mod writing;

use std::time::Duration;

use instep_model::{SpaceId, TreeId};
use instep_replica::{Commit, Now, Object, Replica};

pub use self::sharing::Countersigned;
use crate::{
    Device, Error, Host, Inquiry, Result, Topic,
    commits::Effect,
    device::{commit, finish},
};

/// How often a `sync` looks whether it is still wanted, and a `wait_saved` whether a node can still answer.
const WANTED_POLL: Duration = Duration::from_secs(1);
/// How long a `pin` waits to hear whether an unknown object exists.
const PIN_PATIENCE: Duration = Duration::from_secs(10);

/// The calls on one of a device's spaces.
pub struct Space<'h, H> {
    pub(crate) host: &'h H,
    pub(crate) id: SpaceId,
}

impl<H> Clone for Space<'_, H> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<H> Copy for Space<'_, H> {}

impl<'h, H: Host> Space<'h, H> {
    /// The space with this `id`. Calls fail if the device has not joined it.
    pub fn new(host: &'h H, id: SpaceId) -> Self {
        Self { host, id }
    }

    /// Forgets the space, calls `on_durable`, and waits until its disk is freed.
    pub async fn leave(self, on_durable: impl FnOnce()) -> Result<()> {
        let freed = commit(self.host, Effect::Change, Some(self.id), |access, now| {
            let commit = access.replica.leave(self.id, now)?;
            access.waiters.forget_space(self.id);
            Ok((commit, access.waiters.begin(Topic::Left(self.id))))
        })
        .await?;
        on_durable();
        match finish(self.host, freed, Duration::MAX).await {
            // The space is left, and the next opening frees the rest.
            Err(Error::Closed) => Ok(()),
            outcome => outcome,
        }
    }

    /// Keeps one object of a skipped type. If the device does not know it, it first asks a node.
    pub async fn pin(self, object: TreeId) -> Result<()> {
        let pin = || self.host.set(Some(self.id), move |replica, now| replica.pin(self.id, object, true, now));
        let mut outcome = pin().await;
        if matches!(outcome, Err(Error::NotFound(_) | Error::NotHeld(_))) {
            Inquiry::begin(self, object, PIN_PATIENCE)?.find(self.host, Duration::MAX).await?;
            outcome = pin().await;
        }
        match outcome {
            // A grant to read its type may be on its way.
            Err(Error::NotPermitted(_)) => {
                match Inquiry::begin(self, Inquiry::EVERY_OBJECT, PIN_PATIENCE)?.check(self.host, Duration::MAX).await {
                    Ok(_) | Err(Error::TimedOut) => pin().await,
                    Err(error) => Err(error),
                }
            }
            outcome => outcome,
        }
    }

    /// Gets an object with all that was saved before the call. One of a skipped type is pinned, even if the call is then dropped.
    pub async fn fetch(self, object: TreeId, timeout: Duration) -> Result<Object> {
        Inquiry::begin(self, object, timeout)?.fetch(self.host, Duration::MAX).await
    }

    /// Makes a write, and waits until it is durable.
    pub(crate) async fn commit<T>(self, write: impl FnOnce(&mut Replica, Now) -> Result<(Commit, T)>) -> Result<T> {
        commit(self.host, Effect::Change, Some(self.id), |access, now| write(access.replica, now)).await
    }
}

/// Fails for a page of no items.
pub fn check_limit(limit: usize) -> Result<()> {
    if limit == 0 { Err(Error::Invalid("the limit must be at least 1".into())) } else { Ok(()) }
}
