//! Random faults and changes of map under writes. `NODE_SEEDS=FIRST..END` picks other seeds.

use std::{collections::BTreeMap, time::Duration};

use instep_disk::SimDisk;
use instep_model::SpaceId;
use instep_wire::{ConnId, Record, Verdict};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    client::writer,
    network::{Cluster, seconds},
};

struct Run {
    cluster: Cluster,
    random: StdRng,
    saved: BTreeMap<SpaceId, Vec<Record>>,
    offers: Vec<(ConnId, SpaceId, Record)>,
    /// Subscriptions, each with the number of objects that were saved before it was sent.
    reads: Vec<(ConnId, u64)>,
    backups: BTreeMap<usize, SimDisk>,
}

#[test]
fn nothing_saved_is_lost_or_hidden() {
    let seeds = std::env::var("NODE_SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").expect("NODE_SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let passed = std::panic::catch_unwind(|| play(seed)).is_ok();
        assert!(passed, "repeat with NODE_SEEDS={seed}..{} cargo test -p instep-node shuffled", seed + 1);
    }
}

fn play(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let count = random.random_range(3..6);
    let mut cluster = Cluster::cold(count, seed);
    for machine in &mut cluster.machines {
        machine.config.pledge_after = seconds([0, 1, 60][seed as usize % 3]);
    }
    for node in 0..count {
        cluster.start(node);
    }
    cluster.until_ready();
    let saved = (0..4).map(|number| (cluster.create_space(&format!("s{number}")), Vec::new())).collect();
    let mut run = Run { cluster, random, saved, offers: Vec::new(), reads: Vec::new(), backups: BTreeMap::new() };
    for _ in 0..40 {
        run.disturb();
        let pause = *[1, 3, 10, 50, 300, 1000].choose(&mut run.random).unwrap();
        for _ in 0..5 {
            run.use_it();
            run.cluster.run(Duration::from_millis(run.random.random_range(1..=pause)));
            run.check_answers();
        }
    }
    run.settle();
}

impl Run {
    fn use_it(&mut self) {
        let spaces: Vec<_> = self.saved.keys().copied().collect();
        for space in spaces {
            let node = self.random.random_range(0..self.cluster.machines.len());
            let len = *[10, 100, 1000, 1000, 200_000].choose(&mut self.random).unwrap();
            let record = match self.saved[&space].choose(&mut self.random).filter(|_| self.random.random()) {
                Some(parent) => self.cluster.client.edit(parent, len),
                None => self.cluster.client.create(&writer(), space, len),
            };
            self.offers.push((self.cluster.offer(node, space, std::slice::from_ref(&record)), space, record));
            let node = self.random.random_range(0..self.cluster.machines.len());
            let objects = self.saved[&space].iter().filter(|record| record.nonce.is_some()).count();
            self.reads.push((self.cluster.subscribe(node, space), objects as u64));
        }
    }

    fn check_answers(&mut self) {
        for (conn, space, record) in std::mem::take(&mut self.offers) {
            match self.cluster.verdict(conn, &record) {
                None => {
                    self.offers.push((conn, space, record));
                    continue;
                }
                Some(Verdict::Saved) => self.saved.get_mut(&space).unwrap().push(record),
                Some(verdict) => assert_eq!(verdict, Verdict::Unavailable, "its parent was saved before it was sent"),
            }
            self.cluster.close(conn);
        }
        for (conn, least) in std::mem::take(&mut self.reads) {
            match self.cluster.client.streams.get(&conn) {
                None => self.reads.push((conn, least)),
                Some(outcome) => {
                    assert_ne!(*outcome, Err(instep_wire::End::NotAMember));
                    assert!(!outcome.as_ref().is_ok_and(|objects| *objects < least), "{outcome:?} of {least}");
                    self.cluster.close(conn);
                }
            }
        }
    }

    /// Whether every node is up and has all that it should, so that one more disk may be lost.
    fn is_whole(&self) -> bool {
        let is_whole = |status: instep_node::Status| !status.recovering && status.missing_payloads == 0 && status.ready;
        let nodes = self.cluster.map.nodes.iter().map(|node| &self.cluster.machines[usize::from(node.index)]);
        let all_up = self.cluster.machines.iter().all(|machine| machine.node.is_some());
        all_up && nodes.filter_map(|machine| machine.node.as_ref()).all(|node| is_whole(node.status()))
    }

    fn disturb(&mut self) {
        let (whole, cluster) = (self.is_whole(), &mut self.cluster);
        let [node, other] = [0; 2].map(|_| self.random.random_range(0..cluster.machines.len()));
        let up = cluster.machines[node].node.is_some();
        match self.random.random_range(0..16) {
            0 => cluster.stop(node),
            1 => cluster.isolate(node),
            2 => _ = cluster.blocked.insert((node, other)),
            3 => cluster.machines[node].disk_hangs = up,
            4 => _ = self.backups.insert(node, cluster.machines[node].disk.snapshot()),
            5 if whole => cluster.wipe(node),
            6 if whole && self.backups.contains_key(&node) => {
                cluster.rewind(node, &self.backups[&node]);
                cluster.machines[node].config.recover = self.random.random_ratio(1, 4);
            }
            7..10 if whole && cluster.has_changed_map() => {
                let mut nodes = cluster.live();
                let at = *nodes.choose(&mut self.random).unwrap();
                nodes.retain(|kept| *kept != node);
                let new = cluster.machines.len();
                nodes.extend((nodes.len() < 3 || self.random.random()).then_some(new));
                cluster.propose(at, &nodes);
                if nodes.contains(&new) {
                    cluster.start(new);
                }
            }
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        self.cluster.blocked.clear();
        for node in 0..self.cluster.machines.len() {
            self.cluster.machines[node].disk_hangs = false;
            if self.cluster.machines[node].node.is_none() {
                self.cluster.start(node);
            }
        }
    }

    fn settle(&mut self) {
        self.heal();
        self.cluster.run(seconds(3));
        self.check_answers();
        if !self.cluster.has_changed_map() {
            // The one node that had the proposal may have lost its disk, so the operator runs the command again.
            let again = instep_node::AdminRequest::Propose(self.cluster.map.clone());
            self.cluster.ask(self.cluster.live()[0], &crate::network::admin(), &again);
        }
        self.cluster.until("the map has changed", seconds(20), Cluster::has_changed_map);
        self.cluster.until_ready();
        for (space, records) in &self.saved {
            self.cluster.agree(*space);
            for (node, record) in self.cluster.owners(*space).iter().flat_map(|it| records.iter().map(|of| (*it, of))) {
                assert!(self.cluster.shows(node, *space, record), "node {node} lacks a saved change");
                let large = record.large_payload(*space).is_some();
                assert_eq!(self.cluster.payload_file(node, record).is_some(), large, "a payload on node {node}");
            }
        }
    }
}
