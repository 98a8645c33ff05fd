//! What can be done to machines, disks and the network.

use std::{ops::Range, time::Duration};

use instep_disk::{Disk, SimDisk};
use instep_model::{ChangeId, NodeInfo, TreeId};
use instep_node::Node;
use instep_store::{Half, Harm, device::Store};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    Host, Link, Tablet, World,
    machine::{Corruption, Kind},
    ms,
    process::Process,
    secs,
    world::Event,
};

/// No seed's log outgrows its first file, but copies have files of their own.
const LOG: &str = "store/log/";

/// How a machine goes down.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. Its connections close, and its unsynced writes stay unsynced.
    Kill,
    /// The power fails. Its connections go silent, and its unsynced writes are kept, lost or torn.
    PowerLoss,
    /// As `PowerLoss`, and every unsynced write is lost.
    WorstPowerLoss,
}

impl World {
    /// Takes a machine down until [`World::start`].
    pub fn crash(&mut self, host: impl Into<Host>, how: Crash) {
        let host = host.into();
        self.trace(host, format_args!("CRASH {how:?}"));
        self.remember_expired(host);
        self.abandon_connections(host, how == Crash::Kill);
        let machine = &mut self.machines[host.0];
        if how != Crash::Kill || machine.fails_syncs {
            for (_, app) in self.apps.iter_mut().filter(|(tablet, _)| tablet.host == host) {
                app.seen.clear();
                app.last_member_edit = None;
            }
        }
        match how {
            Crash::Kill => machine.disk.kill(),
            Crash::PowerLoss => machine.disk.power_loss(),
            Crash::WorstPowerLoss => machine.disk.lose_unsynced(),
        }
        // The disk is dead while the process is dropped, so that no destructor can tidy up.
        machine.disk.crash_after(0);
        machine.process = None;
        machine.waiters = None;
        machine.held_jobs.clear();
        machine.held_inputs.clear();
        machine.disk.kill();
        machine.life += 1;
        machine.paused = false;
        self.retransmit();
    }

    /// Takes a machine down, and starts it again after `downtime`.
    pub fn crash_for(&mut self, host: impl Into<Host> + Copy, how: Crash, downtime: Duration) {
        self.crash(host, how);
        self.schedule(self.now + downtime, Event::Start(host.into()));
    }

    /// Stops a node as its operator would, which gives it a moment to pledge.
    pub fn stop_cleanly(&mut self, node: Host) {
        if let Some(Process::Node(running)) = &mut self.machines[node.0].process {
            running.prepare_to_stop();
            self.wake_soon(node);
        }
        self.run_for(ms(1));
        self.run_until(secs(2), |world| world.try_node(node).is_none_or(Node::may_stop));
        self.crash(node, Crash::Kill);
    }

    /// [`World::crash_for`], in the middle of the disk operation that follows `writes` more.
    pub fn crash_after_writes(&mut self, host: impl Into<Host>, writes: u64, how: Crash, downtime: Duration) {
        let host = host.into();
        self.trace(host, format_args!("WILL CRASH after {writes} writes"));
        self.machines[host.0].planned_crash = (how, downtime);
        self.machines[host.0].disk.crash_after(writes);
    }

    /// Freezes a process, or lets it go on. Its clock keeps running.
    pub fn set_paused(&mut self, host: impl Into<Host>, paused: bool) {
        let host = host.into();
        self.trace(host, format_args!("PAUSED {paused}"));
        self.machines[host.0].paused = paused && self.machines[host.0].process.is_some();
        if !paused {
            for held in std::mem::take(&mut self.machines[host.0].held_inputs) {
                self.input(host, held);
            }
            self.release_jobs(host);
            self.wake_soon(host);
            self.retransmit();
        }
    }

    /// Holds back a machine's fsyncs and other jobs, or lets them go on.
    pub fn set_disk_stalled(&mut self, host: impl Into<Host>, stalled: bool) {
        let host = host.into();
        self.trace(host, format_args!("DISK STALLED {stalled}"));
        self.machines[host.0].disk_stalled = stalled;
        self.release_jobs(host);
    }

    /// Holds back a machine's jobs with this label, and lets the others go on.
    pub fn hold_jobs(&mut self, host: Host, label: Option<&'static str>) {
        self.machines[host.0].held_label = label;
        self.release_jobs(host);
    }

    /// How many of a machine's jobs are held back.
    pub fn held_jobs(&self, host: Host) -> usize {
        self.machines[host.0].held_jobs.len()
    }

    /// Runs those now. Later ones with their label are held back too.
    pub fn run_held_jobs(&mut self, host: Host) {
        let (label, life) = (self.machines[host.0].held_label.take(), self.machines[host.0].life);
        for job in std::mem::take(&mut self.machines[host.0].held_jobs) {
            self.run_job(host, life, job);
        }
        self.machines[host.0].held_label = label;
    }

    fn release_jobs(&mut self, host: Host) {
        for job in std::mem::take(&mut self.machines[host.0].held_jobs) {
            self.start_job(host, job);
        }
    }

    /// Leaves this many free bytes on a disk, or any number.
    pub fn set_free_bytes(&mut self, host: impl Into<Host>, free: Option<u64>) {
        let host = host.into();
        self.trace(host, format_args!("FREE BYTES {free:?}"));
        self.machines[host.0].has_been_limited |= free.is_some();
        self.disk(host).set_capacity(free.map(|free| self.disk(host).used_bytes() + free));
    }

    /// The same by a quota, which only a failed write reveals.
    pub fn set_quota(&mut self, host: impl Into<Host>, free: u64) {
        let host = host.into();
        self.trace(host, format_args!("QUOTA leaves {free} bytes"));
        self.machines[host.0].has_been_limited = true;
        self.disk(host).set_quota(self.disk(host).used_bytes() + free);
    }

    /// Changes a machine's way to the network.
    pub fn set_link(&mut self, host: impl Into<Host>, link: Link) {
        self.machines[host.into().0].link = link;
    }

    /// Sets what a device's wall clock read when the world began, in milliseconds since 1970.
    pub fn set_wall_clock(&mut self, host: impl Into<Host>, time_ms: u64) {
        self.machines[host.into().0].wall_clock_ms = time_ms;
    }

    /// Stops or restores the traffic in one direction.
    pub fn set_cut(&mut self, from: impl Into<Host>, to: impl Into<Host>, cut: bool) {
        let (from, to) = (from.into(), to.into());
        self.trace(from, format_args!("CUT towards {} {cut}", self.name(to)));
        if cut {
            self.network.cuts.insert((from, to));
        } else if self.network.cuts.remove(&(from, to)) {
            self.retransmit();
        }
    }

    /// Stops the traffic between a machine and `others`, both ways.
    pub fn separate(&mut self, host: impl Into<Host> + Copy, others: &[Host]) {
        for &other in others {
            self.set_cut(host, other, true);
            self.set_cut(other, host, true);
        }
    }

    /// Cuts a machine off from all nodes.
    pub fn isolate(&mut self, host: impl Into<Host> + Copy) {
        self.separate(host, &self.nodes.clone());
    }

    /// Lets a machine reach `node` and no other node. Its connections are reset, so that it notices at once.
    pub fn reach_only(&mut self, host: impl Into<Host> + Copy, node: Host) {
        self.isolate(host);
        self.set_cut(host, node, false);
        self.set_cut(node, host, false);
        for other in self.nodes.clone().into_iter().filter(|other| *other != node) {
            self.drop_connections(host, Some(other));
        }
    }

    /// Ends the cuts between a machine and the nodes.
    pub fn reconnect(&mut self, host: impl Into<Host> + Copy) {
        for node in self.nodes.clone() {
            self.set_cut(host, node, false);
            self.set_cut(node, host, false);
        }
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        for (from, to) in self.network.cuts.clone() {
            self.set_cut(from, to, false);
        }
        for site in self.sites() {
            self.set_uplink_cut(site, false);
        }
    }

    /// Whether a node may lose data now without the cluster having lost more than one machine.
    pub(crate) fn may_lose_data(&mut self, node: Host) -> bool {
        self.note_recovery();
        self.record.lossy_node.is_none_or(|lossy| lossy == node)
    }

    /// Once the node that lost data says that it has recovered, every saved change has to have two copies again.
    pub fn note_recovery(&mut self) {
        let Some(node) = self.record.lossy_node.filter(|node| !self.machines[node.0].is_corrupted()) else { return };
        let Some(status) = self.try_node(node).map(|node| node.status()) else { return };
        if status.ready {
            self.trace(node, format_args!("HAS RECOVERED"));
            self.record.lossy_node = None;
            self.check_all_copies(format_args!("{} says that it has recovered", self.name(node)));
        }
    }

    /// A node whose damage is mended has lost no data, so that another may.
    pub fn note_mends(&mut self) {
        let Some(node) = self.record.lossy_node.filter(|node| self.machines[node.0].is_corrupted()) else { return };
        if instep_node::verify(self.disk(node).snapshot().shared())
            .is_ok_and(|it| it.problems.is_empty() && it.notes.is_empty())
        {
            self.machines[node.0].corruption = Corruption::None;
            self.note_recovery();
        }
    }

    /// Whether damage can have cost a device an unsaved write. One flipped byte cannot, since it keeps them twice.
    pub(crate) fn may_have_lost_writes(&self, device: Host) -> bool {
        let machine = &self.machines[device.0];
        let may_lack_spares = machine.has_been_limited || machine.fails_syncs || machine.has_harmed_copy;
        machine.corruption == Corruption::Any || machine.is_corrupted() && may_lack_spares
    }

    pub(crate) fn check_all_copies(&self, why: std::fmt::Arguments<'_>) {
        if self.options.check_each_step {
            for change in &self.record.saved {
                self.check_two_copies(*change, why);
            }
        }
    }

    /// Switches off and erases the nodes that say that they have left the cluster.
    pub fn retire_removed_nodes(&mut self) {
        for node in self.nodes.clone() {
            if !self.is_in_map(node) && self.try_node(node).is_some_and(|node| node.status().removed) {
                self.crash(node, Crash::PowerLoss);
                self.machines[node.0].retired = true;
                self.disk(node).rewind(&SimDisk::new(0));
                self.record.lossy_node.take_if(|lossy| *lossy == node);
                self.check_all_copies(format_args!("{} says that it can be switched off", self.name(node)));
            }
        }
    }

    /// Takes a machine down, and erases its disk.
    pub fn wipe(&mut self, host: impl Into<Host>) {
        self.restore(host, &SimDisk::new(0), false);
    }

    /// Takes a machine down for ever, disk and all.
    pub fn destroy(&mut self, node: Host) {
        self.wipe(node);
        self.machines[node.0].retired = true;
    }

    /// Takes a machine down, and puts a [`SimDisk::snapshot`] in place of its disk. `recover` is for a node's next start.
    pub fn restore(&mut self, host: impl Into<Host>, backup: &SimDisk, recover: bool) {
        let host = host.into();
        if self.nodes.contains(&host) {
            assert!(self.may_lose_data(host) || self.record.is_restored(), "a second node may not lose its disk");
            self.record.lossy_node = Some(host);
        }
        self.crash(host, Crash::PowerLoss);
        self.trace(host, format_args!("DISK REPLACED by one of {} bytes", backup.used_bytes()));
        self.disk(host).rewind(backup);
        self.machines[host.0].has_lapsed_record = false;
        self.record.excuse(host);
        // An older folder has not heard of the refusals.
        self.record.refused.retain(|id| self.record.changes[id].author.host != host);
        for tablet in self.tablets_on(host) {
            self.apps.entry(tablet).and_modify(|app| (app.selections, app.synced) = Default::default());
        }
        if let Kind::Node { recover: flag, .. } = &mut self.machines[host.0].kind {
            *flag = recover;
        }
    }

    /// A backup of every node.
    pub fn back_up_cluster(&self) -> Vec<SimDisk> {
        self.nodes.iter().map(|node| self.disk(*node).snapshot()).collect()
    }

    /// [`World::restore_closed_cluster`], which the operator then opens.
    pub fn restore_cluster(&mut self, backups: &[SimDisk]) {
        self.restore_closed_cluster(backups);
        self.open_cluster();
    }

    /// Restores every node from its backup, and starts it with the flag for that.
    pub fn restore_closed_cluster(&mut self, backups: &[SimDisk]) {
        self.restore_closed_nodes(&self.nodes.clone(), backups);
    }

    /// The same for some nodes, from the backups of all.
    pub fn restore_closed_nodes(&mut self, nodes: &[Host], backups: &[SimDisk]) {
        self.record.note_restore();
        let chosen = self.nodes.clone().into_iter().zip(backups).filter(|(node, _)| nodes.contains(node));
        for (node, backup) in chosen {
            self.restore(node, backup, true);
        }
        for node in self.nodes.clone() {
            self.start(node);
        }
    }

    /// Allows a machine whose disk is harmed the failed reads and losses that follow from that.
    pub fn note_corruption(&mut self, host: Host) {
        if self.nodes.contains(&host) {
            assert!(self.may_lose_data(host), "a second node may not lose data");
            self.record.lossy_node = Some(host);
        }
        self.machines[host.0].corruption = Corruption::Any;
    }

    /// Corrupts a random byte on a disk.
    pub fn flip_random_byte(&mut self, host: impl Into<Host>) {
        let host = host.into();
        let files = self.disk(host).files();
        if let Some((path, len)) = files.choose(&mut self.random).filter(|(_, len)| *len > 0) {
            let offset = self.random.random_range(0..*len);
            self.trace(host, format_args!("FLIP byte {offset} of {len} in {path}"));
            let is_first = !self.machines[host.0].is_corrupted();
            self.note_corruption(host);
            if is_first && !path.contains("payloads/") {
                self.machines[host.0].corruption = Corruption::OneByte;
            }
            self.disk(host).flip_byte(path, offset);
        }
    }

    /// Corrupts up to 512 bytes in a row of a node's log, which may take in several records.
    pub fn spoil_log_sector(&mut self, node: Host) {
        let mut files = self.disk(node).files();
        files.retain(|(path, len)| path.starts_with(LOG) && *len > 0);
        let Some((path, len)) = files.choose(&mut self.random).cloned() else { return };
        let start = self.random.random_range(0..len);
        let end = len.min(start + self.random.random_range(1..=512));
        self.trace(node, format_args!("FLIP bytes {start} to {end} of {len} in {path}"));
        self.note_corruption(node);
        for offset in start..end {
            self.disk(node).flip_byte(&path, offset);
        }
    }

    /// The file that has this byte of a node's log, the offset at which that starts, and where the next does.
    pub(crate) fn log_file(&self, node: Host, offset: u64) -> (String, u64, u64) {
        let start_of = |path: &str| path.strip_prefix(LOG)?.split('-').find_map(|part| part.parse::<u64>().ok());
        let files = self.disk(node).files().into_iter().filter_map(|(path, _)| Some((start_of(&path)?, path)));
        let (earlier, later): (Vec<_>, Vec<_>) = files.partition(|(start, _)| *start <= offset);
        let (start, path) = earlier.into_iter().max().unwrap_or_default();
        (path, start, later.into_iter().map(|(start, _)| start).min().unwrap_or(u64::MAX))
    }

    /// Has reads of these bytes of a node's log fail, as far as they are in one file. Unlike other harm, that is allowed beside another node's loss.
    pub fn fail_log_reads(&mut self, node: Host, bytes: Range<u64>) {
        self.machines[node.0].has_bad_sectors = true;
        let (path, start, _) = self.log_file(node, bytes.start);
        self.disk(node).fail_reads(&path, bytes.start - start..bytes.end - start);
    }

    /// The same, for a flipped byte in one change's record.
    pub fn spoil_record(&mut self, node: Host, change: ChangeId) {
        self.machines[node.0].has_bad_sectors = true;
        let signature = self.record.changes[&change].signature.expect("it has been offered");
        let (path, at) = self.find_in_log(node, &signature.0).expect("the log has it");
        self.disk(node).flip_byte(&path, at);
    }

    /// The first file of a node's log that has these bytes, and where.
    pub(crate) fn find_in_log(&self, node: Host, bytes: &[u8]) -> Option<(String, u64)> {
        let mut paths = self.disk(node).files().into_iter().map(|(path, _)| path).filter(|path| path.starts_with(LOG));
        paths.find_map(|path| {
            let at = memchr::memmem::find(&self.disk(node).read(&path).ok()??, bytes)?;
            Some((path, at as u64))
        })
    }

    /// Corrupts a byte near the end of a stopped node's log, where that looks like a torn write.
    pub fn spoil_last_record(&mut self, node: Host) {
        let files = self.disk(node).files().into_iter();
        let Some((path, _)) = files.rev().find(|(path, len)| path.starts_with(LOG) && *len > 0) else {
            return;
        };
        let bytes = self.disk(node).read(&path).ok().flatten().unwrap_or_default();
        let Some(end) = bytes.iter().rposition(|byte| *byte != 0) else { return };
        let offset = end.saturating_sub(self.random.random_range(0..100));
        self.trace(node, format_args!("FLIP byte {offset} of the last record in {path}"));
        self.note_corruption(node);
        self.disk(node).flip_byte(&path, offset as u64);
    }

    /// Corrupts every stored copy of a change's payload on a disk.
    pub fn flip_payload_byte(&mut self, host: impl Into<Host>, change: ChangeId) {
        let host = host.into();
        self.note_corruption(host);
        let payload = self.record.changes[&change].payload.clone().unwrap_or_default();
        let mut places = Vec::new();
        self.disk(host).snapshot().any_durable(|path, bytes| {
            places
                .extend(memchr::memmem::find_iter(bytes, &payload).map(|at| (path.to_owned(), at + payload.len() / 2)));
            false
        });
        assert!(!places.is_empty(), "{} does not have {change:?}", self.name(host));
        for (path, offset) in places {
            self.disk(host).flip_byte(&path, offset as u64);
        }
    }

    /// Stops a tablet, harms one half of these objects' entries in its store, and starts it again.
    pub fn harm_entries(&mut self, tablet: Tablet, objects: &[TreeId], half: Half, harm: Harm) {
        self.start(tablet);
        self.call(tablet, |replica, _| replica.flush()).expect("a sound disk");
        self.crash(tablet, Crash::Kill);
        self.note_corruption(tablet.host);
        let mut store =
            Store::open(self.disk(tablet).shared(), instep_store::Config::device(0)).expect("a sound store");
        store.harm(tablet.space, &self.record.trees[&objects[0]].ty, objects, half, harm).expect("the harm is done");
        store.sync().expect("the harm is durable");
        drop(store);
        self.start(tablet);
    }

    /// Ends every fault that can be ended, and starts every machine that is down.
    pub fn end_faults(&mut self) {
        self.end_lies();
        self.end_faults_but_lies();
    }

    /// The same, while boxes go on lying.
    pub fn end_faults_but_lies(&mut self) {
        self.heal();
        self.wiretap.lies.clear();
        for host in (0..self.machines.len()).map(Host) {
            let machine = &mut self.machines[host.0];
            machine.disk.set_capacity(None);
            machine.disk.fail_syncs(0);
            if machine.disk.has_crashed() {
                self.crash(host, Crash::PowerLoss);
            }
            self.disk(host).crash_after(u64::from(u32::MAX));
            if self.machines[host.0].disk_stalled {
                self.set_disk_stalled(host, false);
            }
            if self.machines[host.0].paused {
                self.set_paused(host, false);
            }
            self.start(host);
            self.hand_out_cluster_file(host);
        }
    }

    /// A device that slept through the replacement of every node that it knows has to be given the new cluster file.
    fn hand_out_cluster_file(&mut self, host: Host) {
        let is_gone = |node: &NodeInfo| self.map().node(node.index).is_none();
        if self.any_replica(host).is_some_and(|replica| replica.map().nodes.iter().all(is_gone)) {
            if let Kind::Device { first_map, .. } | Kind::Box { first_map } = &mut self.machines[host.0].kind {
                *first_map = self.maps.len() - 1;
            }
            self.crash(host, Crash::Kill);
            self.start(host);
        }
    }
}
