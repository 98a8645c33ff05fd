//! Which ways of putting a backup back are noticed.

use std::{process::Command, thread};

use super::*;

/// As `rsync` does it without times.
const NEW_PAYLOAD: &str = "rm own/payloads/a/b/photo; cp backup/payloads/a/b/photo own/payloads/a/b";

fn is_noticed(is_closed: bool, restore: &str, then: impl FnOnce(&Path)) -> bool {
    let top = tempfile::tempdir().unwrap();
    let run = |script| {
        thread::sleep(Duration::from_millis(50));
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&top).status().unwrap().success());
    };
    let (root, witness) = (top.path().join("own"), top.path().join("own/store/format"));
    run("mkdir -p own/store/index own/payloads/a/b; cd own; mkfifo pipe; ln -s none link");
    run("cd own; touch .lock store/format store/index/run payloads/a/b/photo");
    let note = Note::default();
    note.sync_if_copied(&root, &witness).unwrap();
    run("echo more >> own/store/index/run");
    let _as_if_killed = (!is_closed).then_some(note);
    run("cp -pR own backup");
    assert!(is_noted(&root, &witness).unwrap(), "its own folder would be synced again");
    run(restore);
    then(&root);
    !is_noted(&root, &witness).unwrap()
}

#[test]
fn a_folder_is_synced_once_and_again_after_each_kind_of_copy() {
    let copies = [
        "rm -r own; cp -pR backup own",
        "rm -r own; cp -R backup own",
        "rm -r own/*; cp -pR backup/* own",
        "cp -pR backup/. own",
        // As `rsync -a` does it.
        "rm own/store/index/run; cp -p backup/store/index/run own/store/index",
    ];
    let has_births = fs::metadata(std::env::temp_dir()).unwrap().created().is_ok();
    for copy in copies.into_iter().take(if has_births { 5 } else { 4 }) {
        assert!(is_noticed(false, copy, |_| ()) && is_noticed(true, copy, |_| ()), "{copy}");
    }
}

#[test]
fn so_it_is_after_any_change_to_a_closed_folder_or_if_it_is_said_to_be_restored() {
    assert!(is_noticed(true, NEW_PAYLOAD, |_| ()));
    assert!(is_noticed(true, "cat backup/store/index/run > own/store/index/run", |_| ()));
    assert!(is_noticed(false, NEW_PAYLOAD, |root| forget_note(root).unwrap()));
}

/// A known issue: see journal/bugs/power-cut-empties-a-restored-folder.md.
#[test]
#[should_panic(expected = "the copy is taken for durable")]
fn and_after_such_a_change_to_the_folder_of_a_killed_process() {
    assert!(is_noticed(false, NEW_PAYLOAD, |_| ()), "the copy is taken for durable");
}

#[test]
#[cfg(target_os = "linux")]
fn a_mount_point_counts_as_a_file_system_of_its_own() {
    let found = Vec::from_iter(file_systems(Path::new("/")));
    assert!(["/", "/proc"].iter().all(|path| found.contains(&path.into())), "{found:?}");
}
