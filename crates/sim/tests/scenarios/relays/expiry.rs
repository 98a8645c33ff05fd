//! Periods that expire in a space with relays.

use instep_sim::{ms, secs};

use super::HotSpace;
use crate::{
    fill,
    retention::{expire, retain},
};

#[test]
fn cutoffs_move_no_device_and_new_periods_take_the_places_of_old_ones() {
    let mut hot = HotSpace::new();
    for reader in hot.readers.iter().step_by(2).chain([&hot.writer]) {
        hot.world.select(*reader, &["order", "photo", "log"]);
    }
    retain(&mut hot.world, hot.space, "log", true);
    let (mut logs, mut moves) = (Vec::new(), 0);
    for _ in 0..30 {
        logs.push(hot.world.create(hot.writer, "log").object);
        hot.write_for(1);
        hot.moves.take();
        expire(&mut hot.world, hot.space);
        hot.world.run_for(ms(100));
        moves += hot.moves.take().len();
    }
    assert!(hot.world.has_expired(logs[18]) && !hot.world.has_expired(logs[25]));
    assert!(moves < hot.readers.len() && hot.relayed().len() >= 4, "{moves} moves, {:?}", hot.spread());
    hot.world.settle();
    assert_eq!(hot.comparisons(), 0);
}

#[test]
fn a_relay_frees_the_memory_and_the_cached_runs_of_a_period_that_expires() {
    let mut hot = HotSpace::new();
    let (world, writer) = (&mut hot.world, hot.writer);
    world.select(writer, &["order", "photo", "log"]);
    retain(world, hot.space, "log", true);
    fill(world, writer, "log", 600, Some(50));
    world.select(writer, &["order", "photo"]);
    world.run_for(secs(60));
    hot.write_for(10);
    // A new relay's copy lacks their content, so it fetches stored runs for a newcomer.
    let newcomers = [(); 8].map(|()| hot.world.join(hot.space, &["log"]));
    hot.write_for(10);
    let owners = hot.world.owners(hot.space);
    let relays = Vec::from_iter(hot.world.nodes().iter().copied().filter(|node| !owners.contains(node)));
    let relay = *relays.iter().max_by_key(|node| hot.world.node(**node).feed_stats().disk_cache_bytes).unwrap();
    let before = hot.world.node(relay).feed_stats();
    let cached_bytes = |hot: &HotSpace| -> u64 {
        hot.world
            .disk(relay)
            .files()
            .iter()
            .filter(|(path, _)| path.starts_with("cache/"))
            .map(|(_, bytes)| bytes)
            .sum()
    };
    assert!(cached_bytes(&hot) > 60_000, "{before:?}");
    assert!(newcomers.iter().all(|tablet| hot.world.status(*tablet).counts.present == 600));
    expire(&mut hot.world, hot.space);
    hot.write_for(2);
    let after = hot.world.node(relay).feed_stats();
    assert!(after.relayed_spaces == 1 && after.memory_bytes + 40_000 < before.memory_bytes, "{before:?}\n{after:?}");
    assert!(cached_bytes(&hot) < 10_000, "{after:?}");
    hot.world.settle();
}
