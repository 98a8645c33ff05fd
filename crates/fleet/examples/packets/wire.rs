//! A link that carries IP packets between two TUN devices: through a drop-tail queue, at a rate, with loss and a delay.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tun_rs::SyncDevice;

pub const PACKET_BYTES: usize = 1500;
/// What a full packet has left for the stream, behind the headers of IP and of TCP with time stamps.
const SEGMENT_BYTES: f64 = 1448.0;

/// What the link is like, each way.
#[derive(Clone, Copy)]
pub struct Shape {
    pub mbit_s: f64,
    pub round_trip: Duration,
    /// A packet that would wait longer than this is dropped.
    pub queue: Duration,
    /// The share of packets that is lost behind the queue.
    pub loss: f64,
    /// About once a second, everything is lost for this long.
    pub fade: Duration,
    /// Up to this much is added to the delay. Packets keep their order.
    pub jitter: Duration,
    /// Longer packets vanish, and nobody is told.
    pub mtu: usize,
}

impl Shape {
    /// The link's own time for so many bytes of a stream, with their headers.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / SEGMENT_BYTES * PACKET_BYTES as f64 * 8e-6 / self.mbit_s)
    }
}

/// What has gone wrong with the link. It applies to packets as they arrive, so also to those that were on their way.
#[derive(Default)]
pub struct Faults {
    pub out_until: Option<Instant>,
    /// The port of a node that has fallen silent.
    pub dead_port: Option<u16>,
}

pub struct Wire {
    shape: Shape,
    pub faults: Mutex<Faults>,
    /// When the next fade begins.
    fade: Mutex<(Instant, StdRng)>,
    /// The longest that this machine has held a packet beyond its time.
    late_us: AtomicU64,
    /// When each packet has arrived, and its length: from the first device, and from the second.
    arrivals: [Mutex<Vec<(Instant, usize)>>; 2],
}

impl Wire {
    /// Its threads end when the devices are deleted.
    pub fn between(a: SyncDevice, b: SyncDevice, shape: Shape, seed: u64) -> Arc<Self> {
        let mut rng = StdRng::seed_from_u64(seed);
        let fade = Mutex::new((Instant::now(), StdRng::from_rng(&mut rng)));
        let wire = Arc::new(Self {
            shape,
            faults: Mutex::default(),
            fade,
            late_us: AtomicU64::new(0),
            arrivals: Default::default(),
        });
        let (a, b) = (Arc::new(a), Arc::new(b));
        for (way, from, to) in [(0, a.clone(), b.clone()), (1, b, a)] {
            let ((admitted, flying), rng) = (mpsc::channel(), StdRng::from_rng(&mut rng));
            let (near, far) = (wire.clone(), wire.clone());
            thread::spawn(move || near.admit(&from, admitted, rng));
            thread::spawn(move || far.deliver(flying, &to, way));
        }
        wire
    }

    pub fn lateness(&self) -> Duration {
        Duration::from_micros(self.late_us.load(Relaxed))
    }

    /// The bytes that have arrived in each tenth of a second `since` then, each way.
    pub fn timeline(&self, since: Instant) -> [Vec<u64>; 2] {
        let tenth = |at: Instant| Some(at.checked_duration_since(since)?.as_millis() as usize / 100);
        self.arrivals.each_ref().map(|arrivals| {
            let arrivals = arrivals.lock().expect("nothing panics");
            let mut tenths = vec![0; since.elapsed().as_millis() as usize / 100 + 1];
            for (at, bytes) in arrivals.iter() {
                if let Some(tenth) = tenth(*at) {
                    tenths[tenth] += *bytes as u64;
                }
            }
            tenths
        })
    }

    fn admit(&self, from: &SyncDevice, admitted: mpsc::Sender<(Instant, Vec<u8>)>, mut rng: StdRng) {
        hurry();
        let (shape, mut free_at, mut packet) = (self.shape, Instant::now(), [0; PACKET_BYTES]);
        while let Ok(bytes) = from.recv(&mut packet) {
            let now = Instant::now();
            if bytes > shape.mtu || free_at > now + shape.queue {
                continue;
            }
            free_at = free_at.max(now) + Duration::from_secs_f64(bytes as f64 * 8e-6 / shape.mbit_s);
            if !rng.random_bool(shape.loss) && !self.is_fading(now) {
                let due = free_at + shape.round_trip / 2 + shape.jitter.mul_f64(rng.random());
                let _ = admitted.send((due, packet[..bytes].to_vec()));
            }
        }
    }

    fn is_fading(&self, now: Instant) -> bool {
        let (begins, rng) = &mut *self.fade.lock().expect("nothing panics");
        while *begins + self.shape.fade <= now {
            *begins += self.shape.fade + Duration::from_secs_f64(rng.sample(rand_distr::Exp1));
        }
        now >= *begins
    }

    fn deliver(&self, flying: mpsc::Receiver<(Instant, Vec<u8>)>, to: &SyncDevice, way: usize) {
        hurry();
        let mut last_due = Instant::now();
        for (due, packet) in flying {
            last_due = last_due.max(due);
            thread::sleep(last_due.saturating_duration_since(Instant::now()));
            self.late_us.fetch_max(last_due.elapsed().as_micros() as u64, Relaxed);
            if !self.faults.lock().expect("nothing panics").swallow(&packet) {
                let _ = to.send(&packet);
                self.arrivals[way].lock().expect("nothing panics").push((last_due, packet.len()));
            }
        }
    }
}

impl Faults {
    fn swallow(&self, packet: &[u8]) -> bool {
        // The two ports follow the 20 bytes of an IPv4 header.
        let has =
            |port: u16| packet.get(20..24).is_some_and(|ports| ports.chunks(2).any(|it| it == port.to_be_bytes()));
        self.out_until.is_some_and(|until| Instant::now() < until) || self.dead_port.is_some_and(has)
    }
}

/// A real link does not wait for a processor. Where this is not allowed, the lateness shows it.
fn hurry() {
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
}
