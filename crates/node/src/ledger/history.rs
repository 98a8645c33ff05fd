//! Where a node's log has come from. With that, the operator's commands tell a folder that is only older than a deletion from one
//! that has gone on without it, whatever any clock says.

use instep_store::Offset;
use instep_wire::{BootId, Position};
use serde::{Deserialize, Serialize};

use super::{Ledger, LossId};

/// So many of the last boots are told.
const BOOTS_TOLD: usize = 32;

/// The durable part of a node's log, as of now.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHistory {
    /// How far it had got in each of the last boots.
    pub extents: Vec<Position>,
    /// Where it ended when the node found the loss that has closed spaces, or else where it ends now.
    /// `None` if that loss was a start on an empty disk.
    pub end_before_loss: Option<Position>,
    /// The boots of which the node has noticed that its disk may lack something.
    pub lost_boots: Vec<BootId>,
}

impl Ledger {
    /// See [`NodeFolder::reached`](crate::NodeFolder::reached).
    pub fn reached_while_open(&self, log_end: Offset) -> Vec<Position> {
        let mut places = Vec::from_iter(self.log_history(log_end).end_before_loss);
        if self.losses.own.is_none() && self.losses.closure().is_empty() {
            places.extend(self.cursors.values().filter_map(|cursor| cursor.first()));
        }
        places
    }

    pub fn log_history(&self, log_end: Offset) -> LogHistory {
        let position =
            |(boot, extent): (BootId, Offset)| Position { node: self.index, boot, offset: extent.min(log_end) };
        let mut extents = Vec::from_iter(self.boots.extents().map(position));
        let losses = Vec::from_iter(self.losses.closure().losses_of_nodes());
        let end_before_loss = match self.boots.0.iter().position(|(boot, _)| losses.contains(&LossId(boot.0))) {
            None => extents.last().copied(),
            Some(0) => {
                let (boot, start) = self.boots.0[0];
                let was_empty = start == 0 && self.losses.past().contains(&LossId(boot.0));
                (!was_empty).then(|| position((boot, start)))
            }
            Some(at) => Some(extents[at - 1]),
        };
        extents.drain(..extents.len().saturating_sub(BOOTS_TOLD));
        LogHistory { extents, end_before_loss, lost_boots: self.lost_boots.clone() }
    }
}
