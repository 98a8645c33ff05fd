//! Choosing, leaving and coming back to nodes.

use std::collections::BTreeMap;

use instep_model::Role;
use instep_replica::Link;
use instep_sim::{Crash, Tablet, ms, secs};

use crate::{Depot, ROUND_TRIP};

#[test]
fn devices_spread_over_the_owners() {
    let Depot { mut world, space, .. } = Depot::new(0);
    let crowd: Vec<_> = (0..60).map(|_| world.add_device(space)).collect();
    let grant = world.grant(&crowd, Some(Role::Reader));
    world.wait_saved(grant);
    for tablet in &crowd {
        world.select(*tablet, &[]);
    }
    world.settle();
    let mut served = BTreeMap::<_, usize>::new();
    for tablet in crowd {
        let Link::Connected(node) = world.status(tablet).link else { panic!("not connected") };
        *served.entry(node).or_default() += 1;
    }
    assert!(served.len() == 3 && served.values().all(|count| *count >= 10), "{served:?}");
}

#[test]
fn the_spaces_of_one_device_share_a_connection() {
    let Depot { mut world, space, crew, .. } = Depot::new(1);
    let connections = |world: &instep_sim::World| {
        world.owners(space).iter().map(|node| world.node(*node).feed_stats().connections).sum::<usize>()
    };
    let others = [(); 4].map(|()| Tablet { space: world.create_space(), ..crew });
    for tablet in others {
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
    }
    for tablet in others {
        world.select(tablet, &["order"]);
        world.create(tablet, "order");
        world.sync(tablet);
    }
    assert_eq!(connections(&world), 2, "one for the office, and one for the crew");
}

#[test]
fn a_return_takes_the_handshake_and_one_round_trip() {
    let limit = 3 * ROUND_TRIP + ms(25);
    for (seed, has_written) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut depot = Depot::new(seed);
        let orders = depot.publish("order", 5, 100);
        depot.publish("photo", 1, 100);
        depot.world.sync(depot.crew);
        depot.world.isolate(depot.crew);
        depot.world.run_for(secs(120));
        let missed = depot.world.edit(depot.office, orders[0]);
        depot.publish("photo", 5, 100);
        let own = has_written.then(|| depot.world.create(depot.crew, "order").change);
        let (crew, space, before) = (depot.crew, depot.space, depot.world.traffic(depot.crew));
        depot.come_back();
        if let Some(own) = own {
            // `sync` would also wait for the write's echo, which may just miss the first round and take the next flush.
            let took = depot.world.wait_until("the crew has the edit and hears of its save", secs(60), |world| {
                world.replica(crew).entry(space, orders[0]).unwrap().held_heads.has(&missed)
                    && world.replica(crew).save_state(space, own).unwrap() == instep_replica::SaveState::Saved
            });
            assert!(took < limit, "seed {seed}: {took:?}");
        }
        assert!(depot.world.sync(crew) < if has_written { ms(85) } else { limit }, "seed {seed}");
        let after = depot.world.traffic(crew);
        assert_eq!((after.comparisons, after.pulls), (before.comparisons, before.pulls));
    }
}

#[test]
fn without_being_woken_a_device_is_back_within_the_longest_pause_and_a_dial() {
    for seed in 0..5 {
        let Depot { mut world, crew, .. } = Depot::new(seed);
        world.isolate(crew);
        world.run_for(secs(300 + seed));
        assert!(!world.status(crew).in_step);
        world.heal();
        assert!(world.sync(crew) < secs(16));
    }
}

#[test]
fn a_reset_moves_the_stream_at_once_and_silence_within_five_seconds() {
    for (frozen, limit) in [(false, 6 * ROUND_TRIP), (true, secs(5))] {
        let mut depot = Depot::new(3);
        let home = depot.home();
        if frozen {
            depot.world.set_paused(home, true)
        } else {
            depot.world.crash(home, Crash::Kill)
        }
        let compared = depot.world.traffic(depot.crew).comparisons;
        assert!(depot.world.sync(depot.crew) < limit);
        assert_ne!(depot.home(), home);
        assert_eq!(depot.world.traffic(depot.crew).comparisons, compared);
    }
}

#[test]
fn the_death_of_a_node_during_a_catch_up_costs_no_dial() {
    let mut depot = Depot::new(3);
    let (crew, orders) = (depot.crew, depot.publish("order", 1000, 100));
    depot.world.sync(crew);
    depot.world.isolate(crew);
    depot.world.drop_connections(crew, None);
    let edits = orders.iter().map(|&object| (instep_replica::Target::Append { object, parents: None }, Some(4000)));
    for edits in Vec::from_iter(edits).chunks(10) {
        drop(depot.world.write_batch(depot.office, edits.to_vec()));
    }
    depot.world.sync(depot.office);
    depot.come_back();
    depot.world.run_for(ms(800));
    let (home, link) = (depot.home(), depot.world.status(crew).link);
    depot.world.crash(home, Crash::Kill);
    depot.world.wait_until("the crew knows", secs(1), |world| world.status(crew).link != link);
    let is_served = |world: &mut instep_sim::World| matches!(world.status(crew).link, Link::Connected(_));
    assert!(depot.world.wait_until("another node serves it", secs(1), is_served) < 2 * ROUND_TRIP);
}

#[test]
fn a_device_goes_back_to_its_node_once_that_has_restarted() {
    let mut depot = Depot::new(5);
    let home = depot.home();
    depot.world.crash_for(home, Crash::Kill, secs(150));
    depot.world.run_for(secs(149));
    assert_ne!(depot.home(), home);
    let compared = depot.world.traffic(depot.crew).comparisons;
    depot.world.run_for(secs(125));
    assert_eq!((depot.home(), depot.world.traffic(depot.crew).comparisons), (home, compared));
}

#[test]
fn an_idle_space_costs_under_100_bytes_a_second_and_no_writes_to_flash() {
    let mut depot = Depot::new(4);
    depot.publish("order", 5, 100);
    depot.world.settle();
    depot.world.run_for(secs(3));
    let (before, writes) = (depot.world.traffic(depot.crew), depot.world.disk(depot.crew).writes());
    for _ in 0..200 {
        depot.world.run_for(ms(500));
        assert!(depot.world.status(depot.crew).in_step);
    }
    let after = depot.world.traffic(depot.crew);
    assert!(after.bytes_down + after.bytes_up - before.bytes_down - before.bytes_up < 100 * 100);
    assert_eq!(depot.world.disk(depot.crew).writes(), writes);
}

#[test]
fn a_join_of_many_types_takes_far_fewer_turns_than_it_has_types() {
    let mut depot = Depot::new(1);
    let all = |depot: &mut Depot, tablet| depot.world.try_select(tablet, instep_model::Selection::All).unwrap();
    let (office, crew) = (depot.office, depot.crew);
    all(&mut depot, office);
    for number in 0..2000 {
        _ = depot.world.create(office, &format!("type{number}"));
    }
    depot.world.sync(office);
    let newcomer = depot.world.join(crew.space, &[]);
    all(&mut depot, newcomer);
    depot.world.sync(newcomer);
    let turns = depot.world.replica(newcomer).turns();
    assert!(depot.world.status(newcomer).counts.present == 2000 && turns < 500, "{turns}");
}

#[test]
fn a_space_takes_turns_for_its_own_sake_and_not_for_those_of_others() {
    const SPACES: u64 = 100;
    let Depot { mut world, crew, .. } = Depot::new(1);
    for _ in 1..SPACES {
        let tablet = Tablet { space: world.create_space(), ..crew };
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
        world.select(tablet, &["order"]);
    }
    world.run_for(secs(5));
    let turns_per_s = |world: &mut instep_sim::World, is_writing: bool| {
        let before = world.replica(crew).turns();
        for _ in 0..600 {
            is_writing.then(|| world.create(crew, "order"));
            world.run_for(ms(50));
        }
        (world.replica(crew).turns() - before) / 30
    };
    let (idle, writing) = (turns_per_s(&mut world, false), turns_per_s(&mut world, true));
    assert!(idle < SPACES / 2 && writing < 5 * SPACES, "{idle} {writing}");
    for node in world.nodes().to_vec() {
        world.crash(node, Crash::Kill);
    }
    world.run_for(secs(60));
    let offline = turns_per_s(&mut world, false);
    assert!(offline < 5 * SPACES, "{offline}");
}
