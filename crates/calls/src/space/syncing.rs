//! Waiting for the cluster: for a whole space, or for one write.

use std::time::Duration;

use instep_replica::{SaveState, SyncToken};

use super::{Space, WANTED_POLL};
use crate::{
    Error, Host, Result, SyncId, Topic, Written,
    device::{finish, outcome_within},
    waits::Wait,
};

/// A sync that a call watches. The replica receives nothing past its end until this is dropped.
struct Watch<'h, H: Host> {
    space: Space<'h, H>,
    token: SyncToken,
    /// If the call goes away without one, the sync is cancelled.
    has_answer: bool,
}

impl<H: Host> Drop for Watch<'_, H> {
    fn drop(&mut self) {
        // This fails only once the device is closed or has left the space.
        let _ = self.space.host.update(|access, now| {
            if !self.has_answer {
                access.replica.cancel_sync(self.space.id, self.token);
            }
            Ok(access.replica.watch_sync(self.space.id, self.token, false, now)?)
        });
    }
}

impl<H: Host> Space<'_, H> {
    /// Waits until the device has all that was saved before the call, and its own earlier writes are saved or refused.
    pub async fn sync(self, timeout: Duration) -> Result<()> {
        self.sync_and_look(timeout, || true, || Ok(())).await
    }

    /// [`Space::sync`], which times out soon after `is_wanted` turns false. Nothing more is received until `look` has returned.
    pub async fn sync_and_look<T>(
        self,
        timeout: Duration,
        is_wanted: impl Fn() -> bool,
        look: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let started = self.host.uptime();
        let (token, wait) = self.host.update(|access, now| {
            let token = access.replica.sync(self.id, now)?;
            access.replica.watch_sync(self.id, token, true, now)?;
            Ok((token, access.waiters.begin(Topic::Synced(self.id, SyncId(token.0)))))
        })?;
        let mut watch = Watch { space: self, token, has_answer: false };
        let time_left = || timeout.checked_sub(self.host.since(started)).filter(|_| is_wanted());
        let outcome = self.finish_while(wait, time_left).await.and_then(|()| look());
        watch.has_answer = !matches!(outcome, Err(Error::TimedOut));
        outcome
    }

    async fn finish_while(self, mut wait: Wait, time_left: impl Fn() -> Option<Duration>) -> Result<()> {
        while let Some(left) = time_left() {
            if let Some(outcome) = outcome_within(self.host, &mut wait, left.min(WANTED_POLL)).await {
                return outcome;
            }
        }
        finish(self.host, wait, Duration::ZERO).await
    }

    /// Waits until a change is on two nodes. Where the object's history is not here, a node is asked.
    pub async fn wait_saved(self, written: &Written, timeout: Duration) -> Result<()> {
        let (started, mut called_at) = (self.host.uptime(), None);
        loop {
            let left = timeout.saturating_sub(self.host.since(started));
            let unknown = match self.wait_for_verdict(written, left).await {
                Err(unknown @ Error::NotHeld(_)) => unknown,
                outcome => return outcome,
            };
            let asked = self.host.update(|access, now| {
                let called_at = *called_at.get_or_insert(now);
                let is_asked = !access.is_offline
                    && access.replica.ask_if_saved(self.id, written.id, written.change, called_at, now)?;
                Ok(is_asked.then(|| access.waiters.begin(Topic::Changed(written.id))))
            });
            let wait = match asked {
                Err(Error::ReadOnly) => None,
                asked => asked?,
            };
            let wait = wait.filter(|_| !timeout.is_zero()).ok_or(unknown)?;
            match finish(self.host, wait, left.min(WANTED_POLL)).await {
                Ok(()) | Err(Error::TimedOut) if !left.is_zero() => {}
                outcome => return outcome.and(Err(Error::TimedOut)),
            }
        }
    }

    /// [`Space::wait_saved`], by what the device itself has.
    async fn wait_for_verdict(self, written: &Written, timeout: Duration) -> Result<()> {
        let wait = self.host.inspect(|access, _| {
            let recorded_object = access.replica.object_of(self.id, written.change)?;
            if recorded_object.is_some_and(|object| object != written.id) {
                return Err(Error::NotFound("that change is another object's".into()));
            }
            let check_shown = || access.replica.check_shown(self.id, written.id, written.change);
            match access.replica.save_state(self.id, written.change)? {
                SaveState::Saved => Ok(None),
                SaveState::Unknown => Ok(check_shown().map(|()| None)?),
                SaveState::Refused(refusal) if recorded_object.is_some() => Err(Error::Refused(refusal)),
                // Nothing watches a discarded change, which may have been in doubt.
                SaveState::Refused(reason) => check_shown().map(|()| None).map_err(|error| match error {
                    instep_replica::Error::Erased(_) => error.into(),
                    _ => Error::Refused(reason),
                }),
                SaveState::Unsaved => {
                    self.host.ensure_writable().map(|()| Some(access.waiters.begin(Topic::Saved(written.change))))
                }
            }
        })?;
        match wait {
            Some(wait) => finish(self.host, wait, timeout).await,
            None => Ok(()),
        }
    }
}
