//! Edits of an object that has more heads than one change can name.

use instep_model::{Heads, TreeId};
use instep_replica::Target;
use instep_sim::secs;
use serde_json::{Value, json};

use crate::{
    Depot,
    alone::{Alone, SPACE, after, note},
    thin::Edge,
    ty,
};

impl Alone {
    /// An object with so many concurrent patches, and the value that they give it.
    fn contested(&mut self, heads: usize, patch: fn(usize) -> Value) -> (TreeId, Heads) {
        let first = self.write_patch(note(), json!({})).unwrap();
        let fork = |number| self.write_patch(after(first.object, &[first.change]), patch(number)).unwrap().change;
        (first.object, (0..heads).map(fork).collect())
    }

    fn value(&self, object: TreeId) -> Value {
        self.replica.object(SPACE, object).unwrap().value.to().unwrap()
    }
}

#[test]
fn an_edit_wins_over_all_held_heads_and_over_all_shown_ones() {
    for (heads, is_shown) in [256, 257, 300, 513, 10_000].into_iter().flat_map(|heads| [(heads, false), (heads, true)])
    {
        let mut alone = Alone::new(heads as u64);
        let (object, shown) =
            alone.contested(heads, |number| json!({"field": number, format!("own{}", number % 7): number}));
        let mut expected = alone.value(object);
        expected["field"] = json!("mine");
        let target = Target::Append { object, parents: is_shown.then_some(shown) };
        let edit = alone.write_patch(target, json!({"field": "mine"})).unwrap();
        alone.run();
        let alone = alone.lose_power();
        assert_eq!(alone.replica.entry(SPACE, object).unwrap().heads, Heads::one(edit.change));
        assert_eq!(alone.value(object), expected);
    }
}

#[test]
fn joining_heads_leaves_a_value_that_is_no_object_as_it_is() {
    let mut alone = Alone::new(0);
    let (object, _) = alone.contested(300, |number| json!([number]));
    let before = alone.value(object);
    let content = alone.replica.stager().bytes("a photo".into()).unwrap();
    let edit = instep_replica::Edit { target: Target::Append { object, parents: None }, content };
    alone.replica.write(SPACE, vec![edit], 2, alone.now).unwrap();
    assert_eq!(alone.value(object), before);
}

#[test]
fn the_cluster_saves_an_edit_of_300_heads() {
    let mut depot = Depot::new(0);
    let Depot { world, crew, office, .. } = &mut depot;
    let first = world.create(*office, "order");
    let fork = || (Target::Append { object: first.object, parents: Some(Heads::one(first.change)) }, None);
    world.write_batch(*office, std::iter::repeat_with(fork).take(300).collect()).unwrap();
    world.sync(*office);
    world.sync(*crew);
    let edit = world.write_batch(*crew, vec![(Target::Append { object: first.object, parents: None }, None)]).unwrap();
    world.settle();
    assert_eq!(world.heads(*office, first.object), Heads::one(edit[0].change));
}

#[test]
fn an_edit_of_300_heads_does_not_wait_for_a_batch_that_joined_them_in_the_same_millisecond() {
    let mut depot = Depot::new(0);
    let Depot { world, space, office, .. } = &mut depot;
    let first = world.create(*office, "order");
    let on = |parents| (Target::Append { object: first.object, parents: Some(parents) }, None);
    let forks = world.write_batch(*office, vec![on(Heads::one(first.change)); 300]).unwrap();
    world.sync(*office);
    for node in world.owners(*space) {
        world.leave_no_room_for_payloads(node);
    }
    let edit = on(forks.iter().map(|fork| fork.change).collect());
    world.write_batch(*office, vec![edit.clone(), (Target::Create(ty("photo")), Some(10_000_000))]).unwrap();
    let alone = world.write_batch(*office, vec![edit]).unwrap();
    world.run_for(secs(10));
    assert!(world.is_saved(alone[0].change), "it waits for the other batch's photo");
}

/// Whether 2,000 heads, which take 26 s of the link, come down although it is cut every 10 s, and get so many `edits` each time.
fn heads_outlast_cuts(edits: usize) -> bool {
    let mut edge = Edge::new((20, 300));
    let Depot { world, office, crew, .. } = &mut edge.depot;
    let (office, crew, first) = (*office, *crew, world.create(*office, "photo"));
    let fork = || (Target::Append { object: first.object, parents: Some(Heads::one(first.change)) }, None);
    world.write_batch(office, std::iter::repeat_with(fork).take(2000).collect()).unwrap();
    world.sync(office);
    let world = edge.start();
    (0..30).any(|_| {
        world.run_for(secs(10));
        world.drop_connections(crew, None);
        for _ in 0..edits {
            _ = world.write_batch(office, vec![fork()]).unwrap();
        }
        world.replica(crew).entry(crew.space, first.object).is_ok_and(|entry| entry.heads.len() >= 2000)
    })
}

#[test]
fn heads_that_are_longer_than_a_connection_lasts_come_down_although_they_change() {
    assert!(heads_outlast_cuts(0));
    assert!(heads_outlast_cuts(1), "heads that change start again after each cut");
    assert!(heads_outlast_cuts(10));
}

#[test]
fn long_heads_that_have_come_are_not_listed_again_after_each_cut() {
    let mut edge = Edge::new((64, 300));
    let Depot { world, office, crew, .. } = &mut edge.depot;
    let (office, crew) = (*office, *crew);
    let objects = [(); 6].map(|()| {
        let first = world.create(office, "photo");
        let fork = || (Target::Append { object: first.object, parents: Some(Heads::one(first.change)) }, None);
        world.write_batch(office, std::iter::repeat_with(fork).take(2500).collect()).unwrap();
        first.object
    });
    world.sync(office);
    let world = edge.start();
    world.call(crew, |replica, now| replica.forget_cursors(now)).unwrap();
    // Without cuts they take a minute.
    let cuts = (1..=100).find(|_| {
        world.run_for(secs(5));
        world.drop_connections(crew, None);
        objects.iter().all(|object| world.replica(crew).entry(crew.space, *object).is_ok())
    });
    assert!(cuts.is_some_and(|cuts| cuts <= 30), "{cuts:?} cuts");
}
