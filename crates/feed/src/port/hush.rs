//! Sparing an idle device's radio and data plan. Beats that follow nothing only say that time has passed.

use std::{collections::BTreeMap, time::Duration};

use instep_wire::{
    Channel, Frame, Now, ToDevice,
    limits::{HUSHED_BEAT, HUSHED_FRAME_BYTES},
};

use super::Load;

/// Beats come about a second apart, so one that is this much early is the right one.
const EARLY: Duration = Duration::from_millis(500);

/// When each subscription was last sent a beat, on a connection that is hushed.
#[derive(Debug, Default)]
pub(super) struct Hush(BTreeMap<Channel, Now>);

impl Hush {
    /// Whether a `load` ends the hush.
    pub fn is_broken_by(load: &Load) -> bool {
        load.frames().any(|parts| parts.iter().map(|part| part.len()).sum::<usize>() > HUSHED_FRAME_BYTES)
    }

    /// Whether one of the short frames of any other load is to be sent.
    pub fn lets_through(&mut self, frame: &Frame, now: Now) -> bool {
        let Ok(ToDevice::Beat { channel, .. }) = instep_wire::decode(&frame.clone().joined()) else { return true };
        let is_due = self.0.get(&channel).is_none_or(|last| now + EARLY >= *last + HUSHED_BEAT);
        if is_due {
            self.0.insert(channel, now);
        }
        is_due
    }
}
