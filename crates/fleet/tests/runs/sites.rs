//! Sites: the uplink against what it is set to, and whole runs behind it. A busy machine can only make things later, so
//! times are held to the least that the settings allow.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::time::Instant;

use instep_fleet::link::{Access, Gate, Link, Shape};
use instep_fleet::plan::Plan;
use instep_fleet::plan::workload::Workload;
use instep_fleet::report::{Visit, plot};
use instep_fleet::site::{BOX_ADDRESS, Namespace, Site, ip, leave_machines_network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

const SITES: &str = "tests/workloads/sites.toml";
const DEPOT: &str = "tests/workloads/depot.toml";
const THIN: &str = "tests/workloads/thin.toml";
/// With the 28 bytes of its headers, a datagram of this size takes 1 ms at 10 Mbit/s.
const DATAGRAM_BYTES: usize = 1_222;

/// A site with these `keys`, in front of which this thread has a network of its own.
fn site_with(keys: &str) -> Arc<Site> {
    let text = format!(
        r#"duration_s = 1
        nodes = 3
        type = [{{ name = "note", bytes = [1, 1] }}]
        space = [{{ name = "north" }}]
        site = [{{ name = "depot", {keys} }}]"#
    );
    leave_machines_network().unwrap();
    let site = Site::start(&Plan::new(Workload::parse(&text, |_| unreachable!()).unwrap()).unwrap(), 0).unwrap();
    site.uplink.start_shaping();
    Arc::new(site)
}

/// A socket in front of the uplink, and one in the site that sends to it.
fn sockets(site: &Site) -> (UdpSocket, UdpSocket) {
    let outside = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let inside = site.network.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))).unwrap().unwrap();
    inside.connect(outside.local_addr().unwrap()).unwrap();
    (outside, inside)
}

fn send(socket: &UdpSocket, datagrams: usize) {
    for _ in 0..datagrams {
        socket.send(&[0; DATAGRAM_BYTES]).unwrap();
    }
}

#[test]
#[ignore = "needs root"]
fn an_uplink_is_no_quicker_than_its_delay_and_each_ways_rate() {
    let site = site_with("down_mbit_s = 10, up_mbit_s = 2, rtt_ms = 60, queue_ms = 1000");
    let ((outside, inside), mut buffer) = (sockets(&site), [0; DATAGRAM_BYTES]);
    let mut cross = |from: &UdpSocket, to: &UdpSocket| {
        let began = Instant::now();
        send(from, 40);
        let senders: Vec<_> = (0..40).map(|_| to.recv_from(&mut buffer).unwrap().1).collect();
        to.connect(senders[0]).unwrap();
        began.elapsed()
    };
    let (up, down) = (cross(&inside, &outside), cross(&outside, &inside));
    println!("up {up:?}, down {down:?}");
    assert!(up >= Duration::from_millis(30 + 200) && down >= Duration::from_millis(30 + 40));
    let counts = site.uplink.take_counts();
    assert_eq!([counts.up.busy, counts.down.busy], [200, 40].map(Duration::from_millis));
    assert_eq!([counts.up.bytes, counts.down.bytes, counts.up.dropped + counts.down.dropped], [50_000, 50_000, 0]);
}

#[test]
#[ignore = "needs root"]
fn an_uplink_drops_by_its_queue_and_its_loss() {
    // The first takes 10 s for a packet, so its queue holds the one that is being sent and two more.
    let queue = ("down_mbit_s = 1, up_mbit_s = 0.001, rtt_ms = 0, queue_ms = 21000", 997..=997);
    let loss = ("down_mbit_s = 1, up_mbit_s = 1000, rtt_ms = 0, queue_ms = 1000, loss = 0.1", 70..=130);
    for (keys, due) in [queue, loss] {
        let site = site_with(keys);
        let (_outside, inside) = sockets(&site);
        send(&inside, 1_000);
        let (mut packets, mut dropped) = (0, 0);
        while packets < 1_000 {
            let counts = site.uplink.take_counts().up;
            packets += counts.packets;
            dropped += counts.dropped;
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(packets == 1_000 && due.contains(&dropped), "{dropped} of {packets} with {keys}");
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn devices_share_a_radio_to_a_process_in_their_site_without_the_uplink() {
    const BYTES: usize = 250_000;
    let site = site_with("down_mbit_s = 0.001, up_mbit_s = 0.001, rtt_ms = 60000, radio_mbit_s = 8");
    let listener = site.network.inside(|| std::net::TcpListener::bind((BOX_ADDRESS, 0))).unwrap().unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || listener.incoming().take(2).try_for_each(|stream| stream?.write_all(&[7; BYTES])));
    let download = async |blank: Link| {
        let access = Access { site: site.clone(), radio: site.radio(0) };
        let link = Arc::new(blank.elsewhere(Shape::default(), Some(access)));
        link.start_shaping();
        let mut stream = link.connect(&address, Vec::new(), None).await.unwrap();
        stream.read_exact(&mut vec![0; BYTES]).await.unwrap();
    };
    let began = Instant::now();
    tokio::join!(download(Link::exact(Shape::default())), download(Link::coarse(Shape::default())));
    println!("{:?}", began.elapsed());
    assert!(began.elapsed() >= Duration::from_millis(500));
    assert_eq!(site.uplink.take_counts().up.packets, 0);
}

#[tokio::test]
#[ignore = "needs root"]
async fn a_device_that_has_left_acknowledges_nothing() {
    let site = site_with("down_mbit_s = 100, up_mbit_s = 100, rtt_ms = 0");
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let gates: Arc<[Arc<Gate>]> = [Arc::default()].into();
    let mut device = site.connect(&listener.local_addr().unwrap().to_string(), &gates).await.unwrap();
    let (mut node, _) = listener.accept().await.unwrap();
    gates[0].cut();
    site.uplink.take_counts();
    node.write_all(b"late").await.unwrap();
    let mut received = [0; 4];
    assert!(tokio::time::timeout(Duration::from_millis(300), device.read_exact(&mut received)).await.is_err());
    assert_eq!(site.uplink.take_counts().up.packets, 0);
    gates[0].mend();
    device.read_exact(&mut received).await.unwrap();
}

/// Checks a run of [`SITES`].
fn assert_all_was_played(report: &Report) {
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
    let backlogs = ["crew", "clerks", "solo"].map(|group| report.by_group[group].backlog_ms.n);
    assert_eq!(backlogs, [4, 2, 2]);
    let crowds = report.crowds.iter().map(|crowd| (&*crowd.devices, crowd.site.as_deref(), crowd.step_ms.n));
    let offline = [("solo", None, 2), ("crew", None, 4), ("clerks", None, 4)];
    let cuts = [("clerks", Some("van"), 4), ("crew", Some("yard"), 4)];
    assert_eq!(Vec::from_iter(crowds), [&offline[..], &cuts].concat());
    assert!(report.crowds.iter().all(|crowd| crowd.last_ms >= crowd.step_ms.max));
    assert_eq!(Vec::from_iter(report.sites.iter().map(|site| &*site.name)), ["yard-1", "yard-2", "van"]);
    // The crew has eight photos of 40 kB or more.
    let up_bytes = report.sites.iter().flat_map(|site| &site.up_bytes_by_second).sum::<u64>();
    assert!(up_bytes > 8 * 40_000 && report.sites.iter().all(|site| site.down_bytes > 0), "{:?}", report.sites);
}

#[test]
#[ignore = "needs root and the instep program"]
fn sites_backlogs_cuts_and_moves_work_together() {
    let folder = tempdir().unwrap();
    assert_all_was_played(&report_of(&mut fleet("run", SITES, &folder), &folder));
}

#[test]
#[ignore = "needs root and the instep program"]
fn a_box_serves_real_and_light_tablets_and_comes_back_from_each_fault() {
    let play = |options: &[&str]| {
        let folder = tempdir().unwrap();
        let report = report_of(fleet("run", DEPOT, &folder).args(options), &folder);
        assert!(report.violations.is_empty(), "{:#?}", report.violations);
        report
    };
    let (with, without) = std::thread::scope(|scope| {
        let control = scope.spawn(|| play(&["--no-boxes"]));
        (play(&[]), control.join().unwrap())
    });
    let faults =
        with.timeline.iter().flat_map(|second| &second.faults).filter_map(|it| it.strip_prefix("box of depot "));
    assert_eq!(Vec::from_iter(faults), ["killed", "back", "paused", "back", "wiped", "back"]);
    let (site, control) = (&with.sites[0], &without.sites[0]);
    assert!(site.box_outages.len() == 3 && site.box_cpu_s > 0.0 && site.box_peak_rss_mb > 0.0, "{site:?}");
    assert!(control.box_outages.is_empty() && control.box_sent_bytes == 0, "{control:?}");
    // A handshake has far less.
    let is_from_box = |visit: &Visit| visit.node.is_none() && visit.bytes_by_second.iter().sum::<u64>() > 10_000;
    for light in [false, true] {
        let mut returns = with.returns.iter().filter(|wait| wait.light == light);
        assert!(returns.any(|wait| wait.visits.iter().any(is_from_box)), "{:#?}", with.returns);
    }
    let svg = plot::site(&with).unwrap();
    assert!(svg.contains(&format!("in step, after {:.0} s at p99", with.crowds[0].step_ms.p99 / 1e3)), "{svg}");
}

#[test]
#[ignore = "needs root and the instep program"]
fn sites_of_a_split_run_reach_nodes_on_another_machine() {
    let mut split = Split::new(SITES);
    split.nodes.addresses = (7_000..7_003).map(|port| format!("10.0.0.1:{port}")).collect();
    leave_machines_network().unwrap();
    let (nodes, this_thread) = (Namespace::new().unwrap(), rustix::thread::gettid().as_raw_nonzero());
    let cable = format!("link add eth0 type veth peer name eth0 netns {this_thread}");
    let plug_in = |host: u8| format!("link set lo up\naddress add 10.0.0.{host}/24 dev eth0\nlink set eth0 up");
    std::thread::scope(|scope| {
        scope.spawn(|| nodes.inside(|| ip(&format!("{cable}\n{}", plug_in(1)))).unwrap().unwrap());
    });
    ip(&plug_in(2)).unwrap();
    let part = |part| split.part(part, 0);

    std::fs::write("/proc/sys/net/ipv4/ip_forward", "0").unwrap();
    assert!(refusal(&mut part(0)).contains("sysctl net.ipv4.ip_forward=1"));
    std::fs::write("/proc/sys/net/ipv4/ip_forward", "1").unwrap();
    let host = nodes.inside(|| part(2).spawn()).unwrap();
    let parts = [part(0).spawn(), part(1).spawn(), host].map(Result::unwrap);
    assert!(parts.map(|mut part| part.wait().unwrap()).iter().all(|status| status.success()));
    assert_all_was_played(&report_of(merge().args(&split.records), &split.folder));
    assert!(Command::new("nft").args(["list", "tables"]).output().unwrap().stdout.is_empty());
}

#[test]
#[ignore = "needs root and the instep program"]
fn tablets_that_a_thin_uplink_leaves_behind_time_out_and_break_no_other_promise() {
    let folder = tempdir().unwrap();
    let report = report_of(&mut fleet("run", THIN, &folder), &folder);
    let found = BTreeSet::from_iter(report.violations.iter().map(|violation| violation.promise));
    assert_eq!(found, [Broken::TimedOut].into(), "{:#?}", report.violations);
}

#[test]
#[ignore = "needs root and the instep program"]
fn a_killed_run_leaves_no_process_to_hold_its_networks_although_a_node_was_paused() {
    let folder = tempdir().unwrap();
    let workload = folder.path().join("paused.toml");
    let text = std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join(THIN)).unwrap();
    std::fs::write(&workload, text.replace("duration_s = 3", "duration_s = 600").replace(", for_s = 2", "")).unwrap();
    let run = fleet("run", workload.to_str().unwrap(), &folder);
    let mut runner = playing(Command::new("setsid").arg(run.get_program()).args(run.get_args()));
    let nodes = || processes_with(&format!("--data={}", folder.path().display()));
    let is_paused =
        |node: &PathBuf| std::fs::read_to_string(node.join("status")).is_ok_and(|it| it.contains("stopped"));
    let await_that = |what: &str, is_so: &dyn Fn() -> bool| {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !is_so() {
            assert!(Instant::now() < deadline, "it is not so that {what}");
            std::thread::sleep(Duration::from_millis(20));
        }
    };
    await_that("a node is paused", &|| nodes().iter().any(is_paused));
    runner.kill().unwrap();
    runner.wait().unwrap();
    await_that("all nodes are gone", &|| nodes().is_empty());
}

/// What a command says that cannot make its run.
fn refusal(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    String::from_utf8(output.stderr).unwrap()
}

#[test]
#[ignore = "needs root, to give it up"]
fn a_run_with_sites_says_that_it_needs_root() {
    let run = fleet("run", THIN, &tempdir().unwrap());
    let mut command = Command::new("setpriv");
    command.args(["--bounding-set=-all", "--inh-caps=-all"]).arg(run.get_program()).args(run.get_args());
    assert!(refusal(&mut command).contains("a run with sites needs root"));
}
