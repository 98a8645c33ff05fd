//! What a command has checked still holds when it acts, whatever other commands and signals do meanwhile.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    iter,
    net::TcpStream,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::Stdio,
    sync::Barrier,
    thread,
    time::Duration,
};

use instep_server::testing::wait_for;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::{
    fixture::{Api, Cluster, Device, JSON, Process},
    transfer::{Files, write_files},
};

fn signal(process: &Process, signal: Signal) {
    kill_process(Pid::from_child(&process.0), signal).unwrap();
}

#[test]
fn imports_at_once_make_each_file_once() {
    let cluster = Cluster::start();
    let device = cluster.device("office", "--all");
    write_files(&cluster.path("in"), &Files::from_iter((0..500).map(|n| (format!("{n}.md").into(), vec![]))));
    device.sync();
    let _run = device.serve();
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| device.run("import in").text()))));
    assert_eq!(device.run("ls").text().lines().count(), 500);
}

/// Begins a write of an import, which is held up by its `body` as it would be by a slow disk.
fn begin_import(device: &Device, run: &Api, body: &str) -> TcpStream {
    let mut write = TcpStream::connect(run.url.trim_start_matches("http://")).unwrap();
    let line = format!("POST /v1/spaces/{}/batch HTTP/1.1\r\nauthorization: Bearer {}", device.space, run.token);
    let headers = format!("host: device\r\n{}: 1\r\ncontent-length: {}", instep_api::IMPORT_HEADER, body.len());
    write!(write, "{line}\r\n{headers}\r\nexpect: 100-continue\r\n\r\n").unwrap();
    write.read_exact(&mut [0]).unwrap();
    write
}

#[test]
fn a_write_of_an_import_that_never_ends_holds_up_no_command_for_good() {
    let cluster = Cluster::start();
    let device = cluster.device("office", "--all");
    write_files(&cluster.path("in"), &Files::from([("a.md".into(), b"a".into())]));
    device.pipe("put - --type log", "{}").text();
    device.sync();
    let run = device.serve();
    let _hung = begin_import(&device, &run, "{}");
    thread::scope(|scope| {
        scope.spawn(|| device.run("import in").fails(6, "another import has not ended"));
        let export = device.command("export --records - --type log").output().unwrap();
        assert_eq!((export.status.code(), &export.stdout[..]), (Some(0), &b"{}\n"[..]));
        assert!(String::from_utf8_lossy(&export.stderr).contains("may yet be added"));
    });
}

#[test]
fn an_import_waits_for_a_write_that_a_stopped_one_has_left_with_the_device() {
    let cluster = Cluster::start();
    let device = cluster.device("office", "--all");
    write_files(&cluster.path("in"), &Files::from([("a.md".into(), b"a".into())]));
    device.sync();
    let run = device.serve();
    let file = json!({"type": "md", "patch": {"$file": true, "path": "a.md"}, "bytes": "YQ=="});
    let body = json!({"writes": [file, {"type": "log", "patch": {}}]}).to_string();
    let mut stopped = begin_import(&device, &run, &body);
    let mut again = Process::start(&mut device.command("import in"));
    let mut export = Process::start(&mut device.command("export --records - --type log"));
    thread::sleep(Duration::from_secs(3));
    stopped.write_all(body.as_bytes()).unwrap();
    wait_for("the write", || (run.call("GET").json(200)["present"] != 0).then_some(()));
    assert!(again.0.wait().unwrap().success());
    assert_eq!(device.run("ls --type md").text().lines().count(), 1);
    assert_eq!(export.lines().count(), 1, "an export, which shows how far records have come, has not waited");
}

#[test]
fn a_sync_that_is_slow_to_exit_takes_nothing_of_a_later_batch() {
    let cluster = Cluster::start();
    let office = cluster.device("office", "--all");
    let publish = || office.pipe("import --records - --type order --wait", "{}\n".repeat(20)).text();
    publish();
    // A name that is much like an unselected type gets a warning from every sync.
    office.pipe("put - --type photo --wait", "{}").text();
    let id = cluster.run("device init tablet --cluster cluster/cluster.toml").text();
    cluster.run("select order photos --space depot -d tablet").text();
    cluster.admin(&format!("grant depot {id} --role reader"));

    // Its output is full, so it stops between its warning, which follows the sync, and its result.
    let (mut full, mut out) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b" ").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let sync = cluster.command("sync -d tablet").stdout(OwnedFd::from(full)).stderr(Stdio::piped()).spawn();
    let mut sync = Process(sync.unwrap());
    let mut notes = BufReader::new(sync.0.stderr.take().unwrap()).lines();
    assert!(notes.any(|note| note.unwrap().contains("photos")));
    publish();
    thread::sleep(Duration::from_millis(300));
    assert_eq!(cluster.run("ls --type order -d tablet").text().lines().count(), 20);
    out.read_to_end(&mut Vec::new()).unwrap();
    assert!(sync.0.wait().unwrap().success());
}

#[test]
fn a_slow_export_receives_nothing_until_another_command_needs_the_cluster() {
    let cluster = Cluster::start();
    let (office, tablet) = (cluster.device("office", "--all"), cluster.device("tablet", "--all"));
    let record = format!("{{\"text\": \"{}\"}}\n", "x".repeat(500));
    let publish = |count| office.pipe("import --records - --type order --wait", record.repeat(count)).text();
    publish(1000);
    tablet.sync();
    // It has the device open, and waits for its reader.
    let mut export = Process::start(&mut tablet.command("export --records - --type order"));
    export.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    publish(20);
    thread::sleep(Duration::from_millis(1500));
    assert_eq!(tablet.run("ls --type order").text().lines().count(), 1000);
    assert_eq!(tablet.sync()["present"], 1020);
    assert!(export.0.try_wait().unwrap().is_none());
}

#[test]
fn types_that_are_added_at_once_are_all_selected() {
    let cluster = Cluster::offline();
    let device = &cluster.device("tablet", "--none");
    let _run = device.serve();
    let add = |thread| (0..8).for_each(|n| drop(device.run(&format!("select --add t{thread}-{n}")).text()));
    thread::scope(|scope| (0..8).for_each(|thread| drop(scope.spawn(move || add(thread)))));
    assert_eq!(device.run("status --json").json()["types"].as_array().unwrap().len(), 64);
}

#[test]
fn an_export_fails_if_objects_go_before_it_has_reached_them() {
    let mut cluster = Cluster::start();
    let record = format!("{{\"text\": \"{}\"}}\n", "x".repeat(500));
    cluster.device("tablet", "--all").pipe("import --records - --type order --wait", record.repeat(4000)).text();
    cluster.nodes.clear();
    let mut export = Process::start(&mut cluster.command("export --records - --type order -d tablet"));
    let (mut out, mut text) = (export.0.stdout.take().unwrap(), vec![0]);
    out.read_exact(&mut text).unwrap();
    // Meanwhile the first export fetches its second page, and then waits for its reader.
    cluster.run("export --records - --type order -d tablet").text();
    cluster.run("leave -d tablet").text();
    cluster.run("select --all --space depot -d tablet").text();
    out.read_to_end(&mut text).unwrap();
    // It is 3 if the next page was asked for between those two commands.
    assert!(matches!(export.0.wait().unwrap().code(), Some(3 | 4)));
}

#[test]
fn content_is_of_one_instant_while_objects_are_deleted() {
    let cluster = Cluster::offline();
    let api = cluster.device("tablet", "--all").serve();
    for _ in 0..20 {
        let id = api.patch("/objects?type=order", "{}").0;
        let edits = vec![json!({"object": id, "patch": {"a": 1}}); 300];
        api.send("POST /batch", JSON, json!({"writes": edits}).to_string()).json(200);
        let reading = Barrier::new(5);
        let read_until_deleted = || {
            let read = || api.call(&format!("GET /objects/{id}/content")).json(200);
            read();
            reading.wait();
            for content in iter::repeat_with(read).take_while(|content| content["deleted"] == false) {
                assert_eq!(content["json"], json!({"a": 1}));
            }
        };
        thread::scope(|scope| {
            for _ in 0..4 {
                drop(scope.spawn(read_until_deleted));
            }
            reading.wait();
            api.call(&format!("DELETE /objects/{id}")).json(200);
        });
    }
}

#[test]
fn input_that_ends_because_of_ctrl_c_is_not_stored() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let _run = device.serve();
    for _ in 0..30 {
        let mut put = Process::start(device.command("put - --type log").stderr(Stdio::null()));
        // More than a pipe holds, so `put` is reading once this returns.
        put.0.stdin.as_ref().unwrap().write_all(&[b'x'; 100_000]).unwrap();
        for it in [Signal::STOP, Signal::INT] {
            signal(&put, it);
        }
        drop(put.0.stdin.take());
        assert_eq!(put.stop(Signal::CONT), Some(130));
    }
    assert_eq!(device.run("ls").text(), "");
}

#[test]
fn a_put_that_the_device_is_slow_to_refuse_is_told_why() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "order");
    let run = device.serve();
    let mut put = Process::start(device.command("put - --type photo --as bytes").stderr(Stdio::piped()));
    // More than a pipe holds, so `put` has only its write left to ask for. And more than the sockets' buffers hold.
    put.0.stdin.as_ref().unwrap().write_all(&vec![0; 32 << 20]).unwrap();
    signal(&run.process, Signal::STOP);
    drop(put.0.stdin.take());
    thread::sleep(Duration::from_secs(3));
    signal(&run.process, Signal::CONT);
    let said = std::io::read_to_string(put.0.stderr.take().unwrap()).unwrap();
    assert!(said.contains("not selected"), "{said}");
}

#[test]
fn an_import_that_is_interrupted_as_it_waits_says_that_all_records_are_in() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    fs::write(cluster.path("in.jsonl"), "{}\n".repeat(30)).unwrap();
    let mut import = Process::start(device.command("import --records in.jsonl -t log --wait").stderr(Stdio::piped()));
    let (mut notes, mut said) = (import.0.stderr.take().unwrap(), vec![0]);
    notes.read_exact(&mut said).unwrap();
    assert_eq!(import.stop(Signal::INT), Some(130));
    notes.read_to_end(&mut said).unwrap();
    assert!(String::from_utf8(said).unwrap().contains("--skip 30"));
}

#[test]
fn a_refusal_fails_a_waiting_import_although_an_older_one_is_discarded() {
    let cluster = Cluster::start();
    let device = cluster.device("tablet", "--all");
    // A device that has heard of its role would refuse the write itself.
    let demote_unheard = || {
        cluster.admin(&format!("grant depot {} --role writer", device.id));
        device.sync();
        cluster.admin(&format!("grant depot {} --role reader", device.id));
        for node in &cluster.nodes {
            signal(node, Signal::STOP);
        }
    };
    demote_unheard();
    let older = device.pipe("put - --type order --json", "{}").json()["change"].take();
    for node in &cluster.nodes {
        signal(node, Signal::CONT);
    }
    device.run("sync").fails(5, "refused");
    demote_unheard();
    let run = device.serve();
    fs::write(cluster.path("in.jsonl"), "{}").unwrap();
    let mut import = Process::start(&mut device.command("import --records in.jsonl --type order --wait"));
    wait_for("the write", || (run.call("GET").json(200)["unsaved"] == 1).then_some(()));
    device.run(&format!("refused --discard {}", older.as_str().unwrap())).text();
    for node in &cluster.nodes {
        signal(node, Signal::CONT);
    }
    assert_eq!(import.0.wait().unwrap().code(), Some(5));
}

#[test]
fn an_export_has_no_part_of_a_batch_that_is_written_meanwhile() {
    let cluster = Cluster::offline();
    let device = cluster.device("office", "log");
    // Several pages, of which the pipe takes less than one.
    let record = format!("{}\n", json!({"text": "x".repeat(15_000)}));
    device.pipe("import --records - --type log", record.repeat(1000)).text();
    let run = device.serve();
    let listed = device.run("ls --json").json();
    let mut export = Process::start(&mut device.command("export --records - --type log"));
    let mut lines = export.lines().map(Result::unwrap).peekable();
    lines.peek();

    let edits = listed["objects"].as_array().unwrap().iter().map(|it| json!({"object": it["id"], "patch": {"n": 1}}));
    let writes = Vec::from_iter(edits.chain(iter::repeat_n(json!({"type": "log", "patch": {"n": 1}}), 200)));
    let batch = format!("POST /v1/spaces/{}/batch", device.space);
    run.send(&batch, JSON, json!({"writes": writes}).to_string()).json(200);
    let (old, new): (Vec<_>, Vec<_>) = lines.partition(|line| line == record.trim_end());
    assert_eq!((old.len(), new.len()), (1000, 0));
}

#[test]
fn a_photo_that_is_skipped_by_now_is_still_known_to_be_saved_after_a_restart() {
    let cluster = Cluster::start();
    let tablet = cluster.device("tablet", "photo");
    let photo = tablet.pipe("put - --type photo --json", "photo").json();
    let [id, change] = ["id", "change"].map(|field| photo[field].as_str().unwrap());
    tablet.pipe(&format!("put - --object {id}"), r#"{"caption": "Clip"}"#).text();
    tablet.sync();
    tablet.run("select order --on-demand photo").text();
    let run = tablet.serve();
    let wait = |change: &str| run.call(&format!("GET /v1/spaces/{}/objects/{id}/changes/{change}/saved", tablet.space));
    assert_eq!(wait(change).json(200)["saved"], true);
    wait(&"7".repeat(64)).fails(409, "not_held");
}
