//! Reading and writing with no network.

use std::{
    collections::BTreeSet,
    io::{self, Read, Seek},
    thread,
};

use instep_device::{Content, Error, Event, Kind, Query, SpaceId, State, Write};
use serde_json::json;

use crate::site::*;

#[test]
fn changes_merge_and_their_history_pages_from_the_root() {
    let (_folder, _, space) = alone();
    let first = space.create("note", Content::json(&json!({"a": 1, "b": 2}))).unwrap();
    let second = space.change(first.id, Content::json(&json!({"b": null}))).unwrap();
    let shown = [first.change].into_iter().collect();
    let beside = space.write(Write::change_from(first.id, shown, Content::json(&json!({"c": 3})))).unwrap();

    let object = space.get(first.id).unwrap();
    assert_eq!(object.value, json!({"a": 1, "c": 3}));
    assert_eq!(object.entry.heads, [second.change, beside.change].into_iter().collect());

    let gone = space.delete(first.id).unwrap();
    assert_eq!(gone.parents, object.entry.heads);
    assert!(space.get(first.id).unwrap().deleted);
    let start = space.history(first.id, None, 2).unwrap();
    let rest = space.history(first.id, start.next, 100).unwrap();
    assert_eq!(start.items.iter().map(|change| change.id).collect::<Vec<_>>(), [first.id.as_change(), first.change]);
    assert_eq!((rest.items.len(), rest.items[2].id, rest.next), (3, gone.change, None));
}

#[test]
fn one_write_can_be_a_chain_that_ends_in_streamed_bytes() {
    let (_folder, _, space) = alone();
    let bytes = noise(300_000);
    let file = Write::create("note".parse().unwrap(), Content::stream(Kind::Patch, &br#"{"path": "a"}"#[..]));
    let file = file.then(Content::stream(Kind::Opaque, &bytes[..]));
    let written = space.batch([Write::create("note".parse().unwrap(), numbered(0)), file]).unwrap();

    assert!(space.bytes(written[0].id).unwrap().is_none());
    assert_eq!(space.get(written[1].id).unwrap().value, json!({"path": "a"}));
    assert_eq!(bytes_of(&space, written[1].id), bytes);
    let (mut reader, mut tail) = (space.payload(written[1].id, written[1].change).unwrap(), Vec::new());
    reader.seek(io::SeekFrom::Start(200_000)).unwrap();
    reader.read_to_end(&mut tail).unwrap();
    assert_eq!(tail, bytes[200_000..]);
}

#[test]
fn chains_stay_whole_in_a_batch_that_is_signed_on_several_threads() {
    let (_folder, _, space) = alone();
    let chain = |n: usize| {
        (1..7).fold(Write::create("note".parse().unwrap(), numbered(0)), |write, k| write.then(numbered(n * k)))
    };
    for (n, written) in space.batch((0..301).map(chain)).unwrap().into_iter().enumerate() {
        let object = space.get(written.id).unwrap();
        assert!(object.value["n"] == n * 6 && *object.entry.heads == [written.change], "{object:?}");
    }
    assert_eq!(space.status().unwrap().unsaved, 7 * 301);
}

#[test]
fn a_long_batch_is_unseen_until_its_end_and_answers_in_the_order_of_its_writes() {
    let (_folder, _, space) = alone();
    let old = space.create("note", numbered(0)).unwrap().id;
    let write = |n: usize| {
        assert!(!n.is_multiple_of(100) || space.status().unwrap().present == 1);
        if n % 1000 == 7 {
            Write::change(old, numbered(n))
        } else {
            Write::create("note".parse().unwrap(), numbered(n))
        }
    };
    let before = space.status().unwrap();
    let bad = Write::change(Default::default(), numbered(0));
    assert_eq!(space.batch((0..2500).map(write).chain([bad])).unwrap_err().code(), "not_held");
    assert_eq!(space.status().unwrap(), before);

    let written = space.batch((0..4500).map(write)).unwrap();
    assert_eq!((written.len(), space.status().unwrap().unsaved), (4500, 4501));
    for (n, written) in written.into_iter().enumerate() {
        assert_eq!(space.get(written.id).unwrap().value["n"], if n % 1000 == 7 { 4007 } else { n });
    }
}

struct Unplugged;

impl Read for Unplugged {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::other("the camera was unplugged"))
    }
}

#[test]
fn a_batch_with_one_bad_write_changes_nothing() {
    let (_folder, _, space) = alone();
    let before = space.status().unwrap();
    let create = |ty: &str, content| Write::create(ty.parse().unwrap(), content);
    for (bad, code) in [
        (create("photo", numbered(0)), "type_not_selected"),
        (create("photo", Content::stream(Kind::Opaque, Unplugged)), "type_not_selected"),
        (create("note", Content::new(Kind::Patch, "{")), "invalid"),
        (create("note", Content::new(Kind::Tombstone, "why")), "invalid"),
        (create("note", Content::stream(Kind::Patch, io::repeat(b' '))), "too_large"),
        (create("note", Content::stream(Kind::Opaque, io::repeat(0).take(200_000).chain(Unplugged))), "io"),
        (Write::change(Default::default(), numbered(0)), "not_held"),
    ] {
        let error = space.batch([create("note", numbered(1)), bad]).unwrap_err();
        assert_eq!(error.code(), code, "{error}");
        assert_eq!(space.status().unwrap(), before);
    }
    assert_eq!(space.create("$members", numbered(0)).unwrap_err().code(), "invalid");
    assert_eq!(space.batch([]).unwrap(), []);
}

#[test]
fn every_page_but_the_last_is_full() {
    let (_folder, _, space) = alone();
    let ids: BTreeSet<_> = create_many(&space, "note", 2500).iter().map(|written| written.id).collect();
    let query = Query { state: Some(State::Present), limit: 2000, ..Query::default() };
    let first = space.list(&query).unwrap();
    let last = space.list(&Query { after: first.next, ..query }).unwrap();

    assert_eq!((first.items.len(), last.next), (2000, None));
    assert!(first.items.iter().chain(&last.items).map(|entry| entry.id).eq(ids));
    assert!(matches!(space.list(&Query { limit: 0, ..Query::default() }), Err(Error::Invalid(_))));
}

#[test]
fn entries_read_together_are_those_listed_also_before_they_are_saved() {
    let (_folder, _, space) = alone();
    create_many(&space, "note", 300);
    let listed = space.list(&Query::default()).unwrap().items;
    let ids: Vec<_> = listed.iter().map(|entry| entry.id).chain([Default::default()]).collect();
    assert_eq!(space.entries(&"task".parse().unwrap(), &ids[..1]).unwrap(), [None]);
    let together = space.entries(&listed[0].ty, &ids).unwrap();
    let heads = space.snapshot(&listed[0].ty).unwrap().heads(&ids[..300]).unwrap();
    assert!(heads.iter().map(|(heads, _)| heads).eq(listed.iter().map(|entry| &entry.heads)));
    assert_eq!(together, Vec::from_iter(listed.into_iter().map(Some).chain([None])));
}

#[test]
fn the_start_of_an_id_names_an_object_if_it_is_unambiguous() {
    let (_folder, _, space) = alone();
    let notes = create_many(&space, "note", 500);
    for note in &notes {
        assert_eq!(space.resolve(&note.id.to_string()[..63]).unwrap(), note.id);
    }
    let id = notes[0].id;
    let text = id.to_string();
    assert_eq!(space.resolve(&text[..15].to_uppercase()).unwrap(), id);
    assert_eq!(space.resolve(&text).unwrap(), id);
    for bad in [&text[..1], "", "xyz", "é", &format!("{text}0")] {
        assert_eq!(space.resolve(bad).unwrap_err().code(), "invalid", "{bad:?}");
    }
    assert_eq!(space.resolve(&"f".repeat(40)).unwrap_err().code(), "not_held");
}

#[test]
fn writers_on_many_threads_extend_one_chain() {
    let (_folder, _, space) = alone();
    let note = space.create("note", numbered(0)).unwrap().id;
    thread::scope(|scope| {
        for thread in 0..8 {
            let space = &space;
            scope.spawn(move || {
                for n in 1..=20 {
                    space.change(note, Content::json(&json!({ thread.to_string(): n }))).unwrap();
                    assert_eq!(space.get(note).unwrap().value[&*thread.to_string()], n);
                }
            });
        }
    });
    assert_eq!((space.entry(note).unwrap().heads.len(), space.status().unwrap().unsaved), (1, 161));
}

#[test]
fn a_local_write_is_an_event_of_its_own_space_alone() {
    let (_folder, device, space) = alone();
    assert!(matches!(device.space(SpaceId::default()), Err(Error::NotJoined(_))));
    let other = device.join(device.space_id("south"), only(["note"])).unwrap();
    let cursor = space.event_cursor();
    other.create("note", numbered(0)).unwrap();
    let note = space.create("note", numbered(1)).unwrap();

    let events = events_until(&space, cursor, |event| matches!(event, Event::Changed { .. }));
    assert_eq!(events.last(), Some(&Event::Changed { ty: "note".parse().unwrap(), objects: vec![note.id] }));
    assert_eq!(device.spaces().unwrap().len(), 2);
}

#[test]
fn beside_changed_no_read_shows_a_write_before_its_fsync() {
    use std::sync::{Arc, atomic::AtomicBool, atomic::Ordering::SeqCst};

    let (_folder, _, space) = alone();
    let (id, ty) = (space.create("note", numbered(0)).unwrap().id, "note".parse().unwrap());
    space.changed(None, 1).unwrap();
    let reads: [(&str, &dyn Fn() -> bool); 6] = [
        ("get", &|| space.get(id).is_ok()),
        ("entry", &|| space.entry(id).is_ok()),
        ("entries", &|| space.entries(&ty, &[id]).is_ok()),
        ("list", &|| space.list(&Query::default()).is_ok()),
        ("history", &|| space.history(id, None, 1).is_ok()),
        ("bytes", &|| space.bytes(id).is_ok()),
    ];
    for (name, read) in reads.iter().cycle().take(120) {
        let is_durable = Arc::new(AtomicBool::new(false));
        let told = is_durable.clone();
        space.submit(Write::change(id, numbered(1)), move |outcome| told.store(outcome.is_ok(), SeqCst)).unwrap();
        assert!(read());
        // An fsync that has ended is told of by the next call that changes anything.
        space.start_sync().unwrap();
        assert!(is_durable.load(SeqCst), "{name} has shown a write that a power cut would take back");
    }
}

#[test]
fn a_patch_is_stored_without_its_byte_order_mark_which_counts_towards_no_limit() {
    let (_folder, _, space) = alone();
    let longest = format!("{{}}{}", " ".repeat(instep_model::limits::PATCH_BYTES as usize - 2));
    let marked = format!("\u{feff}{longest}");
    for content in [Content::json(&marked), Content::stream(Kind::Patch, marked.as_bytes())] {
        let written = space.create("note", content).unwrap();
        assert!(io::read_to_string(space.payload(written.id, written.change).unwrap()).unwrap() == longest);
    }
    let put = space.put_named("note", "N-1", &marked).unwrap();
    assert_eq!(space.put_named("note", "N-1", "{}").unwrap(), put);
    let too_long = space.create("note", Content::stream(Kind::Patch, marked.as_bytes().chain(&b" "[..])));
    assert!(matches!(too_long, Err(Error::TooLarge(_))));
    let utf16 = space.create("note", Content::new(Kind::Patch, &b"\xff\xfe{\0}\0"[..]));
    assert!(matches!(utf16, Err(Error::Invalid(text)) if text.contains("byte order mark")));
    let bytes = space.create("note", Content::bytes("\u{feff}text")).unwrap();
    assert_eq!(bytes_of(&space, bytes.id), "\u{feff}text".as_bytes());
}
