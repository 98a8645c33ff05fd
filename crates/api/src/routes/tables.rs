//! SQL tables, and queries over them.

use axum::{
    Json,
    body::Body,
    http::{HeaderMap, StatusCode},
};
use instep_device::{Error, Space};
use instep_sql::Sql;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use utoipa::IntoParams;

use super::writes::upload;
use crate::{
    Code,
    bodies::{Rows, SqlQuery, Table, Type},
    error::Result,
    extract::{Joined, Path, Patience, Query, SpacePath},
    limits,
    server::blocking,
    streams::Upload,
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct TypePath {
    /// The type, which is also the table's name.
    #[serde(rename = "type")]
    #[param(value_type = Type)]
    ty: String,
}

/// Reads a body that must be a JSON object. By itself, serde takes an array for the fields in order.
fn fields<T: DeserializeOwned>(body: Upload) -> Result<T> {
    T::deserialize(Value::Object(body.json()?))
        .map_err(|error| Code::Invalid.because(format!("the body is wrong: {error}")))
}

/// Keeps a SQLite table `TYPE(id, name, value, held_heads, conflicted, unsaved)` of the type's live objects. Works offline.
#[utoipa::path(
    put, path = "/v1/spaces/{space}/tables/{type}", tag = "tables", params(SpacePath, TypePath), request_body = Table,
    responses((status = 200, description = "The table is filled", body = Table)),
)]
pub async fn keep_table(
    space: Joined,
    Path(path): Path<TypePath>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Table>> {
    let body = upload(&headers, body, limits::SELECTION_BYTES)?;
    let keep = move |space: Space| {
        let asked = fields::<Table>(body)?;
        let Table { indexes, search } = asked.clone();
        space.keep_table(&path.ty, &instep_sql::Table { indexes, search })?;
        Ok(Json(asked))
    };
    space.call(keep).await
}

/// Drops the type's table, if there is one. The objects stay.
#[utoipa::path(
    delete, path = "/v1/spaces/{space}/tables/{type}", tag = "tables", params(SpacePath, TypePath),
    responses((status = 204, description = "There is no such table any more")),
)]
pub async fn drop_table(space: Joined, Path(path): Path<TypePath>) -> Result<StatusCode> {
    space.call(move |space| Ok(space.drop_table(&path.ty)?)).await.map(|()| StatusCode::NO_CONTENT)
}

/// Runs one SQL statement that only reads. It sees the device's unsaved writes too.
#[utoipa::path(
    post, path = "/v1/spaces/{space}/query", tag = "tables", params(SpacePath, Patience), request_body = SqlQuery,
    responses((status = 200, description = "The result. If a wait has run out, it is the same as before", body = Rows)),
)]
pub async fn query(
    space: Joined,
    Query(patience): Query<Patience>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Rows>> {
    let body = upload(&headers, body, limits::JSON_BODY_BYTES)?;
    let SqlQuery { sql, params, after } = blocking(move || fields(body)).await?;
    let answer = |instep_sql::Rows { columns, rows, complete, next }| Json(Rows { columns, rows, complete, next });
    if let Some(after) = after {
        let (sql, params) = (sql.clone(), params.clone());
        let other = move |space: Space, slice| {
            Some(space.query_after(&sql, &params, &after, slice)?)
                .filter(|rows| rows.next != after)
                .ok_or(Error::TimedOut)
        };
        match space.wait_in_slices(patience.timeout(), other).await {
            Err(error) if error.error == Code::TimedOut => {}
            outcome => return outcome.map(answer),
        }
    }
    space.call(move |space| Ok(space.query(&sql, &params)?)).await.map(answer)
}
