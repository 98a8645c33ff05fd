//! The lock on a real directory.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
    process,
    sync::{Arc, Mutex, PoisonError, Weak},
};

use crate::{Lock, SECOND_NAME_SUFFIX, has_failed_checks, real::naming, sys};

/// The name of the file that is locked.
pub const FILE: &str = ".lock";

/// The name under which processes lock the file `name` in `folder`: its own, unless the file system refuses that for damage.
///
/// All that run at one time come to the same name. The system does not read an open file's inode again, and a failed check
/// lasts until the repair. A read that the medium fails may succeed the next time, so that does not count.
pub fn usable_name(folder: &Path, name: &str) -> String {
    let is_refused = fs::symlink_metadata(folder.join(name)).is_err_and(|error| has_failed_checks(&error));
    format!("{name}{}", if is_refused { SECOND_NAME_SUFFIX } else { "" })
}

pub enum Access {
    Shared,
    Exclusive,
}

/// Locks `file`, which is the [`FILE`] in `root`.
pub fn take(file: fs::File, root: &Path, access: Access) -> io::Result<Lock> {
    match sys::try_lock(&file, access) {
        Ok(()) => Ok(Lock { _guard: Box::new(Locked::new(file)) }),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(io::Error::new(
            ErrorKind::WouldBlock,
            format!("{} is in use, by this process or another", root.display()),
        )),
        Err(error) => Err(naming(root, error)),
    }
}

/// Unlocks when dropped. Closing is not enough: a child that another thread is just starting shares the open file.
#[derive(Debug)]
struct Locked(Arc<Slot>);

/// Empty in a fork that has closed its copy.
type Slot = Mutex<Option<fs::File>>;

/// Every lock that is held, with the process that took it.
static HELD: Mutex<Vec<(u32, Weak<Slot>)>> = Mutex::new(Vec::new());

impl Locked {
    fn new(file: fs::File) -> Self {
        let (slot, mut held) = (Arc::new(Mutex::new(Some(file))), HELD.lock().unwrap_or_else(PoisonError::into_inner));
        held.retain(|(_, slot)| slot.strong_count() > 0);
        held.push((process::id(), Arc::downgrade(&slot)));
        Self(slot)
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        if let Some(file) = self.0.lock().unwrap_or_else(PoisonError::into_inner).take() {
            let _ = sys::unlock(&file);
        }
    }
}

/// Closes a fork's copies of its parent's locks, which would keep the folders locked after the parent has been killed.
/// The parent keeps them. It never waits, since the threads that held any mutex at the fork are gone.
pub fn close_inherited_locks() {
    let Ok(held) = HELD.try_lock() else { return };
    for slot in held.iter().filter(|(owner, _)| *owner != process::id()).filter_map(|(_, slot)| slot.upgrade()) {
        drop(slot.try_lock().map(|mut file| file.take()));
    }
}

#[test]
fn a_lock_ends_although_a_copy_of_its_file_is_still_open() {
    use crate::{Disk, RealDisk};

    let folder = tempfile::tempdir().unwrap();
    let file = fs::File::create(folder.path().join(FILE)).unwrap();
    let _inherited = file.try_clone().unwrap();
    let lock = take(file, folder.path(), Access::Exclusive).unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    assert!(disk.lock().is_err());
    drop(lock);
    assert!(disk.lock().is_ok());
}
