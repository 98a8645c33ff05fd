//! The saved work of writers that have lost their rights, once the cluster has lost it.

use instep_disk::SimDisk;
use instep_model::{ChangeId, Role};
use instep_replica::Target;
use instep_sim::{Crash, Options, Tablet, World, begin_run, end_run, restore, secs};

use crate::cluster;

/// Saves an order with a photo and an edit, and 300 more orders.
fn save_orders(world: &mut World, tablet: Tablet) -> Vec<ChangeId> {
    let order = || Target::Create("order".parse().unwrap());
    let mut written = world.write_batch(tablet, vec![(order(), Some(20_000)), (Target::After(0), None)]).unwrap();
    written.extend(world.write_batch(tablet, vec![(order(), None); 300]).unwrap());
    world.sync(tablet);
    world.run_for(secs(5));
    written.iter().map(|it| it.change).collect()
}

/// A tablet with saved orders that the backups lack. Its grant is lost too, unless it `is_granted_before` the backups.
fn with_orders(is_granted_before: bool) -> (World, Tablet, Vec<SimDisk>, Vec<ChangeId>) {
    let (mut world, space, _) = cluster(Options::small(1));
    let mut backups = world.back_up_cluster();
    let ada = world.join(space, &["order"]);
    world.sync(ada);
    if is_granted_before {
        world.run_for(secs(2));
        backups = world.back_up_cluster();
    }
    let saved = save_orders(&mut world, ada);
    (world, ada, backups, saved)
}

fn are_back(world: &World, changes: &[ChangeId]) -> bool {
    changes.iter().all(|change| world.has_two_copies(*change))
}

#[test]
fn a_revoked_tablet_hands_back_its_saved_work_once_and_reads_nothing() {
    for (is_granted_before, restarts) in [(true, false), (true, true), (false, false)] {
        let (mut world, ada, backups, saved) = with_orders(is_granted_before);
        world.isolate(ada);
        let unsaved = world.create(ada, "order").change;
        let (revocation, lost_map) = (world.grant(&[ada], None), world.map().clone());
        world.wait_saved(revocation);
        world.settle();
        let shown = world.list(ada).unwrap();
        world.isolate(ada);
        world.restore_closed_cluster(&backups);
        world.forget_lost_member_edits();
        let repeat = world.repeat_revocation(ada, &lost_map);
        world.wait_saved(repeat);
        world.open_in_new_era();
        if restarts {
            world.crash(ada, Crash::Kill);
            world.start(ada);
        }
        world.reconnect(ada);
        world.wait_until("the saved work is back", secs(90), |world| are_back(world, &saved));
        world.run_for(secs(30));
        assert!(!world.is_saved(unsaved));
        assert_eq!(world.list(ada).unwrap(), shown);
        assert!(!world.status(ada).in_step);

        world.crash(ada, Crash::Kill);
        let before = world.traffic(ada).bytes_up;
        world.start(ada);
        world.run_for(secs(60));
        let bytes_up = world.traffic(ada).bytes_up - before;
        assert!(bytes_up < 10_000, "it has sent {bytes_up} bytes, and so its work again");
    }
}

#[test]
fn a_revoked_tablet_hands_back_its_on_demand_photos_and_what_the_feed_had_yet_to_show() {
    let (mut world, space, _) = cluster(Options::small(1));
    let ada = world.join(space, &[]);
    world.select_with_on_demand(ada, &["note"], &["photo"]);
    world.sync(ada);
    let run = begin_run(&mut world);
    end_run(&mut world, run);
    world.run_for(secs(2));
    let backups = world.back_up_cluster();
    let photo = world.try_create(ada, "photo", Some(20_000)).unwrap().change;
    world.sync(ada);
    world.run_for(secs(5));
    let note = world.create(ada, "note").change;
    world.wait_until("it has the verdict", secs(5), |world| world.status(ada).unsaved == 0);
    world.isolate(ada);
    world.drop_connections(ada, None);
    let (revocation, lost_map) = (world.grant(&[ada], None), world.map().clone());
    world.wait_saved(revocation);
    world.reconnect(ada);
    world.run_for(secs(30));
    world.restore_closed_cluster(&backups);
    world.forget_lost_member_edits();
    let repeat = world.repeat_revocation(ada, &lost_map);
    world.wait_saved(repeat);
    world.open_in_new_era();
    world.wait_until("the saved work is back", secs(90), |world| are_back(world, &[photo, note]));
}

/// Revokes the `tablets`, and restores the `backups` while those are cut off.
fn revoke_and_restore(world: &mut World, tablets: &[Tablet], backups: &[SimDisk]) {
    for &tablet in tablets {
        world.isolate(tablet);
    }
    let (revocation, lost_map) = (world.grant(tablets, None), world.map().clone());
    world.wait_saved(revocation);
    world.restore_closed_cluster(backups);
    world.forget_lost_member_edits();
    for &tablet in tablets {
        let repeat = world.repeat_revocation(tablet, &lost_map);
        world.wait_saved(repeat);
    }
    world.open_in_new_era();
}

#[test]
fn two_revoked_tablets_hand_back_an_object_that_they_have_edited_in_turn() {
    for first in [0, 1] {
        let (mut world, space, _) = cluster(Options::small(1));
        let tablets = [(); 2].map(|()| world.join(space, &["order"]));
        world.settle();
        let backups = world.back_up_cluster();
        let order = world.create(tablets[0], "order");
        let mut saved = vec![order.change];
        for turn in 1..6 {
            world.settle();
            saved.push(world.edit(tablets[turn % 2], order.object));
        }
        world.settle();
        revoke_and_restore(&mut world, &tablets, &backups);
        world.reconnect(tablets[first]);
        world.run_for(secs(120));
        world.reconnect(tablets[1 - first]);
        world.wait_until("all edits are back", secs(240), |world| are_back(world, &saved));
    }
}

#[test]
fn a_revoked_tablet_shows_each_proof_once() {
    const ORDERS: usize = 3000;
    let (mut world, ada, backups, mut saved) = with_orders(true);
    let order = || (Target::Create("order".parse().unwrap()), None);
    saved.extend(world.write_batch(ada, vec![order(); ORDERS]).unwrap().iter().map(|it| it.change));
    world.sync(ada);
    world.run_for(secs(5));
    revoke_and_restore(&mut world, &[ada], &backups);
    let before = world.traffic(ada).bytes_up;
    world.reconnect(ada);
    world.wait_until("the saved work is back", secs(90), |world| are_back(world, &saved));
    let bytes_up = world.traffic(ada).bytes_up - before;
    assert!(bytes_up < 500 * ORDERS, "it has sent {bytes_up} bytes");
}

/// The nodes from before the rebuild may have run apart, and have gone on vouching for a tablet that had been stolen.
#[test]
fn proofs_do_not_count_for_a_revoked_tablet_unless_their_cluster_had_saved_the_revocation() {
    let (mut world, ada, backups, saved) = with_orders(true);
    world.isolate(ada);
    world.rebuild(3);
    restore(&mut world, &Vec::from_iter(&backups)).unwrap();
    world.grant(&[ada], None);
    let repeat = world.repeat_revocation(ada, &world.map().clone());
    world.wait_saved(repeat);
    world.open_cluster();
    let before = world.traffic(ada).bytes_up;
    world.reconnect(ada);
    world.run_for(secs(120));
    assert!(world.traffic(ada).bytes_up > before + 30_000, "the tablet has not offered its work");
    assert!(!saved.iter().any(|change| world.has_two_copies(*change)));
}

#[test]
fn work_that_could_not_be_passed_on_after_an_unannounced_rollback_comes_back_in_the_next_epoch() {
    let (mut world, space, _) = cluster(Options::small(1));
    let [ada, office] = [(); 2].map(|()| world.join(space, &["order"]));
    world.settle();
    let snapshots = world.back_up_cluster();
    let order = world.create(ada, "order");
    world.settle();
    let edit = world.edit(office, order.object);
    world.settle();
    for tablet in [ada, office] {
        world.crash(tablet, Crash::Kill);
    }
    world.roll_back_cluster(&snapshots);
    let revocation = world.grant(&[ada], None);
    world.wait_saved(revocation);
    world.start(office);
    world.wait_until("the work is refused", secs(60), |world| world.status(office).refused == 2);
    assert!(!world.has_two_copies(order.change));

    world.restore_closed_cluster(&world.back_up_cluster());
    world.open_in_new_era();
    world.wait_until("the work is back", secs(60), |world| are_back(world, &[order.change, edit]));
    world.sync(office);
    assert_eq!(world.status(office).refused, 0);
    let counts = world.owners(space).map(|owner| world.node(owner).space(space).unwrap().passed_on);
    let counts = Vec::from_iter(counts.into_iter().flatten());
    assert_eq!(counts, [(world.device_id(office), 1)]);
}

/// A limit: a reader has no proofs, and could as well have been handed a new change.
#[test]
fn work_that_only_a_reader_holds_is_listed_as_refused_and_comes_back_once_that_may_write_it() {
    let (mut world, space, _) = cluster(Options::small(1));
    let [ada, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    let grant = world.grant(&[reader], Some(Role::Reader));
    world.wait_saved(grant);
    world.settle();
    let backups = world.back_up_cluster();
    let order = world.create(ada, "order");
    world.settle();
    for tablet in [ada, reader] {
        world.crash(tablet, Crash::Kill);
    }
    world.restore_closed_cluster(&backups);
    world.open_in_new_era();
    let revocation = world.grant(&[ada], None);
    world.wait_saved(revocation);
    world.start(reader);
    world.wait_until("the work is refused", secs(60), |world| world.status(reader).refused == 1);
    assert!(!world.has_two_copies(order.change));

    let grant = world.grant(&[reader], Some(Role::Writer));
    world.wait_saved(grant);
    world.retry_refused(reader);
    world.wait_until("the work is back", secs(60), |world| world.has_two_copies(order.change));
}
