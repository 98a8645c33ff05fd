//! Routes that read objects, histories and payloads.

use std::{
    io::{Seek, SeekFrom},
    ops::{Bound, Range},
};

use axum::{
    Json,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use headers::{AcceptRanges, ContentLength, ContentRange, ContentType, HeaderMapExt};
use instep_device::{self as device, TreeId, TypeName};
use serde::Deserialize;
use utoipa::IntoParams;

use super::writes::Binary;
use crate::{
    ApiError, Code,
    bodies::{
        self, Changes, Conflicted, Entries, Listed, Refusal, Refusals, Resolved, STATES, StateName, Unsaved,
        UnsavedChanges,
    },
    error::Result,
    extract::{
        ChangePath, Joined, ObjectPath, Paging, PagingByPlace, Path, Patience, Query, SpacePath, heads, optional,
    },
    streams::download,
};

/// Which objects to list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Filter {
    /// Only objects of this type.
    #[serde(rename = "type", default, deserialize_with = "optional")]
    #[param(value_type = Option<bodies::Type>)]
    ty: Option<TypeName>,
    /// Only objects in this state.
    #[param(value_type = Option<StateName>)]
    state: Option<String>,
}

impl Filter {
    /// The library's form of one page of the list.
    pub fn query(self, paging: &Paging) -> Result<device::Query> {
        let named = |name: String| {
            let state = STATES.into_iter().find(|state| state.as_str() == name);
            state.ok_or_else(|| Code::Invalid.because("`state` must be present, pending or skipped"))
        };
        let state = self.state.filter(|name| !name.is_empty()).map(named).transpose()?;
        Ok(device::Query { ty: self.ty, state, after: paging.after.map(|id| TreeId(id.0)), limit: paging.limit() })
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Extra {
    /// `deleted` adds that field to each object.
    #[param(pattern = "^deleted$")]
    with: Option<String>,
}

/// Lists objects, skipped ones included, ordered by type and then id.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects", tag = "objects", params(SpacePath, Filter, Paging, Extra),
    responses((status = 200, description = "A page", body = Entries)),
)]
pub async fn list_objects(
    space: Joined,
    filter: Query<Filter>,
    paging: Query<Paging>,
    Query(Extra { with }): Query<Extra>,
) -> Result<Json<Entries>> {
    let query = filter.0.query(&paging.0)?;
    let with_deleted = match with.as_deref() {
        None | Some("") => false,
        Some("deleted") => true,
        Some(_) => return Err(Code::Invalid.because("`with` must be `deleted`")),
    };
    let list = move |space: device::Space| {
        let page = space.list_with_deleted(&query)?;
        let listed = |(entry, deleted): (device::Entry, _)| Listed {
            entry: entry.into(),
            deleted: with_deleted.then_some(deleted),
        };
        Ok(Json(Entries { objects: page.items.into_iter().map(listed).collect(), next: page.next }))
    };
    space.call(list).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfType {
    /// Only objects of this type.
    #[serde(rename = "type", default, deserialize_with = "optional")]
    #[param(value_type = Option<bodies::Type>)]
    ty: Option<TypeName>,
}

/// Lists the present objects that have a conflict. It reads only those whose history may have a fork.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/conflicts", tag = "objects", params(SpacePath, OfType, Paging),
    responses((status = 200, description = "A page", body = Conflicted)),
)]
pub async fn list_conflicted(
    space: Joined,
    Query(OfType { ty }): Query<OfType>,
    Query(paging): Query<Paging>,
) -> Result<Json<Conflicted>> {
    let after = paging.after.map(|id| TreeId(id.0));
    let page = space.call(move |space| Ok(space.conflicted(ty, after, paging.limit())?)).await?;
    Ok(Json(Conflicted { objects: page.items.into_iter().map(Into::into).collect(), next: page.next }))
}

/// An object's state, heads, value and conflicts.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}", tag = "objects", params(SpacePath, ObjectPath),
    responses((status = 200, description = "The object", body = bodies::ObjectWithValue)),
)]
pub async fn get_object(space: Joined, Path(path): Path<ObjectPath>) -> Result<Json<bodies::Object>> {
    space.call(move |space| Ok(Json(space.get(path.object)?.into()))).await
}

/// Gets an object ahead of all other content, and waits until it has all that was saved before the call. One of a skipped
/// type is pinned. If no node can be reached, a present object comes as it is held, with `unchecked` set.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/objects/{object}/fetch", tag = "objects", params(SpacePath, ObjectPath, Patience),
    responses((status = 200, description = "The object", body = bodies::ObjectWithValue)),
)]
pub async fn fetch_object(
    space: Joined,
    Path(path): Path<ObjectPath>,
    Query(patience): Query<Patience>,
) -> Result<Json<bodies::Object>> {
    let object = space.inquire(path.object, patience.timeout(), device::Inquiry::fetch).await?;
    Ok(Json(object.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Prefix {
    /// The first hex digits of an object's id.
    #[param(pattern = "^[0-9a-f]{1,64}$")]
    prefix: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asking {
    /// Whether to ask a node, for up to `timeout_ms`, before saying that no object has the prefix.
    #[serde(default)]
    ask: bool,
}

/// The id of the one object that starts with a prefix.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/object-id", tag = "objects", params(SpacePath, Prefix, Asking, Patience),
    responses((status = 200, description = "The id", body = Resolved)),
)]
pub async fn resolve_object(
    space: Joined,
    Query(Prefix { prefix }): Query<Prefix>,
    Query(Asking { ask }): Query<Asking>,
    Query(patience): Query<Patience>,
) -> Result<Json<Resolved>> {
    let resolve = move |space: device::Space| Ok(Json(Resolved { id: space.resolve(&prefix)?.to_string() }));
    match space.call(resolve.clone()).await {
        Err(absent) if ask && matches!(absent.error, Code::NotFound | Code::NotHeld) => {
            if !space.inquire(device::Inquiry::EVERY_OBJECT, patience.timeout(), device::Inquiry::check).await? {
                return Err(Code::NotHeld.because("no id starts so here, and no node can be asked whether one does"));
            }
            space.call(resolve).await
        }
        outcome => outcome,
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// Change ids, joined by commas, such as the heads that were last shown. They and all that they follow are left out.
    #[param(pattern = "^[0-9a-f]{64}(,[0-9a-f]{64})*$")]
    since: Option<String>,
}

/// An object's held history: the root first, and parents before children.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}/changes", tag = "changes", params(SpacePath, ObjectPath, Since, Paging),
    responses((status = 200, description = "A page", body = Changes)),
)]
pub async fn list_changes(
    space: Joined,
    Path(path): Path<ObjectPath>,
    Query(Since { since }): Query<Since>,
    Query(paging): Query<Paging>,
) -> Result<Json<Changes>> {
    let since = heads("since", since)?.unwrap_or_default();
    let page =
        space.call(move |space| Ok(space.changes_since(path.object, &since, paging.after, paging.limit())?)).await?;
    Ok(Json(Changes { changes: page.items.into_iter().map(Into::into).collect(), next: page.next }))
}

/// The writes that wait to be saved, in the order of writing.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/unsaved", tag = "changes", params(SpacePath, PagingByPlace),
    responses((status = 200, description = "A page", body = UnsavedChanges)),
)]
pub async fn list_unsaved(space: Joined, Query(paging): Query<PagingByPlace>) -> Result<Json<UnsavedChanges>> {
    let page = space.call(move |space| Ok(space.unsaved(paging.after(), paging.limit())?)).await?;
    let changes = page.items.into_iter().map(|device::UnsavedChange { id, object, ty }| Unsaved { id, object, ty });
    Ok(Json(UnsavedChanges { changes: changes.collect(), next: page.next.map(|place| place.to_string()) }))
}

/// The local writes that the cluster refused, in the order of writing. Their payloads stay readable.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/refused", tag = "changes", params(SpacePath, Paging),
    responses((status = 200, description = "A page", body = Refusals)),
)]
pub async fn list_refused(space: Joined, Query(paging): Query<Paging>) -> Result<Json<Refusals>> {
    let page = space.call(move |space| Ok(space.refused(paging.after, paging.limit())?)).await?;
    Ok(Json(Refusals { changes: page.items.into_iter().map(Refusal::from).collect(), next: page.next }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct RefusedPath {
    /// The refused change's id.
    #[param(value_type = bodies::Id)]
    change: device::ChangeId,
}

/// Takes a change off the refused list, and frees its payload.
#[utoipa::path(
    delete, path = "/v1/spaces/{space}/refused/{change}", tag = "changes", params(SpacePath, RefusedPath),
    responses((status = 204, description = "It is gone")),
)]
pub async fn discard_refused(space: Joined, Path(path): Path<RefusedPath>) -> Result<StatusCode> {
    space.call(move |space| Ok(space.discard_refused(path.change)?)).await.map(|()| StatusCode::NO_CONTENT)
}

/// A change's payload, streamed and checked against its hash. A `Range` header with one range is honoured.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}/changes/{change}", tag = "changes", params(SpacePath, ChangePath),
    responses(
        (status = 200, description = "The payload", body = Binary, content_type = "application/octet-stream"),
        (status = 206, description = "The range", body = Binary, content_type = "application/octet-stream"),
        (status = 416, description = "`bad_range`", body = ApiError),
    ),
)]
pub async fn get_payload(space: Joined, Path(path): Path<ChangePath>, request: HeaderMap) -> Result<Response> {
    space.call(move |space| answer_with_payload(space.payload(path.object, path.change)?, &request)).await
}

/// Streams a payload, or the range of it that the `request` asks for.
pub fn answer_with_payload(mut payload: device::PayloadReader, request: &HeaderMap) -> Result<Response> {
    let size = payload.size();
    let mut headers = HeaderMap::new();
    let (status, part) = match request.typed_get().and_then(|range| one_range(&range, size)) {
        None => (StatusCode::OK, 0..size),
        Some(part) => match ContentRange::bytes(part.clone(), size) {
            Ok(range) if !part.is_empty() => {
                headers.typed_insert(range);
                (StatusCode::PARTIAL_CONTENT, part)
            }
            _ => {
                headers.typed_insert(ContentRange::unsatisfied_bytes(size));
                let error = Code::BadRange.because(format!("the payload has {size} bytes"));
                return Ok((headers, error).into_response());
            }
        },
    };
    headers.typed_insert(ContentType::octet_stream());
    headers.typed_insert(AcceptRanges::bytes());
    headers.typed_insert(ContentLength(part.end - part.start));
    payload.seek(SeekFrom::Start(part.start))?;
    Ok((status, headers, download(payload, part.end - part.start)?).into_response())
}

/// The part of `size` bytes that a header asks for, or `None` if it is not one range and is therefore ignored.
fn one_range(header: &headers::Range, size: u64) -> Option<Range<u64>> {
    let mut ranges = header.satisfiable_ranges(size);
    match (ranges.next()?, ranges.next()) {
        ((Bound::Included(first), Bound::Included(last)), None) => Some(first..last.saturating_add(1).min(size)),
        ((Bound::Included(first), Bound::Unbounded), None) => Some(first..size),
        _ => None,
    }
}
