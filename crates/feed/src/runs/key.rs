//! What tells one run from another.

use instep_model::{DeviceId, Prefix, SpaceId};
use instep_store::Offset;

use crate::history::{Detail, SLICE_BITS};

/// A slice has at most about this many entries. That bounds a job, and what a device of its own keeps in the cache.
const SLICE_ENTRIES: u64 = 8192;

/// What a run is made of: the entries of one type after `from`, up to `to`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub to: Offset,
    pub from: Offset,
    pub place: usize,
    pub form: Form,
    /// About the size of each piece.
    pub piece_bytes: usize,
    pub space: SpaceId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Form {
    /// The heads at `to` of the trees in one slice, in order of id.
    Heads(Slice),
    /// The changes in log order. Those of this author, if one is given, are only named.
    Content(Option<DeviceId>),
    /// No pieces, but the codebook that is learned from the changes.
    Codebook,
}

impl Form {
    pub fn detail(self) -> Detail {
        match self {
            Self::Heads(_) => Detail::Heads,
            Self::Content(_) | Self::Codebook => Detail::Content,
        }
    }
}

/// The trees whose ids start with the same `depth` bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slice {
    pub(super) first: Prefix,
    pub(super) depth: u32,
}

impl Slice {
    /// The slice that has `prefix`, in a span of so many `entries`.
    pub fn of(prefix: Prefix, entries: u64) -> Self {
        let depth = entries.div_ceil(SLICE_ENTRIES).next_power_of_two().ilog2().min(SLICE_BITS);
        Self { first: Prefix(prefix.0 & !(u64::MAX >> depth)), depth }
    }

    /// The slice after this one.
    pub fn next(self) -> Option<Self> {
        Some(Self { first: Prefix(self.last().0.checked_add(1)?), ..self })
    }

    pub(super) fn last(self) -> Prefix {
        Prefix(self.first.0 | u64::MAX >> self.depth)
    }
}
