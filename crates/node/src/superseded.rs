//! Telling the nodes of a lost cluster that this one has been rebuilt in their place.
//!
//! Two of them that were only paused or cut off are a quorum, and would save writes that this cluster never sees. One that has
//! been told may come back on an older disk, so the calls go on for as long as the map lists them.

use std::{collections::BTreeSet, time::Duration};

use instep_model::{DeviceId, NodeIndex};
use instep_wire::{Backoff, ConnId, Now};

use crate::{driver::Dial, ledger::Ledger, protocol::Message, ready::Ready};

const PAUSES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
/// How many nodes call each of them.
const CALLERS: usize = 2;

#[derive(Default)]
pub(crate) struct Superseded {
    call_at: Now,
    pause: Option<Duration>,
    calls: u64,
    /// Those whose answer has been logged.
    answering: BTreeSet<NodeIndex>,
}

impl Superseded {
    /// Dials this node's share of them, if it is time.
    pub fn keep_time(&mut self, ledger: &Ledger, ready: &mut Ready, now: Now) {
        let map = &ledger.layout.map;
        if map.superseded.is_empty() || now < self.call_at {
            return;
        }
        let pause = self.pause.map_or(PAUSES.first, |pause| PAUSES.following(pause));
        self.pause = Some(pause);
        self.call_at = now + pause;
        self.calls += 1;
        for (place, node) in map.superseded.iter().enumerate() {
            if (place..place + CALLERS).any(|caller| map.nodes[caller % map.nodes.len()].index == ledger.me()) {
                ready.dial(Dial::Superseded(node.index).id(self.calls), node.clone());
            }
        }
    }

    /// Gives the map to one that has answered.
    pub fn dialled(&mut self, ledger: &Ledger, ready: &mut Ready, conn: ConnId, id: DeviceId) {
        let map = &ledger.layout.map;
        if let Some(node) = map.superseded.iter().find(|node| node.id == id)
            && self.answering.insert(node.index)
        {
            tracing::warn!(
                old_node = node.index,
                address = node.address,
                "a node from before the rebuild is running, and is told to leave; switch it off. `instep cluster \
                 restore` adds whatever its folder has"
            );
        }
        ready.send(conn, &Message::Superseded(map.clone().into()));
        ready.close(conn);
    }
}
