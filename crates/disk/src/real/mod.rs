//! A directory of the operating system's file system.

pub(crate) mod descriptors;

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use self::descriptors::{Descriptors, Handle, USUAL_OPEN_FILES, locked};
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
    descriptors: Arc<Descriptors>,
}

impl RealDisk {
    /// Opens the directory, creating it durably if it is missing.
    pub fn open(root: impl AsRef<Path>) -> io::Result<RealDisk> {
        let root = std::path::absolute(root)?;
        durable::make_folder(&root).map_err(|error| naming(&root, error))?;
        Ok(RealDisk { root, anchored: Mutex::default(), descriptors: Descriptors::new(true, USUAL_OPEN_FILES) })
    }

    /// Keeps up to this many files open, in place of 128. Others are opened again when they are used.
    pub fn keeping_open(self, files: usize) -> RealDisk {
        RealDisk { descriptors: Descriptors::new(true, files.max(1)), ..self }
    }

    /// The directory.
    pub fn root(&self) -> &Path {
        &self.root
    }

    fn open_file(&self, path: &str, create: bool) -> io::Result<Arc<Handle>> {
        self.descriptors.open(self.root.join(path), &options(create))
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
        locked(&self.anchored)
    }
}

fn options(create: bool) -> fs::OpenOptions {
    fs::File::options().read(true).write(true).create(create).truncate(create).mode(0o600).clone()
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
        self.in_folder(to, || self.descriptors.rename(&self.root.join(from), &self.root.join(to)))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.descriptors.pin(&self.root.join(path));
        missing_is_fine(fs::remove_file(self.root.join(path)))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.anchored().retain(|folder| !folder.starts_with(dir));
        self.descriptors.pin(&self.root.join(dir));
        missing_is_fine(fs::remove_dir_all(self.root.join(dir)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        names_in(&self.root.join(dir))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut folder = dir;
        loop {
            let opened = self.descriptors.making_room(|| fs::File::open(self.root.join(folder)));
            missing_is_fine(opened.and_then(|folder| folder.sync_all()))?;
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
        let file = options(true).open(self.root.join(lock::FILE)).map_err(|error| naming(&self.root, error))?;
        lock::take(file, &self.root, Access::Exclusive)
    }
}

#[derive(Debug)]
struct RealFile(Arc<Handle>);

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.file()?.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0
            .file()?
            .write_all_at(bytes, offset)
            .map_err(|error| io::Error::new(full_if_over_quota(error.kind()), error))
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.file()?.metadata()?.len())
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.file()?.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.file()?.sync_data()
    }
}
