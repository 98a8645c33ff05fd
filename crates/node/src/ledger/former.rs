//! The spaces that the node no longer owns, and what its log still has of them.

use std::{collections::BTreeMap, ops::Range};

use instep_model::SpaceId;
use instep_store::Offset;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct FormerSpaces {
    /// Spaces given up, and the log's length at the time. Their earlier records are dead.
    pub dropped: BTreeMap<SpaceId, Offset>,
    /// Where the log has spaces that the index may not show. Either they have moved away and are not dropped yet, or they
    /// were dropped while losses may make these the last copies.
    pub leftovers: BTreeMap<SpaceId, Range<Offset>>,
    /// The spaces that this folder has brought from a backup and has not passed on, each with whether the cluster may need that copy.
    /// One that it may need is kept for as long as the folder is.
    pub kept: BTreeMap<SpaceId, bool>,
    /// Whether those include each former space whose owners may have lost data since. Up to 0.9.0 they did not.
    pub are_watched: bool,
}
