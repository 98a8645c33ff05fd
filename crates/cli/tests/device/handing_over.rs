//! No command holds up or fails another as the device passes from one process to the next.

use std::{
    fs::{self, File, Permissions},
    io::Read,
    os::unix::fs::PermissionsExt,
};

use instep_server::testing::wait_for;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    fixture::{Cluster, Process},
    sharing::watch,
};

#[test]
fn a_put_that_waits_holds_up_no_host_and_goes_on_with_the_next() {
    let mut cluster = Cluster::start();
    cluster.device("tablet", "--all");
    cluster.nodes.iter().for_each(|node| kill_process(Pid::from_child(&node.0), Signal::STOP).unwrap());
    fs::write(cluster.path("order.json"), "{}").unwrap();
    let mut put = Process::start(&mut cluster.command("put order.json -t order --wait --timeout 1h -d tablet"));
    wait_for("the write", || (!cluster.run("unsaved -d tablet").text().is_empty()).then_some(()));
    let mut run = Process::start(&mut cluster.command("device run tablet --log warn"));
    let mut lines = run.lines();
    let serving = std::thread::spawn(move || lines.next());
    wait_for("`device run` to take over", || serving.is_finished().then_some(()));
    assert_eq!(run.stop(Signal::TERM), Some(0));
    cluster.nodes.iter_mut().for_each(|node| kill_process(Pid::from_child(&node.0), Signal::CONT).unwrap());
    assert!(put.0.wait().unwrap().success());
}

#[test]
fn a_host_that_is_interrupted_serves_reads_until_a_write_has_ended() {
    let cluster = Cluster::offline();
    let device = cluster.device("tablet", "--all");
    let (mut host, address) = (watch(&device), || fs::read_to_string(cluster.path("tablet/api/address")).unwrap());
    let serving = address();
    let writing = File::create(cluster.path("tablet/api/write.lock")).unwrap();
    writing.lock_shared().unwrap();
    kill_process(Pid::from_child(&host.0), Signal::INT).unwrap();
    wait_for("the host to begin to stop", || (address() != serving).then_some(()));
    device.run("ls").text();
    assert!(host.0.try_wait().unwrap().is_none() && address()[1..] == serving[1..]);
    writing.unlock().unwrap();
    assert_eq!(host.0.wait().unwrap().code(), Some(0));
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
