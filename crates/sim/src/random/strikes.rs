//! The faults of a random run, and how each is dealt.

mod device_files;
mod lone_records;

use std::collections::BTreeSet;

use instep_model::Role;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{Run, Undo, sites::SiteFault};
use crate::{Crash, Host, Tablet, World, ms};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Reset,
    OneWayCut,
    Partition,
    Split,
    Isolation,
    Pause,
    StalledLink,
    NewAddress,
    StalledDisk,
    Crash,
    CleanStop,
    CrashAtWrite,
    ClusterPowerLoss,
    FailedFsync,
    FullDisk,
    WipedNode,
    RestoredNode,
    FileGoneBack,
    LossBesideAbsence,
    RestartBesideThird,
    RestoredDevice,
    RestoredCluster,
    ReplacedDeadNode,
    CorruptNode,
    CorruptDevice,
    DamagedDeviceFile,
    LostCursors,
    RoleChange,
    MapChange,
    /// Only in the seeds that have zones.
    ZoneOutage,
    /// Only in the seeds that dwell on changes of map.
    LargeMapChange,
    Withdrawal,
    /// Only in the mixed seeds.
    LoneRecord,
    /// Only in the seeds that have sites.
    Site(SiteFault),
}

/// Each fault, the percentage of seeds that have it, and its weight among the faults of such a seed.
pub(super) const FAULTS: [(Fault, u32, u32); 29] = [
    (Fault::Reset, 50, 4),
    (Fault::OneWayCut, 50, 4),
    (Fault::Partition, 50, 4),
    (Fault::Split, 40, 4),
    (Fault::Isolation, 50, 4),
    (Fault::Pause, 40, 2),
    (Fault::StalledLink, 40, 4),
    (Fault::NewAddress, 30, 2),
    (Fault::StalledDisk, 40, 3),
    (Fault::Crash, 60, 4),
    (Fault::CleanStop, 30, 3),
    (Fault::CrashAtWrite, 60, 4),
    (Fault::ClusterPowerLoss, 20, 1),
    (Fault::FailedFsync, 25, 2),
    (Fault::FullDisk, 25, 2),
    (Fault::WipedNode, 30, 2),
    (Fault::RestoredNode, 25, 2),
    (Fault::FileGoneBack, 20, 2),
    (Fault::LossBesideAbsence, 25, 2),
    (Fault::RestartBesideThird, 20, 2),
    (Fault::RestoredDevice, 15, 1),
    (Fault::RestoredCluster, 8, 2),
    (Fault::ReplacedDeadNode, 8, 1),
    (Fault::CorruptNode, 10, 2),
    (Fault::CorruptDevice, 10, 2),
    (Fault::DamagedDeviceFile, 25, 3),
    (Fault::LostCursors, 40, 3),
    (Fault::RoleChange, 30, 3),
    (Fault::MapChange, 20, 2),
];

impl Run {
    pub(crate) fn cut_for_a_while(&mut self, directions: Vec<(Host, Host)>) {
        for &(from, to) in &directions {
            self.world.set_cut(from, to, true);
        }
        self.later(|world| directions.into_iter().for_each(|(from, to)| world.set_cut(from, to, false)));
    }

    /// The instant after a change is called saved is when the fewest machines know of it, and faults hurt the most.
    pub(super) fn strike_at_next_save(&mut self) {
        let saved = self.world.record.saved.len();
        if self.world.run_until(ms(150), |world| world.record.saved.len() > saved).is_some() {
            for _ in 0..self.pick(&[1, 2, 3]) {
                self.strike();
            }
        }
    }

    /// Keeps the apps busy while new owners copy, and strikes as the old map is sealed.
    fn strike_at_seal(&mut self) {
        for _ in 0..self.pick(&[0, 40]) {
            self.work();
            self.world.run_for(ms(5));
            let mut statuses =
                self.world.nodes.iter().filter_map(|node| self.world.try_node(*node)).map(|node| node.status());
            if statuses.any(|status| status.transition.is_some_and(|step| step.sealed)) {
                return (0..3).for_each(|_| self.strike());
            }
        }
    }

    /// Puts a node out of the others' reach in one of three ways, and returns what brings it back.
    pub(super) fn put_away(&mut self, node: Host) -> Undo {
        match self.pick(&[0, 1, 2]) {
            0 => self.world.crash(node, Crash::Kill),
            1 => self.world.set_paused(node, true),
            _ => self.world.isolate(node),
        }
        if self.chance(50) {
            self.world.drop_connections(node, None);
        }
        Box::new(move |world| {
            world.reconnect(node);
            world.set_paused(node, false);
            world.start(node);
        })
    }

    /// Two owners save while the third is away. One of them loses that, and comes back with the third, while the other
    /// goes away in turn. Returns false if no owner may lose data now.
    fn lose_beside_absence(&mut self, tablet: Tablet) -> bool {
        let mut owners = self.world.owners(tablet.space);
        owners.shuffle(&mut self.world.random);
        let [victim, holder, late] = owners;
        if owners.iter().any(|node| self.world.machines[node.0].retired) || !self.world.may_lose_data(victim) {
            return false;
        }
        let backup = self.world.disk(victim).snapshot();
        let bring_back = self.put_away(late);
        let (saved, pause) = (self.world.record.saved.len(), self.up_to(&[0, 1000, 5000]));
        self.world.run_for(pause);
        for _ in 0..4 {
            self.work();
        }
        self.world.run_until(ms(3000), |world| world.record.saved.len() > saved);
        match self.pick(&[0, 0, 1, 1, 2]) {
            0 => self.world.restore(victim, &backup, false),
            1 => {
                self.world.crash(victim, Crash::Kill);
                self.world.spoil_last_record(victim);
            }
            _ => self.world.wipe(victim),
        }
        let (stays, returns) = if self.chance(75) {
            (self.put_away(holder), bring_back)
        } else {
            (bring_back, Box::new(|_: &mut World| {}) as Undo)
        };
        returns(&mut self.world);
        self.world.start(victim);
        for _ in 0..self.pick(&[0, 10]) {
            self.work();
            self.world.run_for(ms(500));
        }
        self.later(stays);
        true
    }

    pub(crate) fn strike(&mut self) {
        let Ok(&(fault, _)) = self.faults.choose_weighted(&mut self.world.random, |(_, weight)| *weight) else {
            return;
        };
        let nodes: Vec<_> =
            self.world.nodes.iter().copied().filter(|node| !self.world.machines[node.0].retired).collect();
        let (node, other, tablet) = (self.pick_node(&nodes), self.pick_node(&nodes), self.pick(&self.tablets.clone()));
        let host = self.pick(&[node, node, tablet.host]);
        let how = self.pick(&[Crash::Kill, Crash::PowerLoss, Crash::PowerLoss, Crash::WorstPowerLoss]);
        let downtime = self.up_to(&[1, 200, 2000, 10_000]);
        match fault {
            Fault::Reset => {
                let peer = self.pick(&[None, Some(other)]);
                self.world.drop_connections(host, peer);
            }
            Fault::OneWayCut => {
                let direction = self.pick(&[(host, other), (other, host)]);
                self.cut_for_a_while(vec![direction]);
            }
            Fault::Partition => self.cut_for_a_while(vec![(host, other), (other, host)]),
            Fault::Isolation => {
                self.cut_for_a_while(nodes.iter().flat_map(|&node| [(host, node), (node, host)]).collect())
            }
            Fault::Split => {
                let hosts = nodes.into_iter().chain(self.tablets.clone().into_iter().map(|tablet| tablet.host));
                let (left, right): (Vec<_>, Vec<_>) =
                    BTreeSet::from_iter(hosts).into_iter().partition(|_| self.chance(50));
                let across = left.iter().flat_map(|&a| right.iter().flat_map(move |&b| [(a, b), (b, a)]));
                self.cut_for_a_while(across.collect());
            }
            Fault::ZoneOutage => self.fail_zone_of(node),
            Fault::StalledLink => {
                let (time, apart) = (self.up_to(&[300, 1000, 3000]), self.up_to(&[0, 1, 10]));
                self.world.stall(tablet, time, apart);
            }
            Fault::NewAddress => {
                self.world.change_address(tablet);
                if self.chance(50) && self.world.is_up(tablet) {
                    self.world.call(tablet, |replica, now| replica.wake(now));
                }
            }
            Fault::Pause => {
                self.world.set_paused(host, true);
                self.later(move |world| world.set_paused(host, false));
            }
            Fault::StalledDisk => {
                self.world.set_disk_stalled(host, true);
                self.later(move |world| world.set_disk_stalled(host, false));
            }
            Fault::Crash => self.world.crash_for(host, how, downtime),
            Fault::CleanStop => {
                self.world.stop_cleanly(node);
                self.world.crash_for(node, Crash::Kill, downtime);
            }
            Fault::CrashAtWrite if self.world.disk(host).has_crashed() => return,
            Fault::CrashAtWrite => {
                let writes = self.world.random.random_range(0..16);
                self.world.crash_after_writes(host, writes, how, downtime);
            }
            Fault::ClusterPowerLoss => {
                for node in nodes {
                    let downtime = self.up_to(&[100, 3000]);
                    self.world.crash_for(node, Crash::PowerLoss, downtime);
                }
            }
            Fault::FailedFsync => {
                let count = self.pick(&[1, 1, 3]);
                self.world.trace(host, format_args!("WILL FAIL {count} fsyncs"));
                self.world.disk(host).fail_syncs(count);
                self.world.machines[host.0].fails_syncs = true;
            }
            Fault::FullDisk => {
                let free = self.pick(&[0, 100, 3000, 50_000]);
                match self.chance(30) {
                    true => self.world.set_quota(host, free),
                    false => self.world.set_free_bytes(host, Some(free)),
                }
                self.later(move |world| world.set_free_bytes(host, None));
            }
            Fault::WipedNode
            | Fault::RestoredNode
            | Fault::FileGoneBack
            | Fault::CorruptNode
            | Fault::ReplacedDeadNode
                if !self.world.may_lose_data(node) =>
            {
                return;
            }
            Fault::LossBesideAbsence if !self.lose_beside_absence(tablet) => return,
            Fault::RestartBesideThird if !self.restart_beside_the_third(tablet) => return,
            Fault::LoneRecord if !self.crash_with_a_lone_record(tablet) => return,
            Fault::Site(fault) if !self.strike_site(fault, tablet) => return,
            Fault::LossBesideAbsence | Fault::RestartBesideThird | Fault::LoneRecord | Fault::Site(_) => {}
            Fault::RestoredCluster if self.cluster_backup.is_empty() => {
                return self.cluster_backup = self.world.back_up_cluster();
            }
            Fault::RestoredCluster => {
                self.world.restore_cluster(&self.cluster_backup);
                if self.has_retention {
                    self.world.repeat_member_edits();
                }
            }
            Fault::ReplacedDeadNode if !self.world.is_in_map(node) || !self.world.is_map_in_force() => return,
            Fault::ReplacedDeadNode => {
                self.world.destroy(node);
                self.world.change_map(true, Some(node));
            }
            Fault::WipedNode => {
                self.world.wipe(node);
                self.world.crash_for(node, how, downtime);
            }
            Fault::FileGoneBack => {
                self.take_file_back(node);
                self.world.crash_for(node, how, downtime);
            }
            Fault::RestoredNode | Fault::RestoredDevice => {
                let host = if fault == Fault::RestoredNode { node } else { tablet.host };
                let Some(backup) = self.backups.get(&host) else {
                    let hosts = nodes.into_iter().chain(self.tablets.iter().map(|tablet| tablet.host));
                    self.owed_in_backups = self.world.record.owed().map(|(id, _)| *id).collect();
                    return self.backups.extend(hosts.map(|host| (host, self.world.copy_disk(host))));
                };
                let has_flag = self.world.random.random_ratio(1, 4);
                let owed = Vec::from_iter(self.world.record.owed().map(|(id, _)| *id));
                self.world.put_back(host, backup, has_flag);
                for id in owed.into_iter().filter(|id| self.owed_in_backups.contains(id)) {
                    self.world.record.changes.entry(id).and_modify(|change| change.required = true);
                }
                self.world.crash_for(host, how, downtime);
            }
            Fault::CorruptNode if self.world.options.shipment_bytes.is_some() && self.world.random.random_bool(0.5) => {
                self.world.spoil_log_sector(node)
            }
            Fault::CorruptNode => self.world.flip_random_byte(node),
            Fault::CorruptDevice => self.world.flip_random_byte(tablet),
            Fault::DamagedDeviceFile if !self.damage_device_file(tablet.host) => return,
            Fault::DamagedDeviceFile => self.world.crash_for(tablet.host, Crash::Kill, downtime),
            Fault::LostCursors if !self.world.is_up(tablet) => return,
            Fault::LostCursors => {
                self.world.trace(tablet.host, format_args!("FORGETS CURSORS"));
                drop(self.world.call(tablet, |replica, now| replica.forget_cursors(now)));
                self.world.drop_connections(tablet, None);
            }
            Fault::RoleChange => {
                let role = self.pick(&[None, None, Some(Role::Reader), Some(Role::Writer)]);
                let is_writer = self.world.record.role(tablet) == Some(Role::Writer);
                self.world.grant(&[tablet], if is_writer { role } else { Some(Role::Writer) });
            }
            Fault::MapChange | Fault::LargeMapChange | Fault::Withdrawal if !self.world.is_map_in_force() => return,
            Fault::LargeMapChange | Fault::Withdrawal => self.change_much(fault == Fault::Withdrawal),
            Fault::MapChange => {
                let add = self.world.map().nodes.len() == 3 || self.chance(50);
                let listed = Vec::from_iter(self.world.nodes.iter().copied().filter(|it| self.world.is_in_map(*it)));
                let leaver = (!add || self.chance(50)).then(|| self.pick_node(&listed));
                if let Some(new) = self.world.change_map(add, leaver) {
                    self.shape(new);
                }
                self.strike_at_seal();
            }
        }
        self.count(fault);
    }
}
