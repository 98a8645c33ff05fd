//! What readers do to a three-node cluster, and to one writer's saves meanwhile.
//!
//! `cargo run --release -p instep-server --example serving -- [READERS] [STORM]` measures three phases: an idle
//! cluster, READERS connections (1,000) fetching pages as fast as they can, and STORM connections (9,000) all arriving
//! at once. Nodes and clients share the process, and talk TLS over loopback.

#[path = "../tests/changes/mod.rs"]
mod changes;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use instep_model::{NodeInfo, Prefix, Selection, SpaceId};
use instep_net::{Client, Session};
use instep_server::testing::{TestCluster, block_on};
use instep_wire::{Fetch, ToDevice, ToNode, Verdict};
use tokio::task::JoinSet;

const TREES: u64 = 200_000;
const PHASE: Duration = Duration::from_secs(8);

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let (readers, storm): (usize, usize) = (argument(1, 1000), argument(2, 9000));
    rlimit::increase_nofile_limit(u64::MAX).expect("the limit on open files can be raised");
    let mut cluster = TestCluster::start(3);
    for node in 0..3 {
        cluster.restart_with(node, |options| options.threads = 4.try_into().expect("not zero"));
    }
    let (read, written) = (cluster.create_space("read"), cluster.create_space("written"));
    let records: Vec<_> = (0..TREES).flat_map(|_| changes::chain(cluster.admin(), read, 1)).collect();
    block_on(cluster.client().offer(read, &records)).expect("the objects are saved");
    cluster.agreed_digest(read);
    let nodes = || cluster.map().nodes.iter().cloned().cycle();
    let clients =
        tokio::runtime::Builder::new_multi_thread().worker_threads(12).enable_all().build().expect("a runtime");
    let _in_runtime = clients.enter();

    println!("idle: {}", time_saves(&cluster, written, |elapsed| elapsed < PHASE));

    let bytes = Arc::new(AtomicU64::new(0));
    let reading: JoinSet<_> =
        nodes().take(readers).map(|node| read_pages(cluster.client(), node, read, bytes.clone())).collect();
    std::thread::sleep(Duration::from_secs(2));
    let (began, before) = (Instant::now(), bytes.load(Relaxed));
    let saves = time_saves(&cluster, written, |elapsed| elapsed < PHASE);
    let rate = (bytes.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64();
    println!("{readers} readers: {:.2} GB/s of pages; {saves}", rate / 1e9);
    drop(reading);

    let (began, started) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let _arriving: JoinSet<_> =
        nodes().take(storm).map(|node| arrive(cluster.client(), node, read, started.clone())).collect();
    let saves = time_saves(&cluster, written, |_| started.load(Relaxed) < storm as u64);
    println!("storm of {storm}: all served after {:.2} s; {saves}", began.elapsed().as_secs_f64());
}

/// Saves one change after another, 5 ms apart, on one connection and a thread of its own.
fn time_saves(cluster: &TestCluster, space: SpaceId, go_on: impl Fn(Duration) -> bool + Sync) -> String {
    let mut times = block_on(async {
        let mut session = cluster.client().session(&cluster.map().nodes[0]);
        let (began, mut times) = (Instant::now(), Vec::new());
        while times.is_empty() || go_on(began.elapsed()) {
            let mut records = Vec::new();
            changes::chain(cluster.admin(), space, 1)[0].encode(&mut records);
            let offered = Instant::now();
            session.send(&ToNode::Offer { space, standing: None, records: records.into() });
            let answer = session.receive().await.expect("the writer's link holds");
            assert!(
                matches!(&answer, ToDevice::Verdicts { verdicts, .. } if verdicts[0].1 == Verdict::Saved),
                "{answer:?}"
            );
            times.push(offered.elapsed());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        times
    });
    // The first save includes the writer's own handshake.
    let first = times.remove(0);
    times.sort();
    let at = |share: usize| times.get(times.len().saturating_sub(1) * share / 100).copied().unwrap_or_default();
    format!(
        "{} saves: p50 {:.1?}, p99 {:.1?}, max {:.1?}; connecting and saving {first:.1?}",
        times.len(),
        at(50),
        at(99),
        at(100)
    )
}

async fn subscribe(client: &Client, node: &NodeInfo, space: SpaceId) -> Session {
    loop {
        let mut session = client.session(node);
        let selection = Selection::Only([].into());
        session.send(&ToNode::Subscribe {
            channel: 1,
            space,
            selection,
            beat_ms: 1000,
            cursors: Vec::new(),
            opening: Default::default(),
        });
        if let Ok(ToDevice::Started { .. }) = session.receive().await {
            return session;
        }
    }
}

async fn arrive(client: Client, node: NodeInfo, space: SpaceId, started: Arc<AtomicU64>) {
    let mut session = subscribe(&client, &node, space).await;
    started.fetch_add(1, Relaxed);
    while session.receive().await.is_ok() {}
    eprintln!("a device lost its link");
}

/// Keeps two page requests open, and counts the bytes of the answers.
async fn read_pages(client: Client, node: NodeInfo, space: SpaceId, bytes: Arc<AtomicU64>) {
    let mut session = subscribe(&client, &node, space).await;
    for request in 0.. {
        let (first, last) = Fetch::page(Prefix(rand::random()), TREES);
        let ty = "note".parse().expect("a type name");
        session.send(&ToNode::Fetch { channel: 1, request, ty, what: Fetch::Page { first, last } });
        if request == 0 {
            continue;
        }
        loop {
            match session.receive().await.expect("a reader's link holds") {
                ToDevice::Page { batch, .. } => {
                    bytes.fetch_add(batch.len() as u64, Relaxed);
                    break;
                }
                ToDevice::Later { after_ms, .. } => {
                    break tokio::time::sleep(Duration::from_millis(after_ms.into())).await;
                }
                _ => {}
            }
        }
    }
}
