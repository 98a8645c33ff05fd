//! Whose a new file is. Only root can give a folder away, so for another user these show that nothing changes hands.
#![cfg(unix)]

use std::{
    fs,
    os::unix::fs::{MetadataExt, chown, symlink},
    path::Path,
};

use instep_disk::{Disk, RealDisk, durable};
use tempfile::TempDir;

fn owner_of(path: impl AsRef<Path>) -> u32 {
    fs::metadata(path).unwrap().uid()
}

/// A folder of another user if we are root, and who we are.
fn folder_of_a_service() -> (TempDir, u32) {
    let folder = tempfile::tempdir().unwrap();
    let us = owner_of(&folder);
    if us == 0 {
        chown(&folder, Some(4321), Some(4321)).unwrap();
    }
    (folder, us)
}

#[test]
fn drafts_and_subfolders_belong_to_the_folders_owner_and_secrets_to_their_maker() {
    let (folder, us) = folder_of_a_service();
    let [journal, entry, key] = ["journal", "journal/1.json", "node.key"].map(|name| folder.path().join(name));
    durable::make_subfolder(&journal).unwrap();
    durable::keep(durable::draft_of(&entry).unwrap(), &entry).unwrap();
    durable::keep_new(durable::draft_of_secret(&key).unwrap(), &key).unwrap();
    assert_eq!([journal, entry, key].map(owner_of), [owner_of(&folder), owner_of(&folder), us]);
}

#[test]
fn a_disk_for_its_owner_hands_over_all_that_it_makes_and_nothing_else() {
    let (folder, us) = folder_of_a_service();
    let outside = tempfile::NamedTempFile::new().unwrap();
    symlink(&outside, folder.path().join("link")).unwrap();
    let disk = RealDisk::open(&folder).unwrap().for_its_owner();
    let _lock = disk.lock().unwrap();
    disk.create("link").unwrap();
    disk.create("a/b/draft").unwrap();
    disk.rename("a/b/draft", "c/pack").unwrap();
    for name in [".lock", "a", "a/b", "c", "c/pack"] {
        assert_eq!(owner_of(folder.path().join(name)), owner_of(&folder), "{name}");
    }
    assert_eq!(owner_of(&outside), us);
}
