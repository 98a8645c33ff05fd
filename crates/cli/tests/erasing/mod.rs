//! `space erase`, and a search of all files for what it has erased.

use std::fs;
use std::path::{Path, PathBuf};

use instep_server::testing::{reserve_port, wait_for};
use memchr::memmem;
use serde_json::json;

use crate::backups::{addresses, enrol, put, rebuild, rebuild_with, sync};
use crate::restoring::in_shell;
use crate::retention::expire_the_note;
use crate::{ACCESS, Shell, three_nodes};

/// One word, so that a search index has it whole.
const MARKER: &str = "zannsmithoflarchroad";
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

fn has_marker(bytes: &[u8]) -> bool {
    let decode = |at: usize| {
        let len = zstd::zstd_safe::find_frame_compressed_size(&bytes[at..]).ok()?;
        zstd::decode_all(&bytes[at..at + len]).ok()
    };
    memmem::find(bytes, MARKER.as_bytes()).is_some()
        || memmem::find_iter(bytes, &ZSTD_MAGIC).filter_map(decode).any(|decoded| has_marker(&decoded))
}

fn files_with_marker(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_with_marker(&entry.path())).collect(),
        Err(_) => Vec::from_iter(has_marker(&fs::read(path).unwrap_or_default()).then(|| path.into())),
    }
}

#[test]
fn erased_objects_leave_the_files_of_nodes_devices_tables_and_backups() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let _nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    for device in ["ada", "ben"] {
        enrol(&shell, device, "north");
    }
    let rows = (0..4000).map(|at| json!({"id": format!("K-{at}"), "name": if at % 2 == 0 { MARKER } else { "Kim" }, "plan": "a small roof, with a battery"}));
    fs::write(shell.path("rows.jsonl"), String::from_iter(rows.map(|row| format!("{row}\n")))).unwrap();
    shell.run("import --records rows.jsonl --type customer --name-field id --device ada");
    let photo = put(&shell, "ada", MARKER.repeat(5000).as_bytes());
    for device in ["ada", "ben"] {
        sync(&shell, device);
    }
    shell.run("table customer --search name --device ben");
    shell.run("cluster backup c b");
    let folders = ["d0", "d1", "d2", "ada", "ben/store", "ben/derived", "b"];
    for folder in folders {
        wait_for(folder, || files_with_marker(&shell.path(folder)).pop());
    }
    let cursor = shell.json("changed --device ben")["next"].as_str().unwrap().to_owned();

    shell.fails(2, &format!("space erase north {photo} {ACCESS}"), "answer y");
    shell.fails(2, &format!("space erase north {} --yes {ACCESS}", &photo[..12]), "whole id");
    shell.fails(3, &format!("space erase north {photo} {} --yes {ACCESS}", "0".repeat(64)), "lacks 1 of the objects");
    shell.fails(
        5,
        &format!("space erase north {photo} --yes --cluster c/cluster.toml --admin ada/device.key"),
        "admins",
    );
    let names = String::from_iter((0..2000).map(|at| format!("K-{}\r\n", 2 * at)));
    fs::write(shell.path("names"), format!("\u{feff}{names} \n")).unwrap();
    for objects in [&photo, "--named customer --from names", &photo] {
        shell.run(&format!("space erase north {objects} --yes {ACCESS}"));
    }
    for device in ["ada", "ben"] {
        sync(&shell, device);
        assert_eq!(files_with_marker(&shell.path(device)), Vec::<PathBuf>::new());
    }
    shell.run("cluster backup c b --undo-days 0");
    for folder in folders {
        wait_for(folder, || files_with_marker(&shell.path(folder)).is_empty().then_some(()));
    }
    shell.fails(3, &format!("get {photo} --device ben"), "has been erased");
    assert_eq!(shell.run(&format!("changed --after {cursor} --device ben")).matches("(erased)").count(), 2001);
    assert_eq!(shell.run("ls --device ben").matches("(erased)").count(), 2001);
    let imported = shell.json("import --records rows.jsonl --type customer --name-field id --device ada");
    assert_eq!(imported, json!({"imported": 2000, "passed_over": 2000}));
    let counted = shell.command("query --device ben").arg("SELECT count(*) n FROM customer").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&counted.stdout), "n\n2000\n");
    shell.run("verify ben");
}

#[test]
fn the_journal_erases_again_what_a_backup_or_an_old_tablet_brings_back() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let backed_up = put(&shell, "ada", MARKER.as_bytes());
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let later = put(&shell, "ada", MARKER.as_bytes());
    sync(&shell, "ada");
    shell.run(&format!("space erase north {backed_up} {later} --yes {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    sync(&shell, "ada");
    for object in [backed_up, later] {
        shell.fails(3, &format!("get {object} --device ada"), "has been erased");
    }
    for folder in ["ada", "d3", "d4", "d5"] {
        wait_for(folder, || files_with_marker(&shell.path(folder)).is_empty().then_some(()));
    }
}

#[test]
fn only_a_separate_cluster_can_be_restored_to_before_an_erasure() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let object = put(&shell, "ada", MARKER.as_bytes());
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let until = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    shell.run(&format!("space erase north {object} --yes {ACCESS}"));
    shell.run("cluster backup c b");
    let restore = format!("cluster restore c b --until {until} --undo-erasure {object} --yes");
    shell.fails(2, &restore, "rebuild --separate");
    sync(&shell, "ada");
    shell.fails(3, &format!("get {object} --device ada"), "has been erased");
    drop(nodes);

    let nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(2, &restore, "rebuild --separate");
    drop(nodes);

    let _nodes = rebuild_with("--separate", &shell, &addresses(&shell), &start);
    shell.fails(2, "cluster restore c b --until 2001-01-01T00:00:00Z", "the sources have no changes");
    shell.run(&restore);
    shell.run("cluster open c");
    enrol(&shell, "rescuer", "north");
    assert_eq!(shell.run(&format!("get {object} --device rescuer")), MARKER);

    shell.run(&format!("space retain north --type reading --keep 365d --yes {ACCESS}"));
    shell.fails(2, &restore, "already has the rule");
}

#[test]
fn a_device_keeps_no_content_of_a_space_that_it_has_left() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    save_marked_note(&shell);
    shell.run("leave --space north --device ada");
    assert_eq!(files_with_marker(&shell.path("ada")), Vec::<PathBuf>::new());
}

#[test]
fn a_device_keeps_nothing_of_an_object_that_was_erased_and_has_expired_in_its_absence() {
    erase_and_expire_in_an_absence(false);
}

#[test]
fn a_table_keeps_nothing_of_an_object_that_was_erased_and_has_expired_in_its_devices_absence() {
    erase_and_expire_in_an_absence(true);
}

fn save_marked_note(shell: &Shell) -> String {
    shell.run(&format!("space create north {ACCESS}"));
    enrol(shell, "ada", "north");
    fs::write(shell.path("note.json"), json!({"name": MARKER}).to_string()).unwrap();
    shell.run("put note.json --type note --wait --device ada").trim().into()
}

fn erase_and_expire_in_an_absence(has_table: bool) {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    let note = save_marked_note(&shell);
    if has_table {
        shell.run("table note --device ada");
        assert!(shell.command("query --device ada").arg("SELECT id FROM note").output().unwrap().status.success());
    }
    shell.run(&format!("space erase north {note} --yes {ACCESS}"));
    expire_the_note(&shell);
    sync(&shell, "ada");
    assert_eq!(files_with_marker(&shell.path("ada")), Vec::<PathBuf>::new());
}

#[test]
fn all_kinds_of_object_of_a_deleted_space_come_back_by_way_of_a_separate_cluster() {
    let (shell, copy) = (Shell::new(), Shell::new());
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let (order, photo) = (json!({"no": "WO-1", "note": "007"}), "photo".repeat(100_000));
    fs::write(shell.path("orders.jsonl"), order.to_string()).unwrap();
    fs::create_dir(shell.path("files")).unwrap();
    fs::write(shell.path("files/site.txt"), &photo).unwrap();
    const RECORDS: &str = "--records orders.jsonl --type order --name-field no";
    shell.run(&format!("import {RECORDS} --device ada"));
    shell.run("import files --type photo --device ada");
    let put = |options: &str, content: &str| {
        fs::write(shell.path("content"), content).unwrap();
        shell.run(&format!("put content {options} --device ada")).trim().to_owned()
    };
    let scan = put("--type scan --as bytes", &photo);
    let bare = put("--type scan --as bytes", "");
    let form = put("--type scan --name F-1", &json!({"scans": {&scan: true}, "first": bare}).to_string());
    put(&format!("--object {form} --as bytes"), "signature");
    put(&format!("--object {scan} --as json"), &json!({"caption": "Clip", "form": form}).to_string());
    let list = put("--type scan --as json", "[1]");
    let file = put("--type scan --as json", r#"{"$file": true, "path": "a/plan.txt", "seen": true}"#);
    put(&format!("--object {file} --as bytes"), "plan");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let until = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    shell.run(&format!("space delete north --yes {ACCESS}"));

    in_shell(
        &shell,
        &format!(
            "rm -r files orders.jsonl; mkdir {0}/c; cp -a c/*.* c/journal {0}/c; cp -a b {0}",
            copy.path("").display()
        ),
    );
    let ports = [(); 3].map(|()| reserve_port());
    copy.run(&format!("cluster rebuild c --separate {} {} {}", ports[0].1, ports[1].1, ports[2].1));
    let _separate = copy.start("cluster up c", "ready");
    copy.run(&format!("cluster restore c b --space north --until {until} --yes"));
    copy.run("cluster open c");
    enrol(&copy, "rescuer", "north");
    copy.run(&format!("export {RECORDS} --device rescuer"));
    copy.run("export files --type photo --device rescuer");
    copy.run("export scans --type scan --device rescuer");

    in_shell(&copy, &format!("cp -a files scans orders.jsonl {}", shell.path("").display()));
    shell.run(&format!("space create again {ACCESS}"));
    enrol(&shell, "ben", "again");
    shell.run(&format!("import {RECORDS} --device ben"));
    shell.run("import files --type photo --device ben");
    let ids = &shell.json("import scans --objects --device ben")["ids"];
    sync(&shell, "ben");
    enrol(&shell, "office", "again");
    let [scan, bare, form, list, file] = [scan, bare, form, list, file].map(|old| ids[old].as_str().unwrap());
    assert_eq!(shell.json("export back --type scan --device office")["exported"], 10);
    // Its new ids are an edit, so its row is written too.
    assert!(shell.path(&format!("back/scan/{form}.about")).exists());
    for (path, content) in [
        (scan.into(), photo.clone()),
        (format!("{scan}.json"), json!({"caption": "Clip", "form": form}).to_string()),
        (bare.into(), String::new()),
        (form.into(), "signature".into()),
        (format!("{form}.json"), json!({"first": bare, "scans": {scan: true}}).to_string()),
        (format!("{form}.name"), "F-1".into()),
        (format!("{list}.json"), "[1]".into()),
        (format!("{file}.json"), r#"{"$file": true, "path": "a/plan.txt", "seen": true}"#.into()),
        ("../a/plan.txt".into(), "plan".into()),
    ] {
        assert!(fs::read_to_string(shell.path("back/scan").join(&path)).unwrap().trim_end() == content, "{path}");
    }
    shell.run("export back --type photo --device office");
    assert_eq!(fs::read_to_string(shell.path("back/site.txt")).unwrap(), photo);
    let rows = shell.run("export --records - --type order --name-field no --device office");
    assert_eq!(rows.parse::<serde_json::Value>().unwrap(), order);
}
