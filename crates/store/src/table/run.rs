//! A run: an immutable sorted file of blocks. A top index, read at opening, names groups; a group's index, read when
//! first needed, names blocks and has a filter.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use instep_disk::{Disk, File};
use instep_model::codec::Reader;

use super::{
    Shape,
    block::{Block, unseal},
    filter,
    key::Key,
};
use crate::locked;

const TRAILER_BYTES: usize = 32;

/// Keys whose entries in a run cannot be read. Older runs say nothing true about them either.
#[derive(Debug, Clone, Default)]
pub struct Hole {
    from: Key,
    /// The first key beyond it, if there is one.
    to: Option<Key>,
}

impl Hole {
    pub fn has(&self, key: &Key) -> bool {
        *key >= self.from && self.to.as_ref().is_none_or(|to| key < to)
    }
}

/// What jobs share with readers.
#[derive(Debug)]
pub struct RunFile {
    /// `None` if the file is missing or unreadable as a whole.
    file: Option<Arc<dyn File>>,
    salt: u64,
    top: Block,
    pub bytes: u64,
    pub entries: u64,
    pub removals: u64,
    /// The offsets of the damaged blocks met so far.
    holes: Mutex<BTreeSet<u64>>,
    /// Raised on meeting one for the first time.
    alarm: Arc<AtomicBool>,
}

impl RunFile {
    pub fn open(disk: &dyn Disk, path: &str, shape: &Shape) -> io::Result<Self> {
        let (salt, alarm) = (shape.salt, shape.alarm.clone());
        let (top, holes) = Default::default();
        let lost = Self { file: None, salt, top, bytes: 0, entries: 0, removals: 0, holes, alarm };
        let file = match disk.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(lost),
            other => other?,
        };
        let bytes = file.len()?;
        let Some(trailers_start) = bytes.checked_sub(2 * TRAILER_BYTES as u64) else { return Ok(lost) };
        let mut trailers = [0; 2 * TRAILER_BYTES];
        file.read_at(trailers_start, &mut trailers)?;
        let Some(trailer) = trailers.chunks(TRAILER_BYTES).find_map(|copy| unseal(copy, salt)) else { return Ok(lost) };
        let [top_len, entries, removals] = std::array::from_fn(|at| u64::from_le_bytes(trailer.as_chunks().0[at]));
        for copy in [1, 2] {
            let Some(offset) = trailers_start.checked_sub(top_len.saturating_mul(copy)) else { break };
            let mut top = vec![0; top_len as usize];
            file.read_at(offset, &mut top)?;
            if let Some(top) = Block::parse(top, salt) {
                return Ok(Self { file: Some(file), top, bytes, entries, removals, ..lost });
            }
        }
        Ok(lost)
    }

    pub fn is_lost(&self) -> bool {
        self.file.is_none()
    }

    /// How many damaged blocks have been met.
    pub fn holes(&self) -> usize {
        locked(&self.holes).len()
    }

    pub fn note_hole(&self, offset: u64) {
        if locked(&self.holes).insert(offset) {
            self.alarm.store(true, Ordering::Release);
        }
    }

    /// The block that entry `at` of `index` names, or `None` if it is damaged.
    fn child(&self, index: &Block, at: usize) -> io::Result<Option<Arc<Block>>> {
        let (offset, len) = place(index, at);
        let Some(file) = self.file.as_ref().filter(|_| offset.saturating_add(len) <= self.bytes) else {
            self.note_hole(offset);
            return Ok(None);
        };
        let mut bytes = vec![0; len as usize];
        let block = match file.read_at(offset, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => None,
            other => other.map(|()| Block::parse(bytes, self.salt ^ offset))?,
        };
        if block.is_none() {
            self.note_hole(offset);
        }
        Ok(block.map(Arc::new))
    }
}

/// The offset and length in entry `at` of an index.
fn place(index: &Block, at: usize) -> (u64, u64) {
    let mut input = Reader::new(index.entry(at).1.unwrap_or_default());
    (input.varint().unwrap_or(0), input.varint().unwrap_or(0))
}

fn fence(index: &Block, at: usize) -> Option<Key> {
    (at < index.len()).then(|| {
        let mut key = Key::default();
        key.set(index.shared(), index.entry(at).0);
        key
    })
}

#[derive(Debug, Default)]
struct CachedGroup {
    index: OnceLock<Arc<Block>>,
    used: AtomicBool,
}

/// A run and what is cached of it.
#[derive(Debug)]
pub struct Run {
    /// The first and last flush whose writes it holds.
    pub generations: (u64, u64),
    pub file: Arc<RunFile>,
    groups: Vec<CachedGroup>,
    /// The last block that a seek read, and its offset: lookups in key order mostly want it again.
    recent: Mutex<Option<(u64, Arc<Block>)>>,
}

impl Run {
    pub fn new(generations: (u64, u64), file: Arc<RunFile>) -> Self {
        let groups = (0..file.top.len()).map(|_| CachedGroup::default()).collect();
        Self { generations, file, groups, recent: Mutex::default() }
    }

    /// Forgets the groups that nothing has used since the last call.
    pub fn evict(&mut self) {
        for group in &mut self.groups {
            if !std::mem::take(group.used.get_mut()) {
                group.index.take();
            }
        }
    }

    fn group(&self, at: usize) -> io::Result<Option<&Arc<Block>>> {
        let cached = &self.groups[at];
        cached.used.store(true, Ordering::Relaxed);
        if cached.index.get().is_none()
            && let Some(index) = self.file.child(&self.file.top, at)?
        {
            cached.index.get_or_init(|| index);
        }
        Ok(cached.index.get())
    }

    /// Whether the run may have a key that starts with `start`, whose filter hash is `hash`.
    pub fn may_have(&self, start: &[u8], hash: u64) -> io::Result<bool> {
        let top = &self.file.top;
        if self.file.is_lost() || top.len() == 0 || start > top.extra() {
            return Ok(self.file.is_lost());
        }
        let at = top.seek(start, true).saturating_sub(1);
        Ok(self.group(at)?.is_none_or(|group| filter::may_have(group.extra(), hash)))
    }
}

/// Reads the entries of a run whose keys start with given bytes, in order.
pub struct RunCursor<'a> {
    run: &'a Run,
    /// The next group, and the next block of the current group.
    next_group: usize,
    group: Option<Arc<Block>>,
    next_block: usize,
    block: Option<Arc<Block>>,
    next_entry: usize,
    /// The key to start from, until the first block has been found.
    seeking: Option<Key>,
}

/// What moving a cursor found.
pub enum Step {
    Entry,
    Hole(Hole),
    End,
}

impl<'a> RunCursor<'a> {
    pub fn new(run: &'a Run, from: &[u8]) -> Self {
        let top = &run.file.top;
        let next_group = if from > top.extra() { top.len() } else { top.seek(from, true).saturating_sub(1) };
        Self { run, next_group, group: None, next_block: 0, block: None, next_entry: 0, seeking: Some(Key::new(from)) }
    }

    /// The value of the entry last stepped to, unless it is a removal.
    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.block.as_ref()?.entry(self.next_entry - 1).1
    }

    /// Moves on and sets `key`. Reads no block that lies wholly beyond the keys that start with `within`.
    #[inline]
    pub fn step(&mut self, key: &mut Key, within: &[u8]) -> io::Result<Step> {
        loop {
            if let Some(block) = &self.block
                && self.next_entry < block.len()
            {
                key.set(block.shared(), block.entry(self.next_entry).0);
                self.next_entry += 1;
                return Ok(Step::Entry);
            }
            if let Some(step) = self.load_block(within)? {
                return Ok(step);
            }
        }
    }

    /// Moves to the next block or group, or says why it did not.
    #[cold]
    fn load_block(&mut self, within: &[u8]) -> io::Result<Option<Step>> {
        let (run, top) = (self.run, &self.run.file.top);
        let beyond = |fence: &Key| **fence > *within && !fence.starts_with(within);
        self.block = None;
        if run.file.is_lost() {
            run.file.note_hole(0);
            return Ok(Some(self.seeking.take().map_or(Step::End, |_| Step::Hole(Hole::default()))));
        }
        // A hole in the last block ends after the last key.
        let group_end = |at| fence(top, at).unwrap_or_else(|| Key::new(&[top.extra(), &[0]].concat()));
        if let Some(group) = &self.group
            && let Some(from) = fence(group, self.next_block)
        {
            if beyond(&from) {
                return Ok(Some(Step::End));
            }
            let seeking = self.seeking.take();
            self.block = match seeking {
                Some(_) => Self::seek_block(run, group, self.next_block)?,
                None => run.file.child(group, self.next_block)?,
            };
            self.next_block += 1;
            self.next_entry = self.block.as_ref().zip(seeking).map_or(0, |(block, key)| block.seek(&key, false));
            let to = || Some(fence(group, self.next_block).unwrap_or_else(|| group_end(self.next_group)));
            return Ok(self.block.is_none().then(|| Step::Hole(Hole { from, to: to() })));
        }
        let Some(from) = fence(top, self.next_group).filter(|from| !beyond(from)) else { return Ok(Some(Step::End)) };
        self.group = match self.seeking {
            Some(_) => run.group(self.next_group)?.cloned(),
            None => run.file.child(top, self.next_group)?,
        };
        self.next_group += 1;
        let seeking = self.group.as_ref().zip(self.seeking.as_ref());
        self.next_block = seeking.map_or(0, |(group, key)| group.seek(key, true).saturating_sub(1));
        Ok(self.group.is_none().then(|| Step::Hole(Hole { from, to: Some(group_end(self.next_group)) })))
    }

    fn seek_block(run: &Run, group: &Block, at: usize) -> io::Result<Option<Arc<Block>>> {
        let (offset, _) = place(group, at);
        let mut recent = locked(&run.recent);
        if recent.as_ref().is_none_or(|(held, _)| *held != offset) {
            *recent = run.file.child(group, at)?.map(|block| (offset, block));
        }
        Ok(recent.as_ref().map(|(_, block)| block.clone()))
    }
}
