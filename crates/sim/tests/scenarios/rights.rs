//! Writers of some types, and those that may only create objects.

use instep_model::Heads;
use instep_replica::{Error, SaveState, Target, Written};
use instep_sim::{Crash, Link, Options, Tablet, World, ms, secs};

use crate::cluster;

/// Two tablets that write orders and create sign-offs, and know it.
fn crew() -> (World, [Tablet; 2]) {
    let (mut world, space, _) = cluster(Options::small(1));
    let tablets = [(); 2].map(|()| world.add_device(space));
    for tablet in tablets {
        let grant = world.grant_types(tablet, &["order"], &["signoff"]);
        world.wait_saved(grant);
        world.select(tablet, &["order", "signoff", "price"]);
        world.sync(tablet);
    }
    (world, tablets)
}

fn sign_with_photo(world: &mut World, tablet: Tablet) -> Vec<Written> {
    let writes = vec![(Target::Create("signoff".parse().unwrap()), None), (Target::After(0), Some(20_000))];
    world.write_batch(tablet, writes).unwrap()
}

#[test]
fn a_write_beyond_the_grant_fails_at_once() {
    let (mut world, [ada, ben]) = crew();
    let (order, signoff) = (world.create(ada, "order").object, sign_with_photo(&mut world, ada)[0].object);
    world.put_named(ada, "signoff", "WO-1", r#"{"by":"ada"}"#).unwrap();
    for tablet in [ada, ben] {
        world.sync(tablet);
        world.edit(tablet, order);
        assert!(matches!(world.try_create(tablet, "price", None), Err(Error::TypeNotPermitted(_))));
        for patch in [Some("{}".into()), None] {
            let edit = world.try_patch(tablet, Target::Append { object: signoff, parents: None }, patch);
            assert!(matches!(edit, Err(Error::CreateOnly(_))));
        }
        assert!(matches!(world.put_named(tablet, "signoff", "WO-1", r#"{"by":"ben"}"#), Err(Error::CreateOnly(_))));
    }
    world.settle();
    assert_eq!([ada, ben].map(|tablet| world.status(tablet).refused), [0, 0]);
}

#[test]
fn a_second_first_change_does_not_rewrite_a_saved_signoff() {
    let (mut world, [ada, ben]) = crew();
    world.isolate(ben);
    let [first, second] = [ada, ben].map(|it| world.put_named(it, "signoff", "WO-1", "{\"ok\":1}").unwrap().unwrap());
    world.sync(ada);
    world.settle();
    assert!(matches!(world.replica(ben).save_state(ben.space, second.change), Ok(SaveState::Refused(_))));
    assert_eq!(world.heads(ben, first.object), Heads::one(first.change));
}

fn sign(world: &mut World, tablet: Tablet, name: &str) -> Written {
    world.put_named(tablet, "signoff", name, r#"{"ok":1}"#).unwrap().unwrap()
}

/// Checks, once all has settled, that the first of two puts of one name alone is saved, and that the second is refused.
#[track_caller]
fn assert_prevails(world: &mut World, winner: &Written, (tablet, loser): (Tablet, &Written)) {
    world.settle();
    assert_eq!(world.heads(tablet, winner.object), Heads::one(winner.change), "a saved sign-off has changed");
    assert!(matches!(world.replica(tablet).save_state(tablet.space, loser.change), Ok(SaveState::Refused(_))));
}

/// Has the first owner log a put of WO-1, and cuts it and the tablet off before any other owner has that.
fn strand_a_put(world: &mut World, tablet: Tablet) -> Written {
    let [absent, others @ ..] = world.owners(tablet.space);
    world.reach_only(tablet, absent);
    world.sync(tablet);
    // What it ships is still on this link when the link is cut.
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    let put = sign(world, tablet, "WO-1");
    assert!(world.run_until_logged(absent));
    world.isolate(absent);
    world.isolate(tablet);
    for other in others {
        world.drop_connections(absent, Some(other));
    }
    put
}

/// Checks that a put waits, while its tablet saves under another name.
#[track_caller]
fn assert_waits(world: &mut World, tablet: Tablet, put: &Written) {
    world.run_for(secs(30));
    let name = format!("{:?}", world.now());
    let other = sign(world, tablet, &name);
    assert!(world.wait_saved(other.change) < secs(1));
    assert!(!world.is_saved(put.change) && world.status(tablet).refused == 0, "a contested put is decided");
}

#[test]
fn of_two_puts_at_once_through_two_owners_one_is_saved_and_one_refused() {
    let (mut world, [ada, ben]) = crew();
    for (tablet, owner) in [ada, ben].into_iter().zip(world.owners(ada.space)) {
        world.set_link(owner, Link { delay: ms(2), ..Link::LAN });
        world.reach_only(tablet, owner);
        world.sync(tablet);
    }
    for lead_ms in 0..20 {
        for (one, other) in [(ada, ben), (ben, ada)] {
            let name = format!("{:?}", world.now());
            let first = sign(&mut world, one, &name).change;
            world.run_for(ms(lead_ms));
            let puts = [first, sign(&mut world, other, &name).change];
            world.wait_until("one is saved and one refused", secs(3), |world| {
                puts.iter().any(|put| world.is_saved(*put)) && puts.iter().any(|put| world.is_refused_for_certain(*put))
            });
        }
    }
    world.settle();
}

#[test]
fn a_first_put_that_only_an_absent_owner_has_logged_holds_its_name_through_restarts() {
    let (mut world, [ada, ben]) = crew();
    let stranded = strand_a_put(&mut world, ada);
    let rival = sign(&mut world, ben, "WO-1");
    assert_waits(&mut world, ben, &rival);

    // The two are in two-owner mode by then, so they start without the third.
    world.run_for(secs(60));
    let [_, one, other] = world.owners(ada.space);
    for partner in [one, other] {
        world.crash_for(partner, Crash::PowerLoss, secs(1));
    }
    assert_waits(&mut world, ben, &rival);
    assert_prevails(&mut world, &stranded, (ben, &rival));
}

#[test]
fn a_claim_reaches_an_owner_that_its_maker_has_no_link_to() {
    let (mut world, [ada, ben]) = crew();
    let [absent, _, far] = world.owners(ada.space);
    world.separate(absent, &[far]);
    world.reach_only(ben, far);
    world.run_for(secs(5));
    let stranded = strand_a_put(&mut world, ada);
    let rival = sign(&mut world, ben, "WO-1");
    assert_waits(&mut world, ben, &rival);
    assert_prevails(&mut world, &stranded, (ben, &rival));
}

#[test]
fn a_name_is_free_again_once_its_claimer_is_back_on_an_empty_disk_or_replaced() {
    for is_replaced in [false, true] {
        let (mut world, [ada, ben]) = crew();
        let [absent, ..] = world.owners(ada.space);
        let stranded = strand_a_put(&mut world, ada);
        world.set_paused(ada, true);
        let rival = sign(&mut world, ben, "WO-1");
        assert_waits(&mut world, ben, &rival);
        if is_replaced {
            world.destroy(absent);
            world.change_map(true, Some(absent));
        } else {
            world.wipe(absent);
            world.reconnect(absent);
            world.start(absent);
        }
        world.wait_saved(rival.change);
        assert_prevails(&mut world, &rival, (ada, &stranded));
    }
}

#[test]
fn a_writer_of_all_types_waits_for_a_contested_name_too() {
    let (mut world, [ada, _]) = crew();
    let office = world.join(ada.space, &["signoff"]);
    world.sync(office);
    let stranded = strand_a_put(&mut world, ada);
    let put = sign(&mut world, office, "WO-1");
    assert_waits(&mut world, office, &put);
    world.settle();
    assert!(world.is_saved(stranded.change) && world.is_saved(put.change));
}

#[test]
fn a_narrower_grant_refuses_what_was_not_saved_and_leaves_the_rest_valid() {
    let (mut world, [ada, _]) = crew();
    let order = world.create(ada, "order").object;
    world.edit(ada, order);
    world.sync(ada);
    world.isolate(ada);
    let (late, new) = (world.edit(ada, order), world.create(ada, "order").change);
    let grant = world.grant_types(ada, &[], &["order"]);
    world.wait_saved(grant);
    world.settle();
    assert!(world.is_saved(new) && !world.is_saved(late));
    world.grant_types(ada, &["price"], &[]);
    let newcomer = world.join(ada.space, &["order"]);
    world.settle();
    assert_eq!(world.status(newcomer).counts.present, 2);
}

#[test]
fn a_tablet_that_only_creates_brings_whole_signoffs_back_to_a_restored_cluster() {
    let (mut world, [ada, ben]) = crew();
    let backups = world.back_up_cluster();
    let written = [ada, ben].map(|tablet| sign_with_photo(&mut world, tablet)).concat();
    world.settle();
    world.grant(&[ben], None);
    world.settle();
    world.restore_cluster(&backups);
    world.settle();
    assert!(written.iter().all(|written| world.has_two_copies(written.change)));
}

#[test]
fn after_a_restore_a_saved_signoff_has_a_head_start_over_a_new_put_of_its_name() {
    let (mut world, [ada, ben]) = crew();
    let backups = world.back_up_cluster();
    world.isolate(ben);
    let saved = sign(&mut world, ada, "WO-1");
    world.sync(ada);
    world.run_for(secs(5));
    let rival = sign(&mut world, ben, "WO-1");
    world.isolate(ada);
    world.restore_cluster(&backups);
    world.reconnect(ben);
    let order = world.create(ben, "order");
    world.wait_saved(order.change);
    world.run_for(secs(45));
    assert!(!world.is_saved(rival.change));
    assert_prevails(&mut world, &saved, (ben, &rival));

    let other = sign(&mut world, ben, "WO-2");
    world.wait_until("the head start is over", secs(150), |world| world.is_saved(other.change));
}

#[test]
fn saved_work_comes_back_after_a_restore_although_its_grant_has_shrunk_and_unsaved_work_does_not() {
    let (mut world, [ada, _]) = crew();
    let backups = world.back_up_cluster();
    let mut saved = world.write_batch(ada, vec![(Target::Create("order".parse().unwrap()), None); 300]).unwrap();
    saved.extend(sign_with_photo(&mut world, ada));
    let edit = world.edit(ada, saved[0].object);
    world.settle();
    world.isolate(ada);
    let unsaved = [world.edit(ada, saved[0].object), world.create(ada, "order").change];
    world.run_for(secs(5));
    world.crash(ada, Crash::PowerLoss);
    world.restore_cluster(&backups);
    let grant = world.grant_types(ada, &["price"], &[]);
    world.wait_saved(grant);
    world.start(ada);
    world.settle();
    assert!(saved.iter().map(|it| it.change).chain([edit]).all(|change| world.has_two_copies(change)));
    assert!(!unsaved.iter().any(|change| world.is_saved(*change)));
    assert_eq!(world.status(ada).refused, 2);
}

#[test]
fn a_saved_signoff_comes_back_after_a_restore_although_its_name_has_been_taken_since() {
    let (mut world, [ada, ben]) = crew();
    let backups = world.back_up_cluster();
    world.isolate(ben);
    let saved = sign(&mut world, ada, "WO-1");
    world.sync(ada);
    world.run_for(secs(5));
    let rival = sign(&mut world, ben, "WO-1");
    world.isolate(ada);
    world.restore_cluster(&backups);
    world.reconnect(ben);
    world.wait_until("the head start is over", secs(200), |world| world.is_saved(rival.change));
    world.settle();
    assert!(world.has_two_copies(saved.change) && world.has_two_copies(rival.change));
}

/// Loses the cluster and the author of a saved sign-off, has its name taken, and then restores from a copy of its owner's folder.
/// That is from when the put was logged, or from just after its verdict. Says whether the put is back.
fn comes_back_from_a_folder(is_after_verdict: bool, takes_rival_puts: bool) -> bool {
    let (mut world, [ada, ben]) = crew();
    let [home, ..] = world.owners(ada.space);
    let backups = world.back_up_cluster();
    world.isolate(ben);
    // What waits on a cut connection arrives later, and he would bring the put back himself.
    world.drop_connections(ben, None);
    world.reach_only(ada, home);
    world.sync(ada);
    world.set_link(home, Link { delay: ms(20), ..Link::LAN });
    let put = sign(&mut world, ada, "WO-1");
    assert!(world.run_until_logged(home));
    world.run_for(ms(15));
    let mut folder = world.disk(home).snapshot();
    world.wait_saved(put.change);
    if is_after_verdict {
        world.run_for(ms(20));
        folder = world.disk(home).snapshot();
    }
    world.crash(ada, Crash::Kill);
    let rival = sign(&mut world, ben, "WO-1");
    world.restore_cluster(&backups);
    world.reconnect(ben);
    world.wait_until("the rival is saved", secs(200), |world| world.is_saved(rival.change));
    let mut plan = instep_sim::plan_restore(&world, &[&folder], u64::MAX).unwrap();
    plan.takes_rival_puts = takes_rival_puts;
    let restored = instep_sim::carry_out(&mut world, &plan).unwrap();
    assert!(world.has_two_copies(rival.change));
    assert_eq!(restored.outrun.is_empty(), world.has_two_copies(put.change));
    restored.outrun.is_empty()
}

#[test]
fn a_restore_has_a_signoff_that_a_folder_has_just_indexed_although_its_name_is_taken() {
    assert!(comes_back_from_a_folder(true, false));
}

#[test]
fn a_restore_names_a_signoff_that_a_folder_had_only_logged_and_takes_it_if_the_operator_says_so() {
    assert!(!comes_back_from_a_folder(false, false));
    assert!(comes_back_from_a_folder(false, true), "a saved sign-off is left out");
}

#[test]
fn the_head_start_outlasts_restarts_and_ends_once() {
    let (mut world, [ada, ben]) = crew();
    let backups = world.back_up_cluster();
    world.isolate(ben);
    let saved = sign(&mut world, ada, "WO-1");
    world.sync(ada);
    world.run_for(secs(5));
    let rival = sign(&mut world, ben, "WO-1");
    world.crash(ada, Crash::Kill);
    world.restore_cluster(&backups);
    let restart_nodes = |world: &mut World| {
        for node in world.nodes().to_vec() {
            world.crash_for(node, Crash::PowerLoss, ms(100));
            world.run_for(secs(2));
        }
    };
    world.run_for(secs(5));
    restart_nodes(&mut world);
    world.reconnect(ben);
    world.run_for(secs(20));
    assert!(!world.is_saved(rival.change), "the rival has not waited");
    world.start(ada);
    world.settle();
    assert!(world.has_two_copies(saved.change) && !world.is_saved(rival.change));

    world.run_for(secs(120));
    restart_nodes(&mut world);
    let later = sign(&mut world, ben, "WO-2");
    world.wait_until("a new name is saved at once", secs(10), |world| world.is_saved(later.change));
}

#[test]
fn the_head_start_ends_within_a_minute_of_the_last_work_that_comes_back() {
    for is_work_lost in [false, true] {
        let (mut world, [ada, ben]) = crew();
        let backups = world.back_up_cluster();
        world.isolate(ben);
        if is_work_lost {
            world.create(ada, "order");
            world.sync(ada);
            world.run_for(secs(5));
        }
        world.crash(ada, Crash::Kill);
        world.restore_cluster(&backups);
        world.reconnect(ben);
        for owner in world.owners(ben.space).into_iter().skip(1) {
            world.separate(owner, &[ada.host, ben.host]);
        }
        let put = sign(&mut world, ben, "WO-1");
        world.run_for(secs(30));
        world.start(ada);
        world.run_for(secs(30));
        assert_eq!(world.is_saved(put.change), !is_work_lost);
        world.wait_until("the head start is over", secs(30), |world| world.is_saved(put.change));
    }
}
