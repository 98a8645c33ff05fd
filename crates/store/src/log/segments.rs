//! One long run of bytes, kept as equal files in a folder so that its start can be deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use instep_disk::{Disk, File};

use crate::locked;

/// Byte `n` is in the file named `n / segment_bytes`. Any thread may use it.
#[derive(Debug)]
pub struct Segments {
    disk: Arc<dyn Disk>,
    dir: String,
    segment_bytes: u64,
    files: Mutex<BTreeMap<u64, Arc<dyn File>>>,
    /// The segments whose names are known to be durable.
    named: Mutex<BTreeSet<u64>>,
    /// The first segment that is still wanted. Late writes to earlier ones must not bring them back.
    floor: AtomicU64,
    /// Bytes, by offset, that could not be written and are read from here instead.
    owed: Mutex<BTreeMap<u64, Vec<u8>>>,
}

impl Segments {
    /// Touches no file.
    pub fn new(disk: Arc<dyn Disk>, dir: String, segment_bytes: u64) -> Arc<Self> {
        let (files, named, floor, owed) = Default::default();
        Arc::new(Self { disk, dir, segment_bytes, files, named, floor, owed })
    }

    fn path(&self, segment: u64) -> String {
        format!("{}/{segment:08}", self.dir)
    }

    fn stored(&self) -> io::Result<BTreeSet<u64>> {
        Ok(self.disk.list(&self.dir)?.iter().filter_map(|name| name.parse::<u32>().ok().map(u64::from)).collect())
    }

    fn file(&self, segment: u64, create: bool) -> io::Result<Option<Arc<dyn File>>> {
        let mut files = locked(&self.files);
        if segment < self.floor.load(Ordering::Relaxed) {
            return Ok(None);
        }
        if let Some(file) = files.get(&segment) {
            return Ok(Some(file.clone()));
        }
        let path = self.path(segment);
        let file = match if create { self.disk.open_or_create(&path) } else { self.disk.open(&path) } {
            Err(error) if error.kind() == ErrorKind::NotFound && !create => return Ok(None),
            other => other?,
        };
        files.insert(segment, file.clone());
        Ok(Some(file))
    }

    /// Splits `len` bytes from `offset` into (segment, offset in it, place among the bytes).
    fn pieces(&self, offset: u64, len: usize) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
        let mut done = 0;
        std::iter::from_fn(move || {
            let at = offset + done as u64;
            let within = at % self.segment_bytes;
            let piece = done..len.min(done + (self.segment_bytes - within) as usize);
            done = piece.end;
            (!piece.is_empty()).then_some((at / self.segment_bytes, within, piece))
        })
    }

    /// Whether the files for these bytes have been opened.
    pub fn is_open(&self, offset: u64, len: usize) -> bool {
        self.pieces(offset, len).all(|(segment, ..)| locked(&self.files).contains_key(&segment))
    }

    /// Fills `buffer`. Bytes that are missing read as zeros, which no checksum accepts.
    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        // Copied first: what is no longer owed by then is in the files.
        let end = offset + buffer.len() as u64;
        let part = |(&start, bytes): (&u64, &Vec<u8>)| {
            let (from, to) = (start.max(offset), end.min(start + bytes.len() as u64));
            (from < to)
                .then(|| ((from - offset) as usize, bytes[(from - start) as usize..(to - start) as usize].to_vec()))
        };
        let owed: Vec<_> = locked(&self.owed).range(..end).rev().map_while(part).collect();
        self.read_files(offset, buffer)?;
        owed.iter().for_each(|(at, bytes)| buffer[*at..][..bytes.len()].copy_from_slice(bytes));
        Ok(())
    }

    fn read_files(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for (segment, within, piece) in self.pieces(offset, buffer.len()) {
            let buffer = &mut buffer[piece];
            let Some(file) = self.file(segment, false)? else {
                buffer.fill(0);
                continue;
            };
            match file.read_at(within, buffer) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    buffer.fill(0);
                    let there = file.len()?.saturating_sub(within).min(buffer.len() as u64) as usize;
                    if there > 0 {
                        file.read_at(within, &mut buffer[..there])?;
                    }
                }
                other => other?,
            }
        }
        Ok(())
    }

    /// Writes `bytes`, making files as needed.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (segment, within, piece) in self.pieces(offset, bytes.len()) {
            if let Some(file) = self.file(segment, true)? {
                file.write_at(within, &bytes[piece])?;
            }
        }
        Ok(())
    }

    /// Writes `bytes`, or failing that keeps them readable in memory until a sync can write them.
    pub fn write_or_owe(&self, offset: u64, bytes: &[u8]) {
        if self.write(offset, bytes).is_err() {
            locked(&self.owed).insert(offset, bytes.to_vec());
        }
    }

    /// Makes what was written in `range` durable.
    pub fn sync(&self, range: Range<u64>) -> io::Result<()> {
        let first_owed =
            || locked(&self.owed).range(range.clone()).next().map(|(&offset, bytes)| (offset, bytes.clone()));
        while let Some((offset, bytes)) = first_owed() {
            self.write(offset, &bytes)?;
            locked(&self.owed).remove(&offset);
        }
        for segment in range.start / self.segment_bytes..range.end.div_ceil(self.segment_bytes) {
            let Some(file) = self.file(segment, false)? else { continue };
            file.sync()?;
            if !locked(&self.named).contains(&segment) {
                self.disk.sync_dir(&self.dir)?;
                locked(&self.named).insert(segment);
            }
        }
        Ok(())
    }

    /// Where the last file ends.
    pub fn stored_end(&self) -> io::Result<u64> {
        let Some(&last) = self.stored()?.last() else { return Ok(0) };
        let len = self.file(last, false)?.map_or(Ok(0), |file| file.len())?;
        Ok(last * self.segment_bytes + len.min(self.segment_bytes))
    }

    /// Durably cuts off all from `end` on.
    pub fn truncate(&self, end: u64) -> io::Result<()> {
        let last = end / self.segment_bytes;
        for &segment in self.stored()?.range(last + 1..) {
            locked(&self.files).remove(&segment);
            locked(&self.named).remove(&segment);
            self.disk.remove(&self.path(segment))?;
        }
        if let Some(file) = self.file(last, false)? {
            file.truncate(end % self.segment_bytes)?;
            file.sync()?;
        }
        self.disk.sync_dir(&self.dir)
    }

    /// Deletes the segments that end at or before `offset`.
    pub fn drop_before(&self, offset: u64) -> io::Result<()> {
        let first = offset / self.segment_bytes;
        let closing = {
            let mut files = locked(&self.files);
            self.floor.fetch_max(first, Ordering::Relaxed);
            let kept = files.split_off(&first);
            std::mem::replace(&mut *files, kept)
        };
        drop(closing);
        locked(&self.named).retain(|&segment| segment >= first);
        self.stored()?.range(..first).try_for_each(|&segment| self.disk.remove(&self.path(segment)))
    }

    /// The first offset, not less than `offset`, at which a segment starts.
    pub fn boundary_from(&self, offset: u64) -> u64 {
        offset.next_multiple_of(self.segment_bytes)
    }
}
