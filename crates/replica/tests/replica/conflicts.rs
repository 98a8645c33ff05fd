//! Conflicts by field: worked cases, a comparison with their definition, and what a read costs.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, TreeId};
use instep_replica::Object;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::{
    Depot,
    alone::{Alone, SPACE, after, note},
};

/// Each patch comes with the numbers of its parents, where 0 is the first change. Gives each conflict's sorted values.
fn conflicts_of(patches: &[(&[usize], Value)]) -> Value {
    let mut alone = Alone::new(0);
    let first = alone.write_patch(note(), json!({"a": {"b": 0}})).unwrap();
    let mut ids = vec![first.change];
    for (parents, patch) in patches {
        let target = after(first.object, &Vec::from_iter(parents.iter().map(|at| ids[*at])));
        ids.push(alone.write_patch(target, patch.clone()).unwrap().change);
    }
    let conflicts = alone.replica.object(SPACE, first.object).unwrap().conflicts.into_iter();
    json!(BTreeMap::from_iter(
        conflicts.map(|it| (it.path, BTreeSet::from_iter(it.values.iter().map(|side| side.value.to_string()))))
    ))
}

#[test]
fn only_writes_that_clash_are_conflicts_and_only_a_write_of_the_field_settles_one() {
    let pair = |left: Value, right: Value| conflicts_of(&[(&[0], left), (&[0], right)]);
    assert_eq!(pair(json!({"a": {"b": 1}}), json!({"a": {"c": 2}})), json!({}));
    assert_eq!(pair(json!({"x": 1, "y": 1}), json!({"x": 1.0})), json!({}));
    assert_eq!(pair(json!({"a": {"~/": [1]}}), json!({"a": {"~/": null}})), json!({"/a/~0~1": ["[1]", "null"]}));
    assert_eq!(pair(json!({"a": {"b": 1}}), json!({"a": null})), json!({"/a": ["null", r#"{"b":1}"#]}));
    assert_eq!(pair(json!(1), json!(2)), json!({"": ["1", "2"]}));

    let then = |parents, patch| {
        conflicts_of(&[(&[0], json!({"a": {"b": 1}})), (&[0], json!({"a": {"b": 2}})), (parents, patch)])
    };
    assert_eq!(then(&[1, 2], json!({"a": {"c": 3}})), json!({"/a/b": ["1", "2"]}));
    assert_eq!(then(&[1], json!({"a": {"b": 3}})), json!({"/a/b": ["2", "3"]}));
    assert_eq!(then(&[1, 2], json!({"a": {"b": 1}})), json!({}));
    assert_eq!(then(&[1, 2], json!({"a": null})), json!({}));

    let refilled = [(&[0][..], json!({"a": {"b": 1}})), (&[0], json!({"a": null})), (&[2], json!({"a": {"c": 2}}))];
    assert_eq!(conflicts_of(&refilled), json!({"/a": [r#"{"b":1}"#, r#"{"c":2}"#]}));
}

#[test]
fn a_side_has_all_its_edits_that_the_other_has_not_seen() {
    let tick = |name: &str| json!({"a": {name: true}});
    let removal = (&[0][..], json!({"a": null}));
    let ticks = [(&[0][..], tick("x")), (&[1], json!({"a": {"y": {"z": 1}}})), (&[2], tick("w")), removal.clone()];
    assert_eq!(conflicts_of(&ticks), json!({"/a": ["null", r#"{"w":true,"x":true,"y":{"z":1}}"#]}));

    let shared = [(&[0][..], tick("x")), (&[1], tick("y")), (&[1], tick("z")), removal];
    assert_eq!(conflicts_of(&shared), json!({"/a": ["null", r#"{"x":true,"y":true}"#, r#"{"x":true,"z":true}"#]}));
}

#[test]
fn sides_that_replace_an_object_clash_only_if_all_their_edits_differ() {
    let both = |left: Value, right: Value| {
        let (removal, last) = (|by: &str| json!({"a": null, by: 1}), json!({"a": {"last": 1}}));
        let one = [(&[0][..], removal("one")), (&[1], json!({"a": left})), (&[2], last.clone())];
        conflicts_of(&[one, [(&[0], removal("other")), (&[4], json!({"a": right})), (&[5], last)]].concat())
    };
    assert_eq!(both(json!({"x": 1}), json!({"x": 1})), json!({}));
    assert_eq!(both(json!({"x": 1}), json!({"y": 1})), json!({"/a": [r#"{"last":1,"x":1}"#, r#"{"last":1,"y":1}"#]}));
}

#[test]
fn a_list_of_conflicts_is_never_many_times_as_large_as_its_patches() {
    let (name, fields) = ("k".repeat(4000), |side| BTreeMap::from_iter((0..500).map(|at| (at.to_string(), side))));
    let long_paths = [1, 2].map(|side| (&[0][..], json!({&name: fields(side), "x": side})));
    let sides = [1, 2].map(|side| json!(fields(side)).to_string());
    assert!(conflicts_of(&long_paths) == json!({format!("/{name}"): sides, "/x": ["1", "2"]}));

    // Each of many sides has seen one large edit, which a removal has not.
    let mut crowd = vec![(&[0][..], json!({"a": {"text": "t".repeat(10_000)}})), (&[0], json!({"a": null}))];
    crowd.extend((0..100).map(|at| (&[1][..], json!({"a": {format!("own{at}"): 1}}))));
    let listed = conflicts_of(&crowd).to_string();
    assert!((10_000..20_000).contains(&listed.len()) && (0..100).all(|at| listed.contains(&format!("own{at}"))));
}

/// Conflicts among flat patches by their definition, from each change's full ancestry.
#[derive(Default)]
struct Model {
    ancestors: BTreeMap<ChangeId, BTreeSet<ChangeId>>,
    /// For each field, the writes that no other follows.
    last_writes: BTreeMap<String, BTreeMap<ChangeId, u8>>,
}

impl Model {
    fn add(&mut self, id: ChangeId, parents: &[ChangeId], field: &str, value: u8) {
        let older = parents.iter().filter_map(|parent| self.ancestors.get(parent)).flatten();
        let ancestors = BTreeSet::from_iter(older.chain(parents).copied());
        let writes = self.last_writes.entry(format!("/{field}")).or_default();
        writes.retain(|earlier, _| !ancestors.contains(earlier));
        writes.insert(id, value);
        self.ancestors.insert(id, ancestors);
    }

    fn check(&self, object: &Object) -> usize {
        let mut expected = self.last_writes.clone();
        expected.retain(|_, writes| BTreeSet::from_iter(writes.values()).len() > 1);
        let sides = |it: &instep_replica::Conflict| {
            it.values.iter().map(|side| (side.change, side.value.to().unwrap())).collect()
        };
        assert_eq!(BTreeMap::from_iter(object.conflicts.iter().map(|it| (it.path.clone(), sides(it)))), expected);
        for it in &object.conflicts {
            assert_eq!(it.values.last().unwrap().value, object.value[&it.path[1..]]);
        }
        expected.len()
    }
}

#[test]
fn conflicts_match_their_definition_as_a_history_grows_forks_and_is_saved() {
    for seed in 0..6 {
        let (mut depot, mut rng, mut model) = (Depot::new(seed), StdRng::seed_from_u64(seed), Model::default());
        let (office, crew) = (depot.office, depot.crew);
        let first = depot.world.create(office, "order");
        let (mut ids, mut found) = (vec![first.change], 0);
        for step in 0..400 {
            let reach = *[0, 0, 0, 0, 0, 0, 2, 3, 6, 400].choose(&mut rng).unwrap();
            let reach = if step % 100 < 30 { 0 } else { reach };
            let recent = &ids[ids.len().saturating_sub(reach)..];
            let parents = (reach > 0).then(|| recent.choose_multiple(&mut rng, 1 + step % 2).copied().collect());
            let (field, value) = (format!("f{}", rng.random_range(0..5)), rng.random_range(0..3));
            let patch = json!({&field: value, format!("own{step}"): 1}).to_string();
            let written = depot.world.patch_on(office, first.object, parents, patch);
            model.add(written.change, &Vec::from_iter(written.parents.iter().copied()), &field, value);
            ids.push(written.change);
            let reader = if rng.random_ratio(1, 20) { crew } else { office };
            if reader == crew {
                depot.world.sync(office);
                depot.world.sync(crew);
            }
            found += model.check(&depot.world.replica(reader).object(depot.space, first.object).unwrap());
        }
        assert!(found > 50, "only {found} conflicts");
    }
}

impl Depot {
    /// The paths in conflict on the crew's device, and how many reads of its disk it took to get the object.
    fn read_conflicts(&mut self, object: TreeId) -> (Vec<String>, u64) {
        self.world.sync(self.office);
        self.world.sync(self.crew);
        let before = self.world.disk(self.crew).reads();
        let conflicts = self.world.replica(self.crew).object(self.space, object).unwrap().conflicts;
        (conflicts.into_iter().map(|it| it.path).collect(), self.world.disk(self.crew).reads() - before)
    }
}

#[test]
fn an_old_conflict_is_found_in_a_long_history_once() {
    let mut depot = Depot::new(0);
    let (office, first) = (depot.office, depot.world.create(depot.office, "order"));
    let clash = |depot: &mut Depot, parent: ChangeId, field: &str| {
        for value in 0..2 {
            depot.world.patch(office, first.object, Some(parent), json!({field: value}).to_string());
        }
    };
    clash(&mut depot, first.change, "old");
    let edits =
        (0..5000).map(|count| depot.world.patch(office, first.object, None, json!({"count": count}).to_string()));
    let last = edits.last().unwrap();
    let (paths, cold_reads) = depot.read_conflicts(first.object);
    assert_eq!(paths, ["/old"]);
    clash(&mut depot, last, "new");
    let (paths, reads) = depot.read_conflicts(first.object);
    assert!(paths == ["/new", "/old"] && reads < cold_reads / 20, "{paths:?} in {reads} reads, after {cold_reads}");
}
