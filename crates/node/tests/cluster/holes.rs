//! Streams that meet a part of the log that cannot be read.

use instep_disk::{Disk, SimDisk};
use instep_wire::{Record, Verdict};

use crate::{
    client::writer,
    damage::damage,
    network::{Cluster, seconds},
};

/// Node 2 catches up from node 0, whose log has a hole, before it reaches node 1, which has the change.
/// Also gives a backup of it from before the damage.
fn read_past_a_hole() -> (Cluster, instep_model::SpaceId, Record, SimDisk) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.freeze(2);
    let lost = cluster.write(0, space, 3, 100).remove(1);
    // More than a node keeps in memory for shipping.
    cluster.write(0, space, 5000, 4000);
    cluster.write(0, space, 5000, 4000);
    cluster.run(seconds(2));
    let backup = cluster.machines[0].disk.snapshot();
    damage(&cluster, 0, &lost);
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.until("it has read node 0", seconds(10), |it| it.status(2).counters.visible > 10_000);
    cluster.run(seconds(2));
    (cluster, space, lost, backup)
}

/// The same, and node 0 then dies.
fn caught_up_past_a_hole() -> (Cluster, instep_model::SpaceId, Record, SimDisk) {
    let (mut cluster, space, lost, backup) = read_past_a_hole();
    cluster.stop(0);
    cluster.blocked.clear();
    (cluster, space, lost, backup)
}

#[test]
fn what_lay_in_one_peers_hole_comes_from_the_other() {
    let (mut cluster, space, ..) = caught_up_past_a_hole();
    cluster.run(seconds(15));
    assert_eq!(cluster.read(1, space), Ok(10_003));
    assert_eq!(cluster.read(2, space), Ok(10_003));
}

#[test]
fn what_lay_in_one_peers_hole_reaches_all_once_that_peer_has_refilled() {
    let (mut cluster, space, lost, _) = caught_up_past_a_hole();
    cluster.run(seconds(15));
    cluster.wipe(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.run(seconds(90));
    let shown: Vec<_> = (0..3).map(|node| (cluster.read(node, space), cluster.shows(node, space, &lost))).collect();
    assert_eq!(shown, vec![(Ok(10_003), true); 3]);
}

#[test]
fn what_lay_in_one_peers_hole_comes_from_the_other_peers_memory() {
    let mut cluster = Cluster::new(4);
    let space = cluster.create_space("depot");
    let [holed, sound, late] = cluster.owners(space);
    // Another space pushes the change out of one owner's memory alone.
    let other = (0..).find_map(|number| {
        let other = cluster.create_space(&format!("yard{number}"));
        (!cluster.owners(other).contains(&sound)).then_some(other)
    });
    cluster.run(seconds(2));
    cluster.freeze(late);
    let lost = cluster.write(holed, space, 3, 100).remove(1);
    (0..2).for_each(|_| drop(cluster.write(holed, other.unwrap(), 5000, 4000)));
    cluster.run(seconds(2));
    damage(&cluster, holed, &lost);
    cluster.isolate(sound);
    cluster.thaw(late);
    cluster.until("it has read past the hole", seconds(10), |it| it.status(late).counters.visible > 10_000);
    cluster.run(seconds(2));
    cluster.stop(holed);
    cluster.blocked.clear();
    cluster.run(seconds(15));
    assert_eq!(cluster.read(late, space), Ok(3));
}

#[test]
fn what_lay_in_a_hole_comes_from_the_backup_that_its_node_is_restored_from() {
    let (mut cluster, space, _, backup) = caught_up_past_a_hole();
    cluster.cut(1, 2);
    cluster.rewind(0, &backup);
    cluster.machines[0].config.recover = true;
    cluster.start(0);
    cluster.run(seconds(30));
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(10_003)));
}

/// The log's file, and where a change's signature is in it.
fn find(cluster: &Cluster, node: usize, record: &Record) -> (String, u64) {
    let disk = &cluster.machines[node].disk;
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.starts_with("store/log/")).unwrap();
    let at = disk.read(&path).unwrap().unwrap().windows(64).position(|it| it == record.change.signature.0);
    (path, at.unwrap() as u64)
}

/// Damages a change, and returns what makes the disk read it rightly again.
pub fn damage_for_a_while(cluster: &Cluster, node: usize, record: &Record) -> impl FnOnce() + use<> {
    let ((path, at), disk) = (find(cluster, node, record), cluster.machines[node].disk.clone());
    let signature = record.change.signature.0;
    disk.flip_byte(&path, at);
    move || disk.open(&path).and_then(|file| file.write_at(at, &signature).and_then(|()| file.sync())).unwrap()
}

/// Flips every byte from one change's signature to another's, as a bad sector would. That takes in record headers.
pub fn damage_between(cluster: &Cluster, node: usize, first: &Record, last: &Record) {
    let ((path, start), (_, end)) = (find(cluster, node, first), find(cluster, node, last));
    (start..=end).for_each(|at| cluster.machines[node].disk.flip_byte(&path, at));
}

/// `count` changes that node 0 has on its disk alone, with its paced scrub a long way off, as in a large store.
/// The `absent` nodes are frozen first.
fn with_old_changes(count: usize, absent: &[usize]) -> (Cluster, instep_model::SpaceId, Vec<Record>) {
    let (mut cluster, space) = reading_from_disk();
    absent.iter().for_each(|node| cluster.freeze(*node));
    let records = cluster.write(0, space, count, 100);
    (0..2).for_each(|_| drop(cluster.write(0, space, 5000, 4000)));
    cluster.run(seconds(5));
    (cluster, space, records)
}

/// One bad sector takes three records from node 0, and reads have the `mended` ones repaired. Then node 2 catches up.
fn bad_sector(mended: &[usize]) {
    let (mut cluster, space, records) = with_old_changes(3, &[2]);
    damage_between(&cluster, 0, &records[0], &records[2]);
    mended.iter().for_each(|at| assert!(!cluster.shows(0, space, &records[*at])));
    cluster.until("mended", seconds(5), |it| it.status(0).counters.repaired_trees == mended.len() as u64);
    cluster.run(seconds(2));
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.run(seconds(10));
    let alone = cluster.read(2, space);
    assert!(alone.is_err() || alone == Ok(10_003), "node 2 serves {alone:?} of 10,003 saved objects");
    cluster.stop(0);
    cluster.blocked.clear();
    cluster.run(seconds(15));
    assert_eq!([1, 2].map(|node| cluster.read(node, space)), [(); 2].map(|()| Ok(10_003)));
}

#[test]
fn a_hole_of_several_records_is_not_mended_until_all_are() {
    [&[][..], &[0, 1]].into_iter().for_each(bad_sector);
}

#[test]
fn what_the_disk_has_lost_and_memory_still_has_is_shipped() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.machines[0].config.shipment_bytes = Some(0);
    cluster.stop(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.freeze(2);
    let lost = cluster.write(0, space, 4, 10_000).remove(1);
    cluster.run(seconds(1));
    damage(&cluster, 0, &lost);
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.run(seconds(10));
    assert!(cluster.shows(0, space, &lost), "memory has it");
    assert_eq!(cluster.read(2, space), Ok(4));
}

/// Two known holes grow into one, which has no new end.
#[test]
fn two_mended_holes_that_join_are_sought_again() {
    let (mut cluster, space, records) = with_old_changes(8, &[]);
    damage_between(&cluster, 0, &records[0], &records[1]);
    damage_between(&cluster, 0, &records[5], &records[6]);
    cluster.wipe(2);
    cluster.start(2);
    // With no other owner to copy from, it reads the damaged log.
    cluster.cut(1, 2);
    cluster.run(seconds(4));
    cluster.blocked.clear();
    cluster.until_ready();
    cluster.run(seconds(10));
    assert_eq!(cluster.status(0).counters.repaired_trees, 4);
    let (disk, path) = (cluster.machines[0].disk.clone(), find(&cluster, 0, &records[2]).0);
    let [second, third, fourth] = [2, 3, 4].map(|at| find(&cluster, 0, &records[at]).1);
    let step = third - second;
    (second - step + 1..fourth + step).for_each(|at| disk.flip_byte(&path, at));
    cluster.wipe(2);
    cluster.start(2);
    cluster.cut(1, 2);
    cluster.run(seconds(20));
    cluster.blocked.clear();
    cluster.run(seconds(30));
    assert_eq!(cluster.read(2, space), Ok(10_008));
    assert_eq!(cluster.status(0).counters.repaired_trees, 7);
}

#[test]
fn a_change_that_could_not_be_read_once_reaches_the_peer_that_passed_it() {
    let (mut cluster, space, records) = with_old_changes(50, &[2]);
    // The scrub gets to it last, and by then it is readable.
    let lost = records.iter().max_by_key(|record| record.change.tree()).unwrap();
    let undo = damage_for_a_while(&cluster, 0, lost);
    cluster.isolate(1);
    cluster.thaw(2);
    while cluster.status(2).peers[0].behind_bytes == 0 {
        cluster.step();
    }
    undo();
    cluster.until("it serves", seconds(10), |it| it.status(2).ready);
    assert_eq!(cluster.read(2, space), Ok(10_050));
    assert_eq!(cluster.status(0).counters.repaired_trees, 0, "no peer was there to mend it");
}

/// Node 2 has begun to follow the restored node from beyond the hole before node 1 tells of the loss.
#[test]
fn what_lay_in_a_hole_comes_from_a_backup_that_is_noticed_late() {
    let (mut cluster, space, lost, backup) = read_past_a_hole();
    cluster.stop(2);
    cluster.blocked.clear();
    cluster.run(seconds(5));
    cluster.rewind(0, &backup);
    cluster.isolate(1);
    cluster.start(2);
    cluster.start(0);
    cluster.run(seconds(1));
    assert!(!cluster.status(0).recovering);
    cluster.blocked.retain(|pair| pair.0 == 2 || pair.1 == 2);
    cluster.until("it has noticed", seconds(2), |it| it.status(0).recovering);
    cluster.until("node 2 has it", seconds(3), |it| it.shows(2, space, &lost));
}

/// Reads the space at `node` until that works, which has to be with the change.
#[track_caller]
fn assert_never_serves_without(cluster: &mut Cluster, node: usize, space: instep_model::SpaceId, record: &Record) {
    let limit = cluster.now + seconds(120);
    while cluster.read(node, space).is_err() {
        assert!(cluster.now < limit, "node {node} does not serve");
        cluster.run(seconds(1));
    }
    assert!(cluster.shows(node, space, record), "node {node} serves without a saved change");
}

#[test]
fn a_hole_is_not_given_up_while_the_peer_that_has_its_change_is_slow() {
    let (mut cluster, space, records) = with_old_changes(50, &[2]);
    cluster.slow = Some((1, 0));
    cluster.run(seconds(15));
    damage(&cluster, 0, &records[7]);
    cluster.cut(1, 2);
    cluster.thaw(2);
    assert_never_serves_without(&mut cluster, 2, space, &records[7]);
}

/// Three nodes, of which the first reads its log from the disk alone, and does not scrub.
pub fn reading_from_disk() -> (Cluster, instep_model::SpaceId) {
    let mut cluster = Cluster::cold(3, 0);
    let config = &mut cluster.machines[0].config;
    (config.recent_bytes, config.shipment_bytes, config.scrub_trees_per_s) = (Some(0), Some(0), 0);
    (0..3).for_each(|node| cluster.start(node));
    cluster.until_ready();
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    (cluster, space)
}

/// A node keeps its last write in memory, so one more change follows.
fn offer_and_leave_to_the_disk(cluster: &mut Cluster, space: instep_model::SpaceId, records: &[Record]) {
    for records in [records, &[cluster.client.create(&writer(), space, 300)]] {
        cluster.offer(0, space, records);
        cluster.run(seconds(1) / 10);
    }
}

#[test]
fn a_history_of_which_each_peer_has_a_part_is_mended_from_both() {
    let (mut cluster, space) = reading_from_disk();
    let first = cluster.write(0, space, 1, 100).remove(0);
    let forks = [100, 101].map(|len| cluster.client.edit(&first, len));
    cluster.run(seconds(2));
    cluster.freeze(2);
    cluster.save(0, space, &forks[..1]);
    cluster.run(seconds(2));
    cluster.machines[1].disk_hangs = true;
    offer_and_leave_to_the_disk(&mut cluster, space, &forks[1..]);
    cluster.stop(1);
    damage(&cluster, 0, &forks[0]);
    cluster.thaw(2);
    cluster.run(seconds(4));
    assert!(cluster.shows(2, space, &forks[1]) && cluster.status(0).unsaved == 0);
    damage(&cluster, 0, &forks[1]);
    cluster.cut(1, 2);
    cluster.start(1);
    assert_never_serves_without(&mut cluster, 2, space, &forks[0]);
    cluster.until("node 1 has it from node 0", seconds(120), |it| it.shows(1, space, &forks[1]));
}

/// All three owners have lost data, so the change is gone. Gives it and its child, which node 0 has.
fn lost_for_good() -> (Cluster, instep_model::SpaceId, [Record; 2]) {
    let (mut cluster, space) = reading_from_disk();
    let first = cluster.write(0, space, 1, 100).remove(0);
    let lost = cluster.client.edit(&first, 100);
    let child = cluster.client.edit(&lost, 100);
    cluster.save(0, space, &[lost.clone(), child.clone()]);
    cluster.write(0, space, 5, 100);
    cluster.run(seconds(2));
    (1..3).for_each(|node| cluster.wipe(node));
    damage(&cluster, 0, &lost);
    (1..3).for_each(|node| cluster.start(node));
    cluster.until("all ready", seconds(60), |it| (0..3).all(|node| it.status(node).ready));
    (cluster, space, [lost, child])
}

#[test]
fn a_change_that_streams_would_pass_over_is_not_called_saved() {
    let (mut cluster, space, [lost, child]) = lost_for_good();
    let next = cluster.client.edit(&child, 100);
    assert_eq!(cluster.decide(0, space, std::slice::from_ref(&next)), [Verdict::Unavailable]);
    // Its device turns to another owner, which asks for the parents.
    cluster.save(1, space, &[lost, child, next.clone()]);
    cluster.until("it is mended", seconds(15), |it| it.status(0).damaged_trees == 0);
    let last = cluster.client.edit(&next, 100);
    cluster.save(0, space, std::slice::from_ref(&last));
    cluster.agree(space);
    assert!((0..3).all(|node| cluster.shows(node, space, &last)));
}

#[test]
fn a_change_that_no_owner_has_any_more_does_not_stop_the_streams_at_its_child() {
    let (mut cluster, space, _) = lost_for_good();
    cluster.write(1, space, 1, 100);
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(7)));
    assert_eq!(cluster.status(0).damaged_trees, 1);
}

#[test]
fn a_damaged_tree_that_was_never_saved_and_is_dropped_no_longer_counts_as_damaged() {
    let (mut cluster, space) = reading_from_disk();
    cluster.stop(2);
    cluster.loses_shipments = Some(1);
    let first = cluster.client.create(&writer(), space, 300);
    let [child, fork] = [300, 301].map(|len| cluster.client.edit(&first, len));
    offer_and_leave_to_the_disk(&mut cluster, space, &[first.clone(), child]);
    damage(&cluster, 0, &first);
    cluster.offer(0, space, &[fork]);
    cluster.run(seconds(1) / 10);
    assert_eq!((cluster.status(0).damaged_trees, cluster.status(0).unsaved), (1, 3));
    cluster.stop(1);
    cluster.loses_shipments = None;
    (1..3).for_each(|node| cluster.start(node));
    cluster.until("nothing is damaged", seconds(30), |it| it.status(0).damaged_trees == 0);
    assert_eq!(cluster.agree(space), 1);
}

/// A node lists 100,000 damaged trees at a time.
#[test]
fn a_hole_of_more_trees_than_are_listed_is_not_mended_until_all_are() {
    let (mut cluster, space) = reading_from_disk();
    cluster.freeze(2);
    let records: Vec<_> = (0..22).flat_map(|_| cluster.write(0, space, 5000, 1)).collect();
    cluster.write(0, space, 1, 1);
    cluster.run(seconds(2));
    let ((path, start), (_, end)) = (find(&cluster, 0, &records[0]), find(&cluster, 0, &records[109_999]));
    let log = cluster.machines[0].disk.open(&path).unwrap();
    log.write_at(start, &vec![0xff; (end - start) as usize]).and_then(|()| log.sync()).unwrap();
    cluster.cut(1, 2);
    cluster.thaw(2);
    assert_never_serves_without(&mut cluster, 2, space, &records[109_999]);
    assert_eq!(cluster.read(2, space), Ok(110_001));
}

#[test]
fn every_damaged_tree_gets_its_turn_however_many_are_tried_in_vain() {
    let (mut cluster, space) = reading_from_disk();
    let records = cluster.write(0, space, 2000, 1);
    cluster.write(0, space, 1, 1);
    cluster.run(seconds(2));
    (1..3).for_each(|node| cluster.wipe(node));
    let ((path, start), (_, end)) = (find(&cluster, 0, &records[0]), find(&cluster, 0, &records[1999]));
    let log = cluster.machines[0].disk.open(&path).unwrap();
    log.write_at(start, &vec![0xff; (end - start) as usize]).and_then(|()| log.sync()).unwrap();
    cluster.machines[0].turn_gap = seconds(1) / 10;
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(seconds(5));
    assert!(cluster.status(1).awaited.contains(&0), "an answer from beside an open hole ends no recovery");
    cluster.until("the hole is given up", seconds(1200), |it| it.status(1).ready);
}
