//! Backups of clusters that have run under 0.7.0, whose ledger says nothing of openings, moved spaces or earlier maps.

use instep_disk::SimDisk;
use instep_model::{ClusterMap, SpaceId};
use instep_store::Store;
use instep_wire::{BootId, Position};

use super::{closures::with_two_in_one_zone, moved_spaces::with_moved_spaces};
use crate::network::{Cluster, info, seconds};

/// A copy of a quiet node's folder with a ledger of format 3, on a steady map whose change was `complete` or not. Each
/// node has had one boot, which all remember.
fn as_of_0_7_0(disk: &SimDisk, node: usize, (map, complete): (&ClusterMap, bool), boots: &[u64]) -> SimDisk {
    let copy = disk.snapshot();
    let mut store = Store::open(copy.shared(), instep_store::Config::node(0)).unwrap();
    // An imprint that cannot be read counts as none.
    store.put_meta(b"ledger", &[]).and_then(|()| store.commit()).and_then(|()| store.sync()).unwrap();
    // An empty map or set, a false and the first variant are each one zero.
    let head = (info(node).id, node as u16, (map, 0u8, complete), true, [0u8; 3], vec![(BootId(boots[node]), 0u64)]);
    let position = |node: u16| Position { node, boot: BootId(boots[usize::from(node)]), offset: 0 };
    let witnessed = Vec::from_iter(map.nodes.iter().map(|it| (it.index, position(it.index))));
    let head = (head, [store.log_end(); 3], 0u8, witnessed, [0u8; 8]);
    let body = instep_wire::encode(&(3u8, 1u64, head, [0u8; 6]));
    let checksum = xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes();
    let frame = [&checksum[..], &(body.len() as u32).to_le_bytes(), &body].concat();
    let (files, folder) = (copy.files(), copy.shared());
    let is_new = |path: &&String| path.starts_with("ledger-") || path.starts_with("born-");
    for path in files.iter().map(|(path, _)| path).filter(is_new) {
        folder.remove(path).unwrap();
    }
    let ledger = folder.create("ledger-0").unwrap();
    ledger.write_at(0, &frame).and_then(|()| ledger.sync()).and_then(|()| folder.sync_dir("")).unwrap();
    copy.snapshot()
}

impl Cluster {
    fn back_up_as_0_7_0(&mut self, complete: bool, boot: u64) -> Vec<SimDisk> {
        self.back_up_with_boots(complete, &vec![boot; self.machines.len()])
    }

    fn back_up_with_boots(&mut self, complete: bool, boots: &[u64]) -> Vec<SimDisk> {
        let backups = self.back_up().into_iter().enumerate();
        backups.map(|(node, disk)| as_of_0_7_0(&disk, node, (&self.map, complete), boots)).collect()
    }

    /// Starts the map's nodes on these folders, as after a stop.
    fn upgrade(&mut self, folders: &[SimDisk]) {
        let nodes = self.live();
        for node in &nodes {
            self.rewind(*node, &folders[*node]);
        }
        for node in &nodes {
            self.start(*node);
        }
        assert!(nodes.iter().all(|node| !self.status(*node).has_loss));
        self.until_ready();
    }
}

/// No ledger of 0.7.0 tells of a restore that has been opened, so the cluster's are like those of the `early` time, in a new boot.
#[test]
fn a_space_that_a_restore_under_0_7_0_has_lost_is_closed_when_a_late_backup_brings_it_back() {
    let mut cluster = Cluster::new(3);
    let kept = cluster.create_space("yard");
    let early = cluster.back_up_as_0_7_0(true, 2);
    let lost = cluster.create_space("depot");
    let late = cluster.back_up_as_0_7_0(true, 1);
    cluster.upgrade(&early);
    for (backups, is_closed) in [(early, false), (late, true)] {
        cluster.restore(&[1], &backups);
        cluster.until_ready();
        assert_eq!([kept, lost].map(|space| cluster.status(0).closure.closes(&space)), [false, is_closed]);
    }
    cluster.assert_closed(lost);
    assert_eq!(cluster.read(0, kept), Ok(0));
}

/// Whether a space that node 2 has missed closes, if node 0's folder is a copy at the upgrade.
fn closes_at_the_upgrade(is_late: bool) -> bool {
    let mut cluster = Cluster::new(3);
    let early = cluster.back_up_as_0_7_0(true, 2);
    let space = cluster.create_space("depot");
    let late = cluster.back_up_as_0_7_0(true, if is_late { 1 } else { 2 });
    for (node, folders) in [&late, if is_late { &early } else { &late }, &early].into_iter().enumerate() {
        cluster.rewind(node, &folders[node]);
    }
    cluster.machines[0].config.recover = true;
    for node in [0, 2] {
        cluster.start(node);
    }
    cluster.run(seconds(1));
    cluster.start(1);
    cluster.until_ready();
    cluster.read(2, space).is_err()
}

#[test]
fn a_late_backup_that_is_restored_at_the_upgrade_closes_its_space() {
    assert!(closes_at_the_upgrade(true));
}

#[test]
#[should_panic(expected = "a space has closed, and nothing was lost")]
fn a_folder_that_is_moved_at_the_upgrade_closes_nothing() {
    assert!(!closes_at_the_upgrade(false), "a space has closed, and nothing was lost");
}

#[test]
fn two_late_backups_of_0_7_0_do_not_vouch_for_each_other() {
    let mut cluster = with_two_in_one_zone();
    let early = cluster.back_up_as_0_7_0(true, 2);
    let mut spaces = Vec::from_iter((0..16).map(|number| cluster.create_space(&format!("s{number}"))));
    spaces.retain(|space| !cluster.owners(*space).contains(&1));
    let late = cluster.back_up_with_boots(true, &[1, 1, 2, 2]);
    for (node, folders) in [&late, &late, &early, &early].into_iter().enumerate() {
        cluster.rewind(node, &folders[node]);
        cluster.machines[node].config.recover = node < 2;
    }
    for node in [0, 1] {
        cluster.start(node);
    }
    cluster.run(seconds(3));
    for node in [2, 3] {
        cluster.start(node);
    }
    cluster.until_ready();
    assert!(cluster.read(2, spaces[0]).is_err(), "a lost space has come back open");
    cluster.open();
    assert_eq!(cluster.read(2, spaces[0]), Ok(0));
}

#[test]
fn a_backup_brings_back_the_spaces_that_had_moved_before_0_7_0_built_its_index_again() {
    let (mut cluster, spaces) = with_moved_spaces();
    cluster.rebuild_index(1);
    cluster.write_beside_node_1();
    let backup = cluster.back_up_as_0_7_0(false, 1).remove(1);
    cluster.assert_restored_from(backup, &spaces);
}

#[test]
fn the_folder_of_a_node_that_was_removed_under_0_7_0_is_restored_with_the_newest_cluster_file() {
    let mut cluster = Cluster::new(4);
    let mut spaces: Vec<SpaceId> = cluster.fill(16, 5);
    spaces.retain(|space| cluster.owners(*space).contains(&1));
    cluster.propose(0, &[0, 2, 3]);
    cluster.until_changed();
    let backup = cluster.back_up_as_0_7_0(true, 1).remove(1);
    for node in 0..4 {
        cluster.machines[node].config.map = cluster.map.clone();
    }
    cluster.restore(&[0, 2, 3], &[]);
    cluster.restore_from(&[backup]);
    cluster.until_ready();
    cluster.assert_placed(&spaces, 5);
}
