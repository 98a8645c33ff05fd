//! A node's one log of changes: appending, reading and indexing.

mod accord;

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use instep_disk::Job;
use instep_model::{Change, Heads, Kind, Payload, Root, SpaceId, TreeId, TypeName};
use smallvec::SmallVec;

use crate::{
    Entry, Error, Layout, Logged, Offset, Record, Result, StoreOf, StoredChange, Stub, Ties, Tip,
    census::Census,
    copy::DRAFTS,
    deletions::{DeletionList, Omissions},
    erased::{self, Leads},
    folder::Folder,
    history::Walk,
    index::{Index, Reach, Section, SyncJob, TableId, sync_job_then},
    log::{Files, Log, NodeFiles, View},
    record::{Address, COPY, Link, NOTE, Repairs},
    scan::Scan,
    set_apart,
    side::Keeper,
    stamped::Moves,
    stub::prefix_key,
    table::WARMED_KEYS,
};

/// How many trees to give [`Store::warm_lookups`] and [`Store::warm_indexing`] at a time.
pub const WARMED_TREES: usize = WARMED_KEYS;
/// Appends are refused while this much is not durable.
const UNSYNCED_BYTES: u64 = 256 << 20;
const NOTE_BYTES: usize = 16 << 20;

/// A node's store.
pub type Store = StoreOf<NodeLog>;

/// A node's side of a store: one log for all changes, outside commits.
#[derive(Debug)]
pub struct NodeLog {
    pub(crate) log: Log<NodeFiles>,
    pub(crate) deletions: DeletionList,
    pub(crate) census: Arc<Mutex<Census>>,
    pub(crate) erased: Arc<Leads>,
    pub(crate) moves: Arc<Moves>,
    /// Whether a pack omits records under a deletion that the log has lost.
    pub(crate) has_lost_a_deletion: bool,
    /// Whether an earlier version has repaired a history in it.
    has_repairs: bool,
    /// The index knows that the log is durable up to here.
    marked: Offset,
    /// It knows of the extents that end by here.
    noted_extents: Offset,
    /// Whether opening found the log shorter than the index knew it to be.
    has_lost_its_end: bool,
    /// How far the log had parity when it was opened.
    pub(crate) covered_at_opening: Offset,
    syncing: SyncJob,
    /// The failure of the last sync, until it is taken.
    error: Option<Error>,
}

/// The start of a node's log, as far as it was durable at [`Store::durable_log`].
#[derive(Debug)]
pub struct DurableLog {
    pub(crate) log: Log<NodeFiles>,
    pub(crate) omissions: Omissions,
    moves: Arc<Moves>,
}

impl DurableLog {
    /// [`Store::read_log`].
    pub fn read(&self, from: Offset) -> impl Iterator<Item = Result<Record>> {
        Scan::new(self.log.view(), self.omissions.clone(), from).decoded(Repairs::AreDamage)
    }

    /// A scan for a reader who stops soon after the end of `range`.
    pub(crate) fn scan(&self, range: &Range<Offset>) -> Scan<'_> {
        Scan::new(self.log.view().near(range.end), self.omissions.clone(), range.start)
    }

    /// [`Store::history`], except that it reports no damage to the store.
    pub fn history<'a>(
        &'a self,
        space: SpaceId,
        ty: &TypeName,
        tree: TreeId,
        tip: &Tip,
    ) -> impl Iterator<Item = Result<StoredChange>> + use<'a> {
        Walk::apart(self.log.view(), space, ty, tree, tip.last).changes()
    }

    /// The heads that the tree of `stub` had when the log was indexed up to `offset`, and where its last change then ended. `None`
    /// if it had none, or they lie hundreds of thousands of its changes back. For a stamped tree whose heads of then are
    /// forgotten, it is [`Error::Invalid`].
    #[inline]
    pub fn heads_at(
        &self,
        space: SpaceId,
        ty: &TypeName,
        stub: Stub,
        offset: Offset,
    ) -> Result<Option<(Heads, Offset)>> {
        if stub.changed <= offset {
            return Ok(Some((stub.known, stub.changed)));
        }
        if stub.held.last.is_none() || self.moves.has(stub.changed) {
            return self.moves.heads_at(&stub, offset);
        }
        Walk::apart(self.log.view(), space, ty, stub.id, stub.held.last).heads_at(&stub.held.heads, offset)
    }
}

/// Opens the log that goes with an index, and replaces an index that cannot be trusted. Also says whether it did.
fn open(folder: &Folder, index: Result<(Index, bool)>) -> Result<(Index, NodeLog, bool)> {
    let files = NodeFiles::open(folder.disk.clone(), "store", folder.salt)?;
    folder.disk.remove_dir(DRAFTS)?;
    let stored_end = files.stored_end()?;
    let (mut has_lost_its_end, mut erased) = (false, Leads::default());
    let trusted = index.and_then(|(index, lost)| {
        let marked = index.number(Section::LogMark, 0)?.unwrap_or(0);
        let has_repairs = index.table(TableId::Meta).scan(&[Section::Repair as u8], &[]).advance()?;
        has_lost_its_end = marked > stored_end;
        erased = erased::leads_at_opening(&index, stored_end)?;
        match () {
            () if lost || index.holes() > 0 => Err(Error::Damaged("part of the index is lost")),
            () if has_lost_its_end => Err(Error::Damaged("the log is shorter than the index says")),
            () => Ok((accord::check(&index, &files)?, DeletionList::load(&index)?, index, marked, has_repairs, false)),
        }
    });
    let (noted_extents, deletions, index, marked, mut has_repairs, reset) = match trusted {
        Err(error @ Error::Damaged(_)) => {
            // A log that has just been set apart has taken its index with it.
            if stored_end > 0 || has_lost_its_end {
                tracing::warn!(%error, "starting the index afresh, to be built from the log");
            }
            (0, DeletionList::default(), Index::create(folder, 0)?, 0, false, true)
        }
        other => other?,
    };
    let log = Log::open(files, folder.salt, marked, folder.recent_bytes, |_, body| {
        has_repairs |= body[0] == COPY;
        !Ties::split(body[0]).1.to_next
    })?;
    let covered_at_opening = log.segments().cut_off_parity(log.end())?;
    let (syncing, error) = (None, None);
    Ok((
        index,
        NodeLog {
            log,
            deletions,
            census: Arc::default(),
            erased: erased.into(),
            moves: Arc::default(),
            has_lost_a_deletion: false,
            has_repairs,
            marked,
            noted_extents,
            has_lost_its_end,
            covered_at_opening,
            syncing,
            error,
        },
        reset,
    ))
}

impl Keeper for NodeLog {
    const LAYOUT: Layout = Layout::Node;

    fn open(folder: &Folder, open_index: impl FnOnce() -> Result<(Index, bool)>) -> Result<Store> {
        set_apart::tidy(&*folder.disk)?;
        let (index, log, reset) = open(folder, open_index())?;
        let mut store = Store::resume(index, log, reset);
        if reset {
            store.list_deletions_of_packs()?;
        }
        // Appends would hide that the log is too short.
        store.side.has_lost_a_deletion |=
            store.side.log.segments().packs().any(|it| !it.name.reliance.is_met(store.log_end()));
        store.close_full_segment();
        Ok(store)
    }

    fn changes<'a>(&'a self, _: &'a Index, _: SpaceId, _: &TypeName) -> Option<View<'a>> {
        Some(self.log.view())
    }

    /// Adds to the commit how far the log is durable, and its new extents.
    fn commit(&mut self, index: &mut Index, reach: Reach) -> Result<()> {
        let mark = index.has_writes().then(|| self.log.synced());
        mark.filter(|mark| *mark > self.marked).inspect(|mark| index.put_number(Section::LogMark, 0, *mark));
        let extents_end = mark.map_or(self.noted_extents, |_| self.log.segments().extents_end());
        if extents_end > self.noted_extents {
            accord::note_extents(index, self.log.segments(), self.noted_extents);
        }
        index.commit(reach)?;
        self.deletions.commit(index.commits.end());
        self.marked = mark.unwrap_or(self.marked);
        self.noted_extents = extents_end;
        Ok(())
    }

    fn rollback(&mut self) {
        self.deletions.rollback();
    }

    fn take_error(&mut self) -> Option<Error> {
        self.collect();
        self.error.take()
    }

    /// The one that was logged with the tree's first change.
    fn spare_root(store: &Store, number: u64, stub: &Stub) -> Result<Option<Root>> {
        let Some(state) = store.index.catalog.get(number) else { return Ok(None) };
        let Some(first) = store.walk(state.space, &state.ty, stub.id, stub.held.last).last().transpose()? else {
            return Ok(None);
        };
        Ok(match Entry::decode(first.rest.body(), 0, 0, 0)? {
            Entry::Change(logged, body) => logged.root.or(body.purged_root()).filter(|root| root.id() == stub.id),
            Entry::Note(_) | Entry::Dead { .. } | Entry::Damaged => None,
        })
    }
}

impl NodeLog {
    /// A copy for reading the histories of durable changes.
    pub(crate) fn durable_part(&self) -> Self {
        let (deletions, census, erased) = (self.deletions.clone(), self.census.clone(), self.erased.clone());
        let moves = self.moves.clone();
        Self { log: self.log.durable_part(), deletions, census, erased, moves, syncing: None, error: None, ..*self }
    }

    fn collect(&mut self) {
        if let Some(result) = self.syncing.as_ref().and_then(|ticket| ticket.take()) {
            self.syncing = None;
            self.error = result.err().map(Error::from).or(self.error.take());
        }
    }

    /// A batch that has begun is never refused.
    fn append(&mut self, ties: Ties, body: impl FnOnce(&mut Vec<u8>)) -> Result<Offset> {
        if !ties.to_previous && self.log.end() - self.log.synced() >= UNSYNCED_BYTES {
            return Err(Error::Full);
        }
        self.log.append(body);
        Ok(self.log.end())
    }

    /// Appends `change` after `tip`. `place` is its space and type.
    fn append_change(
        &mut self,
        (tag, ties): (u64, Ties),
        place: (SpaceId, &TypeName),
        root: Option<&Root>,
        tip: &Tip,
        change: &Change,
    ) -> Result<Logged> {
        let root = root.filter(|_| change.is_first());
        if change.is_first()
            && !root.is_some_and(|root| (root.space, &root.ty) == place && change.check_root(root).is_ok())
        {
            return Err(Error::Invalid("a first change needs its root"));
        }
        // No history leads from a purge to what it has erased.
        let tip = if change.is_purge() { &Tip::default() } else { tip };
        let mut logged = Logged {
            space: place.0,
            ty: place.1.clone(),
            tree: change.tree(),
            id: change.id(),
            root: root.cloned(),
            tip: Tip { last: Some(self.log.end()), heads: tip.heads.clone(), length: tip.length + 1, ..Tip::default() },
            previous: tip.last,
            end: 0,
            tag,
            ties,
            has_large_payload: matches!(change.payload, Payload::Large { .. }),
            is_extension: change.kind == Kind::Extension,
        };
        logged.tip.heads.advance(change);
        logged.end = self.append(ties, |out| {
            Address::put(out, &logged);
            Link::put(out, tip.last, change);
        })?;
        Ok(logged)
    }
}

impl Store {
    /// Logs a change that is [`Fit::New`](crate::Fit::New) after `tip`. A first change needs `root`. Touches no file, and no index.
    pub fn log_change(
        &mut self,
        space: SpaceId,
        ty: &TypeName,
        root: Option<&Root>,
        tip: &Tip,
        change: &Change,
        tag: u64,
    ) -> Result<Logged> {
        self.log_tied_change(space, ty, root, tip, change, (tag, Ties::default()))
    }

    /// [`Store::log_change`] for a change of a batch. Log all of it before anything else, and before the next fsync.
    pub fn log_tied_change(
        &mut self,
        space: SpaceId,
        ty: &TypeName,
        root: Option<&Root>,
        tip: &Tip,
        change: &Change,
        (tag, ties): (u64, Ties),
    ) -> Result<Logged> {
        if !ties.to_previous {
            self.close_full_segment();
        }
        self.side.append_change((tag, ties), (space, ty), root, tip, change)
    }

    /// Logs the caller's own bytes, and returns where they end.
    pub fn log_note(&mut self, note: &[u8]) -> Result<Offset> {
        if note.len() > NOTE_BYTES {
            return Err(Error::Invalid("a note is limited to 16 MiB"));
        }
        self.side.append(Ties::default(), |out| out.extend([NOTE].iter().chain(note)))
    }

    /// Call it between batches.
    #[inline]
    fn close_full_segment(&mut self) {
        if self.log_end() - self.closed_log_end() >= self.index.folder.segment_bytes {
            self.close_segment();
        }
    }

    /// Has the next record begin a new segment, so that all before it can be packed. Call it between batches.
    pub fn close_segment(&mut self) {
        if self.log_end() > self.closed_log_end() && !self.index.folder.is_marked_earlier {
            self.side.log.segments().begin_segment(self.log_end());
        }
    }

    /// Whether a pack omits records under a deletion that the log has lost. Histories then lack their starts, and nothing
    /// stands in for those, so the log has to be set apart before anything is appended.
    pub fn has_lost_a_deletion(&self) -> bool {
        self.side.has_lost_a_deletion
    }

    /// Whether the log has histories that 0.5.0 or earlier repaired. They cannot be read, so it has to be set apart.
    pub fn has_old_repairs(&self) -> bool {
        self.side.has_repairs
    }

    /// Whether the log had lost a part that the index knew to be durable, when the store was opened.
    pub fn has_lost_its_end(&self) -> bool {
        self.side.has_lost_its_end
    }

    /// Where the log ends. 0 if it is empty.
    pub fn log_end(&self) -> Offset {
        self.side.log.end()
    }

    /// How much of the log is durable.
    pub fn log_synced(&self) -> Offset {
        self.side.log.synced()
    }

    /// A job that writes and fsyncs the log as it is now, or `None` if all is durable or such a job is out.
    /// A failure shows in [`Store::take_job_error`] and loses nothing: pause, then ask for another.
    pub fn log_sync_job(&mut self) -> Option<Job> {
        self.log_sync_job_then(|| ())
    }

    /// The same, and the job calls `then` if it has succeeded.
    pub fn log_sync_job_then(&mut self, then: impl FnOnce() + Send + 'static) -> Option<Job> {
        let log = &mut self.side;
        log.collect();
        sync_job_then("sync log", &self.index.folder, &log.log, &mut log.syncing, then)
    }

    /// The log's records from `from`, where one starts, to the end, durable or not. Each begins where the last has ended.
    ///
    /// Those that a durably indexed deletion covers come as [`Entry::Dead`], and so does any offset among them.
    pub fn read_log(&self, from: Offset) -> impl Iterator<Item = Result<Record>> {
        Scan::new(self.side.log.view(), self.omissions(), from).decoded(Repairs::AreDamage)
    }

    /// The part of the log that is durable now, to be read on any thread.
    pub fn durable_log(&self) -> DurableLog {
        DurableLog { log: self.side.log.durable_part(), omissions: self.omissions(), moves: self.side.moves.clone() }
    }

    /// Speeds up looking up these trees next. It changes nothing, and is worth it for up to [`WARMED_TREES`].
    pub fn warm_lookups<'a>(&self, space: SpaceId, trees: impl Iterator<Item = (&'a TypeName, TreeId)>) {
        self.index.table(TableId::Stubs).warm(&mut self.ranks(trees.map(|(ty, tree)| (space, ty, tree))), false);
    }

    /// The same, for [`Store::index_change`].
    pub fn warm_indexing<'a>(&self, changes: impl Iterator<Item = &'a Logged> + Clone) {
        let name = |logged: &'a Logged| (logged.space, &logged.ty, logged.tree);
        self.index.table(TableId::Stubs).warm(&mut self.ranks(changes.clone().map(name)), true);
        let firsts = changes.filter(|logged| logged.root.is_some());
        self.index.table(TableId::Roots).warm(&mut self.ranks(firsts.map(name)), true);
    }

    /// The first 16 bytes of the keys of those trees whose types exist.
    fn ranks<'a>(
        &self,
        trees: impl Iterator<Item = (SpaceId, &'a TypeName, TreeId)>,
    ) -> SmallVec<[u128; WARMED_TREES]> {
        let (mut number, mut last) = (self.index.catalog.numbers(), None);
        let rank = |(space, ty, tree): (_, _, TreeId)| {
            Some(u128::from_be_bytes(prefix_key(number(space, ty)?, tree.prefix())))
        };
        trees.filter(|(_, _, tree)| last.replace(*tree) != Some(*tree)).filter_map(rank).collect()
    }

    /// Makes a logged, durable change visible in the index, as part of the next commit.
    /// Does nothing if the tree's stub is already as new, or if the change is dead. A deletion takes out what it covers.
    pub fn index_change(&mut self, logged: &Logged) -> Result<()> {
        self.index_changes(std::iter::once(logged))
    }

    /// [`Store::index_change`] for a run of changes, at about the cost of one. Each
    /// [continues](Logged::continues) the one before.
    pub fn index_changes<'a>(&mut self, run: impl DoubleEndedIterator<Item = &'a Logged> + Clone) -> Result<()> {
        let Some((first, logged)) = run.clone().next().zip(run.clone().next_back()) else { return Ok(()) };
        if logged.end > self.log_synced() {
            return Err(Error::Invalid("a change has to be durable before it is indexed"));
        }
        self.index.check_room()?;
        if self.is_record_dead(first) {
            return Ok(());
        }
        let (number, id) = (self.index.add_type(logged.space, &logged.ty), logged.tree);
        let old = self.index.stub(number, id)?;
        if old.as_ref().is_some_and(|old| old.changed >= logged.end) {
            return Ok(());
        }
        if first.is_extension && self.index_deletion(first)? {
            return Ok(());
        }
        let created = old.as_ref().map_or(first.end, |old| old.created);
        let (mut held, changed) = old.as_ref().map(|old| (old.held.clone(), old.changed)).unwrap_or_default();
        for next in run.filter(|next| next.end > changed) {
            held.last = next.tip.last;
            held.heads = next.tip.heads.clone();
            self.note_place(number, id, &mut held, next.id)?;
        }
        let new = Stub { id, known: held.heads.clone(), held, created, changed: logged.end };
        if let Some(root) = &first.root {
            self.put_root(number, id, root, old.is_some())?;
        }
        self.index.advance_stub(number, id, old.as_ref(), Some(new))
    }

    /// Empties the index and the metadata, and keeps the log.
    pub fn reset_index(&mut self) -> Result<()> {
        self.replace_index(self.empty_index_later()()?)
    }

    /// The part of [`Self::reset_index`] that waits for the disk. Commit nothing until [`Self::replace_index`].
    pub fn empty_index_later(&self) -> impl FnOnce() -> Result<EmptyIndex> + Send + use<> {
        let (folder, from) = (self.index.folder.clone(), self.index.commits.end());
        move || Index::create(&folder, from).map(EmptyIndex)
    }

    /// The rest of [`Self::reset_index`].
    pub fn replace_index(&mut self, EmptyIndex(empty): EmptyIndex) -> Result<()> {
        let (era, revision) = (self.index.era, self.index.revision);
        self.index = empty;
        self.index.era += era + 1;
        self.index.revision += revision + 1;
        self.side.marked = 0;
        self.side.noted_extents = 0;
        self.side.deletions = DeletionList::default();
        (self.backlog, self.suspects, self.scrub) = Default::default();
        self.list_deletions_of_packs()
    }
}

/// An index that has taken the place of a store's on the disk, and not yet in memory.
#[derive(Debug)]
pub struct EmptyIndex(Index);
