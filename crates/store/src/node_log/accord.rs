//! Checking, at opening, that a node's index and the files of its log describe the same thing.
//!
//! Each file has checksums of its own, but those do not show that one is missing, cut short or from an earlier time.
//! An index that fails here is built again. That reads all of the log, and so finds what the log has lost.

use std::{io, ops::Range};

use crate::{
    Error, Offset, Result, deletions,
    index::{Index, Section, TableId, last_number},
    log::{FIRST_FILE_BYTES, Files, Holder, NodeFiles, View},
};

/// More than the longest record of a change.
const RECORD_BYTES: u64 = 64 << 10;

fn extents(files: &NodeFiles) -> impl Iterator<Item = Range<Offset>> {
    std::iter::successors(files.extent_from(0), |last| files.extent_from(last.end))
}

/// Adds to the next commit which extents the log has, and how many flushes they need. A lost extent leaves no other
/// trace, at least in a log from before format 6, whose first segment has a gap where it was.
pub fn note_extents(index: &mut Index, files: &NodeFiles, after: Offset) {
    let flushes = index.durable_flushes();
    for it in extents(files).filter(|it| it.end > after) {
        index.put_number(Section::LogMark, it.end, flushes);
    }
}

/// Fails with [`Error::Damaged`] if they disagree. Returns where the last extent ends that the index has noted.
pub fn check(index: &Index, files: &NodeFiles) -> Result<Offset> {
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
    let reliance = files.packs().map(|pack| pack.name.reliance).max().unwrap_or_default();
    if !deletions::reach(index, reliance)? {
        return Err(Error::Damaged("the index is older than a pack"));
    }
    check_ends(files, index.folder.salt, index.number(Section::LogMark, 0)?.unwrap_or(0))?;
    Ok(notes.last().map_or(0, |(end, _)| *end))
}

/// Checks that each file has its end, as far as the log is known to be durable: up to `marked`, and to any pack or extent.
fn check_ends(files: &NodeFiles, salt: u64, marked: Offset) -> Result<()> {
    let durable = marked.max(files.sealed_end());
    let log = View { segments: files, salt, tail_start: files.stored_end()?, tail: &[] };
    for (holder, range) in files.holders().take_while(|(_, range)| range.start < durable) {
        let mut ends = vec![range.end];
        match holder {
            Holder::Pack(pack) => {
                pack.read_trailer()?;
                continue;
            }
            Holder::Plain => return Err(Error::Damaged("a file of the log is missing")),
            // The first segment may be many files.
            Holder::Raw(_) if range.start == 0 => {
                ends.extend((1..).map(|count| count * FIRST_FILE_BYTES).take_while(|end| *end < marked.min(range.end)));
                ends.extend(
                    extents(files).flat_map(|it| [it.start, it.end]).filter(|end| (1..range.end).contains(end)),
                );
            }
            Holder::Raw(_) => {}
        }
        for end in ends.into_iter().filter(|end| *end <= durable) {
            if !reaches(log, range.start, end)? {
                return Err(Error::Damaged("a file of the log has lost its end"));
            }
        }
    }
    Ok(())
}

/// Whether the byte before `end` is in a sound record. The files only ever grow, so an older one fails this too.
fn reaches(log: View<'_>, file_start: Offset, end: Offset) -> io::Result<bool> {
    let mut records = log.near(end).records(end.saturating_sub(RECORD_BYTES).max(file_start));
    while let Some(record) = records.next()? {
        if record.end >= end {
            return Ok(record.body.is_some());
        }
    }
    Ok(false)
}
