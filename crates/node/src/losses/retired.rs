//! Keeping out the keys of replaced nodes, which the map of a folder that is put back still has.
//!
//! Only the cluster file knows of the replacement, and that may also be a draft. So it counts only while no peer that has kept its
//! data can say which map is in force.

use std::collections::BTreeSet;

use instep_model::{ClusterMap, DeviceId, NodeInfo};

use crate::ledger::{Ledger, Losses};

/// The keys whose calls the node does not take. It still reads their logs.
#[derive(Default)]
pub(crate) struct RetiredKeys(BTreeSet<DeviceId>);

impl RetiredKeys {
    /// Those of a node that starts with this cluster `file`.
    pub fn at_start(ledger: &Ledger, file: &ClusterMap) -> Self {
        let (losses, map) = (&ledger.losses, ledger.layout.target());
        if !losses.is_from_a_backup() && losses.closure().nodes().is_empty() {
            return Self::default();
        }
        let mut replaced = file.may_have_replaced(map);
        replaced.retain(|old| old.id != ledger.id);
        for node in &replaced {
            tracing::warn!(
                peer = node.index,
                "a node of this folder's map may have been replaced, so it is sent nothing until `cluster open`"
            );
        }
        Self(replaced.iter().map(|node| node.id).collect())
    }

    pub fn has(&self, key: &DeviceId) -> bool {
        self.0.contains(key)
    }

    /// The file cannot tell a replacement from the addition of one node and the removal of another. The operator's folder can.
    /// Gives the keys that stay out.
    pub fn pardon(&mut self, keys: &[DeviceId]) -> Vec<DeviceId> {
        self.0.retain(|key| !keys.contains(key));
        self.0.iter().copied().collect()
    }

    /// Takes in what a `peer` says of losses.
    pub fn hear(&mut self, peer: Option<&NodeInfo>, theirs: &Losses) {
        let has_lost = |peer: &NodeInfo| theirs.own.is_some() || theirs.closure().nodes().contains(&peer.index);
        if !self.0.is_empty() && peer.is_some_and(|peer| !self.has(&peer.id) && !has_lost(peer)) {
            self.0.clear();
        }
    }
}
