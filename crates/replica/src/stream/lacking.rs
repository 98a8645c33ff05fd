//! How long nodes have lacked a payload. One that is late is soon there, and one that all have lost must not keep a
//! device moving, so the patience doubles with each node that is left.

use std::time::Duration;

use instep_wire::{Backoff, Now, PayloadKey};

const PATIENCE: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(160));
/// A payload that has not been missed for this long has come, or is no longer wanted.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

/// It watches one payload at a time.
#[derive(Debug, Default)]
pub(crate) struct Lacking(Option<Watched>);

#[derive(Debug)]
struct Watched {
    key: PayloadKey,
    missed_at: Now,
    /// Since when this node has lacked it, and how many were left before.
    since: Now,
    left: u32,
    has_come: bool,
}

impl Lacking {
    /// Notes that the node lacks a payload, and says whether it is time to leave it.
    pub fn is_too_long(&mut self, key: &PayloadKey, now: Now) -> bool {
        self.0.take_if(|watched| now >= watched.missed_at + FORGOTTEN_AFTER);
        let watched = self.0.get_or_insert_with(|| Watched {
            key: key.clone(),
            missed_at: now,
            since: now,
            left: 0,
            has_come: false,
        });
        if watched.key != *key {
            return false;
        }
        watched.missed_at = now;
        let is_too_long = now >= watched.since + PATIENCE.after(watched.left);
        if is_too_long {
            watched.since = now;
            watched.left += 1;
        }
        is_too_long
    }

    pub fn note_arrival(&mut self, key: &PayloadKey) {
        if let Some(watched) = &mut self.0 {
            watched.has_come |= watched.key == *key;
        }
    }

    /// The payload for which a node has been left, if it is still missed.
    pub fn overdue(&self, now: Now) -> Option<&PayloadKey> {
        let watched = self.0.as_ref().filter(|it| it.left > 0 && !it.has_come && now < it.missed_at + FORGOTTEN_AFTER);
        watched.map(|watched| &watched.key)
    }
}
