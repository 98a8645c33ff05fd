//! How many changes one turn takes, and how those who wait share them.
//!
//! A save takes several turns on two nodes, and a turn's messages leave only at its end, so long turns leave the nodes
//! waiting for each other. But with a fixed number for each turn, any other work that makes turns rare would cap the
//! rate of saving. So the number grows with the time since the last turn.

use std::time::Duration;

use instep_wire::Now;

/// About how many changes a turn logs from devices, and from each peer, while turns are frequent.
pub(crate) const TURN_CHANGES: usize = 128;
/// The same from all peers together, on a node that has yet to read some. Few saves wait for its turns, and each turn
/// has a commit and jobs to pay for.
pub(crate) const STARTING_TURN_CHANGES: usize = 512;
/// The rate that devices, and the peers together, get however rare turns are. Logging it must take well under all of
/// the time, or each turn would be longer than the last.
const CHANGES_PER_MS: u128 = 20;
const CHANGES_PER_SPACE: usize = 4;
const MOST_TURN_CHANGES: u128 = 8192;

/// When a turn is, and how many changes it may take from devices, and from the peers together.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub now: Now,
    pub allowance: usize,
}

/// How many changes a turn may take from one kind of source, `elapsed` after the last turn began.
pub(crate) fn allowance(elapsed: Duration) -> usize {
    TURN_CHANGES.max((elapsed.as_millis() * CHANGES_PER_MS).min(MOST_TURN_CHANGES) as usize)
}

/// After how many changes from devices a turn takes no further offer, if so many `spaces` have offers waiting. Each of
/// those costs the turn something, whether it is served or not.
pub(crate) fn turn_limit(allowance: usize, spaces: usize) -> usize {
    allowance + CHANGES_PER_SPACE * spaces
}

/// How many changes a turn may take from each peer, if the last took `admitted` from devices. Offers are taken whole, so
/// that can be far more than the allowance. What the peers have logged is nearer to being saved than any offer, and must not
/// be left to pile up.
pub(crate) fn keeping_up(admitted: usize) -> usize {
    TURN_CHANGES.max(2 * admitted).min(MOST_TURN_CHANGES as usize)
}

/// The most that each may have of `total`. What the modest leave goes to the others.
pub(crate) fn fair_share(total: usize, wants: impl Iterator<Item = usize>) -> usize {
    let mut wants: Vec<_> = wants.filter(|want| *want > 0).collect();
    wants.sort_unstable();
    let mut left = total;
    for (served, want) in wants.iter().enumerate() {
        let share = left / (wants.len() - served);
        if share < *want {
            return share.max(1);
        }
        left -= want;
    }
    total
}

#[test]
fn what_the_modest_leave_goes_to_the_others() {
    assert_eq!(fair_share(100, [500, 0, 1, 9, 60].into_iter()), 45);
    assert_eq!(fair_share(100, [30, 40].into_iter()), 100);
    assert_eq!(fair_share(2, [5; 8].into_iter()), 1);
}
