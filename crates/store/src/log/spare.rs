//! The second copy of a device's commit log, and the note of the log's length.
//!
//! Both are written just after each fsync of the log, and before that is reported. So they never show more than was
//! durable, and whatever they have that the log lacks is damage, never a torn write. The copy is fsynced only
//! for commits that insist on it. What a power cut takes from it is copied again at the next opening.
//!
//! A busy stream is not copied until it pauses or a commit insists, since a flush mostly makes its commits unnecessary first.
//! A commit that only *asks* for the copy has the note fsynced meanwhile, so that the copy does not pass for whole.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use instep_disk::{Disk, File, ForgivingDisk, PAGE_BYTES, folder_of, is_bad_sector};

use super::{Segments, View};
use crate::{
    Offset,
    folder::Folder,
    locked,
    spare::{has_room, spare_path},
    table::{seal, unseal},
};

/// How much is compared or copied at a time.
const PIECE_BYTES: u64 = 256 << 10;
/// Unless one of them insists, commits are copied only as long as the copy is less than this behind.
const BULK_BYTES: u64 = 64 << 10;
/// Opening searches a lost end for records, so it believes in no longer one than this.
const MOST_LOST_BYTES: u64 = 64 << 20;

#[derive(Debug)]
pub struct Spare {
    files: Arc<Segments>,
    disk: Arc<dyn Disk>,
    /// The same, without forgiving bad sectors.
    plain_disk: Arc<dyn Disk>,
    length_path: String,
    salt: u64,
    /// Where the copy ended at opening. It may have records up to there that the log lacks.
    kept_end: Offset,
    written: Mutex<Written>,
    /// The copy is fsynced until it is durable up to here.
    wanted: AtomicU64,
    /// The same, once it is copied that far.
    asked: AtomicU64,
    /// The end of the commits that the checkpoint covers.
    flushed: AtomicU64,
    /// Whether it has left bulk uncopied.
    is_behind: AtomicBool,
}

/// Whether a spare may stay behind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Copying {
    UnlessBulk,
    All,
}

#[derive(Debug)]
struct Written {
    /// The copy equals the log up to here.
    end: Offset,
    synced: Offset,
    /// The note is durable with at least this length.
    noted: Offset,
    length_file: Option<Arc<dyn File>>,
}

impl Spare {
    /// Mends the `log` in the folder `dir` from its spare, from `from` on. Also says how far the log had been durable.
    pub fn open(folder: &Folder, dir: &str, log: &Segments, from: Offset) -> io::Result<(Self, Offset)> {
        let disk = ForgivingDisk::shared(folder.disk.clone());
        let files = log.alike(disk.clone(), spare_path(dir));
        files.drop_before(from)?;
        // A disk that fails all reads for a while must give an error here, not zeros that would pass for a loss.
        let stand_in = log.alike(folder.disk.clone(), spare_path(dir));
        log.stand_in(stand_in.clone());
        let last_byte = files.stored_end()?.checked_sub(1);
        let is_readable = last_byte.is_some_and(|last| stand_in.read_files(last, &mut [0]).is_ok());
        let written = Written { end: from, synced: from, noted: from, length_file: None }.into();
        let (end, mut durable, length_path) = (files.stored_end()?.max(from), from, format!("{dir}-length"));
        let spare = Self {
            files,
            disk,
            plain_disk: folder.disk.clone(),
            length_path,
            salt: folder.salt,
            kept_end: end,
            written,
            wanted: 0.into(),
            asked: 0.into(),
            flushed: 0.into(),
            is_behind: false.into(),
        };
        let agreed = spare.agreed_end(log, from, end)?;
        if agreed < end {
            let (pages, sound_end) = spare.mended_pages(log, from, end)?;
            if !pages.is_empty() {
                folder.mends.note(dir);
            }
            write_back(log, pages, sound_end);
            durable = sound_end;
        }
        locked(&spare.written).end = agreed;
        let (noted, needed) = Self::noted(&*spare.disk, &spare.length_path, spare.salt)?;
        if is_readable && needed.is_some_and(|needed| needed <= end) {
            give_up_bad_sectors(log, end)?;
        }
        // An earlier format, or damage, may have left unsaved writes with no durable copy.
        spare.wanted.store(log.stored_end()?, Ordering::Release);
        let noted = noted.min(log.stored_end()?.max(durable) + MOST_LOST_BYTES);
        Ok((spare, durable.max(noted)))
    }

    /// Whether the spare of the log in the folder `dir` reaches as far as that is known to have been durable.
    pub fn has_all_that_is_needed(folder: &Folder, dir: &str) -> bool {
        let end = Segments::short(folder.disk.clone(), spare_path(dir)).stored_end();
        let noted = Self::noted(&*folder.disk, &format!("{dir}-length"), folder.salt);
        matches!((noted, end), (Ok((durable, Some(needed))), Ok(end)) if durable.max(needed) <= end)
    }

    pub fn files(&self) -> &Arc<Segments> {
        &self.files
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Ordering::Acquire)
    }

    /// Takes in that no commit before `end` is needed any more. A page is copied whole, to stand in for a bad sector.
    pub fn note_flushed(&self, end: Offset) {
        self.flushed.store(end - end % PAGE_BYTES, Ordering::Release);
    }

    /// [`Segments::wipe_before`].
    pub fn wipe_before(&self, offset: Offset) -> io::Result<bool> {
        let written = &mut *locked(&self.written);
        // A failed fsync may have dropped what was written.
        self.files
            .wipe_with_view(offset, &self.files.through(self.plain_disk.clone()))
            .inspect_err(|_| written.end = written.synced)
    }

    /// Has the record at `offset` fsynced here too, before it counts as durable.
    pub fn insist_on(&self, offset: Offset) {
        self.wanted.fetch_max(offset + 1, Ordering::AcqRel);
    }

    /// Has either the record at `offset` fsynced here too, or the note that this copy lacks it.
    pub fn ask_for(&self, offset: Offset) {
        self.asked.fetch_max(offset + 1, Ordering::AcqRel);
    }

    /// How far the log has been durable, and how far this copy has to reach for all that only the device has, if known.
    fn noted(disk: &dyn Disk, length_path: &str, salt: u64) -> io::Result<(Offset, Option<Offset>)> {
        let bytes = disk.read(length_path)?.unwrap_or_default();
        let numbers = unseal(&bytes, salt).unwrap_or_default().as_chunks().0;
        let number = |at: usize| numbers.get(at).copied().map(u64::from_le_bytes);
        Ok((number(0).unwrap_or(0), number(1)))
    }

    /// Where the first piece begins in which the two copies differ, or else `end`.
    fn agreed_end(&self, log: &Segments, mut at: Offset, end: Offset) -> io::Result<Offset> {
        while at < end {
            let [mut main, mut spare] = [(); 2].map(|()| vec![0; (end - at).min(PIECE_BYTES) as usize]);
            self.files.read(at, &mut spare)?;
            if log.read_files(at, &mut main).is_err() || main != spare || log.stored_end()? < at + main.len() as u64 {
                break;
            }
            at += main.len() as u64;
        }
        Ok(at)
    }

    /// The log's pages, as they should be, in which it lacks a record that is sound here. Also the last such record's end.
    fn mended_pages(&self, log: &Segments, from: Offset, end: Offset) -> io::Result<(Pages, Offset)> {
        let log_end = log.stored_end()?;
        let main = View { segments: log, salt: self.salt, tail_start: log_end, tail: &[] };
        let mut records = View { segments: &*self.files, tail_start: end, ..main }.records(from);
        let (mut pages, mut sound_end) = (Pages::new(), from);
        while let Some(record) = records.next()? {
            if record.body.is_none() {
                continue;
            }
            let mut stored = vec![0; record.bytes.len()];
            let is_read = log.read_files(record.offset, &mut stored).is_ok();
            if !is_read || stored != record.bytes || log_end < record.end {
                // The log was put back from an old copy and has gone another way since, so the rest here is not of it.
                if main.record(record.offset).is_ok_and(|own| own != record.bytes) {
                    self.files.truncate(record.offset)?;
                    break;
                }
                lay_over(&mut pages, log, record.offset, record.bytes)?;
            }
            sound_end = record.end;
        }
        Ok((pages, sound_end))
    }

    /// Takes in that the `log` is durable up to `end`. The commits count without this, so the next call makes up for a failure.
    pub fn follow(&self, log: &Segments, end: Offset, copying: Copying) {
        let written = &mut *locked(&self.written);
        // A flush has put all before that in both copies of the other files.
        written.end = written.end.max(self.flushed.load(Ordering::Acquire).min(end));
        written.synced = written.synced.max(self.flushed.load(Ordering::Acquire).min(end));
        let wanted = self.wanted.load(Ordering::Acquire).min(end);
        let may_wait = copying == Copying::UnlessBulk && written.synced >= wanted && written.end + BULK_BYTES <= end;
        self.is_behind.store(may_wait, Ordering::Release);
        let copied = if may_wait { Ok(()) } else { self.copy(log, written, end) };
        let has_only_copy = written.synced < wanted;
        let needed = if has_only_copy { end } else { written.synced };
        let must_last =
            has_only_copy || written.synced.max(written.noted) < self.asked.load(Ordering::Acquire).min(end);
        let noted = self.note(&mut written.length_file, [end, needed], must_last);
        if must_last && noted.is_ok() {
            written.noted = end;
        }
        if let Err(error) = copied.and(noted) {
            tracing::debug!(%error, "the second copy of the commit log is behind");
        }
    }

    fn copy(&self, log: &Segments, written: &mut Written, end: Offset) -> io::Result<()> {
        let Written { end: copied, synced, .. } = written;
        *copied = log.first_kept().max(*copied);
        *synced = log.first_kept().max(*synced);
        if !has_room(&*self.disk, end.saturating_sub(*copied)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let start = *copied;
        while *copied < end {
            let mut bytes = vec![0; (end - *copied).min(PIECE_BYTES) as usize];
            log.read(*copied, &mut bytes)?;
            if let Err(error) = self.files.write(*copied, &bytes) {
                // A quota shows only now. A part of the copy would keep the last of the room, and protect no new write.
                if error.kind() == io::ErrorKind::StorageFull {
                    *copied = start;
                    self.files.truncate(start.max(self.kept_end))?;
                }
                return Err(error);
            }
            *copied += bytes.len() as u64;
        }
        if *synced < self.wanted.load(Ordering::Acquire).max(self.asked.load(Ordering::Acquire)) {
            // A failed fsync may have dropped what was written.
            self.files.sync(*synced..end).inspect_err(|_| *copied = *synced)?;
            *synced = end;
        }
        Ok(())
    }

    fn note(&self, file: &mut Option<Arc<dyn File>>, numbers: [Offset; 2], must_last: bool) -> io::Result<()> {
        let file = match file {
            Some(file) => file,
            None => file.insert(self.disk.open_or_create(&self.length_path)?),
        };
        let mut bytes = numbers.map(u64::to_le_bytes).concat();
        seal(&mut bytes, 0, self.salt);
        file.write_at(0, &bytes)?;
        if must_last { file.sync().and_then(|()| self.disk.sync_dir(folder_of(&self.length_path))) } else { Ok(()) }
    }
}

/// Writes zeros over what the `log` cannot read beyond the spare's `end`, so that it counts as torn or lost. No confirmed
/// write lies there, and what was received can be fetched again.
fn give_up_bad_sectors(log: &Segments, end: Offset) -> io::Result<()> {
    for start in (end - end % PAGE_BYTES..log.stored_end()?).step_by(PAGE_BYTES as usize) {
        let mut page = vec![0; PAGE_BYTES as usize];
        if is_bad_sector(&log.read_files(start, &mut page)) {
            page.fill(0);
            log.read(start, &mut page[..end.saturating_sub(start) as usize])?;
            log.write(start, &page)?;
        }
    }
    Ok(())
}

/// Whole pages of the log, by their start.
type Pages = BTreeMap<Offset, Vec<u8>>;

fn lay_over(pages: &mut Pages, log: &Segments, mut offset: Offset, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let within = offset % PAGE_BYTES;
        let page = match pages.entry(offset - within) {
            Entry::Occupied(page) => page.into_mut(),
            Entry::Vacant(page) => {
                let mut stored = vec![0; PAGE_BYTES as usize];
                log.read(offset - within, &mut stored)?;
                page.insert(stored)
            }
        };
        let (part, rest) = bytes.split_at(bytes.len().min((PAGE_BYTES - within) as usize));
        page[within as usize..][..part.len()].copy_from_slice(part);
        offset += part.len() as u64;
        bytes = rest;
    }
    Ok(())
}

/// A disk takes a bad sector back only if it is written whole. Opening cuts off the zeros that this adds to the log's end.
/// What cannot be written is read from memory, and mended again at the next opening.
fn write_back(log: &Segments, pages: Pages, sound_end: Offset) {
    let Some((&first, _)) = pages.first_key_value() else { return };
    for (start, page) in pages {
        if log.write(start, &page).is_err() {
            log.write_or_owe(start, &page[..(sound_end - start).min(PAGE_BYTES) as usize]);
        }
    }
    log.sync(first..sound_end).ok();
}
