//! Where a follower's need of each space begins, after a copy or an inventory.

use std::collections::BTreeMap;

use instep_model::SpaceId;
use instep_wire::Position;
use serde::{Deserialize, Serialize};

/// Where each space begins for a follower, on a lane whose cursor does not tell yet.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floors {
    /// How far the follower has each of these. `None` is the start of the log.
    pub spaces: BTreeMap<SpaceId, Option<Position>>,
    /// Up to here the shipper's log has no other space of the lane.
    pub others: Option<Position>,
}
