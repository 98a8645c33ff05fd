//! The loss of a whole cluster whose map has changed, and its restore from backups of before and after.

use std::collections::BTreeSet;

use instep_disk::SimDisk;
use instep_model::{ChangeId, Members, SpaceId, TreeId};

use super::Run;
use crate::{Crash, Host, World, machine::Kind, secs};

/// Enough spaces that some move away from all their owners.
const FURTHER_SPACES: usize = 12;

/// A backup of each node of one map, with the saved changes that it has of its own spaces.
struct Backups {
    map: usize,
    nodes: Vec<(Host, SimDisk, Vec<ChangeId>)>,
    freeing: Freeing,
}

/// The spaces that each node had begun to free when its folder was copied. Once put back, it may begin on no other.
type Freeing = BTreeSet<(Host, SpaceId)>;

impl World {
    pub(crate) fn nodes_in_map(&self) -> Vec<Host> {
        self.nodes.iter().copied().filter(|node| self.is_in_map(*node)).collect()
    }

    fn is_owners_copy(&self, change: ChangeId, node: Host) -> bool {
        self.owners(self.record.changes[&change].author.space).contains(&node) && self.is_durable_on(change, node)
    }

    fn frees(&self, node: Host, space: SpaceId) -> bool {
        self.try_node(node).and_then(|it| it.store().departure(space)).is_some_and(|it| it.frees)
    }

    /// The trees of which one of these nodes, in freeing a space that has moved away, has left a change whose parent none
    /// of them has, or not all of the members as they were then.
    fn half_freed_trees(&self, nodes: &[Host], freeing: &Freeing) -> BTreeSet<TreeId> {
        let mut trees = BTreeSet::new();
        for (id, written) in &self.record.changes {
            let space = written.author.space;
            let frees = |node: Host| freeing.contains(&(node, space)) && self.frees(node, space);
            let is_gone = |parent: &ChangeId| {
                *parent != written.tree.as_change() && !nodes.iter().any(|node| self.has_record(*parent, *node))
            };
            if nodes.iter().any(|node| frees(*node) && self.has_record(*id, *node))
                && (written.parents.iter().any(is_gone) || self.earlier_member_edits(*id).any(|edit| is_gone(&edit)))
            {
                trees.insert(written.tree);
            }
        }
        trees
    }

    /// The edits of its space's members that were saved before a change.
    fn earlier_member_edits(&self, change: ChangeId) -> impl Iterator<Item = ChangeId> {
        let members = Members::new(self.record.changes[&change].author.space, self.admin.id()).tree();
        let earlier = self.record.saved.iter().copied().take_while(move |saved| *saved != change);
        earlier.filter(move |saved| self.record.changes[saved].tree == members)
    }

    fn take_backups(&self) -> Backups {
        let back_up = |node| {
            let held = self.record.saved.iter().copied().filter(|change| self.is_owners_copy(*change, node));
            (node, self.disk(node).snapshot(), held.collect())
        };
        let nodes = self.nodes_in_map();
        let pairs = nodes.iter().flat_map(|node| self.spaces.iter().map(|space| (*node, *space)));
        let freeing = pairs.filter(|(node, space)| self.frees(*node, *space)).collect();
        Backups { map: self.maps.len() - 1, nodes: nodes.into_iter().map(back_up).collect(), freeing }
    }
}

impl Run {
    pub(super) fn may_lose_the_cluster(&self) -> bool {
        !self.world.record.is_restored()
            && self.world.machines.iter().all(|it| !it.is_corrupted() && !it.has_bad_sectors)
    }

    /// Plays it all, from a world at rest to another.
    pub(super) fn restore_across_maps(&mut self) {
        if !self.may_lose_the_cluster() {
            return;
        }
        self.count(format_args!("RestoreAcrossMaps"));
        self.undos.clear();
        self.world.settle();
        for _ in 0..FURTHER_SPACES {
            _ = self.world.create_space();
        }
        let mut rounds = vec![self.world.take_backups()];
        for change in 0..self.pick(&[1, 3, 4, 5]) {
            let listed = self.world.nodes_in_map();
            let leaver = (change == 0 && self.chance(30)).then(|| self.pick(&listed));
            self.world.change_map(true, leaver);
            self.work_a_little();
            self.world.settle();
            self.work_a_little();
            rounds.push(self.world.take_backups());
        }
        let lost_version = self.world.map().version;
        rounds.truncate(self.pick(&[1, 2, 4, 6, 6]));
        let (expected, absent, freeing) = self.restore_some_of(&rounds);
        self.wait_while_closed();
        let nodes = self.world.nodes_in_map();
        // `cluster open` refuses then.
        if nodes.iter().any(|node| !self.world.node(*node).status().kept_spaces.is_empty()) {
            self.count(format_args!("RebuildFromFolders"));
            let folders = Vec::from_iter(nodes.iter().map(|node| self.world.disk(*node).snapshot()));
            let half_freed = self.world.half_freed_trees(&nodes, &freeing);
            return self.rebuild_from(&Vec::from_iter(&folders), expected, &half_freed, &absent);
        }
        for change in expected {
            let is_back = self.world.nodes.iter().any(|node| self.world.is_owners_copy(change, *node));
            let is_dead = self
                .world
                .nodes
                .iter()
                .any(|node| self.world.has_dropped(*node, self.world.record.changes[&change].tree));
            assert!(is_back || is_dead, "a restored backup has {change:?}, and no owner has it in the end");
        }

        // The chosen backups may lack a whole space.
        self.world.repeat_member_edits();
        self.world.begin_era(lost_version);
        self.world.wait_until("the era has begun", secs(60), World::is_map_in_force);
        self.world.open_cluster();
        self.work_a_little();
        for node in absent {
            self.world.machines[node.0].retired = false;
        }
        self.world.settle();
        for node in self.world.nodes_in_map() {
            assert_eq!(&self.world.node(node).status().map, self.world.map(), "a lost map has come back");
        }
    }

    pub(super) fn work_a_little(&mut self) {
        for _ in 0..8 {
            self.work();
            let pause = self.up_to(&[1, 50, 500]);
            self.world.run_for(pause);
        }
    }

    /// Restores the nodes of the last round's map: one from that round, and each other from any, or from none. Gives the
    /// changes that have to come back, the nodes of later maps, which are out of reach but have their disks, and what
    /// the restored folders were freeing.
    fn restore_some_of(&mut self, rounds: &[Backups]) -> (Vec<ChangeId>, Vec<Host>, Freeing) {
        let last = rounds.last().expect("a round of backups");
        let (world, mut expected) = (&mut self.world, Vec::new());
        let absent =
            Vec::from_iter(world.nodes_in_map().into_iter().filter(|it| last.nodes.iter().all(|of| of.0 != *it)));
        for node in world.nodes.clone() {
            world.crash(node, Crash::PowerLoss);
            world.machines[node.0].retired = true;
        }
        world.maps.push(world.maps[last.map].clone());
        world.record.note_restore();
        let mut freeing = Freeing::new();
        let latest = self.pick(&self.world.nodes_in_map());
        for node in self.world.nodes_in_map() {
            let round =
                if node == latest { last } else { self.pick(&[&rounds[0], &rounds[0], &rounds[rounds.len() / 2]]) };
            let backup = round.nodes.iter().find(|(of, ..)| *of == node);
            expected.extend(backup.into_iter().flat_map(|(.., held)| held));
            freeing.extend(round.freeing.iter().filter(|(of, _)| *of == node));
            self.world.restore(node, backup.map_or(&SimDisk::new(0), |(_, disk, _)| disk), true);
            let machine = &mut self.world.machines[node.0];
            machine.kind = Kind::Node { first_map: last.map, recover: true };
            machine.retired = false;
        }
        (expected, absent, freeing)
    }

    /// Starts the nodes at odd times, crashes some, and checks that nothing written meanwhile is saved.
    fn wait_while_closed(&mut self) {
        let (nodes, before) = (self.world.nodes_in_map(), Vec::from_iter(self.world.record.changes.keys().copied()));
        for node in nodes.iter().copied() {
            self.world.start(node);
            let pause = self.up_to(&[0, 100, 3000]);
            self.world.run_for(pause);
        }
        for _ in 0..self.pick(&[0, 4]) {
            let (node, downtime, pause) = (self.pick(&nodes), self.up_to(&[10, 2000]), self.up_to(&[10, 100, 1000]));
            self.world.crash_for(node, Crash::PowerLoss, downtime);
            self.world.run_for(pause);
        }
        self.work_a_little();
        self.world.wait_until("the restored nodes are ready", secs(60), |world| {
            nodes.iter().all(|node| world.try_node(*node).is_some_and(|node| node.status().ready))
        });
        self.check_nothing_new_is_saved(&before);
    }

    /// `before` has, in order, all that had been written when the cluster was lost.
    pub(super) fn check_nothing_new_is_saved(&mut self, before: &[ChangeId]) {
        self.world.run_for(secs(3));
        let saved = self.world.record.saved.iter().find(|change| before.binary_search(change).is_err());
        assert_eq!(saved, None, "a restored cluster has saved a new change before it was opened");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, ms, restore};

    /// Seed 12303565 met this, and took the restore's true report for a fault.
    #[test]
    fn a_folder_that_has_freed_the_members_and_not_a_later_object_is_named_as_incomplete() {
        let mut world = World::new(Options { segment_bytes: Some(8192), ..Options::small(1) });
        let spaces = [(); FURTHER_SPACES].map(|()| world.create_space());
        let tablets = spaces.map(|space| world.join(space, &["log"]));
        let mut logs = Vec::new();
        for tablet in tablets.repeat(3) {
            logs.push(world.try_create(tablet, "log", Some(15_000)).unwrap());
        }
        world.settle();
        world.propose_map(true, None);
        let is_stranded = |world: &World, node, change| {
            world.has_record(change, node) && !world.earlier_member_edits(change).any(|it| world.has_record(it, node))
        };
        let mut found = None;
        while found.is_none() {
            assert!(world.now < secs(120), "no folder is caught between the two");
            world.run_for(ms(1));
            let mut pairs = world.nodes[..3].iter().flat_map(|node| logs.iter().map(|log| (*node, log.clone())));
            found = pairs.find(|(node, log)| is_stranded(&world, *node, log.change));
        }
        let (node, log) = found.unwrap();
        let excused = world.half_freed_trees(&[node], &world.take_backups().freeing);
        let folder = world.disk(node).snapshot();
        world.rebuild(3);
        let incomplete =
            BTreeSet::from_iter(restore(&mut world, &[&folder]).unwrap().incomplete.into_iter().map(|it| it.1));
        assert!(incomplete.contains(&log.object), "the restore is silent");
        assert!(incomplete.is_subset(&excused), "sound sources are incomplete");
    }
}
