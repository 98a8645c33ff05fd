//! Backing up a running cluster, and restoring into one. It has no sockets and no clock: the caller gives it a [`Network`].
//!
//! A backup holds changes, not disks. So it fits any map, and a restore is a union, which can be interrupted and repeated.
//! `docs/internals/restoring.md` has the design.
//!
//! | module | job |
//! |---|---|
//! | `storage` | what a backup needs of a folder or a bucket |
//! | `archive` | the files of a backup, and taking deleted data out of them |
//! | `backing_up` | getting what is new from the nodes, once or all the time |
//! | `restoring` | offering what backups and the folders of nodes and devices have |
//! | `journal` | the revocations and deletions that a backup may be too old to have, and their signed copies in a backup |

mod archive;
mod backing_up;
mod dead;
mod error;
mod journal;
mod network;
mod restoring;
mod storage;

pub use archive::{Archive, Pruned};
pub use backing_up::{
    BackedUp, BackupOptions, Clock, FollowOptions, News, Surroundings, back_up, back_up_and_prune, follow,
};
pub use error::{BucketError, Error, Result};
pub use journal::{
    Entry, Gap, Handed, Intent, Journal, JournalCopy, JournalFetcher, Pending, Reach, Scope, Signer, hand_over,
};
pub use network::{Heard, Lane, Link, Network};
pub use restoring::{Clash, DevicePlan, DeviceSource, InCluster, Outlived, Plan, Restored, Source, Timelines, Version};
pub use storage::{FileDraft, FileVersion, PayloadDraft, PayloadStore, Place, Storage, StoredFile};
