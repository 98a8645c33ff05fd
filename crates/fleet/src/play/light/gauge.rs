//! What a light device knows of its link.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use instep_wire::{Awaited, ConnId, Estimator, Now, THIN_BYTES_PER_S, encode};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::connections::lock;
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
    /// The connection to the site's box, which hands out turns to upload, and the way to speak on it.
    pub referee: Option<(ConnId, Weak<Mutex<instep_net::Link>>)>,
    /// Wakes the uploads when a turn is given, or the box comes or goes.
    pub turn_news: Arc<Notify>,
}

impl Gauge {
    /// A device that `keeps_link` has nothing but `link` between itself and the cluster.
    pub fn new(link: Arc<Link>, keeps_link: bool) -> Self {
        let (estimators, referee, turn_news) = Default::default();
        Self { known: keeps_link.then(|| link.shape()), link, estimators, epoch: Instant::now(), referee, turn_news }
    }

    /// The estimator of one way, and the time as that counts it.
    pub fn estimator(&mut self, is_to_box: bool) -> (&mut Estimator, Now) {
        (&mut self.estimators[usize::from(is_to_box)], self.epoch.elapsed())
    }

    /// Begins and ends turns to upload, and says when that is next due.
    pub fn tend_turns(&mut self, is_busy: bool) -> Option<Instant> {
        let referee = self.referee.as_ref().and_then(|(conn, link)| Some((*conn, link.upgrade()?)));
        let (link, now) = self.estimator(false);
        let round_trip = link.round_trip();
        let message = link.turns.poll(referee.as_ref().map(|(conn, _)| *conn), is_busy, round_trip, now);
        if let Some(((_, to_box), message)) = referee.zip(message) {
            lock(&to_box).send(encode(&message));
        }
        link.turns.next_wake().map(|at| self.instant_of(at))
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
