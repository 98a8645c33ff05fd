//! Owners whose streams have left something out, as only a fault of the software could make them.

use instep_model::SpaceId;

use crate::{
    client::writer,
    damage::{damage, is_mended},
    holes::{damage_for_a_while, reading_from_disk},
    network::{Cluster, seconds},
};

/// Node 2 never gets the frames that carry what `write` saves, though its cursors pass them.
fn saved_past_node_2<T>(cluster: &mut Cluster, write: impl FnOnce(&mut Cluster) -> T) -> T {
    cluster.loses_shipments = Some(2);
    let written = write(cluster);
    cluster.run(seconds(1) / 2);
    cluster.loses_shipments = None;
    written
}

fn digests_differ(cluster: &Cluster, space: SpaceId) -> bool {
    let [first, last] = [0, 2].map(|node| cluster.node(node).space(space).map(|status| status.digest));
    first != last
}

#[test]
fn an_owner_fetches_the_objects_edits_and_payloads_that_it_was_never_sent() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let old = cluster.write(0, space, 3000, 10);
    cluster.run(seconds(10));
    let mut history = vec![cluster.client.edit(&old[7], 3000)];
    // More than one answer holds.
    for at in 0..150 {
        history.push(cluster.client.edit(&history[at].clone(), 3000));
    }
    let photo = cluster.client.create(&writer(), space, 100_000);
    let mut missed = saved_past_node_2(&mut cluster, |it| {
        it.save(0, space, &[&history[..], std::slice::from_ref(&photo)].concat());
        it.write(1, space, 40, 3000)
    });
    missed.extend(history);
    cluster.create_space("yard");
    assert!(digests_differ(&cluster, space) && !cluster.shows(2, space, &missed[0]));
    cluster.until("the owners agree", seconds(10), |it| !digests_differ(it, space));
    assert_eq!(cluster.agree(space), 3041);
    assert!(missed.iter().all(|record| cluster.shows(2, space, record)));
    cluster.until("the payload is there", seconds(2), |it| it.payload_file(2, &photo).is_some());
    assert_eq!([0, 1, 2].map(|node| cluster.node(node).short_trees()), [0, 0, 42]);
}

#[test]
fn a_space_that_an_owner_never_heard_of_is_found_by_the_next_link() {
    let mut cluster = Cluster::new(3);
    let space = saved_past_node_2(&mut cluster, |it| {
        let space = it.create_space("depot");
        it.write(0, space, 5, 3000);
        space
    });
    // A further change takes its cursors past those frames for good.
    cluster.create_space("yard");
    cluster.run(seconds(1));
    assert!(cluster.node(2).space(space).is_none());
    for node in 0..3 {
        cluster.stop(node);
    }
    for node in 0..3 {
        cluster.start(node);
    }
    cluster.until("the owners agree", seconds(15), |it| !digests_differ(it, space));
    assert_eq!(cluster.agree(space), 5);
    assert_eq!(cluster.node(2).short_trees(), 6);
}

#[test]
fn a_short_tree_whose_history_is_damaged_is_fetched_all_the_same() {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    let mut history = cluster.write(0, space, 1, 100);
    for _ in 0..6 {
        let from = history.len();
        for _ in 0..100 {
            history.push(cluster.client.edit(&history[history.len() - 1].clone(), 15_000));
        }
        cluster.save(0, space, &history[from..]);
    }
    cluster.run(seconds(3));
    cluster.machines[2].config.recent_bytes = Some(0);
    cluster.machines[2].config.scrub_trees_per_s = 0;
    cluster.stop(2);
    cluster.start(2);
    cluster.until_ready();
    cluster.run(seconds(10));
    let fork = cluster.client.edit(&history[0], 3000);
    saved_past_node_2(&mut cluster, |it| it.save(0, space, std::slice::from_ref(&fork)));
    cluster.create_space("yard");
    damage(&cluster, 2, &history[590]);
    assert!(digests_differ(&cluster, space));
    cluster.until("the owners agree", seconds(20), |it| !digests_differ(it, space));
    cluster.until("mended", seconds(20), |it| it.shows(2, space, &history[0]) && is_mended(it, 2));
    assert!(history.iter().step_by(59).chain([&fork]).all(|record| cluster.shows(2, space, record)));
}

#[test]
fn a_short_tree_that_the_peer_could_not_read_is_asked_for_again() {
    let (mut cluster, space) = reading_from_disk();
    let missed = saved_past_node_2(&mut cluster, |it| it.write(0, space, 1, 3000)).remove(0);
    cluster.create_space("yard");
    cluster.stop(1);
    let undo = damage_for_a_while(&cluster, 0, &missed);
    cluster.run(seconds(10));
    assert!(digests_differ(&cluster, space));
    undo();
    cluster.until("the owners agree", seconds(30), |it| !digests_differ(it, space));
}

/// Node 0 cannot vote, since it has started and cannot read node 1. So each inquiry with it waits for a round in vain, and is made again.
#[test]
fn inquiries_that_cannot_end_leave_room_for_those_with_the_other_owner() {
    let (mut cluster, _) = reading_from_disk();
    let spaces: Vec<_> = (0..4).map(|number| cluster.create_space(&format!("s{number}"))).collect();
    saved_past_node_2(&mut cluster, |it| spaces.iter().for_each(|space| drop(it.write(0, *space, 1, 3000))));
    cluster.create_space("yard");
    cluster.run(seconds(1));
    cluster.cut(0, 1);
    cluster.stop(0);
    cluster.start(0);
    cluster.run(seconds(1));
    assert!(spaces.iter().all(|space| digests_differ(&cluster, *space)));
    cluster.until("the owners agree", seconds(90), |it| spaces.iter().all(|space| !digests_differ(it, *space)));
}
