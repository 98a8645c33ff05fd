//! No command holds up or fails another as the device passes from one process to the next.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::unix::fs::{PermissionsExt, symlink},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use instep_server::testing::wait_for;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    fixture::{Api, Cluster, Device, JSON, Process, noise_bytes},
    sharing::watch,
};

#[test]
fn a_put_that_waits_holds_up_no_host_and_goes_on_with_the_next() {
    let mut cluster = Cluster::start();
    cluster.device("tablet", "--all");
    for node in &cluster.nodes {
        kill_process(Pid::from_child(&node.0), Signal::STOP).unwrap();
    }
    fs::write(cluster.path("order.json"), "{}").unwrap();
    let mut put = Process::start(&mut cluster.command("put order.json -t order --wait --timeout 1h -d tablet"));
    wait_for("the write", || (!cluster.run("unsaved -d tablet").text().is_empty()).then_some(()));
    let mut run = Process::start(&mut cluster.command("device run tablet --log warn"));
    let mut lines = run.lines();
    let serving = thread::spawn(move || lines.next());
    wait_for("`device run` to take over", || serving.is_finished().then_some(()));
    assert_eq!(run.stop(Signal::TERM), Some(0));
    for node in &mut cluster.nodes {
        kill_process(Pid::from_child(&node.0), Signal::CONT).unwrap();
    }
    assert!(put.0.wait().unwrap().success());
}

/// A command's write whose body has no end until it is finished.
struct LongWrite {
    finish: mpsc::Sender<()>,
    sending: thread::JoinHandle<String>,
}

fn host_of_tablet(cluster: &Cluster) -> String {
    let address = fs::read_to_string(cluster.path("tablet/api/address")).unwrap();
    address.split_whitespace().next().unwrap().into()
}

/// Sends the head of a command's write, and gives the connection with the first line of the answer.
fn begin_write(cluster: &Cluster, device: &Device) -> (TcpStream, String) {
    let token = fs::read_to_string(cluster.path("tablet/token")).unwrap();
    let mut connection = TcpStream::connect(host_of_tablet(cluster)).unwrap();
    let line = format!("POST /v1/spaces/{}/objects?type=order HTTP/1.1", device.space);
    let headers = "host: a\r\ninstep-write: 1\r\nexpect: 100-continue\r\ntransfer-encoding: chunked\r\ncontent-type: application/json";
    write!(connection, "{line}\r\n{headers}\r\nauthorization: Bearer {}\r\n\r\n", token.trim()).unwrap();
    let answer = read_head(&connection);
    (connection, answer)
}

fn read_head(mut connection: &TcpStream) -> String {
    let (mut head, mut byte) = (String::new(), [0]);
    while !head.ends_with("\r\n\r\n") {
        connection.read_exact(&mut byte).unwrap();
        head.push(byte[0].into());
    }
    head
}

impl LongWrite {
    fn begin(cluster: &Cluster, device: &Device) -> Self {
        let (mut connection, answer) = begin_write(cluster, device);
        assert!(answer.contains("100 Continue"), "{answer}");
        let (finish, is_finished) = mpsc::channel();
        let sending = thread::spawn(move || {
            while is_finished.recv_timeout(Duration::from_millis(50)) == Err(mpsc::RecvTimeoutError::Timeout) {
                connection.write_all(b"1\r\n \r\n").unwrap();
            }
            connection.write_all(b"2\r\n{}\r\n0\r\n\r\n").unwrap();
            read_head(&connection)
        });
        Self { finish, sending }
    }

    fn finish(self) {
        drop(self.finish);
        assert!(self.sending.join().unwrap().contains("200 OK"));
    }
}

fn wait_until_stopping(cluster: &Cluster, device: &Device) {
    wait_for("the host to begin to stop", || begin_write(cluster, device).1.contains("not begun").then_some(()));
}

#[test]
fn a_host_does_not_wait_for_a_write_that_has_stopped_coming() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut api = device.serve();
    let (connection, _) = begin_write(&cluster, &device);
    assert_eq!(api.process.stop(Signal::TERM), Some(0));
    assert!(read_head(&connection).contains("not begun"));
}

#[test]
fn a_suspended_put_holds_up_no_host_and_goes_on_with_the_next() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut api = device.serve();
    let scan = noise_bytes("scan", 64 << 20);
    fs::write(cluster.path("scan.bin"), &scan).unwrap();
    // The command reaches the host through this, which passes on no more than the start of the file.
    let (gate, host) = (TcpListener::bind("127.0.0.1:0").unwrap(), api.url.replace("http://", ""));
    announce(&cluster, &host, &gate);
    let mut put = Process::start(&mut device.command("put scan.bin --type scan"));
    let (mut near, mut far) = (gate.accept().unwrap().0, TcpStream::connect(&host).unwrap());
    let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
    let answers = thread::spawn(move || io::copy(&mut from, &mut to));
    assert_eq!(io::copy(&mut (&mut near).take(1 << 20), &mut far).unwrap(), 1 << 20);
    kill_process(Pid::from_child(&put.0), Signal::STOP).unwrap();

    kill_process(Pid::from_child(&api.process.0), Signal::TERM).unwrap();
    assert!(wait_for("the host to end", || api.process.0.try_wait().unwrap()).success());
    drop((answers.join(), near, gate));
    device.pipe("put - --type order", "{}").text();
    kill_process(Pid::from_child(&put.0), Signal::CONT).unwrap();
    let id = put.lines().next().unwrap().unwrap();
    assert!(put.0.wait().unwrap().success() && device.run(&format!("get {id}")).bytes() == scan);
    assert_eq!(device.run("status --json").json()["present"], 2);
}

#[test]
fn a_device_whose_lock_file_was_removed_is_not_opened_again() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let _app = instep_device::Device::open(cluster.path("tablet")).unwrap();
    fs::remove_file(cluster.path("tablet/.lock")).unwrap();
    device.pipe("put - --type order", "{}").fails(1, "is held by an app");
}

#[test]
fn a_host_that_is_interrupted_serves_reads_until_a_write_has_ended() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut host = watch(&device);
    let (serving, writing) = (host_of_tablet(&cluster), LongWrite::begin(&cluster, &device));
    kill_process(Pid::from_child(&host.0), Signal::INT).unwrap();
    wait_until_stopping(&cluster, &device);
    device.run("ls").text();
    assert!(host.0.try_wait().unwrap().is_none() && host_of_tablet(&cluster) == serving);
    writing.finish();
    assert_eq!(host.0.wait().unwrap().code(), Some(0));
}

#[test]
#[cfg(target_os = "linux")]
fn so_does_one_whose_terminal_is_closed_and_under_nohup_it_goes_on() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let start = |hangups: &str| {
        let mut run = Command::new("env");
        run.args([hangups, env!("CARGO_BIN_EXE_instep"), "device", "run"]).arg(cluster.path("tablet"));
        let mut run = Process::start(&mut run);
        run.lines().next().unwrap().unwrap();
        run
    };
    let hang_up = |host: &Process| kill_process(Pid::from_child(&host.0), Signal::HUP).unwrap();
    let mut host = start("--default-signal=HUP");
    let writing = LongWrite::begin(&cluster, &device);
    hang_up(&host);
    wait_until_stopping(&cluster, &device);
    hang_up(&host);
    device.run("ls").text();
    assert!(host.0.try_wait().unwrap().is_none());
    writing.finish();
    assert_eq!(host.0.wait().unwrap().code(), Some(0));

    let mut host = start("--ignore-signal=HUP");
    hang_up(&host);
    device.pipe("put - --type order", "{}").text();
    assert!(host.0.try_wait().unwrap().is_none());
}

#[test]
fn a_device_is_served_although_its_address_cannot_be_written() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let address = cluster.path("tablet/api/address");
    // Like a bad sector, this fails each write until it is replaced.
    fs::remove_file(&address).and_then(|()| symlink("nowhere/address", &address)).unwrap();
    device.pipe("put - --type order", "{}").text();
    assert!(address.is_file());

    // Like a quota, this lets no file be made.
    fs::remove_file(&address).and_then(|()| fs::create_dir(&address)).unwrap();
    device.pipe("put - --type order", "{}").text();
    let api = device.serve();
    assert_eq!(api.call("GET").json(200)["present"], 2);
    fs::remove_dir(&address).unwrap();
    assert_eq!(device.run("status --json").json()["present"], 2);
}

#[test]
fn a_reader_that_may_not_write_gives_way_to_the_owner() {
    const RECORDS: usize = 25_000;
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    device.pipe("import --records - --type order", "{}\n".repeat(RECORDS)).text();
    let set_mode = |mode| fs::set_permissions(cluster.path("tablet"), Permissions::from_mode(mode)).unwrap();
    set_mode(0o555);
    let mut reader = Process::start(&mut device.command("ls --type order"));
    let (mut out, mut listed) = (reader.0.stdout.take().unwrap(), vec![0]);
    out.read_exact(&mut listed).unwrap();
    set_mode(0o755);
    device.pipe("put - --type signoff", "{}").text();
    out.read_to_end(&mut listed).unwrap();
    assert!(reader.0.wait().unwrap().success());
    assert_eq!(listed.iter().filter(|&&byte| byte == b'\n').count(), RECORDS);
}

/// Has commands reach the tablet's `api` over a connection that is cut in place of every other answer with this `mark`.
fn reroute(cluster: &Cluster, api: &Api, mark: &'static str) {
    let (lossy, host) = (TcpListener::bind("127.0.0.1:0").unwrap(), api.url.replace("http://", ""));
    announce(cluster, &host, &lossy);
    thread::spawn(move || lose_answers(lossy, host, mark));
}

/// Puts this listener in the place of the tablet's `host`.
fn announce(cluster: &Cluster, host: &str, listener: &TcpListener) {
    let address = cluster.path("tablet/api/address");
    let rerouted = fs::read_to_string(&address).unwrap().replace(host, &listener.local_addr().unwrap().to_string());
    // The host would write the file again if it saw it empty.
    File::options().write(true).open(address).unwrap().write_all(rerouted.as_bytes()).unwrap();
}

fn lose_answers(listener: TcpListener, host: String, mark: &'static str) {
    let marked = Arc::new(AtomicUsize::new(0));
    for mut near in listener.incoming().map(Result::unwrap) {
        let (mut far, marked) = (TcpStream::connect(&host).unwrap(), marked.clone());
        let (mut from, mut to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
        thread::spawn(move || {
            let mut answer = vec![0; 1 << 20];
            while let Ok(count @ 1..) = far.read(&mut answer) {
                let is_marked = answer[..count].windows(mark.len()).any(|part| part == mark.as_bytes());
                if is_marked && marked.fetch_add(1, Relaxed) % 2 == 0 || near.write_all(&answer[..count]).is_err() {
                    break;
                }
            }
            near.shutdown(Shutdown::Both)
        });
    }
}

#[test]
fn records_are_imported_once_although_answers_are_lost() {
    const RECORDS: usize = 4010;
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    reroute(&cluster, &api, r#"{"writes":"#);
    let imported = device.pipe("import --records - --type log --json", "{}\n".repeat(RECORDS)).json();
    assert_eq!([&imported["imported"], &api.call("GET").json(200)["present"]], [RECORDS; 2]);
}

#[test]
fn a_leave_whose_answer_is_lost_does_not_say_that_it_has_failed() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    reroute(&cluster, &api, "204 No Content");
    device.run("leave").fails(1, "may or may not have been made");
}

#[test]
fn a_sync_whose_client_has_left_gives_up_its_thread() {
    rlimit::increase_nofile_limit(4096).unwrap();
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let api = device.serve();
    let id = api.patch("/objects?type=order", "{}").0;
    let line = format!("POST /v1/spaces/{}/sync?timeout_ms=3600000 HTTP/1.1", device.space);
    let ask = |_| {
        let mut connection = TcpStream::connect(api.url.replace("http://", "")).unwrap();
        write!(connection, "{line}\r\nhost: a\r\nauthorization: Bearer {}\r\n\r\n", api.token).unwrap();
        connection
    };
    // The object is present, so this has to wait for nothing but a place.
    let has_place = || {
        let began = std::time::Instant::now();
        assert_eq!(api.call(&format!("POST /objects/{id}/fetch?timeout_ms=1000")).0.status(), 200);
        began.elapsed().as_millis() < 1000
    };
    let waiting = Vec::from_iter((0..instep_api::limits::WAITERS).map(ask));
    wait_for("all places to be taken", || (!has_place()).then_some(()));
    drop(waiting);
    wait_for("a free place", || has_place().then_some(()));
}

#[test]
fn a_long_history_is_listed_whole_although_its_host_ends() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let mut api = device.serve();
    let id = api.patch("/objects?type=order", "{}").0;
    let edits = serde_json::json!({"writes": vec![serde_json::json!({"object": id, "patch": {}}); 4000]}).to_string();
    for _ in 0..6 {
        drop(api.send("POST /batch", JSON, &edits).json(200));
    }
    let mut log = Process::start(&mut device.command(&format!("log {id}")));
    let mut lines = log.lines().map(Result::unwrap);
    lines.next().unwrap();
    api.patch(&format!("/objects/{id}/changes"), "{}");
    assert_eq!(api.process.stop(Signal::TERM), Some(0));
    assert!(matches!(1 + lines.count(), 24_002 | 24_003) && log.0.wait().unwrap().success());
}

#[test]
fn a_client_that_may_not_write_in_the_folder_takes_turns_too() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--none");
    fs::remove_dir_all(cluster.path("tablet/api")).unwrap();
    let (device, _run) = (&device, device.serve());
    let set_mode = |mode| fs::set_permissions(cluster.path("tablet"), Permissions::from_mode(mode)).unwrap();
    set_mode(0o555);
    let add = |thread| (0..4).for_each(|n| drop(device.run(&format!("select --add t{thread}-{n}")).text()));
    thread::scope(|scope| (0..8).for_each(|thread| drop(scope.spawn(move || add(thread)))));
    set_mode(0o755);
    assert_eq!(device.run("status --json").json()["types"].as_array().unwrap().len(), 32);
}

#[test]
fn an_import_whose_records_are_unconfirmed_does_not_say_that_none_is_in() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let _run = device.serve();
    device.pipe("put - --type log", "{}").text();
    // Every fsync fails from now on.
    fs::rename(cluster.path("tablet"), cluster.path("moved")).unwrap();
    // By then the host has looked at its address, and must not have given that up.
    thread::sleep(Duration::from_millis(1200));
    assert!(File::open(cluster.path("moved/api/address")).unwrap().try_lock_shared().is_err(), "it cannot be found");
    device.pipe("import --records - --type log -d moved", "{}").fails(8, "it is not known whether the next 1 were");
}

#[test]
fn a_host_whose_folder_is_gone_gives_its_address_to_no_other_at_that_path() {
    let cluster = Cluster::offline();
    let devices = ["moved", "removed"].map(|name| cluster.device(name, "--all"));
    let _runs = devices.each_ref().map(|device| device.serve());
    fs::rename(cluster.path("moved"), cluster.path("elsewhere")).unwrap();
    // The host may be making a file in it.
    wait_for("the removal", || fs::remove_dir_all(cluster.path("removed")).ok());
    let others = ["moved/api", "removed/api"].map(|name| cluster.path(name));
    for other in &others {
        fs::create_dir_all(other).unwrap();
    }
    thread::sleep(Duration::from_millis(1200));
    assert_eq!(others.map(|other| other.join("address").exists()), [false; 2]);
}

#[test]
fn a_host_is_found_again_after_the_folder_of_its_locks_is_taken_away() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let _run = device.serve();
    fs::rename(cluster.path("tablet/api"), cluster.path("locks")).unwrap();
    wait_for("a command to find the host", || (device.run("unsaved").code == Some(0)).then_some(()));
}
