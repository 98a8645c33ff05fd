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
    /// The end of a chunk whose first bytes came before a link was cut.
    Rest {
        /// The chunk's number.
        chunk: u32,
        /// How many of its bytes to leave out.
        from: u32,
    },
}

impl PayloadPart {
    /// The chunk that it lies in and where it begins there, or `None` for the hashes.
    pub fn in_chunk(self) -> Option<(u32, usize)> {
        match self {
            Self::Hashes => None,
            Self::Chunk(chunk) => Some((chunk, 0)),
            Self::Rest { chunk, from } => Some((chunk, from as usize)),
        }
    }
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
    /// The part, or what its pieces have left of it.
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
    /// The next bytes of a part that would hold up a thin link for too long in one frame. A `Part` or `Missing` follows.
    Piece {
        /// What it answers.
        request: RequestId,
        /// The bytes.
        bytes: Bytes,
    },
}

impl PayloadMessage {
    /// The next message of an answer of which `rest` is left, with about `frame_bytes` taken off that.
    pub fn next_of(request: RequestId, rest: &mut Bytes, frame_bytes: usize) -> Self {
        match rest.len() > frame_bytes + frame_bytes / 4 {
            true => Self::Piece { request, bytes: rest.split_to(frame_bytes) },
            false => Self::Part { request, bytes: std::mem::take(rest) },
        }
    }
}
