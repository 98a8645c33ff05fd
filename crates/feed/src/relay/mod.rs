//! Serving a busy space from more nodes than own it.
//!
//! Its owners invite idler nodes into a [pool](pool) of relays, and hand them most of the devices. A relay keeps a
//! [copy](copy) of the space's recent history in memory, from one owner's [stream](supply), and serves it as an owner
//! would. If that owner fails, the [relay](mirror) turns to the next and keeps its devices. It stores nothing and never
//! votes. Barriers, pulls and payloads go on to the owner, pages are cached, and a device that must compare is sent there.
//!
//! Those parts own their state. `spreading`, `owning` and `relaying` join them to the feed's sessions.

mod copy;
mod load;
mod mirror;
mod note;
mod owning;
mod pool;
mod relaying;
mod spreading;
mod stints;
mod supply;

use std::collections::BTreeMap;

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Malformed, Now};
pub(crate) use mirror::{Forwarded, Mirror};
pub(crate) use note::{Asked, StreamId};

use self::{
    load::Strain,
    note::{Note, Outbox},
    pool::Pool,
    supply::Supply,
};
use crate::{Feed, Source};

/// All that a node does for pools, as an owner and as a relay.
#[derive(Debug, Default)]
pub(crate) struct Relays {
    pools: BTreeMap<SpaceId, Pool>,
    supplies: BTreeMap<(SpaceId, NodeIndex), Supply>,
    mirrors: BTreeMap<SpaceId, Mirror>,
    outbox: Outbox,
    /// The supply that had the last turn.
    last_supplied: Option<(SpaceId, NodeIndex)>,
    /// When the loads are next reported.
    report_at: Now,
    strain: Strain,
    /// What all spaces took at the last measurement.
    bytes_per_s: u64,
}

impl Relays {
    /// The hold on a space that this node relays.
    pub fn get(&self, space: SpaceId) -> Option<&Mirror> {
        self.mirrors.get(&space)
    }

    pub fn relayed_spaces(&self) -> usize {
        self.mirrors.len()
    }

    /// The space of each stream to a relay.
    pub fn supplied(&self) -> impl Iterator<Item = SpaceId> {
        self.supplies.keys().map(|(space, _)| *space)
    }

    pub fn next_wake(&self) -> Option<Now> {
        (self.pools.len() + self.supplies.len() + self.mirrors.len() > 0).then_some(self.report_at)
    }

    pub fn wants_visit(&self) -> bool {
        !self.outbox.is_empty() || self.supplies.values().any(Supply::has_work)
    }

    /// This node has been shown a change of `space`. Says whether it relays that, which it then stops doing.
    pub fn ends_for_holding(&mut self, space: SpaceId) -> bool {
        self.mirrors.get_mut(&space).map(|mirror| mirror.is_over = true).is_some()
    }

    /// Names a barrier that begins after now, if the space is relayed.
    pub fn barrier(&mut self, space: SpaceId) -> Option<u64> {
        Some(self.mirrors.get_mut(&space)?.barrier(&mut self.outbox))
    }

    /// [`Mirror::forward`].
    pub fn forward(&mut self, space: SpaceId, forwarded: Forwarded, asked: Asked) -> bool {
        self.mirrors.get_mut(&space).is_some_and(|mirror| mirror.forward(forwarded, asked, &mut self.outbox))
    }

    /// [`Mirror::carry`], if the space is relayed.
    pub fn carry(&mut self, space: SpaceId, selection: &instep_model::Selection) {
        self.mirrors.entry(space).and_modify(|mirror| mirror.carry(selection, &mut self.outbox));
    }

    /// Tells the owner that a relay follows to keep a device, which is about to be sent there.
    pub fn send_back(&mut self, space: SpaceId, device: instep_model::DeviceId) {
        let owner = self.mirrors.get(&space).and_then(Mirror::owner);
        self.outbox.extend(owner.map(|owner| (owner, space, Note::Keep(device))));
    }
}

impl Feed {
    /// The next message for another node's feed. Call it before a visit ends. Without a link to that node, drop the message.
    pub fn poll_relay(&mut self) -> Option<(NodeIndex, Bytes)> {
        self.relays.outbox.pop_front().map(|(node, space, note)| (node, instep_wire::encode(&(space, note))))
    }

    /// Says how much of the processors' time has been in use of late. Busy nodes get fewer of a pool's devices.
    pub fn set_cpu_percent(&mut self, percent: u8) {
        self.relays.strain.cpu_percent = percent;
    }

    /// Takes a message from another node's [`Feed::poll_relay`].
    pub(crate) fn hear_node(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) {
        if let Err(error) = self.take_note(source, node, message) {
            tracing::warn!(node, %error, "giving up relaying with a node");
            self.relays.mirrors.values_mut().for_each(|mirror| mirror.is_over |= mirror.owner() == Some(node));
            self.node_lost(node);
        }
    }

    fn take_note(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) -> Result<(), Malformed> {
        let ((space, note), now) = (instep_wire::decode(message)?, self.now);
        match note {
            Note::Report(load, selected) => self.take_report(source, (space, node), load, &selected),
            Note::Roster(roster, selected) => self.take_roster(source, (space, node), &roster, &selected),
            Note::Decline => _ = self.relays.pools.entry(space).and_modify(|pool| pool.rest(node, now)),
            Note::Keep(device) => _ = self.relays.pools.entry(space).and_modify(|pool| pool.keep(device, now)),
            Note::Up(stream, up) => self.take_up(source, (space, node), stream, up),
            Note::Down(stream, number, down) => return self.take_down(space, (node, stream, number), down),
        }
        Ok(())
    }

    /// The link to another node has dropped, and with it any messages on their way.
    pub(crate) fn node_lost(&mut self, node: NodeIndex) {
        let Relays { pools, supplies, mirrors, outbox, .. } = &mut self.relays;
        pools.values_mut().for_each(|pool| pool.doubt(node, self.now));
        supplies.retain(|(_, relay), _| *relay != node);
        mirrors.values_mut().for_each(|mirror| mirror.leave(|owner| owner == node, outbox));
    }

    /// Looks at the timers and barriers of all three parts, after the cuts of a flush if it `is_flush`.
    pub(crate) fn tend_relays(&mut self, source: &mut impl Source, is_flush: bool) {
        self.tend_mirrors(source.me());
        self.tend_supplies(source, is_flush);
        self.tend_pools(source.me());
    }

    /// Ends all relaying of a space, in either role. The caller ends its sessions.
    pub(crate) fn forget_relaying(&mut self, space: SpaceId) {
        self.relays.pools.remove(&space);
        let supplied: Vec<_> = self.relays.supplies.keys().filter(|(of, _)| *of == space).copied().collect();
        supplied.into_iter().for_each(|key| self.end_supply(key));
        self.forget_mirror(space);
    }
}
