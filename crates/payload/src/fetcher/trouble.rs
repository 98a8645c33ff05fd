//! Backing off from a disk that fails writes, so that nothing is downloaded only to be thrown away.
//!
//! After a failure all fetches rest, for twice as long each time. Then each source is asked for one part.

use std::{io, time::Duration};

use instep_wire::{Backoff, Now};

const RESTS: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(15));

#[derive(Debug, Default)]
pub(super) struct Trouble {
    /// Rests since a payload was last published.
    rests: u32,
    until: Option<Now>,
    /// The kind of the last failure, until a chunk has been stored.
    failure: Option<io::ErrorKind>,
}

impl Trouble {
    pub fn note_failure(&mut self, error: &io::Error, now: Now) {
        self.failure = Some(error.kind());
        if self.until.is_none() {
            self.until = Some(now + RESTS.after(self.rests));
            self.rests += 1;
        }
    }

    /// Says whether that ends the probing.
    pub fn note_stored(&mut self) -> bool {
        self.until.is_none() && self.failure.take().is_some()
    }

    pub fn note_published(&mut self) {
        self.rests = 0;
    }

    pub fn ends_rest(&mut self, now: Now) -> bool {
        self.until.take_if(|until| *until <= now).is_some()
    }

    pub fn rests_until(&self) -> Option<Now> {
        self.until
    }

    /// Whether a source with so many requests `outstanding` may be asked.
    pub fn may_ask(&self, outstanding: usize) -> bool {
        self.until.is_none() && (self.failure.is_none() || outstanding == 0)
    }

    pub fn is_full(&self) -> bool {
        self.failure == Some(io::ErrorKind::StorageFull)
    }
}
