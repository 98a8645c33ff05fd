//! The objects that have changed since a cursor.

use std::time::{Duration, Instant};

use axum::{Json, extract::State};
use instep_device::{ChangedCursor, ChangedPage, ChangedQuery, TypeName};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Code, JsonText,
    bodies::{self, ChangedInSpace, ChangedInSpaces, ChangedObjects},
    error::Result,
    extract::{Amount, Joined, Query, SpacePath, WAIT_SLICE, optional, page_items, wait_time},
    server::{Api, blocking},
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
    Ok(Json(ChangedObjects { objects: objects.into_iter().map(Into::into).collect(), next: next.to_string() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Following {
    /// Only objects of this type. The cursor passes over the others for good.
    #[serde(rename = "type", default, deserialize_with = "optional")]
    #[param(value_type = Option<bodies::Type>)]
    ty: Option<TypeName>,
    /// `value` adds each object's value, state and name. A page then ends early after 4 MiB of values.
    #[param(pattern = "^value$")]
    with: Option<String>,
    /// How long to wait while there is nothing to list, in milliseconds: not at all by default, and at most an hour.
    #[serde(default, deserialize_with = "optional")]
    #[param(value_type = Option<usize>)]
    timeout_ms: Option<Amount>,
}

/// The kept objects of all spaces that have changed since a cursor. None is missed, and some may come more than once.
#[utoipa::path(
    get, path = "/v1/changed", tag = "objects", params(FromCursor, Following),
    responses((status = 200, description = "A page, which is empty if the time has run out", body = ChangedInSpaces)),
)]
pub async fn list_changed_in_all_spaces(
    State(api): State<Api>,
    Query(FromCursor { limit, after }): Query<FromCursor>,
    Query(Following { ty, with, timeout_ms }): Query<Following>,
) -> Result<Json<ChangedInSpaces>> {
    let with_values = match with.as_deref() {
        None | Some("") => false,
        Some("value") => true,
        Some(_) => return Err(Code::Invalid.because("`with` must be `value`")),
    };
    let deadline = Instant::now() + wait_time(timeout_ms, Duration::ZERO);
    let query = ChangedQuery { after, ty, with_values, limit: page_items(limit), timeout: Duration::ZERO };
    let (device, first) = (api.device.clone(), query.clone());
    let mut page = blocking(move || Ok(device.changed(&first)?)).await?;
    while page.objects.is_empty() && page.left.is_empty() && Instant::now() < deadline {
        let slice = deadline.saturating_duration_since(Instant::now()).min(WAIT_SLICE);
        let query = ChangedQuery { after: Some(page.next.clone()), ..query.clone() };
        page = api.wait(slice, move |device, timeout| device.changed(&ChangedQuery { timeout, ..query })).await?;
    }
    Ok(Json(page.into()))
}

impl From<ChangedPage> for ChangedInSpaces {
    fn from(ChangedPage { left, objects: found, more, next }: ChangedPage) -> Self {
        let mut objects = Vec::with_capacity(found.len());
        for (changed, held) in found {
            let state = held.as_ref().map(|held| held.state);
            let (name, value) = held.map(|held| (held.name, JsonText(held.json))).unzip();
            objects.push(ChangedInSpace {
                space: changed.space,
                changed: changed.into(),
                state,
                name: name.flatten(),
                value,
            });
        }
        Self { left, objects, more, next: next.to_string() }
    }
}
