//! Devices that bring back the membership which a restore has lost.

use std::{cell::Cell, rc::Rc};

use instep_model::Role;
use instep_sim::{Crash, Options, World, ms, secs};
use instep_wire::{End, ToDevice};

use crate::{cluster, fill};

#[test]
fn a_tablet_whose_appeal_is_cut_off_makes_it_again() {
    let (mut world, space, owners) = cluster(Options::small(5));
    world.settle();
    let backup = world.back_up_cluster();
    let tablet = world.join(space, &["order"]);
    fill(&mut world, tablet, "order", 5, None);
    world.settle();
    let is_denied = Rc::new(Cell::new(false));
    let noted = is_denied.clone();
    world.intercept(tablet, move |message| {
        noted.set(noted.get() || matches!(message, ToDevice::Ended { why: End::NotAMember, .. }));
    });
    world.restore_cluster(&backup);
    while !is_denied.get() {
        assert!(world.now() < secs(60));
        world.run_for(std::time::Duration::from_micros(50));
    }
    // The denial reaches the tablet, and its answer is lost with the connection.
    for node in owners {
        world.set_cut(tablet, node, true);
    }
    world.run_for(ms(100));
    world.drop_connections(tablet, None);
    world.heal();
    world.run_for(secs(30));
    assert!(world.status(tablet).in_step);
    assert_eq!(world.node(owners[0]).space(space).unwrap().objects, 5);
}

/// The foreman's edits come back if the tablet also holds the revocation that vouches for them. Otherwise it drops them.
#[test]
fn a_former_admins_lost_edits_keep_no_tablet_out_of_step() {
    for holds_revocation in [true, false] {
        let (mut world, space, owners) = cluster(Options::small(6));
        let (crew, foreman) = (world.join(space, &["order"]), world.add_device(space));
        let backed_up = world.grant(&[foreman], Some(Role::Admin));
        world.wait_saved(backed_up);
        world.settle();
        let backup = world.back_up_cluster();
        // They are too many for one offer.
        for _ in 0..400 {
            let grant = world.grant_as(foreman, &[crew], Some(Role::Writer));
            world.wait_saved(grant);
        }
        if holds_revocation {
            let revocation = world.grant(&[foreman], None);
            world.wait_saved(revocation);
        }
        world.sync(crew);
        let lost = world.status(crew).digest;

        world.restore_closed_cluster(&backup);
        world.forget_member_edits_after(backed_up);
        let repeated = world.grant(&[foreman], None);
        world.wait_saved(repeated);
        world.open_cluster();
        world.run_for(secs(30));
        let (status, shown) = (world.status(crew), world.node(owners[0]).space(space).unwrap());
        assert!(status.in_step && status.digest == shown.digest && status.digest != lost, "{status:?}");
        assert_eq!((status.unsaved, status.refused), (0, if holds_revocation { 0 } else { 400 }));
        world.sync(crew);
    }
}

/// A relay's copy may have members that the restored owners lack.
#[test]
fn relays_send_their_devices_away_as_soon_as_restored_owners_have_closed_the_space() {
    let feed = instep_node::FeedConfig { serve_bytes_per_s: 3000, ..Default::default() };
    let (mut world, space, owners) = cluster(Options { nodes: 6, feed, ..Options::large(3) });
    let [writer, ..] = [(); 13].map(|()| world.join(space, &["order"]));
    let backups = world.back_up_cluster();
    for _ in 0..200 {
        world.create(writer, "order");
        world.run_for(ms(50));
    }
    let relays = Vec::from_iter(world.nodes().iter().copied().filter(|node| !owners.contains(node)));
    let statuses = |world: &instep_sim::World| Vec::from_iter(relays.iter().map(|relay| world.node(*relay).status()));
    assert!(statuses(&world).iter().any(|status| status.subscriptions > 0));
    world.restore_closed_nodes(&owners, &backups);
    world.wait_until("the relays have heard", secs(2), |world| statuses(world).iter().all(|it| !it.closure.is_empty()));
    world.run_for(ms(500));
    assert!(statuses(&world).iter().all(|status| status.subscriptions == 0));
}

/// The cutoff covers the period that all objects go in while the cluster has no rule.
#[test]
fn a_tablet_gives_up_a_lost_cutoff_that_would_delete_what_was_saved_since_the_restore() {
    let (mut world, space, owners) = cluster(Options::small(7));
    let (sleeper, office) = (world.join(space, &["photo"]), world.join(space, &["photo"]));
    let backed_up = world.grant(&[office], Some(Role::Writer));
    world.settle();
    let backup = world.back_up_cluster();
    world.isolate(office);
    crate::retention::retain(&mut world, space, "photo", true);
    fill(&mut world, sleeper, "photo", 1, None);
    crate::retention::expire_all(&mut world, space);
    world.sync(sleeper);
    world.isolate(sleeper);

    world.restore_closed_cluster(&backup);
    world.forget_member_edits_after(backed_up);
    world.open_cluster();
    world.reconnect(office);
    world.isolate(sleeper);
    fill(&mut world, office, "photo", 5, None);
    world.reconnect(sleeper);
    world.run_for(secs(60));
    let (status, shown) = (world.status(sleeper), world.node(owners[0]).space(space).unwrap());
    assert_eq!((shown.objects, status.counts.present), (5, 5));
    assert!(status.refused > 0 && status.refused_after_restore == 0, "no restore can take a cutoff: {status:?}");
    assert!(status.in_step && status.digest == shown.digest, "{status:?}");
}

#[test]
fn a_long_membership_is_offered_only_to_a_cluster_that_lacks_it_and_outlasts_a_restart() {
    let (mut world, space, _) = cluster(Options { check_each_step: false, ..Options::large(5) });
    let [other, revoked] = [(); 2].map(|()| world.join(space, &[]));
    let churn = |world: &mut World, edits| {
        for _ in 0..edits / 100 {
            let last = (0..100).map(|_| world.grant(&[other], Some(Role::Writer))).fold(None, |_, edit| Some(edit));
            world.wait_saved(last.unwrap());
        }
        world.settle();
    };
    churn(&mut world, 1200);
    let backup = world.back_up_cluster();
    let tablet = world.join(space, &["order"]);
    fill(&mut world, tablet, "order", 5, None);
    churn(&mut world, 100);

    let members = world.replica(revoked).members(space).unwrap().clone();
    world.crash(revoked, Crash::Kill);
    world.start(revoked);
    assert_eq!(*world.replica(revoked).members(space).unwrap(), members);
    world.sync(revoked);
    let sent = world.traffic(revoked).bytes_up;
    world.grant(&[revoked], None);
    world.run_for(secs(120));
    assert_eq!(world.status(revoked).role, None);
    assert!(world.traffic(revoked).bytes_up - sent < 20_000, "{}", world.traffic(revoked).bytes_up - sent);

    world.crash(other, Crash::Kill);
    world.crash(revoked, Crash::Kill);
    world.restore_cluster(&backup);
    world.sync(tablet);
}
