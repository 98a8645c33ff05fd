//! Rights by type, and the commands that cover all of a cluster's devices.

use std::fs;

use serde_json::json;

use crate::backups::{addresses, rebuild};
use crate::{ACCESS, Shell, three_nodes};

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
