//! What a light, steady load costs in messages and fsyncs, and whom its long ticks may hold up.

use std::time::Duration;

use instep_model::SpaceId;
use instep_wire::{ConnId, Now, Record, Verdict};
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng};

use crate::{
    client::writer,
    network::{Cluster, STEP, seconds},
};

/// Larkspur's small spaces bring each node this many changes a second, from so many writers.
const CHANGES_PER_S: u32 = 290;
const WRITERS: usize = 130;
const SPACES: usize = 20;

/// Writers at their spaces' homes, who write at random times and wait for nothing.
struct Depots {
    cluster: Cluster,
    random: StdRng,
    writers: Vec<(ConnId, SpaceId)>,
    open: Vec<(ConnId, Record, Now)>,
    waits: Vec<Duration>,
}

impl Depots {
    fn new(nodes: usize) -> Self {
        let mut cluster = Cluster::in_groups(nodes, 0);
        let mut random = StdRng::seed_from_u64(nodes as u64);
        let spaces = Vec::from_iter((0..nodes * SPACES).map(|number| cluster.create_space(&format!("depot {number}"))));
        let sizes = WeightedIndex::new((1..=spaces.len()).map(|rank| (rank as f64).sqrt().recip())).unwrap();
        let mut writers = Vec::new();
        for _ in 0..nodes * WRITERS {
            let space = spaces[random.sample(&sizes)];
            let record = cluster.client.create(&writer(), space, 100);
            writers.push((cluster.offer(cluster.owners(space)[0], space, &[record]), space));
        }
        cluster.run(seconds(1));
        let mut depots = Self { cluster, random, writers, open: Vec::new(), waits: Vec::new() };
        depots.run(seconds(2));
        depots.waits.clear();
        depots
    }

    fn write(&mut self, conn: ConnId, space: SpaceId) {
        let record = self.cluster.client.create(&writer(), space, 100);
        self.cluster.offer_on(conn, space, std::slice::from_ref(&record));
        self.open.push((conn, record, self.cluster.now));
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            for _ in 0..self.cluster.machines.len() {
                if self.random.random_ratio(CHANGES_PER_S, 1000) {
                    let (conn, space) = self.writers[self.random.random_range(0..self.writers.len())];
                    self.write(conn, space);
                }
            }
            self.cluster.step();
            let Self { cluster, open, waits, .. } = self;
            for (conn, record, since) in open.extract_if(.., |(conn, it, _)| cluster.verdict(*conn, it).is_some()) {
                assert_eq!(cluster.verdict(conn, &record), Some(Verdict::Saved));
                waits.push(cluster.now - since);
            }
        }
    }

    /// The wait for a save that so many in a hundred stay below. Those that are still open count too.
    fn wait_at(&self, percent: usize) -> Duration {
        let mut waits = self.waits.clone();
        waits.extend(self.open.iter().map(|(.., since)| self.cluster.now - *since));
        waits.sort();
        waits[(waits.len() - 1) * percent / 100]
    }

    fn fsyncs(&self) -> u64 {
        self.cluster.live().into_iter().map(|node| self.cluster.status(node).counters.log_syncs).sum()
    }
}

#[test]
fn a_change_in_a_small_space_takes_few_messages_and_fsyncs_on_any_number_of_nodes() {
    for nodes in [3, 9, 30] {
        let mut depots = Depots::new(nodes);
        let fsyncs = depots.fsyncs();
        depots.cluster.node_messages.clear();
        depots.run(seconds(5));
        let each = |total: u64| total as f64 / depots.waits.len() as f64;
        let (messages, fsyncs) = (each(depots.cluster.node_messages.values().sum()), each(depots.fsyncs() - fsyncs));
        let (median, longest) = (depots.wait_at(50), depots.wait_at(100));
        println!("{nodes} nodes: {messages:.2} messages, {fsyncs:.2} fsyncs, {median:?}, at most {longest:?}");
        println!("by kind: {:?}", depots.cluster.node_messages);
        assert!(messages <= 1.3 && fsyncs <= 0.35);
        assert!(median <= 25 * STEP && longest <= 45 * STEP);
    }
}

#[test]
fn a_busy_space_waits_for_no_long_tick() {
    let mut depots = Depots::new(3);
    let space = depots.writers[0].1;
    let home = depots.cluster.owners(space)[0];
    // Each writes too seldom to seem to wait for its saves.
    let crew = Vec::from_iter((0..1000).map(|_| depots.cluster.connect(home, writer().id())));
    depots.writers.retain(|(_, other)| depots.cluster.owners(*other)[0] == home);
    for _ in 0..2 {
        depots.waits.clear();
        for conns in crew.chunks(2) {
            for conn in conns {
                depots.write(*conn, space);
            }
            depots.run(STEP);
        }
    }
    assert!(depots.wait_at(100) <= 16 * STEP, "{:?}", depots.wait_at(100));
    let objects = |node| depots.cluster.node(node).space(space).unwrap().objects;
    let behind = (0..3).map(|node| objects(home).saturating_sub(objects(node))).max().unwrap();
    assert!(behind <= 2 * 40, "an owner shows {behind} objects fewer");
}

#[test]
fn a_co_owner_that_falls_silent_holds_up_no_save_for_a_further_tick() {
    let mut depots = Depots::new(3);
    depots.writers.retain(|(_, space)| depots.cluster.owners(*space)[0] != 2);
    depots.run(100 * STEP);
    depots.cluster.isolate(2);
    depots.run(seconds(4));
    assert!(depots.wait_at(100) <= 60 * STEP, "{:?}", depots.wait_at(100));
}

#[test]
fn a_large_cluster_rests_quietly_and_co_owners_notice_a_silent_node_as_soon_as_in_a_small_one() {
    let count = 48;
    let mut cluster = Cluster::in_groups(count, 0);
    cluster.run(seconds(2));
    cluster.node_messages.clear();
    cluster.run(seconds(10));
    let each_second = cluster.node_messages.values().sum::<u64>() / 10 / count as u64;
    assert!((40..=60).contains(&each_second), "{each_second} messages a second for each node");

    let co_owners = Vec::from_iter((1..count).filter(|node| cluster.map.may_share_a_space(0, *node as u16)));
    let misses_first = |it: &Cluster, node| it.status(node).peers.iter().any(|peer| peer.index == 0 && !peer.connected);
    assert!(co_owners.len() >= 2 && !co_owners.iter().any(|node| misses_first(&cluster, *node)));
    cluster.isolate(0);
    cluster.run(3300 * STEP);
    assert!(co_owners.iter().all(|node| misses_first(&cluster, *node)));
}
