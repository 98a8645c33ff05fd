//! Asking for one object as it is now, while the stream is still behind.

use bytes::Bytes;
use instep_model::{Heads, Since, TreeId, TypeName};
use serde::{Deserialize, Serialize};

/// What a device asks in [`crate::ToNode::LookUp`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookUp {
    /// The object.
    pub tree: TreeId,
    /// Its type, if the device knows the object.
    pub ty: Option<TypeName>,
    /// What the device has of it, in at most [`crate::limits::LOOKED_UP_HEADS`] heads.
    pub since: Since,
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
}
