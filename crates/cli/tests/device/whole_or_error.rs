//! A command gives or stores exactly what was meant, or fails and leaves all as it was.

use std::{
    fs::{self, File},
    io::Write,
    net::TcpStream,
    os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink},
    path::PathBuf,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{
    fixture::{Cluster, JSON, Process, noise_bytes},
    transfer::{files, read_files, write_files},
};

#[test]
fn an_edit_goes_to_the_twin_that_is_exported_under_the_name() {
    let cluster = Cluster::start();
    let device = cluster.device("office", "--all");
    write_files(&cluster.path("in"), &files([("axle.md", "320 Nm")]));
    for _ in 0..3 {
        drop(device.run("import in --always-new").text());
    }
    for text in ["280 Nm", "320 Nm"] {
        write_files(&cluster.path("in"), &files([("axle.md", text)]));
        assert_eq!(device.run("import in --json").json()["changed"], 1);
        device.run("export out").text();
        assert_eq!(fs::read_to_string(cluster.path("out/axle.md")).unwrap(), text);
    }
}

#[test]
fn an_import_waits_for_the_index_or_fails() {
    let mut cluster = Cluster::start();
    write_files(&cluster.path("in"), &files([("axle.md", "320 Nm")]));
    cluster.device("office", "--all").run("import in --wait").text();
    assert_eq!(cluster.device("laptop", "md").run("import in --json").json()["unchanged"], 1);
    cluster.nodes.clear();
    cluster.device("tablet", "md").run("import in").fails(4, "may be these very files");
}

#[test]
fn a_large_file_never_exists_without_its_bytes() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    let mut connection = TcpStream::connect(&api.url["http://".len()..]).unwrap();
    let line = format!("POST /v1/spaces/{}/objects?type=pdf&patch=%7B%7D HTTP/1.1", device.space);
    write!(connection, "{line}\r\nhost: a\r\nauthorization: Bearer {}\r\ncontent-length: 9\r\n\r\ncut", api.token)
        .unwrap();
    connection.shutdown(std::net::Shutdown::Write).unwrap();
    assert!(std::io::read_to_string(connection).unwrap().contains("cut short"));
    assert_eq!(device.run("ls").text(), "");

    write_files(&cluster.path("in"), &[("scan.pdf".into(), noise_bytes("scan", 600_000))].into());
    device.run("import in --always-new").text();
    device.run("export out").text();
    assert!(read_files(&cluster.path("out")) == read_files(&cluster.path("in")));

    // As 0.7.0 left it, if it was interrupted.
    let label = api.patch("/objects?type=zip", r#"{"$file": true, "path": "cut.zip"}"#).0;
    device.run(&format!("get {label}")).fails(4, "have yet to come");
    device.run("export again").fails(4, "nothing was exported");
    assert!(!cluster.path("again").exists());
}

#[test]
fn a_failed_export_leaves_the_file_behind_a_link() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    symlink("monday.jsonl", cluster.path("latest.jsonl")).unwrap();
    device.pipe("put - --type order", "{}").text();
    device.run("export --records latest.jsonl --type order").text();
    assert_eq!(device.run("export --records /dev/stdout --type order").text(), "{}");
    fs::write(cluster.path("monday.jsonl"), "old").unwrap();
    device.pipe("put - --type order", "a scan").text();
    device.run("export --records latest.jsonl --type order").fails(2, "holds bytes");
    assert_eq!(fs::read_to_string(cluster.path("monday.jsonl")).unwrap(), "old");
    assert!(cluster.path("latest.jsonl").is_symlink());
}

#[test]
fn a_file_that_is_replaced_keeps_its_permissions() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let id = device.pipe("put - --type order", "{}").text();
    let name = format!("out/order/{id}.json");
    let path = cluster.path(&name);
    let access = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode(), it.len())).unwrap();
    device.run("export out").text();
    // Only root can give a file away.
    drop(chown(&path, Some(1234), Some(5678)));
    for command in ["export out".into(), format!("get {id} -o {name}"), format!("export --records {name} --type order")]
    {
        for mode in [0o600, 0o660] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            let before = access();
            fs::write(&path, "").unwrap();
            device.run(&command).text();
            assert_eq!(access(), before, "{command}");
        }
    }
}

#[test]
fn nothing_is_written_into_the_devices_folder() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let id = device.pipe("put - --type order", "{}").text();
    symlink("tablet/device.key", cluster.path("link")).unwrap();
    for file in ["tablet/device.key", "link", "tablet/store/../token"] {
        device.run(&format!("get {id} --output {file}")).fails(2, "own folder");
        device.run(&format!("export --records {file} --type order")).fails(2, "own folder");
    }
    for folder in ["tablet/out/deep", "new/../tablet/out"] {
        device.run(&format!("export {folder}")).fails(2, "own folder");
        assert!(!cluster.path("tablet/out").exists(), "{folder}");
    }
}

#[test]
fn what_a_killed_export_left_is_not_imported_and_is_cleared_away() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let own = files([("deep/axle.md", "320 Nm"), (".instep-notes", "mine")]);
    let dead = files([
        (".instep-0123456789abcdef.lock", ""),
        (".instep-0123456789abcdef/deep/x", ""),
        ("deep/.instep-0123456789abcdef-00112233445566ff-0", "half"),
        ("deep/.instep-1-00112233445566ff-3", "of 0.7.0"),
    ]);
    let live = files([(".instep-ffffffffffffffff.lock", ""), ("deep/.instep-ffffffffffffffff-00112233445566ff-0", "")]);
    for files in [&own, &dead, &live] {
        write_files(&cluster.path("copy"), files);
    }
    let lock = File::open(cluster.path("copy/.instep-ffffffffffffffff.lock")).unwrap();
    lock.lock().unwrap();
    assert_eq!(device.run("import copy --always-new --json").json()["imported"], 2);
    device.run("export copy").text();
    assert_eq!(read_files(&cluster.path("copy")), own.into_iter().chain(live).collect());
}

#[test]
fn an_empty_pipe_is_no_edit_and_a_cleared_record_is_exported() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let id = device.pipe("put - --type order", "{}").text();
    for input in &["", "\n"] {
        device.pipe(&format!("put - --object {id}"), input).fails(2, "empty");
    }
    device.pipe(&format!("put - --object {id} --as json"), "null").text();
    assert_eq!(device.run("export --records - --type order").text(), "null");
    device.run("export out").text();
    assert_eq!(read_files(&cluster.path("out")), files([(&format!("order/{id}.json"), "null\n")]));
}

#[test]
fn text_that_is_not_unicode_is_refused_by_name() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let units = "\u{feff}{}\n{\"a\":\"?\"}".encode_utf16().map(|unit| if unit == '?' as u16 { 0xd83d } else { unit });
    let half_an_emoji = Vec::from_iter(units.flat_map(u16::to_le_bytes));
    device.pipe("import --records - --type note", &half_an_emoji).fails(2, "line 2");
    let api = device.serve();
    api.send("POST /objects?type=note", JSON, [&half_an_emoji[..2], &half_an_emoji[8..]].concat())
        .fails(400, "invalid");
    for query in ["type=note&key=form-%E9", "type=caf%E9"] {
        api.send(&format!("POST /objects?{query}"), JSON, "{}").fails(400, "invalid");
    }
    assert_eq!(device.run("ls").text(), "");
}

#[test]
fn a_change_is_any_prefix_that_only_one_has() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let first = device.pipe("put - --type order --json", "{}").json();
    let [id, head] = ["id", "change"].map(|field| first[field].as_str().unwrap());
    let edit = || {
        device.pipe(&format!("put - --object {id} --parents {head:.8}"), format!("{{\"n\":{}}}", rand::random::<u64>()))
    };
    for _ in 0..2 {
        drop(edit().text());
    }
    let log = device.run(&format!("log {id} --since {head:.8} --json")).json();
    assert_eq!(json!([log["changes"][0]["parents"], log["changes"][1]["parents"]]), json!([[head], [head]]));
    device.run(&format!("log {id} --since {head},xyz")).fails(2, "xyz");
}

#[test]
fn a_name_to_join_is_not_taken_for_the_start_of_another_spaces_id() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    device.run(&format!("select payroll --space {:.4}", device.space)).fails(2, "may be the name of another");
    assert_eq!(device.run(&format!("status --space {:.4} --json", device.space)).json()["types"], "all");
    device.run(&format!("select payroll --space {:.8}", device.space)).text();
}

#[test]
fn an_import_first_hears_what_others_have_saved() {
    let cluster = Cluster::start();
    let (office, laptop) = (cluster.device("office", "--all"), cluster.device("laptop", "--all"));
    laptop.sync();
    write_files(&cluster.path("in"), &files([("axle.md", "320 Nm")]));
    office.run("import in --wait").text();
    let tell_nodes =
        |signal| cluster.nodes.iter().for_each(|node| kill_process(Pid::from_child(&node.0), signal).unwrap());
    tell_nodes(Signal::STOP);
    let mut import = Process::start(&mut laptop.command("import in --json"));
    // This gives the import time to go wrong. A link with a long round trip takes as long over its first dial.
    std::thread::sleep(std::time::Duration::from_secs(8));
    tell_nodes(Signal::CONT);
    let report: serde_json::Value = import.lines().next().unwrap().unwrap().parse().unwrap();
    assert_eq!(report["unchanged"], 1);
}

#[test]
fn the_draft_of_a_single_file_is_known_for_one() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    device.pipe("import --records - --type order", "{}\n".repeat(20_000)).text();
    fs::create_dir(cluster.path("out")).unwrap();
    let mut export = Process::start(&mut device.command("export --records out/orders.jsonl --type order"));
    while fs::read_dir(cluster.path("out")).unwrap().next().is_none() {
        assert!(export.0.try_wait().unwrap().is_none_or(|status| status.success()));
    }
    drop(export);
    device.run("export --records out/orders.jsonl --type order").text();
    assert_eq!(Vec::from_iter(read_files(&cluster.path("out")).into_keys()), ["orders.jsonl"].map(PathBuf::from));
}
