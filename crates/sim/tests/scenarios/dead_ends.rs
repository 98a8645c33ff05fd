//! Full disks, hung disks and clusters that cannot save: what can go on does, and what cannot says so and waits quietly.

use instep_model::{ChangeId, Role, Selection};
use instep_node::FeedConfig;
use instep_replica::{Error, Link, Problem};
use instep_sim::{Crash, Host, Options, Tablet, World, ms, secs};
use instep_wire::{ToDevice, Verdict};

use crate::{cluster, fill, link, never_sampling};

const MB: usize = 1_000_000;

/// What a tablet sends and is sent in the next minute.
fn traffic_of_a_minute(world: &mut World, tablet: Tablet) -> usize {
    let before = world.traffic(tablet);
    world.run_for(secs(60));
    let after = world.traffic(tablet);
    after.bytes_up - before.bytes_up + after.bytes_down - before.bytes_down
}

#[test]
fn a_tablet_offers_little_to_a_cluster_that_cannot_save_and_everything_once_it_can() {
    type Fault = fn(&mut World, Host);
    let down: Fault = |world, node| world.crash(node, Crash::Kill);
    let full: Fault = |world, node| world.set_free_bytes(node, Some(0));
    let hung: Fault = |world, node| world.set_disk_stalled(node, true);
    // How many writes of what size make up the 1.4 MB, and whether they are one batch.
    let backlogs = [(1000, 1400, false), (90, 16_000, false), (1000, 1400, true), (70, 20_000, false)];
    for (case, (fault, victims)) in [(down, 2), (full, 3), (full, 2), (hung, 3), (hung, 2)].into_iter().enumerate() {
        for (count, bytes, is_batch) in backlogs {
            let (mut world, space, owners) = cluster(Options::large(case as u64));
            let tablet = world.join(space, &["order"]);
            fill(&mut world, tablet, "order", 1, None);
            for node in &owners[..victims] {
                fault(&mut world, *node);
            }
            if is_batch {
                let write = |_| (instep_replica::Target::Create("order".parse().unwrap()), Some(bytes));
                world.write_batch(tablet, (0..count).map(write).collect()).unwrap();
            } else {
                for _ in 0..count {
                    drop(world.try_create(tablet, "order", Some(bytes)).unwrap());
                }
            }
            let minutes = [(); 2].map(|()| traffic_of_a_minute(&mut world, tablet));
            let story = format!("case {case}, {count} of {bytes} bytes, batch {is_batch}: {minutes:?}");
            println!("{story}");
            assert!(world.status(tablet).problem.is_some(), "{story}");
            assert!(minutes[0] < 5 * MB && minutes[1] < MB / 2, "{story}");
            assert!(world.settle() < secs(20), "{story}");
        }
    }
}

/// Waits until a tablet has learnt from the feed alone that its writes are saved.
///
/// After an outage, offers may go to another owner than the one that feeds. Verdicts that come second find nothing queued.
fn save_ahead_of_the_verdicts(world: &mut World, tablet: Tablet) {
    world.intercept(tablet, |message| {
        if let ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.retain(|(_, verdict)| *verdict != Verdict::Saved);
        }
    });
    world.wait_until("all is saved", secs(30), |world| world.status(tablet).unsaved == 0);
    world.run_for(secs(30));
    world.intercept(tablet, |_| {});
}

#[test]
fn a_tablet_offers_everything_once_the_feed_shows_that_a_probe_is_saved() {
    let (mut world, space, [_, down @ ..]) = cluster(Options::large(0));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    for node in down {
        world.crash(node, Crash::Kill);
    }
    for _ in 0..100 {
        _ = world.create(tablet, "order");
    }
    world.run_for(secs(60));
    for node in down {
        world.start(node);
    }
    save_ahead_of_the_verdicts(&mut world, tablet);
}

#[test]
fn a_tablet_soon_leaves_a_hung_node_once_the_feed_has_shown_that_saving_works_again() {
    for (victim, outage) in (0..3).flat_map(|victim| (1..6).map(move |seconds| (victim, secs(seconds)))) {
        let (mut world, space, owners) = cluster(Options::large(0));
        let tablet = world.join(space, &["order"]);
        fill(&mut world, tablet, "order", 1, None);
        for node in owners {
            world.set_disk_stalled(node, true);
        }
        world.create(tablet, "order");
        world.run_for(outage);
        for node in owners {
            world.set_disk_stalled(node, false);
        }
        save_ahead_of_the_verdicts(&mut world, tablet);

        world.set_disk_stalled(owners[victim], true);
        world.create(tablet, "order");
        world.wait_until("the next is saved", ms(1300), |world| world.status(tablet).unsaved == 0);
    }
}

#[test]
fn a_device_that_reaches_other_nodes_but_no_owner_says_that_it_is_not_served() {
    let (mut world, space, owners) = cluster(Options { nodes: 6, ..Options::large(3) });
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.separate(tablet, &owners);
    world.run_for(secs(30));
    for _ in 0..30 {
        world.run_for(secs(1));
        assert!(world.status(tablet).problem.is_some(), "it is not connected, and does not say why");
    }
}

#[test]
fn nodes_that_close_each_connection_under_an_offer_are_dialled_with_pauses() {
    for (hung, full) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (mut world, space, owners) = cluster(Options::large(1));
        let tablet = world.join(space, &["order"]);
        fill(&mut world, tablet, "order", 1, None);
        world.set_disk_stalled(owners[hung], true);
        world.set_free_bytes(owners[full], Some(0));
        // By now the hung node closes each connection as it comes.
        world.run_for(secs(20));
        world.create(tablet, "order");
        world.run_for(secs(120));
        let dials = world.traffic(tablet).dials;
        assert!(dials < 400, "{dials} dials, with owner {hung} hung and {full} full");
    }
}

#[test]
fn an_upload_that_does_not_fit_is_turned_away_by_its_length_and_holds_up_nothing() {
    for lengths in [&[25 * MB][..], &[5 * MB; 5]] {
        let (mut world, space, owners) = cluster(Options::large(1));
        let tablet = world.join(space, &["photo"]);
        world.sync(tablet);
        for node in owners {
            world.set_free_bytes(node, Some(20 * MB as u64));
        }
        let write = |bytes: &usize| (instep_replica::Target::Create("photo".parse().unwrap()), Some(*bytes));
        world.write_batch(tablet, lengths.iter().map(write).collect()).unwrap();
        assert!(traffic_of_a_minute(&mut world, tablet) < MB / 10);
        assert_eq!(world.status(tablet).problem, Some(Problem::ClusterFull(25 * MB as u64)));
        for bytes in [None, Some(MB)] {
            let other = world.try_create(tablet, "photo", bytes).unwrap().change;
            assert!(world.wait_saved(other) < ms(500));
        }
        assert!(owners.iter().all(|node| world.node(*node).status().ready));
        assert!(world.settle() < secs(20));
    }
}

pub fn album(world: &mut World, tablet: Tablet, count: usize, bytes: usize) -> ChangeId {
    let writes = vec![(instep_replica::Target::Create("photo".parse().unwrap()), Some(bytes)); count];
    world.write_batch(tablet, writes).unwrap()[count - 1].change
}

#[test]
fn an_album_that_does_not_fit_holds_up_no_longer_photo_that_does() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.sync(tablet);
    for node in owners {
        world.set_free_bytes(node, Some(MB as u64));
    }
    let album = album(&mut world, tablet, 11, MB);
    world.run_for(secs(2));
    let photo = world.try_create(tablet, "photo", Some(2 * MB)).unwrap().change;
    world.run_for(secs(60));
    for node in owners {
        world.set_free_bytes(node, Some(8 * MB as u64));
    }
    world.wait_until("the photo is saved", secs(21), |world| world.is_saved(photo));
    assert!(!world.is_saved(album));
}

#[test]
fn an_album_that_is_nearly_all_up_goes_on_beside_a_shorter_photo_that_does_not_fit() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.sync(tablet);
    world.set_link(tablet, instep_sim::Link { delay: ms(10), jitter: ms(0), bits_per_second: 8_000_000 });
    let album = album(&mut world, tablet, 11, MB);
    world.wait_until("most is uploaded", secs(20), |world| world.traffic(tablet).bytes_up > 9 * MB);
    for node in owners {
        world.set_free_bytes(node, Some(0));
    }
    let photo = world.try_create(tablet, "photo", Some(10 * MB)).unwrap().change;
    // With an owner away, what has come of the album is kept.
    world.crash(owners[2], Crash::Kill);
    world.run_for(secs(60));
    assert!(!world.is_saved(album));
    for node in owners {
        world.set_free_bytes(node, Some(9 * MB as u64));
    }
    world.wait_until("the album is saved", secs(40), |world| world.is_saved(album));
    assert!(!world.is_saved(photo));
}

#[test]
fn an_album_that_fits_on_one_owner_alone_leaves_the_others_their_room() {
    for is_one_down in [true, false] {
        let (mut world, space, [_, b, c]) = cluster(Options::large(1));
        let [ada, ben] = [(); 2].map(|()| world.join(space, &["photo"]));
        world.settle();
        for node in [b, c] {
            world.set_free_bytes(node, Some(7 * MB as u64));
        }
        if is_one_down {
            world.crash(c, Crash::Kill);
        }
        let album = album(&mut world, ada, 58, 200_000);
        for _ in 0..6 {
            world.run_for(secs(7));
            let photo = world.try_create(ben, "photo", Some(MB / 2)).unwrap().change;
            world.wait_until("the photo is saved", secs(1), |world| world.is_saved(photo));
        }
        assert!(world.traffic(ada).bytes_up < MB, "the album is not sent");
        assert_eq!(world.status(ada).problem, Some(Problem::ClusterFull(58 * 200_000)));
        world.set_free_bytes(b, None);
        world.wait_until("the album is saved", secs(30), |world| world.is_saved(album));
    }
}

#[test]
fn of_albums_that_each_fit_and_begin_together_one_is_saved_and_the_others_take_no_room() {
    for (seed, count, is_one_down) in [(1, 2, true), (2, 2, true), (3, 6, true), (4, 6, false)] {
        let (mut world, space, owners) = cluster(Options::large(seed));
        let tablets = Vec::from_iter((0..count).map(|_| world.join(space, &["photo"])));
        world.settle();
        let link = instep_sim::Link { delay: ms(10), jitter: ms(0), bits_per_second: 20_000_000 };
        for tablet in &tablets {
            world.set_link(*tablet, link);
        }
        for node in owners {
            world.set_free_bytes(node, Some(21 * MB as u64));
        }
        if is_one_down {
            world.crash(owners[2], Crash::Kill);
            world.run_for(secs(4));
        }
        let albums = Vec::from_iter(tablets.iter().map(|tablet| album(&mut world, *tablet, 20, MB / 2)));
        world.wait_until("one is saved", secs(15), |world| albums.iter().any(|album| world.is_saved(*album)));
        world.run_for(secs(20));
        let photo = world.try_create(tablets[0], "photo", Some(2 * MB)).unwrap().change;
        world.wait_until("the photo is saved", secs(5), |world| world.is_saved(photo));
    }
}

#[test]
fn of_slow_albums_that_each_fit_one_keeps_its_room_and_is_saved() {
    for seed in 1..=3 {
        let (mut world, tablets, albums) = begin_slow_albums(seed);
        world.wait_until("one is saved", secs(200), |world| albums.iter().any(|album| world.is_saved(*album)));
        let sent: usize = tablets.iter().map(|tablet| world.traffic(*tablet).bytes_up).sum();
        assert!(sent < 10 * MB, "{sent} bytes went up");
    }
}

#[test]
fn so_does_one_on_links_that_fail_for_20_s_at_a_time() {
    let (mut world, tablets, albums) = begin_slow_albums(1);
    for _ in 0..8 {
        world.run_for(secs(30));
        for tablet in &tablets {
            world.isolate(*tablet);
        }
        world.run_for(secs(20));
        world.heal();
    }
    let is_one_saved = albums.iter().any(|album| world.is_saved(*album));
    let sent = tablets.map(|tablet| world.traffic(tablet).bytes_up);
    let is_room_shared = sent.iter().sum::<usize>() > 8 * MB && sent.iter().filter(|bytes| **bytes > MB).count() > 1;
    assert!(is_one_saved || !is_room_shared, "the albums undo each other: {sent:?}");
    assert!(is_one_saved);
}

/// Six tablets each write an album that takes 165 s of their links. The owners have room for one and a half.
fn begin_slow_albums(seed: u64) -> (World, [Tablet; 6], [ChangeId; 6]) {
    let (mut world, space, owners) = cluster(Options::large(seed));
    let tablets = [(); 6].map(|()| world.join(space, &["note"]));
    world.settle();
    for node in owners {
        world.set_free_bytes(node, Some(18 * MB as u64));
    }
    let albums = tablets.map(|tablet| {
        world.set_link(tablet, instep_sim::Link { delay: ms(25), jitter: ms(0), bits_per_second: 400_000 });
        let photo = (instep_replica::Target::Create("note".parse().unwrap()), Some(MB));
        world.write_batch(tablet, vec![photo; 8]).unwrap()[7].change
    });
    (world, tablets, albums)
}

#[test]
fn an_album_that_fits_on_one_owner_alone_is_not_sent_on_a_new_link_between_the_owners() {
    let (mut world, space, [a, b, c]) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.settle();
    world.crash(c, Crash::Kill);
    world.set_link(b, instep_sim::Link { delay: ms(25), ..instep_sim::Link::LAN });
    world.set_free_bytes(b, Some(7 * MB as u64));
    album(&mut world, tablet, 20, MB / 2);
    for _ in 0..4 {
        world.run_for(secs(20));
        for is_cut in [true, false] {
            for (from, to) in [(a, b), (b, a)] {
                world.set_cut(from, to, is_cut);
            }
            world.run_for(secs(4));
        }
    }
    world.run_for(secs(20));
    assert_eq!(world.disk(a).files().iter().filter(|(path, _)| path.starts_with("payloads/")).count(), 0);
    assert_eq!(world.status(tablet).problem, Some(Problem::ClusterFull(10 * MB as u64)));
}

#[test]
fn half_an_album_gives_way_beside_a_dead_owner() {
    let (mut world, space, owners) = cluster(Options::large(1));
    let [leaver, other] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.settle();
    world.crash(owners[2], Crash::Kill);
    for node in owners {
        world.set_free_bytes(node, Some(20 * MB as u64));
    }
    world.set_link(leaver, instep_sim::Link { delay: ms(10), jitter: ms(0), bits_per_second: 8_000_000 });
    album(&mut world, leaver, 11, MB);
    world.wait_until("most is uploaded", secs(30), |world| world.traffic(leaver).bytes_up > 9 * MB);
    world.wipe(leaver);
    let photo = world.try_create(other, "photo", Some(10 * MB)).unwrap().change;
    let is_saved = world.run_until(secs(120), |world| world.is_saved(photo)).is_some();
    let has_album = |node: &Host| {
        let files = world.disk(*node).files().into_iter().filter(|(path, _)| path.starts_with("payloads/"));
        files.filter(|(_, len)| *len < 2 * MB as u64).count() >= 8
    };
    let is_turned_away = matches!(world.status(other).problem, Some(Problem::ClusterFull(_)));
    assert!(
        !(is_turned_away && owners[..2].iter().all(has_album)),
        "half an album keeps the room that the photo needs"
    );
    assert!(is_saved);
}

#[test]
fn a_long_batch_whose_payloads_do_not_fit_goes_to_each_owner_once() {
    assert_each_owner_is_sent_once(300);
}

#[test]
fn so_does_one_that_fits_in_a_frame() {
    assert_each_owner_is_sent_once(10);
}

fn assert_each_owner_is_sent_once(forms: usize) {
    let (mut world, space, owners) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.sync(tablet);
    if forms < 100 {
        // Frames grow once the link is known to be fast.
        world.try_create(tablet, "photo", Some(3 * MB)).unwrap();
        world.settle();
    }
    for node in owners {
        world.set_free_bytes(node, Some(6 * MB as u64));
    }
    let lengths = std::iter::repeat_n(3000, forms).chain([4 * MB; 2]);
    let writes = lengths.map(|bytes| (instep_replica::Target::Create("photo".parse().unwrap()), Some(bytes)));
    world.write_batch(tablet, writes.collect()).unwrap();
    let minutes = [(); 2].map(|()| traffic_of_a_minute(&mut world, tablet));
    assert!(minutes[0] < 4 * MB && minutes[1] < MB / 10, "{minutes:?}");
    assert!(world.settle() < secs(20));
}

#[test]
fn the_remains_of_an_upload_give_way_to_another_and_expire() {
    for (restarts, is_room_wanted) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, space, owners) = cluster(Options::large(2));
        let (leaver, other) = (world.join(space, &["photo"]), world.join(space, &["photo"]));
        for node in owners {
            world.set_free_bytes(node, Some(20 * MB as u64));
        }
        world.try_create(leaver, "photo", Some(14 * MB)).unwrap();
        world.wait_until("most is uploaded", secs(10), |world| world.traffic(leaver).bytes_up > 12 * MB);
        world.wipe(leaver);
        world.run_for(secs(60));
        let remains = |world: &World| {
            owners.iter().flat_map(|node| world.disk(*node).files()).filter(|(path, _)| path.ends_with(".part")).count()
        };
        assert_eq!(remains(&world), 3);
        for node in owners.into_iter().filter(|_| restarts) {
            world.crash_for(node, Crash::Kill, secs(1));
        }
        if is_room_wanted {
            let photo = world.try_create(other, "photo", Some(10 * MB)).unwrap().change;
            assert!(world.wait_saved(photo) < secs(20));
            world.wait_until("all owners have it", secs(20), |world| remains(world) == 0);
        } else {
            world.crash(other, Crash::Kill);
            world.run_for(secs(3610));
            assert_eq!(remains(&world), 0);
        }
    }
}

#[test]
fn a_node_whose_fsyncs_hang_is_treated_as_a_silent_one_until_they_return() {
    for (victim, is_idle) in (0..3).flat_map(|victim| [(victim, false), (victim, true)]) {
        let (mut world, space, owners) = cluster(Options::large(3));
        let (writer, reader) = (world.join(space, &["photo"]), world.join(space, &["photo"]));
        fill(&mut world, writer, "photo", 1, Some(MB));
        let hung = owners[victim];
        world.set_disk_stalled(hung, true);
        if !is_idle {
            let first = world.try_create(writer, "photo", Some(MB)).unwrap().change;
            assert!(world.wait_saved(first) < secs(7));
        }
        world.wait_until("it says so", secs(6), |world| world.node(hung).status().storage_stalled);
        assert!(!world.node(hung).status().ready);
        for _ in 0..20 {
            let photo = world.try_create(writer, "photo", Some(MB)).unwrap().change;
            assert!(world.wait_saved(photo) < secs(1));
            world.run_for(secs(4));
        }
        assert!(world.sync(reader) < secs(1));
        let index = world.node(hung).status().index;
        assert_ne!(world.status(reader).link, Link::Connected(index));
        for node in owners.into_iter().filter(|node| *node != hung) {
            assert_eq!(world.node(node).status().can_restart_without, [index]);
        }
        assert!(world.settle() < secs(5));
        assert_eq!(world.starts(hung), 1);
    }
}

/// Runs until a write is saved and its writer knows.
fn write_and_save(world: &mut World, tablet: Tablet, ty: &str) -> ChangeId {
    let change = world.create(tablet, ty).change;
    assert!(world.wait_saved(change) < secs(1));
    change
}

#[test]
fn a_tablet_that_widens_past_its_disk_stops_fetching_and_goes_on_with_all_else() {
    for (count, bytes) in [(70, MB), (7000, 10_000)] {
        let (mut world, space, [node, ..]) = cluster(Options { reserve_bytes: None, ..Options::large(4) });
        let (office, tablet) = (world.join(space, &["photo", "order"]), world.join(space, &["order"]));
        let order = fill(&mut world, office, "order", 1, None)[0];
        fill(&mut world, office, "photo", count, Some(bytes));
        world.set_free_bytes(tablet, Some(60 * MB as u64));
        for is_widened in [false, true] {
            world.crash(tablet, Crash::Kill);
            world.start(tablet);
            if !is_widened {
                world.select(tablet, &["photo", "order"]);
            }
            world.run_for(secs(20));
            assert_eq!(world.status(tablet).problem, Some(Problem::DiskFull));
            assert!(world.status(tablet).counts.present > count as u64 / 2, "most of the disk is used");
            assert!(traffic_of_a_minute(&mut world, tablet) < MB / 20);
            write_and_save(&mut world, tablet, "order");
            let edit = world.edit(office, order);
            world.wait_until("a live edit is here", secs(2), |world| {
                world.replica(tablet).entry(space, order).is_ok_and(|entry| entry.held_heads.has(&edit))
            });
        }
        // The feed brings more than fits, and the heads still follow.
        fill(&mut world, office, "order", 2000, Some(10_000));
        let agrees = |world: &mut World| world.status(tablet).digest == world.node(node).space(space).unwrap().digest;
        world.wait_until("the digests agree", secs(5), agrees);
        write_and_save(&mut world, tablet, "order");
        let before = world.traffic(tablet).bytes_down;
        fill(&mut world, office, "order", 1000, Some(10_000));
        world.wait_until("the digests agree again", secs(5), agrees);
        assert!(world.traffic(tablet).bytes_down - before < 5 * MB, "what cannot be stored is not sent");

        world.select(tablet, &["order"]);
        assert!(world.sync(tablet) < secs(20));
        assert!(!world.status(tablet).storage_full);
        world.settle();
    }
}

#[test]
fn a_tablet_whose_disk_others_have_filled_takes_small_writes_and_can_narrow() {
    for (is_quota, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, space, _) = cluster(Options { reserve_bytes: None, ..Options::large(5) });
        let (office, tablet) = (world.join(space, &["photo", "order"]), world.join(space, &["photo", "order"]));
        fill(&mut world, office, "photo", 10, Some(MB));
        world.sync(tablet);
        let fill_disk = |world: &mut World| match is_quota {
            true => world.set_quota(tablet, 0),
            false => world.set_free_bytes(tablet, Some(0)),
        };
        fill_disk(&mut world);
        fill(&mut world, office, "order", 200, Some(10_000));
        if restarts {
            world.crash(tablet, Crash::Kill);
            world.start(tablet);
        }
        world.run_for(secs(20));
        assert!(world.status(tablet).storage_full && traffic_of_a_minute(&mut world, tablet) < MB / 2);
        write_and_save(&mut world, tablet, "order");

        // No other program can take the half of the reserve that is for writes, and writes get no more.
        fill_disk(&mut world);
        let written = (0..1000).take_while(|_| world.try_create(tablet, "order", Some(1000)).is_ok()).count();
        assert!((100..170).contains(&written), "{written}");
        fill_disk(&mut world);
        while world.try_create(tablet, "order", Some(0)).is_ok() {
            fill_disk(&mut world);
        }
        assert!(matches!(world.try_create(tablet, "order", None), Err(Error::StorageFull)));
        world.select(tablet, &["order"]);
        // With nothing left at all, a step that fails does not show.
        fill_disk(&mut world);
        assert!(world.try_select(tablet, Selection::All).is_err() && world.status(tablet).selection != Selection::All);
        assert!(world.sync(tablet) < secs(30));
        write_and_save(&mut world, tablet, "order");
        world.settle();
    }
}

#[test]
fn a_tablet_whose_fsyncs_hang_says_so_and_still_has_its_outbox_saved() {
    let (mut world, space, _) = cluster(Options::large(6));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.isolate(tablet);
    let begun = world.begin_long_write(tablet, "order");
    let durable = world.create(tablet, "order").change;
    world.run_for(secs(1));
    world.set_disk_stalled(tablet, true);
    begun(&mut world);
    world.heal();
    world.wait_saved(durable);
    world.run_for(secs(31));
    assert!(world.status(tablet).problem.is_some_and(|why| why.to_string().contains("the disk does not answer")));
    assert!(world.try_create(tablet, "order", None).is_err());
    assert!(world.settle() < secs(5));
    write_and_save(&mut world, tablet, "order");
}

/// The world checks that the last write, which no fsync has covered, is not offered.
#[test]
fn a_tablet_that_restarts_on_a_disk_whose_fsyncs_fail_still_has_its_durable_writes_saved() {
    for is_long in [false, true] {
        let (mut world, space, _) = cluster(Options::large(6));
        let tablet = world.join(space, &["order"]);
        world.sync(tablet);
        world.isolate(tablet);
        let durable = world.create(tablet, "order").change;
        let begun = is_long.then(|| world.begin_long_write(tablet, "order"));
        world.run_for(secs(2));
        world.set_disk_stalled(tablet, true);
        match begun {
            Some(finish) => finish(&mut world),
            None => drop(world.create(tablet, "order")),
        }
        world.crash(tablet, Crash::Kill);
        world.disk(tablet).fail_syncs(1000);
        world.set_disk_stalled(tablet, false);
        world.start(tablet);
        world.heal();
        world.wait_until("the durable write is saved", secs(10), |world| world.is_saved(durable));
        world.run_for(secs(10));
        assert!(world.status(tablet).unsaved > 0);
        world.settle();
    }
}

#[test]
fn a_tablet_whose_disk_fails_for_good_saves_its_backlog_at_the_speed_of_its_link() {
    let (mut world, space, _) = cluster(Options::large(8));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    world.isolate(tablet);
    let backlog = Vec::from_iter((0..1000).map(|_| world.try_create(tablet, "order", Some(2000)).unwrap().change));
    world.run_for(secs(5));
    world.disk(tablet).wear_out();
    // That makes 17 s.
    world.set_link(tablet, crate::link(1.0, 40));
    world.heal();
    world.wait_until("it is saved", secs(30), |world| backlog.iter().rev().all(|change| world.is_saved(*change)));
    assert!(world.status(tablet).problem.is_some());
}

/// A node that has no room for a second request answers it as if it lacked the payload.
#[test]
fn a_tablet_stays_with_an_owner_that_gives_no_photo_until_it_has_all_heads() {
    let options = never_sampling(Options::large(7));
    let (mut world, space, _) = cluster(Options { feed: FeedConfig { request_bytes: 1, ..options.feed }, ..options });
    let types = ["photo", "a", "b", "c", "d", "e", "f", "g", "h"];
    let (office, tablet) = (world.join(space, &types), world.join(space, &["photo"]));
    let objects = Vec::from_iter(types[1..].iter().map(|ty| fill(&mut world, office, ty, 100, None)[0]));
    world.sync(tablet);
    world.set_link(tablet, link(0.02, 600));
    fill(&mut world, office, "photo", 2, Some(130_000));
    world.wait_until("the photos are pending", secs(10), |world| world.status(tablet).counts.pending == 2);
    world.crash(tablet, Crash::Kill);
    for object in objects {
        _ = world.edit(office, object);
    }
    world.sync(office);
    world.start(tablet);
    world.call(tablet, |replica, now| replica.forget_cursors(now)).unwrap();
    let mut links = Vec::new();
    world.wait_until("it has all heads", secs(90), |world| {
        let status = world.status(tablet);
        links.extend(Some(status.link).filter(|link| *link != Link::Connecting));
        status.digest == world.status(office).digest
    });
    links.dedup();
    assert_eq!(links.len(), 1, "it has left a node that was sending it heads: {links:?}");
}

#[test]
fn a_tablet_gets_a_photo_from_another_owner_if_its_own_has_no_room_for_it() {
    for victim in 0..3 {
        let (mut world, space, owners) = cluster(Options::large(7));
        let (office, tablet) = (world.join(space, &["photo"]), world.join(space, &["photo"]));
        world.sync(tablet);
        world.set_free_bytes(owners[victim], Some(MB as u64));
        world.separate(office, &owners[victim..=victim]);
        let photo = world.try_create(office, "photo", Some(2 * MB)).unwrap().change;
        world.wait_saved(photo);
        world.wait_until("the photo is here", secs(10), |world| world.status(tablet).counts.present == 1);
    }
}

#[test]
fn a_revoked_tablet_does_not_go_on_offering_what_is_saved() {
    let (mut world, space, _) = cluster(Options::large(8));
    let tablet = world.join(space, &["order"]);
    world.sync(tablet);
    // The feed never shows the writes, so they stay in the outbox.
    world.intercept(tablet, |message| {
        if let ToDevice::Feed { channel, .. } | ToDevice::Beat { channel, .. } = message {
            *channel = 0;
        }
    });
    let writes: Vec<_> = (0..50).map(|_| world.try_create(tablet, "order", Some(10_000)).unwrap().change).collect();
    for change in writes {
        _ = world.wait_saved(change);
    }
    world.grant(&[tablet], None);
    world.run_for(secs(30));
    assert!(matches!(world.status(tablet).link, Link::Denied(_)));
    assert!(traffic_of_a_minute(&mut world, tablet) < MB / 20);
    world.grant(&[tablet], Some(Role::Writer));
    world.drop_connections(tablet, None);
    world.settle();
}

#[test]
fn a_tablet_whose_disk_blocks_a_catch_up_stays_with_its_node() {
    for is_hung in [false, true] {
        let (mut world, space, _) = cluster(Options::large(10));
        let (office, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
        fill(&mut world, office, "order", 200, Some(5000));
        world.sync(tablet);
        world.isolate(tablet);
        fill(&mut world, office, "order", 40, Some(5000));
        world.set_disk_stalled(tablet, is_hung);
        world.create(tablet, "order");
        world.drop_connections(tablet, None);
        world.heal();
        let before = world.traffic(tablet).bytes_down;
        world.wait_until("the catch-up comes", secs(20), |world| world.traffic(tablet).bytes_down > before + 1000);
        world.set_free_bytes(tablet, (!is_hung).then_some(0));
        world.run_for(secs(35));
        assert!(traffic_of_a_minute(&mut world, tablet) < MB / 20, "hung: {is_hung}");
        world.settle();
    }
}

#[test]
fn probes_go_round_the_owners_although_a_full_one_still_serves_the_tablet() {
    for victim in 0..3 {
        let (mut world, space, owners) = cluster(Options::large(11));
        // The write that finds the disk full is in another space, so the tablet's stream goes on.
        let other = world.create_space();
        let (office, tablet) = (world.join(other, &["order"]), world.join(space, &["order"]));
        world.reach_only(tablet, owners[victim]);
        fill(&mut world, tablet, "order", 1, None);
        world.set_free_bytes(owners[victim], Some(0));
        fill(&mut world, office, "order", 1, None);
        world.run_for(secs(1));
        let write = world.create(tablet, "order").change;
        world.run_for(secs(60));
        world.heal();
        assert!(world.wait_saved(write) < secs(15));
    }
}

#[test]
fn a_change_that_lacks_its_parent_does_not_set_a_backlog_going_to_a_cluster_that_cannot_save() {
    for seed in 0..3 {
        let (mut world, space, [a, b, _]) = cluster(Options::large(seed));
        let (office, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
        let backups = world.back_up_cluster();
        let lost = fill(&mut world, office, "order", 1, None)[0];
        world.sync(tablet);
        for device in [office, tablet] {
            world.isolate(device);
        }
        world.edit(tablet, lost);
        world.select(tablet, &["log"]);
        world.restore_cluster(&backups);
        world.run_for(secs(5));
        for node in [a, b] {
            world.set_free_bytes(node, Some(0));
        }
        for _ in 0..40 {
            drop(world.try_create(tablet, "log", Some(8000)).unwrap());
        }
        world.reconnect(tablet);
        let minutes = [(); 2].map(|()| traffic_of_a_minute(&mut world, tablet));
        assert!(minutes[1] < MB / 2, "seed {seed}: {minutes:?}");
        world.settle();
    }
}

/// On such a link a connection that ends at once may be the link's fault, so no node's word shows that it cannot save.
#[test]
fn a_backlog_is_not_offered_at_each_dial_to_a_hung_node_on_a_thin_or_long_link() {
    for (megabits, round_trip_ms, changes, bytes) in
        [(1.0, 60, 12, 1000), (20.0, 450, 12, 2000), (20.0, 450, 2000, 100)]
    {
        let (mut world, space, [hung, ..]) = cluster(Options::large(1));
        let tablet = world.join(space, &["order"]);
        world.set_link(tablet, link(megabits, round_trip_ms));
        world.reach_only(tablet, hung);
        fill(&mut world, tablet, "order", 20, Some(10_000));
        world.set_disk_stalled(hung, true);
        // By now it closes each connection as it comes.
        world.run_for(secs(20));
        for _ in 0..changes {
            world.try_create(tablet, "order", Some(bytes)).unwrap();
        }
        world.run_for(secs(30));
        let traffic = traffic_of_a_minute(&mut world, tablet);
        assert!(traffic < 50_000, "{traffic} bytes in a minute, with {changes} changes on {megabits} Mbit/s");
        world.settle();
    }
}
