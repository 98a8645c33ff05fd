//! Who relays, and where devices go.

use instep_node::FeedConfig;
use instep_sim::{Crash, secs};

use super::HotSpace;

#[test]
fn relays_take_a_hot_space_and_give_it_back_and_no_device_has_to_compare() {
    let mut hot = HotSpace::new();
    let comparisons = hot.comparisons();
    hot.write_for(5);
    hot.world.run_for(secs(30));
    assert_eq!((hot.relayed().len(), hot.comparisons()), (0, comparisons));
    assert!(hot.world.nodes().iter().all(|node| hot.world.node(*node).feed_stats().relayed_spaces == 0));
    hot.world.settle();
}

#[test]
fn a_space_far_below_the_limit_is_shared_with_idle_nodes_and_so_are_a_dead_owners_devices() {
    // Devices choose their owners at random, and one with under 64 of them invites no relay.
    let mut hot = HotSpace::quiet(6, 300, FeedConfig { spread_bytes_per_s: 10_000, ..FeedConfig::default() });
    hot.write_for(6);
    let spread = hot.spread();
    assert!(spread.len() == 6 && spread.values().all(|readers| *readers <= 81), "{spread:?}");

    let owners = hot.world.owners(hot.space);
    hot.world.crash(owners[0], Crash::Kill);
    hot.write_for(2);
    let on_owners = hot.readers.len() - hot.relayed().len();
    assert!(hot.spread().values().sum::<usize>() == 300 && on_owners <= 112, "{:?}", hot.spread());
}

#[test]
fn devices_that_reach_only_the_owners_stay_with_them() {
    for nodes in [4, 9] {
        let mut hot = HotSpace::quiet(nodes, 16, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
        let owners = hot.world.owners(hot.space);
        let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
        for reader in &hot.readers {
            hot.world.separate(*reader, &others);
        }
        hot.write_for(60);
        assert!(!hot.moves.take().is_empty());
        hot.write_for(30);
        let unserved = hot.readers.iter().filter(|reader| hot.node_of(**reader).is_none()).count();
        assert_eq!((unserved, hot.moves.take().len()), (0, 0), "with {nodes} nodes");
    }
}

#[test]
fn a_fetch_does_not_give_up_on_owners_that_send_its_device_to_relays_out_of_reach() {
    let mut hot = HotSpace::new();
    let (owners, order) = (hot.world.owners(hot.space), hot.objects[0]);
    let others: Vec<_> = hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)).collect();
    for (reader, _) in hot.relayed() {
        hot.world.crash(reader, Crash::Kill);
        hot.world.separate(reader, &others);
        hot.world.start(reader);
        let barrier = hot.world.start_fetch(reader, order).unwrap();
        for _ in 0..600 {
            let passage = hot.world.replica(reader).passage(hot.space, barrier, order).unwrap();
            assert_ne!(passage, instep_replica::Passage::OutOfReach);
            if hot.world.has_fetched(reader) {
                break;
            }
            hot.make_order();
        }
        assert!(hot.world.has_fetched(reader));
    }
}

/// How often readers are sent away in 20 s, once they have been spread.
fn moves_with_windows(owners_bytes: usize, relays_bytes: usize) -> usize {
    let feed = |link_bytes| FeedConfig { serve_bytes_per_s: 3000, link_bytes, ..FeedConfig::default() };
    let mut hot = HotSpace::quiet(6, 12, feed(relays_bytes));
    hot.world.set_feed(feed(owners_bytes));
    for owner in hot.world.owners(hot.space) {
        hot.world.crash(owner, Crash::Kill);
        hot.world.start(owner);
        hot.world.run_for(secs(3));
    }
    hot.write_for(10);
    hot.moves.borrow_mut().clear();
    let mut relayed = 0;
    for _ in 0..20 {
        hot.flood_for(1);
        relayed = relayed.max(hot.relayed().len());
    }
    assert!(relayed > 0);
    hot.moves.take().len()
}

#[test]
fn a_relay_with_a_larger_window_than_its_owner_keeps_its_devices() {
    let [equal, unequal] = [1000, 128 << 10].map(|relays_bytes| moves_with_windows(1000, relays_bytes));
    assert!(unequal <= equal + 2, "{unequal} moves, and {equal} with equal windows");
}
