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

/// A message from a node, or why its connection has ended.
pub type Heard = (NodeIndex, std::result::Result<ToDevice, String>);

/// At most one connection to each node, with the cluster's admin key.
pub trait Network {
    /// The newest map that any node has shown.
    fn map(&self) -> &ClusterMap;

    /// The time since any fixed moment.
    fn now(&self) -> Now;

    /// When a connection last moved bytes that were no heartbeat. On a thin link, one message can take minutes.
    fn moved_at(&self, node: NodeIndex) -> Now;

    /// Queues a message, and connects if need be.
    fn send(&mut self, node: NodeIndex, message: ToNode);

    /// Ends a connection. Nothing more is heard from it. Call it also for one that has failed.
    fn close(&mut self, node: NodeIndex);

    /// Waits for the next message from any node, for no longer than `patience`.
    fn receive(&mut self, patience: Duration) -> Result<Option<Heard>>;
}

pub(crate) fn ask(network: &mut dyn Network, node: NodeIndex, request: &AdminRequest) {
    network.send(node, ToNode::Admin(instep_wire::encode(request)));
}
