//! The boxes of sites, from what the owners of their spaces say.

use std::collections::{BTreeMap, BTreeSet};

use instep_model::{DeviceId, SpaceId};
use instep_node::{BoxLink, SiteStatus};
use serde::Serialize;

use crate::Survey;

/// One box, in all its spaces.
#[derive(Debug, Clone, Serialize)]
pub struct SiteRow {
    /// Its key.
    pub id: DeviceId,
    /// What people call it.
    pub label: Option<String>,
    /// Where its devices look for it.
    pub addresses: BTreeSet<String>,
    /// How it follows each space that admits it. It follows only those that its devices use.
    pub spaces: BTreeMap<SpaceId, BoxLink>,
    /// The streams of its devices that come from the owners instead, over its uplink.
    pub direct_streams: u64,
    /// Those of them that wait for their turns.
    pub waiting_streams: u64,
}

impl SiteRow {
    /// All of a cluster's, in order of label. Owners tell only of the spaces that have lately been in use.
    pub fn list(survey: &Survey) -> Vec<Self> {
        let mut rows = BTreeMap::new();
        for space in survey.answers().flat_map(|answer| &answer.spaces) {
            for SiteStatus { site, label, link, direct_streams, waiting_streams } in &space.sites {
                let row = rows.entry(site.device).or_insert_with_key(|&id| {
                    let (label, addresses, spaces) = Default::default();
                    Self { id, label, addresses, spaces, direct_streams: 0, waiting_streams: 0 }
                });
                row.label = row.label.take().or_else(|| label.clone());
                row.addresses.extend(site.addresses.iter().cloned());
                let best = row.spaces.entry(space.space).or_default();
                *best = (*best).max(*link);
                row.direct_streams = row.direct_streams.saturating_add(*direct_streams);
                row.waiting_streams = row.waiting_streams.saturating_add(*waiting_streams);
            }
        }
        let mut rows = Vec::from_iter(rows.into_values());
        rows.sort_by(|one, other| one.label.cmp(&other.label));
        rows
    }

    /// How many of its spaces it follows in this way.
    pub fn count(&self, link: BoxLink) -> usize {
        self.spaces.values().filter(|it| **it == link).count()
    }
}
