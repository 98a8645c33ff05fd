//! A device's *bearings*: what its `format` and `checkpoint` say, noted once more in its metadata.
//!
//! Without those two files no record can be read, so their loss would strand unsaved writes that are sound. The note lies
//! in the same files as those writes, and a repair finds it there by its first bytes.

use std::{cmp::Reverse, io, ops::Range, sync::Arc};

use instep_disk::Disk;

use super::{
    Index, Section, TableId,
    open::{checkpoint_path, commit_files, index_dir},
};
use crate::{
    Layout, Offset, Result,
    folder::{FORMAT_PATH, MAGIC, lock, write_numbers},
    log::{HEADER_BYTES, Segments, View},
    spare::{self, Twins, is_lost},
    table::{TRAILER_BYTES, seal, unseal},
};

/// A device never starts its index afresh.
pub(super) const EDITION: u64 = 1;
/// Eight numbers, and their checksum.
const NOTE_BYTES: usize = 72;
/// How much is searched at a time.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Debug, Clone, Copy)]
struct Bearings {
    format: [u64; 5],
    checkpoint: [u64; 3],
}

impl Bearings {
    fn salt(&self) -> u64 {
        self.format[3]
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = self.format.iter().chain(&self.checkpoint).flat_map(|number| number.to_le_bytes()).collect();
        seal(&mut bytes, 0, self.salt());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.first_chunk::<NOTE_BYTES>().filter(|bytes| bytes.starts_with(&MAGIC.to_le_bytes()))?;
        let [format @ .., generation, flushed, first_of_changes]: [u64; 8] =
            std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let bearings = Self { format, checkpoint: [generation, flushed, first_of_changes] };
        unseal(bytes, bearings.salt()).map(|_| bearings)
    }
}

impl Index {
    /// Notes the bearings in the first commit after opening, and in one that starts a `flush`, whose run then tells which
    /// commits it covers. Call it after all other writes of the commit.
    pub(super) fn note_bearings(&mut self, flush: bool) {
        let (key, format) = (Section::Bearings.key(0), self.folder.format(self.folder.upgrade));
        let first_of_changes = self.first_of_changes;
        let note = |(generation, flushed)| Bearings { format, checkpoint: [generation, flushed, first_of_changes] };
        if !self.has_noted_bearings {
            self.put(TableId::Meta, &key, Some(&note(self.jobs.last_flush()).encode()));
        }
        if flush {
            // The note tells where its own commit ends, which is known only once it has its place there.
            self.put(TableId::Meta, &key, Some(&[0; NOTE_BYTES]));
            let len = self.draft.bytes.len();
            let end = self.commits.end() + (HEADER_BYTES + 1 + len) as u64;
            let bytes = note((self.flush_generation(), end)).encode();
            self.draft.bytes[len - NOTE_BYTES..].copy_from_slice(&bytes);
            self.tables[TableId::Meta as usize].put(&key, Some(&bytes));
        }
    }
}

/// Writes a device's `format` or `checkpoint` again if both copies are lost, and says which. Opening adds the spares.
pub fn restore_small_files(disk: &Arc<dyn Disk>) -> Result<Vec<String>> {
    let _lock = lock(&**disk)?;
    let lost = lost_small_files(&**disk);
    let found = if lost.is_empty() { None } else { find(disk, lost != [FORMAT_PATH])? };
    let Some(Bearings { format, checkpoint }) = found else { return Ok(Vec::new()) };
    for path in &lost {
        write_numbers(&**disk, path, if path == FORMAT_PATH { &format } else { &checkpoint })?;
    }
    Ok(lost)
}

/// Whether a small file is lost that [`restore_small_files`] cannot write again.
pub(super) fn are_lost_for_good(disk: &Arc<dyn Disk>) -> Result<bool> {
    let lost = lost_small_files(&**disk);
    Ok(!lost.is_empty() && find(disk, lost != [FORMAT_PATH])?.is_none())
}

fn lost_small_files(disk: &dyn Disk) -> Vec<String> {
    let mut lost = vec![FORMAT_PATH.to_owned(), checkpoint_path(EDITION)];
    lost.retain(|path| is_lost(&Twins::read(disk, path)));
    lost
}

/// The bearings that go with the newest run of the metadata.
///
/// Its flush may have been cut short before the checkpoint. But a run gets its name only once it is durable, with the
/// content of its commits, and a run of another table that is missing is damage like any other.
fn find(disk: &Arc<dyn Disk>, for_checkpoint: bool) -> Result<Option<Bearings>> {
    let dir = index_dir(EDITION);
    let last_flush = |name: &str| -> Option<u64> {
        name.strip_prefix(spare::PREFIX).unwrap_or(name).strip_prefix("meta-")?.split_once('-')?.1.parse().ok()
    };
    let runs = Vec::from_iter(disk.list(&dir)?.into_iter().filter_map(|name| Some((last_flush(&name)?, name))));
    let newest = runs.iter().map(|(last, _)| *last).max().unwrap_or(0);
    let (mut sealed, mut notes) = (Vec::from_iter(disk.read(&format!("{dir}/commits-length"))?), Vec::new());
    for (_, name) in runs {
        let file = disk.open(&format!("{dir}/{name}"))?;
        let (len, mut trailer) = (file.len()?, vec![0; TRAILER_BYTES]);
        let Some(start) = len.checked_sub(TRAILER_BYTES as u64) else { continue };
        file.read_at(start, &mut trailer)?;
        sealed.push(trailer);
        search(0..len, |at, bytes| file.read_at(at, bytes), |note| notes.push((note, Place::Run)))?;
    }
    let log = |name| commit_files(disk, format!("{dir}/{name}"), Layout::Device);
    let logs = [log("commits")?, log("spare-commits")?];
    let mut starts = Vec::new();
    for log in &logs {
        let Some(start) = log.stored_start()? else { continue };
        starts.push(start);
        search(start..log.stored_end()?, |at, bytes| log.read(at, bytes), |note| notes.push((note, Place::Commit)))?;
    }
    // A payload can look like a note. So the salt has to fit a checksum that lies where no payload can.
    notes.retain(|(note, _)| {
        let salt = note.salt();
        let first_record =
            |files: &Arc<Segments>| View { segments: &**files, salt, tail_start: Offset::MAX, tail: &[] }.record(0);
        sealed.iter().any(|bytes| unseal(bytes, salt).is_some()) || logs.iter().any(|log| first_record(log).is_ok())
    });
    // With an earlier checkpoint, opening would delete that run.
    notes.retain(|(note, _)| !for_checkpoint || note.checkpoint[0] >= newest);
    let kept = starts.into_iter().min().unwrap_or(0);
    // The rest of the order matters only where that run or its note is lost too.
    let best = notes.into_iter().min_by_key(|&(Bearings { checkpoint: [generation, flushed, _], .. }, place)| {
        (flushed < kept, generation, place, Reverse(flushed))
    });
    Ok(best.map(|(note, _)| note))
}

/// Where a note was found. One in a commit may be of a flush that was never made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Run,
    Commit,
}

fn search(
    range: Range<Offset>,
    read: impl Fn(Offset, &mut [u8]) -> io::Result<()>,
    mut found: impl FnMut(Bearings),
) -> io::Result<()> {
    for start in range.clone().step_by(PIECE_BYTES) {
        let mut bytes = vec![0; (range.end - start).min((PIECE_BYTES + NOTE_BYTES - 1) as u64) as usize];
        read(start, &mut bytes)?;
        bytes.windows(NOTE_BYTES).filter_map(Bearings::decode).for_each(&mut found);
    }
    Ok(())
}
