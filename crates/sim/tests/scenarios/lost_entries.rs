//! Damage takes an object's entry from a tablet that is offline. What the tablet then shows must not be older than before.

use instep_model::TreeId;
use instep_replica::Error;
use instep_sim::{Crash, Options, Tablet, World, secs};
use instep_store::{Half, Harm};

use crate::{cluster, link};

const ROW: &str = r#"{"state":"open"}"#;

/// An importer that has shown a named order with a crew's edit, and has then gone offline.
fn edited_order() -> (World, Tablet, Tablet, TreeId) {
    let (mut world, space, _) = cluster(Options::small(1));
    let [importer, crew] = [(); 2].map(|()| world.join(space, &["order", "site"]));
    let order = world.put_named(crew, "order", "WO-1", ROW).unwrap().unwrap().object;
    world.patch(crew, order, None, r#"{"state":"done"}"#.into());
    world.sync(crew);
    world.sync(importer);
    world.isolate(importer);
    (world, importer, crew, order)
}

/// The restart shows that the tablet remembers its loss.
fn lose_entry(world: &mut World, tablet: Tablet, object: TreeId) {
    world.harm_entries(tablet, &[object], Half::SkipRecord, Harm::Garble);
    world.wait_until("the entry is dropped", secs(60), |world| !world.status(tablet).index_complete);
    world.run_for(secs(5));
    world.crash(tablet, Crash::Kill);
    world.start(tablet);
}

#[track_caller]
fn assert_is_not_shown(world: &World, tablet: Tablet, object: TreeId) {
    let entry = world.replica(tablet).entry(tablet.space, object);
    assert!(matches!(entry, Err(Error::NotHeld(_))), "{entry:?}");
    let entries = world.replica(tablet).entries(tablet.space, &"order".parse().unwrap(), &[object]).unwrap();
    assert_eq!(entries, [None]);
    assert!(world.list(tablet).unwrap().iter().all(|entry| entry.id != object));
}

#[test]
fn a_put_does_not_start_an_object_again_whose_entry_is_lost() {
    let (mut world, importer, _, order) = edited_order();
    let heads = world.heads(importer, order);
    lose_entry(&mut world, importer, order);
    let put = world.put_named(importer, "order", "WO-1", ROW);
    assert!(matches!(put, Err(Error::NotHeld(_))), "{put:?}");
    assert_is_not_shown(&world, importer, order);

    // What cannot have been here before is written and shown as usual.
    let site = world.put_named(importer, "site", "north", ROW).unwrap().unwrap();
    let unnamed = world.create(importer, "order");
    for written in [site, unnamed] {
        assert_eq!(*world.heads(importer, written.object), [written.change]);
    }
    world.settle();
    assert_eq!(world.heads(importer, order), heads);
    world.isolate(importer);
    let next = world.put_named(importer, "order", "WO-2", ROW).unwrap().unwrap();
    assert_eq!(*world.heads(importer, next.object), [next.change]);
}

#[test]
fn an_unsaved_edit_is_not_shown_without_the_heads_that_damage_has_taken() {
    let (mut world, importer, crew, order) = edited_order();
    let first = world.replica(crew).history(crew.space, order, None, 2).unwrap().items[1].id;
    world.patch(importer, order, Some(first), r#"{"due":3}"#.into());
    let heads = world.heads(importer, order);
    assert_eq!(heads.len(), 2);
    lose_entry(&mut world, importer, order);
    assert_is_not_shown(&world, importer, order);
    assert_eq!(world.status(importer).unsaved, 1);
    world.settle();
    assert_eq!(world.heads(importer, order), heads);
}

#[test]
fn a_tablet_that_has_lost_its_list_of_types_shows_no_old_heads_while_it_refills() {
    let (mut world, importer, crew, order) = edited_order();
    for count in 0..40 {
        world.patch(crew, order, None, format!(r#"{{"note":"{}"}}"#, format!("{count:04}").repeat(500)));
    }
    world.reconnect(importer);
    world.sync(crew);
    world.sync(importer);
    let heads = world.heads(importer, order);
    world.call(importer, |replica, _| {
        replica.store_mut().flush_next();
        replica.store_mut().commit_durably().unwrap();
    });
    world.run_for(secs(5));
    world.crash(importer, Crash::Kill);
    // That list comes first in each run of the metadata.
    for (path, _) in world.disk(importer).files().into_iter().filter(|(path, _)| path.contains("/meta-")) {
        world.flip_both_copies(importer.host, &path, 10);
    }
    world.set_link(importer, link(0.1, 100));
    world.start(importer);
    assert_eq!(world.list(importer).unwrap_or_default(), []);
    world.wait_until("it has refilled", secs(120), |world| {
        let shown = world.heads(importer, order);
        assert!(shown.is_empty() || shown == heads, "{shown:?}");
        !shown.is_empty()
    });
    world.settle();
}
