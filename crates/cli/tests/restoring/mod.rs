//! Restoring a cluster, and the commands that change its map.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use instep_model::{Change, Heads, Kind, MemberEdit, NodeInfo, Root, SecretKey, SpaceId};
use instep_net::{generate_key, read_cluster};
use instep_node::{AdminReply, AdminRequest, Status};
use instep_server::testing::{block_on, reserve_port, wait_for};
use instep_wire::{Record, ToDevice, ToNode};
use rustix::fs::{Mode, OFlags};
use serde_json::json;

use crate::backups::{addresses, rebuild};
use crate::zones_and_cuts::wait_for_status;
use crate::{ACCESS, Running, Shell, once_recovered, signal, three_nodes};

/// A thread ends the call that it is in before it stops.
const UNTIL_STOPPED: &str = "while grep -h ^State /proc/$node/task/*/status | grep -qv stopped; do sleep 0.01; done";

/// As [`three_nodes`], but they have run and have saved the space `old`.
fn stopped_with_a_space(shell: &Shell) -> (impl Fn(usize) -> Running, impl Sized) {
    let (start, ports) = three_nodes(shell);
    let _nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create old {ACCESS}"));
    shell.run("cluster status c --wait 30");
    (start, ports)
}

fn restore(shell: &Shell, node: usize) -> Running {
    let run = format!("node run --cluster c/cluster.toml --key c/node-{node}.key --data d{node} --recover");
    Running { child: shell.command(&run).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() }
}

fn ask(client: &instep_net::Client, node: &NodeInfo, request: &AdminRequest) -> Option<Box<Status>> {
    let ask = async {
        let mut session = client.session(node);
        session.send(&ToNode::Admin(instep_wire::encode(request)));
        session.receive().await
    };
    let ToDevice::Admin(reply) = block_on(ask).ok()? else { return None };
    let AdminReply::Status(status) = instep_wire::decode(&reply).ok()? else { return None };
    Some(status)
}

fn require_birth_times(shell: &Shell) {
    fs::metadata(shell.path("d0")).unwrap().created().expect("set TMPDIR to a file system that keeps birth times");
}

pub fn in_shell(shell: &Shell, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(shell.path("")).status().unwrap().success());
}

#[test]
fn folders_that_are_copied_back_stay_closed_until_all_have_been_seen_and_opened() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let stolen = generate_key().id();
    in_shell(&shell, "mkdir backup; cp -a d0 d1 d2 backup");
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create new {ACCESS}"));
    assert_eq!(shell.json("cluster status c --wait 30")["closed"], false);
    drop(nodes);

    // With no flag, only the folders' birth times tell this from a restart.
    in_shell(&shell, "rm -r d0 d1 d2; cp -a backup/. .");
    require_birth_times(&shell);
    let _first = [0, 1].map(&start);
    let is_closed = || shell.command("cluster status c").output().unwrap().stdout.windows(5).any(|it| it == b"\"old\"");
    wait_for("the space to be listed", || is_closed().then_some(()));
    shell.fails(1, "cluster open c", "nodes [2] do not answer");
    let _last = start(2);
    assert_eq!(once_recovered(&shell, "c")["closed_spaces"][0]["name"], "old");
    shell.run(&format!("space revoke new {stolen} {ACCESS}"));
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 2\n");

    let status = shell.json("cluster status c --wait 30");
    let version = read_cluster(&shell.path("c/cluster.toml")).unwrap().version;
    assert!(version > 1_000_000 && json!([status["closed"], status["map_version"]]) == json!([false, version]));
    shell.fails(3, &format!("space revoke other {stolen} {ACCESS}"), "space list");
}

#[test]
fn a_folder_from_after_a_nodes_removal_is_restored_with_the_newest_cluster_file() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = Vec::from([0, 1, 2].map(&start));
    shell.run("cluster status c --wait 30");
    let (_port, address) = reserve_port();
    shell.run(&format!("cluster add-node c {address} --no-wait"));
    nodes.push(start(3));
    shell.run(&format!("cluster add-node c {address}"));
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    // Node 0 would free a space that had gone to the new node.
    let is_on_first = |name: &String| map.owners(&SpaceId::named(&map.admin, name)).contains(&0);
    let name = (0..).map(|number| format!("s{number}")).find(is_on_first).unwrap();
    shell.run(&format!("space create {name} {ACCESS}"));
    shell.run("cluster status c --wait 30");
    let client = instep_net::Client::new(admin, map.clone());
    shell.run("cluster remove-node c 0");
    wait_for("it to leave", || ask(&client, &map.nodes[0], &AdminRequest::Status).filter(|status| status.removed));
    shell.fails(1, "cluster replace-node c 0", "node 0 has been removed");
    nodes.clear();

    shell.fails(2, "node run --cluster c/cluster.toml --key c/node-0.key --data d0", "is not the key of any node");
    in_shell(&shell, "rm -r d1 d2 d3");
    nodes.extend((1..4).map(&start));
    shell.run("cluster restore c d0 --yes");
    once_recovered(&shell, "c");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 1\n");
}

#[test]
fn folders_from_before_and_after_spaces_have_moved_are_not_opened_in_place_and_a_rebuild_has_all() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = Vec::from([0, 1, 2].map(&start));
    for space in 0..40 {
        shell.run(&format!("space create s{space} {ACCESS}"));
    }
    wait_for("node 0 to have all", || (shell.json("cluster status c")["nodes"][0]["spaces"] == 40).then_some(()));
    nodes[0].end_with("TERM");
    in_shell(&shell, "mkdir backup; cp -a d0 backup");
    nodes[0] = start(0);
    let (_port, address) = reserve_port();
    shell.run("cluster status c --wait 30");
    shell.run(&format!("cluster add-node c {address} --no-wait"));
    nodes.push(start(3));
    shell.run(&format!("cluster add-node c {address}"));
    nodes.clear();

    in_shell(&shell, "rm -r d0 d2 d3; cp -a backup/. .");
    nodes.extend((0..4).map(|node| restore(&shell, node)));
    assert!(once_recovered(&shell, "c")["kept_spaces"]["0"].is_array());
    shell.fails(1, "cluster open c", "instep cluster rebuild");
    nodes.clear();
    let _nodes = rebuild(&shell, &addresses(&shell)[..3], &start);
    shell.run("cluster restore c d0 d1 --yes");
    once_recovered(&shell, "c");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 40\n");
}

#[test]
fn a_space_that_comes_back_after_the_operator_has_looked_is_not_opened_unseen() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let _nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let device = instep_net::Client::new(generate_key(), read_cluster(&shell.path("c/cluster.toml")).unwrap());
    let bring_back = |name: &str| {
        let space = SpaceId::named(&admin.id(), name);
        let (root, edit) = (Root::members(space, admin.id()), MemberEdit::Create { name: name.into() });
        let change =
            Change::sign(&admin, root.id(), Heads::one(root.id().as_change()), 1, Kind::Opaque, edit.payload());
        let (record, mut records) =
            (Record { ty: root.ty, nonce: Some(root.nonce), change: change.unwrap() }, Vec::new());
        record.encode(&mut records);
        wait_for("the space to come back", || {
            _ = block_on(async {
                let mut session = device.session(&device.map().nodes[0]);
                session.send(&ToNode::Offer { space, standing: None, records: records.clone().into() });
                session.receive().await
            });
            shell.run(&format!("space list {ACCESS}")).contains(name).then_some(())
        });
    };
    bring_back("north");
    assert_eq!(once_recovered(&shell, "c")["closed_spaces"][0]["name"], "north");
    bring_back("south");
    shell.fails(1, "cluster open c", "\"south\" had not been listed");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 2\n");
    // The command is repeated, with no look in between.
    bring_back("west");
    shell.fails(1, "cluster open c", "\"west\" had not been listed");
}

#[test]
fn a_clusters_first_closure_is_not_opened_before_it_has_been_listed() {
    let shell = Shell::new();
    let (_, _ports) = stopped_with_a_space(&shell);
    let _nodes = [0, 1, 2].map(|node| restore(&shell, node));
    in_shell(&shell, "cp -a c elsewhere");
    once_recovered(&shell, "elsewhere");
    shell.fails(1, "cluster open c", "\"old\" had not been listed");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 1\n");
}

#[test]
fn a_second_restore_is_not_opened_on_a_list_that_was_made_while_a_node_was_down() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let [restored @ .., down] = [0, 1, 2].map(|node| restore(&shell, node));
    once_recovered(&shell, "c");
    drop(down);
    shell.run("cluster status c");
    drop(restored);
    let _nodes = [restore(&shell, 0), restore(&shell, 1), start(2)];
    in_shell(&shell, "cp -a c elsewhere");
    once_recovered(&shell, "elsewhere");
    shell.fails(1, "cluster open c", "more has been lost");
}

#[test]
fn a_map_command_waits_behind_another_and_its_repeat_proposes_no_rival() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let [stopped, _staying @ ..] = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    let [(_first, first), (_second, second)] = [(); 2].map(|()| reserve_port());
    shell.run(&format!("cluster add-node c {first}@east --no-wait"));
    // With two of four nodes away, the next proposal cannot be chosen.
    drop(stopped);
    for _ in 0..2 {
        assert_eq!(
            shell.run(&format!("cluster add-node c {second}@ --no-wait")),
            "map version 3 is proposed, with 5 nodes\n"
        );
    }
    assert!(!shell.path("c/node-5.key").exists());
    let mut removal = shell.command("cluster remove-node c 1 --no-wait").stderr(Stdio::piped()).spawn().unwrap();
    let mut notes = BufReader::new(removal.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|note| note.contains("has been proposed, and goes first")));
    let _later = [0, 3, 4].map(&start);
    assert!(removal.wait().unwrap().success(), "{:?}", Vec::from_iter(notes));
    // A removal is refused if a node that is starting takes long to read the leaver.
    wait_for_status(&shell, "those that stay to be ready", |status| {
        status["nodes"].as_array().unwrap().iter().all(|node| node["index"] == 1 || node["ready"] == true)
    });
    shell.run("cluster remove-node c 1");

    let (_third, third) = reserve_port();
    shell.run(&format!("cluster replace-node c 3 --address {third} --no-wait"));
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let nodes = Vec::from_iter(map.nodes.iter().map(|node| (node.index, &*node.zone)));
    assert_eq!((map.version, nodes), (5, vec![(0, ""), (2, ""), (4, ""), (5, "east")]));
}

#[test]
fn map_commands_that_are_started_together_take_turns() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    let ports = [(); 4].map(|()| reserve_port());
    let add = |(_, address): &(_, _)| shell.command(&format!("cluster add-node c {address}")).spawn().unwrap();
    // They all wait for this turn, and so go for the next together.
    let turn = fs::File::open(shell.path("c/admin.key")).unwrap();
    turn.lock_shared().unwrap();
    let commands = Vec::from_iter(ports[..3].iter().map(add));
    std::thread::sleep(std::time::Duration::from_secs(2));
    let has_gone_ahead = shell.path("c/node-3.key").exists();
    turn.unlock().unwrap();
    assert_eq!(Vec::from_iter(commands.into_iter().map(|mut it| it.wait().unwrap().code())), [Some(0); 3]);
    assert!(!has_gone_ahead, "a command has not waited for its turn");
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    assert_eq!((map.version, Vec::from_iter(map.nodes.iter().map(|node| node.index))), (4, Vec::from_iter(0..6)));

    // As if it had come second to a removal.
    shell.run("cluster remove-node c 0");
    shell.fails(1, &format!("cluster replace-node c 0 --address {}", ports[3].1), "no node is at");
}

#[test]
fn a_map_command_follows_a_map_that_is_chosen_between_its_look_and_its_proposal() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c --nodes 4", "ready");
    let (file, (_port, address)) = (shell.path("elsewhere/cluster.toml"), reserve_port());
    let text = fs::read(shell.path("c/cluster.toml")).unwrap();
    // The command reads its cluster file at the start, and again after its look. A pipe holds it up there.
    in_shell(&shell, "mkdir elsewhere; cp c/admin.key elsewhere; mkfifo elsewhere/cluster.toml pipe");
    let child = shell.command(&format!("cluster add-node elsewhere {address} --no-wait")).spawn().unwrap();
    let mut command = Running { child, nodes: Vec::new() };
    let open = || rustix::fs::open(&file, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok();
    let at_the_start = wait_for("the command to start", open);
    in_shell(&shell, "mv pipe elsewhere/cluster.toml");
    fs::File::from(at_the_start).write_all(&text).unwrap();
    let after_the_look = wait_for("the command to look", open);
    in_shell(&shell, "rm elsewhere/cluster.toml; cp c/cluster.toml elsewhere");
    shell.run("cluster remove-node c 3");
    fs::File::from(after_the_look).write_all(&text).unwrap();
    assert!(command.child.wait().unwrap().success());
    let map = read_cluster(&file).unwrap();
    assert_eq!((map.version, map.nodes.len()), (3, 4));
    assert_eq!(map.nodes[3].address, address.to_string());
}

#[test]
fn a_command_that_accepts_a_loss_lets_an_earlier_proposal_go_first() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    drop(nodes);
    // Both wait for the third, and so do not vote.
    let _staying = [0, 1].map(&start);
    let [(_first, first), (_second, second)] = [(); 2].map(|()| reserve_port());
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let grown = |key: SecretKey| {
        let node = NodeInfo { index: 3, id: key.id(), address: first.to_string(), zone: String::new() };
        (key, map.successor(&admin, map.nodes.iter().cloned().chain([node]).collect()).unwrap())
    };
    // Of two rivals, the nodes prefer the one with the higher hash.
    let (key, next) = std::iter::repeat_with(generate_key).map(grown).find(|(_, next)| next.hash().0[0] == 0).unwrap();
    instep_net::write_key(&shell.path("c/node-3.key"), &key).unwrap();
    instep_net::write_cluster(&shell.path("c/cluster.toml"), &next).unwrap();
    let (client, request) = (instep_net::Client::new(admin, map.clone()), AdminRequest::Propose(next));
    wait_for("the proposal", || ask(&client, &map.nodes[0], &request));
    let _added = start(3);
    shell.run(&format!("cluster replace-node c 2 --address {second} --accept-loss --no-wait"));
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    assert_eq!((map.version, Vec::from_iter(map.nodes.iter().map(|node| node.index))), (3, vec![0, 1, 3, 4]));
}

#[test]
fn a_map_command_proposes_again_if_the_only_node_with_its_proposal_is_wiped() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let (proposer, (_port, address)) = (start(0), reserve_port());
    let report = || shell.command("cluster status c").output().unwrap().stdout;
    wait_for("it to answer", || (!report().is_empty()).then_some(()));
    let replace = format!("cluster replace-node c 1 --address {address} --accept-loss");
    let mut command = Running { child: shell.command(&replace).spawn().unwrap(), nodes: Vec::new() };
    let map = wait_for("the draft", || read_cluster(&shell.path("c/cluster.toml")).ok().filter(|it| it.version == 2));
    let client = instep_net::Client::new(instep_net::read_key(&shell.path("c/admin.key")).unwrap(), map.clone());
    let new = start(3);
    wait_for("the proposal", || ask(&client, &map.nodes[0], &AdminRequest::Status)?.proposals.pop());
    drop((proposer, new));
    in_shell(&shell, "rm -r d0 d3");
    let _empty = [0, 3].map(&start);
    // The command has to look while the cluster file's map is all that any node knows.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let _last = start(2);
    assert!(wait_for("the command to end", || command.child.try_wait().unwrap()).success());
}

#[test]
fn a_node_that_loses_its_disk_while_it_is_leaving_starts_again_and_saves() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let ([mut leaver, stopped, _staying], (_port, address)) = ([0, 1, 2].map(&start), reserve_port());
    shell.run("cluster status c --wait 30");
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let client = instep_net::Client::new(instep_net::read_key(&shell.path("c/admin.key")).unwrap(), map.clone());
    shell.run(&format!("cluster replace-node c 0 --address {address} --no-wait"));
    for loss in ["rm -r d0", "truncate -s 0 d0/ledger-?"] {
        drop(leaver);
        in_shell(&shell, loss);
        leaver = start(0);
        wait_for("it to refill", || {
            assert_eq!(leaver.child.try_wait().unwrap(), None, "it does not start after {loss}");
            ask(&client, &map.nodes[0], &AdminRequest::Status).filter(|it| it.ready && it.spaces == 1)
        });
    }
    drop(stopped);
    shell.run(&format!("space grant old {} --role reader {ACCESS}", generate_key().id()));
}

/// Starts nodes 0 to 2 on a replacement of node 2 that cannot end, since its successor does not run.
fn replacing_node_2(shell: &Shell, start: impl Fn(usize) -> Running) -> ([Running; 3], impl Sized) {
    let (nodes, (port, address)) = ([0, 1, 2].map(start), reserve_port());
    shell.run("cluster status c --wait 30");
    in_shell(shell, "cp -a c before");
    shell.run(&format!("cluster replace-node c 2 --address {address} --no-wait"));
    until_status_has(shell, 3, ", copied ");
    (nodes, port)
}

fn until_status_has(shell: &Shell, count: usize, text: &str) {
    let status = || String::from_utf8(shell.command("cluster status c").output().unwrap().stdout).unwrap();
    wait_for(text, || (status().matches(text).count() == count).then_some(()));
}

#[test]
fn a_map_command_ends_although_the_node_that_leaves_is_cut_off_from_the_others() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let ([_staying @ .., leaver], _port) = replacing_node_2(&shell, &start);
    drop(leaver);
    let _new = start(3);
    shell.run("cluster replace-node c 2");
    let ((_unused, nowhere), map) = (reserve_port(), read_cluster(&shell.path("c/cluster.toml")).unwrap());
    let routes = Vec::from_iter(map.nodes.iter().map(|node| format!("--route {}={nowhere}", node.address))).join(" ");
    let spawn = |line: &str| Running { child: shell.command(line).spawn().unwrap(), nodes: Vec::new() };
    let _leaver = spawn(&format!("node run --cluster c/cluster.toml --key c/node-2.key --data d2 {routes}"));
    let before = read_cluster(&shell.path("before/cluster.toml")).unwrap();
    let client = instep_net::Client::new(instep_net::read_key(&shell.path("c/admin.key")).unwrap(), map);
    wait_for("it to answer", || ask(&client, &before.nodes[2], &AdminRequest::Status)?.transition);
    let mut command = spawn("cluster replace-node before 2");
    assert!(wait_for("the command to end", || command.child.try_wait().unwrap()).success());
}

#[test]
fn a_loss_is_accepted_for_the_node_that_is_named_alone_and_even_if_its_removal_had_ended_before_a_restore() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (mut nodes, _port) = replacing_node_2(&shell, &start);
    assert!(nodes.iter().all(|node| signal("STOP", node.child.id())));
    for node in &mut nodes {
        _ = node.end_with("KILL");
    }
    let _survivors = [0, 1].map(&start);
    until_status_has(&shell, 2, "only copy");
    in_shell(&shell, "echo 'removed, not replaced' | tee c/node-7.removed >c/node-2.removed");
    shell.run("cluster remove-node c 7 --accept-loss --no-wait");
    // A node that has been given up is passed over only once its links have had time to come up.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(shell.run("cluster status c").matches("only copy").count(), 2, "another node has been given up");

    shell.fails(1, "cluster replace-node c 2 --no-wait", "node 2 has been removed");
    shell.run("cluster replace-node c 2 --accept-loss --no-wait");
    until_status_has(&shell, 0, "only copy");
    assert_eq!(fs::read_to_string(shell.path("c/node-2.removed")).unwrap(), "removed, not replaced\n");
}

/// Leaves the folders of the other two where `cluster up` looks for them.
fn crashed_while_replacing_node_2(shell: &Shell, start: impl Fn(usize) -> Running) -> impl Sized {
    let (mut nodes, port) = replacing_node_2(shell, start);
    assert!(nodes.iter().all(|node| signal("STOP", node.child.id())));
    for node in &mut nodes {
        _ = node.end_with("KILL");
    }
    in_shell(shell, "mv d0 c/node-0; mv d1 c/node-1");
    port
}

#[test]
fn a_local_cluster_starts_a_leaving_node_whose_folder_is_gone_if_the_others_wait_for_it() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let _port = crashed_while_replacing_node_2(&shell, &start);
    let _up = shell.start("cluster up c", "node 0");
    assert_eq!(shell.json("cluster status c --wait 30")["spaces"], 1);
}

#[test]
fn a_local_cluster_goes_on_if_such_a_node_cannot_start() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let _port = crashed_while_replacing_node_2(&shell, &start);
    in_shell(&shell, "touch c/node-2");
    let _up = shell.start("cluster up c", "node 0");
    // By then it has started node 2, and seen it end.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let _by_hand = start(2);
    assert_eq!(shell.json("cluster status c --wait 30")["spaces"], 1);
}

#[test]
fn a_local_cluster_goes_on_if_the_port_of_a_former_node_with_a_folder_is_taken() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    let _port = crashed_while_replacing_node_2(&shell, &start);
    in_shell(&shell, "cp -a d2 c/node-2");
    let _by_hand = start(2);
    let status = || shell.command("cluster status before").output().unwrap().stdout;
    wait_for("node 2 to answer", || (!status().is_empty()).then_some(()));
    let _up = shell.start("cluster up c", "node 2");
    // By then it has seen its own node 2 end.
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(shell.json("cluster status c --wait 30")["spaces"], 1);
}

#[test]
fn the_key_of_a_replaced_node_does_not_take_its_successors_address() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let _nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    shell.run("cluster replace-node c 0 --no-wait");
    shell.fails(2, "node run --cluster c/cluster.toml --key c/node-0.key --data empty", "is not the key of any node");
}

#[test]
fn a_local_cluster_starts_the_node_that_it_was_removing_when_it_was_stopped() {
    let shell = Shell::new();
    let up = shell.start("cluster up c --nodes 4", "ready");
    shell.run(&format!("space create depot {ACCESS}"));
    drop(up);
    in_shell(&shell, "mkdir before; cp -a c/node-3 before");
    let up = shell.start("cluster up c", "ready");
    shell.run("cluster remove-node c 3");
    drop(up);
    assert_eq!(shell.start("cluster up c", "ready").nodes.len(), 3);
    in_shell(&shell, "rm -r c/node-3; mv before/node-3 c");
    assert_eq!(shell.start("cluster up c", "ready").nodes.len(), 4);
}

#[test]
fn spaces_are_created_with_a_cluster_file_whose_only_remaining_node_does_not_own_them() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    fs::copy(shell.path("c/cluster.toml"), shell.path("first.toml")).unwrap();
    let ports = [(); 3].map(|()| reserve_port());
    for (at, (_, address)) in ports.iter().enumerate() {
        let command = ["replace-node c 0 --address", "replace-node c 1 --address", "add-node c"][at];
        shell.run(&format!("cluster {command} {address}"));
    }
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let is_elsewhere = |name: &String| !map.owners(&SpaceId::named(&map.admin, name)).contains(&2);
    for name in (0..).map(|number| format!("s{number}")).filter(is_elsewhere).take(3) {
        shell.run(&format!("space create {name} --cluster first.toml --admin c/admin.key"));
    }
}

#[test]
fn a_node_that_leaves_during_the_next_change_reports_none() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let [leaver, _staying @ ..] = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    let [(_first, first), (_second, second)] = [(); 2].map(|()| reserve_port());
    shell.run(&format!("cluster add-node c {first} --no-wait"));
    let _added = start(3);
    shell.run(&format!("cluster add-node c {first}"));
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    drop(leaver);
    shell.run("cluster remove-node c 0");
    shell.run(&format!("cluster add-node c {second} --no-wait"));
    let _back = start(0);
    let client = instep_net::Client::new(admin, map.clone());
    let has_left = || ask(&client, &map.nodes[0], &AdminRequest::Status).filter(|status| status.removed);
    let status = wait_for("the node to leave", has_left);
    assert!(status.transition.is_none());
}

#[test]
fn snapshots_that_are_copied_over_the_folders_close_the_spaces_if_they_lack_a_revocation() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let (nodes, stolen) = ([0, 1, 2].map(&start), generate_key().id());
    shell.run(&format!("space create old {ACCESS}"));
    shell.run(&format!("space grant old {stolen} --role writer {ACCESS}"));
    shell.run("cluster status c --wait 30");
    require_birth_times(&shell);
    let all = nodes.each_ref().map(|node| node.child.id().to_string()).join(" ");
    let stop = format!("kill -STOP {all}; for node in {all}; do {UNTIL_STOPPED}; done");
    in_shell(&shell, &format!("{stop}; mkdir backup; cp -a d0 d1 d2 backup; kill -CONT {all}"));
    shell.run(&format!("space revoke old {stolen} {ACCESS}"));
    drop(nodes);
    in_shell(&shell, "cp -a backup/. .");
    let _nodes = [0, 1, 2].map(&start);
    assert_eq!(once_recovered(&shell, "c")["closed"], true, "the restore is taken for a restart");
}

#[test]
fn a_revocation_that_is_gone_from_the_end_of_a_log_counts_as_a_loss_before_the_ledger_knows_of_it() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let ([wiped, damaged, stale], stolen) = ([0, 1, 2].map(&start), generate_key().id());
    shell.run(&format!("space create old {ACCESS}"));
    shell.run(&format!("space grant old {stolen} --role writer {ACCESS}"));
    shell.run("cluster status c --wait 30");
    require_birth_times(&shell);
    drop(stale);
    let stop = format!("node={}; kill -STOP $node; {UNTIL_STOPPED}", damaged.child.id());
    in_shell(&shell, &format!("{stop}; mkdir before; cp -a d1/store d1/ledger-? before; kill -CONT $node"));
    shell.run(&format!("space revoke old {stolen} {ACCESS}"));
    drop((wiped, damaged));
    // So the files are if a start cuts the last record off, and the node died before its next checkpoint.
    in_shell(&shell, "rm -r d0 d1/store; cp -a before/. d1");
    let _nodes = [0, 1, 2].map(&start);
    assert_eq!(once_recovered(&shell, "c")["closed"], true, "the loss is taken for a torn write");
}

#[test]
fn backups_of_a_release_that_left_no_mark_close_the_spaces_and_its_own_folders_do_not() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let is_closed_after = |script: &str| {
        in_shell(&shell, script);
        let _nodes = [0, 1, 2].map(&start);
        once_recovered(&shell, "c")["closed"] == true
    };
    assert!(!is_closed_after("true") && !is_closed_after("rm -f d?/born-*"));
    require_birth_times(&shell);
    assert!(is_closed_after("rm d?/born-*; tar --mtime yesterday -cf all.tar d?; rm -r d?; tar -xf all.tar"));
}

#[test]
fn a_cluster_is_not_opened_with_a_key_that_was_replaced_after_the_backups() {
    let shell = Shell::new();
    let (start, _ports) = stopped_with_a_space(&shell);
    in_shell(&shell, "mkdir backup; cp -a d0 d1 d2 backup");
    let (nodes, (_port, address)) = ([0, 1, 2].map(&start), reserve_port());
    let replace = format!("cluster replace-node c 1 --address {address}");
    shell.run("cluster status c --wait 30");
    shell.run(&format!("{replace} --no-wait"));
    let new = start(3);
    shell.run(&replace);
    drop((nodes, new));

    in_shell(&shell, "rm -r d0 d1 d2 d3; cp -a backup/. .");
    let mut nodes = [0, 1, 2].map(|node| restore(&shell, node));
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let client = instep_net::Client::new(admin, map.clone());
    for node in [0, 2] {
        let status = || ask(&client, map.node(node).unwrap(), &AdminRequest::Status);
        wait_for("the others to read each other", || {
            status().filter(|it| it.awaited.is_empty() && !it.closure.is_empty())
        });
    }
    shell.fails(1, "cluster open c", "node 1 had been replaced");
    nodes[1].end_with("TERM");
    let replace = format!("{replace} --accept-loss");
    // The first successor's key is on its machine alone, which may be in other hands.
    in_shell(&shell, "rm c/node-3.key");
    shell.run(&format!("{replace} --no-wait"));
    assert_eq!(read_cluster(&shell.path("c/cluster.toml")).unwrap().nodes[2].index, 4, "a number is used again");
    let _new = start(4);
    shell.run(&replace);
    once_recovered(&shell, "c");
    assert_eq!(shell.run("cluster open c"), "the cluster is open to devices; spaces that were closed: 1\n");
}
