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

use instep_disk::Disk;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Segments;
use crate::{
    Offset, locked,
    table::{seal, unseal},
};

const BLOCK_BYTES: usize = 4096;
/// A stripe is this many blocks of the log, and any so many of them can be worked out again.
const DATA_BLOCKS: usize = 256;
const PARITY_BLOCKS: usize = 8;
pub const STRIPE_BYTES: u64 = (DATA_BLOCKS * BLOCK_BYTES) as u64;
/// How many bytes it covers, a check of each block, and a checksum.
const HEAD_BYTES: usize = 4 * (1 + DATA_BLOCKS + PARITY_BLOCKS) + 8;
const STORED_BYTES: u64 = (HEAD_BYTES + PARITY_BLOCKS * BLOCK_BYTES) as u64;
const FILE_STRIPES: u64 = 1024;
/// The file that says how far the last stripe to be written again was to reach. Only that write can have been torn.
const GROWING: &str = "growing";

/// The parity of one log. Any thread may mend with it, and one at a time may write it.
#[derive(Debug)]
pub struct Parity {
    files: Arc<Segments>,
    disk: Arc<dyn Disk>,
    dir: String,
    salt: u64,
    /// The stripes that had too many bad blocks when they were last tried.
    hopeless: Mutex<BTreeSet<u64>>,
    mended_blocks: AtomicU64,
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
    pub fn new(disk: Arc<dyn Disk>, dir: &str, salt: u64) -> Self {
        let (files, (hopeless, mended_blocks)) =
            (Segments::new(disk.clone(), dir.into(), FILE_STRIPES * STORED_BYTES), Default::default());
        Self { files, disk, dir: dir.into(), salt, hopeless, mended_blocks }
    }

    /// How many blocks have been written back.
    pub fn mended_blocks(&self) -> u64 {
        self.mended_blocks.load(Ordering::Relaxed)
    }

    fn check(&self, block: &[u8]) -> u32 {
        xxh3_64_with_seed(block, self.salt) as u32
    }

    fn checks(&self, bytes: &[u8]) -> Vec<u32> {
        bytes.chunks(BLOCK_BYTES).map(|block| self.check(block)).collect()
    }

    fn head(&self, stripe: u64) -> io::Result<Option<Head>> {
        let mut bytes = [0; HEAD_BYTES];
        self.files.read(stripe * STORED_BYTES, &mut bytes)?;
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
        self.files.read(stripe * STORED_BYTES + HEAD_BYTES as u64, &mut blocks).map(|()| blocks)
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
    /// Returns whether it wrote any.
    pub fn cover(&self, stripe: u64, bytes: &[u8], are_partly_lost: bool, is_durable: bool) -> io::Result<bool> {
        locked(&self.hopeless).remove(&stripe);
        let data = self.checks(bytes);
        match self.head(stripe)? {
            Some(head) if head.len < bytes.len() => self.note_growth(stripe * STRIPE_BYTES + bytes.len() as u64)?,
            Some(_) if are_partly_lost => return Ok(false),
            Some(head)
                if is_durable && head.data == data && head.parity == self.checks(&self.parity_blocks(stripe)?) =>
            {
                return Ok(false);
            }
            _ => {}
        }
        let (whole, rest) = bytes.as_chunks::<BLOCK_BYTES>();
        let last = (!rest.is_empty()).then(|| padded(rest));
        let parity = reed_solomon_simd::encode(data.len(), PARITY_BLOCKS, whole.iter().chain(&last));
        let parity = parity.map_err(io::Error::other)?.concat();
        let unused = std::iter::repeat_n(0, DATA_BLOCKS - data.len());
        let numbers = [bytes.len() as u32].into_iter().chain(data).chain(unused).chain(self.checks(&parity));
        let mut stored: Vec<_> = numbers.flat_map(u32::to_le_bytes).collect();
        seal(&mut stored, 0, self.salt ^ stripe);
        stored.extend(parity);
        self.files.write(stripe * STORED_BYTES, &stored).map(|()| true)
    }

    /// Durably says that sound parity is about to be overwritten with some that reaches to `end`.
    fn note_growth(&self, end: Offset) -> io::Result<()> {
        let file = self.disk.open_or_create(&format!("{}/{GROWING}", self.dir))?;
        let mut bytes = end.to_le_bytes().to_vec();
        seal(&mut bytes, 0, self.salt);
        if file.len()? == 0 {
            self.disk.sync_dir(&self.dir)?;
        }
        file.write_at(0, &bytes).and_then(|()| file.sync())
    }

    /// Whether a write may have begun that takes a stripe beyond `end`.
    pub fn may_have_grown_past(&self, end: Offset) -> io::Result<bool> {
        let Some(bytes) = self.disk.read(&format!("{}/{GROWING}", self.dir))? else { return Ok(false) };
        let noted = unseal(&bytes, self.salt).and_then(|it| it.try_into().ok()).map(u64::from_le_bytes);
        Ok(noted.is_none_or(|noted| noted > end))
    }

    /// Whether the files are long enough to have a stripe.
    pub fn reaches(&self, stripe: u64) -> io::Result<bool> {
        Ok(self.files.stored_end()? >= (stripe + 1) * STORED_BYTES)
    }

    /// Whether a stripe has sound parity for the `log` as it is, and as far as `end`.
    pub fn protects(&self, log: &Segments, stripe: u64, end: Offset) -> io::Result<bool> {
        let start = stripe * STRIPE_BYTES;
        let Some(head) = self.head(stripe)?.filter(|it| it.len as u64 >= STRIPE_BYTES.min(end - start)) else {
            return Ok(false);
        };
        let mut bytes = vec![0; head.len];
        log.read(start, &mut bytes)?;
        Ok(head.data == self.checks(&bytes) && head.parity == self.checks(&self.parity_blocks(stripe)?))
    }

    pub fn sync(&self, stripes: Range<u64>) -> io::Result<()> {
        self.files.sync(stripes.start * STORED_BYTES..stripes.end * STORED_BYTES)
    }

    /// Works out the bad blocks of each stripe in which `range` of the `log` has one, as far as that can be done.
    pub fn work_out(&self, log: &Segments, range: Range<Offset>, mended: &mut Mended) -> io::Result<()> {
        for stripe in range.start / STRIPE_BYTES..range.end.div_ceil(STRIPE_BYTES) {
            let start = stripe * STRIPE_BYTES;
            let is_tried = mended.0.range(start..start + STRIPE_BYTES).next().is_some();
            if is_tried || locked(&self.hopeless).contains(&stripe) {
                continue;
            }
            let Some(head) = self.head(stripe)? else { continue };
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
                blocks.filter(|(at, block)| self.check(block) == checks[*at]).map(|(at, it)| (at, padded(it))),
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

    /// Writes back the blocks that a record in `range` has proved right, with their bad neighbours: a disk takes a bad
    /// sector back only if it is written whole. They are not synced, since that could take the report of a lost write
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
