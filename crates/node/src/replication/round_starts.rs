//! When the latest rounds began. A round that passes vouches for what was saved before its start, however late it passes.

use std::{collections::VecDeque, time::Duration};

use instep_wire::Now;

use crate::protocol::Round;

/// Rounds that begin this close together count as begun with the first.
const GRAIN: Duration = Duration::from_millis(10);
const KEPT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct RoundStarts(VecDeque<(Round, Now)>);

impl RoundStarts {
    pub(super) fn note(&mut self, round: Round, now: Now) {
        if self.0.back().is_none_or(|(_, at)| now >= *at + GRAIN) {
            self.0.drain(..self.0.len().saturating_sub(KEPT));
            self.0.push_back((round, now));
        }
    }

    /// A moment before which `round` did not begin.
    pub fn of(&self, round: Round) -> Now {
        let earlier = self.0.partition_point(|(first, _)| *first <= round);
        earlier.checked_sub(1).map_or(Now::ZERO, |last| self.0[last].1)
    }
}
