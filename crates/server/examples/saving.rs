//! Measures three nodes on real sockets and disks: saves per second, the cost of a steady load, a restart under that
//! load, and the refill of an empty node, without that load and with it.
//!
//! `cargo run --release -p instep-server --example saving -- [CHANGES] [CHANGES_PER_OFFER] [STEADY_SECONDS] [NODES]`
//!
//! Changes have 100 bytes of payload and are signed beforehand. A third of them start an object, and the rest edit one.
//! The steady load is 5,000 edits a second, five to an offer. The data goes under `TMPDIR`, so point that at the disk
//! to be measured. With more than three nodes, the others only stand by.

use std::{
    collections::VecDeque,
    fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use instep_model::{
    Change, ChangeId, ClusterMap, Heads, Kind, Nonce, Payload, Role, Root, SecretKey, SpaceId, TreeId, TypeName,
};
use instep_net::Client;
use instep_server::testing::{TestCluster, block_on, wait_for};
use instep_wire::{Record, ToDevice, ToNode, Verdict};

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
    (0..nodes).for_each(|node| start(&mut cluster, node));
    cluster.wait_ready();
    let (map, space) = (cluster.map().clone(), cluster.create_space("measured"));
    let owners @ [first, restarted, wiped] = map.owners(&space).map(usize::from);
    let mut writers: Vec<_> = (0..WRITERS).map(|number| Writer::new(number, space, objects_each)).collect();
    cluster.grant(space, &writers.iter().map(|writer| writer.key.id()).collect::<Vec<_>>(), Role::Writer);

    let loads = each(&mut writers, |writer| {
        let mut sign = |changes, per_offer| writer.sign(changes, per_offer);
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
            block_on(writer.save(&map, node, offers, every))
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
    let peers_time_s = |cluster: &TestCluster| core_time_s(cluster, first) + core_time_s(cluster, restarted);
    let (began, peers_before) = (Instant::now(), peers_time_s(&cluster));
    start(&mut cluster, wiped);
    while !cluster.status(wiped).ready || cluster.space(wiped, space).is_none_or(|it| it.digest != digest) {
        thread::sleep(Duration::from_millis(10));
    }
    let took = began.elapsed().as_secs_f64();
    let (own, peers) = (core_time_s(&cluster, wiped), peers_time_s(&cluster) - peers_before);
    println!("refill of an empty node: {took:.1} s; {own:.2} s of its core thread, {peers:.2} s of its peers'");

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
            let counts = [counters.saved, counters.shipped_bytes, counters.log_syncs];
            [counts[0] as f64, counts[1] as f64, counts[2] as f64, core_time_s(cluster, node)]
        };
        let nodes = cluster.map().owners(&space).map(usize::from).map(of_node);
        [0, 1, 2, 3].map(|figure| nodes.iter().map(|node| node[figure]).sum::<f64>())
    };
    let (before, began) = (totals(), Instant::now());
    let waits = play();
    let took = began.elapsed().as_secs_f64();
    cluster.agreed_digest(space);
    let after = totals();
    let [saved, shipped, syncs, core_s] = [0, 1, 2, 3].map(|figure| after[figure] - before[figure]);
    println!("saved {saved} changes {name}: {:.0}/s; {}", saved / took, summary(waits));
    println!(
        "  each change: {:.0} bytes shipped, {:.1} µs of each core thread; each node: {:.0} fsyncs/s",
        shipped / saved,
        1e6 * core_s / 3.0 / saved,
        syncs / 3.0 / took
    );
}

fn summary(mut waits: Vec<f64>) -> String {
    waits.sort_by(f64::total_cmp);
    let at = |percent: usize| 1000.0 * waits.get(waits.len().saturating_sub(1) * percent / 100).unwrap_or(&f64::NAN);
    let [median, p99, worst] = [50, 99, 100].map(at);
    format!("wait {median:.1} ms, p99 {p99:.1}, worst {worst:.1}")
}

/// How long a node's core thread has run, where the system tells.
fn core_time_s(cluster: &TestCluster, node: usize) -> f64 {
    let stats = cluster.server(node).inspect(|_| fs::read_to_string("/proc/thread-self/schedstat").ok()).flatten();
    stats.and_then(|stats| stats.split(' ').next()?.parse().ok()).unwrap_or(f64::NAN) / 1e9
}

/// Works on all items at once.
fn each<I: Send, T: Send>(items: impl IntoIterator<Item = I>, work: impl Fn(I) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(move || work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer has failed")).collect()
    })
}

/// An encoded offer, and its number of changes.
type Offer = (Bytes, usize);

struct Writer {
    number: usize,
    key: SecretKey,
    space: SpaceId,
    ty: TypeName,
    /// Its objects, in the order in which they are next changed: each with its head and, until it is made, its nonce.
    trees: VecDeque<(TreeId, ChangeId, Option<Nonce>)>,
}

impl Writer {
    fn new(number: usize, space: SpaceId, objects: usize) -> Self {
        let (key, ty) = (SecretKey::from_seed([number as u8; 32]), "reading".parse::<TypeName>().expect("a type name"));
        let roots =
            (0..objects as u128).map(|at| Root { space, ty: ty.clone(), author: key.id(), nonce: at.to_le_bytes() });
        let trees = roots.map(|root| (root.id(), root.id().as_change(), Some(root.nonce))).collect();
        Self { number, key, space, ty, trees }
    }

    /// Its next changes. It goes round its objects, so all are made before any is edited, and edits find them cold.
    fn sign(&mut self, changes: usize, per_offer: usize) -> Vec<Offer> {
        let sizes = (0..changes).step_by(per_offer).map(|done| per_offer.min(changes - done));
        let offer = |size| {
            let mut records = Vec::new();
            for _ in 0..size {
                let (tree, head, nonce) = self.trees.pop_front().expect("it has objects");
                let payload = Payload::Inline(head.0.into_iter().cycle().take(100).collect());
                let change =
                    Change::sign(&self.key, tree, Heads::one(head), 0, Kind::Opaque, payload).expect("well formed");
                self.trees.push_back((tree, change.id(), None));
                Record { ty: self.ty.clone(), nonce, change }.encode(&mut records);
            }
            (records.into(), size)
        };
        sizes.map(offer).collect()
    }

    /// Makes one offer to `node` in `every` period, and returns how many seconds each waited.
    async fn save(
        &self,
        map: &ClusterMap,
        node: usize,
        offers: impl Iterator<Item = &Offer>,
        every: Duration,
    ) -> Vec<f64> {
        let mut session = Client::new(self.key.clone(), map.clone()).session(&map.nodes[node]);
        let (mut offers, mut due) = (offers.peekable(), Instant::now() + every * self.number as u32 / WRITERS as u32);
        let (mut sent, mut saved, mut open, mut waits) = (0, 0, VecDeque::new(), Vec::new());
        while saved < sent || offers.peek().is_some() {
            while sent - saved < WINDOW
                && due <= Instant::now()
                && let Some((records, count)) = offers.next()
            {
                session.send(&ToNode::Offer { space: self.space, records: records.clone() });
                (sent, due) = (sent + count, due + every);
                open.push_back((sent, Instant::now()));
            }
            let message = tokio::select! {
                message = session.receive() => message.expect("the node answers"),
                () = tokio::time::sleep_until(due.into()), if sent - saved < WINDOW && offers.peek().is_some() => continue,
            };
            if let ToDevice::Verdicts { verdicts, .. } = message {
                assert_eq!(verdicts.iter().find(|(_, verdict)| *verdict != Verdict::Saved), None);
                saved += verdicts.len();
            }
            while let Some((_, since)) = open.pop_front_if(|(end, _)| *end <= saved) {
                waits.push(since.elapsed().as_secs_f64());
            }
        }
        waits
    }
}
