//! A part's own record of what it wrote, what was acknowledged, and what its replicas showed.
//!
//! Playing only writes down facts; every judgement is made later by [`crate::check`], from the records of all parts.

mod file;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use instep_model::{ChangeId, Digest, Prefix, TreeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::file::{Recorder, read};
use crate::link::Trace;
use crate::plan::Part;
use crate::plan::workload::TypeSet;
use crate::site::{BothWays, Counts};

/// Time since play began.
pub type Time = Duration;

/// A 64-bit hash that stands for a change id or a payload. It is the runner's own, and covers every byte.
#[derive(Clone, Copy, Deserialize, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
pub struct Mark(#[serde(with = "postcard::fixint::le")] pub u64);

/// A sorted set of marks.
pub type Marks = SmallVec<[Mark; 2]>;

impl Mark {
    /// The mark of some bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(xxh3_64(bytes))
    }

    /// The marks of heads or parents.
    pub fn all(ids: &[ChangeId]) -> Marks {
        let mut marks: Marks = ids.iter().map(|&id| id.into()).collect();
        marks.sort_unstable();
        marks
    }
}

impl From<ChangeId> for Mark {
    fn from(id: ChangeId) -> Self {
        Self::of(&id.0)
    }
}

impl fmt::Debug for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:016x}", self.0)
    }
}

/// A sum over a tree's id and, where content counts, each change with its parents and payload.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Hash, Serialize)]
pub struct Fingerprint(#[serde(with = "postcard::fixint::le")] u64);

impl Fingerprint {
    /// The fingerprint of a tree without content.
    pub fn of_stub(tree: TreeId) -> Self {
        Self(xxh3_64(&tree.0))
    }

    /// Takes in a change. The order makes no difference.
    pub fn add(&mut self, change: Mark, parents: &[Mark], payload: Mark) {
        let marks = parents.iter().chain([&payload]);
        let hash = marks.fold(change.0, |hash, mark| xxh3_64_with_seed(&mark.0.to_le_bytes(), hash));
        self.0 = self.0.wrapping_add(hash);
    }
}

/// One line of a record. Lines come from many threads, so only those about one device's state are in order.
/// Kinds are stored by position, so new ones go last.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[allow(missing_docs, reason = "the fields of each variant are told by its own line")]
pub enum Entry {
    /// The part began to play `workload`, given as JSON.
    Begin { workload: String, part: Part },
    /// The part was still running.
    Alive { at: Time },
    /// The timers that drive the part's links fired this late, at worst, in the moments before `at`.
    Late { at: Time, by: Duration },
    /// The part was started again after it had died.
    Resumed,
    /// A device made a change.
    Wrote(Wrote),
    /// The device reported the change as fsynced.
    Durable { change: Mark },
    /// The device reported the change as saved.
    Saved { change: Mark, at: Time },
    /// This many writes were due and could not be made by any device.
    Unwritten { writes: u64 },
    /// A device's state changed.
    Turn(Turn),
    /// A device showed this of a watched tree.
    Sighting { device: usize, at: Time, sighting: Sighting },
    /// What a device showed right after it claimed to be current.
    Probe(Probe),
    /// A replica's digest was first seen to have this value, after play.
    Digest { replica: Replica, space: usize, at: Time, digest: Digest },
    /// How one type differs from its preload. Replicas that show the same share one listing.
    Listing { key: Mark, differences: Vec<Difference> },
    /// What a replica showed of one type at the end.
    View(View),
    /// A fault began or ended.
    Fault { at: Time, what: String },
    /// What a node's processes used during play and settle.
    Usage { node: usize, usage: Usage },
    /// Something that is wrong on its face.
    Violation(Violation),
    /// The part finished waiting at this time, and has written everything.
    End { at: Time },
    /// The last change of map was first seen to be complete, after play.
    MapComplete { at: Time },
    /// A process or a thread worked for this long between two readings.
    Busy { worker: Worker, during: Range<Time>, busy_s: f64 },
    /// A block of one selected type's consecutive payloads shrank to this many bytes.
    Shrunk { bytes: u64 },
    /// How far a refill has come. It replaces the last entry with the same node and beginning.
    Refill(Refill),
    /// A node ended a connection that a real device was using, and had dialled at the start of `during`.
    HungUp { device: usize, during: Range<Time> },
    /// What a device's link did from a return or a widening until the next, or until the device was in step.
    Trace { device: usize, began: Time, trace: Trace },
    /// This share of all the processors of the part's machine was busy between two readings.
    Machine { during: Range<Time>, busy: f64 },
    /// The app on a device that came back asked for the latest object of a type, and had it at the end of `during`.
    Fetched { device: usize, during: Range<Time> },
    /// These nodes of other machines no longer answered after play, so the part neither settled nor read its replicas.
    Vanished { nodes: Vec<usize> },
    /// What a site's uplink did between two readings.
    Uplink { site: usize, during: Range<Time>, counts: BothWays<Counts> },
    /// How busy the cores of the part and of its nodes were between two readings.
    Cores { during: Range<Time>, shares: CoreShares },
    /// When the part gave up waiting, this device said itself that it was not in step.
    Behind { device: usize },
    /// What the threads of a process or a device did between two readings.
    Activity { actor: Actor, during: Range<Time>, activity: Activity },
    /// For how long each of a site's radios sent to devices between two readings.
    Radios { site: usize, during: Range<Time>, busy: Vec<Duration> },
    /// A light device finished a phase of its latest wait. For a real one, the sightings tell.
    Reached { device: usize, at: Time, phase: Phase },
    /// What the processes of a site's box used during play and settle.
    BoxUsage { site: usize, usage: Usage },
    /// A device came to a site with a box `at` this time, whose uplink had been cut since `cut_at`.
    Stranded { device: usize, at: Time, cut_at: Time },
}

/// Something that has threads of its own.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Hash, Serialize)]
pub enum Actor {
    /// The node with this index.
    Node(usize),
    /// The box of the site with this index.
    Box(usize),
    /// The real device with this index.
    Device(usize),
}

/// Shares of some time. In the rest, all of an [`Actor`]'s threads waited.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Activity {
    /// One of them ran, or was ready to.
    pub computing: f64,
    /// None did, and one waited for the disk.
    pub on_disk: f64,
}

/// What a device finishes on its way back. The middle three may come in any order.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// A node or a box has answered.
    Dial,
    /// It has what it missed of the type that its group names first.
    FirstType,
    /// It has what it missed of all selected types.
    Content,
    /// It has the heads that it missed.
    Heads,
    /// It is in step.
    InStep,
    /// Its backlog is saved.
    BacklogSaved,
}

impl Phase {
    /// All of them, in order.
    pub const ALL: [Self; 6] =
        [Self::Dial, Self::FirstType, Self::Content, Self::Heads, Self::InStep, Self::BacklogSaved];

    /// What tables call it.
    pub fn name(self) -> &'static str {
        ["dial", "first type current", "content", "heads", "in step", "backlog saved"][self as usize]
    }
}

/// How busy some cores were, each as a share of all of them. Threads of low priority are left out.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CoreShares {
    /// The runner's cores, with any work.
    pub runner: f64,
    /// The nodes' cores, with any work.
    pub nodes: f64,
    /// The nodes' cores, with the nodes' own work.
    pub nodes_own: f64,
}

/// The refill of a node that was wiped, added or long dead.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Refill {
    /// The node.
    pub node: usize,
    /// When it was started.
    pub began: Time,
    /// When the last of its spaces showed a digest that a co-owner had just had.
    pub digest: Option<Time>,
    /// When it was ready, with all content.
    pub whole: Option<Time>,
    /// When it began to serve each of its spaces.
    pub served: Vec<Time>,
    /// What it had received when it was whole.
    pub bytes: u64,
}

/// Whose work is timed.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Hash, Serialize)]
pub enum Worker {
    /// A node's process, in CPU time.
    Node(usize),
    /// A node's core thread, in the time that its turns took.
    CoreThread(usize),
    /// A part's own process with all its devices, in CPU time.
    Runner,
    /// What a node sends, in bytes in place of seconds.
    Sending(usize),
    /// The disk that has a node's data, in the time that it had requests from anybody.
    Disk(usize),
    /// The process of a site's box, in CPU time.
    Box(usize),
    /// What that sends to devices, in bytes in place of seconds.
    BoxSending(usize),
}

/// A change that a device made.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Wrote {
    /// The author.
    pub device: usize,
    /// The type.
    pub kind: usize,
    /// The tree.
    pub tree: TreeId,
    /// The change.
    pub change: ChangeId,
    /// Its parents.
    pub parents: Marks,
    /// Its payload.
    pub payload: Mark,
    /// The payload's length.
    pub bytes: u64,
    /// When it was due. `None` if it was found on a device after its part had died before recording it.
    pub planned: Option<Time>,
    /// When the device had taken it.
    pub made: Time,
    /// Whether the author was online when it was due.
    pub online: bool,
    /// Whether it is part of the author's backlog.
    pub is_backlog: bool,
}

/// A change of a device's state.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Turn {
    /// The device.
    pub device: usize,
    /// When.
    pub at: Time,
    /// Bytes on its link since its last turn.
    pub bytes: u64,
    /// Those of them that it received.
    pub received_bytes: u64,
    /// What happened.
    pub what: Happening,
}

/// What a [`Turn`] is.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Happening {
    /// It starts from an empty store.
    Joined,
    /// Its link went silent, or its site's uplink did.
    Left,
    /// It died.
    Crashed,
    /// It runs and has its way to the cluster again.
    Back,
    /// It selects these types.
    Selected(TypeSet),
    /// It claims that its selected types are current, as of its last join, return or widening.
    ContentCurrent,
    /// It claims to be in step, likewise.
    InStep,
    /// Play ended, which ends the counting of bytes in step. It comes again if the run gives up waiting.
    PlayEnded,
    /// It claims that the backlog which it had when it last came back is saved. Being in step does not include that.
    BacklogSaved,
}

/// What a device showed of a tree. Both sets are empty if it did not know the tree.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Sighting {
    /// The type.
    pub kind: u8,
    /// The tree.
    pub tree: Prefix,
    /// Its known heads.
    pub known: Marks,
    /// Its held heads.
    pub held: Marks,
}

/// Trees read from a device to test a claim.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Probe {
    /// The device.
    pub device: usize,
    /// It claimed to have everything saved before this.
    pub as_of: Time,
    /// The types for which the claim includes content.
    pub content: TypeSet,
    /// What it showed.
    pub sightings: Vec<Sighting>,
}

/// A real device or a node.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
pub enum Replica {
    /// The device with this index.
    Device(usize),
    /// The node with this index.
    Node(usize),
}

/// A replica's final state in one type.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct View {
    /// Whose.
    pub replica: Replica,
    /// The space.
    pub space: usize,
    /// The type.
    pub kind: usize,
    /// Whether histories and payloads were read too.
    pub with_content: bool,
    /// The key of its [`Entry::Listing`].
    pub listing: Mark,
}

/// A tree that is not as it was preloaded.
#[derive(Clone, Debug, Deserialize, PartialEq, Eq, Hash, Serialize)]
pub struct Difference {
    /// The tree.
    pub tree: Prefix,
    /// Its heads; none if a preloaded tree is missing.
    pub heads: Marks,
    /// Its id, and its content if the view has content. `None` if it is pending, which is a [`Broken::WrongState`].
    pub content: Option<Fingerprint>,
}

/// What a node used.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The most memory resident at once.
    pub peak_rss_mb: f64,
    /// Bytes sent to devices and nodes.
    pub sent_bytes: u64,
    /// The size of its data at the end.
    pub disk_bytes: u64,
}

/// A broken promise.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Broken,
    /// Who showed what, and what was due.
    pub evidence: String,
}

/// The kinds of violation.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Broken {
    /// A change that was saved, or fsynced on its device, is not under a replica's heads.
    LostChange,
    /// A replica does not list a tree.
    MissingTree,
    /// A replica's heads differ from those of the record in some other way.
    WrongHeads,
    /// A replica shows a tree or a head that nobody wrote.
    NeverWritten,
    /// A device's heads no longer cover what it showed before.
    MovedBackwards,
    /// A selected tree's history or payloads are not what was written.
    WrongContent,
    /// A tree's state does not follow from the device's selection.
    WrongState,
    /// A device claimed to be in step, and was not.
    FalseStep,
    /// A member's valid write was refused or failed.
    WriteFailed,
    /// Digests still differed a minute after writes had stopped.
    DigestsDiffer,
    /// A wait did not end.
    TimedOut,
    /// A node or a device failed by itself.
    ReplicaFailed,
    /// A part or a replica left too little on record to be checked.
    Unchecked,
}
