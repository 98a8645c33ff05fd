//! Rights by type, and the commands that cover all of a cluster's devices.

use std::fs;
use std::process::Stdio;

use instep_model::{DeviceId, Role};
use instep_net::clock_ms;
use instep_server::testing::{TestCluster, wait_for};
use serde_json::json;

use crate::backups::{addresses, enrol, put, rebuild, sync};
use crate::{ACCESS, Running, Shell, three_nodes};

fn init_device(shell: &Shell, name: &str) -> String {
    shell.run(&format!("device init {name} --cluster c/cluster.toml")).trim().into()
}

#[test]
fn a_writer_keeps_to_its_types_also_after_a_restore_of_its_wider_grant() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let ada = init_device(&shell, "ada");
    let grant = |options: &str| format!("space grant north {ada} {ACCESS} --role {options}");
    shell.run(&grant("writer"));
    shell.run("cluster backup c b");
    shell.fails(2, &grant("reader --types order"), "go with --role writer");
    shell.fails(2, &grant("writer --types order --create-only order"), "in both");
    shell.fails(2, &grant("writer --types="), "not a type name");
    shell.fails(2, &grant("writer --types all"), "leave out --types");
    shell.run(&grant("writer --types order,photo --create-only signoff"));

    shell.run("select --all --space north --device ada");
    shell.run("sync --device ada");
    fs::write(shell.path("ok.json"), r#"{"ok": true}"#).unwrap();
    let [order, signoff] = ["order", "signoff"].map(|ty| shell.run(&format!("put ok.json --type {ty} --device ada")));
    shell.run(&format!("rm {} --device ada", order.trim()));
    shell.fails(5, &format!("rm {} --device ada", signoff.trim()), "may only create objects of the type \"signoff\"");
    shell.fails(5, "put ok.json --type price --device ada", "not permitted to write objects of the type \"price\"");
    fs::create_dir(shell.path("scans")).unwrap();
    fs::write(shell.path("scans/1.png"), vec![200; 100_000]).unwrap();
    shell.run("import scans --type signoff --device ada");
    shell.run("sync --device ada");

    drop(nodes);
    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    assert_eq!(
        shell.json(&format!("space members north {ACCESS}"))["members"],
        json!([{"device": ada, "role": "writer", "types": ["order", "photo"], "create_only": ["signoff"]}])
    );
}

#[test]
fn devices_are_listed_with_their_labels_and_last_times_also_after_all_nodes_restart() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = [0, 1, 2].map(&start);
    let [ada, ben, spare, gone] = ["ada", "ben", "spare", "gone"].map(|name| init_device(&shell, name));
    fs::write(shell.path("list"), format!("{ada} Van 3 <Åsa>\r\n{ben},Van 4\r\n{spare}\r\n{gone} Lost\r\n")).unwrap();
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    shell.run(&format!("space grant north --from list --role writer {ACCESS}"));
    shell.run(&format!("space grant south {ada} --role reader {ACCESS}"));
    shell.run(&format!("space revoke north {gone} {ACCESS}"));
    let began_ms = clock_ms();
    shell.run("select order signoff --space north --device ada");
    shell.run("sync --device ada");
    shell.run("select --all --space north --device ben");
    let running =
        Running { child: shell.command("device run ben").stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() };
    let find = |options: &str, id: &str| {
        shell.json(&format!("cluster devices c{options}")).as_array().unwrap().iter().find(|it| it["id"] == id).cloned()
    };
    wait_for("the running tablet to be in step", || find("", &ben)?["last_in_step_ms"].as_u64());
    std::thread::sleep(std::time::Duration::from_secs(1));
    wait_for("the other to count as silent", || find(" --not-seen 1s", &ada));
    // Its heartbeats are a second apart too, so one that is late makes it silent for a moment.
    wait_for("the running one to be heard again", || find(" --not-seen 1s", &ben).is_none().then_some(()));
    assert_eq!([find(" --not-seen 7d", &ada), find("", &gone)], [None, None]);
    assert_eq!(find(" --not-seen 7d", &spare).unwrap()["last_seen_ms"], json!(null));
    assert_eq!(find("", &ben).unwrap()["types"], "all");
    drop(running);

    let listed = find("", &ada).unwrap();
    let spaces = &listed["spaces"];
    assert_eq!(
        json!([
            listed["label"],
            listed["types"],
            listed["version"],
            spaces[0]["name"],
            spaces[1]["role"],
            spaces[1]["last_seen_ms"]
        ]),
        json!(["Van 3 <Åsa>", ["order", "signoff"], env!("CARGO_PKG_VERSION"), "north", "reader", null])
    );
    for time in ["last_seen_ms", "last_in_step_ms"] {
        assert!((began_ms..clock_ms()).contains(&listed[time].as_u64().unwrap()), "{listed}");
    }
    for node in &mut nodes {
        node.end_with("KILL");
    }
    let _nodes = [0, 1, 2].map(&start);
    shell.run("cluster status c --wait 30");
    assert_eq!(find("", &ada), Some(listed));
}

#[test]
fn more_spaces_and_members_than_fit_in_one_answer_are_all_listed() {
    let cluster = TestCluster::start(3);
    let devices = Vec::from_iter((0..5000u16).map(|n| DeviceId(std::array::from_fn(|at| n.to_be_bytes()[at % 2]))));
    for number in 0..60 {
        let members = if number == 0 { &devices } else { &devices[..1] };
        let space = cluster.create_space(&format!("depot{number}"));
        cluster.grant(space, members, Role::Reader);
        // Any owner may give the list.
        cluster.agreed_digest(space);
    }
    let listed = Shell::beside(&cluster).json("cluster devices c");
    let spaces = Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["spaces"].as_array().unwrap().len()));
    assert_eq!((spaces.len(), spaces.iter().sum()), (5000, 5059));
}

#[test]
fn a_device_is_revoked_in_every_space_and_stays_so_after_a_restore() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let mut nodes = Vec::from([0, 1, 2].map(&start));
    let [stolen, kept, unknown] = ["stolen", "kept", "unknown"].map(|name| init_device(&shell, name));
    for space in ["north", "south", "west"] {
        shell.run(&format!("space create {space} {ACCESS}"));
    }
    for space in ["north", "south"] {
        shell.run(&format!("space grant {space} {stolen} {kept} --role writer {ACCESS}"));
    }
    shell.run("select --all --space north --device stolen");
    shell.run("cluster status c --wait 30");
    shell.run("cluster backup c b");
    shell.fails(3, &format!("cluster revoke c {stolen} {unknown}"), "no space has ever had");
    shell.fails(2, "cluster revoke c --from stolen/device.key", "is a secret");
    shell.run("sync --device stolen");

    nodes.pop();
    let done = shell.run(&format!("cluster revoke c {stolen}"));
    assert_eq!(done, "revoked 1 device in 3 spaces; spaces that had any as a member: 2\n");
    shell.fails(5, "sync --device stolen", "");
    shell.fails(2, &format!("space grant west {stolen} --role reader {ACCESS}"), "cluster reinstate");
    nodes.pop();
    shell.fails(1, &format!("cluster revoke c {kept}"), "Run this again");
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    for space in ["north", "south"] {
        assert_eq!(shell.run(&format!("space members {space} {ACCESS}")), format!("{kept} writer\n"));
    }
}

#[test]
fn no_grant_widens_a_devices_rights_by_a_slip() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let [tablet, viewer] = ["tablet", "viewer"].map(|name| init_device(&shell, name));
    let space = |line: &str| format!("space {line} {ACCESS}");
    for name in ["north", "south"] {
        shell.run(&space(&format!("create {name}")));
    }
    shell.run(&space(&format!("grant north {tablet} --role writer --types order --create-only signoff")));
    shell.run(&space(&format!("grant north {viewer} --role reader")));
    let before = shell.run(&space("members north"));
    fs::write(shell.path("members"), &before).unwrap();
    fs::write(shell.path("tablet.txt"), format!("{tablet} Van 3")).unwrap();
    fs::write(shell.path("viewer.txt"), format!("{viewer} Office")).unwrap();
    for slip in [
        format!("north {tablet} --role writer"),
        format!("north {tablet} --role admin"),
        format!("north {tablet} --role writer --reinstate"),
        format!("north {tablet} --role writer --types order,signoff"),
        "north --from tablet.txt --role writer".into(),
        "north --from viewer.txt --role writer".into(),
        "north --from members --role writer".into(),
        "south --from members --role writer".into(),
    ] {
        shell.fails(2, &space(&format!("grant {slip}")), "--widen");
    }
    assert_eq!([shell.run(&space("members north")), shell.run(&space("members south"))], [before, String::new()]);

    shell.run(&space("label north --from tablet.txt"));
    shell.run(&space(&format!("label north {viewer} --as Office")));
    shell.fails(2, &space("label north --from members"), "no label follows");
    shell.fails(3, &space("label south --from tablet.txt"), "never had");
    shell.run(&space(&format!("grant north {tablet} --role writer --create-only signoff")));
    let members = shell.run(&space("members north"));
    assert!(members.contains("writer --create-only signoff # Van 3") && members.contains("reader # Office"));

    shell.run(&space(&format!("grant north {tablet} --role reader")));
    shell.fails(2, &space(&format!("grant north {tablet} --role writer")), "--widen");
    shell.run(&space(&format!("revoke north {tablet} {viewer}")));
    shell.fails(2, &space(&format!("grant north {tablet} --role writer --reinstate")), "--widen");
    shell.fails(2, &space("grant north --from viewer.txt --role writer --reinstate"), "--widen");
    shell.run(&space(&format!("grant north {tablet} --role writer --create-only signoff --reinstate")));
    shell.run(&space("grant north --from tablet.txt --role writer --widen"));
    assert_eq!(shell.run(&space("members north")), format!("{tablet} writer # Van 3\n"));
}

#[test]
fn only_a_command_for_the_whole_cluster_undoes_its_revocation() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let [stolen, foreman] = ["stolen", "foreman"].map(|name| init_device(&shell, name));
    fs::create_dir(shell.path("other")).unwrap();
    for file in ["cluster.toml", "admin.key"] {
        fs::copy(shell.path("c").join(file), shell.path("other").join(file)).unwrap();
    }
    let with = |key: &str, line: &str| format!("space {line} --cluster other/cluster.toml --admin {key}");
    shell.run(&format!("space create north {ACCESS}"));
    shell.run(&format!("space grant north {stolen} --role writer {ACCESS}"));
    shell.fails(3, &format!("cluster reinstate c {stolen}"), "has named");
    shell.run(&format!("cluster revoke c {stolen}"));
    shell.run(&with("other/admin.key", "create later"));
    let readmit = |space: &str| format!("grant {space} {stolen} --role writer --reinstate");
    for space in ["north", "later"] {
        shell.run(&format!("space grant {space} {foreman} --role admin {ACCESS}"));
        shell.fails(2, &format!("space {} {ACCESS}", readmit(space)), "cluster reinstate");
        for key in ["other/admin.key", "foreman/device.key"] {
            shell.fails(2, &with(key, &readmit(space)), "cluster reinstate");
        }
    }

    // The first folder's journal still has the ban, and learns of its end.
    shell.run(&format!("cluster reinstate other {stolen}"));
    shell.fails(2, &with("foreman/device.key", &format!("grant north {stolen} --role writer")), "--reinstate");
    shell.run(&with("foreman/device.key", &readmit("north")));
    shell.run("cluster status c --wait 30");
    shell.run("cluster repair c");
    shell.run(&format!("space create last {ACCESS}"));
    shell.run(&format!("space grant last {stolen} --role writer {ACCESS}"));
    assert!(shell.run(&format!("space members north {ACCESS}")).contains(&stolen));

    shell.run(&format!("cluster revoke c {stolen}"));
    shell.fails(2, &with("foreman/device.key", &readmit("north")), "cluster reinstate");
}

#[test]
fn a_moved_tablet_reports_the_writes_that_its_former_space_has_refused() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let [ada, stranger] = ["ada", "stranger"].map(|name| init_device(&shell, name));
    for space in ["north", "south"] {
        shell.run(&format!("space create {space} {ACCESS}"));
        shell.run(&format!("space grant {space} {ada} --role writer {ACCESS}"));
    }
    let find = |id: &str| shell.json("cluster devices c").as_array().unwrap().iter().find(|it| it["id"] == id).cloned();
    let counts = || find(&ada).map(|it| json!([it["unsaved"], it["refused"]]));
    shell.run("select --all --space north --device ada");
    shell.run("sync --device ada");
    put(&shell, "ada", b"saved");
    shell.run("sync --device ada");
    wait_for("the report of a tablet that has saved all", || counts().filter(|it| *it == json!([0, 0])));

    for device in ["stranger", "ada"] {
        shell.run(&format!("pace paused --device {device}"));
        shell.run(&format!("select --all --space north --device {device}"));
        put(&shell, device, b"refused");
    }
    shell.run(&format!("space revoke north {ada} {ACCESS}"));
    for device in ["stranger", "ada"] {
        shell.run(&format!("pace live --device {device}"));
    }
    wait_for("the report of the refusal", || {
        for device in ["stranger", "ada"] {
            shell.fails(5, &format!("sync --device {device}"), "");
        }
        counts().filter(|it| *it == json!([0, 1]))
    });
    assert_eq!(find(&ada).unwrap()["former_spaces"][0]["name"], "north");
    assert!(shell.run("cluster devices c").contains("1 refused"));
    let revoked = find(&ada).unwrap();
    assert_eq!(revoked["last_in_step_ms"], revoked["former_spaces"][0]["last_in_step_ms"]);
    assert_eq!(find(&stranger), None);
}

#[test]
fn the_app_and_the_operator_hear_of_what_a_restore_has_lost() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let [author, holder, skipper] = ["author", "holder", "skipper"].map(|name| enrol(&shell, name, "north"));
    shell.run(&format!("space grant north {holder} {skipper} --role reader {ACCESS}"));
    shell.run("select order --device skipper");
    shell.run("cluster backup c b");
    put(&shell, "author", b"after the backup");
    for device in ["author", "holder", "skipper"] {
        sync(&shell, device);
    }
    shell.run(&format!("space revoke north {author} {ACCESS}"));
    assert_eq!(shell.json("cluster status c")["reported_losses"], json!([]));
    drop(nodes);

    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    let expected = json!([1, {holder.to_string(): 1}]);
    wait_for("both reports", || {
        for device in ["holder", "skipper"] {
            shell.command(&format!("sync --device {device}")).output().unwrap();
        }
        let loss = &shell.json("cluster status c")["reported_losses"][0];
        (json!([loss["lost_objects"], loss["refused_after_restore"]]) == expected).then_some(())
    });
    assert!(shell.run("cluster status c").contains(&format!("1 saved change that {holder} still holds")));
    assert!(shell.run("cluster devices c").contains("1 refused after a restore"));
    assert_eq!(shell.json("status --device skipper")["lost_objects"], 1);
    assert_eq!(shell.json("status --device holder")["refused_after_restore"], 1);
}
