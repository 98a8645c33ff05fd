//! Puts whose rows have lost to puts that had not seen them.
//!
//! A put can lose a field without having written it in vain: it may have left the field unwritten, or be the twin of a step
//! that another importer has gone past. Its [row](super::rows) may still be the newest. Nothing tells, and clocks can be
//! wrong. So it is a side wherever another put decides a field differently, until a write of that field truly follows it.
//! An edit overwrites it in silence, since a row that is put again must not be in conflict with the edits.

use std::{cell::OnceCell, collections::BTreeMap, rc::Rc, sync::Arc};

use foldhash::HashSet;
use instep_model::{Json, PayloadHash};

use super::{
    Call, Open, Origin, Patch,
    clock::{Clock, Places, strictly_followed},
    rows::{Put, Rows},
    sides::side,
};
use crate::{Side, value::history::Item};

/// Each conflict repeats its path, so all that is below a path of this size counts as one value.
const PATH_BYTES: usize = 1024;
/// About what a name in a path takes, besides its text.
const NAME_BYTES: usize = 32;

/// The puts of a fork, and the writes since the first of them.
#[derive(Default)]
pub(super) struct RivalPuts {
    rows: Rows,
    whole: Field,
}

impl RivalPuts {
    /// Adds the next patch in replay order.
    pub fn add(&mut self, patch: &Patch, clock: &Clock, is_repeat: bool) {
        if patch.call != Call::Edit {
            self.rows.add(patch, clock, is_repeat);
        }
        if !self.rows.is_empty() {
            let has_effect = patch.has_effect(is_repeat);
            let writer = Writer { clock: clock.clone(), origin: patch.origin, call: patch.call, has_effect };
            self.whole.write(&patch.json, &Rc::new(writer), 0);
        }
    }

    /// The fork's other `conflicts`, with these puts among their sides. `row` is what the puts before its `changes` come to.
    pub fn add_sides_to(&self, conflicts: Vec<Open>, changes: &[&Item], row: &Json) -> Vec<Open> {
        let comparison = OnceCell::new();
        let mut losses = Losses::default();
        for put in self.puts_to_compare() {
            if let Some(lost) = comparison.get_or_init(|| self.rows.comparison(changes, row)).lost_by(put) {
                losses.add(put, &lost, &self.whole, None, 0);
            }
        }
        let mut conflicts = BTreeMap::from_iter(conflicts.into_iter().map(|open| (open.path, open.sides)));
        for (path, loss) in losses.by_path {
            loss.list(&mut conflicts, path);
        }
        conflicts.into_iter().map(|(path, sides)| Open { path, sides }).collect()
    }

    /// The rivals that may have lost a value which no later one has. Each takes a replay of all that it follows.
    fn puts_to_compare(&self) -> impl Iterator<Item = &Put> {
        self.rows.rivals().filter(|put| {
            let next = self.rows.next_after(put).map(|next| Next {
                clock: &next.clock,
                first_new: self.whole.writes.first_between(&put.clock, &next.clock),
            });
            put.call == Call::EmptyPut || self.whole.may_differ_for(&put.clock, next.as_ref())
        })
    }

    /// Takes the `row` from before the fork to what all its puts come to.
    pub fn apply_to(&self, row: &mut Arc<Json>) {
        if !self.rows.is_empty() {
            self.rows.apply_to(Arc::make_mut(row));
        }
    }
}

struct Writer {
    clock: Clock,
    origin: Origin,
    call: Call,
    has_effect: bool,
}

#[derive(Clone)]
struct Write {
    by: Rc<Writer>,
    /// `None` if it merges into the field.
    value: Option<Rc<Json>>,
}

/// The first put that follows a rival. Where both have seen the same writes, it has the rival's values and stands for it.
struct Next<'a> {
    clock: &'a Clock,
    /// Before this place, both have seen the same.
    first_new: usize,
}

/// Some writes, repeats included.
#[derive(Default)]
struct Writers {
    by_chain: BTreeMap<usize, Vec<Rc<Writer>>>,
    /// How far along each chain they follow, once all have been added.
    followed: OnceCell<Places>,
}

impl Writers {
    fn add(&mut self, by: &Rc<Writer>) {
        self.by_chain.entry(by.clock.chain).or_default().push(by.clone());
    }

    fn last_on_each_chain(&self) -> impl Iterator<Item = &Clock> {
        self.by_chain.values().filter_map(|writers| Some(&writers.last()?.clock))
    }

    /// Those on one `chain` that a put follows.
    fn followed_by(&self, put: &Clock, chain: usize) -> &[Rc<Writer>] {
        let writers = self.by_chain.get(&chain).map_or(&[][..], Vec::as_slice);
        &writers[..writers.partition_point(|by| put.follows(chain, by.clock.place))]
    }

    /// The first place among those that the `later` put follows and the `earlier` does not, or else the later one's own.
    fn first_between(&self, earlier: &Clock, later: &Clock) -> usize {
        let first_on = |(chain, _)| self.followed_by(later, chain).get(self.followed_by(earlier, chain).len());
        later.reach_by_chain().filter_map(first_on).map(|by| by.clock.place).fold(later.place, usize::min)
    }

    fn any_follows(&self, put: &Clock) -> bool {
        let followed = self.followed.get_or_init(|| strictly_followed(self.last_on_each_chain()));
        followed.get(&put.chain) >= Some(&put.place)
    }

    /// Whether a put has missed any of them, unless they come to the same for the `next` put.
    fn any_is_missed_by(&self, put: &Clock, next: Option<&Next<'_>>) -> bool {
        let differ_for = |next: &Next<'_>| {
            let last_followed = |(chain, _)| self.followed_by(next.clock, chain).last();
            next.clock.reach_by_chain().filter_map(last_followed).any(|by| by.clock.place >= next.first_new)
        };
        self.last_on_each_chain().any(|by| !put.follows(by.chain, by.place)) && next.is_none_or(differ_for)
    }
}

/// A field that has been written, or the whole value.
#[derive(Default)]
struct Field {
    writes: Writers,
    /// Those of them that replace the field.
    replacements: Writers,
    /// The last write that has an effect, and the last such replacement.
    last: Option<Write>,
    last_replacement: Option<Rc<Writer>>,
    below: BTreeMap<String, Field>,
}

impl Field {
    fn write(&mut self, part: &Json, by: &Rc<Writer>, path_bytes: usize) {
        let mut write = Write { by: by.clone(), value: None };
        match part {
            Json::Object(parts) if path_bytes < PATH_BYTES => {
                for (name, part) in parts {
                    self.below.entry(name.clone()).or_default().write(part, by, path_bytes + NAME_BYTES + name.len());
                }
            }
            _ => {
                write.value = Some(Rc::new(part.clone()));
                self.replacements.add(by);
                if by.has_effect {
                    self.last_replacement = Some(by.clone());
                }
            }
        }
        if by.has_effect {
            self.last = Some(write);
        }
        self.writes.add(by);
    }

    /// False if all that a put has missed here and below has been written again since, or the `next` put stands for it.
    fn may_differ_for(&self, put: &Clock, next: Option<&Next<'_>>) -> bool {
        if self.replacements.any_follows(put) {
            return false;
        }
        self.replacements.any_is_missed_by(put, next)
            || !self.writes.any_follows(put) && self.writes.any_is_missed_by(put, next)
            || self.below.values().any(|field| field.may_differ_for(put, next))
    }

    /// The write that decides this field, if it is a put's. `wiper` has last replaced a field above, which removes this one.
    fn winning_put(&self, wiper: Option<&Rc<Writer>>) -> Option<Write> {
        let removal = wiper.map(|by| Write { by: by.clone(), value: Some(Rc::default()) });
        let winner = removal.into_iter().chain(self.last.clone()).max_by_key(|write| write.by.clock.place);
        winner.filter(|winner| winner.by.call != Call::Edit)
    }

    /// First puts are merged. Where two have the field, they are in conflict as any writes are.
    fn is_lost_unseen(&self, put: &Put, winner: &Writer) -> bool {
        let are_merged = put.call == Call::FirstPut && winner.call == Call::FirstPut;
        !are_merged && !self.writes.any_follows(&put.clock)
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

/// The values that rows have lost.
#[derive(Default)]
struct Losses {
    /// The field that is being looked at.
    path: Vec<String>,
    by_path: BTreeMap<Vec<String>, Loss>,
}

impl Losses {
    /// Adds the `part` of a put's row that belongs in `field`, as far as it has lost to another put unseen.
    fn add(&mut self, put: &Put, part: &Json, field: &Field, wiper: Option<&Rc<Writer>>, path_bytes: usize) {
        if field.replacements.any_follows(&put.clock) {
            return;
        }
        let below = match part {
            Json::Object(parts) if !parts.is_empty() && path_bytes < PATH_BYTES => Vec::from_iter(parts),
            _ => match field.winning_put(wiper).filter(|winner| field.is_lost_unseen(put, &winner.by)) {
                Some(winner) => return self.add_value(put, part, field, &winner),
                // A write may have merged into what the row lacks. That leaves open what other puts have added beside it.
                None => field.below.keys().map(|name| (name, &Json::Null)).collect(),
            },
        };
        let wiper = wiper.into_iter().chain(&field.last_replacement).max_by_key(|by| by.clock.place);
        let unwritten = Field::default();
        for (name, part) in below {
            self.path.push(name.clone());
            self.add(
                put,
                part,
                field.below.get(name).unwrap_or(&unwritten),
                wiper,
                path_bytes + NAME_BYTES + name.len(),
            );
            self.path.pop();
        }
    }

    fn add_value(&mut self, put: &Put, value: &Json, field: &Field, winner: &Write) {
        let loss = self.by_path.entry(self.path.clone()).or_insert_with(|| {
            let winner = side(winner.by.origin, field.part_of(winner));
            Loss { values: HashSet::from_iter([winner.value.value_hash()]), winner, losers: Vec::new() }
        });
        if loss.values.insert(value.value_hash()) {
            loss.losers.push(side(put.origin, value.clone()));
        }
    }
}

/// What rows have lost in one field.
struct Loss {
    winner: Side,
    /// The last put of each value, the last in replay order first.
    losers: Vec<Side>,
    /// Those of the winner and the losers.
    values: HashSet<PayloadHash>,
}

impl Loss {
    /// Makes sides of those values that no conflict shows yet. `conflicts` has the sides of each by its path.
    fn list(self, conflicts: &mut BTreeMap<Vec<String>, Vec<Side>>, path: Vec<String>) {
        let mut shown = HashSet::default();
        for (above, below) in (0..=path.len()).map(|depth| path.split_at(depth)) {
            let sides = conflicts.get(above).into_iter().flatten();
            let parts = sides.filter_map(|side| below.iter().try_fold(&side.value, |part, name| part.get(name)));
            shown.extend(parts.map(Json::value_hash));
        }
        let losers = self.losers.into_iter().rev();
        let unshown = Vec::from_iter(losers.filter(|side| !shown.contains(&side.value.value_hash())));
        if !unshown.is_empty() {
            conflicts.entry(path).or_insert_with(|| vec![self.winner]).splice(0..0, unshown);
        }
    }
}

#[test]
fn a_put_that_comes_late_has_only_the_last_of_two_racing_importers_puts_compared() {
    use instep_model::{ChangeId, DeviceId};

    let (mut clocks, mut puts) = (super::clock::Clocks::default(), RivalPuts::default());
    let mut put = |parents: &[usize], patch: &str| {
        let origin = Origin { change: ChangeId([0; 32]), author: DeviceId([0; 32]), time_ms: 0 };
        let clock = clocks.add(parents, None);
        puts.add(&Patch { origin, call: Call::LaterPut, json: patch.parse().unwrap() }, clock, false);
        clock.place
    };
    put(&[], r#"{"job": {"due": "Tuesday"}}"#);
    let mut heads = vec![put(&[], r#"{"job": {"due": "Monday"}}"#)];
    for step in 0..1000 {
        let patch = format!(r#"{{"job": {{"step": {step}}}}}"#);
        heads = vec![put(&heads, &patch), put(&heads, &patch)];
    }
    let compared = Vec::from_iter(puts.puts_to_compare().map(|put| put.clock.place));
    assert_eq!(compared, [heads[1], heads[0], 0]);
}
