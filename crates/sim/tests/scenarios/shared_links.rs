//! The simulator's own shared links and slow disks: they carry what their rates allow, and are shared.

use std::time::Duration;

use instep_sim::{Backlog, DiskSpeed, Options, SharedLink, Tablet, Uplink, Watched, World, ms, secs};

use crate::cluster;

/// 3 MB, which is 4.8 s of 5 Mbit/s.
const PHOTOS: Backlog = Backlog { ty: "photo", objects: 30, bytes: 100_000, batch: 1 };

/// Two writers with such a backlog each, and a bystander.
fn crowd(shape: impl FnOnce(&mut World, [Tablet; 3])) -> (World, Watched) {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablets = [(); 3].map(|()| world.join(space, &["order"]));
    shape(&mut world, tablets);
    for tablet in &tablets[1..] {
        world.select_with_on_demand(*tablet, &["order"], &["photo"]);
        world.give_backlog(*tablet, PHOTOS);
    }
    let watched = world.bring_backlogs(&tablets[1..], &tablets[..1], "order", secs(120));
    (world, watched)
}

fn at_site(uplink: Uplink) -> (World, Watched) {
    crowd(|world, tablets| {
        let site = world.add_site(uplink);
        for tablet in tablets {
            world.move_to(tablet, Some(site));
            world.call(tablet, |replica, now| replica.wake(now));
            world.sync(tablet);
        }
    })
}

#[test]
fn two_uploads_share_an_uplink_whatever_its_queue() {
    for queue in [ms(30), secs(2)] {
        let (mut world, watched) = at_site(Uplink::new(20.0, 5.0, queue));
        let carried = world.carried_up(world.sites()[0]);
        assert!((ms(9600)..secs(15)).contains(&watched.lasted), "{queue:?}: {:?}", watched.lasted);
        assert!((6_000_000..7_500_000).contains(&carried.bytes), "{queue:?}: {carried:?}");
        world.settle();
    }
}

#[test]
fn lost_packets_are_sent_again() {
    let lossy = SharedLink { loss: 0.03, ..SharedLink::new(20.0, ms(5), ms(100)) };
    let (mut world, _) = at_site(Uplink { down: lossy, up: lossy });
    let carried = world.carried_up(world.sites()[0]);
    assert!(carried.dropped * 50 > carried.packets, "{carried:?}");
    world.settle();
}

#[test]
fn capped_links_between_nodes_bound_what_is_saved() {
    let (_, watched) = crowd(|world, _| world.cap_links_between_nodes(SharedLink::new(2.0, ms(15), ms(50))));
    // Each byte has to cross one of six links.
    assert!(watched.lasted > secs(4), "{:?}", watched.lasted);
}

#[test]
fn slow_disks_bound_what_is_saved() {
    let (_, watched) = crowd(|world, _| {
        for node in world.nodes().to_vec() {
            world.set_disk_speed(node, Some(DiskSpeed { bytes_per_second: 500_000, fsync: ms(10) }));
        }
    });
    // Each byte has to be on two of three disks.
    assert!(watched.lasted > secs(7), "{:?}", watched.lasted);
}

#[test]
fn nothing_crosses_a_cut_uplink() {
    let (mut world, space, _) = cluster(Options::small(1));
    let (tablet, site) = (world.join(space, &["order"]), world.add_site(Uplink::new(20.0, 5.0, ms(30))));
    world.move_to(tablet, Some(site));
    world.sync(tablet);
    world.set_uplink_cut(site, true);
    let change = world.create(tablet, "order").change;
    world.run_for(secs(60));
    assert!(!world.is_saved(change));
    world.settle();
    assert!(world.is_saved(change));
}

#[test]
fn a_save_that_waits_behind_bulk_fails_the_check() {
    let watched = |save: Duration| Watched { saves: vec![save], ..Watched::default() };
    let passes = |save| std::panic::catch_unwind(|| watched(save).check_nobody_was_held_up(&watched(ms(50)))).is_ok();
    assert!(passes(ms(700)) && !passes(ms(701)));
}

/// The tablets come one by one, so each finds the queue that the others have made.
#[test]
fn a_crowds_photos_fill_a_bloated_uplink_and_hold_up_nobody() {
    let (mut world, space, _) = cluster(Options::large(1));
    let site = world.add_site(Uplink::new(20.0, 5.0, secs(2)));
    let tablets = [(); 26].map(|()| world.join(space, &["order"]));
    for tablet in tablets {
        world.move_to(tablet, Some(site));
        world.call(tablet, |replica, now| replica.wake(now));
        world.sync(tablet);
    }
    let (bystanders, crowd) = tablets.split_at(2);
    for tablet in crowd {
        world.select_with_on_demand(*tablet, &["order"], &["photo"]);
        world.give_backlog(*tablet, Backlog { objects: 3, bytes: 300_000, ..PHOTOS });
    }
    let (began, before, mut longest) = (world.now(), world.carried_up(site).bytes, Duration::ZERO);
    for tablet in crowd {
        world.set_pace(*tablet, instep_replica::Pace::Live).unwrap();
        longest = longest.max(world.watch(bystanders, "order", ms(600), |_| false).longest_save());
    }
    let mut most_unsaved = 0;
    for _ in 0..500 {
        _ = world.try_create(bystanders[0], "order", Some(400)).unwrap();
        world.run_for(ms(25));
        most_unsaved = most_unsaved.max(world.status(bystanders[0]).unsaved);
    }
    assert!(most_unsaved <= 20, "a steady writer has fallen {most_unsaved} changes behind");
    let watched = world.bring_backlogs(crowd, bystanders, "order", secs(120));
    let (took, bytes) = (world.now() - began, world.carried_up(site).bytes - before);
    // The photos are 21.6 MB, or 35.8 s of the link with their packets' headers.
    let figures = format!("{took:?}, {bytes} bytes, saves of {longest:?} and {:?}", watched.longest_save());
    println!("{figures}");
    assert!(took < secs(45) && bytes < 27_000_000 && longest.max(watched.longest_save()) < ms(550), "{figures}");
}
