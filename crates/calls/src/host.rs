//! What the calls need of the program that runs the replica.

use std::time::Duration;

use instep_model::{ChangeId, SpaceId, TreeId};
use instep_replica::{Now, Replica, Stager};

use crate::{Result, Turns, Waiters};

/// The replica, lent to a call for one short step.
pub struct Access<'a> {
    /// The replica.
    pub replica: &'a mut Replica,
    /// The host passes each of the replica's events to these.
    pub waiters: &'a mut Waiters,
    /// Whether the host makes no connections for now.
    pub is_offline: bool,
}

/// A host's time.
pub trait Clock {
    /// The time since any fixed moment. Time-outs go by it.
    fn uptime(&self) -> Duration;

    /// The time since 1970, with which changes are dated.
    fn wall_clock_ms(&self) -> u64;

    /// Ends after this `time`, which may be as long as [`Duration::MAX`].
    fn sleep(&self, time: Duration) -> impl Future<Output = ()>;

    /// How long ago [`Clock::uptime`] gave `began`.
    fn since(&self, began: Duration) -> Duration {
        self.uptime().saturating_sub(began)
    }
}

/// Runs a replica, with its timers, links and jobs, and lends it to calls.
///
/// Once it has stopped, it drops its [`Waiters`], and each use of the replica fails with [`Error::Closed`](crate::Error::Closed).
pub trait Host: Clock {
    /// Fails if [`Host::update`] would.
    fn ensure_writable(&self) -> Result<()>;

    /// Lends the replica to a step that gives it nothing to do.
    fn inspect<T>(&self, look: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T>;

    /// Lends the replica to a step, and then does what it asks for.
    fn update<T>(&self, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T>;

    /// [`Host::update`], for a change that reads of a space can see.
    fn update_for_app<T>(&self, _: SpaceId, change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>) -> Result<T> {
        self.update(change)
    }

    /// The same, for a call that next waits for the fsync. A host that blocks may as well do that itself, before it returns.
    fn update_for_fsync<T>(
        &self,
        _: Option<SpaceId>,
        change: impl FnOnce(&mut Access<'_>, Now) -> Result<T>,
    ) -> Result<T> {
        self.update(change)
    }

    /// [`Host::inspect`], for a read.
    fn read<T>(&self, read: impl FnOnce(&Replica) -> instep_replica::Result<T>) -> Result<T> {
        self.inspect(|access, _| Ok(read(access.replica)?))
    }

    /// [`Host::read`], unless that would have to wait.
    fn read_if_free(&self, read: impl FnOnce(&Replica) -> instep_replica::Result<()>) -> Result<()> {
        self.read(read)
    }

    /// What [`Replica::is_overflowing`] says, or has said lately.
    fn is_overflowing(&self) -> bool {
        self.read(|replica| Ok(replica.is_overflowing())).unwrap_or(false)
    }

    /// The replica's [`Replica::stager`].
    fn stager(&self) -> &Stager;

    /// One line for all of the device's puts.
    fn put_turns(&self) -> &Turns;

    /// Is shown each change of a write, in the step that commits it.
    fn note_written(&self, space: SpaceId, changes: impl Iterator<Item = (TreeId, ChangeId)>);

    /// Lets others run between two slices of a long call.
    fn give_way(&self) -> impl Future<Output = ()>;

    /// How many shares [`Host::run_shares`] can do side by side.
    fn cores(&self) -> usize {
        1
    }

    /// Does each share of some computing. The results come in any order.
    fn run_shares<S: Send, T: Send>(&self, shares: Vec<S>, work: impl Fn(S) -> T + Sync) -> Vec<T> {
        shares.into_iter().map(work).collect()
    }
}
