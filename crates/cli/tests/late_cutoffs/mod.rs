//! Cutoffs that an absent owner may hold, that an interrupted run has announced, or that a device brings back.

use std::{fs, time::Duration};

use instep_model::{Change, Extension, Heads, Kind, Payload, Retention, Root, SpaceId, TypeName};
use instep_net::{Client, clock_ms, read_cluster, read_key};
use instep_server::testing::{block_on, wait_for};
use instep_wire::Record;
use serde_json::json;

use super::{
    ACCESS, Shell,
    backups::{addresses, enrol, put, rebuild, sync},
    retention::expire_the_note,
    three_nodes,
    zones_and_cuts::{init, start},
};

fn admin(shell: &Shell) -> (Client, SpaceId) {
    let key = read_key(&shell.path("c/admin.key")).unwrap();
    let space = SpaceId::named(&key.id(), "north");
    (Client::new(key, read_cluster(&shell.path("c/cluster.toml")).unwrap()), space)
}

#[test]
fn beside_an_absent_owner_a_lift_is_saved_and_confirmed_if_no_cutoff_has_been_announced() {
    let shell = Shell::new();
    // Two that had gone on without a slow node would rightly wait once one of them is away, so these are in no hurry to.
    let _ports = init(&shell, &[""; 3]);
    let [_first, _second, third] = [0, 1, 2].map(|node| start(&shell, node, ""));
    shell.run(&format!("space create north {ACCESS}"));
    let retain = |ty: &str, keep: &str| format!("space retain north --type {ty} --keep {keep} --yes {ACCESS}");
    shell.fails(2, &retain("order", "forever"), "never had retention");
    shell.run(&retain("note", "1s"));
    shell.run(&retain("photo", "30d"));
    std::thread::sleep(Duration::from_secs(1));
    shell.run("cluster status c --wait 30");

    drop(third);
    shell.run(&retain("order", "forever"));
    shell.run(&retain("photo", "forever"));
    shell.run(&retain("note", "forever"));
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
    let _third = start(&shell, 2, "");
    shell.run("cluster status c --wait 60");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
}

#[test]
fn the_next_run_ends_the_seal_that_an_interrupted_one_has_left_on_an_edited_period() {
    let shell = Shell::new();
    let _up = shell.start("cluster up c", "ready");
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    put(&shell, "ada", b"in use");
    sync(&shell, "ada");
    let ((client, space), ty) = (admin(&shell), "note".parse().unwrap());
    let retention = || block_on(client.members(space)).unwrap().retention(&ty).clone();
    let rule = retention().edit(&ty, Some(3_600_000), false, 1);
    let seal = Extension::Seal { ty: ty.clone(), now_ms: clock_ms() - 20_000, end_ms: 0, digests: Vec::new() };
    let time = Extension::Expire { ty: ty.clone(), now_ms: clock_ms() - 30_000, cutoff_ms: None };
    block_on(client.extend_by_all(space, &[rule, time, seal])).unwrap();
    assert_eq!(retention().sealed_ms(), Some(0));
    assert_eq!(shell.json("cluster status c")["spaces_with_seals"][0]["sealed_types"], json!(["note"]));

    assert_eq!(shell.json("cluster expire c --yes")[0]["held_back"], 1);
    assert_eq!(retention().sealed_ms(), None);
}

#[test]
fn a_revocation_behind_a_cutoff_that_may_not_come_back_is_signed_afresh() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let nodes = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    enrol(&shell, "ada", "north");
    let thief = instep_net::generate_key().id().to_string();
    shell.run(&format!("space grant north {thief} --role writer {ACCESS}"));
    put(&shell, "ada", b"a note");
    sync(&shell, "ada");
    shell.run("cluster backup c b");
    let entries = || fs::read_dir(shell.path("c/journal")).into_iter().flatten().map(|entry| entry.unwrap().path());
    let copied = Vec::from_iter(entries());
    expire_the_note(&shell);
    shell.run(&format!("space revoke north {thief} {ACCESS}"));
    shell.run(&format!("space retain north --type note --keep forever {ACCESS}"));
    sync(&shell, "ada");

    drop(nodes);
    for lost in entries().filter(|entry| !copied.contains(entry)) {
        fs::remove_file(lost).unwrap();
    }
    let _nodes = rebuild(&shell, &addresses(&shell), &start);
    shell.run("cluster restore c b --yes");
    shell.run("cluster open c");
    let is_member = || shell.run(&format!("space members north {ACCESS}")).contains(&thief);
    assert!(is_member());
    enrol(&shell, "ben", "north");
    put(&shell, "ben", b"a later note, which the cutoff would reach");
    sync(&shell, "ben");
    wait_for("the revocation to be signed afresh", || {
        shell.command("sync --device ada --timeout 3s").output().unwrap();
        shell.command("cluster status c").output().unwrap();
        shell.command("cluster open c").output().unwrap();
        (!is_member()).then_some(())
    });
    shell.command("cluster status c").output().unwrap();
    shell.run("cluster open c");
    assert_eq!(shell.json(&format!("space retain north {ACCESS}")), json!([]));
    assert_eq!(shell.json(&format!("space list {ACCESS}"))[0]["objects"], 2);
}

#[test]
fn a_type_that_fails_is_named_and_holds_up_no_other() {
    let shell = Shell::new();
    let (start, _ports) = three_nodes(&shell);
    let [_first, _second, third] = [0, 1, 2].map(&start);
    shell.run(&format!("space create north {ACCESS}"));
    let (client, space) = admin(&shell);
    let key = read_key(&shell.path("c/admin.key")).unwrap();
    // The first is held back under a seal, which cannot be ended while an owner is away.
    for (ty, even_if_edited) in [("alarm", false), ("note", true)] {
        let ty = TypeName::new(ty).unwrap();
        let root = Root { space, ty: ty.in_period(1000), author: key.id(), nonce: [0; 16] };
        let change = Change::sign(
            &key,
            root.id(),
            Heads::one(root.id().as_change()),
            0,
            Kind::Opaque,
            Payload::Inline("".into()),
        );
        let record = Record { ty: root.ty, nonce: Some(root.nonce), change: change.unwrap() };
        block_on(client.offer(space, &[record])).unwrap();
        let rule = Retention::default().edit(&ty, Some(3_600_000), even_if_edited, 1);
        let earlier = Extension::Expire { ty: ty.clone(), now_ms: 4_000_000, cutoff_ms: Some(500) };
        block_on(client.extend_by_all(
            space,
            &[rule, earlier, Extension::Seal { ty, now_ms: clock_ms(), end_ms: 1000, digests: Vec::new() }],
        ))
        .unwrap();
    }
    drop(third);
    shell.fails(1, "cluster expire c --yes", "type \"alarm\": writes to its old objects wait");
    let rules = shell.json(&format!("space retain north {ACCESS}"));
    assert_eq!([&rules[0]["objects"], &rules[1]["objects"]], [1, 0]);
}
