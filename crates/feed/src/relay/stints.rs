//! The offsets of a relay's copy, which go on growing when it turns from one owner to another.
//!
//! A *stint* is the time in which it follows one stream. That owner's offsets are shifted to lie after all earlier ones,
//! so sessions go on where they are. Cursors on the wire always name places in the owners' own logs.

use std::collections::VecDeque;

use instep_model::NodeIndex;
use instep_store::Offset;
use instep_wire::{BootId, Cut, Position};

use crate::space::{LogId, SourceLog, locate};

/// A cursor from before so many changes of owner is left to the owners.
const MOST_STINTS: usize = 64;

#[derive(Debug)]
pub(crate) struct Stint {
    pub owner: NodeIndex,
    /// See [`crate::Source::boots`].
    pub boots: Vec<(BootId, Offset)>,
    /// Where it begins: in the owner's log, and in the copy.
    pub from: Offset,
    pub base: Offset,
}

impl Stint {
    /// An owner takes a new boot at each change of map, and goes on with the same log.
    pub fn note_boot(&mut self, boot: BootId) {
        if self.boots.iter().all(|(known, _)| *known != boot) {
            self.boots.push((boot, Offset::MAX));
        }
    }

    pub fn log(&self) -> SourceLog {
        let id = LogId { node: self.owner, boot: self.boots.last().map(|(boot, _)| *boot).unwrap_or_default() };
        SourceLog { id, from: self.from, base: self.base, boots: self.boots.clone() }
    }

    /// The place in the copy of an offset in the owner's log.
    pub fn shift(&self, offset: Offset) -> Offset {
        self.base.saturating_add(offset.saturating_sub(self.from))
    }
}

/// Oldest first.
#[derive(Debug, Default)]
pub(crate) struct Stints(VecDeque<Stint>);

impl Stints {
    pub fn push(&mut self, stint: Stint) {
        self.0.drain(..self.0.len().saturating_sub(MOST_STINTS - 1));
        self.0.push_back(stint);
    }

    pub fn last(&mut self) -> Option<&mut Stint> {
        self.0.back_mut()
    }

    /// The latest place in the copy after which follows all that a device with this `cursor` lacks.
    pub fn locate(&self, cursor: &Cut) -> Option<Offset> {
        let mut end = Offset::MAX;
        self.0.iter().rev().find_map(|stint| {
            let last = std::mem::replace(&mut end, stint.base.saturating_sub(1));
            let offset = locate(cursor, stint.owner, &stint.boots)?;
            (offset >= stint.from).then(|| stint.shift(offset).min(last))
        })
    }

    /// The position in an owner's log up to which a type has everything, if it has the copy up to `offset`.
    pub fn position(&self, offset: Offset) -> Option<Position> {
        let stint = self.0.iter().rfind(|stint| stint.base <= offset)?;
        let offset = stint.from + (offset - stint.base);
        Some(Position { node: stint.owner, boot: stint.boots.last()?.0, offset })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_found_in_the_latest_stint_that_reaches_it_and_knows_its_boot() {
        let mut stints = Stints::default();
        for (owner, from, base) in [(1, 0, 0), (2, 5000, 1001)] {
            stints.push(Stint { owner, boots: vec![(BootId(7), Offset::MAX)], from, base });
        }
        let at = |node, boot, offset| Position { node, boot: BootId(boot), offset };
        let locate = |first, second, boot| stints.locate(&Cut(vec![at(1, 7, first), at(2, boot, second)]));
        assert_eq!([locate(900, 4000, 7), locate(900, 4999, 7), locate(900, 5100, 7)], [900, 900, 1101].map(Some));
        assert_eq!([locate(2000, 4000, 7), locate(900, 5100, 8)], [1000, 900].map(Some));
        assert_eq!(stints.locate(&Cut(vec![at(3, 7, 900)])), None);
        assert_eq!([1000, 1101].map(|offset| stints.position(offset)), [Some(at(1, 7, 1000)), Some(at(2, 7, 5100))]);
    }
}
