//! Tables and queries, by the command line and over HTTP.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fixture::{Cluster, JSON, Outcome, Process};

const MINE: &str = "SELECT name FROM job WHERE value->>'crew' = ? ORDER BY value->>'due'";

#[test]
fn a_watched_query_follows_another_devices_writes() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "job"));
    tablet.run("table job --index crew,due").text();
    tablet.pipe("put - --type job --name late", r#"{"crew": "7", "due": 2}"#).text();
    tablet.sync();
    assert_eq!(Outcome::of(tablet.command("query").args([MINE, "7"]), b"").text(), "name\nlate");
    Outcome::of(tablet.command("query").arg("DELETE FROM job"), b"").fails(2, "only reads");

    let mut watch = Process::start(tablet.command("query --watch --json").args([MINE, "--params", r#"["7"]"#]));
    let mut results = watch.lines().map(|line| line.unwrap().parse::<Value>().unwrap()["rows"].clone());
    assert_eq!(results.next(), Some(json!([["late"]])));
    office.pipe("put - --type job --name soon --wait", r#"{"crew": "7", "due": 1}"#).text();
    assert_eq!(results.find(|rows| *rows != json!([["late"]])), Some(json!([["soon"], ["late"]])));
    assert_eq!(watch.stop(Signal::TERM), Some(0));

    tablet.run("table job --remove").text();
    Outcome::of(tablet.command("query").args([MINE, "7"]), b"").fails(2, "no such table: job");
}

#[test]
fn over_http_typed_text_can_be_searched_for_and_a_wait_that_runs_out_repeats_the_result() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "job");
    let id = tablet.pipe("put - --type job --name a", r#"{"title": "Clé of 3\" NOT-found"}"#).text();
    let api = tablet.serve();
    let send = |line: &str, body: &Value| api.send(line, JSON, body.to_string());
    send("PUT /tables/job", &json!({"search": ["title"]})).json(200);
    send("PUT /tables/job", &json!({"indexes": [[]]})).fails(400, "invalid");
    let sql = r#"SELECT id FROM job_search(printf('"%w"*', ?)) JOIN job USING (id) ORDER BY rank"#;
    let mut query = json!({"sql": sql, "params": ["cle of 3\" NOT-fou"]});
    let first = send("POST /query", &query).json(200);
    assert_eq!((&first["columns"], &first["rows"]), (&json!(["id"]), &json!([[id]])));
    query["after"] = first["next"].clone();
    assert_eq!(send("POST /query?timeout_ms=30", &query).json(200), first);
}
