//! What a light device knows of its link.

use std::sync::Arc;
use std::time::Duration;

use instep_wire::{Awaited, Estimator, Now, THIN_BYTES_PER_S};
use tokio::time::Instant;

use crate::link::{Link, Shape};

/// A link with a longer round trip counts as thin.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(400);

pub struct Gauge {
    /// Any of the device's links, for the bytes that all of them have brought.
    link: Arc<Link>,
    /// Set if the device has one link to itself for the whole run. A real device has learnt such a link by the time of play,
    /// from loading its store, which a light one does not do. So stalls are judged by this.
    known: Option<Shape>,
    /// The product's own, for the way to the nodes and for the way to a box.
    estimators: [Estimator; 2],
    epoch: Instant,
}

impl Gauge {
    /// A device that `keeps_link` has nothing but `link` between itself and the cluster.
    pub fn new(link: Arc<Link>, keeps_link: bool) -> Self {
        Self { known: keeps_link.then(|| link.shape()), link, estimators: Default::default(), epoch: Instant::now() }
    }

    /// The estimator of one way, and the time as that counts it.
    pub fn estimator(&mut self, is_to_box: bool) -> (&mut Estimator, Now) {
        (&mut self.estimators[usize::from(is_to_box)], self.epoch.elapsed())
    }

    pub fn instant_of(&self, at: Now) -> Instant {
        self.epoch + at
    }

    fn nodes(&self) -> &Estimator {
        &self.estimators[0]
    }

    pub fn received_bytes(&self) -> u64 {
        self.link.received_bytes()
    }

    pub fn round_trip(&self) -> Duration {
        self.known.map_or(self.nodes().round_trip(), |shape| 2 * shape.one_way)
    }

    /// How long a short message and its answer now take.
    pub fn lag(&self) -> Duration {
        self.nodes().lag()
    }

    /// How long to wait for a node.
    pub fn patience(&self, awaited: Awaited) -> Duration {
        self.nodes().patience(awaited)
    }

    pub fn is_thin(&self) -> bool {
        let Some(shape) = self.known else { return self.nodes().is_thin() };
        shape.bytes_per_s.is_some_and(|rate| rate < THIN_BYTES_PER_S) || self.round_trip() > LONG_ROUND_TRIP
    }

    /// The most that the link is known to carry, unless it is thin.
    pub fn peak_bytes_per_s(&self) -> Option<f64> {
        self.known.map_or(self.nodes().peak_bytes_per_s(), |shape| shape.bytes_per_s.filter(|_| !self.is_thin()))
    }
}
