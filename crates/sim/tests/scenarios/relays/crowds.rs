//! Many devices come to the owners at once, and are passed on to relays.

use std::{cell::RefCell, rc::Rc};

use instep_model::Role;
use instep_node::FeedConfig;
use instep_sim::{Crash, Link, ms, secs};
use instep_wire::ToDevice;

use super::HotSpace;

#[test]
fn a_crowd_that_comes_to_the_owners_is_passed_on_before_it_is_sent_anything() {
    let mut hot = HotSpace::quiet(6, 48, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
    hot.write_for(10);
    let (comparisons, relay) = (hot.comparisons(), hot.relayed()[0].1);
    let crowd: Vec<_> = hot.relayed().into_iter().filter(|it| it.1 == relay).map(|(reader, _)| reader).collect();
    let starts = Rc::new(RefCell::new(0));
    for (reader, starts) in crowd.iter().map(|reader| (*reader, starts.clone())) {
        hot.world.intercept(reader, move |message| {
            *starts.borrow_mut() += usize::from(matches!(message, ToDevice::Started { .. }));
        });
    }
    hot.world.crash(hot.world.nodes()[relay], Crash::Kill);
    hot.write_for(1);
    let passed_on = hot.relayed().iter().filter(|(reader, _)| crowd.contains(reader)).count();
    assert!(2 * passed_on >= crowd.len(), "{passed_on} of {}", crowd.len());
    assert_eq!((starts.take(), hot.comparisons()), (crowd.len(), comparisons));
    hot.world.settle();
}

#[test]
fn after_a_restart_of_the_cluster_owners_start_few_of_a_crowd_and_new_relays_take_the_rest() {
    let feed = FeedConfig { serve_bytes_per_s: 1, crowd_starts: 1, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 120, feed);
    let (early, crowd) = (hot.readers[..12].to_vec(), hot.readers.split_off(12));
    let owners = hot.world.owners(hot.space);
    let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
    hot.readers = crowd;
    hot.send_readers_away();
    hot.write_for(3);
    for node in hot.world.nodes().to_vec() {
        hot.world.crash(node, Crash::Kill);
    }
    for owner in owners {
        hot.world.start(owner);
    }
    // Those who have stayed make the owners want relays, which are not there yet.
    hot.world
        .wait_until("the early ones are served", secs(30), |world| early.iter().all(|it| world.status(*it).in_step));
    hot.write_for(2);
    let comparisons = hot.comparisons();
    hot.bring_readers_back();
    hot.write_for(1);
    let served: usize = hot.spread().values().sum();
    assert!((1..=54).contains(&served), "{served} of 108 are served");

    for node in others {
        hot.world.start(node);
    }
    hot.write_for(12);
    assert!(hot.relayed().len() >= 84, "{:?}", hot.spread());
    assert_eq!((hot.spread().values().sum(), hot.comparisons()), (108, comparisons));
}

/// Sixty readers are away and have no cursors. Their owners will start five of them a second.
fn crowd_without_cursors() -> HotSpace {
    let feed = FeedConfig { serve_bytes_per_s: 1, crowd_starts: 1, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 72, feed);
    hot.write_for(5);
    hot.readers.drain(..12);
    hot.send_readers_away();
    hot.write_for(3);
    for reader in &hot.readers {
        hot.world.call(*reader, |replica, now| replica.forget_cursors(now)).unwrap();
    }
    hot
}

#[test]
fn an_admin_does_not_wait_behind_a_crowd() {
    let mut hot = crowd_without_cursors();
    let admin = hot.readers.pop().unwrap();
    let grant = hot.world.grant(&[admin], Some(Role::Admin));
    hot.world.wait_saved(grant);
    hot.bring_readers_back();
    hot.world.isolate(admin);
    hot.world.run_for(ms(500));
    hot.world.heal();
    hot.world.call(admin, |replica, now| replica.wake(now));
    let took = hot.world.sync(admin);
    assert!(took < ms(500) && hot.spread().values().sum::<usize>() <= 40, "{took:?}, {:?}", hot.spread());
}

#[test]
fn a_crowd_without_cursors_is_started_a_few_at_a_time_and_then_handed_on() {
    let mut hot = crowd_without_cursors();
    hot.bring_readers_back();
    hot.write_for(1);
    let served: usize = hot.spread().values().sum();
    assert!((1..=40).contains(&served), "{served} of 60 are served");
    hot.write_for(30);
    assert!(hot.relayed().len() >= 45, "{:?}", hot.spread());
    assert_eq!(hot.spread().values().sum::<usize>(), 60);
    hot.world.settle();
}

/// Owners that are to send 300 KB/s, and readers who want 800 KB/s from each. With six relays, that is within the limit.
fn overloaded() -> HotSpace {
    let feed = FeedConfig { serve_bytes_per_s: 300_000, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(9, 24, feed);
    for reader in &hot.readers {
        hot.world.set_link(*reader, Link { bits_per_second: 3_000_000, ..Link::WIFI });
    }
    hot
}

#[test]
fn devices_whose_cursors_are_from_before_a_change_of_map_do_not_weigh_their_owner_down() {
    let mut hot = overloaded();
    // Owners take a new boot id when they give up any space.
    for _ in 0..40 {
        _ = hot.world.create_space();
    }
    hot.flood_for(10);
    hot.send_readers_away();
    hot.add_node(HotSpace::flood_for);
    hot.flood_for(15);
    hot.bring_readers_back();
    hot.flood_for(14);
    hot.assert_keeping_up();
    hot.world.settle();
}

#[test]
fn new_relays_take_a_crowd_that_is_far_behind_and_has_long_been_held_back() {
    let mut hot = overloaded();
    hot.send_readers_away();
    hot.flood_for(30);
    // More of the log than a relay's copy reaches back by itself.
    for _ in 0..1000 {
        _ = hot.world.try_create(hot.writer, "photo", Some(14_000)).unwrap();
    }
    hot.world.sync(hot.writer);
    let owners = hot.world.owners(hot.space);
    let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
    for node in &others {
        hot.world.set_paused(*node, true);
    }
    hot.bring_readers_back();
    // Longer than it takes for content to begin to trail its heads.
    hot.flood_for(12);
    for node in &others {
        hot.world.set_paused(*node, false);
    }
    hot.flood_for(6);
    assert!(hot.relayed().len() >= 16, "{:?}", hot.spread());
    hot.flood_for(20);
    hot.assert_keeping_up();
    hot.world.settle();
}
