//! `cluster backup`, `rebuild` and `restore`, each checked against the world's own record.

use std::{collections::BTreeSet, time::Duration};

use instep_backup::{
    Archive, BackedUp, BackupOptions, DevicePlan, DeviceSource, Network, Plan, Pruned, Restored, Result, Source,
};
use instep_disk::SimDisk;
use instep_model::{ChangeId, ClusterMap, DeviceId, SpaceId};
use instep_node::AdminRequest;
use instep_wire::{ToNode, encode};

use crate::{
    Crash, Host, World,
    command::{Command, Stage},
    world::OPERATOR,
};

/// Makes one run of a backup that may be damaged.
pub fn back_up_unchecked(stage: &mut dyn Stage, dest: &SimDisk, options: &BackupOptions) -> Result<BackedUp> {
    let world = stage.world();
    world.trace(OPERATOR, format_args!("BACKUP"));
    let spaces = world.spaces.clone();
    // Threads would reach the disk in no fixed order.
    let options = &BackupOptions { payloads_at_once: 1, ..options.clone() };
    let outcome = Archive::open_or_create(dest.shared(), world.admin.id()).and_then(|mut archive| {
        instep_backup::back_up(&mut Command::start(stage), &mut archive, &spaces, options, &mut |_| ())
    });
    dest.power_loss();
    stage.world().trace(OPERATOR, format_args!("BACKUP ENDS {outcome:?}"));
    outcome
}

/// Makes one run of a backup. Each space that it calls done must then have all that was saved before, payloads included.
pub fn back_up(stage: &mut dyn Stage, dest: &SimDisk, options: &BackupOptions) -> Result<BackedUp> {
    let saved_before = stage.world().record.saved.len();
    let outcome = back_up_unchecked(stage, dest, options);
    let world = stage.world();
    let held = world.changes_in_backup(dest);
    let done = outcome?;
    for id in world.record.saved[..saved_before].iter().filter(|id| !world.record.may_be_lost(**id)) {
        let written = &world.record.changes[id];
        if !done.failed.contains_key(&written.author.space) {
            let is_covered = held.contains(id) || world.deletions_of(*id).any(|it| held.contains(&it));
            assert!(is_covered, "the backup lacks {id:?}, which was saved before it began");
        }
    }
    Ok(done)
}

/// Makes one run for only some `spaces`, which leaves the others behind.
pub fn back_up_spaces(world: &mut World, dest: &SimDisk, spaces: &[SpaceId]) {
    let mut archive = Archive::open_or_create(dest.shared(), world.admin.id()).expect("a backup opens");
    let options = BackupOptions { payloads_at_once: 1, ..BackupOptions::at(0) };
    instep_backup::back_up(&mut Command::start(world), &mut archive, spaces, &options, &mut |_| ())
        .expect("a run ends");
}

/// Tells all nodes that a run of the backup begins, as the command does. Returns its time.
pub fn begin_run(world: &mut World) -> u64 {
    let time_ms = world.time_ms(world.nodes[0]);
    tell_of_run(world, time_ms, false);
    time_ms
}

/// Tells them that the run of this time has succeeded.
pub fn end_run(world: &mut World, time_ms: u64) {
    tell_of_run(world, time_ms, true);
}

fn tell_of_run(world: &mut World, time_ms: u64, is_complete: bool) {
    let nodes = world.map().nodes.clone();
    let mut command = Command::start(world);
    for node in nodes {
        command.send(node.index, ToNode::Admin(encode(&AdminRequest::BackupRun { time_ms, is_complete })));
        _ = command.receive(Duration::from_secs(1));
    }
}

/// Makes one run and prunes the backup, as the command does.
pub fn back_up_and_prune(
    world: &mut World,
    dest: &SimDisk,
    time_ms: u64,
    undo: Duration,
) -> Result<(BackedUp, Pruned)> {
    let spaces = world.spaces.clone();
    let options = BackupOptions { payloads_at_once: 1, ..BackupOptions::at(time_ms) };
    instep_backup::back_up_and_prune(&mut Command::start(world), dest.shared(), &spaces, &options, undo, &mut |_| ())
}

/// Restores backups and nodes' disks into the cluster.
pub fn restore(stage: &mut dyn Stage, sources: &[&SimDisk]) -> Result<Restored> {
    restore_until(stage, sources, u64::MAX)
}

/// [`restore`], without the runs after a time.
pub fn restore_until(stage: &mut dyn Stage, sources: &[&SimDisk], until_ms: u64) -> Result<Restored> {
    let plan = plan_restore(stage.world(), sources, until_ms)?;
    carry_out(stage, &plan)
}

/// Restores what stopped devices hold as once saved, also beyond the present rights of the `trusted` authors.
/// Reports name a folder by its place, as in `folder 0`.
pub fn restore_from_devices(stage: &mut dyn Stage, folders: &[&SimDisk], trusted: &[DeviceId]) -> Result<Restored> {
    let world = stage.world();
    world.trace(OPERATOR, format_args!("RESTORE from devices"));
    let open = |(at, disk): (usize, &&SimDisk)| {
        DeviceSource::open(format!("folder {at}"), disk.snapshot().shared(), world.admin.id())
    };
    let plan = DevicePlan {
        sources: folders.iter().enumerate().map(open).collect::<Result<_>>()?,
        spaces: world.spaces.iter().copied().collect(),
        trusted: trusted.iter().copied().collect(),
    };
    let mut restored = Restored::default();
    plan.restore(&mut Command::start(stage), &mut restored, &mut |_| ())?;
    Ok(restored)
}

/// Restores what a plan says.
pub fn carry_out(stage: &mut dyn Stage, plan: &Plan) -> Result<Restored> {
    stage.world().trace(OPERATOR, format_args!("RESTORE"));
    plan.restore(&mut Command::start(stage), &mut |_| ())
}

/// Reads the sources of a restore, without the runs after a time.
pub fn plan_restore(world: &World, sources: &[&SimDisk], until_ms: u64) -> Result<Plan> {
    let admin = world.admin.id();
    let open = |disk: &&SimDisk| {
        let mut source = Source::open("a source".into(), disk.snapshot().shared(), admin)?;
        source.end_at(until_ms);
        Ok(source)
    };
    Plan::read(sources.iter().map(open).collect::<Result<_>>()?, admin, &BTreeSet::new())
}

impl World {
    /// The key by which the operator names a machine.
    pub fn id_of(&self, host: impl Into<Host>) -> DeviceId {
        self.machines[host.into().0].key.id()
    }

    /// What a backup has. At any time that is sound, saved, closed under parents, and all or none of each batch.
    pub fn changes_in_backup(&mut self, dest: &SimDisk) -> BTreeSet<ChangeId> {
        let (disk, mut held) = (dest.snapshot().shared(), BTreeSet::new());
        if Archive::is_in(&*disk).expect("a folder can be listed") {
            let archive = Archive::open(disk).expect("a backup opens");
            let problems = archive.verify(|offered| held.extend(offered.records.iter().map(|it| it.change.id())));
            assert_eq!(problems.expect("a backup can be read"), [""; 0], "the backup is not sound");
        }
        // The backup may be the first to show that a purge is saved.
        for id in &held {
            self.note_saved(*id, OPERATOR);
        }
        for id in &held {
            let written = &self.record.changes[id];
            // Devices bring back only the types that they hold.
            let batch = written.batch.filter(|_| !self.record.may_be_lost(*id));
            let batch = batch.and_then(|first| self.record.batches.get(&first));
            let parents = written.parents.iter().filter(|parent| **parent != written.tree.as_change());
            let is_covered = |id: &ChangeId| {
                let tree = self.record.changes[id].tree;
                held.contains(id) || self.record.is_erased(tree) || self.deletions_of(*id).any(|it| held.contains(&it))
            };
            let lacking = parents.chain(batch.into_iter().flatten()).find(|other| !is_covered(other));
            assert_eq!(lacking, None, "the backup has {id:?} without its parent, or the rest of its batch");
        }
        held
    }

    /// Puts every node's snapshot back, and starts it as if nothing had happened.
    pub fn roll_back_cluster(&mut self, snapshots: &[SimDisk]) {
        self.record.note_restore();
        for (node, snapshot) in self.nodes.clone().into_iter().zip(snapshots) {
            self.restore(node, snapshot, false);
        }
        for node in self.nodes.clone() {
            self.start(node);
        }
    }

    /// Loses every node, and starts so many new ones under a new era's map. They have the old ones' addresses.
    pub fn rebuild(&mut self, count: usize) -> Vec<Host> {
        self.rebuild_beside(count, &[])
    }

    /// [`World::rebuild`] by an operator who has overlooked some `survivors`. Those are left as they are, at their own addresses.
    pub fn rebuild_beside(&mut self, count: usize, survivors: &[Host]) -> Vec<Host> {
        let lost = Vec::from_iter(self.nodes.iter().copied().filter(|node| !survivors.contains(node)));
        for node in &lost {
            self.crash(*node, Crash::PowerLoss);
            self.machines[node.0].retired = true;
        }
        self.record.note_restore();
        self.record.has_old_nodes = !survivors.is_empty();
        let nodes = (0..count).map(|_| self.add_node_machine()).collect();
        let known = self.maps.iter().map(|map| map.version).max().unwrap_or(0);
        let map = ClusterMap::grouped(&self.admin, nodes).and_then(|first| first.begin_era(&self.admin, known, 0));
        let map = map.and_then(|map| map.superseding(&self.admin, self.map()));
        self.trace(OPERATOR, format_args!("REBUILD with {count} nodes"));
        self.maps.push(map.expect("a map of at least three nodes"));
        let new = self.nodes[self.nodes.len() - count..].to_vec();
        self.network.successors.extend(lost.into_iter().zip(new.iter().copied().cycle()));
        for node in &new {
            self.start(*node);
        }
        new
    }

    /// Whether two owners have a change, payload and all, or else its deletion.
    pub fn has_two_copies(&self, change: ChangeId) -> bool {
        let owners = self.owners(self.record.changes[&change].author.space);
        [Self::has_record, Self::has_large_payload].iter().all(|has| {
            owners.iter().filter(|owner| has(self, change, **owner) || self.has_deletion_of(change, **owner)).count()
                >= 2
        })
    }
}
