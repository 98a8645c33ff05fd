//! How long a space stays where a `sync` has ended.
//!
//! Batches are whole there, and whatever is applied next may be a part of one. So the inbox is held for those who look at
//! that state or close the device on it.

use std::{collections::BTreeSet, time::Duration};

use instep_wire::Now;

use crate::{SyncToken, clock::Clock};

/// An app does not say what it does after a `sync`, so it is given this long to close the device.
const GRACE: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(crate) struct Aftermath {
    is_held: bool,
    /// When everybody had heard of the end.
    heard_at: Option<Now>,
    /// Syncs whose callers look at the state that they end on, and have not yet.
    pub watched: BTreeSet<SyncToken>,
    /// Whether the device is about to be closed, so that only a further sync moves it on.
    pub is_final: bool,
}

impl Aftermath {
    pub fn begin(&mut self) {
        self.is_held = true;
        self.heard_at = None;
    }

    /// Whether nothing may be applied, by this session or a later one.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Follows the moment when all have heard of the end: lets the space go on, if it may.
    pub fn release(&mut self, is_sync_waiting: bool, clock: &mut Clock) {
        let heard_at = *self.heard_at.get_or_insert(clock.now);
        if is_sync_waiting || !self.is_final && clock.due(heard_at + GRACE) {
            self.is_held = false;
            clock.again();
        }
    }
}
