//! The whole cluster, for the status page. This node asks all others, and only while somebody looks.

use std::cmp::Reverse;
use std::time::Duration;

use axum::extract::State;
use axum::response::Response;
use instep_net::{Client, clock_ms};
use instep_node::Lack;
use instep_survey::{Answer, Devices, Health, SpaceSummary, Survey};
use serde_json::{Value, json};

use super::kept::Kept;
use super::{Failure, View, silent_devices};

/// An overview is kept for this long, and longer for each node: 2 s at 20 nodes, and 16 s at 300.
const KEPT: Duration = Duration::from_secs(1);
const KEPT_PER_NODE: Duration = Duration::from_millis(50);
/// The list of devices costs more, and is kept so many times as long.
const DEVICES_KEPT_TIMES: u32 = 24;
/// How many spaces of each kind are listed.
const LISTED: usize = 10;

pub(crate) struct ClusterView {
    /// With this node's key.
    client: Client,
    overview: Kept,
    devices: Kept,
}

impl ClusterView {
    pub(crate) fn new(client: Client) -> Self {
        Self { client, overview: Kept::default(), devices: Kept::default() }
    }
}

pub(super) async fn overview(State(view): State<View>) -> Result<Response, Failure> {
    let kept = view.cluster.overview.clone();
    let make = async move {
        let (survey, keep) = survey(&view).await?;
        let overview = tokio::task::spawn_blocking(move || add_up(&survey)).await.map_err(Failure::unavailable)??;
        Ok((overview, keep))
    };
    kept.or(make).await
}

pub(super) async fn devices(State(view): State<View>) -> Result<Response, Failure> {
    let kept = view.cluster.devices.clone();
    let make = async move {
        let (survey, keep) = survey(&view).await?;
        let devices = Devices::list(&view.cluster.client, &survey).await;
        Ok((silent_devices::summary(&devices, clock_ms()), keep * DEVICES_KEPT_TIMES))
    };
    kept.or(make).await
}

/// All nodes' answers, and for how long to keep what they show.
async fn survey(view: &View) -> Result<(Survey, Duration), Failure> {
    let own = view.inspect(|node| Answer { status: node.status(), spaces: node.spaces() }).await?;
    if own.status.removed {
        return Err(Failure::unavailable("this node has left the cluster"));
    }
    let keep = KEPT + KEPT_PER_NODE * own.status.map.nodes.len() as u32;
    Ok((Survey::take_beside(&view.cluster.client, own).await, keep))
}

fn add_up(survey: &Survey) -> Result<Value, Failure> {
    let mut spaces = survey.spaces();
    // Only the operator's folder says which lost payloads have been accepted, so the page counts them apart.
    for space in &mut spaces {
        space.missing_on.retain(|node| space.lacks.get(node) != Some(&Lack::LostPayloads));
    }
    spaces.sort_by_key(|space| Reverse(space.bytes));
    let health = Health::of(survey, &spaces).map_err(Failure::unavailable)?;
    Ok(json!({
        "healthy": health.healthy,
        "closed": health.closed,
        "map_version": health.map_version,
        "moving_to_version": health.moving_to_version,
        "zones": health.zones,
        "nodes": health.nodes,
        "groups_down": health.groups_down.len(),
        "may_miss_spaces": health.may_miss_spaces,
        "lost_payloads": spaces.iter().fold(0, |sum, space| space.lost_payloads.saturating_add(sum)),
        "unavailable": first_of(health.spaces_unavailable.iter()),
        "degraded": first_of(health.spaces_degraded()),
        "largest": first_of(spaces.iter().filter(|space| !space.deleted)),
    }))
}

fn first_of<'a>(spaces: impl Iterator<Item = &'a SpaceSummary> + Clone) -> Value {
    let without_types = |space: &SpaceSummary| SpaceSummary { bytes_by_type: Default::default(), ..space.clone() };
    json!({"count": spaces.clone().count(), "first": Vec::from_iter(spaces.take(LISTED).map(without_types))})
}
