//! The lock on a real directory. It calls `flock` itself, as `std` has no file locks on Android before Rust 1.98.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use rustix::fs::{FlockOperation, flock};

use crate::{Lock, real::naming};

pub const FILE: &str = ".lock";

pub enum Access {
    Shared,
    Exclusive,
}

/// Locks `file`, which is the [`FILE`] in `root`.
pub fn take(file: fs::File, root: &Path, access: Access) -> io::Result<Lock> {
    let operation = match access {
        Access::Shared => FlockOperation::NonBlockingLockShared,
        Access::Exclusive => FlockOperation::NonBlockingLockExclusive,
    };
    match flock(&file, operation).map_err(io::Error::from) {
        Ok(()) => Ok(Lock { _guard: Box::new(Locked(file)) }),
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            Err(io::Error::new(ErrorKind::WouldBlock, format!("{} is in use by another process", root.display())))
        }
        Err(error) => Err(naming(root, error)),
    }
}

/// Unlocks when dropped. Closing is not enough: a child that another thread is just starting shares the open file.
#[derive(Debug)]
struct Locked(fs::File);

impl Drop for Locked {
    fn drop(&mut self) {
        let _ = flock(&self.0, FlockOperation::Unlock);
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
