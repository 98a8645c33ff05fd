//! The index: four tables and the catalog of types, changed together by commits in one log.
//!
//! A type's hash is 2 KiB, too much for every commit. So the catalog is stored only by *settled* commits, and opening
//! works out the effect of the few commits after the last of those from the stubs that they replace.

mod authors;
mod bearings;
mod catalog;
mod crowded;
mod detours;
mod hashing;
mod heads_run;
mod ingest;
mod jobs;
mod lending;
mod look_ahead;
mod open;
mod operation;
mod outbox_files;
mod prior;
mod recent;
mod root_range;
mod roots;
mod sums;
mod trees_run;
mod unchecked;
mod unflushed;

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    sync::{
        Arc, Mutex, OnceLock, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
};

pub use bearings::restore_small_files;
use catalog::{Catalog, in_order, moves_digest};
pub use catalog::{Recount, Summary, Tally, TypeState};
use crowded::Crowded;
use foldhash::HashSet;
use hashing::LazyHash;
pub use heads_run::{HeadsRun, HeadsWriter};
use instep_model::{Prefix, SetHash, SpaceId, TreeId, TypeName};
use jobs::{Cleanup, Jobs};
pub use jobs::{FSYNC_JOB, SyncJob, sync_job_then};
pub use lending::Shard;
pub use look_ahead::{Candidates, Foreseen, LookAhead, StubRange, TreesAhead};
pub use open::is_of_commit_log;
use operation::{Draft, Operation};
pub use operation::{counted, put_counted};
use outbox_files::OutboxFiles;
pub use outbox_files::{Evacuation, is_outbox_key};
use prior::AtHand;
pub use prior::Prior;
use recent::Recent;
pub use root_range::{RootRange, RootSeeker};
pub use trees_run::{NewTree, TreesWriter};
pub use unchecked::read_unchecked_meta;

use crate::{
    Error, Result, Stub,
    content::Dictionaries,
    folder::{Folder, Upgrade},
    locked,
    log::{BODY_BYTES, Log, Segments},
    stub::{prefix_key, tree_key, tree_of},
    table::Table,
};

/// A commit settles once this many stubs have been written since the last that did,
const SETTLE_STUBS: usize = 2048;
/// provided that they are this many for each hash that it has to store,
const SETTLE_STUBS_PER_TYPE: usize = 32;
/// or this many on a device, where the hashes would otherwise take a tenth of the commits' flash,
const DEVICE_SETTLE_STUBS_PER_TYPE: usize = 512;
/// or so many that working them out again would slow opening.
const MOST_UNSETTLED_STUBS: usize = 1 << 18;
/// A commit with this many terms of hashes still to work out leaves them to a job.
const JOB_TERMS: usize = 128;
/// Settling needs the hashes at once, so such a commit settles only after this many stubs.
const BULK_SETTLE_STUBS: usize = 1 << 15;
const CONTENT_SEGMENT_BYTES: u64 = 256 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TableId {
    Stubs,
    Roots,
    Meta,
    Changes,
}

impl TableId {
    pub const ALL: [Self; 4] = [Self::Stubs, Self::Roots, Self::Meta, Self::Changes];
}

/// The first byte of a key in the metadata table.
#[derive(Debug, Clone, Copy)]
pub enum Section {
    Type = 1,
    Hash = 2,
    LogMark = 3,
    /// Only up to 0.5.0.
    Repair = 4,
    ScrubMark = 5,
    Caller = 6,
    Loss = 7,
    Author = 8,
    /// Written and removed in one commit, to make that longer.
    Padding = 9,
    Bearings = 10,
    Deletion = 11,
    Erasing = 12,
    OutboxEnd = 16,
    Dictionary = 17,
    Wiping = 18,
    FormerDictionary = 19,
    NoEarlierOutbox = 20,
}

impl Section {
    pub fn key(self, number: u64) -> [u8; 9] {
        let mut key = [self as u8; 9];
        key[1..].copy_from_slice(&number.to_be_bytes());
        key
    }
}

/// The big-endian number that ends `bytes`.
pub fn last_number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(bytes.last_chunk().copied().unwrap_or_default())
}

/// How far a commit has got when it returns.
#[derive(Debug, Clone, Copy)]
pub enum Reach {
    Memory,
    /// It outlasts the process.
    System,
    /// It outlasts a power cut.
    Disk,
}

/// What waits for the commit being made, apart from the tables and the catalog.
#[derive(Debug, Default)]
struct Uncommitted {
    must_settle: bool,
    must_flush: bool,
    cleanup: Vec<Cleanup>,
}

#[derive(Debug)]
pub struct Index {
    pub folder: Folder,
    /// Counts the times that the index has been started afresh, and names its folder.
    edition: u64,
    tables: [Table; 4],
    /// The first flush that wrote a run of [`TableId::Changes`], which earlier formats lack.
    first_of_changes: u64,
    /// Whether that table may lack entries, or have wrong ones, that no damaged block shows.
    pub doubts_places: bool,
    pub crowded: Crowded,
    /// Always empty on a node, as are the dictionaries.
    pub outbox: OutboxFiles,
    pub dictionaries: Dictionaries,
    pub commits: Log,
    pub catalog: Catalog,
    draft: Draft,
    uncommitted: Uncommitted,
    /// The types whose stored state is out of date, and the stubs written since it was not.
    unsettled: HashSet<u64>,
    unsettled_stubs: usize,
    jobs: Jobs,
    /// Raised when a damaged block or hash is first met.
    pub alarm: Arc<AtomicBool>,
    recent: Mutex<Recent>,
    at_hand: Option<AtHand>,
    /// Grows whenever a stub may have changed other than by the indexing of a node's change.
    pub revision: u64,
    /// Grows whenever what was read from the runs, and is not in an overlay, may have stopped being true.
    pub era: u64,
    /// The latest eras that began with a run of heads, and so changed only these ranks.
    installs: VecDeque<(u64, RangeInclusive<u128>)>,
    authors: Mutex<authors::Cache>,
    scratch: Vec<u8>,
    /// Whether anything has been committed since opening.
    written: bool,
    has_noted_bearings: bool,
}

impl Index {
    pub fn unwanted_meta(&mut self) -> &mut Vec<Vec<u8>> {
        &mut self.tables[TableId::Meta as usize].unwanted
    }

    pub fn table(&self, table: TableId) -> &Table {
        &self.tables[table as usize]
    }

    /// Sets or removes a key, with no effect on the catalog or on the cache of recent stubs.
    pub fn put(&mut self, table: TableId, key: &[u8], value: Option<&[u8]>) {
        self.draft.push(Operation::Put(table, key, value));
        self.tables[table as usize].put(key, value);
    }

    pub fn put_number(&mut self, section: Section, number: u64, value: u64) {
        self.put(TableId::Meta, &section.key(number), Some(&value.to_be_bytes()));
    }

    pub fn number(&self, section: Section, number: u64) -> Result<Option<u64>> {
        self.table(TableId::Meta).get(&section.key(number), last_number)
    }

    /// Whether damage has been met and not yet heeded.
    fn is_alarmed(&self) -> bool {
        self.alarm.load(Ordering::Acquire)
    }

    pub fn forget_recent(&mut self) {
        locked(&self.recent).clear();
        locked(&self.authors).clear();
        self.dictionaries.forget();
        self.at_hand = None;
        self.era += 1;
        self.revision += 1;
    }

    /// The stub with this prefix, in a type that has no twins. One that does not decode is absent.
    pub fn sole_stub(&self, number: u64, state: &TypeState, prefix: Prefix) -> Result<Option<Stub>> {
        if let Some(at_hand) = self.at_hand.as_ref().filter(|it| it.key == (number, prefix)) {
            return Ok(at_hand.stub.clone());
        }
        if let Some(stub) = locked(&self.recent).get(number, prefix) {
            return Ok(stub.clone());
        }
        let decode = |key: &[u8], bytes: &[u8]| self.crowded.decode(number, tree_of(key), bytes, state.content.start);
        let stub = self.table(TableId::Stubs).sole(&prefix_key(number, prefix), decode)?.flatten();
        locked(&self.recent).set(number, prefix, stub.clone());
        Ok(stub)
    }

    /// A tree's stub. One that does not decode is absent.
    pub fn stub(&self, number: u64, id: TreeId) -> Result<Option<Stub>> {
        let Some(state) = self.catalog.get(number) else { return Ok(None) };
        if !state.has_twins {
            return Ok(self.sole_stub(number, state, id.prefix())?.filter(|stub| stub.id == id));
        }
        let decode = |bytes: &[u8]| self.crowded.decode(number, id, bytes, state.content.start);
        Ok(self.table(TableId::Stubs).get(&tree_key(number, id), decode)?.flatten())
    }

    /// Replaces `old`, the stored stub of `id`, and keeps the catalog true.
    pub fn put_stub(&mut self, number: u64, id: TreeId, old: Option<&Stub>, new: Option<Stub>) -> Result<()> {
        self.revision += 1;
        if old.is_some_and(|old| old.held.last.is_some()) && new.as_ref().is_none_or(|new| new.held.last.is_none()) {
            self.set_strays(number, true);
        }
        self.advance_stub(number, id, old, new)
    }

    /// Sets [`TypeState::has_strays`].
    pub fn set_strays(&mut self, number: u64, has_strays: bool) {
        if self.catalog.get(number).is_some_and(|state| state.has_strays != has_strays)
            && let Some(state) = self.edit(number)
        {
            state.has_strays = has_strays;
            self.settle_next();
        }
    }

    /// [`Index::put_stub`], for a node's change that has become the tree's last.
    pub fn advance_stub(&mut self, number: u64, id: TreeId, old: Option<&Stub>, new: Option<Stub>) -> Result<()> {
        let lone = self.catalog.get(number).filter(|state| old.is_none() && !state.has_twins);
        let twin = lone.map_or(Ok(None), |state| self.sole_stub(number, state, id.prefix()))?.is_some();
        if twin && new.is_some() {
            if let Some(state) = self.edit(number) {
                state.has_twins = true;
            }
            self.settle_next();
        }
        self.count(number, id, old, new.as_ref())?;
        let is_crowded = new.as_ref().is_some_and(|new| new.head_count() > self.folder.few_heads());
        if let Some((old, new)) = old.zip(new.as_ref()).filter(|_| is_crowded) {
            self.amend(number, old, new);
        } else {
            let mut bytes = std::mem::take(&mut self.scratch);
            bytes.clear();
            if let Some(stub) = &new {
                stub.encode(&mut bytes);
            }
            self.put(TableId::Stubs, &tree_key(number, id), new.as_ref().map(|_| &bytes[..]));
            self.scratch = bytes;
        }
        let recent = self.recent.get_mut().unwrap_or_else(PoisonError::into_inner);
        match self.at_hand.as_mut().filter(|it| it.key == (number, id.prefix())) {
            _ if twin => {}
            Some(at_hand) => {
                recent.forget(number, id.prefix());
                at_hand.stub = new;
            }
            // Whoever wants it next finds it in the overlay.
            None if !self.folder.is_node() && !is_crowded => recent.forget(number, id.prefix()),
            None => recent.set(number, id.prefix(), new),
        }
        Ok(())
    }

    fn count(&mut self, number: u64, id: TreeId, old: Option<&Stub>, new: Option<&Stub>) -> Result<()> {
        let unloaded = moves_digest(old, new) && self.catalog.get(number).is_some_and(|state| state.hash.is_none());
        let loaded = unloaded.then(|| self.hash(number)).transpose()?;
        self.unsettled_stubs += 1;
        // In step, a device asks for its digests after nearly every commit, so a job's work would be done twice.
        let is_for_a_job = self.folder.is_node() || self.is_catching_up();
        let Some(state) = self.edit(number) else { return Ok(()) };
        state.summary.count(old, new);
        if moves_digest(old, new) {
            let hash = state.hash.get_or_insert_with(|| loaded.unwrap_or_default().into());
            if is_for_a_job {
                hash.replace_later(old, new)
            } else {
                hash.replace(old, new)
            }
            state.digest = OnceLock::new();
        }
        for tally in state.tallies_of(id) {
            tally.count(old, new);
        }
        Ok(())
    }

    /// A type's hash. One that is lost raises the alarm, and on a device reads as empty until it is counted again.
    pub fn hash(&self, number: u64) -> Result<SetHash> {
        let Some(state) = self.catalog.get(number) else { return Ok(SetHash::default()) };
        if let Some(hash) = &state.hash {
            return Ok(hash.value());
        }
        let decode = |bytes: &[u8]| bytes.try_into().ok().map(SetHash::from_bytes);
        let stored = self.table(TableId::Meta).get(&Section::Hash.key(number), decode)?.flatten();
        // An empty type's cannot be lost. Counting it again would find nothing to mend, and so never end the alarm.
        let mut candidates = stored.into_iter().chain([SetHash::default()]);
        candidates.find(|hash| hash.digest() == state.digest()).map(Ok).unwrap_or_else(|| {
            self.alarm.store(true, Ordering::Release);
            if self.folder.is_node() { Err(Error::Damaged("a type's hash is lost")) } else { Ok(SetHash::default()) }
        })
    }

    /// A type's state, for a change that has to be stored.
    pub fn edit(&mut self, number: u64) -> Option<&mut TypeState> {
        self.unsettled.insert(number);
        self.catalog.edit(number)
    }

    /// Makes the next commit store the catalog. Needed after any change to it that does not follow from the stubs.
    pub fn settle_next(&mut self) {
        self.uncommitted.must_settle = true;
    }

    /// A number that grows with every write, unless that sets the same stub as the one before.
    pub fn position(&self) -> u64 {
        self.commits.end() + self.draft.bytes.len() as u64
    }

    /// The log's end only grows, and by more than a byte for each type, so no stored key has this number.
    fn next_number(&self) -> u64 {
        self.catalog.from(0).next_back().map_or(0, |(number, _)| number + 1).max(self.position())
    }

    /// The number of a type, which is added if it is new.
    pub fn add_type(&mut self, space: SpaceId, ty: &TypeName) -> u64 {
        self.catalog.number(space, ty).unwrap_or_else(|| {
            let number = self.next_number();
            let state = TypeState { files: self.content_files(number), ..TypeState::new(space, ty.clone()) };
            self.catalog.set(number, Some(state));
            self.unsettled.insert(number);
            self.settle_next();
            number
        })
    }

    fn content_files(&self, number: u64) -> Option<Arc<Segments>> {
        let files =
            || Segments::new(self.folder.forgiving_disk(), format!("store/content/{number}"), CONTENT_SEGMENT_BYTES);
        (!self.folder.is_node()).then(files)
    }

    /// Removes a type at once. Its entries stay, out of reach, until merges drop them.
    pub fn remove_type(&mut self, number: u64) {
        self.drop_content_before(number, u64::MAX);
        self.catalog.set(number, None);
        for section in [Section::Type, Section::Hash] {
            self.put(TableId::Meta, &section.key(number), None);
        }
        if !self.folder.is_node() {
            self.drop_dictionary(number);
        }
        self.forget_recent();
        self.flush_next();
    }

    /// Makes the next commit start a flush, or the first one that can.
    pub fn flush_next(&mut self) {
        self.settle_next();
        self.uncommitted.must_flush = true;
    }

    /// Has content files deleted once the next commit is durable.
    pub fn drop_content_before(&mut self, number: u64, offset: u64) {
        let files = self.catalog.get(number).and_then(|state| state.files.clone());
        self.uncommitted.cleanup.extend(files.map(|files| Cleanup::Content(files, offset)));
    }

    /// Refuses a write that would make the commit too large to hold.
    pub fn check_room(&self) -> Result<()> {
        if self.draft.bytes.len() < BODY_BYTES { Ok(()) } else { Err(Error::Invalid("a commit is limited to 1 GiB")) }
    }

    /// How many damaged blocks have been met and not yet merged away.
    pub fn holes(&self) -> usize {
        self.tables.iter().map(Table::holes).sum()
    }

    /// Whether a commit would have anything to store.
    pub fn has_writes(&self) -> bool {
        !self.draft.bytes.is_empty() || self.uncommitted.must_settle
    }

    pub fn commit(&mut self, reach: Reach) -> Result<()> {
        let result = self.try_commit(reach);
        if result.is_err() {
            let files_of = |number| Some((number, self.catalog.get(number)?.files.clone()?));
            let written = Vec::from_iter(self.catalog.edited().into_iter().filter_map(files_of));
            self.rollback();
            // Content that stayed would keep the last of the disk's room, and no history would lead an erasure to it.
            for (number, files) in written {
                files.shorten(self.catalog.get(number).map_or(0, |state| state.content.end)).ok();
            }
        }
        result
    }

    fn try_commit(&mut self, reach: Reach) -> Result<()> {
        self.uncommitted.must_settle |= self.is_flush_owed();
        if self.has_writes() {
            self.check_overflow()?;
            self.folder.reach(Upgrade::Begun)?;
        }
        self.write_content()?;
        self.write_outbox_records()?;
        let flush = self.has_writes() && self.is_flush_due(self.uncommitted.must_flush);
        let edited = self.catalog.edited();
        let hashes = edited.iter().filter_map(|number| self.catalog.get(*number)?.hash.as_ref());
        let is_bulk = hashes.map(LazyHash::loose_terms).sum::<usize>() >= JOB_TERMS;
        let fewest = if is_bulk { BULK_SETTLE_STUBS } else { SETTLE_STUBS };
        let for_flash = (DEVICE_SETTLE_STUBS_PER_TYPE * self.unsettled.len()).min(4 * SETTLE_STUBS);
        let fewest = if self.folder.is_node() { fewest } else { fewest.max(for_flash) };
        let enough = (SETTLE_STUBS_PER_TYPE * self.unsettled.len()).clamp(fewest, MOST_UNSETTLED_STUBS);
        let due = self.unsettled_stubs >= enough;
        let settle = self.has_writes() && (flush || due || self.uncommitted.must_settle);
        if settle {
            self.store_catalog();
        }
        if flush {
            self.note_outbox_end();
        }
        let notes_bearings = self.has_writes() && !self.folder.is_node() && (flush || !self.has_noted_bearings);
        if notes_bearings && self.commits.end() == 0 {
            self.note_no_earlier_outbox();
        }
        if notes_bearings {
            self.note_bearings(flush);
        }
        self.check_room()?;
        let end = self.commits.end();
        if self.has_writes() {
            self.commits.append(|out| {
                out.push(if settle { operation::SETTLED } else { 0 });
                out.extend_from_slice(&self.draft.bytes);
            });
            self.written = true;
        }
        let reached = match reach {
            Reach::Memory => Ok(()),
            Reach::System => self.commits.write_ahead(),
            Reach::Disk => self.commits.sync(),
        };
        if let Err(error) = reached {
            self.commits.take_back(end);
            return Err(error.into());
        }
        self.tables.iter_mut().for_each(Table::commit);
        self.catalog.commit();
        self.crowded.commit();
        self.outbox.commit();
        self.draft.clear();
        self.has_noted_bearings |= notes_bearings;
        for number in edited {
            let Some(hash) = self.catalog.hash_mut(number) else { continue };
            if is_bulk { self.jobs.lots.extend(hash.hand_out()) } else { hash.add_loose() }
        }
        if settle {
            self.jobs.lots.clear();
            for number in std::mem::take(&mut self.unsettled) {
                self.catalog.unload_hash(number);
            }
            self.unsettled_stubs = 0;
        }
        let Uncommitted { must_flush, cleanup, .. } = std::mem::take(&mut self.uncommitted);
        self.committed(flush, must_flush, cleanup);
        Ok(())
    }

    /// Writes new content to its files, unsynced, and copies it into the commit, whose one fsync then covers it.
    fn write_content(&mut self) -> Result<()> {
        for number in self.catalog.edited() {
            let Some(TypeState { content, files: Some(files), .. }) = self.catalog.edit(number) else { continue };
            let bytes = std::mem::take(&mut content.uncommitted);
            if !bytes.is_empty() {
                files.write(content.end, &bytes)?;
                self.draft.push(Operation::Content(number, content.end, &bytes));
                self.jobs.wrote_content(number, files, content.end, bytes.len());
                content.end += bytes.len() as u64;
            }
        }
        Ok(())
    }

    fn store_catalog(&mut self) {
        for number in in_order(self.unsettled.iter()) {
            let hash = self.catalog.hash_mut(number).map(|hash| hash.finish().to_bytes());
            let Some(encoded) = self.catalog.get(number).map(TypeState::encode) else { continue };
            self.put(TableId::Meta, &Section::Type.key(number), Some(&encoded));
            hash.inspect(|hash| self.put(TableId::Meta, &Section::Hash.key(number), Some(&hash[..])));
        }
    }

    pub fn rollback(&mut self) {
        self.tables.iter_mut().for_each(Table::rollback);
        self.catalog.rollback();
        self.crowded.rollback();
        self.outbox.rollback();
        self.draft.clear();
        self.uncommitted = Uncommitted::default();
        self.forget_recent();
    }

    /// Has [`Index::close`] write nothing, unless there is another commit first.
    pub fn abandon(&mut self) {
        self.written = false;
    }

    /// Leaves a last record that says how much is durable, so that damage before it is not taken for a torn write.
    pub fn close(&mut self) {
        if self.written {
            self.commits.append(|out| out.push(0));
            self.commits.write_last().ok();
        }
    }
}
