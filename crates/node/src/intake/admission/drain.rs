//! How much may be on its way to one co-owner.
//!
//! An offer is timed from its admission until it is durable here and on that co-owner. That covers the link both ways, both
//! disks and both processors, whichever is the slowest. What is staged crosses the link before that, and is timed apart.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use instep_payload::{Gauge, Start};
use instep_store::Offset;
use instep_wire::Now;

use crate::links::LULL;

/// What the queues may add to a save. It crosses the link twice, so each way gets half of that.
pub(super) const QUEUE: Duration = Duration::from_millis(100);
/// Twice what a stream keeps in flight, so that the next offers have their round meanwhile.
const MOST_BYTES: u64 = 8 << 20;
/// Small writes always have this much, so that a crowd of them need not wait for the window to grow.
const LEAST_SHORT_BYTES: u64 = 512 << 10;
/// A batch is logged whole, so no answer is due until a slow disk could have written it, beside like ones from the co-owners.
const SLOW_DISK_BYTES_PER_S: f64 = 200e3;
const LONGEST_WRITE: Duration = Duration::from_secs(10);
/// With so many offers unanswered, further ones join the last.
const FLIGHTS: usize = 1024;

/// What is to go to the co-owners.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Cargo {
    /// A small write. Those have a window of their own, so that they do not wait for the answers to long ones.
    Short,
    /// Any other offer, with its records.
    Long,
    /// Records ahead of their offer,
    Slice,
    /// and that offer.
    Staged,
}

#[derive(Debug)]
struct Flight {
    start: Start,
    end: Offset,
    bytes: u64,
    short_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Drain {
    saves: Gauge,
    /// The part of what that awaits which is small writes, and the part that is logged.
    short_bytes: u64,
    flights: VecDeque<Flight>,
    /// When the long batches among those could be written.
    written_at: Now,
    /// `None` until something is staged.
    link: Option<Gauge>,
    /// Both co-owners get the same slices. What one's link has no room for waits here, where it holds up nothing else.
    queued: VecDeque<(Bytes, Option<u64>)>,
    queued_bytes: u64,
    last_slice: u64,
    slices: VecDeque<(Start, u64)>,
    answered_slices: u64,
}

impl Default for Drain {
    fn default() -> Self {
        let (short_bytes, flights, written_at, link, slices, answered_slices) = Default::default();
        let (saves, (queued, queued_bytes, last_slice)) = (Gauge::new(QUEUE, MOST_BYTES), Default::default());
        Self {
            saves,
            short_bytes,
            flights,
            written_at,
            link,
            queued,
            queued_bytes,
            last_slice,
            slices,
            answered_slices,
        }
    }
}

impl Drain {
    pub fn bytes_per_s(&self) -> f64 {
        self.saves.bytes_per_s().min(self.link.as_ref().map_or(f64::MAX, Gauge::bytes_per_s))
    }

    /// The rate, if it is known to be the most that there is.
    pub fn limit_bytes_per_s(&self) -> Option<f64> {
        let limited = self.link.iter().chain([&self.saves]).filter(|gauge| gauge.is_near_limit());
        limited.map(Gauge::bytes_per_s).reduce(f64::min)
    }

    /// Whether it is the link that limits a backlog. All owners write all of it, but each has its own links.
    pub fn is_link_narrow(&self) -> bool {
        self.link.as_ref().is_some_and(|link| link.bytes_per_s() < 2.0 * self.saves.bytes_per_s())
    }

    /// For offers that bring their records. Staged ones widen the gauge of saves beyond what the link would carry.
    pub fn window_bytes(&self) -> u64 {
        (self.bytes_per_s() * self.saves.span().as_secs_f64()) as u64
    }

    pub fn gauge(&self, cargo: Cargo) -> &Gauge {
        self.link.as_ref().filter(|_| cargo == Cargo::Slice).unwrap_or(&self.saves)
    }

    pub fn has_room(&self, cargo: Cargo) -> bool {
        match cargo {
            Cargo::Short => self.short_bytes < self.window_bytes().max(LEAST_SHORT_BYTES),
            Cargo::Long => self.saves.has_room() && self.saves.awaited_bytes() < self.window_bytes(),
            Cargo::Slice => self.queued.is_empty() && self.link.as_ref().is_none_or(Gauge::has_room),
            Cargo::Staged => self.saves.has_room(),
        }
    }

    /// For how long an answer has been overdue.
    pub fn silence(&self, cargo: Cargo, now: Now) -> Duration {
        let excused_until = if cargo == Cargo::Slice { Now::ZERO } else { self.written_at };
        self.gauge(cargo).silence(now).min(now.saturating_sub(excused_until))
    }

    pub fn is_stalled(&self, cargo: Cargo, now: Now) -> bool {
        self.silence(cargo, now) >= LULL
    }

    /// Whether the link has fallen so far behind the other co-owner's that it had better be sent no slices.
    pub fn is_swamped(&self, now: Now) -> bool {
        let is_overfull = |link: &Gauge| self.queued_bytes > 4 * link.window_bytes() + (1 << 20);
        self.link.as_ref().is_some_and(|link| is_overfull(link) || link.silence(now) >= LULL)
    }

    /// Counts an offer. Follow this with [`Drain::logged`] or [`Drain::dropped`].
    pub fn admit(&mut self, cargo: Cargo, bytes: u64, now: Now) -> Start {
        self.excuse(now + longest_write(bytes));
        self.short_bytes += short_part(cargo, bytes);
        self.saves.begin(bytes, now)
    }

    /// Expects no answer `until` then.
    pub fn excuse(&mut self, until: Now) {
        self.written_at = self.written_at.max(until);
    }

    pub fn dropped(&mut self, cargo: Cargo, bytes: u64) {
        self.short_bytes -= short_part(cargo, bytes);
        self.saves.forget(bytes);
    }

    pub fn logged(&mut self, start: Start, cargo: Cargo, bytes: u64, end: Offset) {
        let (short_bytes, is_full) = (short_part(cargo, bytes), self.flights.len() >= FLIGHTS);
        match self.flights.back_mut().filter(|last| is_full || last.start.at == start.at) {
            Some(last) => {
                last.end = end;
                last.bytes += bytes;
                last.short_bytes += short_bytes;
            }
            None => self.flights.push_back(Flight { start, end, bytes, short_bytes }),
        }
    }

    /// Takes in that the log is durable on both nodes as far as `upto`.
    pub fn acknowledged(&mut self, upto: Offset, is_shared: impl FnOnce() -> bool, now: Now) {
        let (mut newest, mut bytes) = (None, 0);
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.end <= upto) {
            self.short_bytes -= flight.short_bytes;
            bytes += flight.bytes;
            newest = Some(flight.start);
        }
        if let Some(start) = newest {
            self.saves.end(start, bytes, is_shared, now);
        }
        if self.saves.awaited_bytes() == 0 {
            self.written_at = Now::ZERO;
            if self.slices.is_empty() {
                self.saves.allow_for(Duration::ZERO);
            }
        }
    }

    /// Queues the frame of a slice that has so many `bytes`, and gives its number.
    pub fn queue_slice(&mut self, frame: Bytes, bytes: u64) -> u64 {
        self.link.get_or_insert_with(|| Gauge::new(QUEUE / 2, MOST_BYTES));
        self.queued.push_back((frame, Some(bytes)));
        self.queued_bytes += bytes;
        self.last_slice += 1;
        self.last_slice
    }

    /// Queues a frame that has to follow the slices so far, and gets no answer.
    pub fn queue_note(&mut self, frame: Bytes) {
        self.queued.push_back((frame, None));
    }

    /// The next of those frames, if the link has room for it.
    pub fn next_frame(&mut self, now: Now) -> Option<Bytes> {
        let has_room = self.link.as_ref().is_none_or(Gauge::has_room);
        let (frame, bytes) = self.queued.pop_front_if(|(_, bytes)| has_room || bytes.is_none())?;
        if let Some((link, bytes)) = self.link.as_mut().zip(bytes) {
            self.queued_bytes -= bytes;
            self.slices.push_back((link.begin(bytes, now), bytes));
        }
        Some(frame)
    }

    /// Takes in the answer to the oldest slice.
    pub fn slice_arrived(&mut self, is_shared: impl FnOnce() -> bool, now: Now) {
        if let Some((link, (start, bytes))) = self.link.as_mut().zip(self.slices.pop_front()) {
            link.end(start, bytes, is_shared, now);
            // The quorum check and the reference each wait as long as a slice does.
            self.saves.allow_for(2 * now.saturating_sub(start.at).min(link.span()));
            self.answered_slices += 1;
        }
    }

    pub fn has_slice(&self, number: u64) -> bool {
        self.answered_slices >= number
    }
}

/// How long a sound disk may take over a batch.
pub(super) fn longest_write(bytes: u64) -> Duration {
    let beyond_a_frame = bytes.saturating_sub(super::UNSTAGED_BYTES);
    Duration::from_secs_f64(beyond_a_frame as f64 / SLOW_DISK_BYTES_PER_S).min(LONGEST_WRITE)
}

fn short_part(cargo: Cargo, bytes: u64) -> u64 {
    if cargo == Cargo::Short { bytes } else { 0 }
}
