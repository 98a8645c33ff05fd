//! Who may read and write, and what a lying node can and cannot do.

use instep_model::Role;
use instep_replica::{Link, SaveState};
use instep_sim::{Options, Tablet, ms, secs};
use instep_wire::ToDevice;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{cluster, fill};

#[test]
fn a_revoked_devices_photos_are_refused_without_the_pauses_between_uploads() {
    let (mut world, space, _) = cluster(Options::large(1));
    let tablet = world.join(space, &["photo"]);
    world.sync(tablet);
    world.set_link(tablet, crate::link(20.0, 200));
    world.isolate(tablet);
    for _ in 0..200 {
        _ = world.try_create(tablet, "photo", Some(20_000)).unwrap();
    }
    let revocation = world.grant(&[tablet], None::<Role>);
    world.wait_saved(revocation);
    world.crash(tablet, instep_sim::Crash::Kill);
    world.heal();
    world.start(tablet);
    world.wait_until("all are refused", secs(20), |world| world.status(tablet).refused == 200);
}

#[test]
fn a_device_reads_and_writes_only_what_it_was_granted() {
    let (mut world, space, _) = cluster(Options::small(1));
    let other_space = world.create_space();
    let member = world.join(space, &["order"]);
    fill(&mut world, member, "order", 3, None);
    let stranger = Tablet { space, ..world.join(other_space, &["order"]) };
    let reader = world.add_device(space);
    let grant = world.grant(&[reader], Some(Role::Reader));
    world.wait_saved(grant);

    // Neither knows the membership yet, so each takes the write and leaves the decision to the cluster.
    let writes = [stranger, reader].map(|tablet| {
        world.select(tablet, &["order"]);
        (tablet, world.create(tablet, "order").change)
    });
    world.run_for(secs(1));
    world.settle();
    for (tablet, change) in writes {
        assert!(matches!(world.replica(tablet).save_state(space, change), Ok(SaveState::Refused(_))));
    }
    assert!(matches!(world.status(stranger).link, Link::Denied(_)) && world.list(stranger).unwrap().is_empty());
    assert_eq!(world.status(reader).counts.present, 3);
}

#[test]
fn a_revocation_ends_a_live_session_and_a_new_grant_resumes_it() {
    let (mut world, space, _) = cluster(Options::small(2));
    let (writer, tablet) = (world.join(space, &["order"]), world.join(space, &["order"]));
    world.sync(tablet);
    let revocation = world.grant(&[tablet], None);
    world.wait_saved(revocation);
    fill(&mut world, writer, "order", 3, None);
    world.wait_until("the session ends", secs(2), |world| matches!(world.status(tablet).link, Link::Denied(_)));
    assert!(world.list(tablet).unwrap().is_empty());
    world.grant(&[tablet], Some(Role::Reader));
    world.settle();
    assert_eq!(world.status(tablet).counts.present, 3);
}

/// Heads are not signed, so a liar can give wrong ones, or leave a tree out. It cannot forge content or a type.
#[test]
fn a_lying_node_cannot_make_a_device_hold_forged_content_or_skip_a_selected_tree() {
    for seed in 0..30 {
        let (mut world, space, _) = cluster(Options::large(seed));
        let writer = world.join(space, &["order", "photo"]);
        let orders = fill(&mut world, writer, "order", 5, None);
        fill(&mut world, writer, "order", 1, Some(20_000));
        fill(&mut world, writer, "photo", 5, None);
        let victim = world.join(space, &["order"]);
        let mut random = SmallRng::seed_from_u64(seed);
        world.intercept(victim, move |message| match message {
            ToDevice::Feed { ty, .. } if !ty.is_members() && random.random_ratio(1, 8) => {
                *ty = "photo".parse().unwrap()
            }
            ToDevice::Feed { batch: bytes, .. }
            | ToDevice::Page { batch: bytes, .. }
            | ToDevice::Pulled { batch: bytes, .. }
            | ToDevice::Compared { answer: bytes, .. }
            | ToDevice::Payload(instep_wire::PayloadMessage::Part { bytes, .. })
                if !bytes.is_empty() && random.random_ratio(1, 4) =>
            {
                let mut forged = bytes.to_vec();
                forged[random.random_range(0..bytes.len())] ^= 1 << random.random_range(0..8);
                *bytes = forged.into();
            }
            _ => {}
        });
        for order in orders.iter().cycle().take(40) {
            world.edit(writer, *order);
            world.run_for(ms(200));
            world.check_content(victim);
        }
        world.settle();
        assert_eq!(world.verify_disk(victim), [""; 0]);
    }
}

#[test]
fn an_offer_that_a_paused_node_reads_after_its_refusal_and_a_new_grant_is_not_saved() {
    for (paused, bytes) in (0..3).flat_map(|node| [None, Some(16_000)].map(|bytes| (node, bytes))) {
        let (mut world, space, owners) = cluster(Options::large(5));
        let tablet = world.join(space, &["order"]);
        world.reach_only(tablet, owners[paused]);
        let first = world.create(tablet, "order").change;
        world.wait_saved(first);
        world.sync(tablet);
        world.set_paused(owners[paused], true);
        let demotion = world.grant(&[tablet], Some(Role::Reader));
        world.wait_saved(demotion);
        let late = world.try_create(tablet, "order", bytes).unwrap().change;
        world.run_for(instep_sim::ms(100));
        world.heal();
        world.wait_until("it is refused", secs(30), |world| world.status(tablet).refused == 1);
        world.call(tablet, |replica, _| replica.discard_refused(space, late)).unwrap();
        let grant = world.grant(&[tablet], Some(Role::Writer));
        world.wait_saved(grant);
        world.set_paused(owners[paused], false);
        world.run_for(secs(5));
        let next = world.create(tablet, "order").change;
        world.wait_saved(next);
        world.settle();
        assert!(!world.is_saved(late));
    }
}

#[test]
fn a_sync_that_is_called_after_the_grant_is_not_ended_by_an_older_refusal() {
    let (mut world, space, _) = cluster(Options::large(6));
    let tablet = world.add_device(space);
    world.set_link(tablet, instep_sim::Link { delay: secs(1), ..instep_sim::Link::LAN });
    world.select(tablet, &["order"]);
    world.wait_until("it is refused", secs(30), |world| matches!(world.status(tablet).link, Link::Denied(_)));
    // This has it ask again, and the grant is saved while the answer is on its way.
    world.start_sync(tablet).unwrap();
    world.run_for(instep_sim::ms(1200));
    let grant = world.grant(&[tablet], Some(Role::Reader));
    assert!(world.wait_saved(grant) < instep_sim::ms(700));
    world.sync(tablet);
    assert!(world.status(tablet).in_step);
}

/// It has no room for the subscription that would let it believe the refusals.
#[test]
fn a_revoked_device_with_a_full_disk_waits_quietly() {
    let (mut world, space, _) = cluster(Options::small(1));
    let writer = world.join(space, &["order"]);
    world.sync(writer);
    world.isolate(writer);
    let revocation = world.grant(&[writer], None);
    world.wait_saved(revocation);
    world.set_free_bytes(writer, Some(1_500_000));
    for _ in 0..100 {
        drop(world.try_create(writer, "order", Some(8000)));
    }
    world.run_for(secs(5));
    world.heal();
    assert_eq!(world.check_waiting(), 1);
    world.settle();
    let status = world.status(writer);
    assert!(status.unsaved == 0 && status.refused > 50, "{status:?}");
}

#[test]
fn the_uploads_that_a_device_has_offered_end_when_it_loses_its_role() {
    for role in [None, Some(Role::Reader)] {
        let (mut world, space, _) = cluster(Options::large(1));
        let tablet = world.join(space, &["photo"]);
        world.sync(tablet);
        world.set_link(tablet, crate::link(8.0, 20));
        let photos = [(); 15].map(|()| world.try_create(tablet, "photo", Some(2_000_000)).unwrap().change);
        world.wait_until("the upload begins", secs(10), |world| world.traffic(tablet).bytes_up > 500_000);
        let revocation = world.grant(&[tablet], role);
        world.wait_saved(revocation);
        let before = world.traffic(tablet).bytes_up;
        world.wait_until("the photos are decided", secs(90), |world| world.status(tablet).unsaved == 0);
        world.run_for(secs(5));
        let sent = world.traffic(tablet).bytes_up - before;
        assert!(sent < 2_000_000, "it has sent {sent} bytes since");
        assert!(photos.iter().all(|photo| world.is_refused_for_certain(*photo)));
        world.settle();
    }
}
