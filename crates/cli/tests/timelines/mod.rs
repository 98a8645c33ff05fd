//! Deletions that a folder lacks, because it is older or because it has gone on without them.

use std::time::SystemTime;

use instep_model::{Change, Heads, Kind, Payload, Root, SpaceId};
use instep_net::{Client, clock_ms, generate_key, read_cluster, read_key};
use instep_server::testing::block_on;
use instep_wire::Record;
use serde_json::{Value, json};

use crate::backups::{addresses, enrol, put, rebuild, rebuild_with, sync};
use crate::restoring::in_shell;
use crate::retention::sleep_until;
use crate::{ACCESS, Running, Shell, once_recovered, three_nodes};

const EXPIRE: &str = "cluster expire c --yes";

fn deletions() -> [String; 2] {
    [EXPIRE.into(), format!("space delete north --yes {ACCESS}")]
}

/// Saves a change to the one note, which is from before any rule.
fn write_note(shell: &Shell, time_ms: u64) {
    let key = read_key(&shell.path("c/admin.key")).unwrap();
    let space = SpaceId::named(&key.id(), "north");
    let root = Root { space, ty: "note".parse().unwrap(), author: key.id(), nonce: [0; 16] };
    let parents = Heads::one(root.id().as_change());
    let change = Change::sign(&key, root.id(), parents, time_ms, Kind::Opaque, Payload::Inline("".into())).unwrap();
    let client = Client::new(key, read_cluster(&shell.path("c/cluster.toml")).unwrap());
    block_on(client.offer(space, &[Record { ty: root.ty, nonce: Some(root.nonce), change }])).unwrap();
}

/// A space with a note of this time, which is due to expire.
fn site(shell: &Shell, start: impl Fn(usize) -> Running, time_ms: u64) -> Vec<Running> {
    let nodes = Vec::from([0, 1, 2].map(start));
    shell.run(&format!("space create north {ACCESS}"));
    write_note(shell, time_ms);
    let rules = shell.json(&format!("space retain north --type note --keep 1s --even-if-edited --yes {ACCESS}"));
    sleep_until(&rules[0]["next_expiry_ms"]);
    nodes
}

/// Runs a script while the nodes are stopped, with all that is saved on each.
fn while_stopped(shell: &Shell, nodes: &mut Vec<Running>, start: impl Fn(usize) -> Running, script: &str) {
    shell.run("cluster status c --wait 30");
    restart(shell, nodes, start, script);
    shell.run("cluster status c --wait 30");
}

fn restart(shell: &Shell, nodes: &mut Vec<Running>, start: impl Fn(usize) -> Running, script: &str) {
    for mut node in nodes.drain(..) {
        node.end_with("TERM");
    }
    in_shell(shell, script);
    nodes.extend([0, 1, 2].map(start));
}

const COPY: &str = "mkdir early; cp -a d0 d1 d2 early";
const PUT_BACK: &str = "rm -r d0 d1 d2; cp -a early/. .";
/// Without their marks and times, the copies pass for the folders themselves, as snapshots do.
const ROLL_BACK: &str = "rm -r d0 d1 d2; cp -r early/. .; rm d?/born-*";

fn objects(shell: &Shell) -> Value {
    let spaces = shell.json(&format!("space list {ACCESS}"));
    if spaces == json!([]) { json!(0) } else { spaces[0]["objects"].clone() }
}

#[test]
fn a_fast_clock_does_not_keep_a_deletion_from_an_older_folder() {
    for deletion in deletions() {
        let shell = Shell::new();
        let (start, _ports) = three_nodes(&shell);
        let mut nodes = site(&shell, &start, clock_ms() + 3_600_000);
        while_stopped(&shell, &mut nodes, &start, COPY);
        shell.run(&deletion);
        nodes.clear();

        let _nodes = rebuild(&shell, &addresses(&shell), &start);
        // That makes the space again, ahead of the restore.
        once_recovered(&shell, "c");
        shell.run(&format!("space revoke north {} {ACCESS}", generate_key().id()));
        shell.run("cluster restore c early/d0 --yes");
        assert_eq!(objects(&shell), 0, "{deletion}");
    }
}

#[test]
fn opening_repeats_a_deletion_in_older_folders_and_not_in_those_that_have_gone_on_without_it() {
    for (deletion, has_gone_on) in deletions().iter().flat_map(|it| [(it, false), (it, true)]) {
        let shell = Shell::new();
        let (start, _ports) = three_nodes(&shell);
        let mut nodes = site(&shell, &start, 0);
        while_stopped(&shell, &mut nodes, &start, COPY);
        shell.run(deletion);
        if has_gone_on {
            restart(&shell, &mut nodes, &start, ROLL_BACK);
            write_note(&shell, 1);
            restart(&shell, &mut nodes, &start, &format!("rm -r early; {COPY}; {PUT_BACK}"));
        } else {
            restart(&shell, &mut nodes, &start, PUT_BACK);
        }
        once_recovered(&shell, "c");

        if has_gone_on && deletion != EXPIRE {
            shell.fails(1, "cluster open c", "the journal has the deletion of the space");
        } else {
            shell.run("cluster open c");
        }
        assert_eq!(objects(&shell), u64::from(has_gone_on), "{deletion}");
    }
}

/// The nodes' folders have lost a deletion unnoticed, and have since saved an edit by a clock that is far behind.
fn go_on_without(deletion: &str, shell: &Shell, start: impl Fn(usize) -> Running) {
    let mut nodes = site(shell, &start, 0);
    while_stopped(shell, &mut nodes, &start, COPY);
    shell.run(deletion);
    shell.run("cluster backup c b");
    restart(shell, &mut nodes, &start, ROLL_BACK);
    write_note(shell, 1);
}

#[test]
fn a_slow_clock_does_not_let_a_lost_deletion_reach_a_folder_that_has_gone_on_without_it() {
    for deletion in deletions() {
        let shell = Shell::new();
        let (start, _ports) = three_nodes(&shell);
        go_on_without(&deletion, &shell, &start);
        let _nodes = rebuild(&shell, &addresses(&shell), &start);
        if deletion == EXPIRE {
            shell.fails(1, "cluster restore c b d0 d1 --yes", "would delete objects");
            shell.run("cluster restore c d0 d1 --yes");
            assert_eq!(objects(&shell), 1);
        } else {
            shell.fails(1, "cluster restore c d0 d1 --yes", "the journal has the deletion of the space");
        }
    }
}

#[test]
fn a_folder_with_a_lost_cutoff_is_not_restored_beside_one_that_has_a_later_edit() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = site(&shell, &start, 0);
    while_stopped(&shell, &mut nodes, &start, COPY);
    shell.run(EXPIRE);
    restart(&shell, &mut nodes, &start, &format!("mkdir cut; cp -a d0 d1 cut; {ROLL_BACK}"));
    write_note(&shell, clock_ms());
    nodes.clear();

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(1, "cluster restore c cut/d0 cut/d1 d0 d1 --yes", "would delete objects");
    shell.run("cluster restore c d0 d1 --yes");
    assert_eq!(objects(&shell), 1);
}

#[test]
fn a_restore_to_a_time_undoes_only_the_named_erasures_of_a_spaces_own_admin() {
    restore_between_erasures(false);
}

#[test]
fn it_does_so_although_all_owners_restart_before_the_repair() {
    restore_between_erasures(true);
}

#[test]
fn a_restore_to_a_time_erases_nothing_that_it_has_brought_back_and_fails_if_a_named_erasure_stays() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let [early, late] = [b"wanted", b"a slip"].map(|text| put(&shell, "ada", text));
    sync(&shell, "ada");
    shell.run(&format!("space erase north {early} --yes {ACCESS}"));
    shell.run("cluster backup c b");
    std::thread::sleep(std::time::Duration::from_secs(1));
    let between = humantime::format_rfc3339_micros(SystemTime::now());
    std::thread::sleep(std::time::Duration::from_secs(1));
    shell.run(&format!("space erase north {late} --yes {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild_with("--separate", &shell, &addresses(&shell), &start);
    let restore = format!("cluster restore c b --until {between} --yes");
    let lacking = format!("but 1 object of --undo-erasure, such as {early}");
    shell.fails(1, &format!("{restore} --undo-erasure {early} --undo-erasure {late}"), &lacking);
    shell.run(&restore);
    shell.run("cluster open c");
    enrol(&shell, "ben", "north");
    assert_eq!(shell.run(&format!("get {late} --device ben")), "a slip");
}

fn restore_between_erasures(do_owners_restart: bool) {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = Vec::from([0, 1, 2].map(&start));
    shell.run(&format!("space create north {ACCESS}"));
    let ada = enrol(&shell, "ada", "north");
    shell.run(&format!("space grant north {ada} --role admin {ACCESS}"));
    let [wanted, mistaken] = [b"wanted", b"a slip"].map(|text| put(&shell, "ada", text));
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let erase =
        |id| shell.run(&format!("space erase north {id} --yes --cluster c/cluster.toml --admin ada/device.key"));
    erase(&wanted);
    // The journal's times are late by as long as the owners take to answer.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let between = humantime::format_rfc3339_micros(SystemTime::now());
    std::thread::sleep(std::time::Duration::from_secs(1));
    erase(&mistaken);
    if do_owners_restart {
        while_stopped(&shell, &mut nodes, &start, "true");
    }
    shell.run("cluster repair c");
    drop(nodes);

    let _nodes = rebuild_with("--separate", &shell, &addresses(&shell), &start);
    let restore = format!("cluster restore c b --until {between}");
    shell.fails(2, &restore, "the erasure of 2 objects stays");
    shell.fails(2, &format!("{restore} --undo-erasure 99"), "no erasure in file 99");
    shell.run(&format!("{restore} --undo-erasure {mistaken} --yes"));
    shell.run("cluster open c");
    enrol(&shell, "ben", "north");
    let is_back = shell.command(&format!("get {wanted} --device ben")).output().unwrap().status.success();
    assert!(!is_back, "an earlier erasure is undone");
    shell.fails(3, &format!("get {wanted} --device ben"), "has been erased");
    assert_eq!(shell.run(&format!("get {mistaken} --device ben")), "a slip");
}

#[test]
fn a_repair_notices_that_all_disks_have_been_rolled_back_and_not_that_they_have_restarted() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = site(&shell, &start, 0);
    shell.run("cluster repair c");
    while_stopped(&shell, &mut nodes, &start, COPY);
    write_note(&shell, 1);
    while_stopped(&shell, &mut nodes, &start, "true");
    shell.run("cluster repair c");

    while_stopped(&shell, &mut nodes, &start, ROLL_BACK);
    for _ in 0..2 {
        shell.fails(1, "cluster repair c", "have been rolled back");
    }
    shell.run("cluster open c");
    shell.run("cluster repair c");
}

#[test]
fn opening_deletes_no_restored_space_for_an_entry_that_the_restore_has_not_seen() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = site(&shell, &start, 0);
    while_stopped(&shell, &mut nodes, &start, COPY);
    shell.run(&deletions()[1]);
    restart(&shell, &mut nodes, &start, &format!("{ROLL_BACK}; mv c/journal ."));
    write_note(&shell, clock_ms());
    nodes.clear();

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c d0 d1 --yes");
    in_shell(&shell, "rm -r c/journal; mv journal c");
    shell.fails(1, "cluster open c", "the journal has the deletion of the space");
}
