//! The folder in which a thread's SQL is working, and how much of its disk that may take.
//!
//! SQLite does not tell its VFS which database a temporary file is for. And it writes until the disk is full, which would
//! fail the app's own writes beside it.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
};

use instep_disk::Room;

/// The disk is looked at whenever a file's writes cross a multiple of this.
const STEP_BYTES: u64 = 256 << 10;

thread_local! {
    static CURRENT: RefCell<Option<Workplace>> = const { RefCell::new(None) };
}

struct Workplace {
    folder: PathBuf,
    /// What this work leaves free. It is set at the first look.
    floor_bytes: Option<u64>,
}

/// Does `work`, during which this thread's sorts are in `folder`, and its writes stop short of a full disk.
pub(crate) fn working_in<T>(folder: &Path, work: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(Some(Workplace { folder: folder.into(), floor_bytes: None }));
    let outcome = work();
    CURRENT.set(outer);
    outcome
}

pub(super) fn folder() -> Option<PathBuf> {
    CURRENT.with_borrow(|current| Some(current.as_ref()?.folder.clone()))
}

/// Half of the headroom stays free, since the device stores no content with less. Small tables must work on a disk that is
/// fuller than that, so there half of what was free does.
pub(super) fn has_room_to_write(offset: u64, len: u64) -> bool {
    CURRENT.with_borrow_mut(|current| match current {
        Some(Workplace { folder, floor_bytes }) if offset % STEP_BYTES + len >= STEP_BYTES => {
            let room = Room::around(folder);
            room.free_bytes >= *floor_bytes.get_or_insert(room.headroom_bytes().min(room.free_bytes) / 2)
        }
        _ => true,
    })
}
