//! Reading parts of a pack. Its blocks are short and a request takes long, so reads that follow each other fetch more and more.

use std::{
    io::{self, ErrorKind},
    sync::Mutex,
};

use bytes::Bytes;
use instep_backup::StoredFile;
use object_store::GetRange;

use crate::{
    client::{Client, wait},
    locked,
};

/// So much of its end comes with the opening. That is most lists of blocks, and all of most segments.
const TAIL_BYTES: u64 = 128 << 10;
const MOST_AHEAD_BYTES: u64 = 16 << 20;

pub(crate) struct Download {
    client: Client,
    path: String,
    len: u64,
    window: Mutex<Window>,
}

/// The bytes that were fetched last.
struct Window {
    start: u64,
    bytes: Bytes,
}

impl Download {
    pub fn open(client: Client, path: String) -> io::Result<Self> {
        let tail = wait(client.clone().get(path.clone(), Some(GetRange::Suffix(TAIL_BYTES))))?;
        let tail = tail.ok_or(ErrorKind::NotFound)?;
        let window = Window { start: tail.len.saturating_sub(tail.bytes.len() as u64), bytes: tail.bytes };
        Ok(Self { client, path, len: tail.len, window: window.into() })
    }

    /// One that is in memory.
    pub fn of(client: Client, path: String, bytes: Bytes) -> Self {
        Self { client, path, len: bytes.len() as u64, window: Window { start: 0, bytes }.into() }
    }
}

impl StoredFile for Download {
    fn size(&self) -> io::Result<u64> {
        Ok(self.len)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let end =
            offset.checked_add(buffer.len() as u64).filter(|end| *end <= self.len).ok_or(ErrorKind::UnexpectedEof)?;
        let mut window = locked(&self.window);
        let held_bytes = window.bytes.len() as u64;
        if offset < window.start || end > window.start + held_bytes {
            let goes_on = (window.start..=window.start + 2 * held_bytes).contains(&offset);
            let ahead_bytes = if goes_on { (4 * held_bytes).min(MOST_AHEAD_BYTES) } else { 0 };
            let range = GetRange::Bounded(offset..self.len.min(end + ahead_bytes));
            let found = wait(self.client.clone().get(self.path.clone(), Some(range)))?.ok_or(ErrorKind::NotFound)?;
            *window = Window { start: offset, bytes: found.bytes };
        }
        let wanted = (offset - window.start) as usize..(end - window.start) as usize;
        buffer.copy_from_slice(window.bytes.get(wanted).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}
