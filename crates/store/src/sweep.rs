//! Reading a node's log in order, in a job: that checks every record, mends what parity can, and renews the parity.

use std::{io, ops::Range};

use instep_disk::{Job, Ticket};

use crate::{
    DurableLog, Offset, Result, Store,
    copy::has_large_payload,
    log::{Parity, STRIPE_BYTES},
    scan::{Scanned, State},
};

/// The metadata key of the offset up to which the log has had durable parity.
const COVERED: &[u8] = b"covered";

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
    /// The live records that have large payloads.
    pub payloads: Vec<Offset>,
    /// Whether it came to the end of what was durable.
    pub is_at_end: bool,
    /// Why it could not write the parity. All else is true all the same, except `covered`.
    pub parity_error: Option<io::Error>,
}

/// It renews the parity if it is told how far that is `durable`.
fn sweep(durable_log: &DurableLog, range: Range<Offset>, durable: Option<Offset>) -> Result<Swept> {
    let log = &durable_log.log;
    let mut swept = Swept { resume: range.start, ..Swept::default() };
    // The last record mostly reaches a little beyond the range.
    let mut bytes =
        Vec::with_capacity((range.end.min(log.end()).saturating_sub(range.start) + STRIPE_BYTES / 16) as usize);
    let mut records = durable_log.scan(&range);
    while range.start + (bytes.len() as u64) < range.end
        && let Some(Scanned { frame: record, state }) = records.next()?
    {
        let last_stripe = (record.end - 1) / STRIPE_BYTES * STRIPE_BYTES;
        if record.offset <= last_stripe {
            swept.resume = if record.body.is_some() { record.offset } else { last_stripe };
        }
        match state {
            State::Live { body, .. } => swept.payloads.extend(has_large_payload(body).then_some(record.offset)),
            State::Dead { .. } => {}
            State::Damaged => swept.damaged.push(record.offset..record.end),
        }
        bytes.extend_from_slice(record.bytes);
        bytes.resize((record.end - range.start) as usize, 0);
    }
    swept.next = range.start + bytes.len() as u64;
    swept.is_at_end = swept.next >= log.end();
    swept.covered = if swept.is_at_end { swept.next } else { swept.next - swept.next % STRIPE_BYTES };
    let parity = log.segments().parity().zip(durable);
    swept.parity_error = parity.and_then(|(parity, durable)| cover(parity, durable, &swept, range.start, &bytes).err());
    Ok(swept)
}

/// Renews the parity of each stripe that starts among `bytes`, which were read at `offset`.
fn cover(parity: &Parity, durable: Offset, swept: &Swept, offset: Offset, bytes: &[u8]) -> io::Result<()> {
    let (stripes, mut has_written) = (offset.div_ceil(STRIPE_BYTES)..swept.covered.div_ceil(STRIPE_BYTES), false);
    for stripe in stripes.clone() {
        let (start, end) = (stripe * STRIPE_BYTES, swept.covered.min((stripe + 1) * STRIPE_BYTES));
        let is_partly_lost = swept.damaged.iter().any(|lost| lost.start < end && start < lost.end);
        let bytes = &bytes[(start - offset) as usize..(end - offset) as usize];
        has_written |= parity.cover(stripe, bytes, is_partly_lost, end <= durable)?;
    }
    if has_written { parity.sync(stripes) } else { Ok(()) }
}

impl Store {
    /// A job for the durable records that start in `range`. If it `covers`, it renews the parity of each
    /// stripe that it reads from the start. Only one such job may be out at a time.
    pub fn sweep_job(&self, range: Range<Offset>, covers: bool) -> Option<(Job, Ticket<Result<Swept>>)> {
        let (log, folder) = (self.durable_log(), self.index.folder.clone());
        let durable = covers.then(|| self.noted_parity().unwrap_or(0));
        Some(Job::new("sweep the log", move || (sweep(&log, range, durable), drop(folder)).0))
    }

    /// Notes, in a commit, how far a sweep has left the log with durable parity.
    pub fn note_parity(&mut self, covered: Offset) -> Result<()> {
        self.put_meta(COVERED, &covered.to_le_bytes()).and_then(|()| self.commit())
    }

    /// What [`Store::note_parity`] was last told, unless the index is new.
    pub fn noted_parity(&self) -> Option<Offset> {
        Some(u64::from_le_bytes(self.meta(COVERED).ok()??.try_into().ok()?).min(self.log_end()))
    }

    /// How far the log had parity when the store was opened, and where a sweep that adds to that starts.
    pub fn parity_at_opening(&self) -> (Offset, Offset) {
        // A power cut can leave the last stripe of a sweep whole, and tear those before it.
        let covered = self.side.covered_at_opening.min(self.noted_parity().unwrap_or(Offset::MAX));
        (covered, (covered / STRIPE_BYTES).saturating_sub(1) * STRIPE_BYTES)
    }

    /// Counts the stripes that have had parity and lack it now, and has the next sweeps begin at the first.
    /// Call it once the log has been read through, which mends it.
    ///
    /// A store that `is_of_0_7_0` or earlier has no note of how far that was, so its last sound stripe has to tell.
    pub fn check_parity(&mut self, is_of_0_7_0: bool) -> Result<u64> {
        let unnoted = if is_of_0_7_0 { self.side.covered_at_opening } else { 0 };
        let (log, end) = (self.side.log.segments().clone(), self.noted_parity().unwrap_or(unnoted));
        let Some(parity) = log.parity() else { return Ok(0) };
        let (mut first, mut count) = (None, 0);
        let is_growing = end < self.log_end() && (is_of_0_7_0 || parity.may_have_grown_past(end)?);
        for stripe in 0..end.div_ceil(STRIPE_BYTES) {
            // The last stripe's parity is written again as it grows. A power cut may tear that, but not shorten the file.
            let may_be_torn = is_growing && stripe == end / STRIPE_BYTES;
            if !(if may_be_torn { parity.reaches(stripe) } else { parity.protects(&log, stripe, end) })? {
                (first, count) = (first.or(Some(stripe)), count + 1);
            }
        }
        first.map_or(Ok(()), |first| self.note_parity(first * STRIPE_BYTES).and_then(|()| self.sync()))?;
        Ok(count)
    }

    /// Whether the parity did not reach the log's end at opening.
    pub fn is_parity_short(&self) -> bool {
        self.side.covered_at_opening < self.log_end()
    }

    /// How many blocks of the log have been mended from parity since opening.
    pub fn mended_blocks(&self) -> u64 {
        self.side.log.segments().parity().map_or(0, |parity| parity.mended_blocks())
    }
}
