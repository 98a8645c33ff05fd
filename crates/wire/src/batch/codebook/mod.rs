//! A codebook: what one type's changes usually look like, so that a batch need say little more than what is new in them.
//!
//! zstd has to learn a type's field names and words again in every batch, and takes each digit for any byte. A codebook is
//! learned once from a type's recent changes, and sent once. It has the usual authors, and a model of the payloads: *tokens*,
//! which are the usual keys, words and values, and for each place in each field the odds of what comes next.
//!
//! It can code any bytes, and a batch uses it only where that is shorter. It is not trusted, since signatures cover what it gives.

mod contents;
mod context;
mod lanes;
mod lexemes;
mod rans;
mod symbol;
mod tables;
mod train;
mod vocabulary;

use std::{cmp::Reverse, fmt, sync::OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{
    DeviceId,
    codec::{Malformed, Reader, put_varint},
};

pub(super) use self::lanes::Span;
use self::{contents::Contents, tables::Tables, vocabulary::Vocabulary};
use super::{form, section};

const MOST_AUTHORS: usize = 4096;
/// How much of a sample is tried, to see whether it is noise.
const TRIAL_BYTES: usize = 32 << 10;

/// One type's codebook.
pub struct Codebook {
    bytes: Bytes,
    name: [u8; 4],
    /// Made at the first use, which is often in a job.
    opened: OnceLock<Result<Opened, Malformed>>,
    /// Only a node has these.
    index: Option<Index>,
}

struct Opened {
    authors: Vec<DeviceId>,
    /// `None` if the payloads are noise.
    tables: Option<Tables>,
}

struct Index {
    authors: HashMap<DeviceId, u64>,
    vocabulary: Vocabulary,
}

impl Codebook {
    /// Learns from the authors and inline payloads of some changes, which are in order of time.
    pub fn train<'a>(sample: impl Iterator<Item = (DeviceId, &'a [u8])>) -> Self {
        let (mut counts, mut payloads, mut trial) = (HashMap::<_, u32>::default(), Vec::new(), Vec::new());
        for (author, payload) in sample {
            *counts.entry(author).or_default() += 1;
            payloads.push(payload);
            trial.extend_from_slice(if trial.len() < TRIAL_BYTES { payload } else { &[] });
        }
        let mut authors = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 1));
        authors.sort_unstable_by_key(|(author, count)| (Reverse(*count), *author));
        let authors = Vec::from_iter(authors.into_iter().take(MOST_AUTHORS).map(|(author, _)| author));
        let mut bytes = Vec::new();
        put_varint(&mut bytes, authors.len() as u64);
        for author in &authors {
            bytes.extend_from_slice(&author.0);
        }
        let is_noise = section::Packed::new(&trial, section::Effort::Quick).len() * 10 >= trial.len() * 9;
        let contents = (!is_noise).then(|| train::train(&payloads));
        if let Some(contents) = &contents {
            contents.put(&mut bytes);
        }
        let vocabulary = Vocabulary::new(contents.as_ref().map_or(&[], |contents| &contents.tokens));
        let index = Index { authors: authors.into_iter().zip(0..).collect(), vocabulary };
        let codebook = Self { index: Some(index), ..Self::new(bytes.into()) };
        let opened = codebook.opened();
        debug_assert!(opened.is_ok(), "a trained codebook keeps to the limits");
        codebook
    }

    fn new(bytes: Bytes) -> Self {
        let name = (xxhash_rust::xxh3::xxh3_64(&bytes) as u32).to_le_bytes();
        Self { bytes, name, opened: OnceLock::new(), index: None }
    }

    /// `batch`, made to bring this codebook to a reader that lacks it.
    pub fn send_with(&self, batch: &[u8]) -> Bytes {
        let mut out = vec![form::BRINGS_CODEBOOK];
        put_varint(&mut out, self.bytes.len() as u64);
        [&out, &self.bytes[..], batch].concat().into()
    }

    /// The codebook that `batch` brings, for itself and its type's later batches. If it is ill-formed, reading those fails.
    pub fn brought_by(batch: &[u8]) -> Option<Self> {
        Some(Self::new(Bytes::copy_from_slice(Self::pass(&mut Reader::new(batch)).ok()??)))
    }

    /// The name of the codebook by which `batch` is to be read, if any.
    pub fn named_by(batch: &[u8]) -> Option<[u8; 4]> {
        let input = &mut Reader::new(batch);
        Self::pass(input).ok()?;
        matches!(input.byte().ok()?, form::KNOWN_AUTHORS | form::CODED).then(|| input.array().ok())?
    }

    /// Takes any codebook off the front of a batch.
    pub(super) fn pass<'a>(input: &mut Reader<'a>) -> Result<Option<&'a [u8]>, Malformed> {
        if input.rest().first() != Some(&form::BRINGS_CODEBOOK) {
            return Ok(None);
        }
        let len = input.byte().and_then(|_| input.count(1))?;
        input.slice(len).map(Some)
    }

    /// What it takes to send.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it was learned here. One that has been brought only decodes.
    pub fn can_encode(&self) -> bool {
        self.index.is_some()
    }

    /// What a batch calls it.
    pub fn name(&self) -> [u8; 4] {
        self.name
    }

    fn opened(&self) -> Result<&Opened, Malformed> {
        let open = || {
            let input = &mut Reader::new(&self.bytes);
            let authors = (0..input.count(32)?).map(|_| input.array().map(DeviceId)).collect::<Result<_, _>>()?;
            let contents = (!input.is_empty()).then(|| Contents::read(input)).transpose()?;
            Ok(Opened { authors, tables: contents.as_ref().map(Tables::new) })
        };
        self.opened.get_or_init(open).as_ref().map_err(|error| *error)
    }

    /// The usual authors, by their numbers.
    pub(super) fn authors(&self) -> Result<&[DeviceId], Malformed> {
        Ok(&self.opened()?.authors)
    }

    pub(super) fn number_of(&self, author: &DeviceId) -> Option<u64> {
        self.index.as_ref()?.authors.get(author).copied()
    }

    /// The code for `payloads`, of which there is at least one.
    pub(super) fn encode(&self, payloads: &[&[u8]]) -> Option<Vec<u8>> {
        Some(lanes::encode(self.opened().ok()?.tables.as_ref()?, &self.index.as_ref()?.vocabulary, payloads))
    }

    /// The bytes of all payloads, and where each lies in them.
    pub(super) fn decode(&self, coded: &[u8]) -> Result<(Vec<u8>, Vec<Span>), Malformed> {
        let decoded = self.opened()?.tables.as_ref().and_then(|tables| lanes::decode(tables, coded));
        decoded.ok_or(Malformed("payloads do not decode as stated"))
    }
}

impl fmt::Debug for Codebook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Codebook({:02x?}, {} bytes)", self.name, self.bytes.len())
    }
}
