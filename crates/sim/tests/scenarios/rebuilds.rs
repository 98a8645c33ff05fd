//! Old nodes that were only paused or cut off when their cluster was rebuilt.

use instep_backup::BackupOptions;
use instep_disk::SimDisk;
use instep_sim::{Host, Options, Tablet, World, back_up, restore, secs};

use crate::{cluster, fill};

/// A rebuilt and opened cluster, with so many of the old nodes and a tablet paused since before. Gives the old and the new nodes.
fn rebuilt(survivors: usize) -> (World, Tablet, Vec<Host>, Vec<Host>) {
    let (mut world, space, owners) = cluster(Options::small(1));
    let tablet = world.join(space, &["order"]);
    fill(&mut world, tablet, "order", 3, None);
    let dest = SimDisk::new(0);
    back_up(&mut world, &dest, &BackupOptions::at(0)).unwrap();
    let old = owners[..survivors].to_vec();
    for host in old.iter().chain([&tablet.host]) {
        world.set_paused(*host, true);
    }
    let new = world.rebuild_beside(3, &old);
    restore(&mut world, &[&dest]).unwrap();
    world.open_cluster();
    world.run_for(secs(100));
    (world, tablet, old, new)
}

#[track_caller]
fn wait_until_they_leave(world: &mut World, old: &[Host]) {
    world.wait_until("the old nodes have left", secs(15), |world| {
        old.iter().map(|node| world.node(*node).status()).all(|status| status.removed && !status.ready)
    });
}

#[test]
fn old_nodes_leave_when_they_find_a_new_one_at_a_peers_address() {
    let (mut world, tablet, old, new) = rebuilt(2);
    for node in &old {
        // A cut does not hold for an address that has been taken over.
        world.separate(*node, &new);
        world.set_paused(*node, false);
    }
    wait_until_they_leave(&mut world, &old);
    world.set_paused(tablet, false);
    let written = world.try_create(tablet, "order", None).unwrap();
    world.sync(tablet);
    assert!(world.has_two_copies(written.change));
}

#[test]
fn what_an_old_site_saves_while_it_is_cut_off_reaches_the_new_one_by_itself() {
    let (mut world, tablet, old, new) = rebuilt(3);
    for node in &old {
        world.separate(*node, &new);
        world.set_paused(*node, false);
    }
    world.set_paused(tablet, false);
    let photo = world.try_create(tablet, "order", Some(100_000)).unwrap();
    let caption = world.edit(tablet, photo.object);
    world.sync(tablet);
    assert!(world.is_saved(caption) && !world.has_two_copies(caption));

    world.heal();
    wait_until_they_leave(&mut world, &old);
    // The tablet knows no address of the new site.
    world.wait_until("the tablet has brought its writes", secs(60), |world| {
        world.has_two_copies(photo.change) && world.has_two_copies(caption)
    });
    world.settle();
}
