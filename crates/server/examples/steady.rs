//! What a saved change costs its owners at a steady rate, where wake-ups and messages outweigh the work. Linux only.
//!
//! `cargo run --release -p instep-server --example steady -- [busy|small|full] [SECONDS] [NODES] [CLUSTERS]`
//!
//! | load | nodes | spaces | writers | changes a second | in an offer |
//! |---|---|---|---|---|---|
//! | `busy` | 3 | 1 | 12 | 5,000 | 5 |
//! | `small` | 30 | 20 a node | 20 a node | 290 a node | 1 |
//! | `full` | 30 | 20 a node | 100 a node | all that can be saved | 1 |
//!
//! Offers come at random times, but in `full` each writer waits for its last save and then offers the next.
//! The nodes can be split into several clusters, which are measured over the same seconds and under the same load.
//! The data goes under `TMPDIR`, so point that at the disk to be measured.

mod writers;

use std::{
    fs,
    time::{Duration, Instant},
};

use instep_model::{ClusterMap, Role, SpaceId};
use instep_net::Client;
use instep_server::testing::TestCluster;
use instep_wire::{ToDevice, ToNode, Verdict};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::task::JoinSet;
use writers::{Offer, Writer, each, summary, thread_times_s};

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OBJECTS: usize = 120_000;
/// The load goes on for this long before it is measured.
const WARMING: Duration = Duration::from_secs(2);

fn main() {
    rlimit::increase_nofile_limit(u64::MAX).expect("the limit on open files can be raised");
    let argument = |at, usual| std::env::args().nth(at).map_or(usual, |text| text.parse().expect("a number"));
    let (seconds, nodes, clusters): (usize, usize, usize) = (argument(2, 10), argument(3, 30), argument(4, 1));
    let load = std::env::args().nth(1);
    let (nodes, spaces, writers, changes_per_s, per_offer) = match load.as_deref() {
        None | Some("busy") => (3, 1, 12, 5000, 5),
        Some("small") => (nodes, 20 * nodes, 20 * nodes, 290 * nodes, 1),
        // So many are signed. That is more than a node saves on one core.
        Some("full") => (nodes, 20 * nodes, 100 * nodes, 12_000 * nodes, 1),
        Some(other) => panic!("there is no load called {other}"),
    };
    assert!(nodes.is_multiple_of(clusters), "{nodes} nodes make no {clusters} equal clusters");
    let size = nodes / clusters;
    let clusters = each(0..clusters, |_| start(size));
    let spaces = in_turns(spaces, |number| {
        let cluster = &clusters[number % clusters.len()];
        (cluster, cluster.create_space(&format!("measured-{number}")))
    });
    let objects = OBJECTS / writers;
    let changes = (seconds + WARMING.as_secs() as usize + 2) * changes_per_s / writers;
    let loads = in_turns(writers, |number| {
        let (cluster, space) = spaces[number % spaces.len()];
        let (map, mut random) = (cluster.map().clone(), SmallRng::seed_from_u64(number as u64));
        let mut writer = Writer::new(number, writers, space, objects);
        cluster.grant(space, &[writer.key.id()], Role::Writer);
        // A small space's devices stay at its home.
        let node = usize::from(map.owners(&space)[if spaces.len() == 1 { number % 3 } else { 0 }]);
        let made = writer.sign(0..objects, 200);
        instep_server::testing::block_on(writer.save(&map, node, made.iter(), Duration::ZERO, 200));
        let edits = writer.sign((0..changes).map(|_| random.random_range(0..objects)), per_offer);
        (map, (writer, space, node, edits))
    });

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(nodes.max(4))
        .enable_all()
        .build()
        .expect("a runtime");
    let every = Duration::from_secs_f64((writers * per_offer) as f64 / changes_per_s as f64);
    let every = if load.as_deref() == Some("full") { Duration::ZERO } else { every };
    let (began, span) = (Instant::now() + WARMING, Duration::from_secs(seconds as u64));
    println!("loaded {OBJECTS} objects");
    let playing = runtime.spawn(async move {
        let play = |(map, load)| play(map, load, every, began..began + span);
        loads.into_iter().map(play).collect::<JoinSet<_>>().join_all().await.concat()
    });
    let totals = |at: Instant| {
        std::thread::sleep(at.saturating_duration_since(Instant::now()));
        let counters = Vec::from_iter((0..nodes).map(|node| clusters[node / size].status(node % size).counters));
        let (saved, syncs) = counters.iter().fold((0, 0), |sums, it| (sums.0 + it.saved, sums.1 + it.log_syncs));
        (thread_times_s(), [saved, syncs, sleeps()])
    };
    let ((times_before, before), (times, after)) = (totals(began), totals(began + span));
    let waits = runtime.block_on(playing).expect("the writers end well");
    for (cluster, space) in spaces {
        cluster.agreed_digest(space);
    }

    let [saved, syncs, sleeps] = [0, 1, 2].map(|figure| after[figure].saturating_sub(before[figure]) as f64);
    let each_s = |total: f64| total / nodes as f64 / seconds as f64;
    let spent = times.iter().map(|(name, s)| (name, 1e6 * (s - times_before.get(name).unwrap_or(&0.0)) / 3.0 / saved));
    let threads = Vec::from_iter(spent.clone().filter(|it| it.1 >= 0.1).map(|(name, us)| format!("{name} {us:.1}")));
    println!("{:.0} changes/s; {}", (waits.len() * per_offer) as f64 / seconds as f64, summary(waits));
    println!("each node: {:.0} fsyncs/s, {:.0} wake-ups/s", each_s(syncs), each_s(sleeps));
    println!("{:.1} µs of each owner for a change: {}", spent.map(|it| it.1).sum::<f64>(), threads.join(", "));
}

fn start(nodes: usize) -> TestCluster {
    let mut cluster = TestCluster::start(nodes);
    for node in 0..nodes {
        cluster.restart_with(node, |options| options.threads = 4.try_into().expect("not zero"));
    }
    cluster.wait_ready();
    cluster
}

/// Does `work` for each number below `count`, a few at a time.
fn in_turns<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    Vec::from_iter(0..count).chunks(12).flat_map(|numbers| each(numbers, |number| work(*number))).collect()
}

/// Makes offers at random times until the end of `measured`, and returns how many seconds each of those in it waited.
/// If they are no time apart, it has one on its way at a time.
async fn play(
    map: ClusterMap,
    (writer, space, node, offers): (Writer, SpaceId, usize, Vec<Offer>),
    every: Duration,
    measured: std::ops::Range<Instant>,
) -> Vec<f64> {
    let mut session = Client::new(writer.key.clone(), map.clone()).session(&map.nodes[node]);
    let (mut random, mut offers) = (SmallRng::seed_from_u64(writer.number as u64), offers.into_iter().peekable());
    let mut pause = || every.mul_f64(-(1.0 - random.random::<f64>()).ln());
    let (mut due, mut open, mut waits) = (Instant::now() + pause(), std::collections::VecDeque::new(), Vec::new());
    loop {
        let has_turn = !every.is_zero() || open.is_empty() && Instant::now() < measured.end;
        let has_more = has_turn && due < measured.end && offers.peek().is_some();
        tokio::select! {
            () = tokio::time::sleep_until(due.into()), if has_more => {
                let (records, count) = offers.next().expect("there is one more");
                session.send(&ToNode::Offer { space, standing: None, records });
                open.extend(std::iter::repeat_n(Instant::now(), count));
                due += pause();
            }
            message = session.receive(), if !open.is_empty() => {
                let ToDevice::Verdicts { verdicts, .. } = message.expect("the node answers") else { continue };
                assert_eq!(verdicts.iter().find(|(_, verdict)| *verdict != Verdict::Saved), None);
                let sent = open.drain(..verdicts.len()).filter(|sent| measured.contains(sent));
                waits.extend(sent.map(|sent| sent.elapsed().as_secs_f64()));
            }
            else => return waits,
        }
    }
}

/// How often the nodes' living threads have gone to sleep.
fn sleeps() -> u64 {
    let of_thread = |task: fs::DirEntry| {
        let status = fs::read_to_string(task.path().join("status")).ok().filter(|it| it.contains("\tinstep-"))?;
        status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")?.trim().parse::<u64>().ok())
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(of_thread).sum()
}
