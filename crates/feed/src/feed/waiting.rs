//! The sessions and questions that wait for barriers, in the order in which those pass.
//!
//! Only the oldest barrier of each space is asked about, so a crowd costs nothing while it waits. The node needs that
//! time for the peers whose answers the crowd is waiting for.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::SpaceId;
use instep_wire::{Channel, ConnId};

/// The most sessions let through in one turn.
const AT_ONCE: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Waiter {
    Session(ConnId, Channel),
    Questions(ConnId),
}

#[derive(Debug, Default)]
pub(crate) struct Waiting {
    /// A session that has ended keeps its place until its barrier is decided.
    spaces: BTreeMap<SpaceId, BTreeSet<(u64, Waiter)>>,
    /// Whether the last call of [`Waiting::take_decided`] may have left some.
    pub has_more: bool,
}

impl Waiting {
    pub fn add(&mut self, space: SpaceId, barrier: u64, session: Waiter) {
        self.spaces.entry(space).or_default().insert((barrier, session));
    }

    pub fn forget(&mut self, space: SpaceId) {
        self.spaces.remove(&space);
    }

    /// A few of the sessions whose barriers have passed or failed. Each space gets at least one.
    pub fn take_decided(&mut self, mut is_decided: impl FnMut(SpaceId, u64) -> bool) -> Vec<Waiter> {
        let (mut decided, share) = (Vec::new(), AT_ONCE.div_ceil(self.spaces.len().max(1)));
        self.has_more = false;
        self.spaces.retain(|space, line| {
            let full = decided.len() + share;
            while decided.len() < full && line.first().is_some_and(|(barrier, _)| is_decided(*space, *barrier)) {
                decided.extend(line.pop_first().map(|(_, session)| session));
            }
            self.has_more |= decided.len() == full && !line.is_empty();
            !line.is_empty()
        });
        decided
    }
}
