//! An owner's part in the feed: starting its relays' streams, giving them their turns, and answering their requests.

use instep_model::{NodeIndex, SpaceId};
use instep_store::Offset;
use instep_wire::{End, PayloadMessage, RequestId, ToDevice};

use super::relaying::is_closed;
use crate::{
    feed::Feed,
    permit::Guarded,
    relay::{Asked, Down, Inquiry, Note, StreamId, Supply, Up},
    requests::{Asker, Read, Subject},
    seam::Source,
};

/// A new copy starts this far in the log before where most devices are, so that it can take them a little later too.
const BACKLOG_BYTES: Offset = 12 << 20;

/// A space, and a node that relays it.
type Key = (SpaceId, NodeIndex);

impl Feed {
    /// Takes a relay's note.
    pub(super) fn take_up(&mut self, source: &mut impl Source, key @ (space, node): Key, stream: StreamId, up: Up) {
        let supply = self.relays.supplies.get_mut(&key).filter(|supply| supply.stream == stream);
        match (up, supply) {
            (Up::Follow(..), Some(_)) => {}
            (Up::Follow(after, content, checks_permits), _) if !self.relays.mirrors.contains_key(&space) => {
                let sibling = self.relays.any_supply(space);
                let supply =
                    Supply::new(stream, (after, content, checks_permits), source.barrier(space), sibling, self.now);
                self.relays.supplies.insert(key, supply);
            }
            (Up::Leave, supply) => _ = supply.is_some().then(|| self.relays.supplies.remove(&key)),
            (Up::Follow(..), _) | (_, None) => {
                self.relays.outbox.push_back((node, space, Note::Down(stream, 0, Down::Ended)))
            }
            (Up::Carry(content), Some(supply)) => supply.content = content,
            (Up::Barrier(token), Some(supply)) => supply.await_barrier(source.barrier(space), token),
            (Up::Read(bytes), Some(supply)) => supply.read_bytes = bytes,
            (Up::Ask(request, asked), Some(supply)) => {
                let refusal = refusal(request, &asked);
                if !supply.inquiries.ask(request, asked) {
                    self.send_down(key, Down::Answer(refusal.into()));
                }
            }
        }
        self.relays.supplies.entry(key).and_modify(|supply| supply.heard_at = self.now);
    }

    /// Takes what a job has read for a relay. With no `answer`, the relay is better off with another owner.
    pub(crate) fn answer_relay(&mut self, key: Key, request: RequestId, answer: Option<Guarded>) {
        match self.relays.supplies.get_mut(&key).zip(answer) {
            Some((supply, answer)) => supply.inquiries.answer(request, answer),
            None => self.end_supply(key),
        }
    }

    fn send_down(&mut self, key: Key, down: Down) {
        let note = self.relays.supplies.get_mut(&key).map(|supply| supply.note(down, self.now));
        self.relays.outbox.extend(note.map(|note| (key.1, key.0, note)));
    }

    /// The relay turns to another owner.
    pub(crate) fn end_supply(&mut self, key: Key) {
        self.send_down(key, Down::Ended);
        self.relays.supplies.remove(&key);
    }

    pub(super) fn tend_supplies(&mut self, source: &mut impl Source, is_flush: bool) {
        for key in self.relays.supplies.keys().copied().collect::<Vec<_>>() {
            // The relay may not have heard yet that the space is closed.
            if is_closed(source, key.0) || self.tend_supply(source, key, is_flush).is_err() {
                self.end_supply(key);
            }
        }
    }

    fn tend_supply(&mut self, source: &mut impl Source, key @ (id, _): Key, is_flush: bool) -> Result<(), End> {
        let supply = self.relays.supplies.get_mut(&key).ok_or(End::Unavailable)?;
        if !supply.look(source, id, is_flush, self.now)? {
            return Ok(());
        }
        self.spaces.follow(|id| source.last_changes(id), id, self.now);
        let after = supply.after().map(|cut| source.locate(id, cut).ok_or(End::Unavailable)).transpose()?;
        let needed = after.unwrap_or_else(|| self.most_devices_reached(id));
        // An owner with room to spare goes back as far as it has cuts, for the devices that are away.
        let oldest_cut = self.spaces.peek(id).and_then(|space| space.cuts.oldest()).filter(|_| !self.is_swamped(id));
        let begins = oldest_cut.map_or(needed, |mark| mark.offset.min(needed)).min(source.frontier(id));
        let (supply, space) = self.relays.supplies.get_mut(&key).zip(self.spaces.get(id)).ok_or(End::Unavailable)?;
        supply.start(source, space, begins.saturating_sub(BACKLOG_BYTES))
    }

    /// Where a new copy must begin if it is to take seven of this node's devices in eight.
    fn most_devices_reached(&self, id: SpaceId) -> Offset {
        let Some(space) = self.spaces.peek(id) else { return Offset::MAX };
        let waiting = self.relays.pools.get(&id).into_iter().flat_map(|pool| pool.line.reached());
        let mut places: Vec<_> =
            self.device_sessions(id).filter_map(|it| it.session.following()?.reached(space)).chain(waiting).collect();
        places.sort_unstable();
        places.get(places.len() / 8).copied().unwrap_or(Offset::MAX)
    }

    /// Gives each stream that has work a turn. One stands for hundreds of devices.
    pub(crate) fn supply_relays(&mut self, source: &mut impl Source) {
        let due = self.relays.supplies.iter().filter(|(_, supply)| supply.has_work());
        for key in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            match self.next_down(source, key) {
                Ok(down) => {
                    if let Some(down) = down {
                        self.send_down(key, down);
                    }
                }
                Err(_) => self.end_supply(key),
            }
        }
    }

    fn next_down(&mut self, source: &mut impl Source, key @ (id, _): Key) -> Result<Option<Down>, End> {
        let (supply, space) = self.relays.supplies.get_mut(&key).zip(self.spaces.get(id)).ok_or(End::Unavailable)?;
        let Some(permit) = supply.permit(space) else {
            self.relays.pools.entry(id).and_modify(|pool| pool.rest(key.1, self.now));
            return Err(End::Unavailable);
        };
        let (request, asked) = match supply.next_inquiry(space) {
            None => return supply.next_entries(source, space, permit, self.now),
            Some(Inquiry::Send(answer)) => return Ok(Some(Down::Answer(answer.open_for_relay(permit)))),
            Some(Inquiry::Begin(request, asked)) => (request, asked),
        };
        let (subject, max_bytes) = match asked {
            Asked::Payload(payload, part) if payload.space == id => {
                let found = source.payload_part(&payload, part).map(|bytes| PayloadMessage::Part { request, bytes });
                let answer = ToDevice::Payload(found.unwrap_or(PayloadMessage::Missing { request }));
                supply.inquiries.answer(request, Guarded::new(id, Some(payload.ty), answer));
                return Ok(None);
            }
            Asked::Payload(..) => return Err(End::Unavailable),
            Asked::Pull { ty, trees, is_urgent } => (Subject::Pull { ty, trees, is_urgent }, usize::MAX),
            Asked::LookUp { what, max_bytes } => (Subject::LookUp(what), max_bytes as usize),
        };
        let (asker, max_bytes) = (Asker::Relay(key.1, supply.stream), max_bytes.min(self.config.page_bytes));
        self.desk.reads.add(Read { asker, request, space: id, subject, max_bytes });
        Ok(None)
    }
}

/// What has a device ask again.
fn refusal(request: RequestId, asked: &Asked) -> ToDevice {
    match asked {
        Asked::Pull { .. } | Asked::LookUp { .. } => ToDevice::Later { request, after_ms: 1000 },
        Asked::Payload(..) => ToDevice::Payload(PayloadMessage::Missing { request }),
    }
}
