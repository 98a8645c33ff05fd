//! Thousands of sessions that wait for a barrier must leave the node time to pass it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use instep_disk::SimDisk;
use instep_feed::{Config, Feed, Notice, Recorder, Source, Standing};
use instep_model::{ClusterMap, DeviceId, NodeIndex, NodeInfo, Role, SecretKey, Selection, SpaceId, TypeName};
use instep_store::{Offset, Store};
use instep_wire::{ConnId, Cut, End, PayloadKey, PayloadPart, ToNode};

const DEVICES: usize = 5000;

/// A node whose barriers all stand alike, and which counts how often it is asked.
struct Node {
    store: Store,
    recorder: Recorder,
    standing: Standing,
    asked: usize,
}

impl Source for Node {
    fn store(&self, _: SpaceId) -> Result<&Store, End> {
        Ok(&self.store)
    }

    fn last_changes(&self, space: SpaceId) -> Vec<(TypeName, Offset)> {
        instep_feed::last_changes(&self.store, space)
    }

    fn me(&self) -> NodeIndex {
        0
    }

    fn recorder(&mut self) -> &mut Recorder {
        &mut self.recorder
    }

    fn is_closed_to(&mut self, _: SpaceId, _: &DeviceId) -> bool {
        false
    }

    fn barrier(&mut self, _: SpaceId) -> u64 {
        1
    }

    fn standing(&mut self, _: SpaceId, _: Option<u64>) -> Standing {
        self.asked += 1;
        self.standing.clone()
    }

    fn role(&mut self, _: SpaceId, _: &DeviceId) -> Result<Option<Role>, End> {
        Ok(None)
    }

    fn frontier(&self, _: SpaceId) -> Offset {
        0
    }

    fn cut(&self, _: SpaceId, _: Offset) -> Cut {
        Cut::default()
    }

    fn locate(&self, _: &Cut) -> Option<Offset> {
        None
    }

    fn payload_part(&mut self, _: &PayloadKey, _: PayloadPart) -> Option<Bytes> {
        None
    }
}

#[test]
fn a_waiting_crowd_is_not_looked_at_in_every_turn_and_still_gets_its_answer() {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let info = |index: u8| NodeInfo {
        index: index.into(),
        id: key(index).id(),
        address: format!("node:{}", index + 1),
        zone: String::new(),
    };
    let map = ClusterMap::new(&key(9), (0..3).map(info).collect()).unwrap();
    let store = Store::open(Arc::new(SimDisk::new(0)), instep_store::Config::node(0)).unwrap();
    let (mut node, mut feed) = (
        Node { store, recorder: Recorder::default(), standing: Standing::Waiting, asked: 0 },
        Feed::new(Config::default(), map),
    );
    for conn in (0..DEVICES as u64).map(ConnId) {
        let (space, selection, cursors) = (SpaceId([1; 32]), Selection::All, Vec::new());
        let subscribe =
            ToNode::Subscribe { channel: 1, space, selection, beat_ms: 1000, cursors, opening: Default::default() };
        feed.open(conn, key(8).id(), feed.ports().open(Duration::ZERO));
        feed.received(conn, subscribe, Duration::ZERO);
    }
    let turn = |feed: &mut Feed, node: &mut Node, ms| {
        feed.hear(Notice::Visit, Duration::from_millis(ms));
        feed.visit(node, Duration::from_millis(ms));
    };
    (0..250).for_each(|ms| turn(&mut feed, &mut node, ms));
    assert!(node.asked <= 250, "asked {} times", node.asked);

    node.standing = Standing::Ended(End::Unavailable);
    turn(&mut feed, &mut node, 250);
    assert!(feed.stats().subscriptions > DEVICES - 100, "one turn deals with a few");
    while feed.wants_visit() {
        feed.visit(&mut node, Duration::from_millis(250));
    }
    assert_eq!(feed.stats().subscriptions, 0);
}
