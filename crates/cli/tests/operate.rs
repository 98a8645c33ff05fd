//! The operator's commands, run as an operator runs them, against real node processes.

mod backups;
mod erasing;
mod fleet;
mod journal;
mod late_cutoffs;
mod reshaping;
mod restoring;
mod retention;
mod sites;
mod slips;
mod timelines;
mod zones_and_cuts;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use instep_disk::{Disk, RealDisk};
use instep_model::{DeviceId, SpaceId};
use instep_net::{generate_key, read_cluster};
use instep_server::testing::{TestCluster, reserve_port, wait_for};
use serde_json::{Value, json};
use tempfile::TempDir;

const ACCESS: &str = "--cluster c/cluster.toml --admin c/admin.key";

/// A working folder, in which the cluster's folder is `c`.
struct Shell(TempDir);

impl Shell {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// A shell whose `c` is the folder of a cluster that runs inside the test.
    fn beside(cluster: &TestCluster) -> Self {
        let shell = Self::new();
        std::os::unix::fs::symlink(cluster.folder().0, shell.path("c")).unwrap();
        instep_backup::Journal::begin(&shell.path("c"), 0).unwrap();
        shell
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_instep"));
        command.args(line.split(' ')).current_dir(self.0.path()).env_clear().env("TMPDIR", self.0.path());
        command
    }

    fn run(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success(), "{line}: {}", String::from_utf8_lossy(&[&stdout[..], &stderr].concat()));
        String::from_utf8(stdout).unwrap()
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    #[track_caller]
    fn fails(&self, code: i32, line: &str, cause: &str) {
        let Output { status, stderr, .. } = self.command(line).output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr);
        assert!(status.code() == Some(code) && stderr.contains(cause), "{line}: {status}: {stderr}");
    }

    /// Starts a command, and returns once it has printed a line that starts with `last`.
    fn start(&self, line: &str, last: &str) -> Running {
        let mut child = self.command(line).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let printed = lines.take_while(|line| !line.starts_with(last));
        let nodes = printed.filter_map(|line| line.split_once(", process ")?.1.parse().ok()).collect();
        Running { child, nodes }
    }
}

struct Running {
    child: Child,
    /// The process ids that it printed.
    nodes: Vec<u32>,
}

impl Running {
    fn end_with(&mut self, name: &str) -> Option<i32> {
        assert!(signal(name, self.child.id()));
        self.child.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if matches!(self.child.try_wait(), Ok(None)) {
            self.end_with("TERM");
        }
    }
}

/// The status once nothing is amiss but, perhaps, that spaces are closed. The cluster is healthy just if none is.
#[track_caller]
fn once_recovered(shell: &Shell, folder: &str) -> Value {
    let output = shell.command(&format!("cluster status {folder} --wait 30 --json")).output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["ready"] == true), "{status}");
    assert_eq!(json!([status["spaces_lacking_a_copy"], status["moving_to_version"]]), json!([[], null]));
    let is_open = status["closed"] == false;
    assert_eq!((output.status.success(), &status["healthy"]), (is_open, &json!(is_open)), "{status}");
    status
}

/// Whether the process exists.
fn signal(name: &str, process: u32) -> bool {
    Command::new("sh").args(["-c", &format!("kill -s {name} {process}")]).output().unwrap().status.success()
}

#[test]
fn the_demo_agrees_and_leaves_nothing_behind() {
    let shell = Shell::new();
    assert!(shell.run("demo").contains("All digests agreed"));
    assert_eq!(fs::read_dir(shell.path("")).unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_leaves_nothing_behind() {
    for (name, code) in [("INT", 130), ("TERM", 143)] {
        let shell = Shell::new();
        let mut demo = shell.start("demo", "2.");
        assert_eq!((demo.nodes.len(), demo.end_with(name)), (3, Some(code)));
        assert!(!demo.nodes.iter().any(|&node| signal("0", node)));
        assert_eq!(fs::read_dir(shell.path("")).unwrap().count(), 0);
    }
}

#[test]
fn a_local_cluster_stops_with_its_command_however_that_ends_and_keeps_its_data() {
    let shell = Shell::new();
    for (round, (name, code)) in [("INT", Some(0)), ("KILL", None), ("TERM", Some(0))].into_iter().enumerate() {
        let mut up = shell.start("cluster up c", "ready");
        shell.run(&format!("space create {name} {ACCESS}"));
        assert_eq!(shell.json("cluster status c --wait 30")["spaces"], round + 1);
        shell.fails(1, "cluster up c", "running already");
        assert_eq!((up.nodes.len(), up.end_with(name)), (3, code));
        assert!(code.is_none() || !up.nodes.iter().any(|&node| signal("0", node)));
        for node in read_cluster(&shell.path("c/cluster.toml")).unwrap().nodes {
            wait_for("the node to stop", || TcpStream::connect(&node.address).err());
            let data = RealDisk::open(shell.path(&format!("c/node-{}", node.index))).unwrap();
            wait_for("its folder to be free", || data.lock().ok());
        }
    }
    shell.fails(1, "cluster status c", "no node answers");
    shell.fails(2, "cluster up c --nodes 4", "has 3 nodes");
}

#[test]
fn nodes_are_added_replaced_and_removed_and_every_space_keeps_its_members() {
    let shell = Shell::new();
    let up = shell.start("cluster up c", "ready");
    let device = generate_key().id();
    for space in 0..8 {
        shell.run(&format!("space create s{space} {ACCESS}"));
        shell.run(&format!("space grant s{space} {device} --role reader {ACCESS}"));
    }
    fs::copy(shell.path("c/cluster.toml"), shell.path("first.toml")).unwrap();
    shell.fails(2, "cluster remove-node c 0", "a cluster needs 3 nodes; run `add-node` first");
    shell.fails(2, "cluster status c/cluster.toml", "is not a folder");
    shell.fails(3, "cluster remove-node c 9", "there is no node 9");

    let (_reservation, address) = reserve_port();
    shell.run(&format!("cluster add-node c {address} --no-wait"));
    assert_eq!(shell.run(&format!("cluster add-node c {address}")), "map version 2 is in force, with 4 nodes\n");
    shell.run("cluster status c --wait 30");

    assert!(signal("KILL", up.nodes[1]));
    wait_for("the node to die", || (!signal("0", up.nodes[1])).then_some(()));
    shell.fails(1, "cluster status c --wait 0", "not healthy");
    let status = shell.json("cluster status c");
    assert_eq!((&status["nodes"][1]["up"], &status["spaces"]), (&json!(false), &json!(8)));
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    let owned = (0..8).filter(|space| map.owners(&SpaceId::named(&map.admin, &format!("s{space}"))).contains(&1));
    let short = status["spaces_lacking_a_copy"].as_array().unwrap();
    assert_eq!(short.iter().filter(|space| space["missing_on"] == json!([1])).count(), owned.count());

    for line in ["cluster replace-node c 1", "cluster replace-node c 1", "cluster remove-node c 0"] {
        shell.run(line);
    }
    let status = shell.json("cluster status c --wait 30");
    let indexes: Vec<_> = status["nodes"].as_array().unwrap().iter().map(|node| &node["index"]).collect();
    assert_eq!(json!([indexes, status["map_version"], status["spaces"]]), json!([[2, 3, 4], 4, 8]));
    wait_for("the removed node to be stopped", || (!signal("0", up.nodes[0])).then_some(()));
    for space in 0..8 {
        let members = shell.run(&format!("space members s{space} --cluster first.toml --admin c/admin.key"));
        assert_eq!(members, format!("{device} reader\n"));
    }
}

/// A new cluster: what starts a node, which pledges once it has missed another for a second; and their ports.
fn three_nodes(shell: &Shell) -> (impl Fn(usize) -> Running, impl Sized) {
    let ports = [(); 3].map(|()| reserve_port());
    let addresses = ports.each_ref().map(|(_, address)| format!("--node {address}"));
    shell.run(&format!("cluster init c {}", addresses.join(" ")));
    let start = |node| {
        let run = format!("node run --cluster c/cluster.toml --key c/node-{node}.key --data d{node} --pledge-after 1");
        Running { child: shell.command(&run).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() }
    };
    (start, ports)
}

#[test]
fn beside_a_dead_node_the_others_are_killed_singly_and_together_and_save_again_unattended() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    shell.run(&format!("space create north {ACCESS}"));
    nodes[2].end_with("KILL");
    let wait_until_both = |field: &str, value: Value| {
        let has_it = |status: Value| (0..2).all(|node| status["nodes"][node][field] == value).then_some(());
        let status = || serde_json::from_slice(&shell.command("cluster status c --json").output().unwrap().stdout).ok();
        wait_for(field, || status().and_then(has_it));
    };
    wait_until_both("can_restart_without", json!([2]));
    for (round, killed) in [&[0][..], &[1], &[0, 1], &[1, 0]].into_iter().enumerate() {
        for node in killed {
            _ = nodes[*node].end_with("KILL");
        }
        for node in killed {
            nodes[*node] = start(*node);
        }
        wait_until_both("ready", json!(true));
        shell.run(&format!("space grant north {} --role reader {ACCESS}", generate_key().id()));
        assert_eq!(shell.run(&format!("space members north {ACCESS}")).lines().count(), round + 1);
    }
}

#[test]
fn a_node_whose_log_is_damaged_beyond_parity_copies_it_afresh_unattended() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    shell.run(&format!("space create north {ACCESS}"));
    // Each round has the log's end made durable, so that the damage cannot pass for a torn write.
    for _ in 0..3 {
        drop(shell.run(&format!("space grant north {} --role reader {ACCESS}", generate_key().id())));
    }
    shell.run("cluster status c --wait 30");
    nodes[0].end_with("TERM");
    let log = shell.path("d0/store/log/00000000");
    let mut bytes = fs::read(&log).unwrap();
    bytes[100] ^= 1;
    fs::write(&log, bytes).unwrap();
    _ = fs::remove_dir_all(shell.path("d0/store/parity"));
    nodes[0] = start(0);
    let names = |folder| {
        Vec::from_iter(fs::read_dir(shell.path(folder)).into_iter().flatten().flatten().map(|it| it.file_name()))
    };
    wait_for("a copy", || {
        names("d0/store/log").iter().any(|it| it.as_encoded_bytes().starts_with(b"copy")).then_some(())
    });
    wait_for("the old log to go", || (!shell.path("d0/store/set-apart-1").exists()).then_some(()));
    shell.run("cluster status c --wait 30");
    assert_eq!(nodes[0].end_with("TERM"), Some(0));
    shell.run("verify d0");
}

#[test]
fn a_node_that_the_others_wait_for_is_named_and_is_replaced_only_if_the_loss_is_accepted() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    shell.run(&format!("space create north {ACCESS}"));
    // All are frozen first, so that none misses another.
    assert!(nodes.iter().all(|node| signal("STOP", node.child.id())));
    for node in &mut nodes {
        _ = node.end_with("KILL");
    }
    let _survivors = [0, 1].map(&start);
    wait_for("both to name it", || {
        let status = String::from_utf8(shell.command("cluster status c").output().unwrap().stdout).unwrap();
        let waiting = status.lines().filter(|line| line.contains("waiting for node 2") && line.contains("only copy"));
        (waiting.count() == 2).then_some(())
    });
    shell.fails(1, "cluster replace-node c 2", "node 2 may be the only holder of a saved change");
    assert!(!shell.path("c/node-3.key").exists());

    shell.run("cluster replace-node c 2 --accept-loss --no-wait");
    let _new = start(3);
    assert_eq!(shell.json("cluster status c --wait 60")["spaces"], 1);
    shell.run(&format!("space grant north {} --role reader {ACCESS}", generate_key().id()));
}

#[test]
fn a_repeated_replacement_does_not_say_that_nothing_was_changed_while_a_node_waits_for_the_one_that_leaves() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    shell.run("cluster replace-node c 2 --no-wait");
    let status = || String::from_utf8(shell.command("cluster status c").output().unwrap().stdout).unwrap();
    wait_for("the map to be chosen", || (status().matches(", copied ").count() == 3).then_some(()));
    assert!(nodes.iter().all(|node| signal("STOP", node.child.id())));
    for node in &mut nodes {
        _ = node.end_with("KILL");
    }
    let _survivors = [0, 1].map(&start);
    wait_for("both to name it", || (status().matches("only copy").count() == 2).then_some(()));
    shell.run("cluster replace-node c 2 --no-wait");
    shell.fails(1, "cluster replace-node c 2", "the change cannot end");
}

#[test]
fn init_keeps_keys_private_and_never_overwrites() {
    let shell = Shell::new();
    for third in ["c", "c:0", ":1", "http://c:1", "0.0.0.0:1"] {
        shell.fails(2, &format!("cluster init c --node a:1 --node b:1 --node {third}"), "HOST:PORT");
    }
    shell.fails(2, "cluster init c --node a:1 --node b:1 --node a:1", "the same");
    shell.fails(2, "cluster init c --node a:1 --node b:1", "a cluster needs 3");
    assert!(!shell.path("c").exists());

    let init = "cluster init c --node a:1@east --node [::1]:2@ --node c:1@";
    shell.run(init);
    let mode = |name: &str| fs::metadata(shell.path("c").join(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["admin.key", "node-2.key", "cluster.toml"].map(mode), [0o600, 0o600, 0o644]);
    let map = read_cluster(&shell.path("c/cluster.toml")).unwrap();
    assert_eq!((&*map.nodes[0].address, &*map.nodes[0].zone), ("a:1", "east"));
    shell.fails(2, init, "exists already");
    assert_eq!(read_cluster(&shell.path("c/cluster.toml")).unwrap(), map);
}

#[test]
fn a_node_names_what_keeps_it_from_starting() {
    let mut cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let run = |key: &str, rest: &str| format!("node run --cluster c/cluster.toml --key {key} --data {rest}");
    instep_net::write_key(&shell.path("stranger.key"), &generate_key()).unwrap();
    shell.fails(2, &run("c/admin.key", "d"), "is the admin key");
    shell.fails(2, &run("stranger.key", "d"), "not the key of any node");
    shell.fails(2, &run("c/cluster.toml", "d"), "is not a key file");
    shell.fails(1, &run("c/node-0.key", "d"), "cannot listen on 127.0.0.1");
    shell.fails(2, &run("c/node-0.key", "d --listen 127.0.0.1"), "cannot listen on 127.0.0.1");
    shell.fails(2, &run("no.key", "d"), "cannot read no.key");
    assert!(!shell.path("d").exists());
    shell.fails(1, &run("c/node-0.key", "c/node-0 --listen 127.0.0.1:0"), "in use");
    cluster.stop(1);
    shell.fails(1, &run("c/node-0.key", "c/node-1 --listen 127.0.0.1:0"), "belongs to another node");
}

#[test]
fn devices_are_enrolled_from_a_file_or_not_at_all() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let id = shell.run(&format!("space create north {ACCESS}"));
    assert_eq!(shell.run(&format!("space create north {ACCESS}")), id);
    let [a, b] = [0xa1, 0xa2].map(|byte| DeviceId([byte; 32]).to_string());
    let members = || shell.run(&format!("space members {} {ACCESS}", id.trim()));
    let grant = format!("space grant north --from list --role writer {ACCESS}");

    for (list, cause) in
        [(format!("{a}\n\n{b}0\n"), "line 3"), (format!("{a},{b}\n"), "line 1"), ("# none\n".into(), "no device")]
    {
        fs::write(shell.path("list"), list).unwrap();
        shell.fails(2, &grant, cause);
    }
    assert_eq!(members(), "");
    fs::write(shell.path("list"), format!("\u{feff}# crew\r\n\"{a}\",,\r\n\r\n {} # Ben\r\n{a}", b.to_uppercase()))
        .unwrap();
    shell.run(&grant);
    assert_eq!(members(), format!("{a} writer\n{b} writer\n"));
    let from_powershell = format!("\u{feff}{a}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    fs::write(shell.path("list"), from_powershell).unwrap();
    shell.run(&format!("space revoke {} --from list {ACCESS}", id.trim()));
    assert_eq!(
        shell.json(&format!("space members north {ACCESS}"))["members"],
        json!([{"device": b, "role": "writer"}])
    );
    let listed = shell.json(&format!("space list {ACCESS}"));
    assert_eq!(json!([listed[0]["id"], listed[0]["name"], listed[1]]), json!([id.trim(), "north", null]));

    shell.fails(
        3,
        &format!("space grant nroth {a} --role reader {ACCESS}"),
        "space \"nroth\": the space does not exist",
    );
    // A name wins over the start of an id.
    shell.run(&format!("space create {} {ACCESS}", &id[..8]));
    assert_eq!(shell.run(&format!("space members {} {ACCESS}", &id[..8])), "");
    shell.run(&format!("space revoke north {a} {ACCESS}"));
    let mistyped = format!("{}3", &b[..63]);
    for whom in [mistyped.clone(), format!("{b} {mistyped}")] {
        shell.fails(3, &format!("space revoke north {whom} {ACCESS}"), &format!("never had {mistyped};"));
    }
    assert_eq!(members(), format!("{b} writer\n"));
    shell.fails(3, &format!("space members nroth {ACCESS}"), "`instep space list`");
    shell.fails(2, "space create south --cluster c/cluster.toml --admin c/node-0.key", "not this cluster's admin key");
    let writer = generate_key();
    instep_net::write_key(&shell.path("writer.key"), &writer).unwrap();
    shell.run(&format!("space grant north {} --role writer {ACCESS}", writer.id()));
    shell.fails(5, &format!("space revoke north {b} --cluster c/cluster.toml --admin writer.key"), "does not allow it");
    shell.fails(2, &format!("space create {a} {ACCESS}"), "taken for an id");
}

#[test]
fn a_space_is_deleted_only_by_its_typed_name_or_with_yes_and_its_name_is_not_used_again() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let tablet = shell.run("device init t --cluster c/cluster.toml");
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {} --role admin {ACCESS}", tablet.trim()));
    fs::write(shell.path("note"), "{}").unwrap();
    for line in ["select --all -d t -s north", "put -t note note -d t --wait"] {
        shell.run(line);
    }
    let delete = format!("space delete north {ACCESS}");
    let answered = |answer: &str| {
        fs::write(shell.path("answer"), answer).unwrap();
        shell.command(&delete).stdin(fs::File::open(shell.path("answer")).unwrap()).output().unwrap().status.code()
    };
    shell.fails(
        2,
        "space delete north --yes --cluster c/cluster.toml --admin t/device.key",
        "only the cluster's admin",
    );
    shell.fails(3, &format!("space delete nroth --yes {ACCESS}"), "does not exist");
    assert_eq!(["", "y\n"].map(answered), [Some(2); 2]);
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], 1);
    assert_eq!(answered("north\n"), Some(0));
    shell.run(&format!("{delete} --yes"));

    assert_eq!(shell.json(&format!("space list {ACCESS}")), json!([]));
    assert_eq!(shell.json(&format!("space list --deleted {ACCESS}"))[0]["name"], "north");
    shell.fails(3, &format!("space create north {ACCESS}"), "its name cannot be used again");
    shell.fails(3, &format!("space members north {ACCESS}"), "has been deleted");
    shell.fails(5, "sync -d t", "the space has been deleted");
    shell.fails(5, "put -t note note -d t", "the space has been deleted");
    assert_eq!(shell.json("status -d t")["deleted"], true);
}

#[test]
fn an_old_list_does_not_let_a_revoked_device_in_again() {
    let cluster = TestCluster::start(3);
    let (shell, space) = (Shell::beside(&cluster), cluster.create_space("north"));
    let [stolen, new] = [(); 2].map(|()| generate_key().id());
    cluster.grant(space, &[stolen], instep_model::Role::Writer);
    cluster.revoke(space, &[stolen]);
    fs::write(shell.path("list"), format!("{stolen}\n{new}\n")).unwrap();
    let grant = format!("space grant north --from list --role reader {ACCESS}");
    shell.fails(2, &grant, &format!("has revoked {stolen};"));
    assert_eq!(shell.run(&format!("space members north {ACCESS}")), "");
    shell.run(&format!("{grant} --reinstate"));
    assert_eq!(shell.run(&format!("space members north {ACCESS}")).lines().count(), 2);
}

#[test]
fn a_revocation_outranks_a_first_grant_that_is_saved_after_it() {
    use instep_model::{Change, Heads, Kind, Members, Role, Root};

    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let (space, device) = (cluster.create_space("north"), DeviceId([0xa1; 32]));
    let admin = cluster.admin();
    let (root, grant) =
        (Root::members(space, admin.id()), Members::new(space, admin.id()).edits(&[device], Some(Role::Writer)));
    let parents = Heads::one(root.id().as_change());
    let change = Change::sign(admin, root.id(), parents, 1, Kind::Opaque, grant[0].payload()).unwrap();

    shell.fails(3, &format!("space revoke north {device} {ACCESS}"), "never had");
    let record = instep_wire::Record { ty: root.ty, nonce: Some(root.nonce), change };
    instep_server::testing::block_on(cluster.client().offer(space, &[record])).unwrap();
    assert_eq!(shell.run(&format!("space members north {ACCESS}")), "");

    shell.run(&format!("space grant north {device} --role reader --reinstate {ACCESS}"));
    assert_eq!(shell.run(&format!("space members north {ACCESS}")), format!("{device} reader\n"));
}

#[test]
fn no_secret_is_taken_for_an_id_or_shown() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let space = cluster.create_space("north");
    let [member, _] = ["member", "new"].map(|name| shell.run(&format!("device init {name} --cluster c/cluster.toml")));
    cluster.grant(space, &[member.trim().parse().unwrap()], instep_model::Role::Writer);
    let refused = |whom: &str, secret: &str| {
        for command in ["grant north --role reader", "revoke north"] {
            let Output { status, stderr, .. } =
                shell.command(&format!("space {command} {whom} {ACCESS}")).output().unwrap();
            let said = String::from_utf8(stderr).unwrap();
            assert!(
                status.code() == Some(2) && said.contains("is a secret") && !said.contains(secret),
                "{whom}: {said}"
            );
        }
    };
    for file in ["c/admin.key", "c/node-1.key", "member/device.key", "new/device.key", "new/token"] {
        let text = fs::read_to_string(shell.path(file)).unwrap();
        fs::write(shell.path("list"), format!("{member}{text}")).unwrap();
        [&format!("--from {file}"), "--from list", text.trim()].iter().for_each(|whom| refused(whom, text.trim()));

        // As 0.5.0 wrote it.
        let old = DeviceId(*instep_net::read_key(&shell.path(file)).unwrap_or_else(|_| generate_key()).seed());
        fs::write(shell.path(file), format!("{old}\n")).unwrap();
        refused(&format!("--from {file}"), &old.to_string());
        if !file.starts_with("new") {
            refused(&old.to_string(), &old.to_string());
        }
    }
    assert_eq!(shell.run(&format!("space members north {ACCESS}")).lines().count(), 1);

    shell.run("select --all --space north --device member");
    shell.fails(2, "put c/admin.key --type file --device member", "is a secret");
    assert_eq!(shell.json("import new --device member")["left_out"], 3);
}

#[test]
fn unpinning_an_object_that_a_restore_has_dropped_says_that_there_is_none() {
    let mut cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let space = cluster.create_space("north");
    let init = |name| shell.run(&format!("device init {name} --cluster c/cluster.toml")).trim().parse().unwrap();
    cluster.grant(space, &["office", "tablet"].map(init), instep_model::Role::Writer);
    for node in 0..3 {
        cluster.stop(node);
        assert!(Command::new("cp").arg("-a").arg(cluster.data(node)).arg(shell.path("")).status().unwrap().success());
        cluster.restart(node);
        cluster.wait_ready();
    }
    fs::write(shell.path("order.json"), "{}").unwrap();
    shell.run("select --all --space north --device office");
    let order = shell.run("put order.json --type order --wait --device office").trim().to_owned();
    shell.run("select --none --space north --device tablet");
    shell.run("sync --device tablet");

    for node in 0..3 {
        cluster.wipe(node);
    }
    shell.run(&format!("pin {order} --timeout 0 --device tablet"));
    let _restored = [0, 1, 2].map(|node| {
        let run = format!("node run --cluster c/cluster.toml --key c/node-{node}.key --data node-{node} --recover");
        Running { child: shell.command(&run).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() }
    });
    once_recovered(&shell, "c");
    shell.run("cluster open c");
    shell.run("sync --device tablet");
    shell.fails(3, &format!("pin {order} --remove --device tablet"), "no such object");
}

#[test]
fn a_cluster_restored_from_backups_gets_later_work_and_revocations_back_from_a_device() {
    let mut cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let space = cluster.create_space("north");
    let [office, newcomer] =
        ["office", "new"].map(|name| shell.run(&format!("device init {name} --cluster c/cluster.toml")));
    let [office, newcomer, lost] =
        [office.trim().parse().unwrap(), newcomer.trim().parse().unwrap(), generate_key().id()];
    cluster.grant(space, &[office, newcomer, lost], instep_model::Role::Writer);
    fs::write(shell.path("order.json"), "{}").unwrap();
    let write_and_sync =
        || ["put order.json --type order", "sync"].map(|line| shell.run(&format!("{line} --device office")));
    shell.run("select --all --space north --device office");
    write_and_sync();
    for node in 0..3 {
        cluster.stop(node);
        shell.run(&format!("verify c/node-{node}"));
        assert!(Command::new("cp").arg("-a").arg(cluster.data(node)).arg(shell.path("")).status().unwrap().success());
        cluster.restart(node);
        cluster.wait_ready();
    }
    cluster.revoke(space, &[lost]);
    write_and_sync();
    let late = shell.run("device init late --cluster c/cluster.toml").trim().parse().unwrap();
    cluster.grant(space, &[late], instep_model::Role::Writer);
    shell.run("select --all --space north --device late");
    shell.run("sync --device late");
    cluster.revoke(space, &[late]);

    for node in 0..3 {
        cluster.wipe(node);
    }
    let _restored = [0, 1, 2].map(|node| {
        let run = format!("node run --cluster c/cluster.toml --key c/node-{node}.key --data node-{node} --recover");
        Running { child: shell.command(&run).stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() }
    });
    once_recovered(&shell, "c");
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], 1);
    assert!(shell.run("cluster status c").contains("`instep cluster open`"));
    let sync = shell.command("sync --timeout 2 --device office").output().unwrap();
    assert!(!sync.status.success() && sync.status.code() != Some(2), "no device gets in before it is opened");
    assert!(String::from_utf8_lossy(&sync.stderr).contains("the space is closed"), "{sync:?}");
    shell.run(&format!("space revoke north {late} {ACCESS}"));
    assert!(shell.run("cluster open c").ends_with("spaces that were closed: 1\n"));
    shell.run("sync --device office");
    shell.fails(5, "sync --device late", "instep space grant");
    shell.run("sync --device office");
    let digest = shell.json("status --device office")["digest"].clone();
    shell.run("select --all --space north --device new");
    shell.run("sync --device new");
    let status = shell.json("status --device new");
    assert_eq!(json!([status["present"], status["digest"]]), json!([2, digest]));
    assert!(!shell.run(&format!("space members north {ACCESS}")).contains(&lost.to_string()));
}
