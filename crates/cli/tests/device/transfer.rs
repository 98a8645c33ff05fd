//! Importing and exporting folders and records.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::{Path, PathBuf},
};

use instep_server::testing::wait_for;
use serde_json::json;

use crate::fixture::{Cluster, JSON, noise_bytes};

pub type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn write_files(folder: &Path, files: &Files) {
    for (path, bytes) in files {
        fs::create_dir_all(folder.join(path).parent().unwrap()).unwrap();
        fs::write(folder.join(path), bytes).unwrap();
    }
}

pub fn read_files(folder: &Path) -> Files {
    let entries = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
    let read = |path: &Path| (path.strip_prefix(folder).unwrap().into(), fs::read(path).unwrap());
    entries.filter(|entry| entry.file_type().is_file()).map(|entry| read(entry.path())).collect()
}

pub fn files<const N: usize>(list: [(&str, &str); N]) -> Files {
    list.into_iter().map(|(path, text)| (path.into(), text.into())).collect()
}

/// 10,000 files of many sizes, and some with odd names.
fn sources() -> Files {
    let ordinary = (0..10_000u64).map(|number| {
        let extension = ["rs", "toml", "md", "json", "TOML", "png", "rs"][number as usize % 7];
        let size = match number {
            _ if number % 5000 == 0 => 5 << 20,
            _ if number % 97 == 0 => 16_000 + number * 13,
            _ => number % 1000,
        };
        (PathBuf::from(format!("crate-{}/src/{number}.{extension}", number / 50)), size)
    });
    let odd = [".gitignore", "Makefile", "a b/ü.$$$", "new\nline.x\ty", "<b>&amp;.", "...", "back\\slash", "-"];
    let odd = odd
        .map(PathBuf::from)
        .into_iter()
        .chain(cfg!(target_os = "linux").then(|| OsStr::from_bytes(b"caf\xe9.\xff").into()));
    let all = ordinary.chain(odd.map(|path| (path, 10)));
    all.map(|(path, size)| (path.clone(), noise_bytes(&path.to_string_lossy(), size))).collect()
}

#[test]
fn a_tablet_agrees_on_a_folder_that_it_skips_and_then_widens_to_all_of_it() {
    let cluster = Cluster::start();
    let all = sources();
    write_files(&cluster.path("sources"), &all);
    // Both are enrolled first, since a grant changes the digest too.
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "toml"));
    assert_eq!(office.run("import sources --json").json()["imported"], all.len());
    let digest = office.sync()["digest"].take();

    let mut toml = all.clone();
    toml.retain(|path, _| path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("toml")));
    let status = tablet.sync();
    let counts = [&status["present"], &status["pending"], &status["skipped"]];
    assert_eq!((&status["digest"], json!(counts)), (&digest, json!([toml.len(), 0, all.len() - toml.len()])));
    wait_for("all nodes to agree", || cluster.digests().iter().all(|node| *node == digest).then_some(()));
    tablet.run("export narrow").text();
    assert!(read_files(&cluster.path("narrow")) == toml);
    tablet.run("export rust --type rs").fails(4, "skipped");
    assert!(!cluster.path("rust").exists());
    let on_tablet: Vec<u8> = read_files(&cluster.path("tablet")).into_values().flatten().collect();
    let holds = |path: &str| on_tablet.windows(32).any(|part| part == &all[Path::new(path)][..32]);
    assert!(holds("crate-1/src/50.toml") && !holds("crate-1/src/56.rs") && !holds("crate-0/src/0.rs"));

    tablet.run("select --all").text();
    assert_eq!(tablet.sync()["digest"], digest);
    tablet.run("export wide").text();
    assert!(read_files(&cluster.path("wide")) == all);
    assert_eq!(cluster.run("verify tablet --json").json()["sound"], true);
}

#[test]
fn export_fails_while_anything_asked_for_is_missing() {
    let mut cluster = Cluster::start();
    {
        let office = cluster.device("office", "--all");
        office.pipe("import --records - --type order --wait", "{}").text();
        cluster.device("tablet", "--none").sync();
    }
    cluster.nodes.clear();
    cluster.run("export --records out.jsonl --type order -d tablet").fails(4, "skipped");
    cluster.run("select --all -d tablet").text();
    cluster.run("export --records out.jsonl --type order -d tablet").fails(4, "pending");
    cluster.run("export out -d tablet").fails(4, "pending");
    cluster.device("new", "--all").run("export out").fails(4, "index is not complete");
    assert!(!cluster.path("out").exists() && !cluster.path("out.jsonl").exists());

    cluster.run("import cluster --type key -d office").text();
    cluster.run("export --records out.jsonl --type key -d office").fails(2, "holds bytes");
    assert!(!cluster.path("out.jsonl").exists());
}

#[test]
fn importing_again_offline_takes_in_only_what_differs() {
    let mut cluster = Cluster::start();
    let folder = cluster.path("in");
    write_files(&folder, &files([("same.txt", "same"), ("edited.txt", "old"), ("deep/er/a.md", "")]));
    symlink("../cluster/admin.key", folder.join("link.txt")).unwrap();
    cluster.device("in/tablet", "txt").sync();
    cluster.nodes.clear();
    let run = |command: &str| cluster.run(&format!("{command} -d in/tablet"));
    run("import in").fails(5, "not selected: md");
    assert_eq!(run("ls").text(), "");

    run("select --all").text();
    let first = run("import in --json").json();
    assert_eq!([&first["new"], &first["left_out"]], [3, 2]);
    write_files(&folder, &files([("edited.txt", "new"), ("added.txt", "added")]));
    let second = run("import in --json").json();
    assert_eq!([&second["new"], &second["changed"], &second["unchanged"]], [1, 1, 2]);
    run("export out").text();
    let expected = files([("same.txt", "same"), ("edited.txt", "new"), ("added.txt", "added"), ("deep/er/a.md", "")]);
    assert_eq!(read_files(&cluster.path("out")), expected);
}

#[test]
fn names_that_writers_choose_stay_inside_the_folder() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    let rooted = cluster.path("jail/rooted").display().to_string();
    let file = |path: &str| json!({"type": "txt", "patch": {"$file": true, "path": path}, "bytes": "eA=="});
    let record = json!({"type": "../..", "patch": {"path": "../record"}});
    let writes = json!({"writes": [file("../up"), file(&rooted), file("twice"), file("twice"), record]});
    api.send("POST /batch", JSON, writes.to_string()).json(200);
    device.run("export jail/out").text();
    let written = read_files(&cluster.path("jail"));
    assert!(written.len() == 5 && written.keys().all(|path| path.starts_with("out")), "{written:?}");

    device.run("export tablet").fails(2, "own folder");
    api.patch("/objects?type=txt", r#"{"$file": true, "path": "uploading"}"#);
    device.run("export jail/out").fails(4, "uploading");
}

#[test]
fn records_come_back_as_they_went_in_or_not_at_all() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let good = "{}\n".repeat(5000);
    device.pipe("import --records - --type order", format!("{good}{{\"a\": oops}}\n{good}")).fails(2, "line 5001");
    assert_eq!(device.run("ls").text(), "");

    let record = r#"{"z": null, "serial": 123456789012345678901234567890, "a": "ü\n", "price": 1.50}"#;
    device.pipe("import --records - --type order", record).text();
    device.run("export --records out.jsonl --type order").text();
    assert_eq!(fs::read_to_string(cluster.path("out.jsonl")).unwrap(), format!("{record}\n"));

    let edited = device.pipe("put - --type note", "{\n  \"a\": 1\n}\n").text();
    assert_eq!(device.run("export --records - --type note").text(), "{\"a\": 1}");
    device.pipe(&format!("put - --object {edited}"), r#"{"b": 2}"#).text();
    assert_eq!(device.run("export --records - --type note").json(), json!({"a": 1, "b": 2}));
    device.run(&format!("rm {edited}")).text();
    assert_eq!(device.run("export --records - --type note").text(), "");
}

#[test]
fn an_import_makes_no_second_object_of_a_file_whose_first_has_yet_to_arrive() {
    let mut cluster = Cluster::start();
    write_files(&cluster.path("manuals"), &Files::from([("axle.md".into(), b"320 Nm".into())]));
    cluster.device("office", "--all").run("import manuals --wait").text();
    cluster.device("tablet", "--none").sync();
    cluster.nodes.clear();
    cluster.run("select md --device tablet").text();
    cluster.run("import manuals --device tablet").fails(4, "may be these very files");
}

#[test]
fn fields_that_were_added_to_a_file_are_exported_beside_it() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    fs::create_dir(cluster.path("photos")).unwrap();
    fs::write(cluster.path("photos/weld.jpg"), "pixels").unwrap();
    device.run("import photos --always-new").text();
    assert_eq!(device.run("export plain --json").json()["exported"], 1);
    let id = device.run("ls --json").json()["objects"][0]["id"].as_str().unwrap().to_owned();
    device.pipe(&format!("put - --object {id}"), r#"{"caption": "crack"}"#).text();
    device.run("export out").text();
    let read = |name: &str| fs::read_to_string(cluster.path("out").join(name)).unwrap();
    let fields: serde_json::Value = serde_json::from_str(&read(&format!("jpg/{id}.json"))).unwrap();
    assert_eq!(fields, serde_json::json!({"$file": true, "path": "weld.jpg", "caption": "crack"}));
    assert_eq!(read("weld.jpg"), "pixels");
}
