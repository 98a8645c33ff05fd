//! What earlier releases have stored, read as today's records. Nothing is rewritten for its age alone.

use std::collections::BTreeSet;

use instep_model::{TreeId, TypeName};
use instep_wire::{Cursor, Cut};
use serde::de::DeserializeOwned;

use crate::{
    Error, Result,
    meta::{Joined, decode},
};

/// The file in which 0.8.0 held the room for a backlog, beside its reserve.
pub(crate) const BACKLOG_RESERVE_PATH: &str = "reserve-for-outbox";

/// The stamp of what 0.7.0 wrote of the log of changed objects.
pub(crate) const UNSTAMPED: u64 = 0;

/// A joined space's record. Up to 0.8.0 it had no on-demand types.
pub(crate) fn joined(stored: &[u8]) -> Result<Joined> {
    let without = |(selection, index_complete)| Joined { selection, index_complete, on_demand: BTreeSet::new() };
    decode(stored).or_else(|_| decode(stored).map(without))
}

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

/// A discarded change's number, and whether its refusal was final. Up to 0.8.0 that was not stored, nor known. 0.5.0 stored
/// nothing at all, which is an error here.
pub(crate) fn discard(stored: &[u8]) -> Result<(u64, bool)> {
    decode(stored).or_else(|_| decode(stored).map(|number| (number, false)))
}

/// Whether a mark's records have tags, and whether it is in doubt. Up to 0.4.0 a mark had no value, and its records no tags.
pub(crate) fn mark(stored: &[u8]) -> (bool, bool) {
    decode(stored).unwrap_or_default()
}

/// What a key has created, and the hash of its batch's earlier writes. Up to 0.7.0 that was not stored.
pub(crate) fn key_record<Created: DeserializeOwned, Earlier: DeserializeOwned>(
    stored: &[u8],
) -> Result<(Created, Option<Earlier>)> {
    let whole = decode(stored).map(|(created, earlier)| (created, Some(earlier)));
    whole.or_else(|_| decode(stored).map(|created| (created, None)))
}

/// Set in a refused change's first byte if its number and its batch's follow. 0.5.0 stored neither.
const NUMBERED: u8 = 0x80;
/// Set if the length of its batch follows those. Up to 0.7.0 that was not stored.
const SIZED: u8 = 0x40;
/// Both are set in all that is written now.
pub(crate) const PLACED: u8 = NUMBERED | SIZED;

/// What is stored of a refused change.
#[derive(Debug)]
pub(crate) struct StoredRefusal<'a> {
    /// Its first byte, without the flags of [`PLACED`].
    pub reason: u8,
    /// Its number in the outbox, and the last of its batch.
    pub numbers: Option<(u64, u64)>,
    /// How many changes that batch had, or 0 if nobody knows.
    pub changes: u32,
    pub record: &'a [u8],
}

pub(crate) fn refusal(stored: &[u8]) -> Result<StoredRefusal<'_>> {
    fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N]> {
        let (first, rest) = bytes.split_first_chunk().ok_or(Error::Damaged)?;
        *bytes = rest;
        Ok(*first)
    }
    let (first, mut record) = stored.split_first().ok_or(Error::Damaged)?;
    let (mut numbers, mut changes) = (None, 0);
    if first & NUMBERED != 0 {
        numbers = Some((u64::from_be_bytes(take(&mut record)?), u64::from_be_bytes(take(&mut record)?)));
        if first & SIZED != 0 {
            changes = u32::from_be_bytes(take(&mut record)?);
        }
    }
    Ok(StoredRefusal { reason: first & !PLACED, numbers, changes, record })
}
