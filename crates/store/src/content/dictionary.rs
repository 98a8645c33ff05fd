//! A zstd dictionary for each large type of a device. One payload is too short to be compressed without.
//!
//! A job learns it from the payloads that are stored once the type has grown. All later records depend on it, so it is in the
//! metadata, which is kept twice.
//!
//! It has parts of those payloads, so it notes their trees. If one of them is erased, all of the type is stored again. Until
//! that is done, the *former* dictionary serves the earlier records.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::{Arc, Mutex, OnceLock},
};

use instep_disk::{Job, Ticket};
use instep_model::{
    Change, TreeId,
    codec::{Reader, put_varint},
};
use zstd::zstd_safe::{self, CCtx, CDict, DCtx, DDict};

use super::{Blocks, Compressor};
use crate::{
    Error, Offset, Result,
    index::{Index, Section, TableId, counted, last_number, put_counted},
    locked,
};

/// Level 3 saves 3 more bytes of a change, for a fifth more time.
const LEVEL: i32 = 1;
/// A sample is this share of the overlay, or 128 KiB, and is taken once the type has as much content.
const OVERLAY_BYTES_PER_SAMPLE_BYTE: usize = 96;
const LEAST_SAMPLE_BYTES: usize = 512;
const SAMPLE_BYTES_PER_DICTIONARY_BYTE: usize = 8;
const LEAST_DICTIONARY_BYTES: usize = 256;
const FEWEST_SAMPLED: usize = 8;
/// How many types are sampled at a time, and how many have their dictionaries in memory.
const MOST_SAMPLES: usize = 8;
const MOST_CACHED: usize = 32;
/// The header of a frame that states nothing but a window of 128 KiB. A record has only the frame's one block.
const FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 0x38];

/// The header of a frame's last block, which is compressed to `len` bytes.
fn block_header(len: usize) -> [u8; 3] {
    let [header @ .., _] = ((len as u32) << 3 | 0b101).to_le_bytes();
    header
}

/// The start of a tree's id. A chance match only has a type stored again in vain.
type TreeTag = [u8; 4];

fn tag_of(tree: TreeId) -> TreeTag {
    tree.0.as_chunks().0[0]
}

pub(super) struct Dictionary {
    /// It serves the records from here on.
    start: Offset,
    sampled: Vec<TreeTag>,
    bytes: Vec<u8>,
    for_writing: OnceLock<Option<CDict<'static>>>,
    for_reading: OnceLock<Option<DDict<'static>>>,
}

impl Dictionary {
    fn decode(value: &[u8]) -> Option<Self> {
        let input = &mut Reader::new(value);
        let (start, sampled) = (input.varint().ok()?, counted(input).ok()?.as_chunks().0.to_vec());
        Some(Self {
            start,
            sampled,
            bytes: input.rest().to_vec(),
            for_writing: OnceLock::new(),
            for_reading: OnceLock::new(),
        })
    }

    /// The block for a payload, in `frame`, if that is shorter.
    pub(super) fn compress<'a>(
        &self,
        context: &mut CCtx<'_>,
        payload: &[u8],
        frame: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        let prepared = self.for_writing.get_or_init(|| CDict::try_create(&self.bytes, LEVEL)).as_ref()?;
        frame.clear();
        frame.reserve(zstd_safe::compress_bound(payload.len()));
        context.compress_using_cdict(frame, payload, prepared).ok()?;
        // RFC 8878, section 3.1.1.1.
        let descriptor = usize::from(*frame.get(4)?);
        let is_single_segment = descriptor >> 5 & 1;
        let size_bytes = [is_single_segment, 2, 4, 8][descriptor >> 6];
        let header_bytes = 6 - is_single_segment + [0, 1, 2, 4][descriptor & 3] + size_bytes;
        let (header, block) = frame.get(header_bytes..)?.split_first_chunk()?;
        (*header == block_header(block.len()) && block.len() < payload.len()).then_some(block)
    }
}

#[derive(Default)]
struct Sample {
    payloads: Vec<u8>,
    lens: Vec<usize>,
    trees: BTreeSet<TreeTag>,
}

impl Sample {
    /// What the metadata gets after the start, unless it would save next to nothing.
    fn train(&self) -> Option<Vec<u8>> {
        let most_bytes = (self.payloads.len() / SAMPLE_BYTES_PER_DICTIONARY_BYTE).max(LEAST_DICTIONARY_BYTES);
        let is_noise = zstd::bulk::compress(&self.payloads, LEVEL).ok()?.len() * 10 >= self.payloads.len() * 9;
        if is_noise {
            return None;
        }
        let dictionary = zstd::dict::from_continuous(&self.payloads, &self.lens, most_bytes).ok()?;
        let mut value = Vec::new();
        put_counted(&mut value, &Vec::from_iter(self.trees.iter().flatten().copied()));
        value.extend_from_slice(&dictionary);
        Some(value)
    }
}

enum Learning {
    Sampling(Sample),
    Training(Ticket<Option<Vec<u8>>>),
}

#[derive(Default)]
pub struct Dictionaries {
    /// What the metadata has, by its keys.
    cached: Mutex<BTreeMap<[u8; 9], Arc<Dictionary>>>,
    learning: BTreeMap<u64, Learning>,
    /// The types whose payloads do not compress, until the next opening.
    declined: BTreeSet<u64>,
    jobs: Mutex<Vec<Job>>,
    compressor: Option<CCtx<'static>>,
    decompressor: Mutex<Option<DCtx<'static>>>,
    frame: Vec<u8>,
    pub(super) primed: Option<Blocks>,
}

impl fmt::Debug for Dictionaries {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Dictionaries").finish_non_exhaustive()
    }
}

impl Dictionaries {
    /// Follows a rollback or damage.
    pub fn forget(&mut self) {
        locked(&self.cached).clear();
        self.primed = None;
    }

    /// One for the type with this `number`, if its dictionary is in memory.
    pub fn compressor(&self, number: u64) -> Option<Compressor> {
        locked(&self.cached).get(&Section::Dictionary.key(number)).cloned().map(Compressor)
    }

    pub fn next_job(&mut self) -> Option<Job> {
        locked(&self.jobs).pop()
    }

    /// Adds a payload to a type's sample. Gives what the metadata gets, once a job has made that.
    fn learn(&mut self, (number, tree): (u64, TreeId), payload: &[u8], sample_bytes: usize) -> Option<Vec<u8>> {
        if self.learning.len() >= MOST_SAMPLES && !self.learning.contains_key(&number) {
            // Types that have fallen quiet must not keep the others out.
            let size = |(number, learning): (&u64, &Learning)| match learning {
                Learning::Sampling(sample) => (sample.payloads.len(), *number),
                Learning::Training(_) => (sample_bytes, *number),
            };
            let (_, least) = self.learning.iter().map(size).min()?;
            self.learning.remove(&least);
        }
        let fresh = || Learning::Sampling(Sample::default());
        match self.learning.entry(number).or_insert_with(fresh) {
            Learning::Sampling(sample) => {
                sample.payloads.extend_from_slice(payload);
                sample.lens.push(payload.len());
                sample.trees.insert(tag_of(tree));
                if sample.payloads.len() >= sample_bytes && sample.lens.len() >= FEWEST_SAMPLED {
                    let sample = std::mem::take(sample);
                    let (job, ticket) = Job::new("train a dictionary", move || sample.train());
                    locked(&self.jobs).push(job);
                    self.learning.insert(number, Learning::Training(ticket));
                }
                None
            }
            Learning::Training(ticket) => {
                let trained = ticket.take()?;
                self.learning.remove(&number);
                if trained.is_none() {
                    self.declined.insert(number);
                }
                trained
            }
        }
    }
}

impl Index {
    fn dictionary(&self, section: Section, number: u64) -> Result<Option<Arc<Dictionary>>> {
        let key = section.key(number);
        if let Some(dictionary) = locked(&self.dictionaries.cached).get(&key) {
            return Ok(Some(dictionary.clone()));
        }
        let stored = self.table(TableId::Meta).get(&key, Dictionary::decode)?.flatten().map(Arc::new);
        if let Some(dictionary) = &stored {
            let mut cached = locked(&self.dictionaries.cached);
            if cached.len() >= MOST_CACHED {
                cached.pop_first();
            }
            cached.insert(key, dictionary.clone());
        }
        Ok(stored)
    }

    /// The block for the payload of a record at `offset`, if its type has a dictionary and that pays.
    pub(super) fn compress(
        &mut self,
        (number, change): (u64, &Change),
        offset: Offset,
        payload: &[u8],
    ) -> Result<Option<&[u8]>> {
        let sample_bytes = (self.folder.overlay_bytes / OVERLAY_BYTES_PER_SAMPLE_BYTE).max(LEAST_SAMPLE_BYTES);
        let content_bytes = self.catalog.get(number).map_or(0, |state| offset - state.content.start);
        if payload.is_empty() || content_bytes < sample_bytes as u64 || self.dictionaries.declined.contains(&number) {
            return Ok(None);
        }
        let Some(dictionary) = self.dictionary(Section::Dictionary, number)? else {
            if let Some(learnt) = self.dictionaries.learn((number, change.tree()), payload, sample_bytes) {
                // The sample's offsets may lie beyond this, in a commit that has failed.
                let mut value = Vec::new();
                put_varint(&mut value, offset);
                value.extend(learnt);
                self.put(TableId::Meta, &Section::Dictionary.key(number), Some(&value));
            }
            return Ok(None);
        };
        let Dictionaries { compressor, frame, primed, .. } = &mut self.dictionaries;
        let primed = primed.as_ref().and_then(|blocks| blocks.of(change.id(), &dictionary));
        Ok(primed.unwrap_or_else(|| dictionary.compress(compressor.get_or_insert_with(CCtx::create), payload, frame)))
    }

    /// The payload of `len` bytes that the block of a record at `offset` stands for.
    pub(super) fn decompress(&self, number: u64, offset: Offset, block: &[u8], len: usize) -> Result<Vec<u8>> {
        const DAMAGED: Error = Error::Damaged("a payload does not decompress");
        let dictionary = match self.dictionary(Section::Dictionary, number)? {
            Some(dictionary) if dictionary.start <= offset => dictionary,
            _ => self.dictionary(Section::FormerDictionary, number)?.ok_or(DAMAGED)?,
        };
        let prepared = dictionary.for_reading.get_or_init(|| DDict::try_create(&dictionary.bytes));
        let frame = [&FRAME_HEADER[..], &block_header(block.len()), block].concat();
        let (mut payload, mut context) = (Vec::with_capacity(len), locked(&self.dictionaries.decompressor));
        let context = context.get_or_insert_with(DCtx::create);
        context.decompress_using_ddict(&mut payload, &frame, prepared.as_ref().ok_or(DAMAGED)?).map_err(|_| DAMAGED)?;
        Ok(payload)
    }

    /// Keeps a tree out of any later dictionary, and says whether the present one may have parts of it.
    pub fn unlearn(&mut self, number: u64, tree: TreeId) -> Result<bool> {
        if !matches!(self.dictionaries.learning.get(&number), Some(Learning::Sampling(it)) if !it.trees.contains(&tag_of(tree)))
        {
            self.dictionaries.learning.remove(&number);
        }
        Ok(self.dictionary(Section::Dictionary, number)?.is_some_and(|it| it.sampled.contains(&tag_of(tree))))
    }

    /// Makes a type's dictionary the former one.
    pub fn retire_dictionary(&mut self, number: u64) -> Result<()> {
        let value = self.table(TableId::Meta).get(&Section::Dictionary.key(number), <[u8]>::to_vec)?;
        self.drop_dictionary(number);
        self.put(TableId::Meta, &Section::FormerDictionary.key(number), value.as_deref());
        Ok(())
    }

    pub fn drop_former_dictionary(&mut self, number: u64) {
        self.put(TableId::Meta, &Section::FormerDictionary.key(number), None);
        self.dictionaries.forget();
    }

    /// Damage can take a type out of the catalog, and leave its dictionaries.
    pub fn drop_dictionaries_of_lost_types(&mut self) -> Result<()> {
        for section in [Section::Dictionary, Section::FormerDictionary] {
            let stored = self.table(TableId::Meta).scan(&[section as u8], &[]);
            let lost = stored.map(|key, _| Some(last_number(key)).filter(|number| self.catalog.get(*number).is_none()));
            for number in lost.collect::<Result<Vec<_>>>()? {
                self.drop_dictionary(number);
            }
        }
        Ok(())
    }

    /// Removes the dictionaries of a type that has no content left.
    pub fn drop_dictionary(&mut self, number: u64) {
        self.put(TableId::Meta, &Section::Dictionary.key(number), None);
        self.dictionaries.learning.remove(&number);
        self.drop_former_dictionary(number);
    }
}
