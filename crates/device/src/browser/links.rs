//! The replica's connections: a [`Tunnel`] inside a WebSocket for each.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use instep_model::{NodeInfo, SecretKey};
use instep_replica::{ConnId, Now, Replica, SITE_NODE};
use instep_tls::{Arrival, Broken, ClientConfig, Tunnel};
use instep_wire::{Protocol, limits::ARRIVING_EVERY};

/// A node takes no longer message.
const MESSAGE_BYTES: usize = 64 << 10;
/// A WebSocket has no event for bytes that have left, so it is asked this often while it has any.
const SENDING_POLL: Duration = Duration::from_millis(4);

/// The worker's WebSockets, by number. None of these calls may use the device.
pub trait Sockets: Send {
    /// Opens one to the node at this address. What comes of that goes to [`Device::hear`](super::Device::hear).
    fn dial(&self, socket: u64, address: &str);
    /// Sends a message.
    fn send(&self, socket: u64, bytes: &[u8]);
    /// Its `bufferedAmount`.
    fn unsent_bytes(&self, socket: u64) -> u64;
    /// Nothing more is heard of it.
    fn close(&self, socket: u64);
}

/// An event of a WebSocket.
pub enum Heard<'a> {
    /// It is open.
    Opened,
    /// A message has come.
    Bytes(&'a [u8]),
    /// It has ended, for this reason.
    Closed(&'a str),
}

pub(super) struct Links {
    sockets: Box<dyn Sockets>,
    tls: Arc<ClientConfig>,
    open: HashMap<ConnId, Link>,
    /// The bytes that have been received and sent.
    pub traffic: (u64, u64),
    /// Why the last link ended, unless another has connected since.
    pub last_failure: Option<String>,
}

struct Link {
    node: NodeInfo,
    tunnel: Tunnel,
    given_bytes: u64,
    /// For each frame that the socket may still have: where it ends in the stream, and its length.
    unsent: VecDeque<(u64, usize)>,
    /// What has come since the replica last heard of this link, and when that was.
    untold: (usize, Now),
}

impl Links {
    pub fn new(key: &SecretKey, sockets: Box<dyn Sockets>) -> Self {
        let tls = instep_tls::for_calling(key, Protocol::Device).into();
        Self { sockets, tls, open: HashMap::new(), traffic: (0, 0), last_failure: None }
    }

    pub fn dial(&mut self, conn: ConnId, node: NodeInfo) {
        // Left unanswered, a dial times out in the replica.
        if let Ok(tunnel) = Tunnel::new(self.tls.clone(), node.id) {
            self.sockets.dial(conn.0, &node.address);
            let link = Link { node, tunnel, given_bytes: 0, unsent: VecDeque::new(), untold: (0, Now::ZERO) };
            self.open.insert(conn, link);
        }
    }

    pub fn send(&mut self, conn: ConnId, frame: &[u8]) {
        if self.open.get_mut(&conn).is_some_and(|link| link.tunnel.send(frame).is_ok())
            && let Some(link) = self.flush(conn)
        {
            link.unsent.push_back((link.given_bytes, frame.len()));
        }
    }

    pub fn close(&mut self, conn: ConnId) {
        self.open.remove(&conn);
        self.sockets.close(conn.0);
    }

    fn flush(&mut self, conn: ConnId) -> Option<&mut Link> {
        let link = self.open.get_mut(&conn)?;
        let output = link.tunnel.take_output();
        output.chunks(MESSAGE_BYTES).for_each(|message| self.sockets.send(conn.0, message));
        link.given_bytes += output.len() as u64;
        self.traffic.1 += output.len() as u64;
        Some(link)
    }

    pub fn report_sent(&mut self, replica: &mut Replica, now: Now) {
        for (conn, link) in self.open.iter_mut().filter(|(_, link)| !link.unsent.is_empty()) {
            let gone_bytes = link.given_bytes.saturating_sub(self.sockets.unsent_bytes(conn.0));
            while let Some((_, bytes)) = link.unsent.pop_front_if(|(end, _)| *end <= gone_bytes) {
                replica.sent(*conn, bytes, now);
            }
        }
    }

    /// When [`Links::report_sent`] may have more to tell.
    pub fn next_look(&self, now: Now) -> Option<Now> {
        self.open.values().any(|link| !link.unsent.is_empty()).then(|| now + SENDING_POLL)
    }

    pub fn hear(&mut self, conn: ConnId, heard: Heard<'_>, replica: &mut Replica, now: Now) {
        let Some(link) = self.open.get_mut(&conn) else { return };
        // A site's box says nothing of the way to the cluster.
        let is_node = link.node.index != SITE_NODE;
        let outcome = match heard {
            Heard::Opened => Ok(()),
            Heard::Closed(reason) => Err(std::io::Error::other(reason).into()),
            Heard::Bytes(bytes) => {
                self.traffic.0 += bytes.len() as u64;
                link.receive(bytes, conn, replica, now, || drop(self.last_failure.take_if(|_| is_node)))
            }
        };
        let Err(cause) = outcome else {
            self.flush(conn);
            return;
        };
        if is_node {
            self.last_failure = Some(format!("no link to the node at {}: {cause}", link.node.address));
        }
        self.close(conn);
        match cause {
            Broken::OtherKey(found) => replica.met_other_key(conn, found, now),
            Broken::Version(_) | Broken::Protocol(_) => replica.closed(conn, now),
        }
    }
}

impl Link {
    fn receive(
        &mut self,
        bytes: &[u8],
        conn: ConnId,
        replica: &mut Replica,
        now: Now,
        mut on_connected: impl FnMut(),
    ) -> Result<(), Broken> {
        self.untold.0 += bytes.len();
        self.tunnel.receive(bytes, |arrival| {
            self.untold = (0, now);
            match arrival {
                Arrival::Connected => {
                    on_connected();
                    replica.connected(conn, now);
                }
                Arrival::Hello(hello) => replica.greeted(conn, hello.capabilities),
                Arrival::Frame(frame) => replica.received(conn, frame, now),
            }
        })?;
        let is_connected = self.untold.1 > Now::ZERO;
        if is_connected && now >= self.untold.1 + ARRIVING_EVERY {
            replica.arriving(conn, std::mem::replace(&mut self.untold, (0, now)).0, now);
        }
        Ok(())
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.open.keys().for_each(|conn| self.sockets.close(conn.0));
    }
}
