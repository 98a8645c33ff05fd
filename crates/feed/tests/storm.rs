//! Thousands of sessions, callers that are no members, and very long messages must leave a node the time and memory to serve.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use instep_disk::SimDisk;
use instep_feed::{Config, Feed, Notice, Port, Recorder, Source, Standing};
use instep_model::{
    ClusterMap, DeviceId, Members, NodeIndex, NodeInfo, Permit, SecretKey, Selection, SpaceId, TypeName,
};
use instep_store::{Offset, Store};
use instep_wire::{
    Channel, ConnId, Cut, End, Fragments, Opening, PayloadKey, PayloadMessage, PayloadPart, ToDevice, ToNode,
    limits::FRAME_BYTES,
};

const DEVICES: usize = 5000;
const PART_BYTES: usize = 100 << 10;
const MEMBER: DeviceId = DeviceId([1; 32]);
const STRANGER: DeviceId = DeviceId([2; 32]);
const SPACE: SpaceId = SpaceId([1; 32]);
const NOW: Duration = Duration::ZERO;

/// A node whose barriers all stand alike, but that those of spaces with an even first byte never pass. It counts how often it is asked.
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

    fn standing(&mut self, space: SpaceId, _: Option<u64>) -> Standing {
        self.asked += 1;
        if space.0[0].is_multiple_of(2) { Standing::Waiting } else { self.standing.clone() }
    }

    fn permit(&mut self, space: SpaceId, device: &DeviceId) -> Result<Option<Permit>, End> {
        Ok(Members::new(space, MEMBER).permit(device))
    }

    fn frontier(&self, _: SpaceId) -> Offset {
        0
    }

    fn cut(&self, _: SpaceId, _: Offset) -> Cut {
        Cut::default()
    }

    fn locate(&self, _: SpaceId, _: &Cut) -> Option<Offset> {
        None
    }

    fn payload_part(&mut self, _: &PayloadKey, _: PayloadPart) -> Option<Bytes> {
        // They must not compress.
        let hashes = (0..PART_BYTES / 8).map(|at| BuildHasherDefault::<DefaultHasher>::default().hash_one(at));
        Some(hashes.flat_map(u64::to_le_bytes).collect())
    }
}

fn node_and_feed() -> (Node, Feed) {
    let key = |seed| SecretKey::from_seed([seed; 32]);
    let info = |index: u8| NodeInfo {
        index: index.into(),
        id: key(index).id(),
        address: format!("node:{}", index + 1),
        zone: String::new(),
    };
    let map = ClusterMap::new(&key(9), (0..3).map(info).collect()).unwrap();
    let store = Store::open(Arc::new(SimDisk::new(0)), instep_store::Config::node(0)).unwrap();
    (
        Node { store, recorder: Recorder::default(), standing: Standing::Waiting, asked: 0 },
        Feed::new(Config::default(), map, instep_disk::SimDisk::new(0).shared()),
    )
}

fn subscription(channel: Channel, space: SpaceId, selection: Selection, opening: Opening) -> ToNode {
    ToNode::Subscribe { channel, space, selection, beat_ms: 1000, cursors: Vec::new(), opening: Box::new(opening) }
}

fn open(feed: &mut Feed, conn: ConnId, device: DeviceId) -> Arc<Port> {
    let port = feed.ports().open(NOW);
    feed.open(conn, device, port.clone());
    port
}

fn work(feed: &mut Feed, node: &mut Node) {
    feed.hear(Notice::Visit, NOW);
    while feed.wants_visit() {
        feed.visit(node, NOW);
    }
}

#[test]
fn a_waiting_crowd_is_not_looked_at_in_every_turn_and_still_gets_its_answer() {
    let (mut node, mut feed) = node_and_feed();
    for conn in (0..DEVICES as u64).map(ConnId) {
        open(&mut feed, conn, STRANGER);
        feed.received(conn, subscription(1, SPACE, Selection::All, Opening::default()), NOW);
    }
    let turn = |feed: &mut Feed, node: &mut Node, ms| {
        feed.hear(Notice::Visit, Duration::from_millis(ms));
        feed.visit(node, Duration::from_millis(ms));
    };
    for ms in 0..250 {
        turn(&mut feed, &mut node, ms);
    }
    assert!(node.asked <= 250, "asked {} times", node.asked);

    node.standing = Standing::Ended(End::Unavailable);
    turn(&mut feed, &mut node, 250);
    assert!(feed.stats().subscriptions > DEVICES - 100, "one turn deals with a few");
    while feed.wants_visit() {
        feed.visit(&mut node, Duration::from_millis(250));
    }
    assert_eq!(feed.stats().subscriptions, 0);
}

#[test]
fn a_barrier_that_is_decided_has_none_of_its_connections_other_spaces_looked_at() {
    let (mut node, mut feed) = node_and_feed();
    open(&mut feed, ConnId(0), MEMBER);
    for channel in 0..2000_u32 {
        let space = SpaceId(std::array::from_fn(|at| channel.to_le_bytes()[at % 4]));
        feed.received(ConnId(0), subscription(channel, space, Selection::All, Opening::default()), NOW);
    }
    node.standing = Standing::Ended(End::Unavailable);
    work(&mut feed, &mut node);
    assert_eq!(feed.stats().subscriptions, 1000);
    assert!(node.asked <= 6000, "asked {} times", node.asked);
}

#[test]
fn strangers_subscriptions_share_a_budget_that_members_do_not_need_and_end_at_their_barriers() {
    let (mut node, mut feed) = node_and_feed();
    let selection = Selection::from_iter((0..4096).map(|number| format!("t{number}").parse().unwrap()));
    // Samples that are announced and never come must not keep the barrier from being looked at.
    let opening = Opening { has_samples: true, ..Opening::default() };
    let mut subscribe = |conn, device| {
        open(&mut feed, conn, device);
        for channel in 0..300 {
            feed.received(conn, subscription(channel, SPACE, selection.clone(), opening.clone()), NOW);
            work(&mut feed, &mut node);
        }
        feed.stats().subscriptions
    };
    let strangers = subscribe(ConnId(0), STRANGER);
    assert!((1..=128).contains(&strangers), "{strangers} subscriptions of half a megabyte");
    assert_eq!(subscribe(ConnId(1), MEMBER), strangers + 300);
    node.standing = Standing::Ready;
    work(&mut feed, &mut node);
    assert_eq!(feed.stats().subscriptions, 300);
}

#[test]
fn strangers_that_do_not_read_are_dropped_once_they_hold_much_together() {
    let (_, mut feed) = node_and_feed();
    let ports = Vec::from_iter((0..20).map(|conn| (ConnId(conn), open(&mut feed, ConnId(conn), STRANGER))));
    let reply = ToDevice::Admin(vec![0; 1 << 20].into());
    for (conn, port) in ports.iter().cycle().take(200) {
        feed.hear(Notice::Send(*conn, reply.clone().into()), NOW);
        if port.calls(NOW) {
            feed.called(*conn, NOW);
        }
    }
    let held_bytes: usize = ports.iter().map(|(_, port)| port.queued_bytes()).sum();
    assert!((1..=66 << 20).contains(&held_bytes), "{held_bytes} bytes");
}

#[test]
fn a_message_of_any_length_reaches_a_member_in_frames_within_the_limit() {
    let (_, mut feed) = node_and_feed();
    let (port, mut fragments) = (open(&mut feed, ConnId(0), MEMBER), Fragments::default());
    port.received(ToNode::Credit { until: u64::MAX, frame_bytes: u32::MAX }.into(), NOW);
    let messages = [
        ToDevice::Started { channel: 1, types: Vec::new() },
        ToDevice::Compared { request: 1, answer: vec![7; 3 * FRAME_BYTES].into() },
    ];
    for message in &messages {
        feed.hear(Notice::Send(ConnId(0), message.clone().into()), NOW);
    }
    let mut arrived = Vec::new();
    loop {
        if port.calls(NOW) {
            feed.called(ConnId(0), NOW);
        }
        let Some(load) = port.take(NOW) else { break };
        for frame in load.frames().map(|parts| Bytes::from(parts.concat())) {
            assert!(frame.len() <= FRAME_BYTES);
            arrived.extend(fragments.read(&frame).unwrap().map(|(message, _)| message));
        }
        port.flushed(load.bytes());
    }
    assert!(arrived == messages);
}

#[test]
fn bulk_is_made_no_faster_than_the_sockets_threads_take_it() {
    let (mut node, mut feed) = node_and_feed();
    node.standing = Standing::Ready;
    let mut serve = |feed: &mut Feed| {
        for _ in 0..1000 {
            work(feed, &mut node);
            while feed.poll(NOW).is_some() {}
        }
    };
    let ports = Vec::from_iter((0..400).map(|conn| (ConnId(conn), open(&mut feed, ConnId(conn), MEMBER))));
    let key = PayloadKey {
        space: SPACE,
        ty: "photo".parse().unwrap(),
        tree: Default::default(),
        hash: Default::default(),
        len: 1 << 20,
    };
    for (conn, _) in &ports {
        feed.received(*conn, subscription(1, SPACE, Selection::All, Opening::default()), NOW);
        let want = PayloadMessage::Want { request: 1, key: key.clone(), part: PayloadPart::Chunk(0) };
        feed.received(*conn, ToNode::Payload(want), NOW);
    }
    let mut written_bytes = 0;
    for _ in 0..10 {
        serve(&mut feed);
        let waiting_bytes: usize = ports.iter().map(|(_, port)| port.queued_bytes()).sum();
        assert!(waiting_bytes < 9 << 20, "{waiting_bytes} bytes are ahead of any live frame");
        for (conn, port) in &ports {
            while let Some(load) = port.take(NOW) {
                written_bytes += load.bytes();
                port.flushed(load.bytes());
            }
            if port.calls(NOW) {
                feed.called(*conn, NOW);
            }
        }
    }
    assert!(written_bytes > ports.len() * PART_BYTES, "only {written_bytes} bytes have gone");
}
