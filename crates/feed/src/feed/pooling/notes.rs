//! Notes between the feeds of a pool's nodes, and its timers.

use bytes::Bytes;
use instep_model::{NodeIndex, SpaceId};
use instep_wire::{Malformed, ToDevice};

use crate::{
    feed::Feed,
    relay::{Note, Relays},
    seam::Source,
};

impl Feed {
    /// The next message for another node's feed. Call it before a visit ends. If it is lost, say so with a [`crate::Notice::NodeLost`].
    pub fn poll_relay(&mut self) -> Option<(NodeIndex, Bytes)> {
        self.relays.outbox.pop_front().map(|(node, space, note)| (node, instep_wire::encode(&(space, note))))
    }

    /// Says how near its threads or its processors have lately been to their limit. Busy nodes get fewer of a pool's devices.
    pub fn set_busy_percent(&mut self, percent: u8) {
        self.relays.strain.busy_percent = percent;
    }

    /// Takes a message from another node's [`Feed::poll_relay`].
    pub(crate) fn hear_node(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) {
        if let Err(error) = self.take_note(source, node, message) {
            tracing::warn!(node, %error, "giving up relaying with a node");
            for mirror in self.relays.mirrors.values_mut() {
                mirror.is_over |= mirror.owner() == Some(node);
            }
            self.node_lost(node);
        }
    }

    fn take_note(&mut self, source: &mut impl Source, node: NodeIndex, message: &[u8]) -> Result<(), Malformed> {
        let (space, note) = message.split_first_chunk().ok_or(Malformed("a note names no space"))?;
        let Some(note) = instep_wire::read(note)? else { return Ok(()) };
        let (space, now) = (SpaceId(*space), self.now);
        match note {
            Note::Report(load, selected) => self.take_report(source, (space, node), load, &selected),
            Note::Roster(roster, selected) => self.take_roster(source, (space, node), &roster, &selected),
            Note::Decline => _ = self.relays.pools.entry(space).and_modify(|pool| pool.rest(node, now)),
            Note::Keep(device) => _ = self.relays.pools.entry(space).and_modify(|pool| pool.keep(device, now)),
            Note::Seeking(list) => {
                for conn in Vec::from_iter(self.device_sessions(space).map(|it| it.conn)) {
                    self.send(conn, &ToDevice::Seeking { space, node, list });
                }
            }
            Note::Late(cut, count) => {
                let counted = self.spaces.peek(space).zip(source.locate(space, &cut));
                let counted = counted.map(|(it, offset)| count.saturating_add(it.count() - it.count_to(offset)));
                self.relays.outbox.extend(counted.map(|count| (node, space, Note::Counted(count))));
            }
            Note::Counted(count) => {
                self.relays.mirrors.entry(space).and_modify(|it| it.counted = it.counted.max(Some(count)));
            }
            Note::WantRun(request, name) => self.take_run_request(source, (space, node), request, name),
            Note::Run(request, parcel) => return self.take_run((space, node), request, parcel.as_deref()),
            Note::Up(stream, up) => self.take_up(source, (space, node), stream, up),
            Note::Down(stream, number, down) => return self.take_down(space, (node, stream, number), down),
        }
        Ok(())
    }

    /// Has the relays that follow this owner send their devices to it for a moment.
    pub(crate) fn tell_relays_of_seeking(&mut self, space: SpaceId, list: u64) {
        let Relays { supplies, outbox, .. } = &mut self.relays;
        let relays = supplies.range((space, 0)..=(space, NodeIndex::MAX));
        outbox.extend(relays.map(|((_, relay), _)| (*relay, space, Note::Seeking(list))));
        self.is_stirred |= !outbox.is_empty();
    }

    /// The link to another node has dropped, and with it any messages on their way.
    pub(crate) fn node_lost(&mut self, node: NodeIndex) {
        let Relays { pools, supplies, mirrors, outbox, .. } = &mut self.relays;
        for pool in pools.values_mut() {
            pool.doubt(node, self.now);
        }
        supplies.retain(|(_, relay), _| *relay != node);
        for mirror in mirrors.values_mut() {
            mirror.lose(node, outbox);
        }
    }

    /// Looks at the timers and barriers of all three parts, after the cuts of a flush if it `is_flush`.
    pub(crate) fn tend_relays(&mut self, source: &mut impl Source, is_flush: bool) {
        self.tend_mirrors(source);
        self.tend_supplies(source, is_flush);
        self.tend_pools(source.me());
    }

    /// Ends all relaying of a space, in either role. The caller ends its sessions.
    pub(crate) fn forget_relaying(&mut self, space: SpaceId) {
        self.relays.pools.remove(&space);
        let supplied: Vec<_> = self.relays.supplies.keys().filter(|(of, _)| *of == space).copied().collect();
        for key in supplied {
            self.end_supply(key);
        }
        self.forget_mirror(space);
    }
}
