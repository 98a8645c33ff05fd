//! The driver of a box: a replica upstream, a feed downstream, and the site between them, all on one thread.

use std::time::Duration;

use instep_disk::{Disk, SimDisk};
use instep_feed::Switchboard;
use instep_replica::Replica;
use instep_site::{Config, Site};
use instep_wire::{ConnId, Now, ToNode};

use crate::process::{Action, Input, drive_replica, poll_replica};

/// The connections that a box takes have this bit, so that they differ from those that its replica names.
pub(crate) const TAKEN: u64 = 1 << 62;

pub(crate) struct BoxProcess {
    pub(crate) replica: Replica,
    pub(crate) site: Site,
    disk: SimDisk,
    ports: Switchboard,
    /// A job has ended or its wake is due, and the site has not followed since.
    is_due: bool,
}

impl BoxProcess {
    pub(crate) fn open(mut replica: Replica, disk: SimDisk, config: Config, seed: u64, time: Duration) -> Self {
        let site = Site::open(disk.shared(), config, (&mut replica, Now::ZERO), (seed, time), Now::ZERO);
        Self { replica, site, disk, ports: Switchboard::default(), is_due: false }
    }

    pub(crate) fn handle(&mut self, input: Input, now: Now) {
        let (ports, feed, is_taken) = (&mut self.ports, self.site.feed(), |conn: ConnId| conn.0 & TAKEN != 0);
        match input {
            Input::Connected { conn, peer, .. } if is_taken(conn) => ports.open(feed, conn, peer, now),
            Input::Arriving(conn, _) if is_taken(conn) => _ = ports.heard(conn, now),
            Input::Received(conn, frame) if is_taken(conn) => {
                ports.heard(conn, now);
                if !frame.is_empty() {
                    let message = ToNode::read(&frame).ok().flatten().expect("a device's frames can be decoded");
                    ports.received(feed, conn, message.into(), now);
                }
            }
            Input::Sent(conn, bytes) if is_taken(conn) => ports.sent(conn, bytes),
            Input::Closed(conn) if is_taken(conn) => feed.close(conn),
            Input::Tick => {
                feed.tick(now);
                self.replica.tick(now);
                self.site.note_disk(self.disk.used_bytes(), self.disk.room());
                self.is_due = true;
            }
            upstream => drive_replica(&mut self.replica, upstream, now),
        }
    }

    pub(crate) fn poll(&mut self, now: Now) -> Option<Action> {
        loop {
            if let Some(action) = poll_replica(&mut self.replica, now).or_else(|| self.site.next_job().map(Action::Job))
            {
                return Some(action);
            }
            if self.replica.take_news_for_box() | std::mem::take(&mut self.is_due) {
                self.site.follow((&mut self.replica, now), now);
                continue;
            }
            if self.site.feed().wants_visit() {
                self.site.visit(now);
            }
            match self.ports.poll(self.site.feed(), now) {
                Some(instep_feed::Action::Send(conn, frame)) => return Some(Action::Send(conn, frame)),
                Some(instep_feed::Action::Job(job)) => return Some(Action::Job(job)),
                Some(instep_feed::Action::Close(conn)) => return Some(Action::Close(conn)),
                None if self.site.feed().wants_visit() => {}
                None => return None,
            }
        }
    }

    pub(crate) fn next_wake(&mut self) -> Now {
        let others = [self.replica.next_wake(), self.ports.next_wake(), self.site.feed().next_wake()];
        others.into_iter().flatten().fold(self.site.next_wake(), Now::min)
    }
}
