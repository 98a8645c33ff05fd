//! A device's folder as the source of a restore.

use instep_backup::Restored;
use instep_disk::SimDisk;
use instep_model::{ChangeId, DeviceId, Role};
use instep_replica::{Target, Written};
use instep_sim::{Crash, Options, Tablet, World, restore_from_devices, secs};

use crate::cluster;

/// A writer of orders and a reader of them, and the nodes' folders from before any order.
fn crew(seed: u64) -> (World, [Tablet; 2], Vec<SimDisk>) {
    let (mut world, space, _) = cluster(Options::small(seed));
    let [ada, reader] = [(); 2].map(|()| world.join(space, &["order"]));
    let grant = world.grant(&[reader], Some(Role::Reader));
    world.wait_saved(grant);
    world.settle();
    let backups = world.back_up_cluster();
    (world, [ada, reader], backups)
}

fn restore_from(world: &mut World, tablet: Tablet, trusted: &[DeviceId]) -> Restored {
    let folder = world.disk(tablet).snapshot();
    let restored = restore_from_devices(world, &[&folder], trusted).unwrap();
    assert!(restored.damage.is_empty() && restored.incomplete.is_empty(), "{restored:?}");
    restored
}

/// The tablets are off, the cluster is put back, and `ada` may then write only prices.
fn lose_orders_and_shrink(world: &mut World, [ada, reader]: [Tablet; 2], backups: &[SimDisk]) {
    for tablet in [ada, reader] {
        world.crash(tablet, Crash::Kill);
    }
    world.restore_cluster(backups);
    let grant = world.grant_types(ada, &["price"], &[]);
    world.wait_saved(grant);
}

fn are_saved(world: &World, changes: &[ChangeId]) -> Vec<bool> {
    changes.iter().map(|change| world.has_two_copies(*change)).collect()
}

#[test]
fn saved_work_that_only_a_reader_holds_comes_back_from_its_folder_although_its_authors_grant_has_shrunk() {
    for has_been_refused in [false, true] {
        let (mut world, [ada, reader], backups) = crew(1);
        let order = world.try_create(ada, "order", Some(20_000)).unwrap();
        let changes = [order.change, world.edit(ada, order.object)];
        world.settle();
        lose_orders_and_shrink(&mut world, [ada, reader], &backups);
        if has_been_refused {
            world.start(reader);
            world.run_for(secs(60));
            assert_eq!(world.status(reader).refused, 2);
        }

        let author = world.id_of(ada);
        let restored = restore_from(&mut world, reader, &[]);
        assert_eq!(restored.withheld, [((ada.space, author), 2)].into());
        assert_eq!(are_saved(&world, &changes), [false; 2]);

        assert!(restore_from(&mut world, reader, &[author]).withheld.is_empty());
        assert_eq!(are_saved(&world, &changes), [true; 2], "saved work is refused");
        world.open_cluster();
        world.start(reader);
        world.sync(reader);
        world.wait_until("the reader has no refusals", secs(60), |world| world.status(reader).refused == 0);
        assert!(restore_from(&mut world, reader, &[]).withheld.is_empty(), "what the cluster has is not listed");
    }
}

#[test]
fn a_folder_gives_its_proven_work_and_never_its_unsaved_writes() {
    let (mut world, [ada, reader], backups) = crew(2);
    let saved = world.create(ada, "order");
    world.settle();
    world.isolate(ada);
    let unsaved = [world.edit(ada, saved.object), world.create(ada, "order").change];
    world.run_for(secs(5));
    lose_orders_and_shrink(&mut world, [ada, reader], &backups);
    let author = world.id_of(ada);
    for trusted in [&[][..], &[author]] {
        assert!(restore_from(&mut world, ada, trusted).withheld.is_empty());
        assert_eq!(are_saved(&world, &[saved.change, unsaved[0], unsaved[1]]), [true, false, false]);
    }
}

#[test]
fn a_folder_whose_index_has_lost_objects_is_named_as_damaged() {
    let (mut world, [ada, reader], backups) = crew(1);
    let order = world.create(ada, "order");
    world.settle();
    world.call(reader, |replica, _| {
        replica.store_mut().flush_next();
        replica.store_mut().commit_durably().unwrap();
    });
    world.run_for(secs(2));
    for tablet in [ada, reader] {
        world.crash(tablet, Crash::Kill);
    }
    world.restore_cluster(&backups);
    let folder = world.disk(reader).snapshot();
    for (path, _) in folder.files().into_iter().filter(|(path, _)| path.contains("/stubs-")) {
        folder.shared().remove(&path).unwrap();
    }
    let restored = restore_from_devices(&mut world, &[&folder], &[]).unwrap();
    assert!(!world.has_two_copies(order.change), "the damage has not hit the order");
    assert!(!restored.damage.is_empty(), "the order is left out in silence");
    restore_from(&mut world, reader, &[]);
    assert!(world.has_two_copies(order.change));
}

#[test]
fn a_folder_gives_no_grant_and_no_erasure() {
    let (mut world, [ada, reader], _) = crew(3);
    let order = world.create(ada, "order");
    world.settle();
    let backups = world.back_up_cluster();
    let deeds = [world.grant(&[reader], Some(Role::Admin)), world.erase(order.object)];
    world.settle();
    for tablet in [ada, reader] {
        world.crash(tablet, Crash::Kill);
    }
    world.restore_closed_cluster(&backups);
    let admin = world.id_of(world.operator());
    restore_from(&mut world, reader, &[admin]);
    assert_eq!(are_saved(&world, &deeds), [false; 2]);
}

#[test]
fn work_on_top_of_a_trusted_authors_comes_back_and_no_other_forbidden_change_does() {
    for seed in 0..4 {
        let (mut world, [ada, reader], _) = crew(seed);
        let [ben, thief] = [(); 2].map(|()| world.join(ada.space, &["order"]));
        world.settle();
        let backups = world.back_up_cluster();
        let order = world.create(ada, "order");
        let mut changes = vec![order.change];
        for author in [ben, ada, ben, thief, ben] {
            world.settle();
            let edit =
                world.try_patch(author, Target::Append { object: order.object, parents: None }, Some("{}".into()));
            changes.extend(edit.map(|Written { change, .. }| change));
        }
        world.settle();
        for tablet in [ben, thief] {
            world.crash(tablet, Crash::Kill);
        }
        lose_orders_and_shrink(&mut world, [ada, reader], &backups);
        let revocation = world.grant(&[thief], None);
        world.wait_saved(revocation);
        world.crash(world.nodes()[seed as usize % 3], Crash::PowerLoss);

        let trusted = world.id_of(ada);
        let restored = restore_from(&mut world, reader, &[trusted]);
        assert_eq!(restored.withheld, [((ada.space, world.id_of(thief)), 1)].into());
        assert_eq!(are_saved(&world, &changes), [true, true, true, true, false, false]);
    }
}
