//! Showing unsaved writes to a colleague, by the command line and over HTTP.

use serde_json::json;

use crate::fixture::{Cluster, JSON, noise_bytes};

#[test]
fn a_bundle_in_a_file_is_read_and_countersigned_before_its_writes_are_saved() {
    let cluster = Cluster::start();
    let [ada, ben] = ["ada", "ben"].map(|name| cluster.device(name, "checklist photo signoff"));
    for device in [&ada, &ben] {
        device.sync();
        device.run("pace paused").text();
    }
    let checklist = ada.pipe("put - --type checklist", r#"{"torque": 320}"#).text();
    let pixels = noise_bytes("photo", 400_000);
    ada.pipe("put - --type photo --as bytes", &pixels).text();
    let file = cluster.path("shift.bundle");
    ada.run(&format!("share --types checklist,photo {}", file.display())).text();
    let receive = format!("receive {}", file.display());
    assert_eq!([(); 2].map(|()| ben.run(&receive).text()), ["2 new changes", "0 new changes"]);
    assert_eq!(ben.run("ls").text(), "");
    let [shown, photo] = [0, 1].map(|at| ben.run("proposals --json").json()["proposals"][at].take());
    assert_eq!((&shown["object"], &shown["value"]), (&json!(checklist), &json!({"torque": 320})));

    let bundle = std::fs::read(&file).unwrap();
    std::fs::write(&file, &bundle[..bundle.len() - 1]).unwrap();
    ben.run(&receive).fails(2, "the bundle is damaged");

    let api = ben.serve();
    assert!(api.call(&format!("GET /proposals/{}", photo["bytes"].as_str().unwrap())).bytes(200) == pixels);
    let seen = json!([{"object": checklist, "change": shown["changes"][0]}]);
    let body = json!({"type": "signoff", "seen": seen, "fields": {"by": "Ben"}}).to_string();
    let signoff = api.send("POST /countersignatures", JSON, &body).json(200)["id"].take();
    let state = || api.call(&format!("GET /countersignatures/{}", signoff.as_str().unwrap())).json(200);
    assert_eq!(state()["changes"][0]["state"], "proposed");
    for device in [&ada, &ben] {
        device.run("pace live").text();
        device.sync();
    }
    assert_eq!(state()["changes"][0]["state"], "saved");
    assert_eq!(api.call("GET /proposals").json(200), json!({"proposals": []}));
}

#[test]
fn a_sync_that_brings_an_erasure_leaves_no_shared_edit_of_that_object() {
    let cluster = Cluster::start();
    let [ada, ben] = ["ada", "ben"].map(|name| cluster.device(name, "checklist"));
    let checklist = ada.pipe("put - --type checklist --wait", r#"{"torque": 320}"#).text();
    ben.sync();
    ada.run("pace paused").text();
    ada.pipe(&format!("put - --object {checklist}"), r#"{"by": "Ada"}"#).text();
    let file = cluster.path("shift.bundle");
    ada.run(&format!("share --types checklist {}", file.display())).text();
    ben.run(&format!("receive {}", file.display())).text();
    let shared_batches = || {
        let spaces = std::fs::read_dir(cluster.path("ben/pouch")).unwrap();
        spaces.flat_map(|space| space.unwrap().path().read_dir().unwrap()).count()
    };
    assert_eq!(shared_batches(), 1);
    cluster.admin(&format!("erase {} {checklist} --yes", ben.space));
    ben.sync();
    assert_eq!(shared_batches(), 0);
}
