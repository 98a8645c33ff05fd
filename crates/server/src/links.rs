//! Each connection's task: it parses and checks frames, and posts them in order to the thread that takes them.

use std::io::ErrorKind;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use instep_model::{ClusterMap, DeviceId, NodeInfo};
use instep_net::{Connection, Dialer, Endpoint, Link, LinkError, LinkEvent};
use instep_node::{DialId, Memory, Sides};
use instep_wire::{
    ConnId, Hello, Protocol,
    limits::{DEVICE_FRAME_BYTES, MESSAGE_BYTES},
};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tracing::{Instrument, debug, warn};

use crate::dials::{Dial, Dials};
use crate::inbox::{Inbox, Lane, Room};
use crate::movable::Movable;
use crate::sockets::{Socket, Sockets};
use crate::strangers::Strangers;
use crate::{quiet, saving, serving};

/// A frame up to this long holds a few signatures at most, and is checked on the spot.
const QUICK_FRAME_BYTES: usize = 2 << 10;
/// The same for a peer's frame, whose changes are only hashed.
const QUICK_PEER_FRAME_BYTES: usize = 32 << 10;
/// How many nodes share a thread before the next is used. Frames that come together then take one wake-up.
const PEERS_PER_THREAD: usize = 32;
/// What any frame costs while it waits, beyond its bytes.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// Bytes read and not yet taken by a thread: for one connection, and for a whole lane. Beyond them reading stops, and
/// TCP pushes back. The first also bounds how much one busy writer can put ahead of everybody else's saves.
const CONNECTION_BYTES: usize = 1 << 20;
const LANE_BYTES: usize = 32 << 20;
/// A fleet that has not been upgraded calls thousands of times a second.
const COMPLAINT_PAUSE: Duration = Duration::from_secs(10);
/// How much is kept of the release that a device names.
const RELEASE_CHARS: usize = 32;

/// Both threads hold a link that another has opened, until it is known who has. It closes when both have let go.
pub(crate) type SharedLink = Arc<parking_lot::Mutex<Link>>;

#[derive(Clone)]
pub(crate) struct Inboxes {
    pub(crate) saving: Inbox<saving::Input>,
    pub(crate) serving: Inbox<serving::Input>,
}

/// A frame for one of the threads, or `None` at the end of its connection.
type Input = Option<(Sides, Room)>;

impl Inboxes {
    fn post(&self, conn: ConnId, lane: Lane, socket: Option<&Socket>, input: Input) {
        match input {
            Some((Sides::Feed(message), room)) => {
                if let Some(message) = socket.and_then(|socket| socket.received(message)) {
                    self.serving.post(Lane::Devices, serving::Input::Received(conn, message, room));
                }
            }
            Some((Sides::Saver(incoming), room)) => {
                let can_wait = incoming.is_offer();
                self.saving.leave(lane, saving::Input::Received(conn, incoming, room));
                if lane == Lane::Peers && !can_wait || quiet::is_this_thread() {
                    self.saving.attend_soon()
                } else {
                    self.saving.wake(can_wait)
                }
            }
            None => self.saving.post(lane, saving::Input::Closed(conn)),
        }
    }
}

/// What all connections share.
pub(crate) struct Links {
    endpoint: Endpoint,
    dialer: Arc<dyn Dialer>,
    inboxes: Inboxes,
    /// The keys of nodes, numbered. Every node dials every other, so dialling keeps this up to date with the map.
    peers: RwLock<HashMap<DeviceId, usize>>,
    /// The version of the last map whose nodes are among those.
    learnt_version: AtomicU64,
    admin: DeviceId,
    /// The peers whose dials are failing in a way that has been logged.
    complained_of: Mutex<HashMap<DeviceId, Discriminant<LinkError>>>,
    /// When a caller of another version or protocol was last logged, and how many have called since.
    misfits: Mutex<(Option<Instant>, u64)>,
    /// One thread each: the workers of a larger runtime wake each other for every frame.
    for_peers: Vec<Handle>,
    sockets: Arc<Sockets>,
    next_conn: AtomicU64,
    budgets: [LaneBudget; 2],
    strangers: Strangers,
    dials: Mutex<Dials>,
}

struct LaneBudget {
    most_bytes: usize,
    bytes: Arc<Semaphore>,
    decoders: Arc<Semaphore>,
}

impl Links {
    pub(crate) fn new(
        endpoint: Endpoint,
        dialer: Arc<dyn Dialer>,
        inboxes: Inboxes,
        map: &ClusterMap,
        for_peers: Vec<Handle>,
        (threads, memory): (NonZeroUsize, Memory),
        sockets: Arc<Sockets>,
    ) -> Self {
        let most_bytes = memory.part(LANE_BYTES).max(DEVICE_FRAME_BYTES);
        let budget = || LaneBudget {
            most_bytes,
            bytes: Semaphore::new(most_bytes).into(),
            decoders: Semaphore::new(threads.get()).into(),
        };
        Self {
            endpoint,
            dialer,
            inboxes,
            peers: RwLock::new(map.nodes.iter().map(|node| node.id).zip(0..).collect()),
            learnt_version: map.version.into(),
            admin: map.admin,
            complained_of: Mutex::default(),
            misfits: Mutex::default(),
            for_peers,
            sockets,
            next_conn: AtomicU64::new(1),
            budgets: [budget(), budget()],
            strangers: Strangers::new(threads, memory),
            dials: Mutex::default(),
        }
    }

    /// Where the links with a peer run, or `None` if the key is no node's.
    fn runtime_for(&self, peer: &DeviceId) -> Option<&Handle> {
        let number = *self.peers.read().unwrap_or_else(PoisonError::into_inner).get(peer)?;
        self.for_peers.get(number / PEERS_PER_THREAD % self.for_peers.len())
    }

    fn add_peer(&self, id: DeviceId) {
        let mut peers = self.peers.write().unwrap_or_else(PoisonError::into_inner);
        let next = peers.len();
        peers.entry(id).or_insert(next);
    }

    /// Counts a map's nodes as peers. Any of them may call about relaying, although this node has never dialled it.
    pub(crate) fn learn_nodes(&self, map: &ClusterMap) {
        if self.learnt_version.swap(map.version, Relaxed) != map.version {
            for node in &map.nodes {
                self.add_peer(node.id);
            }
        }
    }

    /// Starts to connect to a node, and notes its key if it is a peer.
    pub(crate) fn dial(self: &Arc<Self>, dial: DialId, node: NodeInfo) {
        if dial.is_to_peer() {
            self.add_peer(node.id);
        }
        let attempt = self.dials.lock().unwrap_or_else(PoisonError::into_inner).begin(dial.purpose(), Instant::now());
        if let Some((runtime, attempt)) = self.runtime_for(&node.id).or(self.for_peers.first()).zip(attempt) {
            runtime.spawn(self.clone().connect(dial, node, attempt).in_current_span());
        }
    }

    async fn connect(self: Arc<Self>, dial: DialId, node: NodeInfo, Dial { is_answered, replaced }: Dial) {
        let outcome = tokio::select! {
            outcome = self.endpoint.connect_telling(&*self.dialer, &node.address, node.id, &is_answered) => outcome,
            _ = replaced => return,
        };
        match outcome {
            Ok(connection) => {
                self.complained_of.lock().unwrap_or_else(PoisonError::into_inner).remove(&node.id);
                self.run(connection, Lane::Peers, Some(dial), None).await;
            }
            Err(error) => {
                // A refusal only means that the peer is not running. Anything else may be a mistake in the set-up.
                let refused = matches!(&error, LinkError::Dial(cause) if cause.kind() == ErrorKind::ConnectionRefused);
                let kind = discriminant(&error);
                if !refused
                    && dial.is_to_peer()
                    && self.complained_of.lock().unwrap_or_else(PoisonError::into_inner).insert(node.id, kind)
                        != Some(kind)
                {
                    warn!(peer = node.index, address = node.address, %error, "cannot reach a peer; trying again");
                }
                if let LinkError::OtherNode(map) = error {
                    self.inboxes.saving.post(Lane::Peers, saving::Input::OtherMap(map));
                }
                self.inboxes.saving.post(Lane::Peers, saving::Input::DialFailed(dial));
            }
        }
    }

    /// A caller keeps the permit for its `socket` until that closes, unless it is a peer, for which files are set aside.
    pub(crate) async fn answer(
        self: Arc<Self>,
        stream: TcpStream,
        from: SocketAddr,
        handshake: OwnedSemaphorePermit,
        socket: OwnedSemaphorePermit,
    ) {
        if let Err(error) = instep_net::tune(&stream) {
            return debug!(%from, %error, "a caller left at once");
        }
        let (stream, mover) = Movable::new(stream);
        let connection = match self.endpoint.accept(Box::new(stream)).await {
            Ok(connection) => connection,
            Err(LinkError::Version(mismatch)) => {
                return self.note_misfit(from, &mismatch, "a device or node of another version");
            }
            Err(LinkError::Handshake(error)) if error.kind() == std::io::ErrorKind::Unsupported => {
                return self.note_misfit(from, &error, "a caller");
            }
            Err(error) => return debug!(%from, %error, "turned a caller away"),
        };
        drop(handshake);
        let is_node = connection.protocol() == Protocol::Node;
        if let Some(runtime) = self.runtime_for(&connection.peer()).filter(|_| is_node).cloned() {
            mover.move_to(runtime.clone());
            runtime.spawn(async move { self.run(connection, Lane::Peers, None, None).await });
        } else {
            let links = self.clone();
            let serving = async move {
                links.run(connection, Lane::Devices, None, Some(from)).await;
                drop(socket);
            };
            self.sockets.places.spawn(serving, mover);
        }
    }

    fn note_misfit(&self, from: SocketAddr, error: &dyn std::error::Error, whom: &str) {
        let (logged, calls) = &mut *self.misfits.lock().unwrap_or_else(PoisonError::into_inner);
        *calls += 1;
        if logged.is_none_or(|logged| logged.elapsed() >= COMPLAINT_PAUSE) {
            warn!(%from, %error, calls, "refused {whom}");
            *logged = Some(Instant::now());
            *calls = 0;
        }
    }

    async fn run(&self, mut connection: Connection, lane: Lane, dial: Option<DialId>, from: Option<SocketAddr>) {
        connection.limit_frames(if lane == Lane::Peers { MESSAGE_BYTES } else { DEVICE_FRAME_BYTES });
        let (conn, peer) = (ConnId(self.next_conn.fetch_add(1, Relaxed)), connection.peer());
        let (mut link, outgoing) = Link::new();
        // The socket has to join this runtime before any other thread writes to it.
        if lane == Lane::Peers && connection.send(&[]).await.is_ok() {
            link.write_through(connection.share());
        }
        let (link, Inboxes { saving, serving }) = (Arc::new(parking_lot::Mutex::new(link)), &self.inboxes);
        let opened = dial.is_none().then(|| self.sockets.open(conn, connection.share()));
        let socket = opened.as_ref().map(|opened| opened.socket.clone());
        if let Some(port) = socket.as_ref().map(|socket| socket.port.clone()) {
            serving.post(Lane::Peers, serving::Input::Connected { conn, peer, port, link: link.clone() });
            if let Some(from) = from {
                serving.post(Lane::Peers, serving::Input::CameFrom(conn, from.ip()));
            }
        }
        saving.post(lane, saving::Input::Connected { conn, peer, dial, link });
        let bytes = Semaphore::new(CONNECTION_BYTES).into();
        let protocol = connection.protocol();
        let relay = &Relay { links: self, conn, peer, protocol, lane, socket, bytes, last_posting: Mutex::new(None) };
        let report = |event| async move {
            match event {
                LinkEvent::Connected(_) => debug!(conn = conn.0, %peer, "connected"),
                LinkEvent::Hello(Hello { capabilities, release }) => {
                    saving.leave(lane, saving::Input::Greeted(conn, capabilities));
                    serving.leave(
                        Lane::Peers,
                        serving::Input::Greeted(conn, release.chars().take(RELEASE_CHARS).collect()),
                    );
                }
                LinkEvent::Frame(frame) => relay.frame(frame).await,
                LinkEvent::Arriving(_) => relay.frame(Bytes::new()).await,
                LinkEvent::Flushed(_) => {}
                LinkEvent::Closed(cause) => {
                    debug!(conn = conn.0, %cause, "disconnected");
                    relay.post(None);
                }
            }
        };
        let room = |bytes| self.strangers.room_for(bytes, || relay.is_known());
        let writing = async {
            if let Some(opened) = opened {
                opened.keep_writing().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = connection.run_rationed(outgoing, report, room) => {}
            () = writing => {}
        }
    }
}

/// Takes one connection's frames to the threads. Long ones are checked on several threads at once, and each is posted
/// only after the one before it.
struct Relay<'a> {
    links: &'a Links,
    conn: ConnId,
    peer: DeviceId,
    protocol: Protocol,
    lane: Lane,
    /// Unless this node has dialled.
    socket: Option<Arc<Socket>>,
    bytes: Arc<Semaphore>,
    last_posting: Mutex<Option<JoinHandle<()>>>,
}

impl Relay<'_> {
    /// Whether the other end is a node, the operator, or a member of some space.
    fn is_known(&self) -> bool {
        self.lane == Lane::Peers
            || self.peer == self.links.admin
            || self.socket.as_ref().is_some_and(|socket| socket.port.known_keys().has(&self.peer))
    }

    async fn frame(&self, frame: Bytes) {
        let is_device = self.socket.as_ref().is_some_and(|socket| socket.heard()) && self.lane == Lane::Devices;
        if is_device && frame.is_empty() {
            return;
        }
        let budget = &self.links.budgets[self.lane as usize];
        // Or else a copy would move only so far in each turn of the core.
        let len = if self.lane == Lane::Peers && instep_node::is_piece(&frame) { 0 } else { frame.len() };
        let cost = (len + FRAME_OVERHEAD_BYTES).min(CONNECTION_BYTES) as u32;
        let lane_cost = (len + FRAME_OVERHEAD_BYTES).min(budget.most_bytes) as u32;
        let is_long = len > if self.lane == Lane::Peers { QUICK_PEER_FRAME_BYTES } else { QUICK_FRAME_BYTES };
        let own_room = acquire(&self.bytes, cost).await;
        // Before the lane's room, so that only a few strangers are ever ahead of a member there.
        let checker = self.links.strangers.checker(is_long, || self.is_known()).await;
        let (conn, room) = (self.conn, [own_room, acquire(&budget.bytes, lane_cost).await]);
        let protocol = self.protocol;
        if !is_long {
            return self.post(decode(conn, protocol, frame, room));
        }
        let decoder = acquire(&budget.decoders, 1).await;
        let decoding = tokio::task::spawn_blocking(move || {
            let _held = (decoder, checker);
            decode(conn, protocol, frame, room)
        });
        self.post_later(async move { decoding.await.ok().flatten() });
    }

    fn post(&self, input: Input) {
        if self.last_posting.lock().unwrap_or_else(PoisonError::into_inner).as_ref().is_none_or(JoinHandle::is_finished)
        {
            self.links.inboxes.post(self.conn, self.lane, self.socket.as_deref(), input);
        } else {
            self.post_later(std::future::ready(input));
        }
    }

    fn post_later(&self, input: impl Future<Output = Input> + Send + 'static) {
        let mut last_posting = self.last_posting.lock().unwrap_or_else(PoisonError::into_inner);
        let (previous, inboxes, conn, lane) = (last_posting.take(), self.links.inboxes.clone(), self.conn, self.lane);
        let socket = self.socket.clone();
        *last_posting = Some(tokio::spawn(async move {
            if let Some(previous) = previous {
                let _ = previous.await;
            }
            inboxes.post(conn, lane, socket.as_deref(), input.await);
        }));
    }
}

async fn acquire(budget: &Arc<Semaphore>, amount: u32) -> OwnedSemaphorePermit {
    budget.clone().acquire_many_owned(amount).await.expect("budgets are never closed")
}

/// A frame that does not parse ends its connection.
fn decode(conn: ConnId, protocol: Protocol, frame: Bytes, room: Room) -> Input {
    match instep_node::decode_in(protocol, frame) {
        Ok(incoming) => Some((incoming.sides(), room)),
        Err(error) => {
            debug!(conn = conn.0, %error, "closing a connection after a bad frame");
            None
        }
    }
}
