//! The nodes, as a backup or a restore reaches them.

use std::time::Duration;

use instep_model::{ClusterMap, NodeIndex};
use instep_node::AdminRequest;
use instep_wire::{Now, ToDevice, ToNode};

use crate::Result;

/// A node that owes an answer and says nothing for this long is left for another.
pub(crate) const SILENCE: Duration = Duration::from_secs(30);
/// How often the time is looked at, and how long a space rests after an owner has failed it.
pub(crate) const TICK: Duration = Duration::from_millis(100);

/// A message from a node or a [`Link`], or why its connection has ended.
pub type Heard<From = NodeIndex> = (From, std::result::Result<ToDevice, String>);

/// What a connection is for. A backup that follows has several to each node, so that bulk never stands ahead of what is new.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The latest changes. Other commands use this one for everything.
    Main,
    /// The large payloads of those.
    Payloads,
    /// The spaces that are far behind or failing, and the longest payloads.
    Backlog,
    /// Telling the node how far the backup has got.
    Reports,
}

/// One connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    /// Its node.
    pub node: NodeIndex,
    /// What it is for.
    pub lane: Lane,
}

impl Link {
    pub(crate) fn main(node: NodeIndex) -> Self {
        Self { node, lane: Lane::Main }
    }

    pub(crate) fn ask(self, network: &mut dyn Network, request: &AdminRequest) {
        network.send_on(self, ToNode::Admin(instep_wire::encode(request)));
    }
}

/// At most one connection for each [`Link`], with the cluster's admin key.
pub trait Network {
    /// The newest map that any node has shown.
    fn map(&self) -> &ClusterMap;

    /// The time since any fixed moment.
    fn now(&self) -> Now;

    /// When a connection last moved bytes that were no heartbeat. On a thin link, one message can take minutes.
    fn link_moved_at(&self, link: Link) -> Now;

    /// Queues a message, and connects if need be.
    fn send_on(&mut self, link: Link, message: ToNode);

    /// Ends a connection. Nothing more is heard from it. Call it also for one that has failed.
    fn close_link(&mut self, link: Link);

    /// Waits for the next message on any link, for no longer than `patience`.
    fn receive_on_any(&mut self, patience: Duration) -> Result<Option<Heard<Link>>>;

    /// [`Self::link_moved_at`] in the main lane.
    fn moved_at(&self, node: NodeIndex) -> Now {
        self.link_moved_at(Link::main(node))
    }

    /// [`Self::send_on`] in the main lane.
    fn send(&mut self, node: NodeIndex, message: ToNode) {
        self.send_on(Link::main(node), message);
    }

    /// [`Self::close_link`] in the main lane.
    fn close(&mut self, node: NodeIndex) {
        self.close_link(Link::main(node));
    }

    /// [`Self::receive_on_any`] for a command that uses only the main lane.
    fn receive(&mut self, patience: Duration) -> Result<Option<Heard>> {
        Ok(self.receive_on_any(patience)?.map(|(link, message)| (link.node, message)))
    }
}

pub(crate) fn ask(network: &mut dyn Network, node: NodeIndex, request: &AdminRequest) {
    Link::main(node).ask(network, request);
}

/// An attempt that has failed leaves answers on their way.
pub(crate) fn close_all(network: &mut dyn Network) {
    for node in Vec::from_iter(network.map().nodes.iter().map(|node| node.index)) {
        for lane in [Lane::Main, Lane::Payloads, Lane::Backlog, Lane::Reports] {
            network.close_link(Link { node, lane });
        }
    }
}
