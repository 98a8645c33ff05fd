//! A browser's form of the calls that make files outlast a power cut.

use std::{io, path::Path};

use super::{mounted, name_of};
use crate::Disk;

/// Puts these bytes in the place of `path`, atomically and durably.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    mounted()?.replace(name_of(path)?, bytes)
}

/// A volume's folders come with their first file.
pub fn make_folder(_: &Path) -> io::Result<()> {
    Ok(())
}

/// Makes the name of a file or folder durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    mounted()?.sync_dir(name_of(parent_of(path))?)
}

/// Makes the bytes of a file durable.
pub fn sync_file(path: &Path) -> io::Result<()> {
    mounted()?.open(name_of(path)?)?.sync()
}

/// The folder that holds `path`.
pub fn parent_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
