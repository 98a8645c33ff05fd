//! A file in which a copy sets bytes aside until all of it has come.

use std::sync::Arc;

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
