//! Checking, at opening, that a node's index and the files of its log describe the same thing.
//!
//! Each file has checksums of its own, but those do not show that one is missing, cut short or from an earlier time.
//! An index that fails here is built again. That reads all of the log, and so finds what the log has lost.

use std::{io, ops::Range};

use super::SEGMENT_BYTES;
use crate::{
    Error, Offset, Result,
    index::{Index, Section, TableId, last_number},
    log::{Segments, View},
};

/// More than the longest record of a change.
const RECORD_BYTES: u64 = 64 << 10;

fn extents(files: &Segments) -> impl Iterator<Item = Range<Offset>> {
    std::iter::successors(files.extent_from(0), |last| files.extent_from(last.end))
}

/// Adds to the next commit which extents the log has, and how many flushes they need. A lost extent leaves no other
/// trace, since the segments have a gap where it was.
pub fn note_extents(index: &mut Index, files: &Segments, after: Offset) {
    let flushes = index.durable_flushes();
    extents(files).filter(|it| it.end > after).for_each(|it| index.put_number(Section::LogMark, it.end, flushes));
}

/// Fails with [`Error::Damaged`] if they disagree. Returns where the last extent ends that the index has noted.
pub fn check(index: &Index, files: &Segments) -> Result<Offset> {
    index.check_ingested()?;
    let has_extent = |end: Offset| files.extent_from(end - 1).is_some_and(|extent| extent.end == end);
    let notes = index.table(TableId::Meta).scan(&[Section::LogMark as u8], &Section::LogMark.key(1));
    let notes: Vec<_> = notes.map(|key, value| Some((last_number(key), last_number(value)))).collect::<Result<_>>()?;
    let installed = index.catalog.from(0).map(|(_, state)| state.content.end).filter(|end| *end > 0);
    if !notes.iter().map(|(end, _)| *end).chain(installed).all(has_extent) {
        return Err(Error::Damaged("the log lacks a copy that the index names"));
    }
    if notes.iter().any(|(_, flushes)| *flushes > index.durable_flushes()) {
        return Err(Error::Damaged("the checkpoint is older than the commits"));
    }
    let marked = index.number(Section::LogMark, 0)?.unwrap_or(0);
    let log = View { segments: files, salt: index.folder.salt, tail_start: files.stored_end()?, tail: &[] };
    let segment_ends = (1..).map(|count| count * SEGMENT_BYTES).take_while(|end| *end < marked);
    for end in extents(files).flat_map(|it| [it.start, it.end]).filter(|end| *end > 0).chain(segment_ends) {
        if !reaches(log, end)? {
            return Err(Error::Damaged("a file of the log has lost its end"));
        }
    }
    Ok(notes.last().map_or(0, |(end, _)| *end))
}

/// Whether the byte before `end` is in a sound record. The files only ever grow, so an older one fails this too.
fn reaches(log: View<'_>, end: Offset) -> io::Result<bool> {
    let mut records = log.near(end).records(end.saturating_sub(RECORD_BYTES));
    while let Some(record) = records.next()? {
        if record.end >= end {
            return Ok(record.body.is_some());
        }
    }
    Ok(false)
}
