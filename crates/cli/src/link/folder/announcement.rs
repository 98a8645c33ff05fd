//! The file in which a host tells its clients where it is.
//!
//! The device is needed most when its disk is full or going bad, so a host starts without this file if it has to. Its own
//! process knows the address anyway, and a thread writes the file as soon as it can, and again if it turns unreadable.

use std::{
    fs::{File, TryLockError},
    io,
    net::SocketAddr,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    thread,
    time::Duration,
};

use instep_disk::usable_name;
use rustix::fs::{AtFlags, Mode, OFlags, openat, statat, unlinkat};

use crate::output::note;

/// From the device's folder, since `api/` can be removed and made again.
pub const NAME: &str = "api/address";
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The host's entry in the folder, which counts until it is dropped.
pub struct Announcement(Arc<Mutex<Entry>>);

/// The announcement of this process, if it has one.
#[derive(Default)]
pub struct Own(Mutex<Weak<Mutex<Entry>>>);

struct Entry {
    /// The device's folder. Its path may come to be another device's, once the folder is moved or removed.
    folder: File,
    /// What stands for [`NAME`] in it.
    name: String,
    /// The lock of the device that is served. Another device can be made in the same folder, once that is emptied.
    device_lock: Option<u64>,
    /// `None` once it has ended.
    text: Option<String>,
    /// Locked, and with that text.
    file: Option<File>,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn lock_inode(folder: &File) -> Option<u64> {
    statat(folder, instep_disk::LOCK_FILE, AtFlags::empty()).ok().map(|lock| lock.st_ino)
}

impl Entry {
    fn open(&self, flags: OFlags) -> io::Result<File> {
        Ok(openat(&self.folder, &self.name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
    }

    /// The file is overwritten in place, at a fixed width, which takes no room on most disks. A bad sector needs a new one.
    fn write(&mut self) -> io::Result<()> {
        self.file = None;
        let Some(text) = &self.text else { return Ok(()) };
        let write = || {
            let file = self.open(OFlags::WRONLY | OFlags::CREATE)?;
            file.write_all_at(text.as_bytes(), 0)?;
            file.lock().map(|()| file)
        };
        let remove = || unlinkat(&self.folder, &self.name, AtFlags::empty());
        self.file = Some(write().or_else(|error| remove().or(Err(error)).and_then(|()| write()))?);
        Ok(())
    }

    fn mend(&mut self) {
        let is_readable = |_: &File| self.open(OFlags::RDONLY).and_then(|file| file.read_exact_at(&mut [0], 0)).is_ok();
        if !self.file.as_ref().is_some_and(is_readable) && lock_inode(&self.folder) == self.device_lock {
            self.write().ok();
        }
    }
}

impl Announcement {
    pub fn new(folder: &Path, socket: SocketAddr, salt: &str, own: &Own) -> io::Result<Self> {
        let text = format!("{:127}\n", format!("{socket} {salt}"));
        let (opened, name) = (File::open(folder)?, usable_name(folder, NAME));
        let mut entry = Entry { device_lock: lock_inode(&opened), folder: opened, name, text: Some(text), file: None };
        if let Err(error) = entry.write() {
            note(format_args!(
                "warning: other commands wait until {} can be written: {error}",
                folder.join(NAME).display()
            ));
        }
        let entry = Arc::new(Mutex::new(entry));
        let watched = Arc::downgrade(&entry);
        *locked(&own.0) = watched.clone();
        let watch = move || {
            while let Some(()) = watched.upgrade().map(|entry| locked(&entry).mend()) {
                thread::sleep(LOOK_EVERY);
            }
        };
        thread::Builder::new().name("instep-address".into()).spawn(watch).ok();
        Ok(Self(entry))
    }
}

impl Drop for Announcement {
    /// The thread may have the entry for a moment longer, and must not write in the next host's time.
    fn drop(&mut self) {
        let mut entry = locked(&self.0);
        entry.text = None;
        entry.file = None;
    }
}

/// What the host has announced, if there is one that can be found.
pub fn read(folder: &Path, own: &Own) -> io::Result<Option<String>> {
    let entry = locked(&own.0).upgrade();
    if let Some(text) = entry.and_then(|entry| locked(&entry).text.clone()) {
        return Ok(Some(text));
    }
    let file = match File::open(folder.join(usable_name(folder, NAME))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let text = match file.try_lock_shared() {
        Ok(()) => return Ok(None),
        Err(TryLockError::WouldBlock) => io::read_to_string(file),
        Err(TryLockError::Error(error)) => return Err(error),
    };
    // The host is about to write it again.
    if instep_disk::is_bad_sector(&text) { Ok(None) } else { text.map(Some) }
}
