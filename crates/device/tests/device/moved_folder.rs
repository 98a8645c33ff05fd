//! A folder that is moved or removed under a running device. Windows refuses both.

use std::fs;

use instep_server::testing::wait_for;

use crate::site::*;

#[test]
fn a_device_whose_folder_is_gone_takes_no_writes_and_still_has_its_outbox_saved() {
    let mut site = Site::start();
    let (_device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    for node in 0..3 {
        site.cluster.stop(node);
    }
    let written: Vec<_> = (0..20).flat_map(|_| create_many(&space, "note", 500)).collect();
    let folder = site.folder("tablet");
    fs::remove_dir_all(&folder).unwrap();
    for _ in 0..2 {
        let error = space.create("note", numbered(0)).unwrap_err().to_string();
        assert!(error.contains("was removed, moved or replaced"), "{error}");
    }
    for node in 0..3 {
        site.cluster.restart(node);
    }
    // Under emulation all of it can take longer than one wait.
    let mut saved = 0;
    while saved < written.len() as u64 {
        let objects = || site.cluster.space(0, site.space).map(|space| space.objects);
        saved = wait_for("more of the outbox to be saved", || objects().filter(|objects| *objects > saved));
    }
    assert_eq!(saved, written.len() as u64);
    assert!(space.status().unwrap().problem.is_some() && !folder.exists());
}

#[test]
fn a_device_whose_folder_is_moved_still_uploads_its_large_payloads() {
    let mut site = Site::start();
    let (_device, space) = site.open("tablet", only(["photo"]));
    space.sync(WAIT).unwrap();
    for node in 0..3 {
        site.cluster.stop(node);
    }
    let photo = space.create("photo", instep_device::Content::bytes(noise(300_000))).unwrap();
    let folder = site.folder("tablet");
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    for node in 0..3 {
        site.cluster.restart(node);
    }
    space.wait_saved(&photo, WAIT).unwrap();
}

#[test]
fn a_device_whose_folder_is_moved_still_reads_its_large_payloads() {
    let site = Site::start();
    let (_device, space) = site.open("tablet", only(["photo"]));
    let bytes = noise(300_000);
    let photo = space.create("photo", instep_device::Content::bytes(bytes.clone())).unwrap();
    let folder = site.folder("tablet");
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    let mut read = Vec::new();
    std::io::copy(&mut space.bytes(photo.id).unwrap().unwrap(), &mut read).unwrap();
    assert!(read == bytes);
}

#[test]
fn it_reads_them_after_they_are_saved_too() {
    let mut site = Site::start();
    let (_device, space) = site.open("tablet", only(["photo"]));
    space.sync(WAIT).unwrap();
    for node in 0..3 {
        site.cluster.stop(node);
    }
    let bytes = noise(300_000);
    let photo = space.create("photo", instep_device::Content::bytes(bytes.clone())).unwrap();
    let folder = site.folder("tablet");
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    for node in 0..3 {
        site.cluster.restart(node);
    }
    space.wait_saved(&photo, WAIT).unwrap();
    // The feed brings the change back meanwhile.
    for _ in 0..40 {
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert!(bytes_of(&space, photo.id) == bytes);
    }
}
