//! Making, finding and locking a device's folder.

use std::fs;

use instep_device::{Device, Error, Role, SecretKey, verify};
use instep_server::testing::reserve_port;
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
        for path in entries.filter(|path| path.is_dir()) {
            strew(&path);
        }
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
#[cfg(windows)]
fn the_lock_of_an_open_device_cannot_be_removed() {
    let site = Site::start();
    let (device, _space) = site.open("tablet", only(["note"]));
    let lock = site.folder("tablet").join(instep_disk::LOCK_FILE);
    fs::remove_file(&lock).unwrap_err();
    device.close().unwrap();
    fs::remove_file(&lock).unwrap();
}

#[test]
fn a_running_device_finds_the_nodes_of_a_cluster_file_that_is_copied_into_its_folder() {
    let (site, folder) = (Site::start(), TempDir::new().unwrap());
    let mut lost = site.cluster.map().clone();
    lost.version -= 1;
    let unused = [reserve_port(), reserve_port(), reserve_port()];
    for (node, (_, address)) in lost.nodes.iter_mut().zip(&unused) {
        node.address = address.to_string();
    }
    for group in &mut lost.groups {
        group.epoch = lost.version;
    }
    let lost = lost.signed(site.cluster.admin()).unwrap();
    let id = Device::init_with(&folder, &lost, &SecretKey::from_seed([7; 32])).unwrap();
    site.cluster.grant(site.space, &[id], Role::Writer);

    let device = Device::open(&folder).unwrap();
    let space = device.join(site.space, only(["note"])).unwrap();
    let note = space.create("note", numbered(1)).unwrap();
    fs::copy(site.cluster.folder().cluster_file(), folder.path().join("cluster.toml")).unwrap();
    space.wait_saved(&note, WAIT).unwrap();
}
