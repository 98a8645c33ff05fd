//! Several processes on one device's folder, and what signals do to them.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Read},
    net::TcpListener,
    os::unix::fs::MetadataExt,
    process::Stdio,
    thread,
};

use instep_server::testing::wait_for;
use rustix::process::Signal;

use crate::fixture::{Cluster, Device, Process, noise_bytes};

/// Starts `instep watch`, and waits until it is watching.
pub fn watch(device: &Device) -> Process {
    let mut watch = Process::start(device.command("watch").stderr(Stdio::piped()));
    assert_eq!(BufReader::new(watch.0.stderr.take().unwrap()).lines().next().unwrap().unwrap(), "watching");
    watch
}

#[test]
fn commands_at_once_each_write_exactly_once() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let put_and_get = |writer| {
        let put = |turn| {
            let text = format!("{writer} {turn}");
            let id = device.pipe("put - --type note", &text).text();
            assert_eq!(device.run(&format!("get {id}")).text(), text);
            id
        };
        (0..10).map(put).collect::<Vec<_>>()
    };
    let written: BTreeSet<_> = thread::scope(|scope| {
        let writers: Vec<_> = (0..8).map(|writer| scope.spawn(move || put_and_get(writer))).collect();
        while !writers.iter().all(|writer| writer.is_finished()) {
            device.run("ls").text();
        }
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    let listed: Vec<_> = device.run("ls").text().lines().map(|line| line[..64].to_owned()).collect();
    assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (80, written));
}

#[test]
fn watch_goes_on_while_device_run_comes_and_goes() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut watching = watch(&device);
    let mut lines = watching.lines().map(Result::unwrap);
    let mut see = |text: &str| assert!(lines.any(|line| line.contains(text)), "{text}");
    see(&device.pipe("put - --type note", "first").text());

    let mut run = device.serve();
    see("missed");
    see(&run.patch("/objects?type=note", "{}").0);
    cluster.run("device run tablet").fails(1, "is up already");

    assert_eq!(run.process.stop(Signal::KILL), None);
    see("missed");
    see(&device.pipe("put - --type note", "third").text());
    assert_eq!(watching.stop(Signal::INT), Some(0));
    assert_eq!(cluster.run("verify tablet").code, Some(0));
}

#[test]
fn a_download_outlives_the_process_that_began_to_serve_it() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let payload = noise_bytes("scan", 40 << 20);
    let id = device.pipe("put - --type scan", &payload).text();
    let mut run = device.serve();
    let mut get = Process::start(&mut device.command(&format!("get {id}")));
    let (mut out, mut copy) = (get.0.stdout.take().unwrap(), vec![0; 1000]);
    out.read_exact(&mut copy).unwrap();
    run.process.stop(Signal::KILL);
    out.read_to_end(&mut copy).unwrap();
    assert!(get.0.wait().unwrap().success() && copy == payload);
}

#[test]
fn the_token_is_not_sent_to_a_dead_hosts_address() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let stranger = TcpListener::bind("127.0.0.1:0").unwrap();
    stranger.set_nonblocking(true).unwrap();
    fs::write(cluster.path("tablet/api/address"), stranger.local_addr().unwrap().to_string()).unwrap();
    let proxy = format!("http://{}", stranger.local_addr().unwrap());
    assert!(device.command("ls").env("HTTP_PROXY", &proxy).env("ALL_PROXY", &proxy).output().unwrap().status.success());
    assert!(stranger.accept().is_err());
}

#[test]
fn serving_needs_no_new_file_so_it_works_on_a_full_disk() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let files = || {
        let entries = fs::read_dir(cluster.path("tablet/api")).unwrap().map(|entry| entry.unwrap().metadata().unwrap());
        entries.map(|about| (about.ino(), about.len())).collect::<BTreeSet<_>>()
    };
    let before = files();
    device.run("ls").text();
    assert_eq!(files(), before);
}

#[test]
fn a_signal_interrupts_a_wait() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    for (signal, code) in [(Signal::INT, 130), (Signal::TERM, 143)] {
        fs::remove_file(cluster.path("tablet/api/address")).unwrap();
        let mut sync = Process::start(&mut device.command("sync --timeout 1h"));
        wait_for("the device to open", || cluster.path("tablet/api/address").exists().then_some(()));
        assert_eq!(sync.stop(signal), Some(code));
    }
    assert_eq!(cluster.run("verify tablet").code, Some(0));
}

#[test]
fn an_interrupted_import_says_how_to_finish_it() {
    const RECORDS: usize = 60_000;
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let records: Vec<_> = (0..RECORDS).map(|number| format!("{{\"n\":{number:5}}}")).collect();
    fs::write(cluster.path("in.jsonl"), records.join("\n")).unwrap();
    let run = device.serve();
    let mut import = Process::start(device.command("import --records in.jsonl --type log").stderr(Stdio::piped()));
    wait_for("the first batch", || (run.call("GET").json(200)["present"] != 0).then_some(()));
    assert_eq!(import.stop(Signal::INT), Some(130));
    let notes = std::io::read_to_string(import.0.stderr.take().unwrap()).unwrap();
    let skip = notes.split_once("--skip ").unwrap().1.split(' ').next().unwrap();

    device.run(&format!("import --records in.jsonl --type log --skip {skip}")).text();
    let exported = device.run("export --records - --type log").text();
    let mut exported: Vec<_> = exported.lines().collect();
    exported.sort_unstable();
    assert!(exported == records);
}
