//! One direction of an uplink, with no clock and no device: a drop-tail queue, a rate, random loss and a delay.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::Rng as _;
use serde::{Deserialize, Serialize};

use crate::link::Shape;
use crate::plan::Rng;

/// What one direction of an uplink is set to.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Its delay, and its rate in bytes of IP packets.
    pub shape: Shape,
    /// A packet that would wait longer than this for its turn is dropped.
    pub queue: Duration,
    /// The share of packets that is lost behind the queue.
    pub loss: f64,
}

/// What one direction of an uplink has done in some time. Packets that met a cut are not counted.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Counts {
    /// The packets that it was given.
    pub packets: u64,
    /// Those of them that it dropped or lost.
    pub dropped: u64,
    /// The bytes that arrived, headers included.
    pub bytes: u64,
    /// How long it took to send those.
    pub busy: Duration,
    /// The longest that a packet waited in the queue.
    pub longest_wait: Duration,
    /// The longest that this machine held a packet beyond its time.
    pub late: Duration,
}

pub(super) struct Lane {
    settings: Settings,
    /// Until this is set, it has its delay and nothing else.
    is_shaping: bool,
    rng: Rng,
    /// When the last packet in the queue will have been sent.
    free_at: Instant,
    /// The packets in the queue and beyond it, with the times of their arrival.
    under_way: VecDeque<(Instant, Vec<u8>)>,
    pub counts: Counts,
}

impl Lane {
    pub fn new(settings: Settings, rng: Rng, now: Instant) -> Self {
        Self { settings, is_shaping: false, rng, free_at: now, under_way: VecDeque::new(), counts: Counts::default() }
    }

    pub fn start_shaping(&mut self) {
        self.is_shaping = true;
        self.counts = Counts::default();
    }

    fn time_to_send(&self, packet: &[u8]) -> Duration {
        let rate = self.settings.shape.bytes_per_s.filter(|_| self.is_shaping);
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(packet.len() as f64 / rate))
    }

    pub fn admit(&mut self, packet: &[u8], now: Instant) {
        self.counts.packets += 1;
        let wait = self.free_at.saturating_duration_since(now);
        if wait > self.settings.queue {
            self.counts.dropped += 1;
            return;
        }
        self.counts.longest_wait = self.counts.longest_wait.max(wait);
        self.free_at = now + wait + self.time_to_send(packet);
        if self.is_shaping && self.rng.random_bool(self.settings.loss) {
            self.counts.dropped += 1;
            return;
        }
        self.under_way.push_back((self.free_at + self.settings.shape.one_way, packet.to_vec()));
    }

    /// Loses all that is under way.
    pub fn cut(&mut self, now: Instant) {
        self.under_way.clear();
        self.free_at = now;
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.under_way.front().map(|(at, _)| *at)
    }

    /// The next packet that has arrived by `now`.
    pub fn arrived(&mut self, now: Instant) -> Option<Vec<u8>> {
        let (at, packet) = self.under_way.pop_front_if(|(at, _)| *at <= now)?;
        self.counts.bytes += packet.len() as u64;
        self.counts.busy += self.time_to_send(&packet);
        self.counts.late = self.counts.late.max(now - at);
        Some(packet)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// It takes 1 ms at 10 Mbit/s.
    const PACKET: [u8; 1_250] = [0; 1_250];

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// 10 Mbit/s, 20 ms one way, and a queue of 30 ms.
    fn lane(loss: f64, now: Instant) -> Lane {
        let settings = Settings { shape: Shape::of(40.0, Some(10.0)), queue: ms(30), loss };
        Lane::new(settings, Rng::seed_from_u64(1), now)
    }

    /// The times at which all that is under way arrives.
    fn arrivals(lane: &mut Lane, start: Instant) -> Vec<Duration> {
        let mut times = Vec::new();
        while let Some(at) = lane.next_arrival() {
            assert!(lane.arrived(at - Duration::from_nanos(1)).is_none() && lane.arrived(at).is_some());
            times.push(at - start);
        }
        times
    }

    #[test]
    fn a_burst_fills_the_queue_and_leaves_at_the_rate_after_the_delay() {
        let start = Instant::now();
        let mut lane = lane(0.0, start);
        lane.start_shaping();
        (0..100).for_each(|_| lane.admit(&PACKET, start));
        assert_eq!(arrivals(&mut lane, start), Vec::from_iter((21..=51).map(ms)));
        let Counts { packets, dropped, bytes, busy, longest_wait, late } = lane.counts;
        assert_eq!((packets, dropped, bytes), (100, 69, 31 * 1_250));
        assert_eq!((busy, longest_wait, late), (ms(31), ms(30), ms(0)));
    }

    #[test]
    fn loss_takes_its_share_of_a_lane_that_is_not_full() {
        let start = Instant::now();
        let mut lane = lane(0.05, start);
        lane.start_shaping();
        (0..20_000).for_each(|nth| lane.admit(&PACKET, start + ms(2 * nth)));
        assert!((900..1_100).contains(&lane.counts.dropped), "{:?}", lane.counts);
        assert_eq!(arrivals(&mut lane, start).len() as u64, 20_000 - lane.counts.dropped);
    }

    #[test]
    fn before_play_it_only_delays_and_a_cut_loses_what_is_under_way() {
        let start = Instant::now();
        let mut lane = lane(0.5, start);
        (0..100).for_each(|_| lane.admit(&PACKET, start));
        assert_eq!(arrivals(&mut lane, start), [ms(20); 100]);
        lane.admit(&PACKET, start);
        lane.cut(start);
        assert_eq!(lane.next_arrival(), None);
    }
}
