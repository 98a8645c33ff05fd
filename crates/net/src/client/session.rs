//! One connection from a client to one node, in terms of messages.

use std::pin::Pin;

use bytes::Bytes;
use instep_model::NodeInfo;
use instep_wire::limits::{HEARTBEAT, NODE_SILENCE};
use instep_wire::{ToDevice, ToNode};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use super::{Client, ClientError};
use crate::{Link, LinkError, LinkEvent};

const EVENTS_MAX: usize = 64;

/// A connection to one node. It sends heartbeats for as long as somebody waits in [`Session::receive`].
pub struct Session {
    client: Client,
    link: Link,
    events: mpsc::Receiver<LinkEvent>,
    /// Both timers outlive a wait, since setting one for each message would cost more than reading it.
    heartbeat: Pin<Box<Sleep>>,
    silence: Pin<Box<Sleep>>,
}

impl Session {
    pub(super) fn open(client: Client, node: &NodeInfo) -> Self {
        let (sender, events) = mpsc::channel(EVENTS_MAX);
        let report = move |event| {
            let sender = matches!(event, LinkEvent::Frame(_) | LinkEvent::Closed(_)).then(|| sender.clone());
            async move {
                if let Some(sender) = sender {
                    sender.send(event).await.unwrap_or_default();
                }
            }
        };
        let (link, task) = client.endpoint.open(client.dialer.clone(), node.address.clone(), node.id, report);
        tokio::spawn(task);
        Self { client, link, events, heartbeat: Box::pin(sleep(HEARTBEAT)), silence: Box::pin(sleep(NODE_SILENCE)) }
    }

    /// Queues a message.
    pub fn send(&mut self, message: &ToNode) {
        self.link.send(instep_wire::encode(message));
    }

    /// The next message other than a heartbeat or a map, which the client keeps. It is safe to cancel.
    pub async fn receive(&mut self) -> Result<ToDevice, ClientError> {
        let mut heard = Instant::now();
        loop {
            let event = tokio::select! {
                biased;
                () = &mut self.heartbeat => {
                    self.link.send(Bytes::new());
                    self.heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
                    continue;
                }
                event = self.events.recv() => event.unwrap_or(LinkEvent::Closed(LinkError::ClosedLocally)),
                () = &mut self.silence => {
                    if heard.elapsed() >= NODE_SILENCE {
                        return Err(ClientError::Silent);
                    }
                    self.silence.as_mut().reset(heard + NODE_SILENCE);
                    continue;
                }
            };
            match event {
                LinkEvent::Frame(frame) if frame.is_empty() => heard = Instant::now(),
                LinkEvent::Frame(frame) => match instep_wire::decode(&frame)? {
                    ToDevice::Map(map) => self.client.learn(&map),
                    message => return Ok(message),
                },
                LinkEvent::Closed(cause) => return Err(cause.into()),
                LinkEvent::Connected(_) | LinkEvent::Flushed(_) => {}
            }
        }
    }

    /// [`Session::receive`], but a node that only sends heartbeats until `deadline` counts as unavailable.
    pub async fn receive_by(&mut self, deadline: Instant) -> Result<ToDevice, ClientError> {
        tokio::time::timeout_at(deadline, self.receive()).await.unwrap_or(Err(ClientError::Unavailable))
    }
}
