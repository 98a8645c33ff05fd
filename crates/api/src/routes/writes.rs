//! Routes that write. Each answers once the write is fsynced, or on request once it is saved.

use std::time::{Duration, Instant};

use axum::{
    Json,
    body::Body,
    extract::FromRequestParts,
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE, request::Parts},
};
use headers::{ContentLength, HeaderMapExt};
use instep_device::{self as device, Content, Edits, Kind, TypeName, Write};
use instep_model::limits::{PATCH_BYTES, PAYLOAD_BYTES};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::named::Overwrite;
use crate::{
    ApiError, Code,
    bodies::{Batch, BatchWrite, BatchWritten, Entry, Pinned, Type, Written, WrittenInBatch},
    error::{Result, once_done},
    extract::{ChangePath, Joined, ObjectPath, Path, Patience, Query, SpacePath, heads},
    limits,
    server::Api,
    streams::Upload,
    text::as_utf8,
};

/// Any bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(#[expect(dead_code, reason = "it only describes bodies")] Vec<u8>);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// `saved` waits until two nodes have the change.
    #[param(pattern = "^saved$")]
    wait: Option<String>,
}

/// How long a write waits to be saved, if it does.
pub struct UntilSaved(Option<Duration>);

impl FromRequestParts<Api> for UntilSaved {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let Query(patience) = Query::<Patience>::from_request_parts(parts, api).await?;
        match Query::<Wait>::from_request_parts(parts, api).await?.0.wait.as_deref() {
            None | Some("") => Ok(Self(None)),
            Some("saved") => Ok(Self(Some(patience.timeout()))),
            Some(_) => Err(Code::Invalid.because("`wait` must be `saved`")),
        }
    }
}

pub type Answer = Result<(StatusCode, Json<Written>)>;

impl UntilSaved {
    pub async fn answer(self, space: &Joined, written: device::Written) -> Answer {
        self.answer_with(space, written, Vec::new()).await
    }

    /// [`UntilSaved::answer`], with the `overridden` fields of a put.
    pub async fn answer_with(self, space: &Joined, written: device::Written, overridden: Vec<String>) -> Answer {
        let unsaved = Written { overridden, ..Written::from(&written) };
        let Some(timeout) = self.0 else { return Ok((StatusCode::OK, Json(unsaved))) };
        let saved = gets_saved(space, written, timeout).await?;
        Ok((if saved { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(Written { saved, ..unsaved })))
    }

    /// It waits for every write, since an unchanged row may rest on an earlier batch that is not saved yet.
    async fn answer_batch(self, space: &Joined, mut batch: BatchWritten) -> Result<(StatusCode, Json<BatchWritten>)> {
        let Some(timeout) = self.0 else { return Ok((StatusCode::OK, Json(batch))) };
        let (started, mut status) = (Instant::now(), StatusCode::OK);
        // The batch's own changes are saved together. The device knows that best of the last.
        let (mut is_batch_saved, mut dropped) = (None, Vec::new());
        for (index, write) in batch.writes.iter_mut().enumerate().rev() {
            if batch.passed_over.binary_search(&index).is_ok() {
                continue;
            }
            let written = device::Written { id: write.id, change: write.change, parents: device::Heads::default() };
            write.saved = match gets_saved(space, written, timeout.saturating_sub(started.elapsed())).await {
                Ok(saved) if write.unchanged => saved,
                Ok(saved) => *is_batch_saved.get_or_insert(saved),
                Err(error) if error.error == Code::Erased => {
                    dropped.push(index);
                    continue;
                }
                Err(error) => return Err(error),
            };
            if !write.saved {
                status = StatusCode::ACCEPTED;
            }
        }
        batch.passed_over.append(&mut dropped);
        batch.passed_over.sort_unstable();
        Ok((status, Json(batch)))
    }
}

/// Whether a change is saved within the `timeout`. Fails only if it is refused, or its object erased.
async fn gets_saved(space: &Joined, written: device::Written, timeout: Duration) -> Result<bool> {
    match space.wait_in_slices(timeout, move |space, left| space.wait_saved(&written, left)).await {
        Ok(()) => Ok(true),
        Err(error) if matches!(error.error, Code::NotPermitted | Code::Erased) => Err(error),
        // The change is durable and stays queued, so any other failure must not read as "nothing was written".
        Err(_) => Ok(false),
    }
}

/// Waits until two nodes have a change that this device has written. Unlike a write, it is safe to repeat.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/objects/{object}/changes/{change}/saved", tag = "changes",
    params(SpacePath, ChangePath, Patience),
    responses((status = 200, description = "It is saved", body = Written)),
)]
pub async fn wait_saved(
    space: Joined,
    Path(ChangePath { object: id, change }): Path<ChangePath>,
    Query(patience): Query<Patience>,
) -> Result<Json<Written>> {
    let written = device::Written { id, change, parents: device::Heads::default() };
    space.wait_in_slices(patience.timeout(), move |space, left| space.wait_saved(&written, left)).await?;
    Ok(Json(Written { id, change, saved: true, overridden: Vec::new() }))
}

/// Accepts a request's body, of up to `limit` bytes.
pub fn upload(headers: &HeaderMap, body: Body, limit: u64) -> Result<Upload> {
    Upload::new(body, headers.typed_get().map(|ContentLength(length)| length), limit)
}

/// Streams a request's body into `write`.
async fn write_body(
    space: &Joined,
    headers: &HeaderMap,
    body: Body,
    write: impl FnOnce(&device::Space, Content<'_>) -> device::Result<device::Written> + Send + 'static,
) -> Result<device::Written> {
    let content_type = headers.get(CONTENT_TYPE).and_then(|header| header.to_str().ok()).unwrap_or_default();
    let (kind, limit) = match content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
        "application/json" | "application/merge-patch+json" => (Kind::Patch, PATCH_BYTES),
        _ => (Kind::Opaque, PAYLOAD_BYTES),
    };
    let mut body = upload(headers, body, limit)?;
    let write = move |space: device::Space| {
        let written = match kind {
            Kind::Patch => write(&space, Content::stream(kind, &mut as_utf8(&mut body))),
            _ => write(&space, Content::stream(kind, &mut body)),
        };
        written.map_err(|error| body.failure.take().unwrap_or(error.into()))
    };
    space.call(write).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NewObject {
    /// The object's type, which must be selected.
    #[serde(rename = "type")]
    #[param(value_type = Type)]
    ty: String,
    /// Makes the request safe to repeat: with the same key, type and payload, this device gives the same object again,
    /// and writes nothing. From 1 to 256 bytes.
    #[param(min_length = 1, max_length = 256)]
    key: Option<String>,
    /// A merge patch to write before the body, in one batch with it, such as a file's name. Not with a `key`.
    patch: Option<String>,
}

fn type_name(name: &str) -> Result<TypeName> {
    TypeName::new(name).map_err(|error| Code::Invalid.because(error))
}

/// Starts an object. A JSON body is an RFC 7396 merge patch of up to 4 MiB; any other is up to 8 GiB of opaque bytes.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/objects", tag = "objects", params(SpacePath, NewObject, Wait, Patience),
    request_body(content((Value = "application/json"), (Value = "application/merge-patch+json"), (Binary = "application/octet-stream"))),
    responses(
        (status = 200, description = "Fsynced, and saved if that was asked for", body = Written),
        (status = 202, description = "Fsynced and queued, but not saved in time", body = Written),
    ),
)]
pub async fn create_object(
    space: Joined,
    Query(new): Query<NewObject>,
    until: UntilSaved,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let (key, patch) = (new.key, new.patch.filter(|patch| !patch.is_empty()));
    if key.is_some() && patch.is_some() {
        return Err(Code::Invalid.because("give `key` or `patch`, not both"));
    }
    let written = write_body(&space, &headers, body, move |space, content| match (key, patch) {
        (Some(key), _) => space.create_keyed(&new.ty, &key, content),
        (_, Some(patch)) => space.write(Write::create(new.ty.parse()?, Content::json(&patch)).then(content)),
        (None, None) => space.create(&new.ty, content),
    });
    until.answer(&space, written.await?).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Parents {
    /// Change ids, joined by commas: the heads that an editor showed. The default is the held heads. A URL has room for
    /// 900; a batch takes any number.
    #[param(pattern = "^[0-9a-f]{64}(,[0-9a-f]{64})*$")]
    parents: Option<String>,
}

/// Changes an object. The body is read as for a new object.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/objects/{object}/changes", tag = "changes",
    params(SpacePath, ObjectPath, Parents, Wait, Patience),
    request_body(content((Value = "application/json"), (Value = "application/merge-patch+json"), (Binary = "application/octet-stream"))),
    responses(
        (status = 200, description = "Fsynced, and saved if that was asked for", body = Written),
        (status = 202, description = "Fsynced and queued, but not saved in time", body = Written),
    ),
)]
pub async fn change_object(
    space: Joined,
    Path(ObjectPath { object }): Path<ObjectPath>,
    Query(Parents { parents }): Query<Parents>,
    until: UntilSaved,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let parents = heads("parents", parents)?;
    let written = write_body(&space, &headers, body, move |space, content| match parents {
        Some(parents) => space.write(Write::change_from(object, parents, content)),
        None => space.change(object, content),
    });
    until.answer(&space, written.await?).await
}

/// Deletes an object, by writing a tombstone. Its history stays.
#[utoipa::path(
    delete, path = "/v1/spaces/{space}/objects/{object}", tag = "objects", params(SpacePath, ObjectPath, Wait, Patience),
    responses(
        (status = 200, description = "Fsynced, and saved if that was asked for", body = Written),
        (status = 202, description = "Fsynced and queued, but not saved in time", body = Written),
    ),
)]
pub async fn delete_object(space: Joined, Path(path): Path<ObjectPath>, until: UntilSaved) -> Answer {
    let written = space.call(move |space| Ok(space.delete(path.object)?)).await?;
    until.answer(&space, written).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BatchKey {
    /// Makes the request safe to repeat. The last write must start an object with one payload. A repeat writes nothing,
    /// and its answer lists no writes. If any write differs, it fails with `key_reused`.
    #[param(min_length = 1, max_length = 256)]
    key: Option<String>,
}

/// Makes up to 10,000 writes, or none of them, with one fsync. The cluster saves or refuses them together.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/batch", tag = "objects", params(SpacePath, BatchKey, Overwrite, Wait, Patience),
    request_body = Batch,
    responses(
        (status = 200, description = "Fsynced, and saved if that was asked for", body = BatchWritten),
        (status = 202, description = "Fsynced and queued, but not saved in time", body = BatchWritten),
    ),
)]
pub async fn write_batch(
    space: Joined,
    Query(BatchKey { key }): Query<BatchKey>,
    Query(overwrite): Query<Overwrite>,
    until: UntilSaved,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<BatchWritten>)> {
    if key.is_some() && until.0.is_some() {
        return Err(
            Code::Invalid.because("a batch with a `key` takes no `wait`, since a repeat lists nothing to wait for")
        );
    }
    let body = upload(&headers, body, limits::JSON_BODY_BYTES)?;
    let write = move |space: device::Space| {
        let Batch { writes } = body.json()?;
        if writes.len() > limits::BATCH_WRITES {
            return Err(Code::TooLarge.because(format!("a batch has at most {} writes", limits::BATCH_WRITES)));
        }
        let numbered = |(index, write)| {
            batch_write(write).map_err(|error| error.error.because(format!("writes[{index}]: {error}")))
        };
        let checked = |writes: Vec<_>| writes.into_iter().enumerate().map(numbered).collect::<Result<Vec<_>>>();
        let written = match (key, writes.iter().any(|write| write.name.is_some())) {
            (Some(_), true) => return Err(Code::Invalid.because("writes with a `name` need no `key`, and take none")),
            (None, true) => return super::named::put_all(&space, writes, overwrite.edits()),
            (_, false) if overwrite.edits() == Edits::Overwrite => {
                return Err(Code::Invalid.because("`overwrite` is only for writes with a `name`"));
            }
            (Some(key), false) => space.batch_keyed(&key, checked(writes)?)?,
            (None, false) => space.batch(checked(writes)?)?,
        };
        let writes = written
            .into_iter()
            .map(|written| WrittenInBatch {
                id: written.id,
                change: written.change,
                saved: false,
                unchanged: false,
                overridden: Vec::new(),
            })
            .collect();
        Ok(BatchWritten { writes, passed_over: Vec::new() })
    };
    until.answer_batch(&space, space.call(write).await?).await
}

fn batch_write(write: BatchWrite) -> Result<Write<'static>> {
    let patch = write.patch.map(|patch| Content::new(Kind::Patch, patch.0));
    let mut contents = patch.into_iter().chain(write.bytes.map(|bytes| Content::bytes(bytes.0)));
    let first = contents.next().ok_or_else(|| Code::Invalid.because("give `patch`, `bytes` or both"))?;
    let write = match (write.ty, write.object, write.parents) {
        (Some(ty), None, parents) if parents.as_ref().is_none_or(|it| it.is_empty()) => {
            Write::create(type_name(&ty)?, first)
        }
        (None, Some(object), None) => Write::change(object, first),
        (None, Some(object), Some(parents)) => Write::change_from(object, parents, first),
        (Some(_), None, _) => return Err(Code::Invalid.because("a new object has no `parents`")),
        _ => return Err(Code::Invalid.because("give either `type` or `object`")),
    };
    Ok(contents.fold(write, Write::then))
}

/// Keeps one object of a skipped type, and keeps it current. Its content arrives in the background. It is read-only
/// unless its type is on demand.
///
/// Before it says that the object does not exist, or that it is present, it asks a node, for up to `timeout_ms`.
#[utoipa::path(
    put, path = "/v1/spaces/{space}/objects/{object}/pin", tag = "objects", params(SpacePath, ObjectPath, Patience),
    responses((status = 200, description = "The object now", body = Pinned)),
)]
pub async fn pin(
    space: Joined,
    Path(ObjectPath { object }): Path<ObjectPath>,
    Query(patience): Query<Patience>,
) -> Result<Json<Pinned>> {
    let began = Instant::now();
    // One that is pinned already can be missing from the index, and nothing changes then.
    if space.call(move |space| Ok(space.entry(object)?)).await.is_err() {
        space.inquire(object, patience.timeout(), device::Inquiry::find).await?;
    }
    let read = move |space: device::Space| once_done(space.entry(object).map(Entry::from));
    let Json(entry) = space.call(move |space| space.pin(object).map(|()| read(space))?).await?;
    if entry.state != device::State::Present {
        return Ok(Json(Pinned { entry, unchecked: false }));
    }
    // The pin is made, so nothing that comes of asking is a failure.
    let left = patience.timeout().saturating_sub(began.elapsed());
    let is_checked = space.inquire(object, left, device::Inquiry::check).await.unwrap_or(false);
    let Json(entry) = space.call(read).await?;
    Ok(Json(Pinned { unchecked: !is_checked && entry.state == device::State::Present, entry }))
}

/// Stops keeping a pinned object.
#[utoipa::path(
    delete, path = "/v1/spaces/{space}/objects/{object}/pin", tag = "objects", params(SpacePath, ObjectPath),
    responses((status = 200, description = "The object now", body = Entry)),
)]
pub async fn unpin(space: Joined, Path(ObjectPath { object }): Path<ObjectPath>) -> Result<Json<Entry>> {
    let unpin = move |space: device::Space| {
        space.unpin(object)?;
        match space.entry(object) {
            // A pin outlives an object that a restore of the cluster has dropped.
            Err(gone @ device::Error::NotFound(_)) => Err(gone.into()),
            entry => once_done(entry.map(Entry::from)),
        }
    };
    space.call(unpin).await
}
