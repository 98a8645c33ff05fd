//! Choosing the runs of heads for a cursor from before the history, so that a crowd needs few scans of the index.
//!
//! The span to the goal is split at an *edge*: stubs from the index stand for all before it, and the history for the rest. The
//! choice follows from offsets alone, so that an owner and its relays mostly come to the same one.

use std::sync::Arc;

use instep_model::Prefix;
use instep_store::Offset;

use super::key::{Form, Key, Slice, Stubs};
use crate::{
    history::{Detail, SMALLEST_RECORD_BYTES},
    space::{Mark, Space},
};

/// A span may start this share earlier than it has to, so that devices with one goal share its runs.
const SPARE_SHARE: u64 = 32;
/// The history after the edge has at most one entry for so many trees. An entry costs each merge more than a stub does.
const TREES_PER_ENTRY: u64 = 4;
/// One job scans at most this many times the trees that it is likely to take.
const MOST_SPARSENESS: u64 = 32;

/// The key of the run that has the tree at `next`, for a reader that lacks the heads from the place `cursor` in the owner's log
/// up to the cut at `goal`. `None` if that cut is gone, or is in another log.
pub(crate) fn merged_heads(
    space: &Space,
    place: usize,
    cursor: Offset,
    goal: Offset,
    next: Prefix,
    slice_entries: u64,
) -> Option<Key> {
    let (history, log) = (&space.types[place], &space.log);
    let trees = history.state_at(goal)?.trees;
    log.place_of(goal)?;
    let to = history.least(goal).max(log.base);
    // The older half of the history may be trimmed before the crowd is through.
    let entries = (history.count(0, to) / 2).min((trees / TREES_PER_ENTRY).max(slice_entries));
    let earliest = history.earlier(to, entries, Detail::Heads).clamp(log.base, to);
    let edge = roundest(log.place_of(earliest)?, log.place_of(to)?);

    let from = round_down(cursor.min(edge), edge.saturating_sub(cursor) / SPARE_SHARE);
    let stubs_from = edge.saturating_sub((edge - from).checked_next_power_of_two()?);
    let most_stubs = trees.min((edge - stubs_from) / SMALLEST_RECORD_BYTES).max(trees / MOST_SPARSENESS);
    let stubs = Stubs { log: log.id, slice: Slice::of(next, most_stubs, slice_entries), from: stubs_from, to: edge };
    let slice = Slice::of(next, most_stubs.max(history.count(log.offset_of(edge)?, to)), slice_entries);
    Some(Key { space: space.id, place, form: Form::Merged(slice, stubs), from, to, piece_bytes: 0 })
}

/// A recent cut, which is the same for most goals that are about as old as this one.
pub(crate) fn shared_goal(space: &Space, goal: Offset) -> Option<&Arc<Mark>> {
    let (log, newest) = (&space.log, space.cuts.newest()?.offset);
    let place = roundest(log.place_of(goal.midpoint(newest))?, log.place_of(newest)?);
    space.cuts.at_or_before(log.offset_of(place)?).filter(|mark| mark.offset > goal)
}

/// The number from `least` to `most` that the highest power of two divides.
fn roundest(least: u64, most: u64) -> u64 {
    least.checked_sub(1).map_or(0, |before| round_down(most, before ^ most))
}

/// Rounds to a multiple of the greatest power of two within `step`.
fn round_down(number: u64, step: u64) -> u64 {
    number & u64::MAX << step.max(1).ilog2()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_roundest_number_of_a_range_has_the_most_trailing_zeros() {
        for least in 0..70 {
            for most in least..70 {
                assert_eq!(Some(roundest(least, most)), (least..=most).max_by_key(|number| number.trailing_zeros()));
            }
        }
    }
}
