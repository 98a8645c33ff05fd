//! Logs that are set apart: beside a dead owner, on a full disk, and from an earlier version.

use std::{fs, path::Path};

use instep_disk::{Disk, SimDisk};
use instep_model::SpaceId;
use instep_wire::Record;

use crate::{
    damage::{damage, has_set_apart, is_mended},
    holes::reading_from_disk,
    network::{Cluster, admin, seconds},
};

/// Node 0 has just failed to read a change that all three have.
fn with_damage_met(before: impl FnOnce(&mut Cluster)) -> (Cluster, SpaceId, Record) {
    let (mut cluster, space) = reading_from_disk();
    let lost = cluster.write(0, space, 30, 1000).remove(7);
    cluster.write(0, space, 1, 100);
    cluster.run(seconds(2));
    before(&mut cluster);
    damage(&cluster, 0, &lost);
    assert!(!cluster.shows(0, space, &lost));
    (cluster, space, lost)
}

#[test]
fn a_node_whose_peers_are_whole_copies_its_spaces_and_salvages_nothing() {
    let (mut cluster, space, lost) = with_damage_met(|_| ());
    cluster.until("mended", seconds(2), |it| is_mended(it, 0));
    assert!(cluster.machines[0].disk.files().iter().any(|(path, _)| path.starts_with("store/log/copy-")));
    assert_eq!((cluster.read(0, space), cluster.status(0).counters.salvaged), (Ok(31), 0));
    assert!(cluster.shows(0, space, &lost));
}

#[test]
fn with_no_other_loss_neither_the_node_nor_a_peer_that_restarts_waits_for_the_salvage() {
    let (mut cluster, space, lost) = with_damage_met(|it| it.machines[0].held_label = Some("read an old log"));
    cluster.until("it sets its log apart", seconds(2), |it| has_set_apart(it, 0));
    cluster.stop(1);
    cluster.start(1);
    cluster.until_ready();
    cluster.write(0, space, 1, 100);
    assert!(has_set_apart(&cluster, 0) && cluster.shows(0, space, &lost));
    cluster.machines[0].held_label = None;
    cluster.until("mended", seconds(2), |it| is_mended(it, 0));
}

/// The space leaves the node and comes back, so the old log has records of it that count and others that do not.
#[test]
fn a_space_that_was_once_dropped_is_salvaged_too() {
    let mut cluster = Cluster::new(3);
    let spaces: Vec<_> = (0..12).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    let new = cluster.add_machine();
    cluster.propose(0, &[0, 1, 2, new]);
    cluster.machines[new].config.map = cluster.map.clone();
    cluster.start(new);
    cluster.until("the map has changed", seconds(20), Cluster::has_changed_map);
    let space = *spaces.iter().find(|space| !cluster.owners(**space).contains(&0)).unwrap();
    cluster.propose(0, &[0, 1, 2]);
    cluster.until("the map has changed back", seconds(20), Cluster::has_changed_map);
    cluster.until_ready();
    let records = cluster.write(0, space, 3, 100);
    cluster.write(0, space, 1, 100);
    cluster.run(seconds(2));
    for node in 1..3 {
        cluster.wipe(node);
    }
    cluster.stop(0);
    damage(&cluster, 0, &records[1]);
    for node in 0..3 {
        cluster.machines[node].config.map = cluster.map.clone();
        cluster.start(node);
    }
    cluster.until("mended", seconds(30), |it| (0..3).all(|node| is_mended(it, node)));
    cluster.open();
    assert_eq!(cluster.read(1, space), Ok(3));
}

/// Its peers' acknowledgements do not count until they have read it, and they cannot before its salvage has ended.
#[test]
fn a_node_that_salvages_beside_pledged_peers_does_not_keep_it_all_in_memory() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let records = cluster.write(0, space, 300, 100);
    cluster.write(0, space, 1, 100);
    cluster.run(seconds(2));
    cluster.stop_for_long(0);
    cluster.stop(1);
    cluster.wipe(2);
    for (node, at) in [(0, 100), (1, 200)] {
        damage(&cluster, node, &records[at]);
    }
    cluster.machines[1].config.recent_bytes = Some(0);
    cluster.machines[1].config.scrub_trees_per_s = 0;
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until("node 0 salvages", seconds(10), |it| it.status(0).counters.salvaged > 0);
    cluster.run(seconds(1));
    assert_eq!(cluster.status(0).unsaved, 0);
    cluster.until("mended", seconds(30), |it| (0..3).all(|node| is_mended(it, node)));
    assert_eq!(cluster.agree(space), 301);
}

/// A start before the pledges would wait for the dead owner.
#[test]
fn damage_just_after_an_owners_death_does_not_stop_the_space() {
    let (mut cluster, space, lost) = with_damage_met(|it| (it.stop(2), it.run(seconds(1))).0);
    for _ in 0..5 {
        cluster.write(1, space, 1, 100);
        cluster.run(seconds(10));
    }
    cluster.until("mended", seconds(20), |it| is_mended(it, 0));
    cluster.write(0, space, 1, 100);
    assert_eq!([0, 1].map(|node| cluster.read(node, space)), [Ok(37), Ok(37)]);
    assert!(cluster.shows(0, space, &lost));
}

#[test]
fn on_a_disk_too_small_for_two_logs_the_old_one_stays_until_there_is_room() {
    for free_bytes in [0, 10_000] {
        let (mut cluster, space, lost) = with_damage_met(|it| {
            let disk = &it.machines[0].disk;
            disk.set_capacity(Some(disk.used_bytes() + free_bytes));
        });
        cluster.run(seconds(10));
        cluster.write(1, space, 1, 100);
        assert!(free_bytes == 0 || has_set_apart(&cluster, 0) && !cluster.status(0).ready);
        cluster.machines[0].disk.set_capacity(None);
        cluster.until("mended", seconds(10), |it| is_mended(it, 0));
        assert!(cluster.read(0, space) == Ok(32) && cluster.shows(0, space, &lost));
    }
}

pub fn load(from: &Path, path: &str, disk: &SimDisk) {
    if from.is_file() {
        return disk.replace(path, &fs::read(from).unwrap()).unwrap();
    }
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        load(&entry.path(), format!("{path}/{}", entry.file_name().display()).trim_start_matches('/'), disk);
    }
}

/// The second of one object's five changes is in a hole, and a repair has appended copies of the first two. With the
/// other owners empty, all has to come from that folder.
#[test]
fn a_folder_that_0_5_0_has_repaired_opens_whole() {
    let space = SpaceId::named(&admin().id(), "depot");
    for lost in [&[][..], &["ledger-0", "ledger-1"], &["store/index-1/checkpoint"]] {
        let mut cluster = Cluster::cold(3, 0);
        let disk = cluster.machines[0].disk.clone();
        load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/repaired-by-0.5.0"), "", &disk);
        for path in lost {
            disk.remove(path).unwrap();
        }
        assert!(instep_node::verify(disk.snapshot().shared()).unwrap().problem_count > 0);
        for node in 0..3 {
            cluster.start(node);
        }
        assert!(has_set_apart(&cluster, 0));
        cluster.until("mended", seconds(15), |it| (0..3).all(|node| is_mended(it, node)));
        assert_eq!(cluster.agree(space), 4);
        assert!(cluster.node(1).space(space).unwrap().digest.to_string().starts_with("f8829f0bb74e"), "as in 0.5.0");
        cluster.stop(0);
        assert_eq!(instep_node::verify(disk.shared()).unwrap().problems, [""; 0]);
    }
}
