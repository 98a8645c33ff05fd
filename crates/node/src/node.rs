//! Both sides of a node on one thread, for drivers that have no more.

use std::sync::Arc;

use instep_disk::Disk;
use instep_feed::{Action, Feed, Switchboard};
use instep_model::{ClusterMap, DeviceId, SpaceId};
use instep_store::Store;
use instep_wire::{ConnId, Now};

use crate::{
    driver::{Config, DialId, Error, Output},
    protocol::incoming::{Incoming, Sides},
    saver::{Report, Saver},
    status::{SpaceStatus, Status},
};

/// One sync node: a [`Saver`], and the [`Feed`] that serves its devices. It is `Send`.
pub struct Node {
    saver: Saver,
    feed: Feed,
    ports: Switchboard,
}

impl Node {
    /// [`Saver::open`].
    pub fn open(disk: Arc<dyn Disk>, config: Config, seed: u64, now: Now) -> Result<Self, Error> {
        let (saver, feed) = Saver::open(disk, config, seed, now)?;
        Ok(Self { saver, feed, ports: Switchboard::default() })
    }

    /// [`Saver::connected`].
    pub fn connected(&mut self, conn: ConnId, peer: DeviceId, dial: Option<DialId>, now: Now) {
        if dial.is_none() {
            self.ports.open(&mut self.feed, conn, peer, now);
        }
        self.saver.connected(conn, peer, dial, now);
    }

    /// [`Feed::note_address`].
    pub fn note_address(&mut self, conn: ConnId, address: std::net::IpAddr) {
        self.feed.note_address(conn, address);
    }

    /// [`Saver::greeted`].
    pub fn greeted(&mut self, conn: ConnId, capabilities: instep_wire::Capabilities) {
        self.saver.greeted(conn, capabilities);
    }

    /// [`Saver::dial_failed`].
    pub fn dial_failed(&mut self, dial: DialId, now: Now) {
        self.saver.dial_failed(dial, now);
    }

    /// [`Saver::learn_map`].
    pub fn learn_map(&mut self, map: ClusterMap, now: Now) {
        self.saver.learn_map(map, now);
    }

    /// See [`Saver::hear_owners`].
    pub fn hear_owners(&mut self, words: &[crate::OwnersWord]) {
        self.saver.hear_owners(words);
    }

    /// A frame has arrived. Those of one connection must come in order.
    pub fn received(&mut self, conn: ConnId, incoming: Incoming, now: Now) {
        if self.ports.heard(conn, now) && incoming.is_heartbeat() {
            return;
        }
        match incoming.sides() {
            Sides::Saver(incoming) => self.saver.received(conn, incoming, now),
            Sides::Feed(message) => self.ports.received(&mut self.feed, conn, message, now),
        }
    }

    /// The socket has taken this many more bytes of frames.
    pub fn sent(&mut self, conn: ConnId, bytes: usize, _now: Now) {
        self.ports.sent(conn, bytes);
    }

    /// [`Saver::closed`].
    pub fn closed(&mut self, conn: ConnId, now: Now) {
        self.saver.closed(conn, now);
    }

    /// Time has passed, or a job has run.
    pub fn tick(&mut self, now: Now) {
        self.saver.tick(now);
        self.feed.tick(now);
    }

    /// When to call [`Node::tick`] at the latest. It may be now.
    pub fn next_wake(&self) -> Now {
        if self.feed.wants_visit() && !self.saver.can_host() {
            return self.saver.next_wake();
        }
        let others = [self.feed.next_wake(), self.ports.next_wake(), self.feed.wants_visit().then_some(Now::ZERO)];
        others.into_iter().flatten().fold(self.saver.next_wake(), Now::min)
    }

    /// [`Saver::prepare_to_stop`].
    pub fn prepare_to_stop(&mut self) -> std::time::Duration {
        self.saver.prepare_to_stop()
    }

    /// [`Saver::may_stop`].
    pub fn may_stop(&self) -> bool {
        self.saver.may_stop()
    }

    /// [`Saver::finish`].
    pub fn finish(&mut self) -> Result<(), Error> {
        self.saver.finish()
    }

    /// The next thing to do. Call it until `None` after any input. Saves come before frames for devices.
    pub fn poll(&mut self, now: Now) -> Option<Output> {
        loop {
            let output = self.saver.poll(now);
            if output.is_some() || self.saver.has_stopped() {
                return output;
            }
            for notice in self.saver.take_notices() {
                self.feed.hear(notice, now);
            }
            match self.ports.poll(&mut self.feed, now) {
                Some(Action::Send(conn, frame)) => return Some(Output::Send { conn, frame: frame.into() }),
                Some(Action::Job(job)) => return Some(Output::Job(job)),
                Some(Action::Close(conn)) => {
                    self.saver.closed(conn, now);
                    return Some(Output::Close { conn });
                }
                None if self.feed.wants_visit() && self.saver.can_host() => self.saver.host(&mut self.feed, now),
                None => return None,
            }
        }
    }

    /// Lets the feed visit the saver now. [`Node::poll`] does that only once there is no frame to make, so a driver that stops
    /// polling sooner has to call this, as the serving thread does between its slices.
    pub fn visit(&mut self, now: Now) {
        for notice in self.saver.take_notices() {
            self.feed.hear(notice, now);
        }
        if self.feed.wants_visit() && !self.saver.has_stopped() {
            self.saver.host(&mut self.feed, now);
        }
    }

    /// [`Feed::set_busy_percent`].
    pub fn set_busy_percent(&mut self, percent: u8) {
        self.feed.set_busy_percent(percent);
    }

    /// What it can tell of itself.
    pub fn report(&self) -> Report<'_> {
        Report { saver: &self.saver, feed: &self.feed }
    }

    /// [`Report::status`].
    pub fn status(&self) -> Status {
        self.report().status()
    }

    /// [`Report::space`].
    pub fn space(&self, space: SpaceId) -> Option<SpaceStatus> {
        self.report().space(space)
    }

    /// [`Report::spaces`].
    pub fn spaces(&self) -> Vec<SpaceStatus> {
        self.report().spaces()
    }

    /// [`Report::short_trees`].
    pub fn short_trees(&self) -> u64 {
        self.report().short_trees()
    }

    /// The store, for checks. Its index holds the visible changes.
    pub fn store(&self) -> &Store {
        self.saver.store()
    }

    /// The figures of the devices' sessions.
    pub fn feed_stats(&self) -> instep_feed::Stats {
        self.feed.stats()
    }
}
