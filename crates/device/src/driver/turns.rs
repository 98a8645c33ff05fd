//! Turns at objects, for calls that read an object and then write to it. Calls with no object in common do not wait for each other.

use std::{
    collections::{BTreeMap, HashSet},
    sync::{Condvar, Mutex, PoisonError},
};

use instep_model::TreeId;

use super::locked;

/// The calls that have their turn or wait for it.
#[derive(Default)]
pub(crate) struct Turns {
    /// The objects of each call, in order of arrival.
    line: Mutex<BTreeMap<u64, HashSet<TreeId>>>,
    has_moved: Condvar,
}

/// It ends when this is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    ticket: u64,
}

impl Turns {
    /// Waits until every earlier call with one of these `objects` has ended.
    pub(crate) fn take(&self, objects: HashSet<TreeId>) -> Turn<'_> {
        let mut line = locked(&self.line);
        let ticket = line.last_key_value().map_or(0, |(last, _)| last + 1);
        line.insert(ticket, objects);
        while line.range(..ticket).any(|(_, earlier)| !earlier.is_disjoint(&line[&ticket])) {
            line = self.has_moved.wait(line).unwrap_or_else(PoisonError::into_inner);
        }
        Turn { turns: self, ticket }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        locked(&self.turns.line).remove(&self.ticket);
        self.turns.has_moved.notify_all();
    }
}
