//! Saved objects of a create-only type come back to a restored cluster from devices that are no writers.

use instep_disk::SimDisk;
use instep_model::{ChangeId, Role};
use instep_sim::{Crash, Options, Tablet, World, secs};

use crate::cluster;

/// Has an author put a sign-off after a backup. It is saved, and a reader holds it too. Both are then down.
fn sign_after_a_backup() -> (World, Vec<SimDisk>, [Tablet; 2], ChangeId) {
    let (mut world, space, _) = cluster(Options::small(1));
    let tablets @ [author, reader] = [(); 2].map(|()| world.add_device(space));
    for grant in [world.grant_types(author, &[], &["signoff"]), world.grant(&[reader], Some(Role::Reader))] {
        world.wait_saved(grant);
    }
    for tablet in tablets {
        world.select(tablet, &["signoff"]);
    }
    world.settle();
    let backups = world.back_up_cluster();
    let put = world.put_named(author, "signoff", "WO-1", r#"{"by":"ada"}"#).unwrap().unwrap();
    world.settle();
    world.run_for(secs(5));
    for tablet in tablets {
        world.crash(tablet, Crash::Kill);
    }
    (world, backups, tablets, put.change)
}

fn assert_brings_back(world: &mut World, tablet: Tablet, put: ChangeId) {
    world.start(tablet);
    world.wait_until("the sign-off is back", secs(30), |world| world.has_two_copies(put));
    world.sync(tablet);
    assert_eq!(world.status(tablet).refused, 0);
}

#[test]
fn a_reader_brings_back_a_signoff_whose_author_is_away() {
    let (mut world, backups, [_, reader], put) = sign_after_a_backup();
    world.restore_cluster(&backups);
    assert_brings_back(&mut world, reader, put);
}

#[test]
fn a_rival_can_take_a_saved_name_after_a_restore_unless_the_backup_has_followed() {
    for has_followed in [false, true] {
        let (mut world, space, _) = cluster(Options::small(2));
        let [author, rival] = [(); 2].map(|()| world.add_device(space));
        for tablet in [author, rival] {
            let grant = world.grant_types(tablet, &[], &["signoff"]);
            world.wait_saved(grant);
            world.select(tablet, &["signoff"]);
        }
        world.settle();
        let dest = SimDisk::new(0);
        instep_sim::back_up(&mut world, &dest, &instep_backup::BackupOptions::at(0)).unwrap();
        world.crash(rival, Crash::Kill);
        let first = world.put_named(author, "signoff", "WO-1", r#"{"by":"ada"}"#).unwrap().unwrap().change;
        world.wait_saved(first);
        world.run_for(secs(2));
        if has_followed {
            let until = world.now() + instep_sim::LOSS_WINDOW;
            let stage = &mut instep_sim::During(&mut world, |world: &mut World| world.now() < until);
            instep_sim::follow(stage, &dest, 0, &instep_sim::brisk_following(secs(3600)));
        }
        world.crash(author, Crash::Kill);
        world.rebuild(3);
        instep_sim::restore(&mut world, &[&dest]).unwrap();
        world.open_cluster();
        world.start(rival);
        let second = world.put_named(rival, "signoff", "WO-1", r#"{"by":"ben"}"#).unwrap().unwrap().change;
        world.wait_until("the rival has its verdict", secs(300), |world| world.status(rival).unsaved == 0);
        assert_eq!(world.has_two_copies(second), !has_followed);
        assert_brings_back(&mut world, author, first);
    }
}

#[test]
fn so_does_its_author_who_has_become_a_reader() {
    let (mut world, backups, [author, _], put) = sign_after_a_backup();
    world.restore_cluster(&backups);
    let demotion = world.grant(&[author], Some(Role::Reader));
    world.wait_saved(demotion);
    assert_brings_back(&mut world, author, put);
}
