//! What commands leave on the disk: nothing if they only read or have failed, and otherwise what outlasts a power cut.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::{Signal, geteuid};

use crate::fixture::{Cluster, Outcome, noise_bytes};

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    walkdir::WalkDir::new(folder).into_iter().map(|entry| entry.unwrap().into_path())
}

/// The owner, the time of the last change, and the content of everything in a folder.
fn state_of(folder: &Path) -> BTreeMap<PathBuf, impl PartialEq + use<>> {
    let state = |path: PathBuf| {
        let about = fs::metadata(&path).unwrap();
        (path.clone(), (about.uid(), about.modified().unwrap(), fs::read(path).ok()))
    };
    paths_in(folder).map(state).collect()
}

/// `command` with a library that notes each fsync's file in `fsyncs`, and fails those of a file whose path ends in `failing`.
fn watch_fsyncs(cluster: &Cluster, mut command: Command, failing: &str) -> (Outcome, Vec<PathBuf>) {
    const SOURCE: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[64], path[4096] = {0};
            sprintf(link, "/proc/self/fd/%d", file);
            char *end = path + readlink(link, path, sizeof path - 1), *failing = getenv("FAILING");
            FILE *log = fopen("fsyncs", "a");
            fprintf(log, "%s\n", path);
            fclose(log);
            errno = EIO;
            return *failing && !strcmp(end - strlen(failing), failing) ? -1 : syscall(SYS_fsync, file);
        }"#;
    let library = cluster.path("watch.so");
    Outcome::of(Command::new("cc").args(["-shared", "-fPIC", "-xc", "-", "-o"]).arg(&library), SOURCE.as_bytes())
        .bytes();
    fs::write(cluster.path("fsyncs"), "").unwrap();
    let outcome = Outcome::of(command.env("LD_PRELOAD", library).env("FAILING", failing), b"");
    let top = cluster.path("").canonicalize().unwrap();
    let synced = fs::read_to_string(cluster.path("fsyncs")).unwrap();
    (outcome, synced.lines().filter_map(|path| Some(Path::new(path).strip_prefix(&top).ok()?.into())).collect())
}

#[test]
#[cfg(target_os = "linux")]
fn every_file_that_is_written_is_fsynced_as_a_draft_and_then_its_folder() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    device.pipe("import --records - --type order", "{}\n".repeat(70)).text();
    let id = device.pipe("put - --type order", "{}").text();
    fs::create_dir(cluster.path("out")).unwrap();
    for (command, folder, files) in [
        ("export out/new/copy", "out/new/copy/order", 71),
        ("export --records out/orders.jsonl --type order", "out", 1),
        (&format!("get {id} --output out/order.json"), "out", 1),
    ] {
        let (outcome, synced) = watch_fsyncs(&cluster, device.command(command), "");
        outcome.text();
        let is_draft =
            |path: &&PathBuf| path.parent() == Some(Path::new(folder)) && !cluster.path("").join(path).exists();
        assert_eq!(synced.iter().filter(is_draft).count(), files, "{command}");
        let last = |wanted: &dyn Fn(&PathBuf) -> bool| synced.iter().rposition(wanted);
        assert!(last(&|path| path == folder) > last(&|path| is_draft(&path)), "{command}: {synced:?}");
        for above in Path::new(folder).ancestors().filter(|above| above.starts_with("out")) {
            assert!(synced.iter().any(|path| path == above), "{command}: {above:?}");
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn an_init_that_fails_leaves_nothing_in_the_way_of_the_next() {
    let cluster = Cluster::offline();
    let init = "device init vans/tablet --cluster cluster/cluster.toml";
    for failing in ["/vans", "/tablet"] {
        watch_fsyncs(&cluster, cluster.command(init), failing).0.fails(1, "Input/output error");
        assert!(!cluster.path("vans").exists());
    }
    cluster.run(init).text();
}

#[test]
fn verify_changes_a_damaged_folder_only_when_asked() {
    let mut cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    device.pipe("put - --type scan --wait", [b"axle".into(), noise_bytes("scan", 100_000)].concat()).text();
    for node in &mut cluster.nodes {
        assert_eq!(node.stop(Signal::TERM), Some(0));
    }
    let mut damaged = 0;
    for name in ["tablet", "node-0", "node-1", "node-2"] {
        let folder = cluster.path(name);
        for (path, mut bytes) in paths_in(&folder).filter_map(|path| Some((path.clone(), fs::read(path).ok()?))) {
            while let Some(at) = bytes.windows(4).position(|part| part == b"axle") {
                bytes[at] ^= 1;
            }
            fs::write(path, bytes).unwrap();
        }
        let before = state_of(&folder);
        let found = cluster.run(&format!("verify {name}"));
        assert!(state_of(&folder) == before, "{name}");
        if found.code == Some(1) {
            assert_eq!(cluster.run(&format!("verify {name} --repair")).out, found.out);
            assert!(state_of(&folder) != before, "{name}");
            damaged += 1;
        }
    }
    // The third node's copy may still have been on its way.
    assert!(damaged >= 3);
}

#[test]
fn a_folder_that_is_read_only_or_anothers_is_read_and_left_as_it_is() {
    let cluster = Cluster::offline();
    let (device, folder, scan) =
        (cluster.device("tablet", "--all"), cluster.path("tablet"), noise_bytes("scan", 300_000));
    let id = device.pipe("put - --type scan", &scan).text();
    // As in a backup of a running device, there is unfinished work to clear away.
    let mut killed = device.serve();
    killed.patch("/objects?type=order", r#"{"n":1}"#);
    killed.process.stop(Signal::KILL);
    fs::remove_dir_all(folder.join("api")).unwrap();

    let only_reads = |why: &str| {
        let before = state_of(&folder);
        assert_eq!(device.run(&format!("get {id}")).bytes(), scan);
        assert_eq!(device.run("export --records - --type order").text(), r#"{"n":1}"#);
        for command in ["ls", &format!("log {id}"), "status", "refused", "export copy", "device id", "verify"] {
            device.run(command).text();
        }
        for command in
            ["put - --type order", &format!("rm {id}"), "select --none", "sync", "device run", "verify --repair"]
        {
            device.pipe(command, "{}").fails(2, why);
        }
        assert!(state_of(&folder) == before);
    };
    let set_modes = |change: fn(u32) -> u32| {
        for path in paths_in(&folder) {
            fs::set_permissions(&path, fs::Permissions::from_mode(change(fs::metadata(&path).unwrap().mode())))
                .unwrap();
        }
    };
    set_modes(|mode| mode & !0o222);
    only_reads("is read-only");
    set_modes(|mode| mode | 0o200);
    // Only root can give a folder away, or read another's.
    if geteuid().is_root() {
        for path in paths_in(&folder) {
            chown(path, Some(65_534), None).unwrap();
        }
        only_reads("belongs to another user");
        let files = "--cluster cluster/cluster.toml --key cluster/node-0.key --data tablet";
        cluster.run(&format!("node run {files} --listen 127.0.0.1:0")).fails(2, "belongs to another user");
    }
}

#[test]
fn the_clusters_status_counts_payloads() {
    let cluster = Cluster::start();
    cluster.device("tablet", "--all").pipe("put - --type photo --wait", noise_bytes("photo", 3_000_000)).text();
    instep_server::testing::wait_for("every node to show the photo", || {
        (cluster.run("cluster status cluster").text().matches(" MiB ").count() >= 3).then_some(())
    });
    let status = cluster.run("cluster status cluster --json").json();
    assert!(status["nodes"].as_array().unwrap().iter().any(|node| node["disk_bytes"].as_u64() > Some(3_000_000)));
}
