//! Three devices put rows under the same names and edit them, and sync at random. What each reads is checked against what
//! puts promise, which is defined here from every change's whole ancestry.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use instep_model::{ChangeId, OperationId, TreeId};
use instep_replica::{ChangeInfo, Conflict};
use instep_sim::{Crash, Options, Tablet, World, ms};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::cluster;

type Path = Vec<String>;

#[derive(Clone, Debug)]
enum Call {
    Put(Value),
    Edit(Value),
}

/// Each set makes some kind of clash likely.
fn sets_of_calls() -> Vec<Vec<Call>> {
    let set = |rows: &[Value], patches: &[Value]| {
        Vec::from_iter(rows.iter().cloned().map(Call::Put).chain(patches.iter().cloned().map(Call::Edit)))
    };
    let state = |state: &str| json!({"state": state});
    let crew = |crew: Value| json!({"crew": crew});
    let lead = |lead: Value| crew(json!({"lead": lead}));
    let (no_crew, van) = (crew(Value::Null), crew(json!({"van": 3})));
    vec![
        set(&[state("open"), state("closed")], &[]),
        set(&[state("open"), state("closed"), state("held")], &[state("started")]),
        set(
            &[json!({"state": "open", "shift": "day"}), json!({"state": "closed", "shift": "day"}), state("closed")],
            &[state("started"), json!({"shift": "late"})],
        ),
        set(&[lead(json!("ada")), lead(json!("ben"))], &[no_crew.clone(), van.clone()]),
        set(
            &[lead(json!("ada")), crew(json!({"lead": "ben", "van": 3})), crew(json!("solo")), json!({})],
            &[no_crew.clone(), van.clone()],
        ),
        set(
            &[lead(json!({"name": "ada"})), lead(json!({"name": "ben"}))],
            &[no_crew, van, lead(Value::Null), lead(json!({"phone": 7}))],
        ),
    ]
}

/// The part of a value or a patch at `path`, or null.
fn at<'a>(value: &'a Value, path: &[String]) -> &'a Value {
    path.iter().fold(value, |value, name| &value[name])
}

/// Each plain value or removal in a patch.
fn leaves(patch: &Value, path: Path) -> Vec<(Path, &Value)> {
    let Some(fields) = patch.as_object() else { return vec![(path, patch)] };
    fields.iter().flat_map(|(name, part)| leaves(part, [&path[..], std::slice::from_ref(name)].concat())).collect()
}

/// The fields at or above `path` whose conflicts have this `part` in a side.
fn showing<'a>(conflicts: &[Conflict], path: &'a [String], part: &Value) -> Vec<&'a [String]> {
    let shows = |depth: &usize| {
        let (above, below) = path.split_at(*depth);
        let there = conflicts.iter().filter(|conflict| conflict.path == format!("/{}", above.join("/")));
        there.flat_map(|conflict| &conflict.values).any(|side| at(&side.value.to().unwrap(), below) == part)
    };
    (1..=path.len()).filter(shows).map(|depth| &path[..depth]).collect()
}

#[derive(Debug)]
struct Change {
    id: ChangeId,
    past: BTreeSet<ChangeId>,
    patch: Value,
    operation: Option<OperationId>,
    time_ms: u64,
    /// For a put, the rows that have led to it, its own included. For an edit, none.
    feed: Vec<Value>,
    /// What its author was shown.
    conflicts_before: Vec<Conflict>,
    /// For a put, the whole row that its caller has given.
    row: Value,
    /// Whether its device has written it by itself, for a row that it had put unchanged. That overwrites nothing.
    is_empty_put: bool,
}

impl Change {
    fn is_put(&self) -> bool {
        !self.feed.is_empty()
    }

    fn is_twin_of(&self, other: &Self) -> bool {
        self.id == other.id || (self.operation.is_some() && self.operation == other.operation)
    }

    fn follows_any(&self, others: &[&Self]) -> bool {
        others.iter().any(|other| self.past.contains(&other.id))
    }

    /// Whether its author was shown this `part` in a conflict, and has written the field of that.
    fn settles(&self, path: &[String], part: &Value) -> bool {
        showing(&self.conflicts_before, path, part).iter().any(|above| self.writes(above))
    }

    fn is_first_put(&self) -> bool {
        self.past.is_empty()
    }

    /// Whether it writes that field, or replaces one above it.
    fn writes(&self, path: &[String]) -> bool {
        let part = path.iter().try_fold(&self.patch, |it, name| if it.is_object() { it.get(name) } else { Some(it) });
        part.is_some() && !self.is_empty_put
    }
}

/// An object as one device has it.
#[derive(Debug, Default)]
struct View<'a> {
    /// In replay order.
    held: Vec<&'a Change>,
    value: Value,
    conflicts: Vec<Conflict>,
}

impl View<'_> {
    /// The rows, if all importers have put the same ones in the same order, as far as each has come.
    fn one_feed(&self) -> Option<Vec<Value>> {
        let longest = self.held.iter().map(|it| it.feed.clone()).max_by_key(Vec::len).unwrap_or_default();
        self.held.iter().all(|it| longest.starts_with(&it.feed)).then_some(longest)
    }

    /// A write is in the value or in a conflict, or was overwritten or settled by one who had seen it or an equal write.
    fn is_lost(&self, change: &Change, path: &[String], part: &Value) -> bool {
        if at(&self.value, path) == part || !showing(&self.conflicts, path, part).is_empty() {
            return false;
        }
        let writers = || self.held.iter().copied().filter(|it| it.writes(path));
        let is_equal = |it: &Change| at(&it.patch, path) == part && !change.past.contains(&it.id);
        let is_repeat = |it: &Change| it.is_twin_of(change) || (is_equal(it) && it.is_put() && change.is_put());
        let repeats = Vec::from_iter(writers().filter(|it| is_repeat(it)));
        let equals = Vec::from_iter(writers().filter(|it| is_repeat(it) || is_equal(it)));
        !writers().any(|it| it.follows_any(&repeats))
            && !self.held.iter().any(|it| it.follows_any(&equals) && it.settles(path, part))
    }

    /// Whether a put's value is neither there nor in a conflict, although only older puts have written that field.
    fn has_lost_to_older_puts(&self, put: &Change, path: &[String], part: &Value) -> bool {
        let mut rivals = self.held.iter().filter(|it| it.id != put.id && it.writes(&path[..1]));
        put.is_put()
            && rivals.all(|it| it.is_put() && it.time_ms < put.time_ms && !it.follows_any(&[put]))
            && at(&self.value, path) != part
            && showing(&self.conflicts, path, part).is_empty()
    }

    /// The fields of a put's whole row that other puts have decided differently, with no conflict, although no write of them
    /// follows it. Clocks play no part. First puts are merged with each other.
    fn lost_of_row(&self, put: &Change) -> Vec<Path> {
        let is_lost = |path: &Path| {
            let part = at(&put.row, path);
            let writers = Vec::from_iter(self.held.iter().filter(|it| it.writes(path)));
            !part.is_object()
                && at(&self.value, path) != part
                && writers.iter().all(|it| it.is_put() && !it.follows_any(&[put]))
                && !(put.is_first_put() && writers.iter().any(|it| it.is_first_put() && it.id != put.id))
                && showing(&self.conflicts, path, part).is_empty()
                && !self.held.iter().any(|it| it.follows_any(&[put]) && it.settles(path, part))
        };
        let paths = [&put.row, &self.value].into_iter().flat_map(|it| leaves(it, Path::new())).map(|(path, _)| path);
        paths.filter(is_lost).collect()
    }

    /// Whether a side has a value that its change has neither written nor had in its row.
    fn has_invented_side(&self, conflict: &Conflict) -> bool {
        let path = Vec::from_iter(conflict.path.split('/').skip(1).map(str::to_owned));
        conflict.values.iter().any(|side| {
            let change = self.held.iter().find(|it| it.id == side.change).unwrap();
            !change.writes(&path) && (!change.is_put() || side.value != *at(&change.row, &path))
        })
    }

    /// Whether a side is of an importer that has stopped at a row which another has gone past.
    fn has_lagging_side(&self, conflict: &Conflict) -> bool {
        let catches_up = |late: &Change, ahead: &Change| {
            self.held.iter().any(|it| it.past.contains(&late.id) && it.feed == ahead.feed && !it.is_empty_put)
        };
        self.held.iter().filter(|it| conflict.values.iter().any(|side| side.change == it.id)).any(|late| {
            let is_ahead = |it: &&&Change| it.feed.len() > late.feed.len() && !it.follows_any(&[late]);
            self.held.iter().filter(is_ahead).any(|ahead| !catches_up(late, ahead))
        })
    }

    /// Whether a put has overwritten an edit whose author had seen the same step of another importer.
    fn has_undone_an_edit(&self) -> bool {
        self.held.iter().enumerate().any(|(place, put)| {
            let earlier = &self.held[..place];
            let follows_same_step =
                |edit: &Change| self.held.iter().any(|it| edit.past.contains(&it.id) && it.feed == put.feed);
            let is_undone = |edit: &Change| {
                leaves(&edit.patch, Path::new())
                    .iter()
                    .any(|(path, part)| put.writes(path) && at(&self.value, path) != *part)
            };
            let has_effect = put.is_put() && !earlier.iter().any(|it| it.is_twin_of(put));
            has_effect && earlier.iter().any(|edit| !edit.is_put() && follows_same_step(edit) && is_undone(edit))
        })
    }

    fn check(&self) {
        for change in &self.held {
            for (path, part) in leaves(&change.patch, Path::new()) {
                assert!(
                    !self.is_lost(change, &path, part) && !self.has_lost_to_older_puts(change, &path, part),
                    "{path:?} of {:?} is lost unseen in {}",
                    change.id,
                    self.story()
                );
            }
        }
        for put in self.held.iter().filter(|it| it.is_put()) {
            let lost = self.lost_of_row(put);
            assert!(lost.is_empty(), "{lost:?} of the row of {:?} is lost unseen in {}", put.id, self.story());
        }
        assert!(!self.conflicts.iter().any(|it| self.has_invented_side(it)), "a side is false in {}", self.story());
        assert!(!self.has_undone_an_edit(), "a repeated step has undone an edit in {}", self.story());
        let do_importers_agree = self.held.iter().all(|it| it.is_put()) && self.one_feed().is_some();
        assert!(
            !do_importers_agree || self.conflicts.iter().all(|it| self.has_lagging_side(it)),
            "importers that agree are in conflict in {}",
            self.story()
        );
        assert!(self.conflicts.iter().all(|it| it.values.len() > 1), "a conflict has one side in {}", self.story());
    }

    fn story(&self) -> String {
        let line =
            |it: &&Change| format!("\n{:?} {} row: {} {:?} after {:?}", it.id, it.patch, it.row, it.operation, it.past);
        format!("{} with {:?}:{}", self.value, self.conflicts, String::from_iter(self.held.iter().map(line)))
    }
}

/// A put that has written nothing.
struct Repeat {
    row: Value,
    past: BTreeSet<ChangeId>,
    time_ms: u64,
}

/// Devices that are offline but for their syncs.
struct Yard {
    world: World,
    tablets: [Tablet; 3],
    changes: BTreeMap<ChangeId, Change>,
    /// Each device's last put of each name, if that was a repeat. The devices go by their places in `tablets`.
    repeats: BTreeMap<(usize, String), Repeat>,
}

impl Yard {
    fn new(seed: u64) -> Self {
        let (mut world, space, _) = cluster(Options { check_each_step: false, ..Options::small(seed) });
        let tablets = [(); 3].map(|()| world.join(space, &["order"]));
        let mut yard = Self { world, tablets, changes: BTreeMap::new(), repeats: BTreeMap::new() };
        yard.sync(&tablets);
        yard
    }

    fn sync(&mut self, tablets: &[Tablet]) {
        for &tablet in tablets {
            self.world.reconnect(tablet);
            self.world.sync(tablet);
            self.world.isolate(tablet);
            for name in names() {
                self.note_empty_puts(tablet, &name);
            }
        }
    }

    /// Takes in the changes that a device has written by itself.
    fn note_empty_puts(&mut self, tablet: Tablet, name: &str) {
        let object = self.object(name);
        let history = self.world.replica(tablet).history(tablet.space, object, Some(object.as_change()), usize::MAX);
        for change in history.map(|page| page.items).unwrap_or_default() {
            if !self.changes.contains_key(&change.id) {
                let row = self.repeats[&self.place_of(tablet, name)].row.clone();
                self.note_empty_put(change, row);
            }
        }
    }

    /// It stands for the row of its parents.
    fn note_empty_put(&mut self, put: ChangeInfo, row: Value) {
        let past = put.parents.iter().flat_map(|id| self.changes[id].past.iter().chain([id]));
        let past = BTreeSet::from_iter(past.copied());
        let seen = View { held: past.iter().map(|id| &self.changes[id]).collect(), ..View::default() };
        let feed = seen.one_feed().unwrap_or_else(|| vec![json!(self.changes.len())]);
        let change = Change {
            id: put.id,
            past,
            patch: json!({}),
            operation: put.operation,
            time_ms: put.time_ms,
            feed,
            conflicts_before: Vec::new(),
            row,
            is_empty_put: true,
        };
        self.changes.insert(put.id, change);
    }

    fn place_of(&self, tablet: Tablet, name: &str) -> (usize, String) {
        (self.tablets.iter().position(|it| *it == tablet).unwrap(), name.to_owned())
    }

    /// A row that was put again has an empty put if it has missed puts, and only older ones.
    fn check_repeat(&self, view: &View, repeat: &Repeat) {
        let is_missed = |it: &&&Change| it.is_put() && !it.is_first_put() && !repeat.past.contains(&it.id);
        let missed = view.held.iter().filter(is_missed).filter(|it| !it.is_empty_put);
        let is_overtaken = missed.map(|it| it.time_ms).max().is_some_and(|newest| newest < repeat.time_ms);
        let is_written = view.held.iter().any(|it| it.is_empty_put && it.past == repeat.past);
        assert!(is_written || !is_overtaken, "the repeat of {} has no empty put in {}", repeat.row, view.story());
    }

    fn object(&self, name: &str) -> TreeId {
        self.world.named_id(self.tablets[0], "order", name)
    }

    fn view(&self, tablet: Tablet, name: &str) -> View<'_> {
        let (replica, id) = (self.world.replica(tablet), self.object(name));
        if replica.entry(tablet.space, id).is_err() {
            return View::default();
        }
        let object = replica.object(tablet.space, id).unwrap();
        let history = replica.history(tablet.space, id, Some(id.as_change()), usize::MAX).unwrap();
        let held = history.items.iter().map(|change| &self.changes[&change.id]).collect();
        View { held, value: object.value.to().unwrap(), conflicts: object.conflicts }
    }

    fn call(&mut self, tablet: Tablet, name: &str, call: &Call) {
        let (before, object) = (self.view(tablet, name), self.object(name));
        let past = BTreeSet::from_iter(before.held.iter().map(|it| it.id));
        // Rows that follow no one feed begin one of their own.
        let earlier_rows = before.one_feed().unwrap_or_else(|| vec![json!(self.changes.len())]);
        let conflicts_before = before.conflicts;
        let (made, feed) = match call {
            Call::Put(row) => {
                let (place, time_ms) = (self.place_of(tablet, name), self.world.time_ms(tablet));
                let written = self.world.put_named(tablet, "order", name, &row.to_string()).unwrap();
                self.repeats.remove(&place);
                if written.is_none() {
                    self.repeats.insert(place, Repeat { row: row.clone(), past: past.clone(), time_ms });
                }
                (written.map(|it| it.change), [earlier_rows, vec![row.clone()]].concat())
            }
            Call::Edit(_) if past.is_empty() => return,
            Call::Edit(patch) => (Some(self.world.patch(tablet, object, None, patch.to_string())), Vec::new()),
        };
        if let Some(id) = made {
            let history = self.world.replica(tablet).history(tablet.space, object, None, usize::MAX).unwrap();
            let made = history.items.into_iter().find(|change| change.id == id).unwrap();
            let (patch, operation) = (serde_json::from_slice(&made.inline.unwrap()).unwrap(), made.operation);
            self.changes.insert(
                id,
                Change {
                    id,
                    past,
                    patch,
                    operation,
                    time_ms: made.time_ms,
                    row: feed.last().cloned().unwrap_or_default(),
                    feed,
                    conflicts_before,
                    is_empty_put: false,
                },
            );
        }

        let after = self.view(tablet, name);
        after.check();
        for (path, part) in made.iter().flat_map(|id| leaves(&self.changes[id].patch, Path::new())) {
            assert_eq!(at(&after.value, &path), part, "a write does not read back in {}", after.story());
        }
        if let Call::Put(row) = call {
            let is_edited = |field: &str| after.held.iter().any(|it| !it.is_put() && it.patch.get(field).is_some());
            let is_as_put = |field| is_edited(field) || after.value[field] == row[field];
            assert!(["state", "shift", "crew"].into_iter().all(is_as_put), "{row} is not in {}", after.story());
        }
    }

    /// Makes the call under many names, since the order of replay goes by ids.
    fn call_each(&mut self, tablet: Tablet, call: &Call) {
        for name in names() {
            self.call(tablet, &name, call);
        }
        self.world.run_for(ms(5));
    }

    /// Syncs all, checks that they agree, and gives each object's view.
    fn finish(&mut self) -> Vec<View<'_>> {
        // The second round can make a device write an empty put.
        self.sync(&[self.tablets; 3].concat());
        let agreed_view = |name: String| {
            let [view, others @ ..] = self.tablets.map(|tablet| self.view(tablet, &name));
            view.check();
            assert!(others.iter().all(|other| other.value == view.value && other.conflicts == view.conflicts));
            view
        };
        names().map(agreed_view).collect()
    }
}

fn names() -> impl Iterator<Item = String> {
    (0..24).map(|number| format!("A-{number}"))
}

#[test]
fn no_write_is_lost_unseen_and_no_repeat_does_harm() {
    play_random_histories(0..60, Clocks::Right);
}

#[test]
fn no_clock_hides_what_a_put_has_lost() {
    play_random_histories(60..100, Clocks::Behind);
}

#[derive(Clone, Copy, PartialEq)]
enum Clocks {
    Right,
    /// One device's is a minute behind, and another's an hour.
    Behind,
}

fn play_random_histories(seeds: Range<u64>, clocks: Clocks) {
    let (mut conflicts, mut twins) = (0, 0);
    for seed in seeds {
        println!("seed {seed}");
        let (mut yard, mut random) = (Yard::new(seed), StdRng::seed_from_u64(seed));
        if clocks == Clocks::Behind {
            for (tablet, lag_ms) in yard.tablets.into_iter().zip([0, 60_000, 3_600_000]) {
                yard.world.set_wall_clock(tablet, yard.world.true_time_ms() - lag_ms);
            }
        }
        let objects = Vec::from_iter(names().zip(sets_of_calls().into_iter().cycle()));
        if seed % 2 == 0 {
            for (name, calls) in &objects {
                yard.call(yard.tablets[0], name, &calls[0]);
            }
            yard.finish();
        }
        let syncs_in_ten = random.random_range(1..6);
        for _ in 0..random.random_range(6..30) {
            let tablet = *yard.tablets.choose(&mut random).unwrap();
            let syncs = random.random_ratio(syncs_in_ten, 10);
            if syncs {
                yard.sync(&[tablet]);
            }
            for (name, calls) in &objects {
                if syncs {
                    yard.view(tablet, name).check();
                } else {
                    yard.call(tablet, name, calls.choose(&mut random).unwrap());
                }
            }
            yard.world.run_for(ms(5));
        }
        for view in yard.finish() {
            let operations = Vec::from_iter(view.held.iter().filter_map(|it| it.operation));
            conflicts += view.conflicts.len();
            twins += operations.len() - BTreeSet::from_iter(operations.iter().map(|id| id.0)).len();
        }
        for ((_, name), repeat) in yard.repeats.iter().filter(|_| clocks == Clocks::Right) {
            yard.check_repeat(&yard.view(yard.tablets[0], name), repeat);
        }
    }
    assert!(conflicts > 200 && twins > 200, "only {conflicts} conflicts and {twins} twins");
}

#[test]
fn a_late_first_put_is_in_conflict_with_a_later_put_unless_they_agree() {
    for (due, conflicts) in [("Friday", 1), ("Monday", 1), ("Tuesday", 0)] {
        let mut yard = Yard::new(0);
        let [office, laptop, _] = yard.tablets;
        for (tablet, due) in [(office, "Monday"), (office, "Tuesday"), (laptop, due)] {
            yard.call_each(tablet, &Call::Put(json!({"due": due})));
        }
        assert!(yard.finish().iter().all(|view| view.conflicts.len() == conflicts), "{due}");
    }
}

/// A yard in which all have the row `first`.
fn yard_with(first: Value) -> Yard {
    let mut yard = Yard::new(0);
    yard.call_each(yard.tablets[0], &Call::Put(first));
    yard.finish();
    yard
}

#[test]
fn a_twin_that_is_later_than_the_put_that_has_overwritten_it_is_a_side_until_its_field_is_written() {
    let [open, closed] = ["open", "closed"].map(|state| json!({"state": state}));
    let mut yard = yard_with(open.clone());
    let [office, laptop, _] = yard.tablets;
    for (tablet, row) in [(laptop, &closed), (laptop, &open), (office, &closed)] {
        yard.call_each(tablet, &Call::Put(row.clone()));
    }
    for view in yard.finish() {
        let sides = view.conflicts.iter().flat_map(|it| &it.values).map(|side| side.value.to_string());
        assert_eq!(String::from_iter(sides), r#""closed""open""#);
    }
    yard.call_each(office, &Call::Put(closed.clone()));
    assert!(yard.finish().iter().all(|view| view.value == closed && view.conflicts.is_empty()));
}

/// Each step is an importer and a version. Gives the sides that all objects end with.
fn sides_after_steps(steps: &[(usize, u32)]) -> BTreeSet<String> {
    let mut yard = yard_with(json!({"version": 0}));
    for (importer, version) in steps {
        yard.call_each(yard.tablets[*importer], &Call::Put(json!({"version": version})));
    }
    let views = yard.finish();
    assert!(views.iter().all(|view| view.value["version"] == 2));
    views.iter().map(sides).collect()
}

#[test]
fn importers_that_end_at_the_same_row_make_no_conflict() {
    for steps in [[(0, 1), (1, 1), (0, 2), (1, 2)], [(0, 1), (0, 2), (1, 1), (1, 2)]] {
        assert_eq!(sides_after_steps(&steps), [String::new()].into());
    }
}

#[test]
fn an_importer_that_stops_short_is_a_side_whichever_put_the_clocks_call_the_last() {
    for steps in [[(1, 1), (0, 1), (0, 2)], [(0, 1), (1, 1), (0, 2)], [(0, 1), (0, 2), (1, 1)]] {
        assert_eq!(sides_after_steps(&steps), ["/version 1 2".to_owned()].into());
    }
}

#[test]
fn importers_that_sync_between_their_steps_make_no_conflict() {
    let mut yard = yard_with(json!({"version": 0}));
    let [first, second, _] = yard.tablets;
    for importer in [first, second] {
        yard.call_each(importer, &Call::Put(json!({"version": 1})));
    }
    yard.sync(&[second, first]);
    yard.call_each(first, &Call::Put(json!({"version": 2})));
    assert!(yard.finish().iter().all(|view| view.value["version"] == 2 && view.conflicts.is_empty()));
}

#[test]
fn a_field_that_a_put_has_left_unwritten_is_a_side_although_its_importer_never_returns() {
    let mut yard = yard_with(json!({"due": "Monday", "state": "open"}));
    let [office, laptop, crew] = yard.tablets;
    yard.call_each(laptop, &Call::Put(json!({"due": "Tuesday", "state": "open"})));
    yard.call_each(office, &Call::Put(json!({"due": "Monday", "state": "closed"})));
    yard.sync(&[office, laptop, crew]);
    for view in names().map(|name| yard.view(crew, &name)) {
        assert_eq!((view.held.len(), sides(&view).as_str()), (3, r#"/due "Monday" "Tuesday"/state "open" "closed""#));
    }
}

#[test]
fn so_it_is_at_the_end_of_a_long_history_that_is_read_from_a_remembered_change() {
    let mut yard = Yard::new(0);
    let [office, laptop, _] = yard.tablets;
    let row = |due: &str, version: u32| json!({"due": due, "version": version}).to_string();
    let object = yard.object("A-0");
    let sides_on = |world: &World, tablet: Tablet| {
        sides(&View {
            conflicts: world.replica(tablet).object(tablet.space, object).unwrap().conflicts,
            ..View::default()
        })
    };
    for version in 0..400 {
        yard.world.put_named(office, "order", "A-0", &row("Monday", version)).unwrap();
        assert_eq!(sides_on(&yard.world, office), "");
    }
    for tablet in [office, laptop] {
        yard.world.reconnect(tablet);
        yard.world.sync(tablet);
    }
    yard.world.isolate(laptop);
    yard.world.put_named(laptop, "order", "A-0", &row("Tuesday", 399)).unwrap();
    for version in 400..500 {
        yard.world.put_named(office, "order", "A-0", &row("Monday", version)).unwrap();
    }
    yard.world.settle();
    for tablet in yard.tablets {
        assert_eq!(sides_on(&yard.world, tablet), r#"/due "Monday" "Tuesday"/version 399 499"#);
    }
}

#[test]
fn an_offline_put_of_a_field_that_has_changed_back_counts_or_is_a_side() {
    let mut yard = yard_with(json!({"due": "Monday"}));
    let [office, laptop, _] = yard.tablets;
    yard.call_each(office, &Call::Put(json!({"due": "Tuesday"})));
    yard.call_each(laptop, &Call::Put(json!({"due": "Monday", "state": "closed"})));
    let counts_or_shows = |view: &View| view.value["due"] == "Monday" || !view.conflicts.is_empty();
    assert!(yard.finish().iter().all(counts_or_shows), "Monday is lost unseen");
}

/// The sides of an object's conflicts, with their paths.
fn sides(view: &View) -> String {
    let sides = |it: &Conflict| String::from_iter(it.values.iter().map(|side| format!(" {}", side.value)));
    String::from_iter(view.conflicts.iter().map(|it| format!("{}{}", it.path, sides(it))))
}

#[test]
fn a_row_that_is_put_again_after_an_unseen_put_is_a_side_until_it_is_put_once_more() {
    let [monday, tuesday] = ["Monday", "Tuesday"].map(|due| json!({"due": due, "state": "open"}));
    let mut yard = yard_with(monday.clone());
    let [office, laptop, crew] = yard.tablets;
    yard.call_each(office, &Call::Put(tuesday));
    yard.call_each(crew, &Call::Edit(json!({"state": "started"})));
    yard.sync(&[office, crew]);
    yard.call_each(laptop, &Call::Put(monday.clone()));
    yard.world.run_for(ms(100));
    yard.world.crash(laptop, Crash::Kill);
    yard.world.start(laptop);

    // One sync is enough for the laptop to write its empty puts and have them saved.
    yard.sync(&[laptop, office]);
    for view in names().map(|name| yard.view(office, &name)) {
        assert_eq!(view.value, json!({"due": "Tuesday", "state": "started"}));
        assert_eq!(sides(&view), r#"/due "Monday" "Tuesday""#);
    }
    yard.call_each(laptop, &Call::Put(monday));
    for view in yard.finish() {
        assert_eq!((view.value["due"].as_str(), view.held.len(), sides(&view).as_str()), (Some("Monday"), 5, ""));
    }
}

#[test]
fn so_it_is_for_each_older_put_that_is_saved_only_later() {
    let row = json!({"due": "Monday", "state": "open"});
    let mut yard = yard_with(row.clone());
    let [office, first, second] = yard.tablets;
    yard.call_each(first, &Call::Put(json!({"due": "Tuesday", "state": "open"})));
    yard.call_each(second, &Call::Put(json!({"due": "Monday", "state": "closed"})));
    yard.call_each(office, &Call::Put(row));
    yard.sync(&[office, first, office, second, office]);
    for view in names().map(|name| yard.view(office, &name)) {
        assert_eq!(sides(&view), r#"/due "Monday" "Tuesday"/state "open" "closed""#);
    }
}

#[test]
fn a_put_that_follows_the_devices_own_is_newer_whatever_its_clock_says() {
    let mut yard = yard_with(json!({"due": "Monday", "state": "open"}));
    let [office, laptop, _] = yard.tablets;
    yard.world.set_wall_clock(laptop, yard.world.true_time_ms() + 30_000);
    yard.call_each(laptop, &Call::Put(json!({"due": "Tuesday", "state": "open"})));
    yard.sync(&[laptop, office]);
    for name in names() {
        yard.world.put_named(office, "order", &name, r#"{"due": "Tuesday", "state": "closed"}"#).unwrap();
    }
    for tablet in [office, laptop] {
        yard.world.reconnect(tablet);
        yard.world.sync(tablet);
    }
    let read = |name: String| yard.world.replica(laptop).object(laptop.space, yard.object(&name)).unwrap();
    assert!(names().map(read).all(|object| object.value["state"] == "closed" && object.conflicts.is_empty()));
}

#[test]
fn a_row_that_is_put_again_writes_nothing_beside_edits_and_newer_puts() {
    let mut yard = yard_with(json!({"due": "Monday"}));
    let [office, laptop, crew] = yard.tablets;
    yard.call_each(crew, &Call::Edit(json!({"due": "never"})));
    yard.call_each(office, &Call::Put(json!({"due": "Monday", "van": 1})));
    yard.call_each(laptop, &Call::Put(json!({"due": "Monday"})));
    yard.call_each(office, &Call::Put(json!({"due": "Monday", "van": 2})));
    yard.sync(&[office, crew]);
    for view in yard.finish() {
        assert!(view.held.len() == 4 && view.conflicts.is_empty(), "{}", view.story());
    }
}

#[test]
fn a_value_that_is_wiped_twice_at_different_depths_is_a_side() {
    let mut yard = Yard::new(0);
    for (tablet, name) in yard.tablets.into_iter().zip(["ada", "ada", "ben"]) {
        yard.call_each(tablet, &Call::Put(json!({"crew": {"lead": {"name": name}}})));
    }
    yard.call_each(yard.tablets[0], &Call::Edit(json!({"crew": {"lead": null}})));
    yard.call_each(yard.tablets[1], &Call::Edit(json!({"crew": null})));
    assert!(yard.finish().iter().all(|view| sides(view).contains("ben")));
}

#[test]
fn a_value_that_is_wiped_once_an_older_twin_arrives_is_a_side_until_its_object_is_written() {
    let mut yard = Yard::new(0);
    let [first, second, crew] = yard.tablets;
    yard.call_each(first, &Call::Put(json!({"crew": {"lead": "ada"}})));
    yard.finish();
    yard.call_each(crew, &Call::Edit(json!({"crew": null})));
    yard.sync(&[crew, second]);
    for importer in [first, second] {
        yard.call_each(importer, &Call::Put(json!({"crew": {"lead": "ben"}})));
    }
    yard.sync(&[second, crew]);
    yard.call_each(crew, &Call::Edit(json!({"crew": {"van": 3}})));

    let (whole, wiped): (Vec<_>, Vec<_>) = yard.finish().into_iter().partition(|it| it.value["crew"]["lead"] == "ben");
    assert!(!wiped.is_empty() && whole.iter().all(|view| view.conflicts.is_empty()));
    assert!(wiped.iter().all(|view| view.conflicts[0].values[0].value == json!({"lead": "ben"})));
    yard.call_each(crew, &Call::Edit(json!({"crew": {"van": 4}})));
    assert!(yard.finish().iter().all(|view| view.conflicts.is_empty()));
}
