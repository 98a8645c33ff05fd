//! What an app needs to go on after it was cut off: its unsaved writes, creating by key, and the changes it has not shown.

use std::{collections::HashSet, thread};

use instep_device::{ChangeId, Content, Error, Heads, Kind, Selection, Write};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::site::*;

#[test]
fn unsaved_writes_are_listed_in_order_after_a_crash_and_a_page_outlives_their_saving() {
    let site = Site::start();
    let (device, space) = site.open_with("tablet", Selection::All, offline());
    let mut written = create_many(&space, "order", 1500);
    written.push(space.create("note", numbered(0)).unwrap());
    written.push(space.change(written[0].id, numbered(1)).unwrap());
    device.abort();

    let (device, space) = site.open_with("tablet", Selection::All, offline());
    let first = space.unsaved(None, 1500).unwrap();
    let rest = space.unsaved(first.next, 1500).unwrap();
    let listed = first.items.iter().chain(&rest.items).map(|it| (it.object, it.id));
    assert!(listed.eq(written.iter().map(|it| (it.id, it.change))));
    assert_eq!((rest.items[0].ty.as_str(), rest.items[1].ty.as_str(), rest.next), ("note", "order", None));
    device.close().unwrap();

    let (_device, space) = site.open("tablet", Selection::All);
    space.sync(WAIT).unwrap();
    assert_eq!([None, first.next].map(|after| space.unsaved(after, 10).unwrap().items), [[], []]);
}

#[test]
fn a_key_creates_one_object_whatever_happens_between_the_calls() {
    let site = Site::start();
    let (device, space) = site.open_with("tablet", Selection::All, offline());
    let (pixels, create) = (noise(300_000), || space.create_keyed("note", "form 7", numbered(1)).unwrap());
    let made = thread::scope(|scope| [(); 8].map(|()| scope.spawn(create)).map(|thread| thread.join().unwrap()));
    assert!(made.iter().all(|other| *other == made[0]));
    let photo = space.create_keyed("photo", "form 7", Content::stream(Kind::Opaque, &*pixels)).unwrap();
    space.change(made[0].id, numbered(2)).unwrap();
    assert_eq!(space.status().unwrap().unsaved, 3);
    device.abort();

    let (_device, space) = site.open("tablet", Selection::All);
    space.sync(WAIT).unwrap();
    let digest = space.digest().unwrap();
    assert_eq!(space.create_keyed("note", "form 7", numbered(1)).unwrap(), made[0]);
    assert_eq!(space.create_keyed("photo", "form 7", Content::bytes(pixels.clone())).unwrap(), photo);
    for other in [numbered(2), Content::bytes(r#"{"n":1}"#)] {
        assert!(matches!(space.create_keyed("note", "form 7", other), Err(Error::KeyReused(_))));
    }
    for key in ["", &"k".repeat(257)] {
        assert!(matches!(space.create_keyed("note", key, numbered(1)), Err(Error::Invalid(_))));
    }
    assert_eq!((space.digest().unwrap(), bytes_of(&space, photo.id)), (digest, pixels));
    let (_other, other) = site.open("other", Selection::All);
    assert_ne!(other.create_keyed("note", "form 7", numbered(1)).unwrap().id, made[0].id);
}

#[test]
fn a_key_tells_a_tombstone_from_empty_bytes() {
    let (_folder, _device, space) = alone();
    let kinds = [Kind::Opaque, Kind::Tombstone];
    for (key, [first, other]) in [("a", kinds), ("b", [kinds[1], kinds[0]])] {
        let create = |kind| space.create_keyed("note", key, Content::new(kind, ""));
        assert_eq!(create(first).unwrap(), create(first).unwrap());
        assert!(matches!(create(other), Err(Error::KeyReused(_))));
    }
}

#[test]
fn a_repeated_write_is_known_to_be_saved_although_its_object_is_not_held() {
    let site = Site::start();
    let (device, space) = site.open("tablet", Selection::All);
    let made = space.create_keyed("note", "form 7", numbered(1)).unwrap();
    space.change(made.id, numbered(2)).unwrap();
    space.sync(WAIT).unwrap();
    space.select(only(["photo"])).unwrap();
    device.close().unwrap();

    let (_device, space) = site.open_with("tablet", Selection::All, offline());
    assert_eq!(space.entry(made.id).unwrap().state, instep_device::State::Pending);
    space.wait_saved(&space.create_keyed("note", "form 7", numbered(1)).unwrap(), WAIT).unwrap();
}

#[test]
fn the_changes_since_any_heads_are_those_outside_their_ancestry() {
    let ((_folder, _device, space), mut rng) = (alone(), StdRng::seed_from_u64(1));
    let first = space.create("note", numbered(0)).unwrap();
    let mut ids = vec![first.change];
    for n in 1..150 {
        let recent = &ids[ids.len().saturating_sub(6)..];
        let parents = (0..rng.random_range(1..3)).map(|_| *recent.choose(&mut rng).unwrap()).collect();
        ids.push(space.write(Write::change_from(first.id, parents, numbered(n))).unwrap().change);
    }
    let history = space.history(first.id, None, usize::MAX).unwrap().items;
    for _ in 0..200 {
        let since: Heads = (0..rng.random_range(0..4)).map(|_| history.choose(&mut rng).unwrap().id).collect();
        let mut covered: HashSet<_> = since.iter().copied().collect();
        for change in history.iter().rev() {
            if covered.contains(&change.id) {
                covered.extend(change.parents.iter());
            }
        }
        let (mut listed, mut after) = (Vec::new(), Some(None));
        while let Some(place) = after {
            let page = space.changes_since(first.id, &since, place, rng.random_range(1..40)).unwrap();
            listed.extend(page.items.iter().map(|change| change.id));
            after = page.next.map(Some);
        }
        assert_eq!(listed, Vec::from_iter(history.iter().map(|it| it.id).filter(|id| !covered.contains(id))));
    }
    let stranger = Heads::one(ChangeId([1; 32]));
    assert!(matches!(space.changes_since(first.id, &stranger, None, 9), Err(Error::NotFound(_))));
}
