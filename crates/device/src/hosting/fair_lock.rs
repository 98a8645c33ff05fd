//! A lock that a busy thread cannot take back ahead of one that is waiting.
//!
//! It is made of the system's own. Locks that keep their waiters in a table for the whole process, as `parking_lot`'s do,
//! crash a fork that opens a device: the table still lists the parent's threads.

use std::sync::{Mutex, MutexGuard, TryLockError};

use instep_calls::locked;

fn try_locked<T>(mutex: &Mutex<T>) -> Option<MutexGuard<'_, T>> {
    match mutex.try_lock() {
        Ok(guard) => Some(guard),
        Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
        Err(TryLockError::WouldBlock) => None,
    }
}

/// A value behind such a lock.
#[derive(Default)]
pub struct FairLock<T> {
    /// Held by the thread that is next, while it waits.
    turnstile: Mutex<()>,
    value: Mutex<T>,
}

impl<T> FairLock<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { turnstile: Mutex::new(()), value: Mutex::new(value) }
    }

    /// Waits for its turn.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let _next = locked(&self.turnstile);
        locked(&self.value)
    }

    /// `None` if it is held, or another thread is next.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        let _next = try_locked(&self.turnstile)?;
        try_locked(&self.value)
    }
}
