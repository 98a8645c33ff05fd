//! The whole cluster, for the status page. This node asks all others, and only while somebody looks.
//!
//! Anybody who reaches the port can look. So however many do, the nodes are asked at one pace, and the answer has no
//! content, no key and no label of a device.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use instep_model::{ClusterMap, SecretKey};
use instep_net::{Client, Dialer};
use instep_node::Lack;
use instep_survey::{Answer, Health, SpaceSummary, Survey};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{Failure, View};

/// An overview is kept for this long, and longer for each node: 2 s at 20 nodes, and 16 s at 300.
const KEPT: Duration = Duration::from_secs(1);
const KEPT_PER_NODE: Duration = Duration::from_millis(50);
/// How many spaces of each kind are listed.
const LISTED: usize = 10;

pub(crate) struct ClusterView {
    /// With this node's key.
    client: Client,
    /// The last overview as JSON, and until when it is kept.
    last: Arc<Mutex<Option<(Bytes, Instant)>>>,
}

impl ClusterView {
    pub(crate) fn new(key: SecretKey, map: ClusterMap, dialer: Arc<dyn Dialer>) -> Self {
        let mut client = Client::new(key, map);
        client.dialer = dialer;
        Self { client, last: Arc::default() }
    }
}

pub(super) async fn overview(State(view): State<View>) -> Result<impl IntoResponse, Failure> {
    let mut last = view.cluster.last.clone().lock_owned().await;
    let overview = match last.clone().filter(|(_, until)| Instant::now() < *until) {
        Some((overview, _)) => overview,
        None => {
            // It is finished and kept even if this caller hangs up.
            let renewing = tokio::spawn(async move {
                let (overview, nodes) = look(&view).await?;
                let overview = Bytes::from(overview.to_string());
                *last = Some((overview.clone(), Instant::now() + KEPT + KEPT_PER_NODE * nodes));
                Ok(overview)
            });
            renewing.await.map_err(unavailable)??
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], overview))
}

fn unavailable(error: impl ToString) -> Failure {
    Failure(StatusCode::SERVICE_UNAVAILABLE, "unavailable", error.to_string())
}

/// The overview, and how many nodes were asked for it.
async fn look(view: &View) -> Result<(Value, u32), Failure> {
    let own = view.inspect(|node| Answer { status: node.status(), spaces: node.spaces() }).await?;
    if own.status.removed {
        return Err(unavailable("this node has left the cluster"));
    }
    let survey = Survey::take_beside(&view.cluster.client, own).await;
    let adding_up = move || Ok((add_up(&survey)?, survey.nodes.len() as u32));
    tokio::task::spawn_blocking(adding_up).await.map_err(unavailable)?
}

fn add_up(survey: &Survey) -> Result<Value, Failure> {
    let mut spaces = survey.spaces();
    // Only the operator's folder says which lost payloads have been accepted, so the page counts them apart.
    for space in &mut spaces {
        space.missing_on.retain(|node| space.lacks.get(node) != Some(&Lack::LostPayloads));
    }
    spaces.sort_by_key(|space| Reverse(space.bytes));
    let health = Health::of(survey, &spaces).map_err(unavailable)?;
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
