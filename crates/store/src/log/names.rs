//! The names of the files in a node's log. They say all that opening needs, so it reads no file to find its way.

use std::{fmt, ops::Range};

use instep_rules::Reliance;

use crate::{Offset, plausible};

/// The name of a pack until it is complete.
pub const DRAFT: &str = "draft";
/// Begins the name of an empty file, which ends with where an extent starts. That extent does not count while the file is there.
pub const ARRIVING: &str = "arriving-";

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PackName {
    /// The offsets that it covers.
    pub range: Range<Offset>,
    /// It is higher than that of any pack that this one replaces.
    pub generation: u64,
    pub reliance: Reliance,
    /// The extent that it is part of.
    pub extent: Option<Range<Offset>>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Name {
    /// Records as they were appended, from this offset on.
    Segment(Offset),
    /// An extent as it was written elsewhere.
    Copy(Range<Offset>),
    Pack(PackName),
}

impl Name {
    /// `None` for any other file, and for those of the first segment, which [`Segments`](super::Segments) names.
    pub fn parse(name: &str) -> Option<Self> {
        let (kind, numbers) = name.split_once('-')?;
        let numbers: Vec<_> = numbers.split('-').map(|it| plausible(it.parse().ok()?).ok()).collect::<Option<_>>()?;
        let pack = |range, generation, reliance, extent| {
            Self::Pack(PackName { range, generation, reliance: Reliance(reliance), extent })
        };
        let parsed = match (kind, &numbers[..]) {
            ("segment", &[start]) if start > 0 => Self::Segment(start),
            ("copy", &[start, end]) if start < end => Self::Copy(start..end),
            ("pack", &[start, end, generation, reliance]) if start < end => {
                pack(start..end, generation, reliance, None)
            }
            ("pack", &[start, end, generation, reliance, from, to]) if from <= start && start < end && end <= to => {
                pack(start..end, generation, reliance, Some(from..to))
            }
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

impl PackName {
    /// Where its offsets count from.
    pub fn origin(&self) -> Offset {
        self.extent.as_ref().map_or(0, |extent| extent.start)
    }

    /// The name that its bytes are bound to. A copy's packs are written before their place in the log is known.
    pub fn within_extent(&self) -> Self {
        Self { range: self.range.start - self.origin()..self.range.end - self.origin(), extent: None, ..*self }
    }

    /// The reverse.
    pub fn placed_in(&self, extent: &Range<Offset>) -> Self {
        let range = extent.start + self.range.start..extent.start + self.range.end;
        Self { range, extent: Some(extent.clone()), ..*self }
    }
}

impl fmt::Display for PackName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { range, generation, reliance: Reliance(reliance), extent } = self;
        write!(f, "pack-{:016}-{:016}-{generation}-{reliance}", range.start, range.end)?;
        extent.iter().try_for_each(|extent| write!(f, "-{}-{}", extent.start, extent.end))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(start) => write!(f, "segment-{start:016}"),
            Self::Copy(range) => write!(f, "copy-{:016}-{:016}", range.start, range.end),
            Self::Pack(name) => name.fmt(f),
        }
    }
}
