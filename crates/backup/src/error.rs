//! Why a backup or a restore has stopped.

use instep_model::SpaceId;

/// Why a backup or a restore has stopped. Either can be repeated.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk has failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// A node's folder cannot be read.
    #[error(transparent)]
    Folder(#[from] instep_node::Error),
    /// A device's folder cannot be read.
    #[error(transparent)]
    Device(#[from] instep_replica::Error),
    /// Another command has the backup.
    #[error("another backup is using it")]
    Locked,
    /// The destination has files of something else.
    #[error("it is not empty, and has no backup's catalog")]
    NotEmpty,
    /// A source is no known kind of folder.
    #[error("it is neither a backup nor the folder of a node or a device")]
    NoSource,
    /// The folder has another admin key's spaces.
    #[error("it is of another cluster")]
    OtherCluster,
    /// The folder has the runs of a cluster with the same admin key and another fork.
    #[error("it is of another cluster, since `rebuild --separate` has made one of the two; back up to a new folder")]
    OtherFork,
    /// A later release has written it.
    #[error("it has backup format {0}, which takes a newer instep")]
    Format(u8),
    /// A file of the backup fails its checks.
    #[error("{0} is damaged")]
    Damaged(String),
    /// The disk has failed to give a pack's bytes, which may be sound.
    #[error("{0} cannot be read: {1}. If that lasts, move the file away, and the next backup takes its changes again")]
    Unreadable(String, std::io::Error),
    /// No owner takes a space's changes.
    #[error("no owner takes the changes of space {space}: {why}")]
    Stuck {
        /// The space.
        space: SpaceId,
        /// The last owner's failure.
        why: String,
    },
    /// The [`Network`](crate::Network) has been told to stop.
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    /// Whether a write has found no room.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == std::io::ErrorKind::StorageFull)
    }
}

/// A result with that error.
pub type Result<T> = std::result::Result<T, Error>;
