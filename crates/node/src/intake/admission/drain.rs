//! How much may be on its way to one co-owner.
//!
//! An offer is timed from its admission until it is durable here and on that co-owner. That covers the link both ways, both
//! disks and both processors, whichever is the slowest. What is staged crosses the link before that, and is timed apart.

use std::{collections::VecDeque, time::Duration};

use instep_payload::{Gauge, Start};
use instep_store::Offset;
use instep_wire::Now;

use crate::links::LULL;

/// What the queues may add to a save. It crosses the link twice, so each way gets half of that.
const QUEUE: Duration = Duration::from_millis(100);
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
    slices: VecDeque<(Start, u64)>,
    answered_slices: u64,
}

impl Default for Drain {
    fn default() -> Self {
        let (short_bytes, flights, written_at, link, slices, answered_slices) = Default::default();
        Self { saves: Gauge::new(QUEUE, MOST_BYTES), short_bytes, flights, written_at, link, slices, answered_slices }
    }
}

impl Drain {
    pub fn bytes_per_s(&self) -> f64 {
        self.saves.bytes_per_s().min(self.link.as_ref().map_or(f64::MAX, Gauge::bytes_per_s))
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
            Cargo::Slice => self.link.as_ref().is_none_or(Gauge::has_room),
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
        let is_overfull = |link: &Gauge| link.awaited_bytes() > 4 * link.window_bytes() + (1 << 20);
        self.link.as_ref().is_some_and(|link| is_overfull(link) || link.silence(now) >= LULL)
    }

    /// See [`Gauge::widen`].
    pub fn widen(&mut self) {
        self.link.iter_mut().chain([&mut self.saves]).filter(|gauge| gauge.has_room()).for_each(Gauge::widen);
    }

    /// Counts an offer. Follow this with [`Drain::logged`] or [`Drain::dropped`].
    pub fn admit(&mut self, cargo: Cargo, bytes: u64, now: Now) -> Start {
        let writing =
            Duration::from_secs_f64(bytes.saturating_sub(super::UNSTAGED_BYTES) as f64 / SLOW_DISK_BYTES_PER_S);
        self.written_at = self.written_at.max(now + writing.min(LONGEST_WRITE));
        self.short_bytes += short_part(cargo, bytes);
        self.saves.begin(bytes, now)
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
        }
    }

    /// Counts a slice, and gives its number.
    pub fn send_slice(&mut self, bytes: u64, now: Now) -> u64 {
        let link = self.link.get_or_insert_with(|| Gauge::new(QUEUE / 2, MOST_BYTES));
        self.slices.push_back((link.begin(bytes, now), bytes));
        self.answered_slices + self.slices.len() as u64
    }

    /// Takes in the answer to the oldest slice.
    pub fn slice_arrived(&mut self, is_shared: impl FnOnce() -> bool, now: Now) {
        if let Some((link, (start, bytes))) = self.link.as_mut().zip(self.slices.pop_front()) {
            link.end(start, bytes, is_shared, now);
            self.answered_slices += 1;
        }
    }

    pub fn has_slice(&self, number: u64) -> bool {
        self.answered_slices >= number
    }
}

fn short_part(cargo: Cargo, bytes: u64) -> u64 {
    if cargo == Cargo::Short { bytes } else { 0 }
}
