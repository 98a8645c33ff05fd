//! Large payloads hold up only those that are like them, and stay with no owner that cannot save them.

use std::time::Duration;

use instep_model::Role;
use instep_replica::Target;
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};

use crate::{Depot, ty};

fn link(kbit_s: u64) -> Link {
    Link { delay: ms(30), jitter: ms(0), bits_per_second: kbit_s * 1000 }
}

/// The same two devices in another space.
fn in_another_space(world: &mut World, tablets: [Tablet; 2]) -> [Tablet; 2] {
    let space = world.create_space();
    let tablets = tablets.map(|tablet| Tablet { space, ..tablet });
    let grant = world.grant(&tablets, Some(Role::Writer));
    world.wait_saved(grant);
    tablets
}

/// The longest that an object of 18 KB and a tiny edit of it take to reach the other end of a link that is full of photos.
fn wait_behind_photos(kbit_s: u64, is_upward: bool, (is_elsewhere, ty, photo_bytes): (bool, &str, usize)) -> f64 {
    let Depot { mut world, office, crew, .. } = Depot::new(kbit_s);
    let pair @ [writer, reader] = if is_upward { [crew, office] } else { [office, crew] };
    let archive = if is_elsewhere { in_another_space(&mut world, pair) } else { pair };
    for tablet in archive {
        world.select(tablet, &["order", "photo"]);
    }
    world.set_link(crew, link(kbit_s));
    world.run_for(secs(1));
    world.crash(crew, Crash::Kill);
    world.start(crew);
    let count = (kbit_s as usize * 125 * 200 / photo_bytes).max(80);
    for _ in 0..count {
        _ = world.try_create(archive[0], ty, Some(photo_bytes)).unwrap();
    }
    let waits = [10, 3, 4].map(|pause| {
        world.run_for(secs(pause));
        let object = world.try_create(writer, "order", Some(18_000)).unwrap().object;
        let edit = world.edit(writer, object);
        let has_it = |world: &mut World| {
            let entry = world.replica(reader).entry(reader.space, object);
            entry.is_ok_and(|entry| entry.state == instep_replica::State::Present && entry.heads.has(&edit))
        };
        world.run_until(secs(40), has_it).unwrap_or(secs(40)).as_secs_f64()
    });
    assert!(waits[2] == 40.0 || world.status(archive[1]).counts.present < count as u64, "the backlog lasts");
    waits.into_iter().fold(0.0, f64::max)
}

fn assert_no_wait_behind_photos(is_upward: bool) {
    for (kbit_s, limit) in [(2000, 2.5), (64, 16.0)] {
        for backlog in [(true, "photo", 500_000), (false, "photo", 20_000), (false, "order", 500_000)] {
            let wait = wait_behind_photos(kbit_s, is_upward, backlog);
            assert!(wait < limit, "{wait} s at {kbit_s} kbit/s behind {backlog:?}");
        }
    }
}

#[test]
fn a_long_edit_does_not_wait_behind_photos_that_go_up() {
    assert_no_wait_behind_photos(true);
}

#[test]
fn a_long_edit_does_not_wait_behind_photos_that_come_down() {
    assert_no_wait_behind_photos(false);
}

#[test]
fn a_video_does_not_wait_behind_a_backlog_of_thumbnails() {
    let Depot { mut world, crew, .. } = Depot::new(1);
    world.set_link(crew, link(2000));
    for _ in 0..1000 {
        _ = world.try_create(crew, "order", Some(20_000)).unwrap();
    }
    let video = world.try_create(crew, "order", Some(3_000_000)).unwrap().change;
    world.wait_until("the video is saved", secs(50), |world| world.is_saved(video));
}

#[test]
fn an_upload_or_a_long_batch_leaves_an_owner_that_is_cut_off_from_the_others() {
    for (is_one_way, is_batch) in [(false, false), (true, false), (false, true)] {
        let mut depot = Depot::new(2);
        let (crew, home, bytes) = (depot.crew, depot.home(), 12_000_000);
        let world = &mut depot.world;
        world.set_link(crew, link(2000));
        let before = world.traffic(crew).bytes_up;
        let count = if is_batch { 1000 } else { 1 };
        let edits = vec![(Target::Create(ty("order")), Some(bytes / count)); count];
        let change = world.write_batch(crew, edits).unwrap()[count - 1].change;
        world.run_for(secs(4));
        for other in world.owners(crew.space).into_iter().filter(|owner| *owner != home) {
            world.set_cut(home, other, true);
            world.set_cut(other, home, !is_one_way);
        }
        world.wait_until("it is saved", secs(200), |world| world.is_saved(change));
        let sent = world.traffic(crew).bytes_up - before;
        assert!(sent < bytes + bytes / 6, "{sent} for {bytes}");
    }
}

#[test]
fn an_upload_leaves_an_owner_that_is_cut_off_for_the_second_time_in_a_minute() {
    upload_twice_at_a_cut_off_owner(false);
}

#[test]
fn an_upload_leaves_an_owner_that_is_cut_off_just_after_all_owners_were_apart() {
    upload_twice_at_a_cut_off_owner(true);
}

/// A limit: the device has just learnt that its other owners are no better.
#[test]
fn one_that_was_under_way_then_leaves_it_later_and_is_sent_at_most_twice() {
    let mut depot = Depot::new(2);
    let (crew, world) = (depot.crew, &mut depot.world);
    let owners = world.owners(crew.space);
    world.set_link(crew, link(2000));
    let change = world.try_create(crew, "order", Some(7_000_000)).unwrap().change;
    world.run_for(secs(2));
    for at in 0..2 {
        world.separate(owners[at], &owners[at + 1..]);
    }
    world.run_for(secs(17));
    world.heal();
    world.run_for(secs(10));
    let taker = *owners.iter().max_by_key(|owner| world.node(**owner).status().counters.offered).unwrap();
    let before = world.traffic(crew).bytes_up;
    world.separate(taker, &Vec::from_iter(owners.into_iter().filter(|owner| *owner != taker)));
    world.wait_until("it is saved", secs(100), |world| world.is_saved(change));
    let sent = world.traffic(crew).bytes_up - before;
    assert!(sent < 2 * 7_000_000, "{sent}");
}

fn upload_twice_at_a_cut_off_owner(are_all_apart_at_first: bool) {
    let mut depot = Depot::new(2);
    let (crew, home, world) = (depot.crew, depot.home(), &mut depot.world);
    let others = Vec::from_iter(world.owners(crew.space).into_iter().filter(|owner| *owner != home));
    let set_cuts = |world: &mut World, host, is_cut| {
        for (a, b) in others.iter().flat_map(|other| [(host, *other), (*other, host)]) {
            world.set_cut(a, b, is_cut);
        }
    };
    world.set_link(crew, link(2000));
    for bytes in [2_000_000, 7_000_000] {
        // Whichever owner it has turned to, the tablet begins at its own.
        set_cuts(world, crew.host, true);
        world.crash(crew, Crash::Kill);
        world.start(crew);
        world.sync(crew);
        set_cuts(world, crew.host, false);
        let before = world.traffic(crew).bytes_up;
        let change = world.try_create(crew, "order", Some(bytes)).unwrap().change;
        world.run_for(secs(2));
        set_cuts(world, home, true);
        let are_all_apart = are_all_apart_at_first && bytes < 7_000_000;
        if are_all_apart {
            world.separate(others[0], &others[1..]);
        }
        world.run_for(secs(17));
        if are_all_apart {
            world.heal();
        }
        world.wait_until("it is saved", secs(100), |world| world.is_saved(change));
        let sent = world.traffic(crew).bytes_up - before;
        assert!(are_all_apart || sent < bytes + 5 * 250_000, "{sent} bytes went up for {bytes}");
        set_cuts(world, home, false);
        world.run_for(secs(6));
    }
}

/// Writes a batch that takes 200 s of the link, and once 60% of it is up, cuts its owner off from the others for a while. Gives the
/// time from then until it is saved.
fn save_past_a_cut_off_owner(dark: Duration, are_all_dark: bool) -> Duration {
    let mut depot = Depot::new(2);
    let (crew, home, world) = (depot.crew, depot.home(), &mut depot.world);
    world.set_link(crew, link(200));
    let change = world.write_batch(crew, vec![(Target::Create(ty("order")), Some(4800)); 1000]).unwrap()[999].change;
    world.run_for(secs(120));
    let owners = world.owners(crew.space);
    let set_cuts = |world: &mut World, is_dark| {
        let pairs = owners.iter().flat_map(|from| owners.iter().map(move |to| (*from, *to)));
        let pairs = pairs.filter(|(from, to)| from != to && (are_all_dark || [*from, *to].contains(&home)));
        for (from, to) in pairs {
            world.set_cut(from, to, is_dark);
        }
    };
    set_cuts(world, true);
    world.run_until(dark, |world| world.is_saved(change)).unwrap_or_else(|| {
        set_cuts(world, false);
        dark + world.wait_until("it is saved", secs(400), |world| world.is_saved(change))
    })
}

#[test]
fn a_batch_that_is_over_half_up_leaves_an_owner_that_stays_cut_off() {
    let took = save_past_a_cut_off_owner(secs(400), false);
    assert!(took < secs(220), "{took:?}");
}

#[test]
fn a_batch_goes_back_to_the_owner_that_has_most_of_it_once_that_is_in_touch_again() {
    for (dark_s, are_all_dark) in [(6, false), (20, false), (6, true), (13, true), (20, true)] {
        let took = save_past_a_cut_off_owner(secs(dark_s), are_all_dark);
        assert!(took < secs(80 + dark_s + 15), "{took:?} after {dark_s} s; all dark: {are_all_dark}");
    }
}

/// The time to save `count` payloads of so many `bytes` in all, while the owners reach each other for 4 s and then not for `dark_s`.
/// The link carries 500 KB in 40 s.
fn save_while_owners_blink(bytes: usize, count: usize, dark_s: u64) -> Duration {
    let Depot { mut world, crew, .. } = Depot::new(2);
    world.set_link(crew, Link { delay: ms(150), ..link(100) });
    world.crash(crew, Crash::Kill);
    world.start(crew);
    world.run_for(secs(3));
    let edits = vec![(Target::Create(ty("order")), Some(bytes / count)); count];
    let change = world.write_batch(crew, edits).unwrap().last().unwrap().change;
    let (owners, mut took) = (world.owners(crew.space), secs(0));
    while took < secs(200) {
        if let Some(rest) = world.run_until(secs(4), |world| world.is_saved(change)) {
            return took + rest;
        }
        for is_dark in [true, false] {
            let pairs = owners.iter().flat_map(|from| owners.iter().map(move |to| (*from, *to)));
            for (from, to) in pairs.filter(|(from, to)| from != to) {
                world.set_cut(from, to, is_dark);
            }
            world.run_for(secs(if is_dark { dark_s } else { 0 }));
        }
        took += secs(4 + dark_s);
    }
    panic!("it is never saved");
}

#[test]
fn an_upload_or_a_long_batch_goes_on_while_the_links_between_the_owners_blink() {
    let times = [1, 100].map(|count| save_while_owners_blink(500_000, count, 2));
    assert!(times.iter().all(|took| *took < secs(55)), "{times:?}");
}

#[test]
fn an_upload_that_ends_during_a_long_blink_is_saved_soon_after() {
    // A long blink is waited out only from the second on.
    for bytes in [420_000, 500_000, 520_000, 540_000] {
        let took = save_while_owners_blink(bytes, 1, 7);
        assert!(took < secs(75), "{bytes} bytes took {took:?}");
    }
}

#[test]
fn an_upload_that_ends_at_an_owner_that_stays_cut_off_leaves_it() {
    // The link carries it in 8 s, and the next owner may have none of it.
    for cut_at_ms in [7000, 7500, 8000] {
        let mut depot = Depot::new(2);
        let (crew, home, world) = (depot.crew, depot.home(), &mut depot.world);
        world.set_link(crew, link(100));
        let change = world.try_create(crew, "order", Some(100_000)).unwrap().change;
        world.run_for(ms(cut_at_ms));
        assert!(!world.is_saved(change), "it is saved before the cut");
        let others = Vec::from_iter(world.owners(crew.space).into_iter().filter(|owner| *owner != home));
        world.separate(home, &others);
        world.wait_until("it is saved", secs(8 + 5), |world| world.is_saved(change));
    }
}

#[test]
fn a_photo_goes_up_once_after_a_fast_link_has_slowed() {
    for (kbit_s, bytes) in [(24, 120_000), (20, 60_000), (20, 120_000), (22, 90_000), (32, 300_000)] {
        let Depot { mut world, crew, .. } = Depot::new(2);
        let first = world.try_create(crew, "order", Some(2_000_000)).unwrap().change;
        world.wait_saved(first);
        world.set_link(crew, Link { delay: ms(150), ..link(kbit_s) });
        world.run_for(secs(1));
        let before = world.traffic(crew).bytes_up;
        let photo = world.try_create(crew, "order", Some(bytes)).unwrap().change;
        world.wait_until("the photo is saved", secs(200), |world| world.is_saved(photo));
        let sent = world.traffic(crew).bytes_up - before;
        assert!(sent < bytes * 7 / 6, "{sent} for {bytes} at {kbit_s} kbit/s");
    }
}

const PUBLISHING: &str = "sync payloads";

#[test]
fn a_photo_leaves_an_owner_whose_disk_is_slow_while_further_ones_go_up() {
    let mut depot = Depot::new(3);
    let (crew, home, world) = (depot.crew, depot.home(), &mut depot.world);
    world.hold_jobs(home, Some(PUBLISHING));
    let mut changes = Vec::new();
    for _ in 0..24 {
        changes.push(world.try_create(crew, "order", Some(300_000)).unwrap().change);
        world.run_for(ms(500));
        let late = changes.iter().rev().skip(4).position(|change| !world.is_saved(*change));
        assert_eq!(late, None, "a photo has waited for over 2.5 s");
    }
}

#[test]
fn so_does_a_batch_with_photos() {
    for sizes in [[300_000, 100], [200_000, 100_000]] {
        let mut depot = Depot::new(3);
        let (crew, home, world) = (depot.crew, depot.home(), &mut depot.world);
        world.hold_jobs(home, Some(PUBLISHING));
        let mut changes = Vec::new();
        for _ in 0..24 {
            let edits = sizes.map(|bytes| (Target::Create(ty("order")), Some(bytes)));
            changes.push(world.write_batch(crew, edits.to_vec()).unwrap()[1].change);
            world.run_for(ms(500));
            let late = changes.iter().rev().skip(4).position(|change| !world.is_saved(*change));
            assert_eq!(late, None, "a batch has waited for over 2.5 s");
        }
    }
}

/// Makes a small write while these owners' disks stand still for `delay`. Gives how long it took, unless they went on first.
fn save_beside_slow_disks(depot: &mut Depot, slow: &[instep_sim::Host], delay: Duration) -> Option<Duration> {
    let world = &mut depot.world;
    for node in slow {
        world.set_disk_stalled(*node, true);
    }
    let change = world.try_create(depot.crew, "order", Some(2000)).unwrap().change;
    let took = world.run_until(delay, |world| world.is_saved(change));
    for node in slow {
        world.set_disk_stalled(*node, false);
    }
    world.wait_saved(change);
    world.run_for(ms(100));
    took
}

#[test]
fn small_writes_leave_an_owner_whose_disk_slows_down_by_degrees() {
    let mut depot = Depot::new(3);
    let home = depot.home();
    for delay_ms in [100, 200, 350, 600, 1000, 1600, 2500] {
        for _ in 0..12 {
            let took = save_beside_slow_disks(&mut depot, &[home], ms(delay_ms)).unwrap_or(ms(delay_ms));
            assert!(took < ms(1300), "a write has taken {took:?}");
        }
    }
}

#[test]
fn small_writes_seldom_go_twice_to_owners_that_are_all_slow_and_leave_one_that_stays_so() {
    let mut depot = Depot::new(3);
    let (home, owners) = (depot.home(), depot.world.owners(depot.space));
    let sent = [100, 200, 350, 600, 1000, 1600, 2000, 2000].map(|delay_ms| {
        let before = depot.world.traffic(depot.crew).bytes_up;
        for _ in 0..30 {
            save_beside_slow_disks(&mut depot, &owners, ms(delay_ms));
        }
        depot.world.traffic(depot.crew).bytes_up - before
    });
    assert!(sent.iter().all(|bytes| *bytes < sent[0] * 4 / 3), "{sent:?}");
    let took = Vec::from_iter((0..30).map(|_| save_beside_slow_disks(&mut depot, &[home], secs(2))));
    assert!(took[20..].iter().all(|took| took.is_some_and(|took| took < ms(1300))), "{took:?}");
}

#[test]
fn photos_do_not_keep_going_up_twice_to_owners_that_are_all_slow() {
    let Depot { mut world, crew, space, .. } = Depot::new(4);
    let mut sent = Vec::new();
    for _ in 0..6 {
        let before = world.traffic(crew).bytes_up;
        for owner in world.owners(space) {
            world.hold_jobs(owner, Some(PUBLISHING));
        }
        let change = world.try_create(crew, "order", Some(300_000)).unwrap().change;
        world.run_for(secs(3));
        for owner in world.owners(space) {
            world.hold_jobs(owner, None);
        }
        world.wait_saved(change);
        world.run_for(secs(3));
        sent.push((world.traffic(crew).bytes_up - before) / 300_000);
    }
    assert_eq!(sent, [2, 1, 1, 1, 1, 1]);
}

#[test]
fn a_photo_gets_its_verdict_although_its_batch_was_only_partly_marked_as_saved() {
    let mut world = World::new(Options::large(1));
    let space = world.create_space();
    let tablet = world.join(space, &["photo"]);
    world.sync(tablet);
    let create = |bytes| (Target::Create(ty("photo")), Some(bytes));
    let first = world.write_batch(tablet, vec![create(10), create(10)]).unwrap();
    let edit = (Target::Append { object: first[0].object, parents: None }, Some(10));
    let second = world.write_batch(tablet, vec![create(10), edit, create(100_000), create(10)]).unwrap();
    // Without the first batch's verdict, marking stops at the edit. The change before it leaves, and the batch dissolves.
    let (held_back, mut awaited) = (first[1].change, Some(second[3].change));
    world.intercept(tablet, move |message| {
        if let instep_wire::ToDevice::Verdicts { verdicts, .. } = message {
            verdicts.retain(|(change, _)| *change != held_back || awaited.is_none());
            awaited.take_if(|awaited| verdicts.iter().any(|(change, _)| change == awaited));
        }
    });
    world.run_for(secs(25));
    assert_eq!(world.status(tablet).unsaved, 0);
}
