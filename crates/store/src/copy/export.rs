//! Reading spaces for a copy, while they go on changing.
//!
//! No snapshot is held. Each slice of the index is read as it is at the time, and every change since the start is sent
//! as well. So the two together are exact whenever a space's changes have just been sent.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
};

use bytes::Bytes;
use instep_disk::{Job, Ticket};
use instep_model::{
    Prefix, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
    limits,
};

use super::{CHANGED, ENTRIES, Item, RECORDS, SHOWN, SUMMARY};
use crate::{
    Error, Logged, Offset, Result, RootRange, Store, StubRange,
    index::put_counted,
    log::{HEADER_BYTES, Log, View},
    record::{Address, CHANGE, Link, put_type},
};

/// About how long a piece is.
const PIECE_BYTES: usize = 256 << 10;
/// How many jobs read at a time, and how many pieces may wait before no further one begins.
const JOBS: usize = 4;
const WAITING_PIECES: usize = 32;
/// What one job reads: so many trees, of so many types; so much of the log; or so many single records.
const JOB_TREES: u64 = 16 << 10;
const JOB_TYPES: usize = 64;
const JOB_BYTES: u64 = 4 << 20;
const JOB_RECORDS: usize = 4096;
/// Reading one record by itself costs as much as reading this much of the log in order.
const SEEK_BYTES: u64 = 8 << 10;
/// The most records that are read one by one.
const MOST_SEEKS: u64 = 1 << 18;
/// How many summaries one call sends, unless a single space has more.
const STEP_TYPES: usize = 256;

/// Some spaces on their way to another node. Call [`Export::note`] for each change that enters the index.
#[derive(Debug)]
pub struct Export {
    reader: Arc<Reading>,
    stage: Stage,
    /// The parts of the index that no job has been given, each with about its number of trees.
    slices: VecDeque<(SpaceId, TypeName, (Prefix, Prefix), u64)>,
    /// The records before `scanned` that no job has been given, while they are few enough to be listed.
    listed: Vec<Offset>,
    scanned: Offset,
    /// The types whose summaries are to be sent, each with its entries that have changed.
    changed: BTreeMap<SpaceId, BTreeMap<TypeName, BTreeMap<TreeId, Item>>>,
    /// The spaces that the current round has yet to send.
    round: BTreeSet<SpaceId>,
    /// The spaces whose last round has been sent, each with the offset that it had reached.
    cuts: BTreeMap<SpaceId, Offset>,
    jobs: VecDeque<Ticket<Result<Pieces>>>,
    index: VecDeque<Bytes>,
    content: VecDeque<Bytes>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Index,
    /// Records are read up to where the spaces have got, and rounds keep the index current.
    Content,
    /// A last round fixes where each space ends, and then the rest of the records is read.
    Ending,
}

/// What all jobs of one export share.
#[derive(Debug)]
struct Reading {
    mark: u8,
    tag: u64,
    /// Each space, and the offset up to which its records are dead.
    floors: BTreeMap<SpaceId, Offset>,
    shunned: Vec<Range<Offset>>,
    /// How many more records may be listed. Once it is negative, the log is read through instead.
    seeks_left: AtomicI64,
}

/// What one job has read.
struct Pieces {
    mark: u8,
    done: Vec<Bytes>,
    open: Vec<u8>,
    /// The records that the entries lead to.
    listed: Vec<Offset>,
}

impl std::fmt::Debug for Pieces {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} pieces", self.done.len())
    }
}

impl Pieces {
    fn new(mark: u8) -> Self {
        Self { mark, done: Vec::new(), open: Vec::new(), listed: Vec::new() }
    }

    /// The piece to which the next item goes. One that is new begins with `start`.
    fn out(&mut self, start: &[u8]) -> &mut Vec<u8> {
        if self.open.len() >= PIECE_BYTES {
            self.done.push(std::mem::replace(&mut self.open, Vec::with_capacity(PIECE_BYTES + (32 << 10))).into());
        }
        if self.open.is_empty() {
            self.open.push(self.mark);
            self.open.extend_from_slice(start);
        }
        &mut self.open
    }

    fn put_entries(
        &mut self,
        kind: u8,
        (space, ty): (SpaceId, &TypeName),
        items: impl Iterator<Item = Result<Item>>,
    ) -> Result<()> {
        let (mut items, mut bytes) = (items.peekable(), Vec::new());
        while let Some(item) = items.next() {
            item?.encode(&mut bytes);
            if bytes.len() >= PIECE_BYTES || items.peek().is_none() {
                let out = self.out(&[]);
                out.push(kind);
                put_type(out, space, ty);
                put_counted(out, &bytes);
                bytes.clear();
            }
        }
        Ok(())
    }

    fn finish(self) -> impl Iterator<Item = Bytes> {
        self.done.into_iter().chain((!self.open.is_empty()).then(|| self.open.into()))
    }
}

/// A record of a change, cut at the fields that a copy replaces.
struct Parts<'a> {
    kind: u8,
    address: &'a [u8],
    previous: Option<Offset>,
    change: &'a [u8],
    has_large_payload: bool,
}

impl<'a> Parts<'a> {
    /// `None` unless its address is `wanted`.
    fn of(body: &'a [u8], origin: Offset, wanted: impl FnOnce(&Address) -> bool) -> Result<Option<Self>, Malformed> {
        let (input, tagged) = (&mut Reader::new(body), &mut Reader::new(body));
        let address = Address::read(input)?;
        if !wanted(&address) {
            return Ok(None);
        }
        let (kind, _tag, mut linked) = (tagged.byte()?, tagged.varint()?, input.clone());
        let address = &tagged.rest()[..tagged.rest().len() - input.rest().len()];
        let (_previous, link) = (linked.varint()?, Link::read(input, origin)?);
        let (_time, len_and_kind) = (input.varint()?, input.varint()?);
        let has_large_payload = len_and_kind >> 2 > limits::INLINE_PAYLOAD_BYTES as u64;
        Ok(Some(Self { kind, address, previous: link.previous, change: linked.rest(), has_large_payload }))
    }
}

/// Whether a record's `body` is that of a change, or of a repair's copy, whose payload is a file.
pub fn has_large_payload(body: &[u8]) -> bool {
    Parts::of(body, 0, |_| true).is_ok_and(|parts| parts.is_some_and(|parts| parts.has_large_payload))
}

impl Reading {
    fn read_index(&self, log: &Log, slices: Vec<(SpaceId, TypeName, Prefix, StubRange, RootRange)>) -> Result<Pieces> {
        let (mut pieces, mut listed) = (Pieces::new(self.mark), Vec::new());
        for (space, ty, first, stubs, roots) in slices {
            let mut roots = roots.seeker();
            let items = stubs.scan(first).map(|stub| {
                let stub = stub?;
                let (root, last) =
                    (roots.root(stub.id)?, stub.held.last.ok_or(Error::Damaged("a tree has no history"))?);
                if self.list_history(log.view(), last, &mut listed).is_err() {
                    self.seeks_left.store(-1, Ordering::Relaxed);
                }
                Ok(Item { id: stub.id, heads: stub.known, last, root: Some((root.author, root.nonce)) })
            });
            pieces.put_entries(ENTRIES, (space, &ty), items)?;
        }
        Ok(Pieces { listed, ..pieces })
    }

    fn is_listing(&self) -> bool {
        self.seeks_left.load(Ordering::Relaxed) >= 0
    }

    fn list_history(&self, log: View<'_>, last: Offset, listed: &mut Vec<Offset>) -> Result<()> {
        let mut next = Some(last);
        while let Some(offset) =
            next.filter(|_| self.is_listing() && self.seeks_left.fetch_sub(1, Ordering::Relaxed) > 0)
        {
            listed.push(offset);
            let record = log.record(offset)?;
            next = Parts::of(&record[HEADER_BYTES..], log.origin(offset), |_| true)?.and_then(|parts| parts.previous);
        }
        Ok(())
    }

    /// Adds a record, if it is part of the copy. A space with no cut goes on beyond it.
    fn put_record(&self, pieces: &mut Pieces, cuts: &BTreeMap<SpaceId, Offset>, at: (Offset, Offset), body: &[u8]) {
        let ((offset, origin), end) = (at, at.0 + (HEADER_BYTES + body.len()) as u64);
        let is_wanted = |Address { kind, space, .. }: &Address| {
            *kind == CHANGE
                && self.floors.get(space).is_some_and(|floor| end > *floor)
                && cuts.get(space).is_none_or(|cut| end <= *cut)
        };
        let Ok(Some(parts)) = Parts::of(body, origin, is_wanted) else { return };
        if self.shunned.iter().any(|hole| hole.start < end && offset < hole.end) {
            return;
        }
        let out = pieces.out(&[RECORDS]);
        put_varint(out, offset);
        put_varint(out, parts.previous.map_or(0, |previous| previous.saturating_add(1)));
        let tag_bytes = (u64::BITS - (self.tag | 1).leading_zeros()).div_ceil(7) as usize;
        put_varint(out, (1 + tag_bytes + parts.address.len()) as u64);
        out.push(parts.kind);
        put_varint(out, self.tag);
        out.extend_from_slice(parts.address);
        put_counted(out, parts.change);
        out.push(parts.has_large_payload.into());
    }

    fn read_listed(&self, log: &Log, offsets: &[Offset]) -> Result<Pieces> {
        let (mut pieces, log) = (Pieces::new(self.mark), log.view());
        for &offset in offsets {
            let record = log.record(offset)?;
            self.put_record(&mut pieces, &BTreeMap::new(), (offset, log.origin(offset)), &record[HEADER_BYTES..]);
        }
        Ok(pieces)
    }

    /// Reads the records that start in `range`. The end of one that starts earlier looks like damage, and is passed over.
    fn read_range(&self, log: &Log, range: Range<Offset>, cuts: &BTreeMap<SpaceId, Offset>) -> Result<Pieces> {
        let (mut pieces, mut records) = (Pieces::new(self.mark), log.view().near(range.end).records(range.start));
        while let Some(record) = records.next()?.filter(|record| record.offset < range.end) {
            record.body.inspect(|body| self.put_record(&mut pieces, cuts, (record.offset, record.origin), body));
        }
        Ok(pieces)
    }
}

impl Store {
    /// On a node: begins to read spaces, each given with the offset up to which its records are dead. The index has all
    /// their records before `visible`. Each piece begins with `mark`, and each copied record gets `tag`.
    pub fn export(&self, floors: BTreeMap<SpaceId, Offset>, visible: Offset, mark: u8, tag: u64) -> Export {
        let (mut slices, mut changed, mut all_trees) = (VecDeque::new(), BTreeMap::new(), 0);
        for &space in floors.keys() {
            changed.insert(space, self.types(space).map(|(ty, _)| (ty.clone(), BTreeMap::new())).collect());
            for (ty, summary) in self.types(space) {
                let count = summary.trees.div_ceil(JOB_TREES).max(1);
                let bound = |slice: u64| (u128::from(slice) << 64) / u128::from(count);
                let range = |slice| (Prefix(bound(slice) as u64), Prefix((bound(slice + 1) - 1) as u64));
                slices.extend((0..count).map(|slice| (space, ty.clone(), range(slice), summary.trees / count)));
                all_trees += summary.trees;
            }
        }
        let seeks = MOST_SEEKS.min(visible / SEEK_BYTES);
        let seeks_left = AtomicI64::new(if all_trees <= seeks { seeks as i64 } else { -1 });
        let reader = Arc::new(Reading { mark, tag, floors, shunned: self.shunned.clone(), seeks_left });
        let (listed, round, cuts, jobs, index, content) = Default::default();
        Export {
            reader,
            stage: Stage::Index,
            slices,
            listed,
            scanned: visible,
            changed,
            round,
            cuts,
            jobs,
            index,
            content,
        }
    }
}

impl Export {
    /// Takes note of a change that enters the index. If its commit then fails, give the export up.
    pub fn note(&mut self, logged: &Logged) {
        let Some(last) = logged.tip.last.filter(|_| self.is_following(logged.space)) else { return };
        let entries = self.changed.entry(logged.space).or_default().entry(logged.ty.clone()).or_default();
        let root = logged.root.as_ref().map(|root| (root.author, root.nonce));
        let item = Item { id: logged.tree, heads: logged.tip.heads.clone(), last, root };
        let item = item.after(entries.remove(&logged.tree));
        entries.insert(logged.tree, item);
    }

    fn is_following(&self, space: SpaceId) -> bool {
        self.reader.floors.contains_key(&space) && !self.cuts.contains_key(&space)
    }

    /// Has the entries that have changed sent, unless the last are still waiting.
    pub fn begin_round(&mut self) {
        if self.stage == Stage::Content && self.round.is_empty() && self.index.is_empty() {
            self.round = self.changed.keys().copied().collect();
        }
    }

    /// Collects what jobs have read, and gives the next ones. The index has each space's records as far as `visible` says,
    /// and no others. Returns whether there is more to do at once.
    pub fn advance(&mut self, store: &Store, visible: impl Fn(SpaceId) -> Offset, jobs: &mut Vec<Job>) -> Result<bool> {
        while let Some(pieces) = self.jobs.front().and_then(Ticket::take) {
            self.jobs.pop_front();
            let mut pieces = pieces?;
            self.listed.append(&mut pieces.listed);
            if self.stage == Stage::Index { &mut self.index } else { &mut self.content }.extend(pieces.finish());
        }
        if self.stage == Stage::Index && self.slices.is_empty() && self.jobs.is_empty() {
            self.begin_content();
        }
        let spaces = || self.reader.floors.keys().copied();
        let reached = spaces().map(&visible).fold(store.log_synced(), Offset::min);
        if self.stage == Stage::Content && self.listed.is_empty() && reached <= self.scanned + JOB_BYTES {
            (self.round, self.stage) = (spaces().collect(), Stage::Ending);
        }
        self.send_round(store, visible)?;
        while self.jobs.len() < JOBS
            && self.index.len() + self.content.len() < WAITING_PIECES
            && let Some((job, ticket)) = self.next_job(store, reached)
        {
            self.jobs.push_back(ticket);
            jobs.push(job);
        }
        Ok(!self.round.is_empty() && self.index.len() < WAITING_PIECES)
    }

    fn begin_content(&mut self) {
        if !self.reader.is_listing() {
            (self.listed, self.scanned) = (Vec::new(), 0);
        }
        self.listed.retain(|offset| *offset < self.scanned);
        self.listed.sort_unstable();
        (self.round, self.stage) = (self.changed.keys().copied().collect(), Stage::Content);
    }

    fn send_round(&mut self, store: &Store, visible: impl Fn(SpaceId) -> Offset) -> Result<()> {
        let (mut pieces, mut sent) = (Pieces::new(self.reader.mark), 0);
        while sent < STEP_TYPES
            && self.index.len() < WAITING_PIECES
            && let Some(space) = self.round.pop_first()
        {
            for (ty, entries) in self.changed.remove(&space).unwrap_or_default() {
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

    fn next_job(&mut self, store: &Store, reached: Offset) -> Option<(Job, Ticket<Result<Pieces>>)> {
        let (reader, log) = (self.reader.clone(), store.log.as_ref()?.log.durable_part());
        if self.stage == Stage::Index {
            let (mut slices, mut trees) = (Vec::new(), 0);
            while let Some((space, ty, range, count)) =
                self.slices.pop_front_if(|_| 2 * trees < JOB_TREES && slices.len() < JOB_TYPES)
            {
                let (stubs, roots) = (store.stub_range(space, &ty, range), store.root_range(space, &ty, range));
                slices.push((space, ty, range.0, stubs, roots));
                trees += count;
            }
            return (!slices.is_empty()).then(|| Job::new("read an index", move || reader.read_index(&log, slices)));
        }
        if !self.listed.is_empty() {
            let offsets: Vec<_> = self.listed.drain(..JOB_RECORDS.min(self.listed.len())).collect();
            return Some(Job::new("read records", move || reader.read_listed(&log, &offsets)));
        }
        let limit = if self.stage == Stage::Ending { self.end()? } else { reached };
        let range = Some(self.scanned..limit.min(self.scanned + JOB_BYTES)).filter(|range| !range.is_empty())?;
        let cuts = self.cuts.clone();
        self.scanned = range.end;
        Some(Job::new("read records", move || reader.read_range(&log, range, &cuts)))
    }

    /// The next piece of the index, or else, if `records` may go, of those.
    pub fn next_piece(&mut self, records: bool) -> Option<Bytes> {
        self.index.pop_front().or_else(|| self.content.pop_front_if(|_| records))
    }

    /// Once every piece has been taken: for each space, the offset before which the copy has all its records.
    pub fn cuts(&self) -> Option<&BTreeMap<SpaceId, Offset>> {
        let is_read = self.end().is_some_and(|end| self.scanned >= end) && self.jobs.is_empty();
        (is_read && self.index.is_empty() && self.content.is_empty()).then_some(&self.cuts)
    }
}
