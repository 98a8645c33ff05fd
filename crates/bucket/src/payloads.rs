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
    client::{Client, wait},
    locked,
    upload::Upload,
};

/// A check reads so much at a time, and a shorter payload at once.
const CHECKED_BYTES: u64 = 32 * CHUNK_BYTES as u64;
/// The lists of hashes that a restore keeps, since it needs one for each chunk.
const KEPT_LISTS: usize = 4096;
const KEPT_LIST_BYTES: usize = 64 << 20;

pub(crate) struct Payloads {
    client: Client,
    /// For each space that a reader has asked about, the hashes of its payloads' paths, in order. A listing gives a thousand for the
    /// price of one request.
    listed: Mutex<BTreeMap<SpaceId, Vec<u128>>>,
    lists: Mutex<Lists>,
}

#[derive(Default)]
struct Lists {
    by_key: BTreeMap<PayloadKey, Bytes>,
    bytes: usize,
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
        Self { client, listed: Mutex::default(), lists: Mutex::default() }
    }

    fn read_range(&self, key: &PayloadKey, range: Range<u64>) -> io::Result<Bytes> {
        let asked = self.client.clone().get(path(key), Some(GetRange::Bounded(range.clone())));
        let bytes = wait(asked)?.ok_or(ErrorKind::NotFound)?.bytes;
        if bytes.len() as u64 == range.end - range.start { Ok(bytes) } else { Err(ErrorKind::InvalidData.into()) }
    }

    /// Checks the payload from the beginning of a chunk on, and gives its list of hashes.
    fn read_end(&self, key: &PayloadKey, start: u64) -> io::Result<Bytes> {
        let chunks = self.read_range(key, start..stored_len(key))?;
        let (chunks, list) = chunks.split_at((key.len - start) as usize);
        if !is_hash_list(key, list) || !fit(chunks, start, list) {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(Bytes::copy_from_slice(list))
    }

    fn read_chunks(&self, key: &PayloadKey, range: Range<u64>, list: &[u8]) -> io::Result<Bytes> {
        let chunks = self.read_range(key, range.clone())?;
        if fit(&chunks, range.start, list) { Ok(chunks) } else { Err(ErrorKind::InvalidData.into()) }
    }

    fn list_of(&self, key: &PayloadKey) -> io::Result<Bytes> {
        if let Some(list) = locked(&self.lists).by_key.get(key) {
            return Ok(list.clone());
        }
        let list = self.read_end(key, key.len)?;
        let mut lists = locked(&self.lists);
        if lists.by_key.len() >= KEPT_LISTS || lists.bytes >= KEPT_LIST_BYTES {
            *lists = Lists::default();
        }
        lists.bytes += list.len();
        lists.by_key.insert(key.clone(), list.clone());
        Ok(list)
    }

    fn check(&self, key: &PayloadKey) -> io::Result<()> {
        let last_start = key.len / CHECKED_BYTES * CHECKED_BYTES;
        let list = self.read_end(key, last_start)?;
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
        let mut bytes = self.list_of(key)?;
        if let Some(chunk) = part.chunk() {
            let start = u64::from(chunk) * CHUNK_BYTES as u64;
            bytes = self.read_chunks(key, start..start + part.whole().bytes(key), &bytes)?;
        }
        Ok(bytes.slice(part.start()..))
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
