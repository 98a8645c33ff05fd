//! [`Losses`] as 0.8.0 stored them, when nodes handed restored spaces over by themselves. The encoding is positional.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use instep_model::{ChangeId, ClusterMap, DeviceId, NodeIndex, SpaceId};
use serde::Deserialize;

use super::{Closure, LossId, Losses, OwnLoss};

#[derive(Deserialize)]
pub(in crate::ledger) struct LossesOf080 {
    own: Option<OwnLoss>,
    nodes: BTreeMap<LossId, NodeIndex>,
    maps: Vec<ClusterMap>,
    spaces: BTreeMap<LossId, SpaceId>,
    _trusted: BTreeMap<LossId, DeviceId>,
    _additions: BTreeSet<LossId>,
    opened: VecDeque<LossId>,
    births: BTreeMap<NodeIndex, Option<LossId>>,
    empty_starts: BTreeSet<LossId>,
    missed: Option<LossId>,
    is_handing_over: bool,
    _callers: BTreeMap<DeviceId, NodeIndex>,
    _receipts: BTreeSet<u64>,
    creations: Vec<(SpaceId, ChangeId)>,
}

impl From<LossesOf080> for Losses {
    fn from(old: LossesOf080) -> Self {
        Self {
            own: old.own,
            closure: Closure { nodes: old.nodes, maps: old.maps, spaces: old.spaces },
            opened: old.opened,
            births: old.births,
            empty_starts: old.empty_starts,
            // As a late backup, the node keeps and lists what it had yet to hand over.
            missed: old.missed.or(old.is_handing_over.then_some(LossId(0))),
            creations: old.creations,
        }
    }
}
