//! Backups among a run's faults, and at its end the loss of the cluster, which is rebuilt and restored. Any command may be killed at any step.

use std::collections::BTreeSet;

use instep_backup::{BackupOptions, DeviceSource, FollowOptions};
use instep_disk::SimDisk;
use instep_model::{ChangeId, TreeId};
use instep_wire::Now;
use rand::Rng;

use super::Run;
use crate::{
    Crash, Followed, Host, LOSS_WINDOW, Stage, World, back_up, brisk_following, follow, restore, restore_from_devices,
    secs,
};

/// A run that goes on around a command.
struct Busy<'a> {
    run: &'a mut Run,
    /// The chance before each message, in thousandths, that the command is killed. As many times a node crashes.
    risk: u32,
    /// So that a long command does not make a long run.
    writes_left: u32,
}

impl Stage for Busy<'_> {
    fn world(&mut self) -> &mut World {
        &mut self.run.world
    }

    fn before_message(&mut self) -> bool {
        let run = &mut *self.run;
        if self.writes_left > 0 && run.chance(30) {
            self.writes_left -= 1;
            run.work();
        }
        if run.world.random.random_ratio(self.risk, 1000) {
            let (node, downtime) = (run.pick(&run.world.nodes_in_map()), run.up_to(&[10, 2000]));
            run.world.crash_for(node, Crash::PowerLoss, downtime);
        }
        !run.world.random.random_ratio(self.risk, 1000)
    }
}

/// A run that goes on around a backup which follows it, until that is killed.
struct Accompanied<'a> {
    run: &'a mut Run,
    /// `None` for work alone.
    fault_percent: Option<u32>,
    until: Now,
}

impl Stage for Accompanied<'_> {
    fn world(&mut self) -> &mut World {
        &mut self.run.world
    }

    fn while_waiting(&mut self) -> bool {
        let run = &mut *self.run;
        if run.world.random.random_ratio(1, 100) {
            match self.fault_percent {
                Some(percent) => {
                    run.take_turn(percent);
                    run.end_faults_that_are_due();
                }
                None => run.work(),
            }
        }
        run.world.now < self.until
    }
}

impl Run {
    fn follow_for(&mut self, dest: &SimDisk, time: Now, fault_percent: Option<u32>) -> Followed {
        let options = FollowOptions { backlog_bytes: self.pick(&[2000, 16 << 20]), ..brisk_following(secs(4)) };
        let now = self.world.now;
        follow(&mut Accompanied { run: self, fault_percent, until: now + time }, dest, now.as_millis() as u64, &options)
    }

    /// Has a backup follow the work until a random instant, and returns what has to come back if the cluster is lost then.
    fn follow_to_the_last(&mut self, dest: &SimDisk) -> BTreeSet<ChangeId> {
        self.count(format_args!("LossOfAFollowedCluster"));
        let time = LOSS_WINDOW + self.up_to(&[2000, 6000]);
        let followed = self.follow_for(dest, time, None);
        let lost = self.world.lost_beyond_the_window(dest, &followed, &self.world.spaces.clone());
        assert_eq!(lost, [], "the loss of the cluster would cost more than {LOSS_WINDOW:?}");
        let held = self.world.changes_in_backup(dest);
        let due = followed.saved_by(&self.world, self.world.now - LOSS_WINDOW);
        due.into_iter().filter(|change| held.contains(change)).collect()
    }

    /// One run, or a while of following, which need not end well.
    pub(super) fn try_backup(&mut self, dest: &SimDisk) {
        if self.chance(30) {
            dest.crash_after(self.world.random.random_range(0..30));
        }
        if self.chance(35) {
            self.count(format_args!("FollowingBackup"));
            let time = self.up_to(&[1000, 8000]);
            self.follow_for(dest, time, Some(15));
            return;
        }
        self.count(format_args!("Backup"));
        let options = BackupOptions {
            is_full: self.chance(10),
            commit_bytes: self.pick(&[1, 1 << 20]),
            patience: secs(1),
            ..BackupOptions::at(self.world.now.as_millis() as u64)
        };
        let risk = self.pick(&[0, 100]);
        _ = back_up(&mut Busy { run: self, risk, writes_left: 4 }, dest, &options);
    }

    /// From a world at rest to another.
    pub(super) fn lose_the_cluster_and_restore(&mut self, dest: &SimDisk) {
        if !self.may_lose_the_cluster() {
            return;
        }
        self.count(format_args!("Rebuild"));
        self.undos.clear();
        self.world.settle();
        let done = back_up(&mut self.world, dest, &BackupOptions::at(0)).expect("a sound cluster is backed up");
        assert!(
            done.failed.is_empty() && done.lost_payloads == 0,
            "the backup of a sound cluster is incomplete: {done:?}"
        );
        let expected = if self.chance(60) {
            self.follow_to_the_last(dest)
        } else {
            self.work_a_little();
            self.world.changes_in_backup(dest)
        };
        let owners = self.world.owners(self.world.spaces[0]);
        let survivors = &owners[..self.pick(&[0, 2, 3])];
        for node in survivors {
            self.world.set_paused(*node, true);
        }
        self.rebuild_from(&[dest], expected, &BTreeSet::new(), survivors);
    }

    /// Restores from all tablets' folders, with all authors trusted. No change may come that was never saved.
    fn restore_from_the_tablets(&mut self) {
        self.count(format_args!("RestoreFromTablets"));
        let world = &mut self.world;
        world.run_for(secs(3));
        let nodes = world.nodes_in_map();
        let is_logged = |world: &World, change: ChangeId| nodes.iter().any(|node| world.has_record(change, *node));
        let mut unsaved = BTreeSet::from_iter(world.record.changes.keys().copied());
        unsaved.retain(|change| !world.is_saved(*change) && !is_logged(world, *change));
        let tablets = BTreeSet::from_iter(self.tablets.iter().map(|tablet| tablet.host));
        let mut copies = Vec::from_iter(tablets.iter().map(|tablet| (*tablet, world.disk(*tablet).snapshot())));
        copies.retain(|(_, folder)| DeviceSource::is_in(&*folder.shared()));
        let folders = Vec::from_iter(copies.iter().map(|(_, folder)| folder));
        let trusted = Vec::from_iter(tablets.iter().map(|tablet| world.id_of(*tablet)));
        let restored = restore_from_devices(world, &folders, &trusted).expect("tablets' folders are restored");
        let damaged = copies.iter().enumerate().filter(|(_, (tablet, _))| world.machines[tablet.0].is_corrupted());
        let damaged = Vec::from_iter(damaged.map(|(at, _)| format!("folder {at}:")));
        let is_damage_true = restored.damage.iter().all(|report| damaged.iter().any(|name| report.starts_with(name)));
        assert!(is_damage_true && restored.withheld.is_empty(), "sound folders fail: {restored:?}");
        let taken = unsaved.into_iter().find(|change| is_logged(world, *change));
        assert_eq!(taken, None, "a restore has taken a tablet's unsaved write");
    }

    /// Rebuilds the cluster, restores `sources` until that has ended, and opens it. The `expected` changes have to come back before any device does.
    /// Only the `half_freed` trees may be called incomplete. The `survivors` are old nodes that are paused or down. They then return, and have to leave.
    pub(super) fn rebuild_from(
        &mut self,
        sources: &[&SimDisk],
        expected: impl IntoIterator<Item = ChangeId>,
        half_freed: &BTreeSet<TreeId>,
        survivors: &[Host],
    ) {
        let count = self.pick(&[3, 3, 4, 6]);
        self.world.rebuild_beside(count, survivors);
        let before = Vec::from_iter(self.world.record.changes.keys().copied());
        let risks = [200, 50, 10, 0].into_iter().skip(self.pick(&[0, 0, 3]));
        let mut attempts = risks.map(|risk| restore(&mut Busy { run: self, risk, writes_left: 4 }, sources));
        let restored = attempts.find_map(Result::ok).expect("a restore ends once nothing fails");
        assert!(
            restored.incomplete.iter().all(|(_, tree)| half_freed.contains(tree)) && restored.damage.is_empty(),
            "sound sources are incomplete: {restored:?}"
        );
        for change in expected {
            assert!(self.world.has_two_copies(change), "a source has {change:?}, and the restore has ended without it");
        }
        self.check_nothing_new_is_saved(&before);
        // The sources may lack a whole space.
        self.world.repeat_member_edits();
        if self.chance(30) {
            self.restore_from_the_tablets();
        }
        self.world.open_cluster();
        for node in survivors {
            self.world.machines[node.0].retired = false;
            self.world.set_paused(*node, false);
            self.world.start(*node);
        }
        self.work_a_little();
        self.world.wait_until("the old nodes have left", secs(30), |world| {
            survivors.iter().all(|node| world.try_node(*node).is_some_and(|node| node.status().removed))
        });
        self.world.record.has_old_nodes = false;
        self.world.settle();
    }
}
