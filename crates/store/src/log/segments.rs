//! One long run of bytes, kept as equal files in a folder so that its start can be deleted.
//!
//! A node's log from before format 6 may also have *extents*: files that were written elsewhere, and made a range of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock, PoisonError, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use instep_disk::{Disk, File, PAGE_BYTES, is_bad_sector, is_damaged_file};

use crate::{locked, plausible, spare::Mends};

/// Byte `n` is in the file named `n / segment_bytes`. Any thread may use it.
#[derive(Debug)]
pub struct Segments {
    disk: Arc<dyn Disk>,
    dir: String,
    /// The name of the only file, if it is never split.
    single: Option<String>,
    segment_bytes: u64,
    /// The length of the files' names.
    digits: usize,
    files: Mutex<BTreeMap<u64, Arc<dyn File>>>,
    /// The segments whose names are known to be durable.
    named: Mutex<BTreeSet<u64>>,
    /// The first segment that is still wanted. Late writes to earlier ones must not bring them back.
    floor: AtomicU64,
    /// Bytes, by offset, that could not be written and are read from here instead.
    owed: Mutex<BTreeMap<u64, Vec<u8>>>,
    /// Where the files have yet to be cut off. Nothing is written beyond it before that.
    owed_cut: Mutex<Option<u64>>,
    /// In order. The segments have a gap where each is.
    extents: RwLock<Vec<Extent>>,
    /// Where the last of them ends. Most reads lie beyond it, and take no lock.
    extents_end: AtomicU64,
    /// Whether all that has been written again is known to be durable. A process that was killed may have left some.
    are_overwrites_synced: AtomicBool,
    /// A copy, from which the pages are read that the disk fails to read here.
    stand_in: OnceLock<Arc<Segments>>,
    /// See [`Segments::pass_over_damaged_files`].
    passed_over: OnceLock<BTreeSet<u64>>,
}

#[derive(Debug, Clone)]
struct Extent {
    range: Range<u64>,
    file: Arc<dyn File>,
}

/// Fills `buffer`, with zeros beyond the file's end.
fn read_or_zeros(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_at(offset, buffer) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            buffer.fill(0);
            let there = file.len()?.saturating_sub(offset).min(buffer.len() as u64) as usize;
            if there > 0 { file.read_at(offset, &mut buffer[..there]) } else { Ok(()) }
        }
        other => other,
    }
}

impl Segments {
    pub const DIGITS: usize = 8;
    /// Tells [short](Self::short) segments from any others in their folder.
    pub const SHORT_DIGITS: usize = 10;

    /// Touches no file.
    pub fn new(disk: Arc<dyn Disk>, dir: String, segment_bytes: u64) -> Arc<Self> {
        Self::with(disk, dir, None, segment_bytes, Self::DIGITS)
    }

    /// Segments of 1 MiB, which soon give their room back. Touches no file.
    pub fn short(disk: Arc<dyn Disk>, dir: String) -> Arc<Self> {
        Self::with(disk, dir, None, 1 << 20, Self::SHORT_DIGITS)
    }

    /// The bytes of one file, however many. Touches no file.
    pub fn single(disk: Arc<dyn Disk>, dir: String, name: String) -> Arc<Self> {
        Self::with(disk, dir, Some(name), 1 << 60, Self::DIGITS)
    }

    fn with(disk: Arc<dyn Disk>, dir: String, single: Option<String>, segment_bytes: u64, digits: usize) -> Arc<Self> {
        let (files, named, floor, owed, owed_cut, extents, extents_end, are_overwrites_synced, stand_in) =
            Default::default();
        Arc::new(Self {
            disk,
            dir,
            single,
            segment_bytes,
            digits,
            files,
            named,
            floor,
            owed,
            owed_cut,
            extents,
            extents_end,
            are_overwrites_synced,
            stand_in,
            passed_over: OnceLock::new(),
        })
    }

    /// Files of the same size in another folder.
    pub fn alike(&self, disk: Arc<dyn Disk>, dir: String) -> Arc<Self> {
        Self::with(disk, dir, None, self.segment_bytes, self.digits)
    }

    /// The same files, by way of another view of their disk.
    pub fn through(&self, disk: Arc<dyn Disk>) -> Arc<Self> {
        self.alike(disk, self.dir.clone())
    }

    pub fn stand_in(&self, copy: Arc<Self>) {
        self.stand_in.get_or_init(|| copy);
    }

    /// Does without the files that the file system refuses to open, unless one `is_needed`. Such a file cannot be replaced
    /// or removed either, so it reads as missing, and writes to it are dropped. Call it before any other use.
    pub fn pass_over_damaged_files(&self, mends: &Mends, is_needed: impl Fn(u64) -> bool) -> io::Result<()> {
        let mut damaged = self.stored()?;
        damaged.retain(|segment| {
            self.disk.open(&self.path(*segment)).is_err_and(|error| is_damaged_file(&error)) && !is_needed(*segment)
        });
        for segment in self.passed_over.get_or_init(|| damaged) {
            mends.note(&self.path(*segment));
        }
        Ok(())
    }

    /// Whether a segment has a file that opens.
    pub fn has_file(&self, segment: u64) -> bool {
        matches!(self.file(segment, false), Ok(Some(_)))
    }

    pub fn is_passed_over(&self, segment: u64) -> bool {
        self.passed_over.get().is_some_and(|segments| segments.contains(&segment))
    }

    /// Removes a file that is no longer wanted. One that the file system refuses to look up has to wait for its repair.
    fn remove_unwanted(&self, segment: u64) -> io::Result<()> {
        let path = self.path(segment);
        match self.disk.remove(&path) {
            Err(_) if self.disk.open(&path).is_err_and(|error| is_damaged_file(&error)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Finds the extents of a node's log. Call it before any other use.
    pub fn find_extents(&self) -> io::Result<Vec<Range<u64>>> {
        let range = |name: &str| {
            let (start, end) = name.strip_prefix("extent-")?.split_once('-')?;
            Some(plausible(start.parse().ok()?).ok()?..plausible(end.parse().ok()?).ok()?)
        };
        let mut extents = self.extents.write().unwrap_or_else(PoisonError::into_inner);
        for range in self.disk.list(&self.dir)?.iter().filter_map(|name| range(name)) {
            if range.start >= self.extents_end() && !range.is_empty() {
                self.extents_end.store(range.end, Ordering::Release);
                extents.push(Extent { file: self.disk.open(&self.extent_path(&range))?, range });
            }
        }
        Ok(extents.iter().map(|extent| extent.range.clone()).collect())
    }

    fn extent_path(&self, range: &Range<u64>) -> String {
        format!("{}/extent-{:016}-{:016}", self.dir, range.start, range.end)
    }

    /// Takes out the last extent, if it starts at `offset` or later.
    fn take_extent_from(&self, offset: u64) -> Option<Extent> {
        self.extents.write().unwrap_or_else(PoisonError::into_inner).pop_if(|last| last.range.start >= offset)
    }

    fn extents_end(&self) -> u64 {
        self.extents_end.load(Ordering::Acquire)
    }

    /// Looks at the first extent that ends after `offset`.
    fn next_extent<T>(&self, offset: u64, look: impl FnOnce(&Extent) -> T) -> Option<T> {
        if offset >= self.extents_end() {
            return None;
        }
        let extents = self.extents.read().unwrap_or_else(PoisonError::into_inner);
        extents.get(extents.partition_point(|extent| extent.range.end <= offset)).map(look)
    }

    fn path(&self, segment: u64) -> String {
        match &self.single {
            Some(name) => format!("{}/{name}", self.dir),
            None => format!("{}/{segment:0digits$}", self.dir, digits = self.digits),
        }
    }

    /// The numbers of the segments that have a file.
    pub fn stored(&self) -> io::Result<BTreeSet<u64>> {
        if self.single.is_some() {
            return Ok(self.file(0, false)?.map(|_| 0).into_iter().collect());
        }
        let names = self.disk.list(&self.dir)?.into_iter().filter(|name| self.is_own_name(name));
        Ok(names.filter_map(|name| name.parse::<u32>().ok().map(u64::from)).collect())
    }

    fn is_own_name(&self, name: &str) -> bool {
        (name.len() == Self::SHORT_DIGITS) == (self.digits == Self::SHORT_DIGITS)
    }

    fn file(&self, segment: u64, create: bool) -> io::Result<Option<Arc<dyn File>>> {
        let mut files = locked(&self.files);
        if segment < self.floor.load(Ordering::Relaxed) || self.is_passed_over(segment) {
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
            let piece = done..done + (self.segment_bytes - within).min((len - done) as u64) as usize;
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
        match (self.read_files(offset, buffer), self.stand_in.get()) {
            (outcome, Some(copy)) if is_bad_sector(&outcome) => self.read_around_bad_sectors(copy, offset, buffer)?,
            (outcome, _) => outcome?,
        }
        for (at, bytes) in &owed {
            buffer[*at..][..bytes.len()].copy_from_slice(bytes);
        }
        Ok(())
    }

    #[cold]
    fn read_around_bad_sectors(&self, copy: &Self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let within = offset % PAGE_BYTES;
            let (page, rest) = buffer.split_at_mut(buffer.len().min((PAGE_BYTES - within) as usize));
            match self.read_files(offset, page) {
                outcome if is_bad_sector(&outcome) && offset - within < copy.stored_end()? => {
                    copy.read_files(offset, page)?;
                    // The copy's owner deletes its files, and their room comes back only once they are closed.
                    locked(&copy.files).clear();
                }
                outcome => outcome?,
            }
            offset += page.len() as u64;
            buffer = rest;
        }
        Ok(())
    }

    /// Splits `len` bytes from `offset` at the ends of extents. `each` gets a part's extent if it has one, where it
    /// starts in that or else in the segments, and its place among the bytes.
    fn split(
        &self,
        offset: u64,
        len: usize,
        mut each: impl FnMut(Option<&dyn File>, u64, Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut done = 0;
        while done < len {
            let at = offset + done as u64;
            let Some(Extent { range, file }) = self.next_extent(at, Extent::clone) else {
                return each(None, at, done..len);
            };
            let (file, within, end) =
                if range.start <= at { (Some(&*file), at - range.start, range.end) } else { (None, at, range.start) };
            let part = done..(end - offset).min(len as u64) as usize;
            done = part.end;
            each(file, within, part)?;
        }
        Ok(())
    }

    /// [`Segments::read`], of just what these files have.
    pub fn read_files(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.split(offset, buffer.len(), |extent, at, part| match extent {
            Some(file) => read_or_zeros(file, at, &mut buffer[part]),
            None => self.read_segments(at, &mut buffer[part]),
        })
    }

    /// Writes bytes again that have been written before, in extents too.
    pub fn overwrite(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.split(offset, bytes.len(), |extent, at, part| match extent {
            Some(file) => file.write_at(at, &bytes[part]),
            None => self.write(at, &bytes[part]),
        })?;
        self.are_overwrites_synced.store(false, Ordering::Release);
        Ok(())
    }

    /// Makes what has been overwritten durable. Only for files that nobody appends to, whose writer would not hear of a failure.
    pub fn sync_overwritten(&self) -> io::Result<()> {
        if self.are_overwrites_synced.swap(true, Ordering::AcqRel) {
            return Ok(());
        }
        let extents = self.extents.read().unwrap_or_else(PoisonError::into_inner).clone();
        let synced = extents.iter().try_for_each(|extent| extent.file.sync());
        let synced = synced.and_then(|()| self.sync(0..self.stored_end()?));
        synced.inspect_err(|_| self.are_overwrites_synced.store(false, Ordering::Release))
    }

    fn read_segments(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        for (segment, within, piece) in self.pieces(offset, buffer.len()) {
            match self.file(segment, false)? {
                Some(file) => read_or_zeros(&*file, within, &mut buffer[piece])?,
                None => buffer[piece].fill(0),
            }
        }
        Ok(())
    }

    /// Writes `bytes`, making files as needed.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.cut_if_owed(offset + bytes.len() as u64)?;
        for (segment, within, piece) in self.pieces(offset, bytes.len()) {
            if let Some(file) = self.file(segment, true)? {
                file.write_at(within, &bytes[piece])?;
            }
        }
        Ok(())
    }

    /// [`Segments::write`] at the end of what the stand-in has, where a bad sector would otherwise fail every write.
    ///
    /// The system reads a page before it changes a part of it, so whole pages are written, and may end in zeros.
    pub fn write_over_bad_sector(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let start = offset - offset % PAGE_BYTES;
        let mut pages = vec![0; (offset - start) as usize];
        self.read(start, &mut pages)?;
        pages.extend_from_slice(bytes);
        pages.resize(pages.len().next_multiple_of(PAGE_BYTES as usize), 0);
        self.write(start, &pages)
    }

    /// Whether the page that has `offset` cannot be read here, and there is a copy to stand in for it.
    pub fn has_bad_sector_at(&self, offset: u64) -> bool {
        self.stand_in.get().is_some() && is_bad_sector(&self.read_files(offset - offset % PAGE_BYTES, &mut [0]))
    }

    /// Whether these `bytes` can be read at `offset`.
    pub fn has(&self, offset: u64, bytes: &[u8]) -> bool {
        let mut stored = vec![0; bytes.len()];
        self.read(offset, &mut stored).is_ok() && stored == bytes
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

    /// Makes the removal of segments durable.
    pub fn sync_names(&self) -> io::Result<()> {
        match self.disk.sync_dir(&self.dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Writes zeros over whatever else the files have in `range`, and says whether the disk has taken all. It adds to no file.
    ///
    /// A bad sector can pass for zeros and keep its bytes, so `plain` is a view of the files that does not forgive one.
    pub fn zero(&self, range: Range<u64>, plain: &Self) -> io::Result<bool> {
        const ZEROS: [u8; PAGE_BYTES as usize] = [0; PAGE_BYTES as usize];
        let (mut start, mut is_all_zeroed) = (range.start, true);
        while start < range.end {
            let end = (start + 1).next_multiple_of(PAGE_BYTES).min(range.end);
            let zeros = &ZEROS[..(end - start) as usize];
            if !self.has(start, zeros) || is_bad_sector(&plain.read_files(start, &mut [0])) {
                match self.write(start, zeros) {
                    // The other pages need not wait for this one.
                    outcome if is_bad_sector(&outcome) => is_all_zeroed = false,
                    outcome => outcome?,
                }
            }
            start = end;
        }
        Ok(is_all_zeroed)
    }

    /// Where the file of one segment ends.
    pub fn end_of(&self, segment: u64) -> io::Result<u64> {
        let len = self.file(segment, false)?.map_or(Ok(0), |file| file.len())?;
        Ok(segment * self.segment_bytes + len.min(self.segment_bytes))
    }

    /// Where the first file begins, if there is one.
    pub fn stored_start(&self) -> io::Result<Option<u64>> {
        Ok(self.stored()?.first().map(|first| first * self.segment_bytes))
    }

    /// Where the last file ends.
    pub fn stored_end(&self) -> io::Result<u64> {
        let Some(&last) = self.stored()?.last() else { return Ok(self.extents_end()) };
        Ok(self.extents_end().max(self.end_of(last)?))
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

    /// [`Segments::truncate`]. A quota can refuse even that, and it is then left to the first write beyond `end`.
    pub fn truncate_or_owe(&self, end: u64) -> io::Result<()> {
        match self.truncate(end) {
            Err(error) if error.kind() == ErrorKind::StorageFull => *locked(&self.owed_cut) = Some(end),
            outcome => outcome?,
        }
        Ok(())
    }

    fn cut_if_owed(&self, write_end: u64) -> io::Result<()> {
        let mut owed = locked(&self.owed_cut);
        if let Some(end) = owed.filter(|end| *end < write_end) {
            self.truncate(end)?;
            *owed = None;
        }
        Ok(())
    }

    /// Gives back the room of all from `end` on, without an fsync. Unlike [`Segments::truncate`], it never adds to a file.
    pub fn shorten(&self, end: u64) -> io::Result<()> {
        let shorten = |file: &dyn File, len: u64| if file.len()? > len { file.truncate(len) } else { Ok(()) };
        while let Some(last) = self.take_extent_from(end) {
            self.disk.remove(&self.extent_path(&last.range))?;
        }
        if let Some(Extent { range, file }) = self.next_extent(end, Extent::clone) {
            shorten(&*file, end - range.start)?;
        }
        for &segment in self.stored()?.range(end.div_ceil(self.segment_bytes)..).rev() {
            locked(&self.files).remove(&segment);
            locked(&self.named).remove(&segment);
            self.disk.remove(&self.path(segment))?;
        }
        self.file(end / self.segment_bytes, false)?.map_or(Ok(()), |file| shorten(&*file, end % self.segment_bytes))
    }

    /// Deletes all files, without an fsync. A late write makes none again.
    pub fn remove(&self) -> io::Result<()> {
        self.shorten(0)?;
        self.floor.store(u64::MAX / self.segment_bytes, Ordering::Relaxed);
        Ok(())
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
        self.stored()?.range(..first).try_for_each(|&segment| self.remove_unwanted(segment))
    }

    /// Leaves nothing of the bytes before `offset`: the segment that has it gets zeros, durably. Says whether the disk has
    /// taken all of those.
    pub fn wipe_before(&self, offset: u64) -> io::Result<bool> {
        self.wipe_with_view(offset, self)
    }

    /// The same, with a `plain` view as in [`Segments::zero`].
    pub fn wipe_with_view(&self, offset: u64, plain: &Self) -> io::Result<bool> {
        self.drop_before(offset)?;
        let range = offset - offset % self.segment_bytes..offset;
        let is_all_zeroed = self.zero(range.clone(), plain)?;
        self.sync(range)?;
        Ok(is_all_zeroed)
    }

    /// Deletes all segments, and their folder.
    pub fn remove_all(&self) -> io::Result<()> {
        self.drop_before(u64::MAX)?;
        self.disk.remove_dir(&self.dir)
    }

    /// Deletes one segment, without an fsync.
    pub fn drop_segment(&self, segment: u64) -> io::Result<()> {
        locked(&self.files).remove(&segment);
        locked(&self.named).remove(&segment);
        self.remove_unwanted(segment)
    }

    /// Where the segments begin that have not been dropped.
    pub fn first_kept(&self) -> u64 {
        self.floor.load(Ordering::Relaxed) * self.segment_bytes
    }

    /// The first offset, not less than `offset`, at which a segment starts.
    pub fn boundary_from(&self, offset: u64) -> u64 {
        offset.next_multiple_of(self.segment_bytes)
    }
}
