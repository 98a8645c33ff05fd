//! Commands that change many nodes, move spaces or withdraw a change: what they refuse, and what they leave in the folder.
//! `checks/record` plays them under load.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use instep_model::{ClusterMap, NodeIndex, NodeInfo, SpaceId};
use instep_net::{read_cluster, read_key, write_cluster};
use instep_node::{AdminReply, AdminRequest};
use instep_server::testing::{TestCluster, block_on, reserve_port, wait_for};
use serde_json::json;

use crate::backups::{enrol, sync};
use crate::zones_and_cuts::{create_spaces, init, start, start_all, wait_for_status};
use crate::{ACCESS, Running, Shell, signal};

const SIX: [&str; 6] = ["@a", "@b", "@c", "@a", "@b", "@c"];

fn map_of(shell: &Shell) -> ClusterMap {
    read_cluster(&shell.path("c/cluster.toml")).unwrap()
}

fn owners_of(map: &ClusterMap, space: usize) -> [NodeIndex; 3] {
    map.owners(&SpaceId::named(&map.admin, &format!("s{space}")))
}

fn spawn(shell: &Shell, line: &str) -> Running {
    Running { child: shell.command(line).spawn().unwrap(), nodes: Vec::new() }
}

#[test]
fn a_list_with_one_mistake_changes_nothing() {
    let shell = Shell::new();
    let _ports = init(&shell, &SIX);
    let _nodes = start_all(&shell, 6, "");
    create_spaces(&shell, 1);
    shell.run("cluster status c --wait 30");
    let (map, files) = (map_of(&shell), fs::read_dir(shell.path("c")).unwrap().count());
    let ([(_one, one), (_other, other)], taken) = ([(); 2].map(|()| reserve_port()), &map.nodes[5].address);
    for (code, line, cause) in [
        (2, format!("add-node c {one}@a {one}@b"), "named twice"),
        (2, format!("add-node c {one}@a {other}"), "names none"),
        (2, format!("add-node c {one}@d {other}@D"), "would be two zones"),
        (2, "remove-node c 1 1".into(), "named twice"),
        (3, "remove-node c 1 19".into(), "there is no node 19"),
        (2, "remove-node c 0 1 2 3".into(), "needs 3 nodes"),
        (2, format!("replace-node c 1={one} 4={taken}"), "is the address of node 5"),
        (2, format!("replace-node c 1={one} 4="), "is not a HOST:PORT"),
        (2, format!("replace-node c 1 4 --address {one}"), "N=HOST:PORT"),
        (2, format!("replace-node c {one}"), "a node's number"),
        (2, "replace-node c 0 1 2 3 4 5".into(), "has to stay"),
        (2, format!("set-address c 1 {taken}"), "is the address of node 5"),
        (2, format!("set-address c 1 {one}@c"), "keeps its zone"),
        (3, format!("set-address c 19 {one}"), "there is no node 19"),
    ] {
        shell.fails(code, &format!("cluster {line}"), cause);
    }
    for (to, cause) in
        [("0,1", "three different"), ("0,1,1", "three different"), ("0,1,3", "share a zone"), ("0,1,9", "no node 9")]
    {
        shell.fails(2, &format!("space move s0 --to {to} {ACCESS}"), cause);
    }
    shell.fails(3, &format!("space move nowhere {ACCESS}"), "does not exist");
    for command in ["abort", "repair", "rebalance"] {
        shell.run(&format!("cluster {command} c"));
    }
    assert_eq!((map_of(&shell), fs::read_dir(shell.path("c")).unwrap().count()), (map, files));
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], 1);
}

#[test]
fn nothing_is_proposed_until_every_new_node_answers_and_a_mistyped_one_is_corrected_or_withdrawn() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 3, "");
    create_spaces(&shell, 4);
    let [(_a, first), (_b, mistyped), (_c, second)] = [(); 3].map(|()| reserve_port());
    let mut command = spawn(&shell, &format!("cluster add-node c {first} {mistyped}"));
    wait_for("the draft", || (map_of(&shell).nodes.len() == 5).then_some(()));
    let _first = start(&shell, 3, "");
    wait_for("the node", || std::net::TcpStream::connect(first).ok());
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], 1);
    assert_eq!(command.end_with("INT"), Some(130));

    let mut command = spawn(&shell, &format!("cluster add-node c {first} {second}"));
    wait_for("the next draft", || map_of(&shell).node(5).map(drop));
    let _second = start(&shell, 5, "");
    assert!(command.child.wait().unwrap().success());
    // A device may have been set up with the first draft, which was version 2.
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], 3);
    let nodes = map_of(&shell).nodes;
    assert!(nodes.iter().map(|node| node.index).eq([0, 1, 2, 3, 5]));

    let mut command = spawn(&shell, &format!("cluster replace-node c 0={mistyped}"));
    wait_for("the last draft", || map_of(&shell).node(6).map(drop));
    shell.run("cluster abort c");
    assert_eq!(command.child.wait().unwrap().code(), Some(1));
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], 5);
    assert_eq!(map_of(&shell).nodes, nodes);
}

#[test]
fn an_aborted_replacement_leaves_the_old_node_unmarked_and_can_be_made_again() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 3, "");
    create_spaces(&shell, 2);
    shell.run("cluster status c --wait 30");
    let (_port, address) = reserve_port();
    let replace = format!("cluster replace-node c 2={address}");
    shell.run(&format!("{replace} --no-wait"));
    shell.fails(1, &format!("space move s0 --to 0,1,2 {ACCESS}"), "`instep cluster abort`");
    assert_eq!(shell.run("cluster abort c"), "the change is withdrawn; map version 3 is in force, with 3 nodes\n");
    assert_eq!([2, 3].map(|node| shell.path(&format!("c/node-{node}.removed")).exists()), [false, true]);
    assert!(shell.run("cluster abort c").starts_with("no change is under way"));
    shell.run(&format!("{replace} --no-wait"));
    let _new = start(&shell, 4, "");
    assert_eq!(shell.run(&replace), "map version 4 is in force, with 3 nodes\n");
}

#[test]
fn a_cluster_file_whose_draft_replaces_all_owners_of_a_space_serves_commands_and_new_devices() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 4]);
    let mut nodes = start_all(&shell, 4, "");
    create_spaces(&shell, 1);
    shell.run("cluster status c --wait 30");
    let (owners, ports) = (owners_of(&map_of(&shell), 0), [(); 3].map(|()| reserve_port()));
    let places = Vec::from_iter(owners.iter().zip(&ports).map(|(node, (_, address))| format!("{node}={address}")));
    let mut command = spawn(&shell, &format!("cluster replace-node c {}", places.join(" ")));
    wait_for("the draft", || map_of(&shell).node(4).map(drop));
    let device = enrol(&shell, "ada", "s0");

    nodes.extend((4..7).map(|node| start(&shell, node, "")));
    assert!(command.child.wait().unwrap().success());
    for owner in owners {
        nodes[usize::from(owner)].end_with("KILL");
    }
    sync(&shell, "ada");
    shell.run(&format!("space revoke s0 {device} {ACCESS}"));
}

#[test]
fn a_cluster_file_that_is_ahead_of_a_move_serves_backups_and_the_writes_of_new_devices() {
    let shell = Shell::new();
    let _ports = init(&shell, &SIX);
    let _nodes = start_all(&shell, 6, "");
    create_spaces(&shell, 1);
    shell.run("cluster status c --wait 30");
    let (map, admin) = (map_of(&shell), read_key(&shell.path("c/admin.key")).unwrap());
    let others = owners_of(&map, 0).map(|owner| (owner + 3) % 6);
    let next = map.with_space_on(&admin, SpaceId::named(&map.admin, "s0"), others).unwrap();
    write_cluster(&shell.path("c/cluster.toml"), &next).unwrap();
    shell.run("cluster backup c backup");
    enrol(&shell, "ada", "s0");
    fs::write(shell.path("order.json"), r#"{"crew": 4}"#).unwrap();
    shell.run("put order.json --type order --device ada");
    sync(&shell, "ada");
}

#[test]
fn a_draft_behind_another_change_serves_commands_and_new_devices_too() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 4]);
    let _nodes = start_all(&shell, 4, "");
    create_spaces(&shell, 1);
    shell.run("cluster status c --wait 30");
    let (in_force, [added, ports @ ..]) = (map_of(&shell), [(); 4].map(|()| reserve_port()));
    // This change cannot end, since its node never starts.
    shell.run(&format!("cluster add-node c {} --no-wait", added.1));
    let places =
        owners_of(&in_force, 0).into_iter().zip(&ports).map(|(node, (_, address))| format!("{node}={address}"));
    let _command = spawn(&shell, &format!("cluster replace-node c {}", Vec::from_iter(places).join(" ")));
    wait_for("the draft", || map_of(&shell).node(7).map(drop));
    let draft = map_of(&shell);
    assert!(draft.version == 3 && !draft.for_file(None).may_wait_behind(&in_force));

    enrol(&shell, "ada", "s0");
    fs::write(shell.path("order.json"), r#"{"crew": 4}"#).unwrap();
    shell.run("put order.json --type order --device ada");
    sync(&shell, "ada");
}

#[test]
fn a_new_node_at_an_old_ones_address_gives_callers_no_draft() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let (map, admin) = (map_of(&shell), read_key(&shell.path("c/admin.key")).unwrap());
    let (key, mut nodes) = (instep_net::generate_key(), map.nodes.clone());
    nodes[2] = NodeInfo { index: 3, id: key.id(), ..nodes[2].clone() };
    instep_net::write_key(&shell.path("c/node-3.key"), &key).unwrap();
    write_cluster(&shell.path("c/cluster.toml"), &map.successor(&admin, nodes).unwrap()).unwrap();
    let _new = start(&shell, 3, "");
    wait_for_status(&shell, "the node", |status| status["zones"][0]["up"] == 1);
    let client = instep_net::Client::new(admin, map.clone());
    assert!(block_on(instep_survey::ask(&client, &map.nodes[2], &AdminRequest::Status)).is_err());
    assert_eq!(client.map(), map);
}

#[test]
fn an_abort_says_why_it_waits_and_withdraws_a_draft_that_is_chosen_under_its_hands() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 2, "");
    wait_for_status(&shell, "two nodes", |status| status["zones"][0]["up"] == 2);
    let (map, admin, (_port, address)) =
        (map_of(&shell), read_key(&shell.path("c/admin.key")).unwrap(), reserve_port());
    let with_a_new_node = || {
        let id = instep_net::generate_key().id();
        let new = NodeInfo { index: 3, id, address: address.to_string(), zone: String::new() };
        map.successor(&admin, [&map.nodes[..], &[new]].concat()).unwrap()
    };
    // The nodes prefer the higher hash.
    let rival = ClusterMap { version: 3, ..map.successor(&admin, map.nodes.clone()).unwrap() }.hash();
    let draft = std::iter::repeat_with(with_a_new_node).find(|draft| draft.hash() > rival).unwrap();
    write_cluster(&shell.path("c/cluster.toml"), &draft).unwrap();

    let child = shell.command("cluster abort c").stderr(Stdio::piped()).spawn().unwrap();
    let mut abort = Running { child, nodes: Vec::new() };
    let mut notes = BufReader::new(abort.child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.nth(1).unwrap().starts_with("Nodes [2] do not answer, and nodes [0, 1] cannot vote"));
    let client = instep_net::Client::new(admin, map.clone());
    for node in &map.nodes[..2] {
        block_on(instep_survey::ask(&client, node, &AdminRequest::Propose(draft.clone()))).unwrap();
    }
    let _third = start(&shell, 2, "");
    assert!(abort.child.wait().unwrap().success(), "{:?}", Vec::from_iter(notes));
    assert_eq!((map_of(&shell).previous, map_of(&shell).nodes), (draft.hash(), map.nodes));
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], 3);
}

#[test]
fn a_command_that_has_missed_both_the_choice_of_its_map_and_the_abort_does_not_begin_again() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 2, "");
    wait_for_status(&shell, "two nodes", |status| status["zones"][0]["up"] == 2);
    let (map, (_port, address)) = (map_of(&shell), reserve_port());
    let mut command = spawn(&shell, &format!("cluster add-node c {address}"));
    wait_for("the draft", || map_of(&shell).node(3).map(drop));
    let mut new = start(&shell, 3, "");
    let client = instep_net::Client::new(read_key(&shell.path("c/admin.key")).unwrap(), map.clone());
    wait_for("the proposal", || match block_on(instep_survey::ask(&client, &map.nodes[0], &AdminRequest::Status)) {
        Ok(AdminReply::Status(status)) => status.proposals.first().map(drop),
        _ => None,
    });
    assert!(signal("STOP", command.child.id()));
    new.end_with("KILL");
    let _third = start(&shell, 2, "");
    shell.run("cluster abort c");
    assert!(signal("CONT", command.child.id()));
    assert_eq!(wait_for("the command to end", || command.child.try_wait().unwrap()).code(), Some(1));
    assert_eq!(map_of(&shell).nodes, map.nodes);
}

#[test]
fn an_abort_outranks_a_draft_that_was_to_follow_the_withdrawn_change() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 3, "");
    shell.run("cluster status c --wait 30");
    let [(_a, first), (_b, second)] = [(); 2].map(|()| reserve_port());
    shell.run(&format!("cluster add-node c {first} --no-wait"));
    wait_for_status(&shell, "the change", |status| status["moving_to_version"] == 2);
    let mut queued = spawn(&shell, &format!("cluster add-node c {second}"));
    let draft = wait_for("the draft", || Some(map_of(&shell)).filter(|map| map.nodes.len() == 5));
    queued.end_with("KILL");
    shell.run("cluster abort c");
    // A device that was set up with the draft takes no other map of its version.
    assert_eq!(shell.json("cluster status c --wait 30")["map_version"], draft.version + 1);
    assert_eq!((map_of(&shell).version, map_of(&shell).nodes.len()), (draft.version + 1, 3));
}

#[test]
fn a_node_that_has_another_address_after_a_power_cut_is_found_there() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let mut nodes = start_all(&shell, 3, "");
    create_spaces(&shell, 1);
    shell.run("cluster status c --wait 30");
    for node in &mut nodes {
        node.end_with("KILL");
    }
    let _others = start_all(&shell, 2, "");
    wait_for_status(&shell, "two nodes", |status| status["zones"][0]["up"] == 2);
    let (_port, address) = reserve_port();
    shell.run(&format!("cluster set-address c 2 {address} --no-wait"));
    let _moved = start(&shell, 2, "");
    wait_for_status(&shell, "the new map", |status| status["healthy"] == true && status["map_version"] == 2);
}

#[test]
fn a_local_cluster_follows_its_nodes_to_new_addresses_and_its_old_file_still_works() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    create_spaces(&shell, 1);
    fs::copy(shell.path("c/cluster.toml"), shell.path("first.toml")).unwrap();
    let ports = [(); 2].map(|()| reserve_port());
    for (node, (_, address)) in ports.iter().enumerate() {
        shell.run(&format!("cluster set-address c {node} {address}"));
        assert_eq!(shell.json("cluster status c --wait 30")["nodes"][node]["address"], address.to_string());
    }
    shell.run("space create later --cluster first.toml --admin c/admin.key");
}

#[test]
fn spaces_that_cannot_save_are_listed_before_those_that_lack_a_copy_and_are_not_repaired() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 8]);
    let mut nodes = Vec::from_iter(start_all(&shell, 8, "").into_iter().map(Some));
    create_spaces(&shell, 18);
    shell.run("cluster status c --wait 30");
    let map = map_of(&shell);
    let [dead @ .., third] = owners_of(&map, 0);
    for node in dead {
        nodes[usize::from(node)] = None;
    }
    let with_dead = |count| {
        (0..18).filter(|it| owners_of(&map, *it).iter().filter(|it| dead.contains(it)).count() == count).count()
    };
    let (stopped, short) = (with_dead(2), with_dead(1));
    let counts = format!("spaces: 18, unable to save: {stopped}, lacking a copy: {short}\n");
    let listed = wait_for("the counts", || Some(shell.run("cluster status c").split_once(&counts)?.1.to_owned()));
    // A busy machine adds lines about slow nodes.
    let spaces = listed.lines().filter(|line| !line.starts_with("  Node "));
    assert!(
        spaces.map(|line| line.contains("cannot save")).eq((0..stopped + short).map(|at| at < stopped)),
        "{listed}"
    );
    shell.fails(1, "cluster repair c --after 0s", "may be the only holder");
    assert_eq!(map_of(&shell), map);

    nodes[usize::from(third)] = None;
    assert_eq!(
        shell.json("cluster status c")["groups_down"],
        json!([std::collections::BTreeSet::from(owners_of(&map, 0))])
    );
}

#[test]
fn the_command_of_the_repair_unit_gives_a_dead_nodes_spaces_three_copies_again() {
    let shell = Shell::new();
    let _ports = init(&shell, &SIX);
    let mut nodes = start_all(&shell, 6, "");
    create_spaces(&shell, 12);
    shell.run("cluster status c --wait 30");
    let unit = include_str!("../../../../deploy/instep-repair.service");
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/instep ")).unwrap();
    let repair = |options| line.replace("/etc/instep/cluster", "c").replace(" $REPAIR_OPTIONS", options);
    assert_eq!(shell.run(&repair("")), "nothing to repair\n");
    nodes[5].end_with("KILL");
    assert!(shell.run(&repair("")).starts_with("nothing was repaired yet: nodes [5] do not answer"));
    wait_for("a repair", || shell.run(&repair(" --after 1s")).contains("in force, with 5 nodes").then_some(()));
    assert_eq!(shell.json("cluster status c --wait 30")["nodes"][2]["spaces"], 12);
    nodes[4].end_with("KILL");
    wait_for_status(&shell, "the others to go on", |status| status["spaces_unavailable"] == json!([]));
    shell.fails(1, &repair(" --after 0s"), "repairs keep 5 of the cluster's 6 nodes");
}

#[test]
fn a_cluster_without_groups_has_a_space_moved_and_is_then_rebalanced_into_groups() {
    let shell = Shell::new();
    let _ports = init(&shell, &SIX[..5]);
    let old = ClusterMap::new(&read_key(&shell.path("c/admin.key")).unwrap(), map_of(&shell).nodes).unwrap();
    write_cluster(&shell.path("c/cluster.toml"), &old).unwrap();
    let _nodes = start_all(&shell, 5, "");
    create_spaces(&shell, 12);
    shell.run("cluster status c --wait 30");
    shell.fails(1, &format!("space move s0 {ACCESS}"), "has no groups yet");
    let elsewhere = if owners_of(&old, 0).contains(&0) { "3,1,2" } else { "0,1,2" };
    for to in [elsewhere, "4,3,2", "4,3,2"] {
        shell.run(&format!("space move s0 --to {to} {ACCESS}"));
    }
    // Once a node has packed its log, even an empty space can weigh enough for further maps, which even the nodes out.
    let rebalance = |line: &str| {
        let output = shell.command(line).output().unwrap();
        let [result, notes] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert!(output.status.success(), "{notes}");
        let further = notes.lines().filter(|note| note.starts_with("Map version") && !note.contains("in groups"));
        (result, further.count() as u64)
    };
    let (result, further) = rebalance("cluster rebalance c --dry-run");
    assert!(result.starts_with(&format!("{} maps would copy", 16 + further)), "{result}");
    assert_eq!(map_of(&shell).version, 3);

    let mut interrupted = spawn(&shell, "cluster rebalance c");
    wait_for("some steps", || (map_of(&shell).version > 5).then_some(()));
    interrupted.end_with("INT");
    assert_eq!(owners_of(&map_of(&shell), 0), [4, 3, 2]);
    let (_, further) = rebalance("cluster rebalance c");
    let map = map_of(&shell);
    assert_eq!((map.is_all_in_groups(), map.version), (true, 19 + further));
    assert!(further > 0 || owners_of(&map, 0) == [4, 3, 2], "the way to groups has undone a move");
    assert_eq!(shell.json("cluster status c --wait 30")["spaces"], 12);
}

#[test]
fn a_nodes_key_may_look_at_other_nodes_and_change_nothing_and_a_devices_key_may_not_look() {
    let cluster = TestCluster::start(3);
    let (map, device) = (cluster.client().map(), instep_net::generate_key());
    cluster.grant(cluster.create_space("north"), &[device.id()], instep_model::Role::Admin);
    let next = map.successor(cluster.admin(), map.nodes.clone()).unwrap();
    let requests = [
        AdminRequest::Status,
        AdminRequest::Spaces,
        AdminRequest::Propose(next),
        AdminRequest::GiveUp(2),
        AdminRequest::Open(Vec::new()),
    ];
    for (key, allowed) in [(read_key(&cluster.folder().node_key(1)).unwrap(), 2), (device, 0)] {
        let client = instep_net::Client::new(key, map.clone());
        for (at, request) in requests.iter().enumerate() {
            let reply = block_on(instep_survey::ask(&client, &map.nodes[0], request)).unwrap();
            assert_eq!(matches!(reply, AdminReply::Refused(_)), at >= allowed, "{request:?}");
        }
    }
}

#[test]
#[cfg(unix)]
fn a_node_whose_lock_file_was_removed_is_not_started_again() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let _nodes = start_all(&shell, 3, "");
    shell.run("cluster status c --wait 30");
    fs::remove_file(shell.path("d0/.lock")).unwrap();
    shell.fails(1, "node run --cluster c/cluster.toml --key c/node-0.key --data d0 --listen 127.0.0.1:0", "in use");
}
