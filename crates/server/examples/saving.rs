//! Measures three nodes on real sockets and disks: saves per second, the cost of a steady load, a restart under that
//! load, and the refill of an empty node, without that load and with it.
//!
//! `cargo run --release -p instep-server --example saving -- [CHANGES] [CHANGES_PER_OFFER] [STEADY_SECONDS] [NODES]`
//!
//! Changes have 100 bytes of payload and are signed beforehand. A third of them start an object, and the rest edit one.
//! The steady load is 5,000 edits a second, five to an offer. The data goes under `TMPDIR`, so point that at the disk
//! to be measured. With more than three nodes, the others only stand by.

mod writers;

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use instep_model::{Role, SpaceId};
use instep_server::testing::{TestCluster, block_on, wait_for};
use writers::{Writer, each, summary, thread_times_s};

const WRITERS: usize = 12;
/// How many changes each writer has on their way.
const WINDOW: usize = 1024;
const CHANGES_PER_OBJECT: usize = 3;
const STEADY_CHANGES_PER_S: usize = 5000;
const STEADY_PER_OFFER: usize = 5;
/// How long the steady load goes on around the restart.
const RESTART_LOAD_S: usize = 6;
/// The longest that it goes on around a refill.
const REFILL_LOAD_S: usize = 120;

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |at, usual| std::env::args().nth(at).map_or(usual, |text| text.parse().expect("a number"));
    let (changes, per_offer, steady_s, nodes): (usize, usize, usize, usize) =
        (argument(1, 3_000_000), argument(2, 128), argument(3, 10), argument(4, 3));
    let objects_each = changes / WRITERS / CHANGES_PER_OBJECT;

    let mut cluster = TestCluster::start(nodes);
    for node in 0..nodes {
        start(&mut cluster, node);
    }
    cluster.wait_ready();
    let (map, space) = (cluster.map().clone(), cluster.create_space("measured"));
    let owners @ [first, restarted, wiped] = map.owners(&space).map(usize::from);
    let mut writers: Vec<_> = (0..WRITERS).map(|number| Writer::new(number, WRITERS, space, objects_each)).collect();
    cluster.grant(space, &writers.iter().map(|writer| writer.key.id()).collect::<Vec<_>>(), Role::Writer);

    let loads = each(&mut writers, |writer| {
        // It goes round its objects, so all are made before any is edited, and edits find them cold.
        let mut objects = (0..objects_each).cycle();
        let mut sign = |changes, per_offer| writer.sign(objects.by_ref().take(changes), per_offer);
        [
            sign(objects_each * CHANGES_PER_OBJECT, per_offer),
            sign(steady_s * STEADY_CHANGES_PER_S / WRITERS, STEADY_PER_OFFER),
            sign(RESTART_LOAD_S * STEADY_CHANGES_PER_S / WRITERS, STEADY_PER_OFFER),
            sign(REFILL_LOAD_S * STEADY_CHANGES_PER_S / WRITERS, STEADY_PER_OFFER),
        ]
    });
    let steady = Duration::from_secs(1) * (WRITERS * STEADY_PER_OFFER) as u32 / STEADY_CHANGES_PER_S as u32;
    let ended = AtomicBool::new(false);
    let play = |phase: usize, nodes: &[usize], every: Duration| {
        let waits = each(&writers, |writer| {
            let node = nodes[writer.number % nodes.len()];
            let offers = loads[writer.number][phase].iter().take_while(|_| !ended.load(Ordering::Relaxed));
            block_on(writer.save(&map, node, offers, every, WINDOW))
        });
        waits.concat()
    };

    measure("at full speed", &cluster, space, || play(0, &owners, Duration::ZERO));
    assert_eq!(cluster.space(first, space).map(|it| it.objects), Some((objects_each * WRITERS) as u64));
    measure("steadily", &cluster, space, || play(1, &owners, steady));

    thread::scope(|scope| {
        scope.spawn(|| play(2, &[first, wiped], steady));
        thread::sleep(Duration::from_secs(1));
        cluster.stop(restarted);
        let began = Instant::now();
        start(&mut cluster, restarted);
        wait_for("the restarted node", || cluster.status(restarted).ready.then_some(()));
        println!("restart under load until ready: {:.2} s", began.elapsed().as_secs_f64());
    });

    let digest = cluster.agreed_digest(space);
    cluster.wipe(wiped);
    let (began, before) = (Instant::now(), saving_time_s());
    start(&mut cluster, wiped);
    while !cluster.status(wiped).ready || cluster.space(wiped, space).is_none_or(|it| it.digest != digest) {
        thread::sleep(Duration::from_millis(10));
    }
    let took = began.elapsed().as_secs_f64();
    println!("refill of an empty node: {took:.1} s; {:.2} s of the saving threads", saving_time_s() - before);

    thread::scope(|scope| {
        let load = scope.spawn(|| play(3, &[first, restarted], steady));
        cluster.wipe(wiped);
        let began = Instant::now();
        start(&mut cluster, wiped);
        while !cluster.status(wiped).ready {
            thread::sleep(Duration::from_millis(10));
        }
        ended.store(true, Ordering::Relaxed);
        cluster.agreed_digest(space);
        let took = began.elapsed().as_secs_f64();
        let waits = summary(load.join().expect("the load has failed"));
        println!("refill under load: {took:.1} s; saves {waits}");
    });
}

fn start(cluster: &mut TestCluster, node: usize) {
    cluster.restart_with(node, |options| options.threads = 4.try_into().expect("not zero"));
}

/// Plays a load, which returns its offers' waits, and prints what it took.
fn measure(name: &str, cluster: &TestCluster, space: SpaceId, play: impl FnOnce() -> Vec<f64>) {
    let totals = || {
        let of_node = |node| {
            let counters = cluster.status(node).counters;
            [counters.saved, counters.shipped_bytes, counters.log_syncs]
        };
        let nodes = cluster.map().owners(&space).map(usize::from).map(of_node);
        let [saved, shipped, syncs] = [0, 1, 2].map(|figure| nodes.iter().map(|node| node[figure] as f64).sum());
        [saved, shipped, syncs, saving_time_s()]
    };
    let (before, began) = (totals(), Instant::now());
    let waits = play();
    let took = began.elapsed().as_secs_f64();
    cluster.agreed_digest(space);
    let after = totals();
    let [saved, shipped, syncs, core_s] = [0, 1, 2, 3].map(|figure| after[figure] - before[figure]);
    println!("saved {saved} changes {name}: {:.0}/s; {}", saved / took, summary(waits));
    println!(
        "  each change: {:.0} bytes shipped, {:.1} µs of each saving thread; each node: {:.0} fsyncs/s",
        shipped / saved,
        1e6 * core_s / 3.0 / saved,
        syncs / 3.0 / took
    );
}

/// How long the running nodes' saving threads have run, together.
fn saving_time_s() -> f64 {
    thread_times_s().remove("saving").unwrap_or(f64::NAN)
}
