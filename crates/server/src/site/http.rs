//! A box's HTTP routes: health, metrics and the status page. They show no content, and change nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Json, Router, routing::get};
use instep_device::Device;
use instep_model::Selection;
use instep_net::Traffic;
use instep_site::{SpaceStatus, Status};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::{metrics, thread::Input};
use crate::http::{Failure, page_file};
use crate::inbox::{Inbox, Lane};

/// A box that takes longer than this to answer is stuck.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// What the routes can see.
#[derive(Clone)]
pub(super) struct View {
    pub inbox: Inbox<Input>,
    /// That of the devices' connections.
    pub traffic: Arc<Traffic>,
    pub device: Device,
}

/// The bytes that have come from the cluster, and those that have gone to devices.
pub(super) struct Bytes {
    pub fetched: u64,
    pub served: u64,
}

impl View {
    async fn look(&self) -> Result<(Status, Bytes), Failure> {
        let (answer, answered) = tokio::sync::oneshot::channel();
        let (device, served) = (self.device.clone(), self.traffic.bytes_sent());
        let look = move |status| drop(answer.send((status, Bytes { fetched: device.bytes_received(), served })));
        self.inbox.post(Lane::Devices, Input::Inspect(Box::new(look)));
        let answer = tokio::time::timeout(ANSWER_WITHIN, answered).await;
        answer.ok().and_then(Result::ok).ok_or_else(|| Failure::unavailable("the box is stuck"))
    }
}

pub(super) async fn serve(listener: TcpListener, view: View) {
    let routes = Router::new()
        .route("/", page_file("text/html; charset=utf-8", include_str!("status.html")))
        .route("/status.css", page_file("text/css; charset=utf-8", include_str!("../http/status.css")))
        .route("/status.js", page_file("text/javascript; charset=utf-8", include_str!("status.js")))
        .route("/healthz", get(async |State(view): State<View>| view.look().await.map(|_| "ok\n")))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/v1/status", get(overview))
        .fallback(async || Failure::no_route())
        .with_state(view);
    instep_net::serve_http(listener, routes, crate::OpenFiles::HTTP, std::future::pending()).await;
}

async fn readiness(State(view): State<View>) -> Result<(StatusCode, String), Failure> {
    let (status, _) = view.look().await?;
    Ok((if status.is_ready() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, format!("{status}\n")))
}

async fn scrape(State(view): State<View>) -> Result<impl IntoResponse, Failure> {
    let (status, bytes) = view.look().await?;
    let text = metrics::render(&status, &bytes).map_err(Failure::unavailable)?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

async fn overview(State(view): State<View>) -> Result<Json<Value>, Failure> {
    let (status, bytes) = view.look().await?;
    Ok(Json(json!({
        "condition": status.to_string(),
        "ready": status.is_ready(),
        "release": env!("CARGO_PKG_VERSION"),
        "devices": status.feed.connections,
        "catching_up": status.feed.catching_up,
        "fetched_bytes": bytes.fetched,
        "served_bytes": bytes.served,
        "disk_bytes": status.disk_bytes,
        "disk_budget_bytes": status.disk_budget_bytes,
        "spaces": Vec::from_iter(status.spaces.iter().map(space)),
    })))
}

fn space(space: &SpaceStatus) -> Value {
    let types = |selection: &Selection| match selection {
        Selection::All => json!("all"),
        Selection::Only(types) => json!(Vec::from_iter(types.iter().map(|ty| ty.as_str()))),
    };
    json!({
        "space": space.id.to_string(),
        "name": space.name,
        "condition": space.condition.name(),
        "age_s": space.age.map(|age| age.as_secs_f64()),
        "devices": space.devices,
        "served_types": types(&space.served),
        "wanted_types": types(&space.wanted),
        "refused_types": types(&space.refused),
        "problem": space.problem,
    })
}
