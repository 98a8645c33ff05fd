//! Puts that pass for repeats, although they may be news.
//!
//! Whoever has seen a put counts as having seen its twins, and the same values in first puts. But a row can return to an
//! earlier state. So if such a put was made *after* the put that has overwritten it in this way, it may have the newest row, or
//! its importer may only be behind. Nothing tells which, so it is a side of a conflict. An edit overwrites it in silence.

use std::{collections::BTreeMap, rc::Rc};

use foldhash::HashSet;
use instep_model::Json;

use super::{
    Call, Open, Origin, Patch,
    clock::{Clock, strictly_followed},
    sides::side,
};
use crate::Side;

/// Each conflict repeats its path, so all that is below a path of this size counts as one value.
const PATH_BYTES: usize = 1024;
/// About what a name in a path takes, besides its text.
const NAME_BYTES: usize = 32;

struct Writer {
    clock: Clock,
    origin: Origin,
    call: Call,
    is_repeat: bool,
}

#[derive(Clone)]
struct Write {
    by: Rc<Writer>,
    /// `None` if it merges into the field.
    value: Option<Rc<Json>>,
}

/// A field that a put in the fork has written, or the whole value.
#[derive(Default)]
pub(super) struct PutField {
    /// The last on each chain, repeats included.
    writes: BTreeMap<usize, Write>,
    /// The same, of those that replace the field.
    replacements: BTreeMap<usize, Rc<Writer>>,
    /// The last write that has an effect, and the last such replacement.
    last: Option<Write>,
    last_replacement: Option<Rc<Writer>>,
    below: BTreeMap<String, PutField>,
}

impl PutField {
    /// Adds the next patch in replay order.
    pub fn add(&mut self, Patch { origin, call, json }: &Patch, clock: &Clock, is_repeat: bool) {
        if *call != Call::Edit || !self.writes.is_empty() {
            self.write(json, &Rc::new(Writer { clock: clock.clone(), origin: *origin, call: *call, is_repeat }), 0);
        }
    }

    fn write(&mut self, part: &Json, by: &Rc<Writer>, path_bytes: usize) {
        let mut write = Write { by: by.clone(), value: None };
        match part {
            Json::Object(parts) if path_bytes < PATH_BYTES => {
                for (name, part) in parts {
                    if by.call != Call::Edit || self.below.contains_key(name) {
                        let path_bytes = path_bytes + NAME_BYTES + name.len();
                        self.below.entry(name.clone()).or_default().write(part, by, path_bytes);
                    }
                }
            }
            _ => {
                write.value = Some(Rc::new(part.clone()));
                self.replacements.insert(by.clock.chain, by.clone());
                if !by.is_repeat {
                    self.last_replacement = Some(by.clone());
                }
            }
        }
        if !by.is_repeat {
            self.last = Some(write.clone());
        }
        self.writes.insert(by.clock.chain, write);
    }

    /// The fork's other `conflicts`, with the late puts among their sides.
    pub fn add_sides_to(&self, conflicts: Vec<Open>) -> Vec<Open> {
        let mut conflicts = BTreeMap::from_iter(conflicts.into_iter().map(|open| (open.path, open.sides)));
        self.add_sides(&mut Vec::new(), &mut Vec::new(), &mut conflicts);
        conflicts.into_iter().map(|(path, sides)| Open { path, sides }).collect()
    }

    fn add_sides<'a>(&'a self, path: &mut Vec<String>, above: &mut Vec<&'a Self>, conflicts: &mut Conflicts) {
        if let Some(winner) = self.winning_put(above) {
            let late = self.late_writes(&winner.by, above);
            if !late.is_empty() {
                list(conflicts, path, side(winner.by.origin, self.part_of(&winner)), late);
            }
        }
        above.push(self);
        for (name, field) in &self.below {
            path.push(name.clone());
            field.add_sides(path, above, conflicts);
            path.pop();
        }
        above.pop();
    }

    /// The write that decides this field, if it is a later put's. To replace a field above is to remove this one.
    fn winning_put(&self, above: &[&Self]) -> Option<Write> {
        let replacements = above.iter().filter_map(|field| field.last_replacement.clone());
        let removals = replacements.map(|by| Write { by, value: Some(Rc::default()) });
        let winner = removals.chain(self.last.clone()).max_by_key(|write| write.by.clock.place);
        winner.filter(|winner| winner.by.call == Call::LaterPut)
    }

    /// The values of twins and first puts that are later than the `winner`, and that no write truly follows.
    fn late_writes(&self, winner: &Writer, above: &[&Self]) -> Vec<Side> {
        let may_pass_for_seen = |by: &Writer| by.call == Call::FirstPut || by.call == Call::LaterPut && by.is_repeat;
        let is_late = |write: &&Write| may_pass_for_seen(&write.by) && write.by.origin.time_ms > winner.origin.time_ms;
        let mut late = Vec::from_iter(self.writes.values().filter(is_late));
        if late.is_empty() {
            return Vec::new();
        }
        let replacers = above.iter().flat_map(|field| field.replacements.values());
        let followed = strictly_followed(replacers.chain(self.writes.values().map(|it| &it.by)).map(|by| &by.clock));
        late.retain(|Write { by, .. }| followed.get(&by.clock.chain) < Some(&by.clock.place));
        late.sort_by_key(|write| write.by.clock.place);
        late.into_iter().filter_map(|write| Some(side(write.by.origin, write.value.as_deref()?.clone()))).collect()
    }

    /// What a write has left in this field.
    fn part_of(&self, write: &Write) -> Json {
        let below = self.below.iter().filter_map(|(name, field)| {
            let last = field.last.as_ref().filter(|last| Rc::ptr_eq(&last.by, &write.by))?;
            Some((name.clone(), field.part_of(last)))
        });
        write.value.as_deref().cloned().unwrap_or_else(|| Json::Object(below.collect()))
    }
}

/// The sides of each conflict, by its path.
type Conflicts = BTreeMap<Vec<String>, Vec<Side>>;

/// Makes sides of those `late` values that neither the `winner` nor a conflict shows.
fn list(conflicts: &mut Conflicts, path: &[String], winner: Side, mut late: Vec<Side>) {
    let mut shown = HashSet::from_iter([winner.value.value_hash()]);
    for (above, below) in (0..=path.len()).map(|depth| path.split_at(depth)) {
        let sides = conflicts.get(above).into_iter().flatten();
        let parts = sides.filter_map(|side| below.iter().try_fold(&side.value, |part, name| part.get(name)));
        shown.extend(parts.map(Json::value_hash));
    }
    late.retain(|side| shown.insert(side.value.value_hash()));
    if !late.is_empty() {
        conflicts.entry(path.to_vec()).or_insert_with(|| vec![winner]).splice(0..0, late);
    }
}
