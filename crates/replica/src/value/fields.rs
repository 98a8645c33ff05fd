//! Which fields the patches of one *fork* leave in conflict. A fork is a stretch of history with concurrent changes.
//!
//! Each field keeps the writes that no later write of it follows. To tell what follows what, the changes are laid out in
//! *chains*, in which each follows the last, and each change knows how far along every chain it has seen.
//!
//! A repeat of a keyed write writes nothing. Whoever has seen it has seen the original's writes, but not what those follow.

mod sides;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use foldhash::HashMap;
use instep_model::{ChangeId, DeviceId, Json, OperationId};

use crate::{Conflict, Side};

/// For some chains, a change's place in the fork.
type Places = BTreeMap<usize, usize>;

/// What one change has seen, itself included.
#[derive(Clone)]
struct Clock {
    chain: usize,
    place: usize,
    others: Rc<Places>,
    has_seen_repeat: bool,
    /// For a change of a keyed write, the first of its repeats on each chain, as far as the fork has come.
    repeats: Option<Rc<RefCell<Places>>>,
}

impl Clock {
    fn sees(&self, other: &Self) -> bool {
        let sees = |(chain, place): (usize, usize)| {
            if chain == self.chain { place <= self.place } else { self.others.get(&chain) >= Some(&place) }
        };
        other.places().any(sees)
    }

    /// The chain and place of the change, and of its repeats.
    fn places(&self) -> impl Iterator<Item = (usize, usize)> {
        let repeats = self.repeats.iter().flat_map(|repeats| repeats.borrow().clone());
        [(self.chain, self.place)].into_iter().chain(repeats)
    }
}

/// Who made a change, and when.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub change: ChangeId,
    pub author: DeviceId,
    pub time_ms: u64,
}

pub(super) struct Patch {
    pub origin: Origin,
    pub json: Json,
}

impl Patch {
    /// Whether it writes the field at `path`, or replaces one above it.
    pub fn writes(&self, path: &[String]) -> bool {
        path.iter()
            .try_fold(&self.json, |part, name| if part.is_object() { part.get(name) } else { Some(part) })
            .is_some()
    }
}

struct Write {
    clock: Clock,
    origin: Rc<Origin>,
    /// What it replaces the field with. An object is merged into the field instead, and its parts are in those below.
    value: Option<Box<Json>>,
}

#[derive(Default)]
struct Field {
    /// The writes that no other follows, by chain.
    writes: BTreeMap<usize, Write>,
    /// Where it was last replaced on each chain. That wipes out what others have merged into it, whatever comes after.
    replaced: BTreeMap<usize, Clock>,
    below: BTreeMap<String, Field>,
}

impl Field {
    fn write(&mut self, part: Json, origin: &Rc<Origin>, clock: &Clock) {
        let value = if let Json::Object(parts) = part {
            self.drop_seen(clock);
            for (name, part) in parts {
                self.below.entry(name).or_default().write(part, origin, clock);
            }
            None
        } else {
            self.drop_all_seen(clock);
            self.replaced.insert(clock.chain, clock.clone());
            Some(Box::new(part))
        };
        self.writes.insert(clock.chain, Write { clock: clock.clone(), origin: origin.clone(), value });
    }

    /// It goes through whichever is shorter, so that thousands of concurrent writes do not each look at all the others.
    fn drop_seen(&mut self, clock: &Clock) {
        let is_seen = |write: &Write| clock.sees(&write.clock);
        if self.writes.len() <= clock.others.len() || clock.has_seen_repeat {
            return self.writes.retain(|_, write| !is_seen(write));
        }
        for chain in clock.others.keys().chain([&clock.chain]) {
            if self.writes.get(chain).is_some_and(is_seen) {
                self.writes.remove(chain);
            }
        }
    }

    fn drop_all_seen(&mut self, clock: &Clock) {
        self.drop_seen(clock);
        self.below.retain(|_, field| {
            field.drop_all_seen(clock);
            !field.writes.is_empty() || !field.below.is_empty()
        });
    }

    /// Whether one of its writes can undo another. Whether they differ is left to the caller if all are merged.
    fn may_clash(&self) -> bool {
        let mut writes = self.writes.values();
        if writes.clone().all(|write| write.value.is_none()) {
            let has_missed = |write: &Write| self.replaced.values().any(|replaced| !write.clock.sees(replaced));
            return writes.len() > 1 && writes.any(has_missed);
        }
        let first = writes.next().map(|write| &write.value);
        writes.any(|write| Some(&write.value) != first)
    }
}

/// A conflict that nothing has settled yet.
#[derive(Debug)]
pub(super) struct Open {
    pub path: Vec<String>,
    pub sides: Vec<Side>,
}

impl Open {
    pub fn to_conflict(&self) -> Conflict {
        let steps = self.path.iter().map(|name| format!("/{}", name.replace('~', "~0").replace('/', "~1")));
        Conflict { path: steps.collect(), values: self.sides.clone() }
    }
}

#[derive(Default)]
pub(super) struct Fork {
    /// By place.
    clocks: Vec<Clock>,
    /// The place of each chain's last change.
    tails: Vec<usize>,
    /// The [`Clock::repeats`] of each keyed change in it.
    repeats: HashMap<OperationId, Rc<RefCell<Places>>>,
    value: Field,
}

impl Fork {
    /// Adds the next change in replay order, given the places of those of its parents that are in the fork.
    /// A repeat has no `patch`.
    pub fn add(&mut self, parents: &[usize], operation: Option<OperationId>, patch: Option<Patch>) {
        let place = self.clocks.len();
        let mut clock = match *parents {
            [parent] if self.tails[self.clocks[parent].chain] == parent => {
                Clock { place, repeats: None, ..self.clocks[parent].clone() }
            }
            _ => {
                let mut others = Places::new();
                for parent in parents.iter().map(|parent| &self.clocks[*parent]) {
                    for (chain, at) in parent.others.iter().chain([(&parent.chain, &parent.place)]) {
                        others.entry(*chain).and_modify(|seen| *seen = *at.max(seen)).or_insert(*at);
                    }
                }
                let seen_whole = others.iter().find(|(chain, at)| self.tails[**chain] == **at);
                let chain = seen_whole.map_or(self.tails.len(), |(chain, _)| *chain);
                let has_seen_repeat = parents.iter().any(|parent| self.clocks[*parent].has_seen_repeat);
                Clock { chain, place, others: others.into(), has_seen_repeat, repeats: None }
            }
        };
        if let Some(operation) = operation {
            if let Some(repeats) = self.repeats.get(&operation) {
                repeats.borrow_mut().entry(clock.chain).or_insert(place);
                clock.has_seen_repeat = true;
            } else {
                clock.repeats = Some(self.repeats.entry(operation).or_default().clone());
            }
        }
        self.tails.resize(self.tails.len().max(clock.chain + 1), place);
        self.tails[clock.chain] = place;
        if let Some(Patch { origin, json }) = patch {
            self.value.write(json, &Rc::new(origin), &clock);
        }
        self.clocks.push(clock);
    }

    pub fn into_conflicts(self) -> Vec<Open> {
        sides::conflicts(&self.value)
    }
}
