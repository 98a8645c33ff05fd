//! Tablets work at random in two spaces. Whenever they have synced, all that they show must equal a replay of the histories
//! on a device that keeps everything: their objects, their tables, and a copy that an app keeps by the feed of changes.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::Duration,
};

use instep_device::{
    ChangedCursor, ChangedQuery, Content, Device, Entry, Error, Json, Kind, Options, Pace, Query, Role, Selection,
    Space, SpaceId, State, TreeId, Write, types,
};
use instep_model::{merge_patch, parse_patch};
use instep_server::testing::TestCluster;
use instep_sql::{Sql, Table};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const NAMES: [&str; 3] = ["a", "it's", "é"];

/// Each live object's name and value.
type Values = BTreeMap<TreeId, (Option<String>, String)>;

#[derive(Clone, Copy, PartialEq)]
enum Jobs {
    Selected,
    OnDemand,
    Skipped,
}

/// What the app has asked for in one space, and its own copy of that.
struct Choice {
    jobs: Jobs,
    pins: BTreeSet<TreeId>,
    copy: Values,
}

struct Tablet {
    device: Device,
    folder: TempDir,
    choices: BTreeMap<SpaceId, Choice>,
    cursor: Option<ChangedCursor>,
    /// The objects to which it has written.
    written: BTreeSet<TreeId>,
}

impl Tablet {
    fn new(cluster: &TestCluster, spaces: [SpaceId; 2]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let id = Device::init(&folder, cluster.folder().cluster_file()).unwrap();
        let mut tablet = Self {
            device: Device::open(&folder).unwrap(),
            folder,
            choices: BTreeMap::new(),
            cursor: None,
            written: BTreeSet::new(),
        };
        for space in spaces {
            cluster.grant(space, &[id], Role::Writer);
            tablet.choose(space, Jobs::Selected);
        }
        tablet
    }

    fn choose(&mut self, id: SpaceId, jobs: Jobs) {
        let space = match jobs {
            Jobs::Selected => self.device.join(id, Selection::All),
            Jobs::OnDemand => self.device.join_with_on_demand(id, types(["note"]).unwrap(), &["job"]),
            Jobs::Skipped => self.device.join(id, types(["note"]).unwrap()),
        };
        space.unwrap().keep_table("job", &Table::default().index(["n"])).unwrap();
        self.choices.entry(id).or_insert(Choice { jobs, pins: BTreeSet::new(), copy: Values::new() }).jobs = jobs;
    }

    fn sync(&self, id: SpaceId) -> Space {
        self.device.go_online();
        if self.device.pace().unwrap() == Pace::Paused {
            self.device.set_pace(Pace::Thrifty).unwrap();
        }
        let space = self.device.space(id).unwrap();
        space.sync(PATIENCE).unwrap();
        space
    }

    /// Applies one short page of the feed to the copies, and says whether there are more.
    fn follow(&mut self) -> bool {
        let query = ChangedQuery { after: self.cursor.take(), with_values: true, limit: 5, ..Default::default() };
        let page = self.device.changed(&query).unwrap();
        for space in page.left {
            self.choices.get_mut(&space).unwrap().copy.clear();
        }
        for (object, held) in page.objects {
            let copy = &mut self.choices.get_mut(&object.space).unwrap().copy;
            match held.filter(|_| !object.deleted) {
                Some(held) => copy.insert(object.id, (held.name, held.json)),
                None => copy.remove(&object.id),
            };
        }
        self.cursor = Some(page.next);
        page.more
    }

    fn act(&mut self, cluster: &TestCluster, id: SpaceId, rng: &mut StdRng) -> instep_device::Result<()> {
        let (space, row) = (self.device.space(id)?, json!({"n": rng.random::<u16>(), *NAMES.choose(rng).unwrap(): 1}));
        let name = NAMES.choose(rng).unwrap();
        let any = space.list(&Query::default())?.items.choose(rng).map_or(space.named_id("job", name)?, |it| it.id);
        let Choice { jobs, pins, .. } = self.choices.get_mut(&id).unwrap();
        let written = &mut self.written;
        match rng.random_range(0..40) {
            0..4 => _ = written.insert(space.create("job", Content::json(&row))?.id),
            4..6 => {
                let write = Write::create("job".parse()?, Content::json(&row)).then(Content::bytes(vec![7; 20_000]));
                written.insert(space.write(write)?.id);
            }
            6..10 => _ = written.insert(space.put_named("job", name, &row)?.id),
            10..18 => _ = space.change(any, Content::json(&row)).map(|_| written.insert(any))?,
            18 => _ = space.delete(any).map(|_| written.insert(any))?,
            19..23 => _ = space.pin(any).map(|()| pins.insert(any))?,
            23..25 => _ = space.unpin(any).map(|()| pins.remove(&any))?,
            25..29 => {
                self.choose(id, *[Jobs::Selected, Jobs::OnDemand, Jobs::OnDemand, Jobs::Skipped].choose(rng).unwrap())
            }
            29..31 => {
                self.device.abort();
                self.device = Device::open_with(&self.folder, Options { offline: rng.random(), ..Options::default() })?;
            }
            31..33 => self.device.set_pace(*Pace::ALL.choose(rng).unwrap())?,
            33..35 => {
                cluster.grant(id, &[self.device.id()], Role::Reader);
                self.sync(id);
                cluster.grant(id, &[self.device.id()], Role::Writer);
                self.sync(id);
            }
            35 => space.retry_refused()?,
            36 => {
                space.leave()?;
                pins.clear();
                let jobs = *jobs;
                self.choose(id, jobs);
            }
            37 => _ = space.query("SELECT count(*) FROM job", &[])?,
            _ => _ = self.follow(),
        }
        Ok(())
    }

    /// Compares all that it shows of a space with those of the `replayed` objects that it should keep.
    fn check(&mut self, id: SpaceId, replayed: &Values, erased: &BTreeSet<TreeId>) {
        let space = self.sync(id);
        while self.follow() {}
        let Choice { jobs, pins, copy } = &self.choices[&id];
        let is_kept = |object: &TreeId| *jobs == Jobs::Selected || pins.contains(object);
        let mut expected = replayed.clone();
        expected.retain(|object, _| is_kept(object));
        let mut shown = Values::new();
        for entry in space.list(&Query::default()).unwrap().items {
            // A device pins an erased object to which it has written, to get the purge.
            let is_pinned_for_purge = entry.is_erased() && entry.pinned && self.written.contains(&entry.id);
            let state = if is_kept(&entry.id) || is_pinned_for_purge { State::Present } else { State::Skipped };
            assert_eq!((entry.state, entry.held_heads.is_empty()), (state, state == State::Skipped), "{entry:?}");
            assert_eq!(entry.is_erased(), erased.contains(&entry.id), "{entry:?}");
            match space.get(entry.id) {
                Ok(object) if state == State::Present && !object.deleted => {
                    shown.insert(entry.id, (object.name, object.value.to_string()));
                }
                Ok(_) => assert!(!entry.is_erased()),
                Err(error) => assert!(entry.is_erased() && matches!(error, Error::Erased(_)), "{error}"),
            }
        }
        assert_eq!(shown, expected, "the objects");
        assert_eq!(*copy, expected, "the copy");
        let rows = Vec::from_iter(expected.iter().map(|(id, (name, value))| json!([id, name, value, 0])));
        let table = space.query("SELECT id, name, value, unsaved FROM job ORDER BY id", &[]).unwrap();
        assert_eq!((json!(table.rows), table.complete), (json!(rows), true), "the table");
    }
}

fn unerased(space: &Space) -> Vec<Entry> {
    space.list(&Query::default()).unwrap().items.into_iter().filter(|entry| !entry.is_erased()).collect()
}

fn replay(space: &Space) -> Values {
    let mut values = Values::new();
    for entry in unerased(space) {
        let history = space.history(entry.id, None, usize::MAX).unwrap().items;
        let (mut value, mut operations) = (Json::default(), HashSet::new());
        for change in history.iter().filter(|change| change.kind == Some(Kind::Patch)) {
            if change.operation.is_none_or(|operation| operations.insert(operation)) {
                merge_patch(&mut value, parse_patch(change.inline.as_ref().unwrap()).unwrap());
            }
        }
        if history.iter().all(|change| change.kind != Some(Kind::Tombstone)) {
            let name = NAMES.into_iter().find(|name| space.named_id("job", name).unwrap() == entry.id);
            values.insert(entry.id, (name.map(String::from), value.to_string()));
        }
    }
    values
}

/// `INSTEP_SEED` plays another seed.
#[test]
fn objects_tables_and_the_feed_equal_a_full_replay() {
    let mut rng = StdRng::seed_from_u64(std::env::var("INSTEP_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let cluster = TestCluster::start(3);
    let spaces = ["north", "south"].map(|name| cluster.create_space(name));
    let [office, mut tablets @ ..] = [(); 3].map(|()| Tablet::new(&cluster, spaces));
    let (mut unselected, mut refused, mut pinned) = (0, 0, 0);
    let mut erased = BTreeSet::new();
    for _ in 0..12 {
        for _ in 0..60 {
            let id = *spaces.choose(&mut rng).unwrap();
            if rng.random_ratio(1, 40)
                && let Some(entry) = unerased(&office.sync(id)).choose(&mut rng)
            {
                cluster.erase(id, &[entry.id]);
                erased.insert(entry.id);
            }
            match tablets[rng.random_range(0..2)].act(&cluster, id, &mut rng) {
                Err(Error::TypeNotSelected(_)) => unselected += 1,
                Ok(()) | Err(Error::UnsavedWrites { .. }) => {}
                Err(Error::NotFound(_) | Error::NotHeld(_) | Error::Deleted(_) | Error::Erased(_)) => {}
                Err(error) => panic!("{error}"),
            }
        }
        for id in spaces {
            refused += tablets.iter().map(|tablet| tablet.sync(id).status().unwrap().refused).sum::<u64>();
            let replayed = replay(&office.sync(id));
            for tablet in &mut tablets {
                tablet.check(id, &replayed, &erased);
                pinned += usize::from(tablet.choices[&id].jobs == Jobs::OnDemand) * tablet.choices[&id].pins.len();
            }
        }
    }
    assert!(unselected > 0 && refused > 0 && pinned > 0 && !erased.is_empty(), "{unselected} {refused} {pinned}");
}
