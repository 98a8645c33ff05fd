//! What a replica asks of its driver, and what it tells the application.

use bytes::Bytes;
use instep_disk::Job;
use instep_model::{ChangeId, Heads, NodeInfo, SpaceId, TreeId, TypeName};
use instep_wire::ConnId;

/// One thing for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Connect to `node`, checking its key. Answer with `connected`, or with `closed` if that fails.
    Dial {
        /// The name of the new connection. The replica picks it, and never uses it twice.
        conn: ConnId,
        /// Where to connect.
        node: NodeInfo,
        /// How.
        approach: instep_wire::Approach,
    },
    /// Send a frame, and report it with `sent` once the socket has taken it.
    Send {
        /// The connection.
        conn: ConnId,
        /// One encoded message, without a length.
        frame: Bytes,
    },
    /// Drop a connection, or give up dialling it. No answer is needed, and later input from it is ignored.
    Close {
        /// The connection.
        conn: ConnId,
    },
    /// Run this on another thread, then call `tick`.
    Job(Job),
    /// Tell the application.
    Event(Event),
}

/// A point in the replica's sequence of commits. It is durable once an [`Event::Durable`] reaches it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Commit(pub u64);

/// Names one call of `sync`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SyncToken(pub u64);

/// Something that happened. Each is given once. What came from the cluster is told as soon as it can be read, and
/// what happened here once it is durable.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// Every commit up to this one is fsynced.
    Durable(Commit),
    /// An fsync failed. The commits that were not yet durable stay, and the replica keeps trying. Until that succeeds, no
    /// write is taken, and a crash may take any of those commits.
    StorageFailed {
        /// Whether the cause is a full disk.
        full: bool,
        /// The cause, for a person to read.
        reason: String,
    },
    /// These objects have other heads, or other content here, than before. Skipped objects are included.
    Changed {
        /// Their space.
        space: SpaceId,
        /// Their type.
        ty: TypeName,
        /// The objects. One may be named twice.
        objects: Vec<TreeId>,
    },
    /// The device has written a change by itself, to show what a row that it had put unchanged has lost to an older put.
    /// It can be read at once, so it is told ahead of all other output.
    EmptyPut {
        /// Its space.
        space: SpaceId,
        /// Its commit.
        commit: Commit,
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
        /// The changes that it follows.
        parents: Heads,
    },
    /// A local change is fsynced on two owners. After a restart this may be told again.
    Saved {
        /// Its space.
        space: SpaceId,
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
    },
    /// A local change was refused, and is now on the refused list.
    Refused {
        /// Its space.
        space: SpaceId,
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
        /// Why, and whether it may be saved all the same.
        reason: crate::Refusal,
    },
    /// A local change that was unsaved or refused has been dropped, since its object is erased.
    Dropped {
        /// Its space.
        space: SpaceId,
        /// Its object.
        object: TreeId,
        /// The change.
        change: ChangeId,
    },
    /// [`Replica::last_erasure`](crate::Replica::last_erasure) has moved.
    Erasure {
        /// The space.
        space: SpaceId,
    },
    /// [`Replica::proposals`](crate::Replica::proposals) may give others than before.
    Proposals {
        /// The space.
        space: SpaceId,
    },
    /// The space's status changed: at once for its link, `in_step` and `index_complete`, and otherwise at most four
    /// times a second.
    Progress {
        /// The space.
        space: SpaceId,
    },
    /// The selected types hold all that was saved before `sync` was called, and earlier local writes are saved or refused.
    ContentSynced {
        /// The space.
        space: SpaceId,
        /// The call.
        token: SyncToken,
    },
    /// As [`Event::ContentSynced`], which comes first, and every type's heads are as recent and matched a node's digest.
    Synced {
        /// The space.
        space: SpaceId,
        /// The call.
        token: SyncToken,
    },
    /// The [`Passage`](crate::Passage) of a barrier may have changed.
    Barrier {
        /// The space.
        space: SpaceId,
    },
    /// A space has been left durably, and its large payloads are removed.
    Left {
        /// The space.
        space: SpaceId,
    },
    /// A `sync` cannot finish, because the cluster does not let this device read the space.
    SyncDenied {
        /// The space.
        space: SpaceId,
        /// The call.
        token: SyncToken,
        /// Why, for a person to read.
        reason: String,
    },
    /// A sync waits only for large payloads that the cluster has lost. It goes on waiting unless it is cancelled.
    SyncStuck {
        /// Its space.
        space: SpaceId,
        /// The sync.
        token: SyncToken,
        /// The object of one of those.
        object: TreeId,
    },
}
