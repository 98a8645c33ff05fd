//! What earlier releases have stored, read as today's records. Nothing is rewritten for its age alone.

use instep_model::{TreeId, TypeName};
use instep_wire::{Cursor, Cut};
use serde::de::DeserializeOwned;

use crate::{Result, meta::decode};

/// The stamp of what 0.7.0 wrote of the log of changed objects.
pub(crate) const UNSTAMPED: u64 = 0;

/// A type's cursor. Up to 0.5.0 that was a cut alone.
pub(crate) fn cursor(stored: &[u8]) -> Result<Cursor> {
    decode(stored).or_else(|_| decode::<Cut>(stored).map(Cursor::from))
}

/// A note of the log of changed objects: its type, its objects and its stamp. Up to 0.7.0 it had no stamp.
pub(crate) fn note(stored: &[u8]) -> Result<(TypeName, Vec<TreeId>, u64)> {
    decode(stored).or_else(|_| decode(stored).map(|(ty, objects)| (ty, objects, UNSTAMPED)))
}

/// What such a note counts for in its log's weight. Those without a stamp were counted in with two more.
pub(crate) fn note_weight(objects: usize, stamp: u64) -> u64 {
    if stamp == UNSTAMPED { objects as u64 + 2 } else { objects.max(1) as u64 }
}

/// A cursor into that log, which an application has kept: its epoch, its note, its place within that, and the end and
/// stamp that it has seen. Up to 0.7.0 it lacked the last.
pub(crate) fn changed_cursor<Within: DeserializeOwned>(kept: &[u8]) -> Result<(u64, u64, Within, (u64, u64))> {
    decode(kept).or_else(|_| decode(kept).map(|(epoch, note, within)| (epoch, note, within, (note, UNSTAMPED))))
}
