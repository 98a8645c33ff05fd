//! Finding the few types that have changed among thousands, without naming the others.
//!
//! Types fall into groups by their names. A device states a digest for each group, and only the groups that differ take a
//! cursor, a place in `Started` and a frame for each type.

use instep_model::{Digest, TypeName, space_digest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// With no more types than these, their cursors cost less than a further round trip.
const FEW_TYPES: usize = 128;
/// About how many types share a group.
const GROUP_TYPES: usize = 16;
const MOST_GROUPS: usize = 1024;

/// A digest for each group of a space's types, of which the membership is none. It is empty if types are few.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups(Vec<Digest>);

impl Groups {
    /// Those for a device with these types.
    pub fn of(types: Vec<(TypeName, Digest)>) -> Self {
        if types.len() <= FEW_TYPES {
            return Self::default();
        }
        Self::with_count(types.len().div_ceil(GROUP_TYPES).min(MOST_GROUPS), types)
    }

    fn with_count(count: usize, types: Vec<(TypeName, Digest)>) -> Self {
        let mut groups = vec![Vec::new(); count];
        for entry in types {
            groups[group_of(&entry.0, count)].push(entry);
        }
        Self(groups.into_iter().map(space_digest).collect())
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Whether there are no more than a device makes.
    pub fn is_within_limit(&self) -> bool {
        self.0.len() <= MOST_GROUPS
    }

    /// The groups in which a node with these types has something else.
    pub fn differing(&self, types: Vec<(TypeName, Digest)>) -> Differing {
        if self.is_empty() {
            return Differing::default();
        }
        Differing(
            self.0.iter().zip(Self::with_count(self.0.len(), types).0).map(|(own, other)| *own != other).collect(),
        )
    }
}

fn group_of(ty: &TypeName, count: usize) -> usize {
    (xxh3_64(ty.as_str().as_bytes()) % count as u64) as usize
}

/// For each group, whether its digests differ.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Differing(Vec<bool>);

impl Differing {
    /// Whether any group does.
    pub fn is_any(&self) -> bool {
        self.0.contains(&true)
    }

    /// Whether `ty` is not known to be the same on both sides.
    pub fn has(&self, ty: &TypeName) -> bool {
        self.0.is_empty() || self.0[group_of(ty, self.0.len())]
    }
}
