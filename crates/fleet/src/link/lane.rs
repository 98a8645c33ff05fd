//! Booking the time of a link, or of a radio that several links share.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

use super::Shape;

/// The most link time that is made up after a late wake-up.
const MOST_MADE_UP: Duration = Duration::from_millis(200);

/// A direction.
#[derive(Clone, Copy)]
pub(super) enum Way {
    /// To the device.
    Down,
    /// From it.
    Up,
}

/// Until when each direction is booked.
pub(super) struct Lanes([Mutex<Instant>; 2]);

impl Lanes {
    pub fn new() -> Self {
        Self([Instant::now(); 2].map(Mutex::new))
    }

    /// Books `bytes`, and says when the last of them has left. If they were `queued`, they follow straight on the bytes
    /// before them, even if the timer was late to fetch them.
    pub fn book(&self, way: Way, bytes: usize, bytes_per_s: Option<f64>, queued: bool) -> Instant {
        let now = Instant::now();
        let Some(rate) = bytes_per_s else { return now };
        let mut booked_until = self.0[way as usize].lock().expect("no panic while booking");
        let earliest = now.checked_sub(MOST_MADE_UP).filter(|_| queued).unwrap_or(now);
        *booked_until = earliest.max(*booked_until) + Duration::from_secs_f64(bytes as f64 / rate);
        *booked_until
    }
}

/// A rate that some of a site's devices share, each way.
pub struct Radio {
    bytes_per_s: f64,
    lanes: Lanes,
    down_bytes: AtomicU64,
}

impl Radio {
    /// An idle one.
    pub fn new(bytes_per_s: f64) -> Self {
        Self { bytes_per_s, lanes: Lanes::new(), down_bytes: AtomicU64::new(0) }
    }

    /// For how long it has been booked towards the devices since the last call.
    pub fn take_busy(&self) -> Duration {
        Duration::from_secs_f64(self.down_bytes.swap(0, Relaxed) as f64 / self.bytes_per_s)
    }

    pub(super) fn shape(&self) -> Shape {
        Shape { one_way: Duration::ZERO, bytes_per_s: Some(self.bytes_per_s) }
    }

    pub(super) fn book(&self, way: Way, bytes: usize, queued: bool) -> Instant {
        if matches!(way, Way::Down) {
            self.down_bytes.fetch_add(bytes as u64, Relaxed);
        }
        self.lanes.book(way, bytes, Some(self.bytes_per_s), queued)
    }
}
