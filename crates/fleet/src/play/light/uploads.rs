//! The large payloads of a light device's backlog: made again from their seeds when an owner asks, and sent at the link's pace.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::limits::CHUNK_BYTES;
use instep_model::{PayloadHash, chunk_hash};
use instep_wire::{PayloadKey, PayloadMessage, PayloadPart, RequestId, ToNode};
use tokio::time::Instant;

use super::connections::Handle;
use crate::plan::{Plan, Rng};

pub struct Uploads {
    /// The type of each unsaved payload, and what it was drawn from. A crowd's bytes would not fit in memory.
    seeds: HashMap<PayloadHash, (usize, Rng)>,
    last_made: Option<(PayloadHash, Bytes)>,
    /// What is left of each part that the owner has asked for. `None` if it has no such part.
    wanted: VecDeque<(RequestId, Option<Bytes>)>,
    sent_at: Instant,
}

impl Uploads {
    pub fn new() -> Self {
        Self { seeds: HashMap::default(), last_made: None, wanted: VecDeque::new(), sent_at: Instant::now() }
    }

    /// Keeps a payload of this type, which [`Plan::payload`] has drawn from `rng`.
    pub fn keep(&mut self, hash: PayloadHash, kind: usize, rng: Rng) {
        self.seeds.insert(hash, (kind, rng));
    }

    /// Forgets a payload whose change is decided.
    pub fn forget(&mut self, hash: PayloadHash) {
        self.seeds.remove(&hash);
        self.last_made.take_if(|(last, _)| *last == hash);
    }

    /// Forgets what was asked on a connection that the device no longer uses.
    pub fn leave_owner(&mut self) {
        self.wanted.clear();
    }

    /// Whether the owner waits for the device.
    pub fn are_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn note_wanted(&mut self, plan: &Plan, request: RequestId, key: &PayloadKey, part: PayloadPart) {
        let bytes = self.make(plan, key.hash).and_then(|payload| match part.in_chunk() {
            Some((chunk, from)) => {
                Some(payload.slice_ref(payload.chunks(CHUNK_BYTES).nth(chunk as usize)?.get(from..)?))
            }
            None => Some(payload.chunks(CHUNK_BYTES).flat_map(chunk_hash).skip(part.start()).collect()),
        });
        self.wanted.push_back((request, bytes));
        self.sent_at = Instant::now();
    }

    fn make(&mut self, plan: &Plan, hash: PayloadHash) -> Option<Bytes> {
        if self.last_made.as_ref().is_none_or(|(last, _)| *last != hash) {
            let (kind, rng) = self.seeds.get(&hash)?;
            self.last_made = Some((hash, plan.payload(*kind, &mut rng.clone()).1));
        }
        self.last_made.as_ref().map(|(_, bytes)| bytes.clone())
    }

    /// Sends what the way to the `owner` has room for.
    pub fn send(&mut self, owner: &mut Handle) {
        while let Some((request, rest)) = self.wanted.front_mut() {
            let room = owner.on_wire(|wire| wire.take_room_for_piece(self.sent_at.elapsed()));
            let Some(frame_bytes) = room.filter(|_| !owner.is_closed()) else { return };
            let (request, missing) = (*request, PayloadMessage::Missing { request: *request });
            let piece = rest.as_mut().map_or(missing, |rest| PayloadMessage::next_of(request, rest, frame_bytes));
            self.wanted.pop_front_if(|(_, rest)| rest.as_ref().is_none_or(Bytes::is_empty));
            self.sent_at = Instant::now();
            owner.send(&ToNode::Payload(piece));
        }
    }
}
