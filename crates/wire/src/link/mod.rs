//! What a device knows of its link, and how much it lets onto it.
//!
//! One [`Estimator`] has the link's round trip and its rate each way. Each connection over it has a [`Path`], which feeds the
//! estimator and says what may be sent. `uplink` and `downlink` fit the windows to a link that the device has to itself, and
//! `yielding` narrows them while `queues` finds that one stands. At a site with a box, uploads also take `turns`, unless `idleness` finds
//! that nobody else does. `patience` has the time-outs that follow from it.

mod downlink;
mod idleness;
mod path;
mod patience;
mod queues;
#[cfg(test)]
mod tests;
mod turns;
mod uplink;
mod yielding;

use std::time::Duration;

pub(crate) use self::patience::stream_patience;
use self::{downlink::Downlink, uplink::Uplink};
pub use self::{
    path::Path,
    patience::{Awaited, Usual},
    turns::{Line, Turns},
};
use crate::{Now, limits::PACKET_BYTES};

/// A link is thin below 2 Mbit/s,
pub const THIN_BYTES_PER_S: f64 = 250e3;
/// or above this round trip.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The round trip and the rates of one link, which all connections over it share.
#[derive(Debug, Default)]
pub struct Estimator {
    /// Whether the device may upload, at a site that has a box.
    pub turns: Turns,
    uplink: Uplink,
    downlink: Downlink,
    round_trip: Duration,
    /// The round trip without any queue, as the last connection that was sure of it has found it.
    base: Option<Duration>,
    /// Whether the way down never yields. A box's does not, since all the devices at its site wait for it.
    pub has_right_of_way: bool,
    /// Whether the way up is too thin for yielding.
    is_narrow: bool,
    /// Whether a connection has ended while an upload waited for it to listen. The next does not, so that some bytes get through.
    was_cut_listening: bool,
    /// The least credit that yielding leaves any connection, as of the last review.
    limit_bytes_down: Option<usize>,
    /// How long a message from a node waits behind feed and content, as of the last review.
    queue: Duration,
}

impl Estimator {
    /// Brings what follows from the measurements up to date. Call it after each input, with the paths that are up.
    pub fn review<'a>(&mut self, paths: impl Iterator<Item = &'a Path> + Clone, now: Now) {
        self.limit_bytes_down = paths.clone().filter_map(Path::limit_bytes_down).min();
        self.round_trip = paths.map(Path::round_trip).min().unwrap_or(self.round_trip);
        self.queue = self.downlink.queue(self.round_trip, now);
    }

    /// The network's round trip, going by the quickest connection. Any other may be waiting for its node.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// What to take it for when judging a silence. Until the rate is known, packets may be as slow as the dial.
    pub fn doubtful_round_trip(&self) -> Duration {
        self.downlink.doubtful_round_trip(self.round_trip)
    }

    /// How long a message from a node now waits behind feed and content.
    pub fn queue(&self) -> Duration {
        self.queue
    }

    /// How long the link now takes over a short message and its answer.
    pub fn lag(&self) -> Duration {
        let packet_s = self.uplink.bytes_per_s().map_or(0.0, |rate| PACKET_BYTES as f64 / rate);
        self.round_trip + self.queue + Duration::from_secs_f64(packet_s)
    }

    /// Whether the link is known to be thin or long.
    pub fn is_thin(&self) -> bool {
        let best = [self.bytes_per_s_up(), self.bytes_per_s_down()].into_iter().flatten().reduce(f64::max);
        self.round_trip > LONG_ROUND_TRIP || best.is_some_and(|rate| rate < THIN_BYTES_PER_S)
    }

    /// Whether it is so thin that a sounding takes long, or long. A device that gets little may have measured too low a rate.
    pub fn is_very_thin(&self) -> bool {
        self.round_trip > LONG_ROUND_TRIP || self.assumed_bytes_per_s_down() < THIN_BYTES_PER_S / 4.0 && self.is_thin()
    }

    /// The measured rate at which the device can send.
    pub fn bytes_per_s_up(&self) -> Option<f64> {
        self.uplink.bytes_per_s()
    }

    /// That, or until then a first window in a second.
    pub fn assumed_bytes_per_s_up(&self) -> f64 {
        self.uplink.bytes_per_s().unwrap_or(self.uplink.first_bytes.max(1) as f64)
    }

    /// The measured rate at which the device can receive.
    pub fn bytes_per_s_down(&self) -> Option<f64> {
        self.downlink.bytes_per_s()
    }

    /// That, or until then a first window in a second.
    pub fn assumed_bytes_per_s_down(&self) -> f64 {
        self.downlink.assumed_bytes_per_s()
    }

    /// The highest rate down that the link has seemed to have since the last sounding, if that was not thin.
    pub fn peak_bytes_per_s(&self) -> Option<f64> {
        self.downlink.peak_bytes_per_s()
    }

    /// The most that a node may have on its way.
    pub fn window_bytes_down(&self) -> usize {
        self.downlink.window_bytes(self.round_trip)
    }

    /// The size that a frame to a node has at most.
    pub fn frame_bytes_up(&self) -> usize {
        self.uplink.frame_bytes()
    }

    /// All that has arrived.
    pub fn received_bytes(&self) -> u64 {
        self.downlink.received_bytes()
    }

    /// Takes in that a sounding has come.
    pub fn sounded(&mut self, now: Now) {
        self.downlink.sounded(now);
    }

    /// When that last happened.
    pub fn sounded_at(&self) -> Now {
        self.downlink.sounded_at()
    }
}
