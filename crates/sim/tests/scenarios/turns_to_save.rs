//! Stories in which a small write could wait for other writes of its device, or for a fault that is over.

use instep_model::{Role, TypeName};
use instep_replica::{Link as Reach, Target};
use instep_sim::{Host, Options, Tablet, World, ms, secs};

use crate::{cluster, link};

fn write_logs(world: &mut World, tablet: Tablet, count: usize) {
    let log = (Target::Create(TypeName::new("log").unwrap()), Some(500));
    world.write_batch(tablet, vec![log; count]).unwrap();
}

/// A tablet that has begun to send a batch which takes its link a minute and a half.
fn sending_a_long_batch() -> (World, Tablet, [Host; 3]) {
    let (mut world, space, owners) = cluster(Options::large(1));
    let tablet = world.join(space, &["log", "order"]);
    world.set_link(tablet, link(0.256, 50));
    world.sync(tablet);
    write_logs(&mut world, tablet, 5000);
    world.run_for(secs(5));
    (world, tablet, owners)
}

fn time_to_save(world: &mut World, tablet: Tablet) -> std::time::Duration {
    let order = world.create(tablet, "order").change;
    world.wait_saved(order)
}

#[test]
fn a_backlog_in_one_space_does_not_stop_the_saves_of_another() {
    for busy in 0..2 {
        let (mut world, space, _) = cluster(Options { nodes: 3, ..Options::large(1) });
        let first = world.join(space, &["log", "order"]);
        let second = Tablet { space: world.create_space(), ..first };
        let grant = world.grant(&[second], Some(Role::Writer));
        world.wait_saved(grant);
        world.select(second, &["log", "order"]);
        world.reach_only(first, world.nodes()[0]);
        world.drop_connections(first, None);
        world.set_link(first, link(0.256, 50));
        let tablets = [first, second];
        for tablet in tablets {
            _ = world.sync(tablet);
        }
        for _ in 0..3000 {
            write_logs(&mut world, tablets[busy], 1);
        }
        world.run_for(secs(3));
        assert!(time_to_save(&mut world, tablets[1 - busy]) < secs(2));
    }
}

#[test]
fn small_writes_pass_a_long_batch_after_any_number_of_cuts() {
    let (mut world, tablet, _) = sending_a_long_batch();
    for _ in 0..3 {
        world.drop_connections(tablet, None);
        world.run_for(secs(5));
    }
    assert!(time_to_save(&mut world, tablet) < secs(2));
}

#[test]
fn small_writes_pass_a_long_batch_after_the_cluster_could_not_save() {
    let (mut world, tablet, owners) = sending_a_long_batch();
    for owner in owners {
        world.separate(owner, &Vec::from_iter(owners.into_iter().filter(|it| *it != owner)));
    }
    world.create(tablet, "order");
    world.run_for(secs(20));
    world.heal();
    world.run_for(secs(10));
    assert!(time_to_save(&mut world, tablet) < secs(6));
}

#[test]
fn small_writes_leave_the_owner_of_a_long_batch_if_it_cannot_save() {
    let (mut world, tablet, owners) = sending_a_long_batch();
    let Reach::Connected(node) = world.status(tablet).link else { panic!("not connected") };
    let node = world.nodes()[usize::from(node)];
    world.separate(node, &Vec::from_iter(owners.into_iter().filter(|it| *it != node)));
    for _ in 0..3 {
        world.run_for(secs(3));
        let took = time_to_save(&mut world, tablet);
        assert!(took < secs(6), "{took:?}");
    }
}

/// Offers that the tablet's own link has lost say nothing of the cluster.
#[test]
fn a_tablet_that_comes_back_does_not_wait_after_one_lost_offer() {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablet = world.join(space, &["order"]);
    world.set_link(tablet, link(20.0, 60));
    world.sync(tablet);
    world.isolate(tablet);
    let order = world.create(tablet, "order").change;
    world.run_for(secs(60));
    world.heal();
    world.call(tablet, |replica, now| replica.wake(now));
    let sent = world.traffic(tablet).bytes_up;
    world.wait_until("the offer leaves", secs(1), |world| world.traffic(tablet).bytes_up > sent + 150);
    world.drop_connections(tablet, None);
    assert!(!world.is_saved(order));
    let took = world.wait_saved(order);
    assert!(took < ms(1000), "{took:?}");
}
