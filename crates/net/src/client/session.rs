//! One connection from a client to one node, in terms of messages.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::PoisonError;
use std::time::Duration;

use bytes::Bytes;
use instep_model::NodeInfo;
use instep_wire::limits::{FRAME_BYTES, HEARTBEAT, node_silence};
use instep_wire::{
    Backoff, Estimator, Fragments, Hello, Malformed, Now, Path, PayloadMessage, RequestId, ToDevice, ToNode,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use super::{Client, ClientError};
use crate::{Link, LinkError, LinkEvent};

const EVENTS_MAX: usize = 64;
/// Shorter writes, such as heartbeats, are no sign that the node is getting anywhere.
const LONG_WRITE_BYTES: usize = 1 << 10;
/// What a session is ready to take in, beyond what the link holds.
const ROOM_BYTES: isize = 2 << 20;

/// What a client's sessions have found out about its link.
#[derive(Debug)]
pub(super) struct Measured {
    since: Instant,
    estimator: Estimator,
    /// As of the last dial that worked.
    round_trip: Option<Duration>,
    /// How many dials have been given up since. Each doubles the patience with the next.
    timeouts: u32,
}

impl Default for Measured {
    fn default() -> Self {
        Self { since: Instant::now(), estimator: Estimator::default(), round_trip: None, timeouts: 0 }
    }
}

/// A connection to one node. It sends heartbeats and renews the node's credit for as long as somebody waits in
/// [`Session::receive`].
pub struct Session {
    client: Client,
    link: Link,
    events: mpsc::Receiver<LinkEvent>,
    opened: Instant,
    is_up: bool,
    hello: Option<Hello>,
    /// When bytes last came, or else when the link came up.
    heard: Instant,
    round_trip: Duration,
    path: Path,
    fragments: Fragments,
    /// When bytes last moved that were no heartbeat.
    moved: Instant,
    /// The first bytes of a part of a payload that comes in pieces.
    begun: HashMap<RequestId, Vec<u8>>,
    /// Both timers outlive a wait, since setting one for each message would cost more than reading it.
    heartbeat: Pin<Box<Sleep>>,
    silence: Pin<Box<Sleep>>,
}

impl Session {
    pub(super) fn open(client: Client, node: &NodeInfo) -> Self {
        let (sender, events) = mpsc::channel(EVENTS_MAX);
        let report = move |event| {
            let sender = (!matches!(event, LinkEvent::Flushed(..LONG_WRITE_BYTES))).then(|| sender.clone());
            async move {
                match (sender, &event) {
                    // Writing must not wait for a caller that only sends.
                    (Some(sender), LinkEvent::Flushed(_)) => sender.try_send(event).unwrap_or_default(),
                    (Some(sender), _) => sender.send(event).await.unwrap_or_default(),
                    (None, _) => {}
                }
            }
        };
        let (link, task) = client.endpoint.open(client.dialer.clone(), node.address.clone(), node.id, report);
        tokio::spawn(task);
        let (round_trip, patience) = measure(&client, |measured, _| {
            let round_trip = measured.round_trip.unwrap_or_default();
            (round_trip, Backoff::doubling(node_silence(round_trip), 3).after(measured.timeouts))
        });
        let (opened, heartbeat, silence) = (Instant::now(), Box::pin(sleep(HEARTBEAT)), Box::pin(sleep(patience)));
        let (path, fragments, begun) = Default::default();
        let mut session = Self {
            client,
            link,
            events,
            opened,
            is_up: false,
            hello: None,
            heard: opened,
            round_trip,
            path,
            fragments,
            moved: opened,
            begun,
            heartbeat,
            silence,
        };
        session.count(|_, _, _| {});
        session
    }

    /// Queues a message.
    pub fn send(&mut self, message: &ToNode) {
        self.link.send(instep_wire::encode(message));
    }

    /// The next message other than a heartbeat or a map, which the client keeps. Parts of payloads come whole. It is
    /// safe to cancel.
    pub async fn receive(&mut self) -> Result<ToDevice, ClientError> {
        self.receive_unless(|_| false).await
    }

    /// [`Session::receive`], but a node counts as unavailable if it has sent nothing but heartbeats for `patience`
    /// since the call or the last progress on the link, and for two round trips more.
    pub async fn receive_within(&mut self, patience: Duration) -> Result<ToDevice, ClientError> {
        self.moved = Instant::now();
        self.receive_unless(|session| session.is_up && session.moved.elapsed() > patience + 2 * session.round_trip)
            .await
    }

    /// [`Session::receive`], but a node that only sends heartbeats until `deadline` counts as unavailable.
    pub async fn receive_by(&mut self, deadline: Instant) -> Result<ToDevice, ClientError> {
        tokio::time::timeout_at(deadline, self.receive()).await.unwrap_or(Err(ClientError::Unavailable))
    }

    /// [`Session::receive`], but it also returns, without a message, when the link has come up.
    pub async fn hear(&mut self) -> Result<Option<ToDevice>, ClientError> {
        self.hear_unless(self.heard, |_| false).await
    }

    /// When bytes last came from the node, as far as they have been read. `None` until the link is up.
    pub fn heard_at(&self) -> Option<Instant> {
        self.is_up.then_some(self.heard)
    }

    /// When bytes last moved either way that were no heartbeat.
    pub fn moved_at(&self) -> Instant {
        self.moved
    }

    /// What the node can do. That is known once any message has come.
    pub fn hello(&self) -> Option<&Hello> {
        self.hello.as_ref()
    }

    async fn receive_unless(&mut self, is_stalled: impl Fn(&Self) -> bool) -> Result<ToDevice, ClientError> {
        loop {
            if let Some(message) = self.hear_unless(Instant::now(), &is_stalled).await? {
                return Ok(message);
            }
        }
    }

    /// Silence counts from `listening`, or from the last bytes if they came later.
    async fn hear_unless(
        &mut self,
        listening: Instant,
        is_stalled: impl Fn(&Self) -> bool,
    ) -> Result<Option<ToDevice>, ClientError> {
        loop {
            let event = tokio::select! {
                biased;
                () = &mut self.heartbeat => {
                    self.link.send(Bytes::new());
                    self.heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
                    if is_stalled(self) {
                        return Err(ClientError::Unavailable);
                    }
                    continue;
                }
                event = self.events.recv() => event.unwrap_or(LinkEvent::Closed(LinkError::ClosedLocally)),
                () = &mut self.silence => {
                    if !self.is_up {
                        measure(&self.client, |measured, _| measured.timeouts += 1);
                        return Err(LinkError::unanswered(&*self.client.dialer).map_or(ClientError::Silent, Into::into));
                    }
                    let heard = listening.max(self.heard);
                    if heard.elapsed() >= node_silence(self.round_trip) {
                        return Err(ClientError::Silent);
                    }
                    self.silence.as_mut().reset(heard + node_silence(self.round_trip));
                    continue;
                }
            };
            match event {
                LinkEvent::Connected(_) => {
                    let round_trip = self.opened.elapsed() / 2;
                    self.is_up = true;
                    self.round_trip = round_trip;
                    self.heard = Instant::now();
                    self.moved = Instant::now();
                    measure(&self.client, |it, _| (it.round_trip, it.timeouts) = (Some(self.round_trip), 0));
                    self.count(|path, link, _| *path = Path::new(link, 2 * round_trip));
                    self.silence.as_mut().reset(self.heard + node_silence(self.round_trip));
                    return Ok(None);
                }
                LinkEvent::Hello(hello) => self.hello = Some(hello),
                LinkEvent::Arriving(bytes) => {
                    self.heard = Instant::now();
                    self.moved = Instant::now();
                    self.count(|path, link, now| path.note_arrival(link, bytes, false, now));
                }
                LinkEvent::Frame(frame) => {
                    self.heard = Instant::now();
                    self.count(|path, link, now| path.note_arrival(link, frame.len(), true, now));
                    if let Some(message) = self.read(&frame)? {
                        return Ok(Some(message));
                    }
                }
                LinkEvent::Flushed(_) => self.moved = Instant::now(),
                LinkEvent::Closed(cause) => {
                    if let LinkError::OtherNode(map) = &cause {
                        self.client.learn(map);
                    }
                    return Err(cause.into());
                }
            }
        }
    }

    /// Counts what has arrived, and renews the node's credit if that is due.
    fn count(&mut self, count: impl FnOnce(&mut Path, &mut Estimator, Now)) {
        let renewal = measure(&self.client, |measured, now| {
            count(&mut self.path, &mut measured.estimator, now);
            self.path.poll(&measured.estimator, ROOM_BYTES, now)
        });
        renewal.inspect(|credit| self.send(credit));
    }

    /// The message in a frame, if it is one for the caller.
    fn read(&mut self, frame: &Bytes) -> Result<Option<ToDevice>, ClientError> {
        if frame.is_empty() {
            return Ok(None);
        }
        self.moved = Instant::now();
        let Some((mut message, _)) = self.fragments.read(frame)? else { return Ok(None) };
        match &mut message {
            ToDevice::Map(map) => self.client.note_in_force(map),
            ToDevice::Payload(PayloadMessage::Piece { request, bytes }) => {
                self.begun.entry(*request).or_default().extend_from_slice(bytes);
                if self.begun.values().map(Vec::len).sum::<usize>() > FRAME_BYTES {
                    return Err(Malformed("too many pieces").into());
                }
            }
            ToDevice::Payload(PayloadMessage::Part { request, bytes }) => {
                if let Some(begun) = self.begun.remove(request) {
                    *bytes = [&begun, &bytes[..]].concat().into();
                }
                return Ok(Some(message));
            }
            ToDevice::Payload(PayloadMessage::Missing { request }) => {
                self.begun.remove(request);
                return Ok(Some(message));
            }
            _ => return Ok(Some(message)),
        }
        Ok(None)
    }
}

fn measure<T>(client: &Client, work: impl FnOnce(&mut Measured, Now) -> T) -> T {
    let mut measured = client.measured.lock().unwrap_or_else(PoisonError::into_inner);
    let now = measured.since.elapsed();
    work(&mut measured, now)
}
