//! Clusters with zones, and commands beside nodes that are dead, late or cut off.

use std::process::Stdio;

use instep_model::SpaceId;
use instep_net::read_cluster;
use instep_server::testing::{reserve_port, wait_for};
use serde_json::{Value, json};

use crate::restoring::in_shell;
use crate::{ACCESS, Running, Shell, once_recovered};

/// Writes the folder of a cluster with a node in each of these zones, such as `@east`. Gives their ports.
pub fn init(shell: &Shell, zones: &[&str]) -> impl Sized + use<> {
    let ports = Vec::from_iter(zones.iter().map(|_| reserve_port()));
    let places = Vec::from_iter(ports.iter().zip(zones).map(|((_, address), zone)| format!("--node {address}{zone}")));
    shell.run(&format!("cluster init c {}", places.join(" ")));
    ports
}

pub fn start(shell: &Shell, node: usize, options: &str) -> Running {
    let run = format!("node run --cluster c/cluster.toml --key c/node-{node}.key --data d{node} --threads 1 {options}");
    Running { child: shell.command(run.trim()).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() }
}

pub fn start_all(shell: &Shell, count: usize, options: &str) -> Vec<Running> {
    (0..count).map(|node| start(shell, node, options)).collect()
}

pub fn create_spaces(shell: &Shell, count: usize) {
    for space in 0..count {
        shell.run(&format!("space create s{space} {ACCESS}"));
    }
}

pub fn wait_for_status(shell: &Shell, what: &str, is_so: impl Fn(&Value) -> bool) {
    let status = || serde_json::from_slice(&shell.command("cluster status c --json").output().unwrap().stdout).ok();
    wait_for(what, || status().filter(&is_so));
}

#[test]
fn a_new_node_in_a_cluster_with_zones_names_one() {
    let shell = Shell::new();
    let init_with = |last| format!("cluster init c --node 127.0.0.1:1@east --node 127.0.0.1:2@west --node {last}");
    shell.fails(2, &init_with("127.0.0.1:3"), "127.0.0.1:3 names none");
    shell.fails(2, &init_with("127.0.0.1:3@East"), "would be two zones");
    let _ports = init(&shell, &["@east", "@west", "@"]);
    let _nodes = start_all(&shell, 3, "");
    shell.run("cluster status c --wait 30");
    let (_port, address) = reserve_port();
    shell.fails(2, &format!("cluster add-node c {address} --no-wait"), "names none");
    shell.fails(2, &format!("cluster add-node c {address}@EAST --no-wait"), "would be two zones");
    assert!(!shell.path("c/node-3.key").exists());
    shell.run(&format!("cluster add-node c {address}@east --no-wait"));
}

/// Of four nodes, the first two die, and the third restarts without them.
fn lose_the_east(shell: &Shell) -> Vec<Running> {
    let mut running = start_all(shell, 4, "--pledge-after 1");
    shell.run("cluster status c --wait 30");
    create_spaces(shell, 8);
    running.drain(..3);
    running.push(start(shell, 2, "--pledge-after 1"));
    wait_for_status(shell, "the restarted node to be ready", |status| status["nodes"][2]["ready"] == true);
    running
}

#[test]
fn in_groups_one_of_two_dead_nodes_that_share_no_space_is_replaced_without_accepting_a_loss() {
    let shell = Shell::new();
    let _ports = init(&shell, &["@east", "@east", "@west", "@north"]);
    let _nodes = lose_the_east(&shell);
    shell.run("cluster replace-node c 0 --no-wait");
}

#[test]
fn two_dead_nodes_that_share_no_space_are_not_said_to_hold_the_only_copy() {
    let shell = Shell::new();
    let _ports = init(&shell, &["@east", "@east", "@west", "@north"]);
    // Only in a cluster without groups does a vote wait for nodes that share no space.
    let admin = instep_net::read_key(&shell.path("c/admin.key")).unwrap();
    let map =
        instep_model::ClusterMap::new(&admin, read_cluster(&shell.path("c/cluster.toml")).unwrap().nodes).unwrap();
    std::fs::write(shell.path("c/cluster.toml"), map.to_toml()).unwrap();
    let _nodes = lose_the_east(&shell);
    shell.fails(1, "cluster replace-node c 0", "They need none of its changes");
}

#[test]
fn a_space_that_could_not_be_checked_when_it_was_listed_is_not_opened() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 4]);
    let nodes = start_all(&shell, 4, "");
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let is_on_last = |name: &String| map.owners(&SpaceId::named(&map.admin, name)).contains(&3);
    let name = (0..).map(|number| format!("s{number}")).find(is_on_last).unwrap();
    shell.run(&format!("space create {name} {ACCESS}"));
    shell.run("cluster status c --wait 30");
    drop(nodes);

    let _early = start_all(&shell, 3, "--recover");
    wait_for_status(&shell, "the space to be shown", |status| status["closed_spaces_recovering"][0]["name"] == name);
    let _late = start(&shell, 3, "--recover");
    in_shell(&shell, "cp -a c elsewhere");
    once_recovered(&shell, "elsewhere");
    shell.fails(1, "cluster open c", &format!("{name:?} had not been listed"));
    shell.run("cluster open c");
}

#[test]
fn closed_spaces_are_not_healthy_and_each_is_shown_by_name() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let nodes = start_all(&shell, 3, "");
    create_spaces(&shell, 25);
    drop(nodes);
    let _nodes = start_all(&shell, 3, "--recover");
    assert_eq!(once_recovered(&shell, "c")["healthy"], false);
    shell.fails(1, "cluster status c --wait 600", "closed to devices until `instep cluster open`");
    assert_eq!(shell.run("cluster status c").matches("has 0 objects").count(), 25);
}

#[test]
fn a_cluster_is_not_opened_while_a_node_that_was_added_after_the_backups_may_run() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let nodes = start_all(&shell, 3, "");
    create_spaces(&shell, 1);
    drop(nodes);
    in_shell(&shell, "mkdir backup; cp -a d0 d1 d2 backup");
    let (mut nodes, (_port, address)) = (start_all(&shell, 3, ""), reserve_port());
    shell.run("cluster status c --wait 30");
    shell.run(&format!("cluster add-node c {address} --no-wait"));
    nodes.push(start(&shell, 3, ""));
    shell.run(&format!("cluster add-node c {address}"));
    drop(nodes);

    in_shell(&shell, "rm -r d0 d1 d2; cp -a backup/. .");
    let _restored = start_all(&shell, 3, "--recover");
    wait_for_status(&shell, "the space to be listed", |status| status["closed_spaces"][0]["name"] == "s0");
    once_recovered(&shell, "c");
    let refusal = "nodes [3], which are neither in the map nor retired";
    shell.fails(1, "cluster open c", refusal);
    // The key may have been moved to its machine.
    in_shell(&shell, "rm c/node-3.key");
    shell.fails(1, "cluster open c", refusal);
    shell.run("cluster remove-node c 3");
    shell.run("cluster open c");
}

#[test]
fn a_change_of_map_begins_although_the_first_node_is_cut_off_from_the_others() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let [(_unused, nowhere), (_port, address)] = [(); 2].map(|()| reserve_port());
    let nodes = start_all(&shell, 3, "--pledge-after 1");
    shell.run("cluster status c --wait 30");
    // The last two to stop switch to two-owner mode, so they restart without the first.
    drop(nodes);
    let cut_from = |peers: &[usize]| {
        Vec::from_iter(peers.iter().map(|peer| format!("--route {}={nowhere}", map.nodes[*peer].address))).join(" ")
    };
    let _first = start(&shell, 0, &cut_from(&[1, 2]));
    let _majority = [1, 2].map(|node| start(&shell, node, &cut_from(&[0])));
    wait_for_status(&shell, "a majority", |status| {
        status["nodes"][0]["up"] == true && (1..3).all(|node| status["nodes"][node]["ready"] == true)
    });
    shell.run(&format!("cluster add-node c {address} --no-wait"));
    wait_for_status(&shell, "the change to begin", |status| status["moving_to_version"] == json!(2));
}

#[test]
fn a_leaving_node_finds_its_last_cluster_file_although_its_key_is_handed_over_alone() {
    let shell = Shell::new();
    let _ports = init(&shell, &[""; 3]);
    let (mut nodes, (_port, address)) = (start_all(&shell, 3, ""), reserve_port());
    shell.run("cluster status c --wait 30");
    shell.run(&format!("cluster replace-node c 2 --address {address} --no-wait"));
    nodes.pop();
    in_shell(&shell, "rm -r d2; mkdir etc credentials; cp c/*.toml etc; cp c/node-2.key credentials/node.key");
    let run = "node run --cluster etc/cluster.toml --key credentials/node.key --data d2";
    let _leaver = Running { child: shell.command(run).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() };
    wait_for_status(&shell, "it to run", |status| status["nodes"][2]["up"] == true);
}
