//! As much of `std::fs` as a device uses, under the same names.
#![expect(missing_docs, reason = "they are those of `std::fs`")]

use std::{
    ffi::OsString,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::{mounted, name_of};
use crate::Disk;

pub struct Metadata(u64);

impl Metadata {
    #[expect(clippy::len_without_is_empty, reason = "as in `std::fs`")]
    pub fn len(&self) -> u64 {
        self.0
    }
}

pub struct DirEntry(PathBuf);

impl DirEntry {
    pub fn path(&self) -> PathBuf {
        self.0.clone()
    }

    pub fn file_name(&self) -> OsString {
        self.0.file_name().unwrap_or_default().into()
    }
}

pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    let (volume, name) = (mounted()?, name_of(path.as_ref())?);
    match volume.open(name) {
        Err(_) if !volume.list(name)?.is_empty() => Ok(Metadata(0)),
        file => file?.len().map(Metadata),
    }
}

pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    mounted()?.read(name_of(path.as_ref())?)?.ok_or(ErrorKind::NotFound.into())
}

pub fn read_to_string(path: impl AsRef<Path>) -> io::Result<String> {
    String::from_utf8(read(path)?).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

pub fn read_dir(path: impl AsRef<Path>) -> io::Result<impl Iterator<Item = io::Result<DirEntry>>> {
    let folder = path.as_ref().to_owned();
    Ok(mounted()?.list(name_of(&folder)?)?.into_iter().map(move |name| Ok(DirEntry(folder.join(name)))))
}

pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    mounted()?.create(name_of(path.as_ref())?)?.write_at(0, bytes.as_ref())
}

pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    mounted()?.rename(name_of(from.as_ref())?, name_of(to.as_ref())?)
}

pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    mounted()?.remove(name_of(path.as_ref())?)
}

pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    mounted()?.remove_dir(name_of(path.as_ref())?)
}
