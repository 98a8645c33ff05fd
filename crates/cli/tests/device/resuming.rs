//! Keys, unsaved writes, the changes since some heads or a cursor, and leaving, by commands and over HTTP.

use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{Cluster, JSON};

#[test]
fn a_keyed_write_is_made_once_and_listed_as_unsaved_which_stops_a_leave() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    let put = |patch: &str| tablet.pipe("put - --type order --key form&7 --json", patch);
    let first = put(r#"{"n": 1}"#).json();
    assert_eq!(put(r#"{"n": 1}"#).json(), first);
    put(r#"{"n": 2}"#).fails(2, "another payload");
    tablet.run("leave").fails(1, "1 unsaved");

    let (api, id, change) = (tablet.serve(), first["id"].as_str().unwrap(), first["change"].as_str().unwrap());
    assert_eq!(api.patch("/objects?type=order&key=form%267", r#"{"n": 1}"#).0, id);
    api.send("POST /objects?type=order&key=form%267", JSON, "{}").fails(409, "key_reused");
    api.call("DELETE").fails(409, "unsaved_writes");
    let (_, edit) = api.patch(&format!("/objects/{id}/changes"), r#"{"n": 3}"#);
    let page = api.call("GET /unsaved?limit=1").json(200);
    assert_eq!(page["changes"], json!([{"id": change, "object": id, "type": "order"}]));
    let rest = api.call(&format!("GET /unsaved?after={}", page["next"].as_str().unwrap())).json(200);
    assert_eq!(rest, json!({"changes": [{"id": edit, "object": id, "type": "order"}], "next": null}));
    assert_eq!(tablet.run("unsaved").text(), format!("{id}  {change}  order\n{id}  {edit}  order"));

    let news = api.call(&format!("GET /objects/{id}/changes?since={change}")).json(200);
    assert_eq!([&news["changes"][0]["id"], &news["changes"][0]["saved"]], [&json!(edit), &json!(false)]);
    let log = tablet.run(&format!("log {id} --since {change}")).text();
    assert!(log.starts_with(&edit) && log.ends_with("(unsaved)") && log.lines().count() == 1, "{log}");
}

#[test]
fn a_space_is_left_once_its_writes_are_saved() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "order");
    let id = tablet.pipe("put - --type order", "{}").text();
    tablet.sync();
    assert_eq!(tablet.run(&format!("log {id} --json")).json()["changes"][1]["saved"], true);
    assert_eq!(tablet.run("leave").text(), "left depot");
    let api = tablet.serve();
    assert_eq!(api.call("GET /v1/device").json(200)["spaces"], json!([]));
    api.send("PUT", JSON, r#"{"types": "all"}"#).json(200);
    assert_eq!(api.call("POST /sync").json(200)["present"], 1);
    api.call("DELETE").bytes(204);
    api.call("GET").fails(404, "not_found");
}

#[test]
fn a_cursor_of_changed_objects_outlives_a_kill_and_ends_with_a_leave() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "order"));
    let [kept, removed, _photo] =
        ["order", "order", "photo"].map(|ty| office.pipe(&format!("put - --type {ty}"), "{}").text());
    office.sync();
    let mut api = tablet.serve();
    api.call("POST /sync").json(200);
    let all = api.call("GET /changed").json(200);
    let cursor = all["next"].as_str().unwrap();
    assert_eq!(all["objects"].as_array().unwrap().len(), 2);
    assert_eq!(api.call(&format!("GET /changed?after={cursor}")).json(200), json!({"objects": [], "next": cursor}));
    api.call("GET /changed?after=zz").fails(400, "invalid");
    let tombstone = office.run(&format!("rm {removed} --wait --json")).json()["change"].take();
    api.call("POST /sync").json(200);
    api.process.stop(Signal::KILL);

    let news = tablet.run(&format!("changed --after {cursor} --json")).json();
    assert_eq!(
        news["objects"],
        json!([{"id": removed, "type": "order", "heads": [tombstone], "deleted": true, "gone": false}])
    );
    tablet.run("select --none").text();
    let since_news = format!("changed --after {}", news["next"].as_str().unwrap());
    assert!(tablet.run(&since_news).text().contains(&format!("{kept}  order  (gone)\n")));
    tablet.run("leave").text();
    tablet.run("select order --space depot").text();
    tablet.run(&since_news).fails(3, "begin again");
}

#[test]
fn a_folder_that_is_a_copy_takes_keys_offline_and_gives_the_same_objects() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-R").args(["tablet", "copy"].map(|name| cluster.path(name))).status().unwrap().success());
    tablet.pipe("import --records - --type order -d copy", "{}\n".repeat(2500)).text();
    assert_eq!(tablet.run("unsaved -d copy").text().lines().count(), 2500);
    let put = |folder| tablet.pipe(&format!("put - --type order --key form -d {folder}"), "{}").text();
    assert_eq!(put("copy"), put("tablet"));
}
