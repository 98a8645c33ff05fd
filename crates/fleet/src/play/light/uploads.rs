//! The large payloads of a light device's backlog: made again from their seeds when an owner asks, and sent at the link's pace.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::limits::CHUNK_BYTES;
use instep_model::{PayloadHash, chunk_hash};
use instep_wire::{PayloadKey, PayloadMessage, PayloadPart, RequestId, ToNode};
use tokio::time::Instant;

use crate::plan::{Plan, Rng};

/// As on a real device, about this much of the link's time is unconfirmed, beyond a round trip. So a small write never
/// waits long behind payloads.
const WINDOW_TIME: Duration = Duration::from_millis(500);
const FIRST_WINDOW_BYTES: usize = 16 << 10;
const LEAST_WINDOW_BYTES: usize = 4 << 10;
const MOST_WINDOW_BYTES: usize = 4 << 20;
/// A piece is half of the window, and at most this.
const MOST_PIECE_BYTES: usize = 64 << 10;

/// A piece that awaits the echo of the mark behind it.
struct Flight {
    sent_at: Instant,
    /// The bytes that were unconfirmed then, with its own.
    ahead_bytes: usize,
    bytes: usize,
}

pub struct Uploads {
    /// The type of each unsaved payload, and what it was drawn from. A crowd's bytes would not fit in memory.
    seeds: HashMap<PayloadHash, (usize, Rng)>,
    last_made: Option<(PayloadHash, Bytes)>,
    /// What is left of each part that the owner has asked for. `None` if it has no such part.
    wanted: VecDeque<(RequestId, Option<Bytes>)>,
    flights: VecDeque<Flight>,
    window_bytes: usize,
}

impl Uploads {
    pub fn new() -> Self {
        Self {
            seeds: HashMap::default(),
            last_made: None,
            wanted: VecDeque::new(),
            flights: VecDeque::new(),
            window_bytes: FIRST_WINDOW_BYTES,
        }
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

    /// Forgets what was asked and sent on a connection that the device no longer uses.
    pub fn leave_owner(&mut self) {
        self.wanted.clear();
        self.flights.clear();
    }

    pub fn note_wanted(&mut self, plan: &Plan, request: RequestId, key: &PayloadKey, part: PayloadPart) {
        let bytes = self.make(plan, key.hash).and_then(|payload| match part.in_chunk() {
            Some((chunk, from)) => {
                Some(payload.slice_ref(payload.chunks(CHUNK_BYTES).nth(chunk as usize)?.get(from..)?))
            }
            None => Some(payload.chunks(CHUNK_BYTES).flat_map(chunk_hash).skip(part.start()).collect()),
        });
        self.wanted.push_back((request, bytes));
    }

    fn make(&mut self, plan: &Plan, hash: PayloadHash) -> Option<Bytes> {
        if self.last_made.as_ref().is_none_or(|(last, _)| *last != hash) {
            let (kind, rng) = self.seeds.get(&hash)?;
            self.last_made = Some((hash, plan.payload(*kind, &mut rng.clone()).1));
        }
        self.last_made.as_ref().map(|(_, bytes)| bytes.clone())
    }

    /// The next piece, if the window has room. A mark has to follow it.
    pub fn next_piece(&mut self) -> Option<ToNode> {
        let unconfirmed_bytes: usize = self.flights.iter().map(|flight| flight.bytes).sum();
        let (request, rest) = self.wanted.front_mut().filter(|_| unconfirmed_bytes < self.window_bytes)?;
        let (request, most_bytes) = (*request, MOST_PIECE_BYTES.min(self.window_bytes / 2));
        let piece = rest.as_mut().map(|rest| rest.split_to(rest.len().min(most_bytes)));
        let is_last = rest.as_ref().is_none_or(Bytes::is_empty);
        let bytes = piece.as_ref().map_or(0, Bytes::len);
        self.flights.push_back(Flight { sent_at: Instant::now(), ahead_bytes: unconfirmed_bytes + bytes, bytes });
        if is_last {
            self.wanted.pop_front();
        }
        Some(ToNode::Payload(match piece {
            None => PayloadMessage::Missing { request },
            Some(bytes) if is_last => PayloadMessage::Part { request, bytes },
            Some(bytes) => PayloadMessage::Piece { request, bytes },
        }))
    }

    /// Takes in the echo of the oldest mark, and fits the window to the rate that it shows.
    pub fn note_echo(&mut self, round_trip: Duration) {
        let Some(flight) = self.flights.pop_front() else { return };
        let rate = flight.ahead_bytes as f64 / flight.sent_at.elapsed().as_secs_f64();
        let fitting_bytes = (rate * (WINDOW_TIME + round_trip).as_secs_f64()) as usize;
        // A piece that left with little ahead of it cannot show that the link is slow.
        if fitting_bytes > self.window_bytes || flight.ahead_bytes >= self.window_bytes / 2 {
            let most_bytes = MOST_WINDOW_BYTES.min(self.window_bytes + flight.bytes);
            self.window_bytes = fitting_bytes.clamp(LEAST_WINDOW_BYTES, most_bytes);
        }
    }
}
