//! One file of a node, or one kind of file, is gone, cut short or from an earlier time, and the rest is as it was left.

use std::collections::BTreeSet;

use instep_disk::{Disk, SimDisk};
use instep_model::SpaceId;
use instep_wire::Record;

use crate::network::{Cluster, seconds};

const NODE: usize = 2;

/// A stopped node that has been refilled by a copy, and has logged more since.
struct Life {
    cluster: Cluster,
    space: SpaceId,
    saved: Vec<Record>,
    /// Its disk at earlier times, oldest first.
    backups: Vec<SimDisk>,
}

impl Life {
    fn new(rebuilds_index: bool) -> Self {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        let mut life = Self { cluster, space, saved: Vec::new(), backups: Vec::new() };
        life.write(20);
        life.cluster.wipe(NODE);
        life.cluster.start(NODE);
        life.back_up();
        life.cluster.until_ready();
        life.write(0);
        if rebuilds_index {
            life.cluster.stop(NODE);
            life.disk().remove_dir("store/index-1").unwrap();
            life.cluster.start(NODE);
        }
        life.write(20);
        life.cluster.stop(NODE);
        life
    }

    fn disk(&self) -> &SimDisk {
        &self.cluster.machines[NODE].disk
    }

    fn back_up(&mut self) {
        self.backups.push(self.disk().snapshot());
    }

    fn write(&mut self, count: usize) {
        self.saved.extend(self.cluster.write(0, self.space, count, 5000));
        self.cluster.run(seconds(2));
        self.back_up();
    }

    fn has_all(&self) -> bool {
        let digest = |node| self.cluster.node(node).store().space_digest(self.space);
        digest(NODE) == digest(0) && self.saved.iter().all(|record| self.cluster.shows(NODE, self.space, record))
    }

    /// Starts the node on `disk`. Before it has spoken to anybody, it has to be right or to know of a loss.
    fn start_on(&mut self, disk: &SimDisk, harm: &str) -> bool {
        self.cluster.rewind(NODE, disk);
        self.cluster.start(NODE);
        let is_recovering = self.cluster.status(NODE).recovering;
        assert!(is_recovering || self.has_all(), "{harm}: the loss is not noticed");
        self.cluster.until_ready();
        assert!(self.has_all(), "{harm}: the node is ready without all that was saved");
        is_recovering
    }
}

/// A copy of `disk` on which the files whose paths begin with `part` are those of `backup`.
fn mixed(disk: &SimDisk, backup: &SimDisk, part: &str) -> SimDisk {
    let (disk, paths) = (disk.snapshot(), |of: &SimDisk| of.files().into_iter().filter(|it| it.0.starts_with(part)));
    for (path, _) in paths(&disk) {
        disk.remove(&path).unwrap();
    }
    for (path, _) in paths(backup) {
        disk.replace(&path, &backup.read(&path).unwrap().unwrap()).unwrap();
    }
    disk
}

#[test]
fn whichever_file_is_gone_short_or_old_a_node_is_right_or_knows_of_its_loss_before_it_speaks() {
    for rebuilds_index in [false, true] {
        let mut life = Life::new(rebuilds_index);
        let (disk, backups) = (life.disk().snapshot(), std::mem::take(&mut life.backups));
        let mut parts: BTreeSet<_> = disk.files().into_iter().map(|(path, _)| path).collect();
        assert!(parts.iter().any(|path| path.starts_with("store/log/copy-")));
        for (path, len) in disk.files().into_iter().filter(|(path, _)| parts.contains(path)) {
            for kept in [0, len / 2] {
                let harmed = disk.snapshot();
                harmed.open(&path).unwrap().truncate(kept).unwrap();
                life.start_on(&harmed, &format!("{path} cut to {kept} bytes"));
            }
        }
        parts.extend(["ledger-", "store/index-", "store/log/"].map(String::from));
        for (age, backup) in backups.iter().chain([&SimDisk::new(0)]).enumerate() {
            for part in &parts {
                life.start_on(&mixed(&disk, backup, part), &format!("{part} as in backup {age}"));
            }
        }
    }
}

#[test]
fn a_ledger_from_before_a_refill_does_not_send_a_peer_into_the_middle_of_the_new_log() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let (backup, disk) = (cluster.machines[NODE].disk.snapshot(), cluster.machines[NODE].disk.clone());
    cluster.wipe(NODE);
    cluster.start(NODE);
    cluster.until_ready();
    cluster.write(0, space, 5, 100);
    cluster.run(seconds(2));
    cluster.rewind(NODE, &mixed(&disk, &backup, "ledger-"));
    cluster.start(NODE);
    assert!(cluster.status(NODE).recovering);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 5);
}

#[test]
fn a_power_cut_at_any_write_of_a_start_is_no_loss() {
    let mut life = Life::new(false);
    for writes in 0..20 {
        let machine = &life.cluster.machines[NODE];
        machine.disk.crash_after(writes);
        drop(instep_node::Node::open(machine.disk.shared(), machine.config.clone(), writes, life.cluster.now));
        life.cluster.stop(NODE);
        assert!(!life.start_on(&life.disk().snapshot(), "a power cut"), "after {writes} writes");
        life.cluster.stop(NODE);
    }
}

fn problems(cluster: &Cluster) -> Vec<String> {
    instep_node::verify(cluster.machines[NODE].disk.snapshot().shared()).unwrap().problems
}

fn assert_verify_tells_of_one_copy_of_the_ledger(harm: fn(&SimDisk)) {
    let mut cluster = Cluster::new(3);
    cluster.run(seconds(2));
    cluster.stop(NODE);
    harm(&cluster.machines[NODE].disk);
    let expected = ["one copy of the ledger cannot be read; the node will write it again"];
    assert_eq!(problems(&cluster), expected, "verify overlooks it");
    cluster.start(NODE);
    assert_eq!(problems(&cluster), [""; 0]);
}

#[test]
fn verify_tells_of_one_copy_of_the_ledger_that_is_gone_until_a_start_has_written_it_again() {
    assert_verify_tells_of_one_copy_of_the_ledger(|disk| disk.remove("ledger-0").unwrap());
}

#[test]
fn verify_notes_one_copy_of_the_ledger_that_is_damaged_until_a_start_has_written_it_again() {
    let mut cluster = Cluster::new(3);
    cluster.run(seconds(2));
    cluster.stop(NODE);
    let notes = |cluster: &Cluster| instep_node::verify(cluster.machines[NODE].disk.snapshot().shared()).unwrap().notes;
    assert_eq!(notes(&cluster), [""; 0]);
    cluster.machines[NODE].disk.flip_byte("ledger-1", 20);
    assert!(notes(&cluster).iter().any(|note| note.contains("one copy of the ledger")), "verify overlooks it");
    cluster.start(NODE);
    assert_eq!(notes(&cluster), [""; 0]);
}

#[test]
fn verify_takes_no_copy_of_the_ledger_that_a_power_cut_has_torn_for_damage() {
    let mut cluster = Cluster::new(3);
    cluster.run(seconds(2));
    cluster.stop(NODE);
    // A torn write can leave the start of one ledger before the rest of another.
    let disk = &cluster.machines[NODE].disk;
    let other = disk.read("ledger-0").unwrap().unwrap();
    disk.open("ledger-1").unwrap().write_at(0, &other[..8]).unwrap();
    assert_eq!(problems(&cluster), [""; 0]);
}
