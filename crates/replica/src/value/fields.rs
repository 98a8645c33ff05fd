//! Which fields the patches of one *fork* leave in conflict. A fork is a stretch of history with concurrent changes.
//!
//! Each field keeps the writes that no later write of it follows. To tell what follows what, the changes are laid out in
//! *chains*, in which each follows the last, and each change knows how far along every chain it has seen.

use std::{collections::BTreeMap, rc::Rc};

use instep_model::{ChangeId, DeviceId, Json};

use crate::{Conflict, Side};

/// For some chains, a change's place in the fork.
type Places = BTreeMap<usize, usize>;

/// What one change has seen, itself included.
#[derive(Clone)]
struct Clock {
    chain: usize,
    place: usize,
    others: Rc<Places>,
}

impl Clock {
    fn sees(&self, chain: usize, place: usize) -> bool {
        if chain == self.chain { place <= self.place } else { self.others.get(&chain) >= Some(&place) }
    }
}

pub(super) struct Patch {
    pub change: ChangeId,
    pub author: DeviceId,
    pub time_ms: u64,
    pub json: Json,
}

impl Patch {
    /// Its part for the field at `path`, or whatever it replaces a field above that with.
    pub fn part(&self, path: &[String]) -> Option<&Json> {
        path.iter().try_fold(&self.json, |part, name| if is_merged(part) { part.get(name) } else { Some(part) })
    }
}

/// Whether this part of a patch is merged into its field. Any other replaces it.
fn is_merged(part: &Json) -> bool {
    matches!(part, Json::Object(_))
}

struct Write {
    clock: Clock,
    patch: Rc<Patch>,
    is_merged: bool,
}

#[derive(Default)]
struct Field {
    /// The writes that no other follows, by chain.
    writes: BTreeMap<usize, Write>,
    /// Where it was last replaced on each chain. That wipes out what others have merged into it, whatever comes after.
    replaced: Places,
    below: BTreeMap<String, Field>,
}

impl Field {
    fn write(&mut self, part: &Json, patch: &Rc<Patch>, clock: &Clock) {
        if let Json::Object(parts) = part {
            self.drop_seen(clock);
            parts.iter().for_each(|(name, part)| self.below.entry(name.clone()).or_default().write(part, patch, clock));
        } else {
            self.drop_all_seen(clock);
            self.replaced.insert(clock.chain, clock.place);
        }
        self.writes
            .insert(clock.chain, Write { clock: clock.clone(), patch: patch.clone(), is_merged: is_merged(part) });
    }

    /// It goes through whichever is shorter, so that thousands of concurrent writes do not each look at all the others.
    fn drop_seen(&mut self, clock: &Clock) {
        let is_seen = |write: &Write| clock.sees(write.clock.chain, write.clock.place);
        if self.writes.len() <= clock.others.len() {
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

    fn is_in_conflict(&self, path: &[String]) -> bool {
        let mut writes = self.writes.values();
        if writes.clone().all(|write| write.is_merged) {
            let has_missed = |write: &Write| self.replaced.iter().any(|(chain, at)| !write.clock.sees(*chain, *at));
            return writes.len() > 1 && writes.any(has_missed);
        }
        let first = writes.next().and_then(|write| write.patch.part(path));
        writes.any(|write| write.patch.part(path) != first)
    }

    fn collect(self, path: &mut Vec<String>, found: &mut Vec<Open>) {
        if self.is_in_conflict(path) {
            let mut writes = Vec::from_iter(self.writes.values());
            writes.sort_by_key(|write| write.clock.place);
            let side = |write: &Write| {
                let Patch { change, author, time_ms, .. } = *write.patch;
                Side { value: write.patch.part(path).cloned().unwrap_or_default(), change, author, time_ms }
            };
            found.push(Open { path: path.clone(), sides: writes.into_iter().map(side).collect() });
        }
        for (name, field) in self.below {
            path.push(name);
            field.collect(path, found);
            path.pop();
        }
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
    value: Field,
}

impl Fork {
    /// Adds the next change in replay order, given the places of those of its parents that are in the fork.
    pub fn add(&mut self, parents: &[usize], patch: Option<Patch>) {
        let place = self.clocks.len();
        let clock = match *parents {
            [parent] if self.tails[self.clocks[parent].chain] == parent => {
                Clock { place, ..self.clocks[parent].clone() }
            }
            _ => {
                let mut others = Places::new();
                for parent in parents.iter().map(|parent| &self.clocks[*parent]) {
                    for (chain, at) in parent.others.iter().chain([(&parent.chain, &parent.place)]) {
                        others.entry(*chain).and_modify(|seen| *seen = *at.max(seen)).or_insert(*at);
                    }
                }
                let seen_whole = others.iter().find(|(chain, at)| self.tails[**chain] == **at);
                Clock { chain: seen_whole.map_or(self.tails.len(), |(chain, _)| *chain), place, others: others.into() }
            }
        };
        self.tails.resize(self.tails.len().max(clock.chain + 1), place);
        self.tails[clock.chain] = place;
        if let Some(patch) = patch.map(Rc::new) {
            self.value.write(&patch.json, &patch, &clock);
        }
        self.clocks.push(clock);
    }

    pub fn into_conflicts(self) -> Vec<Open> {
        let mut found = Vec::new();
        self.value.collect(&mut Vec::new(), &mut found);
        found
    }
}
