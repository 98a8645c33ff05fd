//! Reading a node's log in order, in a job: that checks every record, mends what parity can, and renews the parity.

use std::ops::Range;

use instep_disk::{Job, Ticket};

use crate::{
    Offset, Result, Store,
    copy::has_large_payload,
    log::{Log, STRIPE_BYTES},
};

/// What one job has found.
#[derive(Debug, Default)]
pub struct Swept {
    /// Where the next record starts.
    pub next: Offset,
    /// Where to go on so that the stripe in which it ended is read whole.
    pub resume: Offset,
    /// How far it has left the log with parity.
    pub covered: Offset,
    /// What could be neither read nor mended. If it began inside a record, the rest of that is the first.
    pub damaged: Vec<Range<Offset>>,
    /// The records that have large payloads.
    pub payloads: Vec<Offset>,
    /// Whether it came to the end of what was durable.
    pub is_at_end: bool,
}

fn sweep(log: &Log, range: Range<Offset>, covers: bool) -> Result<Swept> {
    let mut swept = Swept { resume: range.start, ..Swept::default() };
    // The last record mostly reaches a little beyond the range.
    let mut bytes =
        Vec::with_capacity((range.end.min(log.end()).saturating_sub(range.start) + STRIPE_BYTES / 16) as usize);
    let mut records = log.view().near(range.end).records(range.start);
    while range.start + (bytes.len() as u64) < range.end
        && let Some(record) = records.next()?
    {
        let last_stripe = (record.end - 1) / STRIPE_BYTES * STRIPE_BYTES;
        if record.offset <= last_stripe {
            swept.resume = if record.body.is_some() { record.offset } else { last_stripe };
        }
        match record.body {
            Some(body) => swept.payloads.extend(has_large_payload(body).then_some(record.offset)),
            None => swept.damaged.push(record.offset..record.end),
        }
        bytes.extend_from_slice(record.bytes);
        bytes.resize((record.end - range.start) as usize, 0);
    }
    swept.next = range.start + bytes.len() as u64;
    swept.is_at_end = swept.next >= log.end();
    swept.covered = if swept.is_at_end { swept.next } else { swept.next - swept.next % STRIPE_BYTES };
    let Some(parity) = log.segments().parity().filter(|_| covers) else { return Ok(swept) };
    let (stripes, mut has_written) = (range.start.div_ceil(STRIPE_BYTES)..swept.covered.div_ceil(STRIPE_BYTES), false);
    for stripe in stripes.clone() {
        let (start, end) = (stripe * STRIPE_BYTES, swept.covered.min((stripe + 1) * STRIPE_BYTES));
        let is_partly_lost = swept.damaged.iter().any(|lost| lost.start < end && start < lost.end);
        let bytes = &bytes[(start - range.start) as usize..(end - range.start) as usize];
        has_written |= parity.cover(stripe, bytes, is_partly_lost)?;
    }
    if has_written {
        parity.sync(stripes)?;
    }
    Ok(swept)
}

impl Store {
    /// A job for the durable records that start in `range`. If it `covers`, it renews the parity of each
    /// stripe that it reads from the start. Only one such job may be out at a time.
    pub fn sweep_job(&self, range: Range<Offset>, covers: bool) -> Option<(Job, Ticket<Result<Swept>>)> {
        let (log, folder) = (self.side.log.durable_part(), self.index.folder.clone());
        Some(Job::new("sweep the log", move || (sweep(&log, range, covers), drop(folder)).0))
    }

    /// How far the log had parity when the store was opened, and where a sweep that adds to that starts.
    pub fn parity_at_opening(&self) -> (Offset, Offset) {
        let covered = self.side.covered_at_opening;
        (covered, (covered / STRIPE_BYTES).saturating_sub(1) * STRIPE_BYTES)
    }

    /// How many blocks of the log have been mended from parity since opening.
    pub fn mended_blocks(&self) -> u64 {
        self.side.log.segments().parity().map_or(0, |parity| parity.mended_blocks())
    }
}
