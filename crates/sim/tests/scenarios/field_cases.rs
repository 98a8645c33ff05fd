//! Kinds of fault that users of other sync products have reported.

mod aging;
mod compression;
mod staleness;

use std::io::Read;

use instep_model::{Heads, Role};
use instep_replica::{Error, SaveState};
use instep_sim::{Crash, Link, Options, ms, secs};

use crate::{cluster, fill, link};

#[test]
fn widening_to_an_idle_type_needs_no_new_write() {
    let (mut world, space, _) = cluster(Options::small(1));
    let writer = world.join(space, &["b"]);
    fill(&mut world, writer, "b", 50, None);
    let reader = world.join(space, &["a"]);
    world.sync(reader);
    world.run_for(secs(30));
    world.select(reader, &["a", "b"]);
    assert_eq!(world.status(reader).counts.pending, 50);
    world.wait_until("all 50 are present", secs(2), |world| world.status(reader).counts.present == 50);
}

#[test]
fn skipped_edits_are_not_scanned_again_after_a_restart() {
    let (mut world, space, _) = cluster(Options::large(2));
    let (writer, reader) = (world.join(space, &["log"]), world.join(space, &["order"]));
    for object in fill(&mut world, writer, "log", 1000, None).into_iter().cycle().take(10_000) {
        world.edit(writer, object);
    }
    world.sync(writer);
    world.sync(reader);
    for _ in 0..5 {
        let before = world.traffic(reader);
        world.crash(reader, Crash::Kill);
        world.start(reader);
        world.sync(reader);
        let after = world.traffic(reader);
        assert!(
            after.bytes_down + after.bytes_up - before.bytes_down - before.bytes_up < 10_000,
            "{before:?} {after:?}"
        );
    }
    world.settle();
}

#[test]
fn a_join_over_a_slow_link_ends_while_an_object_is_edited_200_times_a_second() {
    let (mut world, space, _) = cluster(Options::large(3));
    let writer = world.join(space, &["order"]);
    let hot = fill(&mut world, writer, "order", 500, Some(1000))[0];
    for _ in 0..1000 {
        _ = world.edit(writer, hot);
    }
    world.sync(writer);

    let joiner = world.join(space, &["order"]);
    world.set_link(joiner, link(1.0, 200));
    let mut edits = 1000;
    while !world.status(joiner).in_step {
        assert!(edits < 1000 + 200 * 30, "the join has not ended after 30 s");
        world.edit(writer, hot);
        world.run_for(ms(5));
        edits += 1;
    }
    world.settle();
    // What the writer uploaded is each change once, with a tree id that a download leaves out.
    let (downloaded, uploaded) = (world.traffic(joiner).bytes_down, world.traffic(writer).bytes_up);
    assert!(downloaded < uploaded + uploaded / 10, "downloaded {downloaded} bytes of the {uploaded} that were written");
}

#[test]
fn a_damaged_change_on_a_node_is_mended_and_stalls_nothing() {
    for bytes in [100, 200_000] {
        let (mut world, space, [a, ..]) = cluster(Options::small(4));
        let writer = world.join(space, &["order"]);
        fill(&mut world, writer, "order", 10, None);
        let damaged = world.try_create(writer, "order", Some(bytes)).unwrap().change;
        fill(&mut world, writer, "order", 10, None);
        world.settle();
        world.flip_payload_byte(a, damaged);

        let reader = world.join(space, &["order"]);
        world.reach_only(reader, a);
        world.wait_until("the others are present", secs(15), |world| world.status(reader).counts.present >= 20);
        world.wait_until("the damaged one follows", secs(15), |world| world.status(reader).counts.present == 21);
        world.settle();
        assert!(world.is_durable_on(damaged, a));
    }
}

#[test]
fn a_damaged_change_on_a_device_is_never_read_and_is_fetched_again() {
    // Until enough other orders have brought on a flush, a small change is mended from its commit.
    for (bytes, others, is_mended) in [(100, 20, true), (100, 400, false), (200_000, 20, false)] {
        // A tiny overlay can be flushed after any batch.
        let overlay_bytes = Options::small(5).overlay_bytes.filter(|_| !is_mended);
        let (mut world, space, _) = cluster(Options { overlay_bytes, ..Options::small(5) });
        let (writer, reader) = (world.join(space, &["order"]), world.join(space, &["order"]));
        let damaged = world.try_create(writer, "order", Some(bytes)).unwrap();
        fill(&mut world, writer, "order", others, None);
        world.settle();
        world.flip_payload_byte(reader, damaged.change);

        let read = |world: &mut instep_sim::World| {
            world.call(reader, |replica, _| {
                let mut payload = replica.payload(space, damaged.object, damaged.change).ok()?;
                payload.read_to_end(&mut Vec::new()).ok()
            })
        };
        assert_eq!(read(&mut world), is_mended.then_some(bytes));
        fill(&mut world, writer, "order", 5, None);
        world.wait_until("it is readable again", secs(15), |world| read(world) == Some(bytes));
        world.settle();
        assert_eq!(world.status(reader).counts.present, others as u64 + 6);
    }
}

#[test]
fn a_cursor_never_describes_data_that_a_power_cut_took() {
    let (mut world, space, _) = cluster(Options::small(6));
    let (writer, reader) = (world.join(space, &["order", "photo"]), world.join(space, &["order"]));
    let objects = ["order", "photo"].map(|ty| fill(&mut world, writer, ty, 15, None)).concat();
    world.sync(reader);
    world.crash(reader, Crash::Kill);
    let before = world.disk(reader).snapshot();
    for object in &objects {
        _ = world.edit(writer, *object);
    }
    fill(&mut world, writer, "order", 15, None);
    let comparisons = world.traffic(reader).comparisons;

    for (writes, how) in (0..).flat_map(|writes| [Crash::PowerLoss; 3].map(|how| (writes, how))) {
        world.restore(reader, &before, false);
        world.crash_after_writes(reader, writes, how, secs(3600));
        world.start(reader);
        if world.run_until(secs(5), |world| !world.is_up(reader)).is_none() {
            assert!(writes > 3, "catching up takes more than a few writes");
            break;
        }
        world.start(reader);
        world.sync(reader);
        assert_eq!(world.traffic(reader).comparisons, comparisons, "the cursor was wrong after {writes} writes");
    }
    world.settle();
}

#[test]
fn saves_stay_fast_while_200_empty_devices_join() {
    let (mut world, space, _) = cluster(Options::large(7));
    let writer = world.join(space, &["order", "photo"]);
    fill(&mut world, writer, "order", 40, Some(10_000));
    fill(&mut world, writer, "photo", 1000, None);
    let crowd: Vec<_> = (0..200).map(|_| world.add_device(space)).collect();
    let grant = world.grant(&crowd, Some(Role::Reader));
    world.wait_saved(grant);
    let alone = world.create(writer, "photo").change;
    let alone = world.wait_saved(alone);

    for tablet in &crowd {
        world.set_link(*tablet, link(5.0, 60));
        world.select(*tablet, &["order"]);
    }
    let mut saves = 0;
    while crowd.iter().any(|tablet| world.status(*tablet).counts.present < 40) {
        let change = world.create(writer, "photo").change;
        assert!(world.wait_saved(change) <= 2 * alone);
        saves += 1;
        assert!(saves < 2000, "the crowd is not getting its content");
    }
    assert!(saves > 10);
}

/// The same at a full gigabyte, with real nodes and a limit on memory, is `instep-device`'s test `huge_payload`.
#[test]
fn a_huge_payload_resumes_over_a_dropping_link_and_holds_up_no_small_object() {
    const HUGE_BYTES: usize = 40 << 20;
    let (mut world, space, _) = cluster(Options::large(8));
    let writer = world.join(space, &["file"]);
    fill(&mut world, writer, "file", 500, None);
    fill(&mut world, writer, "file", 1, Some(HUGE_BYTES));
    fill(&mut world, writer, "file", 500, None);

    let reader = world.join(space, &["file"]);
    world.set_link(reader, link(10.0, 60));
    world.wait_until("the small ones are present", secs(3), |world| world.status(reader).counts.present == 1000);
    let mut drops = 0;
    while world.run_until(secs(5), |world| world.status(reader).counts.present == 1001).is_none() {
        world.drop_connections(reader, None);
        drops += 1;
        assert!(drops < 12, "the payload needs 34 s of the link");
    }
    assert!(drops >= 6 && world.traffic(reader).bytes_down < HUGE_BYTES + HUGE_BYTES / 10);
    world.settle();
}

#[test]
fn clocks_that_are_a_day_ahead_or_in_1970_decide_nothing() {
    let (mut world, space, _) = cluster(Options::small(9));
    let (ahead, behind) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.set_wall_clock(ahead, 1_800_086_400_000);
    world.set_wall_clock(behind, 0);
    let first = world.create(ahead, "order");
    world.settle();
    let second = world.edit(behind, first.object);
    world.settle();
    let history = world.replica(ahead).history(space, first.object, None, 10).unwrap().items;
    assert_eq!([history[1].id, history[2].id], [first.change, second]);
    assert!(history[1].time_ms > history[2].time_ms);
    assert_eq!(world.heads(ahead, first.object), Heads::one(second));
}

#[test]
fn a_device_whose_disk_fills_says_so_and_resumes_once_there_is_room() {
    let (mut world, space, _) = cluster(Options::small(10));
    let (writer, tablet) = (world.join(space, &["order", "note"]), world.join(space, &["order", "note"]));
    world.sync(tablet);
    world.isolate(tablet);
    let unsaved = world.create(tablet, "note").change;
    fill(&mut world, writer, "order", 100, Some(2000));
    world.set_free_bytes(tablet, Some(50_000));
    world.heal();
    world.wait_until("the device says that it is full", secs(20), |world| world.status(tablet).storage_full);
    assert!(matches!(world.try_create(tablet, "note", Some(100_000)), Err(Error::StorageFull)));

    world.settle();
    let status = world.status(tablet);
    assert!(world.is_saved(unsaved) && !status.storage_full && status.counts.present == 101);
    assert_eq!(world.starts(tablet), 1);
}

#[test]
fn nodes_whose_disks_fill_acknowledge_nothing_and_resume_once_there_is_room() {
    let (mut world, space, [a, b, _]) = cluster(Options::small(11));
    let writer = world.join(space, &["order"]);
    world.set_free_bytes(a, Some(5000));
    fill(&mut world, writer, "order", 20, Some(2000));
    world.wait_until("the node says that it is full", secs(5), |world| world.node(a).status().storage_full);
    world.set_free_bytes(b, Some(0));
    let waiting = world.try_create(writer, "order", Some(2000)).unwrap().change;
    world.run_for(secs(10));
    assert!(!world.is_saved(waiting));

    world.settle();
    assert!(world.is_saved(waiting) && !world.node(a).status().storage_full);
    assert_eq!([world.starts(a), world.starts(b)], [1, 1]);
}

#[test]
fn the_offline_edits_of_a_revoked_device_are_refused_listed_and_readable() {
    let (mut world, space, _) = cluster(Options::small(12));
    let (stayer, leaver) = (world.join(space, &["order"]), world.join(space, &["order"]));
    let object = fill(&mut world, stayer, "order", 1, None)[0];
    world.sync(leaver);
    world.isolate(leaver);
    let edits = [world.edit(leaver, object), world.edit(leaver, object)];
    let revocation = world.grant(&[leaver], None);
    world.wait_saved(revocation);
    let later = world.create(stayer, "order");

    world.settle();
    assert_eq!(world.replica(leaver).refused(space, None, 10).unwrap().items.len(), 2);
    for edit in edits {
        assert!(matches!(world.replica(leaver).save_state(space, edit), Ok(SaveState::Refused(_))));
        assert!(world.replica(leaver).payload(space, object, edit).unwrap().read_to_end(&mut Vec::new()).unwrap() > 0);
        assert!(!world.is_saved(edit) && !world.heads(stayer, object).has(&edit));
    }
    assert!(world.heads(leaver, later.object).is_empty());
}

/// A local call waits for at most one `tick`, so what matters is that no tick takes on much.
fn make_local_calls_during_a_widening(trees: u64) {
    let (mut world, space, _) = cluster(Options::large(13));
    let (writer, tablet) = (world.join(space, &["log"]), world.join(space, &["order"]));
    world.set_link(writer, Link::LAN);
    for _ in 0..trees / 2000 {
        for _ in 0..2000 {
            _ = world.create(writer, "log");
        }
        world.wait_until("they are saved", secs(10), |world| world.status(writer).unsaved == 0);
    }
    world.wipe(writer);
    world.sync(tablet);
    world.select(tablet, &["order", "log"]);

    let (mut pending, mut largest_slice, mut calls) = (trees, 0, 0);
    while pending > 0 {
        world.run_for(std::time::Duration::from_micros(10));
        let left = world.status(tablet).counts.pending;
        if left < pending {
            let own = world.create(tablet, "order");
            assert_eq!(world.replica(tablet).object(space, own.object).unwrap().entry.heads, Heads::one(own.change));
            largest_slice = largest_slice.max(pending - left);
            pending = left;
            calls += 1;
        }
        assert!(world.now() < secs(60));
    }
    assert!(largest_slice <= 600 && calls >= trees / 600, "one tick applied {largest_slice} trees");
    world.settle();
}

#[test]
fn a_big_pull_is_applied_in_small_slices_between_which_local_calls_go_through() {
    make_local_calls_during_a_widening(10_000);
}

#[test]
#[ignore = "takes minutes"]
fn local_calls_go_through_a_pull_of_400_000_trees() {
    make_local_calls_during_a_widening(400_000);
}
