//! Links of 20 to 250 kbit/s with round trips of seconds, on which one wrong step costs a minute.

use std::{cell::RefCell, rc::Rc};

use instep_model::Role;
use instep_sim::{Options, Tablet, World, secs};
use instep_wire::{End, ToDevice};

use crate::{cluster, fill, link};

/// A few heads say nothing of a link's rate, and their content can still be a page that takes minutes to cross it.
#[test]
fn heads_do_not_wait_behind_content_that_was_asked_for_before_the_link_was_measured() {
    heads_come_beside_content(&[]);
}

#[test]
fn heads_do_not_wait_behind_the_content_of_a_join() {
    heads_come_beside_content(&["order"]);
}

/// A device joins with these types, and then wants the orders.
fn heads_come_beside_content(types_at_first: &[&str]) {
    let (mut world, space, _) = cluster(Options::large(1));
    let writer = world.join(space, &["order", "log"]);
    fill(&mut world, writer, "order", 30, Some(8000));
    let reader = world.add_device(space);
    world.set_link(reader, link(0.02, 4800));
    let grant = world.grant(&[reader], Some(Role::Reader));
    world.wait_saved(grant);
    world.select(reader, types_at_first);
    world
        .wait_until("the heads are here", secs(60), |world| world.status(reader).digest == world.status(writer).digest);
    world.select(reader, &["order"]);
    assert!(world.status(reader).counts.pending > 15);
    for heads in 1..=4 {
        world.run_for(secs(5));
        fill(&mut world, writer, "log", 1, None);
        world.wait_until("a new head is here", secs(20), |world| world.status(reader).counts.skipped == heads);
    }
    world.settle();
}

/// Overdue heads go ahead of all else. But while a `sync` waits, its round goes on with content for another half minute.
#[test]
fn the_content_of_a_waiting_sync_does_not_keep_another_space_from_its_heads() {
    let (mut world, busy, [owner, ..]) = cluster(Options::large(1));
    let other = world.create_space();
    let [writer, reader] = [(); 2].map(|()| world.join(busy, &["order"]));
    world.set_link(reader, link(0.02, 600));
    let (other_writer, late) = (world.join(other, &["order"]), Tablet { space: other, ..reader });
    for it in [writer, other_writer] {
        drop(fill(&mut world, it, "order", 5, None));
    }
    let grant = world.grant(&[late], Some(Role::Reader));
    world.wait_saved(grant);
    world.settle();
    world.isolate(reader);
    world.drop_connections(reader, None);
    fill(&mut world, writer, "order", 60, Some(4000));
    world.reach_only(reader, owner);
    world.start_sync(reader).unwrap();
    for _ in 0..35 {
        world.create(writer, "order");
        world.run_for(secs(1));
    }
    world.run_for(secs(2));
    world.select(late, &[]);
    world.wait_until("the other space has its heads", secs(20), |world| world.status(late).counts.skipped == 5);
    assert!(world.status(reader).counts.present < 60);
    world.settle();
}

/// When the rate falls, the device empties the link to measure its round trip. The trap: each time that the link is empty,
/// the upload takes its turn first, and so it goes on at one piece in a round trip.
#[test]
fn an_upload_has_its_pace_again_after_a_dip_in_the_links_rate() {
    let time_to_save = |megabits_in_dip| {
        let (mut world, space, _) = cluster(Options::large(1));
        let writer = world.join(space, &["photo"]);
        world.set_link(writer, link(0.25, 5000));
        world.drop_connections(writer, None);
        world.sync(writer);
        let photo = world.try_create(writer, "photo", Some(1_500_000)).unwrap();
        world.run_for(secs(20));
        world.set_link(writer, link(megabits_in_dip, 5000));
        world.run_for(secs(16));
        world.set_link(writer, link(0.25, 5000));
        world.wait_until("the photo is saved", secs(3000), |world| world.is_saved(photo.change))
    };
    let (usual, after_dip) = (time_to_save(0.25), time_to_save(0.02));
    assert!(after_dip < usual + secs(60), "{after_dip:?}, not {usual:?}");
}

/// A node cuts an answer by its size on the disk, so these edits come one or two to an answer, although each is short on the link.
#[test]
fn a_history_that_the_node_cuts_short_is_pulled_in_many_parts_at_a_time() {
    let (mut world, space, _) = cluster(Options { overlay_bytes: Some(512), ..Options::large(1) });
    let (writer, reader) = (world.join(space, &["order"]), world.join(space, &[]));
    let object = world.create(writer, "order").object;
    for edit in 0..60 {
        world.patch(writer, object, None, format!(r#"{{"text":"{edit}{}"}}"#, " ".repeat(12_000)));
    }
    world.set_link(reader, link(0.02, 4800));
    world.drop_connections(reader, None);
    world.settle();
    world.select(reader, &["order"]);
    let took = world.wait_until("the order is here", secs(600), |world| world.status(reader).counts.present == 1);
    assert!(took < secs(150), "{took:?} is over half a round trip for each edit");
}

/// The `reader` finds these edits by a comparison, and pulls them.
fn edit_members_behind_the_feed(world: &mut World, reader: Tablet, edits: u64) {
    world.intercept(reader, |message| match message {
        ToDevice::Feed { ty, batch, .. } if ty.is_members() => batch.clear(),
        _ => {}
    });
    for days in 1..=edits {
        world.retain(reader.space, "log", Some(secs(86_400 * days)), true);
    }
}

/// Under retention the digest depends on the membership, which has the cutoffs.
#[test]
fn a_long_membership_does_not_wait_behind_a_large_payload() {
    membership_comes_beside_a_large_payload(100);
}

#[test]
fn nor_do_the_parts_of_one_that_takes_several_answers() {
    membership_comes_beside_a_large_payload(400);
}

fn membership_comes_beside_a_large_payload(edits: u64) {
    let feed = instep_node::FeedConfig { page_bytes: 500, ..Default::default() };
    let (mut world, space, _) = cluster(Options { feed, overlay_bytes: Some(512), ..Options::large(1) });
    let [writer, reader] = [(); 2].map(|()| world.join(space, &["photo"]));
    world.set_link(reader, link(0.02, 1000));
    world.drop_connections(reader, None);
    world.settle();
    world.try_create(writer, "photo", Some(2_000_000)).unwrap();
    world.run_for(secs(30));
    edit_members_behind_the_feed(&mut world, reader, edits);
    world.retain(space, "order", Some(secs(86_400)), true);
    world.wait_until("it has both rules", secs(200), |world| {
        world.replica(reader).members(space).unwrap().retentions().len() == 2
    });
    assert_eq!(world.status(reader).counts.pending, 1, "the photo is still on its way");
}

/// A history this short has no index, so it is pulled by its heads, one answer to a round trip.
#[test]
fn digests_agree_within_the_minute_although_a_cutoff_lies_behind_a_hundred_edits_of_the_membership() {
    let usual = instep_node::FeedConfig::default();
    for page_bytes in [usual.page_bytes, 1] {
        let feed = instep_node::FeedConfig { page_bytes, ..usual.clone() };
        let (mut world, space, [owner, ..]) = cluster(Options { feed, ..Options::large(1) });
        let [writer, reader] = [(); 2].map(|()| world.join(space, &["order"]));
        let rule = world.retain(space, "order", Some(secs(10)), true);
        world.wait_saved(rule);
        world.sync(writer);
        let order = fill(&mut world, writer, "order", 1, None)[0];
        world.set_link(reader, link(0.02, 4800));
        world.drop_connections(reader, None);
        world.settle();
        world.run_for(secs(60));
        edit_members_behind_the_feed(&mut world, reader, 100);
        world.expire(space);
        world.wait_until("the order has expired", secs(5), |world| world.has_expired(order));
        world.run_for(secs(1));
        world.wait_until("the digests agree", secs(60), |world| {
            world.node(owner).space(space).is_some_and(|it| it.digest == world.status(reader).digest)
        });
    }
}

/// One answer has all of it, and takes longer than any connection lasts.
#[test]
fn a_membership_is_pulled_over_a_link_that_is_cut_every_few_seconds() {
    let (mut world, space, _) = cluster(Options::large(1));
    let reader = world.join(space, &["order"]);
    world.set_link(reader, link(0.02, 600));
    world.drop_connections(reader, None);
    world.settle();
    edit_members_behind_the_feed(&mut world, reader, 120);
    world.retain(space, "order", Some(secs(86_400)), true);
    let cuts = (0..30).position(|_| {
        world.drop_connections(reader, None);
        world.run_for(secs(4));
        world.replica(reader).members(space).unwrap().retentions().len() == 2
    });
    assert!(cuts.is_some_and(|cuts| cuts > 1), "{cuts:?}");
}

/// The heads take just under 30 s. Before them come the dial, the subscription, and the 20 s for which content goes first.
#[test]
fn digests_agree_within_the_minute_beside_content_on_a_link_with_round_trips_of_seconds() {
    let (mut world, space, _) = cluster(Options::large(1));
    let (writer, reader) = (world.join(space, &["order", "log"]), world.join(space, &["order"]));
    world.set_link(reader, link(0.02, 4800));
    world.drop_connections(reader, None);
    world.settle();
    world.isolate(reader);
    world.drop_connections(reader, None);
    fill(&mut world, writer, "order", 30, Some(8000));
    fill(&mut world, writer, "log", 1480, None);
    world.run_for(secs(60));
    world.heal();
    let agree = |world: &mut World| world.status(reader).digest == world.status(writer).digest;
    let took = world.wait_until("the digests agree", secs(120), agree);
    assert!(took <= secs(60), "the digests agree late: {took:?}");
}

#[test]
fn digests_agree_within_the_minute_on_such_a_link_although_a_sync_waits_for_much_content() {
    let (mut world, space, _) = cluster(Options::large(1));
    let (writer, reader) = (world.join(space, &["order", "log"]), world.join(space, &["order"]));
    world.set_link(reader, link(0.02, 4800));
    world.drop_connections(reader, None);
    world.settle();
    world.isolate(reader);
    world.drop_connections(reader, None);
    fill(&mut world, writer, "order", 30, Some(8000));
    fill(&mut world, writer, "log", 1480, None);
    world.heal();
    _ = world.start_sync(reader).unwrap();
    for _ in 0..3 {
        world.run_for(secs(10));
        fill(&mut world, writer, "log", 1, None);
    }
    let agree = |world: &mut World| world.status(reader).digest == world.status(writer).digest;
    let took = world.wait_until("the digests agree", secs(120), agree);
    // A device with writes of its own takes one more round trip, to ask where they lie under the new heads.
    assert!(took + secs(5) <= secs(60), "the digests agree late: {took:?}");
}

/// The way to a relay takes so long that the relay may have stopped by then, and be back by the time that the device is.
#[test]
fn a_device_is_not_sent_to_and_fro_between_its_owner_and_a_relay() {
    let feed = instep_node::FeedConfig { serve_bytes_per_s: 200, ..Default::default() };
    let (mut world, space, owners) = cluster(Options { nodes: 4, feed, ..Options::large(1) });
    let relay = *world.nodes().iter().find(|node| !owners.contains(node)).unwrap();
    let [writer, other, reader] = [(); 3].map(|()| world.join(space, &["order"]));
    // These two stay, so the owner always has a device too many.
    for tablet in [writer, other] {
        world.reach_only(tablet, owners[0]);
    }
    world.set_link(reader, link(0.02, 4800));
    world.drop_connections(reader, None);
    let redirects = Rc::new(RefCell::new(Vec::new()));
    let heard = redirects.clone();
    world.intercept(reader, move |message| {
        if let ToDevice::Ended { why: End::Redirect(nodes), .. } = message {
            heard.borrow_mut().push(nodes.clone());
        }
    });
    world.separate(reader, &owners[1..]);
    let mut trips = 0;
    for _ in 0..1500 {
        world.create(writer, "order");
        world.run_for(secs(1) / 5);
        for nodes in redirects.take() {
            let is_to_relay = world.nodes()[usize::from(nodes[0])] == relay;
            trips += u32::from(is_to_relay);
            for owner in owners {
                world.set_cut(owner, relay, is_to_relay);
                world.set_cut(relay, owner, is_to_relay);
            }
        }
    }
    assert_eq!(trips, 1);
    world.settle();
}

/// This has no scenario yet: `journal/bugs/device-spins-and-offers-nothing-after-a-recall.md`.
#[test]
fn a_device_goes_on_after_a_recall_names_a_distant_descendant_of_an_unconfirmed_batch() {
    instep_sim::run_seed(93_048, false);
}
