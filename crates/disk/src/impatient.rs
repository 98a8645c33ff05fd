//! A disk on which a program can start although its fsyncs hang.
//!
//! A start fsyncs folders, since it cannot tell what the last process has left in the system's cache alone. That only has to
//! come before it removes a file on the strength of those names, and before it calls anything durable. So if an fsync hangs
//! during the start, those of folders are *owed*, and all such later steps wait for them.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use crate::{Disk, File, Lock, Room};

/// Wraps a disk from before a start until [`ImpatientDisk::end_start`], and stays in use after that.
///
/// Once an fsync of the start has hung, the steps that would wait for the disk fail instead, until the start has ended.
#[derive(Debug, Clone)]
pub struct ImpatientDisk(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    disk: Arc<dyn Disk>,
    patience: Duration,
    /// Only the files whose paths begin so rely on the names of others.
    guarded: &'static str,
    is_starting: AtomicBool,
    has_hung: AtomicBool,
    /// Folders, and `None` for the whole directory. Whoever fsyncs them holds the lock.
    owed: Mutex<Vec<Option<String>>>,
}

fn hung() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the disk does not answer")
}

fn sync_folder(disk: &dyn Disk, dir: Option<&str>) -> io::Result<()> {
    dir.map_or_else(|| disk.sync_all(), |dir| disk.sync_dir(dir))
}

impl ImpatientDisk {
    /// Gives each fsync of the start this much `patience`. Files under `guarded` are not removed while any is owed.
    pub fn new(disk: Arc<dyn Disk>, patience: Duration, guarded: &'static str) -> Self {
        let (has_hung, owed) = Default::default();
        Self(Arc::new(Shared { disk, patience, guarded, is_starting: true.into(), has_hung, owed }))
    }

    /// Has all steps wait for the disk from now on. Says whether an fsync of the start has hung.
    pub fn end_start(&self) -> bool {
        self.0.is_starting.store(false, Ordering::SeqCst);
        self.0.has_hung.load(Ordering::SeqCst)
    }

    /// Gives `None` if the start has gone on without it.
    fn try_sync(&self, sync: impl Fn() -> io::Result<()> + Clone + Send + 'static) -> Option<io::Result<()>> {
        if !self.0.is_starting.load(Ordering::SeqCst) {
            return Some(self.pay().and_then(|()| sync()));
        } else if self.0.has_hung.load(Ordering::SeqCst) {
            return None;
        }
        let ((tell, told), aside) = (mpsc::channel(), sync.clone());
        if thread::Builder::new().spawn(move || tell.send(aside())).is_err() {
            return Some(sync());
        }
        told.recv_timeout(self.0.patience).inspect_err(|_| self.0.has_hung.store(true, Ordering::SeqCst)).ok()
    }

    fn sync_or_owe(&self, dir: Option<String>) -> io::Result<()> {
        let (disk, synced) = (self.0.disk.clone(), dir.clone());
        self.try_sync(move || sync_folder(&*disk, synced.as_deref())).unwrap_or_else(|| {
            self.owed().push(dir);
            Ok(())
        })
    }

    fn owed(&self) -> MutexGuard<'_, Vec<Option<String>>> {
        self.0.owed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the fsyncs that are owed. One that fails stays so.
    fn pay(&self) -> io::Result<()> {
        if !self.0.has_hung.load(Ordering::SeqCst) {
            return Ok(());
        } else if self.0.is_starting.load(Ordering::SeqCst) {
            return Err(hung());
        }
        let mut owed = self.owed();
        while let Some(dir) = owed.last() {
            // A folder may have been removed since.
            sync_folder(&*self.0.disk, dir.as_deref())
                .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
            owed.pop();
        }
        Ok(())
    }

    fn guard(&self, path: &str) -> io::Result<()> {
        if path.starts_with(self.0.guarded) { self.pay() } else { Ok(()) }
    }

    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(ImpatientFile { file, disk: self.clone() })
    }
}

impl Disk for ImpatientDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.disk.open(path)?))
    }

    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.disk.open_to_read(path)
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(self.0.disk.create(path)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.guard(to).and_then(|()| self.0.disk.rename(from, to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.guard(path).and_then(|()| self.0.disk.remove(path))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.guard(dir).and_then(|()| self.0.disk.remove_dir(dir))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        self.0.disk.list(dir)
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.sync_or_owe(Some(dir.into()))
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync_or_owe(None)
    }

    fn lock(&self) -> io::Result<Lock> {
        self.0.disk.lock()
    }

    fn room(&self) -> Room {
        self.0.disk.room()
    }

    fn born(&self, path: &str) -> io::Result<Option<u64>> {
        self.0.disk.born(path)
    }

    fn is_backdated(&self, path: &str) -> io::Result<bool> {
        self.0.disk.is_backdated(path)
    }

    fn keep_in_place(&self, path: &str) -> io::Result<()> {
        self.0.disk.keep_in_place(path)
    }
}

#[derive(Debug)]
struct ImpatientFile {
    file: Arc<dyn File>,
    disk: ImpatientDisk,
}

impl File for ImpatientFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn len(&self) -> io::Result<u64> {
        self.file.len()
    }

    fn taken_bytes(&self) -> io::Result<u64> {
        self.file.taken_bytes()
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.truncate(len)
    }

    fn sync(&self) -> io::Result<()> {
        let file = self.file.clone();
        self.disk.try_sync(move || file.sync()).unwrap_or_else(|| Err(hung()))
    }
}

#[test]
fn nothing_is_removed_or_called_durable_before_the_fsyncs_that_a_start_has_gone_on_without() {
    for removes in [false, true] {
        let plain = crate::SimDisk::new(0);
        plain.create("store/checkpoint").unwrap();
        let is_name_durable = || plain.any_durable(|path, _| path == "store/checkpoint");
        let disk = ImpatientDisk::new(plain.shared(), Duration::from_millis(1), "store");
        let (_release, released) = mpsc::channel::<()>();
        let released = Arc::new(Mutex::new(released));
        assert!(disk.try_sync(move || released.lock().unwrap().recv().map_err(io::Error::other)).is_none());

        disk.sync_dir("store").unwrap();
        let log = disk.create("store/log").unwrap();
        assert!(log.sync().is_err() && disk.remove("store/old").is_err() && !is_name_durable());
        assert!(disk.end_start());
        if removes { disk.remove("store/old") } else { log.sync() }.unwrap();
        assert!(is_name_durable());
    }
}
