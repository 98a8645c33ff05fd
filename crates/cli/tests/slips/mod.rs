//! An operator's slips, which must cost no data.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use instep_net::{generate_key, read_cluster};
use instep_server::testing::{reserve_port, wait_for};
use serde_json::json;

use crate::backups::{addresses, enrol, put, rebuild, sync};
use crate::restoring::in_shell;
use crate::{ACCESS, Running, Shell, once_recovered, signal, three_nodes};

#[test]
fn no_command_that_writes_takes_a_name_for_the_start_of_an_id() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    let id = shell.run(&format!("space create north {ACCESS}"));
    let (name, device) = (&id[..4], generate_key().id());
    for line in [
        format!("grant {name} {device} --role admin"),
        format!("revoke {name} {device}"),
        format!("retain {name} --type note --keep 1s --yes"),
        format!("erase {name} one --named note --yes"),
        format!("move {name}"),
        format!("delete {name} --yes"),
    ] {
        shell.fails(3, &format!("space {line} {ACCESS}"), "does not exist");
    }
    assert_eq!(shell.json(&format!("space members {name} {ACCESS}"))["name"], "north");
    assert_eq!(shell.json(&format!("space retain {name} {ACCESS}")), json!([]));
}

#[test]
fn a_script_has_to_say_whether_a_rebuild_is_a_drill() {
    let shell = Shell::new();
    let (_start, _ports) = three_nodes(&shell);
    shell.fails(2, &format!("cluster rebuild c {}", addresses(&shell).join(" ")), "--separate");
    assert_eq!(read_cluster(&shell.path("c/cluster.toml")).unwrap().version, 1);
}

#[test]
fn a_drill_that_says_the_cluster_is_lost_ends_it_and_all_its_work_comes_back_from_its_folders() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let real = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    shell.run("cluster backup c b");
    put(&shell, "ada", b"after the backup");
    sync(&shell, "ada");
    in_shell(&shell, "cp -a c real; rm -r ada");
    let tell_real = |name| assert!(real.iter().all(|node| signal(name, node.child.id())));

    // From the drill's network, the real nodes are out of reach.
    tell_real("STOP");
    let ports = [(); 3].map(|()| reserve_port());
    let _drill = rebuild(&shell, &ports.each_ref().map(|port| port.1.to_string()), &start);
    tell_real("CONT");
    let has_left = || (!shell.command("cluster backup real b").output().unwrap().status.success()).then_some(());
    wait_for("the real nodes to leave", has_left);

    drop(real);
    shell.run("cluster restore c b d0 d1 d2 --yes");
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], 1);
}

#[test]
fn a_separate_cluster_that_is_rebuilt_succeeds_itself_and_not_the_real_one() {
    let shell = Shell::new();
    let (_start, _ports) = three_nodes(&shell);
    let map = || read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let real = map();
    let [separate, rebuilt] = ["--separate", "--yes"].map(|option| {
        shell.run(&format!("cluster rebuild c {option} {}", addresses(&shell).join(" ")));
        map()
    });
    assert!(rebuilt.supersedes(&separate));
    assert!(!rebuilt.updates(&real));
}

#[test]
fn a_lost_space_that_a_restore_has_left_out_is_not_opened_empty() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    for space in ["north", "south", "gone"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    shell.run("cluster backup c b");
    shell.run(&format!("space delete gone --yes {ACCESS}"));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --space north --yes");
    once_recovered(&shell, "c");
    shell.fails(1, "cluster open c", "\"south\" is in the sources");
    in_shell(&shell, "cp -a c second; rm second/restores.json");
    shell.fails(1, "cluster open second", "a restore from another copy");
    shell.run("cluster restore second d0 --yes");
    shell.fails(1, "cluster open second", "a restore from another copy");
    shell.run("cluster restore c b --space south --yes");
    once_recovered(&shell, "second");
    shell.run("cluster open second");
    shell.run("cluster open c");
}

#[test]
fn a_restore_that_has_stopped_is_not_ended_by_one_of_another_space_or_source() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    shell.run("cluster backup c b");
    in_shell(&shell, "cp -a b older");
    shell.run(&format!("space grant north {} --role reader {ACCESS}", generate_key().id()));
    shell.run("cluster backup c b");
    // It stops when it reads the journal again, which is after it has begun.
    let interrupt = || {
        let mut restore = shell.command("cluster restore c b --space north");
        let mut restore = restore.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut notes = BufReader::new(restore.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(notes.any(|line| line.contains("Go on?")));
        fs::write(shell.path("c/journal/00000099.json"), "").unwrap();
        writeln!(restore.stdin.take().unwrap(), "y").unwrap();
        assert!(!restore.wait().unwrap().success());
        fs::remove_file(shell.path("c/journal/00000099.json")).unwrap();
    };

    interrupt();
    shell.run("cluster restore c b --space south --yes");
    shell.fails(1, "cluster open c", "the restore of \"north\" from b");
    in_shell(&shell, "mv b moved; mv older b");
    shell.run("cluster restore c b --space north --yes");
    shell.fails(1, "cluster open c", "the restore of \"north\" from b");
    shell.run("cluster restore c moved --space north --yes");
    shell.run("cluster open c");

    interrupt();
    shell.run("cluster restore c moved --space north --yes");
    shell.run("cluster open c");

    interrupt();
    in_shell(&shell, "cp -a c drill");
    let ports = [(); 3].map(|()| reserve_port());
    shell.run(&format!("cluster rebuild drill --separate {} {} {}", ports[0].1, ports[1].1, ports[2].1));
    let _drill = shell.start("cluster up drill", "ready");
    shell.run("cluster restore drill b --space south --yes");
    shell.run("cluster open drill");

    shell.run(&format!("space delete north --yes {ACCESS}"));
    shell.run("cluster restore c b --yes");
    once_recovered(&shell, "c");
    shell.run("cluster open c");
}

#[test]
fn nodes_that_only_a_draft_leaves_out_are_found_and_are_not_taken_for_lost() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    let ports = [(); 2].map(|()| reserve_port());
    let replace = format!("cluster replace-node c 1={} 2={}", ports[0].1, ports[1].1);
    let replacing = Running { child: shell.command(&replace).spawn().unwrap(), nodes: Vec::new() };
    let file = || read_cluster(&shell.path("c/cluster.toml")).unwrap();
    wait_for("the draft", || (file().version > 1).then_some(()));
    drop(replacing);
    nodes[0].end_with("KILL");

    assert_eq!(shell.json("cluster status c")["map_version"], 1);
    let rebuild = format!("cluster rebuild c --yes {}", addresses(&shell).join(" "));
    shell.fails(1, &rebuild, "still answers");
    drop(nodes);
    shell.run(&rebuild);
    assert_eq!(file().superseded.len(), 5);
}
