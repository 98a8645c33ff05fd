//! Measures three nodes on real sockets and disks: saves per second, a restart, and the refill of an empty node.
//!
//! `cargo run --release -p instep-server --example saving -- [CHANGES] [CHANGES_PER_OFFER]`
//!
//! Changes have 100 bytes of payload and are signed beforehand. A third of them start an object, and the rest edit one.
//! The data goes under `TMPDIR`, so point that at the disk to be measured.

use std::{collections::VecDeque, thread, time::Instant};

use bytes::Bytes;
use instep_model::{Change, Heads, Kind, NodeInfo, Payload, Role, Root, SecretKey, SpaceId};
use instep_net::Client;
use instep_server::testing::{TestCluster, block_on};
use instep_wire::{Record, ToDevice, ToNode, Verdict};

const WRITERS: usize = 12;
/// How many changes each writer has on their way.
const WINDOW: usize = 1024;
const CHANGES_PER_OBJECT: usize = 3;

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |at, usual| std::env::args().nth(at).map_or(usual, |text| text.parse().expect("a number"));
    let (changes, per_offer): (usize, usize) = (argument(1, 3_000_000), argument(2, 128));
    let objects_each = changes / WRITERS / CHANGES_PER_OBJECT;
    let changes = (objects_each * WRITERS * CHANGES_PER_OBJECT) as f64;

    let mut cluster = TestCluster::start(3);
    (0..3).for_each(|node| start(&mut cluster, node));
    cluster.wait_ready();
    let space = cluster.create_space("measured");
    let keys: Vec<_> = (0..WRITERS).map(|number| SecretKey::from_seed([number as u8; 32])).collect();
    cluster.grant(space, &keys.iter().map(SecretKey::id).collect::<Vec<_>>(), Role::Writer);
    let offers = each_writer(|writer| sign(&keys[writer], space, objects_each, per_offer));

    let (map, began) = (cluster.map().clone(), Instant::now());
    let waits = each_writer(|writer| {
        block_on(save(Client::new(keys[writer].clone(), map.clone()), &map.nodes[writer % 3], space, &offers[writer]))
    });
    let (took, mut waits) = (began.elapsed().as_secs_f64(), waits.concat());
    waits.sort_by(f64::total_cmp);
    let [median, p99, worst] = [50, 99, 100].map(|percent| 1000.0 * waits[(waits.len() - 1) * percent / 100]);
    println!("saved {changes} changes: {:.0}/s; wait {median:.0} ms, p99 {p99:.0}, worst {worst:.0}", changes / took);
    let digest = cluster.agreed_digest(space);
    assert_eq!(cluster.space(0, space).map(|it| it.objects), Some((objects_each * WRITERS) as u64));
    let shipped: u64 = (0..3).map(|node| cluster.status(node).counters.shipped_bytes).sum();
    println!("shipped {:.0} bytes for each change", shipped as f64 / changes);

    cluster.stop(1);
    println!("restart until ready: {:.2} s", time_start(&mut cluster, 1, space, digest));
    cluster.wipe(2);
    let took = time_start(&mut cluster, 2, space, digest);
    println!("refill of an empty node: {took:.1} s, {:.0} changes/s", changes / took);
}

fn start(cluster: &mut TestCluster, node: usize) {
    cluster.restart_with(node, |options| options.threads = 4.try_into().expect("not zero"));
}

/// The seconds from starting a node until it is ready and shows `digest`.
fn time_start(cluster: &mut TestCluster, node: usize, space: SpaceId, digest: instep_model::Digest) -> f64 {
    let began = Instant::now();
    start(cluster, node);
    while !cluster.status(node).ready || cluster.space(node, space).is_none_or(|it| it.digest != digest) {
        thread::sleep(std::time::Duration::from_millis(10));
    }
    began.elapsed().as_secs_f64()
}

fn each_writer<T: Send>(work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..WRITERS).map(|writer| scope.spawn(move || work(writer))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a writer has failed")).collect()
    })
}

/// Encoded offers, each with its number of changes. All objects are made before any is edited, so edits find them cold.
fn sign(key: &SecretKey, space: SpaceId, objects: usize, per_offer: usize) -> Vec<(Bytes, usize)> {
    let ty: instep_model::TypeName = "reading".parse().expect("a type name");
    let roots =
        (0..objects as u128).map(|at| Root { space, ty: ty.clone(), author: key.id(), nonce: at.to_le_bytes() });
    let mut trees: Vec<_> = roots.map(|root| (root.id(), root.id().as_change(), Some(root.nonce))).collect();
    let mut offers = Vec::new();
    for _ in 0..CHANGES_PER_OBJECT {
        for some in trees.chunks_mut(per_offer) {
            let mut records = Vec::new();
            for (tree, head, nonce) in some.iter_mut() {
                let payload = Payload::Inline(head.0.into_iter().cycle().take(100).collect());
                let change =
                    Change::sign(key, *tree, Heads::one(*head), 0, Kind::Opaque, payload).expect("well formed");
                *head = change.id();
                Record { ty: ty.clone(), nonce: nonce.take(), change }.encode(&mut records);
            }
            offers.push((records.into(), some.len()));
        }
    }
    offers
}

/// Offers everything to one node, and returns how many seconds each offer waited.
async fn save(client: Client, node: &NodeInfo, space: SpaceId, offers: &[(Bytes, usize)]) -> Vec<f64> {
    let (mut session, mut offers) = (client.session(node), offers.iter());
    let (mut sent, mut saved, mut open, mut waits) = (0, 0, VecDeque::new(), Vec::new());
    loop {
        while sent - saved < WINDOW
            && let Some((records, count)) = offers.next()
        {
            session.send(&ToNode::Offer { space, records: records.clone() });
            sent += count;
            open.push_back((sent, Instant::now()));
        }
        if saved == sent {
            return waits;
        }
        if let ToDevice::Verdicts { verdicts, .. } = session.receive().await.expect("the node answers") {
            assert_eq!(verdicts.iter().find(|(_, verdict)| *verdict != Verdict::Saved), None);
            saved += verdicts.len();
        }
        while let Some((_, since)) = open.pop_front_if(|(end, _)| *end <= saved) {
            waits.push(since.elapsed().as_secs_f64());
        }
    }
}
