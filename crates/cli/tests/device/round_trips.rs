//! What is exported is whole, and taking it in again changes nothing.

use std::{fs, path::Path};

use serde_json::json;

use crate::{
    fixture::{Cluster, noise_bytes},
    transfer::{files, read_files, write_files},
};

#[test]
fn an_exported_folder_is_imported_without_the_copies_of_other_objects() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    office.sync();
    let order = office.pipe("put - --type order --name K-1", r#"{"state": "open"}"#).text();
    office.pipe("put - --type photo", noise_bytes("photo", 100)).text();
    write_files(&cluster.path("copy"), &files([("axle.md", "320 Nm")]));
    for _ in 0..2 {
        office.run("import copy --always-new").text();
    }
    assert_eq!(office.run("export copy --json").json()["exported"], 5);
    assert_eq!(fs::read_to_string(cluster.path(&format!("copy/order/{order}.name"))).unwrap(), "K-1\n");

    write_files(&cluster.path("copy"), &files([(&format!("notes/{order}.json"), "{}"), ("old.md~00000000", "")]));
    let report = office.run("import copy --json").json();
    assert_eq!(json!([report["new"], report["unchanged"], report["left_out"]]), json!([2, 1, 4]));
}

#[test]
fn an_export_brings_back_what_is_deleted_or_erased_and_sets_nothing_else_back() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    let bytes = noise_bytes("photo", 100_000);
    let [kept, deleted] =
        ["kept", "deleted"].map(|it| office.pipe("put - --type note", json!({it: 1}).to_string()).text());
    let erased = office.pipe("put - --type photo", &bytes).text();
    let order = office.pipe("put - --type order --name K-1", "{}").text();
    write_files(&cluster.path("in"), &files([("axle.md", "320 Nm")]));
    office.run("import in --wait").text();
    office.run("export copy").text();

    fs::write(cluster.path("in/axle.md"), "340 Nm").unwrap();
    office.run("import in").text();
    office.pipe(&format!("put - --object {kept}"), r#"{"kept": 2}"#).text();
    for id in [&deleted, &order] {
        office.run(&format!("rm {id}")).text();
    }
    cluster.admin(&format!("erase {} {erased} --yes", office.space));
    office.sync();
    office.run("import copy --objects").fails(2, "write another name");
    fs::write(cluster.path(&format!("copy/order/{order}.name")), "K-1b\n").unwrap();
    let [report, again] = [(); 2].map(|()| office.run("import copy --objects --wait --json").json());
    assert_eq!(json!([report["imported"], report["unchanged"]]), json!([3, 1]));
    assert_eq!(report, again);

    let new_id = |old: &String| report["ids"][old].as_str().unwrap();
    let get = |id: &str| office.run(&format!("get {id} --json")).json();
    assert_eq!(office.run(&format!("get {}", new_id(&erased))).bytes(), bytes);
    assert_eq!(get(new_id(&deleted))["value"], json!({"deleted": 1}));
    assert_eq!(get(new_id(&order))["name"], "K-1b");
    assert_eq!(get(&kept)["value"], json!({"kept": 2}));
    assert_eq!(office.run("import in --json").json()["unchanged"], 1);
}

#[test]
fn a_create_only_writer_brings_back_whole_objects_with_their_links() {
    let cluster = Cluster::start();
    let [office, tablet] = ["office", "tablet"].map(|name| cluster.device(name, "--all"));
    let bytes = noise_bytes("photo", 100_000);
    let mut old = vec![office.pipe("put - --type signoff", &bytes).text()];
    for name in ["", "", "--name S-1"] {
        let id = office.pipe(&format!("put - --type signoff {name}"), json!({"of": old.last()}).to_string()).text();
        office.pipe(&format!("put - --object {id}"), &bytes).text();
        old.push(id);
    }
    office.run("export copy --objects").text();
    fs::write(cluster.path(&format!("copy/signoff/{}.name", old[3])), "S-2\r\n").unwrap();
    for id in &old {
        office.run(&format!("rm {id}")).text();
    }
    office.sync();
    let device = tablet.run("device id").text();
    cluster.admin(&format!("grant {} {device} --role writer --create-only signoff", office.space));
    tablet.sync();

    let report = tablet.run("import copy --objects --wait --json").json();
    office.sync();
    let new = Vec::from_iter(old.iter().map(|id| report["ids"][id].as_str().unwrap()));
    for pair in new.windows(2) {
        assert_eq!(office.run(&format!("get {} --json", pair[1])).json()["value"], json!({"of": pair[0]}));
    }
    office.run("export back").text();
    let back = read_files(&cluster.path("back"));
    assert!(new.iter().all(|id| back[Path::new(&format!("signoff/{id}"))] == bytes));
    assert_eq!(office.run("import copy --objects --json").json(), report);
}

#[test]
fn an_erased_name_fails_an_import_before_it_begins() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    let order = office.pipe("put - --type order --name K-1 --wait", "{}").text();
    office.run("export copy --objects").text();
    cluster.admin(&format!("erase {} {order} --yes", office.space));
    office.sync();
    office.run("import copy --objects").fails(2, "write another name");
}

#[test]
fn a_file_never_takes_the_place_of_an_objects_json() {
    let cluster = Cluster::offline();
    let office = cluster.device("office", "--all");
    let order = office.pipe("put - --type order", r#"{"state": "open"}"#).text();
    office.run("export copy").text();
    office.run("import copy --always-new").text();
    office.pipe(&format!("put - --object {order}"), r#"{"state": "done"}"#).text();
    assert_eq!(office.run("export copy --json").json()["exported"], 2);
    assert_eq!(read_files(&cluster.path("copy"))[Path::new(&format!("order/{order}.json"))], b"{\"state\":\"done\"}\n");
}

#[test]
fn named_records_come_back_with_their_text_and_their_names() {
    let cluster = Cluster::offline();
    let [office, other] = ["office", "other"].map(|name| cluster.device(name, "order"));
    let order = office.pipe("put - --type order --name K-1", r#"{"town": "Crewe", "crew": null}"#).text();
    let plain = office.run("export --records - --type order");
    assert!(plain.notes.contains("1 record with no name"), "{plain:?}");
    assert_eq!(plain.text(), r#"{"town": "Crewe", "crew": null}"#);
    office.run("export --records - --type order --name-field town").fails(2, "something else than its name");
    assert_eq!(
        office.run("export --records - --type order --name-field crew").text(),
        r#"{"crew":"K-1","town":"Crewe"}"#
    );

    let export = "export --records - --type order --name-field no";
    let named = office.run(export).text();
    assert_eq!(named, r#"{"no":"K-1","town": "Crewe", "crew": null}"#);
    other.run("pace paused").text();
    other.pipe("import --records - --type order --name-field no", &named).text();
    assert_eq!(other.run(&format!("get {order} --json")).json()["name"], "K-1");
    assert_eq!(other.run(export).text(), named);
}

#[test]
fn another_name_for_standard_output_gets_the_records_alone() {
    let cluster = Cluster::offline();
    let office = cluster.device("office", "order");
    office.pipe("put - --type order", r#"{"no":2}"#).text();
    let path = cluster.path("orders.jsonl");
    fs::write(&path, "{\"no\":1}\n").unwrap();
    let appending = fs::File::options().append(true).open(&path).unwrap();
    assert!(
        office
            .command("export --records /dev/stdout --type order")
            .stdout(appending)
            .output()
            .unwrap()
            .status
            .success()
    );
    assert_eq!(fs::read_to_string(path).unwrap(), "{\"no\":1}\n{\"no\":2}\n");
}

#[test]
fn an_unsaved_photo_of_an_on_demand_type_is_exported() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order --on-demand photo");
    let photo = noise_bytes("photo", 100_000);
    tablet.pipe("put - --type photo", &photo).text();
    tablet.run("export copy").text();
    assert!(read_files(&cluster.path("copy")).into_values().eq([photo]));
}

#[test]
fn a_new_version_of_a_json_file_is_not_taken_for_a_patch() {
    let cluster = Cluster::offline();
    let office = cluster.device("office", "--all");
    write_files(
        &cluster.path("in"),
        &files([("app.json", "[1]"), ("app.conf", "\u{feff}{ \"level\": 1}"), ("a.md", "{x}")]),
    );
    office.run("import in --always-new").text();
    let id = |ty: &str| {
        office.run(&format!("ls --type {ty} --json")).json()["objects"][0]["id"].as_str().unwrap().to_owned()
    };
    let edited = r#"{"level": 2}"#;
    for id in ["json", "conf"].map(id) {
        office.pipe(&format!("put - --object {id}"), edited).fails(2, "may be their new version");
        office.pipe(&format!("put - --object {id} --as bytes"), edited).text();
        assert_eq!(office.run(&format!("get {id}")).text(), edited);
    }
    office.pipe(&format!("put - --object {}", id("md")), edited).text();
}

#[test]
fn tables_and_queries_leave_the_device_as_its_last_sync_did() {
    let cluster = Cluster::start();
    let [office, laptop] = ["office", "laptop"].map(|name| cluster.device(name, "job"));
    laptop.sync();
    office.pipe("put - --type job --wait", "{}").text();
    // The query takes long enough for a device that connects to be sent the job.
    let slow =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000) SELECT count(*) FROM n";
    laptop.run("table job").text();
    assert!(laptop.command("query").arg(slow).output().unwrap().status.success());
    laptop.run("table job --remove").text();
    assert_eq!(laptop.run("export --records - --type job").text(), "");
}
