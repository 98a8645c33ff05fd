//! Asking a space's owners when a deletion was made: where in their logs, and how long ago.

use std::collections::BTreeMap;

use instep_model::{SpaceId, TreeId};
use instep_net::Client;
use instep_node::{AdminReply, AdminRequest};
use instep_wire::Position;

use crate::operate::survey::{ClusterClock, ask_each};

/// A node of 0.9.0 refuses, and one that does not answer only leaves less known.
async fn ask_owners(client: &Client, space: SpaceId, request: &AdminRequest) -> Vec<AdminReply> {
    let map = client.map();
    let owners = map.owners(&space).into_iter().filter(|it| !client.avoided.contains(it)).filter_map(|it| map.node(it));
    ask_each(client, owners, request).await.into_iter().filter_map(|(_, reply)| reply.ok()).collect()
}

/// The [`logs`](instep_backup::Entry::logs) for a deletion that is made now.
pub async fn logs_of_owners(client: &Client, space: SpaceId) -> Vec<Position> {
    let mut logs = Vec::new();
    for reply in ask_owners(client, space, &AdminRequest::LogHistory).await {
        if let AdminReply::LogHistory(history) = reply {
            logs.extend(history.extents);
        }
    }
    logs
}

/// When a space's deletions were saved. Those that no owner remembers count as made now.
pub struct DeletionTimes {
    now_ms: u64,
    /// `None` stands for the whole space.
    ages_ms: BTreeMap<Option<TreeId>, u64>,
}

impl DeletionTimes {
    pub async fn read(client: &Client, space: SpaceId) -> Self {
        let (clock, mut ages_ms) = (ClusterClock::read_unchecked(client).await, BTreeMap::new());
        for reply in ask_owners(client, space, &AdminRequest::DeletionAges(space)).await {
            let AdminReply::DeletionAges(ages) = reply else { continue };
            for (object, age_ms) in ages {
                // An owner that was away has learnt of it late.
                ages_ms.entry(object).and_modify(|greatest| *greatest = age_ms.max(*greatest)).or_insert(age_ms);
            }
        }
        Self { now_ms: clock.now_ms(), ages_ms }
    }

    /// That of an object's erasure or, with `None`, of the deletion of the space.
    pub fn of(&self, object: Option<TreeId>) -> u64 {
        self.now_ms.saturating_sub(self.ages_ms.get(&object).copied().unwrap_or(0))
    }
}
