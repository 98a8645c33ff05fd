//! A third family of seeds: a dozen nodes or more, in groups over three zones, of which a whole one may fail.

use super::{Fault, Outcome, Run, options_of, play};
use crate::{Crash, Host, Options, World};

/// Its weight among the faults of a seed.
const OUTAGE_WEIGHT: u32 = 5;

/// Like [`run_seed`](super::run_seed), with 12 to 15 nodes. Every seed has outages of zones, and half have changes of map.
pub fn run_zone_seed(seed: u64, trace: bool) -> Outcome {
    let options = Options { zones: 3, has_groups: true, ..options_of(seed, [12, 12, 12, 13, 15], trace) };
    let mut run = Run::new(World::new(options));
    run.faults.push((Fault::ZoneOutage, OUTAGE_WEIGHT));
    let is_restored = run.faults.iter().any(|(fault, _)| *fault == Fault::RestoredCluster);
    if !is_restored && run.chance(50) {
        run.faults.extend([(Fault::MapChange, 3), (Fault::ReplacedDeadNode, 1)]);
    }
    play(run, seed)
}

impl World {
    /// The nodes that share a zone with this one in any map, and have not been retired.
    pub fn zone_of(&self, node: Host) -> Vec<Host> {
        let zone = |node: Host| {
            let id = self.machines[node.0].key.id();
            self.maps.iter().find_map(|map| map.node_with_id(&id)).map(|info| &info.zone)
        };
        self.nodes.iter().copied().filter(|it| zone(*it) == zone(node) && !self.machines[it.0].retired).collect()
    }
}

impl Run {
    /// One of these nodes. In a large cluster that is mostly an owner, since faults elsewhere would seldom matter.
    pub(super) fn pick_node(&mut self, nodes: &[Host]) -> Host {
        let mut owners = Vec::from_iter(self.world.spaces.iter().flat_map(|space| self.world.owners(*space)));
        owners.retain(|owner| nodes.contains(owner));
        if self.world.options.zones > 0 && !owners.is_empty() && self.chance(75) {
            self.pick(&owners)
        } else {
            self.pick(nodes)
        }
    }

    /// A node's zone loses its power, freezes, or is cut off: from the other zones, or from devices too.
    pub(super) fn fail_zone_of(&mut self, node: Host) {
        let (zone, how) = (self.world.zone_of(node), self.pick(&[0, 0, 1, 2, 3]));
        if how >= 2 {
            let mut others = Vec::from_iter(self.world.nodes.iter().copied().filter(|it| !zone.contains(it)));
            others.extend(self.tablets.iter().map(|tablet| tablet.host).filter(|_| how == 3));
            let across =
                zone.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)]));
            return self.cut_for_a_while(across.collect());
        }
        for node in &zone {
            if how == 0 { self.world.crash(*node, Crash::PowerLoss) } else { self.world.set_paused(*node, true) }
        }
        self.later(move |world| {
            for node in zone {
                world.set_paused(node, false);
                world.start(node);
            }
        });
    }
}
