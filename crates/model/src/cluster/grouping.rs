//! Making a table: one group for each node, of which that is the home.
//!
//! Every group spans three zones, or all that there are. Within that, the aims are, in this order:
//!
//! 1. The nodes stay connected by their groups without any one zone, so that news of maps still spreads.
//! 2. All nodes are in equally many groups, which is three if the zones allow it.
//! 3. No two nodes are in two groups together, so that two dead nodes stop one group at most.
//!
//! Zones can have any sizes, so this is a local search from a random start. That also gives each node random neighbours,
//! which keeps the paths between nodes short. The journal's `placement-table.md` has the figures.

use std::collections::BTreeMap;

use rand_chacha::{
    ChaCha8Rng,
    rand_core::{RngCore, SeedableRng},
};

use super::{ClusterMap, Group, MapError, OWNERS, SpaceRange};
use crate::SecretKey;

/// How many steps the search takes at most: so many for each node, and so many more.
const STEPS_PER_NODE: usize = 2000;
const LEAST_STEPS: usize = 200_000;
/// Every second new owner is the least loaded of so many nodes.
const DRAWS: usize = 8;
/// Each time that so many steps have connected nothing, twice as much may be paid for it.
const PATIENCE_STEPS: usize = 2000;
/// What an uneven load costs, in repeated pairs.
const LOAD_WEIGHT: usize = 2;
/// A step is taken with a chance of one in two to this power, for each unit by which it raises the cost.
const RELUCTANCE_BITS: usize = 6;

impl ClusterMap {
    /// The same version of the map with a new table, which gives each node's group an equal range. The same `seed` and
    /// nodes give the same table. It takes no account of where spaces are now.
    pub fn with_new_table(self, admin: &SecretKey, seed: u64) -> Result<Self, MapError> {
        let map = Self { groups: Vec::new(), ranges: Vec::new(), pins: Vec::new(), ..self };
        map.check()?;
        let mut search = Search::new(number_zones(&map), seed);
        search.lower_cost();
        search.connect();
        let group = |places: &Triple| Group { owners: places.map(|at| map.nodes[at].index), epoch: map.version };
        let groups: Vec<_> = search.groups.iter().map(group).collect();
        let count = groups.len() as u64;
        let range = |at: u64| SpaceRange { from: ((at << u32::BITS) / count) as u32, group: Some(at as u16) };
        Self { groups, ranges: (0..count).map(range).collect(), ..map }.signed(admin)
    }
}

/// Each node's zone, as the place of its first node.
fn number_zones(map: &ClusterMap) -> Vec<usize> {
    let mut firsts = BTreeMap::new();
    let nodes = map.nodes.iter().enumerate();
    nodes.map(|(at, node)| if node.zone.is_empty() { at } else { *firsts.entry(&node.zone).or_insert(at) }).collect()
}

/// The owners of a group, by their places in the map.
type Triple = [usize; OWNERS];
/// New owners for two groups, which may be the same.
type Step = [(usize, Triple); 2];

struct Search {
    zone_of: Vec<usize>,
    zones: Vec<usize>,
    groups: Vec<Triple>,
    /// In how many groups each node is, and each pair of nodes.
    loads: Vec<usize>,
    pairs: Vec<usize>,
    /// The weighted squares of the loads, and the repeats of pairs.
    cost: usize,
    rng: ChaCha8Rng,
}

impl Search {
    fn new(zone_of: Vec<usize>, seed: u64) -> Self {
        let nodes = zone_of.len();
        let mut search = Self {
            zones: (0..nodes).filter(|node| zone_of[*node] == *node).collect(),
            zone_of,
            groups: Vec::new(),
            loads: vec![0; nodes],
            pairs: vec![0; nodes * nodes],
            cost: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        for home in 0..nodes {
            let mut triple = [home; OWNERS];
            while !search.is_allowed(triple) {
                triple = [home, search.any_node(), search.any_node()];
            }
            search.groups.push(triple);
            search.add(triple);
        }
        search
    }

    /// It also serves as any group.
    fn any_node(&mut self) -> usize {
        self.rng.next_u32() as usize % self.zone_of.len()
    }

    fn is_allowed(&self, triple: Triple) -> bool {
        let distinct = |[a, b, c]: Triple| 1 + usize::from(b != a) + usize::from(c != a && c != b);
        distinct(triple) == OWNERS && distinct(triple.map(|node| self.zone_of[node])) == self.zones.len().min(OWNERS)
    }

    fn pairs_of(&self, [a, b, c]: Triple) -> [usize; 3] {
        [(a, b), (b, c), (a, c)].map(|(one, other)| one.min(other) * self.zone_of.len() + one.max(other))
    }

    fn add(&mut self, triple: Triple) {
        for node in triple {
            self.cost += LOAD_WEIGHT * (2 * self.loads[node] + 1);
            self.loads[node] += 1;
        }
        for pair in self.pairs_of(triple) {
            self.cost += self.pairs[pair];
            self.pairs[pair] += 1;
        }
    }

    fn remove(&mut self, triple: Triple) {
        for node in triple {
            self.loads[node] -= 1;
            self.cost -= LOAD_WEIGHT * (2 * self.loads[node] + 1);
        }
        for pair in self.pairs_of(triple) {
            self.pairs[pair] -= 1;
            self.cost -= self.pairs[pair];
        }
    }

    /// Takes a step, and returns the one that undoes it.
    fn take(&mut self, step: Step) -> Step {
        let undo = step.map(|(group, _)| (group, self.groups[group]));
        for (group, triple) in step {
            self.remove(self.groups[group]);
            self.add(triple);
            self.groups[group] = triple;
        }
        undo
    }

    /// Replaces one owner that is no home with another node, or swaps two such owners. `None` if that is not allowed.
    fn any_step(&mut self) -> Option<Step> {
        let (first, second, bits) = (self.any_node(), self.any_node(), self.rng.next_u32() as usize);
        let (mut one, mut other) = (self.groups[first], self.groups[second]);
        let step = if bits & 4 == 0 || first == second {
            // One draw seldom finds the last node that has too few groups, and many never find a small zone's busy one.
            let draws = if bits & 8 == 0 { 1 } else { DRAWS };
            let drawn: [usize; DRAWS] = std::array::from_fn(|_| self.any_node());
            let fitting =
                drawn.into_iter().take(draws).filter(|node| self.is_allowed([one[0], one[2 - (bits & 1)], *node]));
            one[1 + (bits & 1)] = fitting.min_by_key(|node| self.loads[*node])?;
            [(first, one); 2]
        } else {
            std::mem::swap(&mut one[1 + (bits & 1)], &mut other[1 + (bits >> 1 & 1)]);
            [(first, one), (second, other)]
        };
        step.iter().all(|(_, triple)| self.is_allowed(*triple)).then_some(step)
    }

    fn most_steps(&self) -> usize {
        LEAST_STEPS + STEPS_PER_NODE * self.groups.len()
    }

    /// Sees to the second and third aims. Some steps go uphill, since small clusters have few tables that meet both.
    fn lower_cost(&mut self) {
        let ideal = LOAD_WEIGHT * OWNERS * OWNERS * self.groups.len();
        let (mut best, mut least) = (self.groups.clone(), self.cost);
        for _ in 0..self.most_steps() {
            if least == ideal {
                break;
            }
            let Some(step) = self.any_step() else { continue };
            let before = self.cost;
            let undo = self.take(step);
            if RELUCTANCE_BITS * self.cost.saturating_sub(before) > self.rng.next_u32().leading_zeros() as usize {
                self.take(undo);
            } else if self.cost < least {
                best.clone_from(&self.groups);
                least = self.cost;
            }
        }
        for group in best.into_iter().enumerate() {
            self.take([group; 2]);
        }
    }

    /// Sees to the first aim, with steps that cost nothing for as long as those get anywhere.
    fn connect(&mut self) {
        let (mut splits, mut in_vain) = (self.splits(), 0);
        for _ in 0..self.most_steps() {
            if splits == 0 {
                break;
            }
            in_vain += 1;
            let Some(step) = self.any_step() else { continue };
            let before = self.cost;
            let undo = self.take(step);
            let is_affordable = self.cost < before + (1 << (in_vain / PATIENCE_STEPS).min(20));
            let after = if is_affordable { self.splits() } else { usize::MAX };
            if after < splits {
                splits = after;
                in_vain = 0;
            } else if after > splits || self.cost > before {
                self.take(undo);
            }
        }
    }

    /// Into how many more parts than one the nodes fall, added up over the loss of each zone and of none.
    fn splits(&self) -> usize {
        let lost = self.zones.iter().copied().filter(|_| self.zones.len() > 1).map(Some).chain([None]);
        lost.map(|zone| self.parts_without(zone) - 1).sum()
    }

    fn parts_without(&self, zone: Option<usize>) -> usize {
        let is_left = |node: &usize| Some(self.zone_of[*node]) != zone;
        let mut parents: Vec<_> = (0..self.zone_of.len()).collect();
        for triple in &self.groups {
            let mut left = triple.iter().copied().filter(is_left);
            let Some(first) = left.next() else { continue };
            for other in left {
                let joined = root_of(&mut parents, other);
                parents[joined] = root_of(&mut parents, first);
            }
        }
        (0..parents.len()).filter(|node| is_left(node) && parents[*node] == *node).count()
    }
}

fn root_of(parents: &mut [usize], mut node: usize) -> usize {
    while parents[node] != node {
        parents[node] = parents[parents[node]];
        node = parents[node];
    }
    node
}
