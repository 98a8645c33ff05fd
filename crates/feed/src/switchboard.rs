//! The sockets' side of a feed, for drivers that have one thread for everything.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use instep_disk::Job;
use instep_model::DeviceId;
use instep_wire::{ConnId, Now, ToNode};

use crate::{
    feed::{Feed, Output},
    port::Port,
};

/// What such a driver is to do.
#[derive(Debug)]
pub enum Action {
    /// Send this frame, and report it to [`Switchboard::sent`] when it has left.
    Send(ConnId, Bytes),
    /// [`Output::Close`].
    Close(ConnId),
    /// [`Output::Job`].
    Job(Job),
}

/// Drives the [`Port`]s of one feed, as a server's socket threads do.
#[derive(Debug, Default)]
pub struct Switchboard {
    ports: BTreeMap<ConnId, Arc<Port>>,
    /// The ports to look at: now, and each at one later time.
    ready: BTreeSet<ConnId>,
    timers: BTreeSet<(Now, ConnId)>,
    frames: VecDeque<(ConnId, Bytes)>,
}

impl Switchboard {
    /// A device has connected.
    pub fn open(&mut self, feed: &mut Feed, conn: ConnId, device: DeviceId, now: Now) {
        let port = feed.ports().open(now);
        self.timers.extend(port.next_wake(now).map(|time| (time, conn)));
        self.ports.insert(conn, port.clone());
        feed.open(conn, device, port);
    }

    /// [`Port::heard`].
    pub fn heard(&self, conn: ConnId, now: Now) -> bool {
        self.ports.get(&conn).is_some_and(|port| port.heard(now))
    }

    /// Takes a message that is the feed's.
    pub fn received(&mut self, feed: &mut Feed, conn: ConnId, message: Box<ToNode>, now: Now) {
        match self.ports.get(&conn).map(|port| port.received(message, now)) {
            Some(Some(message)) => feed.received(conn, *message, now),
            _ => _ = self.ready.insert(conn),
        }
    }

    /// The socket has taken this many more bytes of frames.
    pub fn sent(&mut self, conn: ConnId, bytes: usize) {
        if let Some(port) = self.ports.get(&conn) {
            port.flushed(bytes);
        }
        self.ready.insert(conn);
    }

    /// When [`Switchboard::poll`] is next needed, besides [`Feed::next_wake`].
    pub fn next_wake(&self) -> Option<Now> {
        self.timers.first().map(|(time, _)| *time)
    }

    /// The next thing to do, short of a [visit](Feed::wants_visit).
    pub fn poll(&mut self, feed: &mut Feed, now: Now) -> Option<Action> {
        loop {
            if let Some((conn, frame)) = self.frames.pop_front() {
                return Some(Action::Send(conn, frame));
            }
            if let Some(conn) = self.ready.pop_first() {
                self.look_at(feed, conn, now);
                continue;
            }
            match feed.poll(now) {
                Some(Output::Ready(conn)) => _ = self.ready.insert(conn),
                Some(Output::Published(conns)) => self.ready.extend(conns.iter()),
                Some(Output::Close(conn, _)) => return Some(Action::Close(conn)),
                Some(Output::Job(job)) => return Some(Action::Job(job)),
                // A beat or a pulse may be on its way.
                None if feed.wants_visit() || self.next_wake().is_none_or(|time| time > now) => return None,
                None => {
                    let (_, conn) = self.timers.pop_first()?;
                    self.look_at(feed, conn, now);
                    match self.ports[&conn].next_wake(now) {
                        Some(time) => _ = self.timers.insert((time, conn)),
                        None => _ = self.ports.remove(&conn),
                    }
                }
            }
        }
    }

    fn look_at(&mut self, feed: &mut Feed, conn: ConnId, now: Now) {
        let Some(port) = self.ports.get(&conn) else { return };
        while let Some(load) = port.take(now) {
            self.frames.extend(load.frames().map(|parts| (conn, parts.concat().into())));
        }
        if port.calls(now) {
            feed.called(conn, now);
        }
    }
}
