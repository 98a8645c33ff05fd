//! The replica's connections: a task for each, whose reports queue for the driver's thread within a fixed window.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use instep_model::NodeInfo;
use instep_net::{Approach, Dialer, Endpoint, Link, LinkEvent, TcpDialer, Traffic};
use instep_replica::{ConnId, Problem, SITE_NODE};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, mpsc},
    task::AbortHandle,
};

use crate::Options;

/// Sockets are read until this many bytes of frames wait for the driver's thread. A longer frame takes the whole window.
const WINDOW_BYTES: usize = 256 << 10;
/// What a frame counts as at the least, so that the number of empty ones is bounded too.
const FRAME_COST_BYTES: usize = 256;
/// Frames of this length share no TLS record, so that each is confirmed as soon as it is over a thin link.
const APART_BYTES: usize = 512;

pub(super) type Input = (ConnId, LinkEvent);
/// Bounded by the window for frames, and for the other reports by what the replica has asked for.
pub(super) type Inbox = mpsc::UnboundedReceiver<Input>;

pub(super) struct Links {
    endpoint: Endpoint,
    dialer: Arc<dyn Dialer>,
    is_offline: bool,
    runtime: Handle,
    open: HashMap<ConnId, OpenLink>,
    inbox: mpsc::UnboundedSender<Input>,
    window: Arc<Semaphore>,
    last_failure: Option<String>,
}

struct OpenLink {
    link: Link,
    address: String,
    /// A site's box says nothing of the way to the cluster, and most addresses of boxes are out of reach.
    is_box: bool,
    task: AbortHandle,
}

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Links {
    pub(super) fn new(endpoint: Endpoint, options: &Options, own_runtime: &Handle) -> (Self, Inbox) {
        let (inbox, received) = mpsc::unbounded_channel();
        let links = Self {
            endpoint,
            dialer: options.dialer.clone().unwrap_or_else(|| Arc::new(TcpDialer)),
            is_offline: options.offline,
            runtime: options.runtime.as_ref().unwrap_or(own_runtime).clone(),
            open: HashMap::new(),
            inbox,
            window: Arc::new(Semaphore::new(WINDOW_BYTES)),
            last_failure: None,
        };
        (links, received)
    }

    pub(super) fn is_offline(&self) -> bool {
        self.is_offline
    }

    /// Returns whether the device was offline.
    pub(super) fn go_online(&mut self) -> bool {
        std::mem::take(&mut self.is_offline)
    }

    pub(super) fn dial(&mut self, conn: ConnId, node: NodeInfo, approach: Approach) {
        // Left unanswered, a dial times out in the replica.
        if self.is_offline {
            return;
        }
        let (dialer, inbox, window) = (self.dialer.clone(), self.inbox.clone(), self.window.clone());
        let (endpoint, is_box) = (self.endpoint.with_approach(approach), node.index == SITE_NODE);
        let endpoint = if is_box { endpoint.for_a_box() } else { endpoint };
        let (link, task) = endpoint.open(dialer, node.address.clone(), node.id, move |event| {
            let (inbox, window) = (inbox.clone(), window.clone());
            async move {
                if let LinkEvent::Frame(frame) = &event
                    && let Ok(room) = window.acquire_many(cost(frame) as u32).await
                {
                    room.forget();
                }
                let _ = inbox.send((conn, event));
            }
        });
        let task = self.runtime.spawn(task).abort_handle();
        self.open.insert(conn, OpenLink { link, is_box, address: node.address, task });
    }

    pub(super) fn send(&mut self, conn: ConnId, frame: Bytes) {
        if let Some(open) = self.open.get_mut(&conn) {
            if frame.len() < APART_BYTES { open.link.send(frame) } else { open.link.send_apart(frame) }
        }
    }

    pub(super) fn close(&mut self, conn: ConnId) {
        self.open.remove(&conn);
    }

    /// Accounts for a report on its way to the replica.
    pub(super) fn accept(&mut self, input: Input) -> Input {
        match &input {
            (_, LinkEvent::Frame(frame)) => self.window.add_permits(cost(frame)),
            (conn, LinkEvent::Connected(_)) => {
                self.last_failure.take_if(|_| self.open.get(conn).is_some_and(|open| !open.is_box));
            }
            (conn, LinkEvent::Closed(cause)) => {
                if let Some(open) = self.open.remove(conn).filter(|open| !open.is_box) {
                    tracing::debug!(address = open.address, %cause, "a link ended");
                    self.last_failure = Some(format!("no link to the node at {}: {cause}", open.address));
                }
            }
            (_, LinkEvent::Hello(_) | LinkEvent::Arriving(_) | LinkEvent::Flushed(_)) => {}
        }
        input
    }

    pub(super) fn traffic(&self) -> &Traffic {
        self.endpoint.traffic()
    }

    /// Why the last link ended, unless another has connected since. If none has ended, but the replica has the `problem`
    /// that its dials get no answer, the dialer may know why.
    pub(super) fn failure(&self, problem: Option<&Problem>) -> Option<String> {
        if self.is_offline {
            return Some("the device was opened offline".into());
        }
        self.last_failure.clone().or_else(|| match problem? {
            Problem::NoLink(why) => Some(format!("{why}; {}", self.dialer.obstacle()?)),
            _ => None,
        })
    }
}

fn cost(frame: &Bytes) -> usize {
    frame.len().clamp(FRAME_COST_BYTES, WINDOW_BYTES)
}
