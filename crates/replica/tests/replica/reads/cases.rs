//! Worked cases of reads that something overtakes.

use std::collections::BTreeSet;

use instep_model::{Role, TreeId};
use instep_replica::{ChangedCursor, Content, Edit, Error, Event, Filter, Replica, Target};
use instep_sim::{Crash, secs};
use serde_json::json;

use crate::{
    Depot,
    alone::{Alone, SPACE, after, config, note},
    ty,
};

impl Alone {
    /// All that has changed since the cursor, which moves on.
    fn read_changed(&self, cursor: &mut ChangedCursor) -> Result<BTreeSet<TreeId>, Error> {
        let mut objects = BTreeSet::new();
        loop {
            let before = cursor.clone();
            objects.extend(self.replica.changed(SPACE, cursor, 100)?.into_iter().map(|object| object.id));
            if *cursor == before {
                return Ok(objects);
            }
        }
    }

    fn write_notes(&mut self, count: usize) -> BTreeSet<TreeId> {
        let notes = (0..count).map(|_| self.write_patch(note(), json!({})).unwrap().object).collect();
        self.run();
        notes
    }
}

#[test]
fn the_pages_of_a_history_are_of_the_heads_that_the_first_had() {
    let mut alone = Alone::new(0);
    let first = alone.write_patch(note(), json!({})).unwrap();
    let append = Target::Append { object: first.object, parents: None };
    for number in 0..300 {
        _ = alone.write_patch(append.clone(), json!(number)).unwrap();
    }
    let page = |alone: &Alone, after, limit| alone.replica.history(SPACE, first.object, after, limit);
    let whole = page(&alone, None, 1000).unwrap().items;
    let start = page(&alone, None, 200).unwrap();

    for number in 0..5 {
        _ = alone.write_patch(after(first.object, &[first.change]), json!([number])).unwrap();
    }
    alone.write_patch(append, json!("joined")).unwrap();
    assert_ne!(page(&alone, None, 200).unwrap().items, start.items, "no edit was replayed before the page's end");
    let middle = page(&alone, start.next, 50).unwrap();
    let end = page(&alone, middle.next, 1000).unwrap();
    assert_eq!(([start.items, middle.items, end.items].concat(), end.next), (whole, None));

    let fresh = page(&alone, None, 200).unwrap().next;
    alone.run();
    let alone = alone.lose_power();
    assert!(matches!(page(&alone, start.next, 50), Err(Error::CursorExpired)));
    assert_eq!(page(&alone, fresh, 1000).unwrap().items.len(), 108);
}

#[test]
fn a_list_goes_on_after_an_object_whose_creation_was_refused() {
    for is_restarted in [false, true] {
        let mut depot = Depot::new(0);
        let (crew, space, photo) = (depot.crew, depot.space, depot.publish("photo", 1, 10)[0]);
        depot.world.sync(crew);
        depot.world.isolate(crew);
        depot.world.grant(&[crew], Some(Role::Reader));
        depot.world.run_for(secs(1));
        let order = depot.world.create(crew, "order");
        let page = |depot: &Depot, after| depot.world.replica(crew).list(space, &Filter::default(), after, 1).unwrap();
        assert_eq!(page(&depot, None).next, Some(order.object));

        depot.come_back();
        depot.world.sync(crew);
        assert_eq!(depot.world.status(crew).refused, 1);
        if is_restarted {
            depot.world.crash(crew, Crash::Kill);
            depot.world.start(crew);
        } else {
            depot.world.call(crew, |replica, _| replica.discard_refused(space, order.change)).unwrap();
        }
        assert_eq!(page(&depot, Some(order.object)).items[0].id, photo);
    }
}

#[test]
fn a_cursor_that_has_seen_more_than_a_restored_copy_has_expired() {
    let mut alone = Alone::new(0);
    let mut early = alone.replica.first_changed_cursor(SPACE, alone.now).unwrap();
    alone.read_changed(&mut early).unwrap();
    let kept = alone.write_notes(3);
    let copy = alone.disk.snapshot();
    alone.write_notes(3);
    // It has not passed the copy's last note, but reports objects as they are after it.
    let (mut lagging, mut late) = (early.clone(), early.clone());
    alone.replica.changed(SPACE, &mut lagging, 1).unwrap();
    alone.read_changed(&mut late).unwrap();

    let replica = Replica::open(copy.shared(), config(), u64::MAX, alone.now).unwrap();
    let mut restored = Alone { disk: copy, replica, now: alone.now };
    let new = restored.write_notes(10);
    for cursor in [&mut lagging, &mut late] {
        assert!(matches!(restored.read_changed(cursor), Err(Error::CursorExpired)));
    }
    assert_eq!(restored.read_changed(&mut early).unwrap(), &kept | &new);
}

#[test]
fn a_log_and_a_cursor_from_before_stamps_go_on() {
    let mut alone = Alone::new(0);
    let old = Vec::from_iter(alone.write_notes(2));
    let (store, key) = (alone.replica.store_mut(), |name: &[u8]| [b"j", &SPACE.0[..], name].concat());
    // An extent is an epoch, the first note, the end and a weight. A note is a type and its objects.
    store.put_meta(&key(&[]), &instep_wire::encode(&(77u64, 0u64, 2u64, 6u64))).unwrap();
    for (number, object) in (0u64..).zip(&old) {
        store.put_meta(&key(&number.to_be_bytes()), &instep_wire::encode(&(ty("note"), vec![*object]))).unwrap();
    }
    store.commit_durably().unwrap();

    let mut alone = alone.lose_power();
    let new = alone.write_notes(1);
    // Of epoch 77, at the start of note 1.
    let mut cursor = "4d010100".parse().unwrap();
    assert_eq!(alone.read_changed(&mut cursor).unwrap(), &new | &BTreeSet::from([old[1]]));
}

#[test]
fn a_tombstone_without_the_history_under_it_deletes_nothing_yet() {
    let mut depot = Depot::new(0);
    let (crew, space, object) = (depot.crew, depot.space, depot.publish("order", 1, 10)[0]);
    depot.world.sync(crew);
    depot.world.isolate(crew);
    depot.world.try_patch(crew, Target::Append { object, parents: None }, None).unwrap();
    let deleted = |depot: &mut Depot| {
        depot.world.call(crew, |replica, now| {
            let mut cursor = replica.first_changed_cursor(space, now).unwrap();
            [replica.changed(space, &mut cursor, 1).unwrap()[0].deleted, replica.object(space, object).unwrap().deleted]
        })
    };
    assert_eq!(deleted(&mut depot), [true; 2]);
    depot.world.select(crew, &[]);
    depot.world.select(crew, &["order"]);
    assert_eq!(deleted(&mut depot), [false; 2]);
}

#[test]
fn narrowing_and_widening_tell_of_every_object_of_the_type() {
    let mut alone = Alone::new(0);
    let edits = (0..2500).map(|_| Edit { target: note(), content: Content::tombstone() });
    let notes = BTreeSet::from_iter(alone.write(edits.collect()).unwrap().into_iter().map(|it| it.object));
    alone.write(vec![alone.photo(b"stays")]).unwrap();
    alone.run();
    for types in [&["photo"][..], &["note", "photo"]] {
        alone.replica.select(SPACE, types.iter().map(|name| ty(name)).collect(), alone.now).unwrap();
        let events = (0..3).flat_map(|_| alone.run());
        let told =
            events.flat_map(|event| if let Event::Changed { objects, .. } = event { objects } else { Vec::new() });
        assert!(BTreeSet::from_iter(told) == notes);
    }
}
