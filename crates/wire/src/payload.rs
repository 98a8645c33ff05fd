//! Messages that move large payloads. Whoever lacks one asks for it, so they are the same in every direction.

use bytes::Bytes;
use instep_model::{ChunkHash, PayloadHash, SpaceId, TreeId, TypeName, chunk_count, limits::CHUNK_BYTES};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    RequestId,
    batch::section::{deflate, inflate},
};

/// So many bytes are tried first, so that a photo costs next to nothing.
const TRIAL_BYTES: usize = 2048;
/// Packed bytes stand for at most this many times as many, so that a frame's length bounds the memory that it takes.
const MOST_SHRINKING: usize = 16;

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
    /// The same for the hashes.
    RestOfHashes {
        /// How many of their bytes to leave out.
        from: u32,
    },
}

impl PayloadPart {
    /// The chunk that it lies in, or `None` for the hashes.
    pub fn chunk(self) -> Option<u32> {
        match self {
            Self::Hashes | Self::RestOfHashes { .. } => None,
            Self::Chunk(chunk) | Self::Rest { chunk, .. } => Some(chunk),
        }
    }

    /// The part that can be checked, of which this is all or the end.
    pub fn whole(self) -> Self {
        self.chunk().map_or(Self::Hashes, Self::Chunk)
    }

    /// Where in that it begins.
    pub fn start(self) -> usize {
        match self {
            Self::Hashes | Self::Chunk(_) => 0,
            Self::Rest { from, .. } | Self::RestOfHashes { from } => from as usize,
        }
    }

    /// The chunk that it lies in, and where it begins there.
    pub fn in_chunk(self) -> Option<(u32, usize)> {
        Some((self.chunk()?, self.start()))
    }

    /// All of the whole part but the bytes before `from`.
    pub fn rest(self, from: u32) -> Self {
        self.chunk().map_or(Self::RestOfHashes { from }, |chunk| Self::Rest { chunk, from })
    }

    /// Whether it has this payload's last byte.
    pub fn ends(self, key: &PayloadKey) -> bool {
        self.chunk().is_some_and(|chunk| u64::from(chunk) + 1 == chunk_count(key.len))
    }

    /// Its length in this payload, which is 0 if that has no such part.
    pub fn bytes(self, key: &PayloadKey) -> u64 {
        let whole = match self.chunk() {
            None => chunk_count(key.len) * size_of::<ChunkHash>() as u64,
            Some(chunk) => key.len.saturating_sub(u64::from(chunk) * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64),
        };
        whole.saturating_sub(self.start() as u64)
    }
}

impl PayloadKey {
    /// Whether all of this payload goes ahead of an answer that has so many `bytes` left. A chunk takes nearly a minute on
    /// the thinnest link.
    pub fn overtakes(&self, bytes: u64) -> bool {
        self.len <= bytes.min(CHUNK_BYTES as u64) / 2
    }
}

/// A request for a part, or its answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    /// A `Piece` or a `Part` whose bytes are compressed. It is decoded as that, so no receiver meets it.
    Packed {
        /// What it answers.
        request: RequestId,
        /// Whether it is a `Part`.
        is_last: bool,
        /// How many bytes it stands for.
        len: u32,
        /// A zstd frame.
        bytes: Bytes,
        /// As much as keeps it from standing for too many.
        padding: Bytes,
    },
}

impl Serialize for PayloadMessage {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, out)
    }
}

impl<'de> Deserialize<'de> for PayloadMessage {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let message = Self::deserialize(input)?;
        let Self::Packed { request, is_last, len, bytes, padding } = &message else { return Ok(message) };
        let most = CHUNK_BYTES.min(MOST_SHRINKING * (bytes.len() + padding.len()));
        let bytes = Some(*len as usize).filter(|len| *len <= most).and_then(|len| inflate(bytes, len));
        let bytes = bytes.ok_or_else(|| de::Error::custom("a part does not inflate as stated"))?;
        Ok(Self::plain(*request, bytes.into(), *is_last))
    }
}

impl PayloadMessage {
    /// The next message of an answer of which `rest` is left. It has about `frame_bytes`, compressed if that pays, and what
    /// those stand for is taken off `rest`.
    pub fn next_of(request: RequestId, rest: &mut Bytes, frame_bytes: usize) -> Self {
        let len_for = |room: usize| if rest.len() > room + room / 4 { room } else { rest.len() };
        let pack = |len: usize| deflate(&rest[..len]).filter(|packed| packed.len() < len - len / 8);
        let mut len = rest.len().min(TRIAL_BYTES);
        let mut packed = pack(len);
        // Each attempt says how much would fill a frame. Longer ones mostly shrink further, but need not.
        for _ in 0..3 {
            let Some(packed_len) = packed.as_ref().map(Vec::len) else { break };
            let fitting = len_for(frame_bytes * len / packed_len.max(len / MOST_SHRINKING)).min(CHUNK_BYTES);
            if len <= fitting && fitting < 2 * len && fitting < rest.len() || len == fitting {
                break;
            }
            len = fitting;
            packed = pack(fitting);
        }
        let Some(packed) = packed.filter(|packed| packed.len() <= frame_bytes + frame_bytes / 4) else {
            let bytes = rest.split_to(len_for(frame_bytes));
            return Self::plain(request, bytes, rest.is_empty());
        };
        let padding = vec![0; len.div_ceil(MOST_SHRINKING).saturating_sub(packed.len())].into();
        *rest = rest.slice(len..);
        Self::Packed { request, is_last: rest.is_empty(), len: len as u32, bytes: packed.into(), padding }
    }

    fn plain(request: RequestId, bytes: Bytes, is_last: bool) -> Self {
        if is_last { Self::Part { request, bytes } } else { Self::Piece { request, bytes } }
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{decode, encode};

    /// The bytes on the wire for `part`, once it has come through whole and in frames of about the right size.
    fn sent_bytes(part: &[u8], frame_bytes: usize) -> usize {
        let (mut rest, mut received, mut sent) = (Bytes::copy_from_slice(part), Vec::new(), 0);
        loop {
            let frame = encode(&PayloadMessage::next_of(1, &mut rest, frame_bytes));
            assert!(frame.len() <= frame_bytes + frame_bytes / 4 + 16, "{} for {frame_bytes}", frame.len());
            sent += frame.len();
            match decode(&frame).unwrap() {
                PayloadMessage::Piece { bytes, .. } => received.extend(bytes),
                PayloadMessage::Part { bytes, .. } if [&received, &bytes[..]].concat() == part => return sent,
                other => panic!("{other:?}"),
            }
        }
    }

    #[test]
    fn a_part_is_compressed_where_that_pays_on_any_link() {
        let noise = Vec::from_iter((0..CHUNK_BYTES as u64 / 8).flat_map(|at| xxh3_64(&at.to_le_bytes()).to_le_bytes()));
        let row = |byte: &u8| format!(r#"{{"sensor":"axle {}","celsius":{byte},"state":"ok"}},"#, byte % 7);
        let json = &String::from_iter(noise.iter().map(row)).into_bytes()[..CHUNK_BYTES];
        let mixed = [&json[..5000], &noise[..50_000], &[0; 50_000], &json[..77]].concat();
        for frame_bytes in [256, 1500, 20_000, 112 << 10] {
            assert!(sent_bytes(json, frame_bytes) < CHUNK_BYTES / 5);
            assert!(sent_bytes(&[0; CHUNK_BYTES], frame_bytes) < CHUNK_BYTES / 14);
            assert!(sent_bytes(&noise, frame_bytes) <= CHUNK_BYTES + 5 * CHUNK_BYTES.div_ceil(frame_bytes));
            assert!(sent_bytes(&mixed, frame_bytes) < mixed.len() * 3 / 5);
        }
    }

    #[test]
    fn a_packed_part_stands_for_no_more_than_it_may() {
        let is_read = |full: usize, len: usize, padding: usize| {
            let (bytes, padding) = (deflate(&vec![0; full]).unwrap().into(), vec![0; padding].into());
            let message = PayloadMessage::Packed { request: 1, is_last: true, len: len as u32, bytes, padding };
            decode::<PayloadMessage>(&encode(&message)).is_ok()
        };
        assert!(is_read(9000, 9000, 600) && !is_read(9000, 9000, 500));
        assert!(!is_read(9000, 8999, 600) && !is_read(9000, 9001, 600) && !is_read(1 << 20, 1 << 20, 1 << 20));
    }
}
