//! Reed-Solomon parity for a node's log, from which a few bad sectors are worked out again.
//!
//! Only a record's own checksum decides what is sound. Parity is made from records that have passed it, and a block is
//! written back only for a record that fails it as it is and passes it as mended.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Segments, locating};
use crate::{
    Offset, locked,
    table::{seal, unseal},
};

const BLOCK_BYTES: usize = 4096;
/// A stripe is this many blocks of the log, and any so many of them can be worked out again.
const DATA_BLOCKS: usize = 256;
pub(super) const PARITY_BLOCKS: usize = 8;
pub const STRIPE_BYTES: u64 = (DATA_BLOCKS * BLOCK_BYTES) as u64;
/// How many bytes it covers, a check of each block, and a checksum.
const HEAD_BYTES: usize = 4 * (1 + DATA_BLOCKS + PARITY_BLOCKS) + 8;
const STORED_BYTES: u64 = (HEAD_BYTES + PARITY_BLOCKS * BLOCK_BYTES) as u64;

/// The length of the parity for so many bytes.
pub fn stored_bytes(protected: u64) -> u64 {
    protected.div_ceil(STRIPE_BYTES) * STORED_BYTES
}

/// How many bytes of a file are protected, if their parity follows them and ends it.
pub fn protected_bytes(file_bytes: u64) -> Option<u64> {
    let protected = file_bytes.checked_sub(file_bytes.div_ceil(STRIPE_BYTES + STORED_BYTES) * STORED_BYTES)?;
    (protected + stored_bytes(protected) == file_bytes).then_some(protected)
}

fn check(block: &[u8], salt: u64) -> u32 {
    xxh3_64_with_seed(block, salt) as u32
}

fn checks(bytes: &[u8], salt: u64) -> Vec<u32> {
    bytes.chunks(BLOCK_BYTES).map(|block| check(block, salt)).collect()
}

/// All that is stored for a stripe with these `bytes`.
pub fn encode(salt: u64, stripe: u64, bytes: &[u8]) -> io::Result<Vec<u8>> {
    let data = checks(bytes, salt);
    let (whole, rest) = bytes.as_chunks::<BLOCK_BYTES>();
    let last = (!rest.is_empty()).then(|| padded(rest));
    let parity = reed_solomon_simd::encode(data.len(), PARITY_BLOCKS, whole.iter().chain(&last));
    let parity = parity.map_err(io::Error::other)?.concat();
    let unused = std::iter::repeat_n(0, DATA_BLOCKS - data.len());
    let numbers = [bytes.len() as u32].into_iter().chain(data).chain(unused).chain(checks(&parity, salt));
    let mut stored: Vec<_> = numbers.flat_map(u32::to_le_bytes).collect();
    seal(&mut stored, 0, salt ^ stripe);
    stored.extend(parity);
    Ok(stored)
}

/// The XOR of each block of `parity` and the one that `data` gives.
pub(super) fn differences(data: &[impl AsRef<[u8]>], parity: &[impl AsRef<[u8]>]) -> io::Result<Vec<Vec<u8>>> {
    let mut blocks = reed_solomon_simd::encode(data.len(), PARITY_BLOCKS, data).map_err(io::Error::other)?;
    for (byte, stored) in blocks.iter_mut().flatten().zip(parity.iter().flat_map(AsRef::as_ref)) {
        *byte ^= stored;
    }
    Ok(blocks)
}

/// The parity of one file of a log, whose offsets count from that file's start. Any thread may mend with it, and one at a time may write it.
#[derive(Debug)]
pub struct Parity {
    files: Arc<Segments>,
    /// Where in those it starts.
    base: u64,
    salt: u64,
    /// The stripes that had too many bad blocks when they were last tried.
    hopeless: Mutex<BTreeSet<u64>>,
    /// Counts the blocks that are written back.
    mended_blocks: Arc<AtomicU64>,
}

/// What is stored of a stripe before its parity blocks.
#[derive(Debug, PartialEq, Eq)]
struct Head {
    /// The last stripe grows. What lies beyond this length counts as zeros.
    len: usize,
    data: Vec<u32>,
    parity: Vec<u32>,
}

/// Blocks as they should be, by where they start.
#[derive(Debug, Default)]
pub struct Mended(BTreeMap<Offset, Vec<u8>>);

impl Mended {
    /// Corrects `bytes`, which were read at `offset`.
    pub fn apply(&self, offset: Offset, bytes: &mut [u8]) {
        let end = offset + bytes.len() as u64;
        for (&start, block) in self.0.range(offset.saturating_sub(BLOCK_BYTES as u64)..end) {
            let (from, to) = (start.max(offset), end.min(start + block.len() as u64));
            if from < to {
                bytes[(from - offset) as usize..(to - offset) as usize]
                    .copy_from_slice(&block[(from - start) as usize..(to - start) as usize]);
            }
        }
    }
}

impl Parity {
    pub fn new(files: Arc<Segments>, base: u64, salt: u64, mended_blocks: Arc<AtomicU64>) -> Self {
        Self { files, base, salt, hopeless: Mutex::default(), mended_blocks }
    }

    /// Where a stripe's parity is stored.
    fn at(&self, stripe: u64) -> u64 {
        self.base + stripe * STORED_BYTES
    }

    fn checks(&self, bytes: &[u8]) -> Vec<u32> {
        checks(bytes, self.salt)
    }

    /// Gives back the room of all but the first `stripes`.
    pub fn shorten(&self, stripes: u64) -> io::Result<()> {
        self.files.shorten(self.at(stripes))
    }

    pub fn remove(&self) -> io::Result<()> {
        self.files.remove()
    }

    fn head(&self, stripe: u64) -> io::Result<Option<Head>> {
        let mut bytes = [0; HEAD_BYTES];
        self.files.read(self.at(stripe), &mut bytes)?;
        let Some(sound) = unseal(&bytes, self.salt ^ stripe) else { return Ok(None) };
        let numbers: Vec<_> = sound.as_chunks().0.iter().map(|number| u32::from_le_bytes(*number)).collect();
        let len = numbers[0] as usize;
        Ok((1..=STRIPE_BYTES as usize).contains(&len).then(|| Head {
            len,
            data: numbers[1..][..len.div_ceil(BLOCK_BYTES)].into(),
            parity: numbers[1 + DATA_BLOCKS..].into(),
        }))
    }

    fn parity_blocks(&self, stripe: u64) -> io::Result<Vec<u8>> {
        let mut blocks = vec![0; PARITY_BLOCKS * BLOCK_BYTES];
        self.files.read(self.at(stripe) + HEAD_BYTES as u64, &mut blocks).map(|()| blocks)
    }

    /// Durably drops what covers bytes beyond `end`, which are about to be written anew. Returns how far the rest reaches.
    pub fn cut_off(&self, end: Offset) -> io::Result<Offset> {
        let stored_end = self.files.stored_end()?;
        let Some(mut last) = stored_end.div_ceil(STORED_BYTES).checked_sub(1).map(|last| last.min(end / STRIPE_BYTES))
        else {
            return Ok(0);
        };
        // Whatever is dropped here is made again at once, and the rest only when the scrub comes to it.
        while last > 0 && self.head(last)?.is_none() && self.head(last - 1)?.is_none() {
            last -= 1;
        }
        let start = last * STRIPE_BYTES;
        let reach = self.head(last)?.map(|head| start + head.len as u64);
        // A torn stripe keeps its place, so that only damage leaves the files shorter than they have durably been.
        let kept = (last + u64::from(reach.is_none_or(|reach| reach <= end))) * STORED_BYTES;
        if kept < stored_end {
            self.files.truncate(kept)?;
        }
        Ok(reach.filter(|reach| *reach <= end).unwrap_or(start))
    }

    /// Sees to it that a stripe's parity is that of `bytes`. If those `are_partly_lost`, parity that is as long stays.
    /// Right parity stays too if it `is_durable`: a kill or a failed fsync can leave some that only the system's cache has.
    /// `before_growing` is called before sound parity is overwritten with longer. Returns whether it wrote any.
    pub fn cover(
        &self,
        stripe: u64,
        bytes: &[u8],
        are_partly_lost: bool,
        is_durable: bool,
        before_growing: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        locked(&self.hopeless).remove(&stripe);
        match self.head(stripe)? {
            Some(head) if head.len < bytes.len() => before_growing()?,
            Some(_) if are_partly_lost => return Ok(false),
            Some(head) if is_durable && self.fits(stripe, &head, bytes)? => return Ok(false),
            _ => {}
        }
        self.put(stripe, bytes).map(|()| true)
    }

    /// Writes the parity of a stripe with these `bytes`.
    pub fn put(&self, stripe: u64, bytes: &[u8]) -> io::Result<()> {
        self.files.write(self.at(stripe), &encode(self.salt, stripe, bytes)?)
    }

    fn fits(&self, stripe: u64, head: &Head, bytes: &[u8]) -> io::Result<bool> {
        Ok(head.data == self.checks(bytes) && head.parity == self.checks(&self.parity_blocks(stripe)?))
    }

    /// Whether a stripe has sound parity for these `bytes`.
    pub fn is_of(&self, stripe: u64, bytes: &[u8]) -> io::Result<bool> {
        self.head(stripe)?.map_or(Ok(false), |head| self.fits(stripe, &head, bytes))
    }

    /// Whether the files are long enough to have a stripe.
    pub fn reaches(&self, stripe: u64) -> io::Result<bool> {
        Ok(self.files.stored_end()? >= self.at(stripe + 1))
    }

    /// Whether a stripe has sound parity for the `log` as it is, and as far as `end`.
    pub fn protects(&self, log: &Segments, stripe: u64, end: Offset) -> io::Result<bool> {
        let start = stripe * STRIPE_BYTES;
        let Some(head) = self.head(stripe)?.filter(|it| it.len as u64 >= STRIPE_BYTES.min(end - start)) else {
            return Ok(false);
        };
        let mut bytes = vec![0; head.len];
        log.read(start, &mut bytes)?;
        self.fits(stripe, &head, &bytes)
    }

    pub fn sync(&self, stripes: Range<u64>) -> io::Result<()> {
        self.files.sync(self.at(stripes.start)..self.at(stripes.end))
    }

    /// Works out the bad blocks of each stripe in which `range` of the `log` has one, as far as that can be done. A file that
    /// takes no more records has a `final_len`.
    pub fn work_out(
        &self,
        log: &Segments,
        final_len: Option<u64>,
        range: Range<Offset>,
        mended: &mut Mended,
    ) -> io::Result<()> {
        for stripe in range.start / STRIPE_BYTES..range.end.div_ceil(STRIPE_BYTES) {
            let start = stripe * STRIPE_BYTES;
            let is_tried = mended.0.range(start..start + STRIPE_BYTES).next().is_some();
            if is_tried || locked(&self.hopeless).contains(&stripe) {
                continue;
            }
            let Some(head) = self.head(stripe)? else {
                if let Some(len) = self.len_without_head(stripe, final_len)?
                    && !self.work_out_without_head(log, stripe, len, mended)?
                {
                    locked(&self.hopeless).insert(stripe);
                }
                continue;
            };
            let first = range.start.saturating_sub(start) as usize / BLOCK_BYTES;
            let end = head.len.min(((range.end - start).min(STRIPE_BYTES) as usize).next_multiple_of(BLOCK_BYTES));
            let mut bytes = vec![0; end.saturating_sub(first * BLOCK_BYTES)];
            log.read(start + (first * BLOCK_BYTES) as u64, &mut bytes)?;
            let are_sound = self.checks(&bytes).iter().zip(head.data.iter().skip(first)).all(|(is, was)| is == was);
            if !are_sound && !self.work_out_stripe(log, stripe, &head, mended)? {
                locked(&self.hopeless).insert(stripe);
            }
        }
        Ok(())
    }

    fn work_out_stripe(&self, log: &Segments, stripe: u64, head: &Head, mended: &mut Mended) -> io::Result<bool> {
        let (start, mut data, parity) = (stripe * STRIPE_BYTES, vec![0; head.len], self.parity_blocks(stripe)?);
        log.read(start, &mut data)?;
        let sound = |bytes: &[u8], checks: &[u32]| {
            let blocks = bytes.chunks(BLOCK_BYTES).enumerate();
            Vec::from_iter(
                blocks.filter(|(at, block)| check(block, self.salt) == checks[*at]).map(|(at, it)| (at, padded(it))),
            )
        };
        let (data, parity) = (sound(&data, &head.data), sound(&parity, &head.parity));
        let Ok(blocks) = reed_solomon_simd::decode(head.data.len(), PARITY_BLOCKS, data, parity) else {
            return Ok(false);
        };
        for (at, mut block) in blocks {
            block.truncate(head.len - at * BLOCK_BYTES);
            mended.0.insert(start + (at * BLOCK_BYTES) as u64, block);
        }
        Ok(true)
    }

    /// How much a stripe covers whose head is lost. That is not known of the one that grows, whose parity may even be of
    /// records that the log has lost and replaced.
    fn len_without_head(&self, stripe: u64, final_len: Option<u64>) -> io::Result<Option<usize>> {
        let len = match final_len {
            Some(len) if self.reaches(stripe)? => len.saturating_sub(stripe * STRIPE_BYTES).min(STRIPE_BYTES),
            None if self.head(stripe + 1)?.is_some() => STRIPE_BYTES,
            _ => 0,
        };
        Ok(Some(len as usize).filter(|len| *len > 0))
    }

    /// Returns whether it has worked out any block.
    fn work_out_without_head(&self, log: &Segments, stripe: u64, len: usize, mended: &mut Mended) -> io::Result<bool> {
        let (start, parity) = (stripe * STRIPE_BYTES, self.parity_blocks(stripe)?);
        let mut bytes = vec![0; len.next_multiple_of(BLOCK_BYTES)];
        log.read(start, &mut bytes[..len])?;
        let (data, parity) = (bytes.as_chunks_mut::<BLOCK_BYTES>().0, parity.as_chunks::<BLOCK_BYTES>().0);
        let Some([bad_data, bad_parity]) = locating::bad_blocks(data.len(), &differences(data, parity)?) else {
            return Ok(false);
        };
        let sound_data = data.iter().enumerate().filter(|(at, _)| !bad_data.contains(at));
        let sound_parity = parity.iter().enumerate().filter(|(at, _)| !bad_parity.contains(at));
        let found = reed_solomon_simd::decode(data.len(), PARITY_BLOCKS, sound_data, sound_parity);
        for (at, block) in found.map_err(io::Error::other)? {
            data[at].copy_from_slice(&block);
        }
        // The parity may be from when the stripe was shorter. What came later then looks as if it should be zeros.
        let end = bytes[..len].iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let blocks = bytes[..end].chunks(BLOCK_BYTES).enumerate().filter(|(at, _)| bad_data.contains(at));
        let before = mended.0.len();
        mended.0.extend(blocks.map(|(at, block)| (start + (at * BLOCK_BYTES) as u64, block.to_vec())));
        Ok(mended.0.len() > before)
    }

    /// Works out the end of a pack of `len` bytes, for a stripe whose head is lost. One burst can take both, since the head
    /// follows the data. Eight bad blocks cannot be located, so it tries ever more of the last ones, with as many of the
    /// last parity blocks, until one try `is_right`.
    pub fn work_out_end(
        &self,
        log: &Segments,
        len: u64,
        is_right: impl Fn(&Mended) -> bool,
    ) -> io::Result<Option<Mended>> {
        if len > STRIPE_BYTES || self.head(0)?.is_some() {
            return Ok(None);
        }
        let mut data = vec![0; len as usize];
        log.read(0, &mut data)?;
        let parity = self.parity_blocks(0)?;
        let blocks = data.len() / BLOCK_BYTES;
        for lost in 1..=blocks.min(PARITY_BLOCKS) {
            let sound_data = data.chunks(BLOCK_BYTES).enumerate().take(blocks - lost);
            let sound_parity = parity.chunks(BLOCK_BYTES).enumerate().skip(PARITY_BLOCKS - lost);
            let found =
                reed_solomon_simd::decode(blocks, PARITY_BLOCKS, sound_data, sound_parity).map_err(io::Error::other)?;
            let mended = Mended(found.into_iter().map(|(at, block)| ((at * BLOCK_BYTES) as u64, block)).collect());
            if is_right(&mended) {
                return Ok(Some(mended));
            }
        }
        Ok(None)
    }

    /// Writes back the blocks that a record in `range` has proved right, with their bad neighbours: a disk takes a bad
    /// sector back only if it is written whole. They are not synced here, since that could take the report of a lost write
    /// from the log's own fsync. If they are lost, the parity is still there.
    pub fn write_back(&self, log: &Segments, range: Range<Offset>, mended: Mended) {
        let mut blocks = mended.0.into_iter().peekable();
        while let Some((start, mut run)) = blocks.next() {
            while let Some((_, block)) = blocks.next_if(|(next, _)| *next == start + run.len() as u64) {
                run.extend(block);
            }
            if start < range.end && range.start < start + run.len() as u64 {
                let outcome = log.overwrite(start, &run);
                tracing::warn!(offset = start, bytes = run.len(), ?outcome, "mended part of the log from its parity");
                self.mended_blocks.fetch_add(run.len().div_ceil(BLOCK_BYTES) as u64, Ordering::Relaxed);
            }
        }
    }
}

fn padded(bytes: &[u8]) -> [u8; BLOCK_BYTES] {
    let mut block = [0; BLOCK_BYTES];
    block[..bytes.len()].copy_from_slice(bytes);
    block
}
