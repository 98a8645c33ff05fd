//! A value that *borrows* its end from another key's value in a run, and so takes next to no disk space.
//!
//! The source may be removed at once. It stays in its run until a merge also takes the run with that removal. Merges take
//! neighbouring runs, so that merge has the borrower too, and writes it out in full.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Cursor, Run, Shape, Table};
use crate::Result;

pub(super) struct Borrower<'a> {
    /// The start of the value.
    prefix: &'a [u8],
    source_key: &'a [u8],
    /// Tells the source from other values that its key has had, before or since.
    source_hash: u64,
    /// How much of the source's start is not part of the value.
    skipped: u8,
}

/// How a stored borrower begins. The salt keeps other values from posing as one.
fn marker(shape: &Shape) -> [u8; 8] {
    xxh3_64_with_seed(b"borrower", shape.salt).to_le_bytes()
}

impl<'a> Borrower<'a> {
    fn encode(&self, shape: &Shape) -> Option<Vec<u8>> {
        let lens = [self.skipped, u8::try_from(self.prefix.len()).ok()?];
        Some([&marker(shape)[..], &self.source_hash.to_le_bytes(), &lens, self.prefix, self.source_key].concat())
    }

    pub fn decode(stored: &'a [u8], shape: &Shape) -> Option<Self> {
        if !shape.has_borrowers() {
            return None;
        }
        let (hash, rest) = stored.strip_prefix(&marker(shape))?.split_first_chunk()?;
        let (&[skipped, prefix_len], rest) = rest.split_first_chunk()?;
        let (prefix, source_key) = rest.split_at_checked(prefix_len.into())?;
        Some(Self { prefix, source_key, source_hash: u64::from_le_bytes(*hash), skipped })
    }

    /// The whole value, if one of the `runs` has the source in a sound block.
    pub fn value<'r>(&self, runs: impl IntoIterator<Item = &'r Run>) -> Result<Option<Vec<u8>>> {
        for run in runs {
            let mut entries = Cursor::new(self.source_key, false);
            entries.add_run(run, self.source_key);
            if entries.advance()?
                && let Some(source) = entries.value().filter(|source| xxh3_64(source) == self.source_hash)
            {
                return Ok(source.get(self.skipped.into()..).map(|rest| [self.prefix, rest].concat()));
            }
        }
        Ok(None)
    }
}

impl Shape {
    /// Only a device's metadata does.
    fn has_borrowers(&self) -> bool {
        self.spares.is_some()
    }
}

impl Table {
    /// What to store for a value that is `prefix`, and then that of `source_key` without its first `skipped` bytes.
    /// `None` unless that lies in a run.
    pub fn borrow(&self, prefix: &[u8], source_key: &[u8], skipped: u8) -> Result<Option<Vec<u8>>> {
        assert!(self.shape.has_borrowers(), "no other table's merges know borrowers");
        if self.is_in_overlay(source_key) {
            return Ok(None);
        }
        let encode = |source: &[u8]| {
            let is_whole = Borrower::decode(source, &self.shape).is_none();
            Borrower { prefix, source_key, source_hash: xxh3_64(source), skipped }
                .encode(&self.shape)
                .filter(|_| is_whole)
        };
        Ok(self.get(source_key, encode)?.flatten())
    }

    /// The value for which `stored` stands. `None` if damage has taken its source, which raises the alarm.
    pub fn whole_value(&self, stored: Vec<u8>) -> Result<Option<Vec<u8>>> {
        match Borrower::decode(&stored, &self.shape) {
            Some(borrower) => borrower.value(self.runs.iter().rev().map(|run| &**run)),
            None => Ok(Some(stored)),
        }
    }
}
