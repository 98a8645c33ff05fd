//! What a node sends its devices around the moment at which a period expires.

use instep_model::Role;
use instep_replica::Target;
use instep_sim::{Crash, Options, ms, secs};
use instep_wire::ToDevice;

use crate::{
    cluster, fill, link, never_sampling,
    retention::{expire_all, retain},
    spread_cluster,
};

#[test]
fn a_skipped_type_that_takes_the_place_of_an_expired_period_comes_without_its_content() {
    let (mut world, space, _) = cluster(Options::large(1));
    let (writer, tablet) = (world.join(space, &["photo", "log"]), world.join(space, &["photo"]));
    retain(&mut world, space, "photo", true);
    fill(&mut world, writer, "photo", 3, None);
    world.sync(tablet);
    expire_all(&mut world, space);
    world.sync(tablet);

    let before = world.traffic(tablet).bytes_down;
    for _ in 0..10 {
        fill(&mut world, writer, "log", 2, Some(10_000));
        world.sync(tablet);
    }
    let sent = world.traffic(tablet).bytes_down - before;
    assert!(sent < 10_000, "twenty heads took {sent} bytes");
    world.settle();
}

#[test]
fn an_edit_that_is_logged_beside_its_cutoff_is_sent_to_no_tablet_that_returns() {
    for lead_ms in (0..120).step_by(10) {
        let (mut world, space, owners) = spread_cluster(1);
        let [writers, readers] = [(); 2].map(|()| {
            owners.map(|owner| {
                let tablet = world.join(space, &["photo"]);
                world.reach_only(tablet, owner);
                tablet
            })
        });
        retain(&mut world, space, "photo", true);
        world.sync(writers[0]);
        let photo = fill(&mut world, writers[0], "photo", 1, None)[0];
        world.run_for(secs(11));
        for reader in readers {
            world.sync(reader);
            world.crash(reader, Crash::Kill);
        }
        world.expire(space);
        world.run_for(ms(lead_ms));
        for writer in writers {
            if !world.heads(writer, photo).is_empty() {
                world.edit(writer, photo);
            }
        }
        world.run_for(secs(1));
        assert!(world.has_expired(photo));

        for reader in readers {
            world.intercept(reader, |message| match message {
                ToDevice::Feed { ty, .. } => assert!(ty.is_members(), "{ty:?} has expired"),
                ToDevice::Started { types, .. } => assert!(types.len() == 1, "{types:?} has an expired period"),
                _ => {}
            });
            world.start(reader);
            world.sync(reader);
        }
    }
}

/// Without cursors, the tablet has to pull the grant that it has missed before it can store the cutoff, which follows that.
#[test]
fn a_comparison_that_meets_a_cutoff_does_not_make_an_expired_parent_look_lost() {
    for lead_ms in (0..1500).step_by(100) {
        let (mut world, space, _) = cluster(never_sampling(Options::large(1)));
        let (writer, tablet) = (world.join(space, &["photo"]), world.join(space, &["photo", "order"]));
        retain(&mut world, space, "photo", true);
        let photo = fill(&mut world, writer, "photo", 1, None)[0];
        world.sync(tablet);
        world.isolate(tablet);
        world.edit(writer, photo);
        world.grant(&[writer], Some(Role::Admin));
        world.run_for(secs(11));
        world.call(tablet, |replica, now| replica.forget_cursors(now)).unwrap();
        world.set_link(tablet, link(10.0, 400));
        world.reconnect(tablet);
        world.run_for(ms(lead_ms));
        world.expire(space);
        let writes = [Target::Create("order".parse().unwrap()), Target::Append { object: photo, parents: None }];
        let order = world.write_batch(tablet, writes.map(|target| (target, None)).into()).unwrap()[0].change;
        world.select(tablet, &["order"]);
        world.wait_saved(order);
        world.settle();
    }
}

#[test]
fn nor_does_a_pull_that_meets_one_make_held_content_look_lost() {
    for lead_ms in (0..3000).step_by(100) {
        let (mut world, space, _) = cluster(never_sampling(Options::small(1)));
        let [writer, tablet] = [(); 2].map(|()| world.join(space, &["photo"]));
        retain(&mut world, space, "photo", true);
        let photo = fill(&mut world, writer, "photo", 1, None)[0];
        world.sync(tablet);
        // The head of the large edit arrives, and its payload does not.
        world.set_link(tablet, link(0.2, 20));
        let target = Target::Append { object: photo, parents: None };
        let edit = world.write_batch(writer, vec![(target, Some(200_000))]).unwrap()[0].change;
        world.wait_until("the head arrives", secs(10), |world| world.heads(tablet, photo).has(&edit));
        world.isolate(tablet);
        world.crash_for(tablet, Crash::Kill, secs(1));
        world.grant(&[writer], Some(Role::Admin));
        world.run_for(secs(11));
        world.call(tablet, |replica, now| replica.forget_cursors(now)).unwrap();
        world.set_link(tablet, link(10.0, 400));
        world.reconnect(tablet);
        world.run_for(ms(lead_ms));
        world.expire(space);
        world.wait_until("the photo is gone", secs(60), |world| {
            assert_eq!(world.status(tablet).unsaved, 0);
            world.heads(tablet, photo).is_empty()
        });
        world.settle();
    }
}

/// Its index is complete with the head of the membership, whose edits it has yet to pull.
#[test]
fn a_joining_tablet_rightly_lacks_an_expired_object_before_it_has_the_cutoff() {
    let (mut world, space, _) = cluster(Options::large(1));
    let writer = world.join(space, &["photo"]);
    retain(&mut world, space, "photo", true);
    let photo = fill(&mut world, writer, "photo", 1, None)[0];
    expire_all(&mut world, space);
    let tablet = world.add_device(space);
    let grant = world.grant(&[tablet], Some(Role::Reader));
    world.wait_saved(grant);
    world.intercept(tablet, |message| match message {
        ToDevice::Feed { ty, batch, .. } if ty.is_members() => batch.clear(),
        _ => {}
    });
    world.set_link(tablet, link(1.0, 2000));
    world.select(tablet, &["photo"]);
    world.wait_until("it has all heads", secs(60), |world| world.status(tablet).index_complete);
    assert!(world.replica(tablet).members(space).unwrap().retentions().is_empty() && !world.status(tablet).in_step);
    world.check_device(tablet);
    assert!(world.has_expired(photo) && world.heads(tablet, photo).is_empty());
    world.settle();
}

/// That owner hears of the cutoff's claim through the third, and never of its end.
#[test]
fn a_type_takes_writes_at_an_owner_that_is_cut_off_from_the_one_that_saved_its_cutoff() {
    let (mut world, space, [claimer, other, third]) = cluster(Options::large(1));
    let writer = world.join(space, &["order"]);
    retain(&mut world, space, "order", true);
    fill(&mut world, writer, "order", 1, None);
    world.reach_only(writer, other);
    world.separate(claimer, &[other]);
    world.separate(world.operator(), &[other, third]);
    expire_all(&mut world, space);
    let order = world.create(writer, "order");
    world.wait_until("the order is saved", secs(20), |world| world.is_saved(order.change));
    world.settle();
}
