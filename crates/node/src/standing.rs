//! Whether a node's log is known to hold all that the node has ever vouched for in a space.
//!
//! A node works this out for itself, and its peers work it out from the copy in each `Pong`. It is kept by peer, not by
//! space, so it also answers for spaces that the node has never heard of.

use instep_model::{NodeIndex, OWNERS};
use serde::{Deserialize, Serialize};

use crate::layout::{Lane, Placement};

/// How many owners make a change saved.
pub(crate) const QUORUM: usize = OWNERS / 2 + 1;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The peers whose logs the node has to read before it votes on a space that it shares with them.
    pub awaited: Vec<NodeIndex>,
    /// After a seal: the lanes that it has read to the end, from peers that awaited no old owner.
    pub sealed_reads: Vec<(NodeIndex, Lane)>,
    /// Whether the node has lost data. After a seal it no longer follows the spaces that it is leaving, so it cannot get
    /// those back, and its log proves nothing about them.
    pub lossy: bool,
    /// The old nodes among the `sealed_reads` that were lossy.
    pub lossy_reads: Vec<NodeIndex>,
}

impl Standing {
    /// Whether `node`, whose standing this is, may vote on the space and serve it.
    pub fn is_clear(&self, node: NodeIndex, place: &Placement) -> bool {
        let awaits_any = |owners: &[NodeIndex]| owners.iter().any(|owner| self.awaited.contains(owner));
        if !place.is_owner(node) || awaits_any(&place.owners()) {
            return false;
        }
        // A change saved under the old map is in the logs of two old owners, so any two sealed logs include it.
        let has_log_of = |old: &&NodeIndex| match **old == node {
            true => !awaits_any(&place.old),
            false if self.lossy_reads.contains(old) && !place.is_owner(**old) => false,
            false => place.lane(node, **old).is_some_and(|lane| self.sealed_reads.contains(&(**old, lane))),
        };
        !place.has_moved() || place.old.iter().filter(has_log_of).count() >= QUORUM
    }
}
