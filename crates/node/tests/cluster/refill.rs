//! What catching up on a long stream costs the node's own thread, and that its short cuts change no answer.

use instep_disk::SimDisk;
use instep_model::{Prefix, SpaceId};
use instep_wire::Record;

use crate::{
    client::writer,
    network::{Cluster, STEP, seconds},
};

/// A cluster with a space, and a backup of the space's last owner. A node that has some of a space is not sent a copy.
fn backed_up(nodes: usize) -> (Cluster, SpaceId, SimDisk) {
    let mut cluster = Cluster::new(nodes);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    let backup = cluster.machines[cluster.owners(space)[2]].disk.snapshot();
    (cluster, space, backup)
}

/// Saves `depth` changes of each of `count` new objects, each object's in a row, and returns them.
fn import(cluster: &mut Cluster, space: SpaceId, count: usize, depth: usize) -> Vec<Record> {
    let mut records = Vec::new();
    for _ in 0..count {
        records.push(cluster.client.create(&writer(), space, 100));
        for _ in 1..depth {
            records.push(cluster.client.edit(records.last().unwrap(), 100));
        }
    }
    cluster.save(cluster.owners(space)[0], space, &records);
    records
}

/// Starts the last owner again on its `backup`, and returns how many reads it makes outside jobs until it is ready.
fn refill(cluster: &mut Cluster, backup: &SimDisk, space: SpaceId, meanwhile: impl FnOnce(&mut Cluster)) -> u64 {
    let node = cluster.owners(space)[2];
    cluster.agree(space);
    cluster.rewind(node, backup);
    cluster.machines[node].config.scrub_trees_per_s = 0;
    cluster.machines[node].turn_gap = 4 * STEP;
    cluster.start(node);
    let own_reads = |it: &Cluster| it.machines[node].disk.reads() - it.machines[node].job_reads;
    let before = own_reads(cluster);
    meanwhile(cluster);
    cluster.until_ready();
    let reads = own_reads(cluster) - before;
    cluster.agree(space);
    reads
}

#[test]
fn changes_that_both_co_owners_bring_are_not_looked_for_in_the_log() {
    let (mut cluster, space, backup) = backed_up(4);
    import(&mut cluster, space, 1000, 3);
    let [late, _, node] = cluster.owners(space);
    let config = &mut cluster.machines[node].config;
    config.overlay_bytes = None;
    config.recent_bytes = Some(0);
    let reads = refill(&mut cluster, &backup, space, |cluster| {
        cluster.cut(late, node);
        cluster.run(seconds(1));
        cluster.blocked.clear();
    });
    assert!(reads < 200, "{reads} reads");
}

#[test]
fn a_stream_that_is_far_behind_another_goes_faster() {
    let (mut cluster, space, backup) = backed_up(4);
    let [early, late, node] = cluster.owners(space);
    cluster.write(late, space, 5000, 10);
    let time = |cluster: &mut Cluster, peer: usize| {
        let is_under_way = |cluster: &Cluster| {
            cluster.status(node).peers.iter().any(|it| usize::from(it.index) == peer && it.behind_bytes > 0)
        };
        cluster.until("the stream begins", seconds(10), is_under_way);
        cluster.until("the stream ends", seconds(10), |it| !is_under_way(it))
    };
    refill(&mut cluster, &backup, space, |cluster| {
        cluster.cut(late, node);
        let first = time(cluster, early);
        // After a restart no repeat is recent.
        cluster.run(seconds(2));
        cluster.stop(node);
        cluster.start(node);
        cluster.run(seconds(1));
        cluster.blocked.clear();
        let second = time(cluster, late);
        assert!(2 * second < first, "{second:?} against {first:?}");
    });
}

#[test]
fn a_space_that_comes_back_to_a_node_is_logged_there_again() {
    let mut cluster = Cluster::new(3);
    let spaces: Vec<_> = (0..8).map(|number| cluster.create_space(&format!("depot {number}"))).collect();
    for space in &spaces {
        _ = import(&mut cluster, *space, 5, 2);
    }
    cluster.propose(0, &[0, 1, 2, 3]);
    cluster.start(3);
    cluster.until("the node is added", seconds(20), Cluster::has_changed_map);
    cluster.propose(0, &[0, 1, 2]);
    let is_back = |it: &Cluster, node| it.status(node).map == it.map && it.status(node).transition.is_none();
    cluster.until("the node is removed", seconds(20), |it| (0..3).all(|node| is_back(it, node)));
    for space in &spaces {
        assert_eq!(cluster.agree(*space), 5);
    }
}

#[test]
fn waiting_changes_are_looked_up_in_jobs_again_when_the_index_gets_new_files() {
    let (mut cluster, space, backup) = backed_up(3);
    let objects = cluster.write(0, space, 5000, 10);
    let edits: Vec<_> = objects.iter().map(|object| cluster.client.edit(object, 10)).collect();
    cluster.save(0, space, &edits);
    let node = cluster.owners(space)[2];
    cluster.machines[node].config.overlay_bytes = Some(1 << 19);
    let before = cluster.machines[node].job_reads;
    refill(&mut cluster, &backup, space, |_| {});
    // The whole log arrives before the index has a file.
    let reads = cluster.machines[node].job_reads - before;
    assert!(reads > 100, "{reads} reads");
}

#[test]
fn a_run_of_changes_to_one_tree_is_indexed_once_and_as_if_one_by_one() {
    let (mut cluster, space, backup) = backed_up(3);
    let records = import(&mut cluster, space, 100, 20);
    let node = cluster.owners(space)[2];
    cluster.machines[node].config.overlay_bytes = None;
    refill(&mut cluster, &backup, space, |_| {});
    let store = cluster.node(node).store();
    assert!(store.committed() < 50_000, "{} bytes of commits", store.committed());
    for Record { ty, change, .. } in records.iter().step_by(20) {
        let stub = store.stub(space, ty, change.tree()).unwrap().unwrap();
        let ends: Vec<_> = store.history(space, ty, stub.id, &stub.held).map(|stored| stored.unwrap().end).collect();
        assert_eq!((ends.len(), stub.changed, stub.created), (20, ends[0], ends[19]));
    }
    let (ty, stubs) = (&records[0].ty, store.scan(space, &records[0].ty, Prefix::MIN));
    assert_eq!(stubs.filter_map(|stub| store.root(space, ty, stub.unwrap().id).unwrap()).count(), 100);
    assert!(!store.needs_scrub());
}
