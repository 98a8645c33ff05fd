//! The latest that any node has seen of each device in each space.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use futures_util::future::join_all;
use instep_model::{DeviceId, NodeInfo, SpaceId};
use instep_net::{Client, clock_ms};
use instep_node::device_protocol::LastSeen;
use instep_node::{AdminReply, AdminRequest};

use crate::{Survey, ask};

/// A time that is further ahead of this machine's clock comes from a wrong clock.
const SKEW_MS: u64 = 60_000;
/// What stands for such a time. Any other outranks it.
pub(crate) const UNKNOWN_MS: u64 = 0;
/// For how long the report of a device counts where nothing shows that it is still a member.
const REPORT_LASTS_MS: u64 = 30 * 24 * 60 * 60 * 1000;

#[derive(Default)]
pub(crate) struct Sightings {
    pub latest: BTreeMap<(SpaceId, DeviceId), LastSeen>,
    /// Why some may be out of date, in words.
    pub gaps: Vec<String>,
}

impl Sightings {
    /// Any node may have served a device, as a relay if not as an owner.
    pub async fn gather(client: &Client, survey: &Survey) -> Self {
        let answers =
            join_all(survey.answering().map(async |node| Some((node.index, seen_by(client, node).await?)))).await;
        let mut all = Self::default();
        if let silent @ 1.. = survey.nodes.len() - answers.iter().flatten().count() {
            all.gaps.push(format!(
                "{silent} of the nodes did not answer, so devices may have been seen later than it says"
            ));
        }
        let (latest_ms, mut ahead) = (clock_ms() + SKEW_MS, BTreeSet::new());
        for (node, entries) in answers.into_iter().flatten() {
            for mut seen in entries {
                if seen.seen_ms.max(seen.in_step_ms.unwrap_or(0)) > latest_ms {
                    ahead.insert(node);
                    seen = LastSeen { seen_ms: UNKNOWN_MS, in_step_ms: None, ..seen };
                }
                match all.latest.entry(seen.key()) {
                    Entry::Occupied(known) => known.into_mut().merge(seen),
                    Entry::Vacant(place) => _ = place.insert(seen),
                }
            }
        }
        if !ahead.is_empty() {
            all.gaps.push(format!(
                "nodes {:?} have times that lie in the future, which do not count; their clocks are or were ahead, or this \
                 machine's is behind",
                Vec::from_iter(ahead)
            ));
        }
        all
    }
}

/// Whether its report still counts. A device that has been wiped never takes its last one back.
pub(crate) fn is_recent(seen: &LastSeen) -> bool {
    seen.seen_ms == UNKNOWN_MS || clock_ms().saturating_sub(seen.seen_ms) < REPORT_LASTS_MS
}

async fn seen_by(client: &Client, node: &NodeInfo) -> Option<Vec<LastSeen>> {
    let mut all = Vec::new();
    loop {
        let after = all.last().map(LastSeen::key);
        let AdminReply::LastSeen(page) = ask(client, node, &AdminRequest::LastSeen(after)).await.ok()? else {
            return None;
        };
        if page.last().map(LastSeen::key) <= after {
            return Some(all);
        }
        all.extend(page);
    }
}
