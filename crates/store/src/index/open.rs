//! Making an index, and bringing one back from its checkpoint and the commits after it.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicBool},
};

use instep_disk::Disk;

use super::{
    Index, Section, TableId, TypeState,
    crowded::amended,
    detours::take_detours,
    hashing::LazyHash,
    jobs::{Jobs, copy_content},
    last_number,
    operation::{self, Operation},
    outbox_files::{COPY_NUMBERS, OutboxFiles},
    recent::Recent,
};
use crate::{
    Error, Layout, Offset, Result, Stub,
    folder::{Folder, needs_repair},
    log::{Log, Segments, Spare},
    plausible,
    spare::is_lost,
    stub::{PREFIX_KEY_BYTES, tree_of},
    table::{Shape, Table},
    upgrade::has_long_segments,
};

const COMMIT_SEGMENT_BYTES: u64 = 4 << 20;

/// The files of a commit log, or of its spare, in the folder `dir`.
pub fn commit_files(disk: &Arc<dyn Disk>, dir: String, layout: Layout) -> Result<Arc<Segments>> {
    Ok(match layout == Layout::Node || has_long_segments(&**disk)? {
        true => Segments::new(disk.clone(), dir, COMMIT_SEGMENT_BYTES),
        false => Segments::short(disk.clone(), dir),
    })
}

/// Opens the commit log from the offset `flushed` on, and shows `each` its records.
fn open_log(folder: &Folder, edition: u64, flushed: Offset, mut each: impl FnMut(Offset, &[u8])) -> Result<Log> {
    let dir = format!("{}/commits", index_dir(edition));
    let files = commit_files(&folder.disk, dir.clone(), folder.layout)?;
    files.drop_before(flushed)?;
    let spare = (!folder.is_node()).then(|| Spare::open(folder, &dir, &files, flushed)).transpose()?;
    Ok(Log::open_with(files, spare, folder.salt, flushed, 0, |offset, body| {
        each(offset, body);
        true
    })?)
}

pub fn index_dir(edition: u64) -> String {
    format!("store/index-{edition}")
}

/// Whether a file is of the commit log, whose fsync makes commits durable. Those of its spare are not.
pub fn is_of_commit_log(path: &str) -> bool {
    path.contains("/commits/")
}

pub fn checkpoint_path(edition: u64) -> String {
    format!("{}/checkpoint", index_dir(edition))
}

/// The type's number in a tree's key.
fn number_of(key: &[u8]) -> u64 {
    last_number(key.get(..8).unwrap_or_default())
}

fn editions(folder: &Folder) -> Result<Vec<u64>> {
    let names = folder.disk.list("store")?;
    Ok(names.iter().filter_map(|name| name.strip_prefix("index-")?.parse::<u32>().ok().map(u64::from)).collect())
}

impl Index {
    /// Makes an empty index whose commits start at or after `from`. It replaces any other, whose jobs may still be
    /// running: that is why it has a folder of its own.
    pub fn create(folder: &Folder, from: Offset) -> Result<Self> {
        let edition = editions(folder)?.into_iter().max().unwrap_or(0) + 1;
        folder.write_small_file(&checkpoint_path(edition), &[0, from.next_multiple_of(COMMIT_SEGMENT_BYTES), 1])?;
        Ok(Self::open(folder)?.0)
    }

    /// Also says whether any commit was lost to damage.
    pub fn open(folder: &Folder) -> Result<(Self, bool)> {
        let (disk, editions) = (&folder.disk, editions(folder)?);
        let edition = editions.iter().copied().max().unwrap_or(0);
        let checkpoint = folder.read_small_file(&checkpoint_path(edition));
        if !folder.is_node() && edition > 0 && is_lost(&checkpoint) {
            return Err(needs_repair(&checkpoint_path(edition), "missing or damaged"));
        }
        let (generation, flushed, first_of_changes) = match checkpoint?.as_deref() {
            Some(&[generation, flushed]) => (generation, flushed, plausible(generation)? + 1),
            Some(&[generation, flushed, first]) => (generation, flushed, plausible(first)?),
            _ => return Err(Error::Damaged("the index has no checkpoint")),
        };
        let (dir, generation, flushed) = (index_dir(edition), plausible(generation)?, plausible(flushed)?);
        // The last process may have died between writing the checkpoint and syncing its name.
        disk.sync_dir(&dir)?;
        for &old in editions.iter().filter(|&&old| old < edition) {
            drop(disk.remove_dir(&index_dir(old)));
        }
        let folder = &if folder.is_node() { folder.clone() } else { take_detours(folder, &dir)? };
        let disk = &folder.disk;
        let alarm = Arc::<AtomicBool>::default();
        let table = |name, filtered_bytes, most_runs| {
            let is_changes = name == "changes";
            let is_kept_twice = name == "meta" && !folder.is_node();
            let disk = if is_kept_twice { disk.clone() } else { folder.forgiving_disk() };
            let (dir, alarm) = (dir.clone(), alarm.clone());
            let shape = Shape {
                disk,
                dir,
                name,
                salt: folder.salt,
                filtered_bytes,
                most_runs,
                first_generation: if is_changes { first_of_changes } else { 1 },
                points_into_content: is_changes,
                is_split: folder.is_node() && name != "meta",
                strict: folder.is_node(),
                alarm,
                has_leftovers: Arc::default(),
                spares: is_kept_twice.then(|| folder.mends.clone()),
                lasting_section: is_kept_twice.then_some(Section::Caller as u8),
            };
            Table::open(shape, generation)
        };
        let trees = PREFIX_KEY_BYTES;
        // Roots are written once, so merging them gains least. But a device's are short, and every read checks one.
        let root_runs = if folder.is_node() { 64 } else { 24 };
        let tables = [
            table("stubs", trees, 24)?,
            table("roots", trees, root_runs)?,
            table("meta", usize::MAX, 24)?,
            table("changes", trees, 24)?,
        ];

        let mut settled = Vec::new();
        let commits = open_log(folder, edition, flushed, |offset, body| {
            settled.extend((body[0] == operation::SETTLED).then_some(offset));
        })?;
        let last_settled = settled.into_iter().rfind(|&offset| offset < commits.end());
        let (catalog, draft, uncommitted, unsettled, authors, scratch, crowded) = Default::default();
        let (recent, outbox) = (Recent::new(folder).into(), OutboxFiles::new(folder));
        let (folder, jobs) = (folder.clone(), Jobs::new(generation, flushed));
        #[rustfmt::skip]
        let mut index = Self {
            folder, edition, tables, commits, catalog, draft, uncommitted, unsettled, unsettled_stubs: 0, jobs, alarm,
            recent, era: 0, authors, scratch, written: false, first_of_changes, doubts_places: false, crowded,
            at_hand: None, revision: 0, installs: Default::default(), has_noted_bearings: false, outbox,
            dictionaries: Default::default(),
        };
        let lost = index.replay(generation + 1, flushed, last_settled)?;
        for table in &index.tables {
            table.end_replay(generation + 1);
        }
        index.clean_up_leftovers();
        if !index.folder.is_node() {
            index.load_outbox_files()?;
            index.restore_content(flushed)?;
            index.cut_off_lost_content();
        }
        index.catalog.commit();
        if !index.folder.is_node() && !lost && index.holes() == 0 && index.commits.synced() == index.commits.end() {
            index.note_durable_types();
        }
        Ok((index, lost))
    }

    /// Goes on in the files that a new commit log would have. The checkpoint must cover all of the old one.
    pub fn reopen_empty_log(&mut self) -> Result<()> {
        self.commits = open_log(&self.folder, self.edition, self.commits.end(), |_, _| ())?;
        Ok(())
    }

    /// Says whether a commit is lost. On a device, a lost part of the list of types counts as one: such a type is filled as at a
    /// join, in which objects can pass through their old heads.
    fn replay(&mut self, generation: u64, from: Offset, last_settled: Option<Offset>) -> Result<bool> {
        let commits = self.commits.snapshot();
        let (mut records, mut lost, mut counting) = (commits.view().records(from), false, false);
        let mut is_catalog_whole = true;
        while let Some(record) = records.next()? {
            if !counting && Some(record.offset) > last_settled {
                is_catalog_whole = self.load_catalog()?;
                counting = true;
            }
            let Some(body) = record.body else {
                lost = true;
                continue;
            };
            operation::for_each(body, |operation| {
                let (table, key, value) = match operation {
                    Operation::Put(table, key, value) => (table, key, value),
                    // After a lost commit, the stub that it amends may not be the one that is here.
                    Operation::Amend(key, amendment) if !lost && self.replay_amendment(key, amendment, counting)? => {
                        return Ok(());
                    }
                    Operation::Amend(key, _) => (TableId::Stubs, key, None),
                    Operation::Content(..) => return Ok(()),
                    Operation::Slab(table, slab) => return self.tables[table as usize].replay_slab(generation, slab),
                };
                if counting && table == TableId::Stubs {
                    let number = number_of(key);
                    self.count_replayed(key, value.and_then(|bytes| Stub::decode(tree_of(key), bytes, 0).ok()))?;
                    self.catalog.hash_mut(number).into_iter().for_each(LazyHash::add_loose);
                }
                self.tables[table as usize].put(key, value);
                Ok(())
            })?;
            self.tables.iter_mut().for_each(Table::commit);
            self.crowded.commit();
        }
        if !counting {
            is_catalog_whole = self.load_catalog()?;
        }
        Ok(lost || !is_catalog_whole && !self.folder.is_node())
    }

    /// The keys of the metadata that are written by the commits which are not known to be durable.
    pub fn unsynced_meta_keys(&self) -> Result<BTreeSet<Vec<u8>>> {
        let (mut records, mut keys) = (self.commits.view().records(self.commits.synced()), BTreeSet::new());
        while let Some(record) = records.next()? {
            // Nothing of a damaged one has been applied.
            let Some(body) = record.body else { continue };
            operation::for_each(body, |operation| {
                if let Operation::Put(TableId::Meta, key, _) = operation {
                    keys.insert(key.to_vec());
                }
                Ok(())
            })?;
        }
        Ok(keys)
    }

    /// Says whether the stub was there to amend.
    fn replay_amendment(&mut self, key: &[u8], amendment: &[u8], counting: bool) -> Result<bool> {
        let (number, id) = (number_of(key), tree_of(key));
        let old = self.table(TableId::Stubs).get(key, |bytes| self.crowded.decode(number, id, bytes, 0))?.flatten();
        let Some(new) = old.and_then(|old| amended(&old, amendment).ok()) else { return Ok(false) };
        if counting {
            self.count_replayed(key, Some(new.clone()))?;
        }
        self.keep_amended(number, new);
        Ok(true)
    }

    fn count_replayed(&mut self, key: &[u8], new: Option<Stub>) -> Result<()> {
        let (number, id) = (number_of(key), tree_of(key));
        let content_start = self.catalog.get(number).map_or(0, |state| state.content.start);
        let (old, new) = (self.stub(number, id)?, new.map(|stub| stub.narrowed(content_start)));
        self.forget_recent();
        self.count(number, id, old.as_ref(), new.as_ref())
    }

    /// Says whether it is surely whole: no block of the metadata has been found damaged so far.
    fn load_catalog(&mut self) -> Result<bool> {
        let stored = self.table(TableId::Meta).scan(&[Section::Type as u8], &[]);
        let states: Vec<_> = stored.map(|key, value| Some((last_number(key), TypeState::decode(value)))).collect();
        let is_whole = self.table(TableId::Meta).holes() == 0;
        for state in states {
            let (number, state) = state?;
            let state = TypeState { files: self.content_files(plausible(number)?), ..state? };
            // Two states for one type mean that the older one's removal was in a lost commit.
            if let Some(older) = self.catalog.number(state.space, &state.ty) {
                self.catalog.set(older, None);
            }
            self.catalog.set(number, Some(state));
        }
        Ok(is_whole)
    }

    /// Removes the records of commits that a crash has taken back, since no history would lead an erasure to them.
    fn cut_off_lost_content(&self) {
        for (number, state) in self.catalog.from(0) {
            // The type's own handle would keep a file open, although most types may never be read.
            if let Some(files) = self.content_files(number) {
                files.shorten(state.content.end).ok();
            }
        }
    }

    /// Deletes the content that is no longer wanted, and writes again what the commits hold and the files lack.
    fn restore_content(&mut self, from: Offset) -> Result<()> {
        if self.commits.synced() == self.commits.end() {
            // A file manager can leave files of its own here.
            for name in self.folder.disk.list("store/content")?.iter().filter_map(|name| name.parse::<u64>().ok()) {
                match self.catalog.get(name) {
                    Some(TypeState { files: Some(files), content, .. }) => files.drop_before(content.start)?,
                    _ => self.folder.disk.remove_dir(&format!("store/content/{name}"))?,
                }
            }
        }
        copy_content(self.commits.view(), from, |number, offset, bytes| {
            if number == COPY_NUMBERS[0] {
                self.outbox.note_replayed(offset, bytes.len());
                for (files, number) in self.outbox.copies.iter().zip(COPY_NUMBERS) {
                    self.jobs.restore_content(number, files, offset, bytes);
                }
            }
            let Some(TypeState { files: Some(files), content, .. }) = self.catalog.edit(number) else { return Ok(()) };
            if offset >= content.start {
                content.end = content.end.max(offset + bytes.len() as u64);
                self.unsettled.insert(number);
                self.jobs.restore_content(number, files, offset, bytes);
            }
            Ok(())
        })
    }
}
