//! How much may be on its way to one co-owner: what it has been seen to take in a fraction of a second.
//!
//! An offer is timed from its admission until it is durable here and on that co-owner. So one figure covers the link both ways,
//! both disks and both processors, whichever is the slowest.

use std::{collections::VecDeque, time::Duration};

use instep_store::Offset;
use instep_wire::Now;

use crate::links::LULL;

/// What the queues may add to a save, besides half of the time that it takes without them.
const QUEUE: Duration = Duration::from_millis(100);
/// A save that takes longer than this with nothing ahead of it is no reason to queue more.
const LONGEST_BASE: Duration = Duration::from_secs(1);
const FIRST_WINDOW_BYTES: u64 = 256 << 10;
const LEAST_WINDOW_BYTES: u64 = 64 << 10;
/// Twice what a link keeps in flight, so that the next offers have their round meanwhile.
const MOST_WINDOW_BYTES: u64 = 8 << 20;
/// What a timely answer adds. It is the same for all, so nodes that share a link or a disk come to equal shares of it.
const PROBE_BYTES: u64 = 32 << 10;
/// With so many flights unanswered, further ones join the last.
const FLIGHTS: usize = 1024;

/// Bytes of offers, and those among them that are of short offers.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Weight {
    pub all: u64,
    pub short: u64,
}

impl Weight {
    fn add(&mut self, more: Self) {
        self.all += more.all;
        self.short += more.short;
    }

    fn remove(&mut self, less: Self) {
        self.all -= less.all;
        self.short -= less.short;
    }
}

/// When an offer was admitted, and how far the co-owner was then.
#[derive(Debug, Clone, Copy)]
pub(super) struct Start {
    at: Now,
    delivered_bytes: u64,
    delivered_at: Now,
}

#[derive(Debug)]
struct Flight {
    start: Start,
    end: Offset,
    weight: Weight,
}

/// A run of answers that have all taken too long.
#[derive(Debug)]
struct Lateness {
    since: Now,
    quickest: Duration,
    /// The most that any of them has shown to fit.
    fitting_bytes: u64,
}

#[derive(Debug)]
pub(super) struct Drain {
    window_bytes: u64,
    /// What a save takes with nothing ahead of it.
    base: Option<Duration>,
    lateness: Option<Lateness>,
    /// All that is admitted and not yet answered. The flights are the part that is logged.
    awaited: Weight,
    flights: VecDeque<Flight>,
    delivered_bytes: u64,
    /// The last answer, or the admission that ended a time with none awaited.
    delivered_at: Now,
}

impl Default for Drain {
    fn default() -> Self {
        let (base, lateness, awaited, flights, delivered_bytes, delivered_at) = Default::default();
        Self { window_bytes: FIRST_WINDOW_BYTES, base, lateness, awaited, flights, delivered_bytes, delivered_at }
    }
}

impl Drain {
    /// How long an answer may take.
    fn span(&self) -> Duration {
        self.base.unwrap_or_default() * 3 / 2 + QUEUE
    }

    pub fn bytes_per_s(&self) -> u64 {
        (self.window_bytes as f64 / self.span().as_secs_f64()) as u64
    }

    /// Whether it allows enough to make a queue.
    pub fn is_wide(&self) -> bool {
        self.window_bytes > LEAST_WINDOW_BYTES
    }

    /// Short offers have a window of their own, so that they do not wait for the answers to long ones.
    pub fn has_room(&self, is_short: bool) -> bool {
        (if is_short { self.awaited.short } else { self.awaited.all }) < self.window_bytes
    }

    /// Whether it would work at under half of its rate if it were sent no more.
    pub fn is_half_idle(&self) -> bool {
        let unqueued = self.base.unwrap_or_default().div_duration_f64(self.span());
        self.awaited.all as f64 <= self.window_bytes as f64 * unqueued / 2.0
    }

    pub fn is_stalled(&self, now: Now) -> bool {
        self.awaited.all > 0 && now >= self.delivered_at + LULL + self.span()
    }

    /// Tries a little more. A co-owner that is held to half of its rate could not otherwise show that this has grown.
    pub fn widen(&mut self) {
        self.window_bytes = MOST_WINDOW_BYTES.min(self.window_bytes + self.window_bytes / 32);
    }

    /// Counts an offer. Follow this with [`Drain::logged`] or [`Drain::dropped`].
    pub fn admit(&mut self, weight: Weight, now: Now) -> Start {
        if self.awaited.all == 0 {
            self.delivered_at = now;
        }
        self.awaited.add(weight);
        Start { at: now, delivered_bytes: self.delivered_bytes, delivered_at: self.delivered_at }
    }

    pub fn dropped(&mut self, weight: Weight) {
        self.awaited.remove(weight);
    }

    pub fn logged(&mut self, start: Start, weight: Weight, end: Offset) {
        let is_full = self.flights.len() >= FLIGHTS;
        match self.flights.back_mut().filter(|last| is_full || last.start.at == start.at) {
            Some(last) => {
                last.end = end;
                last.weight.add(weight);
            }
            None => self.flights.push_back(Flight { start, end, weight }),
        }
    }

    /// Takes in that the log is durable on both nodes as far as `upto`. `is_shared` says whether other nodes are filling the queues.
    pub fn answered(&mut self, upto: Offset, is_shared: impl FnOnce() -> bool, now: Now) {
        let mut newest = None;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.end <= upto) {
            self.awaited.remove(flight.weight);
            self.delivered_bytes += flight.weight.all;
            newest = Some(flight.start);
        }
        let Some(start) = newest else { return };
        self.delivered_at = now;
        let took = now.saturating_sub(start.at);
        self.base = Some(self.base.unwrap_or(LONGEST_BASE).min(took));
        // Answers come in lumps, so the bytes are counted from one answer to another.
        let time = now.saturating_sub(start.delivered_at).max(Duration::from_millis(1));
        let bytes = self.delivered_bytes - start.delivered_bytes;
        self.fit(took, (bytes as f64 * self.span().div_duration_f64(time)) as u64, is_shared, now);
    }

    /// One timely answer widens the window, and it takes a run of late ones to narrow it. So a hiccup costs nothing.
    fn fit(&mut self, took: Duration, fitting_bytes: u64, is_shared: impl FnOnce() -> bool, now: Now) {
        let span = self.span();
        if took <= span {
            self.lateness = None;
            self.window_bytes = (fitting_bytes + PROBE_BYTES).clamp(self.window_bytes, MOST_WINDOW_BYTES);
            return;
        }
        let lateness = self.lateness.get_or_insert(Lateness { since: now, quickest: took, fitting_bytes });
        lateness.quickest = lateness.quickest.min(took);
        lateness.fitting_bytes = lateness.fitting_bytes.max(fitting_bytes);
        let Some(lateness) = self.lateness.take_if(|it| now >= it.since + span) else { return };
        // If nobody is queueing and answers are still late, the path has become longer, or a disk slower.
        if !self.is_wide() && !is_shared() {
            self.base = Some(lateness.quickest.min(LONGEST_BASE));
        }
        self.window_bytes = lateness.fitting_bytes.clamp(LEAST_WINDOW_BYTES, self.window_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFFER: Weight = Weight { all: 64 << 10, short: 0 };

    /// A link with a queue, and an endless backlog for it.
    #[derive(Default)]
    struct Path {
        drain: Drain,
        now: Now,
        free_at: Now,
        answers: VecDeque<(Now, Now, Offset)>,
        end: Offset,
    }

    impl Path {
        /// Gives the share of the link that was used, and the longest wait, both after six seconds to settle.
        fn run(&mut self, bytes_per_s: f64, delay: Duration) -> (f64, Duration) {
            let (mut bytes, mut longest) = (0, Duration::ZERO);
            for ms in 0..11_000 {
                self.now += Duration::from_millis(1);
                while let Some((_, since, end)) = self.answers.pop_front_if(|(at, ..)| *at <= self.now) {
                    self.drain.answered(end, || false, self.now);
                    if ms >= 6000 {
                        bytes += OFFER.all;
                        longest = longest.max(self.now - since);
                    }
                }
                while self.drain.has_room(false) {
                    let start = self.drain.admit(OFFER, self.now);
                    self.end += OFFER.all;
                    self.drain.logged(start, OFFER, self.end);
                    self.free_at = self.free_at.max(self.now) + Duration::from_secs_f64(OFFER.all as f64 / bytes_per_s);
                    self.answers.push_back((self.free_at + delay, self.now, self.end));
                }
            }
            (bytes as f64 / 5.0 / bytes_per_s, longest)
        }
    }

    #[test]
    fn it_fills_any_link_and_keeps_the_queue_short_as_that_changes() {
        let mut path = Path::default();
        for (mbit, ms) in [(100, 60), (20, 60), (1000, 2), (400, 2), (100, 2), (100, 300), (100, 30)] {
            let delay = Duration::from_millis(ms);
            let (used, longest) = path.run(f64::from(mbit) * 125e3, delay);
            assert!(used > 0.7, "{mbit} Mbit/s, {ms} ms: {used}");
            assert!(longest < delay * 3 / 2 + 2 * QUEUE, "{mbit} Mbit/s, {ms} ms: {longest:?}");
        }
    }
}
