//! Streams that come to a hole: a part of the log that cannot be read.

use instep_disk::{Disk, SimDisk};
use instep_store::Entry;
use instep_wire::{Record, Verdict};

use crate::{
    client::writer,
    damage::{damage, has_set_apart, is_mended},
    network::{Cluster, seconds},
};

/// Node 2 catches up from node 0, whose log has a hole and is set apart, before it reaches node 1, which has the change.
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
    cluster.until("it has read node 0", seconds(10), |it| it.status(2).log_bytes > 40_000_000);
    cluster.run(seconds(2));
    assert!(has_set_apart(&cluster, 0) && cluster.read(2, space).is_err());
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
    for _ in 0..2 {
        drop(cluster.write(holed, other.unwrap(), 5000, 4000));
    }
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
pub fn find(cluster: &Cluster, node: usize, record: &Record) -> (String, u64) {
    let disk = &cluster.machines[node].disk;
    let mut logs = disk.files().into_iter().map(|(path, _)| path).filter(|path| path.starts_with("store/log/"));
    let place = |path: String| {
        let at = disk.read(&path).unwrap().unwrap().windows(64).position(|it| it == record.change.signature.0)?;
        Some((path, at as u64))
    };
    logs.find_map(place).expect("the log has it")
}

fn has_logged(cluster: &Cluster, node: usize, record: &Record) -> bool {
    let is_it = |entry| matches!(entry, Entry::Change(logged, _) if logged.id == record.change.id());
    cluster.node(node).store().read_log(0).any(|logged| is_it(logged.unwrap().entry))
}

/// Damages a change, and returns what makes the disk read it rightly again.
pub fn damage_for_a_while(cluster: &Cluster, node: usize, record: &Record) -> impl FnOnce() + use<> {
    let ((path, at), disk) = (find(cluster, node, record), cluster.machines[node].disk.clone());
    let signature = record.change.signature.0;
    disk.flip_byte(&path, at);
    let file = disk.open(&path).unwrap();
    move || file.write_at(at, &signature).and_then(|()| file.sync()).unwrap()
}

/// Flips every byte from one change's signature to another's, as a bad sector would. That takes in record headers.
pub fn damage_between(cluster: &Cluster, node: usize, first: &Record, last: &Record) {
    let ((path, start), (_, end)) = (find(cluster, node, first), find(cluster, node, last));
    for at in start..=end {
        cluster.machines[node].disk.flip_byte(&path, at);
    }
}

/// `count` changes that node 0 has on its disk alone, with its paced scrub a long way off, as in a large store.
/// The `absent` nodes are frozen first.
fn with_old_changes(count: usize, absent: &[usize]) -> (Cluster, instep_model::SpaceId, Vec<Record>) {
    let (mut cluster, space) = reading_from_disk();
    for node in absent {
        cluster.freeze(*node);
    }
    let records = cluster.write(0, space, count, 100);
    for _ in 0..2 {
        drop(cluster.write(0, space, 5000, 4000));
    }
    cluster.run(seconds(5));
    (cluster, space, records)
}

/// One bad sector takes three records from node 0, and reads come to those that are `met`. Then node 2 catches up.
fn bad_sector(met: &[usize]) {
    let (mut cluster, space, records) = with_old_changes(3, &[2]);
    damage_between(&cluster, 0, &records[0], &records[2]);
    for at in met {
        assert!(!cluster.shows(0, space, &records[*at]));
    }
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
fn a_hole_of_several_records_hides_none_of_them() {
    [&[][..], &[0, 1]].into_iter().for_each(bad_sector);
}

#[test]
fn what_the_disk_has_lost_and_memory_still_has_reaches_the_late_owner() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.machines[0].config.shipment_bytes = 0;
    cluster.stop(0);
    cluster.start(0);
    cluster.until_ready();
    cluster.freeze(2);
    let lost = cluster.write(0, space, 4, 10_000).remove(1);
    cluster.run(seconds(1));
    damage(&cluster, 0, &lost);
    assert!(cluster.shows(0, space, &lost), "memory has it");
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.run(seconds(10));
    assert!(matches!(cluster.read(2, space), Ok(4) | Err(_)));
    cluster.blocked.clear();
    cluster.until("mended", seconds(10), |it| is_mended(it, 0));
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(4)));
}

/// Each time the wiped node has no other owner to copy from, so it reads the damaged log.
#[test]
fn a_log_that_was_made_afresh_can_be_damaged_again() {
    let (mut cluster, space, records) = with_old_changes(8, &[]);
    for holes in [&[(0, 1), (5, 6)][..], &[(2, 4)]] {
        for (first, last) in holes {
            damage_between(&cluster, 0, &records[*first], &records[*last]);
        }
        cluster.wipe(2);
        cluster.start(2);
        cluster.cut(1, 2);
        cluster.run(seconds(20));
        cluster.blocked.clear();
        cluster.until_ready();
        cluster.until("mended", seconds(5), |it| is_mended(it, 0));
        cluster.open();
        assert_eq!(cluster.read(2, space), Ok(10_008));
        assert!((0..3).all(|node| records.iter().all(|record| cluster.shows(node, space, record))));
    }
}

#[test]
fn a_change_that_could_not_be_read_once_reaches_the_peer_that_waited_for_it() {
    let (mut cluster, space, records) = with_old_changes(50, &[2]);
    let lost = records.iter().max_by_key(|record| record.change.tree()).unwrap();
    let undo = damage_for_a_while(&cluster, 0, lost);
    cluster.isolate(1);
    cluster.thaw(2);
    cluster.until("node 0 has given up its log", seconds(5), |it| has_set_apart(it, 0));
    cluster.until("node 2 has the rest", seconds(10), |it| it.status(2).log_bytes > 40_000_000);
    assert!(cluster.read(2, space).is_err());
    undo();
    cluster.until("node 2 has it, with no other peer", seconds(5), |it| has_logged(it, 2, lost));
    cluster.blocked.clear();
    cluster.until_ready();
    assert_eq!(cluster.read(2, space), Ok(10_050));
}

/// The restored node is not told that it is, and node 2 has read a log of its that the backup does not know.
#[test]
fn what_lay_in_a_hole_comes_from_a_backup_that_is_put_back_without_the_flag() {
    let (mut cluster, space, lost, backup) = read_past_a_hole();
    cluster.stop(2);
    cluster.blocked.clear();
    cluster.run(seconds(5));
    cluster.rewind(0, &backup);
    cluster.isolate(1);
    cluster.start(2);
    cluster.start(0);
    cluster.run(seconds(1));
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
    config.recent_bytes = Some(0);
    config.shipment_bytes = 0;
    config.scrub_trees_per_s = 0;
    for node in 0..3 {
        cluster.start(node);
    }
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
    assert!(has_logged(&cluster, 2, &forks[1]) && !has_logged(&cluster, 2, &forks[0]));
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
    for node in 1..3 {
        cluster.wipe(node);
    }
    damage(&cluster, 0, &lost);
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.until("all ready", seconds(60), |it| (0..3).all(|node| it.status(node).ready));
    cluster.open();
    (cluster, space, [lost, child])
}

#[test]
fn a_change_whose_ancestor_no_owner_has_is_not_called_saved() {
    let (mut cluster, space, [lost, child]) = lost_for_good();
    let next = cluster.client.edit(&child, 100);
    for _ in 0..2 {
        assert_eq!(cluster.decide(0, space, std::slice::from_ref(&next)), [Verdict::ParentMissing]);
        cluster.stop(0);
        cluster.start(0);
        cluster.until_ready();
    }
    // A device brings the lost change alone. Its child comes from the log that was set apart.
    cluster.save(1, space, &[lost]);
    cluster.until("it is mended", seconds(15), |it| it.status(0).damaged_trees == 0 && is_mended(it, 0));
    cluster.save(0, space, std::slice::from_ref(&next));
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
    assert!(cluster.status(0).damaged_trees == 1 && has_set_apart(&cluster, 0));
}

#[test]
fn a_fork_from_before_a_change_that_no_owner_has_reaches_the_owner_of_its_child() {
    let (mut cluster, space, [lost, _]) = lost_for_good();
    let first = cluster.node(1).store().stub(space, &lost.ty, lost.change.tree()).unwrap().unwrap().held;
    let first = cluster.node(1).store().history(space, &lost.ty, lost.change.tree(), &first).last().unwrap().unwrap();
    let fork = cluster.client.edit(&Record { change: first.change, ..lost }, 100);
    cluster.save(1, space, std::slice::from_ref(&fork));
    assert_eq!(cluster.read(0, space), Ok(6));
    assert!(cluster.shows(0, space, &fork));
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
    assert_eq!(cluster.status(0).unsaved, 3);
    cluster.stop(1);
    cluster.loses_shipments = None;
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.until("nothing is damaged", seconds(30), |it| it.status(0).damaged_trees == 0 && is_mended(it, 0));
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_hole_of_very_many_trees_hides_none_of_them() {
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
fn a_hole_that_no_owner_can_fill_is_given_up_in_the_end() {
    let (mut cluster, space) = reading_from_disk();
    let records = cluster.write(0, space, 2000, 1);
    cluster.write(0, space, 1, 1);
    cluster.run(seconds(2));
    for node in 1..3 {
        cluster.wipe(node);
    }
    let ((path, start), (_, end)) = (find(&cluster, 0, &records[0]), find(&cluster, 0, &records[1999]));
    let log = cluster.machines[0].disk.open(&path).unwrap();
    log.write_at(start, &vec![0xff; (end - start) as usize]).and_then(|()| log.sync()).unwrap();
    cluster.machines[0].turn_gap = seconds(1) / 10;
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.run(seconds(5));
    assert!(cluster.status(1).awaited.contains(&0), "the disk may yet give what no other owner has");
    cluster.until("the hole is given up", seconds(1200), |it| it.status(1).ready);
}
