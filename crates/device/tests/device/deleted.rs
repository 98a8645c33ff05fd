//! Writes to objects that are deleted.

use instep_device::{Content, Error, Heads, Kind, Selection, Space, TreeId, Write, Written};

use crate::site::*;

/// Tries every kind of write, and checks that none has left anything.
fn refuses_all(space: &Space, first: &Written) {
    let (id, before) = (first.id, space.status().unwrap());
    let large = noise(300_000);
    let new = || Write::create("note".parse().unwrap(), numbered(1));
    let batches = [
        vec![Write::change(id, numbered(1))],
        vec![Write::change(id, Content::stream(Kind::Opaque, &*large))],
        vec![Write::change(id, Content::tombstone())],
        vec![Write::change_from(id, Heads::one(first.change), numbered(1))],
        (0..300).map(|_| new()).chain([Write::change(id, numbered(1))]).collect(),
    ];
    for batch in batches {
        let error = space.batch(batch).unwrap_err();
        assert!(error.code() == "deleted" && error.to_string().contains(&format!("{id} is deleted")), "{error}");
    }
    assert_eq!(space.digest().unwrap(), before.digest);
}

fn edit_often(space: &Space, object: TreeId) {
    space.batch((0..20).map(|n| Write::change(object, numbered(n)))).unwrap();
}

#[test]
fn an_unsaved_tombstone_stops_later_writes_in_its_batch_and_after_a_restart() {
    let (folder, device, space) = alone();
    let note = space.create("note", numbered(0)).unwrap();
    let late = [Write::change(note.id, Content::tombstone()), Write::change(note.id, numbered(1))];
    assert!(matches!(space.batch(late), Err(Error::Deleted(_))));
    let chain = || Write::create("note".parse().unwrap(), numbered(0)).then(Content::tombstone()).then(numbered(1));
    assert!(matches!(space.batch((0..300).map(|_| chain())), Err(Error::Deleted(_))));

    space.delete(note.id).unwrap();
    refuses_all(&space, &note);
    device.close().unwrap();
    refuses_all(&reopen(&folder).1, &note);
}

#[test]
fn a_tombstone_stops_writes_once_it_has_arrived_however_much_came_after_it() {
    let site = Site::start();
    let (_office, office) = site.open("office", Selection::All);
    let note = office.create("note", numbered(0)).unwrap();
    edit_often(&office, note.id);
    office.sync(WAIT).unwrap();
    let (device, tablet) = site.open("tablet", Selection::All);
    tablet.sync(WAIT).unwrap();
    device.close().unwrap();

    office.delete(note.id).unwrap();
    office.sync(WAIT).unwrap();
    let (device, tablet) = site.open_with("tablet", Selection::All, offline());
    edit_often(&tablet, note.id);
    device.close().unwrap();
    let (_tablet, tablet) = site.open("tablet", Selection::All);
    for space in [&tablet, &office] {
        space.sync(WAIT).unwrap();
        assert_eq!(space.status().unwrap().refused, 0);
        refuses_all(space, &note);
    }
}

#[test]
fn a_deleted_object_has_no_bytes_but_in_its_history() {
    let (_folder, _device, space) = alone();
    let photo = space.create("note", Content::bytes("pixels")).unwrap();
    space.delete(photo.id).unwrap();
    assert!(space.bytes(photo.id).unwrap().is_none());
    assert_eq!(space.payload(photo.id, photo.change).unwrap().size(), 6);
}
