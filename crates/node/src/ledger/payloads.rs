//! Which large payloads of the log are on this disk, and which are lost.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::SpaceId;
use instep_store::Offset;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct PayloadState {
    /// The large payload of every record before this is on this disk.
    pub held: Offset,
    /// An offset, and how many of the records before it lack theirs. That still tells of later ones if one never comes.
    pub lacked: (Offset, u64),
    /// The spaces of which all lacking payloads were found lost, each with a name for the set of those.
    pub lost_sets: BTreeMap<SpaceId, u64>,
    /// Where the records start whose payloads were found lost, if they are few, with the version of the map then.
    pub lost_records: BTreeMap<SpaceId, (u64, BTreeSet<Offset>)>,
}
