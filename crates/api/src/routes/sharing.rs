//! Sharing unsaved writes with colleagues, and countersigning theirs.

use std::io::Read;

use axum::{
    Json,
    body::Body,
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use instep_device::{self as device, BUNDLE_BYTES};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    reads::answer_with_payload,
    writes::{Binary, upload},
};
use crate::{
    bodies::{self, Countersign, Countersigned, CountersignedChanges, Proposals, Received, Share, Written},
    error::Result,
    extract::{Joined, ObjectPath, Path, Query, SpacePath, optional},
    limits,
};

/// Makes a bundle of this device's unsaved writes of some types. The site's box passes them on too.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/bundle", tag = "sharing", params(SpacePath), request_body = Share,
    responses((status = 200, description = "The bundle", body = Binary, content_type = "application/octet-stream")),
)]
pub async fn share(space: Joined, headers: HeaderMap, body: Body) -> Result<Response> {
    let body = upload(&headers, body, limits::JSON_BODY_BYTES)?;
    Ok(space.call(move |space| Ok(space.share(&body.json::<Share>()?.types)?)).await?.into_response())
}

/// Takes in a colleague's bundle, or none of it.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/proposals", tag = "sharing", params(SpacePath),
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = 200, description = "It is taken", body = Received)),
)]
pub async fn receive(space: Joined, headers: HeaderMap, body: Body) -> Result<Json<Received>> {
    let mut body = upload(&headers, body, BUNDLE_BYTES as u64)?;
    let receive = move |space: device::Space| {
        let mut bundle = Vec::new();
        body.read_to_end(&mut bundle).map_err(|error| body.failure.take().unwrap_or(error.into()))?;
        Ok(Json(Received { new_changes: space.receive(&bundle)? }))
    };
    space.call(receive).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfType {
    /// Only those of this type.
    #[serde(rename = "type", default, deserialize_with = "optional")]
    #[param(value_type = Option<bodies::Type>)]
    ty: Option<device::TypeName>,
}

/// What colleagues have shared, and is not known to be saved. The event `proposals` tells when that changes.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/proposals", tag = "sharing", params(SpacePath, OfType),
    responses((status = 200, description = "All of them", body = Proposals)),
)]
pub async fn list_proposals(space: Joined, Query(OfType { ty }): Query<OfType>) -> Result<Json<Proposals>> {
    let proposals = space.call(move |space| Ok(space.proposals(ty.as_ref().map(device::TypeName::as_str))?)).await?;
    Ok(Json(Proposals { proposals: proposals.into_iter().map(Into::into).collect() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct ProposedPath {
    /// The change's id.
    #[param(value_type = bodies::Id)]
    change: device::ChangeId,
}

/// The payload of a proposed change. A `Range` header with one range is honoured.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/proposals/{change}", tag = "sharing", params(SpacePath, ProposedPath),
    responses(
        (status = 200, description = "The payload", body = Binary, content_type = "application/octet-stream"),
        (status = 206, description = "The range", body = Binary, content_type = "application/octet-stream"),
        (status = 416, description = "`bad_range`", body = crate::ApiError),
    ),
)]
pub async fn get_proposed_payload(
    space: Joined,
    Path(path): Path<ProposedPath>,
    request: HeaderMap,
) -> Result<Response> {
    space.call(move |space| answer_with_payload(space.proposed_payload(path.change)?, &request)).await
}

/// Creates an ordinary object that names the changes which were seen.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/countersignatures", tag = "sharing", params(SpacePath), request_body = Countersign,
    responses((status = 200, description = "Fsynced and queued", body = Written)),
)]
pub async fn countersign(space: Joined, headers: HeaderMap, body: Body) -> Result<Json<Written>> {
    let body = upload(&headers, body, limits::JSON_BODY_BYTES)?;
    let write = move |space: device::Space| {
        let Countersign { ty, seen, fields } = body.json()?;
        let seen = Vec::from_iter(seen.into_iter().map(|it| (it.object, it.change)));
        Ok(Json(Written::from(&space.countersign(&ty, &seen, &fields.0)?)))
    };
    space.call(write).await
}

/// The changes that a countersignature names, and whether each is saved.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/countersignatures/{object}", tag = "sharing", params(SpacePath, ObjectPath),
    responses((status = 200, description = "The changes", body = CountersignedChanges)),
)]
pub async fn get_countersigned(space: Joined, Path(path): Path<ObjectPath>) -> Result<Json<CountersignedChanges>> {
    let named = space.call(move |space| Ok(space.countersigned(&space.get(path.object)?.value)?)).await?;
    let changes = named.into_iter().map(|it| Countersigned { object: it.object, change: it.change, state: it.state });
    Ok(Json(CountersignedChanges { changes: changes.collect() }))
}
