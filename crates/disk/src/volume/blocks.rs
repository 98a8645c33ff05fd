//! Which blocks of a volume are whose, and reading and writing through that.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    mem,
    ops::{Bound, Range},
    sync::Arc,
};

use super::journal::{Entry, Journal, Layout, bytes_for_name};
use crate::File;

pub(super) const BLOCK_BYTES: u64 = 32 << 10;
/// Far beyond the largest payload. It bounds the list of one file's blocks.
const FILE_BYTES: u64 = 64 << 30;
/// How many blocks one step of tidying moves.
const TIDY_BLOCKS: usize = 128;
static ZEROS: [u8; BLOCK_BYTES as usize] = [0; BLOCK_BYTES as usize];

/// Names a file for as long as the volume is open.
pub(super) type Number = u64;

#[derive(Default)]
struct Inode {
    /// `None` once it is removed. It then lasts while it is open.
    name: Option<String>,
    handles: usize,
    len: u64,
    /// `None` is a gap, and so is all past the last.
    blocks: Vec<Option<u32>>,
}

pub(super) struct Blocks {
    data: Arc<dyn File>,
    journal: Journal,
    names: BTreeMap<String, Number>,
    name_bytes: u64,
    inodes: BTreeMap<Number, Inode>,
    next_number: Number,
    /// How many blocks `data` has.
    end: u32,
    free: BTreeSet<u32>,
    /// The journal may still give these to a file, so they are free only after a commit.
    released: Vec<u32>,
    /// The names that are not as the journal has them.
    changed: BTreeSet<String>,
    has_unsynced_data: bool,
    /// A failed sync may have lost any file's writes, so nothing is committed after one.
    has_failed: bool,
}

impl Blocks {
    pub fn open(data: Arc<dyn File>, journals: [Arc<dyn File>; 2]) -> io::Result<Self> {
        let damaged = || io::Error::new(ErrorKind::InvalidData, "the storage's list of files is damaged");
        let (mut journal, layouts) = Journal::open(journals)?;
        let end = u32::try_from(data.len()? / BLOCK_BYTES).map_err(|_| damaged())?;
        match layouts {
            Some(_) => data.truncate(start_of(end))?,
            None if end > 0 => return Err(damaged()),
            None => journal.reserve(0, 0).and_then(|()| journal.commit(&[], Vec::new))?,
        }
        let (names, inodes, released, changed) = Default::default();
        let mut this = Self {
            data,
            journal,
            names,
            name_bytes: 0,
            inodes,
            next_number: 0,
            end,
            free: (0..end).collect(),
            released,
            changed,
            has_unsynced_data: false,
            has_failed: false,
        };
        for (name, Layout { len, runs }) in layouts.unwrap_or_default() {
            let blocks = runs.into_iter().flat_map(|(first, count)| (0..count).map(move |at| first?.checked_add(at)));
            let blocks = Vec::from_iter(blocks.take((FILE_BYTES / BLOCK_BYTES) as usize));
            if !blocks.iter().flatten().all(|block| this.free.remove(block)) {
                return Err(damaged());
            }
            this.add(&name, Inode { len, blocks, ..Inode::default() });
        }
        this.changed.clear();
        Ok(this)
    }

    pub fn unused_bytes(&self) -> u64 {
        (self.free.len() + self.released.len()) as u64 * BLOCK_BYTES
    }

    pub fn used_bytes(&self) -> u64 {
        start_of(self.end) - self.unused_bytes() + self.journal.taken_bytes()
    }

    /// The rest of each name that starts with `prefix`.
    pub fn names_after<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        let names = self.names.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        names.map_while(move |(name, _)| name.strip_prefix(prefix))
    }

    fn inode(&mut self, number: Number) -> &mut Inode {
        self.inodes.get_mut(&number).expect("it lasts while it has a name or is open")
    }

    fn add(&mut self, name: &str, inode: Inode) {
        self.next_number += 1;
        self.inodes.insert(self.next_number, inode);
        self.give_name(name, self.next_number);
    }

    fn give_name(&mut self, name: &str, number: Number) {
        self.names.insert(name.into(), number);
        self.name_bytes += bytes_for_name(name);
        self.inode(number).name = Some(name.into());
        self.changed.insert(name.into());
    }

    fn take_name(&mut self, name: &str) -> Option<Number> {
        let (name, number) = self.names.remove_entry(name)?;
        self.name_bytes -= bytes_for_name(&name);
        self.inode(number).name = None;
        self.changed.insert(name);
        Some(number)
    }

    fn note_change(&mut self, number: Number) {
        if let Some(name) = self.inodes[&number].name.as_ref().filter(|name| !self.changed.contains(*name)) {
            self.changed.insert(name.clone());
        }
    }

    fn drop_if_unused(&mut self, number: Number) {
        if let Inode { name: None, handles: 0, blocks, .. } = self.inode(number) {
            let blocks = mem::take(blocks);
            self.released.extend(blocks.into_iter().flatten());
            self.inodes.remove(&number);
        }
    }

    pub fn open_file(&mut self, name: &str) -> io::Result<Number> {
        let number = *self.names.get(name).ok_or(ErrorKind::NotFound)?;
        self.inode(number).handles += 1;
        Ok(number)
    }

    pub fn close_file(&mut self, number: Number) {
        self.inode(number).handles -= 1;
        self.drop_if_unused(number);
    }

    pub fn create(&mut self, name: &str) -> io::Result<Number> {
        if let Some(number) = self.names.get(name) {
            self.truncate(*number, 0)?;
        } else {
            self.journal.reserve(self.name_bytes + bytes_for_name(name), self.end)?;
            self.add(name, Inode::default());
        }
        self.open_file(name)
    }

    pub fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        if to.len() > from.len() {
            self.journal.reserve(self.name_bytes + (to.len() - from.len()) as u64, self.end)?;
        }
        let number = self.take_name(from).ok_or(ErrorKind::NotFound)?;
        self.remove(to);
        self.give_name(to, number);
        Ok(())
    }

    pub fn remove(&mut self, name: &str) {
        if let Some(number) = self.take_name(name) {
            self.drop_if_unused(number);
        }
    }

    pub fn len_of(&self, number: Number) -> u64 {
        self.inodes[&number].len
    }

    pub fn taken_by(&self, number: Number) -> u64 {
        let inode = &self.inodes[&number];
        inode.len.min(inode.blocks.iter().flatten().count() as u64 * BLOCK_BYTES)
    }

    pub fn read(&self, number: Number, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let inode = &self.inodes[&number];
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > inode.len {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        for (place, part) in pieces(&inode.blocks, offset, buffer.len()) {
            match place {
                Some(place) => self.data.read_at(place, &mut buffer[part])?,
                None => buffer[part].fill(0),
            }
        }
        Ok(())
    }

    pub fn write(&mut self, number: Number, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let end = checked_len(offset.saturating_add(bytes.len() as u64))?;
        self.clear_past_end(number, offset)?;
        // The file gets its new blocks only once they are written, since finding room may take a commit.
        let (first, inode) = (index_of(offset), &self.inodes[&number]);
        let mut blocks = Vec::from_iter((first..=index_of(end - 1)).map(|at| inode.blocks.get(at).copied().flatten()));
        let (fresh_from, gaps) = (self.end, blocks.iter().filter(|block| block.is_none()).count());
        let taken = self.take_blocks(gaps)?;
        let mut fill = || {
            let gaps = blocks.iter_mut().zip(first as u32..).filter(|(block, _)| block.is_none());
            for ((gap, at), block) in gaps.zip(&taken) {
                *gap = Some(*block);
                let is_covered = offset <= start_of(at) && start_of(at + 1) <= end;
                if *block < fresh_from && !is_covered {
                    self.data.write_at(start_of(*block), &ZEROS)?;
                }
            }
            pieces(&blocks, offset % BLOCK_BYTES, bytes.len())
                .try_for_each(|(place, part)| self.data.write_at(place.expect("the gaps are filled"), &bytes[part]))
        };
        let written = fill();
        self.has_unsynced_data = true;
        written.inspect_err(|_| self.free.extend(&taken))?;
        let inode = self.inode(number);
        if gaps > 0 || end > inode.len {
            inode.len = inode.len.max(end);
            inode.blocks.resize(inode.blocks.len().max(first + blocks.len()), None);
            inode.blocks[first..][..blocks.len()].copy_from_slice(&blocks);
            self.note_change(number);
        }
        Ok(())
    }

    pub fn truncate(&mut self, number: Number, len: u64) -> io::Result<()> {
        self.clear_past_end(number, checked_len(len)?)?;
        let inode = self.inode(number);
        let old_len = mem::replace(&mut inode.len, len);
        let cut = inode.blocks.split_off(inode.blocks.len().min(len.div_ceil(BLOCK_BYTES) as usize));
        self.released.extend(cut.into_iter().flatten());
        self.note_change(number);
        if len < old_len && !len.is_multiple_of(BLOCK_BYTES) {
            // Tidying never reaches what is cut from the last block. It can go only once the old length cannot come back.
            self.commit()?;
            self.clear_past_end(number, old_len)?;
        }
        Ok(())
    }

    /// Writes zeros from a file's end up to `offset`, within its last block. A lost write may have left bytes there.
    fn clear_past_end(&mut self, number: Number, offset: u64) -> io::Result<()> {
        let Inode { len, blocks, .. } = &self.inodes[&number];
        let stale_bytes = offset.min(len.next_multiple_of(BLOCK_BYTES)).saturating_sub(*len) as usize;
        if let Some((Some(place), part)) = pieces(blocks, *len, stale_bytes).next() {
            self.has_unsynced_data = true;
            self.data.write_at(place, &ZEROS[part])?;
        }
        Ok(())
    }

    fn take_blocks(&mut self, count: usize) -> io::Result<Vec<u32>> {
        if let Err(error) = self.grow(count) {
            if self.free.len() + self.released.len() < count {
                return Err(error);
            }
            self.commit()?;
        }
        Ok(std::iter::from_fn(|| self.free.pop_first()).take(count).collect())
    }

    /// Makes `count` blocks free.
    fn grow(&mut self, count: usize) -> io::Result<()> {
        if count > self.free.len() {
            let end = u32::try_from(self.end as u64 + (count - self.free.len()) as u64);
            let end = end.map_err(|_| ErrorKind::StorageFull)?;
            self.journal.reserve(self.name_bytes, end)?;
            self.data.truncate(start_of(end))?;
            self.free.extend(mem::replace(&mut self.end, end)..end);
        }
        Ok(())
    }

    pub fn commit(&mut self) -> io::Result<()> {
        if mem::replace(&mut self.has_failed, true) {
            return Err(io::Error::other("the storage has failed a sync, and takes no more until it is opened again"));
        }
        if mem::take(&mut self.has_unsynced_data) {
            self.data.sync()?;
        }
        if !self.changed.is_empty() {
            let entry = |name: &String| -> Entry {
                (name.clone(), self.names.get(name).map(|number| self.inodes[number].layout()))
            };
            let changed = Vec::from_iter(mem::take(&mut self.changed).iter().map(entry));
            self.journal.commit(&changed, || self.names.keys().map(entry).collect())?;
        }
        self.free.extend(self.released.drain(..));
        self.has_failed = false;
        Ok(())
    }

    pub fn tidy(&mut self) -> io::Result<()> {
        self.commit()?;
        let (used, mut last) = (self.end - self.free.len() as u32, Vec::new());
        for (number, inode) in &self.inodes {
            let places = inode.blocks.iter().enumerate().filter_map(|(at, block)| Some(((*block)?, *number, at)));
            last.extend(places.filter(|(block, ..)| *block >= used));
        }
        last.sort_unstable();
        let mut bytes = vec![0; BLOCK_BYTES as usize];
        for (from, number, at) in last.split_off(last.len().saturating_sub(TIDY_BLOCKS)) {
            let to = *self.free.first().expect("as many blocks are free below as are in use above");
            self.has_unsynced_data = true;
            self.data.read_at(start_of(from), &mut bytes)?;
            self.data.write_at(start_of(to), &bytes)?;
            self.inode(number).blocks[at] = self.free.pop_first();
            self.released.push(from);
            self.note_change(number);
        }
        self.commit()?;
        let free_at_end = self.free.iter().rev().zip((0..self.end).rev()).take_while(|(free, at)| *free == at).count();
        let end = self.end - free_at_end as u32;
        self.data.truncate(start_of(end))?;
        self.free.split_off(&end);
        self.end = end;
        self.has_unsynced_data = true;
        if self.free.is_empty() { self.commit() } else { Ok(()) }
    }
}

impl Inode {
    fn layout(&self) -> Layout {
        let runs = self.blocks.chunk_by(|one, next| follows(*one, *next));
        Layout { len: self.len, runs: runs.map(|run| (run[0], run.len() as u32)).collect() }
    }
}

fn follows(one: Option<u32>, next: Option<u32>) -> bool {
    one.map(|block| block + 1) == next
}

fn start_of(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES
}

fn index_of(offset: u64) -> usize {
    (offset / BLOCK_BYTES) as usize
}

fn checked_len(len: u64) -> io::Result<u64> {
    if len <= FILE_BYTES { Ok(len) } else { Err(ErrorKind::FileTooLarge.into()) }
}

/// Cuts `len` bytes from `offset` into runs. Each has its place in the data, unless it is a gap, and its part of those bytes.
fn pieces(blocks: &[Option<u32>], offset: u64, len: usize) -> impl Iterator<Item = (Option<u64>, Range<usize>)> {
    let block_at = move |done: usize| blocks.get(index_of(offset + done as u64)).copied().flatten();
    let mut done = 0;
    std::iter::from_fn(move || {
        let (start, within) = (done, (offset + done as u64) % BLOCK_BYTES);
        done += (BLOCK_BYTES - within) as usize;
        while done < len && follows(block_at(done - 1), block_at(done)) {
            done += BLOCK_BYTES as usize;
        }
        (start < len).then(|| (block_at(start).map(|block| start_of(block) + within), start..done.min(len)))
    })
}
