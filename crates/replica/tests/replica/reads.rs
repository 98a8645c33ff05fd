//! All that an app can read, against a full replay, while everything that can change it happens.
//!
//! The app has a table that it keeps by `changed` alone, a screen that it keeps by events alone, and lists and histories
//! that it is halfway through.

mod cases;
mod heads;

use std::collections::{BTreeMap, BTreeSet};

use instep_disk::SimDisk;
use instep_model::{
    ChangeId, Heads, Json, Kind, Replayable, Role, TreeId, TypeName, merge_patch, parse_patch, replay_order,
};
use instep_replica::{ChangeInfo, ChangedCursor, Entry, Error, Filter, Object, Replica, State, Target};
use instep_sim::{Crash, Tablet, ms, secs};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::Depot;

const TYPES: [&str; 2] = ["order", "photo"];

/// One change's write of a field: the field's path, and the value unless it merges into an object.
type FieldWrite = (ChangeId, Vec<String>, Option<Json>);

fn add_writes(change: ChangeId, path: Vec<String>, part: &Json, writes: &mut Vec<FieldWrite>) {
    for (name, inner) in part.as_object().into_iter().flatten() {
        add_writes(change, [&path[..], std::slice::from_ref(name)].concat(), inner, writes);
    }
    writes.push((change, path, (!part.is_object()).then(|| part.clone())));
}

/// Checks an object against the replay of its `history`, and says how many conflicts it has.
fn check_against_replay(object: &Object, history: &[ChangeInfo]) -> usize {
    let history = history.get(1..).unwrap_or_default();
    let replayable =
        history.iter().map(|it| Replayable { id: it.id, parents: &it.parents, operation: None, has_name: false });
    assert!(replay_order(replayable, &Default::default()).is_sorted());
    let (mut value, mut heads, mut writes) = (Json::Null, Heads::default(), Vec::new());
    let mut seen = BTreeMap::from([(object.entry.id.as_change(), BTreeSet::new())]);
    for change in history {
        let older = change.parents.iter().flat_map(|parent| &seen[parent]).copied();
        seen.insert(change.id, older.chain([change.id]).collect());
        heads.replace(&change.parents, change.id);
        if change.kind == Some(Kind::Patch) {
            let patch = parse_patch(change.inline.as_ref().unwrap()).unwrap();
            add_writes(change.id, Vec::new(), &patch, &mut writes);
            merge_patch(&mut value, patch);
        }
    }
    let deleted = history.iter().any(|change| change.kind == Some(Kind::Tombstone));
    assert_eq!((&object.entry.held_heads, object.deleted), (&heads, deleted));
    assert_eq!(object.value, if deleted { Json::Null } else { value });

    let sides = || object.conflicts.iter().flat_map(|it| it.values.iter().map(move |side| (&it.path, side)));
    let is_overwritten = |(change, path, _): &FieldWrite| {
        let later = writes.iter().filter(|(other, ..)| other != change && seen[other].contains(change));
        later.into_iter().any(|(_, above, value)| above == path || value.is_some() && path.starts_with(above))
    };
    // No edit loses unseen: it is in the value or a conflict, unless somebody who had seen it has written that field, or
    // an object that it is in.
    for write @ (change, path, value) in writes.iter().filter(|_| !deleted) {
        let (Some(value), pointer) = (value, String::from_iter(path.iter().map(|name| format!("/{name}")))) else {
            continue;
        };
        let is_in = |whole: &Json, at: &str| whole.pointer(at).unwrap_or(&Json::Null) == value;
        let is_shown = is_in(&object.value, &pointer)
            || sides().any(|(at, side)| pointer.strip_prefix(at).is_some_and(|rest| is_in(&side.value, rest)));
        let is_settled = writes.iter().any(|(other, above, _)| {
            other != change && seen[other].contains(change) && !above.is_empty() && path.starts_with(above) && {
                let rivals = writes.iter().filter(|(_, at, value)| value.is_some() && path.starts_with(at));
                rivals.into_iter().any(|(rival, ..)| seen[other].contains(rival) && !seen[change].contains(rival))
            }
        });
        assert!(is_shown || is_settled || is_overwritten(write), "{write:?} has lost unseen in {object:?}");
    }
    for conflict in &object.conflicts {
        let changes = Vec::from_iter(conflict.values.iter().map(|side| side.change));
        assert!(conflict.values.iter().any(|side| side.value != conflict.values[0].value), "{conflict:?}");
        assert!(changes.iter().all(|one| changes.iter().all(|other| one == other || !seen[one].contains(other))));
    }
    object.conflicts.len()
}

/// A history that is being paged through: what is listed so far, its `next`, and the whole as of the first page.
struct HistoryReading(TreeId, Vec<ChangeId>, ChangeId, Vec<ChangeId>);

/// How often the checks had something to check.
#[derive(Debug, Default)]
struct Tally {
    conflicts: usize,
    screens: usize,
    expiries: usize,
    overtaken_histories: usize,
}

struct Story<'a> {
    depot: Depot,
    rng: StdRng,
    tally: &'a mut Tally,
    backup: Option<SimDisk>,
    was_restored: bool,
    has_restarted: bool,
    table: BTreeMap<TreeId, Object>,
    cursor: Option<ChangedCursor>,
    screen: BTreeMap<TreeId, Entry>,
    history: Option<HistoryReading>,
    /// The last object of a list's latest page.
    listed: Option<(TypeName, TreeId)>,
}

impl Story<'_> {
    fn replica(&self) -> &Replica {
        self.depot.world.replica(self.depot.crew)
    }

    fn entries(&self) -> Vec<Entry> {
        self.depot.world.list(self.depot.crew).unwrap()
    }

    fn object(&self, id: TreeId) -> Object {
        self.replica().object(self.depot.space, id).unwrap()
    }

    fn whole_history(&self, id: TreeId) -> Vec<ChangeInfo> {
        match self.replica().history(self.depot.space, id, None, usize::MAX) {
            Err(Error::NotHeld(_)) => Vec::new(),
            page => page.unwrap().items,
        }
    }

    fn patch(&mut self, depth: usize) -> Value {
        match self.rng.random_range(0..6) {
            0 if depth > 0 => Value::Null,
            1 if depth > 0 => json!(self.rng.random_range(0..3)),
            _ if depth == 3 => json!(self.rng.random_range(0..3)),
            _ => json!({*["a", "b"].choose(&mut self.rng).unwrap(): self.patch(depth + 1)}),
        }
    }

    /// Edits or deletes an object, now and then from an older version. It fails where the writer may not.
    fn edit(&mut self, writer: Tablet, object: TreeId) {
        let held = self.depot.world.replica(writer).history(writer.space, object, None, usize::MAX);
        let held = held.map(|page| page.items).unwrap_or_default();
        let older = held.get(1..).and_then(|held| held.choose(&mut self.rng)).filter(|_| self.rng.random_bool(0.4));
        let target = Target::Append { object, parents: older.map(|change| Heads::one(change.id)) };
        let patch = self.rng.random_ratio(29, 30).then(|| self.patch(0).to_string());
        self.depot.world.try_patch(writer, target, patch).ok();
    }

    fn disturb(&mut self) {
        let Depot { space, office, crew, .. } = self.depot;
        let (rng, world) = (&mut self.rng, &mut self.depot.world);
        let (writer, name) = (*[office, crew].choose(rng).unwrap(), *TYPES.choose(rng).unwrap());
        let Some(object) = world.list(writer).unwrap().choose(rng).map(|entry| entry.id) else { return };
        match rng.random_range(0..32) {
            0..2 => drop(world.try_create(writer, name, None)),
            2..14 => self.edit(writer, object),
            14..18 => self.edit(writer, self.history.as_ref().map_or(object, |reading| reading.0)),
            18..20 => world.select(crew, &Vec::from_iter(TYPES.into_iter().filter(|_| rng.random_bool(0.7)))),
            20 => drop(world.call(crew, |replica, now| replica.pin(space, object, rng.random_bool(0.7), now))),
            21 => world.isolate(crew),
            22 => {
                for node in world.nodes().to_vec() {
                    world.set_cut(node, crew, true);
                }
            }
            23..26 => self.depot.come_back(),
            26 => drop(world.grant(&[crew], Some(*[Role::Reader, Role::Writer, Role::Writer].choose(rng).unwrap()))),
            27 => drop(world.call(crew, |replica, now| replica.retry_refused(space, now))),
            28 => {
                if let Some(refused) = world.replica(crew).refused(space, None, 1).unwrap().items.pop() {
                    world.call(crew, |replica, _| replica.discard_refused(space, refused.id)).unwrap();
                }
            }
            29 => self.backup = Some(world.disk(crew).snapshot()),
            30 if let Some(backup) = self.backup.take() => {
                world.restore(crew, &backup, false);
                world.start(crew);
                self.was_restored = true;
                self.has_restarted = true;
                self.listed = None;
            }
            _ => {
                world.crash(crew, *[Crash::Kill, Crash::PowerLoss].choose(rng).unwrap());
                world.start(crew);
                self.has_restarted = true;
                self.listed = None;
            }
        }
    }

    /// Brings the table forward by at most so many steps, and compares it with the device if that was all.
    fn follow_changed(&mut self, steps: usize) {
        let Depot { space, crew, .. } = self.depot;
        let first = |depot: &mut Depot| depot.world.call(crew, |it, now| it.first_changed_cursor(space, now)).unwrap();
        let mut cursor = self.cursor.take().unwrap_or_else(|| first(&mut self.depot));
        for _ in 0..steps {
            let before = cursor.clone();
            let objects = match self.replica().changed(space, &mut cursor, 3) {
                Err(Error::CursorExpired) if self.was_restored => {
                    self.tally.expiries += 1;
                    return self.table.clear();
                }
                objects => objects.unwrap(),
            };
            for changed in objects {
                let object = (!changed.gone).then(|| self.object(changed.id));
                assert!(object.iter().all(|it| (it.deleted, &it.entry.heads) == (changed.deleted, &changed.heads)));
                self.table.remove(&changed.id);
                self.table.extend(object.map(|object| (changed.id, object)));
            }
            if cursor == before {
                let kept = self.entries().into_iter().filter(|entry| entry.state != State::Skipped);
                assert_eq!(self.table, kept.map(|entry| (entry.id, self.object(entry.id))).collect());
                break;
            }
        }
        self.cursor = Some(cursor.to_string().parse().unwrap());
        self.was_restored = false;
        self.depot.wait_durable();
    }

    /// Checks that an event has named each object that differs from the screen.
    fn follow_events(&mut self) {
        let mut told = BTreeSet::new();
        for waits in 0.. {
            let entries = BTreeMap::from_iter(self.entries().into_iter().map(|entry| (entry.id, entry)));
            let Some(more) = self.depot.world.take_changed(self.depot.crew) else { return self.screen = entries };
            told.extend(more);
            let ids = entries.keys().chain(self.screen.keys()).filter(|id| !told.contains(*id));
            let untold = ids.map(|id| (self.screen.get(id), entries.get(id))).find(|(old, new)| old != new);
            if untold.is_none() {
                self.tally.screens += usize::from(self.screen != entries);
                return self.screen = entries;
            }
            // What the app itself has done is told after its fsync.
            assert!(waits < 3, "no event has told of {untold:?}");
            self.depot.wait_durable();
            self.depot.world.run_for(ms(1));
        }
    }

    fn turn_history_page(&mut self) {
        let (space, limit) = (self.depot.space, self.rng.random_range(1..4));
        let ids = |changes: Vec<ChangeInfo>| Vec::from_iter(changes.into_iter().map(|change| change.id));
        let has_restarted = std::mem::take(&mut self.has_restarted);
        let (id, mut listed, after, whole) = match self.history.take() {
            Some(HistoryReading(id, listed, next, whole)) => (id, listed, Some(next), whole),
            None => {
                let Some(id) = self.entries().choose(&mut self.rng).map(|entry| entry.id) else { return };
                (id, Vec::new(), None, ids(self.whole_history(id)))
            }
        };
        let Ok(page) = self.replica().history(space, id, after, limit) else {
            // It may fail only if a part of it has gone, or if the device has restarted and the heads have moved.
            let held = self.replica().history(space, id, None, usize::MAX).map(|page| ids(page.items));
            let is_all_here =
                |held: Vec<_>| held == whole || !has_restarted && whole.iter().all(|id| held.contains(id));
            return assert!(!held.is_ok_and(is_all_here));
        };
        self.tally.overtaken_histories += usize::from(!ids(self.whole_history(id)).starts_with(&whole));
        listed.extend(ids(page.items));
        assert!(whole.starts_with(&listed) && page.next.is_none() == (listed == whole), "{listed:?} of {whole:?}");
        self.history = page.next.map(|next| HistoryReading(id, listed, next, whole));
    }

    fn turn_list_page(&mut self) {
        let after = self.listed.take();
        let page = self.replica().list(self.depot.space, &Filter::default(), after.as_ref().map(|it| it.1), 2).unwrap();
        let rest = self.entries().into_iter().filter(|entry| Some((entry.ty.clone(), entry.id)) > after);
        assert_eq!(page.items, Vec::from_iter(rest.take(2)));
        self.listed = page.next.and(page.items.last()).map(|entry| (entry.ty.clone(), entry.id));
    }
}

#[test]
fn values_conflicts_pages_events_and_changed_agree_with_a_full_replay() {
    let mut tally = Tally::default();
    for seed in 0..40 {
        eprintln!("seed {seed}");
        let mut depot = Depot::new(seed);
        for name in TYPES.repeat(2) {
            _ = depot.world.create(depot.office, name);
        }
        depot.world.sync(depot.office);
        let (rng, (table, screen)) = (StdRng::seed_from_u64(seed), Default::default());
        let (backup, was_restored, has_restarted, cursor, history, listed) = Default::default();
        let tally = &mut tally;
        let mut story =
            Story { depot, rng, tally, backup, was_restored, has_restarted, table, cursor, screen, history, listed };
        for _ in 0..250 {
            story.disturb();
            story.depot.world.run_for(*[ms(0), ms(5), ms(100), secs(1)].choose(&mut story.rng).unwrap());
            match story.rng.random_range(0..8) {
                0 => story.follow_changed(usize::MAX),
                1 => story.follow_changed(3),
                2..6 => story.follow_events(),
                _ => {}
            }
            story.turn_history_page();
            story.turn_list_page();
            for id in story.entries().into_iter().map(|entry| entry.id) {
                story.tally.conflicts += check_against_replay(&story.object(id), &story.whole_history(id));
            }
        }
    }
    let Tally { conflicts, screens, expiries, overtaken_histories } = tally;
    assert!(conflicts > 1000 && screens > 1000 && expiries > 10 && overtaken_histories > 100, "{tally:?}");
}
