//! An app learns when an edit or a put has not had the effect that it meant.

use instep_device::{Content, Edits, Role, Selection, Space, TreeId};
use serde_json::{Value, json};

use crate::site::{Site, WAIT, alone, offline};

fn value(space: &Space, object: TreeId) -> Value {
    space.get(object).unwrap().value.to().unwrap()
}

#[test]
fn a_put_names_the_fields_that_edits_override_and_can_overwrite_them() {
    let (_folder, _device, space) = alone();
    let row = json!({"state": "open", "closed/at": null, "crew": {"lead": "ada", "van": 3}, "site": {"km": 4}});
    let first = space.put_row("note", "A", &row, Edits::Keep).unwrap();
    assert!(first.overridden.is_empty());
    let object = first.written.id;
    let edit = json!({"state": "done", "closed/at": 9, "crew": {"lead": null, "size": 2}, "site": "gone", "photo": 1});
    space.change(object, Content::json(&edit)).unwrap();
    let edited = value(&space, object);

    let again = space.put_row("note", "A", &row, Edits::Keep).unwrap();
    assert_eq!(again.overridden, ["/closed~1at", "/crew/lead", "/site", "/state"]);
    assert!(again.is_unchanged && again.written == first.written && value(&space, object) == edited);

    let restored = space.put_row("note", "A", &row, Edits::Overwrite).unwrap();
    assert!(!restored.is_unchanged && restored.overridden.is_empty());
    let crew = json!({"lead": "ada", "van": 3, "size": 2});
    assert_eq!(value(&space, object), json!({"state": "open", "crew": crew, "site": {"km": 4}, "photo": 1}));
    // Whoever repeats the call waits for the overwrite, and not for a put that may have been saved long ago.
    let repeated = space.put_row("note", "A", &row, Edits::Overwrite).unwrap();
    assert!(repeated.is_unchanged && repeated.written == restored.written);
}

#[test]
fn a_changed_row_is_overridden_only_where_it_has_not_changed() {
    let (_folder, _device, space) = alone();
    let long = "x".repeat(100_000);
    let row = |due: &str| json!({"state": long, "due": format!("{due}{long}")});
    let object = space.put_named("note", "A", &row("Monday")).unwrap().id;
    space.change(object, Content::json(&json!({"state": "done", "due": "never", "notes": long}))).unwrap();
    assert_eq!(space.put_all_named("note", &[("A", row("Tuesday"))]).unwrap()[0].overridden, ["/state"]);

    let put = space.put_row("note", "A", &row("Friday"), Edits::Overwrite).unwrap();
    let read = space.get(object).unwrap();
    assert!(read.value["state"] == *long && read.value["due"] == row("Friday")["due"]);
    assert_eq!(*read.entry.heads, [put.written.change]);
}

#[test]
fn importers_go_on_making_twins_after_one_has_overwritten_an_edit() {
    let site = Site::start();
    let row = |due: u32| json!({"state": "open", "due": due});
    let (_office_device, office) = site.open("office", Selection::All);
    let object = office.put_named("order", "A", &row(1)).unwrap().id;
    office.sync(WAIT).unwrap();
    let (laptop_device, laptop) = site.open("laptop", Selection::All);
    laptop.sync(WAIT).unwrap();
    laptop_device.close().unwrap();

    office.change(object, Content::json(&json!({"state": "done"}))).unwrap();
    office.put_row("order", "A", &row(1), Edits::Overwrite).unwrap();
    let (_laptop_device, laptop) = site.open_with("laptop", Selection::All, offline());
    let [at_office, on_laptop] = [office, laptop].map(|space| {
        space.put_named("order", "A", &row(2)).unwrap();
        space.history(object, None, 10).unwrap().items.pop().unwrap().operation
    });
    assert!(at_office.is_some() && at_office == on_laptop);
}

#[test]
fn an_edit_of_what_was_shown_is_in_conflict_with_one_that_has_arrived_since() {
    let (_folder, _device, space) = alone();
    let object = space.create("note", Content::json(&json!({"state": "open"}))).unwrap().id;
    let shown = space.get(object).unwrap();
    space.change(object, Content::json(&json!({"state": "cancelled"}))).unwrap();
    space.edit(&shown, Content::json(&json!({"state": "done"}))).unwrap();
    let clashing = space.get(object).unwrap();
    assert_eq!(clashing.conflicts[0].values.len(), 2);

    space.edit(&clashing, Content::json(&json!({"state": "done"}))).unwrap();
    assert!(space.get(object).unwrap().conflicts.is_empty());
}

#[test]
fn a_sync_lists_the_refused_writes_until_they_are_dealt_with() {
    let site = Site::start();
    let (device, space) = site.open_with("tablet", Selection::All, offline());
    let written = space.create("order", Content::json(&json!({}))).unwrap();
    site.cluster.grant(site.space, &[device.id()], Role::Reader);
    device.close().unwrap();

    let (_device, space) = site.open("tablet", Selection::All);
    let refused = || Vec::from_iter(space.sync_and_report(WAIT).unwrap().refused.iter().map(|change| change.id));
    assert_eq!([refused(), refused()], [[written.change]; 2]);
    space.discard_refused(written.change).unwrap();
    assert_eq!(refused(), []);
}
