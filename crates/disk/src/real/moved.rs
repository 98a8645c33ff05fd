//! Reading a file of a directory that has been moved, so that what waits there can still be sent.

use std::{fs, io, sync::Arc};

use crate::{File, sys};

pub(super) fn open_in(folder: &fs::File, path: &str) -> io::Result<Arc<dyn File>> {
    Ok(Arc::new(ReadOnly(sys::open_in(folder, path)?)))
}

#[derive(Debug)]
struct ReadOnly(fs::File);

impl File for ReadOnly {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        sys::read_exact_at(&self.0, buffer, offset)
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(crate::GONE.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(crate::GONE.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(crate::GONE.into())
    }
}
