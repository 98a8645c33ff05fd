//! Named objects, by the command line and over HTTP.

use serde_json::json;

use crate::fixture::{Cluster, JSON};

#[test]
fn two_importers_make_one_object_for_each_row_and_undo_no_edit() {
    let cluster = Cluster::start();
    let [office, depot] = ["office", "depot"].map(|name| cluster.device(name, "order"));
    let late = cluster.device("late", "order");
    let rows =
        |due| String::from_iter((0..2500).map(|n| format!("{}\n", json!({"no": n, "state": "open", "due": due}))));
    let import = "import --records - --type order --name-field no";
    office.pipe(import, rows(1)).text();
    let order = office.pipe("put - --type order --name 7", r#"{"no": 7, "state": "open", "due": 1}"#).text();
    office.pipe(&format!("put - --object {order}"), r#"{"state": "done"}"#).text();
    depot.pipe(import, rows(1)).text();
    for device in [&office, &depot, &office] {
        device.sync();
    }
    depot.pipe(import, rows(2)).text();
    depot.sync();
    office.sync();
    late.pipe(import, rows(2)).text();
    assert_eq!(late.run(&format!("log {order}")).text(), office.run(&format!("log {order}")).text());
    let digest = office.run("status --json").json()["digest"].clone();
    office.pipe(import, rows(2)).text();
    assert_eq!(office.run("status --json").json()["digest"], digest);
    assert_eq!(office.run("ls").text().matches("order").count(), 2500);
    let object = office.run(&format!("get {order} --json")).json();
    assert_eq!((&object["value"], &object["conflicts"]), (&json!({"no": 7, "state": "done", "due": 2}), &json!([])));

    office.pipe(import, "{\"no\": \"new\"}\n{\"no\": null}\n").fails(2, "line 2 has no text or number");
    assert_eq!(office.run("status --json").json()["digest"], digest);
    let odd = ["a/b", "..", "é+%"].map(|name| office.pipe(&format!("put - --type order --name {name}"), "{}").text());
    office.pipe(import, "{\"no\": \"a/b\"}\n{\"no\": \"..\"}\n{\"no\": \"é+%\"}\n").text();
    assert!(odd.iter().all(|id| office.run(&format!("get {id} --json")).json()["value"]["no"].is_string()));
}

#[test]
fn a_put_writes_what_differs_from_the_earlier_puts() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    let api = tablet.serve();
    let put = |row: &str| api.send("PUT /named/order/WO%2F1", JSON, row);
    let value = || api.call("GET /named/order/WO%2F1").json(200)["value"].clone();
    let long = "x".repeat(20_000);
    let first = put(&json!({"a": {"b": 1, "c": 2}, "long": long, "none": null}).to_string()).json(200);
    assert_eq!(put(&json!({"long": long, "a": {"c": 2.0, "b": 1}}).to_string()).json(200), first);
    api.patch(&format!("/objects/{}/changes", first["id"].as_str().unwrap()), r#"{"a": {"b": 9}, "own": 1}"#);
    put(r#"{"a": {"b": 1, "d": [null]}}"#).json(200);
    assert_eq!(value(), json!({"a": {"b": 9, "d": [null]}, "own": 1}));
    for b in [2, 1, 2] {
        put(&json!({"a": {"b": b}}).to_string()).json(200);
        assert_eq!(value(), json!({"a": {"b": b}, "own": 1}));
    }

    put("[]").fails(400, "invalid");
    api.send(&format!("PUT /named/order/{}", "n".repeat(257)), JSON, "{}").fails(400, "invalid");
    api.send("PUT /named/photo/1", JSON, "{}").fails(403, "type_not_selected");
    let mixed = r#"{"writes": [{"type": "order", "name": "1", "patch": {}}, {"type": "order", "patch": {}}]}"#;
    api.send("POST /batch", JSON, mixed).fails(400, "invalid");
    api.call(&format!("DELETE /objects/{}", first["id"].as_str().unwrap())).json(200);
    put("{}").fails(410, "deleted");
}

#[test]
fn a_deleted_object_does_not_stop_the_next_import() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    tablet.run("pace paused").text();
    let import = |due| {
        let rows = format!("{}\n{}\n", json!({"no": "gone", "due": due}), json!({"no": "kept", "due": due}));
        tablet.pipe("import --records - --type order --name-field no --json", rows)
    };
    import(1).json();
    let gone = tablet.pipe("put - --type order --name gone", r#"{"no": "gone", "due": 1}"#).text();
    tablet.run(&format!("rm {gone}")).text();
    assert_eq!(import(1).json(), json!({"imported": 2, "passed_over": 0}));
    let changed = import(2);
    assert!(changed.notes.contains(r#"passed over "gone", whose object is deleted"#), "{}", changed.notes);
    assert_eq!(changed.json(), json!({"imported": 1, "passed_over": 1}));
    assert_eq!(tablet.run("unsaved").text().lines().count(), 4);
}

#[test]
fn over_http_an_erased_object_says_so_and_fails_no_list() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "order");
    let id = office.pipe("put - --type order --name K-1 --wait", r#"{"name": "Ann"}"#).text();
    let api = office.serve();
    cluster.admin(&format!("erase {} --named order K-1 --yes", cluster.space));
    office.sync();
    for path in [
        format!("objects/{id}"),
        format!("objects/{id}/changes"),
        format!("objects/{id}/content"),
        "named/order/K-1".into(),
    ] {
        api.call(&format!("GET /{path}")).fails(410, "erased");
    }
    api.send("PUT /named/order/K-1", JSON, "{}").fails(410, "erased");
    api.call(&format!("DELETE /objects/{id}")).fails(410, "erased");
    for path in ["objects?with=deleted", "changed", "v1/changed?with=value"] {
        let listed = &api.call(&format!("GET /{path}")).json(200)["objects"][0];
        assert_eq!(json!([listed["id"], listed["erased"], listed["deleted"]]), json!([id, true, true]));
    }
    assert_eq!(api.call("GET /contents").json(200)["objects"][0]["deleted"], true);
    assert_eq!(api.call("GET /conflicts").json(200)["objects"], json!([]));
}
