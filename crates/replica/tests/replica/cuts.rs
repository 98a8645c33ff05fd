//! Work that takes longer than a thin link stays up goes on from where it was.

use instep_model::Role;
use instep_sim::{Crash, Link, Tablet, World, ms, secs};

use crate::{Depot, thin::Edge};

/// A file for a payload is made once the list of its chunks' hashes has come, which here takes 13 s of the link.
#[test]
fn the_hashes_of_a_video_go_on_from_the_byte() {
    for is_upward in [true, false] {
        let mut edge = Edge::new((20, 300));
        let (crew, bytes) = (edge.depot.crew, 128 << 20);
        let mut receivers = vec![crew.host];
        if is_upward {
            edge.start().try_create(crew, "order", Some(bytes)).unwrap();
            receivers = edge.depot.world.nodes().to_vec();
        } else {
            edge.depot.publish("order", 1, bytes);
            edge.start();
        }
        let has_file = |world: &World, host| world.disk(host).files().iter().any(|(name, _)| name.ends_with(".part"));
        assert!(edge.cut_until(|world| receivers.iter().any(|host| has_file(world, *host))) <= 3);
    }
}

#[test]
fn queued_photos_go_up_one_after_another() {
    for types in [1, 10] {
        let mut edge = Edge::new((20, 1500));
        let (crew, names) = (edge.depot.crew, Vec::from_iter((0..types).map(|number| format!("photo_{number}"))));
        let world = edge.start();
        world.select(crew, &Vec::from_iter(names.iter().map(String::as_str)));
        for ty in names.iter().cycle().take(70) {
            _ = world.try_create(crew, ty, Some(17_000)).unwrap();
        }
        let cuts = edge.cut_until(|world| world.status(crew).unsaved <= 60);
        assert!(cuts < 40, "{cuts} cuts for ten photos of {types} types");
    }
}

#[test]
fn changes_that_are_longer_than_a_connection_lasts_come_down() {
    for (is_pulled, is_busy) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut edge = Edge::new((20, 1500));
        let Depot { crew, office, .. } = edge.depot;
        edge.start();
        if is_pulled {
            edge.depot.world.select(crew, &[]);
        }
        edge.depot.world.sync(crew);
        edge.depot.world.drop_connections(crew, None);
        let mut orders = edge.depot.publish("order", 3, 15_500);
        orders.extend(edge.depot.publish("order", 1, 10));
        if is_pulled {
            edge.depot.world.sync(crew);
            edge.depot.world.select(crew, &["order"]);
        }
        let is_here = |world: &mut World, order| {
            world.replica(crew).entry(crew.space, order).is_ok_and(|it| it.state == instep_replica::State::Present)
        };
        let cuts = (0..100).position(|_| {
            let world = &mut edge.depot.world;
            is_busy.then(|| world.create(office, "order"));
            world.run_for(secs(10));
            world.drop_connections(crew, None);
            orders.iter().all(|order| is_here(world, *order))
        });
        assert!(cuts.is_some_and(|cuts| cuts < 12), "{cuts:?} cuts; pulled {is_pulled}, busy {is_busy}");
    }
}

/// How many cuts pass until so many spaces each have their one new change of so many `bytes`. The first few have `backlogs`,
/// and are not waited for.
fn cuts_for_spaces(count: usize, bytes: Option<usize>, (link, backlogs, was_fast): ((u64, u64), usize, bool)) -> usize {
    let mut edge = Edge::new(link);
    let Depot { world, crew, office, .. } = &mut edge.depot;
    let names = Vec::from_iter((0..12).map(|number| format!("type_{number}")));
    let types = Vec::from_iter(names.iter().map(String::as_str));
    world.set_link(*crew, Link::LAN);
    world.start(*crew);
    let mut spaces = Vec::from_iter((0..count).map(|_| world.create_space()));
    spaces.sort();
    let pairs = Vec::from_iter(spaces.iter().map(|&space| [*office, *crew].map(|it| Tablet { space, ..it })));
    for pair @ [office, crew] in pairs.iter().copied() {
        let grant = world.grant(&pair, Some(Role::Writer));
        world.wait_saved(grant);
        for tablet in pair {
            world.select(tablet, &types);
        }
        for ty in &types {
            _ = world.create(office, ty);
        }
        for tablet in [office, crew] {
            _ = world.sync(tablet);
        }
    }
    if was_fast {
        world.isolate(*crew);
    } else {
        world.crash(*crew, Crash::Kill);
    }
    for [office, _] in &pairs[..backlogs] {
        for _ in 0..2000 {
            _ = world.try_create(*office, "type_0", Some(500)).unwrap();
        }
    }
    for [office, _] in &pairs {
        _ = world.try_create(*office, "type_9", bytes).unwrap();
    }
    for [office, _] in &pairs {
        _ = world.sync(*office);
    }
    world.set_link(*crew, Link { delay: ms(link.1 / 2), jitter: ms(0), bits_per_second: link.0 * 1000 });
    if was_fast {
        world.heal();
        world.drop_connections(*crew, None);
    } else {
        world.start(*crew);
    }
    let is_done = |world: &mut World| pairs[backlogs..].iter().all(|it| world.status(it[1]).counts.present == 13);
    edge.cut_up_to(300, is_done)
}

#[test]
fn every_one_of_many_spaces_gets_its_turn() {
    let cases = [((20, 300), 0, false), ((20, 300), 0, true), ((20, 1500), 0, false), ((20, 300), 3, false)];
    for (link, backlogs, was_fast) in cases {
        let cuts = cuts_for_spaces(50, None, (link, backlogs, was_fast));
        assert!(cuts < 30, "{cuts} cuts at {link:?} with {backlogs} backlogs");
    }
}

/// Each connection carries about 10 KB.
#[test]
fn every_one_of_many_spaces_gets_its_photo() {
    let cuts = cuts_for_spaces(50, Some(30_000), ((20, 1500), 0, false));
    assert!(cuts < 50 * 5, "{cuts} cuts");
}

/// A device keeps what it has of 64 frames at most.
#[test]
fn every_one_of_many_spaces_gets_a_change_that_is_longer_than_a_connection_lasts() {
    let cuts = cuts_for_spaces(90, Some(15_500), ((20, 1500), 0, false));
    assert!(cuts < 90 * 3, "{cuts} cuts");
}
