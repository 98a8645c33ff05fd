//! An append-only log of checksummed records. A node's changes are in one, and every store's commits in another.
//!
//! An append only reaches memory. The bytes stay there until a write and an fsync of them have both succeeded, so a
//! full disk or a failed fsync is mended by writing them again. They can be written ahead of their fsync, to outlast
//! the process.

mod files;
mod frame;
mod locating;
mod names;
mod node_files;
mod pack;
mod parity;
mod segments;
mod spare;

use std::{
    io,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use instep_disk::is_bad_sector;

pub use files::{Files, Holder, Place};
pub use frame::{BODY_BYTES, Framed, HEADER_BYTES, Records, View, put_record};
pub use names::PackName;
pub use node_files::{COPIED_RECORDS, FIRST_FILE_BYTES, NodeFiles, Raw};
pub use pack::{Contents, Outline, Pack, PackWriter, Shelf, Unpacked};
pub use parity::{Parity, STRIPE_BYTES};
pub use segments::Segments;
use spare::Copying;
pub use spare::Spare;

use crate::{Offset, locked};

/// The most room that the tail keeps for the next burst.
const KEPT_ROOM_BYTES: usize = 2 << 20;

#[derive(Debug)]
struct Shared<F> {
    segments: Arc<F>,
    spare: Option<Spare>,
    synced: AtomicU64,
    /// Held from a write to the end of its fsync, because the system reports a lost write to one fsync only.
    writing: Mutex<()>,
    /// Set, under `writing`, once the disk has failed. From then on what was written ahead is written again.
    has_failed: AtomicBool,
}

impl<F: Files> Shared<F> {
    /// The files, if the page that has `offset` cannot be read and their spare stands in for it.
    fn with_bad_sector_at(&self, offset: Offset) -> Option<&Segments> {
        self.segments.as_plain().filter(|segments| segments.has_bad_sector_at(offset))
    }

    /// Has the spare take in that the log is durable up to `end`.
    fn lead_spare(&self, end: Offset, copying: Copying) {
        if let Some((spare, segments)) = self.spare.as_ref().zip(self.segments.as_plain()) {
            spare.follow(segments, end, copying);
        }
    }

    /// Makes the log durable up to the end of `bytes`, which lie at `start`. What is before them has been written.
    fn save(&self, start: Offset, bytes: &[u8]) -> io::Result<()> {
        let _writing = locked(&self.writing);
        let (synced, end) = (self.synced.load(Ordering::Acquire), start + bytes.len() as u64);
        if synced < end {
            if synced < start && self.has_failed.load(Ordering::Acquire) {
                return Err(io::Error::other("the fsync before this one failed"));
            }
            let from = synced.max(start);
            // The spare is copied from the files, and only memory still has what was written ahead in that page.
            if from > synced && self.with_bad_sector_at(end - 1).is_some() {
                return self.note(Err(io::Error::other("the end of the log cannot be read, and is written again")));
            }
            let bytes = &bytes[(from - start) as usize..];
            let written =
                if from == synced { self.write_unsynced(from, bytes) } else { self.segments.write(from, bytes) };
            self.note(written.and_then(|()| self.segments.sync(synced..end)))?;
            self.lead_spare(end, Copying::UnlessBulk);
            self.synced.store(end, Ordering::Release);
        }
        Ok(())
    }

    /// Writes the `bytes` that follow the durable end, even if a page that they share has gone bad. Hold `writing` for it.
    fn write_unsynced(&self, synced: Offset, bytes: &[u8]) -> io::Result<()> {
        let outcome = self.segments.write(synced, bytes);
        let mut ends = [synced, synced + bytes.len() as u64].into_iter();
        let harmed = is_bad_sector(&outcome).then(|| ends.find_map(|end| self.with_bad_sector_at(end)));
        let Some(segments) = harmed.flatten() else { return outcome };
        // Whatever was written ahead in that page has gone with it.
        self.has_failed.store(true, Ordering::Release);
        segments.write_over_bad_sector(synced, bytes)
    }

    fn note<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|_| self.has_failed.store(true, Ordering::Release))
    }
}

#[derive(Debug)]
pub struct Log<F = Segments> {
    shared: Arc<Shared<F>>,
    salt: u64,
    /// The last bytes: all that are not durable, and some before them.
    tail: Vec<u8>,
    tail_start: Offset,
    /// The end of what has been written ahead of its fsync.
    written: Offset,
    /// How many durable bytes stay in `tail`, to spare readers who are nearly up to date the disk.
    keep_bytes: usize,
}

/// How often opening reads a record before it takes it for torn. A sound disk can give wrong bytes for a moment.
pub const LOOKS: usize = 32;

/// The records that a view has in memory, if all pass their checks. Any that parity has mended are given as mended.
fn sound_tail(view: View<'_>) -> io::Result<Option<Vec<u8>>> {
    let (mut records, mut tail) = (view.records(view.tail_start), Vec::with_capacity(view.tail.len()));
    while let Some(record) = records.next()? {
        if record.body.is_none() {
            return Ok(None);
        }
        tail.extend_from_slice(record.bytes);
    }
    Ok(Some(tail).filter(|tail| tail.len() == view.tail.len()))
}

impl<F: Files> Log<F> {
    /// Finds the end of a log that is known to be durable up to `from`, and cuts off a torn tail.
    ///
    /// Bad bytes are damage, and stay, if a later record says that they had been durable. `each` sees the sound
    /// records from `from` on, including any beyond the end, and says whether the log may end after one.
    pub fn open(
        segments: Arc<F>,
        salt: u64,
        from: Offset,
        keep_bytes: usize,
        each: impl FnMut(Offset, &[u8]) -> bool,
    ) -> io::Result<Self> {
        Self::open_with(segments, None, salt, from, keep_bytes, each)
    }

    /// [`Log::open`], for a log that may have a spare, and with that the end of what is known to have been durable.
    pub fn open_with(
        segments: Arc<F>,
        spare: Option<(Spare, Offset)>,
        salt: u64,
        from: Offset,
        keep_bytes: usize,
        mut each: impl FnMut(Offset, &[u8]) -> bool,
    ) -> io::Result<Self> {
        let (spare, durable) = spare.map_or((None, 0), |(spare, durable)| (Some(spare), durable));
        // A lost end stays a gap, which reads as damage. So no place in the log is ever used twice.
        let stored_end = segments.stored_end()?.max(durable);
        let mut synced = from.max(segments.sealed_end()).max(durable);
        let mut bad = std::collections::VecDeque::new();
        let stored = || View { segments: &*segments, salt, tail_start: stored_end, tail: &[] };
        let (mut records, mut looks) = (stored().records(from.max(segments.packed_end())), 1);
        // Where the records begin that are waiting for one after which the log may end.
        let mut unfinished = None;
        while let Some(record) = records.next()? {
            if record.body.is_none() && looks < LOOKS {
                records = stored().records(record.offset);
                looks += 1;
                continue;
            }
            looks = 1;
            synced = synced.max(record.synced);
            let start = unfinished.unwrap_or(record.offset).max(synced.min(record.offset));
            match record.body {
                Some(body) => unfinished = (!each(record.offset, body)).then_some(start),
                None => bad.push_back((record.offset, start)),
            }
            while bad.front().is_some_and(|&(offset, _)| offset < synced) {
                bad.pop_front();
            }
        }
        let end = bad
            .front()
            .map(|&(_, start)| start)
            .or(unfinished)
            .unwrap_or(stored_end)
            .max(synced.min(stored_end))
            .max(from);
        if end < stored_end {
            // A device has to open on any disk, to read and offer what only it has.
            match segments.as_plain().filter(|_| spare.is_some()) {
                Some(segments) => segments.truncate_or_owe(end)?,
                None => segments.truncate(end)?,
            }
        }
        // What follows `synced` may be in the system's cache alone, so it counts as not yet written.
        let mut tail = vec![0; (end - synced) as usize];
        for _ in 0..LOOKS {
            segments.read(synced, &mut tail)?;
            if let Some(sound) = sound_tail(View { segments: &*segments, salt, tail_start: synced, tail: &tail })? {
                tail = sound;
                break;
            }
        }
        let (writing, has_failed) = Default::default();
        let shared = Arc::new(Shared { segments, spare, synced: synced.into(), writing, has_failed });
        if synced > from {
            shared.lead_spare(synced, Copying::All);
        }
        let mut log = Self { shared, salt, tail, tail_start: synced, written: synced, keep_bytes };
        if let Err(error) = log.sync() {
            tracing::warn!(%error, "the end of a log is readable but not yet durable");
        }
        Ok(log)
    }

    pub fn end(&self) -> Offset {
        self.view().end()
    }

    pub fn synced(&self) -> Offset {
        self.shared.synced.load(Ordering::Acquire)
    }

    pub fn segments(&self) -> &Arc<F> {
        &self.shared.segments
    }

    /// Has the spare fsynced too, up to the end of the next record.
    pub fn insist_on_spare(&self) {
        if let Some(spare) = &self.shared.spare {
            spare.insist_on(self.end());
        }
    }

    pub fn spare(&self) -> Option<&Spare> {
        self.shared.spare.as_ref()
    }

    /// The step, for any thread, that copies to the spare what that has put off.
    pub fn spare_copier(&self) -> Option<impl FnOnce() + Send + use<F>> {
        let shared = self.spare().filter(|spare| spare.is_behind()).map(|_| self.shared.clone())?;
        Some(move || {
            let _writing = locked(&shared.writing);
            shared.lead_spare(shared.synced.load(Ordering::Acquire), Copying::All);
        })
    }

    pub fn spare_segments(&self) -> Option<&Arc<Segments>> {
        self.shared.spare.as_ref().map(Spare::files)
    }

    pub fn view(&self) -> View<'_> {
        View { segments: &*self.shared.segments, salt: self.salt, tail_start: self.tail_start, tail: &self.tail }
    }

    /// Appends a record whose body, which may not be empty, `body` writes.
    pub fn append(&mut self, body: impl FnOnce(&mut Vec<u8>)) {
        self.trim();
        let (offset, synced) = (self.end(), self.synced());
        put_record(&mut self.tail, self.salt, offset, synced, body);
    }

    /// Takes back the records from `end` on, which no [`Log::saver`] has been given and which are not durable.
    pub fn take_back(&mut self, end: Offset) {
        self.tail.truncate((end - self.tail_start) as usize);
        self.written = self.written.min(end);
        // If this fails too, a restart may find the record. That is allowed: its commit was never confirmed.
        let _writing = locked(&self.shared.writing);
        if self.shared.segments.stored_end().is_ok_and(|stored| stored > end) {
            self.shared.note(self.shared.segments.truncate(end)).ok();
        }
    }

    /// Frees the durable part of the tail.
    pub fn trim(&mut self) {
        let durable = (self.synced() - self.tail_start) as usize;
        if durable > 2 * self.keep_bytes && durable >= self.tail.len() / 2 {
            let freed = durable - self.keep_bytes;
            self.tail.drain(..freed);
            // What has just been needed is likely to be again, and fresh pages cost more than the copy into them.
            self.tail.shrink_to((4 * self.tail.len().max(64 << 10)).max((2 * freed).min(KEPT_ROOM_BYTES)));
            self.tail_start += freed as u64;
        }
    }

    /// Hands all of the log to the system, so that it outlasts the process. Does not wait for an fsync that is running.
    pub fn write_ahead(&mut self) -> io::Result<()> {
        let from = self.written.max(self.synced());
        match self.segments().write(from, &self.tail[(from - self.tail_start) as usize..]) {
            outcome if is_bad_sector(&outcome) && self.shared.with_bad_sector_at(from).is_some() => {
                let (_writing, synced) = (locked(&self.shared.writing), self.synced());
                self.shared.write_unsynced(synced, &self.tail[(synced - self.tail_start) as usize..])?;
            }
            outcome => outcome?,
        }
        self.written = self.end();
        Ok(())
    }

    /// The bytes that have to be written before the next fsync, and where they start.
    fn unwritten(&self) -> (Offset, &[u8]) {
        let trusted = if self.shared.has_failed.load(Ordering::Acquire) { 0 } else { self.written };
        let start = trusted.max(self.synced());
        (start, &self.tail[(start - self.tail_start) as usize..])
    }

    /// Makes all of the log durable.
    pub fn sync(&mut self) -> io::Result<()> {
        let (start, bytes) = self.unwritten();
        self.shared.save(start, bytes)?;
        if let Some(copy) = self.spare_copier() {
            copy();
        }
        self.trim();
        Ok(())
    }

    /// A copy to read while this one is borrowed.
    pub fn snapshot(&self) -> Self {
        Self { shared: self.shared.clone(), tail: self.tail.clone(), ..*self }
    }

    /// A copy to read on another thread, which ends where the durable part does.
    pub fn durable_part(&self) -> Self {
        Self { shared: self.shared.clone(), tail: Vec::new(), tail_start: self.synced(), ..*self }
    }

    /// [`Log::sync`] for another thread.
    pub fn saver(&self) -> impl FnOnce() -> io::Result<()> + Send + use<F> {
        let (start, bytes) = self.unwritten();
        let (shared, bytes) = (self.shared.clone(), bytes.to_vec());
        move || shared.save(start, &bytes)
    }
}

impl Log<Segments> {
    /// The step, for any thread, that leaves nothing of the records before `offset` in either copy. It says whether
    /// the disk has taken all the zeros.
    pub fn wiper(&self, offset: Offset) -> impl FnOnce() -> io::Result<bool> + Send + use<> {
        let shared = self.shared.clone();
        move || {
            let _writing = locked(&shared.writing);
            let is_log_wiped = shared.note(shared.segments.wipe_before(offset))?;
            let is_spare_wiped = shared.spare.as_ref().map_or(Ok(true), |spare| spare.wipe_before(offset))?;
            Ok(is_log_wiped && is_spare_wiped)
        }
    }

    /// Writes, without syncing, what is not yet durable, if that needs no further file to be opened.
    pub fn write_last(&self) -> io::Result<()> {
        let _writing = locked(&self.shared.writing);
        let (segments, synced) = (self.segments(), self.synced());
        let bytes = &self.tail[(synced - self.tail_start) as usize..];
        if segments.is_open(synced, bytes.len()) { segments.write(synced, bytes) } else { Ok(()) }
    }
}

impl Log<NodeFiles> {
    /// The step, for any thread, that makes the log durable, and then the `len` bytes of records in the folder `dir` its end.
    /// Append nothing until [`Log::spliced`]. After an error, open it again.
    pub fn splicer(
        &self,
        dir: String,
        packs: Vec<PackName>,
        len: u64,
    ) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let (sync, shared, range) = (self.saver(), self.shared.clone(), self.end()..self.end() + len);
        move || sync().and_then(|()| shared.segments.splice(&dir, &packs, range))
    }

    /// Goes on after those records, which are at `range`.
    pub fn spliced(&mut self, range: &Range<Offset>) {
        assert_eq!(self.end(), range.start, "nothing is appended during a splice");
        self.tail = Vec::new();
        self.tail_start = range.end;
        self.written = range.end;
        self.shared.synced.store(range.end, Ordering::Release);
    }
}
