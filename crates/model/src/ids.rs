//! The 32-byte names of things: lowercase hex in text, raw bytes on the wire.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Text that is not an id.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("not {0}: expected 64 hex digits")]
pub struct ParseIdError(&'static str);

/// These order as the bytes do, and comparing them takes no call.
#[inline]
fn words(bytes: &[u8; 32]) -> (u64, u64, u64, u64) {
    let word = |at: usize| u64::from_be_bytes(bytes.as_chunks().0[at]);
    (word(0), word(1), word(2), word(3))
}

/// Lists are mostly ids, and `hex::encode` takes several times as long.
fn pad_hex(id: &[u8; 32], f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let mut digits = [0; 64];
    hex::encode_to_slice(id, &mut digits).map_err(|_| fmt::Error)?;
    f.pad(str::from_utf8(&digits).map_err(|_| fmt::Error)?)
}

macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, Default)]
        pub struct $name(pub [u8; 32]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                words(&self.0).cmp(&words(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                pad_hex(&self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseIdError($what))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                if out.is_human_readable() { out.collect_str(self) } else { self.0.serialize(out) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                if input.is_human_readable() {
                    String::deserialize(input)?.parse().map_err(de::Error::custom)
                } else {
                    Deserialize::deserialize(input).map(Self)
                }
            }
        }
    };
}

id!(
    /// A space: the hash of its cluster's admin key and its name.
    SpaceId,
    "a space id"
);
id!(
    /// The Ed25519 public key of a device, a node or the cluster's admin.
    DeviceId,
    "a device id"
);
id!(
    /// A tree, or object: the hash of its root.
    TreeId,
    "an object id"
);
id!(
    /// A change: the hash of all of it but the signature.
    ChangeId,
    "a change id"
);
id!(
    /// The hash of a payload.
    PayloadHash,
    "a payload hash"
);
id!(
    /// A summary of the heads of every tree in a type or a space.
    Digest,
    "a digest"
);

/// The first eight bytes of a tree id, which order as the ids do. Two trees can share one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default, Serialize, Deserialize)]
pub struct Prefix(#[serde(with = "postcard::fixint::be")] pub u64);

impl Prefix {
    /// The first prefix.
    pub const MIN: Self = Self(0);
    /// The last prefix.
    pub const MAX: Self = Self(u64::MAX);
}

impl TreeId {
    /// The short reference to this tree.
    pub fn prefix(&self) -> Prefix {
        let [a, b, c, d, e, f, g, h, ..] = self.0;
        Prefix(u64::from_be_bytes([a, b, c, d, e, f, g, h]))
    }

    /// The root, as the parent of the tree's first change.
    pub fn as_change(&self) -> ChangeId {
        ChangeId(self.0)
    }

    /// The id of the tree's purge, whoever signs it, and so the only head of an erased tree.
    pub fn erased_head(&self) -> ChangeId {
        ChangeId(Domain::Erased.hash(&self.0))
    }
}

impl SpaceId {
    /// The id of the space called `name` in the cluster that `admin` runs.
    pub fn named(admin: &DeviceId, name: &str) -> Self {
        Self(hash(Domain::Space, &[&admin.0, name.as_bytes()]))
    }
}

/// What a hash is of. Each has its own BLAKE3 key, so no bytes hash alike in two roles.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Space = 1,
    Root = 2,
    Change = 3,
    InlinePayload = 4,
    Chunk = 5,
    LargePayload = 6,
    Entry = 7,
    TypeDigest = 8,
    SpaceDigest = 9,
    Map = 10,
    Placement = 11,
    Operation = 20,
    Value = 21,
    Name = 22,
    Erased = 32,
    Saved = 40,
    DigestSum = 41,
    JournalLabel = 45,
    JournalContent = 46,
    CutTypes = 50,
    Cut = 51,
    Challenges = 52,
    Answer = 53,
    Enrolment = 55,
    BackupKey = 56,
    Bundle = 57,
}

impl Domain {
    pub(crate) fn key(self) -> [u8; 32] {
        let mut key = *b"instep format 1, hash domain no.";
        key[31] = self as u8;
        key
    }

    pub(crate) fn hasher(self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.key())
    }

    pub(crate) fn hash(self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.key(), bytes).into()
    }
}

/// The hash of `parts` joined. At most one part may vary in length.
pub(crate) fn hash(domain: Domain, parts: &[&[u8]]) -> [u8; 32] {
    let mut joined = smallvec::SmallVec::<[u8; 256]>::new();
    for part in parts {
        joined.extend_from_slice(part);
    }
    domain.hash(&joined)
}
