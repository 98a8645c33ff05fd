//! JSON that is easy to get wrong, on every way in and out.

use crate::fixture::{Cluster, JSON};

#[test]
fn what_is_accepted_reads_back_exactly_on_every_way_and_after_an_edit() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "--all"));
    let (api, deepest) = (office.serve(), format!("{}1{}", r#"{"a":"#.repeat(126), "}".repeat(126)));
    let values = [
        "[89490200001234567890,1234567890123456.78,-9223372036854775809,0.10,1e400]",
        r#"{"$serde_json::private::RawValue":"x"}"#,
        r#"{"$serde_json::private::Number":"1"}"#,
        &deepest,
    ];
    for (number, value) in values.into_iter().enumerate() {
        let (ty, patch) = (format!("t{number}"), format!(r#"{{"a":{value}}}"#));
        office.pipe(&format!("put - --type {ty}"), &patch).text();
        office.pipe(&format!("import --records - --type {ty}"), &patch).text();
        api.send("POST /batch", JSON, format!(r#"{{"writes":[{{"type":"{ty}","patch":{patch}}}]}}"#)).json(200);
        for line in office.run(&format!("ls --type {ty}")).text().lines() {
            api.patch(&format!("/objects/{}/changes", &line[..64]), r#"{"b":2}"#);
        }
        office.sync();
        tablet.sync();

        let edited = format!(r#"{{"a":{value},"b":2}}"#);
        assert_eq!(tablet.run(&format!("export --records - --type {ty}")).text(), [&*edited; 3].join("\n"));
        let id = &tablet.run(&format!("ls --type {ty}")).text()[..64];
        assert_eq!(tablet.run(&format!("get {id}")).text().replace(['\n', ' '], ""), edited);
        assert!(tablet.run(&format!("get {id} --json")).text().contains(&edited));
        assert!(String::from_utf8(api.call(&format!("GET /objects/{id}")).bytes(200)).unwrap().contains(&edited));
    }
    office.pipe("put - --type t0", format!(r#"{{"a":[{deepest}]}}"#)).fails(2, "more than 127 deep");
}

#[test]
fn both_devices_show_a_conflict_until_one_writes_the_field() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "--all"));
    let id = office.pipe("put - --type order", r#"{"state": "open"}"#).text();
    let (edit, sync) = (format!("put - --object {id}"), || [&office, &tablet, &office].map(|device| device.sync()));
    sync();
    let api = tablet.serve();
    let first = api.call(&format!("GET /objects/{id}")).json(200)["heads"][0].take();
    let concurrent = format!("{edit} --parents {}", first.as_str().unwrap());
    office.pipe(&concurrent, r#"{"state": "reassigned", "crew": 2}"#).text();
    tablet.pipe(&concurrent, r#"{"state": "done", "hours": 3}"#).text();
    sync();
    tablet.pipe(&edit, r#"{"hours": 4}"#).text();
    sync();

    let object = api.call(&format!("GET /objects/{id}")).json(200);
    let [conflict] = &object["conflicts"].as_array().unwrap()[..] else { panic!("{object}") };
    let side = |author: &str| conflict["values"].as_array().unwrap().iter().find(|it| it["author"] == author).unwrap();
    assert_eq!(
        [&conflict["path"], &side(&office.id)["value"], &side(&tablet.id)["value"]],
        ["/state", "reassigned", "done"]
    );
    assert!(
        conflict["values"][1]["value"] == object["value"]["state"] && side(&office.id)["time_ms"].as_u64() > Some(0)
    );
    assert_eq!(office.run("conflicts --type order --json").json()["objects"][0], object);
    let text = office.run(&format!("conflicts {id}")).text();
    assert!(text.starts_with(&format!("{id}  order  /state\n")) && text.contains(r#""done""#), "{text}");

    office.pipe(&edit, r#"{"state": "done"}"#).text();
    sync();
    assert_eq!(tablet.run("conflicts").text(), "");
}

#[test]
fn an_array_is_never_the_label_of_a_file() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let id = device.pipe("put - --type log --as json", r#"[true,"ok",null]"#).text();
    assert_eq!(device.run(&format!("get {id}")).json(), serde_json::json!([true, "ok", null]));
}
