//! Adding whole types at once, from runs that were written elsewhere.

use std::ops::Range;

use super::{
    Index, Section, TableId, TypeState,
    open::{checkpoint_path, index_dir},
};
use crate::{Error, Result, folder::write_numbers, table::Run};

impl Index {
    /// Sets `count` type numbers aside, and returns the first. They are safe from any later type once this is committed.
    pub fn reserve_numbers(&mut self, count: usize) -> u64 {
        let first = self.next_number();
        // A number is never less than the end of the commits, so those have to grow by as much.
        let padding = vec![0; (first + count as u64 - self.commits.end()) as usize];
        for it in [Some(&padding[..]), None] {
            self.put(TableId::Meta, &Section::Padding.key(0), it);
        }
        first
    }

    /// The step, for any thread, that durably takes a run for each table from `dir`, as if a flush had written them.
    /// Their keys have these reserved `numbers`, and stay out of reach until the types are added. Commit nothing, and
    /// begin no job, until [`Index::ingest`] has had the runs.
    pub fn ingester(&mut self, dir: &str, numbers: Range<u64>) -> impl FnOnce() -> Result<Vec<Run>> + Send + use<> {
        assert!(self.can_ingest(), "a flush would take the same generation");
        let (sync_commits, disk, edition) = (self.commits.saver(), self.folder.disk.clone(), self.edition);
        let (generation, flushed) = self.jobs.count_ingested(numbers);
        let adopters =
            TableId::ALL.map(|table| self.table(table).adopter(format!("{dir}/run-{}", table as u8), generation));
        let checkpoint = [generation, flushed, self.first_of_changes];
        move || {
            sync_commits()?;
            let runs = adopters.into_iter().map(|adopt| adopt()).collect::<Result<_>>()?;
            disk.sync_dir(&index_dir(edition))?;
            write_numbers(&*disk, &checkpoint_path(edition), &checkpoint)?;
            Ok(runs)
        }
    }

    /// Begins to read those runs.
    pub fn ingest(&mut self, runs: Vec<Run>) {
        for (table, run) in TableId::ALL.into_iter().zip(runs) {
            self.tables[table as usize].adopt(run);
        }
        self.forget_recent();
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
