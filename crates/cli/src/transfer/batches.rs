//! Gathers an import's writes into batches, each of which costs one request and one fsync.

use anyhow::Result;
use indicatif::ProgressBar;
use instep_api::bodies::{Batch, BatchWrite, BatchWritten};
use ureq::http::Method;

use crate::everyday::Space;

/// A batch holds up the device's other work while it is stored, so it is kept well under the API's limits.
const WRITES: usize = 2000;
const BYTES: usize = 512 << 10;

/// The writes of one import.
pub struct Batches<'a> {
    space: &'a Space,
    bar: &'a ProgressBar,
    batch: Batch,
    bytes: usize,
    progress: u64,
    /// How many writes are durable.
    pub written: u64,
}

impl<'a> Batches<'a> {
    /// Starts with no writes.
    pub fn new(space: &'a Space, bar: &'a ProgressBar) -> Self {
        Self { space, bar, batch: Batch::default(), bytes: 0, progress: 0, written: 0 }
    }

    /// Adds a write, which moves the bar by `progress` once it is durable.
    pub fn add(&mut self, write: BatchWrite, progress: u64) -> Result<()> {
        if self.batch.writes.len() >= WRITES || self.bytes >= BYTES {
            self.flush()?;
        }
        self.bytes += write.patch.as_ref().map_or(0, |patch| patch.0.len());
        self.bytes += write.bytes.as_ref().map_or(0, |bytes| bytes.0.len());
        self.progress += progress;
        self.batch.writes.push(write);
        Ok(())
    }

    /// Makes the writes so far durable.
    pub fn flush(&mut self) -> Result<()> {
        if self.batch.writes.is_empty() {
            return Ok(());
        }
        let request = self.space.request(Method::POST, "/batch");
        let BatchWritten { writes } = self.space.client.write_json(request, &std::mem::take(&mut self.batch))?;
        self.written += writes.len() as u64;
        self.bytes = 0;
        self.bar.inc(std::mem::take(&mut self.progress));
        Ok(())
    }
}
