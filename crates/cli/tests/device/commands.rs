//! The everyday commands, their output and their exit codes.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{Cluster, Device, JSON, Process, noise_bytes};

#[test]
fn everyday_work_is_the_same_with_and_without_device_run() {
    let cluster = Cluster::start();
    let photo = noise_bytes("photo", 200_000);
    fs::write(cluster.path("axle.jpg"), &photo).unwrap();
    fs::write(cluster.path("order.json"), "\u{feff}{\"title\": \"axle\"}\r\n").unwrap();
    for (name, is_run) in [("alone", false), ("beside", true)] {
        let device = cluster.device(name, &format!("{name} photo"));
        let _run = is_run.then(|| device.serve());
        let order = device.run(&format!("put order.json --type {name}")).text();
        let short = &order[..8];
        assert_eq!(
            device.pipe(&format!("put - --object {short} --wait --json"), r#"{"done": true}"#).json()["saved"],
            true
        );
        assert_eq!(device.run(&format!("get {short}")).json(), json!({"title": "axle", "done": true}));
        assert_eq!(device.run(&format!("ls --type {name}")).text(), format!("{order}  present  {name}"));

        let log = device.run(&format!("log {order} --json")).json();
        assert_eq!((log["changes"].as_array().unwrap().len(), &log["changes"][0]["id"]), (3, &json!(order)));
        let last = &log["changes"][2]["id"].as_str().unwrap()[..8];
        assert_eq!(device.run(&format!("get {short} --change {last}")).text(), r#"{"done": true}"#);
        assert_eq!(device.run(&format!("log {short}")).text().lines().count(), 3);

        let axle = device.run("put axle.jpg --type photo").text();
        assert_eq!(device.run(&format!("get {axle}")).bytes(), photo);
        device.run(&format!("get {axle} --output copy.jpg")).text();
        assert_eq!(fs::read(cluster.path("copy.jpg")).unwrap(), photo);
        for bytes in [&b""[..], b"not {json}", b"\xff\xfe\x00"] {
            let id = device.pipe("put - --type photo", bytes).text();
            assert_eq!(device.run(&format!("get {id}")).bytes(), bytes);
        }

        device.run(&format!("rm {short}")).text();
        device.run(&format!("get {short}")).fails(3, "is deleted");
        assert_eq!(device.run(&format!("ls --type {name}")).text(), format!("{order}  present  {name}  (deleted)"));
        assert_eq!(device.run(&format!("ls --type {name} --json")).json()["objects"][0]["deleted"], true);
        let synced = device.sync();
        assert_eq!(synced["unsaved"], 0);
        assert_eq!(
            device.run(&format!("status --json --space {}", &device.space[..6])).json()["digest"],
            synced["digest"]
        );
    }
}

#[test]
fn mistakes_say_what_to_do_next() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "order");
    fs::write(cluster.path("broken.json"), "{\"title\": }").unwrap();
    cluster.run("ls").fails(2, "--device");
    cluster.run("ls --device nowhere").fails(2, "instep device init");
    cluster.run("verify cluster").fails(2, "neither");
    cluster.run("device init tablet --cluster cluster/cluster.toml").fails(2, "new or empty folder");
    device.pipe("put - --type photo", "x").fails(5, "instep select --add");
    device.pipe("put - --type photo", noise_bytes("photo", 3 << 20)).fails(5, "instep select --add");
    device.run("put broken.json --type order").fails(2, "line 1 column 11");
    device.run("put missing.json --type order").fails(2, "missing.json");
    device.run("put cluster --type order").fails(2, "instep import");
    device.run("get 3fa9").fails(4, "instep sync");
    device.run("get axle").fails(2, "not the start of an object id");
    device.run("ls --space yard").fails(3, "instep select --all --space yard");
    device.run("sync --timeout 100ms").fails(6, "not connected");
    assert_eq!(device.run("ls --json").json(), json!({"objects": []}));

    let unsaved = device.pipe("put - --type order --wait --timeout 0.05", "{}");
    assert!(unsaved.code == Some(6) && unsaved.notes.contains("stays queued"), "{unsaved:?}");
    assert_eq!(device.run("select --add photo cad --json").json()["types"], json!(["order", "photo", "cad"]));
    assert_eq!(device.run("select --remove cad --json").json()["types"], json!(["order", "photo"]));
    device.run("select --all --space yard").text();
    device.run("ls").fails(2, "say which space");
    assert!(cluster.run("completions bash").text().contains("--records"));
}

#[test]
fn a_mistyped_space_can_be_set_aside() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "order");
    device.run("select --all --space dpeot").text();
    device.run("status").fails(2, "instep leave");
    device.run("leave --space dpeot").text();
    assert_eq!(device.run("status --json").json()["id"], device.space);
    device.run("select --all --space dpeot").text();
    device.run("select --none --space dpeot").text();
    assert_eq!(device.run("status --json").json()["id"], device.space);

    device.run("select order --space yard").text();
    device.pipe("put - --type order --space yard", "{}").text();
    device.run("select --none --space yard").text();
    device.run("status").fails(2, "say which space");
}

#[test]
fn put_blames_the_payload_only_when_it_is_bad_and_refuses_a_deleted_object() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "order");
    device.pipe("put - --type order --as json", "{").fails(2, "--as bytes");
    device.pipe("put - --type photo", "{}").fails(5, "cannot put -: the type");

    let id = device.pipe("put - --type order", "{}").text();
    device.pipe(&format!("put - --object {id}"), "{done: true}").fails(2, "only starts like a JSON object");
    device.run(&format!("rm {id}")).text();
    device.pipe(&format!("put - --object {id}"), "{}").fails(3, "is deleted");
    device.pipe(&format!("put - --object {id}"), noise_bytes("scan", 300_000)).fails(3, "is deleted");
    device.run(&format!("rm {id}")).fails(3, "is deleted");
    device.serve().send(&format!("POST /objects/{id}/changes"), JSON, "{}").fails(410, "deleted");
}

#[test]
fn a_revoked_devices_writes_are_refused_listed_and_readable() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    device.sync();
    cluster.admin(&format!("revoke {} {}", cluster.space, device.id));
    let (app, draft) = write_offline(&cluster, &device);
    device.run("ls").fails(1, "held by an app");
    drop(app);
    let _run = device.serve();
    device.run("sync").fails(5, "instep space grant");
    let refused = instep_server::testing::wait_for("the refusal", || {
        device.run("refused --json").json()["changes"].get(0).cloned()
    });
    assert_eq!([&refused["object"], &refused["id"]], [&json!(draft.id), &json!(draft.change)]);
    assert!(refused["in_doubt"] == true && device.run("refused").text().contains("in doubt"));
    assert_eq!(device.run(&format!("get {} --change {}", draft.id, draft.change)).text(), "draft");
    device.run(&format!("refused --discard {}", draft.change)).text();
    assert_eq!(device.run("refused").text(), "");
}

#[test]
fn an_import_on_a_revoked_device_fails_on_the_denial_and_works_after_a_grant() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    device.sync();
    crate::transfer::write_files(&cluster.path("notes"), &crate::transfer::files([("a.txt", "a")]));
    cluster.admin(&format!("revoke {} {}", cluster.space, device.id));
    let _run = device.serve();
    for pace in ["live", "thrifty"] {
        device.run(&format!("pace {pace}")).text();
        device.run("import notes").fails(5, "nothing was imported: this device is not a member any more");
    }
    cluster.admin(&format!("grant {} {} --role writer --reinstate", cluster.space, device.id));
    assert_eq!(device.run("import notes --json").json()["imported"], 1);
}

#[test]
fn sync_fails_when_queued_writes_are_refused_and_a_retry_saves_them_after_a_grant() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    device.sync();
    cluster.admin(&format!("grant {} {} --role reader", cluster.space, device.id));
    let draft = write_offline(&cluster, &device).1;
    device.run("sync").fails(5, "refused 1 change");
    assert_eq!(device.sync()["refused"], 1);
    let listed = &device.run("refused --json").json()["changes"][0];
    assert_eq!([&listed["type"], &listed["parents"]], [&json!("note"), &json!([draft.id])]);
    assert!(listed["time_ms"].as_u64() > Some(0));

    cluster.admin(&format!("grant {} {} --role writer --reinstate", cluster.space, device.id));
    assert_eq!(device.run("refused --retry").text().trim(), "1 change queued again");
    let status = device.sync();
    assert_eq!([&status["refused"], &status["unsaved"], &status["present"]], [0, 0, 1]);
}

/// Queues a write through the library, which keeps the folder until the space is dropped.
fn write_offline(cluster: &Cluster, device: &Device) -> (instep_device::Space, instep_device::Written) {
    let offline = instep_device::Options { offline: true, ..Default::default() };
    let library = instep_device::Device::open_with(cluster.path("tablet"), offline).unwrap();
    let space = library.space(device.space.parse().unwrap()).unwrap();
    let written = space.create("note", instep_device::Content::bytes("draft")).unwrap();
    (space, written)
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    device
        .pipe("import --records - --type log", format!("{{\"line\": \"{}\"}}\n", "x".repeat(200)).repeat(3000))
        .text();
    for arguments in ["ls", "ls --json", "export --records - --type log"] {
        let mut process = Process::start(device.command(arguments).stderr(std::process::Stdio::piped()));
        process.lines().next().unwrap().unwrap();
        let notes = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
        assert!(process.0.wait().unwrap().success() && !notes.contains("error"), "{arguments}: {notes}");
    }
}

#[test]
fn verify_tells_sound_from_damaged() {
    let mut cluster = Cluster::start();
    let payload = noise_bytes("scan", 100_000);
    {
        let device = cluster.device("tablet", "--all");
        device.pipe("put - --type scan --wait", &payload).text();
        device.sync();
        let _run = device.serve();
        cluster.run("verify tablet").fails(1, "stop the device");
        cluster.run("verify node-0").fails(1, "stopped");
    }
    for node in &mut cluster.nodes {
        assert_eq!(node.stop(Signal::TERM), Some(0));
    }
    let mut damaged = 0;
    for folder in ["tablet", "node-0", "node-1", "node-2"] {
        let files = walkdir::WalkDir::new(cluster.path(folder)).into_iter().map(|entry| entry.unwrap().into_path());
        let mut files = files.filter_map(|path| Some((fs::read(&path).ok()?, path)));
        // The third node's copy may still have been on its way.
        let Some((mut bytes, path)) = files.find(|(bytes, _)| bytes.windows(payload.len()).any(|part| part == payload))
        else {
            continue;
        };
        assert_eq!(cluster.run(&format!("verify {folder} --json")).json()["sound"], true);
        bytes[50_000] ^= 1;
        fs::write(path, bytes).unwrap();
        assert_eq!(cluster.run(&format!("verify {folder}")).code, Some(1), "{folder}");
        damaged += 1;
    }
    assert!(damaged >= 3);
}
