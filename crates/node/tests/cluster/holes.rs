//! Streams that meet a part of the log that cannot be read.

use instep_disk::{Disk, SimDisk};
use instep_wire::{Record, Verdict};

use crate::{
    client::writer,
    damage::damage,
    network::{Cluster, seconds},
};

/// Node 2 catches up from node 0, whose log has a hole, before it reaches node 1, which has the change. Node 0 then dies.
/// Also gives a backup of it from before the damage.
fn caught_up_past_a_hole() -> (Cluster, instep_model::SpaceId, Record, SimDisk) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    let lost = cluster.write(0, space, 3, 100).remove(1);
    // More than a node keeps in memory for shipping.
    cluster.write(0, space, 5000, 4000);
    cluster.write(0, space, 5000, 4000);
    cluster.run(seconds(2));
    let backup = cluster.machines[0].disk.snapshot();
    damage(&cluster, 0, &lost);
    cluster.isolate(1);
    cluster.start(2);
    cluster.until("it has read node 0", seconds(10), |it| it.status(2).counters.visible > 10_000);
    cluster.run(seconds(2));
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
    cluster.stop(late);
    let lost = cluster.write(holed, space, 3, 100).remove(1);
    (0..2).for_each(|_| drop(cluster.write(holed, other.unwrap(), 5000, 4000)));
    cluster.run(seconds(2));
    damage(&cluster, holed, &lost);
    cluster.isolate(sound);
    cluster.start(late);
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

/// Node 0 alone logs a change, restarts, and the record is then damaged before any peer has it.
#[test]
fn a_change_in_a_hole_is_not_saved_by_an_acknowledgement_that_passed_it() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let records = [(); 3].map(|()| cluster.client.create(&writer(), space, 100));
    log_alone(&mut cluster, space, &records.each_ref().map(std::slice::from_ref));
    damage(&cluster, 0, &records[0]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(seconds(20));
    // The device offers them again, as its outbox does.
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Saved; 3]);
    cluster.run(seconds(10));
    assert_eq!([0, 1, 2].map(|node| cluster.shows(node, space, &records[0])), [true; 3]);
}

/// The log's file, and where a change's signature is in it.
fn find(cluster: &Cluster, node: usize, record: &Record) -> (String, u64) {
    let disk = &cluster.machines[node].disk;
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.starts_with("store/log/")).unwrap();
    let at = disk.read(&path).unwrap().unwrap().windows(64).position(|it| it == record.change.signature.0);
    (path, at.unwrap() as u64)
}

/// Damages a change, and returns what makes the disk read it rightly again.
fn damage_for_a_while(cluster: &Cluster, node: usize, record: &Record) -> impl FnOnce() + use<> {
    let ((path, at), disk) = (find(cluster, node, record), cluster.machines[node].disk.clone());
    let signature = record.change.signature.0;
    disk.flip_byte(&path, at);
    move || disk.open(&path).and_then(|file| file.write_at(at, &signature).and_then(|()| file.sync())).unwrap()
}

/// Flips every byte from one change's signature to another's, as a bad sector would. That takes in record headers.
fn damage_between(cluster: &Cluster, node: usize, first: &Record, last: &Record) {
    let ((path, start), (_, end)) = (find(cluster, node, first), find(cluster, node, last));
    (start..=end).for_each(|at| cluster.machines[node].disk.flip_byte(&path, at));
}

/// `count` changes that node 0 has on its disk alone, with its paced scrub a long way off, as in a large store.
/// The `absent` nodes are stopped first.
fn with_old_changes(count: usize, absent: &[usize]) -> (Cluster, instep_model::SpaceId, Vec<Record>) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    absent.iter().for_each(|node| cluster.stop(*node));
    let records = cluster.write(0, space, count, 100);
    (0..2).for_each(|_| drop(cluster.write(0, space, 5000, 4000)));
    cluster.run(seconds(2));
    cluster.machines[0].config.scrub_trees_per_s = 0;
    cluster.stop(0);
    cluster.start(0);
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
    cluster.start(2);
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
    cluster.stop(2);
    let lost = cluster.write(0, space, 4, 10_000).remove(1);
    cluster.run(seconds(1));
    damage(&cluster, 0, &lost);
    cluster.isolate(1);
    cluster.start(2);
    cluster.run(seconds(10));
    assert!(cluster.shows(0, space, &lost), "memory has it");
    assert_eq!(cluster.read(2, space), Ok(4));
}

/// Node 0 alone logs each of `offers`, and restarts. The others are left stopped.
fn log_alone(cluster: &mut Cluster, space: instep_model::SpaceId, offers: &[&[Record]]) {
    (1..3).for_each(|node| cluster.machines[node].disk_hangs = true);
    for records in offers {
        let conn = cluster.offer(0, space, records);
        cluster.run(seconds(1) / 10);
        assert_eq!(cluster.verdict(conn, &records[0]), None);
    }
    (1..3).for_each(|node| cluster.stop(node));
    cluster.run(seconds(3));
    cluster.stop(0);
    cluster.start(0);
    cluster.run(seconds(3));
    assert_eq!(cluster.status(0).unsaved as usize, offers.iter().map(|it| it.len()).sum::<usize>());
}

/// The hole is met by a stream if the peers are `live`, and otherwise by the first of the `restarts`.
fn dropped_child(restarts: usize, live: bool) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let parent = cluster.client.create(&writer(), space, 100);
    let child = cluster.client.edit(&parent, 100);
    let records = [parent, child];
    log_alone(&mut cluster, space, &[&records[..1], &records[1..]]);
    damage(&cluster, 0, &records[0]);
    if live {
        (1..3).for_each(|node| cluster.start(node));
        cluster.run(seconds(10));
        assert_eq!(cluster.status(0).unsaved, 0);
    }
    for _ in 0..restarts {
        cluster.stop(0);
        cluster.start(0);
        cluster.run(seconds(3));
    }
    if !live {
        (1..3).for_each(|node| cluster.start(node));
    }
    cluster.run(seconds(60));
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(0)));
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Saved; 2]);
}

#[test]
fn the_unsaved_child_of_a_change_in_a_hole_stays_dropped() {
    for (restarts, live) in [(0, true), (1, true), (1, false), (2, false)] {
        dropped_child(restarts, live);
    }
}

/// The job reads the disk, and the replay reads the store's tail in memory.
#[test]
fn an_unsaved_change_that_only_memory_has_whole_reaches_all() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let records = [(); 20].map(|()| cluster.client.create(&writer(), space, 4000));
    log_alone(&mut cluster, space, &[&records]);
    damage(&cluster, 0, &records[3]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(seconds(20));
    assert_eq!(cluster.decide(0, space, &records[3..4]), [Verdict::Saved]);
    cluster.run(seconds(90));
    cluster.stop(0);
    cluster.start(0);
    cluster.run(seconds(30));
    let later = [0, 1, 2].map(|node| cluster.shows(node, space, &records[3]));
    assert_eq!(later, [true; 3]);
}

/// Two known holes grow into one, which has no new end.
#[test]
fn two_mended_holes_that_join_are_sought_again() {
    let (mut cluster, space, records) = with_old_changes(8, &[]);
    damage_between(&cluster, 0, &records[0], &records[1]);
    damage_between(&cluster, 0, &records[5], &records[6]);
    cluster.wipe(2);
    cluster.start(2);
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
fn a_rebuild_that_is_killed_beyond_a_hole_still_fetches_what_it_held() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let lost = cluster.write(0, space, 3, 100).remove(1);
    cluster.write(0, space, 3000, 10);
    cluster.run(seconds(3));
    (0..3).for_each(|node| cluster.stop(node));
    damage(&cluster, 0, &lost);
    let disk = cluster.machines[0].disk.clone();
    let index = disk.files().into_iter().filter(|(path, _)| path.starts_with("store/index-"));
    index.for_each(|(path, _)| disk.remove(&path).unwrap());
    let backups = [0, 1, 2].map(|node| cluster.machines[node].disk.snapshot());
    for writes in (1..).step_by(5) {
        (0..3).for_each(|node| cluster.rewind(node, &backups[node]));
        disk.crash_after(writes);
        if instep_node::Node::open(disk.shared(), cluster.machines[0].config.clone(), 1, cluster.now).is_ok() {
            return assert!(writes > 10, "the rebuild was hardly interrupted");
        }
        disk.kill();
        (0..3).for_each(|node| cluster.start(node));
        cluster.until_ready();
        assert_eq!(cluster.read(0, space), Ok(3003), "killed after {writes} writes");
    }
}

#[test]
fn a_change_that_could_not_be_read_once_reaches_the_peer_that_passed_it() {
    let (mut cluster, space, records) = with_old_changes(50, &[2]);
    // The scrub gets to it last, and by then it is readable.
    let lost = records.iter().max_by_key(|record| record.change.tree()).unwrap();
    let undo = damage_for_a_while(&cluster, 0, lost);
    cluster.isolate(1);
    cluster.start(2);
    while cluster.status(2).peers[0].behind_bytes == 0 {
        cluster.step();
    }
    undo();
    cluster.until("it serves", seconds(10), |it| it.status(2).ready);
    assert_eq!(cluster.read(2, space), Ok(10_050));
    assert_eq!(cluster.status(0).counters.repaired_trees, 0, "no peer was there to mend it");
}

/// The parent is `saved` by the peers or not. Node 0 alone has the child, and cannot read the parent as it starts.
fn left_out_at_a_start(saved: bool) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let parent = cluster.client.create(&writer(), space, 100);
    let records = [parent.clone(), cluster.client.edit(&parent, 100)];
    log_alone(&mut cluster, space, &[&records[..1], &records[1..]]);
    cluster.stop(0);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(seconds(5));
    if saved {
        cluster.save(1, space, &records[..1]);
    }
    let undo = damage_for_a_while(&cluster, 0, &parent);
    cluster.start(0);
    if !saved {
        undo();
    }
    cluster.until_ready();
    cluster.run(seconds(1));
    let shown = [0, 1, 2].map(|node| records.each_ref().map(|record| cluster.shows(node, space, record)));
    assert_eq!(shown, [[saved, false]; 3]);
    cluster.save(0, space, &records);
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_child_that_a_start_left_out_is_not_saved_by_peers_that_have_its_parent() {
    left_out_at_a_start(true);
}

#[test]
fn what_a_start_could_not_read_is_not_saved_by_the_peers_alone() {
    left_out_at_a_start(false);
}

/// Node 2 has begun to follow the restored node from beyond the hole before node 1 tells of the loss.
#[test]
fn what_lay_in_a_hole_comes_from_a_backup_that_is_noticed_late() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(2);
    let lost = cluster.write(0, space, 3, 100).remove(1);
    (0..2).for_each(|_| drop(cluster.write(0, space, 5000, 4000)));
    cluster.run(seconds(2));
    let backup = cluster.machines[0].disk.snapshot();
    damage(&cluster, 0, &lost);
    cluster.isolate(1);
    cluster.start(2);
    cluster.until("it has read node 0", seconds(10), |it| it.status(2).counters.visible > 10_000);
    cluster.run(seconds(2));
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

#[test]
fn verify_reports_a_hole_beyond_the_index_until_a_start_has_met_it() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let records = [(); 3].map(|()| cluster.client.create(&writer(), space, 100));
    log_alone(&mut cluster, space, &records.each_ref().map(std::slice::from_ref));
    damage_between(&cluster, 0, &records[0], &records[1]);
    for problems in [2, 0] {
        cluster.stop(0);
        let report = instep_node::verify(cluster.machines[0].disk.shared()).unwrap();
        assert_eq!(report.problem_count, problems, "{:?}", report.problems);
        cluster.start(0);
    }
}

/// The lost change forks from behind its tree's head, so its child gives the same heads with it as without.
#[test]
fn the_unsaved_child_of_a_fork_in_a_hole_is_dropped() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let first = cluster.write(0, space, 1, 100).remove(0);
    let head = cluster.client.edit(&first, 100);
    assert_eq!(cluster.decide(0, space, &[head]), [Verdict::Saved]);
    cluster.run(seconds(2));
    let fork = cluster.client.edit(&first, 101);
    let child = cluster.client.edit(&fork, 100);
    let records = [fork, child];
    log_alone(&mut cluster, space, &[&records[..1], &records[1..]]);
    damage(&cluster, 0, &records[0]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run(seconds(60));
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(1)));
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Saved; 2]);
}

/// A rebuild does not index a repair's copy, but the copy is shipped, and its taker never sends it back.
#[test]
fn a_change_that_a_rebuilt_log_has_only_as_a_copy_comes_back() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.stop(1);
    let lost = cluster.write(2, space, 3, 100).remove(1);
    cluster.write(2, space, 1, 100);
    cluster.run(seconds(2));
    cluster.stop(0);
    damage(&cluster, 0, &lost);
    cluster.start(0);
    cluster.until("mended", seconds(10), |it| it.status(0).counters.repaired_trees == 1);
    cluster.run(seconds(2));
    cluster.stop(0);
    let disk = cluster.machines[0].disk.clone();
    let index = disk.files().into_iter().filter(|(path, _)| path.starts_with("store/index-"));
    index.for_each(|(path, _)| disk.remove(&path).unwrap());
    cluster.start(0);
    cluster.run(seconds(1) / 2);
    cluster.start(1);
    // Sooner than the owners compare digests.
    cluster.until_ready();
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(4)));
}

/// Node 2 gives the copy from its memory, and then loses power. So the change was never saved.
#[test]
fn the_copy_of_an_unsaved_change_that_a_start_left_out_is_not_shipped() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.machines[0].config.recent_bytes = Some(0);
    cluster.machines[0].config.scrub_trees_per_s = 0;
    cluster.stop(0);
    cluster.start(0);
    cluster.until_ready();
    let first = cluster.write(0, space, 1, 100).remove(0);
    let [lost, sibling] = [100, 101].map(|len| cluster.client.edit(&first, len));
    cluster.run(seconds(2));
    cluster.stop(1);
    cluster.machines[2].disk_hangs = true;
    for record in [lost.clone(), cluster.client.create(&writer(), space, 100)] {
        cluster.offer(0, space, &[record]);
        cluster.run(seconds(1) / 10);
    }
    damage(&cluster, 0, &lost);
    cluster.offer(0, space, &[sibling]);
    cluster.until("mended", seconds(2), |it| it.status(0).counters.repaired_trees == 1);
    cluster.run(seconds(1) / 10);
    [2, 0].into_iter().for_each(|node| cluster.stop(node));
    (0..3).for_each(|node| cluster.start(node));
    cluster.until_ready();
    cluster.run(seconds(1) / 2);
    assert_eq!([0, 1, 2].map(|node| cluster.shows(node, space, &lost)), [false; 3]);
}
