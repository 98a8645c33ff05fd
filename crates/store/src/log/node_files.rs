//! The files of a node's log: segments as they were appended, copies as they came, and the packs that replace both.
//!
//! Each covers a range of offsets, which its name gives, and no offset ever changes. Together they cover the log without
//! gaps, so a missing file reads as damage and there is no manifest. Where a pack and another file overlap, the pack counts.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicU64, Ordering},
    },
};

use instep_disk::{Disk, PAGE_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Files, Holder, Parity, Place, STRIPE_BYTES, Segments,
    names::{ARRIVING, DRAFT, Name, PackName},
    pack::{Pack, Shelf},
    parity,
};
use crate::{
    Offset,
    table::{seal, unseal},
};

/// The first segment is all of a log from before format 6, so it is kept in files of this size.
pub const FIRST_FILE_BYTES: u64 = 1 << 30;
/// The file that says how far the last stripe to be written again was to reach. Only that write can have been torn.
const GROWING: &str = "growing";

/// In the folder of a copy, the file with its first records.
pub const COPIED_RECORDS: &str = "records";

/// A segment or a copy, with its parity. The offsets in both count from its start.
#[derive(Debug)]
pub struct Raw {
    pub start: Offset,
    /// A segment ends where the next file starts.
    end: Option<Offset>,
    pub bytes: Arc<Segments>,
    pub parity: Parity,
}

impl Raw {
    /// Whether it has bytes from `until` on, which a pack has replaced.
    pub fn is_packed_from(&self, until: Offset) -> io::Result<bool> {
        Ok(self.bytes.stored_end()? > until - self.start)
    }

    /// Frees what packs have replaced from `offset` on. The stripe that begins before it stays whole, for its parity.
    fn free_from(&self, offset: Offset) -> io::Result<()> {
        let stripes = offset.saturating_sub(self.start).div_ceil(STRIPE_BYTES);
        if stripes == 0 {
            self.parity.remove()?;
            return self.bytes.remove();
        }
        self.parity.shorten(stripes)?;
        self.bytes.shorten(stripes * STRIPE_BYTES)
    }
}

#[derive(Debug, Default)]
struct State {
    /// By where each starts. The last is always a segment, which may have no file yet.
    holders: BTreeMap<Offset, Holder>,
    /// The ranges that have come as copies, by their ends.
    extents: BTreeMap<Offset, Offset>,
}

impl State {
    fn extent_from(&self, offset: Offset) -> Option<Range<Offset>> {
        self.extents.range(offset.saturating_add(1)..).next().map(|(end, start)| *start..*end)
    }

    /// What has the byte at `offset`, and where that ends.
    fn holder_at(&self, offset: Offset) -> (Holder, Offset) {
        let next = self.holders.range(offset.saturating_add(1)..).next().map_or(Offset::MAX, |(start, _)| *start);
        match self.holders.range(..=offset).next_back() {
            Some((_, holder)) if offset < own_end(holder) => (holder.clone(), next.min(own_end(holder))),
            _ => (Holder::Plain, next),
        }
    }

    fn last_segment(&self) -> Arc<Raw> {
        match self.holders.last_key_value() {
            Some((_, Holder::Raw(raw))) => raw.clone(),
            _ => unreachable!("the last file is a segment"),
        }
    }
}

fn own_end(holder: &Holder) -> Offset {
    match holder {
        Holder::Raw(raw) => raw.end.unwrap_or(Offset::MAX),
        Holder::Pack(pack) => pack.name.range.end,
        Holder::Plain => Offset::MAX,
    }
}

/// Any thread may read them. One at a time may append, and one at a time may pack or write parity.
#[derive(Debug)]
pub struct NodeFiles {
    pub shelf: Arc<Shelf>,
    parity_dir: String,
    state: RwLock<State>,
    /// Where the last segment starts. Each append asks.
    last_start: AtomicU64,
}

impl NodeFiles {
    /// Finds the files under `dir`, and finishes deleting what packs have replaced.
    pub fn open(disk: Arc<dyn Disk>, dir: &str, salt: u64) -> io::Result<Arc<Self>> {
        let shelf = Shelf::new(disk, format!("{dir}/log"), salt);
        let files = Self { shelf, parity_dir: format!("{dir}/parity"), state: RwLock::default(), last_start: 0.into() };
        let (disk, dir) = (&files.shelf.disk, &files.shelf.dir);
        let listed = disk.list(dir)?;
        // The last process may have died before the last name was durable.
        if listed.iter().any(|name| name.contains('-')) {
            disk.sync_dir(dir)?;
        }
        if listed.iter().any(|name| name == DRAFT) {
            disk.remove(&format!("{dir}/{DRAFT}"))?;
        }
        let mut names: Vec<_> = listed.iter().filter_map(|name| Name::parse(name)).collect();
        for start in listed.iter().filter_map(|name| name.strip_prefix(ARRIVING)?.parse().ok()) {
            files.remove_unfinished_extent(&mut names, start)?;
        }
        let first = files.first_segment();
        let mut state = State::default();
        state.extents.extend(first.bytes.find_extents()?.into_iter().map(|extent| (extent.end, extent.start)));
        let (mut raws, mut packs) = (vec![first], Vec::new());
        for name in &names {
            match name {
                Name::Segment(_) | Name::Copy(_) => raws.push(files.raw(name)),
                Name::Pack(name) => packs.push(Pack::new(files.shelf.clone(), name.clone())),
            }
        }
        // A copy takes the place of the empty segment that began where it does, and a pack of all that is older.
        raws.sort_by_key(|raw| raw.end.is_some());
        packs.sort_by_key(|pack| pack.name.generation);
        for raw in raws {
            state.extents.extend(raw.end.map(|end| (end, raw.start)));
            state.holders.insert(raw.start, Holder::Raw(raw));
        }
        *files.state_mut() = state;
        for pack in packs {
            if let Err(error) = files.replace_with(pack) {
                tracing::warn!(%error, "cannot delete what a pack has replaced");
            }
        }
        let last_end = files.state().holders.values().next_back().map_or(Offset::MAX, own_end);
        if last_end < Offset::MAX {
            // The offsets of an extent are never used again, even if its last files are lost.
            files.begin_segment(last_end.max(files.extents_end()));
        }
        files.last_start.store(files.state().last_segment().start, Ordering::Relaxed);
        files.remove_stray_parity(&names)?;
        Ok(Arc::new(files))
    }

    /// One of the files under `dir` that no release before format 6 knows, if there is any.
    pub fn any_named_file(disk: &dyn Disk, dir: &str) -> io::Result<Option<String>> {
        Ok(disk.list(&format!("{dir}/log"))?.into_iter().find(|name| Name::parse(name).is_some()))
    }

    fn remove_unfinished_extent(&self, names: &mut Vec<Name>, start: Offset) -> io::Result<()> {
        let Shelf { disk, dir, .. } = &*self.shelf;
        let is_of_it = |name: &mut Name| match name {
            Name::Segment(_) => false,
            Name::Copy(extent) => extent.start == start,
            Name::Pack(name) => name.extent.as_ref().is_some_and(|extent| extent.start == start),
        };
        for name in names.extract_if(.., is_of_it) {
            disk.remove(&format!("{dir}/{name}"))?;
        }
        disk.sync_dir(dir)?;
        disk.remove(&format!("{dir}/{ARRIVING}{start}"))?;
        disk.sync_dir(dir)
    }

    /// The parity of a lost segment would mend another that came to start at the same offset.
    fn remove_stray_parity(&self, names: &[Name]) -> io::Result<()> {
        let disk = &self.shelf.disk;
        let mut strays = disk.list(&self.parity_dir)?;
        strays.retain(|name| Name::parse(name).is_some_and(|name| !names.contains(&name)));
        for name in &strays {
            disk.remove(&format!("{}/{name}", self.parity_dir))?;
        }
        if strays.is_empty() { Ok(()) } else { disk.sync_dir(&self.parity_dir) }
    }

    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.state.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn state_mut(&self) -> RwLockWriteGuard<'_, State> {
        self.state.write().unwrap_or_else(PoisonError::into_inner)
    }

    fn first_segment(&self) -> Arc<Raw> {
        let Shelf { disk, dir, salt, mended_blocks, .. } = &*self.shelf;
        let parity_files = Segments::new(disk.clone(), self.parity_dir.clone(), parity::stored_bytes(FIRST_FILE_BYTES));
        let parity = Parity::new(parity_files, 0, *salt, mended_blocks.clone());
        Arc::new(Raw { start: 0, end: None, bytes: Segments::new(disk.clone(), dir.clone(), FIRST_FILE_BYTES), parity })
    }

    fn raw(&self, name: &Name) -> Arc<Raw> {
        let Shelf { disk, dir, salt, mended_blocks, .. } = &*self.shelf;
        let (start, end) = match name {
            Name::Segment(start) => (*start, None),
            Name::Copy(range) => (range.start, Some(range.end)),
            Name::Pack(_) => unreachable!("a pack is not raw"),
        };
        let name = name.to_string();
        let parity_file = Segments::single(disk.clone(), self.parity_dir.clone(), name.clone());
        let parity = Parity::new(parity_file, 0, xxh3_64_with_seed(name.as_bytes(), *salt), mended_blocks.clone());
        Arc::new(Raw { start, end, bytes: Segments::single(disk.clone(), dir.clone(), name), parity })
    }

    /// Where the segment starts to which the log is appended.
    #[inline]
    pub fn last_start(&self) -> Offset {
        self.last_start.load(Ordering::Relaxed)
    }

    /// Closes the last segment at `start`, which is the log's end and lies between batches. Touches no file.
    pub fn begin_segment(&self, start: Offset) {
        let segment = self.raw(&Name::Segment(start));
        self.state_mut().holders.insert(start, Holder::Raw(segment));
        self.last_start.store(start, Ordering::Relaxed);
    }

    /// Durably makes the durable files of a copy these bytes, which lie beyond all others. `packs` have the last of them.
    pub fn splice(&self, from: &str, packs: &[PackName], range: Range<Offset>) -> io::Result<()> {
        let Shelf { disk, dir, .. } = &*self.shelf;
        let (last, name) = (self.state().last_segment(), Name::Copy(range.clone()));
        if last.start == range.start {
            last.free_from(last.start)?;
        }
        // A part of an extent would read as damage, and no rename moves several files.
        let arriving = (!packs.is_empty()).then(|| format!("{dir}/{ARRIVING}{}", range.start));
        if let Some(path) = &arriving {
            disk.create(path)?;
            disk.sync_dir(dir)?;
        }
        for pack in packs {
            disk.rename(&format!("{from}/{pack}"), &format!("{dir}/{}", pack.placed_in(&range)))?;
        }
        disk.rename(&format!("{from}/{COPIED_RECORDS}"), &format!("{dir}/{name}"))?;
        disk.sync_dir(dir)?;
        if let Some(path) = &arriving {
            disk.remove(path)?;
            disk.sync_dir(dir)?;
        }
        let (copy, segment) = (self.raw(&name), self.raw(&Name::Segment(range.end)));
        let mut state = self.state_mut();
        state.holders.extend([(range.start, Holder::Raw(copy)), (range.end, Holder::Raw(segment))]);
        for name in packs.iter().map(|pack| pack.placed_in(&range)) {
            state.holders.insert(name.range.start, Holder::Pack(Pack::new(self.shelf.clone(), name)));
        }
        state.extents.insert(range.end, range.start);
        self.last_start.store(range.end, Ordering::Relaxed);
        Ok(())
    }

    /// Has readers use a pack whose name is durable, and then deletes what it replaces. An error only leaves files over.
    pub fn replace_with(&self, pack: Arc<Pack>) -> io::Result<()> {
        let range = pack.name.range.clone();
        let replaced = {
            let mut state = self.state_mut();
            // A job that failed after its rename may have left a pack that overlaps this one in any way. One that reaches
            // further has records that this one lacks.
            let further = match state.holder_at(range.end).0 {
                Holder::Pack(further) => Some(further.name.range.start),
                Holder::Raw(_) | Holder::Plain => None,
            };
            if further == Some(range.start) {
                return pack.remove();
            }
            let earlier = state.holders.range(..range.start).next_back().map(|(_, holder)| holder.clone());
            let cut = earlier.filter(|holder| matches!(holder, Holder::Raw(_)));
            let covered = state.holders.range(range.clone()).filter(|(start, _)| Some(**start) != further);
            let starts: Vec<_> = covered.map(|(start, _)| *start).collect();
            let replaced: Vec<_> = starts.iter().filter_map(|start| state.holders.remove(start)).chain(cut).collect();
            state.extents.extend(pack.name.extent.as_ref().map(|extent| (extent.end, extent.start)));
            state.holders.insert(range.start, Holder::Pack(pack));
            replaced
        };
        replaced.into_iter().try_for_each(|holder| match holder {
            Holder::Raw(raw) => raw.free_from(range.start),
            Holder::Pack(pack) => pack.remove(),
            Holder::Plain => Ok(()),
        })
    }

    /// The files in order, each with the offsets for which it counts. A gap comes as [`Holder::Plain`], and the last has no end.
    pub fn holders(&self) -> impl Iterator<Item = (Holder, Range<Offset>)> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let start = Some(next).filter(|start| *start < Offset::MAX)?;
            let (holder, until) = self.holder_at(start);
            next = until;
            Some((holder, start..until))
        })
    }

    /// What has the byte at `offset`, and where that ends.
    pub fn holder_at(&self, offset: Offset) -> (Holder, Offset) {
        self.state().holder_at(offset)
    }

    pub fn packs(&self) -> impl Iterator<Item = Arc<Pack>> {
        self.holders().filter_map(|(holder, _)| match holder {
            Holder::Pack(pack) => Some(pack),
            Holder::Raw(_) | Holder::Plain => None,
        })
    }

    /// The first extent that ends after `offset`.
    pub fn extent_from(&self, offset: Offset) -> Option<Range<Offset>> {
        self.state().extent_from(offset)
    }

    /// Whether the first segment still has an extent that 0.7.0 began inside a page. Each bad page there takes two blocks of parity.
    pub fn has_unaligned_extent(&self) -> bool {
        let (Holder::Raw(_), end) = self.holder_at(0) else { return false };
        self.state().extents.values().any(|start| *start < end && !start.is_multiple_of(PAGE_BYTES))
    }

    /// Where the last extent ends.
    pub fn extents_end(&self) -> Offset {
        self.state().extents.last_key_value().map_or(0, |(end, _)| *end)
    }

    /// Where the last extent ends that starts before `offset`, or else where the one starts that has the byte before it.
    pub fn origin_changes_before(&self, offset: Offset) -> Offset {
        let state = self.state();
        let inside = state.extent_from(offset - 1).filter(|extent| extent.start < offset);
        inside.map_or_else(|| state.extents.range(..offset).next_back().map_or(0, |(end, _)| *end), |it| it.start)
    }

    /// Durably drops parity for bytes beyond the log's `end`, which are about to be written anew. Returns how far the rest reaches.
    pub fn cut_off_parity(&self, end: Offset) -> io::Result<Offset> {
        for (holder, range) in self.holders().collect::<Vec<_>>().into_iter().rev() {
            let Holder::Raw(raw) = holder else { return Ok(range.end) };
            let kept = if range.end == Offset::MAX { end - raw.start } else { Offset::MAX };
            if let reach @ 1.. = raw.parity.cut_off(kept)? {
                return Ok(range.end.min(raw.start + reach));
            }
        }
        Ok(0)
    }

    /// Durably says that sound parity is about to be overwritten with some that reaches to `end`.
    pub fn note_growth(&self, end: Offset) -> io::Result<()> {
        let file = self.shelf.disk.open_or_create(&format!("{}/{GROWING}", self.parity_dir))?;
        let mut bytes = end.to_le_bytes().to_vec();
        seal(&mut bytes, 0, self.shelf.salt);
        if file.len()? == 0 {
            self.shelf.disk.sync_dir(&self.parity_dir)?;
        }
        file.write_at(0, &bytes).and_then(|()| file.sync())
    }

    /// Whether a write may have begun that takes a stripe beyond `end`.
    pub fn may_have_grown_past(&self, end: Offset) -> io::Result<bool> {
        let Some(bytes) = self.shelf.disk.read(&format!("{}/{GROWING}", self.parity_dir))? else { return Ok(false) };
        let noted = unseal(&bytes, self.shelf.salt).and_then(|it| it.try_into().ok()).map(u64::from_le_bytes);
        Ok(noted.is_none_or(|noted| noted > end))
    }

    /// Has packs read as far as they can be without their footers. That is for a log that has been given up.
    pub fn salvage(&self) {
        self.shelf.is_salvaged.store(true, Ordering::Relaxed);
    }

    /// How many blocks have been written back from parity.
    pub fn mended_blocks(&self) -> u64 {
        self.shelf.mended_blocks.load(Ordering::Relaxed)
    }

    /// Splits a range at the ends of files. `each` gets a part's raw file if it has one, and the part.
    fn split(
        &self,
        mut range: Range<Offset>,
        mut each: impl FnMut(Option<&Raw>, Range<Offset>) -> io::Result<()>,
    ) -> io::Result<()> {
        while !range.is_empty() {
            let (holder, until) = self.holder_at(range.start);
            let raw = if let Holder::Raw(raw) = &holder { Some(&**raw) } else { None };
            each(raw, range.start..until.min(range.end))?;
            range.start = until;
        }
        Ok(())
    }
}

/// A part of some bytes that start at `offset`, as a range among them.
fn among(offset: Offset, part: &Range<Offset>) -> Range<usize> {
    (part.start - offset) as usize..(part.end - offset) as usize
}

impl Files for NodeFiles {
    /// What is packed reads as zeros.
    fn read(&self, offset: Offset, buffer: &mut [u8]) -> io::Result<()> {
        self.split(offset..offset + buffer.len() as u64, |raw, part| {
            let buffer = &mut buffer[among(offset, &part)];
            let Some(raw) = raw else {
                buffer.fill(0);
                return Ok(());
            };
            raw.bytes.read(part.start - raw.start, buffer)
        })
    }

    fn write(&self, offset: Offset, bytes: &[u8]) -> io::Result<()> {
        self.split(offset..offset + bytes.len() as u64, |raw, part| {
            let raw = raw.ok_or_else(|| io::Error::other("the log has lost the file that it is to write"))?;
            raw.bytes.write(part.start - raw.start, &bytes[among(offset, &part)])
        })
    }

    fn sync(&self, range: Range<Offset>) -> io::Result<()> {
        self.split(range, |raw, part| {
            raw.map_or(Ok(()), |raw| raw.bytes.sync(part.start - raw.start..part.end - raw.start))
        })
    }

    /// `end` lies beyond all packs and copies.
    fn truncate(&self, end: Offset) -> io::Result<()> {
        let later = self.state_mut().holders.split_off(&(end + 1));
        for holder in later.into_values().rev() {
            if let Holder::Raw(raw) = holder {
                raw.free_from(raw.start)?;
                self.shelf.disk.sync_dir(&self.parity_dir)?;
                self.shelf.disk.sync_dir(&self.shelf.dir)?;
            }
        }
        if !matches!(self.holder_at(end).0, Holder::Raw(_)) {
            self.begin_segment(end);
        }
        let last = self.state().last_segment();
        self.last_start.store(last.start, Ordering::Relaxed);
        last.bytes.truncate(end - last.start)
    }

    fn stored_end(&self) -> io::Result<Offset> {
        let last = self.state().last_segment();
        // A segment from a backup may start within a copy.
        Ok(self.extents_end().max(last.start + last.bytes.stored_end()?))
    }

    fn place(&self, offset: Offset) -> Place {
        let state = self.state();
        let (holder, until) = state.holder_at(offset);
        match state.extent_from(offset) {
            Some(extent) if extent.start <= offset => {
                Place { holder, origin: extent.start, until: until.min(extent.end) }
            }
            next => Place { holder, origin: 0, until: next.map_or(until, |extent| until.min(extent.start)) },
        }
    }

    fn sealed_end(&self) -> Offset {
        self.extents_end().max(self.packed_end())
    }

    fn packed_end(&self) -> Offset {
        self.packs().last().map_or(0, |pack| pack.name.range.end)
    }
}
