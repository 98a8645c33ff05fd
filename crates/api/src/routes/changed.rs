//! The objects that have changed since a cursor.

use axum::Json;
use instep_device::{self as device, ChangedCursor};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    bodies::{Changed, ChangedObjects},
    error::Result,
    extract::{Amount, Joined, Query, SpacePath, optional, page_items},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FromCursor {
    /// The most objects to return: 1,000 by default, and never more than 10,000.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<usize>, minimum = 1)]
    limit: Option<Amount>,
    /// The `next` of an earlier answer, from before a restart too. Without it, all kept objects are listed.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<String>)]
    after: Option<ChangedCursor>,
}

/// The selected and pinned objects that have changed since a cursor. None is missed, and some may come more than once.
#[utoipa::path(
    get, path = "/v1/spaces/{space}/changed", tag = "objects", params(SpacePath, FromCursor),
    responses((status = 200, description = "A page, which is short only if there are no more for now", body = ChangedObjects)),
)]
pub async fn list_changed(
    space: Joined,
    Query(FromCursor { limit, after }): Query<FromCursor>,
) -> Result<Json<ChangedObjects>> {
    let (objects, next) = space.call(move |space| Ok(space.changed(after.as_ref(), page_items(limit))?)).await?;
    let body = |device::Changed { id, ty, heads, deleted, gone }| Changed { id, ty, heads, deleted, gone };
    Ok(Json(ChangedObjects { objects: objects.into_iter().map(body).collect(), next: next.to_string() }))
}
