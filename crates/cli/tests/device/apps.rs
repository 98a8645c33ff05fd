//! On-demand types, the pace and the feed of all spaces, by the command line and over HTTP.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fixture::{Cluster, JSON, Process, noise_bytes};

#[test]
fn a_tablet_that_skips_photos_takes_one_and_can_change_it_once_it_is_pinned() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "job photo");
    assert_eq!(tablet.run("select --on-demand photo").text(), "selected: job; on demand: photo");
    assert_eq!(tablet.run("select --add note").text(), "selected: job, note; on demand: photo");
    tablet.run("select job --on-demand job").fails(2, "both selected and on demand");
    let pixels = noise_bytes("axle", 300_000);
    let take = || tablet.pipe("put - --type photo --as bytes --key axle", &pixels).text();
    let photo = take();
    let status = tablet.sync();
    assert_eq!(
        [&status["present"], &status["skipped"], &status["on_demand"]],
        [&json!(0), &json!(1), &json!(["photo"])]
    );
    assert_eq!(take(), photo);

    let api = tablet.serve();
    let caption = || api.send(&format!("POST /objects/{photo}/changes?wait=saved"), JSON, r#"{"km": 12}"#);
    caption().fails(403, "type_not_selected");
    api.call(&format!("POST /objects/{photo}/fetch")).json(200);
    caption().json(200);
    assert_eq!(tablet.run(&format!("get {photo}")).bytes(), pixels);
    api.send("PUT", JSON, r#"{"types": "all", "on_demand": ["photo"]}"#).fails(400, "invalid");
    api.send("PUT", JSON, r#"{"types": ["job"], "ondemand": ["photo"]}"#).fails(400, "invalid");
    assert_eq!(api.send("PUT", JSON, r#"{"types": ["job"]}"#).json(200)["on_demand"], json!([]));
    caption().fails(403, "type_not_selected");
}

#[test]
fn the_pace_outlasts_a_kill_and_a_thrifty_upload_waits_for_a_sync() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "job --on-demand photo");
    assert_eq!([tablet.run("pace").text(), tablet.run("pace paused").text()], ["live", "paused"]);
    tablet.run("pace slow").fails(2, "not a pace");
    tablet.run("sync --timeout 300ms").fails(6, "paused");
    let api = tablet.serve();
    assert_eq!(api.call("GET").json(200)["bytes_sent"], 0);
    api.send("PUT /v1/pace", JSON, r#"{"pace": "slow"}"#).fails(400, "invalid");
    api.send("PUT /v1/pace", JSON, r#"{"pace": "thrifty"}"#).json(200);
    drop(api);

    let api = tablet.serve();
    assert_eq!(api.call("GET /v1/pace").json(200), json!({"pace": "thrifty"}));
    api.send("POST /objects?type=photo", &[], noise_bytes("axle", 300_000)).json(200);
    api.patch("/objects?type=job&wait=saved&timeout_ms=60000", "{}");
    let status = api.call("GET").json(200);
    assert!(status["unsaved"] == 1 && status["bytes_sent"].as_u64() < Some(100_000), "{status}");
    assert_eq!(tablet.sync()["skipped"], 1);
}

#[test]
fn the_command_that_sets_the_pace_receives_nothing() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "job"));
    tablet.sync();
    office.pipe("put - --type job --wait", "{}").text();
    for pace in ["thrifty", "live", "paused", "live"].repeat(20) {
        tablet.run(&format!("pace {pace}")).text();
    }
    assert_eq!(tablet.run("ls").text(), "");
}

#[test]
fn a_fetch_on_a_thrifty_tablet_sends_its_objects_photo_and_no_other() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "job --on-demand photo");
    tablet.run("pace thrifty").text();
    let api = tablet.serve();
    let [_, urgent] =
        ["axle", "crack"].map(|name| api.send("POST /objects?type=photo", &[], noise_bytes(name, 300_000)).json(200));
    let [object, change] = ["id", "change"].map(|field| urgent[field].as_str().unwrap());
    api.call(&format!("POST /objects/{object}/fetch?timeout_ms=60000")).json(200);
    api.call(&format!("GET /objects/{object}/changes/{change}/saved?timeout_ms=60000")).json(200);
    assert_eq!(api.call("GET").json(200)["unsaved"], 1);
}

#[test]
fn an_import_waits_for_no_beat_and_sends_no_held_photo() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "job --on-demand photo");
    tablet.run("pace thrifty").text();
    let api = tablet.serve();
    tablet.sync();
    api.send("POST /objects?type=photo", &[], noise_bytes("axle", 300_000)).json(200);
    let began = std::time::Instant::now();
    for _ in 0..12 {
        tablet.pipe("import --records - --type job --name-field n", r#"{"n": 1}"#).text();
    }
    assert!(began.elapsed().as_secs() < 25, "an import has waited for a beat");
    let status = api.call("GET").json(200);
    assert!(status["by_type"]["job"]["present"] == 1 && status["bytes_sent"].as_u64() < Some(100_000), "{status}");
}

#[test]
fn one_cursor_follows_all_spaces_through_joining_and_leaving() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "--all"));
    let yard = cluster.admin("create yard");
    cluster.admin(&format!("grant yard {} {} --role writer", office.id, tablet.id));
    office.pipe("put - --type job --name first", r#"{"n": 1}"#).text();
    office.pipe("put - --type note", "{}").text();
    office.sync();
    let first = office.run("changed --all-spaces --type job --values --json").json();
    let fields = |item: &Value| json!([item["space"], item["name"], item["value"]]);
    assert_eq!(
        Vec::from_iter(first["objects"].as_array().unwrap().iter().map(fields)),
        [json!([cluster.space, "first", {"n": 1}])]
    );

    let api = office.serve();
    let after =
        |page: &Value, rest: &str| api.call(&format!("GET /v1/changed?after={}{rest}", page["next"].as_str().unwrap()));
    assert_eq!(after(&first, "&timeout_ms=30").json(200)["objects"], json!([]));
    after(&first, "&with=all").fails(400, "invalid");
    after(&api.call("GET /changed").json(200), "").fails(410, "cursor_expired");
    let follow = format!("changed --all-spaces --values --follow --json --after {}", first["next"].as_str().unwrap());
    let mut follower = Process::start(&mut office.command(&follow));
    let mut pages = follower.lines().map(|line| line.unwrap().parse::<Value>().unwrap());
    for device in [&office, &tablet] {
        device.run("select job --space yard").text();
    }
    tablet.pipe("put - --type job --name second --space yard --wait", r#"{"n": 2}"#).text();
    let second = pages.find(|page| fields(&page["objects"][0]) == json!([yard, "second", {"n": 2}])).unwrap();
    assert_eq!(follower.stop(Signal::TERM), Some(0));
    office.run("leave --space yard").text();
    let last = after(&second, "").json(200);
    assert_eq!((&last["left"], &last["objects"]), (&json!([yard]), &json!([])));
}
