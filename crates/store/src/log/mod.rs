//! An append-only log of checksummed records. A node's changes are in one, and every store's commits in another.
//!
//! An append only reaches memory. The bytes stay there until a write and an fsync of them have both succeeded, so a
//! full disk or a failed fsync is mended by writing them again. They can be written ahead of their fsync, to outlast
//! the process.

mod frame;
mod segments;

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

pub use frame::{BODY_BYTES, HEADER_BYTES, View, put_record};
pub use segments::Segments;

use crate::{Offset, locked};

#[derive(Debug)]
struct Shared {
    segments: Arc<Segments>,
    synced: AtomicU64,
    /// Held from a write to the end of its fsync, because the system reports a lost write to one fsync only.
    /// True once the disk has failed. From then on what was written ahead is not trusted, and is written again.
    has_failed: Mutex<bool>,
}

impl Shared {
    /// Makes `bytes`, which lie at `start` and have been written up to `written`, durable.
    fn save(&self, start: Offset, bytes: &[u8], written: Offset) -> io::Result<()> {
        let mut has_failed = locked(&self.has_failed);
        let (synced, end) = (self.synced.load(Ordering::Acquire), start + bytes.len() as u64);
        if synced < end {
            let from = if *has_failed { synced } else { synced.max(written) };
            let written = self.segments.write(from, &bytes[(from - start) as usize..]);
            written.and_then(|()| self.segments.sync(synced..end)).inspect_err(|_| *has_failed = true)?;
            self.synced.store(end, Ordering::Release);
        }
        Ok(())
    }
}

#[derive(Debug)]
pub struct Log {
    shared: Arc<Shared>,
    salt: u64,
    /// The last bytes: all that are not durable, and some before them.
    tail: Vec<u8>,
    tail_start: Offset,
    /// The end of what has been written ahead of its fsync.
    written: Offset,
    /// How many durable bytes stay in `tail`, to spare readers who are nearly up to date the disk.
    keep_bytes: usize,
}

impl Log {
    /// Finds the end of a log that is known to be durable up to `from`, and cuts off a torn tail.
    ///
    /// Bad bytes are damage, and stay, if a later record says that they had been durable. `each` sees the sound
    /// records from `from` on, including any beyond the end.
    pub fn open(
        segments: Arc<Segments>,
        salt: u64,
        from: Offset,
        keep_bytes: usize,
        mut each: impl FnMut(Offset, &[u8]),
    ) -> io::Result<Self> {
        let stored_end = segments.stored_end()?;
        let (mut synced, mut bad) = (from, std::collections::VecDeque::new());
        let mut records = View { segments: &segments, salt, tail_start: stored_end, tail: &[] }.records(from);
        while let Some(record) = records.next()? {
            synced = synced.max(record.synced);
            match record.body {
                Some(body) => each(record.offset, body),
                None => bad.push_back(record.offset),
            }
            while bad.front().is_some_and(|&offset| offset < synced) {
                bad.pop_front();
            }
        }
        let end = bad.front().copied().unwrap_or(stored_end.max(from));
        if end < stored_end {
            segments.truncate(end)?;
        }
        // What follows `synced` may be in the system's cache alone, so it counts as not yet written.
        let mut tail = vec![0; (end - synced) as usize];
        segments.read(synced, &mut tail)?;
        let shared = Arc::new(Shared { segments, synced: synced.into(), has_failed: Mutex::default() });
        let mut log = Self { shared, salt, tail, tail_start: synced, written: synced, keep_bytes };
        if let Err(error) = log.sync() {
            tracing::warn!(%error, "the end of a log is readable but not yet durable");
        }
        Ok(log)
    }

    pub fn end(&self) -> Offset {
        self.view().end()
    }

    pub fn synced(&self) -> Offset {
        self.shared.synced.load(Ordering::Acquire)
    }

    pub fn segments(&self) -> &Arc<Segments> {
        &self.shared.segments
    }

    pub fn view(&self) -> View<'_> {
        View { segments: &self.shared.segments, salt: self.salt, tail_start: self.tail_start, tail: &self.tail }
    }

    /// Appends a record whose body, which may not be empty, `body` writes.
    pub fn append(&mut self, body: impl FnOnce(&mut Vec<u8>)) {
        self.trim();
        let (offset, synced) = (self.end(), self.synced());
        put_record(&mut self.tail, self.salt, offset, synced, body);
    }

    /// Takes back the records from `end` on, which no [`Log::saver`] has been given and which are not durable.
    pub fn take_back(&mut self, end: Offset) {
        self.tail.truncate((end - self.tail_start) as usize);
        self.written = self.written.min(end);
        // If this fails too, a restart may find the record. That is allowed: its commit was never confirmed.
        let mut has_failed = locked(&self.shared.has_failed);
        *has_failed = true;
        if self.shared.segments.stored_end().is_ok_and(|stored| stored > end) {
            self.shared.segments.truncate(end).ok();
        }
    }

    /// Frees the durable part of the tail.
    pub fn trim(&mut self) {
        let durable = (self.synced() - self.tail_start) as usize;
        if durable > 2 * self.keep_bytes && durable >= self.tail.len() / 2 {
            let freed = durable - self.keep_bytes;
            self.tail.drain(..freed);
            self.tail.shrink_to(4 * self.tail.len().max(64 << 10));
            self.tail_start += freed as u64;
        }
    }

    /// Hands all of the log to the system, so that it outlasts the process. Does not wait for an fsync that is running.
    pub fn write_ahead(&mut self) -> io::Result<()> {
        let from = self.written.max(self.synced());
        self.segments().write(from, &self.tail[(from - self.tail_start) as usize..])?;
        self.written = self.end();
        Ok(())
    }

    /// Makes all of the log durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.shared.save(self.tail_start, &self.tail, self.written)?;
        self.trim();
        Ok(())
    }

    /// Writes, without syncing, what is not yet durable, if that needs no further file to be opened.
    pub fn write_last(&self) -> io::Result<()> {
        let _writing = locked(&self.shared.has_failed);
        let (segments, synced) = (self.segments(), self.synced());
        let bytes = &self.tail[(synced - self.tail_start) as usize..];
        if segments.is_open(synced, bytes.len()) { segments.write(synced, bytes) } else { Ok(()) }
    }

    /// A copy to read while this one is borrowed.
    pub fn snapshot(&self) -> Self {
        Self { shared: self.shared.clone(), tail: self.tail.clone(), ..*self }
    }

    /// [`Log::sync`] for another thread.
    pub fn saver(&self) -> impl FnOnce() -> io::Result<()> + Send + use<> {
        let (shared, start, written) = (self.shared.clone(), self.synced(), self.written);
        let bytes = self.tail[(start - self.tail_start) as usize..].to_vec();
        move || shared.save(start, &bytes, written)
    }
}
