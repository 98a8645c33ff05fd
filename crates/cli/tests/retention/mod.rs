//! `space retain` and `cluster expire`.

use std::{fs, time::Duration};

use instep_net::clock_ms;
use instep_server::testing::wait_for;
use serde_json::{Value, json};

use super::{
    ACCESS, Shell,
    backups::{addresses, enrol, put, rebuild, rebuild_with, sync},
    three_nodes,
};

fn sleep_until(time_ms: &Value) {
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
