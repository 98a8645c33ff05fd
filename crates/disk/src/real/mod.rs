//! A directory of the operating system's file system.

mod birth;
pub(crate) mod descriptors;
pub(crate) mod errors;
mod identity;
#[cfg(target_os = "linux")]
mod in_place;
mod moved;
mod whole;

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use self::{
    descriptors::{Closing, Descriptors, Handle, USUAL_OPEN_FILES, locked},
    identity::{Identity, gone},
};
use crate::{
    Disk, File, Lock, Room, durable, folder_of,
    lock::{self, Access},
    sys,
};

/// A [`Disk`] on a real directory. Its files are readable by their owner alone, since some hold keys.
#[derive(Debug)]
pub struct RealDisk {
    root: PathBuf,
    /// Folders whose own names are known to be durable, so that `sync_dir` walks up only once for each.
    anchored: Mutex<BTreeSet<String>>,
    descriptors: Arc<Descriptors>,
    claim: Arc<Claim>,
    also_locked: Option<&'static str>,
    hands_over: bool,
    /// The lock on that file, while the directory's is held.
    second_lock: Mutex<Weak<Mutex<Option<Lock>>>>,
}

/// The lock's file, while the lock is held. If its path leads elsewhere, the directory is gone or is another's.
///
/// Where that file cannot be removed, the directory itself tells as much. Wine keeps a descriptor for each look at a locked file.
#[derive(Debug)]
struct Claim {
    path: PathBuf,
    name: String,
    held: Mutex<Weak<Identity>>,
    /// The directory itself, wherever it is moved.
    folder: Mutex<Weak<fs::File>>,
}

impl Claim {
    fn confirm(&self) -> io::Result<()> {
        let held = locked(&self.held).upgrade();
        let root = durable::parent_of(&self.path);
        let path = if sys::ARE_LOCKS_REMOVABLE { &self.path } else { root };
        held.map_or(Ok(()), |identity| identity.confirm_at(path)).map_err(|error| match error.kind() {
            crate::GONE => gone(root),
            _ => error,
        })
    }

    /// Fails if the directory has another lock file by now. Whoever has made that may have written to the same files.
    fn rule_out_a_successor(&self) -> io::Result<()> {
        let held = locked(&self.held).upgrade().zip(locked(&self.folder).upgrade());
        match held {
            Some((identity, folder)) if identity.is_replaced_in(&folder, &self.name) => Err(gone(&self.path)),
            _ => Ok(()),
        }
    }
}

impl RealDisk {
    /// Opens the directory, creating it durably if it is missing.
    pub fn open(root: impl AsRef<Path>) -> io::Result<RealDisk> {
        // As given, the path may lead through other folders, which can go while this one is in use.
        let given = root.as_ref();
        let root =
            durable::make_folder(given).and_then(|()| fs::canonicalize(given)).map_err(|error| naming(given, error))?;
        let (held, folder) = Default::default();
        let name = lock::usable_name(&root, lock::FILE);
        let claim = Arc::new(Claim { path: root.join(&name), name, held, folder });
        Ok(RealDisk {
            root,
            anchored: Mutex::default(),
            descriptors: Descriptors::new(true, USUAL_OPEN_FILES),
            claim,
            also_locked: None,
            hands_over: false,
            second_lock: Mutex::default(),
        })
    }

    /// Has [`Disk::lock`] hold this file too, and any that later gets its name. People remove a lock file that they take for stale, but not a key.
    pub fn also_locking(self, path: &'static str) -> RealDisk {
        RealDisk { also_locked: sys::ARE_LOCKS_REMOVABLE.then_some(path), ..self }
    }

    /// Fails only if another process holds that file. The directory must open although it is missing or damaged.
    fn take_second_lock(&self) -> io::Result<Option<Lock>> {
        let Some(Ok(file)) = self.also_locked.map(|path| fs::File::open(self.root.join(path))) else { return Ok(None) };
        match lock::take(file, &self.root, Access::Exclusive) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error),
            taken => Ok(taken.ok()),
        }
    }

    /// Follows a step that may have put another file at `path`.
    fn renew_second_lock(&self, path: &str) {
        // If it is still the same file, this disk's own lock is in the way.
        if self.also_locked == Some(path)
            && let Some(held) = locked(&self.second_lock).upgrade()
            && let Ok(Some(lock)) = self.take_second_lock()
        {
            *locked(&held) = Some(lock);
        }
    }

    /// Keeps up to this many files open, in place of 128. Others are opened again when they are used.
    pub fn keeping_open(self, files: usize) -> RealDisk {
        RealDisk { descriptors: Descriptors::new(true, files.max(1)), ..self }
    }

    /// Gives the files that root makes here to the owner of their folder, who could not read them otherwise.
    pub fn for_its_owner(self) -> RealDisk {
        RealDisk { hands_over: true, ..self }
    }

    /// Makes the file at `path` and its folders, if they are missing and are to be handed over. Only what is made here
    /// changes hands, never what a link leads to.
    fn make_for_owner(&self, path: &str) -> io::Result<()> {
        if !self.hands_over {
            return Ok(());
        }
        self.make_folders_for_owner(path)?;
        let place = self.place(path)?;
        match sys::private_options().write(true).create_new(true).open(&place) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.and_then(|file| sys::hand_over(&file, durable::parent_of(&place))),
        }
        .map_err(|error| naming(&place, error))
    }

    fn make_folders_for_owner(&self, path: &str) -> io::Result<()> {
        if !self.hands_over {
            return Ok(());
        }
        for (end, _) in path.match_indices('/') {
            let folder = self.place(&path[..end])?;
            if !folder.is_dir() {
                durable::make_subfolder(&folder).map_err(|error| naming(&folder, error))?;
            }
        }
        Ok(())
    }

    /// The directory.
    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Where `path` is, if the directory is still this disk's.
    fn place(&self, path: &str) -> io::Result<PathBuf> {
        self.claim.confirm().map(|()| self.root.join(path))
    }

    fn open_file(&self, place: &Path, create: bool) -> io::Result<Arc<dyn File>> {
        let handle = self.descriptors.open(place.to_owned(), &options(create))?;
        if create {
            handle.change(|_| Ok(()))?;
        }
        Ok(Arc::new(RealFile { handle, claim: self.claim.clone() }))
    }

    /// A folder is not made again if files that are in use went with it: what is written there would be of no use alone.
    fn make_folder(&self, folder: &Path) -> io::Result<()> {
        match removed_in_use(folder, |missing| self.descriptors.is_in_use(missing)) {
            Some(missing) => Err(gone(missing)),
            None => self.claim.confirm().and_then(|()| fs::create_dir_all(folder)),
        }
    }

    /// Runs `action`, making the folder of `path` first if the action finds it missing.
    fn in_folder<T>(&self, path: &str, action: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let place = self.place(path)?;
        match action(&place) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.make_folder(&self.root.join(folder_of(path))).and_then(|()| action(&place))
            }
            other => other,
        }
        .map_err(|error| naming(&place, error))
    }

    fn anchored(&self) -> MutexGuard<'_, BTreeSet<String>> {
        locked(&self.anchored)
    }
}

/// The highest missing folder on the way to `folder`, if a file that it held is in use.
fn removed_in_use(folder: &Path, is_in_use: impl Fn(&Path) -> bool) -> Option<&Path> {
    let missing = folder.ancestors().take_while(|folder| !folder.exists()).last()?;
    // Another thread may have made it meanwhile, and opened a file there.
    (is_in_use(missing) && !missing.exists()).then_some(missing)
}

fn options(create: bool) -> fs::OpenOptions {
    sys::private_options().read(true).write(true).create(create).truncate(create).clone()
}

pub(crate) fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(full_if_over_quota(error.kind()), errors::AtPath(path.to_owned(), error))
}

/// Any other error keeps the system's number, by which a bad sector is known.
fn write_failure(error: io::Error) -> io::Error {
    match full_if_over_quota(error.kind()) {
        kind if kind == error.kind() => error,
        kind => io::Error::new(kind, error),
    }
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
    names.retain(|name| name.strip_suffix(crate::SECOND_NAME_SUFFIX).unwrap_or(name) != lock::FILE);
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
        let place = self.place(path)?;
        self.open_file(&place, false).map_err(|error| naming(&place, error))
    }

    fn open_to_read(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.open(path).or_else(|error| {
            let folder = locked(&self.claim.folder).upgrade().filter(|_| error.kind() == crate::GONE);
            folder.and_then(|folder| moved::open_in(&folder, path).ok()).ok_or(error)
        })
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.make_for_owner(path)?;
        self.in_folder(path, |place| self.open_file(place, true)).inspect(|_| self.renew_second_lock(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.make_folders_for_owner(to)?;
        self.in_folder(to, |place| self.descriptors.rename(&self.root.join(from), place))
            .inspect(|()| self.renew_second_lock(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let place = self.place(path)?;
        self.descriptors.pin(&place);
        missing_is_fine(fs::remove_file(&place)).map_err(|error| naming(&place, error))
    }

    fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.anchored().retain(|folder| !folder.starts_with(dir));
        let place = self.place(dir)?;
        self.descriptors.pin(&place);
        missing_is_fine(self.descriptors.making_room(|| fs::remove_dir_all(&place)))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let place = self.place(dir)?;
        self.descriptors.making_room(|| names_in(&place))
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut folder = dir;
        loop {
            let opened = self.descriptors.making_room(|| sys::open_to_sync(&self.root.join(folder)));
            missing_is_fine(opened.and_then(|folder| folder.sync_all()))?;
            if folder.is_empty() || self.anchored().contains(folder) {
                break;
            }
            folder = folder_of(folder);
        }
        if self.root.join(dir).is_dir() {
            self.anchored().insert(dir.to_owned());
        }
        self.claim.confirm()
    }

    fn born(&self, path: &str) -> io::Result<Option<u64>> {
        // exFAT keeps no finer time, so that is all that is sure to outlast the system's cache.
        Ok(birth::time_of(&self.root.join(path))?.map(|born| (born.as_millis() / 10) as u64))
    }

    fn is_backdated(&self, path: &str) -> io::Result<bool> {
        birth::is_backdated(&self.root.join(path))
    }

    #[cfg(target_os = "linux")]
    fn keep_in_place(&self, path: &str) -> io::Result<()> {
        let is_replaced = in_place::mark(&self.place(path)?);
        self.renew_second_lock(path);
        if is_replaced? { self.sync_dir(folder_of(path)) } else { Ok(()) }
    }

    fn wait_until_writable(&self) -> io::Result<()> {
        // Linux waits for leave to write before it looks for the name.
        self.remove("no-such-file")
    }

    fn sync_all(&self) -> io::Result<()> {
        whole::sync(&self.root).and_then(|()| self.claim.confirm())
    }

    fn room(&self) -> Room {
        sys::room(&self.root).unwrap_or(Room::UNKNOWN)
    }

    fn lock(&self) -> io::Result<Lock> {
        // It comes first, so that a holder whose lock file was removed does not find a new one.
        let second_lock = self.take_second_lock()?;
        // Should a process ever come to the other name, only the second lock keeps it out.
        if self.claim.name != lock::FILE && second_lock.is_none() {
            let damaged = self.root.join(lock::FILE);
            return Err(naming(&damaged, io::Error::other("the file is damaged; repair the file system")));
        }
        let second_lock = Arc::new(Mutex::new(second_lock));
        self.make_for_owner(&self.claim.name)?;
        // A quota can refuse to truncate even an empty file.
        let file = sys::open_to_lock(options(true).truncate(false), &self.claim.path).map_err(|error| {
            naming(if crate::is_damaged_file(&error) { &self.claim.path } else { &self.root }, error)
        })?;
        let folder = Arc::new(sys::open_to_sync(&self.root).map_err(|error| naming(&self.root, error))?);
        let identity = Arc::new(Identity::of(if sys::ARE_LOCKS_REMOVABLE { &file } else { &folder })?);
        let lock = lock::take(file, &self.root, Access::Exclusive)?;
        *locked(&self.claim.held) = Arc::downgrade(&identity);
        *locked(&self.claim.folder) = Arc::downgrade(&folder);
        *locked(&self.second_lock) = Arc::downgrade(&second_lock);
        Ok(Lock { _guard: Box::new((Closing(self.descriptors.clone()), identity, folder, lock, second_lock)) })
    }
}

#[derive(Debug)]
struct RealFile {
    handle: Arc<Handle>,
    claim: Arc<Claim>,
}

/// Linux caches a file that is read in order in folios of up to 2 MiB, and one bad sector fails all of its folio. This drops
/// the folios around `bytes`, and has the file read page by page from now on, so that only the bad page fails.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn read_by_pages(file: &fs::File, bytes: Range<u64>) {
    use rustix::fs::{Advice, fadvise};
    const FOLIO_BYTES: u64 = 2 << 20;
    let start = bytes.start - bytes.start % FOLIO_BYTES;
    let len = std::num::NonZero::new(bytes.end.next_multiple_of(FOLIO_BYTES) - start);
    // Without this advice the read only fails again.
    fadvise(file, 0, None, Advice::Random).ok();
    fadvise(file, start, len, Advice::DontNeed).ok();
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn read_by_pages(_: &fs::File, _: Range<u64>) {}

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.handle.file()?;
        let outcome = sys::read_exact_at(&file, buffer, offset);
        if !crate::is_bad_sector(&outcome) {
            return outcome;
        }
        read_by_pages(&file, offset..offset + buffer.len() as u64);
        sys::read_exact_at(&file, buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.claim.rule_out_a_successor()?;
        self.handle.change(|file| sys::write_all_at(file, bytes, offset)).map_err(write_failure)
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.handle.file()?.metadata()?.len())
    }

    fn taken_bytes(&self) -> io::Result<u64> {
        sys::taken_bytes(&*self.handle.file()?)
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        self.claim.rule_out_a_successor()?;
        self.handle.change(|file| file.set_len(len)).map_err(write_failure)
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync().and_then(|()| self.claim.confirm())
    }
}

#[test]
fn a_write_into_a_bad_sector_is_known_for_one() {
    assert!(crate::is_bad_sector::<()>(&Err(write_failure(crate::forgiving::bad_sector()))));
    assert_eq!(write_failure(ErrorKind::QuotaExceeded.into()).kind(), ErrorKind::StorageFull);
}

#[test]
fn a_folder_that_another_thread_has_just_made_is_not_called_removed() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("payloads");
    assert_eq!(removed_in_use(&folder, |_| true), Some(&*folder));
    assert_eq!(removed_in_use(&folder, |missing| fs::create_dir(missing).is_ok()), None);
}
