//! What a change carries, and how it is hashed.

use bytes::Bytes;

use crate::{PayloadHash, ids::Domain, limits::CHUNK_BYTES};

/// The hash of one chunk of a large payload.
pub type ChunkHash = [u8; 32];

/// A change's content. Its length alone decides the form, see [`crate::limits::INLINE_PAYLOAD_BYTES`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Payload {
    /// The bytes themselves.
    Inline(Bytes),
    /// A reference to bytes that travel and are stored apart.
    Large {
        /// Their number.
        len: u64,
        /// Their [`large_payload_hash`].
        hash: PayloadHash,
    },
}

impl Payload {
    /// The size in bytes.
    pub fn len(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Large { len, .. } => *len,
        }
    }

    /// Whether there are no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The hash that the change's id covers.
    pub fn hash(&self) -> PayloadHash {
        match self {
            Self::Inline(bytes) => PayloadHash(Domain::InlinePayload.hash(bytes)),
            Self::Large { hash, .. } => *hash,
        }
    }
}

/// How many chunks a large payload of `len` bytes has.
pub fn chunk_count(len: u64) -> u64 {
    len.div_ceil(CHUNK_BYTES as u64)
}

/// The hash of one chunk. All but the last are [`CHUNK_BYTES`] long.
pub fn chunk_hash(chunk: &[u8]) -> ChunkHash {
    Domain::Chunk.hash(chunk)
}

/// The hash of a large payload. Whoever has checked the list against it can check each chunk as it arrives.
pub fn large_payload_hash(len: u64, chunks: &[ChunkHash]) -> PayloadHash {
    PayloadHash(
        Domain::LargePayload.hasher().update(chunks.as_flattened()).update(&len.to_le_bytes()).finalize().into(),
    )
}
