//! A directory of the operating system's file system.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use crate::{
    Disk, File, Lock, durable, folder_of,
    lock::{self, Access},
};

/// A [`Disk`] on a real directory. Its files are readable by their owner alone, since some hold keys.
#[derive(Debug)]
pub struct RealDisk {
    root: PathBuf,
    /// Folders whose own names are known to be durable, so that `sync_dir` walks up only once for each.
    anchored: Mutex<BTreeSet<String>>,
}

impl RealDisk {
    /// Opens the directory, creating it durably if it is missing.
    pub fn open(root: impl AsRef<Path>) -> io::Result<RealDisk> {
        let root = std::path::absolute(root)?;
        durable::make_folder(&root).map_err(|error| naming(&root, error))?;
        Ok(RealDisk { root, anchored: Mutex::default() })
    }

    /// The directory.
    pub fn root(&self) -> &Path {
        &self.root
    }

    fn open_file(&self, path: &str, create: bool) -> io::Result<fs::File> {
        fs::File::options()
            .read(true)
            .write(true)
            .create(create)
            .truncate(create)
            .mode(0o600)
            .open(self.root.join(path))
    }

    /// Runs `action`, making the folder of `path` first if the action finds it missing.
    fn in_folder<T>(&self, path: &str, action: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match action() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                fs::create_dir_all(self.root.join(folder_of(path))).and_then(|()| action())
            }
            other => other,
        }
        .map_err(|error| naming(&self.root.join(path), error))
    }

    fn anchored(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.anchored.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(full_if_over_quota(error.kind()), format!("{}: {error}", path.display()))
}

fn full_if_over_quota(kind: ErrorKind) -> ErrorKind {
    match kind {
        ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => ErrorKind::StorageFull,
        other => other,
    }
}

/// The sorted names in a real folder, but for the lock's.
pub(crate) fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(dir).and_then(|entries| entries.collect::<io::Result<Vec<_>>>());
    let mut names: Vec<_> =
        missing_is_fine(entries)?.iter().filter_map(|entry| entry.file_name().into_string().ok()).collect();
    names.retain(|name| name != lock::FILE);
    names.sort();
    Ok(names)
}

pub(crate) fn missing_is_fine<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

impl Disk for RealDisk {
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let file = self.open_file(path, false).map_err(|error| naming(&self.root.join(path), error))?;
        Ok(Arc::new(RealFile(file)))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile(self.in_folder(path, || self.open_file(path, true))?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.in_folder(to, || fs::rename(self.root.join(from), self.root.join(to)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        missing_is_fine(fs::remove_file(self.root.join(path)))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.anchored().retain(|folder| !folder.starts_with(dir));
        missing_is_fine(fs::remove_dir_all(self.root.join(dir)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        names_in(&self.root.join(dir))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut folder = dir;
        loop {
            missing_is_fine(fs::File::open(self.root.join(folder)).and_then(|folder| folder.sync_all()))?;
            if folder.is_empty() || self.anchored().contains(folder) {
                break;
            }
            folder = folder_of(folder);
        }
        if self.root.join(dir).is_dir() {
            self.anchored().insert(dir.to_owned());
        }
        Ok(())
    }

    fn lock(&self) -> io::Result<Lock> {
        let file = self.open_file(lock::FILE, true).map_err(|error| naming(&self.root, error))?;
        lock::take(file, &self.root, Access::Exclusive)
    }
}

#[derive(Debug)]
struct RealFile(fs::File);

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset).map_err(|error| io::Error::new(full_if_over_quota(error.kind()), error))
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
