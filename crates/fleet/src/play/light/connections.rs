//! A light device's connections. As on a real device there is one to each node or box, which its spaces and its writes share.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::Poll;
use std::time::Duration;

use instep_model::{ClusterMap, DeviceId, NodeIndex, SpaceId};
use instep_net::{Client, Endpoint, LinkError, LinkEvent};
use instep_wire::limits::{HEARTBEAT, LONGEST_DIAL};
use instep_wire::{Channel, PayloadMessage, RequestId, ToDevice, ToNode};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use super::gauge::Gauge;
use super::wire::Wire;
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
    /// It has the dialer, and keeps the map.
    client: Client,
    endpoint: Endpoint,
    gauge: Arc<Mutex<Gauge>>,
    /// By the key at the other end.
    open: Mutex<BTreeMap<DeviceId, Weak<Connection>>>,
}

/// It closes at once when its last user is gone, as a real device's does.
struct Connection {
    shared: Arc<Mutex<Shared>>,
    task: AbortHandle,
}

struct Shared {
    wire: Wire,
    is_closed: bool,
    users: BTreeMap<u64, User>,
    last_user: u64,
    /// The subscriptions that a `Beats` is for.
    beating: BTreeSet<Channel>,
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
    pub fn new(client: Client, endpoint: Endpoint, gauge: Gauge) -> Self {
        Self { client, endpoint, gauge: Arc::new(Mutex::new(gauge)), open: Mutex::default() }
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
        let map = self.client.map();
        map.node(node).map(|node| self.connect(node.id, &node.address, interest, false))
    }

    /// The same for a box.
    pub fn to_box(&self, id: DeviceId, address: &str) -> Handle {
        self.connect(id, address, Interest::Stream, true)
    }

    fn connect(&self, id: DeviceId, address: &str, interest: Interest, is_to_box: bool) -> Handle {
        let mut open = lock(&self.open);
        let usable = open.get(&id).and_then(Weak::upgrade).filter(|connection| connection.is_usable());
        let connection = usable.unwrap_or_else(|| Arc::new(self.dial(id, address, is_to_box)));
        open.insert(id, Arc::downgrade(&connection));
        let (sender, inbox) = mpsc::unbounded_channel();
        let mut shared = lock(&connection.shared);
        shared.last_user += 1;
        let user = shared.last_user;
        shared.users.insert(
            user,
            User { interest, channel: None, requests: BTreeSet::new(), awaits_sounding: false, inbox: sender },
        );
        drop(shared);
        Handle { connection, user, inbox }
    }

    fn dial(&self, id: DeviceId, address: &str, is_to_box: bool) -> Connection {
        let mut task = None;
        let shared = Arc::new_cyclic(|shared: &Weak<Mutex<Shared>>| {
            let (told, client) = (shared.clone(), self.client.clone());
            let report = move |event| {
                told.upgrade().inspect(|shared| lock(shared).hear(event, &client));
                std::future::ready(())
            };
            let (link, carrying) = self.endpoint.open(self.client.dialer.clone(), address.to_owned(), id, report);
            task = Some(carrying);
            let wire = Wire::new(link, self.gauge.clone(), is_to_box);
            Mutex::new(Shared {
                wire,
                is_closed: false,
                users: BTreeMap::new(),
                last_user: 0,
                beating: BTreeSet::new(),
            })
        });
        let task = tokio::spawn(keep_up(shared.clone(), task.expect("it has just been made")));
        Connection { shared, task: task.abort_handle() }
    }
}

impl Connection {
    fn is_usable(&self) -> bool {
        let shared = lock(&self.shared);
        !shared.is_closed && is_recent(shared.wire.alive_at())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Whether a node that was heard `at` that time has missed no heartbeat.
pub fn is_recent(at: Instant) -> bool {
    at.elapsed() < HEARTBEAT + HEARTBEAT_SLACK
}

/// Runs a link, and its wire's timers, until the connection is lost.
async fn keep_up(shared: Arc<Mutex<Shared>>, carrying: impl Future<Output = ()>) {
    let (mut carrying, mut timer) = (pin!(carrying), pin!(sleep_until(Instant::now() + HEARTBEAT)));
    poll_fn(|context| {
        let has_ended = carrying.as_mut().poll(context).is_ready();
        let shared = &mut *lock(&shared);
        shared.is_closed |= has_ended;
        // Setting the timer for each message would cost more than reading that, so it is only ever brought forward.
        while !shared.is_closed {
            if shared.wire.due_at() < timer.deadline() {
                timer.as_mut().reset(shared.wire.due_at());
            }
            std::task::ready!(timer.as_mut().poll(context));
            shared.is_closed = shared.wire.tend().is_err() || shared.wire.alive_at().elapsed() > LONGEST_DIAL;
            shared.hand_out_to_uploads();
            timer.as_mut().reset(shared.wire.due_at());
        }
        shared.users.clear();
        Poll::Ready(())
    })
    .await;
}

impl Shared {
    fn hear(&mut self, event: LinkEvent, client: &Client) {
        if let LinkEvent::Closed(LinkError::OtherNode(map)) = &event {
            client.learn(map);
        }
        let has_come_up = matches!(event, LinkEvent::Connected(_));
        match self.wire.hear(event) {
            Ok(Some(ToDevice::Map(map))) => client.learn(&map),
            Ok(heard) if heard.is_some() || has_come_up => self.hand_out(heard),
            Ok(_) => {}
            Err(Closed) => self.is_closed = true,
        }
    }

    /// An upload may be owed a turn.
    fn hand_out_to_uploads(&self) {
        for user in self.users.values().filter(|user| matches!(user.interest, Interest::Uploads(_))) {
            let _ = user.inbox.send(None);
        }
    }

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
                for user in self.users.values() {
                    let _ = user.inbox.send(None);
                }
            }
            Some(ToDevice::Verdicts { space, .. } | ToDevice::Wait { space, .. }) => {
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
            ToNode::Sound { .. } => user.awaits_sounding = true,
            ToNode::Fetch { request, .. } | ToNode::Payload(PayloadMessage::Want { request, .. }) => {
                user.requests.insert(*request);
            }
            _ => {}
        }
        shared.wire.send(message);
    }

    /// The next message, or `None` if the node has only been heard. It is safe to cancel.
    pub async fn hear(&mut self) -> Result<Option<ToDevice>, Closed> {
        self.inbox.recv().await.ok_or(Closed)
    }

    /// When bytes last came from the node. `None` until the connection is up.
    pub fn heard_at(&self) -> Option<Instant> {
        lock(&self.connection.shared).wire.heard_at()
    }

    /// [`Handle::hear`], if there is a `handle`.
    pub async fn hear_if(handle: Option<&mut Self>) -> Result<Option<ToDevice>, Closed> {
        match handle {
            Some(handle) => handle.hear().await,
            None => std::future::pending().await,
        }
    }

    pub fn is_closed(&self) -> bool {
        lock(&self.connection.shared).is_closed
    }

    pub fn on_wire<T>(&self, work: impl FnOnce(&mut Wire) -> T) -> T {
        work(&mut lock(&self.connection.shared).wire)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let mut shared = lock(&self.connection.shared);
        if let Some(User { channel: Some(channel), .. }) = shared.users.remove(&self.user) {
            shared.wire.send(&ToNode::Unsubscribe { channel, has_left: false });
        }
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
