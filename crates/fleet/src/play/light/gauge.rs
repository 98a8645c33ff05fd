//! What a light device knows of its link.

use std::sync::Arc;
use std::time::Duration;

use instep_wire::{Estimator, Path, THIN_BYTES_PER_S};
use tokio::time::Instant;

use crate::link::{Link, Shape};

/// A link with a longer round trip counts as thin.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(400);

pub struct Gauge {
    /// Any of the device's links, for the bytes that all of them have brought.
    link: Arc<Link>,
    source: Source,
}

enum Source {
    /// The device has one link to itself for the whole run. A real device has learnt such a link by the time of play,
    /// from loading its store, which a light one does not do.
    Known(Shape),
    /// The device shares its way or changes it, and measures it with the product's own estimator.
    Measured(Box<Measured>),
}

struct Measured {
    /// Half of the last dial.
    round_trip: Duration,
    estimator: Estimator,
    path: Path,
    epoch: Instant,
    counted_bytes: u64,
}

impl Gauge {
    /// A device that `keeps_link` has nothing but `link` between itself and the cluster.
    pub fn new(link: Arc<Link>, keeps_link: bool) -> Self {
        let measured = || Measured {
            round_trip: Duration::ZERO,
            estimator: Estimator::default(),
            path: Path::default(),
            epoch: Instant::now(),
            counted_bytes: 0,
        };
        let source = if keeps_link { Source::Known(link.shape()) } else { Source::Measured(Box::new(measured())) };
        Self { link, source }
    }

    /// Takes in that TCP and TLS `took` this long to connect.
    pub fn note_dial(&mut self, took: Duration) {
        if let Source::Measured(measured) = &mut self.source {
            measured.round_trip = took / 2;
            measured.path = Path::new(&mut measured.estimator, took);
        }
    }

    /// Takes in that a message has arrived.
    pub fn note_arrival(&mut self) {
        if let Source::Measured(measured) = &mut self.source {
            let Measured { estimator, path, epoch, counted_bytes, .. } = &mut **measured;
            let total = self.link.received_bytes();
            let bytes = total - std::mem::replace(counted_bytes, total);
            path.note_arrival(estimator, bytes as usize, true, epoch.elapsed());
        }
    }

    /// Takes in that a second node has shown what the link can do, so that an old peak no longer counts.
    pub fn note_sounding(&mut self) {
        if let Source::Measured(measured) = &mut self.source {
            measured.estimator.sounded(measured.epoch.elapsed());
        }
    }

    pub fn received_bytes(&self) -> u64 {
        self.link.received_bytes()
    }

    pub fn round_trip(&self) -> Duration {
        match &self.source {
            Source::Known(shape) => 2 * shape.one_way,
            Source::Measured(measured) => measured.round_trip,
        }
    }

    pub fn is_thin(&self) -> bool {
        let bytes_per_s = match &self.source {
            Source::Known(shape) => shape.bytes_per_s,
            Source::Measured(measured) => measured.estimator.bytes_per_s_down(),
        };
        bytes_per_s.is_some_and(|rate| rate < THIN_BYTES_PER_S) || self.round_trip() > LONG_ROUND_TRIP
    }

    /// The most that the link is known to carry, unless it is thin.
    pub fn peak_bytes_per_s(&self) -> Option<f64> {
        match &self.source {
            Source::Known(shape) => shape.bytes_per_s.filter(|_| !self.is_thin()),
            Source::Measured(measured) => measured.estimator.peak_bytes_per_s(),
        }
    }
}
