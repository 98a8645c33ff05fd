//! Telling that a new device is at a site, before it knows so itself.
//!
//! It learns of the box from the members, and the rest of its first round would be crossing the uplink by then. So that round waits
//! a moment if the device comes from the same public address as one of the space's boxes. A box stays connected to all
//! owners for that. No other join waits.

use std::{net::IpAddr, time::Duration};

use instep_wire::{Channel, ConnId};

use super::state::Feed;
use crate::{
    seam::Source,
    session::{Session, Subscription},
};

/// In this time a device takes in the members, reaches the box, and says that it has left.
const LINGER: Duration = Duration::from_millis(700);

/// What all the machines at a site have in common.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

impl Feed {
    /// Takes in the `address` from which a connection comes.
    pub fn note_address(&mut self, conn: ConnId, address: IpAddr) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            connection.network = Some(network_of(address));
        }
    }

    /// Whether it is the first of a device that can use a box, and that comes from where one does.
    pub(super) fn joins_beside_a_box(&self, source: &mut impl Source, subscription: &Subscription) -> bool {
        let Subscription { conn, space, cursors, opening, .. } = subscription;
        // Only a release that knows of boxes sends a report.
        let is_new = cursors.is_empty() && opening.report.is_some() && !subscription.needs_owner();
        let network = self.connections.get(conn).and_then(|it| it.network).filter(|_| is_new);
        let boxes = if network.is_some() { source.sites(*space) } else { Vec::new() };
        !boxes.is_empty() && self.connections.values().any(|it| it.network == network && boxes.contains(&it.device))
    }

    /// Takes in a stream that has just begun, before it has sent anything.
    pub(super) fn note_neighbour(&mut self, conn: ConnId, channel: Channel) {
        let session = self.connections.get_mut(&conn).and_then(|it| it.sessions.get_mut(&channel));
        if let Some(stream) = session.filter(|it| it.is_beside_a_box).and_then(Session::following_mut) {
            stream.linger_until(self.now + LINGER);
        }
    }
}
