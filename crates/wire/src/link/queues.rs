//! How long the queue of each direction is, going by the times at which marks reach the node and their echoes come back.
//!
//! The two clocks differ by an unknown amount, so a delay counts from the least that has lately been seen in its direction.

use std::time::Duration;

use crate::Now;

/// The least delays are forgotten after two epochs. One lasts this long, and until it has had this many echoes.
const EPOCH: Duration = Duration::from_secs(6);
const EPOCH_ECHOES: u32 = 12;
/// Marks that leave within this time of each other meet about the same queue.
const CLOSE: Duration = Duration::from_millis(60);
/// The jitter is a mean over about this many such pairs.
const JITTER_PAIRS: f64 = 16.0;
/// No queue that others are filling stays within this many seconds of one length, for this many echoes.
const STILL_S: f64 = 0.002;
const STILL_ECHOES: u32 = 6;

/// What one echo shows of one direction, in seconds.
#[derive(Debug, Clone, Copy)]
pub(super) struct Reading {
    pub queue_s: f64,
    /// The round trip without the queue of either direction.
    pub base_s: f64,
    /// By how much delays leap, on average. A queue grows smoothly, but a radio's retries do not.
    pub jitter_s: f64,
    /// How long the shortest frame takes up the link.
    pub frame_s: f64,
    /// How many echoes in a row have had this very delay.
    pub alike: u32,
    /// By how much the delay is shorter than the least so far.
    pub fall_s: f64,
}

impl Reading {
    /// Whether the delay is that of the path, provided that the connection itself has sent nothing.
    pub fn is_still(self) -> bool {
        self.alike >= STILL_ECHOES
    }
}

#[derive(Debug, Clone, Copy)]
struct Least {
    delay_s: f64,
    /// A crowd makes the link look slow for most of the time.
    frame_s: f64,
}

impl Default for Least {
    fn default() -> Self {
        Self { delay_s: f64::INFINITY, frame_s: f64::INFINITY }
    }
}

#[derive(Debug, Default)]
struct Direction {
    /// Of this epoch and the one before.
    least: [Least; 2],
    last_delay_s: f64,
    jitter_s: f64,
    /// The first of the delays that have been alike, and their number.
    run: (f64, u32),
}

impl Direction {
    /// Its `base_s` is that of this direction alone, plus the difference between the clocks.
    fn read(&mut self, delay_s: f64, (frame_s, frames): (Option<f64>, f64), spacing: Option<Duration>) -> Reading {
        let [now, before] = &mut self.least;
        let fall_s = (now.delay_s.min(before.delay_s) - delay_s).max(0.0);
        now.delay_s = now.delay_s.min(delay_s);
        now.frame_s = frame_s.map_or(now.frame_s, |time| time.min(now.frame_s));
        let base_s = now.delay_s.min(before.delay_s);
        let frame_s = Some(now.frame_s.min(before.frame_s)).filter(|time| time.is_finite()).unwrap_or(0.0);
        let rise_s = delay_s - std::mem::replace(&mut self.last_delay_s, delay_s);
        if let Some(spacing) = spacing.filter(|spacing| *spacing < CLOSE) {
            let leap_s = (rise_s - spacing.as_secs_f64() - frame_s * frames.max(1.0)).max(0.0);
            self.jitter_s += (leap_s - self.jitter_s) / JITTER_PAIRS;
        }
        let (first_s, alike) = self.run;
        self.run = if (delay_s - first_s).abs() <= STILL_S { (first_s, alike.saturating_add(1)) } else { (delay_s, 1) };
        Reading { queue_s: delay_s - base_s, base_s, jitter_s: self.jitter_s, frame_s, alike: self.run.1, fall_s }
    }
}

#[derive(Debug, Default)]
pub(super) struct Queues {
    directions: [Direction; 2],
    /// When the last mark left that has an echo.
    sent_at: Option<Now>,
    /// When the epoch began, and its echoes.
    epoch: Option<(Now, u32)>,
}

impl Queues {
    /// Takes the last delay of each direction that has `lengthened` for its least.
    pub fn rebase(&mut self, lengthened: [bool; 2]) {
        for (direction, _) in self.directions.iter_mut().zip(lengthened).filter(|(_, has)| *has) {
            for least in &mut direction.least {
                least.delay_s = direction.last_delay_s;
            }
        }
    }

    /// The way up and the way down, by a mark that reached the node when its clock read `arrived_at`. `frames_s` has
    /// what the shortest frame seems to take each way, and for how many of those the bytes since the last echo stand.
    pub fn read(
        &mut self,
        sent_at: Now,
        arrived_at: Duration,
        now: Now,
        frames_s: [(Option<f64>, f64); 2],
    ) -> [Reading; 2] {
        let spacing = self.sent_at.replace(sent_at).map(|before| sent_at.saturating_sub(before));
        let [up, down] = &mut self.directions;
        let up = up.read(arrived_at.as_secs_f64() - sent_at.as_secs_f64(), frames_s[0], spacing);
        let down = down.read(now.as_secs_f64() - arrived_at.as_secs_f64(), frames_s[1], spacing);
        let (since, echoes) = self.epoch.get_or_insert((now, 0));
        *echoes += 1;
        if *echoes >= EPOCH_ECHOES && now >= *since + EPOCH {
            self.epoch = Some((now, 0));
            for direction in &mut self.directions {
                direction.least = [Least::default(), direction.least[0]];
            }
        }
        [up, down].map(|reading| Reading { base_s: (up.base_s + down.base_s).max(0.0), ..reading })
    }
}
