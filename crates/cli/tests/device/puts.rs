//! A put or a named import that is answered as made has had its effect, and one that is called saved is.

use std::{
    ops::Range,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use instep_server::testing::wait_for;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::fixture::{Cluster, Device, JSON, noise_bytes};

const IMPORT: &str = "import --records - --type order --name-field no";
const OPEN: &str = r#"{"no": "A-1", "state": "open"}"#;
const CLOSED: &str = r#"{"no": "A-1", "state": "closed"}"#;

fn put(device: &Device, row: &str) -> String {
    device.pipe("put - --type order --name A-1 --wait", row).text()
}

fn value(device: &Device, id: &str) -> Value {
    device.run(&format!("get {id} --json")).json()["value"].take()
}

/// Runs a `command` while the nodes are frozen for its first seconds.
fn with_slow_dials(cluster: &Cluster, command: impl FnOnce() + Send) {
    let tell_nodes = |signal| {
        for node in &cluster.nodes {
            kill_process(Pid::from_child(&node.0), signal).unwrap();
        }
    };
    tell_nodes(Signal::STOP);
    thread::scope(|scope| {
        scope.spawn(command);
        // This gives the import time to go wrong.
        thread::sleep(Duration::from_secs(6));
        tell_nodes(Signal::CONT);
    });
}

/// A laptop that has missed a put runs `command` on its old row, and its first dial is slow.
fn check_catches_up(command: &str) {
    let cluster = Cluster::start();
    let [office, laptop] = ["office", "laptop"].map(|name| cluster.device(name, "order"));
    let order = put(&laptop, OPEN);
    office.sync();
    put(&office, CLOSED);
    with_slow_dials(&cluster, || drop(laptop.pipe(command, OPEN).text()));
    office.sync();
    assert_eq!(value(&office, &order)["state"], "open");
}

#[test]
fn a_named_import_catches_up_although_its_first_dial_is_slow() {
    check_catches_up(&format!("{IMPORT} --wait"));
}

#[test]
fn a_put_that_waits_catches_up_too() {
    check_catches_up("put - --type order --name A-1 --wait --timeout 60s");
}

#[test]
fn an_offline_named_import_says_so_and_does_not_go_on_to_wait() {
    let cluster = Cluster::offline();
    let laptop = cluster.device("laptop", "order");
    laptop.run("pace paused").text();
    laptop.pipe(&format!("{IMPORT} --wait"), OPEN).fails(6, "nothing was imported");
    assert_eq!(laptop.run("status --json").json()["unsaved"], 0);
    let imported = laptop.pipe(IMPORT, OPEN);
    assert!(imported.notes.contains("goes by what it had"), "{imported:?}");
    assert_eq!(imported.text(), "imported 1 record");
}

#[test]
fn a_pending_object_takes_no_import_and_no_put_that_could_be_lost_unseen() {
    let cluster = Cluster::start();
    let [office, thrifty] = ["office", "thrifty"].map(|name| cluster.device(name, "order"));
    let widened = cluster.device("widened", "--none");
    let order = put(&office, OPEN);
    thrifty.sync();
    thrifty.run("pace thrifty").text();
    office.pipe(&format!("put - --object {order} --as bytes"), noise_bytes("photo", 20_000)).text();
    put(&office, CLOSED);
    widened.sync();
    widened.run("pace paused").text();
    widened.run("select order").text();

    let import = |device: &Device| device.pipe(IMPORT, OPEN).fails(4, r#"1 object of type "order" pending"#);
    // An outage must not make it fetch the photo.
    with_slow_dials(&cluster, || import(&thrifty));
    import(&widened);
    for device in [&thrifty, &widened] {
        device.pipe("put - --type order --name A-1", OPEN).fails(4, r#""A-1" is pending"#);
    }
    // The command's own device has only begun to dial. It counts as offline only if that takes over 5 s.
    let is_turned_down = |due: &u32| {
        let started = Instant::now();
        let outcome = thrifty.pipe("put - --type order --name A-1", format!(r#"{{"state": "open", "due": {due}}}"#));
        let was_offline = outcome.code == Some(0) && started.elapsed() >= Duration::from_secs(5);
        if !was_offline {
            outcome.fails(4, "is pending");
        }
        !was_offline
    };
    assert_eq!((10..32).filter(is_turned_down).take(20).count(), 20);
    let api = thrifty.serve();
    wait_for("a connection", || (api.call("GET").json(200)["connected"] == true).then_some(()));
    let changed_row = || api.send("PUT /named/order/A-1", JSON, r#"{"no": "A-1", "state": "open", "due": 2}"#);
    changed_row().fails(409, "not_held");
    thrifty.run("pace paused").text();
    wait_for("no connection", || (api.call("GET").json(200)["connected"] == false).then_some(()));
    changed_row().json(200);
    thrifty.pipe(IMPORT, r#"{"no": "A-2"}"#).text();
    thrifty.run("pace live").text();
    thrifty.sync();
    thrifty.pipe(IMPORT, OPEN).text();
    assert_eq!(value(&thrifty, &order)["state"], "open");
}

#[test]
fn a_put_on_a_thrifty_device_that_is_behind_fetches_no_photo() {
    let cluster = Cluster::start();
    let [office, thrifty] = ["office", "thrifty"].map(|name| cluster.device(name, "order"));
    let order = put(&office, OPEN);
    thrifty.sync();
    thrifty.run("pace thrifty").text();
    office.pipe(&format!("put - --object {order} --as bytes --wait"), noise_bytes("photo", 20_000)).text();
    thrifty.pipe(IMPORT, OPEN).fails(4, "pending");
    office.pipe("import --records - --type order", "{}\n".repeat(5000)).text();
    office.sync();
    let started = Instant::now();
    let outcome = thrifty.pipe("put - --type order --name A-1", CLOSED);
    // After that long it counts as offline.
    if started.elapsed() < Duration::from_secs(5) {
        outcome.fails(4, "is pending");
    }
    assert_ne!(thrifty.run("status --json").json()["pending"], 0);
}

#[test]
fn a_put_waits_for_a_photo_that_is_on_its_way() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "order"));
    let order = put(&office, OPEN);
    tablet.sync();
    let [office, tablet] = [office, tablet].map(|device| device.serve());
    for seed in ["a", "b", "c", "d", "e"] {
        thread::scope(|scope| {
            let add_photo = format!("POST /objects/{order}/changes?wait=saved&timeout_ms=60000");
            let (office, tablet) = (&office, &tablet);
            let arrival = scope.spawn(move || {
                tablet.send(&add_photo, &[], noise_bytes(seed, 2_000_000)).json(200);
                office.call("POST /sync?timeout_ms=60000").json(200)
            });
            while !arrival.is_finished() {
                let started = Instant::now();
                let status = office.send("PUT /named/order/A-1", JSON, OPEN).0.status();
                assert!(status == 200 || started.elapsed() >= Duration::from_secs(5), "{status}");
            }
        });
    }
}

#[test]
fn a_file_with_one_name_twice_undoes_no_edit_however_far_apart_its_lines_are() {
    let cluster = Cluster::offline();
    let office = cluster.device("office", "order");
    office.run("pace paused").text();
    let others = String::from_iter((0..2100).map(|number| format!("{}\n", json!({"no": number}))));
    let file = format!("{OPEN}\n{others}{CLOSED}\n");
    office.pipe(IMPORT, &file).text();
    let order = office.pipe("put - --type order --name A-1", CLOSED).text();
    assert_eq!(office.run("status --json").json()["unsaved"], 2101);
    office.pipe(&format!("put - --object {order}"), r#"{"state": "cracked"}"#).text();
    assert_eq!(office.pipe(IMPORT, &file).text(), "imported 2,102 records");
    assert_eq!(value(&office, &order)["state"], "cracked");
}

#[test]
fn a_batch_tells_its_own_changes_from_earlier_ones_and_waits_for_both() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "order");
    let api = office.serve();
    let batch = |query: &str, states: [&str; 2], status| {
        let rows = [0, 1].map(|at| json!({"type": "order", "name": at.to_string(), "patch": {"state": states[at]}}));
        let answer = api.send(&format!("POST /batch?{query}"), JSON, json!({"writes": rows}).to_string()).json(status);
        json!([0, 1].map(|at| [&answer["writes"][at]["unchanged"], &answer["writes"][at]["saved"]]))
    };
    assert_eq!(batch("wait=saved&timeout_ms=60000", ["open", "open"], 200), json!([[null, true], [null, true]]));
    office.run("pace paused").text();
    assert_eq!(batch("", ["closed", "open"], 200), json!([[null, false], [true, false]]));
    assert_eq!(batch("wait=saved&timeout_ms=50", ["closed", "open"], 202), json!([[true, false], [true, true]]));
    let keyed = r#"{"writes": [{"type": "order", "patch": {}}]}"#;
    api.send("POST /batch?key=k&wait=saved", JSON, keyed).fails(400, "invalid");
}

#[test]
fn a_batch_of_puts_that_would_be_saved_in_parts_is_too_large() {
    let cluster = Cluster::offline();
    let api = cluster.device("office", "order").serve();
    let batch = |names: Range<usize>, row: &Value| {
        let writes = Vec::from_iter(names.map(|name| json!({"type": "order", "name": name.to_string(), "patch": row})));
        api.send("POST /batch", JSON, json!({"writes": writes}).to_string())
    };
    for start in (0..4500).step_by(900) {
        batch(start..start + 900, &json!({"f".repeat(16_000): 1})).json(200);
    }
    batch(0..4500, &json!({})).fails(413, "too_large");
    assert_eq!(api.call("GET").json(200)["unsaved"], 4500);
}

#[test]
fn a_write_that_an_erasure_drops_is_not_called_queued() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "order");
    let order = put(&tablet, OPEN);
    tablet.run("pace paused").text();
    let api = tablet.serve();
    let wait = "wait=saved&timeout_ms=60000";
    let writes = json!({"writes": [{"type": "order", "patch": {}}, {"object": order, "patch": {}}]}).to_string();
    thread::scope(|scope| {
        scope.spawn(|| api.send(&format!("POST /objects/{order}/changes?{wait}"), JSON, "{}").fails(410, "erased"));
        let batch = scope.spawn(|| api.send(&format!("POST /batch?{wait}"), JSON, &writes).json(200));
        wait_for("the writes to be queued", || (api.call("GET").json(200)["unsaved"] == 3).then_some(()));
        cluster.admin(&format!("erase {} {order} --yes", cluster.space));
        tablet.run("pace live").text();
        let answer = batch.join().unwrap();
        assert_eq!(json!([answer["writes"][0]["saved"], answer["passed_over"]]), json!([true, [1]]));
    });
}

#[test]
fn an_equal_row_needs_the_same_rights_as_any_other() {
    let cluster = Cluster::start();
    let [ada, ben, reader] = ["ada", "ben", "reader"].map(|name| cluster.device(name, "order"));
    for (device, role) in
        [(&ada, "writer --create-only order"), (&ben, "writer --create-only order"), (&reader, "reader")]
    {
        cluster.admin(&format!("grant {} {} --role {role}", cluster.space, device.id));
    }
    ada.sync();
    assert_eq!(put(&ada, CLOSED), put(&ada, CLOSED));
    for device in [ben, reader] {
        device.sync();
        device.pipe("put - --type order --name A-1 --wait", CLOSED).fails(5, "cannot put");
    }
}

#[test]
fn puts_at_once_on_one_device_leave_one_of_their_rows() {
    let cluster = Cluster::offline();
    let api = cluster.device("office", "order").serve();
    let rows = Vec::from_iter((0..12).map(|worker| json!({format!("by {worker}"): true})));
    let start = Barrier::new(rows.len());
    for number in 0..20 {
        let put = |row: &Value| api.send(&format!("PUT /named/order/{number}"), JSON, row.to_string()).json(200);
        put(&json!({}));
        thread::scope(|scope| {
            for row in &rows {
                scope.spawn(|| {
                    start.wait();
                    put(row)
                });
            }
        });
        let object = api.call(&format!("GET /named/order/{number}")).json(200);
        assert!(rows.contains(&object["value"]), "{object}");
    }
}

#[test]
fn a_put_and_an_import_say_which_fields_edits_override_and_can_overwrite_them() {
    let cluster = Cluster::offline();
    let office = cluster.device("office", "order");
    office.run("pace paused").text();
    let put = "put - --type order --name A-1";
    let order = office.pipe(put, OPEN).text();
    for (command, overridden) in [(put, json!(["/state"])), (IMPORT, json!(1))] {
        office.pipe(&format!("put - --object {order}"), r#"{"state": "done"}"#).text();
        let kept = office.pipe(&format!("{command} --json"), OPEN);
        assert!(kept.notes.contains("edits override the row in /state"), "{kept:?}");
        assert_eq!((&kept.json()["overridden"], &value(&office, &order)["state"]), (&overridden, &json!("done")));

        let overwritten = office.pipe(&format!("{command} --json --overwrite"), OPEN).json();
        assert_eq!((&overwritten["overridden"], &value(&office, &order)["state"]), (&Value::Null, &json!("open")));
    }
}
