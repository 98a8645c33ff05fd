//! Stories in which devices report to the operator.

use instep_model::{NodeIndex, Role};
use instep_sim::{Options, World, secs};

use super::HotSpace;
use crate::{cluster, link};

#[test]
fn devices_that_are_idle_or_save_as_they_write_send_no_report() {
    let mut hot = HotSpace::new();
    let sent = |hot: &HotSpace| {
        hot.readers.iter().chain([&hot.writer]).map(|it| hot.world.traffic(*it).reports).sum::<usize>()
    };
    let before = sent(&hot);
    hot.write_for(15);
    hot.world.run_for(secs(30));
    assert_eq!(sent(&hot), before);
}

#[test]
fn a_relay_has_the_report_of_a_device_whose_write_waits_and_is_then_refused() {
    let mut hot = HotSpace::new();
    let (tablet, relay) = hot.relayed()[0];
    let relay_host = hot.world.nodes()[relay];
    let counts = |hot: &mut HotSpace| {
        assert_eq!(hot.node_of(tablet), Some(relay));
        hot.world.report_at(relay as NodeIndex, tablet).map(|report| (report.unsaved, report.refused))
    };
    assert_eq!(counts(&mut hot), Some((0, 0)));

    hot.world.reach_only(tablet, relay_host);
    hot.world.create(tablet, "order");
    hot.write_for(12);
    assert_eq!(counts(&mut hot), Some((1, 0)));

    let demotion = hot.world.grant(&[tablet], Some(Role::Reader));
    hot.world.wait_saved(demotion);
    hot.world.end_faults();
    for _ in 0..60 {
        if hot.world.status(tablet).refused == 0 {
            hot.write_for(1);
        }
    }
    hot.write_for(1);
    assert_eq!(counts(&mut hot), Some((0, 1)));
}

/// `space revoke --when-drained` goes by this count. No photo is first in line for as long as 10 s.
#[test]
fn a_backlog_that_drains_steadily_is_reported() {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.set_link(tablet, link(0.4, 40));
    world.settle();
    let reported =
        |world: &mut World| (0..3).filter_map(|node| world.report_at(node, tablet)).map(|report| report.unsaved).max();
    for _ in 0..30 {
        world.try_create(tablet, "photo", Some(100_000)).unwrap();
    }
    world.run_for(secs(12));
    assert!((10..30).contains(&world.status(tablet).unsaved));
    assert!(reported(&mut world) >= Some(10));
    world.settle();
    world.run_for(secs(2));
    assert_eq!(reported(&mut world), Some(0));
}
