//! Carrying the feed's notes to and from the feeds of other nodes.

use instep_feed::{Feed, Notice};
use instep_wire::ConnId;

use super::Saver;
use crate::{
    driver::{Dial, PeerConn},
    protocol::{
        Message,
        incoming::{Frame, Incoming},
    },
    relay_links::Event,
};

impl Saver {
    /// Takes a frame of a link between feeds, and gives any other back. A node's first note makes its connection such a link.
    pub(super) fn take_relay_frame(&mut self, conn: ConnId, incoming: Incoming) -> Option<Incoming> {
        let is_note = matches!(incoming.0, Frame::Peer(Message::Relay(_), _));
        if is_note && let Some(peer) = self.devices.get(&conn).and_then(|id| self.ledger.peer_with_id(id)) {
            self.forget_device(conn);
            self.relay_links.add(&mut self.ready, PeerConn { conn, peer }, self.now);
        }
        let Some(peer) = self.relay_links.heard(conn, is_note, self.now) else { return Some(incoming) };
        match incoming.0 {
            Frame::Peer(Message::Relay(note), _) => self.tell(Notice::FromNode(peer, note)),
            Frame::Heartbeat => {}
            _ => self.close_broken(conn),
        }
        None
    }

    pub(super) fn send_relay_notes(&mut self, feed: &mut Feed) {
        while let Some((peer, note)) = feed.poll_relay() {
            self.relay_links.send(&mut self.ready, peer, note, self.now);
        }
        self.take_relay_events();
    }

    pub(super) fn take_relay_events(&mut self) {
        for event in self.relay_links.take_events() {
            match event {
                Event::Dial(peer) => self.replication.dial_for(&self.ledger, &mut self.ready, peer, Dial::Relay(peer)),
                Event::Lost(peer) => self.tell(Notice::NodeLost(peer)),
            }
        }
    }
}
