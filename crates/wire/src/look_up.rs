//! Asking for one object as it is now, or for what has been erased, while the stream is behind.

use bytes::Bytes;
use instep_model::{Heads, Since, TreeId, TypeName};
use serde::{Deserialize, Serialize};

use crate::limits::LOOKED_UP_HEADS;

/// What a device asks in [`crate::ToNode::LookUp`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LookUp {
    /// One object.
    Tree {
        /// Its id.
        tree: TreeId,
        /// Its type, if the device knows the object.
        ty: Option<TypeName>,
        /// What the device has of it, in at most [`LOOKED_UP_HEADS`] heads.
        since: Since,
    },
    /// The objects that have been erased since this place.
    Purges(PurgeCursor),
}

impl LookUp {
    /// Whether a node takes it.
    pub fn is_within_limits(&self) -> bool {
        !matches!(self, Self::Tree { since, .. } if since.named() > LOOKED_UP_HEADS)
    }
}

/// How far a device has read a space's purges. Each owner has them in its own order, and starts again unless the sum matches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeCursor {
    /// How many it has read.
    pub count: u64,
    /// The wrapping sum of the first 8 bytes of their trees' ids, big-endian.
    pub sum: u64,
}

/// What a node has found.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// It cannot tell cheaply, or lacks what the device holds. The stream will show.
    Unknown,
    /// No change of such an object is saved.
    Absent,
    /// It has the object.
    Tree {
        /// The node's heads of it.
        heads: Heads,
        /// Encoded [`crate::Record`]s of the oldest changes that the device lacks, parents first.
        records: Bytes,
        /// Whether there are more.
        is_cut: bool,
        /// If the history is long: what to ask with for those, in place of heads.
        rest: Option<Since>,
    },
    /// The object was erased, and its purge has expired since.
    Erased,
    /// The next objects that have been erased.
    Purges {
        /// There are none at the end.
        trees: Vec<TreeId>,
        /// What to ask with for more.
        next: PurgeCursor,
    },
}
