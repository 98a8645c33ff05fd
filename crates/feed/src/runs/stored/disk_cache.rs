//! The cache of stored runs on a node's disk: one file for each, read and written in jobs and never fsynced.
//!
//! Only memory says which file has which run, and with what checksum. So a file that is damaged, missing, put back from a
//! copy or left by an earlier start is never taken for a run, and costs only the time to make that again.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use instep_disk::{Disk, Job, Room, Ticket};
use instep_wire::Now;
use xxhash_rust::xxh3::xxh3_128;

use super::parcel;
use crate::runs::{Key, Run};

const FOLDER: &str = "cache";
/// A run is dropped once it has not been used for this long.
pub(super) const LIFE: Duration = Duration::from_secs(3600);
/// A file counts for at least this much, which bounds their number and the memory that lists them.
const LEAST_FILE_BYTES: u64 = 64 << 10;
/// While this much waits for the disk, further runs are not cached.
const UNWRITTEN_BYTES: usize = 16 << 20;
/// The cache takes at most one part in so many of the space that bulk data could have without it.
const SPARE_SHARE: u64 = 4;
/// How often it looks at the free space while it has files.
const LOOK: Duration = Duration::from_secs(1);
/// For how long it stays empty once the disk has refused a write.
const REST: Duration = Duration::from_secs(60);

type FileNumber = u64;

fn path(file: FileNumber) -> String {
    format!("{FOLDER}/{file}")
}

/// What a file must hold.
#[derive(Debug, Clone, Copy)]
struct Contents {
    len: usize,
    checksum: u128,
}

#[derive(Debug)]
struct Cached {
    file: FileNumber,
    /// What it counts for.
    bytes: u64,
    /// `None` until it has been written.
    contents: Option<Contents>,
    used_at: Now,
}

#[derive(Debug)]
struct Unwritten {
    key: Key,
    file: FileNumber,
    run: Arc<Run>,
}

/// What the next job is to do, in this order.
#[derive(Debug, Default)]
struct Chores {
    empties_folder: bool,
    removals: Vec<FileNumber>,
    writes: Vec<Unwritten>,
    write_bytes: usize,
}

#[derive(Debug)]
struct Written {
    key: Key,
    file: FileNumber,
    contents: Contents,
}

#[derive(Debug)]
struct Report {
    written: io::Result<Vec<Written>>,
    room: Room,
}

impl Chores {
    fn is_empty(&self) -> bool {
        !self.empties_folder && self.removals.is_empty() && self.writes.is_empty()
    }

    fn run(self, disk: &dyn Disk) -> io::Result<Vec<Written>> {
        if self.empties_folder {
            disk.remove_dir(FOLDER)?;
        }
        for file in self.removals {
            disk.remove(&path(file))?;
        }
        if self.write_bytes as u64 > disk.room().spare_bytes() / SPARE_SHARE {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let write = |Unwritten { key, file, run }| {
            let bytes = parcel::pack(&run);
            disk.create(&path(file))?.write_at(0, &bytes)?;
            Ok(Written { key, file, contents: Contents { len: bytes.len(), checksum: xxh3_128(&bytes) } })
        };
        self.writes.into_iter().map(write).collect()
    }
}

#[derive(Debug)]
pub(super) struct DiskCache {
    disk: Arc<dyn Disk>,
    runs: BTreeMap<Key, Cached>,
    /// Their keys, the least recently used first.
    by_use: BTreeMap<(Now, FileNumber), Key>,
    last_file: FileNumber,
    pub bytes: u64,
    /// What the settings allow, and what the disk did when it was last looked at.
    most_bytes: u64,
    room_bytes: u64,
    chores: Chores,
    /// One job at a time changes the files, so a removal never overtakes its file's write.
    job: Option<Ticket<Report>>,
    look_at: Now,
    /// Whether the last job has failed. The next then waits for `look_at`.
    has_failed: bool,
    rests_until: Now,
}

impl DiskCache {
    pub fn new(disk: Arc<dyn Disk>, most_bytes: u64) -> Self {
        let has_remains = !disk.list(FOLDER).is_ok_and(|names| names.is_empty());
        Self {
            disk,
            runs: BTreeMap::new(),
            by_use: BTreeMap::new(),
            last_file: 0,
            bytes: 0,
            most_bytes,
            room_bytes: u64::MAX,
            chores: Chores { empties_folder: has_remains, ..Chores::default() },
            job: None,
            look_at: Now::ZERO,
            has_failed: false,
            rests_until: Now::ZERO,
        }
    }

    /// Has a run written, unless it is here already, or the disk is short of space or time.
    pub fn put(&mut self, key: &Key, run: &Arc<Run>, now: Now) {
        let bytes = (run.memory_bytes() as u64).max(LEAST_FILE_BYTES);
        let is_busy = now < self.rests_until || self.chores.write_bytes >= UNWRITTEN_BYTES;
        if is_busy || bytes > self.most_bytes || self.runs.contains_key(key) {
            return;
        }
        self.shrink_to(self.most_bytes.min(self.room_bytes).saturating_sub(bytes), now);
        self.last_file += 1;
        let file = self.last_file;
        self.runs.insert(key.clone(), Cached { file, bytes, contents: None, used_at: now });
        self.by_use.insert((now, file), key.clone());
        self.bytes += bytes;
        self.chores.write_bytes += run.memory_bytes();
        self.chores.writes.push(Unwritten { key: key.clone(), file, run: run.clone() });
    }

    pub fn has(&self, key: &Key) -> bool {
        self.runs.get(key).is_some_and(|cached| cached.contents.is_some())
    }

    /// The work of reading a run, for any thread. That gives `None` if the file is not as it was written.
    pub fn read(&mut self, key: &Key, now: Now) -> Option<impl FnOnce() -> Option<Run> + Send + use<>> {
        let cached = self.runs.get_mut(key)?;
        let (disk, file, contents) = (self.disk.clone(), cached.file, cached.contents?);
        self.by_use.remove(&(cached.used_at, file));
        self.by_use.insert((now, file), key.clone());
        cached.used_at = now;
        Some(move || {
            let mut bytes = vec![0; contents.len];
            disk.open(&path(file)).ok()?.read_at(0, &mut bytes).ok()?;
            if xxh3_128(&bytes) != contents.checksum {
                return None;
            }
            parcel::unpack(&bytes).ok()
        })
    }

    pub fn remove(&mut self, key: &Key) {
        let Some(cached) = self.runs.remove(key) else { return };
        self.by_use.remove(&(cached.used_at, cached.file));
        self.bytes -= cached.bytes;
        match self.chores.writes.binary_search_by_key(&cached.file, |unwritten| unwritten.file) {
            Ok(at) => self.chores.write_bytes -= self.chores.writes.remove(at).run.memory_bytes(),
            Err(_) => self.chores.removals.push(cached.file),
        }
    }

    /// None of the chosen runs is read again, and the next job removes their files.
    pub fn forget(&mut self, is_chosen: impl Fn(&Key) -> bool) {
        for key in Vec::from_iter(self.runs.keys().filter(|key| is_chosen(key)).cloned()) {
            self.remove(&key);
        }
    }

    /// Frees all its space, and takes none for a while.
    pub fn give_way(&mut self, now: Now) {
        self.shrink_to(0, now);
        self.rests_until = now + REST;
    }

    fn shrink_to(&mut self, most_bytes: u64, now: Now) {
        while let Some(((used_at, _), key)) = self.by_use.first_key_value()
            && (self.bytes > most_bytes || now >= *used_at + LIFE)
        {
            self.remove(&key.clone());
        }
    }

    /// Whether it may have files, and so needs a call of [`DiskCache::tend`] about every second.
    pub fn is_in_use(&self) -> bool {
        !self.runs.is_empty() || !self.chores.is_empty() || self.job.is_some()
    }

    /// Whether it needs that call now.
    pub fn has_work(&self) -> bool {
        self.job.is_none() && !self.has_failed && !self.chores.is_empty()
    }

    /// Takes in what its last job has done, and gives the next.
    pub fn tend(&mut self, now: Now) -> Option<Job> {
        if let Some(ticket) = &self.job {
            let report = ticket.take()?;
            self.job = None;
            self.take_report(report, now);
        }
        let is_due = self.has_work() || self.is_in_use() && now >= self.look_at;
        if !is_due {
            return None;
        }
        let (chores, disk) = (std::mem::take(&mut self.chores), self.disk.clone());
        let work = move || Report { written: chores.run(&*disk), room: disk.room() };
        let (job, ticket) = Job::new("write the cache of runs", work);
        self.job = Some(ticket);
        self.look_at = now + LOOK;
        Some(job)
    }

    fn take_report(&mut self, Report { written, room }: Report, now: Now) {
        self.has_failed = written.is_err();
        match written {
            Ok(written) => {
                for Written { key, file, contents } in written {
                    if let Some(cached) = self.runs.get_mut(&key).filter(|cached| cached.file == file) {
                        cached.contents = Some(contents);
                    }
                }
            }
            Err(error) => {
                tracing::debug!(%error, "cannot write the cache of runs; emptying it");
                self.give_way(now);
                self.chores = Chores { empties_folder: true, ..Chores::default() };
            }
        }
        self.room_bytes = room.spare_bytes().saturating_add(self.bytes) / SPARE_SHARE;
        self.shrink_to(self.room_bytes, now);
    }
}

#[cfg(test)]
mod tests;
