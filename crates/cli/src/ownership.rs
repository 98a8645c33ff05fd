//! Whether a command may write in a device's or a node's folder.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rustix::{
    fs::{Access, access},
    process::geteuid,
};

/// Why not, as the rest of a sentence about the folder. Root could write anywhere, but its files would lock the owner out.
pub fn why_read_only(dir: &Path) -> Option<&'static str> {
    // These are made by whoever uses the folder, which itself may be anybody's, as a mounted volume often is.
    let own_file = [".lock", "device.key"].map(|name| dir.join(name)).into_iter().find(|file| file.exists());
    if own_file.as_ref().and_then(|file| fs::metadata(file).ok()).is_some_and(|file| file.uid() != geteuid().as_raw()) {
        return Some(
            "belongs to another user, who could not open the files that this would leave; run it as that user",
        );
    }
    let is_writable = |path: &Path| {
        access(path, Access::WRITE_OK).is_ok() && fs::metadata(path).is_ok_and(|about| !about.permissions().readonly())
    };
    let lock = own_file.filter(|file| file.ends_with(".lock"));
    (!is_writable(dir) || lock.is_some_and(|lock| !is_writable(&lock))).then_some("is read-only")
}
