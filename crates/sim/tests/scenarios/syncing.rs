//! Comparing, widening and narrowing.

use instep_model::{Role, TypeName};
use instep_replica::{Error, State, Target};
use instep_sim::{Crash, Options, Tablet, World, ms, secs};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::{cluster, fill, link, never_sampling};

#[test]
fn a_comparison_without_a_cursor_ends_in_a_few_rounds_at_any_write_rate_and_nothing_more_is_asked() {
    let (mut world, space, _) = cluster(never_sampling(Options::large(1)));
    let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &[]));
    let mut photos = fill(&mut world, writer, "photo", 5000, None).into_iter().cycle();
    world.set_link(reader, link(20.0, 100));
    world.sync(reader);

    for writes_per_step in [0, 1, 10] {
        world.isolate(reader);
        world.drop_connections(reader, None);
        world.call(reader, |replica, now| replica.forget_cursors(now)).unwrap();
        for photo in photos.by_ref().take(200) {
            _ = world.edit(writer, photo);
        }
        world.sync(writer);
        world.heal();
        let mut write_for_10_ms = |world: &mut World| {
            for photo in photos.by_ref().take(writes_per_step) {
                _ = world.edit(writer, photo);
            }
            world.run_for(ms(10));
        };

        let (before, mut began) = (world.traffic(reader), None);
        while !world.status(reader).in_step {
            write_for_10_ms(&mut world);
            began = began.or((world.traffic(reader).comparisons > before.comparisons).then(|| world.now()));
            assert!(world.now() < secs(100));
        }
        // Five round trips, and the beat that confirms the result.
        assert!(world.now() - began.expect("the device compared") <= 5 * ms(110) + secs(1));

        let settled = world.traffic(reader);
        for _ in 0..300 {
            write_for_10_ms(&mut world);
        }
        let later = world.traffic(reader);
        assert_eq!((later.comparisons, later.pulls), (settled.comparisons, settled.pulls));
        assert!(world.status(reader).in_step);
    }
    world.settle();
}

#[test]
fn through_widening_narrowing_writes_and_crashes_each_selected_tree_is_whole_or_pending() {
    const TYPES: [&str; 3] = ["a", "b", "c"];
    for seed in 0..8 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut world, space, _) = cluster(Options::small(seed));
        let (writer, tablet) = (world.join(space, &TYPES), world.join(space, &[]));
        let objects = TYPES.map(|ty| fill(&mut world, writer, ty, 8, Some(3000))).concat();
        world.set_link(tablet, link(1.0, 20));
        world.sync(tablet);
        let digest = |world: &World, tablet| world.status(tablet).digest;
        // Whether there has been no write and no crash since the digests were last seen to agree.
        let (mut at_rest, mut agreed_while_pending) = (true, false);
        for _ in 0..60 {
            let ty = TYPES.choose(&mut random).unwrap();
            let step = random.random_range(0..6);
            match step {
                0 | 1 => world.select(tablet, &Vec::from_iter(TYPES.into_iter().filter(|_| random.random()))),
                2 => _ = world.edit(writer, *objects.choose(&mut random).unwrap()),
                3 => assert!(matches!(world.try_create(tablet, ty, None), Ok(_) | Err(Error::TypeNotSelected(_)))),
                4 => {
                    world.crash(tablet, Crash::PowerLoss);
                    world.start(tablet);
                }
                _ => {
                    // Unlike content, heads are never more than a beat behind.
                    world.wait_until("digests agree", secs(3), |world| digest(world, tablet) == digest(world, writer));
                    agreed_while_pending |= world.status(tablet).counts.pending > 0;
                }
            }
            at_rest = step == 5 || (at_rest && step < 2);
            for pause in [ms(0), ms(random.random_range(0..60))] {
                world.run_for(pause);
                world.check_device(tablet);
                assert!(!at_rest || digest(&world, tablet) == digest(&world, writer), "content moved a digest");
            }
        }
        assert!(agreed_while_pending, "seed {seed} never compared digests during a widening");
        world.settle();
    }
}

#[test]
fn ten_times_more_widening_than_the_nodes_have_room_for_slows_only_the_widening() {
    const BUDGET_BYTES: usize = 1 << 20;
    let feed = instep_node::FeedConfig {
        all_links_bytes: BUDGET_BYTES,
        run_cache_bytes: BUDGET_BYTES,
        request_bytes: 8 << 10,
        ..Default::default()
    };
    let (mut world, space, owners) = cluster(Options { feed, ..Options::large(2) });
    let (writer, bystander) = (world.join(space, &["order", "cad"]), world.join(space, &["order"]));
    fill(&mut world, writer, "cad", 60, Some(10_000));
    // Each asks for a page of 160 KiB at the least, and bulk gets half the budget: 3 at a time on each of 3 nodes.
    let crowd: Vec<_> = (0..100).map(|_| world.add_device(space)).collect();
    let grant = world.grant(&crowd, Some(Role::Reader));
    world.wait_saved(grant);
    for tablet in &crowd {
        world.set_link(*tablet, link(2.0, 60));
        world.select(*tablet, &[]);
    }
    world.settle();
    let lag = |world: &mut World| {
        let made = world.create(writer, "order");
        world.wait_until("the bystander has it", secs(5), |world| world.heads(bystander, made.object).has(&made.change))
    };
    let usual = lag(&mut world);

    for tablet in &crowd {
        world.select(*tablet, &["cad"]);
    }
    let start = world.now();
    let mut progress = vec![(u64::MAX, start); crowd.len()];
    while crowd.iter().any(|tablet| world.status(*tablet).counts.pending > 0) {
        for (tablet, (pending, since)) in crowd.iter().zip(&mut progress) {
            let now_pending = world.status(*tablet).counts.pending;
            if std::mem::replace(pending, now_pending) != now_pending || now_pending == 0 {
                *since = world.now();
            }
            assert!(world.now() - *since < secs(15), "a device is passed over");
        }
        assert!(lag(&mut world) <= 2 * usual + ms(50));
        assert!(owners.iter().all(|node| world.queued_bytes(*node) <= BUDGET_BYTES));
        assert!(world.now() - start < secs(120), "some device makes no progress");
        world.run_for(ms(500));
    }
    assert!(world.now() - start > secs(5), "the nodes were not overloaded");
}

#[test]
fn a_write_to_an_unselected_type_is_refused_and_a_pin_keeps_one_object_of_it() {
    let (mut world, space, _) = cluster(Options::small(3));
    let (writer, tablet) = (world.join(space, &["photo"]), world.join(space, &["order"]));
    let photos = fill(&mut world, writer, "photo", 2, Some(50_000));
    world.sync(tablet);
    assert!(matches!(world.try_create(tablet, "photo", None), Err(Error::TypeNotSelected(_))));
    world.call(tablet, |replica, now| replica.pin(space, photos[0], true, now)).unwrap();
    world.edit(writer, photos[0]);
    world.settle();
    let states: Vec<_> = photos.iter().map(|photo| world.replica(tablet).entry(space, *photo).unwrap().state).collect();
    assert_eq!(states, [State::Present, State::Skipped]);
}

#[test]
fn narrowing_frees_the_disk_and_keeps_unsaved_writes() {
    let (mut world, space, _) = cluster(Options::large(4));
    let (writer, tablet) = (world.join(space, &["photo"]), world.join(space, &["photo"]));
    fill(&mut world, writer, "photo", 10, Some(1_000_000));
    fill(&mut world, writer, "photo", 1000, Some(10_000));
    world.sync(tablet);
    world.isolate(tablet);
    let unsaved = world.try_create(tablet, "photo", Some(30_000)).unwrap().change;
    world.select(tablet, &[]);
    // Of the 20 MB, only what is in the commit log's last segment of 4 MiB may stay.
    world.wait_until("the disk is freed", secs(10), |world| world.disk(tablet).used_bytes() < 4_500_000);
    world.crash(tablet, Crash::PowerLoss);
    world.settle();
    assert!(world.is_saved(unsaved));
}

/// A reader comes back on a link of so many `megabits`, after each of 2,000 objects has been edited in 12 rounds.
/// They were made while it was away if `are_new`. `meanwhile` is called once it is back.
fn assert_catch_up_pulls_nothing(are_new: bool, megabits: f64, meanwhile: impl FnOnce(&mut World, Tablet)) {
    let (mut world, space, _) = cluster(Options::large(1));
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    let known = fill(&mut world, writer, "order", if are_new { 1 } else { 2000 }, None);
    world.sync(reader);
    world.isolate(reader);
    world.drop_connections(reader, None);
    let orders = if are_new { fill(&mut world, writer, "order", 2000, None) } else { known };
    for _ in 0..12 {
        for order in &orders {
            _ = world.edit(writer, *order);
        }
        world.sync(writer);
    }
    let before = world.traffic(reader);
    world.set_link(reader, link(megabits, 40));
    world.heal();
    meanwhile(&mut world, reader);
    let took = world.sync(reader);
    let after = world.traffic(reader);
    assert_eq!(after.pulls - before.pulls, 0, "{} bytes came in {took:?}", after.bytes_down - before.bytes_down);
}

#[test]
fn a_catch_up_on_new_objects_with_histories_fetches_each_change_once() {
    assert_catch_up_pulls_nothing(true, 10.0, |_, _| ());
}

/// On a slow link the heads run ahead of the content, which makes every object pending.
#[test]
fn a_catch_up_whose_content_trails_its_heads_fetches_each_change_once() {
    assert_catch_up_pulls_nothing(false, 1.0, |_, _| ());
}

#[test]
fn a_catch_up_on_new_objects_whose_content_trails_fetches_each_change_once() {
    assert_catch_up_pulls_nothing(true, 1.0, |_, _| ());
}

#[test]
fn a_catch_up_on_new_objects_that_moves_to_another_node_pulls_nothing() {
    assert_catch_up_pulls_nothing(true, 10.0, |world, reader| {
        world.wait_until("the new objects are here", secs(30), |world| world.status(reader).counts.present > 2000);
        let instep_replica::Link::Connected(node) = world.status(reader).link else { panic!("not connected") };
        let place = world.map().owners(&reader.space).iter().position(|owner| *owner == node).unwrap();
        world.crash(world.owners(reader.space)[place], Crash::Kill);
    });
}

/// The world looks for a change's signature on the disk when it is offered, and has to find one that lies in two files.
#[test]
fn a_write_that_spans_two_segments_of_the_commit_log_is_saved() {
    const SEGMENT_BYTES: u64 = 4 << 20;
    let (mut world, space, _) = cluster(Options { overlay_bytes: None, ..Options::small(1) });
    let writer = world.join(space, &["order"]);
    let room = |world: &World| SEGMENT_BYTES - world.replica(writer).durable().0;
    while room(&world) > 15_000 {
        let count = (room(&world) / 40_000).max(1) as usize;
        let bytes = if count > 1 { 15_000 } else { 4000 };
        let writes = vec![(Target::Create(TypeName::new("order").unwrap()), Some(bytes)); count];
        world.write_batch(writer, writes).unwrap();
        world.sync(writer);
        world.run_for(secs(3));
    }
    world.try_create(writer, "order", Some(room(&world) as usize - 434)).unwrap();
    let (before, spanning) = (world.replica(writer).durable(), world.try_create(writer, "order", Some(10)).unwrap());
    world.wait_until("it is durable", secs(1), |world| world.replica(writer).durable() > before);
    // A record ends with its signature of 64 bytes, its payload, and a checksum of 8.
    let past = world.replica(writer).durable().0 - SEGMENT_BYTES;
    assert!((19..82).contains(&past), "the signature is not across the seam: {past}");
    world.wait_saved(spanning.change);
}
