//! A crew with no cluster in reach sees and countersigns each other's work.

use instep_model::{Change, Heads, Kind, Payload, Role, SecretKey, SpaceId};
use instep_replica::{ChangeState, Error};
use instep_sim::{Crash, Host, Options, Site, Tablet, Uplink, World, ms, secs};
use instep_wire::{
    Record,
    bundle::{self, BUNDLE_BYTES, Statement},
};

use crate::{cluster, fill};

const TYPES: &[&str] = &["order", "photo", "signoff"];

/// Two tablets that are in step, and then cut off.
fn tunnel(seed: u64) -> (World, [Tablet; 2]) {
    let (mut world, space, _) = cluster(Options::small(seed));
    let crew = [(); 2].map(|()| world.join(space, TYPES));
    enter_tunnel(&mut world, crew);
    (world, crew)
}

fn enter_tunnel(world: &mut World, crew: [Tablet; 2]) {
    for tablet in [crew, crew].concat() {
        world.sync(tablet);
    }
    for tablet in crew {
        world.isolate(tablet);
    }
}

/// Three tablets that are in step at a box.
fn depot(seed: u64) -> (World, Site, Host, [Tablet; 3]) {
    let options = Options { check_each_step: false, overlay_bytes: None, ..Options::small(seed) };
    let (mut world, space, _) = cluster(options);
    let site = world.add_site(Uplink::new(20.0, 5.0, ms(30)));
    let the_box = world.add_box(site, &[space]);
    let crew = [(); 3].map(|()| world.join(space, TYPES));
    for tablet in crew {
        bring_to(&mut world, site, tablet);
    }
    (world, site, the_box, crew)
}

fn bring_to(world: &mut World, site: Site, tablet: Tablet) {
    world.sync(tablet);
    world.move_to(tablet, Some(site));
    world.call(tablet, |replica, now| replica.wake(now));
    world.wait_until("it is at the box", secs(30), |world| world.is_in_step_at_a_box(tablet));
}

fn await_proposals(world: &mut World, tablet: Tablet, count: usize) {
    world.wait_until("the proposals are shown", secs(30), |world| world.proposals(tablet).unwrap().len() == count);
}

fn hand_over(world: &mut World, [from, to]: [Tablet; 2]) -> instep_replica::Result<u64> {
    world.run_for(secs(2));
    let bundle = world.share(from, TYPES).unwrap();
    world.receive(to, &bundle)
}

fn has_files(world: &World, tablet: Tablet) -> bool {
    world.disk(tablet).files().iter().any(|(path, _)| path.starts_with("pouch/"))
}

#[test]
fn a_colleague_sees_and_countersigns_work_which_only_its_author_saves() {
    let (mut world, space, _) = cluster(Options::small(1));
    let crew @ [ada, ben] = [(); 2].map(|()| world.join(space, TYPES));
    let order = world.create(ada, "order").object;
    world.patch(ada, order, None, r#"{"title":"clip"}"#.into());
    enter_tunnel(&mut world, crew);
    let edits = [r#"{"torque":310}"#, r#"{"torque":320}"#].map(|it| world.patch(ada, order, None, it.into()));
    let photo = world.try_create(ada, "photo", Some(300_000)).unwrap();
    assert_eq!([(); 2].map(|()| hand_over(&mut world, crew).unwrap()), [3, 0]);

    world.crash(ben, Crash::Kill);
    world.start(ben);
    let [edit, picture] = world.proposals(ben).unwrap().try_into().unwrap();
    let value = edit.value.unwrap();
    assert_eq!(
        (edit.changes, value["title"].as_str(), value["torque"].as_u64()),
        (edits.into(), Some("clip"), Some(320))
    );
    assert_eq!(picture.bytes, Some(photo.change));
    assert!(world.replica(ben).object(space, order).unwrap().value.get("torque").is_none());
    assert!(world.replica(ben).entry(space, photo.object).is_err());

    let (library, seen) = (world.library(ben), [(order, edits[1])]);
    let signoff = world.finish(library.call(library.space().countersign("signoff", &seen, r#"{"by":"ben"}"#))).unwrap();
    let value = world.replica(ben).object(space, signoff.id).unwrap().value;
    world.reconnect(ben);
    let office = world.join(space, TYPES);
    world.sync(ben);
    world.sync(office);
    let libraries = [library, world.library(office)];
    let states = |world: &mut World| {
        libraries
            .each_ref()
            .map(|it| world.finish(it.call(async { it.space().countersigned(&value) })).unwrap()[0].state)
    };
    assert!(world.is_saved(signoff.change) && !world.is_saved(edits[0]));
    assert_eq!(states(&mut world), [ChangeState::Proposed, ChangeState::Unknown]);

    world.settle();
    world.run_for(secs(1));
    assert!(!has_files(&world, ada) && !has_files(&world, ben));
    assert_eq!(states(&mut world), [ChangeState::Saved; 2]);
}

#[test]
fn no_change_in_a_bundle_has_a_signature_and_no_changed_bundle_is_taken() {
    let (mut world, [ada, ben]) = tunnel(2);
    world.create(ada, "order");
    world.try_create(ada, "photo", Some(17_000)).unwrap();
    world.run_for(secs(2));
    let sound = world.share(ada, TYPES).unwrap();
    let statements = bundle::split(&sound, ada.space).unwrap();
    assert!(statements.len() == 2 && statements.iter().all(|(it, _)| !it.records[0].change.is_signed()));
    for at in (0..sound.len()).filter(|at| *at < 900 || at % 97 == 0) {
        let mut changed = sound.clone();
        changed[at] ^= 1;
        for bytes in [&changed[..], &sound[..at]] {
            assert!(matches!(world.receive(ben, bytes), Err(Error::Invalid(_))), "at {at}");
        }
    }
    assert!(matches!(world.receive(ben, &vec![0; BUNDLE_BYTES + 1]), Err(Error::TooLarge(_))));
    assert!(matches!(world.share(ada, &["private/cad"]), Err(Error::Invalid(_))));
    assert!(matches!(world.share(ada, &["odrer"]), Err(Error::TypeNotSelected(_))));
    assert!(!has_files(&world, ben));

    // A power cut may leave a file short, which must not keep its statement out.
    world.receive(ben, &sound).unwrap();
    world.crash(ben, Crash::Kill);
    let (path, bytes) =
        world.disk(ben).files().into_iter().find(|it| it.0.starts_with("pouch/") && it.1 > 17_000).unwrap();
    world.disk(ben).shared().open(&path).unwrap().truncate(bytes - 1).unwrap();
    world.start(ben);
    assert_eq!(world.receive(ben, &sound).unwrap(), 1);
}

fn made_up_edit(ty: &str, of: &instep_replica::Written, author: &SecretKey, time_ms: u64) -> Record {
    let patch = Payload::Inline(r#"{"by":"eve"}"#.into());
    let change = Change::sign(author, of.object, Heads::one(of.change), time_ms, Kind::Patch, patch).unwrap();
    Record { ty: ty.parse().unwrap(), nonce: None, change }
}

/// The bundle in which the holder of `key` says that it has made this edit, in an object of that type.
fn made_up(key: &SecretKey, space: SpaceId, ty: &str, of: &instep_replica::Written, author: &SecretKey) -> Vec<u8> {
    bundle::join(space, &[Statement::sign(key, space, &[made_up_edit(ty, of, author, 1)])])
}

#[test]
fn nobody_proposes_what_it_may_not_write_or_in_anothers_name() {
    let (mut world, space, _) = cluster(Options::small(3));
    let crew @ [eve, ben] = [(); 2].map(|()| world.join(space, TYPES));
    let signoff = world.create(ben, "signoff");
    world.sync(ben);
    let grant = world.grant_types(eve, &["order"], &["signoff"]);
    world.wait_until("the grant is saved", secs(10), |world| world.is_saved(grant));
    enter_tunnel(&mut world, crew);
    let [eves, bens] = crew.map(|it| world.replica(it).key().clone());
    let stranger = SecretKey::from_seed([7; 32]);
    let mut error =
        |key, ty, author| world.receive(ben, &made_up(key, space, ty, &signoff, author)).unwrap_err().to_string();
    assert!(error(&eves, "signoff", &eves).contains("may only create"));
    assert!(error(&eves, "photo", &eves).contains("may not write"));
    assert!(error(&stranger, "signoff", &stranger).contains("is no member"));
    assert!(error(&eves, "signoff", &bens).contains("has not signed"));
    // It may write orders, and calls the sign-off one.
    world.receive(ben, &made_up(&eves, space, "order", &signoff, &eves)).unwrap();
    assert_eq!(world.proposals(ben).unwrap(), []);
}

#[test]
fn a_proposal_leaves_the_disk_with_its_erased_object_its_revoked_author_or_after_seven_days() {
    for way in 0..4 {
        let (mut world, space, _) = cluster(Options::small(4));
        // Ben keeps only the stubs of orders.
        let crew @ [ada, ben] = [TYPES, &["photo"]].map(|types| world.join(space, types));
        let order = fill(&mut world, ada, "order", 1, None)[0];
        world.set_wall_clock(ben, 0);
        world.crash(ben, Crash::Kill);
        world.start(ben);
        enter_tunnel(&mut world, crew);
        world.edit(ada, order);
        hand_over(&mut world, crew).unwrap();
        assert_eq!(world.proposals(ben).unwrap()[0].value, None);
        match way {
            0 => drop(world.erase(order)),
            2 => drop(world.grant_types(ada, &[], &["order"])),
            1 => drop(world.grant(&[ada], Some(Role::Reader))),
            _ => {
                world.crash(ben, Crash::Kill);
                world.set_wall_clock(ben, 7 * 24 * 3_600_000 - 60_000);
                world.start(ben);
                world.run_for(secs(30));
            }
        }
        assert!(has_files(&world, ben));
        world.reconnect(ben);
        world.wait_until("it has gone", secs(45), |world| !has_files(world, ben));
    }
}

#[test]
fn a_box_passes_shared_work_on_within_a_second_while_its_uplink_is_down() {
    let (mut world, site, the_box, crew @ [ada, ben, late]) = depot(5);
    world.crash(late, Crash::Kill);
    world.set_uplink_cut(site, true);
    world.run_for(secs(60));
    world.create(ada, "order");
    world.try_create(ada, "photo", Some(700_000)).unwrap();
    world.create(ada, "signoff");
    world.run_for(secs(5));
    assert_eq!(world.proposals(ben).unwrap(), [], "nothing is shared unasked");
    world.share(ada, &["order", "photo"]).unwrap();
    world.run_for(secs(1));
    assert_eq!(world.proposals(ben).unwrap().len(), 2);

    world.crash(ada, Crash::Kill);
    world.crash(the_box, Crash::Kill);
    world.start(the_box);
    world.start(late);
    await_proposals(&mut world, late, 2);
    world.set_uplink_cut(site, false);
    world.settle();
    world.run_for(secs(2));
    assert!(!crew.iter().any(|it| has_files(&world, *it)));
    assert!(!world.disk(the_box).files().iter().any(|(path, _)| path.starts_with("pouch/")));
}

#[test]
fn a_proposal_has_its_authors_value_whatever_the_order_of_arrival_and_the_edits_beside_it() {
    let (mut world, space, _) = cluster(Options::small(6));
    let crew @ [ada, ben] = [(); 2].map(|()| world.join(space, TYPES));
    let order = world.create(ada, "order").object;
    enter_tunnel(&mut world, crew);
    let edits = [r#"{"v":"passed"}"#, r#"{"v":"failed"}"#].map(|it| world.patch(ada, order, None, it.into()));
    world.patch(ben, order, None, r#"{"v":"unchecked","ben":true}"#.into());
    world.run_for(secs(2));
    let bundle = world.share(ada, TYPES).unwrap();
    let last = bundle::split(&bundle, space).unwrap()[1].1.to_vec();
    world.receive(ben, &bundle::join(space, &[last])).unwrap();
    assert_eq!(world.proposals(ben).unwrap()[0].value, None);
    world.receive(ben, &bundle).unwrap();
    let [proposal] = world.proposals(ben).unwrap().try_into().unwrap();
    assert_eq!(proposal.changes, edits);
    assert_eq!(proposal.value, Some(world.replica(ada).object(space, order).unwrap().value));
}

#[test]
fn a_new_object_of_a_skipped_type_is_proposed_no_more_once_it_exists() {
    let (mut world, space, _) = cluster(Options::small(7));
    let crew @ [ada, ben] = [TYPES, &["order"]].map(|types| world.join(space, types));
    enter_tunnel(&mut world, crew);
    let photo = world.create(ada, "photo").object;
    hand_over(&mut world, crew).unwrap();
    world.edit(ada, photo);
    world.reconnect(ada);
    world.sync(ada);
    world.settle();
    assert_eq!(world.proposals(ben).unwrap(), []);
}

#[test]
fn a_latecomer_gets_the_mail_of_an_author_whom_it_hears_of_only_from_the_box() {
    let (mut world, site, _, [late, other, _]) = depot(8);
    world.crash(late, Crash::Kill);
    // The members then take longer to come than a small batch does.
    for round in 0..400 {
        let types = Vec::from_iter((0..30).map(|number| format!("{round:030}{number:030}")));
        let grant = world.grant_types(other, &Vec::from_iter(types.iter().map(String::as_str)), &[]);
        world.wait_saved(grant);
    }
    let ada = world.join(late.space, TYPES);
    bring_to(&mut world, site, ada);
    world.set_uplink_cut(site, true);
    world.create(ada, "order");
    world.run_for(secs(2));
    world.share(ada, TYPES).unwrap();
    world.run_for(secs(2));
    world.start(late);
    await_proposals(&mut world, late, 1);
}

#[test]
fn mail_that_finds_no_room_is_fetched_again_once_there_is_some() {
    for is_box_full in [false, true] {
        let (mut world, site, the_box, [ada, ben, _]) = depot(9);
        let full = if is_box_full { the_box } else { ben.into() };
        world.set_uplink_cut(site, true);
        world.set_free_bytes(full, Some(2_000_000));
        world.try_create(ada, "photo", Some(3_000_000)).unwrap();
        world.run_for(secs(60));
        world.share(ada, TYPES).unwrap();
        world.run_for(secs(10));
        let bytes = world.wire_bytes(full);
        world.run_for(secs(30));
        assert!(world.proposals(ben).unwrap().is_empty() && world.wire_bytes(full) - bytes < 500_000);
        world.set_free_bytes(full, None);
        await_proposals(&mut world, ben, 1);
    }
}

#[test]
fn colleagues_who_fill_a_pouch_do_not_keep_its_device_from_sharing() {
    let (mut world, space, _) = cluster(Options { check_each_step: false, ..Options::small(10) });
    let [ada, ben, cy] = [(); 3].map(|()| world.join(space, TYPES));
    let order = world.create(ben, "order");
    world.sync(ben);
    enter_tunnel(&mut world, [ada, ben]);
    for key in [ada, cy].map(|it| world.replica(it).key().clone()) {
        let statement = |number: u64| Statement::sign(&key, space, &[made_up_edit("order", &order, &key, number)]);
        let received = world.receive(ben, &bundle::join(space, &Vec::from_iter((1..=2048).map(statement))));
        assert_eq!(received.unwrap(), 2048);
    }
    world.create(ben, "order");
    assert_eq!(hand_over(&mut world, [ben, ada]).unwrap(), 1);
}

#[test]
fn a_name_that_a_rival_has_taken_does_not_keep_the_rest_of_a_bundle_out() {
    let (mut world, space, _) = cluster(Options::small(11));
    let crew @ [ada, ben] = [(); 2].map(|()| world.join(space, TYPES));
    let grant = world.grant_types(ada, &["order"], &["signoff"]);
    world.wait_saved(grant);
    enter_tunnel(&mut world, crew);
    world.reconnect(ben);
    for (tablet, row) in [(ada, r#"{"by":"ada"}"#), (ben, r#"{"by":"ben"}"#)] {
        world.put_named(tablet, "signoff", "order-17", row).unwrap();
    }
    world.sync(ben);
    let order = world.create(ada, "order").object;
    assert_eq!(hand_over(&mut world, crew).unwrap(), 1);
    assert_eq!(Vec::from_iter(world.proposals(ben).unwrap().iter().map(|it| it.object)), [order]);
}

#[test]
fn a_kill_at_any_write_leaves_all_of_a_bundle_or_none() {
    for writes in 0.. {
        let (mut world, [ada, ben]) = tunnel(12);
        world.create(ada, "order");
        hand_over(&mut world, [ada, ben]).unwrap();
        for _ in 0..3 {
            world.create(ada, "order");
        }
        world.run_for(secs(2));
        let bundle = world.share(ada, TYPES).unwrap();
        world.crash_after_writes(ben, writes, Crash::Kill, ms(10));
        if world.call(ben, |replica, now| replica.receive(ben.space, &bundle, now)).is_ok() {
            assert!(writes > 6 && world.proposals(ben).unwrap().len() == 4);
            return;
        }
        world.run_for(secs(2));
        let shown = world.proposals(ben).unwrap().len();
        assert!(shown == 1 || shown == 4, "{shown} are shown after {writes} writes");
        assert_eq!(world.receive(ben, &bundle).unwrap() as usize, 4 - shown);
        world.crash(ben, Crash::Kill);
        world.start(ben);
        assert_eq!(world.proposals(ben).unwrap().len(), 4);
    }
}

#[test]
fn a_saved_edit_of_a_skipped_object_is_proposed_no_more() {
    let (mut world, space, _) = cluster(Options::small(13));
    let crew @ [ada, ben] = [TYPES, &["photo"]].map(|types| world.join(space, types));
    let order = fill(&mut world, ada, "order", 1, None)[0];
    enter_tunnel(&mut world, crew);
    let edit = world.edit(ada, order);
    assert_eq!(hand_over(&mut world, crew).unwrap(), 1);
    world.edit(ada, order);
    world.reconnect(ada);
    world.sync(ada);
    world.reconnect(ben);
    world.sync(ben);
    assert!(world.is_saved(edit));
    // The tablet asks a node, after the `sync` has brought the heads.
    world.run_for(secs(1));
    assert!(world.proposals(ben).unwrap().is_empty(), "a saved edit is shown as proposed");
}

#[test]
fn an_unsaved_edit_of_a_skipped_object_stays_proposed_while_others_edit_that() {
    let (mut world, space, _) = cluster(Options::small(14));
    let crew @ [ada, ben] = [TYPES, &["photo"]].map(|types| world.join(space, types));
    let office = world.join(space, TYPES);
    let order = fill(&mut world, ada, "order", 1, None)[0];
    world.sync(ada);
    world.sync(office);
    enter_tunnel(&mut world, crew);
    world.edit(ada, order);
    assert_eq!(hand_over(&mut world, crew).unwrap(), 1);
    world.edit(ada, order);
    world.reconnect(ben);
    for _ in 0..3 {
        world.edit(office, order);
        world.sync(office);
        world.sync(ben);
        world.run_for(secs(1));
        assert_eq!(world.proposals(ben).unwrap().len(), 1);
    }
    world.reconnect(ada);
    world.sync(ada);
    world.sync(ben);
    world.run_for(secs(1));
    assert!(world.proposals(ben).unwrap().is_empty());
}
