//! What tells one run from another.

use instep_model::{DeviceId, Prefix, SpaceId};
use instep_store::Offset;

use super::run::Run;
use crate::{
    config::Config,
    history::{Detail, SLICE_BITS},
    space::{LogId, Spaces},
};

/// What a run is made of: the entries of one type after `from`, up to `to`.
///
/// A *stored* run is made from an owner's store alone. Its offsets are those of that owner's [log](Form::log), on a relay too.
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
    /// As `Heads`, from these stubs and the history after them. Its `from` is a place in their log.
    Merged(Slice, Stubs),
    /// Stored: the trees in one slice that changed, as they were at `to`.
    Stubs(LogId, Slice),
    /// Stored: as `Content`, but only the next block of the changes up to `to`. Its last piece says how far that goes.
    Stored(LogId, Option<DeviceId>),
    /// Stored: the histories up to about `to` of the trees from one prefix through another, in order of id.
    Page(LogId, Prefix, Prefix),
}

/// What tells one run of stubs from another of its type.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stubs {
    pub log: LogId,
    pub slice: Slice,
    pub from: Offset,
    pub to: Offset,
}

impl Key {
    /// The key of the stubs that it is merged from, if it is.
    pub fn stubs(&self) -> Option<Self> {
        let Form::Merged(_, Stubs { log, slice, from, to }) = self.form else { return None };
        Some(Self { form: Form::Stubs(log, slice), from, to, piece_bytes: 0, ..*self })
    }

    /// Whether it is of the heads of a long return at a site's box. Content, and the heads of devices that are nearly in step, go
    /// first there. A node does not do that, since the content of its joins has no end.
    pub fn can_wait(&self, spaces: &Spaces, config: &Config) -> bool {
        let space = spaces.peek(self.space).filter(|space| space.has_signed_source && !self.form.has_content());
        let history = space.and_then(|space| space.types.get(self.place));
        history.is_some_and(|history| history.estimate(self.from, self.to) >= config.long_round_changes)
    }

    /// This key without the trees before `first`, if that lies in its slice of heads.
    pub fn starting_at(&self, first: Prefix) -> Self {
        let mut key = self.clone();
        if let Form::Heads(slice) | Form::Merged(slice, _) = &mut key.form
            && (slice.first..=slice.last()).contains(&first)
        {
            slice.first = first;
        }
        key
    }

    /// Whether a piece of its `run` of heads begins exactly at `next`.
    pub fn has_piece_at(&self, run: &Run, next: Prefix) -> bool {
        matches!(self.form, Form::Heads(slice) | Form::Merged(slice, _) if slice.first == next)
            || run.pieces.iter().any(|piece| piece.through.checked_add(1) == Some(next.0))
    }

    /// The same for the next slice, if it is for one that is not the last.
    pub fn next_slice(&self) -> Option<Self> {
        let form = match self.form {
            Form::Heads(slice) => Form::Heads(slice.next()?),
            Form::Stubs(log, slice) => Form::Stubs(log, slice.next()?),
            Form::Merged(slice, stubs) if slice.last() < stubs.slice.last() => Form::Merged(slice.next()?, stubs),
            Form::Merged(slice, stubs) => Form::Merged(slice.next()?, Stubs { slice: stubs.slice.next()?, ..stubs }),
            Form::Content(_) | Form::Codebook | Form::Stored(..) | Form::Page(..) => return None,
        };
        Some(Self { form, ..*self })
    }
}

impl Form {
    pub fn is_page(self) -> bool {
        matches!(self, Self::Page(..))
    }

    /// Whether such a run has payloads, or parts of them.
    pub fn has_content(self) -> bool {
        !matches!(self, Self::Heads(_) | Self::Merged(..) | Self::Stubs(..))
    }

    pub fn detail(self) -> Detail {
        match self {
            Self::Heads(_) | Self::Merged(..) | Self::Stubs(..) => Detail::Heads,
            Self::Content(_) | Self::Codebook | Self::Stored(..) | Self::Page(..) => Detail::Content,
        }
    }

    /// The log that it is made from, if it is stored.
    pub fn log(self) -> Option<LogId> {
        match self {
            Self::Stubs(log, _) | Self::Stored(log, _) | Self::Page(log, ..) => Some(log),
            Self::Heads(_) | Self::Merged(..) | Self::Content(_) | Self::Codebook => None,
        }
    }
}

/// The trees whose ids start with the same `depth` bits as `first`, from that on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slice {
    pub first: Prefix,
    pub depth: u32,
}

impl Slice {
    /// `None` if no slice starts there.
    pub fn new(first: Prefix, depth: u32) -> Option<Self> {
        (depth <= SLICE_BITS && first.0 & u64::MAX >> depth == 0).then_some(Self { first, depth })
    }

    /// The slice that has `prefix`, in a span of so many `entries`, of which each slice takes at most about `slice_entries`.
    pub fn of(prefix: Prefix, entries: u64, slice_entries: u64) -> Self {
        let depth = entries.div_ceil(slice_entries).next_power_of_two().ilog2().min(SLICE_BITS);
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
