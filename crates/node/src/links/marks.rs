//! A position in a peer's log for each length of this node's log.

use std::collections::VecDeque;

use instep_store::Offset;
use instep_wire::Position;

/// Beyond this many, the older half is thinned, so the spacing grows with age. A coarse mark only costs repeats.
const MARKS: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct Marks(VecDeque<(Offset, Position)>);

impl Marks {
    /// Notes the `position` that goes with an own log of length `own`.
    pub fn push(&mut self, own: Offset, position: Position) {
        if self.0.back().is_some_and(|(last, _)| *last == own) {
            self.0.pop_back();
        }
        self.0.push_back((own, position));
        if self.0.len() > MARKS {
            self.thin();
        }
    }

    /// Keeps a mark only where dropping it would leave a gap of over a sixteenth of its distance from the end.
    fn thin(&mut self) {
        let end = self.0.back().map_or(0, |(own, _)| *own);
        let mut kept: VecDeque<(Offset, Position)> = VecDeque::new();
        for (at, mark) in self.0.iter().enumerate() {
            let gap = self.0.get(at + 1).zip(kept.back()).map(|(next, before)| (next.0 - before.0, end - next.0));
            if gap.is_none_or(|(gap, distance)| gap > distance / 16) {
                kept.push_back(*mark);
            }
        }
        self.0 = kept;
    }

    /// The furthest position that the own log covered when it was `own` long.
    pub fn at(&self, own: Offset) -> Option<Position> {
        let after = self.0.partition_point(|(mark, _)| *mark <= own);
        Some(self.0[after.checked_sub(1)?].1)
    }

    /// The greatest length of the own log whose mark is not beyond `position`.
    pub fn within(&self, position: &Position) -> Option<Offset> {
        let is_within = |mark: &Position| mark.boot == position.boot && mark.offset <= position.offset;
        self.0.iter().rfind(|(_, mark)| is_within(mark)).map(|(own, _)| *own)
    }

    pub fn latest(&self) -> Option<Position> {
        self.0.back().map(|(_, position)| *position)
    }
}

#[cfg(test)]
mod tests {
    use instep_wire::BootId;

    use super::*;

    #[test]
    fn old_marks_are_coarser_but_never_too_far() {
        let mut marks = Marks::default();
        for own in 1..=100_000 {
            marks.push(own, Position { node: 1, boot: BootId(1), offset: own });
        }
        assert!(marks.0.len() <= MARKS);
        assert_eq!(marks.at(0), None);
        for own in (1..=100_000).step_by(7) {
            let lag = own - marks.at(own).unwrap().offset;
            assert!(lag <= (100_000 - own) / 16 + 1, "{lag} behind at {own}");
        }
    }
}
