//! A starting node indexes changes that are not saved. Nobody may learn of them from it.

use instep_model::SpaceId;
use instep_wire::{Record, ShortName, ToNode, Verdict, encode};

use crate::{
    client::writer,
    network::{Cluster, seconds},
};

/// Nodes 0 and 1 are pledged to each other, and node 2 is frozen.
fn pledged() -> (Cluster, SpaceId) {
    let mut cluster = Cluster::new(3);
    let space = cluster.create_space("depot");
    cluster.run(seconds(2));
    cluster.freeze(2);
    cluster.wait_for_notes(2);
    (cluster, space)
}

/// Has `node` log a change that its partner never gets, and then restart beside node 2, which acknowledges that change.
fn index_unsaved(cluster: &mut Cluster, space: SpaceId, node: usize) -> Record {
    let change = cluster.client.create(&writer(), space, 300);
    let conn = cluster.offer(node, space, std::slice::from_ref(&change));
    while cluster.status(node).unsaved == 0 {
        cluster.step();
    }
    cluster.isolate(1 - node);
    cluster.run(seconds(1) / 10);
    assert_eq!(cluster.verdict(conn, &change), None);
    cluster.stop(node);
    cluster.thaw(2);
    cluster.start(node);
    cluster.run(seconds(2));
    assert!(cluster.shows(node, space, &change) && !cluster.status(node).ready);
    change
}

fn recall(cluster: &mut Cluster, node: usize, space: SpaceId, record: &Record) -> Option<Verdict> {
    let conn = cluster.connect(node, writer().id());
    let changes = vec![(record.ty.clone(), vec![ShortName::of(record.change.tree(), record.change.id())])];
    cluster.send(conn, encode(&ToNode::Recall { space, request: 1, changes }));
    cluster.run(seconds(1) / 10);
    cluster.verdict(conn, record)
}

#[test]
fn a_starting_node_recalls_nothing_as_saved_that_the_loss_of_its_disk_would_take() {
    let (mut cluster, space) = pledged();
    let change = index_unsaved(&mut cluster, space, 0);
    let verdict = recall(&mut cluster, 0, space, &change);

    cluster.wipe(0);
    cluster.blocked.clear();
    cluster.isolate(2);
    cluster.start(0);
    cluster.until("the partners are ready", seconds(30), |it| it.status(0).ready && it.status(1).ready);
    assert_eq!((verdict, [0, 1].map(|node| cluster.read(node, space))), (None, [Ok(0), Ok(0)]));
}

#[test]
fn it_does_recall_the_change_once_it_is_whole() {
    let (mut cluster, space) = pledged();
    let change = index_unsaved(&mut cluster, space, 0);
    cluster.blocked.clear();
    cluster.until_ready();
    assert_eq!(recall(&mut cluster, 0, space, &change), Some(Verdict::Saved));
}

#[test]
fn a_new_owner_is_given_nothing_unsaved_by_a_starting_node() {
    for has_copied_already in [false, true] {
        let (mut cluster, space) = pledged();
        let source = cluster.owners(space).into_iter().find(|node| *node != 2).unwrap();
        cluster.propose(0, &[0, 1, 3]);
        cluster.until("the copying begins", seconds(5), |it| it.status(source).transition.is_some());
        if has_copied_already {
            cluster.cut(3, 1 - source);
            cluster.cut(3, 2);
            cluster.start(3);
            cluster.until("it has its copy", seconds(5), |it| it.node(3).space(space).is_some());
            cluster.run(seconds(1));
        }
        let change = index_unsaved(&mut cluster, space, source);
        if !has_copied_already {
            cluster.start(3);
        }
        cluster.run(seconds(5));
        assert!(!cluster.shows(3, space, &change), "{has_copied_already}");

        cluster.blocked.clear();
        cluster.until("the map has changed", seconds(30), Cluster::has_changed_map);
        assert_eq!(cluster.agree(space), 1);
    }
}
