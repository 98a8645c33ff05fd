//! Logs the changes in a node's state that an operator cares about.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_model::NodeIndex;
use instep_node::{Report, Status};
use instep_wire::Now;
use tracing::{info, warn};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Each step of a map change remakes every link. A gap shorter than this is no news.
const BLIP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct StateLog {
    last: Option<Status>,
    next_look: Now,
    ready: Steady,
    peers: BTreeMap<NodeIndex, Steady>,
}

impl StateLog {
    pub(crate) fn look(&mut self, node: Report<'_>, now: Now) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let new = node.status_of_saver();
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
        for peer in &new.peers {
            match self.peers.entry(peer.index).or_default().observe(peer.connected, now) {
                Some(true) => info!(peer = peer.index, "peer connected"),
                Some(false) => warn!(peer = peer.index, "peer lost"),
                None => {}
            }
        }
        match self.ready.observe(new.ready, now) {
            Some(true) => info!(spaces = new.spaces, "ready"),
            Some(false) => warn!(condition = crate::condition(&new), "not ready"),
            None => {}
        }
        self.last = Some(new);
    }
}

/// A condition that counts as holding until it has failed for a whole [`BLIP`].
#[derive(Default)]
struct Steady {
    last_held: Option<Now>,
}

impl Steady {
    /// The new value, if this changes it.
    fn observe(&mut self, holds: bool, now: Now) -> Option<bool> {
        if holds {
            self.last_held.replace(now).is_none().then_some(true)
        } else {
            self.last_held.take_if(|held| now >= *held + BLIP).map(|_| false)
        }
    }
}

fn log_differences(old: &Status, new: &Status) {
    match (old.recovering, new.recovering) {
        (false, true) if !new.removed => {
            warn!("this disk is older than a peer remembers; reading what it lacks from both peers")
        }
        (true, false) => info!("recovered"),
        _ => {}
    }
    match (old.storage_full, new.storage_full) {
        (false, true) => warn!("the disk is full or failing; taking no writes"),
        (true, false) => info!("the disk takes writes again"),
        _ => {}
    }
    if new.lacks_room && !old.lacks_room {
        warn!("the disk has no room for a large payload");
    }
    match (&old.payload_error, &new.payload_error) {
        (None, Some(error)) => tracing::error!(error, "cannot store a large payload"),
        (Some(_), None) => info!("no large payload fails to be stored any more"),
        _ => {}
    }
    if new.damaged_trees > old.damaged_trees {
        warn!(trees = new.damaged_trees, "saved changes follow from one that no owner has; their log is kept");
    }
    if let (None, Some(transition)) = (&old.transition, &new.transition) {
        info!(version = transition.target.version, "moving to a new map");
    }
    if new.map.version != old.map.version {
        info!(version = new.map.version, nodes = new.map.nodes.len(), "a new map is in force");
    }
    let is_spare = |status: &Status| status.removed.then(|| status.may_be_switched_off());
    match is_spare(new).filter(|_| is_spare(new) != is_spare(old)) {
        None => {}
        Some(true) => info!("this node has left the cluster, and can be switched off"),
        Some(false) => warn!(
            "this node has left the cluster with changes whose parents that lacks; keep its folder for `cluster restore`"
        ),
    }
}

#[test]
fn only_a_lasting_gap_is_reported() {
    let mut link = Steady::default();
    let seen = [false, true, false, false, true, false, false, false, false, true];
    let observe = |(second, holds)| Some((second, link.observe(holds, Duration::from_secs(second))?));
    assert_eq!((0..).zip(seen).filter_map(observe).collect::<Vec<_>>(), [(1, true), (7, false), (9, true)]);
}
