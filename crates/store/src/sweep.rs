//! Reading a node's log in order, in a job: that checks every record, mends what parity can, and renews the parity.

use std::{io, ops::Range};

use instep_disk::{Job, Ticket};

use crate::{
    DurableLog, Error, Offset, Result, Store,
    copy::has_large_payload,
    locked,
    log::{Framed, Holder, NodeFiles, Pack, Raw, STRIPE_BYTES},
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
    /// Where the files start in which it has found dead records. They are now due to be [packed](Store::pack_job).
    pub files_with_dead: Vec<Offset>,
    /// Whether it came to the end of what was durable.
    pub is_at_end: bool,
    /// Why it could not write the parity. All else is true all the same, except `covered`.
    pub parity_error: Option<io::Error>,
}

/// One job's read.
struct Sweep<'a> {
    log: &'a DurableLog,
    /// It renews the parity if it is told how far that is durable.
    durable: Option<Offset>,
    swept: Swept,
    /// Whether the present file has a dead record.
    has_dead: bool,
}

impl Sweep<'_> {
    fn files(&self) -> &NodeFiles {
        self.log.log.segments()
    }

    fn run(mut self, range: Range<Offset>) -> Result<Swept> {
        let log_end = self.log.log.end();
        self.swept = Swept { next: range.start, resume: range.start, covered: range.start, ..Swept::default() };
        while self.swept.next < range.end.min(log_end) {
            let (holder, file_end) = self.files().holder_at(self.swept.next);
            let part = self.swept.next..range.end.min(file_end);
            match &holder {
                Holder::Raw(raw) => self.sweep_raw(raw, part, file_end)?,
                Holder::Pack(pack) => self.sweep_pack(pack, part)?,
                Holder::Plain => self.read(part, |_| {})?,
            }
            if std::mem::take(&mut self.has_dead) {
                self.swept.files_with_dead.extend(holder.start());
            }
            if self.swept.next >= file_end {
                self.swept.resume = self.swept.next;
                self.swept.covered = self.swept.next;
            }
        }
        self.swept.is_at_end = self.swept.next >= log_end;
        Ok(self.swept)
    }

    /// Takes note of the records that start in `part`, and shows each to `each`.
    fn read(&mut self, part: Range<Offset>, mut each: impl FnMut(&Framed<'_>)) -> Result<()> {
        let (mut scan, swept) = (self.log.scan(&part), &mut self.swept);
        while swept.next < part.end
            && let Some(Scanned { frame, state }) = scan.next()?
        {
            match state {
                State::Live { body, .. } => swept.payloads.extend(has_large_payload(body).then_some(frame.offset)),
                State::Dead { under, .. } => self.has_dead |= under.is_some(),
                State::Damaged => swept.damaged.push(frame.offset..frame.end),
            }
            each(&frame);
            swept.next = frame.end;
        }
        Ok(())
    }

    fn sweep_pack(&mut self, pack: &Pack, part: Range<Offset>) -> Result<()> {
        match pack.scrub(part.clone(), self.durable.is_some()) {
            // The records tell of damage.
            Ok(_) | Err(Error::Damaged(_)) => {}
            Err(error) => self.swept.parity_error = Some(io::Error::other(error)),
        }
        if let Err(error) = pack.sync_mended() {
            self.swept.parity_error = Some(error);
        }
        // A sweep of the raw file may have been meant to go on inside a record.
        if let Ok(block) = pack.block(part.start) {
            self.swept.next = block.record_from(part.start);
        }
        self.read(self.swept.next..part.end, |_| {})?;
        self.swept.resume = self.swept.next;
        self.swept.covered = self.swept.next;
        Ok(())
    }

    fn sweep_raw(&mut self, raw: &Raw, part: Range<Offset>, file_end: Offset) -> Result<()> {
        let stripe_start = |offset: Offset| offset - (offset - raw.start) % STRIPE_BYTES;
        let end = file_end.min(self.log.log.end());
        // The last record mostly reaches a little beyond the part.
        let mut bytes = Vec::with_capacity((part.end.min(end) - part.start + STRIPE_BYTES / 16) as usize);
        let mut resume = part.start;
        self.read(part.clone(), |record| {
            let last_stripe = stripe_start(record.end - 1);
            if record.offset <= last_stripe {
                resume = if record.body.is_some() { record.offset } else { last_stripe };
            }
            bytes.extend_from_slice(record.bytes);
            bytes.resize((record.end - part.start) as usize, 0);
        })?;
        self.swept.resume = resume;
        let is_whole = self.swept.next >= end && !raw.is_packed_from(file_end)?;
        self.swept.covered = if is_whole { end } else { stripe_start(self.swept.next.min(end)) };
        // The log's own fsyncs have left a closed file, so they will not take along what has been mended in it.
        let synced = if file_end <= self.log.log.end() { raw.bytes.sync_overwritten() } else { Ok(()) };
        if let Err(error) = self.cover(raw, part.start, &bytes).and(synced) {
            self.swept.parity_error = Some(error);
        }
        Ok(())
    }

    /// Renews the parity of each stripe that starts among `bytes`, which were read at `offset`.
    fn cover(&self, raw: &Raw, offset: Offset, bytes: &[u8]) -> io::Result<()> {
        let (Some(durable), Swept { covered, damaged, .. }) = (self.durable, &self.swept) else { return Ok(()) };
        let stripes = (offset - raw.start).div_ceil(STRIPE_BYTES)..(covered - raw.start).div_ceil(STRIPE_BYTES);
        let mut has_written = false;
        for stripe in stripes.clone() {
            let start = raw.start + stripe * STRIPE_BYTES;
            let end = (start + STRIPE_BYTES).min(*covered);
            let is_partly_lost = damaged.iter().any(|lost| lost.start < end && start < lost.end);
            let bytes = &bytes[(start - offset) as usize..(end - offset) as usize];
            let note_growth = || self.files().note_growth(end);
            has_written |= raw.parity.cover(stripe, bytes, is_partly_lost, end <= durable, note_growth)?;
        }
        if has_written { raw.parity.sync(stripes) } else { Ok(()) }
    }
}

/// Where each stripe starts that lacks sound parity, of those of a raw file that begin before the log is `covered`.
fn stripes_without_parity(raw: &Raw, file_end: Offset, covered: Offset, is_growing: bool) -> io::Result<Vec<Offset>> {
    let len = covered.min(file_end).saturating_sub(raw.start);
    // No sweep renews the stripe in which a pack takes over.
    let stripes = if raw.is_packed_from(file_end)? { len / STRIPE_BYTES } else { len.div_ceil(STRIPE_BYTES) };
    let mut lost = Vec::new();
    for stripe in 0..stripes {
        // The last stripe's parity is written again as it grows. A power cut may tear that, but not shorten the file.
        let may_be_torn = is_growing && covered < file_end && stripe == len / STRIPE_BYTES;
        if !(if may_be_torn { raw.parity.reaches(stripe) } else { raw.parity.protects(&raw.bytes, stripe, len) })? {
            lost.push(raw.start + stripe * STRIPE_BYTES);
        }
    }
    Ok(lost)
}

impl Store {
    /// A job for the durable records that start in `range`. If it `covers`, it renews the parity of each
    /// stripe that it reads from the start. Only one such job, or one that [packs](Store::pack_job), may be out at a time.
    pub fn sweep_job(&self, range: Range<Offset>, covers: bool) -> Option<(Job, Ticket<Result<Swept>>)> {
        let (log, folder, census) = (self.log_to_keep(), self.index.folder.clone(), self.side.census.clone());
        let durable = covers.then(|| self.noted_parity().unwrap_or(0));
        Some(Job::new("sweep the log", move || {
            // It keeps the folder locked.
            let _folder = folder;
            let swept = Sweep { log: &log, durable, swept: Swept::default(), has_dead: false }.run(range)?;
            for start in &swept.files_with_dead {
                locked(&census).note_dead_record(*start);
            }
            Ok(swept)
        }))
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
        let from = match self.side.log.segments().holder_at(covered.saturating_sub(1)).0 {
            Holder::Raw(raw) => raw.start + ((covered - raw.start) / STRIPE_BYTES).saturating_sub(1) * STRIPE_BYTES,
            Holder::Pack(_) | Holder::Plain => covered,
        };
        (covered, from)
    }

    /// Counts the stripes that have had parity and lack it now, and has the next sweeps begin at the first.
    /// Call it once the log has been read through, which mends it.
    ///
    /// A store that `is_of_0_7_0` or earlier has no note of how far that was, so its last sound stripe has to tell.
    pub fn check_parity(&mut self, is_of_0_7_0: bool) -> Result<u64> {
        let unnoted = if is_of_0_7_0 { self.side.covered_at_opening } else { 0 };
        let (files, end) = (self.side.log.segments().clone(), self.noted_parity().unwrap_or(unnoted));
        let is_growing = end < self.log_end() && (is_of_0_7_0 || files.may_have_grown_past(end)?);
        let (mut first, mut count) = (None, 0);
        for (holder, range) in files.holders() {
            let lost = match holder {
                Holder::Raw(raw) => stripes_without_parity(&raw, range.end, end, is_growing)?,
                Holder::Pack(pack) => vec![range.start; pack.scrub(range, false)? as usize],
                Holder::Plain => Vec::new(),
            };
            first = first.or(lost.first().copied());
            count += lost.len() as u64;
        }
        first.map_or(Ok(()), |first| self.note_parity(first.min(end)).and_then(|()| self.sync()))?;
        Ok(count)
    }

    /// Whether the parity did not reach the log's end at opening.
    pub fn is_parity_short(&self) -> bool {
        self.side.covered_at_opening < self.log_end()
    }

    /// How many blocks of the log have been mended from parity since opening.
    pub fn mended_blocks(&self) -> u64 {
        self.side.log.segments().mended_blocks()
    }
}
