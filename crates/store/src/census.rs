//! Counting what the files of a node's log hold, in jobs. That gives the room that each type takes, and the files that
//! deletions have made worth writing again.
//!
//! A pack's footer has its counts, and is read again after each deletion of whole types. A segment is read once, as it grows.
//! No count shows a purge, so each file is due that the [leads](crate::erased) of erased trees point to.
//!
//! Nothing here is stored: the scrub finds the dead records that a restart has made it forget. And nothing here decides what
//! is dead: a job that packs asks again about all that it omits.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use instep_disk::{Job, Ticket};
use instep_model::{SpaceId, TypeName};

use crate::{
    DurableLog, Error, Offset, Result, Store, Ties, locked,
    log::{Contents, Holder, Pack},
    packing::is_aged,
    scan::Scanned,
};

/// A file is written again once this part of it is dead. That writes at most four bytes for each one that it frees.
const DEAD_PERCENT: u64 = 20;
/// How many footers one job reads, and how much of the segments.
const JOB_FOOTERS: usize = 512;
const JOB_BYTES: u64 = 64 << 20;

/// About how much of a node's disk the live records and large payloads of each type take.
pub type Usage = BTreeMap<SpaceId, BTreeMap<TypeName, u64>>;

/// Spaces that have moved away, each with the offset of its departure.
pub type Departed = BTreeMap<SpaceId, Offset>;

/// What a census has found.
#[derive(Debug)]
pub struct Counted {
    /// It may leave out segments that have grown old since the last census, and have yet to be packed.
    pub usage: Usage,
    /// Those of the departed spaces whose large payloads no file names any more.
    pub freed: Departed,
    /// Whether [`Store::pack_job`] has dead records to remove that the last census did not know of.
    pub has_new_due_files: bool,
    /// Whether some are in the last segment, which has to be [closed](Store::close_segment) first.
    pub is_last_segment_due: bool,
    /// Whether any file has dead records to remove.
    pub has_due_files: bool,
    /// Whether the search for erased records takes a further census. Packs can be made in between.
    pub is_searching: bool,
    /// The length of the longest batch in the segments that it has read.
    pub longest_batch_bytes: u64,
}

/// Only jobs lock it, and only one of those is out at a time.
#[derive(Debug, Default)]
pub(crate) struct Census {
    /// The last pass over the packs that has ended, and the one under way.
    packs: Option<Pass>,
    pass: Option<Pass>,
    /// By where each starts.
    segments: BTreeMap<Offset, Segment>,
    due: Due,
    has_ended_once: bool,
}

/// The files that are to be written again.
#[derive(Debug, Default)]
struct Due {
    /// Where each starts, with the percentage of it that is dead.
    files: BTreeMap<Offset, u64>,
    has_grown: bool,
}

impl Due {
    fn insert(&mut self, start: Offset, percent: u64) {
        if self.files.get(&start) < Some(&percent) {
            self.files.insert(start, percent);
            self.has_grown = true;
        }
    }
}

/// What calls for a new pass when it changes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
struct Occasion {
    deletions_mark: Option<u64>,
    spared: Arc<BTreeSet<SpaceId>>,
    departed: Departed,
    /// A copy may bring packs.
    extents_end: Offset,
}

#[derive(Debug, Default)]
struct Pass {
    occasion: Occasion,
    next: Offset,
    usage: Usage,
    /// Where each pack starts that names a large payload of a departed space, with that space.
    naming: Vec<(Offset, SpaceId)>,
}

#[derive(Debug)]
struct Segment {
    counted: Range<Offset>,
    contents: Contents,
    /// Where the last batch starts, and the length of the longest.
    batch_start: Offset,
    longest_batch_bytes: u64,
}

impl Segment {
    fn at(start: Offset) -> Self {
        Self { counted: start..start, contents: Contents::default(), batch_start: start, longest_batch_bytes: 0 }
    }

    /// Reads on as far as `end`.
    fn count(&mut self, log: &DurableLog, end: Offset) -> Result<()> {
        let mut scan = log.scan(&(self.counted.end..end));
        while self.counted.end < end
            && let Some(Scanned { frame, .. }) = scan.next()?
        {
            if let Some(body) = frame.body {
                self.contents.count(body).ok();
            }
            if !frame.body.is_some_and(|body| Ties::split(body[0]).1.to_previous) {
                self.batch_start = frame.offset;
            }
            if frame.body.is_some() {
                self.longest_batch_bytes = self.longest_batch_bytes.max(frame.end.saturating_sub(self.batch_start));
            }
            self.counted.end = frame.end;
        }
        Ok(())
    }

    /// Takes off its end, if that is what `pack` has. Counting the rest anew would read a long file once for each piece.
    fn shorten(&mut self, pack: &Pack) {
        let range = &pack.name.range;
        if self.counted.start < range.start
            && self.counted.end == range.end
            && let Ok(packed) = pack.contents()
        {
            subtract(&mut self.contents.bytes_by_type, &packed.bytes_by_type);
            subtract(&mut self.contents.payload_bytes_by_type, &packed.payload_bytes_by_type);
            self.counted.end = range.start;
        }
    }
}

fn subtract<K: Ord>(whole: &mut BTreeMap<K, u64>, part: &BTreeMap<K, u64>) {
    for (key, bytes) in whole {
        *bytes = bytes.saturating_sub(part.get(key).copied().unwrap_or(0));
    }
}

/// Whether new packs omit all of a space that lies before `offset`. Only a departure covers its members.
fn omits_space(log: &DurableLog, space: SpaceId, offset: Offset) -> bool {
    log.omissions.of_type(space, &TypeName::members(), offset).is_some()
}

/// Those of the `departed` spaces of which a file names large payloads.
fn named_in(contents: &Contents, departed: &Departed) -> BTreeSet<SpaceId> {
    let named = contents.payload_bytes_by_type.iter().filter(|(_, bytes)| **bytes > 0);
    named.map(|((space, _), _)| *space).filter(|space| departed.contains_key(space)).collect()
}

fn sum(contents: &Contents) -> u64 {
    contents.bytes_by_type.values().fold(0, |sum, bytes| sum.saturating_add(*bytes))
}

fn scaled(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part) / u128::from(whole.max(1))) as u64
}

/// Adds the live types of a file that ends at `end` to `usage`. Returns the percentage of the file that is dead.
fn tally(log: &DurableLog, usage: &mut Usage, contents: &Contents, file_bytes: u64, end: Offset) -> u64 {
    let (all_bytes, mut dead_bytes) = (sum(contents), 0u64);
    for (key @ (space, ty), bytes) in &contents.bytes_by_type {
        if log.omissions.of_type(*space, ty, end).is_some() {
            dead_bytes = dead_bytes.saturating_add(*bytes);
            continue;
        }
        let payload_bytes = contents.payload_bytes_by_type.get(key).copied().unwrap_or(0);
        let used = usage.entry(*space).or_default().entry(ty.plain()).or_default();
        *used = used.saturating_add(scaled(file_bytes, *bytes, all_bytes)).saturating_add(payload_bytes);
    }
    scaled(100, dead_bytes, all_bytes)
}

impl Pass {
    /// Returns the percentage of the pack that is dead.
    fn count(&mut self, log: &DurableLog, pack: &Pack) -> Result<u64> {
        let (contents, range) = (pack.contents()?, &pack.name.range);
        self.naming.extend(named_in(&contents, &self.occasion.departed).into_iter().map(|space| (range.start, space)));
        Ok(tally(log, &mut self.usage, &contents, pack.file_bytes()?, range.end))
    }
}

impl Census {
    /// Where the closed file starts that has most to gain.
    pub fn deadest(&self, log: &DurableLog) -> Option<Offset> {
        let is_closed = |start: Offset| log.log.segments().holder_at(start).1 <= log.log.end();
        let closed = self.due.files.iter().rev().filter(|(start, _)| is_closed(**start));
        closed.max_by_key(|(_, percent)| **percent).map(|(start, _)| *start)
    }

    /// Has the file at `start` written again, however little of it is dead.
    pub fn note_dead_record(&mut self, start: Offset) {
        self.due.insert(start, 1);
    }

    /// Lets the other files go first, since this one could not be packed.
    pub fn put_off(&mut self, start: Offset) {
        self.due.files.entry(start).and_modify(|percent| *percent /= 2);
    }

    /// Takes in a new pack.
    pub fn note_packed(&mut self, log: &DurableLog, pack: &Pack) {
        let range = &pack.name.range;
        self.due.files.retain(|start, _| !range.contains(start));
        for segment in self.segments.values_mut() {
            segment.shorten(pack);
        }
        self.segments.retain(|_, segment| segment.counted.end <= range.start || range.end <= segment.counted.start);
        if let Some(packs) = &mut self.packs {
            packs.naming.retain(|(start, _)| !range.contains(start));
        }
        // This one has kept what the last pass took for dead.
        self.packs.take_if(|it| it.occasion.departed.iter().any(|(space, offset)| !omits_space(log, *space, *offset)));
        // A later generation has the live records of packs that are counted already.
        if let Some(packs) = self.packs.as_mut().filter(|_| pack.name.generation == 0)
            && packs.count(log, pack).is_err()
        {
            self.packs = None;
        }
    }

    /// Reads more footers, if there is a new occasion. Returns whether all have been read.
    fn count_packs(&mut self, log: &DurableLog, occasion: Occasion) -> Result<bool> {
        let mut footers = 0;
        // A pass goes on to its end, or a stream of deletions would keep it from the later packs.
        while self.packs.as_ref().is_none_or(|packs| packs.occasion != occasion) && footers < JOB_FOOTERS {
            let pass = self.pass.get_or_insert_with(|| Pass { occasion: occasion.clone(), ..Pass::default() });
            let (holder, end) = log.log.segments().holder_at(pass.next);
            if let Holder::Pack(pack) = holder {
                footers += 1;
                match pass.count(log, &pack) {
                    Ok(percent @ DEAD_PERCENT..) => self.due.insert(pack.name.range.start, percent),
                    // The scrub tells of damage.
                    Ok(_) | Err(Error::Damaged(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            pass.next = end;
            if end == Offset::MAX {
                self.packs = self.pass.take();
            }
        }
        Ok(self.packs.as_ref().is_some_and(|packs| packs.occasion == occasion))
    }

    /// Reads more of the segments. Returns whether all has been read. Only the first census reads those that are about to be
    /// packed anyway, which after an upgrade are nearly the whole log.
    fn count_segments(&mut self, log: &DurableLog, is_aged: impl Fn(&Range<Offset>) -> bool) -> Result<bool> {
        let mut budget = JOB_BYTES;
        for (holder, range) in log.log.segments().holders() {
            if !matches!(holder, Holder::Raw(_)) || self.has_ended_once && is_aged(&range) {
                continue;
            }
            let segment = self.segments.entry(range.start).or_insert_with(|| Segment::at(range.start));
            let start = segment.counted.end;
            segment.count(log, range.end.min(log.log.end()).min(start + budget))?;
            budget = budget.saturating_sub(segment.counted.end - start);
            if budget == 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn sum_up(&mut self, log: &DurableLog, is_searching: bool) -> Counted {
        let mut usage = self.packs.as_ref().map(|packs| packs.usage.clone()).unwrap_or_default();
        let (mut freed, mut naming) =
            self.packs.as_ref().map(|it| (it.occasion.departed.clone(), it.naming.clone())).unwrap_or_default();
        for (start, Segment { counted, contents, .. }) in &self.segments {
            naming.extend(named_in(contents, &freed).into_iter().map(|space| (*start, space)));
            if let percent @ DEAD_PERCENT.. = tally(log, &mut usage, contents, sum(contents), counted.end) {
                self.due.insert(*start, percent);
            }
        }
        self.has_ended_once = true;
        for (holder, range) in log.log.segments().holders() {
            let counted_to = self.segments.get(&range.start).map_or(range.start, |segment| segment.counted.end);
            if matches!(holder, Holder::Raw(_)) && counted_to < range.end {
                freed.retain(|_, offset| *offset <= counted_to);
            }
        }
        // The payloads wait for these files. Erasures go first.
        for (start, space) in naming {
            freed.remove(&space);
            self.due.insert(start, 0);
        }
        if log.log.segments().has_unaligned_extent() {
            self.due.insert(0, 0);
        }
        let is_last_segment_due = self.due.files.contains_key(&log.log.segments().last_start());
        let has_new_due_files = std::mem::take(&mut self.due.has_grown);
        Counted {
            usage,
            freed,
            has_new_due_files,
            is_last_segment_due,
            has_due_files: !self.due.files.is_empty(),
            is_searching,
            longest_batch_bytes: self.segments.values().map(|it| it.longest_batch_bytes).max().unwrap_or(0),
        }
    }
}

impl Store {
    /// Those of the `spaces` of which the files before `end` may have records that no signed deletion covers.
    /// It reads each pack's footer and each segment, until it has found them all.
    pub fn spaces_with_records(&self, spaces: &BTreeSet<SpaceId>, end: Offset) -> Result<BTreeSet<SpaceId>> {
        let mut log = self.durable_log();
        log.omissions.spared = Arc::new(spaces.clone());
        let mut found = BTreeSet::new();
        for (holder, range) in log.log.segments().holders() {
            if range.start >= end || found == *spaces {
                break;
            }
            let contents = match holder {
                Holder::Pack(pack) => pack.contents()?,
                Holder::Raw(_) | Holder::Plain => {
                    let mut segment = Segment::at(range.start);
                    segment.count(&log, range.end.min(end))?;
                    segment.contents
                }
            };
            for (space, ty) in contents.bytes_by_type.keys().filter(|(space, _)| spaces.contains(space)) {
                if log.omissions.of_type(*space, ty, range.end.min(end)).is_none() {
                    found.insert(*space);
                }
            }
        }
        Ok(found)
    }

    /// A job that brings the census up to date, or gives `None` if that takes a further one. Only one such job, or one that
    /// [packs](Store::pack_job) with the same `recent_bytes`, may be out at a time.
    ///
    /// Each file is due that names a large payload of a `departed` space.
    pub fn census_job(&self, recent_bytes: u64, mut departed: Departed) -> (Job, Ticket<Result<Option<Counted>>>) {
        let (log, folder, census) = (self.log_to_keep(), self.index.folder.clone(), self.side.census.clone());
        self.begin_search_for_erased();
        let erased = self.side.erased.clone();
        departed.retain(|space, offset| omits_space(&log, *space, *offset));
        let occasion = Occasion {
            departed,
            deletions_mark: self.type_deletions_mark(),
            spared: self.spared_spaces(),
            extents_end: log.log.segments().extents_end(),
        };
        Job::new("count the log", move || {
            let mut census = locked(&census);
            erased.search(&log, |file| census.note_dead_record(file));
            let is_done = erased.walk(&log, |file| census.note_dead_record(file))
                && census.count_packs(&log, occasion)?
                && census.count_segments(&log, is_aged(&log, &folder, recent_bytes))?;
            Ok(is_done.then(|| census.sum_up(&log, erased.has_search())))
        })
    }
}
