//! The links between an owner and its relays, which are made on demand.

use instep_node::FeedConfig;
use instep_sim::{Link, World, ms, secs};

use super::HotSpace;

#[test]
fn links_to_relays_come_with_the_load_and_go_with_it() {
    let mut hot = HotSpace::new();
    hot.send_readers_away();
    hot.world.run_for(secs(60));
    let for_replication = 6 * 5;
    assert_eq!(hot.world.links_between_nodes().len(), for_replication);

    hot.bring_readers_back();
    hot.write_for(10);
    // Each of three relays with each owner, and the owners with each other. Two may have dialled each other at once.
    let for_relaying = hot.world.links_between_nodes().len() - for_replication;
    assert!((12..=24).contains(&for_relaying), "{for_relaying}");
    assert!(hot.relayed().len() >= 4);
}

#[test]
fn a_change_of_map_closes_no_link_to_a_relay() {
    let mut hot = HotSpace::new();
    hot.send_readers_away();
    hot.world.run_for(secs(60));
    let for_replication = hot.world.links_between_nodes();
    hot.bring_readers_back();
    hot.write_for(10);
    let for_relaying = &hot.world.links_between_nodes() - &for_replication;
    hot.add_node(HotSpace::write_for);
    assert!(for_relaying.len() >= 12 && for_relaying.is_subset(&hot.world.links_between_nodes()));
}

#[test]
fn owners_hold_a_crowd_back_while_their_dials_to_its_relays_are_under_way() {
    let mut hot = HotSpace::quiet(9, 120, FeedConfig { serve_bytes_per_s: 1, crowd_starts: 1, ..Default::default() });
    hot.send_readers_away();
    hot.world.run_for(secs(120));
    assert_eq!(hot.world.links_between_nodes().len(), 9 * 6);
    let owners = hot.world.owners(hot.space);
    for node in hot.world.nodes().to_vec().into_iter().filter(|node| !owners.contains(node)) {
        // A dial takes four times as long.
        hot.world.set_link(node, Link { delay: ms(300), ..Link::LAN });
    }
    let dials = |world: &World| owners.iter().map(|owner| world.traffic(*owner).dials).sum::<usize>();
    let before = dials(&hot.world);
    for early in hot.readers.drain(..12) {
        hot.world.reconnect(early);
        hot.world.call(early, |replica, now| replica.wake(now));
    }
    hot.world.wait_until("the owners dial relays", secs(60), |world| {
        world.edit(hot.writer, hot.objects[0]);
        dials(world) > before
    });
    hot.world.run_for(ms(800));
    hot.bring_readers_back();
    hot.world.run_for(ms(800));
    let served: usize = hot.spread().values().sum();
    assert!((1..=54).contains(&served), "{served} of 108 are served");
    hot.write_for(15);
    assert!(hot.relayed().len() >= 54, "{:?}", hot.spread());
}
