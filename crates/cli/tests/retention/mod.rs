//! `space retain` and `cluster expire`.

use std::{fs, time::Duration};

use instep_net::clock_ms;
use instep_server::testing::wait_for;
use serde_json::{Value, json};

use super::{
    ACCESS, Shell,
    backups::{addresses, enrol, follow, put, rebuild, rebuild_with, sync, wait_for_the_backup},
    restoring::in_shell,
    three_nodes,
};

pub fn sleep_until(time_ms: &Value) {
    std::thread::sleep(Duration::from_millis((time_ms.as_u64().unwrap() + 1).saturating_sub(clock_ms())));
}

/// Saves a note, and waits until it is old enough to expire.
fn put_and_age(shell: &Shell) {
    let note = put(shell, "ada", b"a note");
    sync(shell, "ada");
    let shown = shell.json(&format!("get {note} --device ada"));
    assert_eq!(shown["type"], "note");
    sleep_until(&shown["expires_ms"]);
}

/// Sets a rule by which the one note so far expires, and waits for that.
pub fn expire_the_note(shell: &Shell) {
    let rules = shell.json(&format!("space retain north --type note --keep 1s --even-if-edited --yes {ACCESS}"));
    sleep_until(&rules[0]["next_expiry_ms"]);
    assert_eq!(shell.json("cluster expire c --yes")[0]["expired"], 1);
}

fn objects(shell: &Shell) -> Value {
    shell.json(&format!("space retain north {ACCESS}"))[0]["objects"].clone()
}

#[test]
fn objects_expire_once_asked_for_and_left_alone_and_a_restore_brings_back_neither_them_nor_an_older_rule() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    put(&shell, "ada", b"from before the rule");
    sync(&shell, "ada");
    let retain = format!("space retain north --type note {ACCESS} --keep");
    shell.fails(2, &format!("{retain} 0s"), "from 1s");
    shell.fails(2, &format!("{retain} 1s"), "levels off at about");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
    assert_eq!(shell.json(&format!("{retain} 1s --yes"))[0]["keep_ms"], 1000);
    sync(&shell, "ada");
    shell.run("table note --device ada");
    put_and_age(&shell);
    shell.run("cluster backup c b");
    let rows = || {
        let output = shell.command("query --device ada").arg("SELECT 'rows ' || count(*) AS n FROM note").output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    assert!(rows().contains("rows 2"), "{}", rows());

    let held = &shell.json("cluster expire c --yes")[0];
    assert_eq!([&held["expired"], &held["held_back"]], [0, 2]);
    sleep_until(&held["held_until_ms"]);
    shell.fails(2, "cluster expire c", "would expire 2 objects");
    assert_eq!(shell.json("cluster expire c --yes")[0]["expired"], 2);
    sync(&shell, "ada");
    assert!(rows().contains("rows 0"), "{}", rows());

    shell.run(&format!("{retain} 1s --even-if-edited --yes"));
    let entries = fs::read_dir(shell.path("c/journal")).unwrap().count();
    put_and_age(&shell);
    assert_eq!(shell.json("cluster expire c --yes")[0]["expired"], 1);
    assert_eq!(fs::read_dir(shell.path("c/journal")).unwrap().count(), entries);
    shell.run(&format!("{retain} 30d --yes"));

    drop(nodes);
    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.fails(1, "cluster expire c --yes", "closed");
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}"))[0]["keep_ms"], 30 * 86_400_000u64);
    assert_eq!(objects(&shell), 0);
}

#[test]
fn a_mistaken_expiry_is_undone_by_a_restore_and_the_old_backup_then_takes_no_more_of_that_space() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    put(&shell, "ada", b"needed after all");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let before = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    expire_the_note(&shell);
    shell.run("cluster backup c b");

    drop(nodes);
    let _nodes = rebuild_with("--separate", &shell, &addresses(&shell), &start);
    shell.run(&format!("cluster restore c b --until {before} --yes"));
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], 1);
    shell.fails(1, "cluster backup c b --undo-days 0", "new folder");
}

#[test]
fn a_restore_passes_over_the_erasure_of_an_object_that_has_since_expired() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let note = put(&shell, "ada", b"personal");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    shell.run(&format!("space erase north {note} --yes {ACCESS}"));
    expire_the_note(&shell);

    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    assert_eq!(objects(&shell), 0);
}

#[test]
fn a_rule_that_was_lifted_and_set_again_after_the_backup_stands_from_that_time_whatever_a_tablet_brings_back() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let retain = format!("space retain north {ACCESS} --type note --yes --keep");
    shell.run(&format!("{retain} 30d"));
    shell.run("cluster backup c b");
    shell.run(&format!("{retain} forever"));
    // So that the tablet's return shows in the members.
    let witness = instep_net::generate_key().id().to_string();
    shell.run(&format!("space grant north {witness} --role reader {ACCESS}"));
    sync(&shell, "ada");
    put(&shell, "ada", b"in no period of its own");
    sync(&shell, "ada");
    let rules = shell.json(&format!("{retain} 30d"));

    drop(nodes);
    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    wait_for("the tablet to bring back the edits and the note", || {
        sync(&shell, "ada");
        let has_edits = shell.run(&format!("space members north {ACCESS}")).contains(&witness);
        (has_edits && shell.json(&format!("space list {ACCESS}"))[0]["objects"] == 1).then_some(())
    });
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), rules);
}

fn write(shell: &Shell, options: &str, content: &str) -> String {
    fs::write(shell.path("content"), content).unwrap();
    shell.run(&format!("put content {options}")).trim().into()
}

fn notes(shell: &Shell, device: &str) -> Vec<String> {
    sync(shell, device);
    let listed = shell.json(&format!("ls --type note --device {device}"));
    listed["objects"].as_array().unwrap().iter().map(|note| note["id"].as_str().unwrap().into()).collect()
}

fn refused(shell: &Shell, device: &str) -> Value {
    // It fails if any write is refused meanwhile.
    shell.command(&format!("sync --timeout 60 --device {device}")).output().unwrap();
    shell.json(&format!("status --device {device}"))["refused"].clone()
}

#[test]
fn a_retry_saves_the_new_objects_of_a_device_that_had_not_heard_of_the_rule_and_brings_back_no_expired_one() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "office", "north");
    enrol(&shell, "ada", "north");
    shell.run("pace paused --device ada");
    put(&shell, "ada", b"expires");
    in_shell(&shell, "cp -a ada copy");
    shell.run("pace live --device ada");
    sync(&shell, "ada");
    expire_the_note(&shell);
    let photo = "photo".repeat(100_000);
    let old = write(&shell, "--type note --key form-17 --device copy", &photo);
    write(&shell, &format!("--object {old} --as json --device copy"), r#"{"caption": "Clip"}"#);

    shell.run("pace live --device copy");
    assert_eq!(refused(&shell, "copy"), 3);
    shell.run("refused --retry --device copy");
    assert_eq!(refused(&shell, "copy"), 1);
    let [new] = &notes(&shell, "office")[..] else { panic!("not just the new note is saved") };
    assert_eq!(shell.json(&format!("get {new} --device office"))["value"]["caption"], "Clip");
    assert!(shell.run(&format!("get {new} --device office")) == photo);
    assert_eq!(write(&shell, "--type note --key form-17 --device copy", &photo), *new);

    shell.run("refused --retry --as-new --device copy");
    assert_eq!(refused(&shell, "copy"), 0);
    let read = |id: &String| shell.run(&format!("get {id} --device office"));
    assert_eq!(
        notes(&shell, "office").iter().filter(|id| read(id) == "expires").count(),
        1,
        "the app has asked for it"
    );
}

#[test]
fn a_restored_folders_repeat_in_another_period_makes_no_second_object_and_a_retry_moves_its_edits() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space retain north --type note --keep 30d --yes {ACCESS}"));
    enrol(&shell, "ada", "north");
    shell.run("pace paused --device ada");
    in_shell(&shell, "cp -a ada copy");
    shell.run("pace live --device ada");
    shell.run(&format!("space retain north --type note --keep 31536007s --yes {ACCESS}"));
    sync(&shell, "ada");
    let first = write(&shell, "--type note --key form-17 --wait --device ada", r#"{"litres": 40}"#);
    write(&shell, &format!("--object {first} --wait --device ada"), r#"{"litres": 41}"#);

    let second = write(&shell, "--type note --key form-17 --device copy", r#"{"litres": 40}"#);
    assert_ne!(second, first);
    write(&shell, &format!("--object {second} --device copy"), r#"{"seen": true}"#);
    shell.run("pace live --device copy");
    assert_eq!(refused(&shell, "copy"), 2);
    shell.run("refused --retry --device copy");
    assert_eq!(refused(&shell, "copy"), 0);
    assert_eq!(notes(&shell, "copy"), [first.as_str()]);
    let note = shell.json(&format!("get {first} --device copy"));
    assert_eq!(json!([note["value"], note["conflicts"]]), json!([{"litres": 41, "seen": true}, []]));
}

#[test]
fn a_repeat_makes_a_second_object_only_if_the_restored_cluster_lacks_its_original() {
    assert_eq!([false, true].map(objects_after_a_restore_and_a_repeat), [2, 1]);
}

fn objects_after_a_restore_and_a_repeat(has_followed: bool) -> usize {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space retain north --type note --keep 30d --yes {ACCESS}"));
    enrol(&shell, "ada", "north");
    in_shell(&shell, "cp -a ada copy");
    shell.run("pace paused --device copy");
    shell.run(&format!("space retain north --type note --keep 31536007s --yes {ACCESS}"));
    shell.run("cluster backup c b");
    let following = has_followed.then(|| follow(&shell));
    let repeat = write(&shell, "--type note --key form-17 --device copy", r#"{"litres": 40}"#);
    sync(&shell, "ada");
    let original = write(&shell, "--type note --key form-17 --wait --device ada", r#"{"litres": 40}"#);
    assert_ne!(repeat, original, "the copy has heard of the new rule");
    if has_followed {
        wait_for_the_backup(&shell);
    }
    drop((following, nodes));

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    shell.run("pace live --device copy");
    // It fails if the repeat is refused.
    _ = shell.command("sync --timeout 60 --device copy").output();
    let listed = wait_for("the original to come back", || {
        sync(&shell, "ada");
        Some(notes(&shell, "copy")).filter(|listed| listed.contains(&original))
    });
    listed.len()
}
