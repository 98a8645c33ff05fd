//! Large payloads in a bucket. Each has the name and the bytes of its file in a folder: the payload, then the hashes of its chunks.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io::{self, ErrorKind},
    ops::Range,
    sync::Mutex,
};

use bytes::Bytes;
use instep_backup::{PayloadDraft, PayloadStore};
use instep_model::{ChunkHash, SpaceId, chunk_hash, limits::CHUNK_BYTES};
use instep_payload::{is_hash_list, key_at, path};
use instep_wire::{PayloadKey, PayloadPart};
use object_store::GetRange;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    AT_ONCE,
    cache::Cache,
    client::{Client, wait},
    locked,
    upload::Upload,
};

/// A check reads so much at a time, and a restore the second. A shorter payload takes one request.
const CHECKED_BYTES: u64 = 32 * CHUNK_BYTES as u64;
const BLOCK_BYTES: u64 = 8 * CHUNK_BYTES as u64;

pub(crate) struct Payloads {
    client: Client,
    /// For each space that a reader has asked about, the hashes of its payloads' paths, in order. A listing gives a thousand for the
    /// price of one request.
    listed: Mutex<BTreeMap<SpaceId, Vec<u128>>>,
    cache: Cache,
}

fn stored_len(key: &PayloadKey) -> u64 {
    key.len + PayloadPart::Hashes.bytes(key)
}

fn folder(space: SpaceId) -> String {
    format!("payloads/{space}")
}

/// Whether these whole chunks, which begin at `start`, have the hashes in the payload's `list`.
fn fit(chunks: &[u8], start: u64, list: &[u8]) -> bool {
    let hashes: &[ChunkHash] = list.as_chunks().0;
    let numbered = ((start / CHUNK_BYTES as u64) as usize..).zip(chunks.chunks(CHUNK_BYTES));
    numbered.into_iter().all(|(number, chunk)| hashes.get(number) == Some(&chunk_hash(chunk)))
}

impl Payloads {
    pub fn new(client: Client) -> Self {
        Self { client, listed: Mutex::default(), cache: Cache::default() }
    }

    fn read_range(&self, key: &PayloadKey, range: Range<u64>) -> io::Result<Bytes> {
        let asked = self.client.clone().get(path(key), Some(GetRange::Bounded(range.clone())));
        let bytes = wait(asked)?.ok_or(ErrorKind::NotFound)?.bytes;
        if bytes.len() as u64 == range.end - range.start { Ok(bytes) } else { Err(ErrorKind::InvalidData.into()) }
    }

    /// The object from the beginning of a chunk on, which ends with the list of hashes. All of that is checked.
    fn read_end(&self, key: &PayloadKey, start: u64) -> io::Result<Bytes> {
        let bytes = self.read_range(key, start..stored_len(key))?;
        let (chunks, list) = bytes.split_at((key.len - start) as usize);
        if is_hash_list(key, list) && fit(chunks, start, list) { Ok(bytes) } else { Err(ErrorKind::InvalidData.into()) }
    }

    fn read_chunks(&self, key: &PayloadKey, range: Range<u64>, list: &[u8]) -> io::Result<Bytes> {
        let chunks = self.read_range(key, range.clone())?;
        if fit(&chunks, range.start, list) { Ok(chunks) } else { Err(ErrorKind::InvalidData.into()) }
    }

    fn check(&self, key: &PayloadKey) -> io::Result<()> {
        let last_start = key.len / CHECKED_BYTES * CHECKED_BYTES;
        let list = self.read_end(key, last_start)?.slice((key.len - last_start) as usize..);
        let mut starts = (0..last_start).step_by(CHECKED_BYTES as usize);
        starts.try_for_each(|start| self.read_chunks(key, start..start + CHECKED_BYTES, &list).map(drop))
    }
}

impl PayloadStore for Payloads {
    fn at_once(&self) -> usize {
        AT_ONCE
    }

    fn has(&self, key: &PayloadKey) -> io::Result<bool> {
        let found = wait(self.client.clone().get(path(key), Some(GetRange::Bounded(0..1))))?;
        Ok(found.is_some_and(|found| found.len >= stored_len(key)))
    }

    fn lacks(&self, key: &PayloadKey) -> io::Result<bool> {
        let mut listed = locked(&self.listed);
        let hashes = match listed.entry(key.space) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let (folder, mut hashes) = (folder(key.space), Vec::new());
                self.client.walk(&folder, |page| {
                    hashes.extend(page.iter().map(|rest| xxh3_128(format!("{folder}/{rest}").as_bytes())));
                    Ok(())
                })?;
                hashes.sort_unstable();
                place.insert(hashes)
            }
        };
        Ok(hashes.binary_search(&xxh3_128(path(key).as_bytes())).is_err())
    }

    fn is_sound(&self, key: &PayloadKey) -> io::Result<bool> {
        match self.check(key) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    fn needs_scrubbing(&self) -> bool {
        false
    }

    fn read(&self, key: &PayloadKey, part: PayloadPart) -> io::Result<Bytes> {
        if part.bytes(key) == 0 {
            return Err(ErrorKind::InvalidInput.into());
        }
        let end_start = if key.len <= BLOCK_BYTES { 0 } else { key.len };
        let end =
            self.cache.get((key.clone(), end_start), stored_len(key) - end_start, || self.read_end(key, end_start))?;
        let list = end.slice((key.len - end_start) as usize..);
        let Some(chunk) = part.chunk() else { return Ok(list.slice(part.start()..)) };
        let chunk_start = u64::from(chunk) * CHUNK_BYTES as u64;
        let start = chunk_start / BLOCK_BYTES * BLOCK_BYTES;
        let len = BLOCK_BYTES.min(key.len - start);
        let load = || self.read_chunks(key, start..start + len, &list);
        let block = if end_start == 0 { end } else { self.cache.get((key.clone(), start), len, load)? };
        let from = (chunk_start - start) as usize + part.start();
        Ok(block.slice(from..from + part.bytes(key) as usize))
    }

    fn begin(&self, key: &PayloadKey) -> io::Result<Box<dyn PayloadDraft>> {
        let upload = Some(Upload::begin(self.client.clone(), path(key)));
        Ok(Box::new(Arriving { key: key.clone(), list: Vec::new(), upload }))
    }

    fn remove_dead(&self, spaces: &[SpaceId], is_dead: &dyn Fn(&PayloadKey) -> bool) -> io::Result<u64> {
        let mut removed = 0;
        for folder in spaces.iter().copied().map(folder) {
            self.client.walk(&folder, |page| {
                let paths = page.iter().map(|rest| format!("{folder}/{rest}"));
                let dead = Vec::from_iter(paths.filter(|path| key_at(path).is_some_and(|key| is_dead(&key))));
                removed += dead.len() as u64;
                wait(self.client.clone().delete(dead))
            })?;
        }
        Ok(removed)
    }
}

/// It is sent as it comes, but ended only once all of its bytes are known to be right.
struct Arriving {
    key: PayloadKey,
    list: Vec<u8>,
    /// `None` if they are not.
    upload: Option<Upload>,
}

impl PayloadDraft for Arriving {
    fn append(&mut self, chunk: Bytes) -> io::Result<()> {
        self.list.extend(chunk_hash(&chunk));
        if let Some(upload) = &mut self.upload {
            upload.push(chunk);
        }
        Ok(())
    }

    fn end(&mut self) {
        self.upload.take_if(|_| !is_hash_list(&self.key, &self.list));
        if let Some(upload) = &mut self.upload {
            upload.push(std::mem::take(&mut self.list).into());
            upload.end();
        }
    }

    fn unsent_bytes(&self) -> u64 {
        self.upload.as_ref().map_or(0, Upload::unsent_bytes)
    }

    fn begin_syncing(&mut self) {}

    fn outcome(&mut self) -> Option<io::Result<bool>> {
        let Some(upload) = &mut self.upload else { return Some(Ok(false)) };
        Some(upload.outcome()?.map(|()| true).map_err(io::Error::from))
    }
}
