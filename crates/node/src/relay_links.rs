//! The links over which two nodes' feeds speak about relaying. One is made when there is a note to send, and closed when it is idle.
//!
//! They are apart from the links for replication. So an owner can use a relay with which it shares no space, a relay's
//! stream never stands ahead of a save, and a change of map breaks no stream. Nothing that is said here vouches for a log.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use bytes::Bytes;
use instep_model::NodeIndex;
use instep_wire::{ConnId, Now};

use crate::{driver::PeerConn, protocol::Message, ready::Ready};

/// A link that has carried nothing from this end for so long gets an empty frame.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// A link that is silent for this long is closed, and notes wait no longer for a dial.
const SILENCE: Duration = Duration::from_secs(5);
/// A link without a note either way for this long is closed. Every relay has stopped by then.
const IDLE: Duration = Duration::from_secs(30);
/// The pause after a dial has failed, and between dials that get no answer.
const REDIAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct RelayLinks {
    /// Two nodes that dial each other at once have two, and each sends on its own.
    links: BTreeMap<ConnId, Link>,
    routes: BTreeMap<NodeIndex, Route>,
    events: Vec<Event>,
}

/// What the owner of the links has to do.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Event {
    Dial(NodeIndex),
    /// Tell the feed that notes to or from this node may have been lost.
    Lost(NodeIndex),
}

struct Link {
    peer: NodeIndex,
    heard_at: Now,
    sent_at: Now,
    /// When the last note came or went.
    used_at: Now,
}

/// Where the notes for one node go. They keep to one link for as long as it lasts, so they stay in order.
enum Route {
    Dialling {
        notes: Vec<Bytes>,
        since: Now,
        dialled_at: Now,
    },
    Up(ConnId),
    /// Nowhere, since a dial has just failed.
    Down {
        until: Now,
    },
}

impl RelayLinks {
    /// Sends a note, over a new link if need be.
    pub fn send(&mut self, ready: &mut Ready, peer: NodeIndex, note: Bytes, now: Now) {
        match self.routes.get_mut(&peer) {
            Some(Route::Up(conn)) => {
                let link = self.links.get_mut(conn).expect("a route ends with its link");
                link.sent_at = now;
                link.used_at = now;
                ready.send(*conn, &Message::Relay(note));
            }
            Some(Route::Dialling { notes, .. }) => notes.push(note),
            Some(Route::Down { until }) if now < *until => {}
            Some(Route::Down { .. }) | None => {
                self.routes.insert(peer, Route::Dialling { notes: vec![note], since: now, dialled_at: now });
                self.events.push(Event::Dial(peer));
            }
        }
    }

    /// A dial has succeeded. `peer` is `None` if its node has left the map since.
    pub fn dialled(&mut self, ready: &mut Ready, conn: ConnId, peer: Option<NodeIndex>, now: Now) {
        match peer.filter(|peer| matches!(self.routes.get(peer), Some(Route::Dialling { .. }))) {
            Some(peer) => self.add(ready, PeerConn { conn, peer }, now),
            None => ready.close(conn),
        }
    }

    pub fn dial_failed(&mut self, peer: NodeIndex, now: Now) {
        if let Some(route @ Route::Dialling { .. }) = self.routes.get_mut(&peer) {
            *route = Route::Down { until: now + REDIAL };
            self.events.push(Event::Lost(peer));
        }
    }

    /// Takes up a connection that either end has opened, and sends the notes that have waited for one.
    pub fn add(&mut self, ready: &mut Ready, PeerConn { conn, peer }: PeerConn, now: Now) {
        self.links.insert(conn, Link { peer, heard_at: now, sent_at: now, used_at: now });
        if !matches!(self.routes.get(&peer), Some(Route::Up(_)))
            && let Some(Route::Dialling { notes, .. }) = self.routes.insert(peer, Route::Up(conn))
        {
            for note in notes {
                self.send(ready, peer, note, now);
            }
        }
    }

    /// Notes that a frame has come, and says from whom, if the connection is one of these.
    pub fn heard(&mut self, conn: ConnId, is_note: bool, now: Now) -> Option<NodeIndex> {
        let link = self.links.get_mut(&conn)?;
        link.heard_at = now;
        if is_note {
            link.used_at = now;
        }
        Some(link.peer)
    }

    pub fn closed(&mut self, conn: ConnId) {
        let Some(Link { peer, .. }) = self.links.remove(&conn) else { return };
        if let Entry::Occupied(route) = self.routes.entry(peer)
            && matches!(route.get(), Route::Up(used) if *used == conn)
        {
            route.remove();
        }
        self.events.push(Event::Lost(peer));
    }

    /// Closes the links with the chosen nodes.
    pub fn close_with(&mut self, ready: &mut Ready, is_chosen: impl Fn(NodeIndex) -> bool) {
        self.close_if(ready, |link| is_chosen(link.peer));
    }

    fn close_if(&mut self, ready: &mut Ready, is_chosen: impl Fn(&Link) -> bool) {
        for conn in Vec::from_iter(self.links.iter().filter(|(_, link)| is_chosen(link)).map(|(conn, _)| *conn)) {
            ready.close(conn);
            self.closed(conn);
        }
    }

    /// Closes silent and idle links, keeps the others alive, and dials again. Call it on each beat.
    pub fn keep_time(&mut self, ready: &mut Ready, now: Now) {
        self.close_if(ready, |link| now >= link.heard_at + SILENCE || now >= link.used_at + IDLE);
        for (conn, link) in self.links.iter_mut().filter(|(_, link)| now >= link.sent_at + HEARTBEAT) {
            link.sent_at = now;
            ready.send_frame(*conn, Bytes::new());
        }
        self.routes.retain(|peer, route| match route {
            Route::Dialling { since, .. } if now >= *since + SILENCE => {
                self.events.push(Event::Lost(*peer));
                false
            }
            Route::Dialling { dialled_at, .. } if now >= *dialled_at + REDIAL => {
                *dialled_at = now;
                self.events.push(Event::Dial(*peer));
                true
            }
            Route::Down { until } => now < *until,
            Route::Dialling { .. } | Route::Up(_) => true,
        });
    }

    /// Call it after each of the other calls.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }
}
