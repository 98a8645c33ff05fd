//! Operators' requests, which a node answers while all its other work waits.

use instep_node::{AdminReply, AdminRequest};
use instep_wire::{ToNode, encode};

use crate::network::{Cluster, admin, far, key, seconds};

#[test]
fn a_node_lets_a_device_in_between_its_answers_to_a_crowd_of_operators() {
    let mut cluster = Cluster::new(3);
    let conns = Vec::from_iter((0..300).map(|_| cluster.connect(0, admin().id())));
    let node = cluster.machines[0].node.as_mut().unwrap();
    for conn in &conns {
        let frame = encode(&ToNode::Admin(encode(&AdminRequest::Status)));
        node.received(far(*conn), instep_node::decode(frame).unwrap(), cluster.now);
    }
    node.visit(cluster.now);
    cluster.connect(0, key(1).id());
    cluster.until("all are answered", seconds(1), |it| conns.iter().all(|conn| it.client.replies.contains_key(conn)));
    let connections = |conn| match &cluster.client.replies[conn] {
        AdminReply::Status(status) => status.devices,
        other => panic!("{other:?}"),
    };
    assert_eq!(connections(&conns[299]), connections(&conns[0]) + 1);
}

#[test]
fn a_node_tells_any_key_its_time_and_nothing_else() {
    let mut cluster = Cluster::new(3);
    cluster.run(seconds(2));
    let before_ms = cluster.now.as_millis() as u64;
    let AdminReply::Clock(time_ms) = cluster.ask(0, &key(77), &AdminRequest::Clock) else { panic!("no time") };
    assert!((before_ms..=cluster.now.as_millis() as u64).contains(&time_ms));
    assert!(matches!(cluster.ask(0, &key(77), &AdminRequest::Status), AdminReply::Refused(_)));
}
