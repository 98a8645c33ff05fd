//! A site's uplink: a thread that moves IP packets between two TUN devices, through a [`Lane`] each way.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use etherparse::{SlicedPacket, TransportSlice};
use foldhash::HashMap;
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::SyncDevice;

use super::lane::{Counts, Lane, Settings};
use crate::cores::Priority;
use crate::link::Gate;
use crate::plan::Rng;

/// The longest packet.
pub(super) const MTU: usize = 1_500;
/// So many packets are read from one device before those that are due go out.
const PACKETS_PER_TURN: usize = 64;
/// How soon an idle thread notices that its uplink has been dropped.
const IDLE_LOOK: Duration = Duration::from_secs(1);

/// Something that an uplink has for each direction.
#[derive(Clone, Copy, Debug, Default, serde::Deserialize, serde::Serialize)]
pub struct BothWays<T> {
    /// Towards the site.
    pub down: T,
    /// Towards the cluster.
    pub up: T,
}

/// The link between a site and the cluster. Its devices vanish soon after it is dropped.
pub struct Uplink(Arc<Mutex<State>>);

struct State {
    lanes: BothWays<Lane>,
    cuts: u32,
    /// When the first of those began.
    cut_at: Instant,
    /// What can silence each connection of a device, by its port at the site.
    gates: HashMap<u16, Weak<[Arc<Gate>]>>,
}

impl Uplink {
    /// Starts to carry packets between the device `outside` the site and the one `inside`. Neither may block.
    pub(super) fn start(
        outside: SyncDevice,
        inside: SyncDevice,
        settings: BothWays<Settings>,
        rngs: BothWays<Rng>,
    ) -> io::Result<Self> {
        let now = Instant::now();
        let lanes =
            BothWays { down: Lane::new(settings.down, rngs.down, now), up: Lane::new(settings.up, rngs.up, now) };
        let state = Arc::new(Mutex::new(State { lanes, cuts: 0, cut_at: now, gates: HashMap::default() }));
        let weak = Arc::downgrade(&state);
        std::thread::Builder::new().name("fleet-uplink".into()).spawn(move || carry(&weak, &outside, &inside))?;
        Ok(Self(state))
    }

    /// Applies the rates, the queues and the loss from now on, and starts counting.
    pub fn start_shaping(&self) {
        let lanes = &mut lock(&self.0).lanes;
        lanes.down.start_shaping();
        lanes.up.start_shaping();
    }

    /// Adds one cut.
    pub fn cut(&self) {
        let (mut state, now) = (lock(&self.0), Instant::now());
        if state.cuts == 0 {
            state.cut_at = now;
        }
        state.cuts += 1;
        state.lanes.down.cut(now);
        state.lanes.up.cut(now);
    }

    /// Takes one cut away.
    pub fn mend(&self) {
        lock(&self.0).cuts -= 1;
    }

    /// For how long it has been cut, if it is.
    pub fn cut_for(&self) -> Option<Duration> {
        let state = lock(&self.0);
        (state.cuts > 0).then(|| state.cut_at.elapsed())
    }

    /// What it has done since the last call.
    pub fn take_counts(&self) -> BothWays<Counts> {
        let lanes = &mut lock(&self.0).lanes;
        BothWays { down: std::mem::take(&mut lanes.down.counts), up: std::mem::take(&mut lanes.up.counts) }
    }

    /// While one of `gates` is shut, the socket at `port` neither sends nor hears. Otherwise the site's kernel would
    /// go on acknowledging for a device that has left, and draw its bytes over the uplink.
    pub(super) fn silence_with(&self, port: u16, gates: &Arc<[Arc<Gate>]>) {
        lock(&self.0).gates.insert(port, Arc::downgrade(gates));
    }
}

impl State {
    fn is_silenced(&self, port: u16) -> bool {
        self.gates.get(&port).and_then(Weak::upgrade).is_some_and(|gates| gates.iter().any(|gate| gate.is_shut()))
    }

    /// Takes in what the devices have, hands out what is due, and says when more will be.
    fn turn(&mut self, outside: &SyncDevice, inside: &SyncDevice) -> Option<Instant> {
        let mut buffer = [0; MTU];
        for _ in 0..PACKETS_PER_TURN {
            let Ok(bytes) = outside.recv(&mut buffer) else { break };
            if self.cuts == 0 {
                self.lanes.down.admit(&buffer[..bytes], Instant::now());
            }
        }
        for _ in 0..PACKETS_PER_TURN {
            let Ok(bytes) = inside.recv(&mut buffer) else { break };
            let packet = &buffer[..bytes];
            if self.cuts == 0 && !ports(packet).is_some_and(|ports| self.is_silenced(ports.source)) {
                self.lanes.up.admit(packet, Instant::now());
            }
        }
        // A packet that the kernel does not take is lost, as on any network.
        let now = Instant::now();
        while let Some(packet) = self.lanes.down.arrived(now) {
            if !ports(&packet).is_some_and(|ports| self.is_silenced(ports.destination)) {
                let _ = inside.send(&packet);
            }
        }
        while let Some(packet) = self.lanes.up.arrived(now) {
            let _ = outside.send(&packet);
        }
        self.lanes.down.next_arrival().into_iter().chain(self.lanes.up.next_arrival()).min()
    }
}

fn carry(state: &Weak<Mutex<State>>, outside: &SyncDevice, inside: &SyncDevice) {
    // A real link does not wait for a processor.
    Priority::First.take();
    while let Some(next) = state.upgrade().map(|state| lock(&state).turn(outside, inside)) {
        let wait = next.map_or(IDLE_LOOK, |at| at.saturating_duration_since(Instant::now()));
        let mut devices = [PollFd::new(outside, PollFlags::IN), PollFd::new(inside, PollFlags::IN)];
        // It fails only if a signal ends the wait early.
        let _ = poll(&mut devices, wait.try_into().ok().as_ref());
    }
}

struct Ports {
    source: u16,
    destination: u16,
}

/// Those of a TCP packet.
fn ports(packet: &[u8]) -> Option<Ports> {
    let TransportSlice::Tcp(tcp) = SlicedPacket::from_ip(packet).ok()?.transport? else { return None };
    Some(Ports { source: tcp.source_port(), destination: tcp.destination_port() })
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}
