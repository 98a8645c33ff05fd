//! Messages that move large payloads. Whoever lacks one asks for it, so they are the same in every direction.

use bytes::Bytes;
use instep_model::{PayloadHash, SpaceId, TreeId, TypeName};
use serde::{Deserialize, Serialize};

use crate::RequestId;

/// Names one large payload.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadKey {
    /// The space, which decides who may read it.
    pub space: SpaceId,
    /// The tree's type.
    pub ty: TypeName,
    /// The tree.
    pub tree: TreeId,
    /// The hash in the change.
    pub hash: PayloadHash,
    /// The length in the change.
    pub len: u64,
}

/// A piece of a large payload that can be checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PayloadPart {
    /// The hashes of all chunks, joined.
    Hashes,
    /// The chunk with this number.
    Chunk(u32),
}

/// A request for a part, or its answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PayloadMessage {
    /// Asks for one part. A node answers a device only while that connection has a started subscription to the space.
    Want {
        /// Repeated in the answer.
        request: RequestId,
        /// Of which payload.
        key: PayloadKey,
        /// Which part.
        part: PayloadPart,
    },
    /// The part.
    Part {
        /// What it answers.
        request: RequestId,
        /// Its bytes.
        bytes: Bytes,
    },
    /// The part cannot be had here now. Ask again later, or elsewhere.
    Missing {
        /// What it answers.
        request: RequestId,
    },
}
