//! Writers of some types, and those that may only create objects.

use instep_replica::{Error, SaveState, Target, Written};
use instep_sim::{Link, Options, Tablet, World, ms};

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
    assert_eq!(world.heads(ben, first.object), instep_model::Heads::one(first.change));
}

/// Open: journal/bugs/second-signoff-is-merged-into-a-saved-one.md.
#[test]
#[should_panic(expected = "a saved sign-off has changed")]
fn a_first_put_that_only_an_absent_owner_has_logged_does_not_rewrite_a_saved_signoff() {
    let (mut world, [ada, ben]) = crew();
    let [absent, others @ ..] = world.owners(ada.space);
    world.reach_only(ada, absent);
    world.sync(ada);
    // What it ships is still on this link when the link is cut.
    world.set_link(absent, Link { delay: ms(20), ..Link::LAN });
    world.put_named(ada, "signoff", "WO-1", r#"{"by":"ada"}"#).unwrap();
    assert!(world.run_until_logged(absent));
    world.isolate(absent);
    for other in others {
        world.drop_connections(absent, Some(other));
    }
    let saved = world.put_named(ben, "signoff", "WO-1", r#"{"by":"ben"}"#).unwrap().unwrap();
    world.sync(ben);
    let heads = instep_model::Heads::one(saved.change);
    assert!(world.is_saved(saved.change) && world.heads(ben, saved.object) == heads);
    world.settle();
    assert_eq!(world.heads(ben, saved.object), heads, "a saved sign-off has changed");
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
