//! Measures how many small changes three nodes save in a second, in one space or many.
//!
//! `cargo run --release -p instep-server --example capacity -- [SPACES] [OBJECTS] [EDITS] [CHANGES_PER_OFFER] [CLUSTER]`
//!
//! The writers make the objects, and then edit them with the skew of `workloads/machines/saves.toml`. Their changes are
//! signed beforehand, so one small machine can fill three nodes. `CLUSTER` is the folder that `instep cluster init` wrote
//! for running nodes. Without it the nodes run in this process, with their data under `TMPDIR`, and their CPU time is shown.

mod writers;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use instep_model::Role;
use instep_net::{Client, ClusterFolder, read_cluster, read_key};
use instep_server::testing::{TestCluster, block_on};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use writers::{Writer, each, summary, thread_times_s};

/// There is a writer for each space, and at least this many.
const FEWEST_WRITERS: usize = 24;
/// How many changes they have on their way, together.
const WINDOW: usize = 32 << 10;
/// The k-th object is edited in proportion to 1 / k to this power.
const SKEW: f64 = 0.6;

/// As in `instep`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |at, usual| std::env::args().nth(at).map_or(usual, |text| text.parse().expect("a number"));
    let (spaces, objects, edits, per_offer): (usize, usize, usize, usize) =
        (argument(1, 100), argument(2, 1_000_000), argument(3, 3_000_000), argument(4, 32));
    let running = std::env::args().nth(5).map(|path| ClusterFolder(path.into()));
    let own = running.is_none().then(start_cluster);
    let folder = running.or(own.as_ref().map(TestCluster::folder)).expect("there is one or the other");
    let map = read_cluster(&folder.cluster_file()).expect("the cluster file is readable");
    let admin = Client::new(read_key(&folder.admin_key()).expect("the admin key is readable"), map.clone());

    let create = |number| block_on(admin.create_space(&format!("measured-{number}"))).expect("the space is created");
    let (spaces, count) = (Vec::from_iter((0..spaces).map(create)), spaces.max(FEWEST_WRITERS));
    let space_of = |writer: usize| spaces[writer % spaces.len()];
    let (objects, edits) = (objects / count, edits / count);
    let mut writers = each(0..count, |number| Writer::new(number, count, space_of(number), objects));
    for Writer { number, key, .. } in &writers {
        block_on(admin.set_role(space_of(*number), &[key.id()], Some(Role::Writer))).expect("the grant is saved");
    }
    let loads = each(&mut writers, |writer| {
        let mut random = SmallRng::seed_from_u64(writer.number as u64);
        let skewed = (0..edits).map(|_| (random.random::<f64>().powf(1.0 / (1.0 - SKEW)) * objects as f64) as usize);
        [writer.sign(0..objects, per_offer), writer.sign(skewed, per_offer)]
    });

    for (phase, name) in ["made", "edited"].into_iter().enumerate() {
        let (before, began, has_ended) = (thread_times_s(), Instant::now(), AtomicBool::new(false));
        let outcomes = each(&writers, |writer| {
            let mut owners = map.owners(&space_of(writer.number));
            owners.sort_unstable();
            let (node, mut changes) = (owners[writer.number % owners.len()].into(), 0);
            // The edits end with the first writer's. The last few writers could not fill the nodes.
            let offers = loads[writer.number][phase].iter().take_while(|_| phase == 0 || !has_ended.load(Relaxed));
            let offers = offers.inspect(|(_, count)| changes += count);
            let waits = block_on(writer.save(&map, node, offers, Duration::ZERO, WINDOW / count));
            has_ended.store(true, Relaxed);
            (changes, waits)
        });
        let (changes, waits): (Vec<usize>, Vec<_>) = outcomes.into_iter().unzip();
        let changes: usize = changes.into_iter().sum();
        let rate = changes as f64 / began.elapsed().as_secs_f64();
        println!("{name} {changes}: {rate:.0}/s; {}", summary(waits.concat()));
        if let Some(cluster) = &own {
            for space in &spaces {
                _ = cluster.agreed_digest(*space);
            }
            let spent = |(name, after): (String, f64)| {
                format!("{name} {:.2}", 1e6 * (after - before.get(&name).unwrap_or(&0.0)) / 3.0 / changes as f64)
            };
            println!(
                "  µs of each node for a change: {}",
                Vec::from_iter(thread_times_s().into_iter().map(spent)).join(", ")
            );
        }
    }
}

fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    for node in 0..3 {
        cluster.restart_with(node, |options| options.threads = 8.try_into().expect("not zero"));
    }
    cluster.wait_ready();
    cluster
}
