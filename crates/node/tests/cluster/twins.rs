//! A second process runs with the key of node 0.

use instep_model::SpaceId;
use instep_wire::Verdict;

use crate::{
    client::writer,
    network::{Cluster, info, seconds},
};

/// Starts it on an empty disk, and returns its machine.
fn start_twin(cluster: &mut Cluster) -> usize {
    let twin = cluster.add_machine();
    cluster.machines[twin].config.id = info(0).id;
    cluster.start(twin);
    twin
}

fn tells_of_twin(cluster: &Cluster, node: usize) -> bool {
    cluster.status(node).peers.iter().any(|peer| peer.index == 0 && peer.has_twin)
}

#[test]
fn a_twin_is_not_counted_and_is_told_to_stop_while_the_node_goes_on() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let twin = start_twin(&mut cluster);
    cluster.until("the twin stops", seconds(5), |it| it.stopped_twins == [twin]);
    assert!(tells_of_twin(&cluster, 1) || tells_of_twin(&cluster, 2));
    cluster.stop(2);
    cluster.write(1, space, 1, 100);
    assert!(!cluster.status(0).recovering && cluster.stopped_twins == [twin]);
}

#[test]
fn a_change_that_only_a_twin_has_acknowledged_is_not_saved() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let backup = cluster.machines[0].disk.snapshot();
    let twin = start_twin(&mut cluster);
    cluster.rewind(twin, &backup);
    cluster.start(twin);
    cluster.cannot_dial.insert((0, 1));
    cluster.run(seconds(1));
    cluster.stop(2);
    let record = cluster.client.create(&writer(), space, 100);
    let conn = cluster.offer(1, space, std::slice::from_ref(&record));
    cluster.run(seconds(5));
    assert_ne!(cluster.verdict(conn, &record), Some(Verdict::Saved));
}

#[test]
fn a_node_whose_address_was_taken_over_for_a_while_reads_what_was_saved_before_it_votes() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let twin = start_twin(&mut cluster);
    for node in 1..3 {
        cluster.cut(0, node);
    }
    cluster.routes.extend([((1, 0), twin), ((2, 0), twin)]);
    cluster.until("the twin is ready", seconds(10), |it| it.status(twin).ready);
    cluster.isolate(2);
    cluster.write(1, space, 1, 100);
    // The change is on node 1 and the twin. The first node 0 and node 2 must not answer for the space without it.
    cluster.stop(twin);
    cluster.routes.clear();
    cluster.blocked.clear();
    cluster.isolate(1);
    cluster.run(seconds(2));
    assert_ne!(cluster.read(2, space), Ok(0));
    cluster.until("the first starts again", seconds(10), |it| it.status(0).awaited.contains(&1));
    assert!([0, 2].iter().all(|node| cluster.read(*node, space) != Ok(0)));
    cluster.blocked.clear();
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
}

#[test]
fn a_node_starts_although_one_peer_cannot_dial_it() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.stop(0);
    cluster.cannot_dial.insert((1, 0));
    cluster.start(0);
    cluster.until("it is ready", seconds(5), |it| it.status(0).ready);
    cluster.write(0, space, 1, 100);
    cluster.cannot_dial.clear();
    cluster.run(seconds(5));
    assert!(cluster.stopped_twins.is_empty() && !tells_of_twin(&cluster, 1));
}

#[test]
fn a_node_that_was_frozen_while_its_twin_started_goes_on_and_the_twin_stops() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.freeze(0);
    let twin = start_twin(&mut cluster);
    cluster.run(seconds(6));
    cluster.write(1, space, 1, 100);
    cluster.thaw(0);
    cluster.until("one stops", seconds(15), |it| !it.stopped_twins.is_empty());
    cluster.run(seconds(5));
    assert_eq!(cluster.stopped_twins, [twin]);
    cluster.stop(2);
    cluster.write(0, space, 1, 100);
    assert_eq!(cluster.agree(space), 2);
}

#[test]
fn a_peer_that_restarts_does_not_count_a_process_that_a_twin_has_followed() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.freeze(0);
    let twin = start_twin(&mut cluster);
    cluster.routes.insert((2, 0), twin);
    cluster.cut(0, 2);
    cluster.until("the twin is ready", seconds(10), |it| it.status(twin).ready);
    cluster.stop(1);
    cluster.cut(1, twin);
    cluster.thaw(0);
    cluster.start(1);
    cluster.run(seconds(1));
    // Each of the two now has a peer of its own.
    cluster.cut(1, 2);
    cluster.write(2, space, 1, 100);
    assert_ne!(cluster.read(1, space), Ok(0));
}

/// A cluster whose node 0 is frozen, and a further machine with a snapshot of that node's memory and disk.
fn with_a_snapshot() -> (Cluster, SpaceId, usize) {
    // The same run, made twice, gives the same process twice.
    let [(mut cluster, space), (mut copy, _)] = [(); 2].map(|()| {
        let mut cluster = Cluster::new(3);
        let space = cluster.create_space("depot");
        cluster.run(seconds(2));
        cluster.freeze(0);
        (cluster, space)
    });
    let snapshot = cluster.machines.len();
    cluster.machines.push(copy.machines.remove(0));
    (cluster, space, snapshot)
}

#[test]
fn a_snapshot_of_a_nodes_memory_starts_again_once_a_peer_shows_that_it_has_gone_back() {
    for (writer, steps) in [0, 1].into_iter().flat_map(|writer| [0, 1, 2, 3, 5, 20, 3000].map(|steps| (writer, steps)))
    {
        let (mut cluster, space, snapshot) = with_a_snapshot();
        cluster.thaw(0);
        cluster.isolate(2);
        cluster.write(writer, space, 1, 100);
        cluster.run(seconds(2));
        cluster.stop(0);
        cluster.machines.swap(0, snapshot);
        cluster.thaw(0);
        let has_met = |it: &Cluster| it.status(0).peers[0].connected || !it.status(0).awaited.is_empty();
        cluster.until("it meets a peer", seconds(10), has_met);
        for _ in 0..steps {
            cluster.step();
        }
        // It has met the one peer that has the change. Now it reaches only the other.
        cluster.blocked.clear();
        cluster.isolate(1);
        cluster.run(seconds(3));
        assert!([0, 2].iter().all(|node| cluster.read(*node, space) != Ok(0)), "hidden: {writer}, {steps}");
        cluster.blocked.clear();
        cluster.until_ready();
        assert_eq!(cluster.agree(space), 1);
    }
}

/// A limit: each peer hears just what it would hear if the third owner were down.
#[test]
fn what_a_snapshot_of_a_nodes_memory_hides_across_a_partition_shows_once_that_has_healed_and_the_node_is_restarted() {
    let (mut cluster, space, twin) = with_a_snapshot();
    cluster.routes.insert((2, 0), twin);
    for (a, b) in [(0, 2), (1, twin), (1, 2)] {
        cluster.cut(a, b);
    }
    for node in [0, twin] {
        cluster.thaw(node);
    }
    cluster.run(seconds(5));
    cluster.write(2, space, 1, 100);
    assert_eq!(cluster.read(1, space), Ok(0));
    for node in [0, twin] {
        cluster.stop(node);
    }
    cluster.routes.clear();
    cluster.blocked.clear();
    cluster.start(0);
    cluster.until_ready();
    assert_eq!(cluster.agree(space), 1);
}
