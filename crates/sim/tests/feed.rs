//! Stories about the node's feed: cursors that outlive nodes.

use std::time::Duration;

use instep_sim::{Crash, Host, Link, Options, Tablet, World, ms, secs};

/// A writer with 3,000 orders and as many photos, and a reader of orders on a 2 Mbit/s link, who missed `edits` to each.
fn reader_left_behind(edits: usize) -> (World, Tablet, [Host; 3]) {
    let mut world = World::new(Options::large(1));
    let space = world.create_space();
    let (writer, reader) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
    let objects: Vec<_> = (0..6000).map(|at| world.create(writer, ["order", "photo"][at % 2]).object).collect();
    world.settle();
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 2_000_000 });
    world.isolate(reader);
    world.drop_connections(reader, None);
    for batch in objects.repeat(edits).chunks(100) {
        for object in batch {
            _ = world.edit(writer, *object);
        }
        world.run_for(ms(50));
    }
    world.sync(writer);
    let owners = world.owners(space);
    (world, reader, owners)
}

/// The bytes that `reader` takes to get in step, which it must do without comparing, while `meanwhile` happens.
fn catch_up(world: &mut World, reader: Tablet, meanwhile: impl FnOnce(&mut World)) -> usize {
    let before = world.traffic(reader);
    world.heal();
    meanwhile(world);
    world.sync(reader);
    let after = world.traffic(reader);
    assert_eq!(after.comparisons, before.comparisons);
    world.settle();
    after.bytes_down - before.bytes_down
}

fn undisturbed_bytes() -> usize {
    let (mut world, reader, _) = reader_left_behind(1);
    catch_up(&mut world, reader, |_| {})
}

#[test]
fn a_tablet_whose_node_dies_half_way_goes_on_from_there_on_another() {
    let usual = undisturbed_bytes();
    let (mut world, reader, owners) = reader_left_behind(1);
    let bytes = catch_up(&mut world, reader, |world| {
        let start = world.traffic(reader).bytes_down;
        world.wait_until("half has come", secs(20), |world| world.traffic(reader).bytes_down - start > usual / 2);
        let serving = owners.into_iter().find(|node| world.node(*node).feed_stats().catching_up > 0).unwrap();
        world.crash(serving, Crash::Kill);
    });
    // What was on the link when the node died is sent again.
    assert!(bytes < usual + (200 << 10), "{bytes} against {usual}");
}

/// A reader that skips 6,000 photos. It was sent the heads of 600 edits for this `time`, and then missed two edits to each.
fn reader_cut_off_after(time: Duration) -> (World, Tablet) {
    let mut options = Options::large(1);
    options.feed.frame_bytes = 2 << 10;
    let mut world = World::new(options);
    let space = world.create_space();
    let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &["order"]));
    // The link is thin from the start, so that little is on it at a cut.
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 200_000 });
    let objects: Vec<_> = (0..6000).map(|_| world.create(writer, "photo").object).collect();
    world.settle();
    let miss_edits = |world: &mut World, edits: usize| {
        world.isolate(reader);
        world.drop_connections(reader, None);
        for batch in objects.repeat(2)[..edits].chunks(100) {
            for object in batch {
                _ = world.edit(writer, *object);
            }
            world.run_for(ms(50));
        }
        world.sync(writer);
    };
    miss_edits(&mut world, 600);
    let start = world.traffic(reader).bytes_down;
    world.heal();
    world.wait_until("heads are sent", secs(60), |world| world.traffic(reader).bytes_down - start > 2000);
    world.run_for(time);
    miss_edits(&mut world, 12_000);
    // The nodes forget that round's goal. A device that leaves in a beat has none either.
    world.run_for(secs(130));
    (world, reader)
}

#[test]
fn a_cut_in_a_return_costs_no_more_if_the_tablet_had_left_in_the_middle_of_a_round() {
    let [in_a_round, after_it] = [ms(500), secs(10)].map(|time| {
        let (mut world, reader) = reader_cut_off_after(time);
        catch_up(&mut world, reader, |world| {
            let start = world.traffic(reader).bytes_down;
            world.wait_until("most has come", secs(60), |world| world.traffic(reader).bytes_down - start > 168_000);
            world.drop_connections(reader, None);
        })
    });
    assert!(in_a_round < after_it + after_it / 20, "{in_a_round} against {after_it}");
}

#[test]
fn a_crowd_that_catches_up_needs_the_saving_side_for_few_of_its_frames() {
    const TABLETS: usize = 12;
    let mut options = Options::large(1);
    options.feed.frame_bytes = 2 << 10;
    let mut world = World::new(options);
    let space = world.create_space();
    let (writer, owner) = (world.join(space, &["order", "photo"]), world.owners(space)[0]);
    let crowd = [(); TABLETS].map(|()| world.join(space, &["order"]));
    let objects: Vec<_> = (0..2000).map(|at| world.create(writer, ["order", "photo"][at % 2]).object).collect();
    world.settle();
    for tablet in crowd {
        world.isolate(tablet);
    }
    for tablet in crowd {
        world.drop_connections(tablet, None);
    }
    for object in &objects {
        _ = world.edit(writer, *object);
    }
    world.sync(writer);
    world.heal();
    for tablet in crowd {
        world.reach_only(tablet, owner);
    }
    let before = world.node(owner).feed_stats().totals;
    for tablet in crowd {
        _ = world.sync(tablet);
    }
    let after = world.node(owner).feed_stats().totals;
    let (frames, visits) = ((after.sent_bytes - before.sent_bytes) >> 11, after.visiting_turns - before.visiting_turns);
    assert!(frames > 50 * TABLETS as u64 && visits < frames / 4, "{visits} visits for about {frames} frames");
}

#[test]
fn of_a_crowd_in_step_only_the_first_few_need_the_saving_side_for_a_flush() {
    const TABLETS: u64 = 48;
    let mut world = World::new(Options::large(1));
    let space = world.create_space();
    let (types, owner) = (["order", "checklist", "sign_off"], world.owners(space)[0]);
    let writer = world.join(space, &types);
    for _ in 0..TABLETS {
        let tablet = world.join(space, &types);
        world.reach_only(tablet, owner);
        world.drop_connections(tablet, None);
    }
    let objects = types.map(|ty| world.create(writer, ty).object);
    world.run_for(secs(10));
    let before = world.node(owner).feed_stats();
    for _ in 0..20 {
        for object in &objects {
            _ = world.edit(writer, *object);
        }
        world.run_for(ms(100));
    }
    let visits = world.node(owner).feed_stats().totals.visiting_turns - before.totals.visiting_turns;
    assert!(before.subscriptions as u64 >= TABLETS && visits < 20 * TABLETS / 2, "{visits}");
}

#[test]
fn a_cursor_outlives_a_restart_of_every_node() {
    let usual = undisturbed_bytes();
    let (mut world, reader, owners) = reader_left_behind(1);
    for node in owners {
        world.crash_for(node, Crash::PowerLoss, ms(100));
    }
    world.run_for(secs(5));
    let bytes = catch_up(&mut world, reader, |_| {});
    assert!(bytes < usual + usual / 10, "{bytes} against {usual}");
}

#[test]
fn on_a_thin_link_digests_agree_while_content_trails_and_nothing_is_pulled() {
    let (mut world, reader, _) = reader_left_behind(3);
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 150_000 });
    let (before, owner) = (world.traffic(reader), world.owners(reader.space)[0]);
    let digest = world.node(owner).store().space_digest(reader.space);
    world.heal();
    world.wait_until("the digests agree", secs(60), |world| world.status(reader).digest == digest);
    assert!(world.status(reader).counts.pending > 0);
    world.try_sync(reader, secs(120)).expect("the content arrives");
    assert_eq!(world.traffic(reader).pulls, before.pulls);
    world.settle();
}

#[test]
fn trailing_content_arrives_between_beats_that_are_shorter_than_a_flush() {
    let (mut world, reader, owners) = reader_left_behind(3);
    world.set_beat(reader, ms(20));
    world.crash(reader, Crash::Kill);
    world.start(reader);
    world.set_link(reader, Link { delay: ms(20), jitter: ms(0), bits_per_second: 150_000 });
    let (before, digest) = (world.traffic(reader), world.node(owners[0]).store().space_digest(reader.space));
    world.heal();
    world.wait_until("the digests agree", secs(60), |world| world.status(reader).digest == digest);
    assert!(world.status(reader).counts.pending > 0);
    // A `sync` would have the content sent in its round.
    world.wait_until("the content arrives", secs(120), |world| world.status(reader).counts.pending == 0);
    assert_eq!(world.traffic(reader).pulls, before.pulls);
}

#[test]
fn a_tablet_that_widens_leaves_a_node_whose_disk_stalls_under_its_pages() {
    let (mut world, reader, owners) = reader_left_behind(0);
    world.heal();
    world.reach_only(reader, owners[0]);
    world.sync(reader);
    world.heal();
    world.set_disk_stalled(owners[0], true);
    world.select(reader, &["order", "photo"]);
    world.try_sync(reader, secs(30)).expect("another owner builds the pages");
    let built = owners.map(|node| world.node(node).feed_stats().totals.stored.pages_made);
    assert!(built[1] + built[2] > 0, "{built:?}");
    world.settle();
}
