//! Files that have to take a write on a full disk. btrfs writes every block anew unless a file is marked no-copy-on-write.

use std::{fs, io, path::Path};

use rustix::fs::{IFlags, fstatfs, ioctl_getflags, ioctl_setflags};

use super::options;

const BTRFS: u32 = 0x9123_683e;

/// Only an empty file takes the mark, so one that has bytes is replaced by a marked copy. Returns whether it was.
pub(super) fn mark(path: &Path) -> io::Result<bool> {
    let mut file = options(true).truncate(false).open(path)?;
    if fstatfs(&file)?.f_type as u32 != BTRFS || ioctl_getflags(&file)?.contains(IFlags::NOCOW) {
        return Ok(false);
    }
    if file.metadata()?.len() == 0 {
        return mark_empty(&file).map(|()| false);
    }
    let draft_path = path.with_extension("new");
    let mut draft = options(true).open(&draft_path)?;
    mark_empty(&draft)?;
    // `io::copy` would let the two share their blocks.
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut file, &mut bytes)?;
    io::Write::write_all(&mut draft, &bytes)?;
    draft.sync_all()?;
    fs::rename(draft_path, path).map(|()| true)
}

fn mark_empty(file: &fs::File) -> io::Result<()> {
    let flags = ioctl_getflags(file)?.difference(IFlags::COMPRESSED);
    Ok(ioctl_setflags(file, flags | IFlags::NOCOW)?)
}
