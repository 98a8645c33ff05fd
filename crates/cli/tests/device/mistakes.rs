//! What a developer gets wrong, and what the program makes of it.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    thread,
};

use crate::fixture::{Cluster, JSON, peak_memory};

#[test]
fn a_misspelt_type_is_named_with_what_it_has_dropped() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "work_order");
    office.pipe("import --records - --type work_order", "{}\n{}\n").text();
    office.sync();
    let said = office.run("select workorder").notes;
    let warning = r#"the space has no type "workorder"; did you mean "work_order"?"#;
    assert!(said.contains(warning) && said.contains(r#"no longer keeping 2 objects of type "work_order""#), "{said}");
    assert!(!office.run("select work_order").notes.contains("warning"));
    assert!(cluster.device("tablet", "workorder").run("sync").notes.contains(warning));
}

#[cfg(target_os = "linux")]
#[test]
fn a_write_whose_result_cannot_be_printed_is_not_called_failed() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    fs::write(cluster.path("order.json"), "{}").unwrap();
    for command in ["put order.json --type order", "import --records order.json --type order"] {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let ended = tablet.command(command).stdout(full).stderr(std::process::Stdio::piped()).output().unwrap();
        let notes = String::from_utf8(ended.stderr).unwrap();
        assert!(ended.status.code() == Some(7) && notes.contains("the write was made"), "{}: {notes}", ended.status);
    }
    assert_eq!(tablet.run("status --json").json()["unsaved"], 2);
}

#[test]
fn a_huge_list_is_refused_without_being_built() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "order").serve();
    let before = peak_memory(&api.process.0);
    api.send("POST /batch", JSON, format!(r#"{{"writes":[{}{{}}]}}"#, "{},".repeat(5_000_000))).fails(413, "too_large");
    api.send("PUT", JSON, format!(r#"{{"types":[{}0]}}"#, "0,".repeat(5_000_000))).fails(413, "too_large");
    let growth = peak_memory(&api.process.0).zip(before).map(|(after, before)| after - before);
    assert!(growth < Some(150 << 20), "{growth:?}");
}

#[test]
fn a_key_file_of_the_users_own_is_imported_and_the_clusters_is_not() {
    let mut cluster = Cluster::start();
    cluster.device("tablet", "--all").sync();
    cluster.nodes.clear();
    let (folder, run) = (cluster.path("files"), |command: &str| cluster.run(&format!("{command} -d tablet")));
    fs::create_dir(&folder).unwrap();
    let admin = instep_net::read_key(&cluster.path("cluster/admin.key")).unwrap();
    let digits = |seed: &[u8; 32]| instep_model::DeviceId(*seed).to_string();
    for (name, text) in [("door.key", digits(&[7; 32])), ("old.key", digits(admin.seed())), ("new.key", admin.reveal())]
    {
        fs::write(folder.join(name), text).unwrap();
    }
    run("import files").text();
    run("export copy").text();
    let copied = fs::read_dir(cluster.path("copy")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(copied), ["door.key"]);
    run("put files/door.key --type file").text();
    run("put files/old.key --type file").fails(2, "is a secret");
}

#[test]
fn a_command_says_when_another_version_serves_the_device() {
    let cluster = Cluster::offline();
    let (tablet, other) = (cluster.device("tablet", "--all"), TcpListener::bind("127.0.0.1:0").unwrap());
    let (path, socket) = (cluster.path("tablet/api/address"), other.local_addr().unwrap());
    let address = File::open(&path).unwrap();
    address.lock().unwrap();
    for of_an_older_one in [socket.to_string(), format!("+ {socket} salt")] {
        fs::write(&path, of_an_older_one).unwrap();
        tablet.run("status").fails(1, "served by an older one: restart `instep device run`");
    }

    fs::write(&path, format!("{socket} salt")).unwrap();
    let token = fs::read_to_string(cluster.path("tablet/token")).unwrap();
    let pass = crate::fixture::pass(&token, "salt");
    let no_route = r#"{"error": "not_found", "message": "there is no route"}"#;
    for (status, body, exit_code) in [(200, "{}", 1), (404, no_route, 3)] {
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut stream = other.accept().unwrap().0;
                let mut lines = BufReader::new(stream.try_clone().unwrap()).lines().map(Result::unwrap);
                let challenge = lines.find_map(|line| Some(line.strip_prefix("instep-proof: ")?.to_owned())).unwrap();
                lines.find(String::is_empty);
                let proof = instep_api::proof(&pass, challenge.as_bytes());
                write!(stream, "HTTP/1.1 200 OK\r\ninstep-proof: {proof}\r\n\r\n").unwrap();
                lines.find(String::is_empty);
                let headers = format!("instep-version: 99.0.0\r\ncontent-length: {}", body.len());
                write!(stream, "HTTP/1.1 {status} X\r\n{headers}\r\n\r\n{body}").unwrap();
            });
            tablet.run("status").fails(exit_code, "served by 99.0.0: restart `instep device run`");
        });
    }
}

#[test]
fn json_over_the_limit_is_not_stored_as_bytes() {
    let cluster = Cluster::offline();
    let (device, unfinished) = (cluster.device("tablet", "--all"), format!("{{\"rows\": \"{}", "x".repeat(5 << 20)));
    device.pipe("put - --type order", format!("{unfinished}\"}}")).fails(2, "--as bytes stores it as it is");
    assert_eq!(device.run("ls").text(), "");
    assert!(device.pipe("put - --type order", unfinished).notes.contains("storing opaque bytes"));
}

#[test]
fn an_empty_file_is_no_change_whatever_its_name() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let id = device.pipe("put - --type order", "{}").text();
    File::create(cluster.path("report.txt")).unwrap();
    device.run(&format!("put report.txt --object {id}")).fails(2, "empty");
    device.run(&format!("put report.txt --object {id} --as bytes")).text();
    device.run("put report.txt --type order").text();
}

#[test]
fn a_pending_object_in_a_read_only_folder_is_not_held() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    let id = office.pipe("put - --type order --wait", "{}").text();
    let tablet = cluster.device("tablet", "--none");
    tablet.sync();
    let options = instep_device::Options { offline: true, ..Default::default() };
    let opened = instep_device::Device::open_with(cluster.path("tablet"), options).unwrap();
    opened.join(cluster.space.parse().unwrap(), instep_device::Selection::All).unwrap();
    opened.close().unwrap();
    let set_mode = |mode| fs::set_permissions(cluster.path("tablet"), fs::Permissions::from_mode(mode)).unwrap();
    set_mode(0o555);
    let outcome = tablet.run(&format!("get {id}"));
    set_mode(0o755);
    outcome.fails(4, "is pending");
}

#[test]
fn a_repair_replaces_a_lost_token() {
    let cluster = Cluster::offline();
    let (device, token) = (cluster.device("tablet", "--all"), cluster.path("tablet/token"));
    device.pipe("put - --type order", "{}").text();
    for left in [None, Some(&b"\n"[..]), Some(b"\xff")] {
        left.map_or_else(|| fs::remove_file(&token), |text| fs::write(&token, text)).unwrap();
        assert_eq!(device.run("verify").code, Some(1));
        device.run("unsaved").fails(1, "verify --repair");
        device.run("verify --repair");
        device.run("verify").text();
        assert_eq!(device.run("unsaved").text().lines().count(), 1);
    }
}

#[test]
fn a_patch_that_is_not_quite_json_does_not_become_bytes() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let order = device.pipe("put - --type order", r#"{"done": false}"#).text();
    let change = format!("put - --object {order}");
    for comment in ["// night shift\n", "# a\r\n# b\r\n", "/* {a} */ ", "\u{feff}\n-- a\n", "```json\n"] {
        for command in [&change, "put - --type order"] {
            device.pipe(command, format!("{comment}{{\"done\": true}}")).fails(2, "JSON has no comments");
        }
    }
    let texts: [&[u8]; 5] =
        [b"done: true", b"[{\"done\": true}]", b"warning: \xe4lter\n{}", b"done=true", b"\x1b[1m{}\x1b[0m"];
    for text in texts {
        device.pipe(&change, text).fails(2, "the object has only JSON");
    }
    std::fs::write(cluster.path("patch.jsonc"), r#"{"done": true}"#).unwrap();
    device.run(&format!("put patch.jsonc --object {order}")).fails(2, "the object has only JSON");
    assert_eq!(device.run("export --records - --type order").text(), r#"{"done": false}"#);

    device.pipe("put - --type script", "#!/bin/sh\n{ date; } >log\n").text();
    device.pipe(&change, b"\xff\xd8\xff\xe0\0\x10JFIF").text();
    device.pipe(&change, "text in place of those bytes").text();
}

#[cfg(target_os = "linux")]
#[test]
fn every_opening_syncs_the_whole_folder_or_fails_unless_it_only_looks() {
    let cluster = Cluster::offline();
    let tablet = cluster.device("tablet", "order");
    tablet.pipe("put - --type order", "{}").text();
    // The system refuses an fsync of this file.
    let stray = cluster.path("tablet/payloads/deep/down");
    fs::create_dir_all(stray.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("/proc/version", &stray).unwrap();
    let error = instep_device::Device::open(cluster.path("tablet")).unwrap_err().to_string();
    assert!(error.contains("cannot sync the folder") && error.contains("deep/down"), "{error}");
    tablet.pipe("put - --type order", "{}").fails(1, "cannot sync the folder");
    assert_eq!(tablet.run("unsaved").text().lines().count(), 1);
    // This opens the device as one that only looks, and then asks for more.
    tablet.run("refused --retry").fails(1, "cannot sync the folder");
    fs::remove_file(stray).unwrap();
    tablet.pipe("put - --type order", "{}").text();
}
