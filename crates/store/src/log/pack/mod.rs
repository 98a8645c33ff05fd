//! A pack: the live records of one range of a node's log, compressed, in a file that never changes.
//!
//! The file has blocks, a footer and a trailer, each under a checksum of its own, and then parity for all those.
//! A read gives each record back byte for byte, but for its header and its ties to records that are omitted.

mod block;
mod change;
mod footer;
mod writer;

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use instep_disk::Disk;
use instep_model::codec::Reader;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use block::{Block, Outline, Unpacked};
use footer::BlockIndex;
pub use footer::Contents;
pub use writer::PackWriter;

use super::{Parity, STRIPE_BYTES, Segments, names::PackName, parity};
use crate::{Error, Offset, Result, locked, table::unseal};

const CHECK_BYTES: u64 = 8;
/// Where the blocks end, the length of the records in the log, and a checksum.
const TRAILER_BYTES: u64 = 16 + CHECK_BYTES;
/// So many packs have their block indexes in memory, at about 80 kB each.
const OPEN_PACKS: usize = 512;

/// What the files of one log share.
#[derive(Debug)]
pub struct Shelf {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) dir: String,
    pub(super) salt: u64,
    pub(super) mended_blocks: Arc<AtomicU64>,
    /// Whether a pack whose footer is lost is still read, as far as its blocks lead from each to the next.
    pub(super) is_salvaged: AtomicBool,
    /// Oldest first.
    opened: Mutex<VecDeque<Arc<Opened>>>,
}

impl Shelf {
    pub fn new(disk: Arc<dyn Disk>, dir: String, salt: u64) -> Arc<Self> {
        let (mended_blocks, is_salvaged, opened) = Default::default();
        Arc::new(Self { disk, dir, salt, mended_blocks, is_salvaged, opened })
    }

    /// What seeds the checksums of the pack with this range and generation. Its trailer is bound to all of its name.
    fn salt_of(&self, name: &PackName) -> u64 {
        let name = name.within_extent();
        let numbers = [name.range.start, name.range.end, name.generation].map(u64::to_le_bytes);
        xxh3_64_with_seed(numbers.as_flattened(), self.salt)
    }

    fn trailer_seed(&self, name: &PackName) -> u64 {
        xxh3_64_with_seed(name.within_extent().to_string().as_bytes(), self.salt)
    }
}

#[derive(Debug)]
struct Opened {
    index: BlockIndex,
    /// Its length without the parity.
    len: u64,
    /// A history's changes often lie side by side.
    last_block: Mutex<Option<Arc<Block>>>,
}

/// A sealed part of a pack's file.
struct Piece {
    bytes: Range<u64>,
    seed: u64,
}

#[derive(Debug)]
pub struct Pack {
    pub name: PackName,
    shelf: Arc<Shelf>,
    salt: u64,
    file: Arc<Segments>,
    opened: Mutex<Weak<Opened>>,
    live_bytes: OnceLock<u64>,
}

impl Pack {
    /// Touches no file.
    pub(super) fn new(shelf: Arc<Shelf>, name: PackName) -> Arc<Self> {
        Self::in_file(shelf, name.to_string(), name)
    }

    fn in_file(shelf: Arc<Shelf>, file: String, name: PackName) -> Arc<Self> {
        let (file, salt) = (Segments::single(shelf.disk.clone(), shelf.dir.clone(), file), shelf.salt_of(&name));
        Arc::new(Self { name, shelf, salt, file, opened: Mutex::default(), live_bytes: OnceLock::new() })
    }

    pub(super) fn remove(&self) -> io::Result<()> {
        self.forget();
        self.file.remove()
    }

    /// Has the next read go to the disk.
    fn forget(&self) {
        let opened = std::mem::take(&mut *locked(&self.opened));
        locked(&self.shelf.opened).retain(|other| Arc::as_ptr(other) != opened.as_ptr());
    }

    /// The length of its records in the log, once its trailer has been read.
    pub fn live_bytes(&self) -> Option<u64> {
        self.live_bytes.get().copied()
    }

    pub fn file_bytes(&self) -> io::Result<u64> {
        self.file.stored_end()
    }

    fn parity(&self, len: u64) -> Parity {
        Parity::new(self.file.clone(), len, self.salt, self.shelf.mended_blocks.clone())
    }

    /// A piece with its checksum, from the first `len` bytes of the file. Parity mends it if it can.
    fn read(&self, len: u64, Piece { bytes: range, seed }: &Piece) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read(range.start, &mut bytes)?;
        if unseal(&bytes, *seed).is_some() {
            return Ok(bytes);
        }
        let (parity, mut mended) = (self.parity(len), parity::Mended::default());
        parity.work_out(&self.file, Some(len), range.clone(), &mut mended)?;
        // Only the trailer is sure to lie in such a burst.
        if range.end == len {
            let is_right = |guess: &parity::Mended| {
                let mut trailer = bytes.clone();
                guess.apply(range.start, &mut trailer);
                unseal(&trailer, *seed).is_some()
            };
            mended = parity.work_out_end(&self.file, len, is_right)?.unwrap_or(mended);
        }
        mended.apply(range.start, &mut bytes);
        unseal(&bytes, *seed).ok_or(Error::Damaged("a part of a pack fails its checksum"))?;
        parity.write_back(&self.file, range.clone(), mended);
        Ok(bytes)
    }

    fn piece(&self, bytes: Range<u64>) -> Piece {
        Piece { seed: self.salt ^ bytes.start, bytes }
    }

    fn trailer(&self, len: u64) -> Piece {
        Piece { bytes: len - TRAILER_BYTES..len, seed: self.shelf.trailer_seed(&self.name) }
    }

    /// The file's length without its parity, and where the blocks end. So it finds a file that is cut short or another's.
    pub fn read_trailer(&self) -> Result<(u64, u64)> {
        let len = parity::protected_bytes(self.file_bytes()?).filter(|len| *len >= TRAILER_BYTES + CHECK_BYTES);
        let len = len.ok_or(Error::Damaged("a pack has lost its end"))?;
        let bytes = self.read(len, &self.trailer(len))?;
        let [blocks_end, live_bytes] = [0, 1].map(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        self.live_bytes.get_or_init(|| live_bytes);
        let has_footer = blocks_end <= len - TRAILER_BYTES - CHECK_BYTES;
        if has_footer { Ok((len, blocks_end)) } else { Err(Error::Damaged("a pack has no footer")) }
    }

    /// The file's length without its parity, the block index, and the rest of the footer.
    fn read_footer(&self) -> Result<(u64, BlockIndex, Vec<u8>)> {
        let (len, blocks_end) = self.read_trailer()?;
        let bytes = self.read(len, &self.piece(blocks_end..len - TRAILER_BYTES))?;
        let input = &mut Reader::new(&bytes);
        let index = BlockIndex::decode(input, self.name.range.start)?;
        if index.end() != (self.name.range.end, blocks_end) {
            return Err(Error::Damaged("a pack's blocks do not cover its range"));
        }
        Ok((len, index, input.rest().to_vec()))
    }

    pub fn contents(&self) -> Result<Contents> {
        Ok(Contents::decode(&mut Reader::new(&self.read_footer()?.2))?)
    }

    /// The file's length, and the index of those first blocks that say soundly what they are.
    fn find_blocks(&self) -> Result<(u64, BlockIndex)> {
        let (mut index, mut bytes) = (BlockIndex::new(self.name.range.start), vec![0; self.file_bytes()? as usize]);
        self.file.read(0, &mut bytes)?;
        while let (in_log, in_file) = index.end()
            && let Ok((range, len)) = block::peek(&bytes[in_file as usize..], self.name.origin())
            && let Some(sealed) = bytes[in_file as usize..].get(..len + CHECK_BYTES as usize)
            && unseal(sealed, self.salt ^ in_file).is_some()
            && range.start == in_log
            && range.end <= self.name.range.end
        {
            index.push(range.end, in_file + sealed.len() as u64);
        }
        Ok((bytes.len() as u64, index))
    }

    fn open(&self) -> Result<Arc<Opened>> {
        if let Some(opened) = locked(&self.opened).upgrade() {
            return Ok(opened);
        }
        let (len, index) = match self.read_footer() {
            Err(Error::Damaged(_)) if self.shelf.is_salvaged.load(Ordering::Relaxed) => self.find_blocks()?,
            footer => footer.map(|(len, index, _)| (len, index))?,
        };
        let opened = Arc::new(Opened { index, len, last_block: Mutex::default() });
        *locked(&self.opened) = Arc::downgrade(&opened);
        let mut all = locked(&self.shelf.opened);
        all.push_back(opened.clone());
        if all.len() > OPEN_PACKS {
            all.pop_front();
        }
        Ok(opened)
    }

    /// Where the block ends that stands for `offset`, or else the pack, if nothing tells.
    pub fn block_end(&self, offset: Offset) -> Offset {
        let found = self.open().ok().and_then(|opened| opened.index.find(offset));
        found.map_or(self.name.range.end, |(range, _)| range.end)
    }

    /// The block that stands for an offset of its range.
    pub fn block(&self, offset: Offset) -> Result<Arc<Block>> {
        let opened = self.open()?;
        if let Some(block) = locked(&opened.last_block).as_ref().filter(|block| block.range.contains(&offset)) {
            return Ok(block.clone());
        }
        let (range, bytes) = opened.index.find(offset).ok_or(Error::Damaged("a pack has lost its end"))?;
        let block = Arc::new(Block::read(&self.read(opened.len, &self.piece(bytes))?, range, self.name.origin())?);
        *locked(&opened.last_block) = Some(block.clone());
        Ok(block)
    }

    /// The outline of that block.
    pub fn outline(&self, offset: Offset) -> Option<Outline> {
        let opened = self.open().ok()?;
        let (range, bytes) = opened.index.find(offset)?;
        Outline::read(&self.read(opened.len, &self.piece(bytes)).ok()?, range, self.name.origin()).ok()
    }

    /// [`View::record`](super::View::record).
    pub fn record(&self, offset: Offset) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.block(offset)?.unpack(offset, &mut bytes)?.0 {
            Unpacked::Record => Ok(bytes),
            Unpacked::Gap => Err(Error::Invalid("the record has been deleted")),
            Unpacked::Remainder => Err(Error::Damaged("no record starts there")),
        }
    }

    /// Reads the stripes from the disk in which the blocks for `range` lie, and with the last the footer. That mends them.
    /// Counts those whose parity is wrong, and writes that again if it `renews`. It passes over any that has damage.
    pub fn scrub(&self, range: Range<Offset>, renews: bool) -> Result<u64> {
        self.forget();
        let opened = self.open()?;
        let (index, len) = (&opened.index, opened.len);
        let start = index.find(range.start).map_or(0, |(_, bytes)| bytes.start);
        let end = index.find(range.end).map_or(len, |(_, bytes)| bytes.end);
        let pieces = index.blocks().chain(std::iter::once(index.end().1..len - TRAILER_BYTES));
        let pieces: Vec<_> = pieces.map(|bytes| self.piece(bytes)).chain([self.trailer(len)]).collect();
        let (parity, mut wrong) = (self.parity(len), 0);
        for stripe in start / STRIPE_BYTES..end.div_ceil(STRIPE_BYTES) {
            let bytes = match self.read_stripe(len, &pieces, stripe) {
                Err(Error::Damaged(_)) => continue,
                bytes => bytes?,
            };
            if !parity.is_of(stripe, &bytes)? {
                wrong += 1;
                if renews {
                    parity.put(stripe, &bytes)?;
                    parity.sync(stripe..stripe + 1)?;
                }
            }
        }
        Ok(wrong)
    }

    /// Makes what has been mended durable.
    pub fn sync_mended(&self) -> io::Result<()> {
        self.file.sync_overwritten()
    }

    /// A stripe's bytes, from pieces that have passed their own checksums.
    fn read_stripe(&self, len: u64, pieces: &[Piece], stripe: u64) -> Result<Vec<u8>> {
        let (start, end) = (stripe * STRIPE_BYTES, len.min((stripe + 1) * STRIPE_BYTES));
        let mut stripe = Vec::with_capacity((end - start) as usize);
        for piece in pieces.iter().filter(|piece| piece.bytes.start < end && start < piece.bytes.end) {
            let (bytes, at) = (self.read(len, piece)?, piece.bytes.start);
            stripe
                .extend_from_slice(&bytes[start.saturating_sub(at) as usize..(end.min(piece.bytes.end) - at) as usize]);
        }
        Ok(stripe)
    }
}
