//! Setting up, admitting, running and revoking a site's box.

use std::process::Stdio;

use instep_server::testing::{TestCluster, reserve_port, wait_for};
use serde_json::json;

use crate::{ACCESS, Running, Shell};

#[test]
fn a_box_is_admitted_follows_its_spaces_and_is_revoked_like_a_device() {
    let cluster = TestCluster::start(3);
    let shell = Shell::beside(&cluster);
    let spaces = ["north", "south"].map(|name| shell.run(&format!("space create {name} {ACCESS}")).trim().to_owned());
    let [site, tablet] = ["site init box", "device init tablet"]
        .map(|init| shell.run(&format!("{init} --cluster c/cluster.toml")).trim().to_owned());
    shell.run(&format!("space grant south {tablet} --role writer {ACCESS}"));
    let admit = |id: &str, options: &str| format!("site admit {id} --space north {options} {ACCESS}");
    shell.fails(2, &admit(&tablet, "--space south --address box"), "a box only reads");
    shell.fails(3, &admit(&site, "--space suoth --address box"), "suoth");
    shell.fails(2, &admit(&site, "--address 0.0.0.0"), "no device can dial that");
    shell.fails(2, "site run nowhere", "is not a box's folder");
    assert_eq!(shell.json(&format!("space members north {ACCESS}"))["members"], json!([]));

    let (_port, address) = reserve_port();
    shell.run(&admit(&site, "--space south --address old.lan"));
    shell.run(&admit(&site, &format!("--space south --address {address} --name Depot")));
    let sites = || shell.json("cluster status c")["sites"].clone();
    let row = |north: &str| {
        let links = json!({&spaces[0]: north, &spaces[1]: "absent"});
        json!([{"id": site, "label": "Depot", "addresses": [address], "spaces": links, "direct_streams": 0, "waiting_streams": 0}])
    };
    wait_for("all owners to have the new address", || (sites() == row("absent")).then_some(()));
    assert!(shell.run("cluster status c").contains("not connected  Depot"));

    let mut command = shell.command(&format!("site run box --listen {address} --space north --types order"));
    let mut running = Running { child: command.stderr(Stdio::null()).spawn().unwrap(), nodes: Vec::new() };
    wait_for("the box to be in step", || (sites() == row("in_step")).then_some(()));
    shell.fails(1, "site run box --listen 127.0.0.1:0", "cannot run a box in box");

    shell.run(&format!("cluster revoke c {site}"));
    wait_for("the box to be gone", || (sites() == json!([])).then_some(()));
    shell.fails(2, &admit(&site, "--address box --reinstate"), "cluster reinstate");
    assert_eq!(running.end_with("TERM"), Some(0));
}
