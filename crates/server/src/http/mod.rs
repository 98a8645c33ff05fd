//! The node's HTTP routes: health, metrics and the status page. They show no content, and change nothing.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing::get};
use instep_model::SpaceId;
use instep_net::Traffic;
use instep_node::{Report, Status, WaitCause};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::inbox::{Inbox, Lane};
use crate::metrics::{self, Timings};
use crate::serving::Input;

/// A node that takes longer than this to answer is stuck.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// The status page lists only this many spaces: those in trouble, then the busiest.
const LISTED_SPACES: usize = 100;
const STALLED: &str = "the disk does not answer";
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:";

/// What the routes can see.
#[derive(Clone)]
pub(crate) struct View {
    pub(crate) inbox: Inbox<Input>,
    pub(crate) traffic: Arc<Traffic>,
    pub(crate) timings: Timings,
}

impl View {
    async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(Report<'_>) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (answer, answered) = tokio::sync::oneshot::channel();
        self.inbox.post(Lane::Devices, Input::Inspect(Box::new(move |node| drop(answer.send(look(node))))));
        let answer = tokio::time::timeout(ANSWER_WITHIN, answered).await;
        answer.ok().and_then(Result::ok).ok_or(Failure(
            StatusCode::SERVICE_UNAVAILABLE,
            "unavailable",
            "the node is stuck".into(),
        ))
    }
}

/// A status, a code and a message.
struct Failure(StatusCode, &'static str, String);

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"error": self.1, "message": self.2}))).into_response()
    }
}

pub(crate) async fn serve(listener: TcpListener, view: View) {
    let file = |kind: &'static str, text: &'static str| {
        get(
            move || async move { ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, PAGE_POLICY)], text) },
        )
    };
    let routes = Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("status.html")))
        .route("/status.css", file("text/css; charset=utf-8", include_str!("status.css")))
        .route("/status.js", file("text/javascript; charset=utf-8", include_str!("status.js")))
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/v1/status", get(overview))
        .route("/v1/spaces/{space}", get(space))
        .fallback(async || Failure(StatusCode::NOT_FOUND, "not_found", "no such route".into()))
        .with_state(view);
    instep_net::serve_http(listener, routes, std::future::pending()).await;
}

async fn health(State(view): State<View>) -> Result<&'static str, Failure> {
    match view.inspect(|node| node.is_disk_hung()).await? {
        true => Err(Failure(StatusCode::SERVICE_UNAVAILABLE, "unavailable", STALLED.into())),
        false => Ok("ok\n"),
    }
}

async fn readiness(State(view): State<View>) -> Result<(StatusCode, String), Failure> {
    let status = view.inspect(|node| node.status()).await?;
    Ok((if status.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, condition(&status) + "\n"))
}

/// A node's state in a few words, which say for whom it waits and why.
pub fn condition(status: &Status) -> String {
    let named = |indexes: &[_]| {
        let name = |&index| match status.map.node(index) {
            Some(node) => format!("node {index} ({})", node.address),
            None => format!("node {index}"),
        };
        indexes.iter().map(name).collect::<Vec<_>>().join(", ")
    };
    let lost: Vec<_> = status.peers.iter().filter(|peer| !peer.connected).map(|peer| peer.index).collect();
    let state = match status {
        Status { removed: true, .. } => return "removed".into(),
        Status { storage_stalled: true, .. } => return STALLED.into(),
        Status { storage_error: Some(error), .. } => return format!("disk full or failing: {error}"),
        Status { ready: true, closed_spaces: 1.., .. } => {
            return "restored, and closed to devices until `instep cluster open`".into();
        }
        Status { ready: true, .. } => return "ready".into(),
        Status { recovering: true, .. } => "recovering",
        _ => "catching up",
    };
    let waits = [
        (WaitCause::Log, "which may hold the only copy of a saved change"),
        (WaitCause::Payloads, "for large payloads"),
        (WaitCause::Room, "for large payloads that this node's disk has no room for"),
        (WaitCause::Acknowledgement, "to confirm this node's log"),
        (WaitCause::Pledge, "to release this node from its pledge"),
        (WaitCause::Unknown, "for a reason that only a newer instep can name"),
    ];
    let waits = waits.into_iter().filter_map(|(cause, why)| {
        let peers: Vec<_> = status.waits.iter().filter(|wait| wait.cause == cause).map(|wait| wait.peer).collect();
        (!peers.is_empty()).then(|| format!("waiting for {}, {why}", named(&peers)))
    });
    let waits = Vec::from_iter(waits);
    let is_level = status.peers.iter().all(|peer| !peer.connected || peer.behind_bytes == 0);
    let full = Vec::from_iter(status.peers.iter().filter(|it| it.connected && it.storage_full).map(|it| it.index));
    let away = if lost.is_empty() { String::new() } else { format!("cannot reach {}; ", named(&lost)) };
    if !waits.is_empty() {
        format!("{state}: {}", waits.join("; "))
    } else if !full.is_empty() && is_level {
        format!("{away}waiting for {}, whose disk refuses writes", named(&full))
    } else if status.unsaved > 0 && is_level && lost.len() < status.peers.len() {
        format!("{away}waiting for a co-owner to write this node's last changes")
    } else if !lost.is_empty() {
        format!("cannot reach {}", named(&lost))
    } else {
        state.into()
    }
}

async fn scrape(State(view): State<View>) -> Result<impl IntoResponse, Failure> {
    let status = view.inspect(|node| node.status()).await?;
    // Counting the process's open files reads a folder with an entry for each connection.
    let text = tokio::task::spawn_blocking(move || metrics::render(&status, &view.traffic, &view.timings)).await;
    let internal = |error: String| Failure(StatusCode::INTERNAL_SERVER_ERROR, "internal", error);
    let text = text.map_err(|error| internal(error.to_string()))?.map_err(|error| internal(error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

async fn overview(State(view): State<View>) -> Result<Json<Value>, Failure> {
    let (status, mut spaces) = view.inspect(|node| (node.status(), node.spaces())).await?;
    spaces.sort_by_key(|space| (space.serving, Reverse((space.devices, space.objects)), space.space));
    spaces.truncate(LISTED_SPACES);
    Ok(Json(json!({
        "condition": condition(&status),
        "node": status,
        "spaces": spaces,
        "sent_bytes": view.traffic.bytes_sent(),
        "received_bytes": view.traffic.bytes_received(),
        "core_busy_s": view.timings.core_busy_s(),
    })))
}

async fn space(State(view): State<View>, Path(id): Path<String>) -> Result<impl IntoResponse, Failure> {
    let id = id.parse::<SpaceId>().map_err(|error| Failure(StatusCode::BAD_REQUEST, "invalid", error.to_string()))?;
    let missing = Failure(StatusCode::NOT_FOUND, "not_found", "this node does not have that space".into());
    Ok(Json(view.inspect(move |node| node.space(id)).await?.ok_or(missing)?))
}
