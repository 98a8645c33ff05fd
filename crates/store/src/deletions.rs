//! The deletions in a node's index: listing them, taking what they cover out of the index, and asking what is dead.
//!
//! The list is in `meta`, by where each deletion's record ends. All of it is also in memory, where readers on any thread share it.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, PoisonError, RwLock},
};

use foldhash::HashMap;
use instep_model::{
    Body, Change, Deletion, Root, SpaceId, TreeId, TypeName,
    codec::{Malformed, Reader, put_varint},
};
use instep_rules::{Cause, Deletions, Departure, Listing, Purges, Reliance, Subject};

use crate::{
    DurableLog, Entry, Error, Logged, Offset, Result, Store, Stub, Tip, erased,
    index::{Index, Section, TableId, last_number},
    log::{HEADER_BYTES, LOOKS},
    record::{put_type, read_type},
};

/// The first byte of an entry in the list.
const PURGE: u8 = 0;
const CUTOFF: u8 = 1;
const SPACE: u8 = 2;
const DEPARTURE: u8 = 3;

/// A saved deletion in a node's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listed {
    /// Its space.
    pub space: SpaceId,
    /// What it deletes there.
    pub cause: Cause,
    /// Where its record is.
    pub record: Range<Offset>,
}

fn encode_cause(space: SpaceId, cause: &Cause) -> Vec<u8> {
    let mut out = Vec::new();
    match cause {
        Cause::Signed(Deletion::Purge(tree)) => out.extend([PURGE].iter().chain(&space.0).chain(&tree.0)),
        Cause::Signed(Deletion::Cutoff { ty, end_ms }) => {
            out.push(CUTOFF);
            put_type(&mut out, space, ty);
            put_varint(&mut out, *end_ms);
        }
        Cause::Signed(Deletion::Space) => out.extend([SPACE].iter().chain(&space.0)),
        Cause::Departure(Departure { offset, frees }) => {
            out.extend([DEPARTURE].iter().chain(&space.0));
            put_varint(&mut out, *offset);
            out.push(u8::from(*frees));
        }
    }
    out
}

fn decode_cause(input: &mut Reader<'_>) -> Result<(SpaceId, Cause), Malformed> {
    Ok(match input.byte()? {
        PURGE => (SpaceId(input.array()?), Cause::Signed(Deletion::Purge(TreeId(input.array()?)))),
        CUTOFF => {
            let (space, ty) = read_type(input)?;
            (space, Cause::Signed(Deletion::Cutoff { ty, end_ms: input.varint()? }))
        }
        SPACE => (SpaceId(input.array()?), Cause::Signed(Deletion::Space)),
        DEPARTURE => {
            let space = SpaceId(input.array()?);
            (space, Cause::Departure(Departure { offset: input.varint()?, frees: input.byte()? == 1 }))
        }
        _ => return Err(Malformed("unknown kind of deletion")),
    })
}

impl Listed {
    /// The deletion that a logged change makes, if any.
    pub(crate) fn of(logged: &Logged, body: &Body) -> Option<Self> {
        let deletion = Deletion::of(logged.space, &logged.ty, logged.tree, body)?;
        Some(Self { space: logged.space, cause: Cause::Signed(deletion), record: logged.tip.last?..logged.end })
    }

    /// The departure that a note in the log tells of, if any.
    pub fn of_note(note: &[u8], record: Range<Offset>) -> Option<Self> {
        let (space, cause) = decode_cause(&mut Reader::new(note)).ok()?;
        matches!(cause, Cause::Departure(_)).then_some(Self { space, cause, record })
    }

    /// Whether it covers one tree, and not whole types.
    pub fn is_purge(&self) -> bool {
        matches!(self.cause, Cause::Signed(Deletion::Purge(_)))
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = encode_cause(self.space, &self.cause);
        put_varint(&mut out, self.record.start);
        out
    }

    fn decode(end: Offset, value: &[u8]) -> Result<Self, Malformed> {
        let input = &mut Reader::new(value);
        let (space, cause) = decode_cause(input)?;
        Ok(Self { space, cause, record: input.varint()?..end })
    }

    fn add_to(&self, spaces: &mut BySpace, commit: u64) {
        let listing = Listing { start: self.record.start, end: self.record.end, commit };
        spaces.entry(self.space).or_default().add(self.cause.clone(), listing);
    }
}

type BySpace = HashMap<SpaceId, Deletions>;

/// The order in which the deletions were listed.
#[derive(Debug, Clone, Default)]
struct Order {
    /// Each with how many deletions come before it.
    runs: Vec<(usize, Run)>,
    count: usize,
}

#[derive(Debug, Clone)]
enum Run {
    /// Purges of one space, from this place in its own list.
    Purges(SpaceId, usize),
    Other(Box<Listed>),
}

impl Order {
    fn push(&mut self, run: Run) {
        let goes_on = matches!((self.runs.last(), &run), (Some((_, Run::Purges(last, _))), Run::Purges(space, _)) if last == space);
        self.runs.extend((!goes_on).then_some((self.count, run)));
        self.count += 1;
    }
}

/// The list in memory.
#[derive(Debug, Clone, Default)]
pub struct DeletionList {
    /// `None` while there are none, so that most nodes take no lock.
    committed: Option<Arc<RwLock<BySpace>>>,
    order: Arc<Order>,
    /// The marks of their commits, and of those among them that have more than purges.
    marks: Arc<Vec<u64>>,
    marks_of_types: Arc<Vec<u64>>,
    /// Those of the commit that is being made, as they came and by space.
    uncommitted: Vec<Listed>,
    uncommitted_by_space: BySpace,
    /// See [`Store::spare_departed`].
    spared: Arc<BTreeSet<SpaceId>>,
}

fn read_list(index: &Index, after: Offset) -> impl Iterator<Item = Result<Listed>> {
    let entries = index.table(TableId::Meta).scan(&[Section::Deletion as u8], &Section::Deletion.key(after + 1));
    entries.map(|key, value| Some(Listed::decode(last_number(key), value))).map(|listed| Ok(listed??))
}

/// Whether the deletions in the index reach as far into the log as `reliance` does.
pub fn reach(index: &Index, reliance: Reliance) -> Result<bool> {
    let Some(before) = reliance.0.checked_sub(1) else { return Ok(true) };
    Ok(read_list(index, before).next().transpose()?.is_some())
}

impl DeletionList {
    pub fn load(index: &Index) -> Result<Self> {
        let mut list = Self::default();
        for listed in read_list(index, 0) {
            list.add(listed?, index.commits.end());
        }
        Ok(list)
    }

    /// Adds a deletion to the next commit.
    pub fn put(&mut self, index: &mut Index, listed: Listed) {
        index.put(TableId::Meta, &Section::Deletion.key(listed.record.end), Some(&listed.encode()));
        if listed.is_purge() {
            erased::mark(index, listed.space);
        }
        listed.add_to(&mut self.uncommitted_by_space, u64::MAX);
        self.uncommitted.push(listed);
    }

    /// Takes note that a commit has succeeded, which is durable once the commits are up to `mark`.
    pub fn commit(&mut self, mark: u64) {
        for listed in std::mem::take(&mut self.uncommitted) {
            self.add(listed, mark);
        }
        self.rollback();
    }

    fn add(&mut self, listed: Listed, mark: u64) {
        let mut spaces = self.committed.get_or_insert_default().write().unwrap_or_else(PoisonError::into_inner);
        let count = |spaces: &BySpace| spaces.get(&listed.space).map_or(0, |it| it.purges().count());
        let before = count(&spaces);
        listed.add_to(&mut spaces, mark);
        let note = |marks: &mut Arc<Vec<u64>>| {
            if marks.last() != Some(&mark) {
                Arc::make_mut(marks).push(mark);
            }
        };
        note(&mut self.marks);
        if !listed.is_purge() {
            note(&mut self.marks_of_types);
            Arc::make_mut(&mut self.order).push(Run::Other(listed.into()));
        } else if count(&spaces) > before {
            Arc::make_mut(&mut self.order).push(Run::Purges(listed.space, before));
        }
    }

    pub fn rollback(&mut self) {
        self.uncommitted = Vec::new();
        self.uncommitted_by_space.clear();
    }

    #[inline]
    fn is_dead(&self, space: SpaceId, change: Subject<'_>) -> bool {
        let covers = |spaces: &BySpace| spaces.get(&space).is_some_and(|deletions| deletions.is_dead(change));
        self.committed.as_ref().is_some_and(|spaces| covers(&spaces.read().unwrap_or_else(PoisonError::into_inner)))
            || !self.uncommitted.is_empty() && covers(&self.uncommitted_by_space)
    }
}

/// The deletions that were durably indexed at one moment, under which a reader omits records. Any thread may use it.
#[derive(Debug, Clone, Default)]
pub struct Omissions {
    spaces: Option<Arc<RwLock<BySpace>>>,
    durable: u64,
    /// The spaces whose departures do not count.
    pub(crate) spared: Arc<BTreeSet<SpaceId>>,
}

impl Omissions {
    pub fn are_none(&self) -> bool {
        self.spaces.is_none()
    }

    /// Asks about the deletions of a space, if it has any.
    fn ask<T>(&self, space: SpaceId, question: impl FnOnce(&Deletions) -> T) -> Option<T> {
        self.spaces.as_ref()?.read().unwrap_or_else(PoisonError::into_inner).get(&space).map(question)
    }

    pub fn may_cover(&self, space: SpaceId) -> bool {
        self.ask(space, |_| ()).is_some()
    }

    /// The deletion under which a change's record is omitted.
    pub fn of(&self, logged: &Logged) -> Option<Listing> {
        self.of_subject(logged.space, subject(logged))
    }

    /// A deletion under which the last records of a type before `end` are all omitted.
    pub fn of_type(&self, space: SpaceId, ty: &TypeName, end: Offset) -> Option<Listing> {
        self.of_subject(space, Subject::whole_type(ty, end))
    }

    fn of_subject(&self, space: SpaceId, change: Subject<'_>) -> Option<Listing> {
        let omission = if self.spared.contains(&space) { Deletions::signed_omission } else { Deletions::omission };
        self.ask(space, |deletions| omission(deletions, change, self.durable))?
    }
}

impl DurableLog {
    /// [`Store::is_type_dead`], by the deletions that were durably indexed. Only those let anything be removed.
    pub fn is_type_dead(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.omissions.of_type(space, ty, Subject::NOT_LOGGED).is_some()
    }

    /// The same for [`Store::is_tree_dead`].
    pub fn is_tree_dead(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> bool {
        let omission = |deletions: &Deletions| deletions.omission(content_of(ty, tree), self.omissions.durable);
        self.omissions.ask(space, omission).flatten().is_some()
    }

    /// Whether a space has had a purge since [`Store::deletions_mark`] gave this `mark`.
    pub fn has_purge_after(&self, space: SpaceId, mark: Option<u64>) -> bool {
        self.omissions.ask(space, Deletions::last_purge_commit).flatten() > mark
    }

    /// Whether a deletion in the index covers a record, durably or not. Nobody is to be sent such a record.
    pub(crate) fn is_record_dead(&self, logged: &Logged) -> bool {
        self.omissions.ask(logged.space, |deletions| deletions.is_dead(subject(logged))).unwrap_or(false)
    }
}

/// What `read` gives, or `None` if that is damage however often it is tried.
fn patiently<T>(read: impl Fn() -> Result<T>) -> Result<Option<T>> {
    (0..LOOKS).map(|_| read()).find(|outcome| !matches!(outcome, Err(Error::Damaged(_)))).transpose()
}

/// The deletion whose record is at `start`, or `None` if that is omitted under a later one.
fn read_deletion(log: &DurableLog, start: Offset) -> Result<Option<Listed>> {
    const LOST: Error = Error::Damaged("the log has lost a deletion");
    let record = log.read(start).next().ok_or(LOST)??;
    let listed = match record.entry {
        Entry::Dead { .. } => return Ok(None),
        Entry::Change(logged, body) => Listed::of(&logged, &body),
        Entry::Note(note) => Listed::of_note(&note, start..record.end),
        Entry::Damaged => None,
    };
    listed.ok_or(LOST).map(Some)
}

fn subject(logged: &Logged) -> Subject<'_> {
    Subject { ty: &logged.ty, tree: logged.tree, is_purge: logged.is_purge(), end: logged.end }
}

fn content_of(ty: &TypeName, tree: TreeId) -> Subject<'_> {
    Subject { ty, tree, is_purge: false, end: Subject::NOT_LOGGED }
}

impl Store {
    /// Whether a deletion in the index covers a change to a tree of `ty`. Such a change counts as held.
    #[inline]
    pub fn is_dead(&self, space: SpaceId, ty: &TypeName, change: &Change) -> bool {
        let subject = Subject { ty, tree: change.tree(), is_purge: change.is_purge(), end: Subject::NOT_LOGGED };
        self.side.deletions.is_dead(space, subject)
    }

    /// Whether one covers all the content of a tree, and so its large payloads.
    pub fn is_tree_dead(&self, space: SpaceId, ty: &TypeName, tree: TreeId) -> bool {
        self.side.deletions.is_dead(space, content_of(ty, tree))
    }

    /// Whether one is the purge of this tree. It stays listed after its period has expired.
    pub fn has_purge(&self, space: SpaceId, tree: TreeId) -> bool {
        self.omissions().ask(space, |deletions| deletions.has_purge(tree)).unwrap_or(false)
    }

    /// Looks at all such trees of a space, which are in the order of [`Store::deletions_from`].
    pub fn with_purges<T>(&self, space: SpaceId, look: impl Fn(&Purges) -> T) -> T {
        self.omissions().ask(space, |deletions| look(deletions.purges())).unwrap_or_else(|| look(&Purges::default()))
    }

    /// Whether the index has any signed one of a space.
    pub fn has_deletions(&self, space: SpaceId) -> bool {
        self.omissions().ask(space, Deletions::has_signed).unwrap_or(false)
    }

    /// Whether one has deleted the space.
    pub fn is_deleted(&self, space: SpaceId) -> bool {
        self.omissions().ask(space, Deletions::is_space_deleted).unwrap_or(false)
    }

    /// Whether one covers all of a type.
    pub fn is_type_dead(&self, space: SpaceId, ty: &TypeName) -> bool {
        self.side.deletions.is_dead(space, Subject::whole_type(ty, Subject::NOT_LOGGED))
    }

    /// Whether one covers a record of the log.
    #[inline]
    pub fn is_record_dead(&self, logged: &Logged) -> bool {
        self.side.deletions.is_dead(logged.space, subject(logged))
    }

    /// How many deletions the index has.
    pub fn deletion_count(&self) -> usize {
        self.side.deletions.order.count
    }

    /// Those after the `first` so many. New ones come last, until it is built again. That need not be the log's order, since
    /// each space is saved at its own pace.
    pub fn deletions_from(&self, first: usize) -> impl Iterator<Item = Listed> {
        let Order { runs, count } = &*self.side.deletions.order;
        (first..*count).filter_map(|at| match &runs[runs.partition_point(|(before, _)| *before <= at) - 1] {
            (_, Run::Other(listed)) => Some(Listed::clone(listed)),
            &(before, Run::Purges(space, place)) => {
                let (tree, listing) = self.with_purges(space, |purges| purges.get(place + at - before).copied())?;
                Some(Listed { space, cause: Cause::Signed(Deletion::Purge(tree)), record: listing.start..listing.end })
            }
        })
    }

    /// How many more the next commit will list.
    pub fn uncommitted_deletions(&self) -> usize {
        self.side.deletions.uncommitted.len()
    }

    /// A number that changes whenever further deletions have been durably indexed, or `None` while none has.
    pub fn deletions_mark(&self) -> Option<u64> {
        self.side.deletions.marks.iter().copied().rfind(|mark| *mark <= self.synced())
    }

    /// Whether all deletions that the index lists are durable there.
    pub fn are_deletions_durable(&self) -> bool {
        self.side.deletions.uncommitted.is_empty() && self.deletions_mark() == self.side.deletions.marks.last().copied()
    }

    /// [`Store::deletions_mark`], for the deletions that cover whole types.
    pub(crate) fn type_deletions_mark(&self) -> Option<u64> {
        self.side.deletions.marks_of_types.iter().copied().rfind(|mark| *mark <= self.synced())
    }

    /// The last time that a space has moved away, by the index.
    pub fn departure(&self, space: SpaceId) -> Option<Departure> {
        self.omissions().ask(space, Deletions::departure)?
    }

    /// Logs that a space has moved away. [List](Store::list_departure) that once it is durable.
    pub fn log_departure(&mut self, space: SpaceId, departure: Departure) -> Result<Listed> {
        let (start, cause) = (self.log_end(), Cause::Departure(departure));
        let end = self.log_note(&encode_cause(space, &cause))?;
        Ok(Listed { space, cause, record: start..end })
    }

    /// Adds a departure to the next commit. The index must lead to none of the records that it frees.
    pub fn list_departure(&mut self, listed: Listed) {
        assert!(listed.record.end <= self.log_synced(), "a pack may come to rely on its record");
        self.side.deletions.put(&mut self.index, listed);
    }

    /// Adds a deletion to the next commit, although the index does not lead to what it covers. That lies before `end`.
    pub(crate) fn list_deletion_before(&mut self, listed: Listed, end: Offset) {
        if listed.is_purge() {
            self.side.erased.add_search(listed.space, end);
        }
        self.side.deletions.put(&mut self.index, listed);
    }

    /// Has the log searched up to `end` for the dead records of a space, however few a file has. Call it in the deletion's commit.
    pub fn search_for_dead(&mut self, space: SpaceId, end: Offset) {
        erased::mark(&mut self.index, space);
        self.side.erased.add_search(space, end);
    }

    pub(crate) fn omissions(&self) -> Omissions {
        Omissions { spaces: self.side.deletions.committed.clone(), durable: self.synced(), spared: Arc::default() }
    }

    /// Has new packs keep the records of just these `spaces` that only a departure covers. Other readers still omit them.
    pub fn spare_departed(&mut self, spaces: impl Iterator<Item = SpaceId> + Clone) {
        if !spaces.clone().eq(self.spared_spaces().iter().copied()) {
            self.side.deletions.spared = Arc::new(spaces.collect());
        }
    }

    /// The spaces of which they keep those now.
    pub fn spared_spaces(&self) -> Arc<BTreeSet<SpaceId>> {
        self.side.deletions.spared.clone()
    }

    /// The log for the jobs that find dead records and take them off the disk.
    pub(crate) fn log_to_keep(&self) -> DurableLog {
        let mut log = self.durable_log();
        log.omissions.spared = self.spared_spaces();
        log
    }

    /// Lists the deletion that an extension makes, if any, and takes what that covers out of the index.
    /// Returns whether it is a purge, which is then indexed too.
    pub(crate) fn index_deletion(&mut self, logged: &Logged) -> Result<bool> {
        let (log, start) = (self.side.log.view(), logged.tip.last.unwrap_or(0));
        let entry = Entry::decode(&log.record(start)?[HEADER_BYTES..], log.origin(start), start, logged.end)?;
        let Entry::Change(_, body) = entry else { return Err(Error::Damaged("a change's record holds a note")) };
        let Some(listed) = Listed::of(logged, &body) else { return Ok(false) };
        self.side.deletions.put(&mut self.index, listed);
        if let Some(root) = body.purged_root() {
            self.index_purge(logged, &root)?;
            return Ok(true);
        }
        let is_dead = |ty| self.side.deletions.is_dead(logged.space, Subject { ty, ..subject(logged) });
        let types = self.index.catalog.types(logged.space).filter(|(_, state)| is_dead(&state.ty));
        for number in types.map(|(number, _)| number).collect::<Vec<_>>() {
            self.index.remove_type(number);
        }
        Ok(false)
    }

    /// Begins a new index with the deletions under which packs omit records. Packs are written in any order, so without those
    /// it would take in changes whose parents are gone.
    pub(crate) fn list_deletions_of_packs(&mut self) -> Result<()> {
        let (log, mut starts) = (self.durable_log(), BTreeSet::new());
        for pack in log.log.segments().packs().filter(|pack| pack.name.reliance > Reliance::default()) {
            match patiently(|| pack.contents())? {
                Some(contents) => starts.extend(contents.deletions),
                None => self.side.has_lost_a_deletion = true,
            }
        }
        for start in starts {
            match patiently(|| read_deletion(&log, start))? {
                Some(Some(listed)) => self.list_deletion_before(listed, self.log_end()),
                Some(None) => {}
                None => self.side.has_lost_a_deletion = true,
            }
        }
        self.commit()
    }

    /// Makes a purge all of its tree's history.
    fn index_purge(&mut self, logged: &Logged, root: &Root) -> Result<()> {
        let (number, id) = (self.index.add_type(logged.space, &logged.ty), logged.tree);
        let old = self.index.stub(number, id)?;
        let held = Tip { last: logged.tip.last, heads: logged.tip.heads.clone(), length: 1, ..Tip::default() };
        let created = old.as_ref().map_or(logged.end, |old| old.created);
        if let Some(last) = old.as_ref().and_then(|old| old.held.last) {
            self.side.erased.add_history(last, logged.space, logged.ty.clone(), id);
        }
        // No history leads to what the node had of the space before that moved away.
        if let Some(departure) = self.departure(logged.space) {
            self.side.erased.add_search(logged.space, departure.offset);
        }
        let new = Stub { id, known: held.heads.clone(), held, created, changed: logged.end };
        self.put_root(number, id, root, old.is_some())?;
        self.index.put_stub(number, id, old.as_ref(), Some(new))
    }
}
