//! The owner's log that a space's histories follow. What lies before them is asked for by its offsets.

use instep_model::NodeIndex;
use instep_store::Offset;
use instep_wire::{BootId, Cut};

/// One owner's log, in one boot. Its offsets never change their meaning.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogId {
    pub node: NodeIndex,
    pub boot: BootId,
}

/// How a space's offsets here map to those in the log. On an owner they are the same.
#[derive(Debug, Default)]
pub(crate) struct SourceLog {
    pub id: LogId,
    /// Where a relay began to follow it: in the log, and in its own offsets.
    pub from: Offset,
    pub base: Offset,
    /// On a relay, the owner's [`crate::Source::boots`].
    pub boots: Vec<(BootId, Offset)>,
}

impl SourceLog {
    /// The place in the log of an `offset` here, unless that is from a time when a relay followed another stream.
    pub fn place_of(&self, offset: Offset) -> Option<Offset> {
        Some(self.from.saturating_add(offset.checked_sub(self.base)?))
    }

    /// The offset here of a `place` in the log, unless that is from before a relay began to follow it.
    pub fn offset_of(&self, place: Offset) -> Option<Offset> {
        Some(self.base.saturating_add(place.checked_sub(self.from)?))
    }

    /// The same, with a guess for a place from before then.
    pub fn about_offset_of(&self, place: Offset) -> Offset {
        self.base.saturating_add(place).saturating_sub(self.from)
    }

    /// The place in the log of a reader that is at `offset` here, and has this `cursor`.
    pub fn place_of_reader(&self, offset: Offset, cursor: &Cut) -> Option<Offset> {
        let is_at_start = offset == 0 && cursor.0.is_empty();
        self.place_of(offset).or(is_at_start.then_some(0)).or_else(|| locate(cursor, self.id.node, &self.boots))
    }
}

/// The offset that `cursor` gives in the log of an `owner` with these `boots`.
pub(crate) fn locate(cursor: &Cut, owner: NodeIndex, boots: &[(BootId, Offset)]) -> Option<Offset> {
    let position = cursor.position(owner)?;
    let (_, end) = boots.iter().find(|(boot, _)| *boot == position.boot)?;
    Some(position.offset.min(*end))
}
