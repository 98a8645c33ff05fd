//! The boxes of a busy space share what their owner reads and encodes, whenever they came and however often they ask.

mod lone_node;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use instep_disk::SimDisk;
use instep_feed::{Action, Config, Feed, Recorder, Switchboard};
use instep_model::{DeviceId, Root, Selection, TypeName};
use instep_store::Store;
use instep_wire::{BatchReader, ConnId, Now, Opening, Signing, ToDevice, ToNode, decode};
use lone_node::{Node, SPACE};

const BOXES: u64 = 50;
const STEP: Duration = Duration::from_millis(2);
/// By then all boxes have come.
const SETTLED: Now = Duration::from_secs(1);

fn orders() -> TypeName {
    "order".parse().unwrap()
}

#[derive(Default)]
struct Depot {
    trees: u64,
    token: u64,
    /// For each open `sync`: when it was sent, and how many trees the owner then had.
    syncs: BTreeMap<u64, (Now, u64)>,
}

struct Owner {
    node: Node,
    feed: Feed,
    ports: Switchboard,
    depots: Vec<Depot>,
    trees: u64,
    /// The different batches that have been sent since all settled. Each has been read and encoded.
    batches: BTreeSet<Bytes>,
    longest_sync: Duration,
    now: Now,
}

impl Owner {
    fn new() -> Self {
        let store = Store::open(SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap();
        Self {
            node: Node { store, recorder: Recorder::default(), may_answer: true },
            feed: Feed::new(Config::default(), lone_node::map(), SimDisk::new(0).shared()),
            ports: Switchboard::default(),
            depots: Vec::new(),
            trees: 0,
            batches: BTreeSet::new(),
            longest_sync: Duration::ZERO,
            now: Now::ZERO,
        }
    }

    fn save(&mut self) {
        self.trees += 1;
        let (author, nonce) = (DeviceId([1; 32]), u128::from(self.trees).to_le_bytes());
        let root = Root { space: SPACE, ty: orders(), author, nonce };
        self.node.save(&root.ty, root.id(), Some(&root), author, 20);
        if let Some(notice) = self.node.recorder.take() {
            self.feed.hear(notice, self.now);
        }
    }

    fn add_box(&mut self) {
        let conn = ConnId(self.depots.len() as u64);
        self.depots.push(Depot::default());
        self.ports.open(&mut self.feed, conn, DeviceId([2; 32]), self.now);
        let opening = Box::new(Opening { signing: Some(Signing::default()), ..Opening::default() });
        let (selection, cursors) = (Selection::All, Vec::new());
        let subscription = ToNode::Subscribe { channel: 1, space: SPACE, selection, beat_ms: 60, cursors, opening };
        self.feed.received(conn, subscription, self.now);
    }

    fn sync(&mut self, number: u64) {
        let depot = &mut self.depots[number as usize];
        depot.token += 1;
        depot.syncs.insert(depot.token, (self.now, self.trees));
        self.feed.received(ConnId(number), ToNode::Sync { channel: 1, token: depot.token }, self.now);
    }

    fn hear(&mut self, conn: ConnId, message: ToDevice) {
        let depot = &mut self.depots[conn.0 as usize];
        match message {
            ToDevice::Feed { ty, batch, state, .. } if ty == orders() => {
                depot.trees = state.map_or(depot.trees, |state| state.trees);
                self.batches.extend((self.now >= SETTLED && !batch.is_empty()).then_some(batch));
            }
            ToDevice::Beat { token, .. } => {
                for (_, (sent_at, trees)) in depot.syncs.extract_if(..=token, |_, _| true) {
                    assert!(depot.trees >= trees, "a sync has ended without {} changes", trees - depot.trees);
                    self.longest_sync = self.longest_sync.max(self.now - sent_at);
                }
            }
            ToDevice::Ended { why, .. } => panic!("a stream has ended: {why:?}"),
            _ => {}
        }
    }

    fn serve(&mut self) {
        loop {
            match self.ports.poll(&mut self.feed, self.now) {
                Some(Action::Send(conn, frame)) => {
                    self.ports.sent(conn, frame.len());
                    self.hear(conn, decode(&frame).unwrap());
                }
                Some(Action::Job(job)) => {
                    job.run();
                    self.feed.tick(self.now);
                }
                Some(Action::Close(_)) => panic!("a connection has been closed"),
                None if self.feed.wants_visit() => self.feed.visit(&mut self.node, self.now),
                None => return,
            }
        }
    }

    /// Saves a change at each step, and gives how often each of those has been encoded once all have settled.
    fn play(&mut self, are_syncing: bool) -> f64 {
        for step in 0..1500 {
            self.save();
            if step % 7 == 0 && self.depots.len() < BOXES as usize {
                self.add_box();
            }
            if self.feed.next_wake().is_some_and(|wake| wake <= self.now) {
                self.feed.tick(self.now);
                // The cut for the flush is then older than the barrier that passes next.
                self.feed.visit(&mut self.node, self.now);
                self.save();
            }
            if are_syncing && self.now >= SETTLED {
                self.sync(step % BOXES);
                self.feed.visit(&mut self.node, self.now);
            }
            self.serve();
            self.now += STEP;
        }
        assert!(self.depots.iter().all(|depot| depot.trees + 100 > self.trees && depot.syncs.len() <= 1));
        let encoded: usize =
            self.batches.iter().map(|it| BatchReader::new(it, SPACE, &orders()).unwrap().count()).sum();
        encoded as f64 / (self.trees as f64 * (1.0 - SETTLED.div_duration_f64(self.now)))
    }
}

#[test]
fn each_change_is_encoded_once_for_all_boxes() {
    let times = Owner::new().play(false);
    assert!((0.9..1.2).contains(&times), "{times:.1} times");
}

#[test]
fn boxes_that_sync_without_pause_share_their_rounds_and_wait_for_one_flush_at_most() {
    let mut owner = Owner::new();
    let times = owner.play(true);
    assert!((0.9..4.0).contains(&times), "{times:.1} times");
    assert!(owner.longest_sync <= Duration::from_millis(60), "{:?}", owner.longest_sync);
}
