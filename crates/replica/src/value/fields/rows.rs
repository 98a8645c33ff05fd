//! The whole rows that the puts of a fork stand for.
//!
//! A put writes only what differs from the puts that it follows. So its row is what those and its own patch come to, in the
//! order in which its device has replayed them.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use instep_model::{ChangeId, Json, Operations, merge_patch, patch_between, replay_order};

use super::{Call, Origin, Patch, clock::Clock};
use crate::value::history::Item;

pub(super) struct Put {
    pub clock: Clock,
    pub origin: Origin,
    pub call: Call,
    /// What it adds to the row. An empty put adds nothing.
    patch: Option<Json>,
    is_repeat: bool,
    /// How many puts of the fork it follows, itself included.
    depth: usize,
    /// Whether another put follows it and has seen no further ones. That one has the same values, but for those that it writes.
    is_continued: bool,
    /// The place of the first put that follows it.
    next: Option<usize>,
}

/// The puts of a fork.
#[derive(Default)]
pub(super) struct Rows {
    by_place: BTreeMap<usize, Put>,
    places_by_chain: HashMap<usize, Vec<usize>>,
}

impl Rows {
    pub fn is_empty(&self) -> bool {
        self.by_place.is_empty()
    }

    /// Adds the next put in replay order.
    pub fn add(&mut self, patch: &Patch, clock: &Clock, is_repeat: bool) {
        let mut followed = 0;
        let mut latest = None;
        for (chain, reached) in clock.reach_by_chain() {
            let places = self.places_by_chain.get(&chain).map_or(&[][..], Vec::as_slice);
            let seen = &places[..places.partition_point(|place| *place <= reached)];
            followed += seen.len();
            latest = latest.max(seen.last().copied());
            if let Some(last_seen) = seen.last().and_then(|place| self.by_place.get_mut(place)) {
                last_seen.next.get_or_insert(clock.place);
            }
        }
        if let Some(latest) = latest.and_then(|place| self.by_place.get_mut(&place)) {
            latest.is_continued |= latest.depth == followed;
        }
        let put = Put {
            clock: clock.clone(),
            origin: patch.origin,
            call: patch.call,
            patch: (patch.call != Call::EmptyPut).then(|| patch.json.clone()),
            is_repeat,
            depth: followed + 1,
            is_continued: false,
            next: None,
        };
        self.by_place.insert(clock.place, put);
        self.places_by_chain.entry(clock.chain).or_default().push(clock.place);
    }

    /// The puts that have missed another, and that no put continues. The last in replay order comes first.
    /// First puts are merged, so among themselves they are no rivals.
    pub fn rivals(&self) -> impl Iterator<Item = &Put> {
        let has_later_put = self.by_place.values().any(|put| put.call != Call::FirstPut);
        let is_rival = move |put: &&Put| has_later_put && !put.is_continued && put.depth < self.by_place.len();
        self.by_place.values().rev().filter(is_rival)
    }

    /// The first put that follows this one.
    pub fn next_after(&self, put: &Put) -> Option<&Put> {
        self.by_place.get(&put.next?)
    }

    /// Takes the `row` from before the fork to what all its puts come to.
    pub fn apply_to(&self, row: &mut Json) {
        for patch in self.by_place.values().filter(|put| !put.is_repeat).filter_map(|put| put.patch.clone()) {
            merge_patch(row, patch);
        }
    }

    /// Prepares to compare rows, given the fork's `changes` in replay order, and the row from before it.
    pub fn comparison<'a>(&'a self, changes: &'a [&'a Item], earlier_row: &Json) -> Comparison<'a> {
        let patches = self.by_place.values().filter_map(|put| put.patch.as_ref());
        let written = HashSet::from_iter(patches.flat_map(|patch| match patch {
            Json::Object(fields) => Vec::from_iter(fields.keys()),
            _ => Vec::new(),
        }));
        let fields = written.into_iter().filter_map(|name| Some((name.clone(), earlier_row.get(name)?.clone())));
        let start = Json::Object(fields.collect());
        let mut end = start.clone();
        self.apply_to(&mut end);
        let places = HashMap::from_iter(changes.iter().enumerate().map(|(place, change)| (change.id, place)));
        Comparison { rows: self, changes, places, start, end }
    }
}

/// Compares the row of one put with what all come to. It leaves out the top-level fields that no put of the fork writes.
pub(super) struct Comparison<'a> {
    rows: &'a Rows,
    changes: &'a [&'a Item],
    places: HashMap<ChangeId, usize>,
    start: Json,
    end: Json,
}

impl Comparison<'_> {
    /// The patch that would bring back the row of this put, if that differs.
    pub fn lost_by(&self, put: &Put) -> Option<Json> {
        let past = self.past_of(put);
        // In the whole fork, a twin may wait for an original that this put has not seen.
        let order = replay_order(past.iter().map(|place| self.changes[*place].replayable()), &Operations::default());
        let mut operations = HashSet::default();
        let mut row = self.start.clone();
        for place in order.into_iter().map(|at| past[at]) {
            let has_effect = self.changes[place].operation.is_none_or(|operation| operations.insert(operation.id));
            if has_effect && let Some(patch) = self.rows.by_place.get(&place).and_then(|put| put.patch.clone()) {
                merge_patch(&mut row, patch);
            }
        }
        patch_between(&self.end, &row)
    }

    /// The places of a put and of all that it follows in the fork.
    fn past_of(&self, put: &Put) -> Vec<usize> {
        let mut past = HashSet::default();
        let mut unvisited = vec![put.clock.place];
        while let Some(place) = unvisited.pop() {
            if past.insert(place) {
                unvisited.extend(self.changes[place].parents.iter().filter_map(|parent| self.places.get(parent)));
            }
        }
        past.into_iter().collect()
    }
}
