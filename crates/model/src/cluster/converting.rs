//! Taking a cluster that places each space by itself, as all did up to 0.8.0, to groups.
//!
//! Nine copies in ten move on the way, and a node frees a copy only after the map that has moved it. So each map takes a
//! sixteenth of every group's range. All nodes then copy side by side, and each gains about as much as it loses.

use super::pieces::{ALL, Piece, Spaces};
use super::{ClusterMap, MapError, OWNERS, SpaceRange};
use crate::SecretKey;

/// In how many maps all spaces move.
pub const STEPS: u64 = 16;

impl ClusterMap {
    /// The successor with more of the spaces in groups, or `None` if all are.
    pub fn step_towards_groups(&self, admin: &SecretKey) -> Result<Option<Self>, MapError> {
        if self.is_all_in_groups() {
            return Ok(None);
        }
        let mut next = self.next_draft()?;
        let mut pieces = Vec::from_iter(self.pieces());
        let mut gaps = self.gaps(admin)?;
        // Three nodes own everything either way, so nothing moves.
        let steps = if self.nodes.len() == OWNERS { 1 } else { STEPS };
        let left: u64 = gaps.iter().map(Piece::width).sum();
        let steps_left = ((left * steps + ALL / 2) / ALL).max(1);
        next.ranges.clear();
        for gap in &mut gaps {
            if let Some(Piece { spaces: Spaces::Range { from, .. }, .. }) = gap.split_off(gap.width() / steps_left) {
                next.ranges.push(SpaceRange { from: from as u32, group: None });
            }
        }
        pieces.append(&mut gaps);
        next.write_table(pieces);
        next.signed(admin).map(Some)
    }

    /// The share of all ids that have a group, from 0 to 1.
    pub fn grouped_share(&self) -> f64 {
        self.pieces().map(|piece| piece.width()).sum::<u64>() as f64 / ALL as f64
    }

    /// The ranges that have no group, each with the owners that a new table would give it. Those are the same at each step,
    /// unless nodes have come or gone between two.
    fn gaps(&self, admin: &SecretKey) -> Result<Vec<Piece>, MapError> {
        let goal = self.clone().with_new_table(admin, 0)?;
        let mut starts = Vec::from_iter(self.ranges.iter().chain(&goal.ranges).map(|range| range.from));
        starts.sort_unstable();
        starts.dedup();
        let ends = starts.iter().skip(1).map(|end| u64::from(*end)).chain([ALL]);
        let ungrouped = starts.iter().zip(ends).filter(|(start, _)| self.owners_at(**start).is_none());
        let gap = |(start, end): (&u32, u64)| {
            let from = u64::from(*start);
            Some(Piece { spaces: Spaces::Range { from, width: end - from }, owners: goal.owners_at(*start)? })
        };
        Ok(ungrouped.filter_map(gap).collect())
    }
}
