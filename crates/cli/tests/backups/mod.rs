//! Backing up a running cluster, rebuilding it, and restoring into it.

use std::fs;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use instep_net::{generate_key, read_cluster};
use instep_server::testing::{reserve_port, wait_for};
use serde_json::json;

use crate::restoring::in_shell;
use crate::{ACCESS, Running, Shell, once_recovered, signal, three_nodes};

pub fn enrol(shell: &Shell, device: &str, space: &str) -> String {
    let id = shell.run(&format!("device init {device} --cluster c/cluster.toml")).trim().to_owned();
    shell.run(&format!("space grant {space} {id} --role writer {ACCESS}"));
    shell.run(&format!("select --all --space {space} --device {device}"));
    sync(shell, device);
    id
}

pub fn sync(shell: &Shell, device: &str) {
    shell.run(&format!("sync --timeout 60 --device {device}"));
}

pub fn put(shell: &Shell, device: &str, bytes: &[u8]) -> String {
    fs::write(shell.path(&format!("{device}.txt")), bytes).unwrap();
    shell.run(&format!("put {device}.txt --type note --device {device}")).trim().into()
}

fn members(shell: &Shell, space: &str) -> String {
    shell.run(&format!("space members {space} {ACCESS}"))
}

/// Rebuilds the cluster at these addresses, and starts its nodes.
pub fn rebuild(shell: &Shell, addresses: &[String], start: impl Fn(usize) -> Running) -> Vec<Running> {
    rebuild_with("--yes", shell, addresses, start)
}

pub fn rebuild_with(
    option: &str,
    shell: &Shell,
    addresses: &[String],
    start: impl Fn(usize) -> Running,
) -> Vec<Running> {
    shell.run(&format!("cluster rebuild c {option} {}", addresses.join(" ")));
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    map.nodes.iter().map(|node| start(node.index.into())).collect()
}

/// Starts a backup that follows into `b`, and returns once it has all that was saved before.
pub fn follow(shell: &Shell) -> Running {
    let child = shell.command("cluster backup c b --follow").stderr(Stdio::null()).spawn().unwrap();
    let following = Running { child, nodes: Vec::new() };
    wait_for_the_backup(shell);
    following
}

pub fn wait_for_the_backup(shell: &Shell) {
    let began = Instant::now();
    wait_for("the backup to have all that is saved", || {
        let waited_s = began.elapsed().as_secs_f64();
        shell.json("cluster status c")["backup"]["lag_seconds"].as_f64().filter(|lag_s| *lag_s < waited_s)
    });
}

pub fn addresses(shell: &Shell) -> Vec<String> {
    read_cluster(&shell.path("c/cluster.toml")).unwrap().nodes.into_iter().map(|node| node.address).collect()
}

#[test]
fn a_cluster_is_backed_up_under_load_and_rebuilt_elsewhere_and_only_its_revoked_tablet_stays_out() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let [_, _, stolen] = ["ada", "ben", "stolen"].map(|device| enrol(&shell, device, "north"));
    let photo = Vec::from_iter((0..700_000u32).map(|at| b'a' + (at % 23) as u8));
    let only_in_backup = put(&shell, "stolen", &photo);
    sync(&shell, "stolen");
    let is_over = AtomicBool::new(false);
    let mut objects = std::thread::scope(|threads| {
        let writing = threads.spawn(|| {
            let mut objects = Vec::new();
            while !is_over.load(Relaxed) {
                objects.push(put(&shell, "stolen", b"under load"));
                sync(&shell, "stolen");
            }
            objects
        });
        let mut changes = 0;
        while changes < 15 && !writing.is_finished() {
            changes += shell.json("cluster backup c b")["changes"].as_u64().unwrap();
        }
        is_over.store(true, Relaxed);
        writing.join().unwrap()
    });
    shell.run("cluster backup c b");
    assert_eq!(shell.json("cluster backup c b")["changes"], 0);
    assert_eq!(shell.json("verify b")["objects"], objects.len() + 1, "no run repeats another's changes");
    objects.push(put(&shell, "ada", b"after the backup"));
    sync(&shell, "ada");
    // No device hears of this.
    shell.run(&format!("space revoke north {stolen} {ACCESS}"));
    let ports = [(); 2].map(|()| reserve_port());
    let elsewhere = [ports[0].1.to_string(), ports[1].1.to_string(), addresses(&shell).remove(1)];
    shell.fails(1, &format!("cluster rebuild c {}", elsewhere.join(" ")), "still answers");
    drop(nodes);
    in_shell(&shell, "rm -r d0 d1 d2");
    put(&shell, "stolen", b"from a thief");

    let _nodes = rebuild(&shell, &elsewhere, &start);
    assert_eq!(once_recovered(&shell, "c")["closed"], true);
    shell.fails(1, "cluster open c", "no restore has ended");
    shell.fails(2, "cluster restore c b", "nothing was restored");
    shell.run("cluster restore c b --yes");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 1\n");
    assert_eq!(shell.json("cluster status c --wait 30")["healthy"], true);

    // The tablets still have the old cluster file.
    sync(&shell, "ben");
    assert_eq!(shell.run(&format!("get {only_in_backup} --device ben")).as_bytes(), photo);
    shell.fails(5, "sync --timeout 60 --device stolen", "");
    sync(&shell, "ada");
    wait_for("the later work to come back", || {
        sync(&shell, "ada");
        sync(&shell, "ben");
        let listed = shell.run("ls --device ben --json");
        objects.iter().all(|object| listed.contains(object)).then_some(())
    });
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], objects.len() + 1);
    assert!(!members(&shell, "north").contains(&stolen));
}

#[test]
fn old_nodes_that_were_paused_at_a_rebuild_leave_and_send_their_tablet_on() {
    for reuses_an_address in [false, true] {
        let shell = Shell::new();
        let (start, _ports) = three_nodes(&shell);
        let [lost, old @ ..] = [0, 1, 2].map(&start);
        shell.run(&format!("space create north {ACCESS}"));
        enrol(&shell, "ada", "north");
        shell.run("cluster backup c b");
        drop(lost);
        let tell_old = |name| assert!(old.iter().all(|node| signal(name, node.child.id())));
        tell_old("STOP");
        let ports = [(); 3].map(|()| reserve_port());
        let mut elsewhere = ports.each_ref().map(|port| port.1.to_string());
        if reuses_an_address {
            elsewhere[0] = addresses(&shell).remove(0);
        }
        let _nodes = rebuild(&shell, &elsewhere, &start);
        shell.run("cluster restore c b --yes");
        shell.run("cluster open c");

        tell_old("CONT");
        put(&shell, "ada", b"after a long absence");
        wait_for("the rebuilt cluster to have the write", || {
            sync(&shell, "ada");
            (shell.json(&format!("space list {ACCESS}"))[0]["objects"] == 1).then_some(())
        });
    }
}

#[test]
fn the_journal_repeats_what_the_backup_lacks_and_never_gives_a_right() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    let [lowered, reinstated, raised, late] = [(); 4].map(|()| generate_key().id());
    shell.run(&format!("space create old {ACCESS}"));
    shell.run(&format!("space grant old {lowered} {reinstated} {raised} --role writer {ACCESS}"));
    shell.run("cluster backup c b");
    shell.run(&format!("space create new {ACCESS}"));
    // The later edits descend from this one, which is lost.
    for space in ["old", "new"] {
        shell.run(&format!("space grant {space} {late} --role writer {ACCESS}"));
        shell.run(&format!("space revoke {space} {late} {ACCESS}"));
    }
    shell.run(&format!("space grant old {lowered} --role reader {ACCESS}"));
    shell.run(&format!("space grant old {raised} --role admin {ACCESS}"));
    shell.run(&format!("space revoke old {reinstated} {ACCESS}"));
    shell.run(&format!("space grant old {reinstated} --role writer --reinstate {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    let mut expected = [format!("{lowered} reader\n"), format!("{reinstated} writer\n"), format!("{raised} writer\n")];
    expected.sort();
    assert_eq!(members(&shell, "old"), expected.concat());
    for space in ["old", "new"] {
        shell.fails(2, &format!("space grant {space} {late} --role writer {ACCESS}"), "has revoked");
    }
}

#[test]
fn one_space_is_restored_from_a_nodes_folder_into_a_cluster_that_has_not_noticed_its_loss() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (nodes, device) = ([0, 1, 2].map(&start), generate_key().id());
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
        shell.run(&format!("space grant {space} {device} --role reader {ACCESS}"));
    }
    shell.fails(2, "cluster restore c d0 --yes", "cannot restore from d0");
    drop(nodes);
    in_shell(&shell, "mkdir old; mv d0 d1 d2 old; cp -a old before");

    let _nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create west {ACCESS}"));
    shell.fails(2, "cluster restore c old/d0 old/d1 --space east", "no source has a space \"east\"");
    shell.fails(2, "cluster restore c old/d0 old/d1 --space north", &format!("grants {device} reader"));
    assert_eq!(shell.json("cluster status c")["closed"], false);
    let restored = shell.command("cluster restore c old/d0 old/d1 --space north --yes").output().unwrap();
    let notes = String::from_utf8_lossy(&restored.stderr);
    assert!(restored.status.success() && !notes.contains("damaged"), "{notes}");
    assert_eq!(restored.stdout, b"restored 2 changes of 1 space\n");
    let status = once_recovered(&shell, "c");
    assert_eq!(
        json!([status["spaces"], status["closed_spaces"][0]["name"], status["closed_spaces"][1]]),
        json!([2, "north", null])
    );
    shell.fails(1, "cluster backup c b", "\"north\": it is closed");
    shell.run("cluster open c");
    in_shell(&shell, "diff -r old before");
}

#[test]
fn a_readers_folder_gives_a_revoked_authors_work_only_if_the_operator_names_that_author() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let [ada, _, reader] = ["ada", "ben", "reader"].map(|device| enrol(&shell, device, "north"));
    shell.run(&format!("space grant north {reader} --role reader {ACCESS}"));
    put(&shell, "ada", b"in the backup");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    for device in ["ada", "ben"] {
        put(&shell, device, &device.as_bytes().repeat(100_000));
        sync(&shell, device);
    }
    sync(&shell, "reader");
    shell.run(&format!("space revoke north {ada} {ACCESS}"));
    drop(nodes);
    let objects = || shell.json(&format!("space list {ACCESS}"))[0]["objects"].clone();

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.fails(2, "cluster restore c reader --yes", "none of the devices' spaces");
    shell.fails(1, "cluster restore c b reader --yes", &format!("the present rights of {ada} forbid 1 change"));
    assert_eq!(objects(), 2);
    shell.run("cluster open c");
    shell.run(&format!("cluster restore c reader --trust-author {ada} --yes"));
    shell.run("cluster open c");
    assert_eq!(objects(), 3);
    assert!(!members(&shell, "north").contains(&ada));
}

#[test]
fn a_wrong_folder_is_named_and_left_alone() {
    let (shell, other) = (Shell::new(), Shell::new());
    let _up = [&shell, &other].map(|shell| shell.start("cluster up c", "ready"));
    other.run(&format!("cluster backup c {}", shell.path("theirs").display()));
    shell.fails(1, "cluster backup c theirs", "another cluster");
    shell.fails(2, "cluster restore c theirs", "another cluster");
    shell.fails(1, "cluster backup c c", "not empty");
    shell.fails(2, "cluster restore c c", "neither a backup nor");
    shell.fails(2, "cluster restore c nowhere", "not a folder");

    shell.run(&format!("space create north {ACCESS}"));
    shell.run("cluster backup c b");
    shell.fails(2, "cluster restore c b --until 2001-01-01T00:00:00Z", "rebuild --separate");
    in_shell(&shell, "rm b/packs/*");
    shell.fails(1, "verify b", "--full");
    assert_eq!(shell.json("cluster backup c b")["changes"], 1);
    shell.run("verify b");
}

#[test]
fn a_space_that_was_deleted_after_the_backup_stays_so_except_in_a_separate_cluster_of_an_earlier_time() {
    let shell = Shell::new();
    let up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let object = put(&shell, "ada", b"needed after all");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let before = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    shell.run(&format!("space delete north --yes {ACCESS}"));
    shell.fails(2, "cluster restore c b --yes", "deleted");

    let copy = Shell::new();
    in_shell(&shell, &format!("mkdir {0}; cp -a c/*.* c/journal {0}", copy.path("c").display()));
    let ports = [(); 3].map(|()| reserve_port());
    copy.run(&format!("cluster rebuild c {} {} {} --separate", ports[0].1, ports[1].1, ports[2].1));
    let _separate = copy.start("cluster up c", "ready");
    copy.run(&format!("cluster restore c {} --until {before} --yes", shell.path("b").display()));
    copy.run("cluster open c");
    enrol(&copy, "rescuer", "north");
    assert_eq!(copy.run(&format!("get {object} --device rescuer")), "needed after all");

    in_shell(&shell, "cp -a b later");
    shell.run("cluster backup c later");
    let verified = shell.run("verify later");
    copy.fails(1, &format!("cluster backup c {} --undo-days 0", shell.path("later").display()), "a new folder");
    assert_eq!(shell.run("verify later"), verified, "the old deletion has pruned a live space");

    drop(up);
    shell.run(&format!("cluster rebuild c --yes {}", addresses(&shell).join(" ")));
    let _up = shell.start("cluster up c", "ready");
    shell.run("cluster restore c b --yes");
    once_recovered(&shell, "c");
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space list {ACCESS}")), json!([]));
}

#[test]
fn a_local_cluster_that_is_rebuilt_at_other_addresses_starts_none_of_its_old_nodes() {
    let shell = Shell::new();
    let up = shell.start("cluster up c", "ready");
    let ports = [(); 3].map(|()| reserve_port());
    drop(up);
    shell.run(&format!("cluster rebuild c --yes {} {} {}", ports[0].1, ports[1].1, ports[2].1));
    assert_eq!(shell.start("cluster up c", "ready").nodes.len(), 3);
}

#[test]
fn a_tablet_saves_nothing_in_a_separate_cluster_at_its_own_nodes_addresses() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    shell.run("cluster backup c b");
    drop(nodes);

    in_shell(&shell, "cp -a c real");
    shell.run(&format!("cluster rebuild c --separate {}", addresses(&shell).join(" ")));
    let drill = [3, 4, 5].map(&start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    enrol(&shell, "tester", "north");
    put(&shell, "ada", b"real work");
    shell.fails(6, "sync --timeout 3 --device ada", "");
    drop(drill);

    in_shell(&shell, "rm -r c; mv real c");
    let _nodes = [0, 1, 2].map(&start);
    sync(&shell, "ada");
    enrol(&shell, "ben", "north");
    assert_eq!(shell.json("status --device ben")["present"], 1);
}

#[test]
#[cfg(target_os = "linux")]
fn on_a_terminal_a_rebuild_asks_whether_the_cluster_is_lost() {
    use std::io::Write;

    let shell = Shell::new();
    let (_start, _ports) = three_nodes(&shell);
    for (answer, is_rebuilt) in [("n", false), ("y", true)] {
        // A new terminal echoes what is written to it.
        let mut terminal = fs::File::options().read(true).write(true).open("/dev/ptmx").unwrap();
        writeln!(terminal, "{answer}").unwrap();
        let line = format!("cluster rebuild c {}", addresses(&shell).join(" "));
        assert_eq!(shell.command(&line).stdin(terminal).output().unwrap().status.success(), is_rebuilt);
        assert_eq!(shell.path("c/node-3.key").exists(), is_rebuilt);
    }
}

#[test]
fn a_restore_fails_for_a_space_whose_first_run_has_not_ended() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    shell.run("cluster backup c whole");
    shell.run("cluster restore c whole --space north --yes");
    once_recovered(&shell, "c");
    shell.fails(1, "cluster backup c b", "it is closed");

    shell.fails(1, "cluster restore c b --yes", "first run of 1 space has never ended");
    shell.run("cluster restore c b --space south --yes");
    shell.run("cluster restore c b whole --yes");
    shell.run("cluster open c");
    shell.run("cluster backup c b");
    shell.run("cluster restore c b --yes");
}

#[test]
fn a_backup_that_follows_can_be_verified_as_it_runs_and_restores_changes_payloads_and_the_journal() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let following = follow(&shell);
    shell.fails(1, "cluster backup c b", "another backup is using it");

    shell.run(&format!("space create south {ACCESS}"));
    let stolen = enrol(&shell, "stolen", "south");
    let photo = Vec::from_iter((0..700_000u32).map(|at| b'a' + (at % 23) as u8));
    let object = put(&shell, "stolen", &photo);
    sync(&shell, "stolen");
    shell.run(&format!("space revoke south {stolen} {ACCESS}"));
    wait_for_the_backup(&shell);
    wait_for("a copy of the journal", || shell.path("b/journal-copies").exists().then_some(()));
    let verified = shell.json("verify b");
    assert_eq!((&verified["sound"], &verified["objects"]), (&json!(true), &json!(1)));
    assert!(shell.run("cluster status c").contains("backup: at most "));
    drop((following, nodes));
    in_shell(&shell, "rm -r d0 d1 d2");

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    once_recovered(&shell, "c");
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    enrol(&shell, "ben", "south");
    assert_eq!(shell.run(&format!("get {object} --device ben")).as_bytes(), photo);
    assert!(!members(&shell, "south").contains(&stolen));
}
