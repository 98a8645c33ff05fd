//! Objects with long histories or many heads. The work is counted in reads of the disk, and in bytes.

use std::cell::Cell;

use instep_model::{ChangeId, Json, Kind, Replayable, TreeId, merge_patch, parse_patch, replay_order};
use instep_replica::Replica;
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{cluster, link};

const CHANGES: u64 = 6000;

/// Nodes that read all from the disk, and only when they are asked to.
fn on_disk(seed: u64) -> Options {
    let overlay_bytes = Some(256 << 10);
    Options { overlay_bytes, recent_bytes: Some(0), scrub_trees_per_s: Some(0), ..Options::large(seed) }
}

fn age(world: &mut World, writer: Tablet, objects: &[TreeId], changes: u64) {
    for (number, object) in (1..=changes).zip(objects.iter().cycle()) {
        world.edit(writer, *object);
        if number % 500 == 0 {
            world.sync(writer);
        }
    }
    world.sync(writer);
}

/// How often these machines read their disks during `work`.
fn reads(world: &mut World, hosts: &[Host], work: impl FnOnce(&mut World)) -> u64 {
    let count = |world: &World| hosts.iter().map(|host| world.disk(*host).reads()).sum::<u64>();
    let before = count(world);
    work(world);
    count(world) - before
}

#[test]
fn an_owner_that_is_behind_or_wiped_costs_each_node_a_few_reads_for_a_change_of_a_long_history() {
    let (mut world, space, owners) = cluster(Options { nodes: 4, ..on_disk(1) });
    let writer = world.join(space, &["board"]);
    let objects = [(); 3].map(|()| world.create(writer, "board").object);
    age(&mut world, writer, &objects, CHANGES / 2);
    world.crash(owners[2], Crash::Kill);
    age(&mut world, writer, &objects, CHANGES / 2);
    for is_wiped in [false, true] {
        // The others forget which changes came lately.
        for node in owners {
            world.crash(node, Crash::Kill);
        }
        if is_wiped {
            world.wipe(owners[2]);
        }
        let reads = reads(&mut world, &owners, |world| {
            for node in owners {
                world.start(node);
            }
            age(world, writer, &objects, 30);
            world.run_for(secs(5));
        });
        assert!(reads < 12 * CHANGES, "{reads} reads");
        world.settle();
    }
}

#[test]
fn a_long_history_is_joined_at_the_links_pace_and_then_costs_only_what_is_new() {
    let (mut world, space, owners) = cluster(on_disk(2));
    let writer = world.join(space, &["board"]);
    // An owner that it follows keeps all the changes in its history, and need not find them.
    world.reach_only(writer, owners[2]);
    let object = world.create(writer, "board").object;
    age(&mut world, writer, &[object], 5 * CHANGES);

    // With the jobs that find the changes held up, the thread that saves reads next to none of them.
    let early = world.join(space, &["board"]);
    world.reach_only(early, owners[1]);
    world.hold_jobs(owners[1], Some("find a type's changes in the log"));
    let served = reads(&mut world, &owners, |world| world.run_for(secs(3)));
    assert!(served < CHANGES / 2, "{served} reads");
    world.hold_jobs(owners[1], None);
    world.sync(early);

    // The first device at an owner pays for finding them, and the second reads none again.
    let tablet = world.join(space, &["board"]);
    world.reach_only(tablet, owners[0]);
    world.set_link(tablet, link(10.0, 100));
    let mut took = secs(0);
    let first = reads(&mut world, &owners, |world| took = world.sync(tablet));
    let runs = |world: &World| world.node(owners[0]).feed_stats().totals.stored.made;
    let runs_before = runs(&world);
    let join_late = |world: &mut World| {
        let late = world.join(space, &["board"]);
        world.reach_only(late, owners[0]);
        world.set_link(late, link(10.0, 100));
        world.sync(late);
    };
    let second = reads(&mut world, &owners, join_late);
    // While it measures its link, it may ask for a size of frame that the first has skipped. That costs one block and the next three.
    let new_runs = runs(&world) - runs_before;
    assert!(new_runs <= 4 && second < CHANGES / 2 + 2048 * new_runs, "{second} reads for {new_runs} runs");
    let third = reads(&mut world, &owners, join_late);
    assert!(second.min(third) < CHANGES / 2, "{second} and then {third} reads");
    assert!(first + second < 2 * 2 * 5 * CHANGES, "{first} and {second} reads");
    let needed_s = world.traffic(tablet).bytes_down as f64 * 8.0 / 10e6;
    assert!(took.as_secs_f64() < 1.3 * needed_s + 1.2, "{took:?}, of which the link needs {needed_s} s");

    let value = |world: &World, tablet| world.replica(tablet).object(space, object).unwrap().value;
    let loans = Cell::new(0);
    let lend = |step: &mut dyn FnMut(&Replica)| {
        let before = world.disk(tablet).reads();
        step(world.replica(tablet));
        loans.set(loans.get() + 1);
        assert!(world.disk(tablet).reads() - before < 2500);
    };
    Replica::object_on_loan(&lend, space, object).unwrap();
    assert!(loans.get() > 3);
    let mut left = u64::MAX;
    while left > 0 {
        let step = reads(&mut world, &[tablet.host], |world| {
            left = world.replica(tablet).prepare_history(space, object).unwrap()
        });
        assert!(step < 2500, "{step} reads");
    }
    let rest = reads(&mut world, &[tablet.host], |world| {
        value(world, tablet);
        world.replica(tablet).history(space, object, None, 10).unwrap();
    });
    assert!(rest < 5000, "{rest} reads");
    assert_reads_by_the_definitions(&world, tablet, object);
    // Old changes are no longer in memory, so naming one takes a look at the disk.
    let ids =
        |page: instep_replica::Page<instep_replica::ChangeInfo, _>| Vec::from_iter(page.items.iter().map(|it| it.id));
    let oldest = ids(world.replica(tablet).history(space, object, None, 100).unwrap());
    assert_eq!(ids(world.replica(tablet).history(space, object, Some(oldest[49]), 50).unwrap()), oldest[50..]);
    let walked = reads(&mut world, &[tablet.host], |world| {
        let since = instep_model::Heads::one(oldest[49]);
        assert_eq!(ids(world.replica(tablet).changes_since(space, object, &since, None, 50).unwrap()), oldest[50..]);
    });
    assert!(walked < 500, "{walked} reads");
    for _ in 0..3 {
        age(&mut world, writer, &[object], 100);
        let expected = value(&world, writer);
        let own = reads(&mut world, &[tablet.host], |world| {
            world.sync(tablet);
            assert_eq!(value(world, tablet), expected);
            world.edit(tablet, object);
            world.sync(tablet);
        });
        assert!(own < 3000, "{own} reads");
        world.sync(writer);
    }
    world.settle();
}

#[test]
fn many_heads_take_disk_and_traffic_in_proportion_to_their_number() {
    const HEADS: usize = 2000;
    let (mut world, space, owners) = cluster(Options::large(3));
    let [writer, follower] = [(); 2].map(|()| world.join(space, &["poll"]));
    let bystander = world.join(space, &["order"]);
    let first = world.create(writer, "poll");
    for number in 0..HEADS {
        world.fork(writer, &first);
        if number % 10 == 0 {
            world.run_for(ms(100));
        }
    }
    world.sync(writer);
    let joiner = world.join(space, &["poll"]);
    for tablet in [follower, bystander, joiner] {
        world.sync(tablet);
        assert_eq!(world.heads(tablet, first.object).len(), HEADS);
        let traffic = world.traffic(tablet);
        assert!(traffic.bytes_down + traffic.bytes_up < 600 * HEADS, "{traffic:?}");
    }
    for host in owners.into_iter().chain([follower.host, bystander.host, joiner.host]) {
        let used_bytes = world.disk(host).used_bytes();
        assert!(used_bytes < 1500 * HEADS as u64, "{used_bytes} bytes");
    }
    world.settle();
}

/// A patch that shows in the value if it is left out, and mostly if it is out of order.
fn telling_patch(number: usize) -> String {
    format!(r#"{{"own{number}":1,"shared{}":{number},"last":{number}}}"#, number % 61)
}

/// Checks the listed order against its definition, and the value against a plain replay of that.
fn assert_reads_by_the_definitions(world: &World, tablet: Tablet, object: TreeId) {
    let replica = world.replica(tablet);
    let Ok(history) = replica.history(tablet.space, object, Some(object.as_change()), usize::MAX) else { return };
    let replayable =
        history.items.iter().map(|it| Replayable { id: it.id, parents: &it.parents, operation: None, has_name: false });
    let order = replay_order(replayable, &Default::default());
    assert!(order.into_iter().eq(0..history.items.len()));
    let mut expected = Json::Null;
    for change in history.items.iter().filter(|change| change.kind == Some(Kind::Patch)) {
        merge_patch(&mut expected, parse_patch(change.inline.as_ref().unwrap()).unwrap());
    }
    assert_eq!(replica.object(tablet.space, object).unwrap().value, expected);
}

#[test]
fn a_long_history_with_forks_of_every_age_reads_rightly_through_absences_and_crashes() {
    for seed in 0..6 {
        let feed = instep_node::FeedConfig { page_bytes: 2000, ..Default::default() };
        let stash_bytes = (seed % 2 == 0).then_some(2000);
        let (mut world, space, owners) =
            cluster(Options { feed, stash_bytes, check_each_step: false, ..Options::small(seed) });
        let (random, tablets) = (&mut SmallRng::seed_from_u64(seed), [(); 3].map(|()| world.join(space, &["board"])));
        let first = world.create(tablets[0], "board");
        for tablet in tablets {
            _ = world.sync(tablet);
        }
        let mut written: [Vec<ChangeId>; 3] = [(); 3].map(|()| vec![first.change]);
        for number in 0..500 {
            let (at, node) = (random.random_range(0..3), owners[random.random_range(0..3)]);
            let (tablet, own) = (tablets[at], &mut written[at]);
            match random.random_range(0..100) {
                0..2 => world.isolate(tablet),
                2..6 => world.heal(),
                6 => world.crash_for(node, Crash::Kill, ms(200)),
                draw => {
                    let parent = (draw < 14).then(|| own[random.random_range(0..own.len())]);
                    own.push(world.patch(tablet, first.object, parent, telling_patch(number)));
                }
            }
            world.run_for(ms(random.random_range(0..40)));
            assert_reads_by_the_definitions(&world, tablets[random.random_range(0..3)], first.object);
        }
        let late = world.join(space, &["board"]);
        while !world.status(late).in_step {
            world.heal();
            world.edit(tablets[0], first.object);
            world.run_for(ms(5));
            assert_reads_by_the_definitions(&world, late, first.object);
        }
        world.settle();
    }
}

#[test]
fn forks_that_reach_back_over_several_stages_of_a_first_read_give_the_right_value() {
    let (mut world, space, _) = cluster(on_disk(4));
    let (writer, random) = (world.join(space, &["board"]), &mut SmallRng::seed_from_u64(4));
    let first = world.create(writer, "board");
    let mut written = vec![first.change];
    for _ in 0..12 {
        for step in 0..=800 {
            let parent = (step == 800).then(|| written[random.random_range(0..written.len())]);
            written.push(world.patch(writer, first.object, parent, telling_patch(written.len())));
        }
        world.sync(writer);
    }
    let replica = world.replica(writer);
    while replica.prepare_history(space, first.object).unwrap() > 0 {}
    assert_reads_by_the_definitions(&world, writer, first.object);
}
