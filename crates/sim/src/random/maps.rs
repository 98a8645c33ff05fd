//! A fourth family of seeds: one change of map after another in three zones, with old disks and other faults at their stages.

use rand::Rng;

use super::{Fault, Outcome, Run, options_of, play};
use crate::{Crash, Options, World, ms};

/// Every seed has these, with these weights.
const FAULTS: [(Fault, u32); 5] = [
    (Fault::LargeMapChange, 20),
    (Fault::Withdrawal, 10),
    (Fault::ZoneOutage, 4),
    (Fault::RestoredNode, 4),
    (Fault::ReplacedDeadNode, 1),
];
/// Each zone keeps at least two nodes.
const FEWEST_IN_A_ZONE: usize = 2;
const MOST_NODES: usize = 16;

/// Like [`run_zone_seed`](super::run_zone_seed). One seed in eight begins without groups, as a cluster from 0.8.0 does.
pub fn run_map_seed(seed: u64, trace: bool) -> Outcome {
    let options = Options { zones: 3, has_groups: seed % 8 != 7, ..options_of(seed, [12; 5], trace) };
    let mut run = Run::new(World::new(options));
    run.faults.retain(|(fault, _)| *fault != Fault::RestoredCluster);
    run.faults.extend(FAULTS);
    play(run, seed)
}

impl Run {
    /// Changes many nodes or the whole table in one map.
    pub(super) fn change_much(&mut self, withdraws: bool) {
        if self.chance(35) {
            let seed = self.world.random.random();
            self.world.change_table(seed);
        } else {
            self.change_many_nodes();
        }
        let pause = self.up_to(&[10, 100, 400]);
        self.world.run_for(pause);
        let nodes = Vec::from_iter(self.world.nodes.iter().copied().filter(|it| !self.world.machines[it.0].retired));
        let victim = self.pick_node(&nodes);
        let backup = self.world.disk(victim).snapshot();
        if withdraws {
            self.world.withdraw_change();
        }
        let version = self.world.map().version;
        for _ in 0..100 {
            self.work();
            let is_past =
                |world: &mut World| world.try_node(victim).is_some_and(|it| it.status().map.version >= version);
            if self.world.run_until(ms(20), is_past).is_some() {
                break;
            }
        }
        for _ in 0..self.pick(&[0, 2, 20]) {
            self.work();
            self.world.run_for(ms(5));
        }
        // It forgets the seal or the withdrawal, its vote on that, and what it has saved since.
        if self.chance(40) && self.world.may_lose_data(victim) {
            self.world.restore(victim, &backup, false);
            self.world.start(victim);
        }
        for _ in 0..self.pick(&[0, 1, 3]) {
            self.strike();
        }
    }

    fn change_many_nodes(&mut self) {
        let mut staying = Vec::from_iter(self.world.nodes.iter().copied().filter(|it| self.world.is_in_map(*it)));
        let added = self.pick(&[0, 1, 3]).min(MOST_NODES.saturating_sub(staying.len()));
        let (mut replaced, mut removed) = (Vec::new(), Vec::new());
        for _ in 0..self.pick(&[0, 2, 4]).min(staying.len() - 1) {
            let leaver = self.pick_node(&staying);
            staying.retain(|node| *node != leaver);
            let left = self.world.zone_of(leaver).iter().filter(|node| staying.contains(node)).count();
            if left >= FEWEST_IN_A_ZONE && self.chance(50) { removed.push(leaver) } else { replaced.push(leaver) }
        }
        for new in self.world.change_nodes(added, &replaced, &removed) {
            self.shape(new);
            if self.chance(15) {
                let downtime = self.up_to(&[2000, 10_000]);
                self.world.crash_for(new, Crash::Kill, downtime);
            }
        }
    }
}
