//! Serving a space from more nodes than own it.
//!
//! An owner that is busy with one space invites idler nodes to relay it, and hands them most of its
//! devices. A relay subscribes to that owner much as a device does, through the nodes' own link, keeps a copy of the
//! owner's recent history in memory, and makes frames from it with the owner's cursors. It stores nothing and never
//! votes. Barriers, pulls and payloads go on to the owner, pages are cached, and comparisons are sent to the owner.

mod balance;
mod load;
mod mirror;
mod owning;
mod relaying;

pub(crate) use balance::Balance;
use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{ConnId, Malformed, Now, ToNode};
use load::Load;
pub(crate) use mirror::{Forwarded, Mirror, Mirrors};
use serde::{Deserialize, Serialize};

use crate::{
    Feed, Source,
    connection::{Connection, UNTOLD_BYTES},
};

/// What two nodes' feeds say to each other.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From an owner: relay this space, or go on with it after a lost link.
    Invite(SpaceId),
    /// To an owner: not now.
    Decline(SpaceId),
    /// To an owner, every second once the relay can serve: the relay's load for the space. From an owner, every second
    /// and ahead of an `Invite`: how many devices each relay is to have, and what the owner sends for all its spaces.
    Load(SpaceId, Load),
    /// To an owner, as if from a device.
    Up(ToNode),
    /// A frame from an owner, as if to a device.
    Down(Bytes),
    /// To an owner: so many bytes of such frames have arrived.
    Read(usize),
}

/// The connection that stands for a relay. Drivers count theirs from the other end.
fn conn_of(node: NodeIndex) -> ConnId {
    ConnId(u64::MAX - u64::from(node))
}

/// The relay that a connection stands for, if it does.
pub(crate) fn node_of(conn: ConnId) -> Option<NodeIndex> {
    NodeIndex::try_from(u64::MAX - conn.0).ok()
}

impl Feed {
    /// The next message for another node's feed. Call it before a visit ends. Without a link to that node, drop the message.
    pub fn poll_relay(&mut self) -> Option<(NodeIndex, Bytes)> {
        self.mirrors.outbox.pop_front().map(|(node, note)| (node, instep_wire::encode(&note)))
    }

    /// Takes a message from another node's [`Feed::poll_relay`].
    pub(crate) fn hear_node(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) {
        let now = self.now;
        if let Err(error) = self.take_note(source, node, message) {
            tracing::warn!(node, %error, "giving up relaying with a node");
            self.close(conn_of(node));
            self.balances.values_mut().for_each(|balance| balance.rest(node, now));
            self.drop_mirrors(|mirror| mirror.owner == node);
        }
    }

    /// The link to another node has dropped, and with it any messages on their way. Relaying goes on if it is soon
    /// back, as it is after each stage of a change of map.
    pub(crate) fn node_lost(&mut self, node: NodeIndex) {
        let now = self.now;
        self.close(conn_of(node));
        self.balances.values_mut().for_each(|balance| balance.interrupt(node, now));
        self.interrupt_mirrors(node);
        self.mirrors.outbox.retain(|(to, _)| *to != node);
    }

    /// Whether this node relays `space`.
    pub(crate) fn relays(&self, space: SpaceId) -> bool {
        self.mirrors.get(space).is_some()
    }

    fn take_note(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) -> Result<(), Malformed> {
        let (conn, now) = (conn_of(node), self.now);
        self.heard(conn, now);
        match instep_wire::decode(message)? {
            Note::Invite(space) => self.invited(source, node, space),
            Note::Decline(space) => {
                self.balances.entry(space).and_modify(|balance| balance.rest(node, now));
            }
            Note::Load(space, load) => match self.relay_channel(node, space) {
                Some(channel) => self.relay_reported(node, channel, space, load),
                None => self.owner_reported(node, space, load),
            },
            Note::Up(message) => {
                self.connections.entry(conn).or_insert_with(|| Connection::new(None, now));
                if self.admits(source, node, &message) {
                    self.handle(source, conn, message);
                }
            }
            Note::Read(bytes) => {
                self.balances.values_mut().for_each(|balance| balance.reading(node, now));
                self.sent(conn, bytes);
            }
            Note::Down(frame) if frame.is_empty() => {}
            Note::Down(frame) => {
                let message = instep_wire::decode(&frame)?;
                self.mirrors.read(node, &message, frame.len(), self.shared.config.link_bytes.min(UNTOLD_BYTES));
                self.relayed(source, node, message)?;
            }
        }
        Ok(())
    }

    /// Does what cannot wait for the next measurement: handing devices on, and mending or giving up lost streams.
    pub(crate) fn tend_relays(&mut self) {
        let now = self.now;
        for mirror in self.mirrors.spaces.values_mut() {
            self.mirrors.outbox.extend(mirror.keep_time(now).map(|sync| (mirror.owner, Note::Up(sync))));
        }
        self.drop_mirrors(|mirror| mirror.is_stale(now));
        for space in self.balances.keys().copied().collect::<Vec<_>>() {
            self.tend_balance(space);
        }
    }

    /// Measures each space's load over the `elapsed` time, reports it for those relayed, and spreads the others.
    pub(crate) fn balance(&mut self, source: &mut impl Source, elapsed: Now) {
        let known = self.balances.keys().chain(self.mirrors.spaces.keys()).copied();
        let loads = load::measure(self.connections.values_mut(), known, elapsed);
        self.live_bytes_per_s = loads.values().map(|load| load.bytes_per_s).sum();
        self.shared.braking = std::mem::take(&mut self.brake.has_held);
        self.brake.bytes_per_s = None;
        for (space, load) in loads {
            if let Some(mirror) = self.mirrors.get(space) {
                let report = mirror.is_ready().then_some((mirror.owner, Note::Load(space, load)));
                self.mirrors.outbox.extend(report);
                self.shared.spaces.follow_copy(space, self.now);
            } else {
                self.spread(source, space, load);
            }
        }
        self.balances.retain(|_, balance| !balance.is_idle());
    }

    /// Ends all relaying of a space, in either role. The caller ends its sessions.
    pub(crate) fn forget_relaying(&mut self, space: SpaceId) {
        self.balances.remove(&space);
        self.forget_mirror(space);
    }
}
