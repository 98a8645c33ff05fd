//! Where payload files are, and what is in one.
//!
//! A payload is `payloads/<space>/<type in hex>/<tree>-<hash>-<length>`. While it is incomplete or known to be damaged, its
//! name ends in `.part`.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;
use instep_disk::{Disk, File, folder_of};
use instep_model::{ChunkHash, SpaceId, TreeId, TypeName, chunk_count, chunk_hash, large_payload_hash, limits};
use instep_wire::{PayloadKey, PayloadMessage, PayloadPart, RequestId};

use crate::{Lease, Reader, Writer, leases::Leases, reserve::Reserves, second_names::SecondNames};

const DRAFTS: &str = "payloads/drafts";
/// How many damaged payloads are remembered until [`Files::take_damaged`]. Others are found by not being held.
const DAMAGED_LIMIT: usize = 4096;
/// The same for [`Files::take_absent`].
const ABSENT_LIMIT: usize = 64;
pub(crate) const HASH_BYTES: u64 = size_of::<ChunkHash>() as u64;

/// The large payloads on one disk. Clones share them, and any thread may use one.
#[derive(Debug, Clone)]
pub struct Files {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) leases: Arc<Leases>,
    pub(crate) reserves: Arc<Reserves>,
    state: Arc<Mutex<State>>,
    /// On a device, what tells this opening from others.
    opening: Option<u64>,
    /// Whether a damaged payload stays where it is.
    keeps_damaged: bool,
}

#[derive(Debug, Default)]
struct State {
    drafts: u64,
    /// Folders synced since opening. In any other, a process that was killed may have left a name that is not durable.
    synced_folders: BTreeSet<String>,
    /// Names that a thread has given, or is about to, and has not yet made durable.
    unsynced_names: Vec<String>,
    damaged: BTreeSet<PayloadKey>,
    unreadable: BTreeSet<PayloadKey>,
    absent: BTreeSet<PayloadKey>,
    /// On a device: the payloads of which a part could not be read the last time, and why.
    failed_reads: BTreeMap<PayloadKey, (PayloadPart, String)>,
    /// Payloads that are slowly arriving and may be passed on, each with the first bytes of a part that is not whole.
    arriving: BTreeMap<PayloadKey, Option<(PayloadPart, Bytes)>>,
}

pub(crate) fn type_folder(space: SpaceId, ty: &TypeName) -> String {
    format!("payloads/{space}/{}", hex::encode(ty.as_str()))
}

/// Where a payload's whole file is.
pub fn path(key: &PayloadKey) -> String {
    format!("{}/{}-{}-{}", type_folder(key.space, &key.ty), key.tree, key.hash, key.len)
}

pub(crate) fn partial_path(key: &PayloadKey) -> String {
    path(key) + ".part"
}

/// The payload whose whole file has this `name`.
fn key_of(space: SpaceId, ty: &TypeName, name: &str) -> Option<PayloadKey> {
    let mut words = name.split('-');
    let (tree, hash) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let len = words.next()?.parse().ok().filter(|len| *len <= limits::PAYLOAD_BYTES)?;
    Some(PayloadKey { space, ty: ty.clone(), tree, hash, len })
}

fn type_of(folder_name: &str) -> Option<TypeName> {
    TypeName::stored(str::from_utf8(&hex::decode(folder_name).ok()?).ok()?).ok()
}

/// The payload that has this [`path`].
pub fn key_at(path: &str) -> Option<PayloadKey> {
    let ["payloads", space, ty, name] = Vec::from_iter(path.split('/'))[..] else { return None };
    key_of(space.parse().ok()?, &type_of(ty)?, name)
}

/// Where a chunk starts, and its length.
pub(crate) fn chunk_span(key: &PayloadKey, chunk: u32) -> (u64, usize) {
    let start = u64::from(chunk) * limits::CHUNK_BYTES as u64;
    (start, key.len.saturating_sub(start).min(limits::CHUNK_BYTES as u64) as usize)
}

/// Whether these are the hashes of a payload's chunks, which end its file.
pub fn is_hash_list(key: &PayloadKey, bytes: &[u8]) -> bool {
    bytes.len() as u64 == chunk_count(key.len) * HASH_BYTES
        && large_payload_hash(key.len, bytes.as_chunks().0) == key.hash
}

/// Whether an error says that the bytes are wrong, not that the disk failed to answer.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) || instep_disk::has_failed_checks(error)
}

/// Whether a file would fail to open again, as it would not for lack of memory or of descriptors.
fn is_fault_of_the_file(error: &io::Error) -> bool {
    let is_misplaced = matches!(error.kind(), ErrorKind::IsADirectory | ErrorKind::NotADirectory);
    error.kind() == ErrorKind::PermissionDenied
        || is_misplaced
        || is_damage(error)
        || instep_disk::is_damaged_file(error)
}

/// The cause inside an [`io::Error`] that comes from reading a damaged payload.
#[derive(Debug)]
pub struct DamagedPayload(TreeId);

impl DamagedPayload {
    /// Whether this is what caused `error`.
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl std::fmt::Display for DamagedPayload {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "a payload of object {} is damaged", self.0)
    }
}

impl std::error::Error for DamagedPayload {}

fn damage(key: &PayloadKey) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, DamagedPayload(key.tree))
}

/// The file's list of chunk hashes, checked against the key.
pub(crate) fn read_hashes(file: &dyn File, key: &PayloadKey) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (chunk_count(key.len) * HASH_BYTES) as usize];
    file.read_at(key.len, &mut bytes)?;
    if is_hash_list(key, &bytes) { Ok(bytes) } else { Err(damage(key)) }
}

/// What the file's list says that a chunk hashes to.
pub(crate) fn listed_hash(file: &dyn File, key: &PayloadKey, chunk: u32) -> io::Result<ChunkHash> {
    let mut hash = ChunkHash::default();
    file.read_at(key.len + u64::from(chunk) * HASH_BYTES, &mut hash)?;
    Ok(hash)
}

/// Reads a chunk into `buffer`, and checks it against the file's list.
pub(crate) fn read_chunk(file: &dyn File, key: &PayloadKey, chunk: u32, buffer: &mut Vec<u8>) -> io::Result<()> {
    let (start, len) = chunk_span(key, chunk);
    buffer.resize(len, 0);
    file.read_at(start, buffer)?;
    if chunk_hash(buffer) == listed_hash(file, key, chunk)? { Ok(()) } else { Err(damage(key)) }
}

/// Reads and checks a part of a payload's file.
pub(crate) fn read_part(file: &dyn File, key: &PayloadKey, part: PayloadPart) -> io::Result<Bytes> {
    let mut bytes = Vec::new();
    match part.chunk() {
        _ if part.bytes(key) == 0 => return Err(ErrorKind::InvalidInput.into()),
        Some(chunk) => read_chunk(file, key, chunk, &mut bytes)?,
        None => bytes = read_hashes(file, key)?,
    }
    Ok(Bytes::from(bytes).slice(part.start()..))
}

impl Files {
    /// Opens the payloads under `payloads/`, and clears away unfinished drafts. Hold the disk's lock first.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let disk = Arc::new(SecondNames(disk));
        disk.remove_dir(DRAFTS)
            .or_else(|error| if instep_disk::is_damaged_file(&error) { Ok(()) } else { Err(error) })?;
        Ok(Self {
            disk,
            leases: Arc::default(),
            reserves: Arc::new(Reserves::of(0)),
            state: Arc::default(),
            opening: None,
            keeps_damaged: false,
        })
    }

    /// [`Files::open`] for a device. Its app's threads can outlast an opening, so drafts are named for the `opening`, which
    /// must be random. And it asks [`Files::has`] under its lock, so that never fsyncs.
    pub fn open_on_device(disk: Arc<dyn Disk>, opening: u64) -> io::Result<Self> {
        let files = Self { opening: Some(opening), ..Self::open(disk)? };
        files.sync_folders();
        Ok(files)
    }

    /// What payloads may still take of the disk, as far as it tells.
    pub fn spare_bytes(&self) -> u64 {
        self.disk.room().spare_bytes()
    }

    /// Has payloads leave so many `bytes` to other writes, even under a quota that shows only when a write fails.
    pub fn with_reserve(self, bytes: u64) -> Self {
        Self { reserves: Arc::new(Reserves::of(bytes)), ..self }
    }

    /// Frees those bytes, since such a write has failed. No further payload is kept until they can be set aside again.
    pub fn release_reserve(&self) {
        self.reserves.release(&*self.disk);
    }

    /// The same for a disk that is known to be full. Returns how much that frees.
    pub fn give_up_reserve(&self) -> u64 {
        self.reserves.first.give_up(&*self.disk)
    }

    /// Makes the reserve, if that is missing and leaves enough room. It is slow.
    pub fn keep_reserve(&self) {
        // Nothing depends on it.
        _ = self.reserves.ensure(&*self.disk);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the payload is here, whole and fsynced. It does not read the bytes.
    pub fn has(&self, key: &PayloadKey) -> bool {
        let path = path(key);
        self.leases.spare(&path) && self.disk.open(&path).is_ok() && self.is_name_durable(&path)
    }

    fn is_name_durable(&self, path: &str) -> bool {
        let folder = folder_of(path);
        let state = self.state();
        let durable = state.synced_folders.contains(folder) && !state.unsynced_names.iter().any(|name| name == path);
        drop(state);
        durable || self.opening.is_none() && self.sync_folder(folder).is_ok()
    }

    /// Makes the names in all folders durable now, so that [`Files::has`] need not wait for the disk later. It tries again
    /// with a folder that fails here.
    pub fn sync_folders(&self) {
        let inside = |folder: String| {
            self.disk.list(&folder).unwrap_or_default().into_iter().map(move |name| format!("{folder}/{name}"))
        };
        for folder in inside("payloads".into()).flat_map(inside) {
            _ = self.sync_folder(&folder);
        }
    }

    /// [`Files::has`], for a word that others rely on: `None` if the disk cannot tell. A file that is too short is set aside.
    /// One that cannot be opened through a fault of its own is no copy, but stays, since the fault may be mended.
    pub fn holds(&self, key: &PayloadKey) -> Option<bool> {
        let path = path(key);
        // Before the look, or else a sweep could remove the file in between.
        let is_spared = self.leases.spare(&path);
        match self.disk.open(&path).and_then(|file| file.len()) {
            Ok(len) if len >= key.len + chunk_count(key.len) * HASH_BYTES => {
                return (is_spared && self.is_name_durable(&path)).then_some(true);
            }
            Ok(_) => _ = self.noting_damage::<()>(key, Err(damage(key))),
            Err(error) if is_fault_of_the_file(&error) => return Some(false),
            Err(_) => {}
        }
        self.lacks(key).then_some(false)
    }

    /// Whether the payload is known not to be here. A disk that cannot answer may still have it.
    pub fn lacks(&self, key: &PayloadKey) -> bool {
        self.disk.open(&path(key)).is_err_and(|error| error.kind() == ErrorKind::NotFound)
    }

    /// Whether the payload's folder has been removed, moved or replaced, so that neither [`Files::has`] nor `lacks` holds.
    pub fn is_out_of_reach(&self, key: &PayloadKey) -> bool {
        self.disk.open(&path(key)).is_err_and(|error| error.kind() == instep_disk::GONE)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let result = self.disk.sync_dir(folder);
        match result {
            Ok(()) => self.state().synced_folders.insert(folder.to_owned()),
            Err(_) => self.state().synced_folders.remove(folder),
        };
        result
    }

    /// Removes a folder with all that is in it. Only a sweep may, since that keeps new files out meanwhile.
    pub(crate) fn remove_folder(&self, folder: &str) -> io::Result<()> {
        self.disk.remove_dir(folder)?;
        self.state().synced_folders.retain(|synced| synced != folder && folder_of(synced) != folder);
        Ok(())
    }

    /// Gives fsynced files their payloads' names, durably, with one sync for each folder.
    pub(crate) fn publish(&self, files: &[(String, &PayloadKey)]) -> io::Result<()> {
        self.reserves.ensure(&*self.disk)?;
        let leases = Vec::from_iter(files.iter().map(|(_, key)| Lease::take(self, (*key).clone())));
        let paths: Vec<_> = files.iter().map(|(_, key)| path(key)).collect();
        self.state().unsynced_names.extend_from_slice(&paths);
        let mut result = files.iter().zip(&paths).try_for_each(|((from, _), to)| self.disk.rename(from, to));
        for folder in paths.iter().map(|path| folder_of(path)).collect::<BTreeSet<_>>() {
            result = result.and(self.sync_folder(folder));
        }
        self.state().unsynced_names.retain(|name| !paths.contains(name));
        leases.into_iter().for_each(Lease::hand_over);
        result
    }

    /// Starts a new payload of any length.
    pub fn writer(&self) -> io::Result<Writer> {
        let mut state = self.state();
        state.drafts += 1;
        let path = format!("{DRAFTS}/{:x}-{}", self.opening.unwrap_or(0), state.drafts);
        drop(state);
        Writer::create(self.clone(), path)
    }

    /// Streams a payload. One that is not here is [`ErrorKind::NotFound`], and a damaged one [`ErrorKind::InvalidData`].
    pub fn reader(&self, key: &PayloadKey) -> io::Result<Reader> {
        let file = self.disk.open_to_read(&path(key))?;
        self.noting_damage(key, read_hashes(&*file, key))?;
        Ok(Reader::new(self.clone(), key.clone(), file))
    }

    /// Reads and checks all of a payload, with the errors of [`Files::reader`].
    pub fn verify(&self, key: &PayloadKey) -> io::Result<()> {
        io::copy(&mut self.reader(key)?, &mut io::sink()).map(drop)
    }

    /// [`Files::verify`] for a payload that nothing would fetch again, and that is therefore never set aside.
    pub fn inspect(&self, key: &PayloadKey) -> io::Result<()> {
        Self { keeps_damaged: true, ..self.clone() }.verify(key)
    }

    /// Checks one chunk, so that a paced scrub can spread a payload over time. Chunk 0 includes the list of hashes.
    pub fn verify_chunk(&self, key: &PayloadKey, chunk: u32) -> io::Result<()> {
        if chunk == 0 {
            self.read(key, PayloadPart::Hashes)?;
        }
        self.read(key, PayloadPart::Chunk(chunk)).map(drop)
    }

    /// The answer to a [`PayloadMessage::Want`]. The caller has checked that the asker may read the space.
    pub fn serve(&self, request: RequestId, key: &PayloadKey, part: PayloadPart) -> PayloadMessage {
        match self.read(key, part) {
            Ok(bytes) => PayloadMessage::Part { request, bytes },
            Err(_) => PayloadMessage::Missing { request },
        }
    }

    fn note_read(&self, key: &PayloadKey, part: PayloadPart, failure: Option<&io::Error>) {
        let failed_reads = &mut self.state().failed_reads;
        match failure.filter(|error| !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)) {
            Some(error) => {
                if failed_reads.len() >= DAMAGED_LIMIT {
                    failed_reads.pop_first();
                }
                if failed_reads.insert(key.clone(), (part, error.to_string())).is_none() {
                    tracing::warn!(tree = ?key.tree, %error, "cannot read a payload");
                }
            }
            None if failed_reads.get(key).is_some_and(|(failed, _)| *failed == part) => _ = failed_reads.remove(key),
            None => {}
        }
    }

    /// A `chosen` payload that is here, but that [`Files::read`] could not read on this device, with the cause.
    pub fn failed_read(&self, chosen: impl Fn(&PayloadKey) -> bool) -> Option<(TreeId, String)> {
        self.state().failed_reads.iter().find(|(key, _)| chosen(key)).map(|(key, (_, why))| (key.tree, why.clone()))
    }

    /// [`Files::serve`], for a node that follows an upload to this one: it also gets what has come so far.
    pub fn serve_peer(&self, request: RequestId, key: &PayloadKey, part: PayloadPart) -> Vec<PayloadMessage> {
        let (answer, begun) = (self.serve(request, key, part), self.state().arriving.get(key).cloned());
        let Some(begun) = begun.filter(|_| matches!(answer, PayloadMessage::Missing { .. })) else {
            return vec![answer];
        };
        if let Ok(bytes) = self.disk.open(&partial_path(key)).and_then(|file| read_part(&*file, key, part)) {
            return vec![PayloadMessage::Part { request, bytes }];
        }
        match begun {
            Some((begun, bytes)) if begun == part.whole() && part.start() < bytes.len() => {
                vec![PayloadMessage::Piece { request, bytes: bytes.slice(part.start()..) }, answer]
            }
            _ => vec![answer],
        }
    }

    pub(crate) fn note_arriving(&self, key: &PayloadKey, begun: Option<(PayloadPart, Bytes)>) {
        self.state().arriving.insert(key.clone(), begun);
    }

    pub(crate) fn forget_arriving(&self, key: &PayloadKey) {
        self.state().arriving.remove(key);
    }

    /// A part's bytes, checked.
    pub fn read(&self, key: &PayloadKey, part: PayloadPart) -> io::Result<Bytes> {
        let file = self.disk.open_to_read(&path(key)).inspect_err(|_| {
            let absent = &mut self.state().absent;
            absent.extend((absent.len() < ABSENT_LIMIT).then(|| key.clone()));
        });
        let read = file.and_then(|file| self.noting_damage(key, read_part(&*file, key, part)));
        if self.opening.is_some() {
            self.note_read(key, part, read.as_ref().err());
        }
        read
    }

    /// Sets a payload aside if `result` shows it to be damaged. A fetch then resumes from its sound beginning.
    pub(crate) fn noting_damage<T>(&self, key: &PayloadKey, result: io::Result<T>) -> io::Result<T> {
        if instep_disk::is_bad_sector(&result) && self.state().unreadable.len() < DAMAGED_LIMIT {
            self.state().unreadable.insert(key.clone());
        }
        if !result.as_ref().is_err_and(is_damage) {
            return result;
        }
        let set_aside = !self.keeps_damaged && self.disk.rename(&path(key), &partial_path(key)).is_ok();
        let mut state = self.state();
        if set_aside && state.damaged.len() < DAMAGED_LIMIT {
            state.damaged.insert(key.clone());
        }
        Err(damage(key))
    }

    /// The payloads found damaged since the last call. They are no longer held: fetch them again.
    pub fn take_damaged(&self) -> BTreeSet<PayloadKey> {
        std::mem::take(&mut self.state().damaged)
    }

    /// The payloads of which the disk has failed a read since the last call. They stay, since it may recover.
    pub fn take_unreadable(&self) -> BTreeSet<PayloadKey> {
        std::mem::take(&mut self.state().unreadable)
    }

    /// Some of the payloads whose files a read could not open since the last call. Most have simply not come yet.
    pub fn take_absent(&self) -> BTreeSet<PayloadKey> {
        std::mem::take(&mut self.state().absent)
    }

    /// The types of a space that have a folder.
    pub fn types(&self, space: SpaceId) -> io::Result<Vec<TypeName>> {
        Ok(self.disk.list(&format!("payloads/{space}"))?.iter().filter_map(|name| type_of(name)).collect())
    }

    /// The payloads of a type that are here, whole or not.
    pub fn keys_of(&self, space: SpaceId, ty: &TypeName) -> io::Result<Vec<PayloadKey>> {
        let names = self.disk.list(&type_folder(space, ty))?;
        Ok(names.iter().filter_map(|name| key_of(space, ty, name.strip_suffix(".part").unwrap_or(name))).collect())
    }

    /// The payloads of which a part is here, as far as the disk tells.
    pub(crate) fn partial_keys(&self) -> Vec<PayloadKey> {
        self.keys_ending(".part")
    }

    /// Those that are here whole.
    pub fn whole_keys(&self) -> Vec<PayloadKey> {
        self.keys_ending("")
    }

    fn keys_ending(&self, suffix: &str) -> Vec<PayloadKey> {
        let mut keys = Vec::new();
        for space in self.spaces().unwrap_or_default() {
            for ty in self.types(space).unwrap_or_default() {
                let names = self.disk.list(&type_folder(space, &ty)).unwrap_or_default();
                keys.extend(names.iter().filter_map(|name| key_of(space, &ty, name.strip_suffix(suffix)?)));
            }
        }
        keys
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_no_copy_and_stays() {
    let folder = tempfile::tempdir().unwrap();
    let files = Files::open(Arc::new(instep_disk::RealDisk::open(folder.path()).unwrap())).unwrap();
    let (space, tree, hash) = (SpaceId::default(), TreeId([1; 32]), large_payload_hash(20_000, &[[2; 32]]));
    let key = PayloadKey { space, ty: "photo".parse().unwrap(), tree, hash, len: 20_000 };
    std::fs::create_dir_all(folder.path().join(path(&key))).unwrap();
    assert_eq!((files.holds(&key), folder.path().join(path(&key)).exists()), (Some(false), true));
}

#[test]
fn removed_folders_are_forgotten() {
    let folder = tempfile::tempdir().unwrap();
    let files = Files::open(Arc::new(instep_disk::RealDisk::open(folder.path()).unwrap())).unwrap();
    let [left, other] = [SpaceId([1; 32]), SpaceId([2; 32])];
    let [photo, photos] = ["photo", "photos"].map(|name| TypeName::new(name).unwrap());
    for (space, ty) in [(left, &photo), (left, &photos), (other, &photo)] {
        std::fs::create_dir_all(folder.path().join(type_folder(space, ty))).unwrap();
    }
    files.sync_folders();
    assert_eq!(files.state().synced_folders.len(), 3);

    files.sweep().remove_dead_type(left, &photo).unwrap();
    assert_eq!(files.state().synced_folders, [type_folder(left, &photos), type_folder(other, &photo)].into());
    files.remove_space(left).unwrap();
    assert_eq!(files.state().synced_folders, [type_folder(other, &photo)].into());
}
