//! A few of a device's heads, from which a node tells about how far it has followed a type that it has no cursor for.

use bytes::Bytes;
use instep_model::{ChangeId, Digest, Prefix, TypeName};
use serde::{Deserialize, Serialize};

/// The heads of a type's last trees. A span of heads reaches those last, so no other trees are further behind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The type.
    pub ty: TypeName,
    /// Its digest on the device.
    pub digest: Digest,
    /// The first prefix that it covers.
    pub from: Prefix,
    /// A [mark](Sample::mark) for each of those trees.
    pub marks: Bytes,
}

impl Sample {
    /// About how many trees a sample covers.
    pub const TREES: usize = 2048;
    /// The most types that a node asks about.
    pub const TYPES: usize = 128;

    /// Where the sample of a type with so many `trees` begins.
    pub fn first_prefix(trees: u64) -> Prefix {
        Prefix(u64::MAX - (u64::MAX / trees.max(1)).saturating_mul(Self::TREES as u64))
    }

    /// What stands for a tree with these `heads`.
    pub fn mark<'a>(heads: impl Iterator<Item = &'a ChangeId>) -> [u8; 4] {
        heads.fold([0; 4], |mark, head| std::array::from_fn(|at| mark[at] ^ head.0[at]))
    }
}
