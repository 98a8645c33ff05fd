//! A file in which a copy sets bytes aside until all of it has come.

use std::{io, sync::Arc};

use instep_disk::File;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

#[derive(Debug)]
pub(super) struct Draft {
    pub file: Arc<dyn File>,
    pub len: u64,
}

/// Some bytes of a [`Draft`].
#[derive(Debug)]
pub(super) struct Span {
    offset: u64,
    len: usize,
    checksum: u64,
}

impl Draft {
    pub fn append(&mut self, bytes: &[u8]) -> Result<Span> {
        self.file.write_at(self.len, bytes)?;
        let span = Span { offset: self.len, len: bytes.len(), checksum: xxh3_64(bytes) };
        self.len += bytes.len() as u64;
        Ok(span)
    }

    /// Adds the span's bytes to `out`.
    pub fn read(&self, span: &Span, out: &mut Vec<u8>) -> Result<()> {
        let start = out.len();
        out.resize(start + span.len, 0);
        self.file.read_at(span.offset, &mut out[start..])?;
        let is_sound = xxh3_64(&out[start..]) == span.checksum;
        if is_sound { Ok(()) } else { Err(Error::Damaged("a copy's entries fail their checksum")) }
    }
}

/// The file of a draft that is never read back, so that no write to it need succeed.
#[derive(Debug)]
pub(super) struct Expendable(pub Option<Arc<dyn File>>);

impl File for Expendable {
    fn read_at(&self, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.iter().for_each(|file| drop(file.write_at(offset, bytes)));
        Ok(())
    }

    fn len(&self) -> io::Result<u64> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
