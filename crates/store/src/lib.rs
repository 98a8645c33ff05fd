//! What a node or a device keeps on disk. Depends on the model and the disk trait; has no clock, thread or randomness.
//!
//! Every write is readable at once. [`Store::commit`] makes all writes since the last commit one atomic unit, and
//! [`Store::sync`] makes all commits durable. A crash keeps some prefix of the commits. After any error from a write,
//! call [`Store::rollback`]. Slow work comes out of [`Store::next_job`].
#![allow(unused_variables)]

mod error;

use std::sync::Arc;

pub use error::{Damage, Error, Result};
use instep_disk::{Disk, Job};
use instep_model::{Body, Change, ChangeId, Digest, Heads, Prefix, Root, SetHash, SpaceId, TreeId, TypeName};

/// A position in a node's log, or in the content of one of a device's types, in bytes.
pub type Offset = u64;

/// Where changes are kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// In one shared log, outside commits.
    Node,
    /// In a file for each type, inside commits.
    Device,
}

/// How to open a store.
#[derive(Debug, Clone)]
pub struct Config {
    /// Where changes are kept. Fixed when the store is made.
    pub layout: Layout,
    /// Random bits that salt a new store's checksums.
    pub seed: u64,
    /// How much the overlay holds before it is written out. Make it tiny in tests.
    pub overlay_bytes: usize,
}

impl Config {
    /// The settings for a node.
    pub fn node(seed: u64) -> Self { todo!() }
    /// The settings for a device.
    pub fn device(seed: u64) -> Self { todo!() }
}

/// The end of a tree's stored history.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tip {
    /// Where its last stored change is. `None` if nothing is held.
    pub last: Option<Offset>,
    /// The held heads. Empty if nothing is held.
    pub heads: Heads,
}

/// The hot half of a tree's entry.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Stub {
    /// The tree.
    pub id: TreeId,
    /// The known heads, which the digest covers.
    pub known: Heads,
    /// What is held here.
    pub held: Tip,
    /// Whether the content is wanted whatever the selection.
    pub pinned: bool,
    /// On a node, the log offset just AFTER the tree's first change. 0 on a device.
    pub created: Offset,
    /// On a node, the log offset just AFTER its latest change. 0 on a device.
    pub changed: Offset,
}

impl Stub {
    /// Whether the held heads are the known heads.
    pub fn is_present(&self) -> bool { todo!() }
}

/// What the store keeps up to date about a type. Always in memory.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Summary {
    /// How many stubs there are.
    pub trees: u64,
    /// How many of them are present.
    pub present: u64,
    /// The largest [`Stub::changed`].
    pub changed: Offset,
}

/// The trees that share a prefix.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Found {
    /// There is none.
    None,
    /// There is exactly one.
    One(Stub),
    /// There are several: scan from the prefix to see them.
    Many,
}

/// How a change relates to a stored history.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fit {
    /// It is there already.
    Held,
    /// It is not there, and all its parents are.
    New,
    /// These parents are not there.
    MissingParents(Vec<ChangeId>),
}

/// A change read back from a history, checked against its checksum and its id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredChange {
    /// Where its record starts.
    pub offset: Offset,
    /// Where its record ends.
    pub end: Offset,
    /// The change.
    pub change: Change,
}

/// What somebody lacks of a tree.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lacking {
    /// The oldest of the changes, in stored order, so parents first.
    pub changes: Vec<StoredChange>,
    /// Where the others are, in the same order, if not all fitted. See [`Store::read_change`].
    pub rest: Vec<Offset>,
    /// The heads that were named and are not in this history.
    pub unknown: Vec<ChangeId>,
}

/// What the index needs to know of a change in a node's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Logged {
    /// The space.
    pub space: SpaceId,
    /// The tree's type.
    pub ty: TypeName,
    /// The tree.
    pub tree: TreeId,
    /// The change's id.
    pub id: ChangeId,
    /// The root, if the change's parent is the root.
    pub root: Option<Root>,
    /// The tree's tip with this change: `tip.last` is where the record starts.
    pub tip: Tip,
    /// Where the record ends.
    pub end: Offset,
    /// The caller's own number.
    pub tag: u64,
}

/// One record of a node's log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record {
    /// Where it starts.
    pub offset: Offset,
    /// Where it ends, and the next starts.
    pub end: Offset,
    /// What it holds.
    pub entry: Entry,
}

/// What a record of a node's log holds.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "nearly all records are changes")]
pub enum Entry {
    /// A change, checked against its checksum but not hashed again.
    Change(Logged, Body),
    /// Bytes given to [`Store::log_note`].
    Note(bytes::Bytes),
    /// Part of a repair: a copy of an earlier change, which is not to be indexed.
    Copy(Logged, Body),
    /// Bytes that failed their check. Whatever they held has to come from a peer.
    Damaged,
}

/// One half of a tree's entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Half {
    /// The heads.
    Stub,
    /// The root.
    SkipRecord,
}

/// What [`Store::harm`] does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    /// Takes it away.
    Remove,
    /// Replaces it with wrong bytes.
    Garble,
}

/// What [`verify`] found.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// How many trees were checked.
    pub trees: u64,
    /// How many changes were checked.
    pub changes: u64,
    /// How many problems there were. The store is sound if there were none.
    pub problem_count: u64,
    /// The first hundred, in words.
    pub problems: Vec<String>,
}

/// Checks a stopped node's or device's store in full, and drops what cannot be trusted so that the next sync refills it.
/// `each` sees every sound change, so that the caller can check large payloads, and returns a problem if there is one.
pub fn verify(disk: Arc<dyn Disk>, each: &mut dyn FnMut(SpaceId, &TypeName, &Change) -> Option<String>) -> Result<Report> { todo!() }

/// The store in one folder. It is `Send` and `Sync`.
#[derive(Debug)]
pub struct Store {}

impl Store {
    /// Opens or makes the store under `store/`, and takes the disk's lock.
    /// A node's index that is unreadable, or ahead of its log, starts empty, metadata included.
    pub fn open(disk: Arc<dyn Disk>, config: Config) -> Result<Self> { todo!() }
    /// Whether `open` made the store.
    pub fn is_new(&self) -> bool { todo!() }

    /// Makes the writes since the last commit atomic. Not yet durable. On failure they are rolled back.
    pub fn commit(&mut self) -> Result<()> { todo!() }
    /// Commits, then makes all commits durable, with one fsync. On failure the last writes are rolled back.
    pub fn commit_durably(&mut self) -> Result<()> { todo!() }
    /// Undoes the writes since the last commit.
    pub fn rollback(&mut self) { todo!() }
    /// Makes all commits durable, blocking. After a failure they stay readable, and a later call can succeed.
    pub fn sync(&mut self) -> Result<()> { todo!() }
    /// [`Store::sync`] as a job, or `None` if all is durable or such a job is out. Watch [`Store::synced`].
    pub fn sync_job(&mut self) -> Option<Job> { todo!() }
    /// A mark that grows with each commit.
    pub fn committed(&self) -> u64 { todo!() }
    /// The largest [`Store::committed`] mark that is durable.
    pub fn synced(&self) -> u64 { todo!() }
    /// Takes in the results of finished jobs, and gives the next one. Call it after commits and after any job ran, until `None`.
    pub fn next_job(&mut self) -> Option<Job> { todo!() }
    /// Runs jobs on this thread until there are none.
    pub fn run_jobs(&mut self) { todo!() }
    /// The failure of a job, once. Failed work is tried again by itself.
    pub fn take_job_error(&mut self) -> Option<Error> { todo!() }
    /// Whether jobs are behind, so that bulk writers should pause until one ends.
    pub fn is_backlogged(&self) -> bool { todo!() }

    /// The value of a metadata key.
    pub fn meta(&self, key: &[u8]) -> Result<Option<Vec<u8>>> { todo!() }
    /// Sets a metadata key of at most 1 KiB to a value of at most 16 MiB.
    pub fn put_meta(&mut self, key: &[u8], value: &[u8]) -> Result<()> { todo!() }
    /// Removes a metadata key.
    pub fn remove_meta(&mut self, key: &[u8]) -> Result<()> { todo!() }
    /// The keys that start with `prefix` and are not less than `from`, in order, with their values.
    pub fn scan_meta<'a>(&'a self, prefix: &[u8], from: &[u8]) -> impl Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + use<'a> { std::iter::empty() }

    /// The spaces that have or had trees, in order.
    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> { std::iter::empty() }
    /// A space's types that have or had trees, in order.
    pub fn types(&self, space: SpaceId) -> impl Iterator<Item = (&TypeName, Summary)> { std::iter::empty() }
    /// A type's counts. All zero for an unknown type.
    pub fn summary(&self, space: SpaceId, ty: &TypeName) -> Summary { todo!() }
    /// The digest of a type's known heads. Cached between updates.
    pub fn digest(&self, space: SpaceId, ty: &TypeName) -> Digest { todo!() }
    /// The digest of all of a space's types.
    pub fn space_digest(&self, space: SpaceId) -> Digest { todo!() }
    /// The full hash behind [`Store::digest`].
    pub fn set_hash(&self, space: SpaceId, ty: &TypeName) -> Result<SetHash> { todo!() }

    /// A tree's stub.
    pub fn stub(&self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<Option<Stub>> { todo!() }
    /// The stub with this prefix.
    pub fn find_prefix(&self, space: SpaceId, ty: &TypeName, prefix: Prefix) -> Result<Found> { todo!() }
    /// A tree's type and stub, from its id alone.
    pub fn find(&self, space: SpaceId, id: TreeId) -> Result<Option<(TypeName, Stub)>> { todo!() }
    /// A tree's skip record, checked against its id.
    pub fn root(&self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<Option<Root>> { todo!() }
    /// A type's stubs in id order, from the first whose prefix is not less than `from`.
    pub fn scan<'a>(&'a self, space: SpaceId, ty: &TypeName, from: Prefix) -> impl Iterator<Item = Result<Stub>> + use<'a> { std::iter::empty() }
    /// [`Store::scan`] with roots.
    pub fn scan_with_roots<'a>(&'a self, space: SpaceId, ty: &TypeName, from: Prefix) -> impl Iterator<Item = Result<(Stub, Root)>> + use<'a> { std::iter::empty() }

    /// Stores a skip record and sets the tree's known heads, keeping the rest of its stub if it has one.
    pub fn insert(&mut self, root: &Root, known: Heads) -> Result<TreeId> { todo!() }
    /// Replaces the stub of a tree that has an entry. The summary and digest follow. Cheapest right after looking it up.
    pub fn update(&mut self, space: SpaceId, ty: &TypeName, stub: &Stub) -> Result<()> { todo!() }
    /// Removes both halves of a tree's entry, if it has one.
    pub fn remove(&mut self, space: SpaceId, ty: &TypeName, id: TreeId) -> Result<()> { todo!() }
    /// Removes all of a space's entries, and on a device its content. Metadata stays.
    pub fn remove_space(&mut self, space: SpaceId) -> Result<()> { todo!() }

    /// Whether a change is in the history that ends at `tip`, could be added to it, or lacks parents.
    pub fn fit(&self, space: SpaceId, ty: &TypeName, tip: &Tip, change: &Change) -> Result<Fit> { todo!() }
    /// Those of `ids` that are not in the history. The root always is.
    pub fn missing(&self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip, ids: &[ChangeId]) -> Result<Vec<ChangeId>> { todo!() }
    /// A history from its last change back to its first.
    pub fn history<'a>(&'a self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip) -> impl Iterator<Item = Result<StoredChange>> + use<'a> { std::iter::empty() }
    /// What somebody who holds `held` lacks. Loads at least one change, and no more once `max_bytes` are loaded.
    pub fn changes_after(&self, space: SpaceId, ty: &TypeName, tree: TreeId, tip: &Tip, held: &[ChangeId], max_bytes: usize) -> Result<Lacking> { todo!() }
    /// The change of `tree` at `offset`.
    pub fn read_change(&self, space: SpaceId, ty: &TypeName, tree: TreeId, offset: Offset) -> Result<StoredChange> { todo!() }

    /// On a device: stores a change that is [`Fit::New`], and advances `tip`. Then pass the stub to [`Store::update`].
    pub fn append(&mut self, space: SpaceId, ty: &TypeName, tip: &mut Tip, change: &Change) -> Result<()> { todo!() }
    /// On a device: empties the held heads of all of a type's trees but `keep`, and frees the disk. Takes time for `keep` alone.
    pub fn narrow(&mut self, space: SpaceId, ty: &TypeName, keep: &[TreeId]) -> Result<()> { todo!() }

    /// On a node: logs a change that is [`Fit::New`] after `tip`. A first change needs `root`. Touches no file, and no index.
    pub fn log_change(&mut self, space: SpaceId, ty: &TypeName, root: Option<&Root>, tip: &Tip, change: &Change, tag: u64) -> Result<Logged> { todo!() }
    /// On a node: logs the caller's own bytes, and returns where they end.
    pub fn log_note(&mut self, note: &[u8]) -> Result<Offset> { todo!() }
    /// Where the log ends. 0 if it is empty.
    pub fn log_end(&self) -> Offset { todo!() }
    /// How much of the log is durable.
    pub fn log_synced(&self) -> Offset { todo!() }
    /// A job that writes and fsyncs the log as it is now, or `None` if all is durable or such a job is out.
    /// A failure shows in [`Store::take_job_error`] and loses nothing: pause, then ask for another.
    pub fn log_sync_job(&mut self) -> Option<Job> { todo!() }
    /// The log's records from `from`, where one starts, to the end, durable or not.
    pub fn read_log(&self, from: Offset) -> impl Iterator<Item = Result<Record>> { std::iter::empty() }
    /// On a node: makes a logged, durable change visible in the index, as part of the next commit.
    /// Does nothing if the tree's stub is already as new.
    pub fn index_change(&mut self, logged: &Logged) -> Result<()> { todo!() }
    /// On a node: mends the history that ends at `tip` with a peer's copy, parents first. Tips stay valid.
    pub fn repair_history(&mut self, root: &Root, tip: &Tip, changes: &[Change]) -> Result<()> { todo!() }
    /// On a node: empties the index and the metadata, and keeps the log.
    pub fn reset_index(&mut self) -> Result<()> { todo!() }

    /// Mends what reads have met, then checks about `trees` more entries and their content, and commits.
    /// Returns whether that ended a pass over the whole store. Call it with nothing uncommitted.
    pub fn scrub(&mut self, trees: usize) -> Result<bool> { todo!() }
    /// Whether damage is waiting for [`Store::scrub`], which should then be called without pause.
    pub fn needs_scrub(&self) -> bool { todo!() }
    /// The damage met since the last call, at opening too.
    pub fn take_damage(&mut self) -> Vec<Damage> { todo!() }
    /// For tests: harms one half of these trees' entries behind the summary's back, as a bad disk would, and commits.
    pub fn harm(&mut self, space: SpaceId, ty: &TypeName, trees: &[TreeId], half: Half, harm: Harm) -> Result<()> { todo!() }
}
