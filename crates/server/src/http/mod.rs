//! The node's HTTP routes: health, metrics and the status page. They show no content, and change nothing.

mod cluster;
mod kept;
mod silent_devices;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{
    Json, Router,
    routing::{MethodRouter, get},
};
use instep_model::SpaceId;
use instep_net::Traffic;
use instep_node::Report;
use instep_survey::condition;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub(crate) use self::cluster::ClusterView;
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
    pub(crate) cluster: Arc<ClusterView>,
}

impl View {
    async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(Report<'_>) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (answer, answered) = tokio::sync::oneshot::channel();
        self.inbox.post(Lane::Devices, Input::Inspect(Box::new(move |node| drop(answer.send(look(node))))));
        let answer = tokio::time::timeout(ANSWER_WITHIN, answered).await;
        answer.ok().and_then(Result::ok).ok_or_else(|| Failure::unavailable("the node is stuck"))
    }
}

/// A status, a code and a message.
pub(crate) struct Failure(StatusCode, &'static str, String);

impl Failure {
    pub(crate) fn no_route() -> Self {
        Self(StatusCode::NOT_FOUND, "not_found", "no such route".into())
    }

    pub(crate) fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, "unavailable", why.to_string())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(json!({"error": self.1, "message": self.2}))).into_response()
    }
}

/// The route for one of a status page's files.
pub(crate) fn page_file<S: Clone + Send + Sync + 'static>(kind: &'static str, text: &'static str) -> MethodRouter<S> {
    get(move || async move { ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, PAGE_POLICY)], text) })
}

pub(crate) async fn serve(listener: TcpListener, view: View) {
    let routes = Router::new()
        .route("/", page_file("text/html; charset=utf-8", include_str!("status.html")))
        .route("/status.css", page_file("text/css; charset=utf-8", include_str!("status.css")))
        .route("/status.js", page_file("text/javascript; charset=utf-8", include_str!("status.js")))
        .route("/cluster.js", page_file("text/javascript; charset=utf-8", include_str!("cluster.js")))
        .route("/drawing.js", page_file("text/javascript; charset=utf-8", include_str!("drawing.js")))
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/v1/cluster", get(cluster::overview))
        .route("/v1/cluster/devices", get(cluster::devices))
        .route("/v1/status", get(overview))
        .route("/v1/spaces/{space}", get(space))
        .fallback(async || Failure::no_route())
        .with_state(view);
    instep_net::serve_http(listener, routes, crate::OpenFiles::HTTP, std::future::pending()).await;
}

async fn health(State(view): State<View>) -> Result<&'static str, Failure> {
    match view.inspect(|node| node.is_disk_hung()).await? {
        true => Err(Failure::unavailable(STALLED)),
        false => Ok("ok\n"),
    }
}

async fn readiness(State(view): State<View>) -> Result<(StatusCode, String), Failure> {
    let status = view.inspect(|node| node.status()).await?;
    Ok((if status.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, condition(&status) + "\n"))
}

async fn scrape(State(view): State<View>) -> Result<impl IntoResponse, Failure> {
    let (status, figures) = view.inspect(|node| (node.status(), node.figures())).await?;
    // Counting the process's open files reads a folder with an entry for each connection.
    let text =
        tokio::task::spawn_blocking(move || metrics::render(&status, &figures, &view.traffic, &view.timings)).await;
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
