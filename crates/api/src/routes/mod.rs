//! The list of routes, from which both the router and the OpenAPI description are made.

mod brought_back;
mod changed;
mod contents;
mod events;
mod named;
mod parameters;
mod reads;
mod sharing;
mod spaces;
mod tables;
mod writes;

use std::sync::Arc;

use axum::{
    Router,
    http::{Method, Uri},
    middleware,
    routing::{get, post},
};
use utoipa::openapi::{
    self, Content, ObjectBuilder, Ref, RefOr, Required, ResponseBuilder, Type,
    path::Operation,
    schema::AnyOfBuilder,
    security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{ApiError, Code, server::Api};

/// Reads and writes the spaces of one instep device. Every request needs `Authorization: Bearer` with the text of the
/// `token` file in the device's folder.
#[derive(utoipa::OpenApi)]
#[openapi(info(title = "instep device API"), security(("token" = [])), components(schemas(ApiError)))]
struct Description;

/// The failures that any route may answer with.
const FAILURES: [(Code, &str); 10] = [
    (Code::Invalid, "`invalid`"),
    (Code::Unauthorized, "`unauthorized`"),
    (Code::NotPermitted, "`type_not_selected` or `not_permitted`"),
    (Code::NotFound, "`not_found`"),
    (Code::NotHeld, "`not_held`, `timed_out`, `key_reused` or `unsaved_writes`"),
    (Code::Deleted, "`deleted`, `erased` or `cursor_expired`"),
    (Code::TooLarge, "`too_large`"),
    (Code::Internal, "`internal` or `unconfirmed`"),
    (Code::Unavailable, "`unavailable`"),
    (Code::StorageFull, "`storage_full`"),
];

fn described() -> OpenApiRouter<Api> {
    OpenApiRouter::with_openapi(<Description as utoipa::OpenApi>::openapi())
        .routes(routes!(spaces::get_device))
        .routes(routes!(spaces::wake))
        .routes(routes!(spaces::get_pace, spaces::set_pace))
        .routes(routes!(spaces::resolve_space))
        .routes(routes!(spaces::select, spaces::get_status, spaces::leave))
        .routes(routes!(spaces::sync))
        .routes(routes!(writes::create_object, reads::list_objects))
        .routes(routes!(reads::get_object, writes::delete_object))
        .routes(routes!(writes::change_object, reads::list_changes))
        .routes(routes!(named::put_named, named::get_named))
        .routes(routes!(reads::get_payload))
        .routes(routes!(writes::wait_saved))
        .routes(routes!(writes::pin, writes::unpin))
        .routes(routes!(reads::fetch_object))
        .routes(routes!(reads::resolve_object))
        .routes(routes!(reads::list_conflicted))
        .routes(routes!(reads::list_unsaved))
        .routes(routes!(reads::list_refused))
        .routes(routes!(spaces::retry_refused))
        .routes(routes!(reads::discard_refused))
        .routes(routes!(contents::get_content))
        .routes(routes!(contents::list_contents))
        .routes(routes!(writes::write_batch))
        .routes(routes!(tables::keep_table, tables::drop_table))
        .routes(routes!(tables::query))
        .routes(routes!(changed::list_changed))
        .routes(routes!(changed::list_changed_in_all_spaces))
        .routes(routes!(sharing::share))
        .routes(routes!(sharing::receive, sharing::list_proposals))
        .routes(routes!(sharing::get_proposed_payload))
        .routes(routes!(sharing::countersign))
        .routes(routes!(sharing::get_countersigned))
        .routes(routes!(events::stream_events))
}

pub fn router() -> Router<Api> {
    let (routes, described) = described().split_for_parts();
    routes
        .route_layer(middleware::from_fn_with_state(Arc::new(described.paths), parameters::refuse_unknown))
        .route("/v1/spaces/{space}/brought-back", post(brought_back::bring_back))
        .route("/v1/openapi.json", get(async || axum::Json(description())))
        .fallback(async |uri: Uri| Code::NotFound.because(format!("there is no route {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method| {
            Code::MethodNotAllowed.because(format!("this route does not take {method}"))
        })
}

fn description() -> openapi::OpenApi {
    let mut description = described().into_openapi();
    let components = description.components.get_or_insert_default();
    components.add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    for (code, text) in FAILURES {
        let body = Content::new(Some(Ref::from_schema_name("ApiError")));
        let response = ResponseBuilder::new().description(text).content("application/json", body);
        components.responses.insert(failure_name(code), response.build().into());
    }
    for path in description.paths.paths.values_mut() {
        [&mut path.get, &mut path.put, &mut path.post, &mut path.delete]
            .into_iter()
            .flatten()
            .for_each(add_shared_rules);
    }
    description
}

fn failure_name(code: Code) -> String {
    format!("Failure{}", code.status().as_str())
}

/// Adds to one route's description what holds for all.
fn add_shared_rules(operation: &mut Operation) {
    for (code, _) in FAILURES {
        let failure = Ref::from_response_name(failure_name(code));
        operation.responses.responses.insert(code.status().as_str().into(), failure.into());
    }
    // An optional parameter that is empty counts as absent, but for two that would then change in silence what a write
    // does: `parents`, which a pending object has none of, and `key`.
    for parameter in operation.parameters.iter_mut().flatten() {
        if let RefOr::T(parameter) = parameter
            && parameter.required != Required::True
            && !matches!(parameter.name.as_str(), "parents" | "key")
        {
            let empty = ObjectBuilder::new().schema_type(Type::String).max_length(Some(0));
            parameter.schema = parameter.schema.take().map(|given| AnyOfBuilder::new().item(given).item(empty).into());
        }
    }
    // A request with no body writes an empty opaque payload.
    if let Some(RefOr::T(body)) = &mut operation.request_body
        && body.content.contains_key("application/octet-stream")
    {
        body.required = Some(Required::False);
    }
}

/// The API's OpenAPI 3.1 description, as JSON.
pub fn openapi() -> serde_json::Result<String> {
    description().to_pretty_json()
}
