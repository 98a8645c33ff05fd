//! Routes about the device and whole spaces.

use std::sync::Arc;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use instep_device::{Selection, Space, TypeName};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

use super::writes::upload;
use crate::{
    Code,
    bodies::{DeviceInfo, Pacing, Resolved, Select, Status, Synced, Types},
    error::{Result, once_done},
    extract::{Joined, Path, Patience, Query, SpacePath},
    limits,
    server::{Api, blocking},
};

/// The device's id, and the spaces that it has joined.
#[utoipa::path(get, path = "/v1/device", tag = "device", responses((status = 200, description = "The device", body = DeviceInfo)))]
pub async fn get_device(State(Api { device, .. }): State<Api>) -> Result<Json<DeviceInfo>> {
    blocking(move || Ok(Json(DeviceInfo { id: device.id(), spaces: device.spaces()? }))).await
}

/// The network is back: reconnect now.
#[utoipa::path(post, path = "/v1/wake", tag = "device", responses((status = 200, description = "An empty object", body = Object)))]
pub async fn wake(State(Api { device, .. }): State<Api>) -> Result<Json<Value>> {
    blocking(move || {
        device.wake();
        Ok(Json(json!({})))
    })
    .await
}

/// How freely the device uses its link.
#[utoipa::path(get, path = "/v1/pace", tag = "device", responses((status = 200, description = "The pace", body = Pacing)))]
pub async fn get_pace(State(Api { device, .. }): State<Api>) -> Result<Json<Pacing>> {
    blocking(move || Ok(Json(Pacing { pace: device.pace()? }))).await
}

/// Changes the pace of all spaces. Durable on return.
#[utoipa::path(
    put, path = "/v1/pace", tag = "device", request_body = Pacing,
    responses((status = 200, description = "The new pace", body = Pacing)),
)]
pub async fn set_pace(State(api): State<Api>, headers: HeaderMap, body: Body) -> Result<Json<Pacing>> {
    let body = upload(&headers, body, limits::SELECTION_BYTES)?;
    blocking(move || {
        let pacing: Pacing = body.json()?;
        api.device.set_pace(pacing.pace)?;
        Ok(Json(pacing))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Name {
    /// The name that the space was created with.
    name: String,
}

/// The id that a space with this name has, whether or not it exists. Works offline.
#[utoipa::path(get, path = "/v1/space-id", tag = "spaces", params(Name), responses((status = 200, description = "The id", body = Resolved)))]
pub async fn resolve_space(State(api): State<Api>, Query(Name { name }): Query<Name>) -> Result<Json<Resolved>> {
    blocking(move || Ok(Json(Resolved { id: api.device.space_id(&name).to_string() }))).await
}

/// Joins a space, or changes its selection. Durable on return; works offline.
#[utoipa::path(
    put, path = "/v1/spaces/{space}", tag = "spaces", params(SpacePath), request_body = Select,
    responses((status = 200, description = "The status under the new selection", body = Status)),
)]
pub async fn select(
    State(api): State<Api>,
    Path(SpacePath { space }): Path<SpacePath>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Status>> {
    let body = upload(&headers, body, limits::SELECTION_BYTES)?;
    blocking(move || {
        let Select { types, on_demand } = body.json()?;
        let selection = match types {
            Types::All(_) => Selection::All,
            Types::Only(names) => names
                .iter()
                .map(|name| TypeName::new(name).map_err(|error| Code::Invalid.because(error)))
                .collect::<Result<_>>()?,
        };
        once_done(Status::of(&api.device.join_with_on_demand(space, selection, &on_demand)?))
    })
    .await
}

/// The digest, the counts and the progress.
#[utoipa::path(
    get, path = "/v1/spaces/{space}", tag = "spaces", params(SpacePath),
    responses((status = 200, description = "The status", body = Status)),
)]
pub async fn get_status(space: Joined) -> Result<Json<Status>> {
    space.call(|space| Ok(Json(Status::of(&space)?))).await
}

/// Leaves a space, and frees its disk. It is refused while the space has unsaved or refused writes. Works offline.
#[utoipa::path(
    delete, path = "/v1/spaces/{space}", tag = "spaces", params(SpacePath),
    responses((status = 204, description = "The device keeps nothing of it")),
)]
pub async fn leave(space: Joined) -> Result<StatusCode> {
    space.call(|space| Ok(space.leave()?)).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Retrying {
    /// Also make a new object of each one that this device has created and that is refused as expired. If the folder is an
    /// old copy, that can bring back an object which has expired or was erased.
    #[serde(default, deserialize_with = "crate::extract::optional")]
    as_new: Option<bool>,
}

/// Offers all refused changes again, with their ids unchanged.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/refused/retry", tag = "changes", params(SpacePath, Retrying),
    responses((status = 200, description = "They are queued; the status now", body = Status)),
)]
pub async fn retry_refused(space: Joined, Query(Retrying { as_new }): Query<Retrying>) -> Result<Json<Status>> {
    let retry = if as_new == Some(true) { Space::retry_refused_as_new } else { Space::retry_refused };
    space.call(move |space| once_done(retry(&space).map(|()| Status::of(&space))?)).await
}

/// Waits until the device has all that was saved before the request, and its own earlier writes are saved or refused.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/sync", tag = "spaces", params(SpacePath, Patience),
    responses((status = 200, description = "The status afterwards, and the refused changes", body = Synced)),
)]
pub async fn sync(space: Joined, Query(patience): Query<Patience>) -> Result<Json<Synced>> {
    // This future is dropped if the client leaves, and the thread that waits for it must then be free for others.
    let request = Arc::new(());
    let wanted = Arc::downgrade(&request);
    let sync = move |space: Space, left| space.sync_and_look(left, || wanted.strong_count() > 0, || Status::of(&space));
    let status = space.wait(patience.timeout(), sync).await?;
    let synced = space.call(|space| Ok(instep_device::Synced::of(&space)?)).await?;
    Ok(Json(Synced { status, refusals: synced.refused.into_iter().map(Into::into).collect() }))
}
