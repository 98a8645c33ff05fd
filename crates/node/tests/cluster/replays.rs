//! Starts and rebuilds that meet a part of the log that cannot be read, and damage to changes that are not yet saved.

use instep_disk::Disk;
use instep_wire::{Record, Verdict};

use crate::{
    client::writer,
    damage::{damage, has_set_apart, is_mended},
    holes::{damage_between, damage_for_a_while},
    network::{Cluster, seconds},
};

/// The next start of a stopped node has to build its index again.
fn remove_index(cluster: &Cluster, node: usize) {
    let disk = &cluster.machines[node].disk;
    let index = disk.files().into_iter().filter(|(path, _)| path.starts_with("store/index-"));
    for (path, _) in index {
        disk.remove(&path).unwrap();
    }
}

/// Kills the start of node 0 after every `step` writes in turn, and then starts all nodes and has them checked.
fn kill_each_rebuild(cluster: &mut Cluster, step: usize, check: impl Fn(&mut Cluster, u64)) {
    remove_index(cluster, 0);
    let (disk, backups) =
        (cluster.machines[0].disk.clone(), [0, 1, 2].map(|node| cluster.machines[node].disk.snapshot()));
    for writes in (1..).step_by(step) {
        for (node, backup) in backups.iter().enumerate() {
            cluster.rewind(node, backup);
        }
        disk.crash_after(writes);
        if instep_node::Node::open(disk.shared(), cluster.machines[0].config.clone(), 1, cluster.now).is_ok() {
            return assert!(writes > 10, "the rebuild was hardly interrupted");
        }
        disk.kill();
        for node in 0..3 {
            cluster.start(node);
        }
        check(cluster, writes);
    }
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
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.run(seconds(20));
    // The device offers them again, as its outbox does.
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Saved; 3]);
    cluster.run(seconds(10));
    assert_eq!([0, 1, 2].map(|node| cluster.shows(node, space, &records[0])), [true; 3]);
}

/// Node 0 alone logs each of `offers`, and restarts. The others are left stopped.
fn log_alone(cluster: &mut Cluster, space: instep_model::SpaceId, offers: &[&[Record]]) {
    for node in 1..3 {
        cluster.machines[node].disk_hangs = true;
    }
    for records in offers {
        let conn = cluster.offer(0, space, records);
        cluster.run(seconds(1) / 10);
        assert_eq!(cluster.verdict(conn, &records[0]), None);
    }
    for node in 1..3 {
        cluster.stop(node);
    }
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
        for node in 1..3 {
            cluster.start(node);
        }
        cluster.run(seconds(10));
        assert_eq!(cluster.status(0).unsaved, 0);
    }
    for _ in 0..restarts {
        cluster.stop(0);
        cluster.start(0);
        cluster.run(seconds(3));
    }
    if !live {
        for node in 1..3 {
            cluster.start(node);
        }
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
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.run(seconds(20));
    assert_eq!(cluster.decide(0, space, &records[3..4]), [Verdict::Saved]);
    cluster.run(seconds(90));
    cluster.stop(0);
    cluster.start(0);
    cluster.run(seconds(30));
    let later = [0, 1, 2].map(|node| cluster.shows(node, space, &records[3]));
    assert_eq!(later, [true; 3]);
}

#[test]
fn a_rebuild_that_is_killed_beyond_a_hole_still_fetches_what_it_held() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let lost = cluster.write(0, space, 3, 100).remove(1);
    cluster.write(0, space, 3000, 10);
    cluster.run(seconds(3));
    for node in 0..3 {
        cluster.stop(node);
    }
    damage(&cluster, 0, &lost);
    kill_each_rebuild(&mut cluster, 5, |cluster, writes| {
        cluster.until_ready();
        assert_eq!(cluster.read(0, space), Ok(3003), "killed after {writes} writes");
    });
}

/// The parent is `saved` by the peers or not. Node 0 alone has the child, and cannot read the parent as it starts.
fn left_out_at_a_start(saved: bool) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let parent = cluster.client.create(&writer(), space, 100);
    let records = [parent.clone(), cluster.client.edit(&parent, 100)];
    let neither = cluster.machines[0].disk.snapshot();
    log_alone(&mut cluster, space, &[&records[..1], &records[1..]]);
    if saved {
        // The peers become whole by a disk that has neither change.
        let both = cluster.machines[0].disk.snapshot();
        cluster.rewind(0, &neither);
        for node in 0..3 {
            cluster.start(node);
        }
        cluster.until_ready();
        cluster.rewind(0, &both);
        cluster.save(1, space, &records[..1]);
    } else {
        cluster.stop(0);
        for node in 1..3 {
            cluster.start(node);
        }
        cluster.run(seconds(5));
    }
    let undo = damage_for_a_while(&cluster, 0, &parent);
    cluster.start(0);
    if !saved {
        undo();
    }
    cluster.until_ready();
    cluster.run(seconds(1));
    let shown = [0, 1, 2].map(|node| records.each_ref().map(|record| cluster.shows(node, space, record)));
    assert_eq!(shown, [[true; 2]; 3]);
    cluster.save(0, space, &records);
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_child_that_a_start_left_out_reaches_all_once_a_peer_has_brought_its_parent() {
    left_out_at_a_start(true);
}

#[test]
fn what_a_start_could_not_read_reaches_all_once_the_disk_gives_it() {
    left_out_at_a_start(false);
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
    for node in 1..3 {
        cluster.start(node);
    }
    cluster.run(seconds(60));
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(1)));
    assert_eq!(cluster.decide(0, space, &records), [Verdict::Saved; 2]);
}

#[test]
fn a_node_that_loses_its_index_while_its_log_is_set_apart_gets_all_back() {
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
    cluster.until("it has it again", seconds(10), |it| has_set_apart(it, 0) && it.shows(0, space, &lost));
    cluster.run(seconds(2));
    cluster.stop(0);
    remove_index(&cluster, 0);
    cluster.start(0);
    cluster.run(seconds(1) / 2);
    cluster.start(1);
    // Sooner than the owners compare digests.
    cluster.until_ready();
    assert_eq!([0, 1, 2].map(|node| cluster.read(node, space)), [(); 3].map(|()| Ok(4)));
}

/// Node 2 has the change in its memory, and then loses power. So it was never saved.
#[test]
fn a_damaged_change_that_a_peer_had_only_in_memory_is_shown_nowhere() {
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
    cluster.run(seconds(1) / 2);
    for node in [2, 0] {
        cluster.stop(node);
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until_ready();
    cluster.run(seconds(1) / 2);
    assert_eq!([0, 1, 2].map(|node| cluster.shows(node, space, &lost)), [false; 3]);
}

/// A replay reads 4,096 records at a time. The hole is in one part, and the unsaved child of its change in the next.
#[test]
fn a_rebuild_that_is_killed_between_a_hole_and_its_unsaved_child_still_drops_the_child() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.write(0, space, 4000, 10);
    cluster.run(seconds(3));
    let parent = cluster.client.create(&writer(), space, 100);
    let others: Vec<_> = (0..200).map(|_| cluster.client.create(&writer(), space, 10)).collect();
    let records = [parent.clone(), cluster.client.edit(&parent, 100)];
    log_alone(&mut cluster, space, &[&records[..1], &others, &records[1..]]);
    cluster.stop(0);
    damage(&cluster, 0, &parent);
    kill_each_rebuild(&mut cluster, 1, |cluster, writes| {
        let ready = cluster.within(seconds(120), |it| (0..3).all(|node| it.status(node).ready));
        let state = [0, 1, 2].map(|node| (cluster.status(node).ready, cluster.status(node).unsaved));
        assert!(ready.is_some(), "killed after {writes} writes, (ready, unsaved) is {state:?} two minutes later");
        assert_eq!(cluster.agree(space), 4200, "killed after {writes} writes");
    });
}

#[derive(Clone, Copy, PartialEq)]
enum Lost {
    First,
    Edit,
    Fork,
}

/// As above, but the hole lies in the saved part. Node 1 may be `lagging`, and the hole may have been `repaired`.
fn killed_after_saved_hole(lost: Lost, lagging: bool, repaired: bool) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let first = cluster.write(0, space, 3990, 10).remove(0);
    cluster.run(seconds(2));
    if lagging {
        cluster.stop_for_long(1);
    }
    let parent = match lost {
        Lost::First => cluster.client.create(&writer(), space, 100),
        Lost::Edit => cluster.client.edit(&first, 100),
        Lost::Fork => {
            let head = cluster.client.edit(&first, 99);
            cluster.save(0, space, &[head]);
            cluster.client.edit(&first, 100)
        }
    };
    cluster.save(0, space, std::slice::from_ref(&parent));
    cluster.write(0, space, 200, 10);
    cluster.run(seconds(3));
    if repaired {
        cluster.stop(0);
        damage(&cluster, 0, &parent);
        cluster.start(0);
        cluster.until("mended", seconds(60), |it| is_mended(it, 0));
        cluster.run(seconds(3));
    }
    let child = cluster.client.edit(&parent, 100);
    cluster.machines[2].disk_hangs = true;
    cluster.machines[1].disk_hangs = true;
    cluster.offer(0, space, std::slice::from_ref(&child));
    cluster.run(seconds(1) / 10);
    for node in cluster.live().into_iter().filter(|node| *node > 0) {
        cluster.stop(node);
    }
    cluster.run(seconds(3));
    assert_eq!(cluster.status(0).unsaved, 1);
    cluster.stop(0);
    if !repaired {
        damage(&cluster, 0, &parent);
    }
    kill_each_rebuild(&mut cluster, 1, |cluster, writes| {
        let ready = cluster.within(seconds(120), |it| (0..3).all(|node| it.status(node).ready));
        assert!(ready.is_some(), "killed after {writes} writes");
        let counts = [0, 1, 2].map(|node| cluster.read(node, space));
        assert_eq!(counts, [(); 3].map(|()| Ok(4190 + u64::from(lost == Lost::First))), "killed after {writes} writes");
        cluster.run(seconds(10));
        cluster.agree(space);
        assert_eq!([0, 1, 2].map(|node| cluster.node(node).short_trees()), [0; 3], "killed after {writes} writes");
        assert_eq!(cluster.decide(0, space, &[parent.clone(), child.clone()]), [Verdict::Saved; 2]);
    });
}

fn killed_after_each_saved_hole(lost: Lost) {
    for (lagging, repaired) in [(true, true), (true, false), (false, true), (false, false)] {
        eprintln!("lagging: {lagging}, repaired: {repaired}");
        killed_after_saved_hole(lost, lagging, repaired);
    }
}

#[test]
fn a_rebuild_that_is_killed_beyond_a_damaged_first_change_loses_nothing() {
    killed_after_each_saved_hole(Lost::First);
}

#[test]
fn a_rebuild_that_is_killed_beyond_a_damaged_edit_loses_nothing() {
    killed_after_each_saved_hole(Lost::Edit);
}

#[test]
fn a_rebuild_that_is_killed_beyond_a_damaged_fork_loses_nothing() {
    killed_after_each_saved_hole(Lost::Fork);
}
