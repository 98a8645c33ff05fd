//! Logs the changes in a node's state that an operator cares about.

use std::time::Duration;

use instep_node::{Node, Status};
use instep_wire::Now;
use tracing::{info, warn};

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct StateLog {
    last: Option<Status>,
    next_look: Now,
}

impl StateLog {
    pub(crate) fn look(&mut self, node: &Node, now: Now) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let new = node.status();
        match &self.last {
            Some(old) => log_differences(old, &new),
            None => info!(
                spaces = new.spaces,
                log_bytes = new.log_bytes,
                recovering = new.recovering,
                ready = new.ready,
                "opened"
            ),
        }
        self.last = Some(new);
    }
}

fn log_differences(old: &Status, new: &Status) {
    for peer in &new.peers {
        match (old.peers.iter().any(|was| was.index == peer.index && was.connected), peer.connected) {
            (false, true) => info!(peer = peer.index, "peer connected"),
            (true, false) => warn!(peer = peer.index, "peer lost"),
            _ => {}
        }
    }
    match (old.recovering, new.recovering) {
        (false, true) => warn!("this disk is older than a peer remembers; reading what it lacks from both peers"),
        (true, false) => info!("recovered"),
        _ => {}
    }
    match (old.ready, new.ready) {
        (false, true) => info!(spaces = new.spaces, "ready"),
        (true, false) => warn!(awaited = ?new.awaited, "not ready"),
        _ => {}
    }
    match (old.storage_full, new.storage_full) {
        (false, true) => warn!("the disk is full or failing; taking no writes"),
        (true, false) => info!("the disk takes writes again"),
        _ => {}
    }
    if new.damaged_trees > old.damaged_trees {
        warn!(trees = new.damaged_trees, "found damage on the disk; mending it from peers");
    }
    if let (None, Some(transition)) = (&old.transition, &new.transition) {
        info!(version = transition.target.version, "moving to a new map");
    }
    if new.map.version != old.map.version {
        info!(version = new.map.version, nodes = new.map.nodes.len(), "a new map is in force");
    }
    if new.removed && !old.removed {
        info!("this node has left the cluster, and can be switched off");
    }
}
