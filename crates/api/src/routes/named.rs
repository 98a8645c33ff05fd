//! Routes for objects whose ids follow from their names.

use axum::{Json, body::Body, http::HeaderMap};
use instep_device::{self as device, Edits};
use instep_model::limits::PATCH_BYTES;
use serde::Deserialize;
use utoipa::IntoParams;

use super::writes::{Answer, UntilSaved, Wait, upload};
use crate::{
    Code, JsonText,
    bodies::{self, BatchWrite, BatchWritten, Type, Written, WrittenInBatch},
    error::Result,
    extract::{Joined, Path, Patience, Query, SpacePath},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct NamedPath {
    /// The object's type.
    #[serde(rename = "type")]
    #[param(value_type = Type)]
    ty: String,
    /// Its name, of 1 to 256 bytes.
    #[param(min_length = 1, max_length = 256)]
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Overwrite {
    /// Gives the fields of each row that edits have overridden the row's values again. Fields that it does not name stay.
    #[serde(default, deserialize_with = "crate::extract::optional")]
    overwrite: Option<bool>,
}

impl Overwrite {
    pub fn edits(&self) -> Edits {
        Edits::overwrite_if(self.overwrite == Some(true))
    }
}

/// Starts or updates the object with this type and name, which has the same id on every device. The body is a JSON object.
///
/// It writes only the fields that differ from the earlier puts that this device holds, so putting a row again undoes no edit.
/// The answer names the fields that edits have overridden.
#[utoipa::path(
    put, path = "/v1/spaces/{space}/named/{type}/{name}", tag = "objects", params(SpacePath, NamedPath, Overwrite, Wait, Patience),
    request_body(content((std::collections::BTreeMap<String, serde_json::Value> = "application/json"))),
    responses(
        (status = 200, description = "Fsynced, and saved if that was asked for. If nothing differs, this is the last put", body = Written),
        (status = 202, description = "Fsynced and queued, but not saved in time", body = Written),
    ),
)]
pub async fn put_named(
    space: Joined,
    Path(path): Path<NamedPath>,
    Query(overwrite): Query<Overwrite>,
    until: UntilSaved,
    headers: HeaderMap,
    body: Body,
) -> Answer {
    let body = upload(&headers, body, PATCH_BYTES)?;
    let put = move |space: device::Space| {
        Ok(space.put_row(&path.ty, &path.name, &body.json::<JsonText>()?.0, overwrite.edits())?)
    };
    let put = space.call(put).await?;
    until.answer_with(&space, put.written, put.overridden).await
}

/// The state, heads, value and conflicts of the object with this type and name.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/named/{type}/{name}", tag = "objects", params(SpacePath, NamedPath),
    responses((status = 200, description = "The object", body = bodies::ObjectWithValue)),
)]
pub async fn get_named(space: Joined, Path(path): Path<NamedPath>) -> Result<Json<bodies::Object>> {
    space.call(move |space| Ok(Json(space.get(space.named_id(&path.ty, &path.name)?)?.into()))).await
}

/// Makes a batch whose writes have names.
pub fn put_all(space: &device::Space, writes: Vec<BatchWrite>, edits: Edits) -> Result<BatchWritten> {
    let first_type = writes.first().and_then(|write| write.ty.clone()).unwrap_or_default();
    let mut rows = Vec::with_capacity(writes.len());
    for (index, write) in writes.into_iter().enumerate() {
        match write {
            BatchWrite {
                ty: Some(ty),
                name: Some(name),
                patch: Some(row),
                object: None,
                parents: None,
                bytes: None,
            } if ty == first_type => {
                rows.push((name, row.0));
            }
            _ => {
                let rule = "if one write has a `name`, each has just that, a `patch` and the same `type`";
                return Err(Code::Invalid.because(format!("writes[{index}]: {rule}")));
            }
        }
    }
    let mut answer = BatchWritten { writes: Vec::with_capacity(rows.len()), passed_over: Vec::new() };
    for (index, row) in space.put_rows_whole(&first_type, &rows, edits)?.into_iter().enumerate() {
        let device::Written { id, change, .. } = row.written;
        answer.writes.push(WrittenInBatch {
            id,
            change,
            saved: false,
            unchanged: row.is_unchanged,
            overridden: row.overridden,
        });
        answer.passed_over.extend(row.is_passed_over.then_some(index));
    }
    Ok(answer)
}
