//! Making, finding and locking a device's folder.

use std::fs;

use instep_device::{Device, Error, SecretKey, verify};
use instep_server::testing::wait_for;
use tempfile::TempDir;

use crate::site::*;

#[test]
#[cfg(unix)]
fn only_the_owner_can_read_the_key_and_the_token() {
    use std::os::unix::fs::PermissionsExt;

    let (folder, ..) = alone();
    for name in ["device.key", "spare-device.key", "token"] {
        assert_eq!(fs::metadata(folder.path().join(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(fs::read_to_string(folder.path().join("token")).unwrap().len(), 64);
}

#[test]
fn init_never_overwrites_a_device() {
    let (folder, device, _) = alone();
    device.close().unwrap();
    let again = Device::init_with(&folder, &absent_cluster(), &SecretKey::from_seed([8; 32]));
    assert!(matches!(again, Err(Error::Exists(_))));
    assert_eq!(reopen(&folder).0.id(), device.id());
}

#[test]
fn init_goes_on_after_a_kill_and_takes_no_key_for_a_leftover() {
    let (made, folder) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let init = |dir: &TempDir, seed| Device::init_with(dir, &absent_cluster(), &SecretKey::from_seed([seed; 32]));
    init(&made, 1).unwrap();
    let secrets = ["device.key", "spare-device.key", "token"];
    for written in 0..=secrets.len() {
        let killed = TempDir::new().unwrap();
        fs::copy(made.path().join("cluster.toml"), killed.path().join("unfinished-cluster.toml")).unwrap();
        for name in &secrets[..written] {
            fs::copy(made.path().join(name), killed.path().join(name)).unwrap();
        }
        assert!(matches!(Device::open_with(&killed, offline()), Err(Error::NotADevice(_))));
        let id = init(&killed, 2).unwrap();
        assert_eq!(Device::open_with(&killed, offline()).unwrap().id(), id);
    }
    fs::copy(made.path().join("device.key"), folder.path().join("device.key")).unwrap();
    assert!(matches!(init(&folder, 2), Err(Error::Exists(_))));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn a_bad_cluster_file_is_named_and_no_folder_is_made() {
    let scratch = TempDir::new().unwrap();
    let (file, folder) = (scratch.path().join("wrong.toml"), scratch.path().join("tablet"));
    assert!(Device::init(&folder, &file).unwrap_err().to_string().contains("wrong.toml"));
    fs::write(&file, "[package]").unwrap();
    assert!(Device::init(&folder, &file).unwrap_err().to_string().contains("wrong.toml"));
    assert!(!folder.exists());
}

#[test]
fn what_is_not_a_device_folder_is_left_alone() {
    let scratch = TempDir::new().unwrap();
    fs::write(scratch.path().join("file"), "").unwrap();
    for path in [scratch.path().to_owned(), scratch.path().join("missing"), scratch.path().join("file")] {
        assert!(matches!(Device::open(&path), Err(Error::NotADevice(_))));
        assert!(matches!(verify(&path), Err(Error::NotADevice(_))));
    }
    assert_eq!(fs::read_dir(&scratch).unwrap().count(), 1);
}

#[test]
fn a_stray_file_in_any_of_its_folders_does_no_harm() {
    fn strew(folder: &std::path::Path) {
        let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        entries.filter(|path| path.is_dir()).for_each(|path| strew(&path));
        fs::write(folder.join(".DS_Store"), "clutter").unwrap();
    }
    let site = Site::start();
    let (device, space) = site.open("tablet", only(["note"]));
    space.create("note", instep_device::Content::bytes(noise(300_000))).unwrap();
    space.sync(WAIT).unwrap();
    device.close().unwrap();
    strew(&site.folder("tablet"));
    assert_eq!(instep_device::repair(site.folder("tablet")).unwrap().problems, [""; 0]);
    let (_device, space) = site.open("tablet", only(["note"]));
    assert_eq!(space.status().unwrap().present, 1);
    space.select(only(["photo"])).unwrap();
    space.leave().unwrap();
}

#[test]
fn the_folder_is_locked_until_the_last_handle_is_dropped() {
    let (folder, device, space) = alone();
    create_many(&space, "note", 3);
    drop(device);
    assert!(matches!(Device::open_with(&folder, offline()), Err(Error::Locked(_))));
    assert!(matches!(verify(&folder), Err(Error::Locked(_))));
    drop(space);
    assert_eq!(verify(&folder).unwrap().problems, [""; 0]);
}

#[test]
fn a_device_whose_folder_is_gone_takes_no_writes_and_still_has_its_outbox_saved() {
    let mut site = Site::start();
    let (_device, space) = site.open("tablet", only(["note"]));
    space.sync(WAIT).unwrap();
    (0..3).for_each(|node| site.cluster.stop(node));
    let written: Vec<_> = (0..20).flat_map(|_| create_many(&space, "note", 500)).collect();
    let folder = site.folder("tablet");
    fs::remove_dir_all(&folder).unwrap();
    for _ in 0..2 {
        let error = space.create("note", numbered(0)).unwrap_err().to_string();
        assert!(error.contains("was removed, moved or replaced"), "{error}");
    }
    (0..3).for_each(|node| site.cluster.restart(node));
    let objects = || site.cluster.space(0, site.space).map(|space| space.objects);
    wait_for("the outbox to be saved", || (objects() == Some(written.len() as u64)).then_some(()));
    assert!(space.status().unwrap().problem.is_some() && !folder.exists());
}

#[test]
fn a_device_whose_folder_is_moved_still_uploads_its_large_payloads() {
    let mut site = Site::start();
    let (_device, space) = site.open("tablet", only(["photo"]));
    space.sync(WAIT).unwrap();
    (0..3).for_each(|node| site.cluster.stop(node));
    let photo = space.create("photo", instep_device::Content::bytes(noise(300_000))).unwrap();
    let folder = site.folder("tablet");
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    (0..3).for_each(|node| site.cluster.restart(node));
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
    (0..3).for_each(|node| site.cluster.stop(node));
    let bytes = noise(300_000);
    let photo = space.create("photo", instep_device::Content::bytes(bytes.clone())).unwrap();
    let folder = site.folder("tablet");
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    (0..3).for_each(|node| site.cluster.restart(node));
    space.wait_saved(&photo, WAIT).unwrap();
    // The feed brings the change back meanwhile.
    for _ in 0..40 {
        std::thread::sleep(std::time::Duration::from_millis(50));
        assert!(bytes_of(&space, photo.id) == bytes);
    }
}
