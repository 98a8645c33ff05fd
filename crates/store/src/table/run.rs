//! A run: an immutable sorted file of blocks. A top index, read at opening, names groups; a group's index, read when
//! first needed, names blocks and has a filter.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::{Deref, DerefMut, Range},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use instep_disk::{Disk, File};
use instep_model::codec::Reader;

use super::{
    Shape,
    block::{Block, unseal},
    filter,
    key::{Key, rank},
    salvage::{Found, ReadCopy},
};
use crate::{
    locked,
    spare::{Mends, spare_path},
};

pub const TRAILER_BYTES: usize = 32;
/// How much of a run is compared with its spare at a time.
const COMPARED_BYTES: u64 = 256 << 10;

/// Keys whose entries in a run cannot be read. Older runs say nothing true about them either.
#[derive(Debug, Clone, Default)]
pub struct Hole {
    pub from: Key,
    /// The first key beyond it, if there is one.
    pub to: Option<Key>,
    /// See [`Shape::lasting_section`].
    pub lasting_section: Option<u8>,
}

impl Hole {
    pub fn has(&self, key: &[u8]) -> bool {
        key >= &self.from[..]
            && self.to.as_ref().is_none_or(|to| key < &to[..])
            && self.lasting_section.is_none_or(|section| key.first() != Some(&section))
    }
}

/// What jobs share with readers.
#[derive(Debug)]
pub struct RunFile {
    /// `None` if the file is missing or unreadable as a whole.
    file: Option<Arc<dyn File>>,
    salt: u64,
    /// Its extra bytes are the last key.
    pub top: Block,
    pub bytes: u64,
    pub entries: u64,
    pub removals: u64,
    /// The offsets of the damaged blocks met so far. They are holes for every reader from then on, even one that has a
    /// sound copy: what is counted after damage has to be what a merge then keeps.
    holes: Mutex<BTreeSet<u64>>,
    /// Whether there are any.
    holed: AtomicBool,
    /// Raised on meeting one for the first time.
    alarm: Arc<AtomicBool>,
    pub lasting_section: Option<u8>,
    /// Set in a table whose runs have spares.
    twin: Option<Twin>,
}

/// What a run knows of its second copy.
#[derive(Debug)]
struct Twin {
    /// The copy that is not being read, if that could be opened.
    other: Option<Arc<dyn File>>,
    /// Whether either copy has been found wanting.
    is_worn: AtomicBool,
    /// How far the two have been compared.
    compared: AtomicU64,
    /// The indexes of the groups whose own are lost in both copies.
    rebuilt: Mutex<BTreeMap<usize, Block>>,
    path: String,
    mends: Mends,
}

impl Twin {
    fn note_damage(&self) {
        if !self.is_worn.swap(true, Ordering::AcqRel) {
            self.mends.note(&self.path);
        }
    }
}

/// Where the trailers of a run's file start and what they say, if it is whole.
pub fn read_trailer(file: &dyn File, salt: u64) -> io::Result<Option<(u64, [u64; 3])>> {
    let Some(start) = file.len()?.checked_sub(2 * TRAILER_BYTES as u64) else { return Ok(None) };
    let mut trailers = [0; 2 * TRAILER_BYTES];
    file.read_at(start, &mut trailers)?;
    let trailer = trailers.chunks(TRAILER_BYTES).find_map(|copy| unseal(copy, salt));
    Ok(trailer.map(|trailer| (start, std::array::from_fn(|at| u64::from_le_bytes(trailer.as_chunks().0[at])))))
}

impl RunFile {
    pub fn open(disk: &dyn Disk, path: &str, shape: &Shape) -> io::Result<Self> {
        let main = Self::open_copy(disk, path, shape);
        let Some(mends) = shape.spares.clone() else { return main };
        let (is_worn, compared, rebuilt) = Default::default();
        let twin = |other| Twin { other, is_worn, compared, rebuilt, path: path.into(), mends };
        match (main, Self::open_copy(disk, &spare_path(path), shape)) {
            (Ok(main), spare) if !main.is_lost() => {
                // A crash can leave the spare of an earlier run that had this name.
                let size = |run: &Self| (run.bytes, run.entries, run.removals);
                let other = spare.ok().filter(|spare| size(spare) == size(&main)).and_then(|spare| spare.file);
                Ok(Self { twin: Some(twin(other)), ..main })
            }
            (_, Ok(spare)) if !spare.is_lost() => {
                // The original may have only lost its end.
                let twin = twin(disk.open(path).ok());
                twin.note_damage();
                Ok(Self { twin: Some(twin), ..spare })
            }
            (main, spare) => {
                let (lost, mut files) = (spare.and(main)?, Vec::new());
                for path in [path, &spare_path(path)] {
                    match disk.open(path) {
                        Err(error) if error.kind() == ErrorKind::NotFound => {}
                        file => files.push(file?),
                    }
                }
                let mut files = files.into_iter();
                Self { file: files.next(), twin: Some(twin(files.next())), ..lost }.rebuild_top()
            }
        }
    }

    /// Indexes what is left of a run whose end is lost in both copies. Nothing tells how much more it had.
    fn rebuild_top(mut self) -> io::Result<Self> {
        let Some(twin) = self.twin.as_ref().filter(|_| !self.is_lost()) else { return Ok(Self { twin: None, ..self }) };
        for file in self.file.iter().chain(&twin.other) {
            self.bytes = self.bytes.max(file.len()?);
        }
        let mut found = self.search(twin, 0..self.bytes, Key::new())?;
        found.add_gap(self.bytes);
        for gap in found.gaps() {
            self.note_hole(gap);
        }
        let (top, groups) = found.run();
        locked(&twin.rebuilt).extend(groups.into_iter().enumerate());
        twin.is_worn.store(true, Ordering::Release);
        Ok(Self { top, entries: found.entries, ..self })
    }

    /// Finds the blocks in `range` that are sound in either copy.
    fn search(&self, twin: &Twin, range: Range<u64>, first: Key) -> io::Result<Found> {
        let files = [self.file.as_ref(), twin.other.as_ref()];
        let reads = files.map(|file| move |range, bytes: &mut Vec<u8>| self.read_copy(file, range, bytes));
        let mut copies = Vec::<(ReadCopy, u64)>::new();
        for (read, file) in reads.iter().zip(files) {
            copies.extend(file.map(|file| file.len()).transpose()?.map(|len| (read as ReadCopy, len)));
        }
        Found::search(&copies, range, first, self.salt)
    }

    /// The index of a group, or `None` if it is damaged. In a run that has a spare, it is then made again from the blocks.
    pub fn group(&self, at: usize) -> io::Result<Option<Block>> {
        let Some(twin) = &self.twin else { return self.child(&self.top, at, Vec::new()) };
        if let Some(index) = locked(&twin.rebuilt).get(&at) {
            return Ok(Some(index.clone()));
        }
        let own = place(&self.top, at);
        if let Some(index) = self.read_either(twin, own.clone())? {
            return Ok(Some(index));
        }
        let start = at.checked_sub(1).map_or(0, |before| place(&self.top, before).end);
        let found = self.search(twin, start..own.start, fence(&self.top, at).unwrap_or_default())?;
        for gap in found.gaps() {
            self.note_hole(gap);
        }
        twin.note_damage();
        Ok(Some(locked(&twin.rebuilt).entry(at).or_insert(found.group()).clone()))
    }

    fn open_copy(disk: &dyn Disk, path: &str, shape: &Shape) -> io::Result<Self> {
        let lost = Self::growing(shape, None, Block::default(), (0, 0), None);
        let file = match disk.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(lost),
            other => other?,
        };
        let (salt, bytes) = (shape.salt, file.len()?);
        let Some((trailers_start, [top_len, entries, removals])) = read_trailer(&*file, salt)? else { return Ok(lost) };
        for copy in [1, 2] {
            let Some(offset) = trailers_start.checked_sub(top_len.saturating_mul(copy)) else { break };
            let mut top = vec![0; top_len as usize];
            file.read_at(offset, &mut top)?;
            if let Some(top) = Block::parse(top, salt) {
                return Ok(Self {
                    file: Some(file),
                    top,
                    bytes,
                    entries: entries.min(bytes),
                    removals: removals.min(bytes),
                    ..lost
                });
            }
        }
        Ok(lost)
    }

    /// A run whose top index is not in its file yet. It has the damaged blocks of the shorter one `before` it.
    pub fn growing(
        shape: &Shape,
        file: Option<Arc<dyn File>>,
        top: Block,
        (entries, bytes): (u64, u64),
        before: Option<&Self>,
    ) -> Self {
        let holes = before.map(|before| locked(&before.holes).clone()).unwrap_or_default();
        let (holed, holes) = ((!holes.is_empty()).into(), holes.into());
        let (salt, alarm, lasting_section) = (shape.salt, shape.alarm.clone(), shape.lasting_section);
        Self { file, salt, top, bytes, entries, removals: 0, holes, holed, alarm, lasting_section, twin: None }
    }

    /// Has a run written anew that should have a spare and has none. An earlier format or a crash leaves it so.
    pub fn expect_spare(&self) {
        for twin in self.twin.iter().filter(|twin| twin.other.is_none()) {
            twin.is_worn.store(true, Ordering::Release);
        }
    }

    pub fn lacks_spare(&self) -> bool {
        self.twin.as_ref().is_some_and(|twin| twin.other.is_none())
    }

    pub fn is_worn(&self) -> bool {
        self.twin.as_ref().is_some_and(|twin| twin.is_worn.load(Ordering::Acquire))
    }

    /// Compares one more part of the run with its spare, which other reads leave alone. False if no part was left.
    pub fn compare_more(&self) -> bool {
        let Some(twin @ Twin { other: Some(other), .. }) = &self.twin else { return false };
        let start = twin.compared.load(Ordering::Relaxed);
        if start >= self.bytes {
            return false;
        }
        let (range, mut own, mut others) = (start..self.bytes.min(start + COMPARED_BYTES), Vec::new(), Vec::new());
        twin.compared.store(range.end, Ordering::Relaxed);
        let read = self.read(range.clone(), &mut own).and_then(|()| self.read_copy(Some(other), range, &mut others));
        if read.is_err() || own != others {
            twin.note_damage();
        }
        true
    }

    /// Has [`RunFile::compare_more`] begin again.
    pub fn rewind_comparison(&self) {
        if let Some(twin) = &self.twin {
            twin.compared.store(0, Ordering::Relaxed);
        }
    }

    /// The first key beyond a group. The last group ends just after the last key.
    pub fn group_end(&self, at: usize) -> Key {
        fence(&self.top, at + 1).unwrap_or_else(|| [self.top.extra(), &[0]].concat().into())
    }

    pub fn is_lost(&self) -> bool {
        self.file.is_none()
    }

    /// How many damaged blocks have been met.
    pub fn holes(&self) -> usize {
        if self.is_holed() { locked(&self.holes).len() } else { 0 }
    }

    pub fn note_hole(&self, offset: u64) {
        let mut holes = locked(&self.holes);
        if holes.insert(offset) {
            self.holed.store(true, Ordering::Release);
            self.alarm.store(true, Ordering::Release);
        }
    }

    fn is_holed(&self) -> bool {
        self.holed.load(Ordering::Acquire)
    }

    fn is_hole(&self, offset: u64) -> bool {
        self.is_holed() && locked(&self.holes).contains(&offset)
    }

    /// Fills `bytes` with those in `range`, or empties it if the file does not have them.
    pub fn read(&self, range: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.read_copy(self.file.as_ref(), range, bytes)
    }

    /// [`RunFile::read`] before [`RunFile::parse_or_mend`], which deals with a failure block by block if there is a spare.
    pub fn read_ahead(&self, range: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
        self.read(range, bytes).or_else(|error| if self.twin.is_some() { Ok(()) } else { Err(error) })
    }

    fn read_copy(&self, file: Option<&Arc<dyn File>>, range: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
        let Some(file) = file.filter(|_| range.start <= range.end && range.end <= self.bytes) else {
            bytes.clear();
            return Ok(());
        };
        bytes.resize((range.end - range.start) as usize, 0);
        match file.read_at(range.start, bytes).inspect_err(|_| bytes.clear()) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(()),
            other => other,
        }
    }

    /// The block that was read from `offset`, or `None` if it is damaged.
    pub fn parse<B: Deref<Target = [u8]>>(&self, offset: u64, bytes: B) -> Option<Block<B>> {
        let block = Block::parse(bytes, self.salt ^ offset).filter(|_| !self.is_hole(offset));
        if block.is_none() {
            self.note_hole(offset);
        }
        block
    }

    /// [`RunFile::parse`] for the `bytes` that were read from `range`, or else for those of the spare.
    pub fn parse_or_mend(&self, range: Range<u64>, bytes: Vec<u8>) -> io::Result<Option<Block>> {
        let Some(twin) = self.twin.as_ref().filter(|_| !self.is_hole(range.start)) else {
            return Ok(self.parse(range.start, bytes));
        };
        if let Some(block) = Block::parse(bytes, self.salt ^ range.start) {
            return Ok(Some(block));
        }
        let block = self.read_either(twin, range.clone())?;
        if block.is_none() {
            self.note_hole(range.start);
        }
        Ok(block)
    }

    /// The block in `range`, from whichever copy has it sound.
    fn read_either(&self, twin: &Twin, range: Range<u64>) -> io::Result<Option<Block>> {
        let (seed, mut failure) = (self.salt ^ range.start, Ok(()));
        for (file, is_other) in [(&self.file, false), (&twin.other, true)] {
            let mut bytes = Vec::new();
            failure = failure.and(self.read_copy(file.as_ref(), range.clone(), &mut bytes));
            if let Some(block) = Block::parse(bytes, seed) {
                is_other.then(|| twin.note_damage());
                return Ok(Some(block));
            }
        }
        // A disk that fails reads may recover, and a hole would give up for good what no node can give back.
        failure.map(|()| None)
    }

    /// The block that entry `at` of `index` names, or `None` if it is damaged. It reuses `bytes`.
    pub fn child(&self, index: &Block, at: usize, mut bytes: Vec<u8>) -> io::Result<Option<Block>> {
        let range = place(index, at);
        self.read_ahead(range.clone(), &mut bytes)?;
        self.parse_or_mend(range, bytes)
    }
}

/// Where the block is that entry `at` of an index names.
pub fn place(index: &Block, at: usize) -> Range<u64> {
    let mut input = Reader::new(index.entry(at).1.unwrap_or_default());
    let (offset, len) = (input.varint().unwrap_or(0), input.varint().unwrap_or(0));
    offset..offset.saturating_add(len)
}

/// The key of entry `at` of an index: no key in the block that it names is less.
pub fn fence(index: &Block, at: usize) -> Option<Key> {
    (at < index.len()).then(|| {
        let mut key = Key::from_slice(index.shared());
        key.extend_from_slice(index.entry(at).0);
        key
    })
}

#[derive(Debug, Default)]
struct CachedGroup {
    index: OnceLock<Block>,
    used: AtomicBool,
}

/// What one run says of the first key with a given start.
pub enum Probe<T> {
    /// It has none.
    Absent,
    Found(T),
    /// It takes a cursor to tell: the run is damaged, or the answer is not in the first block that could have it.
    Unsure,
}

/// The start of a key that is looked up among many.
#[derive(Debug, Clone, Copy)]
pub struct Sought {
    pub start: [u8; 16],
    /// For the filters.
    pub hash: u64,
    /// Its place among all, until a run has answered for it.
    pub place: Option<u32>,
}

/// The last block that a probe read, and its offset: probes in key order mostly want it again.
pub type LastBlock = Option<(u64, Block)>;

/// A run and what is cached of it.
#[derive(Debug)]
pub struct Run {
    /// The first and last flush whose writes it holds.
    pub generations: (u64, u64),
    pub file: Arc<RunFile>,
    /// How many holes the runs that it was made from had.
    pub absorbed_holes: usize,
    /// The ranks of the groups' fences, then that of the last key.
    ranks: Vec<u128>,
    groups: Vec<CachedGroup>,
    recent: Mutex<LastBlock>,
}

impl Run {
    pub fn new(generations: (u64, u64), file: Arc<RunFile>) -> Self {
        let top = &file.top;
        let ranks = (0..top.len()).filter_map(|at| fence(top, at)).map(|key| rank(&key)).chain([rank(top.extra())]);
        let groups = (0..top.len()).map(|_| CachedGroup::default()).collect();
        Self { generations, absorbed_holes: 0, ranks: ranks.collect(), groups, file, recent: Mutex::default() }
    }

    /// Forgets the groups that nothing has used since the last call.
    pub fn evict(&mut self) {
        for group in &mut self.groups {
            if !std::mem::take(group.used.get_mut()) {
                group.index.take();
            }
        }
    }

    /// A group's index, or `None` if it is damaged.
    #[inline]
    pub fn group(&self, at: usize) -> io::Result<Option<&Block>> {
        if self.file.is_holed() && self.file.is_hole(place(&self.file.top, at).start) {
            return Ok(None);
        }
        let cached = &self.groups[at];
        if !cached.used.load(Ordering::Relaxed) {
            cached.used.store(true, Ordering::Relaxed);
        }
        if cached.index.get().is_none()
            && let Some(index) = self.file.group(at)?
        {
            cached.index.get_or_init(|| index);
        }
        Ok(cached.index.get())
    }

    /// The group in which a key that starts with `start` would be, unless the run's range rules it out.
    /// `start` is a whole key or has at least 16 bytes.
    #[inline]
    fn group_of(&self, start: &[u8]) -> Option<usize> {
        let own = rank(start);
        match self.ranks.partition_point(|&other| other < own) {
            _ if self.groups.is_empty() => None,
            at if self.ranks.get(at) == Some(&own) => Some(self.file.top.seek(start, true).saturating_sub(1)),
            at => at.checked_sub(1).filter(|&group| group < self.groups.len()),
        }
    }

    /// The places of those keys of which [`Run::probe`] could say anything but "absent".
    pub fn sift(&self, sought: &[Sought], places: &mut Vec<usize>) -> io::Result<()> {
        places.clear();
        places.extend(0..sought.len());
        // The ranks that lie strictly inside the last group met, and its filter.
        let (mut inside, mut bits, mut kept) = (0..0, &[][..], 0);
        for (place, &Sought { ref start, hash, .. }) in sought.iter().enumerate() {
            places[kept] = place;
            if !inside.contains(&rank(start)) {
                let Some(at) = self.group_of(start) else { continue };
                inside = self.ranks[at].saturating_add(1)..self.ranks[at + 1];
                bits = self.group(at)?.map_or(&[], Block::extra);
            }
            kept += usize::from(filter::may_have(bits, hash));
        }
        places.truncate(kept);
        if self.file.is_holed() {
            *places = (0..sought.len()).collect();
        }
        Ok(())
    }

    /// Reads the first entry whose key starts with `start`, which has the filter hash `hash`. `read` gets the key in
    /// two parts, and must not use this run.
    #[inline]
    pub fn probe<T>(
        &self,
        start: &[u8],
        hash: u64,
        read: impl FnOnce([&[u8]; 2], Option<&[u8]>) -> T,
    ) -> io::Result<Probe<T>> {
        self.probe_with(|| locked(&self.recent), start, hash, read)
    }

    /// [`Run::probe`], with the caller's own place for the last block.
    #[inline]
    pub fn probe_with<T, Last: DerefMut<Target = LastBlock>>(
        &self,
        last_block: impl FnOnce() -> Last,
        start: &[u8],
        hash: u64,
        read: impl FnOnce([&[u8]; 2], Option<&[u8]>) -> T,
    ) -> io::Result<Probe<T>> {
        if self.file.is_holed() {
            return Ok(Probe::Unsure);
        }
        self.probe_blocks(last_block, start, hash, read)
    }

    /// Whether the run has an entry for the whole `key`, which may be a removal. It is unsure only if damage may hide one.
    pub fn has_entry(&self, key: &[u8], hash: u64) -> io::Result<Probe<()>> {
        if self.file.is_lost() {
            return Ok(Probe::Unsure);
        }
        let is_key = |[shared, rest]: [&[u8]; 2], _: Option<&[u8]>| shared.len() + rest.len() == key.len();
        Ok(match self.probe_blocks(|| Box::new(None), key, hash, is_key)? {
            Probe::Found(true) => Probe::Found(()),
            Probe::Unsure if self.file.is_holed() => Probe::Unsure,
            _ => Probe::Absent,
        })
    }

    #[inline]
    fn probe_blocks<T, Last: DerefMut<Target = LastBlock>>(
        &self,
        last_block: impl FnOnce() -> Last,
        start: &[u8],
        hash: u64,
        read: impl FnOnce([&[u8]; 2], Option<&[u8]>) -> T,
    ) -> io::Result<Probe<T>> {
        let Some(at) = self.group_of(start) else { return Ok(Probe::Absent) };
        let Some(group) = self.group(at)?.filter(|group| group.len() > 0) else { return Ok(Probe::Unsure) };
        if !filter::may_have(group.extra(), hash) {
            return Ok(Probe::Absent);
        }
        let guess = group.guess(rank(start), &(self.ranks[at]..self.ranks[at + 1]));
        let in_group = group.seek_near(start, true, Some(guess)).saturating_sub(1);
        let (offset, mut recent) = (place(group, in_group).start, last_block());
        if recent.as_ref().is_none_or(|(held, _)| *held != offset) {
            let buffer = recent.take().map(|(_, block)| block.into_bytes()).unwrap_or_default();
            *recent = self.file.child(group, in_group, buffer)?.map(|block| (offset, block));
        }
        let Some((_, block)) = &*recent else { return Ok(Probe::Unsure) };
        let entry = block.seek(start, false);
        if entry == block.len() {
            let next = fence(group, in_group + 1).or_else(|| fence(&self.file.top, at + 1));
            return Ok(if next.is_some_and(|next| next.starts_with(start)) { Probe::Unsure } else { Probe::Absent });
        }
        let (shared, (rest, value)) = (block.shared(), block.entry(entry));
        let starts =
            start.strip_prefix(shared).map_or_else(|| shared.starts_with(start), |start| rest.starts_with(start));
        Ok(if starts { Probe::Found(read([shared, rest], value)) } else { Probe::Absent })
    }
}
