//! Comparisons, whose steps a node answers in jobs while its feed goes on.

use instep_replica::Target;
use instep_sim::{Options, Tablet, World, ms, secs};
use instep_store::{Half, Harm};

use crate::{cluster, fill, link};

/// A writer of 3,000 photos, and `readers` that skip photos, missed an edit to every third one and lost their cursors.
fn readers_without_cursors(readers: usize) -> (World, Vec<Tablet>) {
    let mut world = World::new(crate::never_sampling(Options::large(1)));
    let space = world.create_space();
    let writer = world.join(space, &["photo"]);
    let readers: Vec<_> = (0..readers).map(|_| world.join(space, &["order"])).collect();
    let photos: Vec<_> = (0..3000).map(|_| world.create(writer, "photo").object).collect();
    world.settle();
    for reader in &readers {
        world.isolate(*reader);
        world.drop_connections(*reader, None);
        world.call(*reader, |replica, now| replica.forget_cursors(now)).unwrap();
    }
    for photo in photos.iter().step_by(3) {
        _ = world.edit(writer, *photo);
    }
    world.sync(writer);
    (world, readers)
}

#[test]
fn more_devices_compare_than_a_node_has_jobs_for() {
    let (mut world, readers) = readers_without_cursors(12);
    let owner = world.owners(readers[0].space)[0];
    world.heal();
    for reader in &readers {
        world.reach_only(*reader, owner);
    }
    for reader in readers {
        world.sync(reader);
        assert_eq!(world.status(reader).digest, world.node(owner).store().space_digest(reader.space));
    }
    world.settle();
}

#[test]
fn a_device_leaves_a_node_whose_disk_stalls_under_its_comparison() {
    let (mut world, readers) = readers_without_cursors(1);
    let (reader, owners) = (readers[0], world.owners(readers[0].space));
    let answering =
        |world: &World| owners.into_iter().find(|it| world.node(*it).feed_stats().totals.comparison_steps > 0);
    world.heal();
    world.wait_until("it compares", secs(20), |world| answering(world).is_some());
    let stalled = answering(&world).unwrap();
    world.set_disk_stalled(stalled, true);
    world.try_sync(reader, secs(15)).expect("another owner answers");
    assert!(owners.iter().any(|it| *it != stalled && world.node(*it).feed_stats().totals.comparison_steps > 0));
    world.settle();
}

#[test]
fn a_slow_answer_does_not_undo_the_heads_that_have_changed_meanwhile() {
    let (mut world, readers) = readers_without_cursors(1);
    let (reader, owner) = (readers[0], world.owners(readers[0].space)[0]);
    let writer = world.join(reader.space, &["photo"]);
    world.sync(writer);
    let photos = world.list(writer).unwrap();
    world.reach_only(reader, owner);
    // The next ask then comes only once jobs are held again.
    world.set_link(reader, link(100.0, 50));
    let steps = |world: &World| world.node(owner).feed_stats().totals.comparison_steps;
    let (mut begun, mut holds) = (steps(&world), 0);
    world.hold_jobs(owner, Some("answer a comparison"));
    while world.run_until(secs(10), |world| steps(world) > begun).is_some() {
        for photo in photos.iter().skip(holds).step_by(100) {
            _ = world.edit(writer, photo.id);
        }
        world.run_for(secs(2));
        world.check_device(reader);
        begun = steps(&world);
        holds += 1;
        world.hold_jobs(owner, None);
        world.run_for(ms(5));
        world.hold_jobs(owner, Some("answer a comparison"));
        world.run_for(ms(100));
        world.check_device(reader);
    }
    assert!(holds > 1);
    world.hold_jobs(owner, None);
    world.settle();
}

#[test]
fn a_stub_that_is_wrong_under_a_right_checksum_is_mended_once_it_is_changed_or_read() {
    for touch in ["change", "history", "value"] {
        let selected = if touch == "change" { &[][..] } else { &["order"] };
        let (mut world, space, _) = cluster(Options::large(7));
        let (writer, tablet) = (world.join(space, &["log", "order"]), world.join(space, selected));
        // The scrub has these to get through first.
        for _ in 0..3 {
            world.write_batch(writer, vec![(Target::Create("log".parse().unwrap()), None); 10_000]).unwrap();
        }
        world.sync(writer);
        world.sync(tablet);
        let order = fill(&mut world, writer, "order", 500, None)[0];
        world.sync(tablet);
        world.harm_entries(tablet, &[order], Half::Stub, Harm::Garble);
        match touch {
            "history" => assert!(world.call(tablet, |replica, _| replica.history(space, order, None, 10)).is_err()),
            "value" => assert!(world.call(tablet, |replica, _| replica.object(space, order)).is_err()),
            _ => {
                world.edit(writer, order);
                world.sync(writer);
            }
        }
        world.wait_until(touch, secs(10), |world| {
            world.status(tablet).in_step && world.heads(tablet, order) == world.heads(writer, order)
        });
    }
}

/// How long a tablet without cursors takes for its heads, at 20 kbit/s with round trips of 5 s. It may be owed the content of another type.
fn time_to_compare_on_a_thin_link(is_owed_content: bool) -> std::time::Duration {
    let (mut world, space, _) = crate::cluster(crate::never_sampling(Options::large(31)));
    let (writer, tablet) = (world.join(space, &["order", "log"]), world.join(space, &[]));
    crate::fill(&mut world, writer, "order", 60, Some(4000));
    let logs = crate::fill(&mut world, writer, "log", 400, None);
    world.set_link(tablet, crate::link(0.02, 4800));
    world.try_sync(tablet, secs(300)).expect("it gets in step");
    world.isolate(tablet);
    world.drop_connections(tablet, None);
    for log in &logs[..20] {
        world.edit(writer, *log);
    }
    world.sync(writer);
    world.select(tablet, if is_owed_content { &["order"] } else { &[] });
    world.call(tablet, |replica, now| replica.forget_cursors(now)).unwrap();
    world.reconnect(tablet);
    let took =
        world.wait_until("the digests agree", secs(200), |it| it.status(tablet).digest == it.status(writer).digest);
    world.settle();
    took
}

#[test]
fn a_comparison_on_a_thin_link_does_not_queue_behind_the_content_of_a_type_that_has_matched() {
    let [alone, beside_content] = [false, true].map(time_to_compare_on_a_thin_link);
    // One answer of 16 KiB may be on its way when the comparison begins.
    assert!(beside_content < alone + secs(7), "{beside_content:?}, against {alone:?} alone");
}
