//! Which fields the patches of one *fork* leave in conflict. A fork is a stretch of history with concurrent changes.
//!
//! Each field keeps the writes that no later write of it has [seen](clock).

mod clock;
mod rival_puts;
mod rows;
mod sides;

use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use instep_model::{ChangeId, DeviceId, Json, OperationId, PayloadHash};

pub(super) use self::sides::json_bytes;
use self::{
    clock::{Clock, Clocks, EqualPuts, Shared, joint_reach},
    rival_puts::RivalPuts,
};
use super::history::Item;
use crate::{Conflict, Side, view::pointer_step};

/// Who made a change, and when.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub change: ChangeId,
    pub author: DeviceId,
    pub time_ms: u64,
}

pub(super) struct Patch {
    pub origin: Origin,
    pub call: Call,
    pub json: Json,
}

/// What has made a patch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Call {
    FirstPut,
    LaterPut,
    /// It writes nothing, and says that the row of its parents has been put again.
    EmptyPut,
    Edit,
}

impl Patch {
    pub fn has_effect(&self, is_repeat: bool) -> bool {
        !is_repeat && self.call != Call::EmptyPut
    }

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

impl Write {
    /// A first put only makes the objects that it merges into, and its nulls stand for absent fields. There is nothing to miss in those.
    fn is_seen_by(&self, clock: &Clock) -> bool {
        let is_of_first_put = self.clock.place < clock.first_puts;
        (is_of_first_put && matches!(self.value.as_deref(), None | Some(Json::Null))) || clock.sees(&self.clock)
    }
}

struct Replacement {
    clock: Clock,
    /// The last change on each chain that follows it and merges into its field.
    merges: BTreeMap<usize, Clock>,
}

#[derive(Default)]
struct Field {
    /// The writes that no other has seen, by chain.
    writes: BTreeMap<usize, Write>,
    /// Where it was last replaced on each chain. That wipes out what others have merged into it, whatever comes after.
    replaced: BTreeMap<usize, Clock>,
    /// The last of those, unless a field above has been replaced since.
    last_replacement: Option<Box<Replacement>>,
    /// For each plain value that a first put has given it, the puts of that value.
    first_values: BTreeMap<PayloadHash, Shared<EqualPuts>>,
    below: BTreeMap<String, Field>,
}

impl Field {
    fn write(&mut self, part: Json, origin: &Rc<Origin>, call: Call, clock: &Clock) {
        let mut write = Write { clock: clock.clone(), origin: origin.clone(), value: None };
        if let Json::Object(parts) = part {
            self.drop_seen(clock);
            for (name, part) in parts {
                self.below.entry(name).or_default().write(part, origin, call, clock);
            }
            if let Some(replacement) = &mut self.last_replacement
                && clock.follows(replacement.clock.chain, replacement.clock.place)
            {
                replacement.merges.insert(clock.chain, clock.clone());
            }
        } else {
            self.drop_all_seen(clock);
            if let Some(equals) = self.equal_puts(call, &part) {
                equals.borrow_mut().add(clock);
                write.clock.equals = (call == Call::FirstPut).then_some(equals);
            }
            self.replaced.insert(clock.chain, write.clock.clone());
            self.last_replacement = Some(Box::new(Replacement { clock: clock.clone(), merges: BTreeMap::new() }));
            write.value = Some(Box::new(part));
        }
        self.writes.insert(clock.chain, write);
    }

    /// The puts that this write of a plain `value` is to be counted among, if a first put has that value.
    fn equal_puts(&mut self, call: Call, value: &Json) -> Option<Shared<EqualPuts>> {
        match call {
            Call::FirstPut => Some(self.first_values.entry(value.value_hash()).or_default().clone()),
            Call::LaterPut if !self.first_values.is_empty() => self.first_values.get(&value.value_hash()).cloned(),
            Call::LaterPut | Call::EmptyPut | Call::Edit => None,
        }
    }

    /// It goes through whichever is shorter, so that thousands of concurrent writes do not each look at all the others.
    fn drop_seen(&mut self, clock: &Clock) {
        if self.writes.len() <= clock.others.len() + clock.first_puts || clock.has_seen_repeat {
            return self.writes.retain(|_, write| !write.is_seen_by(clock));
        }
        for chain in clock.others.keys().copied().chain([clock.chain]).chain(0..clock.first_puts) {
            if self.writes.get(&chain).is_some_and(|write| write.is_seen_by(clock)) {
                self.writes.remove(&chain);
            }
        }
    }

    fn drop_all_seen(&mut self, clock: &Clock) {
        self.drop_seen(clock);
        self.last_replacement = None;
        self.below.retain(|_, field| {
            field.drop_all_seen(clock);
            !field.writes.is_empty() || !field.below.is_empty()
        });
    }

    /// The plain values below it that its last replacement has wiped out unseen, each with its path from here.
    ///
    /// Only a write of this field that truly follows both settles that. One that has seen the value by an equal write has
    /// seen it in place, and cannot know that it is gone.
    fn wiped(&self) -> Vec<(Vec<&str>, &Write)> {
        let Some(replacement) = &self.last_replacement else { return Vec::new() };
        let settled = joint_reach(replacement.merges.values());
        let is_wiped = |Write { clock, .. }: &Write| {
            clock.place < replacement.clock.place
                && settled.get(&clock.chain).is_none_or(|reached| *reached < clock.place)
        };
        let mut wiped = Vec::new();
        self.each_value_below(&mut Vec::new(), &mut |path, write| {
            if is_wiped(write) {
                wiped.push((path.to_vec(), write));
            }
        });
        wiped
    }

    /// Visits the last write of each field below this one, if that has left a plain value there.
    fn each_value_below<'a>(&'a self, path: &mut Vec<&'a str>, visit: &mut dyn FnMut(&[&'a str], &'a Write)) {
        for (name, field) in &self.below {
            path.push(name);
            let last = field.writes.values().max_by_key(|write| write.clock.place);
            let value = last.and_then(|write| write.value.as_deref());
            if let Some(write) = last.filter(|_| value.is_some_and(|value| *value != Json::Null)) {
                visit(path, write);
            }
            // A field lists what its own replacement has wiped out, until one above it is replaced.
            if value.is_none() || field.last_replacement.is_none() {
                field.each_value_below(path, visit);
            }
            path.pop();
        }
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
        Conflict { path: self.path.iter().map(|name| pointer_step(name)).collect(), values: self.sides.clone() }
    }
}

#[derive(Default)]
pub(super) struct Fork {
    clocks: Clocks,
    value: Field,
    puts: RivalPuts,
}

impl Fork {
    /// The fork at the start of an object that has so many `first_puts`.
    pub fn starting_with(first_puts: usize) -> Self {
        Self { clocks: Clocks::starting_with(first_puts), ..Self::default() }
    }

    /// Adds the next change in replay order, given the places of those of its parents that are in the fork.
    pub fn add(&mut self, parents: &[usize], operation: Option<OperationId>, patch: Option<Patch>, is_repeat: bool) {
        let clock = self.clocks.add(parents, operation);
        let Some(patch) = patch else { return };
        self.puts.add(&patch, clock, is_repeat);
        if patch.has_effect(is_repeat) {
            self.value.write(patch.json, &Rc::new(patch.origin), patch.call, clock);
        }
    }

    /// Gives its conflicts, and adds its puts to the `row` that the earlier ones come to. `changes` are all that it was given.
    pub fn finish(self, changes: &[&Item], row: &mut Arc<Json>) -> Vec<Open> {
        let conflicts = self.puts.add_sides_to(sides::conflicts(&self.value), changes, row);
        self.puts.apply_to(row);
        conflicts
    }
}
