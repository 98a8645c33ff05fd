//! Noticing that the folder is a copy, so that a restore is not taken for a restart if the operator forgets the flag.
//!
//! The folder has an empty file whose name says when the file system made it. `tar`, `cp` and `rsync` cannot bring that
//! time back. They keep it if they write over a file of the same name, so the file is renamed at each start, and with each
//! edit of members: a copy that lacks a revocation then has to make its own mark anew. A rollback of the file system
//! brings back everything, and some file systems keep no such time, so this is only one sign among others.
//!
//! The name also says where that edit ends in the log. The ledger learns of it up to a second later, and until then only the
//! mark tells a revocation that damage has taken from a torn write.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use instep_disk::Disk;
use instep_store::Offset;
use instep_wire::BootId;

use crate::ledger::COPIES;

const PREFIX: &str = "born-";
/// A mark that is never right.
const OF_A_COPY: &str = "born-elsewhere";
const DRAFT: &str = "born.new";

pub(crate) struct Birthmark {
    disk: Arc<dyn Disk>,
    /// The edits of members before this offset have moved it.
    moved_for: Arc<AtomicU64>,
}

impl Birthmark {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, moved_for: Arc::default() }
    }

    /// Whether any mark was not born when its name says. Releases up to 0.7.0 made none, so if the ledger `is_old`, it has
    /// been put back beside any that is there. With no mark, the ledger's times have to do.
    pub fn shows_a_copy(&self, is_old: bool) -> io::Result<bool> {
        match &marks(&*self.disk)?[..] {
            [] if self.disk.is_backdated(COPIES[0])? => {
                // The ledger's first write takes that sign away, and a kill may come before the copy is noted there.
                let mark = self.disk.create(OF_A_COPY).and_then(|file| file.sync());
                if let Err(error) = mark.and_then(|()| self.disk.sync_dir("")) {
                    tracing::warn!(%error, "cannot mark this folder as a copy");
                }
                Ok(true)
            }
            [] => Ok(false),
            marks => Ok(is_old || marks.iter().any(Mark::shows_a_copy)),
        }
    }

    /// Leaves one mark, under a new name. Call it once the ledger has noted a copy durably.
    pub fn renew(&self, boot: BootId) {
        // The first rename of a file in a lower layer of overlayfs gives it another time, so a new file goes first.
        if leave_one(&*self.disk, boot, 0, Reuse::No).is_err() {
            leave_one(&*self.disk, boot, 0, Reuse::Yes).unwrap_or_else(warn_of_failure);
        }
    }

    /// What is to follow a successful fsync of the log: the mark moves if members have been `edited` at a later offset than before.
    pub fn mover(&self, boot: BootId, edited: Offset) -> impl FnOnce() + Send + use<> {
        let (disk, moved_for) = (self.disk.clone(), self.moved_for.clone());
        move || {
            if moved_for.fetch_max(edited, Ordering::Relaxed) < edited {
                leave_one(&*disk, boot, edited, Reuse::Yes).unwrap_or_else(warn_of_failure);
            }
        }
    }

    /// How much of the log was durable when the mark last moved.
    pub fn durable_log(&self) -> io::Result<Offset> {
        let offsets = marks(&*self.disk)?.into_iter().filter_map(|mark| mark.name.rsplit_once('-')?.1.parse().ok());
        Ok(offsets.max().unwrap_or(0))
    }
}

struct Mark {
    name: String,
    /// A time that the file system does not keep, or has lost, is no evidence either way.
    born: Option<u64>,
}

impl Mark {
    fn is_right(&self) -> bool {
        self.born.is_some_and(|born| self.name.starts_with(&format!("{PREFIX}{born}-")))
    }

    fn shows_a_copy(&self) -> bool {
        self.name == OF_A_COPY || self.born.is_some() && !self.is_right()
    }
}

fn marks(disk: &dyn Disk) -> io::Result<Vec<Mark>> {
    let names = disk.list("")?.into_iter().filter(|name| name.starts_with(PREFIX));
    names.map(|name| Ok(Mark { born: disk.born(&name)?, name })).collect()
}

/// Whether a mark that is right is renamed, which needs no room and no fsync of a file.
#[derive(PartialEq)]
enum Reuse {
    Yes,
    No,
}

fn leave_one(disk: &dyn Disk, boot: BootId, edited: Offset, reuse: Reuse) -> io::Result<()> {
    let (mut right, wrong): (Vec<_>, Vec<_>) = marks(disk)?.into_iter().partition(Mark::is_right);
    for mark in &wrong {
        disk.remove(&mark.name)?;
    }
    if right.is_empty() && wrong.is_empty() && disk.born("")?.is_none() {
        return Ok(());
    }
    let own = match right.pop_if(|_| reuse == Reuse::Yes) {
        Some(own) => own,
        None => {
            disk.remove(DRAFT)?;
            disk.create(DRAFT)?.sync()?;
            Mark { name: DRAFT.into(), born: disk.born(DRAFT)? }
        }
    };
    match own.born {
        Some(born) => disk.rename(&own.name, &format!("{PREFIX}{born}-{:016x}-{edited}", boot.0))?,
        None => disk.remove(&own.name)?,
    }
    for mark in right {
        disk.remove(&mark.name)?;
    }
    disk.sync_dir("")
}

/// A full disk must not stop a start, so a failure is only logged.
fn warn_of_failure(error: io::Error) {
    tracing::warn!(%error, "cannot renew the mark by which a copy of this folder is known");
}

#[test]
fn a_mark_whose_time_the_file_system_does_not_give_shows_no_copy() {
    let disk = instep_disk::SimDisk::new(0).shared();
    disk.create("born-179941372407-00000000000000aa-0").unwrap();
    assert!(!Birthmark::new(disk).shows_a_copy(false).unwrap());
}

#[test]
fn the_mark_of_a_copy_shows_one_without_a_time() {
    let disk = instep_disk::SimDisk::new(0).shared();
    disk.create(OF_A_COPY).unwrap();
    assert!(Birthmark::new(disk).shows_a_copy(false).unwrap());
}

#[test]
fn a_ledger_of_an_earlier_release_beside_a_mark_shows_a_copy() {
    use crate::ledger::LedgerFile;
    let folder = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(instep_disk::RealDisk::open(folder.path()).unwrap());
    assert!(disk.born("").unwrap().is_some(), "set TMPDIR to a file system that keeps birth times");
    let mark = Birthmark::new(disk.clone());
    let shows_a_copy = || mark.shows_a_copy(LedgerFile::open(&*disk).unwrap().0.was_old).unwrap();
    let old = include_bytes!("../../tests/fixtures/ledger-format-2");
    let put_back = || COPIES.iter().for_each(|name| std::fs::write(folder.path().join(name), old).unwrap());
    put_back();
    assert!(!shows_a_copy());
    let (mut file, ledger) = LedgerFile::open(&*disk).unwrap();
    file.save(&ledger.unwrap()).unwrap();
    mark.renew(BootId(1));
    assert!(!shows_a_copy());
    put_back();
    assert!(shows_a_copy());
}

#[test]
fn a_backup_without_a_mark_shows_a_copy_until_that_is_noted() {
    let folder = tempfile::tempdir().unwrap();
    let ledger = std::fs::File::create(folder.path().join(COPIES[0])).unwrap();
    ledger.set_modified(std::time::UNIX_EPOCH).unwrap();
    let mark = Birthmark::new(Arc::new(instep_disk::RealDisk::open(folder.path()).unwrap()));
    assert!(mark.shows_a_copy(true).unwrap());
    ledger.set_modified(std::time::SystemTime::now()).unwrap();
    assert!(mark.shows_a_copy(true).unwrap(), "a start that was killed has hidden the copy");
    mark.renew(BootId(1));
    assert!(!mark.shows_a_copy(false).unwrap());
}
