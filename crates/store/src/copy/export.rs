//! Reading spaces for a copy, while they go on changing.
//!
//! No snapshot is held. Each slice of the index is read as it is at the time, and every change since the start is sent
//! as well. So the two together are exact whenever a space's changes have just been sent.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::{Prefix, SpaceId, TreeId, TypeName, codec::put_varint};

use super::{
    CHANGED, DELETED, Item, Mark, SHOWN, SUMMARY,
    reading::{Pieces, Reading},
};
use crate::{Entry, Error, Logged, Offset, Result, Store, record::put_type};

/// How many jobs read at a time.
const JOBS: usize = 4;
/// What one job reads: so many trees, of so many types; or about so many single records.
const JOB_TREES: u64 = 32 << 10;
const JOB_TYPES: usize = 64;
const JOB_RECORDS: usize = 8192;
/// Reading one record by itself costs as much as reading this much of the log in order.
const SEEK_BYTES: u64 = 8 << 10;
/// The most records that are read one by one.
const MOST_SEEKS: u64 = 1 << 22;
/// The spaces' ends are fixed once no more than this much of the log is left to read.
const LAST_BYTES: u64 = 4 << 20;
/// How many summaries one call sends, unless a single space has more, and how much of the index may be waiting by then.
const STEP_TYPES: usize = 256;
const ROUND_BYTES: u64 = 8 << 20;
/// How many large payloads may wait before no further records are read.
const WAITING_PAYLOADS: usize = 1024;

/// Some spaces on their way to another node. Call [`Export::note`] for each change that enters the index.
#[derive(Debug)]
pub struct Export {
    reader: Arc<Reading>,
    spaces: BTreeSet<SpaceId>,
    stage: Stage,
    /// The parts of the index that no job has been given, each with about its number of trees.
    slices: VecDeque<(SpaceId, TypeName, (Prefix, Prefix), u64)>,
    /// `None` once the records have turned out too many to be read one by one.
    listing: Option<Listing>,
    /// The listed records that no job has been given. All from `scanned` on are found by reading the log through.
    listed: VecDeque<Offset>,
    scanned: Offset,
    /// The types whose summaries are to be sent, each with its entries that have changed.
    changed: BTreeMap<SpaceId, BTreeMap<TypeName, BTreeMap<TreeId, Item>>>,
    /// The types that the importer has been told of.
    types: BTreeMap<SpaceId, BTreeSet<TypeName>>,
    /// Whether a deletion may have entered the index since the start.
    has_new_deletions: bool,
    /// The spaces that the current round has yet to send.
    round: BTreeSet<SpaceId>,
    /// The spaces whose last round has been sent, each with the offset that it had reached.
    cuts: BTreeMap<SpaceId, Offset>,
    /// Each with whether it reads records from before the export began.
    jobs: VecDeque<(Ticket<Result<Pieces>>, bool)>,
    index: Queue,
    content: Queue,
    payloads: VecDeque<Entry>,
}

/// From `Listing` on, rounds keep the index current.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Index,
    /// The histories of small spaces are walked, to find their records.
    Listing,
    Sorting,
    /// Records are read up to where the spaces have got.
    Content,
    /// A last round fixes where each space ends, and then the rest of the records is read.
    Ending,
}

#[derive(Debug, Default)]
struct Listing {
    most_changes: u64,
    changes: u64,
    /// The last records of the histories that no job has been given, and about how many records each of those has.
    lasts: Vec<Offset>,
    mean_length: usize,
    found: Vec<Offset>,
}

/// Pieces that wait to be sent.
#[derive(Debug, Default)]
struct Queue {
    pieces: VecDeque<Bytes>,
    bytes: u64,
}

impl Queue {
    fn extend(&mut self, pieces: impl Iterator<Item = Bytes>) {
        self.pieces.extend(pieces.inspect(|piece| self.bytes += piece.len() as u64));
    }

    fn pop(&mut self) -> Option<Bytes> {
        self.pieces.pop_front().inspect(|piece| self.bytes -= piece.len() as u64)
    }
}

/// How far ahead of its link an export may read.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// How much of the log one job reads. No further job begins while as many pieces wait as all of them would make.
    pub job_bytes: u64,
    /// If not, only the index is read, and kept current.
    pub reads_records: bool,
}

impl Store {
    /// Begins to read spaces, each given with the offset up to which its records are dead. The index has all
    /// their records before `visible`. Each piece begins with `mark`, and each copied record gets `tag`.
    pub fn export(&self, floors: BTreeMap<SpaceId, Offset>, visible: Offset, mark: Mark, tag: u64) -> Export {
        let long_history = self.index.folder.long_history();
        let reader = Reading { mark, tag, floors: floors.clone(), began: visible, long_history, heads_since: None };
        let listing = Listing { most_changes: MOST_SEEKS.min(visible / SEEK_BYTES), ..Listing::default() };
        let omissions = self.omissions();
        let has_deletions = floors.keys().any(|space| omissions.may_cover(*space));
        let mut export = Export::new(reader, (!has_deletions).then_some(listing));
        for space in floors.into_keys() {
            export.add(self, space);
        }
        export
    }

    /// Begins to read heads alone, for a node that has this log as far as `since`. Name the spaces with
    /// [`Export::add_heads_of`], and never let it read records.
    pub fn export_heads(&self, since: Offset, mark: Mark) -> Export {
        let (floors, long_history) = (BTreeMap::new(), self.index.folder.long_history());
        Export::new(Reading { mark, tag: 0, floors, began: 0, long_history, heads_since: Some(since) }, None)
    }
}

impl Export {
    fn new(reader: Reading, listing: Option<Listing>) -> Self {
        let (spaces, slices, listed, changed, round, cuts, jobs, index, content, payloads) = Default::default();
        Self {
            reader: Arc::new(reader),
            spaces,
            stage: Stage::Index,
            slices,
            listing,
            listed,
            scanned: 0,
            changed,
            types: BTreeMap::new(),
            has_new_deletions: false,
            round,
            cuts,
            jobs,
            index,
            content,
            payloads,
        }
    }

    fn add(&mut self, store: &Store, space: SpaceId) {
        self.spaces.insert(space);
        self.changed.insert(space, store.types(space).map(|(ty, _)| (ty.clone(), BTreeMap::new())).collect());
        let since = self.reader.heads_since;
        for (ty, summary) in store.types(space).filter(|(_, it)| since.is_none_or(|since| it.changed > since)) {
            let count = summary.trees.div_ceil(JOB_TREES).max(1);
            let bound = |slice: u64| (u128::from(slice) << 64) / u128::from(count);
            let range = |slice| (Prefix(bound(slice) as u64), Prefix((bound(slice + 1) - 1) as u64));
            self.slices.extend((0..count).map(|slice| (space, ty.clone(), range(slice), summary.trees / count)));
        }
    }

    /// Adds a space to an export of heads. No round begins until its index has been read.
    pub fn add_heads_of(&mut self, store: &Store, space: SpaceId) {
        assert!(self.reader.heads_since.is_some(), "the records of a later space would be missed");
        if !self.spaces.contains(&space) {
            self.add(store, space);
            self.stage = Stage::Index;
        }
    }

    /// The spaces that it reads.
    pub fn spaces(&self) -> &BTreeSet<SpaceId> {
        &self.spaces
    }

    /// Takes note of a change that enters the index. If its commit then fails, give the export up.
    pub fn note(&mut self, logged: &Logged) {
        let Some(last) = logged.tip.last.filter(|_| self.is_following(logged.space)) else { return };
        self.has_new_deletions |= logged.is_extension;
        let entries = self.changed.entry(logged.space).or_default().entry(logged.ty.clone()).or_default();
        let root = logged.root.as_ref().map(|root| (root.author, root.nonce));
        let item = Item { id: logged.tree, heads: logged.tip.heads.clone(), last, root };
        let item = item.after(entries.remove(&logged.tree));
        entries.insert(logged.tree, item);
    }

    fn is_following(&self, space: SpaceId) -> bool {
        self.spaces.contains(&space) && !self.cuts.contains_key(&space)
    }

    /// Has the entries that have changed sent, unless the last are still waiting.
    pub fn begin_round(&mut self) {
        if !matches!(self.stage, Stage::Index | Stage::Ending) && self.round.is_empty() && self.index.bytes == 0 {
            self.round = self.changed.keys().copied().collect();
        }
    }

    /// Collects what jobs have read, and gives the next ones. The index has each space's records as far as `visible` says,
    /// and no others. Returns whether there is more to do at once.
    pub fn advance(
        &mut self,
        store: &Store,
        visible: impl Fn(SpaceId) -> Offset,
        pace: Pace,
        jobs: &mut Vec<Job>,
    ) -> Result<bool> {
        while let Some(outcome) = self.jobs.front().and_then(|(job, _)| job.take()) {
            self.jobs.pop_front();
            self.collect(outcome)?;
        }
        if let Some(&first) = self.listed.front().filter(|_| self.has_new_deletions) {
            // Only a scan omits dead records, and mends their batches.
            self.scanned = first;
            self.listed.clear();
        }
        let reached = self.spaces.iter().copied().map(&visible).fold(store.log_synced(), Offset::min);
        while let Some(next) = self.next_stage(reached, pace) {
            self.enter(next, jobs);
        }
        self.send_round(store, visible)?;
        while self.jobs.len() < JOBS
            && self.index.bytes + self.content.bytes < JOBS as u64 * pace.job_bytes
            && self.payloads.len() < WAITING_PAYLOADS
            && let is_early = (!self.listed.is_empty() || self.scanned < self.reader.began)
            && let Some((job, ticket)) = self.next_job(store, reached, pace)
        {
            self.jobs.push_back((ticket, is_early));
            jobs.push(job);
        }
        Ok(!self.round.is_empty() && self.index.bytes < ROUND_BYTES)
    }

    fn collect(&mut self, outcome: Result<Pieces>) -> Result<()> {
        let mut pieces = match outcome {
            // Reading the log through passes over damage, and leaves it to the taker to miss what was there.
            Err(Error::Damaged(_)) if self.stage == Stage::Listing => {
                self.listing = None;
                return Ok(());
            }
            outcome => outcome?,
        };
        let offsets = std::mem::take(&mut pieces.offsets);
        match (self.stage, &mut self.listing) {
            (Stage::Index, Some(listing)) => {
                listing.changes = listing.changes.saturating_add(pieces.changes);
                listing.lasts.extend(offsets);
                listing.mean_length = listing.changes as usize / listing.lasts.len().max(1);
                self.listing.take_if(|listing| listing.changes > listing.most_changes);
            }
            (Stage::Listing, Some(listing)) => listing.found.extend(offsets),
            (Stage::Sorting, _) => {
                self.listed = offsets.into();
                self.scanned = self.reader.began;
            }
            _ => {}
        }
        self.payloads.extend(pieces.payloads.drain(..));
        if self.stage == Stage::Index { &mut self.index } else { &mut self.content }.extend(pieces.finish());
        Ok(())
    }

    fn next_stage(&self, reached: Offset, pace: Pace) -> Option<Stage> {
        match self.stage {
            Stage::Content => {
                // From the last round until the install, the taker's digest stands still. So little may be left by then.
                let has_read = self.listed.is_empty()
                    && self.scanned >= self.reader.began.max(reached.saturating_sub(LAST_BYTES))
                    && self.jobs.iter().all(|(_, is_early)| !is_early);
                let has_sent = self.payloads.is_empty() && self.content.bytes <= LAST_BYTES;
                (pace.reads_records && has_read && has_sent).then_some(Stage::Ending)
            }
            _ if !self.jobs.is_empty() => None,
            Stage::Index => self.slices.is_empty().then_some(Stage::Listing),
            Stage::Listing => self.listing.as_ref().is_none_or(|it| it.lasts.is_empty()).then_some(Stage::Sorting),
            Stage::Sorting => Some(Stage::Content),
            Stage::Ending => None,
        }
    }

    fn enter(&mut self, stage: Stage, jobs: &mut Vec<Job>) {
        self.stage = stage;
        match stage {
            Stage::Listing => self.round = self.changed.keys().copied().collect(),
            Stage::Sorting => {
                let Some(listing) = self.listing.take() else { return };
                let mut pieces = Pieces::new(self.reader.mark);
                pieces.offsets = listing.found;
                let (job, ticket) = Job::new("list records", move || {
                    pieces.offsets.sort_unstable();
                    Ok(pieces)
                });
                self.jobs.push_back((ticket, true));
                jobs.push(job);
            }
            Stage::Ending => self.round = self.spaces.clone(),
            Stage::Index | Stage::Content => {}
        }
    }

    fn send_round(&mut self, store: &Store, visible: impl Fn(SpaceId) -> Offset) -> Result<()> {
        let (mut pieces, mut sent) = (Pieces::new(self.reader.mark), 0);
        while sent < STEP_TYPES
            && self.index.bytes < ROUND_BYTES
            && let Some(space) = self.round.pop_first()
        {
            let (mut changed, types) =
                (self.changed.remove(&space).unwrap_or_default(), self.types.entry(space).or_default());
            types.extend(changed.keys().cloned());
            for ty in types.extract_if(.., |ty| store.is_type_dead(space, ty)) {
                changed.remove(&ty);
                let out = pieces.out(&[]);
                out.push(DELETED);
                put_type(out, space, &ty);
            }
            for (ty, entries) in changed {
                pieces.put_entries(CHANGED, (space, &ty), entries.into_values().map(Ok))?;
                let out = pieces.out(&[]);
                out.push(SUMMARY);
                put_type(out, space, &ty);
                put_varint(out, store.summary(space, &ty).trees);
                out.extend_from_slice(&store.set_hash(space, &ty)?.to_bytes());
                sent += 1;
            }
            pieces.out(&[]).extend([SHOWN].iter().chain(&space.0));
            self.cuts.extend((self.stage == Stage::Ending).then(|| (space, visible(space).min(store.log_synced()))));
        }
        self.index.extend(pieces.finish());
        Ok(())
    }

    /// Where the last space ends, once that is known.
    fn end(&self) -> Option<Offset> {
        self.cuts.values().copied().max().filter(|_| self.round.is_empty())
    }

    fn next_job(&mut self, store: &Store, reached: Offset, pace: Pace) -> Option<(Job, Ticket<Result<Pieces>>)> {
        let (reader, log) = (self.reader.clone(), store.durable_log());
        match self.stage {
            Stage::Index => {
                let (mut slices, mut trees) = (Vec::new(), 0);
                while let Some((space, ty, range, count)) =
                    self.slices.pop_front_if(|_| 2 * trees < JOB_TREES && slices.len() < JOB_TYPES)
                {
                    // Each root clones the name, and jobs that shared one would all count on the same cache line.
                    let ty = TypeName::stored(ty.as_str()).unwrap_or(ty);
                    let (stubs, roots) = (store.stub_range(space, &ty, range), store.root_range(space, &ty, range));
                    slices.push((space, ty, range.0, stubs, roots));
                    trees += count;
                }
                (!slices.is_empty()).then(|| Job::new("read an index", move || reader.read_index(slices)))
            }
            Stage::Listing => {
                let Listing { lasts, mean_length, .. } = self.listing.as_mut().filter(|it| !it.lasts.is_empty())?;
                let lasts = lasts.split_off(lasts.len().saturating_sub(JOB_RECORDS.div_ceil(1.max(*mean_length))));
                Some(Job::new("list records", move || reader.list_histories(&log.log, &lasts)))
            }
            Stage::Sorting => None,
            _ if !pace.reads_records => None,
            _ if !self.listed.is_empty() => {
                let offsets: Vec<_> = self.listed.drain(..JOB_RECORDS.min(self.listed.len())).collect();
                Some(Job::new("read records", move || reader.read_listed(&log.log, &offsets)))
            }
            stage => {
                let limit = if stage == Stage::Ending { self.end()? } else { reached.max(reader.began) };
                let range = Some(self.scanned..limit.min(self.scanned + pace.job_bytes)).filter(|it| !it.is_empty())?;
                let cuts = self.cuts.clone();
                self.scanned = range.end;
                Some(Job::new("read records", move || reader.read_range(&log, range, &cuts)))
            }
        }
    }

    /// The next piece of the index, or else, if `records` may go, of those.
    pub fn next_piece(&mut self, records: bool) -> Option<Bytes> {
        self.index.pop().or_else(|| records.then(|| self.content.pop()).flatten())
    }

    /// The next change that has a large payload, of those from before the export began. Reading waits while many do.
    pub fn next_payload(&mut self) -> Option<Entry> {
        self.payloads.pop_front()
    }

    /// Once every piece has been taken: for each space, the offset before which the copy has all its records.
    pub fn cuts(&self) -> Option<&BTreeMap<SpaceId, Offset>> {
        let is_read = self.end().is_some_and(|end| self.scanned >= end) && self.jobs.is_empty();
        (is_read && self.index.bytes + self.content.bytes == 0).then_some(&self.cuts)
    }
}
