//! One return or upload of one tablet, in a namespace of its own, over a link of its own.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use instep_device::{Content, Device, Dialer, Dialing, Options, Space, Stream};
use instep_fleet::site::ip;
use instep_net::{TcpDialer, Way};
use instep_wire::Approach;
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::netns;
use crate::rows::{Job, Mishap, Row};
use crate::site::{BUSY_SPACE, QUIET_SPACE, Site, port};
use crate::wire::Wire;

const ROUTE_TO_NODES: &str = "route replace 127.0.0.1/32 dev radio";
const PHOTO_BYTES: usize = 5_000_000;
const SAVE_EVERY: Duration = Duration::from_millis(50);
/// A mishap comes at a random moment within this span of a return.
const MISHAP_MS: std::ops::Range<u64> = 1500..3000;

pub struct Outcome {
    /// Without an outage's own time.
    pub took: Duration,
    pub bytes: u64,
    pub saves: Vec<Duration>,
    /// The congestion controls of the nodes' sockets, and of the tablet's.
    pub controls: [String; 2],
    pub lateness: Duration,
    /// What has come down in each tenth of a second, and what has gone up.
    pub timeline: [Vec<u64>; 2],
}

/// Dials the nodes at the far end of the link, once the tablet is online.
struct Radio {
    is_on: AtomicBool,
    /// The addresses that can be reached.
    nodes: Vec<String>,
    /// What a tablet's sockets are left with if its system lets it choose nothing.
    only_control: Option<String>,
}

impl Radio {
    fn reaches(&self, address: &str) -> bool {
        self.is_on.load(Relaxed) && self.nodes.iter().any(|node| node == address)
    }
}

impl Dialer for Radio {
    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        match self.reaches(address) && self.only_control.is_none() {
            true => TcpDialer.ways(address, approach),
            false => vec![self.dial(address).into()],
        }
    }

    fn copes_with_loss(&self) -> bool {
        self.only_control.is_none() && TcpDialer.copes_with_loss()
    }

    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        if !self.reaches(address) {
            return Box::pin(async { Err(io::ErrorKind::NetworkDown.into()) });
        }
        let Some(control) = &self.only_control else { return TcpDialer.dial(address) };
        Box::pin(async move {
            let stream = tokio::net::TcpStream::connect(address).await?;
            instep_net::tune(&stream)?;
            socket2::SockRef::from(&stream).set_tcp_congestion(control.as_bytes())?;
            Ok(Box::new(stream) as Stream)
        })
    }
}

/// Call it in the nodes' namespace.
pub fn run(site: &Site, row: &Row, seed: u64, patience: Duration) -> Result<Outcome> {
    static LINKS: AtomicU8 = AtomicU8::new(0);
    let number = LINKS.fetch_add(1, Relaxed);
    let (name, net) = (format!("link{number}"), format!("10.77.{number}"));
    let near = tun(&name, &format!("{net}.1"))?;
    let (done, is_done) = mpsc::channel::<()>();
    let outcome = thread::scope(|scope| {
        let tablet = scope.spawn(|| {
            let _done = done;
            netns::enter()?;
            let wire = Wire::between(near, tun("radio", &format!("{net}.2"))?, row.shape, seed);
            ip(ROUTE_TO_NODES)?;
            let outcome = Tablet::open(site, row, &net, wire, patience).and_then(|tablet| tablet.run(seed));
            ip("link delete radio").and(outcome)
        });
        let mut control = String::new();
        while is_done.recv_timeout(Duration::from_millis(300)) == Err(mpsc::RecvTimeoutError::Timeout) {
            if control.is_empty() {
                control = netns::controls(&format!("{net}.0/24"))?;
            }
        }
        let mut outcome = tablet.join().ok().context("a thread panicked")??;
        outcome.controls[0] = control;
        Ok(outcome)
    });
    ip(&format!("link delete {name}")).and(outcome)
}

fn tun(name: &str, address: &str) -> Result<SyncDevice> {
    let device = DeviceBuilder::new().name(name).enable(false).build_sync().context("cannot make a TUN device")?;
    ip(&format!("address add {address}/24 dev {name}"))?;
    ip(&format!("link set {name} txqueuelen 10000 up"))?;
    Ok(device)
}

struct Tablet<'a> {
    site: &'a Site,
    row: &'a Row,
    net: &'a str,
    patience: Duration,
    wire: Arc<Wire>,
    radio: Arc<Radio>,
    busy: Space,
    quiet: Space,
    /// What it writes there. No other tablet selects it.
    own_type: String,
    device: Device,
    _folder: tempfile::TempDir,
}

impl<'a> Tablet<'a> {
    fn open(site: &'a Site, row: &'a Row, net: &'a str, wire: Arc<Wire>, patience: Duration) -> Result<Self> {
        let nodes = site.map.nodes.iter().filter(|node| row.only_node.is_none_or(|only| only == node.index));
        let nodes = nodes.map(|node| node.address.clone()).collect();
        let only_control = (!row.may_choose).then(netns::default_control).transpose()?;
        let radio = Arc::new(Radio { is_on: false.into(), nodes, only_control });
        let folder = site.tablet()?;
        let device = Device::open_with(&folder, Options { dialer: Some(radio.clone()), ..Options::default() })?;
        let (busy, own_type) = (device.space(device.space_id(BUSY_SPACE))?, format!("t{}", rand::random::<u32>()));
        let quiet = device.join(device.space_id(QUIET_SPACE), instep_device::types([&own_type])?)?;
        Ok(Self { site, row, net, patience, wire, radio, busy, quiet, own_type, device, _folder: folder })
    }

    fn run(&self, seed: u64) -> Result<Outcome> {
        thread::sleep(Duration::from_millis(500));
        self.radio.is_on.store(true, Relaxed);
        let mut began = Instant::now();
        self.device.wake();
        if self.row.job == Job::Photo {
            self.busy.sync(self.patience)?;
            thread::sleep(Duration::from_secs(1));
            began = Instant::now();
        }
        let is_over = AtomicBool::new(false);
        let (took, saves) = thread::scope(|scope| {
            let saves = scope.spawn(|| self.save_small_changes(&is_over));
            let mishap = scope.spawn(|| self.strike(seed));
            let outcome = self.work();
            let took = began.elapsed();
            is_over.store(true, Relaxed);
            let left_out = mishap.join().expect("nothing panics");
            (outcome.and(left_out).map(|left_out| took.saturating_sub(left_out)), saves.join().expect("nothing panics"))
        });
        let (took, status) = (took?, self.busy.status()?);
        ensure!(status.digest == self.site.digest, "the tablet's digest is not the nodes'");
        ensure!(status.pending == 0, "the tablet lacks content");
        let bytes = if self.row.job == Job::Photo { PHOTO_BYTES as u64 } else { status.bytes_received };
        let controls = [String::new(), netns::controls("127.0.0.1")?];
        self.device.abort();
        Ok(Outcome {
            took,
            bytes,
            saves: saves?,
            controls,
            lateness: self.wire.lateness(),
            timeline: self.wire.timeline(began),
        })
    }

    fn work(&self) -> Result<()> {
        match self.row.job {
            Job::Return => Ok(self.busy.sync(self.patience)?),
            Job::Photo => {
                let mut photo = vec![0; PHOTO_BYTES];
                rand::fill(&mut photo[..]);
                Ok(self.quiet.wait_saved(&self.quiet.create(&self.own_type, Content::bytes(photo))?, self.patience)?)
            }
        }
    }

    /// Each save starts on time, however long those before it take.
    fn save_small_changes(&self, is_over: &AtomicBool) -> Result<Vec<Duration>> {
        let save = || {
            let began = Instant::now();
            self.quiet.wait_saved(&self.quiet.create(&self.own_type, Content::bytes(vec![1; 250]))?, self.patience)?;
            Ok(began.elapsed())
        };
        thread::scope(|scope| {
            let mut saves = Vec::new();
            while self.row.has_saves && !is_over.load(Relaxed) {
                saves.push(scope.spawn(save));
                thread::sleep(SAVE_EVERY);
            }
            saves.into_iter().map(|save| save.join().expect("nothing panics")).collect()
        })
    }

    /// Returns the time that is not held against the tablet.
    fn strike(&self, seed: u64) -> Result<Duration> {
        use rand::{Rng, SeedableRng};
        let Some(mishap) = self.row.mishap else { return Ok(Duration::ZERO) };
        thread::sleep(Duration::from_millis(rand::rngs::StdRng::seed_from_u64(seed).random_range(MISHAP_MS)));
        let faults = || self.wire.faults.lock().expect("nothing panics");
        match mishap {
            Mishap::Outage(time) => {
                faults().out_until = Some(Instant::now() + time);
                return Ok(time);
            }
            Mishap::NewAddress => {
                ip("address flush dev radio")?;
                ip(&format!("address add {}.3/24 dev radio", self.net))?;
                ip(ROUTE_TO_NODES)?;
                self.device.wake();
            }
            Mishap::SilentNode => {
                let node = self.busy.status()?.node.context("no node serves the tablet")?;
                faults().dead_port = self.site.map.node(node).map(port);
            }
        }
        Ok(Duration::ZERO)
    }
}
