//! The device's HTTP API.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    os::unix::fs::PermissionsExt,
};

use instep_server::testing::wait_for;
use rustix::process::Signal;
use serde_json::{Value, json};
use ureq::SendBody;

use crate::fixture::{Api, Cluster, JSON, noise, noise_bytes, peak_memory};

#[test]
fn an_object_is_written_merged_listed_and_deleted() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "order");
    let api = device.serve();
    let (id, first) = api.patch("/objects?type=order", r#"{"title": "axle", "crew": 4}"#);
    let (_, left) = api.patch(&format!("/objects/{id}/changes"), r#"{"crew": null}"#);
    let merge_patch = [("content-type", "Application/Merge-Patch+JSON; charset=utf-8")];
    let line = format!("POST /objects/{id}/changes?parents={first}&wait=saved");
    let right = api.send(&line, &merge_patch, r#"{"done": true}"#).json(200);
    assert_eq!(right["saved"], true);

    let mut heads = [&left, right["change"].as_str().unwrap()];
    heads.sort();
    let value = json!({"title": "axle", "done": true});
    let expected = json!({"id": id, "type": "order", "state": "present", "heads": heads, "held_heads": heads, "deleted": false, "value": value, "conflicts": []});
    assert_eq!(api.call(&format!("GET /objects/{id}")).json(200), expected);
    let listed = json!({"objects": [{"id": id, "type": "order", "state": "present", "heads": heads}], "next": null});
    assert_eq!(api.call("GET /objects?type=&state=").json(200), listed);

    let page = api.call(&format!("GET /objects/{id}/changes?limit=2")).json(200);
    let [root, change] = &page["changes"].as_array().unwrap()[..] else { panic!("{page}") };
    assert_eq!([&root["id"], &root["parents"], &change["parents"]], [&json!(id), &json!([]), &json!([id])]);
    assert_eq!([&change["author"], &change["size"], &change["id"]], [&json!(device.id), &json!(28), &json!(first)]);
    let rest = api.call(&format!("GET /objects/{id}/changes?after={}", page["next"].as_str().unwrap())).json(200);
    assert_eq!(api.call(&format!("GET /objects/{id}/changes?after={first}")).json(200), rest);
    assert_eq!([&rest["changes"][0]["id"], &rest["changes"][1]["id"]], heads);
    assert_eq!(rest["next"], Value::Null);
    assert_eq!(api.call(&format!("GET /objects/{id}/changes/{left}")).bytes(200), br#"{"crew": null}"#);

    assert_eq!(api.call(&format!("DELETE /objects/{id}?wait=saved")).json(200)["saved"], true);
    assert_eq!(api.call(&format!("GET /objects/{id}")).json(200)["deleted"], true);
    api.call("POST /v1/wake").json(200);
    let status = wait_for("in step", || Some(api.call("GET").json(200)).filter(|status| status["in_step"] == true));
    assert_eq!([&status["present"], &status["unsaved"], &status["types"]], [&json!(1), &json!(0), &json!(["order"])]);
    assert!(status["bytes_received"].as_u64() > Some(0) && status["bytes_sent"].as_u64() > Some(0));
}

#[test]
fn contents_are_the_same_for_an_app_and_for_an_export() {
    let cluster = Cluster::start();
    let api = cluster.device("tablet", "order").serve();
    let only = r#"{"z": null, "a": 1.50}"#;
    let [_, edited, deleted, with_bytes, with_large] = [(); 5].map(|()| api.patch("/objects?type=order", only).0);
    for count in 0..300 {
        api.patch(&format!("/objects/{edited}/changes"), &format!(r#"{{"count": {count}}}"#));
    }
    for (id, size) in [(&deleted, 5), (&with_bytes, 7), (&with_bytes, 9), (&with_large, 100_000)] {
        api.send(&format!("POST /objects/{id}/changes"), &[], noise_bytes("scan", size)).json(200);
    }
    api.call(&format!("DELETE /objects/{deleted}")).json(200);
    api.send("PUT /named/order/first", JSON, only).json(200);

    let page = |headers| String::from_utf8(api.send("GET /contents", headers, ()).bytes(200)).unwrap();
    let for_app = page(&[]);
    assert_eq!(for_app, page(&[(instep_api::MOMENT_HEADER, "1")]));
    assert_eq!(
        [only, r#""count":299"#, r#""size":"#].map(|part| for_app.matches(part).count()),
        [4, 1, 2],
        "{for_app}"
    );
}

#[test]
fn fetch_and_pin_ask_the_cluster_about_a_photo_that_was_saved_a_moment_ago() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "photo").serve(), cluster.device("tablet", "order"));
    let api = tablet.serve();
    api.call("POST /sync").json(200);
    let save = || office.patch("/objects?type=photo&wait=saved", "{}").0;
    for _ in 0..3 {
        let id = save();
        let fetched = api.call(&format!("POST /objects/{id}/fetch")).json(200);
        assert_eq!([&fetched["state"], &fetched["unchecked"]], [&json!("present"), &Value::Null]);
        let (_, edit) = office.patch(&format!("/objects/{id}/changes?wait=saved"), r#"{"cropped": true}"#);
        assert_eq!(api.call(&format!("PUT /objects/{id}/pin")).json(200)["heads"], json!([edit]));
        api.call(&format!("PUT /objects/{}/pin", save())).json(200);
        assert_eq!(tablet.run(&format!("pin {} --json", &save()[..12])).json()["state"], "present");
    }
    api.call(&format!("POST /objects/{}/fetch", "7".repeat(64))).fails(404, "not_found");
}

#[test]
fn offline_fetch_and_pin_say_that_they_could_not_ask() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    let api = tablet.serve();
    let (id, unknown) = (api.patch("/objects?type=order", "{}").0, "7".repeat(64));
    for route in ["POST /objects/ID/fetch", "PUT /objects/ID/pin"] {
        let answer = api.call(&route.replace("ID", &id)).json(200);
        assert_eq!([&answer["state"], &answer["unchecked"]], [&json!("present"), &json!(true)]);
        api.call(&route.replace("ID", &unknown)).fails(409, "not_held");
    }
    assert_eq!(tablet.run(&format!("pin {id} --json")).json()["unchecked"], true);
}

#[test]
fn a_url_has_room_for_as_many_parents_as_the_manual_says() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "order").serve();
    let (id, first) = api.patch("/objects?type=order", "{}");
    let forks = Vec::from_iter((0..1000).map(|at| json!({"object": id, "parents": [first], "patch": {"at": at}})));
    api.send("POST /batch", JSON, json!({"writes": forks}).to_string()).json(200);
    let heads: Vec<String> =
        serde_json::from_value(api.call(&format!("GET /objects/{id}")).json(200)["heads"].take()).unwrap();
    // Most clients escape the commas.
    api.patch(&format!("/objects/{id}/changes?parents={}", heads[..900].join("%2C")), "{}");
    assert_eq!(api.call(&format!("GET /objects/{id}")).json(200)["heads"].as_array().unwrap().len(), 101);
}

#[test]
fn bad_requests_name_their_cause_and_change_nothing() {
    let cluster = Cluster::offline();
    let mut api = cluster.device("tablet", "order").serve();
    assert_eq!(cluster.path("tablet/token").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let (id, _) = api.patch("/objects?type=order", "{}");
    let (before, unknown) = (api.call("GET").json(200)["digest"].take(), "0".repeat(64));
    let long_patch = format!("\"{}\"", "x".repeat(5 << 20));
    let half_good = r#"{"writes": [{"type": "order", "patch": {}}, {"type": "photo", "bytes": "AA=="}]}"#;
    for (line, body, status, code) in [
        ("POST /objects?type=photo", "{}", 403, "type_not_selected"),
        ("POST /batch", half_good, 403, "type_not_selected"),
        ("POST /batch", r#"{"writes": [{"type": "order"}]}"#, 400, "invalid"),
        ("POST /objects", "{}", 400, "invalid"),
        ("POST /objects?type=$members", "{}", 400, "invalid"),
        ("POST /objects?type=order", "{", 400, "invalid"),
        ("POST /objects?type=order&wait=yes", "{}", 400, "invalid"),
        ("POST /objects?type=order&wait=saved&timeout_ms=-1", "{}", 400, "invalid"),
        ("POST /objects?type=order&wiat=saved", "{}", 400, "invalid"),
        ("PATCH /objects?wiat=saved", "{}", 405, "method_not_allowed"),
        ("POST /objects?type=order", &long_patch, 413, "too_large"),
        (&format!("POST /objects/{id}/changes?parents=xyz"), "{}", 400, "invalid"),
        (&format!("POST /objects/{id}/changes?parents="), "{}", 400, "invalid"),
        ("POST /batch", &json!({"writes": [{"object": id, "parents": [], "patch": {}}]}).to_string(), 400, "invalid"),
        (&format!("POST /objects/{unknown}/changes"), "{}", 409, "not_held"),
        ("PUT", r#"{"types": "some"}"#, 400, "invalid"),
        ("PUT", r#"{"types": ["photo", ""]}"#, 400, "invalid"),
        ("POST /nowhere", "{}", 404, "not_found"),
        ("PATCH /objects", "{}", 405, "method_not_allowed"),
    ] {
        api.send(line, JSON, body).fails(status, code);
    }
    for line in ["GET /objects?limit=0", "GET /objects?state=lost", "GET /objects/3fa9", "GET /events?after=x"] {
        api.call(line).fails(400, "invalid");
    }
    for (line, message) in [
        ("GET /refused?limit=1&sta%74e=", "there is no query parameter `state`: this route takes `limit`, `after`"),
        ("GET ?limit=1", "there is no query parameter `limit`: this route takes none"),
        ("GET /objects?with=value", "`with` must be `deleted`"),
    ] {
        assert_eq!(api.call(line).json(400)["message"], message);
    }
    assert_eq!(api.send("POST /objects", JSON, "{}").json(400)["message"], "the query is wrong: missing field `type`");
    assert!(api.call("GET /objects/3fa9").json(400)["message"].as_str().unwrap().contains("not an object id"));
    let unjoined = api.call(&format!("GET /v1/spaces/{unknown}")).json(404);
    assert!(unjoined["error"] == "not_found" && unjoined["message"].as_str().unwrap().ends_with("joins it"));
    api.call(&format!("GET /objects/{unknown}")).fails(409, "not_held");
    api.call("POST /sync?timeout_ms=1").fails(409, "timed_out");
    let declared = raw(&api, "content-length: 9000000000\r\nexpect: 100-continue\r\n\r\n");
    assert!(declared.starts_with("HTTP/1.1 413"), "{declared}");
    for cut_short in ["content-length: 100\r\n\r\nhalf", "transfer-encoding: chunked\r\n\r\n4\r\nhalf\r\n"] {
        assert!(!raw(&api, cut_short).starts_with("HTTP/1.1 2"));
    }
    let status = api.call("GET").json(200);
    assert_eq!([&status["digest"], &status["types"]], [&before, &json!(["order"])]);

    assert_eq!(api.send("POST /objects?type=order&wait=saved&timeout_ms=1", JSON, "{}").json(202)["saved"], false);
    assert_eq!(api.call("GET").json(200)["unsaved"], 2);
    api.token.pop();
    api.call("GET").fails(401, "unauthorized");
    api.call("GET /v1/nowhere").fails(401, "unauthorized");
}

/// Sends the start of a write, ends the connection's input, and returns the answer.
fn raw(api: &Api, rest: &str) -> String {
    let space = api.call("GET").json(200)["id"].take();
    let mut connection = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    let line = format!("POST /v1/spaces/{}/objects?type=order HTTP/1.1", space.as_str().unwrap());
    write!(connection, "{line}\r\nhost: device\r\nauthorization: Bearer {}\r\n{rest}", api.token).unwrap();
    if !rest.contains("expect") {
        connection.shutdown(Shutdown::Write).unwrap();
    }
    BufReader::new(connection).lines().next().and_then(Result::ok).unwrap_or_default()
}

#[test]
fn a_skipped_object_has_heads_and_can_be_pinned() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "--all").serve(), cluster.device("tablet", "--none").serve());
    // The tablet's grant is part of the digest.
    office.call("POST /sync").json(200);
    let photo = noise_bytes("photo", 300_000);
    let written = office.send("POST /objects?type=photo&wait=saved", &[], &photo).json(200);
    let (id, change) = (written["id"].as_str().unwrap(), written["change"].as_str().unwrap());
    assert_eq!(tablet.call("POST /sync").json(200)["digest"], office.call("GET").json(200)["digest"]);

    let object = tablet.call(&format!("GET /objects/{id}")).json(200);
    let expected = json!({"id": id, "type": "photo", "state": "skipped", "heads": [change], "held_heads": [], "deleted": false, "value": null, "conflicts": []});
    assert_eq!(object, expected);
    let payload = format!("GET /objects/{id}/changes/{change}");
    tablet.call(&payload).fails(409, "not_held");
    tablet.call(&format!("GET /objects/{id}/changes")).fails(409, "not_held");
    tablet.call(&format!("GET /objects/{}", "0".repeat(64))).fails(404, "not_found");

    tablet.call(&format!("PUT /objects/{id}/pin")).json(200);
    assert_eq!(tablet.call(&format!("POST /objects/{id}/fetch")).json(200)["state"], "present");
    assert_eq!(tablet.call(&payload).bytes(200), photo);
    assert_eq!(tablet.send(&payload, &[("range", "bytes=131070-131080")], ()).bytes(206), photo[131_070..=131_080]);
    assert_eq!(tablet.send(&payload, &[("range", "bytes=200000-")], ()).bytes(206), photo[200_000..]);
    tablet.send(&payload, &[("range", "bytes=300000-")], ()).fails(416, "bad_range");
    tablet.call(&format!("DELETE /objects/{id}")).fails(403, "type_not_selected");
    assert_eq!(tablet.call(&format!("DELETE /objects/{id}/pin")).json(200)["state"], "skipped");
    tablet.call(&payload).fails(409, "not_held");
}

#[test]
fn json_is_read_as_windows_saves_it_and_bytes_are_left_alone() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "order").serve();
    let text = "\u{feff}{\"crew\": \"Süd\"}\r\n";
    let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for saved in [text.as_bytes(), &utf16] {
        let write = |headers| api.send("POST /objects?type=order", headers, saved).json(200);
        let id = write(JSON)["id"].take();
        let object = api.call(&format!("GET /objects/{}", id.as_str().unwrap())).json(200);
        assert_eq!(object["value"], json!({"crew": "Süd"}));
        let opaque = write(&[]);
        let [id, change] = ["id", "change"].map(|field| opaque[field].as_str().unwrap());
        assert_eq!(api.call(&format!("GET /objects/{id}/changes/{change}")).bytes(200), saved);
    }
}

#[test]
fn a_reader_may_not_write() {
    let cluster = Cluster::start();
    let reader = cluster.device("reader", "--all");
    cluster.admin(&format!("grant {} {} --role reader", cluster.space, reader.id));
    reader.sync();
    reader.serve().send("POST /objects?type=order", JSON, "{}").fails(403, "not_permitted");
}

#[test]
fn a_large_payload_is_never_whole_in_memory() {
    const SIZE: u64 = 192 << 20;
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "--all").serve();
    let written = api.send("POST /objects?type=scan", &[], SendBody::from_owned_reader(noise("scan", SIZE))).json(200);
    let (id, change) = (written["id"].as_str().unwrap(), written["change"].as_str().unwrap());
    let payload = api.call(&format!("GET /objects/{id}/changes/{change}")).0.into_body().into_reader();
    let hash = |bytes: Box<dyn Read>| blake3::Hasher::new().update_reader(bytes).unwrap().finalize();
    assert_eq!(hash(Box::new(payload)), hash(Box::new(noise("scan", SIZE))));
    if cfg!(target_os = "linux") {
        assert!(peak_memory(&api.process.0).unwrap() < SIZE / 3);
    }
}

/// The events of a stream, each with its id.
fn events(api: &Api, headers: &[(&str, &str)]) -> impl Iterator<Item = (String, Value)> + use<> {
    let answer = api.send("GET /events", headers, ()).0;
    assert_eq!(answer.headers()["content-type"], "text/event-stream");
    let mut id = String::new();
    BufReader::new(answer.into_body().into_reader()).lines().map_while(Result::ok).filter_map(move |line| {
        line.strip_prefix("id: ").inspect(|text| id = (*text).into());
        Some((id.clone(), line.strip_prefix("data: ")?.parse().unwrap()))
    })
}

#[test]
fn events_resume_where_they_left_off_or_say_that_they_cannot() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    let mut api = device.serve();
    let (start, ready) = events(&api, &[]).next().unwrap();
    assert_eq!(ready["event"], "ready");
    let (first, _) = api.patch("/objects?type=order&wait=saved", "{}");
    let (second, change) = api.patch("/objects?type=order&wait=saved", "{}");

    let next = |after: &str, name: &str| {
        events(&api, &[("last-event-id", after)]).find(|(_, event)| event["event"] == name).unwrap()
    };
    assert_eq!(next(&start, "changed").1, json!({"event": "changed", "type": "order", "objects": [first]}));
    let (middle, saved) = next(&start, "saved");
    assert_eq!(saved["object"], first);
    assert_eq!(next(&middle, "saved").1, json!({"event": "saved", "object": second, "change": change}));

    let open = events(&api, &[]);
    assert_eq!(api.process.stop(Signal::TERM), Some(0));
    assert!(open.count() > 0, "the stream ends with the server");
    assert_eq!(events(&device.serve(), &[("last-event-id", &middle)]).nth(1).unwrap().1["event"], "missed");
}

#[test]
fn a_grant_is_not_told_as_a_changed_object() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    let mut events = events(&api, &[]);
    assert_eq!(events.next().unwrap().1["event"], "ready");
    cluster.device("other", "--all");
    device.sync();
    let (id, _) = api.patch("/objects?type=order", "{}");
    assert_eq!(events.find(|(_, event)| event["event"] == "changed").unwrap().1["objects"], json!([id]));
}

#[test]
fn widening_reports_its_progress() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    office.pipe("import --records - --type log --wait", "{}\n".repeat(500)).text();
    let tablet = cluster.device("tablet", "--none").serve();
    assert_eq!(tablet.call("POST /sync").json(200)["skipped"], 500);
    let mut events = events(&tablet, &[]);
    tablet.send("PUT", JSON, r#"{"types": "all"}"#).json(200);
    events.find(|(_, event)| event["event"] == "progress" && event["pending"] == 0).unwrap();
    assert_eq!(tablet.call("GET").json(200)["present"], 500);

    let (mut ids, mut after) = (Vec::new(), Some(String::new()));
    while let Some(next) = after {
        let page = tablet.call(&format!("GET /objects?type=log&state=present&limit=150&after={next}")).json(200);
        ids.extend(page["objects"].as_array().unwrap().iter().map(|object| object["id"].to_string()));
        after = page["next"].as_str().map(Into::into);
    }
    assert!(ids.len() == 500 && ids.is_sorted_by(|a, b| a < b));
}

#[test]
fn the_openapi_file_is_current() {
    let file = include_str!("../../../../docs/openapi.json");
    let update = "run `instep device openapi > docs/openapi.json`";
    assert!(file.trim_end() == instep_api::openapi().unwrap(), "{update}");
}

#[test]
fn a_connection_outlasts_a_late_body_that_its_route_has_no_use_for() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "--all").serve();
    let mut connection = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    let head =
        |rest| format!("POST /v1/wake HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {}\r\n{rest}\r\n\r\n", api.token);
    connection.write_all(head("content-length: 2").as_bytes()).unwrap();
    // Gives the server the chance to answer before the body has come.
    std::thread::sleep(std::time::Duration::from_millis(200));
    connection.write_all(format!("{{}}{}", head("connection: close")).as_bytes()).unwrap();
    assert_eq!(std::io::read_to_string(connection).unwrap().matches("200 OK").count(), 2);
}

/// A client such as the `instep` command reads no answer until it has sent all, so a broken connection would hide it.
#[test]
fn a_write_that_fails_half_way_is_answered_and_its_body_read_to_the_end() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "order");
    let api = device.serve();
    let piece = format!("100000\r\n{}\r\n", " ".repeat(1 << 20));
    for header in ["expect: 100-continue", "connection: close", "connection: keep-alive"] {
        let mut connection = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
        let answers = BufReader::new(connection.try_clone().unwrap()).lines();
        let mut statuses = answers.map_while(Result::ok).filter(|line| line.starts_with("HTTP"));
        let line = format!("POST /v1/spaces/{}/objects?type=order HTTP/1.1\r\nhost: device", device.space);
        let kind = "content-type: application/json\r\ntransfer-encoding: chunked";
        write!(connection, "{line}\r\nauthorization: Bearer {}\r\n{kind}\r\n{header}\r\n\r\n", api.token).unwrap();
        if header.starts_with("expect") {
            assert_eq!(statuses.next().unwrap(), "HTTP/1.1 100 Continue");
        }
        connection.write_all(piece.repeat(5).as_bytes()).expect(header);
        assert_eq!(statuses.next().unwrap(), "HTTP/1.1 413 Payload Too Large");
        // More than the sockets' buffers hold.
        connection.write_all(piece.repeat(64).as_bytes()).expect(header);
    }
}

#[test]
fn a_body_with_a_byte_order_mark_reads_like_a_clean_one() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "--none").serve();
    let encodings: [fn(&str) -> Vec<u8>; 2] =
        [|text| text.into(), |text| text.encode_utf16().flat_map(u16::to_le_bytes).collect()];
    for encode in encodings {
        let send = |line, body| api.send(line, JSON, encode(&format!("\u{feff}{body}"))).json(200);
        assert_eq!(send("PUT", r#"{"types": ["prüfung"]}"#)["types"], json!(["prüfung"]));
        let batched = send("POST /batch", r#"{"writes": [{"type": "prüfung", "patch": {"a": "ü"}}]}"#);
        for written in [&batched["writes"][0], &send("POST /objects?type=pr%C3%BCfung", r#"{"a": "ü"}"#)] {
            let [id, change] = ["id", "change"].map(|field| written[field].as_str().unwrap());
            assert_eq!(api.call(&format!("GET /objects/{id}/changes/{change}")).bytes(200), r#"{"a": "ü"}"#.as_bytes());
        }
    }
    api.send("POST /objects?type=pr%C3%BCfung&patch=%EF%BB%BF%7B%7D", &[], "a scan").json(200);
}

#[test]
fn an_empty_key_is_refused() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "order").serve();
    let batch = r#"{"writes": [{"type": "order", "patch": {}}]}"#;
    for (line, body) in [("POST /objects?type=order&key=", "{}"), ("POST /batch?key=", batch)] {
        assert_eq!(api.send(line, JSON, body).json(400)["message"], "a key has 1 to 256 bytes");
    }
    assert_eq!(api.call("GET").json(200)["unsaved"], 0);
}
