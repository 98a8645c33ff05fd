//! The device's key, and the keys of writes.

use std::{fs, path::Path};

use instep_device::{Content, Device, Error, Write};
use instep_disk::RealDisk;
use instep_model::Role;
use instep_store::{Config, device::Store};

use crate::site::*;

/// Has a device write twice after its revocation, once in time to be refused. Gives its folder the key of a writer.
fn revoked_folder_with_a_granted_key(site: &Site) {
    let (device, space) = site.open("revoked", only(["note"]));
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    site.cluster.revoke(site.space, &[device.id()]);
    for is_refused in [true, false] {
        let (device, space) = site.open_with("revoked", only(["note"]), offline());
        space.batch([Write::create("note".parse().unwrap(), numbered(0))]).unwrap();
        device.close().unwrap();
        if is_refused {
            let (device, space) = site.open("revoked", only(["note"]));
            instep_server::testing::wait_for("the refusal", || (space.status().unwrap().refused == 1).then_some(()));
            device.close().unwrap();
        }
    }
    fs::copy(site.folder("granted").join("device.key"), site.folder("revoked").join("device.key")).unwrap();
}

/// Makes a folder as releases up to 0.6.0 left it.
fn forget_owner(folder: &Path) {
    let mut store = Store::open(std::sync::Arc::new(RealDisk::open(folder).unwrap()), Config::device(0)).unwrap();
    store.remove_meta(b"k").unwrap();
    store.commit_durably().unwrap();
}

#[test]
fn a_folder_says_whose_it_is_and_an_older_one_offers_no_other_keys_writes() {
    let site = Site::start();
    revoked_folder_with_a_granted_key(&site);
    let opened = Device::open(site.folder("revoked"));
    assert!(matches!(&opened, Err(Error::Invalid(text)) if text.contains("belongs to the device")), "{opened:?}");

    forget_owner(&site.folder("revoked"));
    for _ in 0..2 {
        let (device, space) = site.open("revoked", only(["note"]));
        // It fails if it sees a write refused.
        let _ = space.sync(WAIT);
        space.retry_refused().unwrap();
        space.sync(WAIT).unwrap();
        assert_eq!(space.status().unwrap().refused, 2);
        device.close().unwrap();
    }
    site.cluster.agreed_digest(site.space);
    assert_eq!(site.cluster.space(0, site.space).unwrap().objects, 0);
}

#[test]
fn a_repeated_keyed_write_fails_while_the_first_is_refused() {
    let (site, folder) = (Site::start(), tempfile::tempdir().unwrap());
    Device::init(&folder, site.cluster.folder().cluster_file()).unwrap();
    let stranger = Device::open_with(&folder, offline()).unwrap();
    let first = stranger.join(site.space, only(["note"])).unwrap().create_keyed("note", "form", numbered(1)).unwrap();
    stranger.close().unwrap();
    let space = Device::open(&folder).unwrap().space(site.space).unwrap();
    assert!(matches!(space.wait_saved(&first, WAIT), Err(Error::Refused(_))));
    assert!(matches!(space.create_keyed("note", "form", numbered(1)), Err(Error::Refused(_))));
    // The refused list shows its id, so the start of that has to name it.
    assert_eq!(space.resolve(&first.id.to_string()[..8]).unwrap(), first.id);
}

#[test]
fn no_fault_in_one_key_file_strands_the_unsaved_writes() {
    type Fault = fn(&Path);
    let flip: Fault = |path| {
        let mut text = fs::read(path).unwrap();
        // Another digit, so that it is still a key.
        text[25] = if text[25] == b'1' { b'0' } else { b'1' };
        fs::write(path, text).unwrap();
    };
    let faults: [Fault; 4] = [
        flip,
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, [0xff; 80]).unwrap(),
    ];
    let (folder, device, space) = alone();
    create_many(&space, "note", 3);
    device.close().unwrap();
    let [key, spare] = ["device.key", "spare-device.key"].map(|name| folder.path().join(name));
    let check = || {
        let (opened, space) = reopen(&folder);
        assert_eq!((opened.id(), space.status().unwrap().unsaved), (device.id(), 3));
    };
    let problems = || instep_device::verify(&folder).unwrap().problems.len();
    for fault in faults {
        fault(&spare);
        check();
        fault(&key);
        assert_eq!(problems(), 1);
        check();
        assert_eq!(problems(), 0);
        fault(&key);
        assert_eq!((instep_device::repair(&folder).unwrap().problems.len(), problems()), (1, 0));
    }
    flip(&spare);
    assert_eq!(problems(), 1);
}

/// So many lines, of which the first has these `hours`, and then their sheet.
fn timesheet(lines: usize, hours: usize) -> Vec<Write<'static>> {
    let numbers = [hours].into_iter().chain(0..lines);
    numbers.map(|n| Write::create("note".parse().unwrap(), numbered(n))).collect()
}

#[test]
fn a_key_stands_for_its_whole_batch() {
    let (_folder, _device, space) = alone();
    for lines in [1, 2500] {
        let key = format!("sheet of {lines}");
        let sheet = space.batch_keyed(&key, timesheet(lines, 1)).unwrap().pop().unwrap();
        assert_eq!(space.batch_keyed(&key, timesheet(lines, 1)).unwrap(), []);
        let edit = |n| [Write::change(sheet.id, numbered(n))].into_iter().chain(timesheet(0, 0)).collect();
        assert_eq!(space.batch_keyed(&format!("edit of {key}"), edit(1)).unwrap().len(), 2);
        assert_eq!(space.batch_keyed(&format!("edit of {key}"), edit(1)).unwrap(), []);
        for other in
            [space.batch_keyed(&key, timesheet(lines, 8)), space.batch_keyed(&format!("edit of {key}"), edit(2))]
        {
            assert!(matches!(other, Err(Error::KeyReused(_))), "{other:?}");
        }
        assert_eq!(space.create_keyed("note", &key, numbered(lines - 1)).unwrap(), sheet);
    }
}

fn copy_all(from: &Path, to: &Path) {
    if from.is_file() {
        fs::copy(from, to).unwrap();
        return;
    }
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        copy_all(&entry.path(), &to.join(entry.file_name()));
    }
}

/// Copies the folder of a new tablet. The function that it gives puts the copy back.
fn back_up_a_new_tablet(site: &Site) -> impl FnOnce() {
    site.open("tablet", only(["note"])).0.close().unwrap();
    let (folder, copy) = (site.folder("tablet"), site.folder("tablet").with_file_name("copy"));
    copy_all(&folder, &copy);
    move || {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(copy, folder).unwrap();
    }
}

#[test]
fn a_restored_folder_that_has_not_synced_doubles_no_keyed_write_and_undoes_no_edit() {
    let (site, pixels) = (Site::start(), noise(300_000));
    let (_office, office) = site.open("office", only(["note"]));
    let order = office.create("note", numbered(0)).unwrap().id;
    office.sync(WAIT).unwrap();
    let (device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    let restore = back_up_a_new_tablet(&site);
    let write = |space: &instep_device::Space| {
        let mut written = space.batch_keyed("long", timesheet(2500, 1)).unwrap();
        let edit = [Write::change(order, numbered(1))].into_iter().chain(timesheet(1, 1)).collect();
        written.extend(space.batch_keyed("edit", edit).unwrap());
        written.push(space.create_keyed("note", "photo", Content::bytes(pixels.clone())).unwrap());
        Vec::from_iter(written.into_iter().map(|written| written.id))
    };
    let (device, space) = site.open("tablet", only(["note"]));
    let objects = write(&space);
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    office.sync(WAIT).unwrap();
    office.batch(objects.iter().map(|id| Write::change(*id, numbered(8)))).unwrap();
    office.sync(WAIT).unwrap();
    let edited = office.get(order).unwrap().value;
    restore();

    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    assert!(write(&space) == objects);
    device.close().unwrap();
    let (_device, space) = site.open("tablet", only(["note"]));
    for space in [&space, &office] {
        space.sync(WAIT).unwrap();
        for id in &objects {
            let object = space.get(*id).unwrap();
            assert_eq!((&object.value, object.conflicts.len(), object.entry.heads.len()), (&edited, 0, 2));
        }
        assert!(bytes_of(space, objects[objects.len() - 1]) == pixels);
    }
    site.cluster.agreed_digest(site.space);
    assert_eq!(site.cluster.space(0, site.space).unwrap().objects, objects.len() as u64);
}

#[test]
fn a_known_repeat_of_a_photo_keeps_its_file() {
    let ((folder, device, space), pixels) = (alone(), noise(300_000));
    let [first, again] = [(); 2].map(|()| space.create_keyed("note", "photo", Content::bytes(pixels.clone())).unwrap());
    assert_eq!(first, again);
    device.close().unwrap();
    assert!(bytes_of(&reopen(&folder).1, first.id) == pixels);
}

#[test]
fn patches_under_a_key_are_compared_as_values() {
    let (_folder, _device, space) = alone();
    for padding in [String::new(), "x".repeat(20_000)] {
        let patch = |fields: &str| Content::json(&format!(r#"{{{fields}, "padding": "{padding}"}}"#));
        let write = |line, sheet| {
            let writes = [line, sheet].map(|fields| Write::create("note".parse().unwrap(), patch(fields)));
            space.batch_keyed(&format!("sheet {}", padding.len()), writes.into())
        };
        let (one, same) = (r#""a": 1, "b": {"c": "é", "d": [0.5]}"#, r#""b":{"d":[5e-1],"c":"\u00e9"},"a":1.0"#);
        assert_eq!(write(one, one).unwrap().len(), 2);
        assert_eq!(write(same, same).unwrap(), []);
        for other in [r#""a": 1"#, r#""a": "1", "b": {"c": "é", "d": [0.5]}"#] {
            assert!(matches!(write(other, one), Err(Error::KeyReused(_))));
            assert!(matches!(write(one, other), Err(Error::KeyReused(_))));
        }
    }
}

#[test]
fn a_folder_that_is_restored_from_a_copy_knows_its_later_keys_once_it_has_synced() {
    let (site, pixels) = (Site::start(), noise(300_000));
    let restore = back_up_a_new_tablet(&site);
    let create = |space: &instep_device::Space| {
        [("form", numbered(7)), ("photo", Content::bytes(pixels.clone()))]
            .map(|(key, content)| space.create_keyed("note", key, content).unwrap())
    };
    let (device, space) = site.open("tablet", only(["note"]));
    let first = create(&space);
    space.change(first[0].id, numbered(8)).unwrap();
    let bare = space.create_keyed("note", "bare", numbered(5)).unwrap();
    let sheet = space.batch_keyed("sheet", timesheet(2, 1)).unwrap().pop().unwrap();
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    restore();

    let (device, space) = site.open("tablet", only([]));
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    // Only its stub is here, so it is written again.
    assert_eq!(space.create_keyed("note", "bare", numbered(5)).unwrap().id, bare.id);
    device.close().unwrap();

    let (_device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    assert_eq!(create(&space), first);
    space.wait_saved(&first[0], WAIT).unwrap();
    assert_eq!(bytes_of(&space, first[1].id), pixels);
    assert_eq!(space.batch_keyed("sheet", timesheet(2, 1)).unwrap(), []);
    assert_eq!(space.create_keyed("note", "sheet", numbered(1)).unwrap(), sheet);
    // A counter that was restored too gives its keys again, and those writes must not be lost.
    assert_eq!(space.batch_keyed("sheet", timesheet(2, 8)).unwrap().len(), 3);
    assert_ne!(space.create_keyed("note", "form", numbered(9)).unwrap().id, first[0].id);
}

/// The copy has a refused write of 7, which is then discarded, and made again under its key with `number`.
fn repeat_a_write_that_replaced_a_refused_one(number: usize) {
    let site = Site::start();
    let (device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    site.cluster.revoke(site.space, &[device.id()]);
    let (device, space) = site.open_with("tablet", only(["note"]), offline());
    let refused = space.create_keyed("note", "form", numbered(7)).unwrap();
    device.close().unwrap();
    let (device, space) = site.open("tablet", only(["note"]));
    assert!(matches!(space.wait_saved(&refused, WAIT), Err(Error::Refused(_))));
    device.close().unwrap();
    let restore = back_up_a_new_tablet(&site);
    site.cluster.grant(site.space, &[device.id()], Role::Writer);

    let (device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    space.discard_refused(refused.change).unwrap();
    let saved = space.create_keyed("note", "form", numbered(number)).unwrap();
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    restore();
    let (_device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    assert_eq!(space.create_keyed("note", "form", numbered(number)).unwrap(), saved);
}

#[test]
fn nor_does_it_call_a_key_refused_whose_write_was_discarded_and_made_again() {
    repeat_a_write_that_replaced_a_refused_one(7);
}

#[test]
fn nor_reused_if_that_write_was_corrected() {
    repeat_a_write_that_replaced_a_refused_one(8);
}

#[test]
fn a_repeat_is_known_although_its_key_was_forgotten_and_has_served_another_write() {
    let site = Site::start();
    let (device, space) = site.open("tablet", only(["note"]));
    let first = space.create_keyed("note", "k", numbered(1)).unwrap();
    space.sync(WAIT).unwrap();
    space.leave().unwrap();
    let space = device.join(site.space, only(["note"])).unwrap();
    space.sync(WAIT).unwrap();
    assert_ne!(space.create_keyed("note", "k", numbered(2)).unwrap().id, first.id);
    assert_eq!(space.create_keyed("note", "k", numbered(1)).unwrap(), first);
    assert!(matches!(space.create_keyed("note", "k", numbered(3)), Err(Error::KeyReused(_))));
}
