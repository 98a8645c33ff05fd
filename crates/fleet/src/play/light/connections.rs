//! A light device's connections. As on a real device there is one to each node, which its spaces and its writes share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use instep_model::{ClusterMap, NodeIndex, NodeInfo, SpaceId};
use instep_net::{Client, Session};
use instep_wire::limits::HEARTBEAT;
use instep_wire::{Channel, PayloadMessage, RequestId, ToDevice, ToNode};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::cord::Cord;
use super::gauge::Gauge;
use crate::plan::workload::MAX_DEVICE_SPACES;
use crate::play::downloads::request_of;

/// How late a heartbeat may be on a connection that still counts as working.
const HEARTBEAT_SLACK: Duration = Duration::from_millis(300);
/// Each of a device's spaces numbers its requests in a range of its own, of this size.
const REQUESTS_PER_SPACE: RequestId = 1 << 32;

/// The number before the first request of the space in `slot`.
pub fn request_base(slot: usize) -> RequestId {
    slot as RequestId * REQUESTS_PER_SPACE
}

/// The channel for the subscription that follows `last`. A space's first `last` is its slot, so no two spaces meet.
pub fn next_channel(last: Channel) -> Channel {
    last.wrapping_add(MAX_DEVICE_SPACES as Channel)
}

/// Which messages a user of a connection gets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interest {
    /// The stream that it subscribes to, and the answers to its requests.
    Stream,
    /// The verdicts on offers in this space.
    Verdicts(SpaceId),
    /// The same, and the node's requests for large payloads.
    Uploads(SpaceId),
}

pub struct Connections {
    client: Client,
    gauge: Arc<Mutex<Gauge>>,
    open: Mutex<BTreeMap<NodeIndex, Weak<Connection>>>,
}

/// It closes once its last user is gone.
struct Connection {
    shared: Arc<Mutex<Shared>>,
    dialled: Instant,
    reader: AbortHandle,
    _cord: Cord,
}

struct Shared {
    session: Session,
    is_closed: bool,
    users: BTreeMap<u64, User>,
    last_user: u64,
    /// The subscriptions that a `Beats` is for.
    beating: BTreeSet<Channel>,
    /// The users that have sent the marks which are not yet echoed.
    markers: VecDeque<u64>,
}

struct User {
    interest: Interest,
    channel: Option<Channel>,
    requests: BTreeSet<RequestId>,
    awaits_sounding: bool,
    /// `None` tells it only that the node has been heard.
    inbox: mpsc::UnboundedSender<Option<ToDevice>>,
}

/// One use of a connection.
pub struct Handle {
    connection: Arc<Connection>,
    user: u64,
    inbox: mpsc::UnboundedReceiver<Option<ToDevice>>,
}

/// The connection is lost.
pub struct Closed;

impl Connections {
    pub fn new(client: Client, gauge: Gauge) -> Self {
        Self { client, gauge: Arc::new(Mutex::new(gauge)), open: Mutex::default() }
    }

    /// What the device knows of its link.
    pub fn gauge(&self) -> MutexGuard<'_, Gauge> {
        lock(&self.gauge)
    }

    pub fn map(&self) -> ClusterMap {
        self.client.map()
    }

    /// Uses the connection to `node`, or dials one if there is none that works. `None` if the node has left the map.
    pub fn to(&self, node: NodeIndex, interest: Interest) -> Option<Handle> {
        let mut open = lock(&self.open);
        let connection = match open.get(&node).and_then(Weak::upgrade).filter(|connection| connection.is_usable()) {
            Some(connection) => connection,
            None => Arc::new(Connection::dial(self.client.clone(), self.client.map().node(node)?, self.gauge.clone())),
        };
        open.insert(node, Arc::downgrade(&connection));
        let (sender, inbox) = mpsc::unbounded_channel();
        let mut shared = lock(&connection.shared);
        shared.last_user += 1;
        let user = shared.last_user;
        shared.users.insert(
            user,
            User { interest, channel: None, requests: BTreeSet::new(), awaits_sounding: false, inbox: sender },
        );
        drop(shared);
        Some(Handle { connection, user, inbox })
    }
}

impl Connection {
    fn dial(mut client: Client, node: &NodeInfo, gauge: Arc<Mutex<Gauge>>) -> Self {
        let cord = Cord::default();
        client.dialer = cord.dialer(client.dialer);
        let session = client.session(node);
        let shared = Shared {
            session,
            is_closed: false,
            users: BTreeMap::new(),
            last_user: 0,
            beating: BTreeSet::new(),
            markers: VecDeque::new(),
        };
        let shared = Arc::new(Mutex::new(shared));
        Self {
            reader: tokio::spawn(read(shared.clone(), gauge)).abort_handle(),
            shared,
            dialled: Instant::now(),
            _cord: cord,
        }
    }

    fn is_usable(&self) -> bool {
        let shared = lock(&self.shared);
        !shared.is_closed && is_recent(shared.session.heard_at().unwrap_or(self.dialled))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.reader.abort();
    }
}

/// Whether a node that was heard `at` that time has missed no heartbeat.
pub fn is_recent(at: Instant) -> bool {
    at.elapsed() < HEARTBEAT + HEARTBEAT_SLACK
}

/// Hands out what the node sends, until the connection is lost.
async fn read(shared: Arc<Mutex<Shared>>, gauge: Arc<Mutex<Gauge>>) {
    let dialled = Instant::now();
    // Hearing is safe to cancel, so each poll begins anew, and the lock is free in between.
    while let Ok(heard) = poll_fn(|context| pin!(lock(&shared).session.hear()).poll(context)).await {
        match &heard {
            None => lock(&gauge).note_dial(dialled.elapsed()),
            Some(ToDevice::Sounding(_)) => lock(&gauge).note_sounding(),
            Some(_) => lock(&gauge).note_arrival(),
        }
        lock(&shared).hand_out(heard);
    }
    let mut shared = lock(&shared);
    shared.is_closed = true;
    shared.users.clear();
}

impl Shared {
    fn hand_out(&mut self, heard: Option<ToDevice>) {
        // A send fails only while its user is being dropped.
        match heard {
            Some(ToDevice::Beats { added, removed, age_ms, stamp }) => {
                self.beating.extend(added);
                self.beating.retain(|channel| !removed.contains(channel));
                for channel in self.beating.clone() {
                    self.hand_out(Some(ToDevice::Beat {
                        channel,
                        token: 0,
                        age_ms,
                        stamp,
                        is_level: true,
                        digest: None,
                    }));
                }
            }
            None | Some(ToDevice::Echo { .. }) => {
                let marker = heard.as_ref().and_then(|_| self.markers.pop_front());
                for (number, user) in &self.users {
                    let paces_uploads = Some(*number) == marker && matches!(user.interest, Interest::Uploads(_));
                    let _ = user.inbox.send(heard.clone().filter(|_| paces_uploads));
                }
            }
            Some(ToDevice::Verdicts { space, .. }) => {
                let interests = [Interest::Verdicts(space), Interest::Uploads(space)];
                for user in self.users.values().filter(|user| interests.contains(&user.interest)) {
                    let _ = user.inbox.send(heard.clone());
                }
            }
            Some(message) => {
                if let Some(user) = self.users.values_mut().find_map(|user| user.claims(&message).then_some(user)) {
                    let _ = user.inbox.send(Some(message));
                }
            }
        }
    }
}

impl User {
    /// Whether a message is for this user. An answer ends its request.
    fn claims(&mut self, message: &ToDevice) -> bool {
        match (message, request_of(message)) {
            (ToDevice::Payload(PayloadMessage::Want { key, .. }), _) => self.interest == Interest::Uploads(key.space),
            (ToDevice::Sounding(_), _) => std::mem::take(&mut self.awaits_sounding),
            (_, Some(request)) => self.requests.remove(&request),
            _ => self.channel.is_some() && self.channel == message.channel(),
        }
    }
}

impl Handle {
    pub fn send(&mut self, message: &ToNode) {
        let shared = &mut *lock(&self.connection.shared);
        let Some(user) = shared.users.get_mut(&self.user) else { return };
        match message {
            ToNode::Subscribe { channel, .. } => user.channel = Some(*channel),
            ToNode::Mark => shared.markers.push_back(self.user),
            ToNode::Sound { .. } => user.awaits_sounding = true,
            ToNode::Fetch { request, .. } | ToNode::Payload(PayloadMessage::Want { request, .. }) => {
                user.requests.insert(*request);
            }
            _ => {}
        }
        shared.session.send(message);
    }

    /// The next message, or `None` if the node has only been heard. It is safe to cancel.
    pub async fn hear(&mut self) -> Result<Option<ToDevice>, Closed> {
        self.inbox.recv().await.ok_or(Closed)
    }

    /// When bytes last came from the node. `None` until the connection is up.
    pub fn heard_at(&self) -> Option<Instant> {
        lock(&self.connection.shared).session.heard_at()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let mut shared = lock(&self.connection.shared);
        if let Some(User { channel: Some(channel), .. }) = shared.users.remove(&self.user) {
            shared.session.send(&ToNode::Unsubscribe { channel, has_left: false });
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
