//! Whether a command may write in a device's or a node's folder.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rustix::{
    fs::{Access, access},
    process::geteuid,
};

/// Why not, as the rest of a sentence about the folder.
pub fn why_read_only(dir: &Path) -> Option<&'static str> {
    // These are made by whoever uses the folder, which itself may be anybody's, as a mounted volume often is.
    let [lock, key] = [".lock", "device.key"].map(|name| dir.join(name));
    let user = fs::metadata(&lock).or_else(|_| fs::metadata(key)).map(|file| file.uid());
    if geteuid().is_root() && user.is_ok_and(|user| user != 0) {
        return Some(
            "belongs to another user, who could not open the files that root would leave; run this as that user",
        );
    }
    let is_closed = |path: &Path| {
        fs::metadata(path).is_ok_and(|about| about.permissions().readonly() || access(path, Access::WRITE_OK).is_err())
    };
    (is_closed(dir) || is_closed(&lock)).then_some("is read-only")
}
