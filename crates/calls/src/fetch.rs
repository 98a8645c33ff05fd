//! Asking the cluster about one object, for `fetch` and `pin`.
//!
//! The index lags behind the cluster by a beat or by a whole catch-up. So "no such object" and "present" are said only
//! after a read barrier. Offline, the device gives what it holds and says that it is unchecked.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use instep_model::{Heads, SpaceId, TreeId};
use instep_replica::{Barrier, Entry, Now, Object, Passage, State};

use crate::{Access, Error, Host, Result, Space, Topic, device::finish, waits::Wait};

/// An object that has changed again during a call is mostly soon present. It is waited for until the call has lasted this long.
const PRESENCE: Duration = Duration::from_secs(2);

/// What one look at the device has found.
enum Look<T> {
    Done(T),
    Waiting(Wait),
}

/// A call that asks the cluster about one object. A server can wait for it a slice at a time: each wait ends with
/// [`Error::TimedOut`] after its `slice`, and the next goes on with the same barrier.
#[derive(Clone)]
pub struct Inquiry {
    space: SpaceId,
    object: TreeId,
    /// `None` if the folder is open for reading only.
    barrier: Option<Barrier>,
    /// The object's heads when it was first seen to have passed that. A busy object may never be present.
    goal: Arc<OnceLock<Heads>>,
    /// By [`Clock::uptime`](crate::Clock::uptime).
    began: Duration,
    timeout: Duration,
}

impl Inquiry {
    /// No object has this id. It passes its barrier once the whole index has.
    pub const EVERY_OBJECT: TreeId = TreeId([0; 32]);

    /// Asks for the barrier. The `timeout` counts from now, over all slices.
    pub fn begin(space: Space<'_, impl Host>, object: TreeId, timeout: Duration) -> Result<Self> {
        Self::ask(space, object, object != Self::EVERY_OBJECT, timeout)
    }

    /// The same. Only if it `may_fetch` is the object looked up, which brings its large payloads at any pace.
    pub(crate) fn ask(
        Space { host, id: space }: Space<'_, impl Host>,
        object: TreeId,
        may_fetch: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let (began, named) = (host.uptime(), may_fetch.then_some(object));
        let barrier = match host.update(|access, now| Ok(access.replica.ask_barrier(space, named, now)?)) {
            Err(Error::ReadOnly) => None,
            asked => Some(asked?),
        };
        Ok(Self { space, object, barrier, goal: Arc::default(), began, timeout })
    }

    /// Waits until the object's heads are as recent as the call, and says whether they are. They are not if no node can
    /// be reached.
    pub async fn check(&self, host: &impl Host, slice: Duration) -> Result<bool> {
        self.wait(host, slice, |access, _| match self.is_checked(host, access)? {
            Some(is_checked) => Ok(Look::Done(is_checked)),
            None => Ok(Look::Waiting(access.waiters.begin(Topic::Changed(self.object)))),
        })
        .await
    }

    /// Waits until the index has the object, or fails once it is known not to exist.
    pub async fn find(&self, host: &impl Host, slice: Duration) -> Result<()> {
        self.wait(host, slice, |access, _| match self.entry(host, access)? {
            Some(_) => Ok(Look::Done(())),
            None => Ok(Look::Waiting(access.waiters.begin(Topic::Changed(self.object)))),
        })
        .await
    }

    /// The rest of [`Space::fetch`].
    pub async fn fetch(&self, host: &impl Host, slice: Duration) -> Result<Object> {
        let (began, space) = (host.uptime(), Space::new(host, self.space));
        self.find(host, slice).await?;
        // The content comes while the barrier is on its way.
        let must_pin = host.read(|replica| {
            let is_skipped = replica.entry(self.space, self.object)?.state == State::Skipped;
            Ok(is_skipped || replica.has_passing_pin(self.space, self.object)?)
        })?;
        if must_pin {
            space.pin(self.object).await?;
        }
        self.fetch_if_kept(host, slice.saturating_sub(host.since(began))).await
    }

    /// [`Inquiry::fetch`] of an object that the index has, without a pin. It fails once nothing else keeps the object.
    pub(crate) async fn fetch_if_kept(&self, host: &impl Host, slice: Duration) -> Result<Object> {
        let (began, space) = (host.uptime(), Space::new(host, self.space));
        // Even a present object can have payloads that wait to be sent. If it is not kept, the wait below says why.
        host.update(|access, now| Ok(access.replica.want(self.space, self.object, now)?)).ok();
        loop {
            let (is_checked, held_heads) = self.wait_held(host, slice.saturating_sub(host.since(began))).await?;
            // Reading takes several steps, so the object may have moved on, or been dropped.
            let read = space.get(self.object).await?;
            if read.entry.state == State::Present || is_checked && read.entry.held_heads == held_heads {
                return Ok(Object { unchecked: !is_checked, ..read });
            }
        }
    }

    /// Waits until the goal is held, or the object is present. Gives whether that is checked, and its held heads.
    async fn wait_held(&self, host: &impl Host, slice: Duration) -> Result<(bool, Heads)> {
        self.wait(host, slice, |access, now| {
            match self.entry(host, access)? {
                Some(Entry { state: State::Present, held_heads, .. }) => {
                    if let Some(is_checked) = self.is_checked(host, access)? {
                        return Ok(Look::Done((is_checked, held_heads)));
                    }
                }
                Some(Entry { state: State::Skipped, .. }) => {
                    return Err(Error::NotHeld("the object was unpinned or deselected while being fetched".into()));
                }
                Some(_) if self.barrier.is_none() => return Err(Error::ReadOnly),
                Some(Entry { heads, held_heads, .. }) => {
                    if self.is_checked(host, access)? == Some(true)
                        && access.replica.holds(self.space, self.object, self.goal.get_or_init(|| heads))?
                        && host.since(self.began) >= PRESENCE.min(self.timeout)
                    {
                        return Ok(Look::Done((true, held_heads)));
                    }
                    access.replica.want(self.space, self.object, now)?;
                }
                None => {}
            }
            Ok(Look::Waiting(access.waiters.begin(Topic::Changed(self.object))))
        })
        .await
    }

    /// The object's entry, or `None` while the index lacks it and may yet get it.
    fn entry(&self, host: &impl Host, access: &Access<'_>) -> Result<Option<Entry>> {
        let absent = match access.replica.entry(self.space, self.object).map_err(Error::from) {
            Ok(entry) => return Ok(Some(entry)),
            Err(absent @ (Error::NotFound(_) | Error::NotHeld(_))) => absent,
            Err(error) => return Err(error),
        };
        match self.is_checked(host, access)? {
            Some(true) => Err(absent),
            Some(false) => {
                Err(Error::NotHeld("the object is not here, and no node can be asked whether it exists".into()))
            }
            None => Ok(None),
        }
    }

    /// Whether the object has passed the barrier, or `None` while that is worth waiting for.
    fn is_checked(&self, host: &impl Host, access: &Access<'_>) -> Result<Option<bool>> {
        let Some(barrier) = self.barrier.filter(|_| !access.is_offline) else { return Ok(Some(false)) };
        Ok(match access.replica.passage(self.space, barrier, self.object)? {
            Passage::Passed => Some(true),
            Passage::OutOfReach => Some(false),
            // A link that has just gone dead must not keep an app from what it holds.
            Passage::Unanswered if self.time_left(host).is_zero() => Some(false),
            Passage::Awaited if self.timeout.is_zero() => Some(false),
            Passage::Unanswered | Passage::Awaited => None,
        })
    }

    fn time_left(&self, host: &impl Host) -> Duration {
        self.timeout.saturating_sub(host.since(self.began))
    }

    /// Looks again whenever the object or a barrier moves, and a last time when the time is up.
    async fn wait<T>(
        &self,
        host: &impl Host,
        slice: Duration,
        look: impl Fn(&mut Access<'_>, Now) -> Result<Look<T>>,
    ) -> Result<T> {
        let began = host.uptime();
        loop {
            let left = self.time_left(host).min(slice.saturating_sub(host.since(began)));
            let seen = if self.barrier.is_some() { host.update(&look) } else { host.inspect(&look) };
            let wait = match seen? {
                Look::Done(found) => return Ok(found),
                Look::Waiting(wait) => wait,
            };
            match finish(host, wait, left.min(PRESENCE)).await {
                Err(Error::TimedOut) if !left.is_zero() => {}
                Ok(()) if left.is_zero() => return Err(Error::TimedOut),
                outcome => outcome?,
            }
        }
    }
}
