//! Stories in which a relay's owner fails, restarts or is replaced.

use std::collections::BTreeSet;

use instep_node::FeedConfig;
use instep_sim::{Crash, Link, ms, secs};

use super::HotSpace;

#[test]
fn devices_outlive_their_relay_and_its_owner_without_comparing() {
    let mut hot = HotSpace::new();
    let comparisons = hot.comparisons();
    for node in [hot.world.nodes()[hot.relayed()[0].1], hot.world.owners(hot.space)[0]] {
        hot.world.crash(node, Crash::Kill);
        hot.write_for(5);
    }
    for reader in hot.readers.clone() {
        _ = hot.world.sync(reader);
    }
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

#[test]
fn every_relay_keeps_its_devices_while_each_owner_in_turn_dies_or_falls_silent_and_comes_back() {
    let mut hot = HotSpace::quiet(9, 36, FeedConfig { serve_bytes_per_s: 100, ..FeedConfig::default() });
    hot.write_for(10);
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    assert_eq!(BTreeSet::from_iter(relayed.iter().map(|(_, relay)| relay)).len(), 6, "{:?}", hot.spread());
    hot.moves.take();
    let trickle_for = |hot: &mut HotSpace, seconds: usize| {
        for _ in 0..seconds {
            hot.world.edit(hot.writer, hot.objects[0]);
            hot.world.run_for(secs(1));
        }
        Vec::from_iter(hot.readers.iter().map(|reader| hot.node_of(*reader)))
    };
    for (owner, is_silent) in hot.world.owners(hot.space).into_iter().flat_map(|it| [(it, false), (it, true)]) {
        if is_silent {
            hot.world.set_paused(owner, true)
        } else {
            hot.world.crash(owner, Crash::Kill)
        }
        for (reader, _) in relayed.iter().step_by(5) {
            assert!(hot.world.sync(*reader) < secs(2));
        }
        hot.write_for(5);
        if is_silent {
            hot.world.set_paused(owner, false)
        } else {
            hot.world.start(owner)
        }
        // Long enough for relays to go back to it.
        trickle_for(&mut hot, 35);
    }
    // Each device of an owner looks for its first choice within 120 s. After that nobody moves.
    let places = trickle_for(&mut hot, 125);
    assert!(places.iter().all(Option::is_some) && trickle_for(&mut hot, 125) == places, "{places:?}");
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

/// Two writers on different owners edit the same orders at once, and one of those is far away, which keeps the owners' logs in different orders.
/// A relay's owner then fails at many moments.
#[test]
fn a_relay_that_changes_to_an_owner_with_another_order_has_no_device_compare() {
    let mut hot = HotSpace::new();
    let (owners, rival) = (hot.world.owners(hot.space), hot.world.join(hot.space, &["order"]));
    hot.world.sync(rival);
    let relayed: Vec<_> = hot.relayed().into_iter().map(|(reader, _)| reader).collect();
    let comparisons = |hot: &HotSpace| relayed.iter().map(|it| hot.world.traffic(*it).comparisons).sum::<usize>();
    let (before, relays) = (comparisons(&hot), Vec::from_iter(hot.world.nodes().iter().copied()));
    hot.world.separate(hot.writer, &owners[1..]);
    hot.world.separate(rival, &[owners[0], owners[2]]);
    for writer in [hot.writer, rival] {
        hot.world.drop_connections(writer, None);
    }
    hot.world.run_for(secs(3));
    hot.world.set_link(owners[1], Link { delay: ms(30), ..Link::LAN });
    for moment in 0..600 {
        hot.world.edit(hot.writer, hot.objects[2 * (moment % 20)]);
        hot.world.edit(rival, hot.objects[2 * ((moment + 2 + moment / 60 % 4) % 20)]);
        hot.world.run_for(ms(23));
        for relay in relays.iter().filter(|node| moment % 15 == 14 && !owners.contains(node)) {
            hot.world.drop_connections(*relay, Some(owners[moment / 15 % 3]));
        }
    }
    hot.world.heal();
    for reader in &relayed {
        _ = hot.world.sync(*reader);
    }
    assert_eq!(comparisons(&hot), before);
    hot.world.settle();
}

/// The pinned photo is pending at every cut, so each `sync` pauses its feed and pulls it.
#[test]
fn a_sync_in_its_last_step_ends_although_its_relay_changes_owner() {
    let mut hot = HotSpace::new();
    let (owners, relayed, space, photo) = (hot.world.owners(hot.space), hot.relayed(), hot.space, hot.objects[1]);
    let mut calls = Vec::new();
    for &(reader, _) in &relayed {
        hot.world.call(reader, |replica, now| replica.pin(space, photo, true, now)).unwrap();
        hot.world.set_link(reader, Link { delay: ms(150), ..Link::LAN });
        calls.push((reader, hot.world.start_sync(reader).unwrap(), hot.world.now()));
    }
    for moment in 0..600 {
        for object in [photo, hot.objects[0]] {
            _ = hot.world.edit(hot.writer, object);
        }
        hot.world.run_for(ms(50));
        for &(_, relay) in relayed.iter().filter(|_| moment % 67 == 66) {
            hot.world.drop_connections(hot.world.nodes()[relay], Some(owners[moment / 67 % 3]));
        }
        for (reader, token, since) in &mut calls {
            assert!(hot.world.now() < *since + secs(4), "a sync hangs at moment {moment}");
            if hot.world.has_synced(*reader, *token) {
                *token = hot.world.start_sync(*reader).unwrap();
                *since = hot.world.now();
            }
        }
    }
    hot.world.settle();
}

/// The first cut of a distant owner is older than what the relay has shown from a near one meanwhile.
#[test]
fn a_relay_that_changes_to_an_owner_who_is_behind_takes_no_device_backwards() {
    let mut hot = HotSpace::new();
    let (distant, relayed, comparisons) = (hot.world.owners(hot.space)[0], hot.relayed(), hot.comparisons());
    hot.world.crash(distant, Crash::Kill);
    hot.write_for(2);
    hot.world.set_link(distant, Link { delay: ms(100), ..Link::LAN });
    hot.world.start(distant);
    for _ in 0..2000 {
        hot.world.edit(hot.writer, hot.objects[0]);
        hot.world.edit(hot.writer, hot.objects[1]);
        hot.world.run_for(ms(20));
    }
    assert_eq!(hot.comparisons(), comparisons);
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay)));
    hot.world.settle();
}

#[test]
fn relays_keep_their_devices_through_a_change_of_map() {
    let mut hot = HotSpace::new();
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    hot.moves.take();
    let owners = hot.world.owners(hot.space);
    hot.add_node(HotSpace::write_for);
    assert_eq!(hot.world.owners(hot.space), owners, "this story needs a space that stays where it is");
    hot.write_for(3);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

/// Each stage closes every link between nodes, and what is said before one is back is lost.
#[test]
fn relays_keep_their_devices_through_a_change_of_map_whose_links_are_slow_to_come_back() {
    let mut hot = HotSpace::new();
    for _ in 0..40 {
        _ = hot.world.create_space();
    }
    for node in hot.world.nodes().to_vec() {
        hot.world.set_link(node, Link { delay: ms(30), ..Link::LAN });
    }
    hot.write_for(5);
    let (relayed, comparisons) = (hot.relayed(), hot.comparisons());
    hot.moves.take();
    hot.add_node(HotSpace::write_for);
    // A late relay may rightly hand devices to a fresh one, so the new node is kept out of the pool.
    let (new, owners) = (*hot.world.nodes().last().unwrap(), hot.world.owners(hot.space));
    hot.world.separate(new, &owners);
    for _ in 0..8 {
        for node in hot.world.nodes().to_vec() {
            for owner in hot.world.owners(hot.space) {
                hot.world.drop_connections(node, Some(owner));
            }
        }
        hot.write_for(1);
    }
    hot.write_for(5);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

#[test]
fn relays_keep_their_devices_while_all_owners_restart_and_lose_their_histories() {
    let mut hot = HotSpace::new();
    let (relayed, comparisons, owners) = (hot.relayed(), hot.comparisons(), hot.world.owners(hot.space));
    let relays = BTreeSet::from_iter(relayed.iter().map(|(_, relay)| hot.world.nodes()[*relay]));
    hot.moves.take();
    // The relays miss the last changes, and have to serve those from stored runs.
    for relay in &relays {
        hot.world.separate(*relay, &owners);
    }
    hot.write_for(1);
    for owner in &owners {
        hot.world.crash(*owner, Crash::Kill);
    }
    for relay in &relays {
        hot.world.drop_connections(*relay, Some(owners[0]));
    }
    hot.world.heal();
    for owner in &owners {
        hot.world.start(*owner);
    }
    hot.write_for(12);
    let moved = hot.moves.take();
    assert!(relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay) && !moved.contains(reader)));
    for (reader, _) in &relayed {
        _ = hot.world.sync(*reader);
    }
    assert_eq!(hot.comparisons(), comparisons);
    hot.world.settle();
}

#[test]
fn a_relay_that_loses_its_link_at_any_moment_misses_no_change_and_no_request() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.moves.take();
    for after_ms in (0..40).step_by(3) {
        let made = hot.world.create(hot.writer, "order");
        hot.world.wait_saved(made.change);
        hot.world.select(reader, if after_ms % 2 == 0 { &["order", "photo"] } else { &["order"] });
        hot.world.try_sync(reader, ms(after_ms));
        for owner in hot.world.owners(hot.space) {
            hot.world.drop_connections(hot.world.nodes()[relay], Some(owner));
        }
        assert!(hot.world.sync(reader) < secs(2));
        hot.write_for(1);
    }
    assert!(hot.node_of(reader) == Some(relay) && !hot.moves.take().contains(&reader));
    hot.world.settle();
}

#[test]
fn a_dead_owners_relays_are_shared_by_the_two_others_and_stay_with_them() {
    let mut hot = HotSpace::quiet(9, 36, FeedConfig { serve_bytes_per_s: 100, ..FeedConfig::default() });
    hot.write_for(10);
    // Each relay begins with the owner that invited it first, and turns to its first choice after 30 s.
    hot.write_for(25);
    let owners = hot.world.owners(hot.space);
    let supplied = |hot: &HotSpace, owner: usize| hot.world.node(owners[owner]).feed_stats().supplied_relays;
    assert_eq!([0, 1, 2].map(|owner| supplied(&hot, owner)), [2, 2, 2]);
    hot.world.crash(owners[0], Crash::Kill);
    hot.write_for(3);
    assert_eq!([1, 2].map(|owner| supplied(&hot, owner)), [3, 3]);

    // Two relays that traded places would not show, so one of the dead owner's goes too.
    let relay = hot.world.nodes()[usize::from(hot.world.map().ranking(&hot.space)[3])];
    hot.world.crash(relay, Crash::Kill);
    hot.write_for(3);
    let shares = [1, 2].map(|owner| supplied(&hot, owner));
    for second in 0..70 {
        hot.world.edit(hot.writer, hot.objects[0]);
        hot.world.run_for(secs(1));
        assert_eq!([1, 2].map(|owner| supplied(&hot, owner)), shares, "after {second} s");
    }
}

/// The copy's cuts say where that owner's log stood before it went away, so all that has come since would be sent again.
#[test]
fn a_relay_goes_back_to_its_own_owner_only_with_a_cut_that_is_good_there() {
    let mut hot = HotSpace::quiet(9, 36, FeedConfig { serve_bytes_per_s: 100, ..FeedConfig::default() });
    hot.write_for(10);
    let ([away, other, _], relayed) = (hot.world.owners(hot.space), hot.relayed());
    hot.world.isolate(away);
    hot.flood_for(5);
    hot.world.run_for(secs(2));
    let bytes_down = |hot: &HotSpace| Vec::from_iter(relayed.iter().map(|it| hot.world.traffic(it.0).bytes_down));
    let before = bytes_down(&hot);
    hot.world.reconnect(away);
    hot.world.separate(away, &[other]);
    for _ in 0..40 {
        hot.world.edit(hot.writer, hot.objects[0]);
        hot.world.run_for(secs(1));
    }
    assert!(!relayed.is_empty() && relayed.iter().all(|(reader, relay)| hot.node_of(*reader) == Some(*relay)));
    let most = bytes_down(&hot).into_iter().zip(before).map(|(after, before)| after - before).max();
    assert!(most < Some(50_000), "{most:?} bytes for 40 small changes");
    hot.world.settle();
}
