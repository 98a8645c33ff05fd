//! Flipped bytes, full disks and failed fsyncs.

use instep_disk::Disk;
use instep_store::Entry;
use instep_wire::{Record, Verdict};

use crate::{
    client::writer,
    holes::{find, reading_from_disk},
    network::{Cluster, seconds},
};

/// Flips a byte of a change in a node's log.
pub fn damage(cluster: &Cluster, node: usize, record: &Record) {
    let (path, at) = find(cluster, node, record);
    cluster.machines[node].disk.flip_byte(&path, at);
}

pub fn has_set_apart(cluster: &Cluster, node: usize) -> bool {
    cluster.machines[node].disk.files().iter().any(|(path, _)| path.starts_with("store/set-apart-"))
}

/// Whether a node is ready, with a log that its disk can read from end to end, and no other.
pub fn is_mended(cluster: &Cluster, node: usize) -> bool {
    let is_sound = || {
        let log = cluster.node(node).store().durable_log();
        log.read(0).all(|record| record.is_ok_and(|record| record.entry != Entry::Damaged))
    };
    cluster.status(node).ready && !has_set_apart(cluster, node) && is_sound()
}

/// A cluster with 20 objects, one of which has a history of 40 changes, and that history.
fn with_history() -> (Cluster, instep_model::SpaceId, Vec<Record>) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let mut history = cluster.write(0, space, 20, 100).split_off(19);
    for _ in 1..40 {
        let next = cluster.client.edit(history.last().unwrap(), 15_000);
        history.push(next);
    }
    cluster.save(0, space, &history);
    cluster.run(seconds(3));
    (cluster, space, history)
}

#[track_caller]
fn assert_verifies(cluster: &mut Cluster, node: usize) {
    cluster.run(seconds(2));
    cluster.stop(node);
    assert_eq!(instep_node::verify(cluster.machines[node].disk.shared()).unwrap().problems, [""; 0]);
}

#[test]
fn the_scrub_finds_a_damaged_change_and_a_peer_mends_it() {
    for at in [0, 20, 39] {
        let (mut cluster, space, history) = with_history();
        cluster.stop(1);
        damage(&cluster, 1, &history[at]);
        cluster.start(1);
        cluster.until("mended", seconds(5), |it| history.iter().all(|record| it.shows(1, space, record)));
        let next = cluster.client.edit(&history[39], 10);
        cluster.until_ready();
        cluster.save(1, space, &[next]);
        assert_eq!(cluster.agree(space), 20);
        assert_verifies(&mut cluster, 1);
    }
}

#[test]
fn a_long_history_is_damaged_in_the_middle_and_comes_back_whole() {
    let (mut cluster, space) = reading_from_disk();
    let mut history = cluster.write(0, space, 1, 10);
    for at in 0..4000 {
        history.push(cluster.client.edit(&history[at].clone(), 10));
    }
    cluster.save(0, space, &history);
    cluster.run(seconds(2));
    damage(&cluster, 0, &history[2500]);
    assert!(!cluster.shows(0, space, &history[0]));
    cluster.until("mended", seconds(10), |it| is_mended(it, 0));
    assert!(cluster.shows(0, space, &history[0]) && !cluster.node(0).store().is_indexing());
    let fork = cluster.client.edit(&history[2500], 11);
    cluster.save(0, space, &[fork]);
}

#[test]
fn an_empty_node_refills_from_logs_that_both_have_holes() {
    let (mut cluster, space, history) = with_history();
    for (node, at) in [(0, 10), (1, 30)] {
        cluster.stop(node);
        damage(&cluster, node, &history[at]);
        cluster.start(node);
        cluster.until("mended", seconds(5), |it| it.shows(node, space, &history[0]));
    }
    cluster.wipe(2);
    cluster.start(2);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 20);
    assert!(history.iter().all(|record| cluster.shows(2, space, record)));
}

#[test]
fn a_node_is_not_taken_to_have_what_lay_in_a_peers_hole() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    let records = cluster.write(0, space, 3, 100);
    cluster.run(seconds(2));
    for node in 0..2 {
        cluster.stop(node);
    }
    damage(&cluster, 0, &records[1]);
    for node in [0, 2] {
        cluster.start(node);
    }
    cluster.run(seconds(5));
    assert!(cluster.read(2, space).is_err());
    cluster.start(1);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 3);
}

#[test]
fn an_old_hole_does_not_stop_a_dead_node_from_being_replaced() {
    let mut cluster = Cluster::new(5);
    let spaces: Vec<_> = (0..20).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    let own = *spaces.iter().find(|space| cluster.owners(**space).contains(&0)).unwrap();
    let record = cluster.write(0, own, 1, 100).remove(0);
    cluster.run(seconds(2));
    cluster.stop(0);
    damage(&cluster, 0, &record);
    cluster.start(0);
    cluster.until("mended", seconds(5), |it| it.shows(0, own, &record));
    cluster.until_ready();
    cluster.stop(4);
    cluster.propose(1, &[0, 1, 2, 3]);
    cluster.until("the map has changed", seconds(20), Cluster::has_changed_map);
    assert_eq!(cluster.agree(own), 1);
}

#[test]
fn a_damaged_large_payload_is_fetched_again() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let record = cluster.write(0, space, 1, 3 << 20).remove(0);
    cluster.run(seconds(3));
    let (path, disk) = (cluster.payload_file(2, &record).unwrap(), cluster.machines[2].disk.clone());
    let sound = disk.read(&path).unwrap();
    disk.flip_byte(&path, 2_900_000);
    cluster.run(seconds(40));
    assert_verifies(&mut cluster, 2);
    assert!(disk.read(&path).unwrap() == sound);
}

#[test]
fn the_payload_of_a_change_that_was_repaired_is_still_fetched_and_scrubbed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let record = cluster.write(0, space, 1, 100_000).remove(0);
    cluster.write(0, space, 5, 10);
    cluster.run(seconds(3));
    cluster.stop(2);
    let (path, disk) = (cluster.payload_file(2, &record).unwrap(), cluster.machines[2].disk.clone());
    let sound = disk.read(&path).unwrap();
    disk.remove(&path).unwrap();
    damage(&cluster, 2, &record);
    cluster.machines[2].config.recent_bytes = Some(0);
    cluster.start(2);
    // The scrub's second pass is 30 s away.
    cluster.until("the payload comes again", seconds(10), |it| it.payload_file(2, &record).is_some());
    disk.flip_byte(&path, 50_000);
    cluster.run(seconds(40));
    assert!(disk.read(&path).unwrap() == sound);
}

#[test]
fn a_start_counts_the_payloads_that_have_gone_and_not_those_that_never_came() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let disk = cluster.machines[2].disk.clone();
    disk.set_capacity(Some(disk.used_bytes() + 800_000));
    cluster.write(0, space, 1, 900_000);
    let photos = cluster.write(0, space, 3, 50_000);
    cluster.run(seconds(4));
    for gone in [0, 2] {
        cluster.stop(2);
        for it in &photos[..gone] {
            disk.remove(&cluster.payload_file(2, it).unwrap()).unwrap();
        }
        cluster.start(2);
        cluster.run(seconds(5));
        let status = cluster.status(2);
        assert_eq!((status.counters.repaired_trees, status.missing_payloads), (gone as u64, 1));
    }
}

#[test]
fn a_log_that_was_set_apart_is_still_counted_once_it_is_gone() {
    let (mut cluster, _, history) = with_history();
    cluster.stop(1);
    for record in &history {
        damage(&cluster, 1, record);
    }
    cluster.start(1);
    cluster.until("it is set apart", seconds(20), |it| has_set_apart(it, 1));
    cluster.until("it is mended", seconds(20), |it| is_mended(it, 1));
    let status = cluster.status(1);
    assert!(status.set_apart_bytes == 0 && status.counters.damaged_log_bytes > 39 * 15_000, "{status:?}");
}

#[test]
fn verify_tells_a_lost_payload_from_one_that_is_yet_to_come() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let lost = cluster.write(0, space, 1, 100_000).remove(0);
    cluster.run(seconds(2));
    cluster.stop(2);
    let late = cluster.write(0, space, 1, 20 << 20).remove(0);
    cluster.start(2);
    cluster.until("the change", seconds(3), |it| it.shows(2, space, &late));
    cluster.isolate(2);
    assert_verifies(&mut cluster, 2);

    cluster.machines[2].disk.remove(&cluster.payload_file(2, &lost).unwrap()).unwrap();
    assert_eq!(instep_node::verify(cluster.machines[2].disk.shared()).unwrap().problem_count, 1);
    cluster.blocked.clear();
    cluster.machines[2].config.scrub_trees_per_s = 0;
    cluster.start(2);
    cluster.until_ready();
    assert!([lost, late].iter().all(|record| cluster.payload_file(2, record).is_some()));
}

#[test]
fn verify_tells_of_a_missing_payload_after_one_that_is_lost_everywhere() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let lost = cluster.write(0, space, 1, 100_000).remove(0);
    cluster.run(seconds(2));
    for node in 0..3 {
        cluster.machines[node].disk.remove(&cluster.payload_file(node, &lost).unwrap()).unwrap();
    }
    cluster.until("it is found lost", seconds(20), |it| (0..3).all(|node| it.status(node).lost_payloads == 1));
    let later = cluster.write(0, space, 1, 100_000).remove(0);
    cluster.run(seconds(4));
    assert_verifies(&mut cluster, 2);
    cluster.machines[2].disk.remove(&cluster.payload_file(2, &later).unwrap()).unwrap();
    assert_eq!(instep_node::verify(cluster.machines[2].disk.shared()).unwrap().problem_count, 1);
}

#[test]
fn any_one_file_can_be_damaged_or_lost() {
    let files = with_history().0.machines[1].disk.files();
    for (path, len) in files.into_iter().filter(|(path, len)| *len > 0 && !path.contains("format")) {
        for lose in [false, true] {
            let (mut cluster, space, history) = with_history();
            cluster.stop(1);
            match lose {
                true => cluster.machines[1].disk.remove(&path).unwrap(),
                false => cluster.machines[1].disk.flip_byte(&path, len.min(400) / 2),
            }
            eprintln!("{path}, lost: {lose}");
            cluster.start(1);
            cluster.run(seconds(3));
            cluster.until_ready();
            assert_eq!(cluster.agree(space), 20);
            assert!(cluster.shows(1, space, &history[0]));
        }
    }
}

#[test]
fn a_full_disk_stops_only_its_node_and_only_until_it_is_freed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let disk = cluster.machines[0].disk.clone();
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.write(1, space, 3000, 3000);
    cluster.write(1, space, 1, 100_000);
    let record = cluster.client.create(&writer(), space, 10);
    cluster.run(seconds(1));
    assert!(cluster.status(0).storage_full);
    assert_eq!(cluster.decide(0, space, std::slice::from_ref(&record)), [Verdict::NoRoom]);

    disk.set_capacity(None);
    cluster.run(seconds(1));
    cluster.until_ready();
    cluster.save(0, space, &[record]);
    assert_eq!(cluster.agree(space), 3002);
}

#[test]
fn what_is_acknowledged_after_a_failed_fsync_outlives_a_power_cut() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    cluster.machines[1].disk.fail_syncs(3);
    let records = cluster.write(0, space, 5, 100);
    cluster.stop(0);
    cluster.machines[1].disk.lose_unsynced();
    cluster.stop(1);
    cluster.wipe(0);
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    assert_eq!(cluster.read(2, space), Ok(records.len() as u64));
}
