//! What only a device's store from before format 6 has: a commit log in long segments.
//!
//! The records of its outbox lie in the metadata itself, and are read there until they leave.

use instep_disk::Disk;

use crate::{
    Result,
    device::Store,
    index::{Index, Section, TableId, is_outbox_key},
    log::Segments,
    spare::spare_path,
};

/// A device never starts its index afresh.
const COMMITS_DIR: &str = "store/index-1/commits";

/// The paths of the files in both copies of a device's commit log whose names have so many `digits`.
fn commit_paths(disk: &dyn Disk, digits: usize) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    for dir in [COMMITS_DIR.into(), spare_path(COMMITS_DIR)] {
        let names = disk.list(&dir)?.into_iter().filter(|name| name.len() == digits && name.parse::<u64>().is_ok());
        paths.extend(names.map(|name| format!("{dir}/{name}")));
    }
    Ok(paths)
}

fn remove_commits(disk: &dyn Disk, digits: usize) -> Result<()> {
    for path in commit_paths(disk, digits)? {
        disk.remove(&path)?;
        disk.sync_dir(instep_disk::folder_of(&path))?;
    }
    Ok(())
}

/// Whether a device's commit log is still in the segments that a node's has.
pub fn has_long_segments(disk: &dyn Disk) -> Result<bool> {
    Ok(commit_paths(disk, Segments::SHORT_DIGITS)?.is_empty() && !commit_paths(disk, Segments::DIGITS)?.is_empty())
}

/// For a store that is marked with an earlier format. If it has short segments, a backup has been unpacked over it, and they
/// are of another history.
pub fn drop_short_segments(disk: &dyn Disk) -> Result<()> {
    remove_commits(disk, Segments::SHORT_DIGITS)
}

impl Store {
    /// For tests of upgrades: moves the outbox's records into the metadata, where releases up to 0.8.0 have left theirs.
    #[doc(hidden)]
    pub fn store_outbox_as_before_format_6(&mut self) -> Result<()> {
        for (key, value) in self.scan_meta(&[], &[]).collect::<Result<Vec<_>>>()? {
            let key = [&[Section::Caller as u8], &key[..]].concat();
            if is_outbox_key(&key) {
                self.index.put_outbox_record(&key, None)?;
                self.index.put(TableId::Meta, &key, Some(&value));
            }
        }
        self.index.put(TableId::Meta, &Section::NoEarlierOutbox.key(0), None);
        self.flush_next();
        self.commit_durably()?;
        self.run_jobs();
        Ok(())
    }

    /// Flushes a commit log that is in long segments, and goes on in short ones. Until that has succeeded at some opening,
    /// the log only gives its room back later. Fails only if the store is then left without a log.
    pub(crate) fn shorten_segments(&mut self) -> Result<()> {
        let disk = self.index.folder.disk.clone();
        if !has_long_segments(&*disk)? || self.needs_scrub() || !flush_all(&mut self.index) {
            return Ok(());
        }
        self.index.abandon();
        remove_commits(&*disk, Segments::DIGITS)?;
        self.index.reopen_empty_log()
    }
}

/// Says whether the checkpoint now covers every commit.
fn flush_all(index: &mut Index) -> bool {
    if index.folder.disk.room().free_bytes < 2 * index.load_bytes() as u64 {
        return false;
    }
    index.flush_next();
    if index.commit(crate::index::Reach::Disk).is_err() {
        return false;
    }
    if let Some(flush) = index.flush_job() {
        flush.run();
    }
    index.collect();
    index.can_ingest() && index.unflushed_bytes() == 0
}
