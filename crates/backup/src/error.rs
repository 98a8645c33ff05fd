//! Why a backup or a restore has stopped.

use instep_model::SpaceId;

/// Why a backup or a restore has stopped. Either can be repeated.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk has failed.
    #[error(transparent)]
    Io(std::io::Error),
    /// The bucket has failed.
    #[error(transparent)]
    Bucket(BucketError),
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
    /// A place that can only be a backup has no catalog.
    #[error("it has no backup")]
    NoBackup,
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

/// Why a bucket has not done something. That says nothing of its files, so it never counts as damage. A [`Storage`](crate::Storage)
/// gives it inside an [`std::io::Error`].
#[derive(Debug, Clone, thiserror::Error)]
pub enum BucketError {
    /// It may pass by itself.
    #[error("the bucket does not answer: {0}")]
    Unreachable(String),
    /// It takes a person, as a wrong credential does.
    #[error("{0}")]
    Refused(String),
    /// The lease has run out, as when the process was paused, and another writer has taken it.
    #[error("another backup has taken it over")]
    TakenOver,
}

impl From<BucketError> for std::io::Error {
    fn from(error: BucketError) -> Self {
        Self::other(error)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Bucket)
    }
}

impl Error {
    /// Whether a backup that follows waits for it to pass.
    pub(crate) fn may_pass(&self) -> bool {
        self.is_disk_full() || matches!(self, Self::Bucket(BucketError::Unreachable(_)))
    }

    /// Whether a write has found no room.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == std::io::ErrorKind::StorageFull)
    }
}

/// A result with that error.
pub type Result<T> = std::result::Result<T, Error>;
