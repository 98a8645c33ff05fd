//! A device's way to the cluster: its link at the place where it is, and what can silence that.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use instep_net::{Dialer, Dialing};

use super::Stage;
use crate::link::{Access, Gate, Link, Shape, Tracer, Watchers};
use crate::plan::DevicePlan;
use crate::plan::sites::Place;
use crate::record::Entry;
use crate::site::BOX_ADDRESS;

/// Both ends have long given up on a connection that has been silent for this time. It may then end, and free its sockets.
const ABANDONED_AFTER: Duration = Duration::from_secs(300);

/// Dials TCP, and puts the device's link in front of the socket.
pub struct Way {
    stage: Arc<Stage>,
    device: DevicePlan,
    stay: Mutex<Stay>,
    /// Shut while the device is offline.
    pub gate: Arc<Gate>,
    pub tracer: Arc<Tracer>,
    /// The bytes on its links that are on record: both ways, and received.
    counted: [AtomicU64; 2],
}

#[derive(Clone)]
struct Stay {
    place: Place,
    link: Arc<Link>,
    /// Shut once the device has moved on.
    gate: Arc<Gate>,
}

impl Way {
    pub fn new(stage: &Arc<Stage>, device: DevicePlan, place: Place) -> Self {
        let blank = if device.light { Link::coarse(Shape::default()) } else { Link::exact(Shape::default()) };
        Self {
            stay: Mutex::new(Stay::new(stage, device, place, &blank)),
            stage: stage.clone(),
            device,
            gate: Arc::default(),
            tracer: Arc::default(),
            counted: Default::default(),
        }
    }

    fn stay(&self) -> MutexGuard<'_, Stay> {
        self.stay.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Its present link. The bytes of all its links count together.
    pub fn link(&self) -> Arc<Link> {
        self.stay().link.clone()
    }

    /// Silences its connections, and has new ones start from `place`.
    pub fn move_to(&self, place: Place) {
        let mut stay = self.stay();
        let left = stay.gate.clone();
        left.cut();
        *stay = Stay::new(&self.stage, self.device, place, &stay.link);
        self.stage.runtime.spawn(async move {
            tokio::time::sleep(ABANDONED_AFTER).await;
            left.mend();
        });
    }

    /// The bytes on its links since the last call: both ways, and received.
    pub fn count_bytes(&self) -> [u64; 2] {
        let link = self.link();
        let totals = [link.bytes(), link.received_bytes()];
        [0, 1].map(|which| totals[which].saturating_sub(self.counted[which].fetch_max(totals[which], Relaxed)))
    }
}

impl Stay {
    fn new(stage: &Stage, device: DevicePlan, place: Place, last: &Link) -> Self {
        let access = match place {
            Place::Site { site, radio } => {
                let site = stage.sites.get(site).expect("a part plays all sites that its devices visit");
                Some(Access { site: site.clone(), radio: site.radio(radio) })
            }
            Place::OwnLink | Place::MobileLink => None,
        };
        let link = last.elsewhere(stage.plan.own_shape(device.index, place), access);
        Self { place, link: Arc::new(link), gate: Arc::default() }
    }
}

impl Dialer for Way {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            let stay = self.stay().clone();
            let is_to_box = address.parse().is_ok_and(|it: std::net::SocketAddr| it.ip() == BOX_ADDRESS);
            if is_to_box && stay.place.site().is_none() {
                return Err(io::ErrorKind::NetworkUnreachable.into());
            }
            let (node, node_gate) = self.stage.cluster.device_gate(address).unzip();
            let gates: Vec<_> = [self.gate.clone(), stay.gate].into_iter().chain(node_gate).collect();
            let (stage, device, dialled) = (self.stage.clone(), self.device, self.stage.recorder.now());
            let on_end = move || {
                if stage.is_playing() && !device.light {
                    stage.recorder.note(&Entry::HungUp { device: device.index, during: dialled..stage.recorder.now() });
                }
            };
            let watchers = Watchers { on_end: Some(Box::new(on_end)), tap: Some(self.tracer.dial(node)) };
            stay.link.connect(address, gates, Some(watchers)).await
        })
    }
}
