//! The changes of which a connection has shown that they were saved before a restore.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{ChangeId, ClusterMap, NodeIndex};
use instep_wire::{ConnId, SaveProof};

/// How many changes are remembered in all. That is what four devices can have proofs of.
const CHANGES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Proofs {
    /// Each change with the node that has signed for it.
    proven: BTreeMap<ConnId, BTreeSet<(ChangeId, NodeIndex)>>,
    changes: usize,
    /// The connections whose proofs have had to make room.
    forgotten: BTreeSet<ConnId>,
}

impl Proofs {
    /// Takes a proof whose signature has been checked. The key of a node that was replaced may have leaked, and does not count.
    pub fn add(&mut self, map: &ClusterMap, conn: ConnId, proof: SaveProof) {
        let Some(node) = map.nodes.iter().chain(&map.superseded).find(|node| node.id == proof.node) else { return };
        let proven = self.proven.entry(conn).or_default();
        for change in proof.changes {
            self.changes += usize::from(proven.insert((change, node.index)));
        }
        while self.changes > CHANGES
            && let Some((&largest, _)) = self.proven.iter().max_by_key(|(_, proven)| proven.len())
        {
            self.closed(largest);
            self.forgotten.insert(largest);
        }
    }

    /// The nodes whose proofs of this change the connection has shown.
    pub fn provers(&self, conn: ConnId, change: ChangeId) -> impl Iterator<Item = NodeIndex> {
        let of_change = self.proven.get(&conn).map(|proven| proven.range((change, 0)..=(change, NodeIndex::MAX)));
        of_change.into_iter().flatten().map(|(_, node)| *node)
    }

    /// Whether the node cannot tell what this connection has shown.
    pub fn has_forgotten(&self, conn: ConnId) -> bool {
        self.forgotten.contains(&conn)
    }

    pub fn closed(&mut self, conn: ConnId) {
        self.changes -= self.proven.remove(&conn).map_or(0, |proven| proven.len());
        self.forgotten.remove(&conn);
    }
}
