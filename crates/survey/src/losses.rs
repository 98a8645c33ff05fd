//! What devices say that restores have lost.

use std::collections::BTreeMap;

use instep_model::{DeviceId, SpaceId};
use instep_net::Client;
use instep_node::{AdminReply, AdminRequest};
use serde::Serialize;

use crate::sightings::{Sightings, is_recent};
use crate::{Survey, ask_each};

/// What the devices of one space have last reported.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ReportedLoss {
    /// The space.
    pub id: SpaceId,
    /// Its name.
    pub name: Option<String>,
    /// The most objects that any one device knew as stubs, and that are gone or lack edits.
    pub lost_objects: u64,
    /// The devices that hold saved changes which the restored cluster has refused, each with their number.
    pub refused_after_restore: BTreeMap<DeviceId, u64>,
}

impl ReportedLoss {
    /// One for each space of a `survey` that has any. If no device has reported a loss, it takes one short answer of each node.
    pub async fn list(client: &Client, survey: &Survey) -> Vec<Self> {
        let answers = ask_each(client, survey.answering(), &AdminRequest::ReportedLoss).await;
        let has_any = |reply: &_| matches!(reply, Ok(AdminReply::LastSeen(entries)) if entries.iter().any(is_recent));
        if !answers.iter().any(|(_, reply)| has_any(reply)) {
            return Vec::new();
        }
        // Another node may have a later report of the same device.
        let latest = Sightings::gather(client, survey).await.latest;
        let live = survey.spaces().into_iter().filter(|space| !space.deleted);
        let names = BTreeMap::from_iter(live.map(|space| (space.id, space.name)));
        let mut by_space = BTreeMap::new();
        for seen in latest.values().filter(|seen| seen.has_losses() && is_recent(seen) && !seen.has_left) {
            let (Some(name), Some(report)) = (names.get(&seen.space), seen.report) else { continue };
            let loss = by_space.entry(seen.space).or_insert_with(|| Self {
                id: seen.space,
                name: name.clone(),
                ..Self::default()
            });
            loss.lost_objects = loss.lost_objects.max(report.lost_objects);
            if report.refused_after_restore > 0 {
                loss.refused_after_restore.insert(seen.device, report.refused_after_restore);
            }
        }
        by_space.into_values().collect()
    }
}
