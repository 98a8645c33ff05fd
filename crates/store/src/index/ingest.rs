//! Adding whole types at once, from runs that were written elsewhere.

use std::ops::Range;

use super::{
    Index, Section, TableId, TypeState,
    open::{checkpoint_path, index_dir},
};
use crate::{Error, Result, folder::write_numbers};

impl Index {
    /// Sets `count` type numbers aside, and returns the first. They are safe from any later type once this is committed.
    pub fn reserve_numbers(&mut self, count: usize) -> u64 {
        let first = self.next_number();
        // A number is never less than the end of the commits, so those have to grow by as much.
        let padding = vec![0; (first + count as u64 - self.commits.end()) as usize];
        [Some(&padding[..]), None].into_iter().for_each(|it| self.put(TableId::Meta, &Section::Padding.key(0), it));
        first
    }

    /// Durably takes a run for each table from its `path`, as if a flush had written them. Their keys have these
    /// reserved `numbers`, and stay out of reach until the types are added.
    pub fn ingest(&mut self, path: impl Fn(TableId) -> String, numbers: Range<u64>) -> Result<()> {
        assert!(self.can_ingest(), "a flush would take the same generation");
        self.commits.sync()?;
        let (disk, (generation, flushed)) = (self.folder.disk.clone(), self.jobs.count_ingested(numbers));
        for table in TableId::ALL {
            self.tables[table as usize].adopt(&path(table), generation)?;
        }
        disk.sync_dir(&index_dir(self.edition))?;
        self.forget_recent();
        write_numbers(&*disk, &checkpoint_path(self.edition), &[generation, flushed, self.first_of_changes])
    }

    /// How many flushes the checkpoint counts, ingested runs included; or 0 while one is under way.
    pub fn durable_flushes(&self) -> u64 {
        self.next_generation().map_or(0, |next| next - 1)
    }

    /// Fails if the commits that reserved the numbers of ingested runs are lost. A new type would then take such a
    /// number, and with it the entries of another.
    pub fn check_ingested(&self) -> Result<()> {
        match self.table(TableId::Stubs).scan(&[], &self.next_number().to_be_bytes()).advance()? {
            true => Err(Error::Damaged("the commits are older than the checkpoint")),
            false => Ok(()),
        }
    }

    /// Adds a type whose entries have been ingested, as part of the next commit.
    pub fn add_ingested_type(&mut self, number: u64, state: TypeState) {
        self.catalog.set(number, Some(state));
        self.unsettled.insert(number);
        self.settle_next();
    }
}
