//! Rewriting the closed parts of a node's log as packs, in a job: write, verify, fsync, rename, and only then delete.

use std::{ops::Range, sync::Arc};

use instep_disk::{Job, Room, Ticket};
use instep_rules::{Listing, Reliance};

use crate::{
    DurableLog, Error, Offset, Result, Store, Ties,
    census::Census,
    folder::Folder,
    locked,
    log::{Contents, HEADER_BYTES, Holder, NodeFiles, Pack, PackName, PackWriter, STRIPE_BYTES, Unpacked},
    record::COPY,
    scan::{Scanned, State},
};

/// The label of the job.
pub const PACK_JOB: &str = "pack the log";
/// With this share of the disk, and a quarter more, a pack stays under 1% of it even if nothing shrinks.
const DISK_SHARE: u64 = 130;
/// A file shrinks by whole stripes, so a smaller piece might free nothing.
const LEAST_PIECE_BYTES: u64 = 2 * STRIPE_BYTES;

/// How a job has ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Packed {
    /// No file was due.
    Nothing,
    /// A pack now stands for this range.
    Range(Range<Offset>),
    /// These bytes could be neither read nor mended, and nothing has changed.
    Damaged(Range<Offset>),
}

/// One pack of a log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PackSummary {
    /// The offsets that it stands for.
    pub range: Range<Offset>,
    /// The length of its file.
    pub file_bytes: u64,
    /// What it holds.
    pub contents: Contents,
}

/// The most of the log that one pack takes, but for a quarter more.
pub(crate) fn piece_bytes(folder: &Folder, room: Room) -> u64 {
    (room.total_bytes / DISK_SHARE).min(room.free_bytes / 3).max(LEAST_PIECE_BYTES).min(folder.segment_bytes)
}

/// The pack after this one, if both together are small enough to become one.
fn small_neighbour(files: &NodeFiles, pack: &Pack, piece_bytes: u64) -> Option<Arc<Pack>> {
    let Holder::Pack(next) = files.holder_at(pack.name.range.end).0 else { return None };
    let live_bytes = pack.live_bytes()?.saturating_add(next.live_bytes()?);
    (next.name.extent == pack.name.extent && live_bytes <= piece_bytes / 2).then_some(next)
}

/// Where the last piece starts of the raw file that has the offsets in `range`. It lies between batches, and within one extent.
fn last_piece(log: &DurableLog, range: Range<Offset>, piece_bytes: u64) -> Result<Offset> {
    let start = range.start.max(log.log.segments().origin_changes_before(range.end));
    if range.end - start <= piece_bytes + piece_bytes / 4 {
        return Ok(start);
    }
    let mut len = piece_bytes;
    loop {
        let (from, mut last_batch) = (range.end.saturating_sub(len).max(start), None);
        // The search begins inside a record, which reads as damage.
        let mut records = log.log.view().near(range.end).records(from);
        while let Some(record) = records.next()?.filter(|record| record.offset < range.end) {
            if record.body.is_some_and(|body| !Ties::split(body[0]).1.to_previous) {
                if len == piece_bytes {
                    return Ok(record.offset);
                }
                last_batch = Some(record.offset);
            }
        }
        // A longer batch is a piece by itself, since a full disk's reserve has room for no more.
        if last_batch.is_some() || from == start {
            return Ok(last_batch.unwrap_or(start));
        }
        len *= 2;
    }
}

/// What a pack is to have of a range of the log.
enum Step<'a> {
    Live(Offset, &'a [u8]),
    Dead(Option<Listing>),
}

/// Passes on each record in `range`, with its ties mended. Stops at damage, and returns that.
fn read(
    log: &DurableLog,
    range: &Range<Offset>,
    mut each: impl FnMut(Step<'_>) -> Result<()>,
) -> Result<Option<Range<Offset>>> {
    let (mut scan, mut next, mut tied) = (log.scan(range), range.start, Vec::new());
    while next < range.end {
        let Some(Scanned { frame, state }) = scan.next()? else { return Ok(Some(next..range.end)) };
        match state {
            State::Live { body, ties } if body[0] != COPY && frame.end <= range.end => {
                tied.clear();
                tied.extend_from_slice(body);
                tied[0] = ties.replace_in(body[0]);
                each(Step::Live(frame.offset, &tied))?;
            }
            State::Dead { under, .. } => each(Step::Dead(under))?,
            State::Live { .. } | State::Damaged => return Ok(Some(frame.offset..frame.end)),
        }
        next = frame.end;
    }
    Ok(None)
}

/// Reads a `part` of the log again, and fails unless the pack has exactly its live records and sound parity.
fn verify(log: &DurableLog, pack: &Pack, part: &Range<Offset>) -> Result<Option<Range<Offset>>> {
    const MISMATCH: Error = Error::Invalid("a new pack does not read back as it was written");
    let range = &pack.name.range;
    let (mut next, mut record) = (range.start, Vec::new());
    let mut next_record = |record: &mut Vec<u8>| {
        while next < range.end {
            let offset = next;
            let unpacked;
            (unpacked, next) = pack.block(offset)?.unpack(offset, record)?;
            if unpacked != Unpacked::Gap {
                return Ok(Some(offset));
            }
        }
        Ok::<_, Error>(None)
    };
    let damage = read(log, part, |step| match step {
        Step::Live(offset, body) => {
            let is_same = next_record(&mut record)? == Some(offset) && record[HEADER_BYTES..] == *body;
            if is_same { Ok(()) } else { Err(MISMATCH) }
        }
        Step::Dead(_) => Ok(()),
    })?;
    let is_whole = damage.is_some() || next_record(&mut record)?.is_none() && pack.scrub(range.clone(), false)? == 0;
    if is_whole { Ok(damage) } else { Err(MISMATCH) }
}

/// Tells whether a segment is old enough to be packed. Those within the newest `recent_bytes` wait, up to half of the free space.
pub(crate) fn is_aged(log: &DurableLog, folder: &Folder, recent_bytes: u64) -> impl Fn(&Range<Offset>) -> bool + use<> {
    let (log_end, segment_bytes) = (log.log.end(), folder.segment_bytes);
    let recent_bytes = recent_bytes.min(folder.disk.room().free_bytes / 2);
    move |range| {
        // A long file is packed from its end, so its start decides.
        let aged = range.end.min(range.start + segment_bytes);
        range.end <= log_end && aged.saturating_add(recent_bytes) <= log_end
    }
}

/// Where the oldest file starts that is due for its age or its size, or is half packed.
fn first_due(log: &DurableLog, folder: &Folder, recent_bytes: u64) -> Option<Offset> {
    let (files, piece_bytes) = (log.log.segments(), piece_bytes(folder, folder.disk.room()));
    let is_aged = is_aged(log, folder, recent_bytes);
    let is_due = |(holder, range): &(Holder, Range<Offset>)| match holder {
        // Its last stripe still has records of the pack after it, and no erasure leads to those.
        Holder::Raw(raw) => {
            is_aged(range) || range.end <= log.log.end() && raw.is_packed_from(range.end).unwrap_or(false)
        }
        Holder::Pack(pack) => small_neighbour(files, pack, piece_bytes).is_some(),
        Holder::Plain => false,
    };
    files.holders().find(is_due).map(|(_, range)| range.start)
}

/// The deletions that cover a pack, if its footer shows that they cover all of it. It need not be read then.
fn covering_all(log: &DurableLog, pack: &Pack) -> Result<Option<Vec<Listing>>> {
    let (bytes_by_type, range) = (pack.contents()?.bytes_by_type, &pack.name.range);
    let typed_bytes = bytes_by_type.values().try_fold(0u64, |sum, bytes| sum.checked_add(*bytes));
    let covering = bytes_by_type.keys().map(|(space, ty)| log.omissions.of_type(*space, ty, range.end));
    Ok(covering.collect::<Option<_>>().filter(|_| typed_bytes == pack.live_bytes()))
}

/// Whether a pack of `range` leaves room for the log's own writes, which go on meanwhile.
fn fits(log: &DurableLog, range: &Range<Offset>, room: Room) -> Result<bool> {
    if room.free_bytes >= 2 * (range.end - range.start) {
        return Ok(true);
    }
    let mut live_bytes = 0;
    read(log, range, |step| {
        if let Step::Live(_, body) = step {
            live_bytes += (HEADER_BYTES + body.len()) as u64;
        }
        Ok(())
    })?;
    Ok(room.free_bytes >= 2 * live_bytes)
}

/// Packs the closed file that has `offset`, or the end of it if it is long. A pack is written again, with a small neighbour.
fn pack(log: &DurableLog, folder: &Folder, census: &mut Census, offset: Offset) -> Result<Packed> {
    let (files, room) = (log.log.segments(), folder.disk.room());
    let piece_bytes = piece_bytes(folder, room);
    let (range, replaced) = match files.holder_at(offset) {
        (Holder::Raw(raw), end) if end <= log.log.end() => {
            (last_piece(log, raw.start..end, piece_bytes)?..end, Vec::new())
        }
        (Holder::Pack(pack), end) => {
            let next = small_neighbour(files, &pack, piece_bytes);
            let range = pack.name.range.start..next.as_ref().map_or(end, |next| next.name.range.end);
            (range, Vec::from_iter([pack].into_iter().chain(next)))
        }
        (Holder::Plain, end) => return Ok(Packed::Damaged(offset..end)),
        (Holder::Raw(_), _) => return Err(Error::Invalid("only a closed and durable segment can be packed")),
    };
    if replaced.is_empty() && !fits(log, &range, room)? {
        return Err(Error::Full);
    }
    let generation = replaced.iter().map(|pack| pack.name.generation + 1).max().unwrap_or(0);
    let extent = files.extent_from(range.start).filter(|extent| extent.start <= range.start);
    let name = PackName { range: range.clone(), generation, reliance: Reliance::default(), extent };
    let mut writer = PackWriter::new(files.shelf.clone(), name, folder.pack_block_bytes)?;
    let mut unread = range.clone();
    for earlier in &replaced {
        let Ok(Some(deletions)) = covering_all(log, earlier) else { break };
        for deletion in deletions {
            writer.rely_on(deletion);
        }
        unread.start = earlier.name.range.end;
    }
    let damage = read(log, &unread, |step| match step {
        Step::Live(offset, body) => writer.push(offset, body),
        Step::Dead(under) => {
            under.inspect(|deletion| writer.rely_on(*deletion));
            Ok(())
        }
    })?;
    if let Some(damage) = damage {
        return Ok(Packed::Damaged(damage));
    }
    for earlier in &replaced {
        writer.rely_as(earlier)?;
    }
    let written = writer.finish()?;
    if let Some(damage) = verify(log, &written.pack, &unread)? {
        return Ok(Packed::Damaged(damage));
    }
    let pack = written.keep()?;
    census.note_packed(log, &pack);
    files.replace_with(pack)?;
    Ok(Packed::Range(range))
}

impl Store {
    /// A job that makes one pack, if any closed file is due: one in which the [census](Store::census_job) or a sweep has
    /// found dead records, one that is not within the newest `recent_bytes` of the log or is half packed, or two small packs.
    ///
    /// Only one job that packs or [sweeps](Store::sweep_job) may be out at a time. Reads and appends go on.
    pub fn pack_job(&self, recent_bytes: u64) -> (Job, Ticket<Result<Packed>>) {
        let (log, folder, census) = (self.log_to_keep(), self.index.folder.clone(), self.side.census.clone());
        Job::new(PACK_JOB, move || {
            let census = &mut *locked(&census);
            let due = census.deadest(&log).or_else(|| first_due(&log, &folder, recent_bytes));
            let Some(offset) = due.filter(|_| !folder.is_marked_earlier) else { return Ok(Packed::Nothing) };
            let outcome = pack(&log, &folder, census, offset);
            if !matches!(outcome, Ok(Packed::Range(_))) {
                census.put_off(offset);
            }
            outcome
        })
    }

    /// The same for the closed file that has `offset`, due or not.
    pub fn repack_job(&self, offset: Offset) -> (Job, Ticket<Result<Packed>>) {
        let (log, folder, census) = (self.log_to_keep(), self.index.folder.clone(), self.side.census.clone());
        Job::new(PACK_JOB, move || pack(&log, &folder, &mut locked(&census), offset))
    }

    /// The most that a pack takes on a disk of this size, unless it has a longer batch.
    pub fn longest_pack_bytes(&self, room: Room) -> u64 {
        piece_bytes(&self.index.folder, Room { free_bytes: u64::MAX, ..room }) * 4 / 3
    }

    /// Where the log's closed files end.
    pub fn closed_log_end(&self) -> Offset {
        self.side.log.segments().last_start()
    }

    /// The log's packs, in order. It reads the footer of each.
    pub fn packs(&self) -> impl Iterator<Item = Result<PackSummary>> {
        self.side.log.segments().packs().map(|pack| {
            Ok(PackSummary {
                range: pack.name.range.clone(),
                file_bytes: pack.file_bytes()?,
                contents: pack.contents()?,
            })
        })
    }
}

#[test]
fn a_pack_that_differs_from_the_log_in_any_way_fails_its_check() {
    let mut store = Store::open(instep_disk::SimDisk::new(0).shared(), crate::Config::node(0)).unwrap();
    let [second, end] = [b"one", b"two"].map(|note| store.log_note(note).unwrap());
    store.log_sync_job().unwrap().run();
    let log = store.durable_log();
    let passes = |records: &[(Offset, &[u8])]| {
        let name = PackName { range: 0..end, generation: 0, reliance: Reliance::default(), extent: None };
        let mut writer = PackWriter::new(log.log.segments().shelf.clone(), name, 1).unwrap();
        for (offset, body) in records {
            writer.push(*offset, body).unwrap();
        }
        verify(&log, &writer.finish().unwrap().pack, &(0..end)).is_ok_and(|damage| damage.is_none())
    };
    assert!(passes(&[(0, b"\0one"), (second, b"\0two")]));
    assert!(!passes(&[(0, b"\0one"), (second, b"\0twp")]));
    assert!(!passes(&[(0, b"\0one")]) && !passes(&[(second, b"\0two")]));
}
