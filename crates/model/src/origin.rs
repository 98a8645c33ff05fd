//! What an object that has been brought back from an export says of the one that it stands for.
//!
//! It is the operation id of its first change. So every device that holds the object can tell, the value has no trace of it,
//! and releases that do not know of origins see an operation without twins. An erasure leaves only the root, so its nonce
//! ends with the origin too.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{Mark, Nonce, OperationId, TreeId};

/// No other operation id has this bit.
const OF_AN_ORIGIN: NonZeroU64 = NonZeroU64::new(1 << 63).unwrap();
/// Where an origin starts in a nonce.
const IN_NONCE: usize = 8;

/// What an object shares with all that have been brought back in its place, or in theirs: 63 bits of its id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Origin(NonZeroU64);

impl Origin {
    /// That of an object which stands for no other.
    pub fn of(id: TreeId) -> Self {
        Self(OF_AN_ORIGIN | u64::from_be_bytes(std::array::from_fn(|at| id.0[at])))
    }

    /// The one that a first change with this `mark` gives its object.
    pub fn in_mark(mark: &Mark) -> Option<Self> {
        match mark {
            Mark::Operation(OperationId(id)) if *id >= OF_AN_ORIGIN => Some(Self(*id)),
            _ => None,
        }
    }

    /// The mark for a first change.
    pub fn mark(self) -> Mark {
        Mark::Operation(OperationId(self.0))
    }

    /// The nonce for a root, whose first half is that of a `random` one.
    pub fn nonce(self, mut random: Nonce) -> Nonce {
        random[IN_NONCE..].copy_from_slice(&self.0.get().to_be_bytes());
        random
    }

    /// The one that a root has if its object has been brought back. Any other nonce gives one that nothing else has.
    pub fn in_nonce(nonce: &Nonce) -> Self {
        Self(OF_AN_ORIGIN | u64::from_be_bytes(std::array::from_fn(|at| nonce[IN_NONCE + at])))
    }
}

impl From<Origin> for String {
    fn from(origin: Origin) -> Self {
        format!("{:x}", origin.0)
    }
}

impl TryFrom<String> for Origin {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(|bits| Self(OF_AN_ORIGIN | bits))
    }
}
