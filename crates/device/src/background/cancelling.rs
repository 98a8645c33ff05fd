//! A call is dropped only at its next wait. Until then, this tells its long steps that the app has moved on.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
};

thread_local! {
    /// The call that this thread is polling.
    static POLLED: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// The app wants a call for as long as it keeps this.
#[derive(Default)]
pub(super) struct Interest(Arc<()>);

/// A call's view of that.
pub(super) struct Wanted(Weak<()>);

impl Interest {
    pub fn watch(&self) -> Wanted {
        Wanted(Arc::downgrade(&self.0))
    }
}

impl Wanted {
    /// Runs one step of the call.
    pub fn during<T>(&self, step: impl FnOnce() -> T) -> T {
        POLLED.set(Some(self.0.clone()));
        let outcome = step();
        POLLED.set(None);
        outcome
    }
}

/// Whether this thread runs a call of a [`Background`](super::Background) that has been cancelled.
#[doc(hidden)]
pub fn is_cancelled() -> bool {
    POLLED.with_borrow(|call| call.as_ref().is_some_and(|call| call.strong_count() == 0))
}
