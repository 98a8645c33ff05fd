//! A node that cannot get through all its spaces between two flushes still serves each in turn, and lets devices return.

mod lone_node;

use std::time::Duration;

use instep_disk::SimDisk;
use instep_feed::{Action, Config, Feed, Recorder, Switchboard};
use instep_model::{DeviceId, Root, Selection, SpaceId};
use instep_store::Store;
use instep_wire::{ConnId, Now, ToDevice, ToNode, decode};
use lone_node::Node;

const SPACES: u8 = 200;
const FLUSH: Duration = Duration::from_millis(60);

struct Owner {
    node: Node,
    feed: Feed,
    ports: Switchboard,
    /// How many trees each device has been told of. The first ones have a space each.
    trees: Vec<u64>,
    /// How many each space has.
    saved: u64,
    now: Now,
}

impl Owner {
    fn with_a_ring_in_each_space() -> Self {
        let store = Store::open(SimDisk::new(0).shared(), instep_store::Config::node(0)).unwrap();
        let mut owner = Self {
            node: Node { store, recorder: Recorder::default(), may_answer: true },
            feed: Feed::new(Config::default(), lone_node::map(), SimDisk::new(0).shared()),
            ports: Switchboard::default(),
            trees: Vec::new(),
            saved: 0,
            now: Now::ZERO,
        };
        owner.flush(usize::MAX);
        (0..SPACES).for_each(|space| owner.add_device(space));
        (0..40).for_each(|_| owner.flush(usize::MAX));
        assert_eq!(owner.feed.stats().in_rings, usize::from(SPACES));
        owner
    }

    fn add_device(&mut self, space: u8) {
        let (conn, space) = (ConnId(self.trees.len() as u64), SpaceId([space; 32]));
        self.trees.push(0);
        self.ports.open(&mut self.feed, conn, DeviceId([2; 32]), self.now);
        let (selection, cursors, opening) = (Selection::All, Vec::new(), Box::default());
        let subscription = ToNode::Subscribe { channel: 1, space, selection, beat_ms: 1000, cursors, opening };
        self.feed.received(conn, subscription, self.now);
    }

    /// Saves a change in each space, and serves until the next flush. There is time for so many `rings` to publish.
    fn flush(&mut self, mut rings: usize) {
        self.saved += 1;
        for space in (0..SPACES).map(|space| SpaceId([space; 32])) {
            let (author, nonce) = (DeviceId([1; 32]), u128::from(self.saved).to_le_bytes());
            let root = Root { space, ty: "order".parse().unwrap(), author, nonce };
            self.node.save(&root.ty, root.id(), Some(&root), author, 20);
        }
        if let Some(notice) = self.node.recorder.take() {
            self.feed.hear(notice, self.now);
        }
        self.now += FLUSH;
        (0..self.trees.len() as u64).for_each(|conn| _ = self.ports.heard(ConnId(conn), self.now));
        self.feed.tick(self.now);
        // This visit takes the cuts. What it publishes is left over from the last flush, and is not counted.
        self.feed.visit(&mut self.node, self.now);
        loop {
            match self.ports.poll(&mut self.feed, self.now) {
                Some(Action::Send(conn, frame)) => {
                    self.ports.sent(conn, frame.len());
                    if let ToDevice::Feed { state: Some(state), ty, .. } = decode(&frame).unwrap()
                        && !ty.is_members()
                    {
                        self.trees[conn.0 as usize] = state.trees;
                        let is_news = conn.0 < SPACES.into() && state.trees == self.saved;
                        rings = rings.saturating_sub(is_news.into());
                    }
                }
                Some(Action::Job(job)) => {
                    job.run();
                    self.feed.tick(self.now);
                }
                Some(Action::Close(_)) => panic!("a connection has been closed"),
                None if self.feed.wants_visit() && rings > 0 => self.feed.visit(&mut self.node, self.now),
                None => return,
            }
        }
    }
}

#[test]
fn no_space_is_left_out_at_every_flush() {
    let mut owner = Owner::with_a_ring_in_each_space();
    let before = owner.saved;
    (0..10).for_each(|_| owner.flush(32));
    assert_eq!(owner.trees.iter().filter(|trees| **trees <= before).count(), 0);
}

#[test]
fn a_crowd_gets_turns_between_the_rings() {
    let mut owner = Owner::with_a_ring_in_each_space();
    (0..SPACES).for_each(|space| owner.add_device(space));
    (0..6).for_each(|_| owner.flush(32));
    let served = owner.trees[SPACES.into()..].iter().filter(|trees| **trees > 0).count();
    assert!(served >= 150, "{served} devices are served");
}
