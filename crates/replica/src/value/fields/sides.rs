//! Listing a fork's conflicts, each with what its sides have written.
//!
//! A side is the last write of a field on some branch. If it merges into an object, its value also has the earlier edits
//! of that object which it has seen, since they win or lose with it. A value that a replacement has wiped out unseen is always
//! in a side: in one of its own, if no other shows that it has lost.
//!
//! Such a list repeats things: a long name is in the path of every conflict below it, and an edit is in every side that
//! has seen it. So each top-level field has an allowance, in proportion to what was written there. Past it the field has
//! one conflict, in which every change is a side with its own edits alone.

use std::collections::BTreeMap;

use instep_model::{Json, merge_patch};

use super::{Field, Open, Origin, Write};
use crate::Side;

/// A list may take this many times the memory of the writes that it is about,
const GROWTH: usize = 4;
/// and this much besides.
const SPARE_BYTES: usize = 64 << 10;
/// About what a value or a name takes, besides its text.
const ITEM_BYTES: usize = 64;

/// The conflicts in and below the whole value, in order of path.
pub(super) fn conflicts(whole: &Field) -> Vec<Open> {
    let mut list = List::for_field(whole);
    if list.add_own(whole).is_none() {
        return vec![by_change(whole, Vec::new())];
    }
    let mut found = list.found;
    for (name, field) in &whole.below {
        let mut list = List::for_field(field);
        list.room_bytes += GROWTH * name.len();
        match list.add_all(name, field) {
            Some(()) => found.append(&mut list.found),
            None => found.push(by_change(field, vec![name.clone()])),
        }
    }
    found
}

/// One conflict for all that is written in and below a field. Nothing is repeated, so it needs no allowance.
fn by_change(field: &Field, path: Vec<String>) -> Open {
    let mut origins = BTreeMap::new();
    let mut list = List { room_bytes: usize::MAX, ..List::default() };
    let values = list.values(field, &mut |write| {
        origins.insert(write.clock.place, *write.origin);
        vec![write.clock.place]
    });
    Open { path, sides: values.into_iter().flatten().map(|(place, value)| side(origins[&place], value)).collect() }
}

pub(super) fn side(Origin { change, author, time_ms }: Origin, value: Json) -> Side {
    Side { value, change, author, time_ms }
}

/// The patch that writes `value` at `path`.
fn nested(path: &[&str], value: Json) -> Json {
    path.iter().rev().fold(value, |inner, name| Json::Object([(name.to_string(), inner)].into()))
}

/// Each method gives `None` once the allowance is used up.
#[derive(Default)]
struct List<'a> {
    path: Vec<&'a str>,
    room_bytes: usize,
    found: Vec<Open>,
}

impl<'a> List<'a> {
    fn for_field(field: &Field) -> Self {
        Self { room_bytes: SPARE_BYTES + GROWTH * field_bytes(field), ..Self::default() }
    }

    fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room_bytes.checked_sub(bytes).map(|left| self.room_bytes = left)
    }

    fn add_all(&mut self, name: &'a str, field: &'a Field) -> Option<()> {
        self.path.push(name);
        self.add_own(field)?;
        field.below.iter().try_for_each(|(name, below)| self.add_all(name, below))?;
        self.path.pop().map(drop)
    }

    /// Adds the conflict on a field itself, if it has one.
    fn add_own(&mut self, field: &Field) -> Option<()> {
        let mut wiped = field.wiped();
        let may_clash = field.may_clash();
        if !may_clash && wiped.is_empty() {
            return Some(());
        }
        let lasts = BTreeMap::from_iter(field.writes.values().map(|write| (write.clock.place, write)));
        // For each chain, how far along it each side has seen. Thousands of sides thus do not each look at every write.
        let mut sights = BTreeMap::<usize, Vec<(usize, usize)>>::new();
        for (side, Write { clock, value, .. }) in &lasts {
            let others = clock.others.iter().filter(|(chain, _)| value.is_none() && **chain != clock.chain);
            for (chain, at) in others.chain([(&clock.chain, side)]) {
                sights.entry(*chain).or_default().push((*at, *side));
            }
        }
        for sights in sights.values_mut() {
            sights.sort_unstable();
        }
        let mut sides_of = |write: &Write| {
            let seen_by = write.clock.places().into_iter().flat_map(|(chain, place)| {
                let sights = sights.get(&chain).map_or(&[][..], Vec::as_slice);
                &sights[sights.partition_point(|(at, _)| *at < place)..]
            });
            Vec::from_iter(seen_by.map(|(_, side)| *side))
        };
        let values = self.values(field, &mut sides_of)?;
        let do_clash = may_clash && values.values().any(|value| Some(value) != values.values().next());
        if do_clash {
            wiped.retain(|(_, write)| sides_of(write).is_empty());
        } else if wiped.is_empty() {
            return Some(());
        }
        let mut sides =
            BTreeMap::from_iter(values.into_iter().map(|(place, value)| (place, side(*lasts[&place].origin, value))));
        for (path, write) in wiped {
            self.spend(write_bytes(write) + path.iter().map(|name| ITEM_BYTES + name.len()).sum::<usize>())?;
            let own = sides.entry(write.clock.place).or_insert_with(|| side(*write.origin, Json::Null));
            merge_patch(&mut own.value, nested(&path, write.value.as_deref().cloned().unwrap_or_default()));
        }
        self.spend(self.path.iter().map(|name| name.len()).sum())?;
        let path = self.path.iter().map(|name| name.to_string()).collect();
        self.found.push(Open { path, sides: sides.into_values().collect() });
        Some(())
    }

    /// For each side's place, the merge patch of those writes in and below `field` that `sides_of` gives to it.
    fn values(
        &mut self,
        field: &Field,
        sides_of: &mut dyn FnMut(&Write) -> Vec<usize>,
    ) -> Option<BTreeMap<usize, Json>> {
        let mut objects = BTreeMap::<usize, BTreeMap<String, Json>>::new();
        for (name, below) in &field.below {
            for (side, value) in self.values(below, sides_of)? {
                self.spend(name.len())?;
                objects.entry(side).or_default().insert(name.clone(), value);
            }
        }
        let mut values = BTreeMap::from_iter(objects.into_iter().map(|(side, fields)| (side, Json::Object(fields))));
        let mut writes = Vec::from_iter(field.writes.values());
        // Of concurrent writes that one side has seen, the last has won.
        writes.sort_by_key(|write| std::cmp::Reverse(write.clock.place));
        let mut decided = foldhash::HashSet::default();
        for write in writes {
            for side in sides_of(write) {
                self.spend(write_bytes(write))?;
                match &write.value {
                    _ if !decided.insert(side) => {}
                    Some(value) => _ = values.insert(side, Json::clone(value)),
                    None => _ = values.entry(side).or_insert(Json::Object(BTreeMap::new())),
                }
            }
        }
        Some(values)
    }
}

fn field_bytes(field: &Field) -> usize {
    let below = field.below.iter().map(|(name, below)| ITEM_BYTES + name.len() + field_bytes(below));
    field.writes.values().map(write_bytes).chain(below).sum()
}

fn write_bytes(write: &Write) -> usize {
    write.value.as_deref().map_or(ITEM_BYTES, json_bytes)
}

pub(in crate::value) fn json_bytes(json: &Json) -> usize {
    let within = match json {
        Json::Null | Json::Bool(_) => 0,
        Json::Number(number) => number.as_str().len(),
        Json::String(text) => text.len(),
        Json::Array(items) => items.iter().map(json_bytes).sum(),
        Json::Object(fields) => fields.iter().map(|(name, part)| name.len() + json_bytes(part)).sum(),
    };
    ITEM_BYTES + within
}
