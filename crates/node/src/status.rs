//! What a node says about itself, and what an operator can ask of it.

use std::collections::BTreeMap;

use instep_model::{ClusterMap, DeviceId, Digest, NodeIndex, SpaceId, TypeName};
use serde::{Deserialize, Serialize};

use crate::{
    backup_keys::BackupKeys,
    backup_protocol::{BackupReply, BackupRequest},
    device_protocol::{LastSeen, Roster},
    ledger::{Closure, LossId},
};

/// A node at one instant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its number in the map.
    pub index: NodeIndex,
    /// Whether it has caught up, and can reach a second owner, for every space that it has.
    pub ready: bool,
    /// Whether it has lost data that is not yet made up for: read back from its peers, or copied to the new owners.
    pub recovering: bool,
    /// The peers whose logs it has yet to read to the end since it started or lost data.
    pub awaited: Vec<NodeIndex>,
    /// For whom it waits before it votes in all its spaces or ends a step of the map, and why.
    pub waits: Vec<Wait>,
    /// The absent peers that may have the only copy of a large payload.
    pub only_holders: Vec<NodeIndex>,
    /// The absent peers that it can restart without, since its other co-owners hold its notes.
    pub can_restart_without: Vec<NodeIndex>,
    /// Whether it is refusing writes because its disk is full or failing.
    pub storage_full: bool,
    /// What its disk has answered, if so.
    pub storage_error: Option<String>,
    /// Why it cannot store some large payloads, unless that is for lack of room.
    pub payload_error: Option<String>,
    /// Whether it is refusing writes because its fsyncs do not return.
    pub storage_stalled: bool,
    /// The map in force.
    pub map: ClusterMap,
    /// False while that is only the map of its cluster file, which no peer has confirmed.
    pub confirmed: bool,
    /// The change of map that is under way.
    pub transition: Option<Transition>,
    /// The successors of the newest map that have been proposed, and of which none has been chosen yet.
    pub proposals: Vec<ClusterMap>,
    /// Whether the node has left the cluster. It [may be needed](Self::may_be_switched_off) all the same.
    pub removed: bool,
    /// How many spaces it has.
    pub spaces: u64,
    /// How many of those admit no device until they are opened.
    pub closed_spaces: u64,
    /// Why they are closed.
    pub closure: Closure,
    /// Whether it has lost data, or begun empty, and has yet to read its co-owners. Until then the closure may grow.
    pub has_loss: bool,
    /// The spaces of which its folder has a copy from a backup that their owners may lack. `cluster restore` adds those.
    pub kept_spaces: Vec<SpaceId>,
    /// In how many of the spaces that it owns it has yet to catch up, or may lack a change that was saved over 3 s ago.
    pub spaces_behind: u64,
    /// In how many others it lacks the large payload of such a change, which a co-owner may have.
    pub spaces_lacking_payloads: u64,
    /// How many of the spaces that it owns cannot save, as far as it can tell: it knows of no two owners that can.
    pub spaces_unavailable: u64,
    /// How many others lack a current copy, here or on a co-owner that it misses.
    pub spaces_degraded: u64,
    /// Whether a large payload waits for room on its disk. Small writes may still fit.
    pub lacks_room: bool,
    /// How many device connections it has.
    pub devices: u64,
    /// How many subscriptions they have.
    pub subscriptions: u64,
    /// How many of those are catching up.
    pub catching_up: u64,
    /// How many devices have fetched a page in the last few seconds, as those do that widen.
    pub fetching: u64,
    /// The length of its log.
    pub log_bytes: u64,
    /// The size of its whole folder, payloads included, as last measured.
    pub disk_bytes: u64,
    /// About how much of that is the cache of runs, which gives way when the disk fills.
    pub cache_bytes: u64,
    /// The free space on its disk, if the system tells.
    pub disk_free_bytes: Option<u64>,
    /// The size of that disk.
    pub disk_total_bytes: Option<u64>,
    /// The version of instep that it runs.
    pub release: String,
    /// Changes that are logged and not yet known to be on a second owner.
    pub unsaved: u64,
    /// Large payloads of logged changes that it has yet to fetch from a peer.
    pub missing_payloads: u64,
    /// Those of them that no owner has.
    pub lost_payloads: u64,
    /// Trees with saved changes that only a log which it has set apart still has, since no owner has their parents.
    pub damaged_trees: u64,
    /// The length of the damaged logs that it has set apart, and still keeps.
    pub set_apart_bytes: u64,
    /// How many spaces it has given up and may not free yet. No erasure reaches those copies, nor a log that is set apart.
    pub former_spaces: u64,
    /// Whether its sockets cannot have the congestion control BBR, which slows devices on lossy links.
    pub lacks_bbr: bool,
    /// The nodes that it links to: its co-owners, and the other owners of what a change of map gives it or takes from it.
    pub peers: Vec<PeerStatus>,
    /// Totals since it started.
    pub counters: Counters,
    /// Large payloads of erased, expired or deleted objects that its disk refuses to remove.
    #[serde(with = "instep_wire::added")]
    pub unremoved_payloads: u64,
    /// How far the cluster's backup has got, if the node knows of one.
    #[serde(with = "instep_wire::added")]
    pub backup: Option<crate::backup_protocol::Progress>,
    /// What it holds back, and how slow its disk is.
    #[serde(with = "instep_wire::added")]
    pub strain: Strain,
    /// The free space and the size of its second disk, if it has one for large payloads.
    #[serde(with = "instep_wire::added")]
    pub payload_disk_bytes: Option<(u64, u64)>,
}

impl Status {
    /// Whether the node has left the cluster, and has nothing that the cluster may yet need.
    pub fn may_be_switched_off(&self) -> bool {
        self.removed && self.damaged_trees == 0
    }
}

/// How hard a node is pressed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Strain {
    /// The memory from which its budgets follow.
    pub memory_bytes: u64,
    /// How many devices it holds back, once for each of their spaces.
    pub waiting_devices: u64,
    /// The memory that their offers take.
    pub held_bytes: u64,
    /// How fast it has been seen to save. It takes a backlog to show the most.
    pub saving_bytes_per_s: u64,
    /// The large spaces for which its disk has no more room, although it has for others.
    pub stopped_spaces: Vec<SpaceId>,
    /// The median of its last fsyncs of the log.
    pub fsync_ms: u64,
}

instep_wire::extensible!(Strain);

/// A peer that a node waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Wait {
    /// The peer's number.
    pub peer: NodeIndex,
    /// What the node needs of it.
    pub cause: WaitCause,
}

instep_wire::extensible!(Wait);

/// What a node needs of a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitCause {
    /// Its log, which may have the only copy of a saved change.
    Log,
    /// Large payloads that it may have.
    Payloads,
    /// The same, and this node's disk has no room for them.
    Room,
    /// Its word, or that of the third owner, that it has all of this node's log.
    Acknowledgement,
    /// The end of a pledge to it, before this node may work with the third owner again.
    Pledge,
    /// Its log, only before this node votes on a change of map. The two share no space.
    Vote,
    /// What stands for a cause that only a later release knows. It stays last, and no node sends it.
    #[serde(other)]
    Unknown,
}

/// A node's view of one peer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PeerStatus {
    /// The peer's number.
    pub index: NodeIndex,
    /// Whether each is following the other's log.
    pub connected: bool,
    /// For how many seconds this node has had no link to it.
    pub absent_s: u64,
    /// How much of the peer's log this node has yet to read, as last heard.
    pub behind_bytes: u64,
    /// How much of this node's log the peer has yet to acknowledge; 0 while it is not connected.
    pub unacknowledged_bytes: u64,
    /// Whether a second process with its key has been turned away in the last ten minutes.
    pub has_twin: bool,
    /// Whether it last said that its disk is full or failing.
    pub storage_full: bool,
    /// In how many of the last heartbeats an answer of the peer's was as late as a lost packet makes it.
    #[serde(with = "instep_wire::added")]
    pub late_percent: u8,
}

instep_wire::extensible!(PeerStatus);

/// Totals since a node started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Counters {
    /// Changes that devices offered, repeats included.
    pub offered: u64,
    /// Offers answered as saved.
    pub saved: u64,
    /// Offers refused.
    pub refused: u64,
    /// Offers to be made again.
    pub deferred: u64,
    /// Changes made visible, whichever owner took them in.
    pub visible: u64,
    /// Bytes of changes sent to peers.
    pub shipped_bytes: u64,
    /// Group commits.
    pub log_syncs: u64,
    /// Pairs of co-owners gone over, for a start or for pledges.
    pub pairs_reviewed: u64,
    /// Trees that a comparison of digests found short of a change, and fetched from a peer.
    pub repaired_trees: u64,
    /// Bytes of the damaged logs that the start has found set apart.
    pub damaged_log_bytes: u64,
    /// Changes taken back from a damaged log that was set apart, because the peers had not brought them.
    pub salvaged: u64,
    /// Blocks of the log mended from its parity.
    pub mended_blocks: u64,
    /// Full passes of the scrub.
    pub scrub_passes: u64,
    /// Bytes in frames to devices.
    pub device_bytes: u64,
    /// Steps of range comparisons answered.
    pub comparison_steps: u64,
    /// Trees sent in pages and pulls.
    pub trees_served: u64,
    /// Fetches told to come back later.
    pub fetches_deferred: u64,
    /// Runs for devices that were away long: those made from this node's store.
    pub runs_made: u64,
    /// Those fetched from an owner.
    pub runs_fetched: u64,
    /// Those read from the cache on disk.
    pub cache_hits: u64,
    /// Those whose files there could not be read.
    pub cache_failures: u64,
}

instep_wire::extensible!(Counters);

/// One space on one node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SpaceStatus {
    /// The space.
    pub space: SpaceId,
    /// Its name, unless that cannot be read.
    pub name: Option<String>,
    /// How many devices are subscribed to it here.
    pub devices: u64,
    /// The digest of its saved heads. While it is being copied, those are here before its content.
    pub digest: Digest,
    /// Its number of objects, without the membership tree.
    pub objects: u64,
    /// Whether the node owns it and has caught up on it.
    pub serving: bool,
    /// Whether the node and a co-owner would save a change now.
    pub can_save: bool,
    /// Why its copy is not current. A current one has all that was saved over 3 s ago, payloads included.
    pub lack: Option<Lack>,
    /// How many of its large payloads no owner has.
    pub lost_payloads: u64,
    /// Tells that set of payloads from any other.
    pub lost_mark: u64,
    /// Whether two of its owners have lost data together, so that it admits no device until it is opened.
    pub closed: bool,
    /// Whether it has been deleted. Only its members are left then.
    pub deleted: bool,
    /// About how much of this node's disk each type's changes and large payloads took a few seconds ago.
    pub bytes_by_type: BTreeMap<TypeName, u64>,
    /// The types whose old objects take no writes, since a `cluster expire` has sealed them over 10 s ago and not gone on.
    #[serde(with = "instep_wire::added")]
    pub sealed_types: Vec<TypeName>,
    /// Whether anything in it has been erased, has expired or is deleted.
    #[serde(with = "instep_wire::added")]
    pub has_deletions: bool,
    /// How many changes of former writers each device has passed on to this node since that started.
    #[serde(with = "instep_wire::added")]
    pub passed_on: BTreeMap<DeviceId, u64>,
    /// The boxes that it admits, if its members are in memory.
    #[serde(with = "instep_wire::added")]
    pub sites: Vec<SiteStatus>,
}

instep_wire::extensible!(SpaceStatus);

/// One site in one space, as one owner sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SiteStatus {
    /// Its box.
    pub site: instep_model::Site,
    /// What people call that.
    pub label: Option<String>,
    /// How that follows the space here.
    pub link: BoxLink,
    /// How many of the site's devices have their streams from this node instead.
    pub direct_streams: u64,
    /// Those of them that wait at the gate.
    pub waiting_streams: u64,
}

instep_wire::extensible!(SiteStatus);

/// How a box follows a space.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BoxLink {
    /// It has no stream.
    #[default]
    Absent,
    /// It is catching up.
    Behind,
    /// It is being kept in step.
    InStep,
}

/// What a node's copy of a space lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// The content of its digest, whose heads have come ahead from a co-owner.
    Content,
    /// Its co-owners' word that it has all, after a start or a change of map.
    Confirmation,
    /// Changes: it is behind a co-owner's log, or hears from none.
    Changes,
    /// Large payloads that it is fetching, or has yet to look for.
    Payloads,
    /// Large payloads that it has failed to store, for the [`Status::payload_error`].
    Storage,
    /// Large payloads for which its disk has no room.
    Room,
    /// Nothing but large payloads that no owner has. Only a device that holds them can bring them back.
    LostPayloads,
    /// A disk that takes writes. It has all changes so far. A survey derives this from the node's [`Status`].
    Disk,
    /// What stands for a lack that only a later release knows. It stays last, and no node sends it.
    #[serde(other)]
    Unknown,
}

/// A change of map, as one node sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Transition {
    /// The map that the cluster is moving to.
    pub target: ClusterMap,
    /// Whether the old map is sealed. Until then the new owners are copying, and the old map is in force.
    pub sealed: bool,
    /// The new owners of moving spaces that have not finished this step.
    pub waiting_for: Vec<NodeIndex>,
    /// How much of its peers' logs this node has been through in this step.
    pub done_bytes: u64,
    /// How much there is.
    pub total_bytes: u64,
    /// Before the seal: the old and new owners of moving spaces that are out of reach, or have yet to read their co-owners.
    /// Two owners of one space hold it up.
    pub unfit: Vec<NodeIndex>,
    /// Whether an operator has asked for the change to be withdrawn. The seal may still win.
    pub is_withdrawing: bool,
}

instep_wire::extensible!(Transition);

/// What an operator asks: `ToNode::Admin(instep_wire::encode(&request))`, on a connection with the admin key.
/// A node of the map may ask the first two with its own key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answered by [`AdminReply::Status`].
    Status,
    /// Answered by [`AdminReply::Spaces`].
    Spaces,
    /// Proposes the successor of the newest map: [`Transition::target`] if there is one, or else [`Status::map`].
    /// One node is enough, and repeats do no harm. Answered by [`AdminReply::Status`] once it is on that node's disk.
    /// The nodes do the rest by themselves; it is done when the map is in force and there is no transition.
    ///
    /// It is refused if the node waits for one that the map leaves out.
    Propose(ClusterMap),
    /// [`AdminRequest::Propose`], and no node is to wait for those that the map leaves out. A change that was saved
    /// with one of them alone is lost.
    ProposeAcceptingLoss(ClusterMap),
    /// No node is to wait for this one until one of the present proposals has been chosen, so that the map which leaves
    /// it out can follow that. Answered by [`AdminReply::Status`].
    GiveUp(NodeIndex),
    /// Lets devices into the closed spaces, if this names all the [losses](Closure::losses) that close them. One node is
    /// enough. Answered by [`AdminReply::Status`] once that is on its disk.
    Open(Vec<LossId>),
    /// A step of a backup. Answered by [`AdminReply::Backup`].
    Backup(BackupRequest),
    /// Makes the connection's later offers a restore: their authors need only have been allowed at some time, and they are
    /// taken only in closed spaces. It has no answer.
    Restore {
        /// The spaces to close first.
        close: Vec<SpaceId>,
        /// Large payloads that the sender lacks. Their changes are saved without them.
        lacking: Vec<instep_wire::PayloadKey>,
        /// First puts that may never have been saved. They are refused if their create-only names are taken.
        #[serde(with = "instep_wire::added")]
        unconfirmed: Vec<instep_model::ChangeId>,
    },
    /// Proposes the [withdrawal](ClusterMap::withdrawal) of the change that is under way. A majority of the old map's nodes
    /// chooses between that and the seal. One node is enough, and repeats do no harm. Answered by [`AdminReply::Status`].
    Withdraw(ClusterMap),
    /// Asks when the node has last served each device in each space, after this one. Answered by [`AdminReply::LastSeen`].
    LastSeen(Option<(SpaceId, DeviceId)>),
    /// Asks for the members of spaces that the node owns. Answered by [`AdminReply::Roster`].
    Roster {
        /// The spaces.
        spaces: Vec<SpaceId>,
        /// The last member of the first that is known already.
        after: Option<DeviceId>,
    },
    /// Answered by [`AdminReply::Clock`]. Any key may ask it, since a space's own admins set retention too.
    Clock,
    /// Answered by [`AdminReply::Safeguards`].
    Safeguards,
    /// Answered by [`AdminReply::HighestNode`].
    HighestNode,
    /// Answered by [`AdminReply::GrantsInDoubt`]. Any admin of the space may ask it.
    GrantsInDoubt {
        /// The space.
        space: SpaceId,
        /// The admins whose grants are meant.
        authors: Vec<DeviceId>,
    },
    /// Tells of a run of the backup, for the sake of devices that keep what it lacks. Answered by [`AdminReply::Status`].
    BackupRun {
        /// The time that names it.
        time_ms: u64,
        /// Whether it has succeeded. Otherwise it is about to begin.
        is_complete: bool,
    },
    /// Answered by [`AdminReply::PastLosses`].
    PastLosses,
    /// Says that nothing in these closed spaces was saved after those times. Answered by [`AdminReply::Status`].
    RestoredAsOf(BTreeMap<SpaceId, u64>),
    /// Answered by [`AdminReply::LogHistory`].
    LogHistory,
    /// Only commands of 0.10.0 ask it. It is refused, which they take for a node that remembers nothing.
    DeletionAges(SpaceId),
    /// Says that the nodes with these keys have not been replaced, although the cluster file may lack them. Answered by
    /// [`AdminReply::KeptOut`].
    NotReplaced(Vec<DeviceId>),
    /// A step in handing over or fetching the journal. Answered by [`AdminReply::Journal`].
    Journal(crate::journal_protocol::JournalRequest),
    /// Asks whether any device has told of losses. Answered by [`AdminReply::LastSeen`], with the latest entry that does.
    ReportedLoss,
    /// Merges these into the node's. Answered by [`AdminReply::BackupKeys`] once that is on its disk.
    BackupKeys(BackupKeys),
    /// Tells of a run, for the node's metrics. Answered by [`AdminReply::Clock`].
    TimerRun(crate::figures::TimerRun),
}

/// The answer, in `ToDevice::Admin`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    /// The node's state.
    Status(Box<Status>),
    /// Every space that the node has.
    Spaces(Vec<SpaceStatus>),
    /// Why the request was turned down.
    Refused(String),
    /// A step of a backup.
    Backup(BackupReply),
    /// The next entries in the order of their [keys](LastSeen::key), or none at the end.
    LastSeen(Vec<LastSeen>),
    /// Some members.
    Roster(Roster),
    /// The node's time of day, in milliseconds since 1970.
    Clock(u64),
    /// What has to be signed afresh in the spaces that the node has closed for it. A device holds those edits, but cannot
    /// bring them back.
    Safeguards(BTreeMap<SpaceId, Vec<instep_rules::Safeguard>>),
    /// The highest number in any map that the node has entered, also one that was withdrawn.
    HighestNode(NodeIndex),
    /// The devices for which an owner may have logged a grant that is not saved, as of the node's last quorum check.
    GrantsInDoubt(std::collections::BTreeSet<DeviceId>),
    /// The losses that the node knows to have been opened, and the starts on empty disks that it knows of.
    PastLosses(std::collections::BTreeSet<LossId>),
    /// Where the node's log has come from.
    LogHistory(crate::LogHistory),
    /// Only nodes of 0.10.0 have sent it.
    DeletionAges(Vec<(Option<instep_model::TreeId>, u64)>),
    /// The keys of the map that the node still takes for replaced ones.
    KeptOut(Vec<DeviceId>),
    /// A step in handing over or fetching the journal.
    Journal(crate::journal_protocol::JournalReply),
    /// The node's.
    BackupKeys(BackupKeys),
    /// What a spare answers to everything. [`AdminRequest::Propose`] with a map that has its key makes it a node.
    StandingBy {
        /// What its disk can take.
        spare_bytes: u64,
    },
}

impl AdminRequest {
    /// Whether a backup key may ask it.
    pub(crate) fn is_of_a_backup(&self) -> bool {
        use crate::journal_protocol::JournalRequest::{Fetch, List};
        matches!(
            self,
            Self::Status | Self::Spaces | Self::Backup(_) | Self::BackupRun { .. } | Self::Journal(List | Fetch { .. })
        )
    }

    /// The request in a `ToNode::Admin`, or why it is refused.
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, String> {
        let known = instep_wire::read(bytes).map_err(|error| error.to_string())?;
        known.ok_or_else(|| format!("this node runs instep {}, which is too old for that", env!("CARGO_PKG_VERSION")))
    }
}

impl AdminReply {
    /// The reply in a `ToDevice::Admin`, from a node of this release or a later one.
    pub fn read(bytes: &[u8]) -> Result<Self, instep_wire::Malformed> {
        instep_wire::read(bytes)?.ok_or(instep_wire::Malformed("a reply that takes a newer instep"))
    }
}

#[test]
fn a_backup_key_changes_nothing_but_the_news_of_the_backup() {
    let restore = AdminRequest::Restore { close: Vec::new(), lacking: Vec::new(), unconfirmed: Vec::new() };
    let keep = AdminRequest::Journal(crate::journal_protocol::JournalRequest::Keep(Vec::new()));
    let admit = AdminRequest::BackupKeys(BackupKeys::default());
    for request in [restore, keep, admit, AdminRequest::Open(Vec::new()), AdminRequest::GiveUp(0)] {
        assert!(!request.is_of_a_backup(), "{request:?}");
    }
}

#[test]
fn the_bytes_are_as_pinned() {
    let golden = instep_golden::Golden::default().add::<AdminRequest>().add::<AdminReply>();
    let golden = golden.add::<crate::backup_protocol::Parcel>();
    golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/admin.txt"));
}
