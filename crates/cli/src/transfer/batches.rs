//! Gathers an import's writes into batches, each of which costs one request and one fsync.

use anyhow::{Context, Result};
use indicatif::{HumanCount, ProgressBar};
use instep_api::{
    Code, IMPORT_HEADER,
    bodies::{Batch, BatchWrite, BatchWritten},
};
use instep_device::Edits;
use ureq::http::Method;

use crate::{
    everyday::{CatchUp, Space, describe_overridden, wait_for_types},
    exit::code_of,
    link::{CutOff, Request},
    output::{count, note},
    signals,
};

/// A batch holds up the device's other work while it is stored, so it is kept well under the API's limits.
const WRITES: usize = 2000;
const BYTES: usize = 512 << 10;
/// How many hosts may die under one batch.
const CUTS: u32 = 5;
/// How often one batch of puts waits for objects that have become pending during the import.
const CATCH_UPS: u32 = 5;
/// How many records that edits override are named. A nightly import may have thousands.
const NAMED_OVERRIDES: u64 = 20;

/// The writes of one import.
pub struct Batches<'a> {
    space: &'a Space,
    bar: &'a ProgressBar,
    batch: Batch,
    bytes: usize,
    progress: u64,
    /// How many records among those of the batch are not sent.
    left_out: u64,
    /// How many records an earlier import has made, if these are records.
    skipped_records: Option<u64>,
    edits: Edits,
    /// How many writes are durable, with the records that were left out before them.
    pub written: u64,
    /// How many of those were not made after all, since their named objects are deleted.
    pub passed_over: u64,
    /// How many are of named objects that edits keep from having their values.
    pub overridden: u64,
}

impl<'a> Batches<'a> {
    /// Starts with no writes.
    pub fn new(space: &'a Space, bar: &'a ProgressBar) -> Self {
        Self {
            space,
            bar,
            batch: Batch::default(),
            bytes: 0,
            progress: 0,
            left_out: 0,
            skipped_records: None,
            edits: Edits::Keep,
            written: 0,
            passed_over: 0,
            overridden: 0,
        }
    }

    /// [`Batches::new`], for the records that follow those `skipped`. Its errors say how many are in.
    pub fn of_records(space: &'a Space, bar: &'a ProgressBar, skipped: u64, edits: Edits) -> Self {
        Self { skipped_records: Some(skipped), edits, ..Self::new(space, bar) }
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

    /// Counts a record that needs no write, so that `--skip` goes by the records of the file.
    pub fn leave_out(&mut self) {
        self.left_out += 1;
        self.progress += 1;
    }

    /// Makes the writes so far durable.
    pub fn flush(&mut self) -> Result<()> {
        if self.batch.writes.is_empty() {
            return Ok(());
        }
        let request = self.space.request(Method::POST, "/batch").header(IMPORT_HEADER, 1);
        self.send(request)?;
        self.written += std::mem::take(&mut self.batch).writes.len() as u64;
        self.bytes = 0;
        self.written += std::mem::take(&mut self.left_out);
        self.bar.inc(std::mem::take(&mut self.progress));
        Ok(())
    }

    /// Tells of the records that their named objects do not show.
    fn note_rows(&mut self, answer: &BatchWritten) {
        let name_at = |at: usize| self.batch.writes.get(at)?.name.as_ref();
        for name in answer.passed_over.iter().filter_map(|at| name_at(*at)) {
            self.bar.suspend(|| note(format_args!("passed over {name:?}, whose object is deleted or erased")));
            self.passed_over += 1;
        }
        for (at, row) in answer.writes.iter().enumerate().filter(|(_, row)| !row.overridden.is_empty()) {
            if let Some(name) = name_at(at).filter(|_| self.overridden < NAMED_OVERRIDES) {
                self.bar.suspend(|| note(format_args!("{name:?}: {}", describe_overridden(&row.overridden))));
            }
            self.overridden += 1;
        }
    }

    /// A folder's import finds out for itself what an earlier one has made. Batches of records without names get
    /// keys: if the host dies, the next is sent the same batch, and stores it only if it has not got it.
    fn send(&mut self, request: Request) -> Result<()> {
        let Some(skipped) = self.skipped_records else {
            return self.space.client.write_json::<BatchWritten>(request, &self.batch).map(drop);
        };
        let has_names = self.batch.writes.iter().any(|write| write.name.is_some());
        let key = (!has_names).then(|| format!("import {:032x}", instep_net::fresh_random::<u128>()));
        let keyed =
            request.query_if("key", key).query_if("overwrite", (self.edits == Edits::Overwrite).then_some(true));
        let (done, more) = (skipped + self.written, self.batch.writes.len() as u64);
        let in_doubt = format!(
            "the first {} were imported, and it is not known whether the next {} were; `instep export --records` shows \
             which, and so whether to skip {done} or {}",
            count(done, "record"),
            HumanCount(more),
            done + more
        );
        signals::tidy(&in_doubt);
        let (mut cuts, mut catch_ups) = (0, 0);
        loop {
            match self.space.client.write_json::<BatchWritten>(keyed.clone(), &self.batch) {
                Ok(answer) => {
                    self.note_rows(&answer);
                    return Ok(());
                }
                Err(error) if error.is::<CutOff>() && cuts < CUTS => cuts += 1,
                Err(error) if error.is::<CutOff>() || cuts > 0 || code_of(&error) == Some(Code::Unconfirmed) => {
                    return Err(error.context(in_doubt));
                }
                Err(error) if has_names && code_of(&error) == Some(Code::NotHeld) && catch_ups < CATCH_UPS => {
                    catch_ups += 1;
                    let is_wanted = |ty: &str| self.batch.writes[0].ty.as_deref() == Some(ty);
                    wait_for_types(self.space, is_wanted).and_then(CatchUp::or_fail).with_context(|| self.how_far())?;
                }
                Err(error) => return Err(error.context(self.how_far())),
            }
        }
    }

    /// How many records are in, and how to import the rest.
    pub fn how_far(&self) -> String {
        match self.skipped_records.unwrap_or(0) + self.written {
            0 => "no record was imported".into(),
            done => format!("the first {} were imported; add --skip {done} to import the rest", count(done, "record")),
        }
    }
}
