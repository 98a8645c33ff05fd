//! A device on a relay gets all that it would get from an owner.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use instep_model::Role;
use instep_node::FeedConfig;
use instep_sim::{Crash, Tablet, World, ms, secs};
use instep_wire::ToDevice;

use super::HotSpace;

#[test]
fn a_device_on_a_relay_writes_syncs_and_widens_and_is_cut_off_when_revoked() {
    let mut hot = HotSpace::new();
    let [(busy, _), (revoked, _), ..] = hot.relayed()[..] else { unreachable!() };
    let made = hot.world.create(busy, "order");
    hot.world.wait_saved(made.change);
    hot.world.select(busy, &["order", "photo"]);
    hot.world.sync(busy);
    assert_eq!(hot.world.status(busy).counts.present, 42);
    assert!(hot.relayed().iter().any(|(reader, _)| *reader == busy));

    let revocation = hot.world.grant(&[revoked], None::<Role>);
    hot.world.wait_saved(revocation);
    let secret = hot.world.create(hot.writer, "order");
    hot.write_for(3);
    assert!(hot.world.list(revoked).unwrap().iter().all(|entry| entry.id != secret.object));
    hot.world.settle();
}

#[test]
fn a_revoked_device_that_is_sent_to_a_relay_is_told_so_and_has_its_writes_refused() {
    let mut hot = HotSpace::new();
    for (revoked, _) in hot.relayed().into_iter().take(3) {
        hot.world.isolate(revoked);
        hot.world.drop_connections(revoked, None);
        let revocation = hot.world.grant(&[revoked], None::<Role>);
        hot.world.wait_saved(revocation);
        hot.world.create(revoked, "order");
        hot.world.reconnect(revoked);
        hot.write_for(10);
        let status = hot.world.status(revoked);
        assert!(matches!(status.link, instep_replica::Link::Denied(_)) && status.refused == 1, "{status:?}");
    }
}

#[test]
fn a_revoked_device_that_reaches_only_its_relay_is_told_so_and_goes_on_after_a_grant() {
    // Among so many, a device that looked for its relay by chance would take minutes.
    let mut hot = HotSpace::quiet(24, 12, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
    hot.write_for(15);
    let is_denied = |world: &World, it| matches!(world.status(it).link, instep_replica::Link::Denied(_));
    let relayed = Vec::from_iter(hot.relayed().into_iter().take(3));
    let revoked = Vec::from_iter(relayed.iter().map(|(reader, _)| *reader));
    for (reader, relay) in &relayed {
        hot.world.reach_only(*reader, hot.world.nodes()[*relay]);
    }
    let revocation = hot.world.grant(&revoked, None::<Role>);
    hot.world.wait_saved(revocation);
    hot.write_for(10);
    assert!(revoked.len() == 3 && revoked.iter().all(|reader| is_denied(&hot.world, *reader)));
    hot.world.grant(&revoked, Some(Role::Reader));
    hot.write_for(50);
    assert!(revoked.iter().all(|reader| hot.node_of(*reader).is_some()));
}

#[test]
fn a_device_that_must_compare_is_not_passed_to_and_fro() {
    let mut hot = HotSpace::new();
    for (reader, _) in hot.relayed() {
        let (before, mut is_spoilt, ends) = (hot.comparisons(), false, Rc::new(Cell::new(0)));
        let counted = ends.clone();
        hot.world.intercept(reader, move |message| match message {
            ToDevice::Feed { state: Some(state), .. } if !is_spoilt => {
                state.digest.0[0] = !state.digest.0[0];
                is_spoilt = true;
            }
            ToDevice::Ended { .. } => counted.set(counted.get() + 1),
            _ => {}
        });
        hot.write_for(3);
        hot.world.sync(reader);
        assert!(hot.comparisons() > before && ends.get() == 1, "it was sent on {} times", ends.get());
    }
    hot.world.settle();
}

#[test]
fn a_device_on_a_relay_brings_back_a_payload_that_all_owners_have_lost() {
    let mut hot = HotSpace::new();
    let (holder, _) = hot.relayed()[0];
    let camera = hot.world.join(hot.space, &["scan"]);
    let scan = hot.world.try_create(camera, "scan", Some(100_000)).unwrap().change;
    hot.world.select(holder, &["order", "scan"]);
    hot.write_for(5);
    assert!(hot.world.is_saved(scan) && hot.world.status(holder).counts.present == hot.orders + 1);
    hot.world.wipe(camera);
    let owners = hot.world.map().owners(&hot.space).map(|owner| hot.world.nodes()[usize::from(owner)]);
    for owner in owners {
        hot.world.crash(owner, Crash::Kill);
        let disk = hot.world.disk(owner);
        let payloads = disk.files().into_iter().filter(|(path, _)| path.starts_with("payloads/"));
        for (path, _) in payloads {
            instep_disk::Disk::remove(disk, &path).unwrap();
        }
    }
    for owner in owners {
        hot.world.start(owner);
    }
    hot.world.keep_opening();
    hot.write_for(60);
    let is_back = owners.iter().all(|owner| hot.world.is_durable_on(scan, *owner));
    assert!(is_back || hot.relayed().iter().any(|(reader, _)| *reader == holder));
    assert!(is_back, "the device on a relay is not asked");
}

#[test]
fn a_device_on_a_relay_gets_a_photo_that_the_relays_owner_has_no_room_for() {
    for full in 0..3 {
        let mut hot = HotSpace::quiet(4, 24, FeedConfig { serve_bytes_per_s: 3000, ..FeedConfig::default() });
        for reader in &hot.readers {
            hot.world.select(*reader, &["order", "photo"]);
        }
        hot.write_for(10);
        assert!(hot.relayed().len() >= 4, "{:?}", hot.spread());
        let owner = hot.world.nodes()[usize::from(hot.world.map().owners(&hot.space)[full])];
        hot.world.leave_no_room_for_payloads(owner);
        hot.world.try_create(hot.writer, "photo", Some(5 << 20)).unwrap();
        hot.write_for(20);
        let lacking = hot.readers.iter().filter(|reader| hot.world.status(**reader).counts.present < 42).count();
        assert_eq!(lacking, 0);
    }
}

#[test]
fn a_device_on_a_relay_asks_an_owner_whether_new_heads_cover_its_edit() {
    let mut hot = HotSpace::new();
    let ((reader, _), object) = (hot.relayed()[0], hot.objects[0]);
    let (writer, answers) = (hot.writer, Rc::new(RefCell::new(Vec::new())));
    let noted = answers.clone();
    hot.world.sync(reader);
    hot.world.intercept(reader, move |message| match message {
        ToDevice::Verdicts { verdicts, .. } => verdicts.clear(),
        ToDevice::Located { places, .. } => noted.borrow_mut().push(places.is_ok()),
        _ => {}
    });
    let own = hot.world.edit(reader, object);
    hot.world.select(reader, &[]);
    hot.world.wait_until("the edit is saved", secs(1), |world| world.heads(writer, object).has(&own));
    let child = hot.world.edit(writer, object);
    hot.world.wait_until("the child has come", secs(5), |world| world.heads(reader, object).has(&child));
    assert_eq!(hot.world.heads(reader, object).len(), 1, "an edit is a head beside its own child");
    assert_eq!(answers.take(), [false, true]);
}

/// Only that owner keeps the device. Any other would send it to the relay again.
#[test]
fn a_device_goes_to_its_relays_owner_if_a_comparison_has_ended_its_stream_before_it_asks() {
    let mut hot = HotSpace::new();
    let ((reader, _), writer) = (hot.relayed()[0], hot.writer);
    let world = &mut hot.world;
    for tablet in [reader, writer] {
        world.select(tablet, &["order", "zone"]);
    }
    let object = world.create(writer, "zone").object;
    for tablet in [writer, reader] {
        _ = world.sync(tablet);
    }
    // The frames of one round arrive well apart, and within a round trip.
    world.set_link(reader, crate::link(0.1, 400));
    let ends = Rc::new(RefCell::new(Vec::new()));
    let noted = ends.clone();
    world.intercept(reader, move |message| match message {
        ToDevice::Verdicts { verdicts, .. } => verdicts.clear(),
        ToDevice::Feed { ty, state: Some(state), .. } if ty.as_str() == "order" && noted.borrow().is_empty() => {
            state.digest = instep_model::SetHash::default().digest();
        }
        ToDevice::Ended { why, .. } | ToDevice::Located { places: Err(why), .. } => {
            noted.borrow_mut().push(why.clone())
        }
        _ => {}
    });
    let own = world.edit(reader, object);
    world.select(reader, &[]);
    world.wait_until("the edit is saved", secs(1), |world| world.heads(writer, object).has(&own));
    world.edit(writer, object);
    for _ in 0..50 {
        _ = world.create(writer, "zone");
    }
    world.create(writer, "order");
    world.wait_until("it has compared and asked", secs(5), |_| ends.borrow().len() >= 2);
    let ends = ends.take();
    assert!(matches!(ends[0], instep_wire::End::Redirect(_)) && ends[1] == ends[0], "{ends:?}");
}

impl HotSpace {
    /// Gives the space a type that takes eight pages, and gives its objects.
    fn add_parts(&mut self) -> Vec<instep_model::TreeId> {
        self.world.select(self.writer, &["order", "photo", "part"]);
        let parts = crate::fill(&mut self.world, self.writer, "part", 2100, Some(20));
        self.write_for(3);
        parts
    }

    fn widen_by_parts(&mut self, readers: &[Tablet]) {
        for reader in readers {
            self.world.select(*reader, &["order", "part"]);
        }
        for reader in readers {
            self.world.sync(*reader);
            self.world.check_content(*reader);
        }
    }

    fn sum_of_runs(&self, count: impl Fn(instep_node::StoredRuns) -> u64) -> u64 {
        self.world.nodes().iter().map(|node| count(self.world.node(*node).feed_stats().totals.stored)).sum()
    }

    /// Those of the relay that has most.
    fn readers_of_one_relay(&self) -> Vec<Tablet> {
        let (spread, relayed) = (self.spread(), self.relayed());
        let fullest = relayed.iter().map(|(_, node)| *node).max_by_key(|node| spread[node]).unwrap();
        relayed.into_iter().filter(|(_, node)| *node == fullest).map(|(reader, _)| reader).collect()
    }
}

#[test]
fn a_relay_fetches_the_pages_of_a_quiet_type_once_for_all_who_widen_together_or_later() {
    let mut hot = HotSpace::new();
    hot.add_parts();
    hot.write_for(35);
    let readers = hot.readers_of_one_relay();
    assert!(readers.len() >= 3);
    let fetched = hot.sum_of_runs(|runs| runs.fetched);
    hot.widen_by_parts(&readers[1..]);
    hot.write_for(40);
    hot.widen_by_parts(&readers[..1]);
    assert_eq!((hot.sum_of_runs(|runs| runs.pages_made), hot.sum_of_runs(|runs| runs.fetched) - fetched), (8, 8));
}

#[test]
fn a_relay_does_not_keep_pages_for_good_that_were_stale_when_it_got_them() {
    let mut hot = HotSpace::new();
    let parts = hot.add_parts();
    for owner in hot.world.owners(hot.space) {
        let tablet = hot.world.join(hot.space, &[]);
        hot.world.reach_only(tablet, owner);
        hot.world.sync(tablet);
        hot.widen_by_parts(&[tablet]);
        hot.world.crash(tablet, instep_sim::Crash::Kill);
    }
    for part in &parts[..400] {
        hot.world.edit(hot.writer, *part);
    }
    hot.write_for(5);
    let reader = hot.readers_of_one_relay()[0];
    let pulls = [(); 5].map(|()| {
        hot.world.select(reader, &["order"]);
        hot.write_for(2);
        let before = hot.world.traffic(reader).pulls;
        hot.widen_by_parts(&[reader]);
        hot.world.traffic(reader).pulls - before
    });
    // The pages count too. A relay that then turns to another owner gets that one's stale pages.
    assert!(pulls[0] > 8 && pulls.contains(&8), "{pulls:?}");
}

#[test]
fn a_widening_pulls_what_has_changed_since_its_pages_and_a_damaged_cache_costs_it_only_time() {
    let mut hot = HotSpace::new();
    let parts = hot.add_parts();
    for (reader, edited) in hot.readers_of_one_relay().into_iter().zip(parts.chunks(50)) {
        for part in edited {
            hot.world.edit(hot.writer, *part);
        }
        hot.write_for(20);
        for node in hot.world.nodes().to_vec() {
            hot.world.spoil_cache(node);
        }
        hot.widen_by_parts(&[reader]);
    }
    assert!(hot.readers.iter().any(|reader| hot.world.traffic(*reader).pulls > 0));
    hot.world.settle();
}

#[test]
fn a_relay_hears_of_a_revocation_before_an_answer_that_was_read_across_it() {
    // In at least one of these, the owner's next flush is not about to take the revocation along anyway.
    for lead_ms in [0, 20, 40] {
        read_across_a_revocation(lead_ms);
    }
}

fn read_across_a_revocation(lead_ms: usize) {
    let mut hot = HotSpace::new();
    let ((revoked, _), photo, owners) = (hot.relayed()[0], hot.objects[1], hot.world.owners(hot.space));
    for owner in owners {
        hot.world.hold_jobs(owner, Some(crate::reading::READ));
    }
    hot.world.call(revoked, |replica, now| replica.pin(revoked.space, photo, true, now)).unwrap();
    hot.world.run_for(ms(200));
    let owner = owners.into_iter().find(|owner| hot.world.held_jobs(*owner) > 0).expect("a job is to read it");
    hot.world
        .intercept(revoked, |message| assert!(!matches!(message, ToDevice::Pulled { .. } | ToDevice::LookedUp { .. })));
    // Edits keep the owners flushing as often as they will, so the revocation waits for the next flush.
    let members =
        |world: &World| world.node(owner).store().summary(revoked.space, &instep_model::TypeName::members()).changed;
    let before = members(&hot.world);
    for at_ms in 0..2000 {
        if at_ms == lead_ms {
            hot.world.grant(&[revoked], None::<Role>);
        }
        if at_ms % 20 == 0 {
            hot.world.edit(hot.writer, hot.objects[0]);
        }
        hot.world.run_for(ms(1));
        if members(&hot.world) != before {
            break;
        }
    }
    assert_ne!(members(&hot.world), before);
    hot.world.run_held_jobs(owner);
    hot.write_for(1);
}

#[test]
fn a_relays_beats_show_a_frame_that_was_lost() {
    let mut hot = HotSpace::new();
    let (tablet, _) = hot.relayed()[0];
    let has_beat = crate::digests::lose_next_frame(&mut hot.world, tablet, "log");
    hot.world.select(hot.writer, &["order", "photo", "log"]);
    let object = hot.world.create(hot.writer, "log").object;
    hot.write_for(1);
    hot.world.wait_until("a beat follows", secs(5), |_| has_beat.get());
    hot.world.run_for(ms(50));
    crate::digests::mends_itself(&mut hot.world, tablet, object);
}
